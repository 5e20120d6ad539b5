//! Which faults a seed asks for, and when.

use std::{fmt, ops::Range, time::Duration};

use rand::{
    RngExt, SeedableRng,
    rngs::ChaCha8Rng,
    seq::{IndexedRandom, index},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    Kill,
    KillAll,
    Pause,
    /// The victims and the rest hear nothing of each other.
    Partition,
    /// The victims hear nothing from the rest.
    Deafen,
    /// The rest hear nothing from the victims.
    Mute,
    Delay,
    Loss,
    Skew,
    /// The victims are killed, and come back with no data.
    Wipe,
    /// The victims' data is copied, and put back at the fault's end.
    OldDisk,
    /// The victims are killed, and come back with files flipped, zeroed, cut short or gone.
    Corrupt,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Aim {
    /// This many of those who lead next, whoever they are when the fault begins.
    Leaders(usize),
    Nodes(Vec<usize>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    pub during: Range<Duration>,
    pub kind: Kind,
    pub aim: Aim,
    /// Milliseconds of delay or skew, or percent of loss.
    pub degree: i64,
    /// Decides what is corrupted.
    pub seed: u64,
}

impl Kind {
    pub fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::OldDisk | Self::Corrupt)
    }

    pub fn stops_victims(self) -> bool {
        matches!(self, Self::Kill | Self::KillAll | Self::Wipe | Self::Corrupt)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = clap::ValueEnum::to_possible_value(self).expect("no kind is hidden");
        formatter.write_str(name.get_name())
    }
}

/// One node is killed, and stays away for this long.
pub fn outage(node: usize, start: Duration, lasts: Duration) -> Fault {
    let aim = Aim::Nodes(vec![node]);
    Fault { during: start..start + lasts, kind: Kind::Kill, aim, degree: 0, seed: 0 }
}

/// Faults in the order that they begin. They overlap, and all are over within `length`.
pub fn draw(seed: u64, validators: usize, length: Duration, kinds: &[Kind]) -> Vec<Fault> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let tolerated = ((validators - 1) / 3).max(1);
    let mut faults = Vec::new();
    let mut start = Duration::from_secs(1);
    while let Some(&kind) = kinds.choose(&mut rng).filter(|_| start < length) {
        let victims = match kind {
            Kind::KillAll => validators,
            Kind::Delay | Kind::Loss if rng.random() => validators,
            _ if kind.loses_data() || rng.random_ratio(3, 4) => rng.random_range(1..=tolerated),
            _ => (tolerated + 1).max(validators / 2).min(validators),
        };
        let aim = match victims < validators && rng.random() {
            true => Aim::Leaders(victims),
            false => Aim::Nodes(index::sample(&mut rng, validators, victims).into_vec()),
        };
        let degree = match kind {
            Kind::Delay => rng.random_range(20..1200),
            Kind::Loss => rng.random_range(2..50),
            Kind::Skew => {
                let sign = if rng.random() { 1 } else { -1 };
                sign * [150, 600, 3000, 90_000][rng.random_range(0..4)]
            }
            _ => 0,
        };
        // A node that is back within the view that it left is the likeliest to sign twice.
        let lasts_ms = if rng.random_ratio(1, 3) { 0..400 } else { 400..9000 };
        let end = length.min(start + Duration::from_millis(rng.random_range(lasts_ms)));
        faults.push(Fault { during: start..end, kind, aim, degree, seed: rng.random() });
        start += Duration::from_millis(rng.random_range(200..7000));
    }
    faults
}
