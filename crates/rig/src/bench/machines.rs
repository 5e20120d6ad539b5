//! What stands in for each node's machine: its cores, its link, and the time that is stolen from it.

use std::{num::NonZeroU32, time::Duration};

use anyhow::{Result, ensure};
use clap::value_parser;

use super::cast::Cast;
use crate::{
    local::{LocalNetwork, Steal, cores, rig},
    tap::Disturbance,
};

#[derive(Clone, Debug, clap::Args)]
pub struct Machines {
    /// Run the nodes and the load on only this many cores.
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    cores: Option<u16>,
    /// Give each node this many cores that no other node uses.
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pin: Option<u16>,
    /// Keep the load off those cores too.
    //
    // The load then takes no time from a validator. It is off because a high rate needs more cores than the
    // nodes leave. Use it when a validator has few cores. Its gain was not measured. See `journal/runs/small-model.md`.
    #[arg(long, requires = "pin")]
    pin_load: bool,
    /// The round trip between any two nodes. Clients reach the nodes with no delay.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    round_trip_ms: u64,
    /// Cap what each node sends to its peers, and what it receives from them, in megabits a second.
    #[arg(long, value_name = "MBIT_S")]
    link_mbit_s: Option<NonZeroU32>,
    /// How many honest validators are slow. They are the last to lead, and no --fault strikes them.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub slow: usize,
    /// The percentage of its time for which a slow validator is stopped.
    #[arg(long, value_name = "PERCENT", default_value_t = 40, value_parser = value_parser!(u32).range(1..100))]
    steal: u32,
    /// The mean length of one such stop.
    #[arg(long, value_name = "MS", default_value_t = 25, value_parser = value_parser!(u64).range(1..=1000))]
    stall_ms: u64,
    /// Each message to a slow validator waits up to this much longer, and at least half as much.
    ///
    /// It stands for the messages of a larger network, which queue on a slow machine.
    #[arg(long, value_name = "MS", default_value_t = 0, value_parser = value_parser!(u64).range(..=1000))]
    slow_delay_ms: u64,
}

/// The cores of a run.
pub struct Cores {
    pub all: Vec<usize>,
    load: Vec<usize>,
    /// By node.
    nodes: Vec<Vec<usize>>,
}

impl Machines {
    /// Shares out the cores that this thread may run on.
    pub fn cores(&self, nodes: usize) -> Result<Cores> {
        let mut all = cores::allowed()?;
        if let Some(wanted) = self.cores.map(usize::from) {
            ensure!(wanted <= all.len(), "--cores is {wanted}, but there are {}", all.len());
            all.truncate(wanted);
        }
        let Some(share) = self.pin.map(usize::from) else {
            return Ok(Cores { load: all.clone(), nodes: vec![all.clone(); nodes], all });
        };
        let pinned = nodes * share;
        let needed = if self.pin_load { pinned + 1 } else { pinned };
        ensure!(
            needed <= all.len(),
            "with --pin {share}, {nodes} nodes and the load need {needed} cores, but there are {}",
            all.len()
        );
        let load = if self.pin_load { all[pinned..].to_vec() } else { all.clone() };
        Ok(Cores { load, nodes: all[..pinned].chunks(share).map(Vec::from).collect(), all })
    }

    pub fn steal(&self) -> Steal {
        Steal { percent: self.steal, stall: Duration::from_millis(self.stall_ms) }
    }

    /// A node's link while no fault is in force.
    pub fn link(&self, node: usize, cast: &Cast) -> Disturbance {
        Disturbance {
            latency_us: self.round_trip_ms.saturating_mul(500),
            delay_ms: if cast.slow.contains(&node) { self.slow_delay_ms } else { 0 },
            steal_percent: if cast.slow.contains(&node) { self.steal } else { 0 },
            link_mbit_s: self.link_mbit_s,
            ..Disturbance::default()
        }
    }

    /// Whether only `tollway-rig node` can have such links.
    pub fn needs_tap(&self) -> bool {
        self.round_trip_ms > 0 || self.slow_delay_ms > 0 || self.link_mbit_s.is_some()
    }

    /// From their next start, all nodes run as `tollway-rig node`, behind [`Self::link`].
    pub fn tap(&self, network: &mut LocalNetwork, cast: &Cast) -> Result<()> {
        for node in 0..network.folder().nodes() {
            network.set_command(node, rig()?, &["node"]);
            self.link(node, cast).write(&network.folder().node_path(node))?;
        }
        Ok(())
    }
}

impl Cores {
    /// Moves this thread to the load's cores. Threads inherit that, so it must come before any is started.
    pub fn confine_load(&self) -> Result<()> {
        cores::move_to(&self.load)
    }

    pub fn pin_nodes(&self, network: &mut LocalNetwork) {
        for (node, cores) in self.nodes.iter().enumerate() {
            network.set_cores(node, cores.clone());
        }
    }
}
