//! The audit can fail: each lie, told alone about a real run, is caught and named.

use tollway_protocol::{Amount, Code, Hash, TransferId};
use tollway_rig::{
    audit::{self, Entry, Ledger, Wrong},
    funding::Funding,
    local::Setup,
    outcomes::{Answer, Outcome, Writer},
    trace::{Kind, Terms},
};

use crate::trial::{Trial, row};

type Lie = fn(&mut Vec<Answer>, &mut Ledger);

const FARE: usize = 0;
const EQUAL_FARE: usize = 1;
const FORGERY: usize = 2;
const REPEAT: usize = 3;

fn fare<'a>(answers: &[Answer], ledger: &'a mut Ledger) -> &'a mut Vec<Entry> {
    let height = answers[FARE].outcome.position().unwrap().height;
    &mut ledger.blocks[height.above(ledger.first) as usize].transfers
}

/// Adds a transfer to the block of the first fare.
fn slip_in(answers: &[Answer], ledger: &mut Ledger, terms: Terms) {
    fare(answers, ledger).push(Entry { id: TransferId([7; 16]), terms });
}

const LIES: &[(Wrong, Lie)] = &[
    (Wrong::Misplaced, |answers, _| {
        let Outcome::Certified { index, .. } = &mut answers[FARE].outcome else { panic!() };
        *index += 1;
    }),
    (Wrong::Misplaced, |answers, ledger| fare(answers, ledger)[0].terms.fee_limit = Amount(9)),
    (Wrong::SharedPosition, |answers, _| {
        answers[EQUAL_FARE] = Answer { row: EQUAL_FARE as u64, ..answers[FARE] };
    }),
    (Wrong::Forgery, |answers, _| {
        answers[FORGERY] = Answer { row: FORGERY as u64, ..answers[FARE] };
    }),
    (Wrong::RefusedYetOrdered, |answers, _| {
        answers[FARE].outcome = Outcome::Refused(Code::Expired)
    }),
    (Wrong::RefusedYetOrdered, |answers, _| {
        answers[REPEAT].outcome = Outcome::Refused(Code::Duplicate)
    }),
    (Wrong::NeverSent, |answers, ledger| slip_in(answers, ledger, Terms::new(2, 1, 5, 1))),
    (Wrong::Duplicate, |answers, ledger| fare(answers, ledger).extend_from_within(..1)),
    (Wrong::Invalid, |answers, ledger| slip_in(answers, ledger, Terms::new(2, 1, 5, 0))),
    // Account 2 could pay this if the fare that it is paid in the same block counted.
    (Wrong::OverReserve, |answers, ledger| slip_in(answers, ledger, Terms::new(2, 1, 1000, 1))),
    (Wrong::Balance, |_, ledger| ledger.balances.swap(1, 2)),
    (Wrong::CarriedRoot, |_, ledger| ledger.blocks.last_mut().unwrap().carried_root = Hash::ZERO),
    (Wrong::Disagreement, |_, ledger| {
        ledger.blocks.iter_mut().for_each(|block| block.hash = Hash::ZERO)
    }),
];

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_catches_each_tampering_with_the_outcomes_or_the_exported_ledger() {
    let kinds = [(0, Kind::Pay), (2000, Kind::Pay), (2000, Kind::Forged), (2000, Kind::Repeat)];
    let rows = kinds.map(|(at_ms, kind)| row(at_ms, kind, Terms::new(1, 2, 100, 1)));
    let Trial { site, answers, .. } =
        Trial::run(&Setup::default(), &Funding::uniform(3, 1000), rows).await;
    site.network.wait_for(0, |status| status.executed_height.0 > 3).await.unwrap();
    site.network.export(0, &site.path("export")).unwrap();
    let exported = Ledger::read_export(&site.path("export")).unwrap();

    let audit = async |lie: Lie| {
        let mut answers = answers.iter().map(|(_, answer)| *answer).collect();
        let mut ledger = exported.clone();
        lie(&mut answers, &mut ledger);
        let mut file = Writer::create(&site.path("run")).unwrap();
        answers.into_iter().try_for_each(|answer| file.write(answer)).unwrap();
        file.finish().unwrap();
        audit::audit(site.network.folder(), &site.path("run"), &ledger).await
    };
    assert!(audit(|_, _| {}).await.unwrap().is_clean());
    for &(wrong, lie) in LIES {
        let verdict = audit(lie).await.unwrap();
        assert!(verdict.findings.kinds().contains(&wrong), "{wrong:?} went unseen: {verdict}");
    }
    assert!(audit(|answers, _| answers.truncate(2)).await.is_err(), "a missing line went unseen");
}
