//! All that a seed decides before its run begins: the network, the workload and the faults.

mod draw;

use std::{collections::BTreeSet, fs, ops::Range, path::Path, time::Duration};

use anyhow::{Context, Result};
use ron::ser::PrettyConfig;
use serde::{Deserialize, Serialize};
use tollway_node::Leaders;
use tollway_p2p::PeerId;
use tollway_protocol::{Rules, Version};

use super::{
    overload::{Bulk, Overload},
    process::Fuse,
    wires::{Group, Traffic},
    world::spec_of,
};
use crate::lies::{Lie, first_leaders};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// Decides the keys, and every random choice that is made during the run.
    pub seed: u64,
    pub validators: usize,
    pub has_follower: bool,
    /// Validators whose keys run on a second machine too.
    pub twins: BTreeSet<usize>,
    /// Validators that tell all of `lies`, together.
    pub liars: BTreeSet<usize>,
    pub lies: Vec<Lie>,
    /// The liars behave until then.
    #[serde(default, with = "humantime_serde")]
    pub lies_from: Option<Duration>,
    /// Transfers a second in each of the liars' floods.
    #[serde(default = "light_flood")]
    pub flood_rate: u32,
    /// The protocol version at genesis. It is here because `rules` are written and read without theirs.
    pub version: Version,
    pub rules: Rules,
    pub snapshot_interval: u64,
    #[serde(with = "humantime_serde")]
    pub retention: Option<Duration>,
    /// The most blocks in a segment of history. Without it, validators keep no shares and delete by age.
    #[serde(default)]
    pub segment_heights: Option<u64>,
    #[serde(with = "humantime_serde")]
    pub latency: Duration,
    pub workload: Workload,
    #[serde(default)]
    pub overload: Option<Overload>,
    /// If set, the operators make one change after another, each with a notice of up to so many blocks.
    #[serde(default)]
    pub notice_max: Option<u32>,
    /// Further followers. If there are any, the changes add them as validators, and remove honest ones.
    #[serde(default)]
    pub joiners: usize,
    /// Whether some ids are signed twice, so that the clients wait for a vacancy, as they do by default.
    #[serde(default)]
    pub has_second_signers: bool,
    /// How long faults go on for, if the last does not outlast it.
    #[serde(with = "humantime_serde")]
    pub storm: Duration,
    pub episodes: Vec<Episode>,
    /// The bound on commit gaps and on payments' waits, which only a calm network can keep.
    #[serde(default, with = "humantime_serde")]
    pub wait_max: Option<Duration>,
}

/// Under faults a flood's weight means nothing, only what it is made of.
pub fn light_flood() -> u32 {
    10
}

/// The rates are for each block interval.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Workload {
    pub accounts: u32,
    pub rides: u32,
    /// What the hot sender tries to pay, which is about twice what it can.
    pub hot_debits: u32,
    pub reads: u32,
    pub stunts: u32,
    /// Transfers of every kind, among account 0 and a few of the last of `accounts`.
    #[serde(default)]
    pub fares: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Episode {
    #[serde(with = "Span")]
    pub during: Range<Duration>,
    pub fault: Fault,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Range<Duration>")]
pub struct Span {
    #[serde(with = "humantime_serde")]
    start: Duration,
    #[serde(with = "humantime_serde")]
    end: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fault {
    /// The machine first starts when the episode ends. It has lost nothing, so it is not one of the f.
    LateStart(usize),
    Crash {
        victim: Aim,
        fuse: Option<Fuse>,
        loses_power: bool,
        disk: Fate,
    },
    /// Each comes back in its own time.
    CrashAll {
        fuse: Option<Fuse>,
        loses_power: bool,
    },
    Pause(Aim),
    Isolate {
        victim: Aim,
        is_deaf: bool,
        is_mute: bool,
    },
    Partition {
        side: Group,
        is_one_way: bool,
    },
    Hinder {
        from: Group,
        to: Group,
        traffic: Traffic,
        loss: f64,
        #[serde(with = "humantime_serde")]
        delay: Duration,
    },
    /// Every message takes longer, but none overtakes another, as on a real connection. No seed
    /// draws it.
    Delay {
        #[serde(with = "humantime_serde")]
        least: Duration,
        #[serde(with = "humantime_serde")]
        most: Duration,
    },
    SlowExecution {
        machines: Group,
        #[serde(with = "humantime_serde")]
        delay: Duration,
    },
    /// Only executing is slow, so adopting a state is quick.
    SlowBurn {
        machines: Group,
        #[serde(with = "humantime_serde")]
        delay: Duration,
    },
    /// Checking batches and deriving blocks is slow, and signing votes is not.
    SlowDerivation {
        machines: Group,
        #[serde(with = "humantime_serde")]
        delay: Duration,
    },
    SlowDisk {
        machines: Group,
        #[serde(with = "humantime_serde")]
        delay: Duration,
    },
    Skew {
        victim: Aim,
        ahead_ms: i64,
    },
    /// The node is told that its state is damaged, as a read that found so would tell it.
    Diverge(Aim),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Aim {
    Machine(usize),
    /// Of the view after the latest in which anyone voted, and so nearly always of the present term.
    NextLeader,
}

/// What a crashed machine's disk is when it starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Intact,
    Wiped,
    /// A copy made this long before the crash.
    Old(#[serde(with = "humantime_serde")] Duration),
    Corrupt,
}

impl Plan {
    /// Reads a file that holds what [`Self::to_text`] gives.
    pub fn read(path: &Path) -> Result<Self> {
        let parse = || anyhow::Ok(ron::from_str(&fs::read_to_string(path)?)?);
        parse().with_context(|| format!("cannot read a plan from {}", path.display()))
    }

    pub fn to_text(&self) -> String {
        let layout = PrettyConfig::new().depth_limit(2);
        ron::ser::to_string_pretty(self, layout).expect("every plan can be written")
    }

    /// Who each machine is: the validators, then the followers, then the twins.
    pub fn identities(&self) -> Vec<PeerId> {
        let first = 0..self.nodes();
        first.chain(self.twins.iter().copied()).map(|number| PeerId(number as u16)).collect()
    }

    /// How many identities there are.
    pub fn nodes(&self) -> usize {
        self.validators + usize::from(self.has_follower) + self.joiners
    }

    pub fn may_slice(&self) -> bool {
        self.version >= Version::SLICES
    }

    /// No later committee is smaller than the first.
    pub fn honest_in_a_majority(&self) -> usize {
        (self.validators / 2 + 1).saturating_sub(self.liars.len() + self.twins.len())
    }

    pub fn bulk_clients(&self) -> &[Bulk] {
        self.overload.as_ref().map_or(&[], |overload| &overload.clients)
    }

    /// The workload's accounts come first in genesis, and then each bulk client's.
    pub fn accounts_before(&self, bulk_client: usize) -> u32 {
        let senders = self.bulk_clients().iter().take(bulk_client).map(|client| client.senders);
        self.workload.accounts + senders.sum::<u32>()
    }

    pub fn accounts(&self) -> u32 {
        self.accounts_before(self.bulk_clients().len())
    }

    pub fn starts_late(&self, machine: usize) -> bool {
        self.episodes.iter().any(|it| matches!(it.fault, Fault::LateStart(late) if late == machine))
    }

    pub fn is_honest(&self, peer: PeerId) -> bool {
        !self.twins.contains(&peer.index()) && !self.liars.contains(&peer.index())
    }

    /// The validators in the order that they lead, from the first that may propose.
    pub fn leaders(&self) -> impl Iterator<Item = usize> + use<> {
        first_leaders(&Leaders::new(&spec_of(self)))
    }
}
