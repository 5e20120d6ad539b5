//! What a valid change would put at risk, as far as this node can see. It is advice for the operators.

use tollway_protocol::{Edit, PublicKey, SignedChange, Version};

use super::Node;
use crate::{
    limits::{COMPARISON_INTERVAL, HANDOVER_RETRY, POLL_INTERVAL},
    p2p::Request,
};

impl Node {
    /// Only an approved change is looked at, since the answer tells which nodes are down.
    pub async fn risk_of_change(&self, signed: SignedChange) -> Option<String> {
        let change = match self.epochs.verify(signed).await {
            Ok(signed) => signed?.change,
            Err(error) => return Some(error.to_string()),
        };
        let ended = self.spec.ended_by(&change).ok()?;
        let mut validators = Vec::from_iter(ended.validators().iter().map(|it| it.identity));
        let mut version = None;
        for edit in &change.edits {
            match edit {
                Edit::Join(joiner) => validators.push(joiner.keys.identity),
                Edit::Leave(identity) => validators.retain(|it| it != identity),
                Edit::Version(new) => version = Some(*new),
                _ => {}
            }
        }
        if let Some(risk) = version.and_then(|version| self.risk_of_version(version, &validators)) {
            return Some(risk);
        }
        if !change.is_handover() {
            return None;
        }
        if ended.committee() != self.seat().epoch().committee() {
            return Some("the last change of validators is not in force yet".into());
        }
        if let Some(risk) = self.risk_to_quorum(&validators).await {
            return Some(risk);
        }
        // Just after a start or a handover, the validators have yet to say what they hold.
        let polled = async {
            while self.history.poll.spare().is_none() {
                self.host.sleep(HANDOVER_RETRY).await;
            }
        };
        self.host.timeout(3 * POLL_INTERVAL, polled).await;
        self.history.check_change(&validators).err().map(|risk| risk.to_string())
    }

    fn risk_of_version(&self, version: Version, validators: &[PublicKey]) -> Option<String> {
        let directory = self.peers.directory();
        let newest = |identity| match directory.peer_with_identity(identity)? {
            peer if peer == self.peers.me() => Some(Version::NEWEST),
            peer => directory.newest_version(peer),
        };
        if let Some(identity) = validators.iter().find(|&identity| newest(identity) < Some(version))
        {
            return Some(format!(
                "{} is not known to have protocol version {version}",
                self.name(identity)
            ));
        }
        let lacks =
            |&peer: &_| directory.newest_version(peer).is_some_and(|newest| newest < version);
        let follower = directory.identity_of(self.peers.others().find(lacks)?);
        Some(format!("the follower {follower} lacks protocol version {version}"))
    }

    async fn risk_to_quorum(&self, validators: &[PublicKey]) -> Option<String> {
        let is_up = async |identity| match self.peers.directory().peer_with_identity(identity) {
            Some(peer) if peer == self.peers.me() => true,
            Some(peer) => {
                self.peers.ask(peer, Request::Progress, COMPARISON_INTERVAL).await.is_some()
            }
            None => false,
        };
        let answers = futures::future::join_all(validators.iter().map(is_up)).await;
        let silent = validators.iter().zip(answers).filter(|(_, is_up)| !is_up);
        let silent = Vec::from_iter(silent.map(|(identity, _)| self.name(identity)));
        let faults = (validators.len() - 1) / 3;
        (silent.len() > faults).then(|| {
            format!("the chain would stop, since there is no answer from {}", silent.join(", "))
        })
    }

    fn name(&self, identity: &PublicKey) -> String {
        let epoch = self.spec.sitting();
        match epoch.index_of(identity) {
            Some(place) => format!("validator {}", epoch.number_of(place)),
            None => format!("the new validator {identity}"),
        }
    }
}
