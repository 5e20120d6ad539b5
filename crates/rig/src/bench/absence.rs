//! One validator's part in a fault, and how long it took to vote again.

use std::{fmt, time::Duration};

use serde::Serialize;

use super::fault::{Fault, Kind};
use crate::report::Wait;

/// The longest few are shown.
const ACTIVITIES_SHOWN_MAX: usize = 3;

#[derive(Clone, Debug, Serialize)]
pub struct Absence {
    pub node: usize,
    pub kind: Kind,
    pub from_second: u32,
    pub until_second: Option<u32>,
    /// 0 if it led when it was struck, 1 if it was next, and 2 if it came after that.
    pub turn: Option<usize>,
    /// Whether it returns on a slow machine.
    pub is_slow: bool,
    /// From its return. Endless if the next fault began first, or the wait for it was given up.
    pub votes_after_ms: Wait,
    /// Whether the load had ended by the time that it voted, which made catching up easier.
    pub outlasted_load: bool,
    /// What it said that it was doing meanwhile, and for how many milliseconds, in the order first seen.
    pub activities: Vec<(String, u64)>,
}

impl Absence {
    pub(super) fn new(
        node: usize,
        kind: Kind,
        fault: &Fault,
        turn: Option<usize>,
        is_slow: bool,
    ) -> Self {
        let Fault { from_second, until_second, .. } = *fault;
        let (votes_after_ms, activities) = (Wait::Endless, Vec::new());
        Self {
            node,
            kind,
            from_second,
            until_second,
            turn,
            is_slow,
            votes_after_ms,
            outlasted_load: false,
            activities,
        }
    }

    /// Activities that differ only in their numbers count as one.
    pub(super) fn note(&mut self, activity: &str, elapsed: Duration) {
        let word = |word: &'_ str| {
            if word.starts_with(|it: char| it.is_ascii_digit()) {
                "N".to_owned()
            } else {
                word.to_owned()
            }
        };
        let activity = Vec::from_iter(activity.split(' ').map(word)).join(" ");
        let elapsed_ms = elapsed.as_millis() as u64;
        match self.activities.iter_mut().find(|(known, _)| *known == activity) {
            Some((_, total_ms)) => *total_ms += elapsed_ms,
            None => self.activities.push((activity, elapsed_ms)),
        }
    }

    pub(super) fn votes_after(&mut self, elapsed: Duration) {
        self.votes_after_ms = Wait::Ms(elapsed.as_millis() as u64);
    }
}

/// How long each of those that returned took to vote under load, from the quickest.
pub fn returns_ms(absences: &[Absence]) -> Vec<Wait> {
    let returned = absences.iter().filter(|absence| absence.until_second.is_some());
    let wait = |absence: &Absence| {
        if absence.outlasted_load { Wait::Endless } else { absence.votes_after_ms }
    };
    let mut waits = Vec::from_iter(returned.map(wait));
    waits.sort_unstable();
    waits
}

impl fmt::Display for Absence {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node, kind, from_second, .. } = self;
        let turn = match self.turn {
            Some(0) => ", the leader",
            Some(1) => ", the next leader",
            Some(_) => ", the leader after next",
            None => "",
        };
        write!(out, "validator {node}{turn}: {kind} at second {from_second}")?;
        let Some(until_second) = self.until_second else { return write!(out, ", for good") };
        let machine = if self.is_slow { " on a slow machine" } else { "" };
        write!(out, ", back at {until_second}{machine}, ")?;
        let seconds = |ms: u64| ms as f64 / 1000.0;
        match self.votes_after_ms {
            Wait::Ms(ms) => write!(out, "voting {:.1} s later", seconds(ms))?,
            Wait::Endless => {
                let watched_ms = self.activities.iter().map(|(_, ms)| ms).sum();
                write!(out, "NOT VOTING {:.1} s later", seconds(watched_ms))?;
            }
        }
        if self.outlasted_load {
            write!(out, ", AFTER THE LOAD HAD ENDED")?;
        }
        let mut longest = Vec::from_iter(&self.activities);
        longest.sort_by_key(|(_, ms)| std::cmp::Reverse(*ms));
        for (activity, ms) in longest.into_iter().take(ACTIVITIES_SHOWN_MAX) {
            write!(out, "\n  {:5.1} s {activity}", seconds(*ms))?;
        }
        Ok(())
    }
}
