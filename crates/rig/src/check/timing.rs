//! The promises that depend on what came before what: freshness, service and convergence.

use tollway_protocol::Height;

use super::{
    Diary, Exchange, Findings, Heard, Moment, NodeNumber,
    Promise::{Convergence, Fresh, Served},
    Sent,
    model::Model,
    moment,
};
use crate::limits::STARVATION;

/// The highest block that a client held a certificate for, at each moment.
struct Certified(Vec<(Moment, Height)>);

pub(super) struct Status {
    pub began: Moment,
    pub ended: Moment,
    pub ordered: Height,
    pub executed: Height,
    is_voting: bool,
}

pub fn check(model: &Model, diary: &Diary, findings: &mut Findings) {
    let certified = Certified::of(diary);
    reads(model, diary, &certified, findings);
    denials(model, diary, &certified, findings);
    for node in (0..model.history.genesis.validators.len()).map(|node| node as NodeNumber) {
        if model.history.binds(Some(node)) && !model.history.leavers.contains(&node) {
            let statuses = statuses(diary, node);
            convergence(diary, node, &statuses, &certified, findings);
        }
    }
    diary.sent.iter().for_each(|sent| service(model, diary, sent, findings));
}

impl Certified {
    fn of(diary: &Diary) -> Self {
        let highest = |exchange: &Exchange| match &exchange.heard {
            Heard::Certified(certified) => {
                Some((exchange.ended, certified.iter().map(|(_, at)| at.height).max()?))
            }
            _ => None,
        };
        let mut steps: Vec<_> = diary.exchanges.iter().filter_map(highest).collect();
        steps.sort_unstable();
        steps.dedup_by(|later, kept| later.1 <= kept.1);
        Self(steps)
    }

    fn before(&self, moment: Moment) -> Height {
        let steps = &self.0[..self.0.partition_point(|(at, _)| *at < moment)];
        steps.last().map_or(Height::GENESIS, |(_, height)| *height)
    }
}

pub(super) fn statuses(diary: &Diary, node: NodeNumber) -> Vec<Status> {
    let status = |&Exchange { began, ended, ref heard, .. }: &Exchange| match *heard {
        Heard::Status { ordered, executed, is_voting } => {
            Some(Status { began, ended, ordered, executed, is_voting })
        }
        _ => None,
    };
    let its = diary.exchanges.iter().filter(|exchange| exchange.node == Some(node));
    let mut statuses: Vec<_> = its.filter_map(status).collect();
    statuses.sort_by_key(|status| status.began);
    statuses
}

fn reads(model: &Model, diary: &Diary, certified: &Certified, findings: &mut Findings) {
    for exchange in diary.exchanges.iter().filter(|it| model.history.binds(it.node)) {
        let height = match exchange.heard {
            Heard::Balance { height, .. }
            | Heard::ProvedBalance { height, .. }
            | Heard::Report { height, .. } => height,
            Heard::State { summary, .. } => summary.height,
            _ => continue,
        };
        let held = certified.before(exchange.began);
        findings.require(Fresh, height.plus(model.rules.k) >= held, || {
            let (whence, heard) = (exchange.whence(), &exchange.heard);
            format!("{whence}: {heard:?}, though a client held a certificate of block {held}")
        });
    }
}

/// A node may deny only a block with no certificate yet, and call pending only what is recent.
fn denials(model: &Model, diary: &Diary, certified: &Certified, findings: &mut Findings) {
    for exchange in diary.exchanges.iter().filter(|it| model.history.binds(it.node)) {
        let held = certified.before(exchange.began);
        let mut require = |holds: bool, denial: &dyn Fn() -> String| {
            findings.require(Fresh, holds, || {
                let (whence, denial) = (exchange.whence(), denial());
                format!("{whence}: {denial}, though a client held a certificate of block {held}")
            });
        };
        match &exchange.heard {
            Heard::NoBlock(height) => require(*height > held, &|| format!("no block {height}")),
            Heard::Pending(tickets) => {
                for at in tickets.iter().filter_map(|&it| model.positions.get(diary.signed(it))) {
                    let is_recent = at.height.plus(model.rules.k) > held;
                    require(is_recent, &|| format!("the transfer at {at:?} is pending"));
                }
            }
            _ => {}
        }
    }
}

fn convergence(
    diary: &Diary,
    node: NodeNumber,
    statuses: &[Status],
    certified: &Certified,
    findings: &mut Findings,
) {
    let Some(healed_at) = diary.healed_at else { return };
    let goal = certified.before(healed_at).next();
    let has_converged =
        |status: &Status| status.began >= healed_at && status.is_voting && status.executed >= goal;
    findings.require(Convergence, statuses.iter().any(has_converged), || {
        let last = statuses.last().map(|it| (it.ordered.0, it.executed.0, it.is_voting));
        format!("node {node} never voted from block {goal} on: last (ordered, executed, voting) {last:?}")
    });
}

/// A transfer is owed a place if it was offered through a long calm, and every block of its
/// lifetime had room for it in its sender's reserve.
fn service(model: &Model, diary: &Diary, sent: &Sent, findings: &mut Findings) {
    let Some(until) = sent.pursued_until else { return };
    let had_its_chance = diary.calm.iter().any(|calm| {
        calm.end.min(until).saturating_sub(calm.start.max(sent.at)) >= moment(STARVATION)
    });
    if !had_its_chance {
        return;
    }
    let transfer = &sent.signed.transfer;
    if model.ids.contains_key(&(transfer.from, transfer.id)) {
        return findings.require(Served, true, String::new);
    }
    let born = transfer.expires_at.minus(std::time::Duration::from_micros(until - sent.at));
    let first = model.states.partition_point(|state| state.time < born).max(1);
    let end = model.states.partition_point(|state| state.time <= transfer.expires_at);
    let fits = |height: usize| {
        let (time, height) = (model.states[height].time, Height(height as u64));
        model.flaw(transfer, height, time).is_none()
            && model.available(transfer.from, model.base(height), height)
                >= crate::fares::Reading::of(transfer).reserved_of(transfer.from) as i128
    };
    if (first..end).all(fits) {
        findings.require(Served, false, || {
            let (from_s, to_s) = (sent.at as f64 / 1e6, until as f64 / 1e6);
            format!("offered {from_s:.1}-{to_s:.1} s, fitted blocks {first}..{end}, and is in none: {transfer:?}")
        });
    }
}
