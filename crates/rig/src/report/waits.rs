//! A histogram of waits, in which one that never ends is infinite.

use std::{fmt, time::Duration};

use hdrhistogram::{
    Histogram,
    serialization::{Deserializer, Serializer, V2DeflateSerializer},
};
use serde::{Deserialize, Serialize};

/// Exact to the millisecond up to 2 s, and to a thousandth beyond.
const SIGNIFICANT_FIGURES: u8 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Packed", try_from = "Packed")]
pub struct Waits {
    milliseconds: Histogram<u64>,
    endless: u64,
}

/// Milliseconds, rounded up. In JSON, `Endless` is null.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Wait {
    Ms(u64),
    Endless,
}

/// About a kilobyte, so that a long run's records are still small enough to gather.
#[derive(Serialize, Deserialize)]
struct Packed {
    #[serde(with = "hex")]
    histogram: Vec<u8>,
    endless: u64,
}

impl Default for Waits {
    fn default() -> Self {
        let milliseconds = Histogram::new(SIGNIFICANT_FIGURES).expect("the precision is valid");
        Self { milliseconds, endless: 0 }
    }
}

impl Waits {
    pub fn record(&mut self, wait: Duration) {
        let milliseconds = wait.as_micros().div_ceil(1000) as u64;
        self.milliseconds.record(milliseconds).expect("the histogram grows to fit");
    }

    pub fn record_endless(&mut self) {
        self.endless += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.milliseconds.add(&other.milliseconds).expect("the histogram grows to fit");
        self.endless += other.endless;
    }

    pub fn count(&self) -> u64 {
        self.milliseconds.len() + self.endless
    }

    pub fn endless(&self) -> u64 {
        self.endless
    }

    /// The least wait that `percent` of all are within.
    pub fn percentile(&self, percent: u64) -> Wait {
        let mut rank = (self.count() * percent).div_ceil(100);
        for step in self.milliseconds.iter_recorded() {
            rank = rank.saturating_sub(step.count_at_value());
            if rank == 0 {
                return Wait::Ms(step.value_iterated_to());
            }
        }
        if rank == 0 { Wait::Ms(0) } else { Wait::Endless }
    }
}

impl<'a> std::iter::Sum<&'a Self> for Waits {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum.merge(part));
        sum
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ms(milliseconds) => milliseconds.fmt(formatter),
            Self::Endless => formatter.pad("inf"),
        }
    }
}

impl From<Waits> for Packed {
    fn from(Waits { milliseconds, endless }: Waits) -> Self {
        let mut histogram = Vec::new();
        let written = V2DeflateSerializer::new().serialize(&milliseconds, &mut histogram);
        written.expect("writing to memory cannot fail");
        Self { histogram, endless }
    }
}

impl TryFrom<Packed> for Waits {
    type Error = anyhow::Error;

    fn try_from(Packed { histogram, endless }: Packed) -> anyhow::Result<Self> {
        let mut milliseconds: Histogram<u64> =
            Deserializer::new().deserialize(&mut &histogram[..])?;
        milliseconds.auto(true);
        Ok(Self { milliseconds, endless })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_endless_wait_in_a_hundred_spares_the_p99_and_two_do_not() {
        let mut waits = Waits::default();
        (1..100).for_each(|ms| waits.record(Duration::from_millis(ms)));
        waits.record_endless();
        let mut waits: Waits = serde_json::from_value(serde_json::json!(waits)).unwrap();
        assert_eq!([50, 99].map(|percent| waits.percentile(percent)), [50, 99].map(Wait::Ms));
        assert_eq!(waits.percentile(100), Wait::Endless);

        waits.record_endless();
        assert_eq!(waits.percentile(99), Wait::Endless);
    }
}
