//! Learning a network's changes from one node, and sending it a new one.

use std::time::Instant;

use reqwest::header::{CONTENT_TYPE, HeaderMap};
use tollway_protocol::{
    ApprovalProof, Code, Hash, Header, Height, SignedChange,
    api::{self, EPOCH_HEADER, EPOCHS_MAX, Hex, NEWEST_EPOCH_HEADER},
};

use super::{Node, accepted, parse};
use crate::{Error, limits::READ_TIMEOUT};

/// What a node's list of epochs shows.
pub(crate) struct Listing {
    /// The node says that the chain had recorded no others by this height.
    pub height: Height,
    /// Whether its proof of that holds.
    pub is_proved: bool,
}

impl Node {
    /// Adds the epochs that this node knows to the spec, verifying each. It may withhold the newest.
    /// Returns the height up to which it says that there are no others.
    pub async fn learn_epochs(&self) -> Result<Height, Error> {
        Ok(self.list_epochs().await?.height)
    }

    pub(crate) async fn list_epochs(&self) -> Result<Listing, Error> {
        loop {
            let from = self.spec().newest_epoch().number() + 1;
            let request = |http: &reqwest::Client| {
                http.get(format!("{}/v1/epochs?from={from}", self.url)).timeout(READ_TIMEOUT)
            };
            let mut page: api::Epochs =
                parse(accepted(self.exchange(None, request).await?).await?).await?;
            let header = page.latest.as_ref().map(|Hex(latest)| latest.header.clone());
            let path = page.mark_path.take();
            let spec = self.verifier.spec.clone();
            crate::off_thread(move || page.add_to(&spec)).await?;
            if self.spec().newest_epoch().number() + 1 < from + EPOCHS_MAX as u32 {
                let height = header.as_ref().map(|it| it.height).unwrap_or_default();
                let holds = |(header, Hex(path)): (Header, Hex<Vec<Hash>>)| {
                    self.spec().boundaries().any(|known| known.mark().is_of(&header, &path))
                };
                return Ok(Listing { height, is_proved: header.zip(path).is_some_and(holds) });
            }
        }
    }

    /// Has the node pass an approved change to the leaders. Sending it again is safe.
    pub async fn submit_change(&self, signed: &SignedChange) -> Result<(), Error> {
        let change = Hex(signed.clone());
        self.post_change(&api::NewChange { change, dry_run: false, approval_proof: None }).await
    }

    /// Why the node advises against an approved change, if it does. The node is given no approval, so it
    /// cannot submit the change.
    pub async fn risk_of_change(&self, signed: &SignedChange) -> Result<Option<String>, Error> {
        let SignedChange { change, approvals } = signed;
        let approval_proof = approvals.first().map(|it| Hex(ApprovalProof::new(change, it)));
        let change = Hex(SignedChange { change: change.clone(), approvals: Vec::new() });
        match self.post_change(&api::NewChange { change, dry_run: true, approval_proof }).await {
            Err(Error::Refused(problem)) if problem.code == Code::BadChange => Ok(problem.detail),
            answer => answer.map(|()| None),
        }
    }

    async fn post_change(&self, change: &api::NewChange) -> Result<(), Error> {
        let body = serde_json::to_vec(change);
        let body = body.expect("it has only a string");
        let request = |http: &reqwest::Client| {
            http.post(format!("{}/v1/changes", self.url))
                .header(CONTENT_TYPE, "application/json")
                .timeout(READ_TIMEOUT)
                .body(body.clone())
        };
        self.send(request).await.map(drop)
    }

    /// Has a quorum show that the validators which this client knows were still sitting after `moment`.
    /// Otherwise f + 1 keys that have since retired could sign a false absence, and have it pay twice.
    pub(crate) async fn confirm_committee(&self, moment: Instant) -> Result<(), Error> {
        let fresh_at = *self.verifier.fresh_at.lock().expect("nothing panics under it");
        if fresh_at < Some(moment) {
            self.latest(super::Latest::OrSlice).await?;
        }
        Ok(())
    }

    /// A false announcement holds up only the liar's own answers.
    pub(super) async fn follow_epochs(&self, headers: &HeaderMap) {
        let number = |name| headers.get(name)?.to_str().ok()?.parse::<u32>().ok();
        let (newest, begun) = (number(NEWEST_EPOCH_HEADER), number(EPOCH_HEADER));
        let is_news = || {
            newest > Some(self.spec().newest_epoch().number())
                || begun > Some(self.spec().begun_epoch().number())
        };
        let learn = async {
            let _turn = self.learning.lock().await;
            if is_news() {
                // The next answer announces it again.
                let _ = self.learn_epochs().await;
            }
        };
        if is_news() {
            let _ = tokio::time::timeout(READ_TIMEOUT, learn).await;
        }
    }
}
