//! What a client must know before it signs or judges: the fees, the validators, and whether to name a key.
//!
//! No node can invent an epoch, and naming a first key does no harm. So a node can mislead only by leaving
//! something out. A block proves which epoch is the newest. Where there is no such proof, it is enough that one
//! of those that answer is honest and has reached a fresh block.

use std::time::Duration;

use futures::{StreamExt, stream};
use quick_cache::sync::Cache;
use tokio::time::{Instant, timeout, timeout_at};
use tollway_protocol::{
    AccountId, Code, Finality, Header, Height, PerProcess, ProofError, PublicKey, Version, api,
};

use crate::{
    Client, Error, Key, Node, Policy,
    limits::{BULK_READS_MAX, WITNESS_PATIENCE, WITNESS_PATIENCE_AMONG_FEW},
    node::Latest,
};

/// The keys that recent signers had to name. To forget one only costs time.
pub(crate) struct NamedKeys(PerProcess<Cache<AccountId, PublicKey>>);

impl NamedKeys {
    pub fn new() -> Self {
        Self(PerProcess::new(|| Cache::new(Policy::default().capacity)))
    }

    pub fn get(&self, account: AccountId, key: &Key) -> Option<PublicKey> {
        self.0.get(&account).filter(|named| *named == key.public())
    }

    pub fn insert(&self, account: AccountId, key: PublicKey) {
        self.0.insert(account, key);
    }
}

impl Client {
    /// Learns the changes that the network had made when the call began.
    ///
    /// Any other answer brings them too. Call this before the first [`Self::new_transfer`], which would
    /// otherwise go by the fees of genesis.
    ///
    /// It fails without a fresh block, and one node's proof that no change up to that block is left out.
    pub async fn learn_epochs(&self, timeout: Duration) -> Result<(), Error> {
        self.catch_up_with(Latest::OrSlice, timeout).await.map(drop)
    }

    /// As [`Self::learn_epochs`], and returns the fresh block.
    pub async fn catch_up(&self, timeout: Duration) -> Result<Header, Error> {
        self.catch_up_with(Latest::Whole, timeout).await
    }

    async fn catch_up_with(&self, wanted: Latest, timeout: Duration) -> Result<Header, Error> {
        let began_at = Instant::now();
        let latest = self.latest(wanted, timeout).await?;
        if !self.spec().is_marked(&latest) {
            return Ok(latest);
        }
        // Only a close records a change.
        let height = if latest.is_slice() { latest.height.minus(1) } else { latest.height };
        let read = |node: Node| async move {
            let listing = node.list_epochs().await?;
            if listing.is_proved && listing.height >= height {
                return Ok(());
            }
            Err(Error::Refused(api::Problem::new(Code::NotReady, 0).into()))
        };
        self.ask_any(timeout.saturating_sub(began_at.elapsed()), read).await?;
        Ok(latest)
    }

    /// Learns all that `account` needs to sign with `key`: the fees, as [`Self::learn_epochs`] does, and what to
    /// give to [`Payee::with_key`](tollway_protocol::Payee::with_key). Orders do this by themselves.
    ///
    /// A first key may be named too, which only gives the transfer terms. So the key is named unless f + 1
    /// nodes, or all that can be reached, say that it has replaced no other.
    pub async fn key_to_name(
        &self,
        account: AccountId,
        key: impl Into<Key>,
        timeout: Duration,
    ) -> Result<Option<PublicKey>, Error> {
        let (key, began_at) = (&key.into(), Instant::now());
        let left = || timeout.saturating_sub(began_at.elapsed());
        let mut latest = self.catch_up_with(Latest::OrSlice, timeout).await?;
        if latest.is_slice() {
            if self.is_first_key(account, key, left()).await {
                return Ok(None);
            }
            latest = self.catch_up(left()).await?;
        }
        Ok(self.key_to_name_at(latest.height, account, key, left()).await)
    }

    /// The account's present key, on the word of f + 1 nodes. If so many do not soon agree, it is one node's word.
    pub async fn key_of(&self, account: AccountId, limit: Duration) -> Result<PublicKey, Error> {
        let read = |node: Node| async move { node.account(account, Default::default()).await };
        let (began_at, mut answers, mut keys) = (Instant::now(), self.ask_several(read), vec![]);
        let deadline = began_at + WITNESS_PATIENCE_AMONG_FEW.min(limit);
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            let Ok(api::Account { key, .. }) = answer else { continue };
            keys.push(key);
            if keys.iter().filter(|&&other| other == key).count() > self.spec().faults() {
                return Ok(key);
            }
        }
        Ok(self.account(account, limit.saturating_sub(began_at.elapsed())).await?.key)
    }

    /// Spares these payers' orders a first try in the wrong form, as far as the time allows.
    pub async fn learn_keys(&self, payers: &[(AccountId, impl Into<Key> + Copy)], limit: Duration) {
        let payers = &Vec::from_iter(payers.iter().map(|&(account, key)| (account, key.into())));
        let learn = async {
            if let [(account, key)] = &payers[..] {
                return drop(self.key_to_name(*account, key, limit).await);
            }
            let Ok(Header { height, .. }) = self.catch_up(limit).await else { return };
            let ask = |index: usize| async move {
                let (account, key) = &payers[index];
                self.key_to_name_at(height, *account, key, limit).await;
            };
            stream::iter(0..payers.len()).for_each_concurrent(BULK_READS_MAX, ask).await;
        };
        _ = timeout(limit, learn).await;
    }

    /// It waits for no open block. Whatever that does to the account, a first key never has to be named.
    async fn is_first_key(&self, account: AccountId, key: &Key, timeout: Duration) -> bool {
        let is_other = |node: Node| async move {
            let read = |node: Node| async move { node.account(account, Default::default()).await };
            let found = node.or_as_owner(key.clone(), read).await?;
            Ok(found.key != key.public() || found.profile.is_some_and(|it| it.key_replaced))
        };
        self.do_all_deny(timeout.min(WITNESS_PATIENCE), is_other).await
    }

    async fn key_to_name_at(
        &self,
        height: Height,
        account: AccountId,
        key: &Key,
        timeout: Duration,
    ) -> Option<PublicKey> {
        if self.spec().version_at(height) < Version::FARES {
            return None;
        }
        let (public, query) =
            (key.public(), api::AccountQuery { min_height: Some(height), proof: false });
        let must_name = |node: Node| async move {
            let read = |node: Node| async move { node.account(account, query).await };
            match node.or_as_owner(key.clone(), read).await {
                Ok(found) => {
                    let is_replaced = found.profile.is_some_and(|it| it.key_replaced);
                    Ok(found.key == public && is_replaced)
                }
                // No account of that number has this key.
                Err(error)
                    if matches!(error.code(), Some(Code::UnknownAccount | Code::Forbidden)) =>
                {
                    Ok(false)
                }
                Err(error) => Err(error),
            }
        };
        if self.do_all_deny(timeout.min(WITNESS_PATIENCE), must_name).await {
            return None;
        }
        self.named_keys.insert(account, public);
        Some(public)
    }

    /// Learns enough to judge a saved proof: after this, one that does not verify is false.
    ///
    /// One that verifies already needs no node, and a true one needs only one node's epochs. Only a
    /// fresh block shows that there are no validators left to learn of.
    pub async fn learn_validators_of(
        &self,
        finality: &Finality,
        timeout: Duration,
    ) -> Result<(), Error> {
        let (spec, finality) = (self.spec().clone(), finality.clone());
        let are_known = move || finality.verify_prefix(&spec) != Err(ProofError::Finalization);
        if are_known() {
            return Ok(());
        }
        let read = |node: Node| {
            let are_known = are_known.clone();
            async move {
                node.learn_epochs().await?;
                if !are_known() {
                    node.latest_block().await?;
                }
                Ok(())
            }
        };
        self.ask_any(timeout, read).await
    }

    /// Whether f + 1 nodes say no, or all that can be reached, before any says yes.
    async fn do_all_deny<Asking>(
        &self,
        mut limit: Duration,
        ask: impl Fn(Node) -> Asking + Copy,
    ) -> bool
    where
        Asking: Future<Output = Result<bool, Error>>,
    {
        let (began_at, faults) = (Instant::now(), self.spec().faults());
        let (mut answers, mut denials) = (self.ask_several(ask), 0);
        while denials <= faults {
            match timeout(limit.saturating_sub(began_at.elapsed()), answers.next()).await {
                Ok(Some(Ok(false))) => denials += 1,
                Ok(Some(Err(_))) => continue,
                Ok(None) => return denials > 0,
                Ok(Some(Ok(true))) | Err(_) => return false,
            }
            if self.nodes().len() <= 2 * faults {
                limit = limit.min(began_at.elapsed() + WITNESS_PATIENCE_AMONG_FEW);
            }
        }
        true
    }
}
