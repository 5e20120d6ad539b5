//! A mandate as the state keeps it: its cap, its periods, and what has been drawn in the current one.

use commonware_codec::{
    Write,
    varint::{Decoder, UInt},
};
use tollway_protocol::{AccountId, Amount, Mandate, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GivenMandate {
    pub payee: AccountId,
    /// Zero once it has ended. It is then kept for `used`, which a new grant must not reset.
    pub cap: Amount,
    /// Never zero.
    pub period_ms: u64,
    /// The first moment of the next period.
    pub resets_at: Timestamp,
    /// Drawn in this period, less what its holds have returned. A lowered cap may be below it.
    pub used: Amount,
    /// Whether the account's own key gave it, and not a controller or a sponsor. It then ends with that key.
    pub is_by_key: bool,
    /// From version 7, if a controller gave it. It then ends with that key.
    pub controllers_key: Option<ControllersKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ControllersKey {
    pub controller: AccountId,
    /// The controller's [`key_number`](crate::Profile::key_number).
    pub number: u64,
}

impl GivenMandate {
    /// What a grant in a block of this `time` makes of the `earlier` mandate for its payee.
    pub(crate) fn new(
        grant: &Mandate,
        earlier: Option<&Self>,
        time: Timestamp,
        is_by_key: bool,
    ) -> Self {
        let Mandate { to: payee, cap, period_ms, resets_at } = *grant;
        let kept = earlier.filter(|earlier| earlier.period_ms == period_ms);
        let any_reset = resets_at.or(kept.map(|kept| kept.resets_at)).unwrap_or(time);
        let used = earlier.map_or(Amount::ZERO, |earlier| earlier.used);
        let resets_at = next_reset(any_reset, period_ms, time);
        Self { payee, cap, period_ms, resets_at, used, is_by_key, controllers_key: None }
    }

    pub fn is_live(&self) -> bool {
        self.cap > Amount::ZERO
    }

    pub(crate) fn end(&mut self) {
        (self.cap, self.controllers_key) = (Amount::ZERO, None);
    }

    /// Moves on to the period that `time` is in. Returns whether that is a later one.
    pub(crate) fn pass_time(&mut self, time: Timestamp) -> bool {
        let is_over = time >= self.resets_at;
        if is_over {
            self.used = Amount::ZERO;
            self.resets_at = next_reset(self.resets_at, self.period_ms, time);
        }
        is_over
    }

    /// The encoding is part of the state root. Its numbers are LEB128, so that a rider's controller
    /// and mandate fit one cell together.
    pub(crate) fn encode(&self, bytes: &mut Vec<u8>) {
        let payee = u64::from(self.payee.0) << 1 | u64::from(self.is_by_key);
        for number in [payee, self.cap.0, self.period_ms, self.resets_at.0, self.used.0] {
            UInt(number).write(bytes);
        }
    }

    pub(crate) fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let mut number = || take_number(bytes);
        let payee = number()?;
        Some(Self {
            payee: AccountId((payee >> 1).try_into().ok()?),
            is_by_key: payee & 1 == 1,
            cap: Amount(number()?),
            period_ms: number().filter(|&period_ms| period_ms > 0)?,
            resets_at: Timestamp(number()?),
            used: Amount(number()?),
            controllers_key: None,
        })
    }
}

pub(crate) fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut decoder = Decoder::new();
    loop {
        if let Some(number) = decoder.feed(*bytes.split_off_first()?).ok()? {
            return Some(number);
        }
    }
}

/// The first moment after `time` that is a whole number of periods from `any_reset`.
fn next_reset(any_reset: Timestamp, period_ms: u64, time: Timestamp) -> Timestamp {
    let (reset, now) = (any_reset.0 % period_ms, time.0 % period_ms);
    let wait_ms = if reset > now { reset - now } else { period_ms - (now - reset) };
    Timestamp(time.0.saturating_add(wait_ms))
}
