//! The shape of a run: how many transfers a second fall due at each moment.

use std::str::FromStr;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// Stages, written `SECONDS:RATE` for a plateau or `SECONDS:FROM-TO` for a ramp, between commas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan(Vec<Stage>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stage {
    seconds: u32,
    from: u32,
    to: u32,
}

impl Plan {
    pub fn steady(seconds: u32, rate: u32) -> Self {
        Self(vec![Stage { seconds, from: rate, to: rate }])
    }

    pub fn seconds(&self) -> u32 {
        self.0.iter().fold(0, |sum, stage| sum.saturating_add(stage.seconds))
    }

    /// Transfers a second at this moment, unless the plan is over.
    pub fn rate_at(&self, at_us: u64) -> Option<f64> {
        let mut seconds = at_us as f64 / 1e6;
        for stage in &self.0 {
            let [length, from, to] = [stage.seconds, stage.from, stage.to].map(f64::from);
            if seconds < length {
                return Some((to - from).mul_add(seconds / length, from));
            }
            seconds -= length;
        }
        None
    }
}

impl FromStr for Plan {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let stage = |text: &str| {
            let (seconds, rates) = text.split_once(':').context("a stage is SECONDS:RATE")?;
            let (from, to) = rates.split_once('-').unwrap_or((rates, rates));
            Ok(Stage { seconds: seconds.parse()?, from: from.parse()?, to: to.parse()? })
        };
        text.split(',').map(stage).collect::<Result<_>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plan_ramps_holds_and_ends() {
        let plan: Plan = "10:0-1000,5:3000".parse().unwrap();
        let rates = [0, 5, 10, 14, 15].map(|second| plan.rate_at(second * 1_000_000));
        assert_eq!(rates, [Some(0.0), Some(500.0), Some(3000.0), Some(3000.0), None]);
    }
}
