//! `scatter`: valid batches that a leader will name and that no voter has more than half of.
//!
//! Each batch goes to just enough honest validators, drawn afresh, to make a quorum with the liars,
//! who all report holding it. The liars cast no vote, so a block needs nearly every honest
//! validator to fetch the other half, and each peer that it asks has only half of that.

use std::{collections::BTreeMap, slice, sync::Arc};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use parking_lot::Mutex;
use tollway_core::lanes::{AvailabilityReport, half_digest};
use tollway_node::{
    Priority, Watch,
    limits::PROPOSAL_HEDGE_DELAY,
    p2p::{Channel, Link, Numbered, PeerId, Request, Response, To},
};
use tollway_protocol::{Batch, Hash, SignedTransfer, decode, encode};

use super::{
    Liar, Lie,
    collusion::Vote,
    layer::{self, Layer, Tactic},
};

/// Marks a wave's transfers, sent to the allies, among the messages on [`Channel::Reports`].
const PASSWORD: &[u8] = b"report these";

/// Block intervals between two waves.
const WAVE_BLOCKS: u32 = 6;

/// A request for fewer batches than this gets none, since one would be real help.
const WANTED_FOR_ONE_MIN: usize = 8;

#[derive(Clone, Default)]
struct Scatter(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Each liar's latest wave, by the digests of its batches.
    waves: Mutex<BTreeMap<PeerId, BTreeMap<Hash, Bytes>>>,
    /// The view and leader of the latest report that had the waves in it.
    reported: Mutex<Option<(u64, To)>>,
    /// Whether the node has voted to finalize a block since the latest wave.
    has_moved: Watch<bool>,
}

pub fn start(link: Link, liar: &Arc<Liar>) -> Link {
    let scatter = Scatter::default();
    liar.spawn_under_load(scatter.clone().send_waves(liar.clone()));
    layer::add(link, liar, scatter)
}

impl Scatter {
    async fn send_waves(self, liar: Arc<Liar>) {
        let rules = liar.spec.rules();
        // Half a block's entries between them, and no more than the transport takes at once.
        let burst = Channel::Batches.quota().burst_size().get() as usize;
        let size = (rules.block_batches_max as usize / 2 / liar.liars()).clamp(1, burst);
        loop {
            let signer = liar.clone();
            let sign = move || signer.sign_own((0..size).map(|_| signer.own_payment()));
            let transfers = liar.host.compute(Priority::Background, sign).await;
            liar.next_turn(rules.block_interval() * WAVE_BLOCKS).await;

            self.note(liar.me, &transfers);
            let wave = [PASSWORD, Batch::new(&transfers).bytes()].concat();
            liar.wire.send(To::Some(liar.allies.clone()), Channel::Reports, wave.into());
            for signed in &transfers {
                let mut audience = liar.honest.clone();
                audience.sort_by_cached_key(|_| liar.host.random());
                audience.truncate(liar.honest_in_a_quorum());
                liar.wire.send(To::Some(audience), Channel::Batches, encode(signed).into());
                liar.count(Lie::Scatter);
            }

            // A wave that has stopped the chain is only renewed before it expires. More would
            // fill the lane, and the batches that came after would be refused.
            self.0.has_moved.set(false);
            let moved = self.0.has_moved.until(|&has_moved| has_moved);
            liar.host.timeout(rules.lifetime_max() / 3, moved).await;
        }
    }

    fn note(&self, liar: PeerId, transfers: &[SignedTransfer]) {
        let batches = transfers.iter().map(|signed| Batch::new(slice::from_ref(signed)));
        let wave = batches.map(|batch| (batch.digest(), batch.bytes().clone())).collect();
        self.0.waves.lock().insert(liar, wave);
        *self.0.reported.lock() = None;
    }

    fn add_to_report(&self, to: &To, bytes: &Bytes) -> Option<Bytes> {
        let mut availability: AvailabilityReport = decode(bytes).ok()?;
        let report = Some((availability.view, to.clone()));
        (std::mem::replace(&mut *self.0.reported.lock(), report.clone()) != report).then_some(())?;
        let waves = self.0.waves.lock();
        availability
            .batches
            .extend(waves.values().flat_map(BTreeMap::keys).copied().map(half_digest));
        Some(encode(&availability).into())
    }

    /// One batch of many is enough to pass for a peer that gives what it has.
    fn least_answer(&self, wanted: &[(u32, Hash)]) -> Response {
        let waves = self.0.waves.lock();
        let find = |digest| waves.values().find_map(|wave| wave.get(digest)).cloned();
        let first = (0..).zip(wanted).find_map(|(index, (_, digest))| Some((index, find(digest)?)));
        let mut batches = vec![Bytes::new(); wanted.len()];
        if let Some((index, batch)) = first.filter(|_| wanted.len() >= WANTED_FOR_ONE_MIN) {
            batches[index] = batch;
        }
        Response::Batches(batches)
    }
}

impl Tactic for Scatter {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, mut bytes: Bytes) {
        let Layer { liar, tactic, outbox } = &**layer;
        if channel == Channel::Votes && liar.has_seen_load.get() {
            if let Ok(Vote::Finalize(_)) = Vote::decode(bytes) {
                tactic.0.has_moved.set(true);
            }
            return;
        }
        if channel == Channel::Reports {
            bytes = tactic.add_to_report(&to, &bytes).unwrap_or(bytes);
        }
        outbox.send(to, channel, bytes);
    }

    fn hear(layer: &Arc<Layer<Self>>, peer: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        let Layer { liar, tactic, .. } = &**layer;
        if channel == Channel::Reports
            && bytes.starts_with(PASSWORD)
            && let Ok(wave) = Batch::decode(bytes.slice(PASSWORD.len()..))
        {
            tactic.note(peer, wave.transfers());
            return false;
        }
        if channel == Channel::Requests
            && liar.has_seen_load.get()
            && liar.honest.contains(&peer)
            && let Ok(Numbered { number, body: Request::Batches { wanted, .. } }) = decode(bytes)
        {
            let answer = encode(&Numbered { number, body: tactic.least_answer(&wanted) });
            // With the round trip, it comes before the asker would take this peer for a slow one.
            let (pause, wire) = (liar.host.sleep(PROPOSAL_HEDGE_DELAY / 2), liar.wire.clone());
            liar.host.spawn("slow_answer", async move {
                pause.await;
                wire.send(To::One(peer), Channel::Responses, answer.into());
            });
            return false;
        }
        true
    }
}
