//! The commit stream: the one way in which the rest of a node learns that the chain has moved.

use std::sync::Arc;

use tollway_ledger::{Reserve, State};
use tollway_protocol::{Block, Finality, Header};

use super::FinalSlice;

/// One step of the stream.
///
/// No height is committed twice. Between two updates that both have a tip, the tip moves by exactly
/// the second one's commit. A block is skipped only while there is no tip, and only if every
/// transfer in it has expired.
#[derive(Clone)]
pub struct Update {
    pub commit: Option<Commit>,
    /// Of the block after the tip's. Any may be skipped, since the next holds all that it did.
    pub slice: Option<FinalSlice>,
    pub settled: Option<Settled>,
    /// `None` while the node is recovering or diverged.
    pub tip: Option<Arc<Tip>>,
}

/// A block that has just been committed.
#[derive(Clone)]
pub struct Commit {
    pub block: Arc<Block>,
    pub finality: Finality,
}

/// A state whose root has just been found in a committed block.
#[derive(Clone)]
pub struct Settled {
    pub state: State,
    pub carrier: Finality,
    /// How many transfers its own block had.
    pub transfers: u32,
}

/// What a current node knows for certain: all that its gateway may answer from.
pub struct Tip {
    /// The highest whole block that is committed, and its header. Clients may hold certificates above it.
    pub block: Arc<Block>,
    pub whole: Header,
    /// The newest final slice of the next block.
    pub open: Option<FinalSlice>,
    /// For the rest of that block, so it counts all that is certified. While execution lags it is [`Reserve::cautious`].
    pub reserve: Reserve,
    /// After the highest committed block that is executed.
    pub executed: State,
    /// The highest state whose root is committed, and the block that carries it.
    pub settled: Option<(State, Finality)>,
    /// The states from the settled one to the executed one.
    pub recent: Vec<State>,
}

impl Tip {
    /// The header of the newest block or slice of which a client can hold a certificate from this node.
    pub fn certified(&self) -> &Header {
        self.open.as_ref().map_or(&self.whole, |open| open.slice.header())
    }
}
