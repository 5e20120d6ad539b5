//! Lying validators. `docs/threats.md` says what stops each.
//!
//! A liar is the real node, behind a [`Link`] that holds its keys and rewrites, drops or invents
//! messages. The link takes its time, tasks and rng from [`Host`], so it runs in a simulation too.

mod answers;
mod bad_votes;
mod blocks;
mod bury;
mod clients;
mod collusion;
mod deadlines;
mod floods;
mod hoard;
mod lanes;
mod layer;
mod leader;
mod liar;
mod lie;
mod memory;
mod minority_block;
mod scatter;
mod slow_snapshots;
mod stock;
mod stuff;

use std::sync::Arc;

use tollway_node::{Host, Setup, p2p::Link};
use tollway_protocol::test_seed::TestSeed;

use self::{
    answers::Answers, bad_votes::BadVotes, collusion::Collusion, floods::Flood, lanes::Lanes,
    leader::Leader, slow_snapshots::SlowSnapshots,
};
pub use self::{
    liar::{Liar, accounts},
    lie::{Lie, Part},
};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Plot {
    /// How this validator lies. Lies about its own blocks take turns; the rest all apply.
    #[arg(long = "lie", value_delimiter = ',')]
    pub lies: Vec<Lie>,
    /// The validators that lie together, and vote for one another's bad blocks.
    #[arg(long, value_delimiter = ',')]
    pub allies: Vec<u16>,
    /// Transfers a second in each flood of batches. A flood of requests is a tenth of it.
    #[arg(long, default_value_t = 2500)]
    pub flood_rate: u32,
}

impl Plot {
    /// Puts the lies between a node and its peers. `seed` gives the liar accounts to sign for.
    pub fn corrupt(
        &self,
        link: Link,
        host: &Host,
        setup: &Setup,
        seed: TestSeed,
    ) -> (Link, Arc<Liar>) {
        let liar = Arc::new(Liar::new(self, &link, host, setup, seed));
        let lies = |part| -> Vec<Lie> {
            liar.lies.iter().copied().filter(|lie| lie.part() == part).collect()
        };
        lies(Part::Flood).into_iter().for_each(|lie| Flood::start(&liar, lie, self.flood_rate));
        // From the wire inwards: what an inner layer makes up still passes through the outer ones.
        let link = layer::add(link, &liar, Collusion::default());
        let mut blocks = lies(Part::Leader);
        blocks.extend(liar.lies.iter().filter(|&&lie| lie == Lie::MinorityBlock));
        let link = layer::add(link, &liar, Leader::new(blocks));
        let link = layer::add(link, &liar, Lanes);
        let link = layer::add(link, &liar, Answers);
        let link = lies(Part::Joint).into_iter().fold(link, |link, lie| match lie {
            Lie::Scatter => scatter::start(link, &liar),
            Lie::Bury => bury::start(link, &liar),
            Lie::Stuff => stuff::start(link, &liar),
            Lie::Hoard | Lie::FillPool => hoard::start(link, &liar, lie),
            Lie::BadVotes => layer::add(link, &liar, BadVotes::default()),
            Lie::MinorityBlock => minority_block::start(link, &liar),
            Lie::SlowSnapshots => layer::add(link, &liar, SlowSnapshots),
            _ => unreachable!("{lie} is not a joint lie"),
        });
        (link, liar)
    }
}
