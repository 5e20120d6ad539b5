//! Plain reads from one node that the operator trusts. Payments go through the client instead.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use reqwest::header::ACCEPT;
use serde::de::DeserializeOwned;
use tollway_protocol::{Code, api::Problem, stream};

/// How long a node may keep saying "not yet".
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct NodeApi {
    http: reqwest::Client,
    url: String,
}

impl NodeApi {
    pub fn new(url: &str) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().read_timeout(PATIENCE).build()?;
        Ok(Self { http, url: url.trim_end_matches('/').into() })
    }

    pub async fn is_ready(&self) -> bool {
        self.get_once("/v1/ready", "application/json").await.is_ok()
    }

    pub async fn json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(serde_json::from_slice(&self.get(path, "application/json").await?)?)
    }

    pub async fn binary(&self, path: &str) -> Result<Bytes> {
        self.get(path, stream::CONTENT_TYPE).await
    }

    /// Waits for what is not there yet. A refusal is an error with its [`Code`] inside.
    async fn get(&self, path: &str, accept: &str) -> Result<Bytes> {
        let deadline = Instant::now() + PATIENCE;
        let may_pass = |code: &Code| code.is_retryable() || *code == Code::NotFound;
        loop {
            match self.get_once(path, accept).await {
                Err(error)
                    if error.downcast_ref().is_some_and(may_pass) && Instant::now() < deadline =>
                {
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                result => return result.with_context(|| format!("cannot get {}{path}", self.url)),
            }
        }
    }

    async fn get_once(&self, path: &str, accept: &str) -> Result<Bytes> {
        let request = self.http.get(format!("{}{path}", self.url)).header(ACCEPT, accept);
        let response = request.send().await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response.bytes().await?);
        }
        let problem: Problem = response.json().await.context(status)?;
        Err(problem.code.into())
    }
}
