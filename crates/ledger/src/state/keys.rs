//! Accounts' keys, and the check that a key is still the committed one.
//!
//! A damaged key makes its owner's signatures look forged, and may make anyone's look true: every
//! message has a signature by a key of zeros. So no key is used or shown until it is confirmed.

use std::{ops::Deref, sync::Arc};

use bytes::Bytes;
use commonware_cryptography::Crc32;
use tollway_protocol::{
    AccountId, ChainSpec, Hash, PublicKey, Signatory, SignedTap, SignedTransfer, Version,
};

use super::{KEY_BYTES, LEAF_KEYS, State};
use crate::{
    Profile,
    admission::KeyStatus,
    limits::{CHECKSUMMED_KEYS, PREFETCHED_TOGETHER},
    prefetch::prefetch,
    tree::{Leaf, Tree},
};

const PAGE_BYTES: usize = CHECKSUMMED_KEYS * KEY_BYTES;

/// The first accounts' keys, end to end, with a checksum for each page of them.
///
/// Genesis has only one hash of them all, and the bytes may be a mapped file that changes later.
/// Compare them with genesis *after* making this value, and the checksums stand for that hash.
#[derive(Clone)]
pub struct GenesisKeys {
    bytes: Bytes,
    checksums: Arc<[u32]>,
}

/// This node's copy of a key is not the committed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DamagedKey {
    /// No snapshot holds these keys, so rebuilding the state does not help.
    #[error("the key of account {0}, or one near it, is not the one in genesis")]
    Genesis(AccountId),
    #[error("the key of account {0} does not hash to the state's root")]
    Opened(AccountId),
}

impl GenesisKeys {
    fn prefetch(&self, account: AccountId) {
        let number = account.index() / CHECKSUMMED_KEYS;
        if let Some(page) = self.bytes.chunks(PAGE_BYTES).nth(number) {
            prefetch(page);
            prefetch(&self.checksums[number]);
        }
    }

    fn confirms(&self, account: AccountId, key: PublicKey) -> bool {
        let (number, slot) =
            (account.index() / CHECKSUMMED_KEYS, account.index() % CHECKSUMMED_KEYS);
        let page = self.bytes.chunks(PAGE_BYTES).nth(number).expect("the account is in genesis");
        // The key that was used is what counts, whatever the file holds by now.
        let mut copy = [0; PAGE_BYTES];
        copy[..page.len()].copy_from_slice(page);
        copy.as_chunks_mut().0[slot] = key.0;
        Crc32::checksum(&copy[..page.len()]) == self.checksums[number]
    }
}

impl From<Bytes> for GenesisKeys {
    fn from(bytes: Bytes) -> Self {
        Self { checksums: bytes.chunks(PAGE_BYTES).map(Crc32::checksum).collect(), bytes }
    }
}

impl From<Vec<u8>> for GenesisKeys {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl Deref for GenesisKeys {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl State {
    /// The `keys_root` of a state in which accounts were opened with these keys, end to end.
    pub fn keys_root(opened: &[u8]) -> Hash {
        let leaves: Vec<_> = opened.chunks(LEAF_KEYS * KEY_BYTES).collect();
        let fill = |index: usize, leaf: &mut Leaf| {
            leaf[..leaves[index].len()].copy_from_slice(leaves[index]);
        };
        Tree::build(leaves.len(), fill).root()
    }

    /// The key that the account has now, confirmed. `None` if there is no such account.
    pub fn key(&self, account: AccountId) -> Result<Option<PublicKey>, DamagedKey> {
        match self.profile(account).map_err(|_| DamagedKey::Opened(account))?.key {
            Some(replacement) => Ok(Some(replacement)),
            None => self.first_key(account),
        }
    }

    /// The key that the account began with, confirmed.
    pub fn first_key(&self, account: AccountId) -> Result<Option<PublicKey>, DamagedKey> {
        let Some(key) = self.unconfirmed_key(account) else { return Ok(None) };
        self.confirm(account, key).map(|()| Some(key))
    }

    /// Whether the account exists, and has that key now. Anyone can sign with a key that they name, so
    /// [`Self::are_signed`] alone does not show whom a transfer comes from.
    pub fn is_present_key(&self, signatory: Signatory) -> bool {
        self.status_of(signatory) == KeyStatus::Current
    }

    /// Whether the account exists, and that key is its first, its present one or the one before.
    pub fn remembers_key(&self, signatory: Signatory) -> bool {
        self.status_of(signatory) != KeyStatus::Unknown
    }

    fn status_of(&self, signatory: Signatory) -> KeyStatus {
        if !self.has(signatory.account) {
            return KeyStatus::Unknown;
        }
        self.key_status(
            signatory,
            self.unconfirmed_profile(signatory.account).as_ref(),
            Version::NEWEST,
        )
    }

    #[inline]
    pub(crate) fn key_status(
        &self,
        signatory: Signatory,
        profile: Option<&Profile>,
        version: Version,
    ) -> KeyStatus {
        let Signatory { account, key } = signatory;
        let current = profile.and_then(|profile| profile.key.as_ref());
        let is_first = || key.is_none_or(|&key| self.unconfirmed_key(account) == Some(key));
        let has_first = || match current {
            None => true,
            // Earlier versions do not notice that an account has been given its first key again.
            Some(&current) => {
                version >= Version::GUARDED_KEYS && self.unconfirmed_key(account) == Some(current)
            }
        };
        if key == current || (has_first() && is_first()) {
            KeyStatus::Current
        } else if is_first() || key == profile.and_then(|profile| profile.previous_key.as_ref()) {
            KeyStatus::Replaced
        } else {
            KeyStatus::Unknown
        }
    }

    /// Whether each signature is by the key that it names, or else by its account's first key, if this state
    /// has that account. The verdict is the same in every later state.
    ///
    /// `Ok(false)` proves a forgery. An error says nothing about the transfers.
    pub fn are_signed<'a>(
        &self,
        spec: &ChainSpec,
        transfers: impl IntoIterator<Item = &'a SignedTransfer>,
    ) -> Result<bool, DamagedKey> {
        let transfers: Vec<&SignedTransfer> = transfers.into_iter().collect();
        let mut keyed = Vec::with_capacity(transfers.len());
        let (mut quoted, mut taps) = (Vec::new(), Vec::new());
        let signatories = transfers.iter().flat_map(|signed| {
            [Some(signed.transfer.signatory()), signed.transfer.cosignatory()].into_iter().flatten()
        });
        let opened =
            self.opened_keys_of(signatories.filter(|it| it.key.is_none()).map(|it| it.account));
        let key_of = |Signatory { account, key }: Signatory| match key {
            Some(&named) => Ok(Some(named)),
            None => match opened.binary_search_by_key(&account, |(account, _)| *account) {
                Ok(at) => Ok(Some(opened[at].1)),
                Err(_) => self.first_key(account),
            },
        };
        for group in transfers.chunks(PREFETCHED_TOGETHER) {
            group.iter().for_each(|signed| self.0.genesis_keys.prefetch(signed.transfer.signer()));
            for &signed in group {
                let transfer = &signed.transfer;
                keyed.extend(key_of(transfer.signatory())?.map(|key| (signed, key)));
                if let Some(cosignatory) = transfer.cosignatory() {
                    let key = key_of(cosignatory)?;
                    quoted.extend(transfer.quoted().zip(key));
                    taps.extend(SignedTap::of(transfer).zip(key));
                }
            }
        }
        keyed.extend(quoted.iter().map(|(signed, key)| (signed, *key)));
        Ok(SignedTransfer::are_signed_by(spec, keyed)
            && (taps.is_empty() || SignedTap::are_signed_by(spec, taps)))
    }

    /// The confirmed first keys of those of the accounts that were opened after genesis, ascending. It is empty
    /// if any is damaged.
    fn opened_keys_of(
        &self,
        accounts: impl Iterator<Item = AccountId>,
    ) -> Vec<(AccountId, PublicKey)> {
        if self.0.opened_keys.leaves() == 0 {
            return Vec::new();
        }
        let ranked = |account| Some((self.rank_among_opened(account)?, account));
        let mut opened = Vec::from_iter(accounts.filter(|&it| self.has(it)).filter_map(ranked));
        opened.sort_unstable();
        opened.dedup();
        let indexes = Vec::from_iter(opened.iter().map(|(rank, _)| rank / LEAF_KEYS));
        let leaves = self.0.opened_keys.confirmed_leaves(&indexes, self.bare_summary().keys_root);
        let key = |((rank, account), leaf): ((usize, _), Leaf)| {
            (account, PublicKey(leaf.as_chunks().0[rank % LEAF_KEYS]))
        };
        opened.into_iter().zip(leaves.into_iter().flatten()).map(key).collect()
    }

    fn unconfirmed_key(&self, account: AccountId) -> Option<PublicKey> {
        let Some(rank) = self.rank_among_opened(account) else {
            return Some(PublicKey(self.0.genesis_keys.as_chunks().0[account.index()]));
        };
        let leaf = self.0.opened_keys.leaf(rank / LEAF_KEYS)?;
        self.has(account).then(|| PublicKey(leaf.as_chunks().0[rank % LEAF_KEYS]))
    }

    fn confirm(&self, account: AccountId, key: PublicKey) -> Result<(), DamagedKey> {
        if self.rank_among_opened(account).is_none() {
            let is_intact = self.0.genesis_keys.confirms(account, key);
            return is_intact.then_some(()).ok_or(DamagedKey::Genesis(account));
        }
        let is_intact = self.opened_keys_of([account].into_iter()) == [(account, key)];
        is_intact.then_some(()).ok_or(DamagedKey::Opened(account))
    }

    fn rank_among_opened(&self, account: AccountId) -> Option<usize> {
        account.index().checked_sub(self.0.genesis_keys.len() / KEY_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::{
        Amount, Genesis, Payee, Reference, Rules, SecretKey, Signature, Tap, Timestamp, Transfer,
        TransferId, ValidatorSecret, decode, encode, limits::PROTOCOL_VERSION,
    };

    use super::*;

    /// Two pages and a short one.
    const FIRST_ACCOUNTS: u32 = 2 * CHECKSUMMED_KEYS as u32 + 3;
    const OPENED: AccountId = AccountId(FIRST_ACCOUNTS);

    fn secret(account: AccountId) -> SecretKey {
        SecretKey::from_seed([account.0 as u8; 32])
    }

    fn unsigned(from: AccountId, to: Payee) -> Transfer {
        let (amount, fee_limit, id) = (Amount(1), Amount(1000), TransferId([0; 16]));
        Transfer { from, to, amount, fee_limit, id, expires_at: Timestamp(0) }
    }

    fn healthy() -> (ChainSpec, State) {
        let keys = (0..FIRST_ACCOUNTS).flat_map(|number| secret(AccountId(number)).public().0);
        let balances = [Amount(1 << 30); FIRST_ACCOUNTS as usize];
        let state = State::genesis(&balances, keys.collect::<Vec<u8>>().into());
        let genesis = Genesis {
            version: PROTOCOL_VERSION,
            name: "keys".into(),
            rules: Rules::default(),
            validators: vec![ValidatorSecret::from_seed([1; 32]).public()],
            account_keys: Hash::ZERO,
            supply: Amount::ZERO,
            state: *state.summary(),
        };
        let opening = unsigned(AccountId(1), Payee::New(secret(OPENED).public()));
        let state = state.execute(&genesis.rules, Timestamp(0), &[&opening]).unwrap();
        (ChainSpec::new(genesis).unwrap(), state)
    }

    fn damage_key(state: &mut State, account: AccountId, damage: fn(&mut [u8])) {
        let parts = Arc::get_mut(&mut state.0).unwrap();
        if account == OPENED {
            damage(&mut parts.opened_keys.leaf_unhashed(0)[..KEY_BYTES]);
        } else {
            let mut bytes = parts.genesis_keys.to_vec();
            damage(&mut bytes[account.index() * KEY_BYTES..][..KEY_BYTES]);
            parts.genesis_keys.bytes = bytes.into();
        }
    }

    #[test]
    fn a_damaged_key_is_told_from_a_forgery() {
        let (first, last) = (AccountId(0), AccountId(FIRST_ACCOUNTS - 1));
        let bystander = AccountId(CHECKSUMMED_KEYS as u32);
        let cases = [
            (first, DamagedKey::Genesis(first)),
            (last, DamagedKey::Genesis(last)),
            (OPENED, DamagedKey::Opened(OPENED)),
        ];
        for (victim, damage) in cases {
            let (spec, mut state) = healthy();
            let sign = |from, signer| {
                unsigned(from, Payee::Account(AccountId(2))).sign(&spec, &secret(signer))
            };
            let genuine = [sign(bystander, bystander), sign(victim, victim)];
            assert_eq!(state.are_signed(&spec, &genuine), Ok(true));
            assert_eq!(state.are_signed(&spec, [&sign(victim, bystander)]), Ok(false));
            assert_eq!(state.key(victim), Ok(Some(secret(victim).public())));

            damage_key(&mut state, victim, |key| key[7] ^= 1);
            assert_eq!(state.are_signed(&spec, &genuine), Err(damage));
            assert_eq!(state.key(victim), Err(damage));
            assert_eq!(state.are_signed(&spec, [&sign(bystander, victim)]), Ok(false));
        }
    }

    #[test]
    fn a_payee_can_change_no_byte_of_the_tap_that_it_collects_or_the_fare_that_it_declines() {
        let ((spec, state), card, gate) = (healthy(), AccountId(1), AccountId(2));
        let (amount, reference) = (Amount(1), Reference::new("trip").unwrap());
        let valid_until = Timestamp(9);
        let tap = Tap { card, to: gate, amount, counter: 1, valid_until, key: None, reference };
        let collection = unsigned(gate, tap.sign(&spec, &secret(card)).present());
        let fare = unsigned(card, Payee::Account(gate).with_reference(reference));
        let decline = fare.sign(&spec, &secret(card)).decline(&spec).unwrap();
        let passes = |it: Transfer| {
            it.cosignatory().is_some_and(|cosignatory| state.remembers_key(cosignatory))
                && it.worst_case_debit(&Rules::default()).is_ok()
                && state.remembers_key(it.signatory())
                && state.are_signed(&spec, [&it.sign(&spec, &secret(it.signer()))]).unwrap()
        };
        for genuine in [collection, Transfer { fee_limit: fare.fee_limit, ..decline }] {
            assert!(passes(genuine));
            let cosigned = |it: &Transfer| (SignedTap::of(it), it.quoted());
            for at in 0..encode(&genuine).len() {
                let mut bytes = encode(&genuine);
                bytes[at] ^= 1;
                let Ok(changed) = decode::<Transfer>(&bytes) else { continue };
                let Transfer { fee_limit, id, expires_at, .. } = genuine;
                let is_payees = Transfer { fee_limit, id, expires_at, ..changed } == genuine;
                assert_eq!(
                    passes(changed),
                    is_payees && cosigned(&changed) == cosigned(&genuine),
                    "byte {at}"
                );
            }
        }
    }

    #[test]
    fn a_zeroed_key_does_not_let_a_stranger_sign() {
        let first = AccountId(3);
        for (victim, damage) in
            [(first, DamagedKey::Genesis(first)), (OPENED, DamagedKey::Opened(OPENED))]
        {
            let (spec, mut state) = healthy();
            damage_key(&mut state, victim, |key| key.fill(0));
            let transfer = unsigned(victim, Payee::Account(AccountId(2)));
            let theft = SignedTransfer { transfer, signature: Signature([0; 64]) };
            assert!(SignedTransfer::are_signed_by(&spec, [(&theft, PublicKey([0; KEY_BYTES]))]));
            assert_eq!(state.are_signed(&spec, [&theft]), Err(damage));
        }
    }

    #[test]
    fn the_root_of_opened_keys_follows_from_the_keys_alone() {
        let (spec, first) = healthy();
        assert_eq!(
            State::keys_root(&[]),
            State::genesis(&[Amount(1)], vec![1; 32].into()).summary().keys_root
        );
        let (mut state, mut keys) = (first, secret(OPENED).public().0.to_vec());
        for more in [0, LEAF_KEYS - 1, 1, 300 * LEAF_KEYS] {
            let key = secret(AccountId(more as u32)).public();
            let opening = unsigned(AccountId(1), Payee::New(key));
            state =
                state.execute(&spec.genesis().rules, Timestamp(0), &vec![&opening; more]).unwrap();
            keys.extend(key.0.repeat(more));
            assert_eq!(State::keys_root(&keys), state.summary().keys_root, "after {more} more");
        }
    }

    #[test]
    fn a_key_that_was_read_wrongly_once_is_not_confirmed() {
        let (_, state) = healthy();
        for account in [AccountId(3), OPENED] {
            assert!(state.confirm(account, secret(AccountId(4)).public()).is_err());
        }
    }
}
