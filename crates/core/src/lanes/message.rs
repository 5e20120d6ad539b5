//! What nodes tell one another about the lanes. No message grows faster than the number of validators.

use std::hash::Hasher;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use siphasher::sip::SipHasher13;
use tollway_protocol::{
    Batch, ForkProof, Hash, Height, LaneTip, SignedBatchHeader, SignedChange, StateSummary,
    Timestamp, at_most,
    limits::{BLOCK_BATCHES_MAX, VALIDATORS_MAX},
};

use super::{limits::ANSWER_TRANSFERS_MAX, repair::HEADER_TRANSFERS};
use crate::{adoption::Endorsement, term::Term};

/// An answer counts each batch's header among its transfers.
const ANSWER_BATCHES_MAX: usize = (ANSWER_TRANSFERS_MAX / HEADER_TRANSFERS) as usize;

/// A batch as it travels. Nothing in it is believed until it is checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneBatch {
    pub signed: SignedBatchHeader,
    /// What [`Batch::decode`] reads.
    pub transfers: Bytes,
}

impl LaneBatch {
    pub fn new(signed: SignedBatchHeader, batch: &Batch) -> Self {
        Self { signed, transfers: batch.bytes().clone() }
    }

    pub fn weight(&self) -> u64 {
        self.signed.header.length.into()
    }
}

/// From each validator to every node, many times a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Frame {
    /// The next of the sender's own lane.
    pub batch: Option<LaneBatch>,
    pub capacity: Capacity,
    pub stance: Stance,
    pub salt: Salt,
    /// By lane, or empty. `None` leaves the sender's last claim as it is.
    #[borsh(deserialize_with = "at_most::<VALIDATORS_MAX, _>")]
    pub claims: Vec<Option<Claim>>,
    /// At most one for each lane.
    #[borsh(deserialize_with = "at_most::<VALIDATORS_MAX, _>")]
    pub vouches: Vec<Vouch>,
    /// Of the blocks that the sender has executed since its last frame. The lanes only carry them.
    pub endorsements: Vec<Endorsement>,
}

/// What a validator thinks of the leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stance {
    /// It is not voting yet, and so cannot lead either.
    #[default]
    Absent,
    Content,
    /// This term's leader has missed its deadline.
    /// With slices it may name a later term than the sender's, and then stands for those before it too.
    Complaining(Term),
}

/// What a validator says that it can take on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Capacity {
    /// The transfers that it can check and execute in a block interval.
    pub budget: u32,
    pub room: Room,
    /// For operators.
    pub executed: Height,
}

/// How many transfers one node may forward to a validator now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Room {
    /// The validator cannot write its lane, or is too far behind to take transfers.
    #[default]
    Closed,
    /// Its lane can send this many more than its own clients have brought.
    Spare(u32),
    /// Its lane is full. These few would soon have their turns among its clients', and are only for a
    /// node that has no lane of its own.
    Turns(u32),
}

/// How much of one lane a validator has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// It has opened every batch up to this one.
    pub held: ShortNumber,
    /// It has seen a quorum hold every batch up to this one.
    pub ready: ShortNumber,
    /// Of the last batch that it holds.
    pub tag: [u8; 1],
}

/// A validator's word that no batch of a lane, up to this one, holds a forgery.
///
/// Validity rests on it, so it has the whole hash, and not a tag that two versions could share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vouch {
    pub lane: u16,
    pub number: ShortNumber,
    pub hash: Hash,
}

impl Vouch {
    pub fn new(lane: u16, tip: LaneTip) -> Self {
        Self { lane, number: ShortNumber::of(tip.number), hash: tip.hash }
    }
}

/// The low bits of a batch's number. Nodes that are in step differ by far less than they can count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortNumber(pub u16);

impl ShortNumber {
    pub fn of(number: u64) -> Self {
        Self(number as u16)
    }

    /// The number with these low bits that is nearest to `known`.
    pub fn near(self, known: u64) -> u64 {
        let difference = self.0.wrapping_sub(known as u16).cast_signed();
        known.saturating_add_signed(difference.into())
    }
}

/// Drawn afresh for each message, so that no gateway can make two batches with the same tag in advance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Salt(pub u64);

impl Salt {
    /// A few bytes that show which version of a forked lane is meant. Only speed rests on tags: a
    /// block's header commits to whole hashes.
    pub fn tag<const BYTES: usize>(self, hash: Hash) -> [u8; BYTES] {
        let mut hasher = SipHasher13::new_with_keys(self.0, 0);
        hasher.write(&hash.0);
        *hasher.finish().to_le_bytes().first_chunk().expect("a tag is at most eight bytes")
    }
}

/// A leader's proposal. With the batches that it names, it determines the block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    pub view: u64,
    /// The block or slice that it goes on from.
    pub parent: Hash,
    pub time: Timestamp,
    pub carried: StateSummary,
    pub salt: Salt,
    /// One for each lane.
    #[borsh(deserialize_with = "at_most::<VALIDATORS_MAX, _>")]
    pub reaches: Vec<Reach>,
    pub kind: CutKind,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CutKind {
    /// It makes the block whole.
    Close,
    /// The same, and the block records this.
    Change(Box<SignedChange>),
    /// It makes the slice with this number.
    Slice(u8),
}

impl Cut {
    pub fn change(&self) -> Option<&SignedChange> {
        if let CutKind::Change(change) = &self.kind { Some(change) } else { None }
    }

    pub fn slice(&self) -> Option<u8> {
        if let CutKind::Slice(number) = self.kind { Some(number) } else { None }
    }
}

impl From<Option<Box<SignedChange>>> for CutKind {
    fn from(change: Option<Box<SignedChange>>) -> Self {
        change.map_or(Self::Close, Self::Change)
    }
}

/// How far a cut goes along one lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reach {
    /// Beyond the lane's tip in the cut's parent.
    pub batches: u16,
    /// Of the last of them, if there are any.
    pub tag: [u8; 6],
}

/// Filling the gaps in a lane, and finding out that it has forked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Repair {
    /// For the batches that follow the last one that the asker has.
    Request {
        lane: u16,
        after: LaneTip,
    },
    /// The first of those batches. There are none if the asker has used up its share for now.
    Batches {
        lane: u16,
        #[borsh(deserialize_with = "at_most::<ANSWER_BATCHES_MAX, _>")]
        batches: Vec<LaneBatch>,
    },
    /// The answer of a node whose lane does not pass through `after`: the headers of all that it holds.
    Headers {
        lane: u16,
        #[borsh(deserialize_with = "at_most::<{ BLOCK_BATCHES_MAX as usize }, _>")]
        headers: Vec<SignedBatchHeader>,
    },
    Fork(Box<ForkProof>),
    /// To a leader: the lanes in which the asker lacks something that the cut names.
    Lacking(#[borsh(deserialize_with = "at_most::<VALIDATORS_MAX, _>")] Vec<u16>),
    /// The leader's answer: what it cut of those lanes before it was ready, each batch with its lane.
    Ahead(#[borsh(deserialize_with = "at_most::<ANSWER_BATCHES_MAX, _>")] Vec<(u16, LaneBatch)>),
}
