//! The order in which one sender's debits are paid, and what they may hold up.

use tollway_client::submitter::Kind;
use tollway_protocol::Code;

use crate::by_hand::{ByHand, Sent};

/// Offers a debit every 20 ms for 10 s. From the third second on, each block brings funds for as many
/// debits of 1 as come in that time. Returns the debits in the order in which they were paid.
fn paid(amount: fn(u32) -> u64) -> Vec<u32> {
    let (mut client, mut reserve, mut paid) = (ByHand::new(0), 0, Vec::new());
    for step in 0..1000 {
        if step < 500 {
            client.debit(step, amount(step));
        }
        if client.ms >= 2000 && client.ms.is_multiple_of(500) {
            reserve += 25;
        }
        let mut rows = Vec::new();
        for Sent { id, fares, .. } in client.step() {
            rows.extend((0..).zip(fares).map(|(row, debit)| (debit, id, row)));
        }
        rows.sort_unstable();
        for (debit, id, row) in rows {
            if amount(debit) <= reserve {
                reserve -= amount(debit);
                paid.push(debit);
                client.certify(id, row);
            } else {
                client.refuse(id, row, Code::InsufficientReserve);
            }
        }
    }
    paid
}

#[test]
fn a_sender_with_a_thin_float_pays_its_oldest_debits_first() {
    assert_eq!(paid(|_| 1), Vec::from_iter(0..500));
}

#[test]
fn a_riders_fare_passes_a_flood_of_debits_that_has_filled_the_windows() {
    let mut client = ByHand::new(0);
    (0..5000).for_each(|debit| client.debit(debit, 1));
    client.step();
    client.hand_over(Kind::Submit, [5000], 30_000);
    assert_eq!(Vec::from_iter(client.step().into_iter().map(|sent| sent.fares)), [[5000]]);
}

#[test]
fn debits_that_a_sender_cannot_pay_do_not_hold_up_its_smaller_ones() {
    let mut paid = paid(|debit| if debit < 10 { 1_000_000 } else { 1 });
    paid.sort_unstable();
    assert_eq!(paid, Vec::from_iter(10..500));
}
