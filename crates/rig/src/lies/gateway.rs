//! What a lying gateway does with a submission: it holds it, drops it or refuses it.
//!
//! This only decides. The HTTP layer and the simulation each carry the decision out.

use std::time::{Duration, SystemTime};

use tollway_client::SLACK_INTERVALS;
use tollway_protocol::{
    Code,
    stream::{Refusal, Row},
};

use super::{Liar, Lie};

/// A lie that is told only sometimes is told to one request in this many.
const REQUESTS_PER_LIE: usize = 20;

/// A spell of dropping lasts this many block intervals.
const SPELL_INTERVALS: u32 = 2;

/// From one spell to the next. It is just long enough for clients to have come back.
const SPELL_PERIOD: Duration = Duration::from_secs(35);

/// The part of a client's tolerance that `just-in-time` uses. An honest node's own jitter needs the rest.
const TOLERANCE_USED: f32 = 0.7;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Handling {
    /// How long the request is held before anything else is done.
    pub delay: Duration,
    pub fate: Fate,
    /// How long each block's certificates are held.
    pub certificate_delay: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fate {
    #[default]
    Served,
    /// It is accepted, and nothing more is said.
    Dropped,
    Refused(Code),
}

impl Liar {
    pub fn handle_submission(&self) -> Handling {
        let (interval, mut handling) = (self.epoch().rules().block_interval(), Handling::default());
        let tells_sometimes =
            |lie| self.lies.contains(&lie) && self.roll(REQUESTS_PER_LIE) == 0 && self.tells(lie);
        // A client calls a request late only if one that left this much later was certified this much
        // sooner. So a liar can take that long twice: on the way in, and on the way out.
        let tolerance = interval.mul_f32(SLACK_INTERVALS * TOLERANCE_USED);
        if self.tells(Lie::JustInTime) {
            (handling.delay, handling.certificate_delay) = (tolerance, tolerance);
        }
        if tells_sometimes(Lie::DelaySometimes) {
            handling.delay = interval;
        }
        // A refusal that came at once would cost the client almost nothing.
        if tells_sometimes(Lie::RefuseSometimes) {
            (handling.delay, handling.fate) = (interval, Fate::Refused(self.any_code()));
        }
        // The allies' spells coincide, since they go by the clock.
        let into_period = self.host.now().0 % SPELL_PERIOD.as_millis() as u64;
        let is_spell = Duration::from_millis(into_period) < interval * SPELL_INTERVALS;
        if self.tells(Lie::DropAll)
            || tells_sometimes(Lie::DropSometimes)
            || (is_spell && self.tells(Lie::DropInSpells))
        {
            handling.fate = Fate::Dropped;
        }
        if self.tells(Lie::RefuseAll) {
            handling.fate = Fate::Refused(self.any_code());
        }
        handling
    }

    pub(super) fn any_code(&self) -> Code {
        Code::ALL[self.roll(Code::ALL.len())]
    }
}

/// Refuses so many rows, and asks for the longest pause.
pub fn refuse_all(rows: usize, code: Code) -> Vec<Refusal> {
    let refusal = |row| Refusal { row, code, retry_after_ms: u32::MAX };
    (0..rows as Row).map(refusal).collect()
}

/// Holds the certificates of one request. A block's come together, and are held only once.
pub struct CertificateHold {
    delay: Duration,
    released_at: SystemTime,
}

impl CertificateHold {
    pub fn new(delay: Duration) -> Self {
        Self { delay, released_at: SystemTime::UNIX_EPOCH }
    }

    /// How long to hold a certificate that is ready `now`.
    pub fn pause(&mut self, now: SystemTime) -> Duration {
        if now < self.released_at + self.delay {
            return Duration::ZERO;
        }
        self.released_at = now + self.delay;
        self.delay
    }
}
