//! A transfer: what a sender signs.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Amount, ChainSpec, Code, Effect, PublicKey, Rules, SecretKey, Signature, Timestamp,
    Verifier, encode, hash::hex_bytes, keys::system_random,
};

hex_bytes! {
    /// Chosen by the sender. Two ordered transfers with one `(from, id)` expire over a longest lifetime apart.
    TransferId[16]
}

impl TransferId {
    pub fn random() -> Self {
        Self(system_random())
    }
}

/// Who receives a transfer's amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Payee {
    Account(AccountId),
    /// An account that this transfer opens for the key's owner. The sender is its sponsor.
    New(PublicKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub from: AccountId,
    pub to: Payee,
    pub amount: Amount,
    pub fee_limit: Amount,
    pub id: TransferId,
    /// The latest block time at which the transfer may be ordered.
    pub expires_at: Timestamp,
}

impl Transfer {
    pub fn sign(self, spec: &ChainSpec, key: &SecretKey) -> SignedTransfer {
        let signature = key.sign(spec.transfer_namespace(), &encode(&self));
        SignedTransfer { transfer: self, signature }
    }

    /// Whether an ordered transfer with this sender and id, which expires at `expiry`, keeps this one out
    /// of the ledger. That does not depend on the time, so a duplicate is one for good.
    #[inline]
    pub fn overlaps(&self, expiry: Timestamp, longest_lifetime: Duration) -> bool {
        expiry >= self.expires_at.minus(longest_lifetime)
    }

    /// The account whose key signs it, and in whose name its id is taken.
    #[inline]
    pub fn signer(&self) -> AccountId {
        self.from
    }

    #[inline]
    pub fn effects(&self) -> [Effect<'_>; 2] {
        let Self { amount, fee_limit, .. } = *self;
        let credit = match &self.to {
            Payee::Account(account) => Effect::Credit { account: *account, amount },
            Payee::New(key) => Effect::Open { key, amount },
        };
        [Effect::Debit { amount, fee_limit }, credit]
    }

    /// What it counts for in a lane, a budget and the burn. A plain transfer is the unit.
    ///
    /// Lanes bound a batch's bytes by its weight, so no transaction may be longer than
    /// [`TRANSFER_BYTES_MAX`](crate::limits::TRANSFER_BYTES_MAX) for each unit.
    #[inline]
    pub fn weight(&self) -> u32 {
        1
    }

    /// The fee that execution charges.
    pub fn fee(&self, rules: &Rules) -> Amount {
        rules.fees().of(&self.to)
    }

    /// The most that the transfer can take from its sender, or why no block may ever hold it.
    pub fn worst_case_debit(&self, rules: &Rules) -> Result<Amount, Code> {
        match self.to {
            Payee::New(key) if key.is_weak() => Err(Code::WeakKey),
            _ => self.debit_if_key_is_sound(rules),
        }
    }

    /// The same without checking a new account's key, which takes as long as a signature does.
    pub fn debit_if_key_is_sound(&self, rules: &Rules) -> Result<Amount, Code> {
        match self.to {
            Payee::Account(to) if to == self.from => return Err(Code::SelfTransfer),
            Payee::Account(_) if self.amount == Amount::ZERO => return Err(Code::ZeroAmount),
            _ => {}
        }
        if self.fee_limit < rules.least_fee_limits().of(&self.to) {
            return Err(Code::FeeLimitTooLow);
        }
        self.amount.checked_add(self.fee_limit).ok_or(Code::Overflow)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedTransfer {
    pub transfer: Transfer,
    pub signature: Signature,
}

impl SignedTransfer {
    pub fn is_signed_by(&self, spec: &ChainSpec, key: &PublicKey) -> bool {
        key.verify(spec.transfer_namespace(), &encode(&self.transfer), &self.signature)
    }

    /// Whether each transfer is signed by the key beside it.
    pub fn are_signed_by<'a>(
        spec: &ChainSpec,
        claims: impl IntoIterator<Item = (&'a SignedTransfer, PublicKey)>,
    ) -> bool {
        // Most keys are not in the CPU's cache. Copying them all first lets the misses overlap.
        let claims: Vec<_> = claims.into_iter().collect();
        let claims = claims
            .into_iter()
            .map(|(signed, key)| (key, EncodedTransfer::of(&signed.transfer), signed.signature));
        Verifier::fastest().verify_all(spec.transfer_namespace(), claims)
    }
}

/// A transfer's encoding, kept off the heap because one is made for every signature checked.
struct EncodedTransfer {
    bytes: [u8; Self::CAPACITY],
    length: usize,
}

impl EncodedTransfer {
    const CAPACITY: usize = crate::limits::TRANSFER_BYTES_MAX - size_of::<Signature>();

    fn of(transfer: &Transfer) -> Self {
        let mut bytes = [0; Self::CAPACITY];
        let mut rest = bytes.as_mut_slice();
        transfer.serialize(&mut rest).expect("every transfer fits");
        let length = Self::CAPACITY - rest.len();
        Self { bytes, length }
    }
}

impl AsRef<[u8]> for EncodedTransfer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}
