//! Each clause of the admission rule, at its edge, and which reason wins when several apply.

use tollway_protocol::{Amount, Code, Code::*, Payee, PublicKey, Timestamp, Transfer};

use crate::chain::{Chain, NOW, id, key, open, pay};

fn expiring(after_now_ms: i64, transfer: Transfer) -> Transfer {
    Transfer { expires_at: Timestamp(NOW.0.strict_add_signed(after_now_ms)), ..transfer }
}

fn limited(fee_limit: u64, transfer: Transfer) -> Transfer {
    Transfer { fee_limit: Amount(fee_limit), ..transfer }
}

fn repeating(transfer: Transfer) -> Transfer {
    Transfer { id: id(7), ..transfer }
}

/// Account 1 has 1,000 available, and has taken id 7. Accounts 0 to 2 exist.
fn check(table: &[(Transfer, Result<u64, Code>)]) {
    let mut chain = Chain::new(3, &[0, 1002, 50]);
    chain.push(&[repeating(pay(1, 2, 1))]);
    for (transfer, expected) in table {
        let verdict = chain.reserve().judge(transfer, NOW, Amount::ZERO);
        assert_eq!(verdict, expected.map(Amount), "{transfer:?}");
        let refused = chain.reserve().admit(NOW, &[transfer]).refused;
        // A block does not spend time on the key of a transfer that it refuses anyway.
        let with_sound_key = Transfer { to: Payee::New(key(0)), ..*transfer };
        let expected = match expected {
            Err(WeakKey) => {
                chain.reserve().judge(&with_sound_key, NOW, Amount::ZERO).err().or(Some(WeakKey))
            }
            _ => expected.err(),
        };
        assert_eq!(refused.first().map(|&(_, code)| code), expected, "{transfer:?}");
    }
}

#[test]
fn each_clause_holds_to_the_unit() {
    check(&[
        (pay(1, 2, 999), Ok(1000)),
        (pay(1, 2, 1000), Err(InsufficientReserve)),
        (limited(999, pay(1, 2, 1)), Ok(1000)),
        (limited(1000, pay(1, 2, 1)), Err(InsufficientReserve)),
        (limited(0, pay(1, 2, 1)), Err(FeeLimitTooLow)),
        (open(1, key(0), 0), Ok(100)),
        (open(1, PublicKey([0; 32]), 0), Err(WeakKey)),
        (limited(99, open(1, key(0), 0)), Err(FeeLimitTooLow)),
        (pay(1, 2, u64::MAX - 1), Err(InsufficientReserve)),
        (pay(1, 2, u64::MAX), Err(Overflow)),
        (expiring(0, pay(1, 2, 1)), Ok(2)),
        (expiring(-1, pay(1, 2, 1)), Err(Expired)),
        (expiring(60_000, pay(1, 2, 1)), Ok(2)),
        (expiring(60_001, pay(1, 2, 1)), Err(ExpiryTooFar)),
        (Transfer { expires_at: Timestamp(u64::MAX), ..pay(1, 2, 1) }, Err(ExpiryTooFar)),
        (pay(3, 2, 1), Err(UnknownAccount)),
        (pay(1, 3, 1), Err(UnknownAccount)),
        (pay(u32::MAX, 2, 1), Err(UnknownAccount)),
        (repeating(pay(1, 2, 1)), Err(Duplicate)),
        (repeating(expiring(5000, pay(1, 0, 9))), Err(Duplicate)),
        (repeating(pay(2, 1, 1)), Ok(2)),
    ]);
}

/// Each row has every fault of those below it that it can.
#[test]
fn the_first_reason_in_a_fixed_order_is_given() {
    let late = |transfer| expiring(-1, repeating(transfer));
    let weak = Transfer { to: Payee::New(PublicKey([0; 32])), ..pay(1, 9, u64::MAX) };
    check(&[
        (late(limited(0, pay(1, 1, 0))), Err(SelfTransfer)),
        (late(limited(0, pay(1, 9, 0))), Err(ZeroAmount)),
        (late(weak), Err(WeakKey)),
        (late(limited(99, open(1, key(0), u64::MAX))), Err(FeeLimitTooLow)),
        (late(pay(1, 9, u64::MAX)), Err(Overflow)),
        (late(pay(1, 9, 5000)), Err(Expired)),
        (expiring(60_001, repeating(pay(1, 9, 5000))), Err(ExpiryTooFar)),
        (repeating(pay(1, 9, 5000)), Err(UnknownAccount)),
        (repeating(pay(1, 2, 5000)), Err(Duplicate)),
        (pay(1, 2, 5000), Err(InsufficientReserve)),
    ]);
}

#[test]
fn a_repeat_within_a_block_is_a_duplicate_even_if_it_could_not_be_paid() {
    let transfer = pay(1, 2, 99);
    let offered = [transfer, transfer, expiring(9000, transfer)];
    assert_eq!(Chain::new(3, &[0, 100, 0]).propose(&offered), [(1, Duplicate), (2, Duplicate)]);
}

#[test]
fn a_refused_transfer_takes_neither_its_id_nor_any_reserve() {
    let offered = [repeating(pay(1, 2, 100)), repeating(pay(1, 2, 99))];
    assert_eq!(Chain::new(3, &[0, 100, 0]).propose(&offered), [(0, InsufficientReserve)]);
}

#[test]
fn an_id_is_free_only_for_a_transfer_that_expires_over_a_longest_lifetime_later() {
    let mut chain = Chain::new(1, &[0, 100, 0]);
    let last = 500 + chain.rules.lifetime_max_ms;
    chain.push(&[repeating(expiring(500, pay(1, 2, 1)))]);
    let again = [last, last + 1].map(|ms| repeating(expiring(ms as i64, pay(1, 2, 1))));
    for ms in [500, 501] {
        assert_eq!(chain.propose_at(Timestamp(NOW.0 + ms), &again[..1]), [(0, Duplicate)]);
    }
    assert_eq!(chain.propose_at(Timestamp(NOW.0 + last), &again), [(0, Duplicate)]);
}

#[test]
fn what_was_spent_earlier_counts_and_never_wraps() {
    let reserve = Chain::new(3, &[0, u64::MAX, 0]).reserve();
    let judge = |spent| reserve.judge(&pay(1, 2, 9), NOW, Amount(spent));
    assert_eq!(judge(u64::MAX - 10), Ok(Amount(10)));
    assert_eq!(judge(u64::MAX - 9), Err(InsufficientReserve));
    assert_eq!(judge(u64::MAX), Err(InsufficientReserve));
}
