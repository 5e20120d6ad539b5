//! What it takes to stop a transfer as a duplicate.

use tollway_client::{Answer, AnswerChecker};
use tollway_protocol::{
    Absence, AccountId, Amount, Question, SignedTransfer, Timestamp, Transfer, TransferId,
    stream::Event,
};

use crate::chain::Chain;

#[test]
fn only_a_proved_transfer_that_could_have_held_the_id_makes_a_duplicate() {
    let mut chain = Chain::new(4);
    let paid = chain.payment(AccountId(1), Timestamp(1000));
    chain.commit(Timestamp(0), vec![(vec![paid], vec![])]);
    let position = chain.position(&paid).unwrap();
    let check = |ours: Transfer, holder: Transfer| {
        let [ours, holder] = [ours, holder].map(|transfer| SignedTransfer { transfer, ..paid });
        let inclusion = chain.certificate(position).inclusion.into();
        let event = Event::Duplicate { row: 0, holder: holder.into(), inclusion };
        AnswerChecker::new(chain.spec.clone(), vec![ours]).check(event)
    };
    let (first, lifetime_ms) = (paid.transfer, chain.spec.genesis().rules.lifetime_max_ms);
    let later = |ms: u64| Transfer { expires_at: Timestamp(1000 + ms), ..first };

    for ours in [later(1), later(lifetime_ms), Transfer { amount: Amount(11), ..first }] {
        let Ok(Answer::Duplicate { holder, .. }) = check(ours, first) else { panic!("{ours:?}") };
        assert_eq!((holder.signed, holder.position), (paid, position));
    }
    let lies = [
        (first, first),
        (later(lifetime_ms + 1), first),
        (Transfer { id: TransferId::random(), ..first }, first),
        (Transfer { from: AccountId(2), ..first }, first),
        (later(1), later(2)),
    ];
    for (ours, holder) in lies {
        assert!(check(ours, holder).unwrap_err().is_lie(), "{ours:?} against {holder:?}");
    }
}

/// If the later use were a cancel, the caller would take a paid transfer for an unpaid one.
#[test]
fn a_use_of_the_id_after_a_transfer_has_expired_makes_no_duplicate_of_it() {
    let mut chain = Chain::new(4);
    let paid = chain.payment(AccountId(1), Timestamp(1000));
    chain.commit(Timestamp(0), vec![(vec![paid], vec![])]);
    let expires_at = Timestamp(1001 + chain.spec.genesis().rules.lifetime_max_ms);
    let reuse = SignedTransfer { transfer: Transfer { expires_at, ..paid.transfer }, ..paid };
    chain.commit(Timestamp(1001), vec![(vec![reuse], vec![])]);
    let inclusion = chain.certificate(chain.position(&reuse).unwrap()).inclusion;
    let check = |ours| {
        let (holder, inclusion) = (reuse.into(), inclusion.clone().into());
        AnswerChecker::new(chain.spec.clone(), vec![ours]).check(Event::Duplicate {
            row: 0,
            holder,
            inclusion,
        })
    };
    let still_live = Transfer { expires_at: Timestamp(1001), ..paid.transfer };
    assert!(check(SignedTransfer { transfer: still_live, ..paid }).is_ok());
    assert!(check(paid).is_err_and(|error| error.is_lie()));
}

#[test]
fn a_holder_from_after_the_expiry_counts_only_if_it_is_a_rival_and_a_vacancy_was_asked_for() {
    let mut chain = Chain::new(4);
    let lifetime_ms = chain.spec.genesis().rules.lifetime_max_ms;
    let holder = chain.payment(AccountId(1), Timestamp(1000 + lifetime_ms));
    chain.commit(Timestamp(2000), vec![(vec![holder], vec![])]);
    let inclusion = chain.certificate(chain.position(&holder).unwrap()).inclusion;
    let counts = |question, expiry| {
        let transfer = Transfer { expires_at: Timestamp(expiry), ..holder.transfer };
        let rows = vec![SignedTransfer { transfer, ..holder }];
        let event =
            Event::Duplicate { row: 0, holder: holder.into(), inclusion: inclusion.clone().into() };
        AnswerChecker::new(chain.spec.clone(), rows).asking(question).check(event).is_ok()
    };
    assert!(counts(Question::Vacancy, 1000));
    assert!(!counts(Question::Vacancy, 999));
    assert!(!counts(Question::Absence, 1000));
}

#[test]
fn an_absence_cannot_be_passed_on_as_a_vacancy() {
    let chain = Chain::new(4);
    let rows = [chain.payment(AccountId(1), Timestamp(1000))];
    let counts = |signed_for| {
        let absence = Some(Absence::sign_for(signed_for, &chain.spec, 0, chain.identity(0), &rows));
        let checker = AnswerChecker::new(chain.spec.clone(), rows.into());
        checker.asking(Question::Vacancy).check(Event::Expired { rows: vec![0], absence }).is_ok()
    };
    assert_eq!([Question::Absence, Question::Vacancy].map(counts), [false, true]);
}
