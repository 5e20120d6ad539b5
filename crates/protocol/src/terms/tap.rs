//! An offline tap: a card's signed promise to pay, which its payee presents within days.
//!
//! The payee presents it in a transfer of its own, which has an id and a short life like any other. So
//! gateways, absences and searches of history need no rule for a transfer that lives for a week.

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use super::{Action, Reference, Terms};
use crate::{
    AccountId, Amount, ChainSpec, Payee, PublicKey, SecretKey, Signable, Signature, Timestamp,
    Transfer, chain_spec, encode, verifier,
};

const PURPOSE: &str = "tap";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Tap {
    pub card: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    /// The card counts its taps. The ledger pays each number at most once, in any order.
    pub counter: u64,
    /// The latest block time at which it can be paid.
    pub valid_until: Timestamp,
    /// As in [`Terms`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<PublicKey>,
    #[serde(default, skip_serializing_if = "Reference::is_empty")]
    pub reference: Reference,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedTap {
    #[serde(flatten)]
    pub tap: Tap,
    pub signature: Signature,
}

impl Signable for Tap {
    fn namespace(spec: &ChainSpec) -> Vec<u8> {
        spec.namespace(PURPOSE)
    }
}

impl Tap {
    pub fn sign(self, spec: &ChainSpec, key: &SecretKey) -> SignedTap {
        SignedTap { tap: self, signature: key.sign(&spec.namespace(PURPOSE), &encode(&self)) }
    }
}

impl SignedTap {
    /// The tap that a transfer presents.
    pub fn of(transfer: &Transfer) -> Option<Self> {
        let Payee::Terms(Terms { reference, action, .. }) = &transfer.to else { return None };
        let Action::Tap { card, counter, valid_until, card_key: key, card_signature } = *action
        else {
            return None;
        };
        let (to, amount, reference) = (transfer.from, transfer.amount, *reference);
        let tap = Tap { card, to, amount, counter, valid_until, key, reference };
        Some(Self { tap, signature: card_signature })
    }

    /// For a transfer of the tap's amount, from the tap's payee.
    pub fn present(&self) -> Payee {
        let Tap { card, counter, valid_until, key: card_key, reference, .. } = self.tap;
        let card_signature = self.signature;
        Payee::from(Action::Tap { card, counter, valid_until, card_key, card_signature })
            .with_reference(reference)
    }

    /// Whether each tap is signed by the key beside it, and names no other. A reader can ask this with no network.
    ///
    /// A tap may be signed for the [predecessor](crate::Genesis::predecessor), whose counters keep it from being paid twice.
    pub fn are_signed_by(
        spec: &ChainSpec,
        claims: impl IntoIterator<Item = (Self, PublicKey)>,
    ) -> bool {
        let mut names_another = false;
        let claim = |(signed, key): (Self, _)| {
            names_another |= signed.tap.key.is_some_and(|named| named != key);
            (key, encode(&signed.tap), signed.signature)
        };
        let claims = Vec::from_iter(claims.into_iter().map(claim));
        let are_for = |network, claims: &[(PublicKey, Vec<u8>, Signature)]| {
            let claims = claims.iter().map(|(key, tap, signature)| (*key, tap, *signature));
            verifier::verify_all(&chain_spec::namespace(network, PURPOSE), claims)
        };
        let is_each_for_either =
            |earlier| claims.chunks(1).all(|one| are_for(spec.id(), one) || are_for(earlier, one));
        !names_another
            && (are_for(spec.id(), &claims)
                || spec.genesis().predecessor().is_some_and(is_each_for_either))
    }
}
