//! How many messages to give an outside signer in one call.

use std::time::Duration;

use crate::limits::FIRST_WINDOW_ROWS_MIN;

#[derive(Default)]
pub struct Pace {
    /// How many messages fit a call, going by the calls so far.
    fitting: usize,
    quickest_call: Option<Duration>,
}

impl Pace {
    pub fn room(&self) -> usize {
        self.fitting.max(FIRST_WINDOW_ROWS_MIN)
    }

    /// A call should take about `aim`.
    pub fn note(&mut self, messages: usize, took: Duration, aim: Duration) {
        let quickest = self.quickest_call.map_or(took, |before| before.min(took));
        self.quickest_call = Some(quickest);
        // Some signers are slow whatever they are given, and only a larger call shows that.
        let allowed = (3 * quickest).clamp(aim, 3 * aim);
        let fitting = (messages as f64 * allowed.div_duration_f64(took)) as usize;
        // A short call is mostly overhead, so only a slow one lowers the pace.
        if fitting > self.room() || fitting < messages {
            self.fitting = fitting;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AIM: Duration = Duration::from_secs(5);

    /// How long each call takes, until 1,000 messages are signed.
    fn calls(fixed_ms: u64, each_ms: u64) -> Vec<Duration> {
        let (mut pace, mut left, mut calls) = (Pace::default(), 1000, Vec::new());
        while left > 0 {
            let messages = pace.room().min(left);
            calls.push(Duration::from_millis(fixed_ms + each_ms * messages as u64));
            pace.note(messages, calls[calls.len() - 1], AIM);
            left -= messages;
        }
        calls
    }

    #[test]
    fn a_signer_that_is_slow_whatever_it_is_given_gets_ever_larger_calls() {
        assert_eq!(calls(6000, 0).len(), 5);
    }

    #[test]
    fn no_call_to_a_signer_that_is_slow_for_each_message_outlasts_what_it_signs() {
        for each_ms in [1, 100, 500] {
            assert!(calls(0, each_ms).iter().all(|&took| took <= 3 * AIM), "{each_ms} ms");
        }
    }
}
