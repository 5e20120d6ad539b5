//! A transfer: what a sender signs.

use std::{io, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Action, Amount, ChainSpec, Code, Legs, PublicKey, Rules, SecretKey, Signature,
    Terms, Timestamp, Version, encode,
    hash::hex_bytes,
    keys::system_random,
    limits::{TRANSFER_BYTES_MAX, TRANSFER_BYTES_MIN},
    verifier,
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

/// Who receives a transfer's amount, or what else the transfer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
// The tag comes first, so that a plain transfer is read without touching the room for terms.
#[repr(u8)]
pub enum Payee {
    Account(AccountId),
    /// An account that this transfer opens for the key's owner. The sender is its sponsor.
    New(PublicKey),
    /// Any other kind. Make it from an [`Action`], which picks the right form.
    Terms(Terms),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
// In this order, all of a plain payment is in the first 56 bytes.
#[repr(C)]
pub struct Transfer {
    pub from: AccountId,
    pub id: TransferId,
    pub amount: Amount,
    pub fee_limit: Amount,
    /// The latest block time at which the transfer may be ordered.
    pub expires_at: Timestamp,
    pub to: Payee,
}

impl BorshSerialize for Transfer {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { from, to, amount, fee_limit, id, expires_at } = self;
        (from, to, amount, fee_limit, id, expires_at).serialize(writer)
    }
}

impl BorshDeserialize for Transfer {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            from: AccountId::deserialize_reader(reader)?,
            to: Payee::deserialize_reader(reader)?,
            amount: Amount::deserialize_reader(reader)?,
            fee_limit: Amount::deserialize_reader(reader)?,
            id: TransferId::deserialize_reader(reader)?,
            expires_at: Timestamp::deserialize_reader(reader)?,
        })
    }
}

/// Money that a transfer moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    pub from: AccountId,
    /// `None` for the account that the transfer opens.
    pub to: Option<AccountId>,
    pub amount: Amount,
}

/// An account that has signed, and the key that it names: see [`Terms::key`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signatory<'a> {
    pub account: AccountId,
    pub key: Option<&'a PublicKey>,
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

    /// Whether they differ only in the fee limit, and in naming the key. The ledger takes at most one.
    pub fn is_version_of(&self, other: &Self) -> bool {
        let bare = |it: &Self| Self { to: it.to.with_key(None), fee_limit: Amount::ZERO, ..*it };
        bare(self) == bare(other)
    }

    /// Whether this and a transfer with its sender and id, which expires at `expiry`, are never both ordered.
    pub fn rivals(&self, expiry: Timestamp, longest_lifetime: Duration) -> bool {
        self.overlaps(expiry, longest_lifetime) && expiry <= self.expires_at.plus(longest_lifetime)
    }

    /// `None` for a plain payment or opening.
    #[inline]
    pub fn action(&self) -> Option<&Action> {
        match &self.to {
            Payee::Terms(terms) => Some(&terms.action),
            Payee::Account(_) | Payee::New(_) => None,
        }
    }

    /// The account that signs it and pays its fee. Only in a decline is that not `from`, whose id it takes.
    #[inline]
    pub fn signer(&self) -> AccountId {
        match self.action() {
            Some(Action::Decline { by, .. }) => *by,
            _ => self.from,
        }
    }

    #[inline]
    pub fn signatory(&self) -> Signatory<'_> {
        let key = match &self.to {
            Payee::Terms(terms) => terms.key.as_ref(),
            Payee::Account(_) | Payee::New(_) => None,
        };
        Signatory { account: self.signer(), key }
    }

    /// Who signed the tap that it presents, or the transfer that it declines.
    #[inline]
    pub fn cosignatory(&self) -> Option<Signatory<'_>> {
        let (account, key) = match self.action()? {
            Action::Tap { card, card_key, .. } => (*card, card_key),
            Action::Decline { sender_key, .. } => (self.from, sender_key),
            _ => return None,
        };
        Some(Signatory { account, key: key.as_ref() })
    }

    /// The account that it draws from, if it is a draw.
    #[inline]
    pub fn drawn_from(&self) -> Option<AccountId> {
        match self.action()? {
            Action::Draw { payer, .. } => Some(*payer),
            _ => None,
        }
    }

    /// The account beside its signer that has agreed to it, by a signature or a mandate, and can still make it fail.
    #[inline]
    pub fn consenter(&self) -> Option<AccountId> {
        self.cosignatory().map(|signatory| signatory.account).or(self.drawn_from())
    }

    /// The highest account among those whose signatures it bears.
    #[inline]
    pub fn last_signer(&self) -> AccountId {
        self.cosignatory().map_or(self.signer(), |other| other.account.max(self.signer()))
    }

    /// The account that it acts on, beside its signer: the payer of a hold, a tap or a draw, the sender of
    /// what it declines, or the one that it controls.
    #[inline]
    pub fn subject(&self) -> Option<AccountId> {
        match self.action()? {
            Action::Capture { .. }
            | Action::Tap { .. }
            | Action::Decline { .. }
            | Action::Draw { .. } => Some(self.payer()),
            other => other.controlled(),
        }
    }

    /// The accounts whose statements show it, but for one that it opens. Some may come twice.
    pub fn concerned(&self) -> impl Iterator<Item = AccountId> {
        let future_payee = match self.action() {
            Some(Action::Hold { to, .. }) => Some(*to),
            // Not in an opening, whose proof would show the payee the new account's balance.
            Some(Action::Mandate { mandate, .. }) => Some(mandate.to),
            _ => None,
        };
        let payees = self.payments().filter_map(|posting| posting.to);
        payees.chain([self.signer()]).chain(self.subject()).chain(future_payee)
    }

    /// The highest account that it names.
    #[inline]
    pub fn last_account(&self) -> AccountId {
        let last_leg = |legs: &Legs| legs.iter().map(|leg| leg.to).max().unwrap_or_default();
        self.from.max(match &self.to {
            Payee::Account(to) => *to,
            Payee::New(_) => self.from,
            Payee::Terms(terms) => match &terms.action {
                Action::Open { controller, .. } => controller.unwrap_or_default(),
                Action::Split { legs } => last_leg(legs),
                Action::Capture { payer, legs, .. } | Action::Draw { payer, legs, .. } => {
                    last_leg(legs).max(*payer)
                }
                Action::Mandate { account, mandate } => mandate.to.max(*account),
                Action::OpenWithMandate { controller, mandate, .. } => {
                    mandate.to.max(controller.unwrap_or_default())
                }
                Action::SetController { account, controller } => *account.max(controller),
                Action::Cancel => self.from,
                Action::Pay { to: account }
                | Action::Hold { to: account, .. }
                | Action::Freeze { account }
                | Action::Unfreeze { account }
                | Action::ReplaceKey { account, .. }
                | Action::Decline { by: account, .. }
                | Action::Tap { card: account, .. } => *account,
            },
        })
    }

    #[inline]
    pub fn opens_account(&self) -> bool {
        self.to.opened_key().is_some()
    }

    /// The account that its amount comes from.
    #[inline]
    pub fn payer(&self) -> AccountId {
        match self.action() {
            Some(
                Action::Capture { payer, .. }
                | Action::Tap { card: payer, .. }
                | Action::Draw { payer, .. },
            ) => *payer,
            _ => self.from,
        }
    }

    /// Every change that it makes to balances, but for the fee. No state is needed to tell.
    #[inline]
    pub fn payments(&self) -> impl Iterator<Item = Posting> {
        let (from, amount) = (self.payer(), self.amount);
        let whole = |to| (Some(Posting { from, to, amount }), &Legs::NONE);
        let (whole, legs) = match &self.to {
            Payee::Account(to) => whole(Some(*to)),
            Payee::New(_) => whole(None),
            Payee::Terms(terms) => match &terms.action {
                Action::Pay { to } => whole(Some(*to)),
                Action::Open { .. } | Action::OpenWithMandate { .. } => whole(None),
                Action::Tap { .. } => whole(Some(self.from)),
                Action::Capture { legs, .. } | Action::Draw { legs, lasts_ms: 0, .. }
                    if legs.is_empty() && amount > Amount::ZERO =>
                {
                    whole(Some(self.from))
                }
                Action::Split { legs }
                | Action::Capture { legs, .. }
                | Action::Draw { legs, .. } => (None, legs),
                _ => (None, &Legs::NONE),
            },
        };
        let legs =
            legs.iter().map(move |leg| Posting { from, to: Some(leg.to), amount: leg.amount });
        whole.into_iter().chain(legs)
    }

    /// What it pays or holds of its signer's money, the fee aside.
    #[inline]
    pub fn signers_amount(&self) -> Amount {
        if self.payer() == self.signer() { self.amount } else { Amount::ZERO }
    }

    /// What it counts for in a lane, a budget and the burn. A plain transfer is the unit.
    ///
    /// Lanes bound a batch's bytes by its weight, so there is a unit for each [`TRANSFER_BYTES_MAX`].
    #[inline]
    pub fn weight(&self) -> u32 {
        let Payee::Terms(_) = self.to else { return 1 };
        let bytes = borsh::object_length(self).expect("counting cannot fail");
        (bytes + size_of::<Signature>()).div_ceil(TRANSFER_BYTES_MAX) as u32
    }

    /// The fee that execution charges.
    pub fn fee(&self, rules: &Rules) -> Amount {
        if self.is_free() { Amount::ZERO } else { rules.fees().of(&self.to) }
    }

    /// Whether it is an account's own revocation that offers no fee. From version 7 that is admitted if it ends a
    /// mandate, so the grant's fee has paid for it.
    #[inline]
    pub fn is_free(&self) -> bool {
        self.fee_limit == Amount::ZERO && self.is_own_revocation()
    }

    #[inline]
    pub fn is_own_revocation(&self) -> bool {
        matches!(
            self.action(),
            Some(Action::Mandate { account, mandate }) if *account == self.from && mandate.is_revocation()
        )
    }

    /// Its [free](Self::is_free) version, if it has one on this network, for a signer that cannot pay the fee.
    pub fn without_fee(&self, spec: &ChainSpec) -> Option<Self> {
        let may_be_free = spec.newest_epoch().rules().version >= Version::IN_ORDER;
        (may_be_free && self.is_own_revocation())
            .then_some(Self { fee_limit: Amount::ZERO, ..*self })
    }

    /// The most that the transfer can take from its signer, or why no block may ever hold it.
    pub fn worst_case_debit(&self, rules: &Rules) -> Result<Amount, Code> {
        match self.new_key() {
            Some(key) if key.is_weak() => Err(Code::WeakKey),
            _ => self.debit_if_key_is_sound(rules),
        }
    }

    /// The key that it gives to an account, new or old.
    #[inline]
    pub fn new_key(&self) -> Option<&PublicKey> {
        match self.action() {
            Some(Action::ReplaceKey { owner, .. }) => Some(owner),
            _ => self.to.opened_key(),
        }
    }

    /// The same without checking a new key, which takes as long as a signature does.
    pub fn debit_if_key_is_sound(&self, rules: &Rules) -> Result<Amount, Code> {
        match self.to {
            Payee::Account(to) if to == self.from => return Err(Code::SelfTransfer),
            Payee::Account(_) if self.amount == Amount::ZERO => return Err(Code::ZeroAmount),
            Payee::Terms(ref terms) => terms.check(self.from, self.amount)?,
            _ => {}
        }
        if self.fee_limit < rules.least_fee_limits().of(&self.to) && !self.is_free() {
            return Err(Code::FeeLimitTooLow);
        }
        self.signers_amount().checked_add(self.fee_limit).ok_or(Code::Overflow)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedTransfer {
    pub transfer: Transfer,
    pub signature: Signature,
}

impl SignedTransfer {
    /// Takes one off the front of `bytes`, and adds it to `list`.
    ///
    /// Most are plain payments. Those are written straight into the list, and their room for terms is
    /// left untouched, where a value that is returned would be copied whole several times.
    #[inline]
    pub(crate) fn take_into(bytes: &mut &[u8], list: &mut Vec<Self>) -> io::Result<()> {
        match bytes.first_chunk::<TRANSFER_BYTES_MIN>() {
            // The payee's tag follows the sender.
            Some(plain @ [_, _, _, _, 0, ..]) => {
                let (from, _tag, to, amount, fee_limit, id, expires_at, signature): (
                    _,
                    u8,
                    _,
                    _,
                    _,
                    _,
                    _,
                    _,
                ) = BorshDeserialize::deserialize(&mut plain.as_slice())?;
                list.extend(std::iter::once_with(|| {
                    let to = Payee::Account(to);
                    let transfer = Transfer { from, to, amount, fee_limit, id, expires_at };
                    Self { transfer, signature }
                }));
                *bytes = &bytes[TRANSFER_BYTES_MIN..];
            }
            _ => list.push(Self::deserialize(bytes)?),
        }
        Ok(())
    }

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
        verifier::verify_all(spec.transfer_namespace(), claims)
    }
}

/// A transfer's encoding. One is made for every signature checked, so most are kept off the heap.
enum EncodedTransfer {
    Short { bytes: [u8; Self::SHORT_MAX], length: u8 },
    Long(Vec<u8>),
}

impl EncodedTransfer {
    const SHORT_MAX: usize = TRANSFER_BYTES_MAX - size_of::<Signature>();

    fn of(transfer: &Transfer) -> Self {
        let mut bytes = [0; Self::SHORT_MAX];
        let mut rest = bytes.as_mut_slice();
        if transfer.serialize(&mut rest).is_err() {
            return Self::Long(encode(transfer));
        }
        let length = (Self::SHORT_MAX - rest.len()) as u8;
        Self::Short { bytes, length }
    }
}

impl AsRef<[u8]> for EncodedTransfer {
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Short { bytes, length } => &bytes[..usize::from(*length)],
            Self::Long(bytes) => bytes,
        }
    }
}
