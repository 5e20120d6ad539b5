//! An honest node may call a transfer expired only once a block that late is committed.
//!
//! A diary's clock says nothing of block times, so the two are tied together by cause and effect.
//! A block that holds a transfer was not committed before that transfer was first sent.

use foldhash::HashMap;
use tollway_protocol::{Code, Height};

use super::{Diary, Findings, Heard, Moment, Promise::Certainty, model::Model};

/// Moments in rising order, each with the highest block that can have been committed before it.
struct Ceilings(Vec<(Moment, Height)>);

pub fn check(model: &Model, diary: &Diary, findings: &mut Findings) {
    let ceilings = Ceilings::of(model, diary);
    for exchange in diary.exchanges.iter().filter(|it| model.history.binds(it.node)) {
        let tickets = match &exchange.heard {
            Heard::Refused { ticket, code: Code::Expired, .. } => std::slice::from_ref(ticket),
            Heard::Absent(tickets) | Heard::Vacant(tickets) => tickets,
            _ => continue,
        };
        let height = ceilings.at(exchange.ended).unwrap_or(model.top());
        let time = model.states[height.0 as usize].time;
        for transfer in tickets.iter().map(|&ticket| &diary.signed(ticket).transfer) {
            findings.require(Certainty, time >= transfer.expires_at, || {
                let whence = exchange.whence();
                format!("{whence}: expired, with no commit after {height} at {time}: {transfer:?}")
            });
        }
    }
}

impl Ceilings {
    fn of(model: &Model, diary: &Diary) -> Self {
        let mut first_sent = HashMap::default();
        for sent in &diary.sent {
            let at = first_sent.entry(&sent.signed).or_insert(sent.at);
            *at = sent.at.min(*at);
        }
        let ceiling = |(signed, at)| Some((at, model.positions.get(signed)?.height.minus(1)));
        let mut steps: Vec<_> = first_sent.into_iter().filter_map(ceiling).collect();
        steps.sort_unstable();
        let mut lowest = model.top();
        for (_, height) in steps.iter_mut().rev() {
            lowest = lowest.min(*height);
            *height = lowest;
        }
        Self(steps)
    }

    fn at(&self, moment: Moment) -> Option<Height> {
        let later = self.0.partition_point(|(at, _)| *at <= moment);
        self.0.get(later).map(|(_, height)| *height)
    }
}
