//! What a private gateway's verdicts tell of a sender.

use super::*;

impl Network {
    /// The row's refusal, and whether it got as far as the check of signatures.
    fn verdict(&mut self, privacy: Privacy, signed: SignedTransfer) -> (Option<Code>, bool) {
        let (load, mut submission) = (self.load(0), Submission::new(TILL, TILL, 0, &[signed]));
        submission.privacy = privacy;
        let (decided, is_checked) = match self.gateways[0].submit(submission, &load, self.now) {
            Some(decided) => (decided, false),
            None => {
                let checked = self.check();
                (self.accept(checked).remove(0), true)
            }
        };
        (decided.verdict.refused.first().map(|&(_, code)| code), is_checked)
    }
}

fn forge(signed: SignedTransfer) -> SignedTransfer {
    SignedTransfer { signature: Signature([7; 64]), ..signed }
}

#[test]
fn a_forgery_learns_nothing_of_its_sender_and_the_signed_transfer_gets_the_true_reason() {
    let mut network = Network::new(1);
    network.run_elsewhere(&[network.payment(PAYER, 1, 10)]);
    assert_eq!(network.pay(2, 50), None);
    for (id, debit, reason) in [
        (1, 5, Code::Duplicate),
        (2, 5, Code::IdPending),
        (3, 101, Code::InsufficientReserve),
        // It would fit but for the one that is pending.
        (3, 41, Code::InsufficientReserve),
    ] {
        let signed = network.payment(PAYER, id, debit);
        assert_eq!(network.verdict(Privacy::Public, forge(signed)).0, Some(reason));
        let forged = network.verdict(Privacy::Private, forge(signed));
        assert_eq!(forged, (Some(Code::BadSignature), true), "{reason:?}");
        assert_eq!(network.verdict(Privacy::Private, signed).0, Some(reason));
    }
    let fitting = network.payment(PAYER, 3, 40);
    assert_eq!(network.verdict(Privacy::Private, forge(fitting)), (Some(Code::BadSignature), true));
    assert_eq!(network.verdict(Privacy::Private, fitting).0, None);
}

#[test]
fn a_forgery_learns_no_balance_while_a_lost_block_may_have_its_id() {
    let mut network = Network::new(1);
    network.node.live_ids().lose_until(network.now);
    for (debit, reason) in [(100, Code::NotReady), (101, Code::InsufficientReserve)] {
        let signed = network.payment(PAYER, 1, debit);
        assert_eq!(network.verdict(Privacy::Private, signed).0, Some(reason));
        assert_eq!(network.verdict(Privacy::Private, forge(signed)).0, Some(Code::BadSignature));
    }
}

#[test]
fn a_forgery_does_not_learn_that_its_sender_is_throttled() {
    let mut network = Network::new(1);
    let waste = &mut network.gateways[0].backlog.waste;
    waste.charge(TILL.source(), Some(Signers::alone(AccountId(PAYER))));
    waste.settle(START);
    assert_eq!([network.pay(1, 10), network.pay(2, 10)], [None, Some(Code::SenderThrottled)]);
    let forged = forge(network.payment(PAYER, 2, 10));
    assert_eq!(network.verdict(Privacy::Private, forged).0, Some(Code::BadSignature));
}

/// Rows that skip the queue of checks leave room in it, which their submitter can see.
#[test]
fn a_forgery_takes_the_same_way_whether_or_not_its_sender_has_a_payment_pending() {
    let mut network = Network::new(1);
    let expired = Transfer { expires_at: Timestamp(1), ..network.payment(PAYER, 1, 10).transfer };
    let forged = forge(network.node.sign(expired));
    let while_idle = network.verdict(Privacy::Private, forged);
    assert_eq!(network.pay(2, 10), None);
    assert_eq!(network.verdict(Privacy::Private, forged), while_idle);
}

/// It could otherwise be sent again and again to watch the balance, with no risk of being paid.
#[test]
fn a_signed_transfer_that_is_too_near_its_expiry_does_not_tell_whether_it_would_fit() {
    let mut network = Network::new(1);
    for debit in [100, 101] {
        let late = network.expiring(network.payment(PAYER, 1, debit), 1);
        assert_eq!(network.verdict(Privacy::Private, late).0, Some(Code::ExpiryTooNear));
    }
}

#[test]
fn a_signature_that_is_checked_only_to_refuse_its_transfer_is_waste() {
    for (privacy, is_in_debt) in [(Privacy::Public, false), (Privacy::Private, true)] {
        let mut network = Network::new(1);
        network.verdict(privacy, network.payment(PAYER, 1, 101));
        assert_eq!(network.blame(), (is_in_debt, false));
    }
}

#[test]
fn ordered_bytes_are_a_duplicate_however_near_their_expiry_and_a_forgery_does_not_learn_it() {
    let mut network = Network::new(1);
    let [paid, unsent] = [1, 2].map(|id| network.payment(PAYER, id, 10));
    network.run_elsewhere(&[paid]);
    network.now = paid.transfer.expires_at;
    assert_eq!(network.verdict(Privacy::Private, unsent).0, Some(Code::ExpiryTooNear));
    assert_eq!(network.blame(), (true, false), "its signature was checked for no fee");
    assert_eq!(network.verdict(Privacy::Private, paid).0, Some(Code::Duplicate));
    for signed in [paid, unsent] {
        assert_eq!(network.verdict(Privacy::Private, forge(signed)).0, Some(Code::BadSignature));
    }
}
