//! `tollway-rig node`: the real node, with its votes logged and its link and clock open to meddling.

mod clock;
mod disturbance;
mod votes;

use anyhow::Result;
use tollway_node::process;

use self::{disturbance::Controls, votes::Scribe};
pub use self::{
    disturbance::Disturbance,
    votes::{act_of, read_vote_logs},
};

#[derive(Debug, clap::Args)]
pub struct TappedNode {
    #[command(flatten)]
    options: process::Options,
}

impl TappedNode {
    /// Must not be called inside a Tokio runtime: the node makes its own.
    pub fn run(&self) -> Result<()> {
        let controls = Controls::follow(&self.options.dir);
        let scribe = Scribe::create(&self.options.dir)?;
        process::run(
            &self.options,
            |link, host, setup| scribe.tap(controls.disturb(link, host), setup),
            |router, node| {
                scribe.watch(node);
                router
            },
        )
    }
}
