//! How many distinct nodes decline one transfer for one reason, and how many more to ask. It does no I/O.
//!
//! An address is not a node: a balancer has many behind it, and a node may be listed under two. So validators
//! sign their refusals, and are counted by their signatures. Followers and validators of 0.4.0 sign nothing. Their
//! addresses count as nodes only once the refusal is unopposed: no listed address is left to contradict it, and it
//! has come so often that a balancer would have dealt the transfer to another node.

use std::collections::BTreeSet;

use tollway_protocol::{ChainSpec, Code};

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
    /// The nodes that are enough for these stakes.
    enough: usize,
    /// Whether the committee, as far as the client knows it, has no second validator.
    has_one_validator: bool,
    /// How many addresses the client lists.
    listed: usize,
    /// The addresses that could not judge the transfer when they were last asked.
    down: BTreeSet<usize>,
    has_asked_all: bool,
    /// Without repeats.
    words: Vec<Word>,
    /// With repeats, since a node last had no room.
    answers: usize,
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
    pub fn new(spec: &ChainSpec, listed: usize, stakes: Stakes) -> Self {
        let epoch = spec.begun_epoch();
        Self { listed, ..Self::among(epoch.validators().len(), epoch.faults(), stakes) }
    }

    fn among(validators: usize, faults: usize, stakes: Stakes) -> Self {
        let mut tally = Self {
            stakes,
            enough: DECLINING_NODES,
            has_one_validator: true,
            listed: validators,
            down: BTreeSet::new(),
            has_asked_all: false,
            words: Vec::new(),
            answers: 0,
            agreeing: 0,
            asked_at: None,
            repeats: 0,
            is_disputed: false,
            told: None,
        };
        tally.grow_to(validators, faults);
        tally
    }

    /// The first node to answer may have hidden that the committee has grown.
    pub fn follow(&mut self, spec: &ChainSpec) {
        self.grow_to(spec.begun_epoch().validators().len(), spec.begun_epoch().faults());
    }

    fn grow_to(&mut self, validators: usize, faults: usize) {
        self.has_one_validator &= validators == 1;
        if self.stakes == Stakes::Cancel {
            self.enough = self.enough.max(faults + 1);
        }
    }

    pub fn is_decided(&self) -> bool {
        self.told == Some(Backing::Enough)
    }

    /// Whether a second node may yet be found.
    pub fn is_waiting(&self) -> bool {
        self.agreeing < DECLINING_NODES && !self.has_found_no_other() && !self.is_decided()
    }

    pub fn dispute(&mut self) {
        self.is_disputed = true;
    }

    /// Behind a balancer the honest nodes may be full, and leave a liar's refusals as the only ones.
    pub fn note_no_room(&mut self) {
        self.answers = 0;
    }

    /// Returns the backing of the word's code, if the caller has heard of none as high.
    pub fn add(&mut self, word: Word) -> Option<Backing> {
        if !self.words.contains(&word) {
            self.words.push(word);
        }
        self.answers += 1;
        self.down.remove(&word.address);
        self.judge(word.code)
    }

    /// The refusals that are there may have waited only for this address.
    pub fn add_down(&mut self, address: usize) -> Option<(Code, Backing)> {
        self.down.insert(address);
        let code = self.words.last()?.code;
        Some((code, self.judge(code)?))
    }

    fn judge(&mut self, code: Code) -> Option<Backing> {
        let nodes = self.nodes_giving(code);
        self.agreeing = self.agreeing.max(nodes);
        // A gate that can reach no second node would otherwise open for every blocked card.
        let is_only_word =
            self.stakes == Stakes::Gate && self.listed == 1 && self.has_found_no_other();
        // A till that has only genesis does not know of later validators, but its other addresses lead to them.
        let is_whole_network =
            self.has_one_validator && nodes > 0 && self.addresses_left(code) == 0;
        let backing = if nodes >= self.enough || is_only_word || is_whole_network {
            Some(Backing::Enough)
        } else if nodes >= DECLINING_NODES
            || self.has_found_no_other()
            || self.stakes == Stakes::Gate
        {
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
        self.opinions_on_unsigned() + self.further_opinions()
    }

    /// Every other address is asked, once two have refused and signed nothing.
    fn opinions_on_unsigned(&mut self) -> usize {
        let Some(&Word { code, .. }) = self.words.last() else { return 0 };
        let unsigned = self.words.iter().filter(|it| it.code == code && it.validator.is_none());
        if unsigned.count() < DECLINING_NODES || std::mem::replace(&mut self.has_asked_all, true) {
            return 0;
        }
        self.addresses_left(code)
    }

    fn further_opinions(&mut self) -> usize {
        match self.asked_at.replace(self.agreeing) {
            // Half of them may be silent.
            before if before < Some(DECLINING_NODES) && self.agreeing >= DECLINING_NODES => {
                2 * (self.enough - self.agreeing)
            }
            None => self.second_opinions(),
            Some(before) if before >= DECLINING_NODES && self.agreeing > before => 0,
            Some(_) if self.repeats == SAME_ANSWERS_MAX => 0,
            Some(_) => {
                // A gate has no time to ask them one after another.
                let count =
                    if self.stakes == Stakes::Gate { SAME_ANSWERS_MAX - self.repeats } else { 1 };
                self.repeats += count;
                count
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
        let is_unopposed = self.has_found_no_other() && self.addresses_left(code) == 0;
        let unsigned = words().filter(|word| is_unopposed && !is_signed_at(word.address));
        validators.len() + unsigned.count()
    }

    /// Whether the first answer, the second opinion and all repeats have come, and no node has accepted.
    fn has_found_no_other(&self) -> bool {
        self.answers >= 2 + SAME_ANSWERS_MAX && !self.is_disputed
    }

    /// Those that could still contradict the code. A slow or full one can, or a near liar would outrun it.
    fn addresses_left(&self, code: Code) -> usize {
        let has_given =
            |address| self.words.iter().any(|it| (it.address, it.code) == (address, code));
        (0..self.listed)
            .filter(|&address| !self.down.contains(&address) && !has_given(address))
            .count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFTEN: usize = 2 + SAME_ANSWERS_MAX;

    /// A gate's tally among four validators and so many addresses, after these words by address and signer.
    fn gate(listed: usize, words: &[(usize, Option<u16>)]) -> Tally {
        let mut tally = Tally { listed, ..Tally::among(4, 1, Stakes::Gate) };
        for &(address, validator) in words {
            tally.add(Word { code: Code::Frozen, address, validator });
        }
        tally
    }

    #[test]
    fn one_node_is_never_counted_twice_while_a_listed_address_could_contradict_it() {
        let words = [(0, Some(3)), (1, Some(3)), (2, None), (3, None)];
        assert!(!gate(5, &words.repeat(OFTEN)).is_decided());
        assert!(gate(5, &[(0, Some(3)), (0, Some(2))]).is_decided());
    }

    #[test]
    fn an_address_without_signatures_counts_as_one_node_once_the_refusal_is_unopposed() {
        let two = [(0, None), (1, None)];
        assert!(!gate(2, &two).is_decided(), "both may be balancers");
        assert!(gate(2, &two.repeat(OFTEN)).is_decided());
        assert!(gate(2, &[(0, None), (1, Some(3))].repeat(OFTEN)).is_decided());

        let beside_a_third = || gate(3, &two.repeat(OFTEN));
        assert_eq!(beside_a_third().add_down(2), Some((Code::Frozen, Backing::Enough)));
        assert_eq!(
            beside_a_third().add(Word { code: Code::OverCap, address: 2, validator: None }),
            None
        );
        assert_eq!(Tally { is_disputed: true, ..beside_a_third() }.add_down(2), None);
        let mut full = beside_a_third();
        full.note_no_room();
        assert_eq!(full.add_down(2), None);
        let mut one_address = gate(2, &[(0, None), (0, Some(3))].repeat(OFTEN));
        assert_eq!(one_address.add_down(1), None);
    }

    #[test]
    fn one_nodes_decline_is_passed_on_at_last_unless_another_has_accepted() {
        for (is_disputed, expected) in [(false, Some(Backing::Short)), (true, None)] {
            let mut tally = Tally { is_disputed, ..Tally::among(4, 1, Stakes::Order) };
            for _ in 0..100 {
                tally.add(Word { code: Code::Frozen, address: 0, validator: Some(0) });
                tally.opinions_to_ask();
            }
            assert_eq!(tally.told, expected);
        }
    }

    #[test]
    fn the_only_validator_of_genesis_decides_nothing_while_another_address_could_contradict_it() {
        for stakes in [Stakes::Gate, Stakes::Cancel] {
            let refused_by_it = |listed| {
                let mut tally = Tally { listed, ..Tally::among(1, 0, stakes) };
                tally.add(Word { code: Code::Frozen, address: 0, validator: Some(0) });
                tally
            };
            assert!(refused_by_it(1).is_decided());
            assert!(!refused_by_it(4).is_decided());
            assert_eq!(refused_by_it(2).add_down(1), Some((Code::Frozen, Backing::Enough)));
            let follower = Word { code: Code::Frozen, address: 1, validator: None };
            assert_eq!(refused_by_it(2).add(follower), Some(Backing::Enough));
        }
    }

    #[test]
    fn a_cancel_takes_the_word_of_a_committee_that_is_learned_after_the_first_refusal() {
        let mut tally = Tally { listed: 7, ..Tally::among(4, 1, Stakes::Cancel) };
        let decided = [0, 1, 2].map(|validator| {
            tally.add(Word {
                code: Code::Frozen,
                address: validator.into(),
                validator: Some(validator),
            });
            tally.grow_to(7, 2);
            tally.is_decided()
        });
        assert_eq!(decided, [false, false, true]);
    }

    #[test]
    fn a_liars_reason_does_not_add_to_anothers() {
        let mut tally = Tally::among(4, 1, Stakes::Cancel);
        for (address, code) in [Code::InsufficientReserve, Code::TapUsed].into_iter().enumerate() {
            assert_eq!(tally.add(Word { code, address, validator: Some(address as u16) }), None);
        }
    }

    #[test]
    fn a_lone_liar_has_a_transfer_sent_to_few_others_and_two_nodes_to_enough() {
        let mut tally = Tally::among(100, 33, Stakes::Cancel);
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
