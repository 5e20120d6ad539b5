//! No message from a peer decodes to more than a few times its length.
//!
//! Random damage never makes a long, well-formed list. So this finds every list in each kind of message, without
//! being told where they are, and fills it with its shortest items.

use borsh::{BorshDeserialize, BorshSerialize};
use proptest::prelude::*;
use tollway_core::{
    lanes::{Cut, CutKind, Frame, Repair, Salt},
    mempool::Forwarded,
    sync::Sealer,
};
use tollway_fuzz::{decode_exactly, repeatable};
use tollway_host::testing::Samples;
use tollway_p2p::Channel;
use tollway_protocol::{Edit, Hash, ValidatorIndex, decode, encode};

use super::{epochs, lanes, p2p};

/// A list in a message: where its count is, and an item that it takes.
struct List {
    message: Vec<u8>,
    at: usize,
    item: Vec<u8>,
}

impl List {
    fn count(message: &[u8], at: usize) -> Option<u32> {
        message[at..].first_chunk().copied().map(u32::from_le_bytes)
    }

    fn with_more(&self, items: usize) -> Vec<u8> {
        let Self { message, at, item } = self;
        let count = Self::count(message, *at).unwrap() + items as u32;
        [&message[..*at], &count.to_le_bytes(), &item.repeat(items), &message[at + 4..]].concat()
    }

    /// For each kind of item, the shortest that is zeros after its tag.
    fn all_in<T: BorshDeserialize>(message: &[u8]) -> Vec<Self> {
        let is_count = |&at: &usize| Self::count(message, at).is_some_and(|count| count <= 4);
        let mut lists = Vec::new();
        for at in (0..message.len()).filter(is_count) {
            for tag in 0..8 {
                let with_length = |length: usize| {
                    let item = [vec![tag], vec![0; length - 1]].concat();
                    Self { message: message.to_vec(), at, item }
                };
                let mut tries = (1..=if tag == 0 { 256 } else { 40 }).map(with_length);
                let fits = |list: &Self| (1..=2).all(|it| decode::<T>(&list.with_more(it)).is_ok());
                lists.extend(tries.find(fits));
            }
        }
        lists
    }
}

fn fill_each_list<T: BorshSerialize + BorshDeserialize>(channel: Channel, samples: &[T]) {
    let lists = Vec::from_iter(samples.iter().flat_map(|it| List::all_in::<T>(&encode(it))));
    assert!(!lists.is_empty(), "no list was found");
    let room = |list: &List| (channel.message_bytes_max() - list.message.len()) / list.item.len();
    for list in &lists {
        decode_exactly::<T>(&list.with_more(room(list)));
    }
    // A list that is bounded by its count is costliest at that bound, which may be anywhere.
    proptest!(repeatable(2000), |(list in 0..lists.len(), bits in 0.0..16.0_f64)| {
        let items = (bits.exp2() as usize).min(room(&lists[list]));
        decode_exactly::<T>(&lists[list].with_more(items));
    });
}

#[test]
#[should_panic(expected = "bytes decode to")]
fn a_list_of_edits_with_no_bound_is_caught() {
    fill_each_list(Channel::Cuts, &[(7_u64, Vec::<Edit>::new())]);
}

#[test]
fn in_requests() {
    fill_each_list(Channel::Requests, &p2p::sample_requests());
}

#[test]
fn in_responses() {
    fill_each_list(Channel::Responses, &p2p::sample_responses());
}

#[test]
fn in_cuts() {
    let kind = CutKind::Change(epochs::sample().1.signed.into());
    fill_each_list(Channel::Cuts, &[Cut { kind, ..lanes::cut(&Samples::new()) }]);
}

#[test]
fn in_frames() {
    let (capacity, stance, claims, vouches, endorsements) = Default::default();
    let frame =
        Frame { batch: None, capacity, stance, salt: Salt(7), claims, vouches, endorsements };
    fill_each_list(Channel::Frames, &[frame]);
}

#[test]
fn in_repairs() {
    let repairs = [
        Repair::Batches { lane: 1, batches: Vec::new() },
        Repair::Headers { lane: 1, headers: Vec::new() },
        Repair::Lacking(Vec::new()),
        Repair::Ahead(Vec::new()),
    ];
    fill_each_list(Channel::Gaps, &repairs);
}

#[test]
fn in_forwarded_transfers() {
    fill_each_list(Channel::Forwards, &[Forwarded::default()]);
}

#[test]
fn in_sealed_votes() {
    let mut sealer = Sealer::new(ValidatorIndex(0), 4, 3, Hash::ZERO);
    let (keys, sealed) = sealer.seal(1, b"vote", |_| 0).unwrap();
    fill_each_list(Channel::SealedVotes, &[(keys[1], sealed)]);
}
