//! How many distinct nodes decline one transfer for one reason, and how many more to ask. It does no I/O.
//!
//! An address is not a node: a balancer has many behind it, and a node may be listed under two. So validators
//! sign their refusals, and are counted by their signatures.

use tollway_protocol::{ChainSpec, Code, Version};

use super::{Backing, Stakes};
use crate::limits::SAME_ANSWERS_MAX;

/// One liar is then not enough, and another node's certificate exposes it.
pub(crate) const DECLINING_NODES: usize = 2;

/// One refusal, and where it came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Word {
    pub code: Code,
    /// The place of its address in the client's list.
    pub address: usize,
    /// The validator that has signed it.
    pub validator: Option<u16>,
}

pub(super) struct Tally {
    stakes: Stakes,
    /// The nodes that make a decline, and those that are enough for these stakes.
    declining: usize,
    enough: usize,
    /// Validators of 0.4.0 sign no refusals, and may be running until the version is raised. Until then the
    /// unsigned refusals from one address count as one node's.
    counts_unsigned: bool,
    /// Without repeats.
    words: Vec<Word>,
    /// The most nodes that give one reason.
    agreeing: usize,
    /// How many agreed when opinions were last asked for.
    asked_at: Option<usize>,
    /// The opinions that were asked for in place of one that brought no decline.
    repeats: usize,
    /// A node has accepted the transfer, so one that refuses it is not the only one to be found.
    is_disputed: bool,
    told: Option<Backing>,
}

impl Tally {
    pub fn new(spec: &ChainSpec, stakes: Stakes) -> Self {
        let epoch = spec.begun_epoch();
        Self::among(epoch.validators().len(), epoch.faults(), epoch.rules().version, stakes)
    }

    fn among(validators: usize, faults: usize, version: Version, stakes: Stakes) -> Self {
        let declining = DECLINING_NODES.min(validators);
        let enough = match stakes {
            Stakes::Signed | Stakes::Order | Stakes::Gate => declining,
            Stakes::Cancel => declining.max(faults + 1),
        };
        Self {
            stakes,
            declining,
            enough,
            counts_unsigned: version <= Version::SLICES,
            words: Vec::new(),
            agreeing: 0,
            asked_at: None,
            repeats: 0,
            is_disputed: false,
            told: None,
        }
    }

    pub fn is_decided(&self) -> bool {
        self.told == Some(Backing::Enough)
    }

    /// Whether a second node may yet be found.
    pub fn is_waiting(&self) -> bool {
        self.agreeing < self.declining && self.repeats < SAME_ANSWERS_MAX
    }

    pub fn dispute(&mut self) {
        self.is_disputed = true;
    }

    /// Returns the backing of the word's code, if the caller has heard of none as high.
    pub fn add(&mut self, word: Word) -> Option<Backing> {
        if !self.words.contains(&word) {
            self.words.push(word);
        }
        let nodes = self.nodes_giving(word.code);
        self.agreeing = self.agreeing.max(nodes);
        let is_alone = self.repeats == SAME_ANSWERS_MAX && !self.is_disputed;
        let backing = if nodes >= self.enough {
            Some(Backing::Enough)
        } else if nodes >= self.declining || is_alone || self.stakes == Stakes::Gate {
            Some(Backing::Short)
        } else {
            None
        };
        let news = backing.filter(|&backing| Some(backing) > self.told);
        self.told = self.told.max(backing);
        news
    }

    /// How many nodes to ask now, after a word has been added.
    ///
    /// The f + 1 for a cancel are sought only once two agree. Otherwise one liar could have a sound transfer
    /// sent to most of the network.
    pub fn opinions_to_ask(&mut self) -> usize {
        if self.is_decided() {
            return 0;
        }
        match self.asked_at.replace(self.agreeing) {
            // Half of them may be silent.
            before if before < Some(self.declining) && self.agreeing >= self.declining => {
                2 * (self.enough - self.agreeing)
            }
            None => self.second_opinions(),
            Some(before) if before >= self.declining && self.agreeing > before => 0,
            Some(_) if self.repeats == SAME_ANSWERS_MAX => 0,
            Some(_) => {
                self.repeats += 1;
                1
            }
        }
    }

    /// A gate asks two, since it has no time to find out that one is silent.
    pub fn second_opinions(&self) -> usize {
        if self.stakes == Stakes::Gate { 2 } else { 1 }
    }

    /// Nodes must agree on the reason, since that decides whether a cancel waits for a grant.
    fn nodes_giving(&self, code: Code) -> usize {
        let words = || self.words.iter().filter(|word| word.code == code);
        let mut validators = Vec::from_iter(words().filter_map(|word| word.validator));
        validators.sort_unstable();
        validators.dedup();
        // A validator that has signed at an address may be the one that leaves its signature out there.
        let is_signed_at =
            |address| words().any(|word| word.address == address && word.validator.is_some());
        let unsigned = words().filter(|word| self.counts_unsigned && !is_signed_at(word.address));
        validators.len() + unsigned.count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The backing of a cancel among four validators, after these words by address and signer.
    fn backing(version: Version, words: &[(usize, Option<u16>)]) -> Option<Backing> {
        let mut tally = Tally::among(4, 1, version, Stakes::Cancel);
        for &(address, validator) in words {
            tally.add(Word { code: Code::Frozen, address, validator });
        }
        tally.told
    }

    #[test]
    fn one_node_is_never_counted_twice_once_every_validator_signs() {
        let later = Version(Version::SLICES.0 + 1);
        assert_eq!(backing(later, &[(0, Some(3)), (1, Some(3)), (2, None), (3, None)]), None);
        assert_eq!(backing(later, &[(0, Some(3)), (0, Some(2))]), Some(Backing::Enough));
    }

    #[test]
    fn until_then_an_address_without_signatures_counts_as_one_node() {
        let version = Version::SLICES;
        assert_eq!(backing(version, &[(0, None), (0, None), (0, Some(3)), (0, None)]), None);
        assert_eq!(backing(version, &[(0, None), (1, None)]), Some(Backing::Enough));
        assert_eq!(backing(version, &[(0, None), (1, Some(3))]), Some(Backing::Enough));
    }

    #[test]
    fn one_nodes_decline_is_passed_on_at_last_unless_another_has_accepted() {
        for (is_disputed, expected) in [(false, Some(Backing::Short)), (true, None)] {
            let mut tally =
                Tally { is_disputed, ..Tally::among(4, 1, Version::SLICES, Stakes::Order) };
            for _ in 0..100 {
                tally.add(Word { code: Code::Frozen, address: 0, validator: Some(0) });
                tally.opinions_to_ask();
            }
            assert_eq!(tally.told, expected);
        }
    }

    #[test]
    fn a_liars_reason_does_not_add_to_anothers() {
        let mut tally = Tally::among(4, 1, Version::SLICES, Stakes::Cancel);
        for (address, code) in [Code::InsufficientReserve, Code::TapUsed].into_iter().enumerate() {
            assert_eq!(tally.add(Word { code, address, validator: Some(address as u16) }), None);
        }
    }

    #[test]
    fn a_lone_liar_has_a_transfer_sent_to_few_others_and_two_nodes_to_enough() {
        let mut tally = Tally::among(100, 33, Version::SLICES, Stakes::Cancel);
        let mut hear = |validator| {
            tally.add(Word { code: Code::Frozen, address: 0, validator: Some(validator) });
            tally.opinions_to_ask()
        };
        assert_eq!((0..100).map(|_| hear(0)).sum::<usize>(), 1 + SAME_ANSWERS_MAX);
        assert_eq!(hear(1), 64);
        assert_eq!((2..34).map(hear).sum::<usize>(), 0);
        assert!(tally.is_decided());
    }
}
