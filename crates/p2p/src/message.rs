//! What nodes ask one another, and the answers. Nothing in an answer is believed unchecked.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollway_core::{
    history::{
        Claim, Code,
        format::{Manifest, Pieces, SegmentId, Stripe, Vouched},
    },
    lanes::Cut,
    sync::Progress,
};
use tollway_protocol::{
    Boundary, CompactBlock, Finality, Finalization, Hash, Header, Height, SignedChange,
    SignedHeight, at_most,
    limits::{CHANGE_BYTES_MAX, VALIDATORS_MAX},
    stream::FRAME_BYTES_MAX,
};

use crate::limits::{self, FETCH_BATCHES_MAX, OFFERS_MAX};

/// The longest proof that the block log gives is a little longer than a client's frame.
const PROOF_BYTES_MAX: usize = FRAME_BYTES_MAX * 5 / 4;

/// A request or its response, with the number that pairs them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Numbered<T> {
    pub number: u64,
    pub body: T,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// An old block is found only if its height is given.
    CompactBlock(Hash, Option<Height>),
    /// Batches of a block, by the numbers of their entries, in ascending order.
    Batches {
        block: Hash,
        height: Height,
        #[borsh(deserialize_with = "at_most::<FETCH_BATCHES_MAX, _>")]
        wanted: Vec<u32>,
    },
    /// Committed headers, from `top` downwards.
    Headers {
        top: Height,
        count: u16,
    },
    /// The highest certificates that the peer knows, and the latest that the asker signed.
    VoteReport,
    /// How far the peer has voted and committed.
    Progress,
    Snapshot(SnapshotRequest),
    /// One of the asker's committed blocks, for the peer to compare with its own chain.
    Compare(Box<Finality>),
    FirstBlock,
    /// Which heights the peer holds.
    Holdings,
    /// What the peer has that takes a node past the operators' choice of a chain.
    Choice,
    /// The peer's own cut, as the leader of this view.
    Cut(u64),
    /// How far the peer has voted, signed together with this challenge.
    SignedHeight(Hash),
    /// The same as `Headers`, with no finalizations, and also where the blocks are pruned.
    Ancestors {
        top: Height,
        count: u16,
    },
    /// The highest view that the peer has entered.
    EnteredView,
    /// A signed change, by its hash.
    Change(Hash),
    /// The start of the epoch with this number.
    Boundary(u32),
    /// A change for the peer to record when it leads.
    Record(Box<SignedChange>),
    /// Of the segment at this height, if the peer has synced its shares and read them back.
    ManifestHash(Height, Code),
    Manifest(Height, Code),
    /// Some rows of one share.
    Pieces {
        segment: SegmentId,
        code: Code,
        share: u16,
        first_row: u32,
        count: u16,
    },
    /// Some rows of the asker's own shares of the segment at this height, for the peer to compute.
    Stripe {
        height: Height,
        code: Code,
        number: u32,
    },
    /// Those of `count` blocks from `first` up, and the next if the last block has none.
    Finalizations {
        first: Height,
        count: u16,
    },
    /// Up to `length` bytes of a recent block's write set.
    WriteSet {
        block: Hash,
        offset: u32,
        length: u32,
    },
    /// The last block before the peer's committee, if that is a later one than this.
    Handover(u64),
    /// Which validators have lately answered the peer.
    Links,
    /// Whether both blocks are of the peer's chain. The first is the lower.
    OneChain([(Height, Hash); 2]),
}

impl Request {
    /// Whether the answer holds only if both nodes work with the same committee.
    pub fn is_for_one_committee(&self) -> bool {
        matches!(
            self,
            Self::VoteReport
                | Self::EnteredView
                | Self::Progress
                | Self::Links
                | Self::SignedHeight(_)
                | Self::Cut(_)
        )
    }

    /// The height at which the answer is read from the block log, if the request names one.
    pub fn height(&self) -> Option<Height> {
        match self {
            Self::CompactBlock(_, height) => *height,
            Self::Batches { height, .. } | Self::Headers { top: height, .. } => Some(*height),
            Self::Ancestors { top, .. } => Some(*top),
            Self::Finalizations { first, .. } => Some(*first),
            Self::Compare(theirs) => Some(theirs.header.height),
            Self::OneChain([(lower, _), _]) => Some(*lower),
            _ => None,
        }
    }

    /// No honest answer is longer, and one that is gets dropped undecoded. So these may rise from release to
    /// release, but not fall.
    pub(super) fn answer_bytes_max(&self) -> usize {
        match self {
            Self::Headers { count: 1, .. } => limits::ROUTINE_ANSWER_BYTES_MAX,
            Self::CompactBlock(..)
            | Self::Batches { .. }
            | Self::Headers { .. }
            | Self::Ancestors { .. }
            | Self::Manifest(..)
            | Self::Stripe { .. }
            | Self::Pieces { .. }
            | Self::Finalizations { .. }
            | Self::Snapshot(SnapshotRequest::Chunk { .. }) => limits::MESSAGE_BYTES_MAX,
            Self::WriteSet { length, .. } => limits::ROUTINE_ANSWER_BYTES_MAX + *length as usize,
            Self::Snapshot(SnapshotRequest::Offers) => OFFERS_MAX * PROOF_BYTES_MAX,
            Self::Compare(_) => PROOF_BYTES_MAX,
            Self::Boundary(_) => PROOF_BYTES_MAX + CHANGE_BYTES_MAX,
            Self::Change(_) | Self::Cut(_) => limits::ROUTINE_ANSWER_BYTES_MAX + CHANGE_BYTES_MAX,
            Self::VoteReport
            | Self::EnteredView
            | Self::Progress
            | Self::SignedHeight(_)
            | Self::Links
            | Self::FirstBlock
            | Self::OneChain(_)
            | Self::Holdings
            | Self::ManifestHash(..)
            | Self::Choice
            | Self::Handover(_)
            | Self::Record(_) => limits::ROUTINE_ANSWER_BYTES_MAX,
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// The peer does not have it.
    Nothing,
    CompactBlock(CompactBlock),
    /// One for each that was wanted.
    Batches(#[borsh(deserialize_with = "at_most::<FETCH_BATCHES_MAX, _>")] Vec<Bytes>),
    Headers(Vec<(Header, Option<Finalization>)>),
    VoteReport(VoteReport),
    Progress(Progress),
    /// For each state that the peer serves, the block that carries it: those on disk, and then those in memory.
    Offers(#[borsh(deserialize_with = "at_most::<OFFERS_MAX, _>")] Vec<Finality>),
    Chunk(Bytes),
    /// The highest block that the peer can prove, at or below the height in question.
    Compared(Box<Finality>),
    Holdings(Claim),
    /// The latest finalization that the peer trusts, and its vote for the block after the chosen one.
    Choice {
        finalization: Option<Finalization>,
        vote: Option<Bytes>,
    },
    Cut(Box<Cut>),
    SignedHeight(SignedHeight),
    EnteredView(u64),
    Change(Box<SignedChange>),
    Boundary(Box<Boundary>),
    ManifestHash(Vouched),
    Manifest(Manifest),
    Pieces(Pieces),
    Stripe(Stripe),
    /// Ascending.
    Finalizations(
        #[borsh(deserialize_with = "at_most::<FETCH_BATCHES_MAX, _>")] Vec<(Height, Finalization)>,
    ),
    WriteSet(Bytes),
    Links {
        committee: u64,
        /// By place in that committee. Empty from a follower that could not note its votes, to which 0.3.0
        /// gives no meaning.
        #[borsh(deserialize_with = "at_most::<VALIDATORS_MAX, _>")]
        answering: Vec<bool>,
        /// Whether the peer's clock keeps it from voting, or would if it were a validator.
        is_clock_behind: bool,
    },
    /// The peer has followed the hashes from the one block to the other.
    OneChain,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotRequest {
    /// Which snapshots the peer has.
    Offers,
    /// A chunk of the state at `height`.
    Chunk { height: Height, number: u32 },
}

/// What a node knows of the votes so far, for a validator that may have lost its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteReport {
    /// The sender lost its own journal, and may once have known more than it shows.
    pub has_lost_votes: bool,
    /// The sender has passed its own fence since it last started.
    pub is_voting: bool,
    /// The highest finalization that it knows.
    pub tip: Option<Finalization>,
    /// Votes and certificates, in the encoding of the engine's journal.
    #[borsh(deserialize_with = "at_most::<FETCH_BATCHES_MAX, _>")]
    pub evidence: Vec<Bytes>,
}
