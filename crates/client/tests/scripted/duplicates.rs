//! What it takes to stop a transfer as a duplicate.

use tollway_client::{Answer, AnswerChecker};
use tollway_protocol::{
    AccountId, Amount, SignedTransfer, Timestamp, Transfer, TransferId, stream::Event,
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
