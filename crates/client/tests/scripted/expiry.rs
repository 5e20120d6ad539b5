//! How soon a transfer that every node refuses is known to have expired, in simulated time.

use std::{sync::Arc, time::Duration};

use tollway_client::{Answer, Outcome, Policy, submitter::*};
use tollway_protocol::{
    Absence, AccountId, ChainSpec, Code, Question, Signature, Timestamp, stream::Refusal,
};

use crate::chain::Chain;

const LIFE_MS: u64 = 30_000;
const STEP_MS: usize = 10;

#[derive(Clone, Copy, Debug)]
enum Node {
    Validator(u16),
    Follower,
    /// Ends every look-up without an answer.
    Mute,
    /// Accepts every submission and says no more, and is honest in look-ups.
    Dropper(u16),
    /// Deals requests over a follower and four validators.
    Balancer,
    /// Takes it for live until so many milliseconds after the expiry, as if the client's clock were fast.
    Behind(u16, u64),
    Down,
}

/// With blocks of 2 s: the outcome, how many milliseconds after the expiry, and the look-ups sent.
fn outcome(nodes: &[Node], seed: u64) -> (Outcome, u64, usize) {
    outcome_by(2 * LIFE_MS, nodes, seed)
}

fn outcome_by(deadline_ms: u64, nodes: &[Node], seed: u64) -> (Outcome, u64, usize) {
    let chain = Chain::new(4);
    let signed = chain.payment(AccountId(1), Timestamp(LIFE_MS));
    let mut genesis = chain.spec.genesis().clone();
    genesis.rules.block_interval_ms = 2000;
    let spec = Arc::new(ChainSpec::new(genesis).unwrap());
    let mut submitter = Submitter::new(spec, nodes.len(), &Policy::default(), seed);
    let deadline = Duration::from_millis(deadline_ms);
    submitter.submit(
        Order { kind: Kind::Submit, question: Question::Absence, deadline, avoided: None },
        [(0_u64, signed)],
    );

    let (mut look_ups, mut dealt) = (0, 0);
    for ms in (0..deadline_ms + LIFE_MS).step_by(STEP_MS) {
        let now = Now { elapsed: Duration::from_millis(ms), clock: Timestamp(ms) };
        submitter.poll(now);
        for action in Vec::from_iter(submitter.actions()) {
            let (id, node, kind) = match action {
                Action::Send { id, node, kind, .. } => (id, nodes[node], kind),
                Action::Done { outcome, .. } => return (outcome, ms - LIFE_MS, look_ups),
                Action::Cancel(_) => continue,
            };
            if let Node::Down = node {
                submitter.on_end(now, id, End::Unreachable);
                continue;
            }
            let behind_ms = if let Node::Behind(_, by_ms) = node { by_ms } else { 0 };
            let code =
                if ms > LIFE_MS + behind_ms { Code::Expired } else { Code::InsufficientReserve };
            // The submitter checks no signature.
            let absence = |validator| Absence { validator, signature: Signature([0; 64]) };
            let expired = |absence| Answer::Expired { rows: vec![0], absence };
            let answer = match (kind, node) {
                (Kind::Submit, Node::Dropper(_)) => {
                    submitter.on_answer(now, id, Answer::Refused(vec![]));
                    continue;
                }
                (Kind::Submit, _) => {
                    Answer::Refused(vec![Refusal { row: 0, code, retry_after_ms: 0 }])
                }
                (Kind::LookUp, Node::Validator(validator) | Node::Dropper(validator)) => {
                    expired(Some(absence(validator)))
                }
                (Kind::LookUp, Node::Follower) => expired(None),
                (Kind::LookUp, Node::Balancer) => {
                    dealt += 1;
                    expired(((dealt - 1) % 5_u16).checked_sub(1).map(absence))
                }
                (Kind::LookUp, Node::Behind(validator, by_ms)) if ms > LIFE_MS + by_ms => {
                    expired(Some(absence(validator)))
                }
                (Kind::LookUp, Node::Mute | Node::Behind(..) | Node::Down) => {
                    Answer::Refused(vec![])
                }
            };
            look_ups += usize::from(kind == Kind::LookUp);
            submitter.on_answer(now, id, answer);
            submitter.on_end(now, id, End::Finished);
        }
    }
    panic!("it outlived its deadline");
}

#[test]
fn neither_earlier_refusals_nor_followers_delay_the_news_of_an_expiry() {
    use Node::*;
    // A pause after a look-up starts again from a quarter of a block, and doubles.
    let cases = [
        (&[Validator(0), Validator(1), Validator(2), Validator(3)][..], 100),
        (&[Validator(0), Validator(1), Validator(2), Validator(3), Follower], 100),
        (&[Follower, Validator(0), Follower, Follower, Validator(1), Follower], 200),
        (&[Validator(0), Mute, Validator(1)], 2000),
    ];
    for (nodes, ms_max) in cases {
        for seed in 0..20 {
            let (outcome, ms, _) = outcome(nodes, seed);
            assert_eq!(outcome, Outcome::Expired { last_refusal: Some(Code::InsufficientReserve) });
            assert!(ms <= ms_max, "{nodes:?} took {ms} ms with seed {seed}");
        }
    }
}

#[test]
fn the_absences_of_several_validators_count_though_they_come_through_one_address() {
    use Node::*;
    for nodes in
        [&[Balancer][..], &[Balancer, Follower], &[Balancer, Mute], &[Balancer, Mute, Mute]]
    {
        for seed in 0..20 {
            // Mute nodes make the pauses grow to 8 s.
            let (outcome, ..) = outcome_by(4 * LIFE_MS, nodes, seed);
            assert!(matches!(outcome, Outcome::Expired { .. }), "{nodes:?}, {seed}: {outcome:?}");
        }
    }
}

#[test]
fn healthy_validators_are_asked_again_though_one_node_has_denied_and_another_is_down() {
    use Node::*;
    for by_ms in [1000, 3000, 8000] {
        let nodes = [Validator(0), Down, Behind(1, by_ms), Behind(2, by_ms), Behind(3, by_ms)];
        for seed in 0..40 {
            let (outcome, ..) = outcome_by(10 * LIFE_MS, &nodes, seed);
            assert!(matches!(outcome, Outcome::Expired { .. }), "{by_ms}, {seed}: {outcome:?}");
        }
    }
}

#[test]
fn followers_cannot_settle_an_expiry_and_are_asked_again_only_with_backoff() {
    use Node::*;
    for nodes in [[Follower; 4], [Validator(0), Follower, Follower, Follower]] {
        let (outcome, _, look_ups) = outcome(&nodes, 0);
        assert!(matches!(outcome, Outcome::Unknown { .. }), "{nodes:?}: {outcome:?}");
        assert!(look_ups <= 16, "{nodes:?}: {look_ups}");
    }
}

#[test]
fn a_node_that_keeps_a_transfer_past_its_expiry_delays_the_news_by_little_more_than_a_block() {
    use Node::*;
    for seed in 0..20 {
        let (outcome, ms, _) =
            outcome(&[Dropper(0), Validator(1), Validator(2), Validator(3)], seed);
        assert!(
            matches!(outcome, Outcome::Expired { .. }) && ms <= 2600,
            "{outcome:?} after {ms} ms"
        );
    }
}
