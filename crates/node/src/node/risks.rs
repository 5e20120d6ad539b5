//! What a valid change would put at risk, as far as this node can see. It is advice for the operators.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::{join, join_all};
use tollway_core::sync::voters::{Absence, Answer, missing_voters, validators_after};
use tollway_host::Priority;
use tollway_p2p::{PeerId, Request, Response};
use tollway_protocol::{
    ApprovalProof, Change, ChangeError, Edit, Height, PublicKey, SignedChange, Version,
};

use super::Node;
use crate::{
    epochs::inquiries::{Inquiries, RollCall, Verdict},
    limits::{COMPARISON_INTERVAL, HANDOVER_RETRY, POLL_INTERVAL},
};

impl Node {
    /// The change needs no approvals, since whoever is shown those could submit it. Any that it has must
    /// be genuine, and so must a `proof` of one.
    pub async fn judge_change(
        &self,
        signed: SignedChange,
        proof: Option<ApprovalProof>,
        inquiries: &Inquiries,
    ) -> Verdict {
        if self.spec.boundaries().any(|boundary| boundary.signed.change == signed.change) {
            return Verdict::Safe;
        }
        let ended = self.epochs.newest().clone();
        if signed.change.epoch.saturating_sub(1) > ended.number()
            || self.certified_bound().await.is_none()
        {
            return Verdict::CannotTell;
        }
        let before = Vec::from_iter(ended.validators().iter().map(|it| it.identity));
        let (spec, committee) = (self.spec.clone(), ended.committee());
        let time = self.blocks().ordered().map(|header| header.time);
        let check = move || {
            if time > Some(signed.change.expires_at) {
                return Err(ChangeError::Expired);
            }
            signed.check_approvals(&spec, &ended, &signed.approvals)?;
            if let Some(proof) = proof {
                proof.verify(&spec, &ended, &signed.change)?;
            }
            signed.change.check(&spec, &ended).map(|()| signed.change)
        };
        let turn = inquiries.checking.lock().await;
        let checked = self.host.compute(Priority::Background, check).await;
        drop(turn);
        let change = match checked {
            Ok(change) => change,
            Err(error) => return Verdict::Risk(error.to_string()),
        };
        let raises_version = change.edits.iter().any(|edit| matches!(edit, Edit::Version(_)));
        match self.risk_of(&change, &before, committee, inquiries).await {
            Some(risk) => Verdict::Risk(risk),
            // Every follower calls the validators, but need not reach or even list another follower.
            None if raises_version && self.validator().is_none() => Verdict::CannotTell,
            None => Verdict::Safe,
        }
    }

    /// `before` and `committee` are of the epoch that the change ends.
    async fn risk_of(
        &self,
        change: &Change,
        before: &[PublicKey],
        committee: u64,
        inquiries: &Inquiries,
    ) -> Option<String> {
        let after = validators_after(before, &change.edits);
        for edit in &change.edits {
            if let Edit::Version(version) = edit
                && let Some(risk) = self.risk_of_version(*version, &after)
            {
                return Some(risk);
            }
        }
        let moves = change.edits.iter().any(|edit| matches!(edit, Edit::Address { .. }));
        if !change.is_handover() && !moves {
            return None;
        }
        if committee != self.seat().epoch().committee() {
            return Some("the last change of validators is not in force yet".into());
        }
        // Just after a start or a handover, the validators have yet to say what they hold.
        let polled = self.host.timeout(3 * POLL_INTERVAL, async {
            while change.is_handover() && self.history.poll.spare().is_none() {
                self.host.sleep(HANDOVER_RETRY).await;
            }
        });
        let (risk, _) = join(self.risk_to_quorum(before, &change.edits, inquiries), polled).await;
        if risk.is_some() || !change.is_handover() {
            return risk;
        }
        self.history.check_change(&after).err().map(|risk| risk.to_string())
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
        // One that has left stays a peer for a while, though it may be gone for good.
        let has_left = |peer| {
            self.spec.committees().any(|it| it.index_of(&directory.identity_of(peer)).is_some())
        };
        let lacks = |&peer: &_| match directory.newest_version(peer) {
            Some(newest) => newest < version,
            None => self.validator().is_some() && !has_left(peer),
        };
        let follower = directory.identity_of(self.peers.others().find(lacks)?);
        Some(format!("the follower {follower} is not known to have protocol version {version}"))
    }

    /// It calls more than once, since a busy validator may be not voting for a moment.
    async fn risk_to_quorum(
        &self,
        sitting: &[PublicKey],
        edits: &[Edit],
        inquiries: &Inquiries,
    ) -> Option<String> {
        let began = self.host.clock();
        let missing = loop {
            let edits = [edits, &self.unnoticed_moves()].concat();
            let call = self.call_roll(inquiries).await;
            let after = validators_after(sitting, &edits);
            let is_joining = |it: &&PublicKey| after.contains(it) && !sitting.contains(it);
            if let Some(joiner) = call.cannot_note_votes.iter().find(is_joining) {
                let name = self.name(joiner);
                return Some(format!(
                    "{name} would stop, since it cannot write in its `progress` or `shares`"
                ));
            }
            let missing = missing_voters(sitting, &edits, &call.answers, &call.links);
            if missing.is_empty() {
                return None;
            }
            if self.host.since(began) >= POLL_INTERVAL {
                break missing;
            }
        };
        let reasons = Vec::from_iter(missing.iter().map(|(identity, absence)| {
            let name = self.name(identity);
            match absence {
                Absence::Silent => format!("there is no answer from {name}"),
                Absence::NotVoting => format!("{name} is not voting"),
                Absence::NotCaughtUp => format!("{name} has not caught up"),
                Absence::ClockBehind => format!("the clock of {name} is too slow for it to vote"),
                Absence::Moving => format!("{name} is out of reach until it has moved"),
                Absence::Unlinked(other) => {
                    format!("{name} and {} do not reach each other", self.name(other))
                }
            }
        }));
        Some(format!("the chain would stop, since {}", reasons.join(", and ")))
    }

    /// Moves that were recorded so lately that validators may still count answers from the old address.
    fn unnoticed_moves(&self) -> Vec<Edit> {
        let (now, span) = (self.host.now(), self.seat().freshness.period() + COMPARISON_INTERVAL);
        let recent = self
            .spec
            .boundaries()
            .filter(|boundary| now.since(boundary.finality.header.time) < span);
        let edits = recent.flat_map(|boundary| &boundary.signed.change.edits);
        edits.filter(|edit| matches!(edit, Edit::Address { .. })).cloned().collect()
    }

    /// Answers that were asked for after this call began. Callers that wait together share them.
    async fn call_roll(&self, inquiries: &Inquiries) -> Arc<RollCall> {
        let asked = self.host.clock();
        let mut last = inquiries.last_call.lock().await;
        if let Some(call) = last.as_ref().filter(|call| call.began > asked) {
            return call.clone();
        }
        // Read before the pause, in which a healthy follower gets this block too.
        let top = self.store.next_height().minus(1);
        self.host.sleep(COMPARISON_INTERVAL / 2).await;
        let (began, directory) = (self.host.clock(), self.peers.directory());
        let call = async |peer| {
            let answer = if self.is_able(peer, top).await? { Answer::Able } else { Answer::Unable };
            Some((directory.identity_of(peer), answer))
        };
        let calls = join_all(directory.peers().into_iter().map(call));
        let (answers, reports) = join(calls, self.ask_for_reports(directory.peers())).await;
        let mut answers = BTreeMap::from_iter(answers.into_iter().flatten());
        answers.extend(reports.slow_clocks.into_iter().map(|it| (it, Answer::ClockBehind)));
        last.insert(Arc::new(RollCall {
            began,
            answers,
            links: reports.broken_links,
            cannot_note_votes: reports.cannot_note_votes,
        }))
        .clone()
    }

    /// Whether a validator is voting, or a follower has the block at `top`. `None` if it does not answer.
    async fn is_able(&self, peer: PeerId, top: Height) -> Option<bool> {
        let (seat, is_me) = (self.seat(), peer == self.peers.me());
        let response = match (seat.peers.index_of(peer), is_me) {
            (Some(_), true) => {
                seat.freshness.answer().map_or(Response::Nothing, Response::Progress)
            }
            (Some(_), false) => {
                self.peers.ask(peer, Request::Progress, COMPARISON_INTERVAL).await?
            }
            (None, true) => Response::Holdings(self.history.claim()),
            (None, false) => self.peers.ask(peer, Request::Holdings, COMPARISON_INTERVAL).await?,
        };
        Some(match response {
            Response::Progress(progress) => progress.is_voting,
            Response::Holdings(claim) => claim.blocks.iter().any(|&(_, last)| last >= top),
            _ => false,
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
