//! P4 for submissions: a node that is more than k behind, or out of touch with a quorum, takes none.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use tollway_protocol::Height;

use super::{
    Cut, Diary, Exchange, Findings, Heard, Moment, NodeNumber,
    Promise::Fresh,
    Sent,
    model::Model,
    moment,
    timing::{Status, statuses},
};
use crate::limits::STATUS_GAP_MAX;

pub fn check(model: &Model, diary: &Diary, findings: &mut Findings) {
    let (k, validators) = (model.rules.k, model.history.genesis.validators.len());
    let first = Vec::from_iter(0..validators as NodeNumber);
    // How long a node may take to learn that it is cut off, or that others have moved on.
    let grace = moment((model.rules.block_interval() * k as u32).max(Duration::from_secs(1)));
    let is_honest = |node: &NodeNumber| model.history.binds(Some(*node));
    let witnesses =
        first.iter().chain(model.history.handovers.values().flatten()).copied().filter(is_honest);
    let witnesses = BTreeMap::from_iter(witnesses.map(|node| (node, statuses(diary, node))));

    let nodes: BTreeSet<_> = diary.exchanges.iter().filter_map(|exchange| exchange.node).collect();
    for node in nodes.into_iter().filter(is_honest) {
        let statuses = statuses(diary, node);
        let cuts: Vec<_> =
            diary.cuts.iter().filter(|cut| cut.from == node || cut.to == node).collect();
        let its = diary.exchanges.iter().filter(|exchange| exchange.node == Some(node));
        let kills = its.clone().filter(|exchange| matches!(exchange.heard, Heard::Killed));
        let kills = Vec::from_iter(kills.map(|kill| kill.began));
        for exchange in its.filter(|exchange| admits_something_new(diary, exchange)) {
            let (whence, since) = (|| exchange.whence(), exchange.began.saturating_sub(grace));
            let seen = around(&statuses, &kills, exchange);
            // Whether at most f are among these, in some committee that the node may have worked with.
            let are_few = |is_among: &dyn Fn(&NodeNumber) -> bool| {
                let (low, high) = seen
                    .map_or((Height::GENESIS, Height(u64::MAX)), |(before, after)| {
                        (before.ordered, after.ordered.next())
                    });
                let handovers = &model.history.handovers;
                let sitting = handovers.range(..=low).next_back().map_or(&first, |(_, it)| it);
                let later =
                    handovers.range(low..).take_while(|(from, _)| **from <= high).map(|(_, it)| it);
                later
                    .chain([sitting])
                    .any(|all| all.iter().filter(|it| is_among(it)).count() <= (all.len() - 1) / 3)
            };
            if !cuts.is_empty() {
                let lost = cut_off_from(node, &cuts, since..exchange.ended);
                findings.require(Fresh, are_few(&|peer| lost.contains(peer)), || {
                    format!("{}: admitted though out of touch with validators {lost:?}", whence())
                });
            }

            let Some((before, after)) = seen else { continue };
            let (ordered, executed) = (before.ordered, after.executed);
            findings.require(Fresh, ordered.above(executed) <= k, || {
                let whence = whence();
                format!("{whence}: admitted with block {ordered} ordered and {executed} executed")
            });
            // With k = 0 too, one block may be on its way.
            let far = executed.plus(k.max(1)).next();
            let is_ahead = |peer: &NodeNumber| {
                witnesses.get(peer).is_some_and(|it| stays_at(it, far, since..exchange.ended))
            };
            findings.require(Fresh, are_few(&is_ahead), || {
                let whence = whence();
                format!("{whence}: admitted at block {executed}, long after f + 1 had block {far}")
            });
        }
    }
}

fn admits_something_new(diary: &Diary, exchange: &Exchange) -> bool {
    let Heard::Accepted(tickets) = &exchange.heard else { return false };
    let is_new = |sent: &Sent| sent.pursued_until.is_none() && sent.at >= exchange.began;
    tickets.iter().any(|&ticket| is_new(&diary.sent[ticket as usize]))
}

/// The peers that `node` could not hear, or that could not hear it, all through `span`.
fn cut_off_from(node: NodeNumber, cuts: &[&Cut], span: Range<Moment>) -> BTreeSet<NodeNumber> {
    let whole =
        cuts.iter().filter(|cut| cut.during.start < span.start && span.end <= cut.during.end);
    whole.map(|cut| if cut.from == node { cut.to } else { cut.from }).collect()
}

/// The statuses just before and just after an exchange, unless the node may have started anew.
///
/// Heights cannot show every new start: a node that is wiped twice is at block 0 both times, and can catch
/// up in between with no status to show it.
fn around<'a>(
    statuses: &'a [Status],
    kills: &[Moment],
    exchange: &Exchange,
) -> Option<(&'a Status, &'a Status)> {
    let (earlier, later) =
        statuses.split_at(statuses.partition_point(|status| status.began < exchange.ended));
    let before = earlier.iter().rfind(|status| status.ended <= exchange.began)?;
    let after = later.first()?;
    let is_one_life = after.ended - before.began <= moment(STATUS_GAP_MAX)
        && after.executed >= before.executed
        && after.ordered >= before.ordered
        && !kills.iter().any(|kill| (exchange.began..after.ended).contains(kill));
    is_one_life.then_some((before, after))
}

/// Whether a validator showed block `height` before `span`, and was not seen to lose it during it.
fn stays_at(statuses: &[Status], height: Height, span: Range<Moment>) -> bool {
    let begun = &statuses[..statuses.partition_point(|status| status.began < span.end)];
    let mut high = begun.iter().rev().take_while(|status| status.ordered >= height);
    high.any(|status| status.ended < span.start)
}
