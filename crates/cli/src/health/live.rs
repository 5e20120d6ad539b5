//! What a running node says of itself to its operator.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use backon::{ConstantBuilder, Retryable};
use tollway_daemon::{
    Config,
    checkup::Checked,
    notes::{self, StatusUrl},
};
use tollway_protocol::api::Status;

/// A node locks its folder a moment before it listens, and then answers once it has opened its files.
const ANSWER_TIME: Duration = Duration::from_secs(10);

pub struct Live {
    pub status: Status,
    /// By their names, with any labels.
    metrics: BTreeMap<String, f64>,
}

impl Live {
    #[tokio::main(flavor = "current_thread")]
    pub async fn ask(dir: &Path) -> Result<Self> {
        // The address is the node's own socket, which no certificate names. Nothing secret is sent.
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let client = client.tls_danger_accept_invalid_certs(true).build()?;
        let ask = async || {
            let found = notes::status_url(dir)?;
            let (StatusUrl::Own(url) | StatusUrl::Guessed(url)) = &found;
            let get = async |path| {
                client.get(format!("{url}{path}")).send().await?.error_for_status()?.text().await
            };
            let status = serde_json::from_str(&get("/v1/status").await?)?;
            let metrics = parse(&get("/metrics").await?);
            anyhow::Ok((Self { status, metrics }, found))
        };
        let pauses = ConstantBuilder::new().with_delay(ANSWER_TIME / 50).with_max_times(25);
        let answer = tokio::time::timeout(ANSWER_TIME, ask.retry(pauses)).await;
        let (live, found) = answer.unwrap_or_else(|late| Err(late.into())).context(
            "the node is running, but does not answer. It may still be starting. If this lasts, read \
             its log, and restart it",
        )?;
        if let StatusUrl::Guessed(url) = found {
            ensure!(
                live.is_of_validator_in(dir)?,
                "cannot tell where this node answers, and the one at {url} may be another. It notes \
                 its address at its next start"
            );
        }
        Ok(live)
    }

    /// Nothing in a status tells one follower from another.
    fn is_of_validator_in(&self, dir: &Path) -> Result<bool> {
        let config = Config::read(dir)?;
        let node = Checked::new(dir, &config)?;
        let is_own = |&(number, identity, _): &_| {
            identity == node.identity && Some(number) == self.status.validator
        };
        Ok(self.status.network == node.spec.id() && node.validators().iter().any(is_own))
    }

    /// `None` if the node has no value for it.
    pub fn metric(&self, name: &str) -> Option<u64> {
        let value = self.metrics.get(name)?;
        value.is_finite().then_some(*value as u64)
    }

    /// The commit that its program was built from.
    pub fn commit(&self) -> Option<&str> {
        let info = self.metrics.keys().find(|name| name.starts_with("tollway_build_info{"))?;
        info.split_once("commit=\"")?.1.split('"').next()
    }
}

fn parse(text: &str) -> BTreeMap<String, f64> {
    let samples = text.lines().filter(|line| !line.starts_with('#'));
    let sample = |line: &str| {
        let (name, value) = line.rsplit_once(' ')?;
        Some((name.into(), value.parse().ok()?))
    };
    samples.filter_map(sample).collect()
}
