//! The lines of a transfer that has terms: one for each account that it concerns.

use std::collections::BTreeSet;

use tollway_protocol::{
    AccountId, Amount, Receipt, Terms, Transfer,
    api::{Movement, Posting, PostingKind},
};

pub fn movements(
    transfer: &Transfer,
    receipt: &Receipt,
) -> impl Iterator<Item = (AccountId, Movement)> {
    let Terms { reference, action, .. } = transfer.to.terms();
    let (signer, payer) = (transfer.signer(), transfer.payer());
    let payments = Posting::all_of(transfer, receipt).filter(|it| it.kind == PostingKind::Payment);
    let credits = Vec::from_iter(payments.map(|posting| (posting.to, posting.amount)));
    let accounts = BTreeSet::from_iter(transfer.concerned().chain(receipt.opened));
    accounts.into_iter().map(move |account| {
        let counterparty = match credits[..] {
            [] => transfer.concerned().find(|&named| named != account),
            _ if account != payer => Some(payer),
            [(payee, _)] => Some(payee),
            _ => None,
        };
        let total = |counts: &dyn Fn(AccountId) -> bool| {
            let counted = credits.iter().filter(|&&(payee, _)| counts(payee));
            Amount(counted.map(|(_, amount)| amount.0).sum())
        };
        let movement = Movement::Terms {
            action: action.kind(),
            from: transfer.from,
            id: transfer.id,
            reference,
            counterparty,
            paid: total(&|_| account == payer),
            received: total(&|payee| payee == account),
            fee: if account == signer { receipt.fee } else { Amount::ZERO },
        };
        (account, movement)
    })
}
