use super::*;

struct Network {
    sealers: Vec<Sealer>,
    /// How often each validator has answered validator 0's guard.
    answers: Vec<u64>,
}

type Sent = (Vec<Hash>, SealedVote);

fn vote_of(voter: usize) -> Bytes {
    vec![voter as u8; 90].into()
}

impl Network {
    /// Every validator has every other's key, from view 1.
    fn new(validators: usize) -> Self {
        let quorum = validators - (validators - 1) / 3;
        let sealer = |me| Sealer::new(ValidatorIndex(me), validators, quorum, Hash([me as u8; 32]));
        let sealers = (0..validators as u16).map(sealer).collect();
        let mut network = Self { sealers, answers: vec![0; validators] };
        let sent = network.vote(1);
        for receiver in 0..validators {
            assert_eq!(network.deliver(&sent, 0..validators, receiver), [0; 0]);
        }
        network
    }

    fn vote(&mut self, view: u64) -> Vec<Sent> {
        let seal = |(voter, sealer): (usize, &mut Sealer)| {
            let answers = |to: ValidatorIndex| if to.0 == 0 { self.answers[voter] } else { 0 };
            sealer.seal(view, &vote_of(voter), answers).unwrap()
        };
        self.sealers.iter_mut().enumerate().map(seal).collect()
    }

    /// Returns the voters whose votes the receiver opens.
    fn deliver(
        &mut self,
        sent: &[Sent],
        voters: impl IntoIterator<Item = usize>,
        receiver: usize,
    ) -> Vec<usize> {
        let mut opened = Vec::new();
        for voter in voters {
            let (keys, sealed) = sent[voter].clone();
            let voter = ValidatorIndex(voter as u16);
            opened.extend(self.sealers[receiver].receive(voter, keys[receiver], sealed));
        }
        assert!(opened.iter().all(|(voter, vote)| *vote == vote_of(voter.index())));
        opened.iter().map(|(voter, _)| voter.index()).collect()
    }
}

#[test]
fn any_quorum_of_sealed_votes_opens_and_no_smaller_set_does() {
    for (validators, quorum) in [(4, 3), (6, 5), (7, 5)] {
        let mut network = Network::new(validators);
        for set in 0..1 << validators {
            let sent = network.vote(2 + set);
            let voters = Vec::from_iter((0..validators).filter(|voter| set >> voter & 1 == 1));
            network.deliver(&sent, voters.clone(), 0);
            // Each is tried with whatever shares it has, as a curious receiver would.
            let opened = voters.iter().filter(|&&voter| network.sealers[0].open(voter).is_some());
            assert_eq!(opened.count(), if voters.len() >= quorum { voters.len() } else { 0 });
        }
    }
}

#[test]
fn a_validator_opens_the_others_votes_as_the_quorum_completes_and_each_only_once() {
    let mut network = Network::new(31);
    let sent = network.vote(2);
    assert_eq!(network.deliver(&sent, (10..30).chain([10]), 10), [0; 0]);
    assert_eq!(network.deliver(&sent, [30], 10), Vec::from_iter(11..31));
    assert_eq!(network.deliver(&sent, 0..31, 10), Vec::from_iter(0..10));
}

/// Validator 0 seals its vote and starts again on an old disk. It may nullify, going by what it is told.
#[test]
fn a_validator_that_has_answered_a_guard_does_not_help_to_open_the_askers_earlier_vote() {
    let mut network = Network::new(4);
    network.answers[1] += 1;
    let sent = network.vote(2);
    assert_eq!(network.deliver(&sent, [0, 1, 2], 3), [1, 2]);

    network.deliver(&sent, [1], 0);
    let sent = network.vote(3);
    assert_eq!(network.deliver(&sent, [0, 1, 2], 3), [0, 1, 2], "it has the new key");
}

#[test]
fn a_false_share_opens_nothing_in_the_voters_name_and_a_malformed_vote_does_not_count() {
    let mut network = Network::new(4);
    let mut sent = network.vote(2);
    sent[1].1.shares[0][1] ^= 1;
    assert_eq!(network.deliver(&sent, [0, 1, 2], 3), [1, 2]);
    sent[1].1.shares.pop();
    assert_eq!(network.deliver(&sent, 0..4, 2), [0, 3]);
}

#[test]
fn no_view_is_sealed_twice() {
    let mut network = Network::new(4);
    network.vote(5);
    for view in [4, 5] {
        assert_eq!(network.sealers[0].seal(view, &vote_of(0), |_| 0), None);
    }
}

/// The liars' votes come first, and have a true share only for the receiver.
#[test]
fn the_honest_validators_votes_open_whatever_shares_f_liars_give() {
    let mut network = Network::new(31);
    let mut sent = network.vote(2);
    for (_, sealed) in &mut sent[..10] {
        sealed.shares[..30].fill([7; 2]);
    }
    assert_eq!(network.deliver(&sent, 0..30, 30), [0; 0]);
    assert_eq!(network.deliver(&sent, [30], 30), Vec::from_iter(0..30));
}

#[test]
fn a_false_share_that_passes_its_check_opens_nothing_in_the_voters_name() {
    let mut network = Network::new(4);
    let mut sent = network.vote(2);
    sent[1].1.shares[0] = [7; 2];
    sent[0].1.checks[1] = check(sent[0].1.secret_hash, [7; 2]);
    assert_eq!(network.deliver(&sent, 0..4, 3), [1, 2]);
}

#[test]
fn the_largest_committees_sealed_vote_fits_a_message() {
    let validators = crate::sync::limits::SEALING_VALIDATORS_MAX;
    let quorum = validators - (validators - 1) / 3;
    let mut sealer = Sealer::new(ValidatorIndex(0), validators, quorum, Hash::ZERO);
    let (keys, sealed) = sealer.seal(1, &[0; 128 + 48], |_| 0).unwrap();
    assert!(tollway_protocol::encode(&(keys[0], sealed)).len() <= 4096);
}
