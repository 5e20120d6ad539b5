//! Lies about batches: who is shown them, who holds them, and who must fetch them to vote.

use std::sync::Arc;

use bytes::Bytes;
use tollway_core::lanes::AvailabilityReport;
use tollway_node::p2p::{Channel, To};
use tollway_protocol::{Batch, Height, decode, encode};

use super::{
    Liar, Lie,
    layer::{Layer, Tactic},
    liar::is_victim,
};

pub struct Lanes;

impl Tactic for Lanes {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        let liar = &layer.liar;
        let sent = match channel {
            Channel::Batches => censor(liar, bytes).map(|bytes| (audience(liar, to), bytes)),
            Channel::Reports => report(liar, bytes).map(|bytes| (to, bytes)),
            Channel::Votes if liar.tells(Lie::NoVotes) => None,
            _ => Some((to, bytes)),
        };
        if let Some((to, bytes)) = sent {
            layer.outbox.send(to, channel, bytes);
        }
    }
}

fn censor(liar: &Liar, bytes: Bytes) -> Option<Bytes> {
    if !liar.lies.contains(&Lie::Censor) {
        return Some(bytes);
    }
    let mut transfers = Batch::decode(bytes).ok()?.transfers().to_vec();
    transfers.retain(|signed| !is_victim(signed));
    (!transfers.is_empty()).then(|| Batch::new(&transfers).bytes().clone())
}

/// The allies always get a batch, so that they can say truly that they hold it.
fn audience(liar: &Liar, to: To) -> To {
    let mut shown = liar.allies.clone();
    if liar.tells(Lie::FavourLeader) {
        let leaders = (1..=2).map(|ahead| liar.leaders.of(liar.view() + ahead));
        shown.extend(leaders.filter(|leader| liar.honest.contains(leader)));
    } else if liar.tells(Lie::BareQuorum) {
        let lacking = liar.spec.quorum().saturating_sub(1 + shown.len());
        let honest = liar.honest.iter().cycle().skip(liar.roll(liar.honest.len()));
        shown.extend(honest.take(lacking));
    } else {
        return to;
    }
    To::Some(shown)
}

fn report(liar: &Liar, bytes: Bytes) -> Option<Bytes> {
    let mut report: AvailabilityReport = decode(&bytes).ok()?;
    let needs_silence = |lie| matches!(lie, &Lie::Bury | &Lie::FillPool);
    if liar.lies.iter().any(needs_silence) || liar.tells(Lie::NoHoldings) {
        return None;
    } else if liar.tells(Lie::DenyHoldings) {
        (report.budget, report.executed) = (0, Height::GENESIS);
        report.batches.clear();
    } else if liar.tells(Lie::BoastHoldings) {
        (report.budget, report.executed) = (u32::MAX, Height(u64::MAX));
        report.batches.extend((0..64).map(|_| liar.noise()));
    }
    Some(encode(&report).into())
}
