//! The faults that a benchmark is asked for, and when.

use std::{fmt, str::FromStr};

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use serde::Serialize;

#[derive(Clone, Debug, clap::Args)]
pub struct Schedule {
    /// Have validators fail at second FROM of the load and return at second UNTIL, such as kill:10-40.
    ///
    /// KIND is kill, pause, cut-off, wipe or diverge. Several, between commas, are dealt to the victims in
    /// turn. Without UNTIL the victims never return. A divergence takes none, since its repair begins at
    /// once. May be repeated, for one fault after another.
    #[arg(long = "fault", value_name = "KIND:FROM[-UNTIL]")]
    pub faults: Vec<Fault>,
    /// How many validators each fault strikes, from the leader and the next two. The default is f less the liars.
    #[arg(long, value_name = "COUNT", requires = "faults")]
    victims: Option<usize>,
    /// How many of them return on a slow machine, as --steal describes.
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "faults")]
    pub slow_victims: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    pub kinds: Vec<Kind>,
    pub from_second: u32,
    pub until_second: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Kill,
    Pause,
    /// It hears no peer and no peer hears it. Clients still reach it.
    CutOff,
    /// It is killed, and its data is deleted.
    Wipe,
    /// It is told that its state is wrong, as a differing root would tell it.
    Diverge,
}

impl Schedule {
    /// How many validators each fault strikes, if `spare` more may fail.
    pub fn victims(&self, spare: usize) -> usize {
        if self.faults.is_empty() { 0 } else { self.victims.unwrap_or(spare) }
    }

    /// Whether only `tollway-rig node` can suffer these faults.
    pub fn needs_tap(&self) -> bool {
        let mut kinds = self.faults.iter().flat_map(|fault| &fault.kinds);
        kinds.any(|kind| matches!(kind, Kind::CutOff | Kind::Diverge))
    }

    /// Refuses what cannot be done within a load of so many `seconds`, if `spare` more validators may fail.
    pub fn check(&self, seconds: u32, spare: usize) -> Result<()> {
        let victims = self.victims(spare);
        for Fault { kinds, from_second, until_second } in &self.faults {
            ensure!(
                spare > 0,
                "--fault needs a validator that may fail: there are f liars, or f is 0"
            );
            ensure!(
                (1..=spare).contains(&victims),
                "--victims must be from 1 to {spare}, which is f less the liars"
            );
            ensure!(kinds.len() <= victims, "a --fault has more kinds than victims ({victims})");
            let last = until_second.unwrap_or(*from_second);
            ensure!(
                last < seconds,
                "a --fault names second {last}, but the load lasts {seconds} s"
            );
        }
        ensure!(
            self.slow_victims <= victims,
            "--slow-victims is more than the victims ({victims})"
        );
        for (fault, next) in self.faults.iter().zip(self.faults.iter().skip(1)) {
            ensure!(
                fault.until_second.is_some_and(|until| until < next.from_second),
                "each --fault must begin after the one before it has ended"
            );
        }
        Ok(())
    }
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (kinds, seconds) =
            text.split_once(':').context("a fault is KIND:FROM-UNTIL, such as kill:10-40")?;
        let kind = |name| {
            let known = Vec::from_iter(Kind::value_variants().iter().map(Kind::to_string));
            Kind::from_str(name, true)
                .map_err(|_| anyhow!("`{name}` is not one of {}", known.join(", ")))
        };
        let kinds: Vec<_> = kinds.split(',').map(kind).collect::<Result<_>>()?;
        let second = |text: &str| {
            text.parse::<u32>()
                .with_context(|| format!("`{text}` is not a whole number of seconds"))
        };
        let (from_second, mut until_second) = match seconds.split_once('-') {
            Some((from, until)) => (second(from)?, Some(second(until)?)),
            None => (second(seconds)?, None),
        };
        ensure!(until_second.is_none_or(|until| until >= from_second), "it ends before it begins");
        if kinds.contains(&Kind::Diverge) {
            ensure!(
                kinds.len() == 1 && until_second.is_none(),
                "a divergence stands alone and has no end, such as diverge:10"
            );
            until_second = Some(from_second);
        }
        Ok(Self { kinds, from_second, until_second })
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}
