//! Finds out that the sitting committee has committed its last block.

use std::{collections::BTreeSet, sync::Arc};

use commonware_macros::select;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::sync::oneshot;
use tollway_core::{chain::Chain, sync::Choice};
use tollway_protocol::{Boundary, ChainSpec, CompactBlock, Epoch, EpochMark, Finality, Header};

use super::{Epochs, Shared, is_short};
use crate::{
    Leaders, Priority, Watch,
    disk::stop,
    limits,
    p2p::{PeerId, Request, Response, Urgency},
    sync::BlockSource,
    watch::or_never,
};

/// The first epoch of the committee that takes over after the proved block. It takes a pairing.
pub(super) fn successors(spec: &ChainSpec, last: &Finality) -> Option<Arc<Epoch>> {
    let next = spec.successors_of(last.header.height)?;
    (last.descendants.is_empty() && last.verify(spec).is_ok()).then(|| next.clone())
}

/// How the chain goes on after a committee's `last` block. That block's leader has just shown that it is
/// up, so it leads again unless it has left.
pub fn choice_after(spec: &ChainSpec, last: &Header) -> Choice {
    let (old, new) = (spec.epoch_at(last.height), spec.epoch_at(last.height.next()));
    let [before, after] = [old, new].map(|epoch| Leaders::of_epoch(spec, epoch));
    let mut staying = before
        .from(last.view)
        .filter_map(|it| new.index_of(&old.validators()[it.index()].identity));
    let leader = staying.next().expect("some validator stays");
    Choice::handover(last, |term| after.of_term(term) == leader)
}

impl Epochs {
    pub fn handover_after(&self, committee: u64) -> Option<Finality> {
        let is_later =
            |last: &Finality| self.0.spec.epoch_at(last.header.height).committee() >= committee;
        self.0.handover.get().filter(is_later)
    }

    /// Whether a block whose change is saved is its committee's last, if it commits.
    pub fn ends_committee(&self, block: &CompactBlock) -> bool {
        let mark = block.mark().filter(|mark| mark.first_height == block.header.height.next());
        mark.is_some_and(|mark| self.change(mark.change).is_none_or(|it| it.change.is_handover()))
    }

    /// Waits for proof of the last block before some later committee. The peers in `ahead` are asked.
    pub async fn next_handover(
        &self,
        source: &BlockSource,
        ahead: &Watch<BTreeSet<PeerId>>,
    ) -> Finality {
        let Shared { spec, chain, .. } = &*self.0;
        let committed = |chain: &Chain| {
            let height = chain.ordered()?.height;
            spec.successors_of(height).filter(|it| it.committee() > spec.sitting().committee())?;
            Some(chain.commit_at(height)?.finality)
        };
        select! { last = chain.find(committed) => last, last = self.hear_of_one(source, ahead) => last }
    }

    /// From now on the node starts with the committee that follows `last`.
    pub async fn save_handover(&self, last: Finality) {
        let Shared { host, files, handover, .. } = &*self.0;
        if let Err(error) = files.lock().await.save_handover(&last).await {
            stop(host, "save a handover", error).await
        }
        handover.set(Some(last));
    }

    /// Each peer is asked apart, so that a liar holds up nothing.
    async fn hear_of_one(&self, source: &BlockSource, ahead: &Watch<BTreeSet<PeerId>>) -> Finality {
        let (mut asked, mut answers) = (BTreeSet::new(), FuturesUnordered::new());
        let ask = async |peer| {
            let last = self.ask_for_handover(source, peer).await;
            if last.is_none() {
                self.0.host.sleep(limits::COMPARISON_INTERVAL).await;
            }
            (peer, last)
        };
        loop {
            select! {
                answer = or_never((!answers.is_empty()).then(|| answers.select_next_some())) => match answer {
                    (_, Some(last)) => return last,
                    (peer, None) => {
                        ahead.update(|ahead| ahead.remove(&peer));
                        asked.remove(&peer);
                    }
                },
                peer = ahead.find(|ahead| ahead.difference(&asked).next().copied()) => {
                    asked.insert(peer);
                    answers.push(ask(peer));
                },
            }
        }
    }

    /// The marks that the chosen block commits to by hashes alone. `None` if no peer has that block.
    async fn unknown_marks_of(
        &self,
        source: &BlockSource,
        choice: Choice,
    ) -> Option<Vec<EpochMark>> {
        let mut next = source.fetcher.compact(choice.hash, Urgency::Recent).await?.mark();
        let mut marks = Vec::new();
        while let Some(mark) = next.filter(|&mark| !self.knows(mark)) {
            marks.push(mark);
            next = self.find_change(mark.change).await?.change.replaces;
        }
        Some(marks)
    }

    async fn ask_for_handover(&self, source: &BlockSource, peer: PeerId) -> Option<Finality> {
        let Shared { host, spec, peers, .. } = &*self.0;
        let ask = |request| peers.ask(peer, request, limits::FETCH_TIMEOUT);
        let (sitting, choice) = (spec.sitting().committee(), source.conflicts.operators_choice);
        let Response::Compared(last) = ask(Request::Handover(sitting)).await? else { return None };
        // The proofs of a chain that the operators gave up are as good as those of the chosen one.
        let chosen = match choice {
            Some(choice) if choice.abandons(&last.header) => return None,
            Some(choice) => self.unknown_marks_of(source, choice).await.unwrap_or_default(),
            None => Vec::new(),
        };
        let is_chosen = |boundary: &Boundary| {
            let header = boundary.finality.finalized_header();
            chosen.contains(&boundary.mark())
                || choice.is_none_or(|choice| choice.trusts(header.view, header.hash()))
        };
        while self.newest().first_height() <= last.header.height {
            let next = self.newest().number() + 1;
            let Response::Boundary(boundary) = ask(Request::Boundary(next)).await? else {
                return None;
            };
            if self.newest().number() >= next {
                continue;
            }
            if boundary.signed.change.epoch != next || !is_short(&boundary) || !is_chosen(&boundary)
            {
                return None;
            }
            let spec = spec.clone();
            let verify = move || boundary.verify(&spec).is_ok().then_some(*boundary);
            let boundary = host.compute(Priority::Intake, verify).await?;
            // In a task of its own, since another peer's answer drops this one half way through a write.
            let (this, (done, added)) = (self.clone(), oneshot::channel());
            host.spawn("add_epoch", async move {
                this.add(boundary).await;
                let _ = done.send(());
            });
            added.await.ok()?;
        }
        let spec = spec.clone();
        let verify = move || (successors(&spec, &last)?.committee() > sitting).then_some(*last);
        host.compute(Priority::Intake, verify).await
    }
}
