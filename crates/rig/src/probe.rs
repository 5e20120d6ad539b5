//! Plain reads from one node, with no failover and no checking: what does this node say?

use std::{fmt, time::Duration};

use anyhow::{Context, Result};
use futures::executor::block_on;
use serde::{Deserialize, de::DeserializeOwned};
use tokio::task::unconstrained;
use tollway_client::{Client, Node, Signer};
use tollway_protocol::{ChainSpec, Hash, Height, api};

/// A paused node accepts connections and then says nothing.
const SILENCE_MAX: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Probe {
    api: String,
    http: reqwest::Client,
    /// The same node, if requests are to carry its signer's token.
    signed: Option<Node>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Status {
    pub ordered_height: Height,
    pub executed_height: Height,
    pub voting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct BlockRoots {
    pub hash: Hash,
    pub state_root: Option<Hash>,
}

impl Probe {
    pub fn new(api: &str) -> Self {
        let http = reqwest::Client::builder().no_proxy().read_timeout(SILENCE_MAX);
        let http = http.connect_timeout(SILENCE_MAX).build().expect("the settings are valid");
        Self { api: api.trim_end_matches('/').to_owned(), http, signed: None }
    }

    pub fn with_signer(self, spec: ChainSpec, signer: Signer) -> Result<Self> {
        let node = Client::new(spec.into(), [&self.api])?.nodes()[0].with_signer(signer);
        Ok(Self { signed: Some(node), ..self })
    }

    pub fn api(&self) -> &str {
        &self.api
    }

    pub fn request(&self, path: &str) -> reqwest::RequestBuilder {
        let request = self.http.get(format!("{}{path}", self.api));
        // The rig's keys are in memory, so nothing is waited for but another thread's signature.
        let token = |node: &Node| block_on(unconstrained(node.token())).ok().flatten();
        match self.signed.as_ref().and_then(token) {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }

    /// The answer at `path`, or an error unless it is a success.
    pub async fn get(&self, path: &str) -> Result<reqwest::Response> {
        Ok(self.request(path).send().await?.error_for_status()?)
    }

    pub async fn json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.get(path).await?.json().await.with_context(|| format!("reading {}{path}", self.api))
    }

    pub async fn status(&self) -> Result<Status> {
        self.json("/v1/status").await
    }

    pub async fn full_status(&self) -> Result<api::Status> {
        self.json("/v1/status").await
    }

    pub async fn metrics(&self) -> Result<String> {
        Ok(self.get("/metrics").await?.text().await?)
    }

    /// The value of one series, named with its labels. One that has not appeared yet is 0.
    pub async fn count(&self, series: &str) -> Result<u64> {
        let metrics = self.metrics().await?;
        let value = metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        Ok(value.map_or(Ok(0), str::parse)?)
    }

    pub async fn block(&self, height: Height) -> Result<BlockRoots> {
        self.json(&format!("/v1/blocks/{height}")).await
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { ordered_height, executed_height, voting } = self;
        write!(formatter, "ordered={ordered_height} executed={executed_height} voting={voting}")
    }
}
