//! Liars that each play one script, with settings of its own. They need no allies and no accounts.
//!
//! Each says what it has done on its standard error, in lines that begin with `LIAR:`.

mod extremes;
mod heavy_answers;
mod heavy_cut;
mod rival;

use std::{future::ready, sync::Arc};

use bytes::Bytes;
use futures::StreamExt;
use tollway_core::lanes::{Cut, CutKind, Salt};
use tollway_host::Host;
use tollway_node::{Node, Setup};
use tollway_p2p::{Channel, Link, Outbox, PeerId};
use tollway_protocol::{ChainSpec, Change, Edit, Header, SignedChange, ValidatorIndex, Version};

pub use self::rival::Rival;
use self::{
    extremes::Extremes, heavy_answers::HeavyAnswers, heavy_cut::HeavyCut, rival::RivalLiar,
};

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Script {
    /// Leave a cut for the liar's next term with each validator, and ask for it so many times a second.
    #[arg(long, value_name = "RATE")]
    pub cut_requests: Option<u32>,
    /// As leader, show this validator each proposal without its cut, and give it a huge one when it asks.
    #[arg(long, value_name = "VALIDATOR")]
    pub heavy_answers: Option<u16>,
    /// Give it only one, and ask it for that so many times a second.
    #[arg(long, value_name = "RATE", requires = "heavy_answers")]
    pub ask_back: Option<u32>,
    /// How many edits the change in those cuts has. The default is as many as fit in the message.
    #[arg(long)]
    pub cut_edits: Option<usize>,
    /// Have a committee's last block commit as a repeat, beside a rival slice.
    #[arg(long)]
    pub rival: Option<Rival>,
    /// Put extreme numbers in one message of so many.
    #[arg(long, value_name = "ONE_IN")]
    pub extremes: Option<u64>,
}

/// The parts of a script that wait for the node to start.
pub struct Cues {
    heavy_cut: Option<HeavyCut>,
    rival: Option<Arc<RivalLiar>>,
}

impl Script {
    /// Puts the script between a node and its peers, and labels the link with the node's committee.
    pub fn wrap(&self, mut link: Link, host: &Host, setup: &Setup) -> (Link, Cues) {
        // It goes on speaking for the old committee once its node has left that, so it is below the label.
        let rival = self.rival.map(|rival| Arc::new(RivalLiar::new(&link, host, setup, rival)));
        if let Some(rival) = &rival {
            link = intercept(link, rival.clone());
        }
        link = setup.epochs.label.apply(link);
        let heavy_cut = self.cut_requests.map(|rate| HeavyCut::new(&link, rate, self.cut_edits));
        if let Some(heavy_cut) = &heavy_cut {
            link = intercept(link, Arc::new(heavy_cut.clone()));
        }
        if let Some(victim) = self.heavy_answers.map(ValidatorIndex) {
            let liar = HeavyAnswers::start(&link, host, setup, victim, self);
            link = intercept(link, liar);
        }
        if let Some(one_in) = self.extremes {
            let liar = Extremes::start(&link, host, setup, one_in);
            link = intercept(link, liar);
        }
        (link, Cues { heavy_cut, rival })
    }
}

impl Cues {
    /// Only tasks hold the node, or its link would keep it from ever being freed.
    pub fn begin(&self, node: &Node) {
        if let Some(heavy_cut) = self.heavy_cut.clone() {
            node.host.spawn("heavy_cut", heavy_cut.run(node.clone()));
        }
        if let Some(rival) = self.rival.clone() {
            node.host.spawn("rival", rival.run(node.clone()));
        }
    }
}

/// Sends in the node's place, and decides what it hears.
trait Interceptor: Outbox + 'static {
    fn hear(&self, peer: PeerId, channel: Channel, bytes: &Bytes) -> bool;
}

fn intercept(link: Link, liar: Arc<impl Interceptor>) -> Link {
    let mut channels = Channel::ALL.into_iter();
    let inboxes = link.inboxes.map(|inbox| {
        let (liar, channel) = (liar.clone(), channels.next().expect("each has an inbox"));
        inbox.filter(move |(peer, bytes)| ready(liar.hear(*peer, channel, bytes))).boxed()
    });
    Link { directory: link.directory, outbox: liar, inboxes }
}

/// The length of the shortest edit, which takes about 200 bytes once it is decoded.
const EDIT_BYTES: usize = 3;

/// For view 0, with a change of so many of the shortest edits.
fn cut_with_edits(spec: &ChainSpec, edits: usize) -> Cut {
    let genesis @ Header { time, carried, .. } = spec.genesis_header();
    let edits = vec![Edit::Version(Version::NEWEST); edits];
    let change = Change::ending(spec.sitting(), 1, time, edits);
    let kind = CutKind::Change(Box::new(SignedChange { change, approvals: Vec::new() }));
    let (parent, reaches) = (genesis.hash(), Vec::new());
    Cut { view: 0, parent, time, carried, salt: Salt(0), reaches, kind }
}
