//! Finds out that the sitting committee has committed its last block.

use std::{collections::BTreeSet, sync::Arc};

use commonware_macros::select;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::sync::{Mutex, oneshot};
use tollway_core::{
    chain::{Chain, Event},
    sync::Choice,
};
use tollway_host::{Priority, Watch, disk::stop, watch::or_never};
use tollway_p2p::{PeerId, Request, Response};
use tollway_protocol::{ChainSpec, CompactBlock, Epoch, EpochMark, Finality, Header};

use super::{Epochs, Shared, is_short};
use crate::{
    Leaders, limits,
    sync::{BlockSource, NO_HEADERS, Untied},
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

    /// Whether a block whose change is saved is its committee's last, if it commits. No slice is.
    pub fn ends_committee(&self, block: &CompactBlock) -> bool {
        let is_last = |mark: &EpochMark| mark.first_height == block.header.height.next();
        let mark = block.mark().filter(is_last).filter(|_| !block.header.is_slice());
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
        self.save_recorded_by(last.header.height).await;
        if let Err(error) = files.lock().await.save_handover(&last).await {
            stop(host, "save a handover", error).await
        }
        handover.set(Some(last));
    }

    /// Each peer is asked apart, so that a liar holds up nothing.
    async fn hear_of_one(&self, source: &BlockSource, ahead: &Watch<BTreeSet<PeerId>>) -> Finality {
        let turn = Mutex::new(());
        let (mut asked, mut answers) = (BTreeSet::new(), FuturesUnordered::new());
        let ask = async |peer| {
            let last = self.ask_for_handover(source, peer, &turn).await;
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

    /// `turn` keeps several peers' answers from each fetching the same headers.
    async fn ask_for_handover(
        &self,
        source: &BlockSource,
        peer: PeerId,
        turn: &Mutex<()>,
    ) -> Option<Finality> {
        let Shared { host, spec, peers, chain, .. } = &*self.0;
        let ask = |request| peers.ask(peer, request, limits::FETCH_TIMEOUT);
        let tie = async |proof: Finality| {
            let _turn = turn.lock().await;
            let tied = source.conflicts.may_follow(&proof).await;
            if tied == Err(Untied::NoHeaders) && !chain.snapshot().is_current() {
                chain.apply(Event::Progress(NO_HEADERS.into())).await;
            }
            tied.ok().map(|()| proof)
        };
        let sitting = spec.sitting().committee();
        let Response::Compared(last) = ask(Request::Handover(sitting)).await? else { return None };
        while self.newest().first_height() <= last.header.height {
            let next = self.newest().number() + 1;
            let Response::Boundary(boundary) = ask(Request::Boundary(next)).await? else {
                return None;
            };
            if self.newest().number() >= next {
                continue;
            }
            if boundary.signed.change.epoch != next || !is_short(&boundary) {
                return None;
            }
            let spec = spec.clone();
            let verify = move || boundary.verify(&spec).is_ok().then_some(*boundary);
            let boundary = host.compute(Priority::Intake, verify).await?;
            tie(boundary.finality.clone()).await?;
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
        tie(host.compute(Priority::Intake, verify).await?).await
    }
}
