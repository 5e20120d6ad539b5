use super::{limits::ENDORSEMENTS_KEPT, *};
use crate::{PeerId, Roster, chain::tests::Node};

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn endorsement(block: u8, root: u8, write_set: u8) -> Endorsement {
    let (block, root) = (Hash([block; 32]), Hash([root; 32]));
    Endorsement { block, root, write_set: WriteSetId::of(&[write_set]) }
}

/// After two executions of 1,000 transfers that took so long.
fn timed(took_ms: u64, endorsed_after_ms: Option<u64>) -> Adoption {
    let timing = Timing {
        weight: 1000,
        took: ms(took_ms),
        is_only_a_bound: false,
        endorsed_after: endorsed_after_ms.map(ms),
    };
    let mut adoption = Adoption::default();
    (0..2).for_each(|_| adoption.on_executed(&Rules::default(), timing));
    adoption
}

/// A block of 1,000 transfers that was adopted.
fn outrun(usual_ms: u64, endorsed_after_ms: u64) -> Adopted {
    let endorsed_after = Some(ms(endorsed_after_ms));
    Adopted { weight: 1000, took: ms(400), usual: ms(usual_ms), endorsed_after }
}

#[test]
fn a_state_is_agreed_only_if_over_f_validators_and_at_least_two_say_exactly_the_same() {
    let same = endorsement(1, 1, 1);
    for (case, validators, said, is_agreed) in [
        ("f + 1", 7, vec![(0, same), (1, same), (2, same)], true),
        ("f, one of them twice", 7, vec![(0, same), (1, same), (1, same)], false),
        ("f, and one that has left", 7, vec![(0, same), (1, same), (7, same)], false),
        ("another block", 7, vec![(0, same), (1, same), (2, endorsement(2, 1, 1))], false),
        ("another root", 7, vec![(0, same), (1, same), (2, endorsement(1, 2, 1))], false),
        ("another write set", 7, vec![(0, same), (1, same), (2, endorsement(1, 1, 2))], false),
        ("one, with f = 0", 3, vec![(0, same)], false),
        ("two, with f = 0", 3, vec![(0, same), (1, same)], true),
    ] {
        let roster = Roster::new((0..validators).map(PeerId), 8);
        let mut all = Endorsements::default();
        said.iter().for_each(|&(from, it)| all.note(PeerId(from), &[it]));
        let agreed = all.agreed(&roster, same.block).map(|(it, _)| it);
        assert_eq!(agreed, is_agreed.then_some(same), "{case}");
    }
}

#[test]
fn a_flood_of_endorsements_pushes_out_only_its_senders_own() {
    let roster = Roster::new((0..4).map(PeerId), 4);
    let (mut all, same) = (Endorsements::default(), endorsement(1, 1, 1));
    (0..3).for_each(|from| all.note(PeerId(from), &[same]));
    let flood = (2..).take(ENDORSEMENTS_KEPT).map(|block| endorsement(block, 2, 2));
    all.note(PeerId(0), &Vec::from_iter(flood));
    let others = vec![PeerId(1), PeerId(2)];
    assert_eq!(all.agreed(&roster, same.block), Some((same, others)));
}

#[test]
fn the_others_time_for_a_block_runs_from_its_arrival_or_from_when_they_had_executed_its_parent() {
    let (roster, mut all) = (Roster::new((0..4).map(PeerId), 4), Endorsements::default());
    let at = |millis| std::time::UNIX_EPOCH + ms(millis);
    for (from, block, millis) in
        [(0, 1, 700), (1, 1, 900), (2, 1, 950), (0, 2, 1200), (1, 2, 1450), (0, 3, 1600)]
    {
        let said = endorsement(block, block, block);
        all.note(PeerId(from), &[said]);
        all.time_agreement(&roster, said.block, at(millis));
    }
    let took = [(1, 400), (2, 500), (2, 1000), (3, 1500)].map(|(block, arrived)| {
        all.others_took(Hash([block; 32]), Hash([block - 1; 32]), at(arrived))
    });
    assert_eq!(took, [Some(ms(500)), Some(ms(550)), Some(ms(450)), None]);
}

#[test]
fn a_node_rests_only_if_it_is_slow_and_others_are_not() {
    for (case, took_ms, endorsed_after_ms, weight, rests) in [
        ("it has slack", 390, Some(100), 1000, false),
        ("it has none, and others have", 450, Some(300), 1000, true),
        ("nobody has", 490, Some(420), 1000, false),
        ("nobody keeps up, and it is far slower", 950, Some(600), 1000, true),
        ("it is only a little slower", 520, Some(450), 1000, false),
        ("nobody is quicker", 700, None, 1000, false),
        ("the next block is small", 700, Some(300), 500, false),
    ] {
        let patience = timed(took_ms, endorsed_after_ms).patience(&Rules::default(), weight);
        assert_eq!(patience, rests.then_some(ms(took_ms.max(500))), "{case}");
    }
}

#[test]
fn a_resting_node_waits_no_longer_than_the_slack_that_k_gives() {
    let patience = |k| timed(5000, Some(600)).patience(&Rules { k, ..Rules::default() }, 1000);
    assert_eq!([1, 2, 3].map(patience), [380, 500, 1000].map(ms).map(Some));
    assert_eq!(timed(800, Some(600)).patience(&Rules::default(), 1000), Some(ms(500)));
}

#[test]
fn rests_grow_with_each_slow_execution_and_a_quick_one_starts_them_afresh() {
    let (rules, mut adoption) = (Rules::default(), Adoption::default());
    let mut rest_after = |took_ms, applying_ms| {
        let timing = Timing {
            weight: 1000,
            took: ms(took_ms),
            is_only_a_bound: false,
            endorsed_after: Some(ms(100)),
        };
        adoption.on_executed(&rules, timing);
        let adopt = || {
            adoption.patience(&rules, 1000)?;
            adoption.on_adopted(Adopted { took: ms(applying_ms), ..outrun(took_ms, 100) });
            Some(())
        };
        std::iter::from_fn(adopt).count()
    };
    let rests = [700, 700, 700, 700, 700, 300, 700, 700].map(|took_ms| rest_after(took_ms, 50));
    assert_eq!(rests, [0, 4, 16, 64, 64, 0, 0, 4]);
    assert_eq!(rest_after(700, 600), 4, "adopting saves little");
}

#[test]
fn write_sets_are_wanted_once_two_blocks_wait_and_are_overdue_when_the_next_vote_needs_one() {
    let mut node = Node::new(3);
    let steps = [(); 3].map(|()| {
        node.commit_next(&[]);
        let wanted = Adoption::default().wanted(&node.chain, ms(80));
        (wanted.len(), Adoption::is_overdue(&node.chain, Height(1)))
    });
    assert_eq!(steps, [(0, false), (2, false), (3, true)]);
}

#[test]
fn only_a_far_slower_node_leaves_its_duty() {
    assert_eq!([600, 700].map(|took_ms| timed(took_ms, Some(450)).is_slow()), [false, true]);
}

/// After one execution of 1,000 transfers.
fn starved(steal_ms: u64, took_ms: u64, endorsed_after_ms: u64) -> Adoption {
    let (took, endorsed_after) = (ms(took_ms), Some(ms(endorsed_after_ms)));
    let timing = Timing { weight: 1000, took, is_only_a_bound: false, endorsed_after };
    let mut adoption = Adoption::default();
    adoption.note_steal(ms(steal_ms));
    adoption.on_executed(&Rules::default(), timing);
    adoption
}

#[test]
fn a_starved_node_is_slow_from_its_first_slow_execution_unless_the_others_are_as_slow() {
    for (case, steal_ms, took_ms, endorsed_after_ms, is_slow) in [
        ("it is starved", 450, 700, 500, true),
        ("it loses little", 350, 700, 500, false),
        ("it has slack all the same", 450, 390, 100, false),
        ("all are as slow", 450, 700, 600, false),
    ] {
        let adoption = starved(steal_ms, took_ms, endorsed_after_ms);
        assert_eq!((adoption.is_slow(), adoption.rest > 0), (is_slow, is_slow), "{case}");
    }
}

#[test]
fn a_starved_node_makes_no_trial_until_it_has_its_cores_or_the_others_are_no_quicker() {
    for (case, steal_ms, endorsed_after_ms, rests) in [
        ("nothing changes", 450, [500, 650, 650], true),
        ("the others are sometimes late", 450, [500, 900, 650], true),
        ("they are mostly late", 450, [500, 900, 900], false),
        ("it has its cores", 100, [500, 500, 500], false),
    ] {
        let mut adoption = starved(450, 700, 500);
        (0..100).for_each(|_| adoption.on_adopted(outrun(700, 500)));
        let has_rested = endorsed_after_ms.iter().cycle().take(60).all(|&after_ms| {
            adoption.note_steal(ms(steal_ms));
            adoption.on_adopted(Adopted { took: ms(50), ..outrun(700, after_ms) });
            adoption.patience(&Rules::default(), 1000).is_some()
        });
        assert_eq!(has_rested, rests, "{case}");
    }
}

#[test]
fn a_small_block_that_is_quickly_executed_does_not_end_a_rest() {
    let (rules, mut adoption) = (Rules::default(), timed(900, Some(300)));
    let small = Timing { weight: 50, took: ms(60), is_only_a_bound: false, endorsed_after: None };
    let is_slow = [(); 5].map(|()| {
        adoption.on_executed(&rules, small);
        adoption.is_slow()
    });
    assert_eq!(is_slow, [true, true, true, true, false]);
}

#[test]
fn the_slower_a_node_is_the_longer_it_rests() {
    let rests = [900, 1000, 2000, 60_000].map(|took_ms| timed(took_ms, Some(300)).rest);
    assert_eq!(rests, [4, 16, 64, 64]);
}

#[test]
fn only_a_committed_block_vouches_for_the_root_that_it_carries() {
    let mut node = Node::new(1);
    let first = node.commit_next(&[]).block.hash();
    node.execute_all();
    let second = node.child(first, 2, &[]);
    node.notarize(&second);

    let mut slow = Node::new(1);
    slow.commit_next(&[]);
    slow.notarize(&second);
    assert_eq!(slow.chain.committed_root(first), None);
    slow.finalize(&second);
    let root = node.chain.executed().map(|state| state.summary().root());
    assert_eq!(slow.chain.committed_root(first), root);
}

#[test]
fn a_supplier_that_failed_is_asked_after_all_others_and_one_that_served_is_asked_first() {
    let all = [1, 2, 3].map(PeerId);
    let mut suppliers = Suppliers::new(all);
    assert_eq!(suppliers.take(&all), Some(PeerId(1)));
    assert_eq!(suppliers.take(&[PeerId(1), PeerId(3)]), Some(PeerId(3)));
    suppliers.prefer(PeerId(3));
    assert_eq!([(); 3].map(|()| suppliers.take(&all).unwrap().0), [3, 2, 1]);
    assert_eq!(suppliers.take(&[PeerId(3), PeerId(4)]), Some(PeerId(4)));
}
