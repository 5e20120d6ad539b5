//! Finds the [`Standing`] of the key that signed a transfer for its sender, whose id the transfer takes.
//!
//! Signatures are checked elsewhere. A present key is known by the state, and never waits for the index.

mod files;
mod index;

use std::{collections::BTreeSet, sync::Arc};

use tollway_core::{
    access::Privacy,
    key_history::{KeyHistory, Standing},
};
use tollway_ledger::State;
use tollway_node::Node;
use tollway_protocol::{
    Code, Height, PublicKey, Signatory, SignedTransfer, Timestamp, Transfer, stream::Refusal,
};

use self::index::{Changes, Index};
use super::{History, accounts::damaged, tips};
use crate::limits::{KEY_FILL_POLL, READ_WAIT_MAX};

/// A standing, or what to say while there is none.
pub type Verdict = Result<Standing, Code>;

pub struct Signers {
    node: Arc<Node>,
    history: Arc<History>,
    index: Arc<Index>,
}

/// The state by which keys are judged.
pub struct Keys {
    pub state: State,
    pub is_fresh: bool,
}

impl Signers {
    pub fn start(history: Arc<History>) -> Self {
        Self { node: history.node.clone(), index: Index::start(history.clone()), history }
    }

    /// A state that knows every key which has signed in the node's blocks. Otherwise a replaced key could
    /// pass for the present one, and be shown its successor's payments.
    ///
    /// It is fresh too, if a quorum can be reached and `wants_fresh` says so of the node's own.
    pub async fn keys(&self, wants_fresh: impl Fn(&State) -> bool) -> Result<Keys, Code> {
        let node = &*self.node;
        let is_fresh =
            wants_fresh(&tips::current(node)?.executed) && tips::executed(node).await.is_ok();
        let tip = tips::caught_up_with_itself(node).await?;
        Ok(Keys { state: tip.executed.clone(), is_fresh })
    }

    /// A node that is behind does not know the keys and accounts that have come since, so only a fresh state
    /// turns a key away.
    pub async fn judge(
        &self,
        keys: &Keys,
        transfers: &[Transfer],
        privacy: Privacy,
    ) -> Vec<Verdict> {
        let mut verdicts = self.soon(&keys.state, transfers, privacy).await;
        for verdict in &mut verdicts {
            if !keys.is_fresh && verdict.is_ok_and(|standing| !standing.speaks()) {
                *verdict = Err(Code::NotReady);
            }
        }
        verdicts
    }

    /// As [`Self::so_far`], but it waits a little for the index.
    pub async fn soon(
        &self,
        state: &State,
        transfers: &[Transfer],
        privacy: Privacy,
    ) -> Vec<Verdict> {
        let (host, began) = (&self.node.host, self.node.host.clock());
        let mut verdicts = self.so_far(state, transfers, privacy).await;
        while verdicts.contains(&Err(Code::NotReady)) && host.since(began) < READ_WAIT_MAX / 2 {
            host.sleep(KEY_FILL_POLL).await;
            verdicts = self.so_far(state, transfers, privacy).await;
        }
        verdicts
    }

    /// The verdicts by `state`, and by what the index has now.
    pub async fn so_far(
        &self,
        state: &State,
        transfers: &[Transfer],
        privacy: Privacy,
    ) -> Vec<Verdict> {
        let known = Vec::from_iter(transfers.iter().map(|it| self.by_state(state, it, privacy)));
        let open = transfers.iter().zip(&known).filter(|(_, known)| known.is_none());
        let accounts = BTreeSet::from_iter(open.map(|(transfer, _)| transfer.from));
        if accounts.is_empty() {
            return known.into_iter().flatten().collect();
        }
        let Changes { from, changes, shortfall } =
            self.index.changes(accounts, state.height()).await;
        let lowest = self.node.history.lineage.header(from).await;
        let unread_until = lowest.map_or(Timestamp(u64::MAX), |header| header.time);
        let unread_until = (from > Height(1)).then_some(unread_until);
        let by_index = |transfer: &Transfer| {
            let Signatory { account, key } = sender_of(transfer);
            let (first, previous) = self.former_keys(state, transfer)?;
            let changes = &changes[changes.partition_point(|it| it.account < account)..];
            let changes = &changes[..changes.partition_point(|it| it.account == account)];
            let history = KeyHistory { first, previous, changes, unread_until };
            let (key, lifetime) = (*key.unwrap_or(&first), self.node.spec.longest_lifetime());
            history.standing(key, transfer.expires_at, lifetime, privacy).ok_or(shortfall)
        };
        let verdicts = known.into_iter().zip(transfers);
        let verdicts =
            Vec::from_iter(verdicts.map(|(known, it)| known.unwrap_or_else(|| by_index(it))));
        if verdicts.iter().any(Result::is_err) {
            self.index.want_more();
        }
        verdicts
    }

    /// `None` if it takes the index to tell.
    fn by_state(&self, state: &State, transfer: &Transfer, privacy: Privacy) -> Option<Verdict> {
        let sender = sender_of(transfer);
        // A decline has two signers, and nothing can check the signature of one that does not exist.
        if sender.account.max(transfer.signer()).0 >= state.accounts() {
            return Some(Ok(Standing::Stranger));
        }
        if state.is_present_key(sender) {
            return Some(Ok(Standing::Full));
        }
        if state.remembers_key(sender) {
            return (privacy == Privacy::Public).then_some(Ok(Standing::Full));
        }
        match state.profile(sender.account) {
            // It has had no keys but those that the state remembers.
            Ok(profile) => profile.previous_key.is_none().then_some(Ok(Standing::Stranger)),
            Err(damage) => Some(Err(damaged(&self.node, damage))),
        }
    }

    /// The sender's first key, and the one before its present one.
    fn former_keys(
        &self,
        state: &State,
        transfer: &Transfer,
    ) -> Result<(PublicKey, PublicKey), Code> {
        let profile = state.profile(transfer.from).map_err(|damage| damaged(&self.node, damage))?;
        let first = state.first_key(transfer.from).map_err(|it| self.node.report_damaged_key(it));
        let first = first.ok().flatten().ok_or(Code::NotReady)?;
        Ok((first, profile.previous_key.unwrap_or(first)))
    }

    /// Turns `wrong_key` into `duplicate` for bytes that may be ordered. The admission rule refuses a key that
    /// the state has forgotten before it looks at the id. On a private gateway [`Self::withhold`] must follow.
    pub fn recognize_ordered(&self, refusals: &mut [Refusal], transfers: &[SignedTransfer]) {
        for refusal in refusals.iter_mut().filter(|refusal| refusal.code == Code::WrongKey) {
            let Transfer { from, id, expires_at, .. } = transfers[refusal.row as usize].transfer;
            if self.node.live_ids.find_expiring(from, id, expires_at).is_some() {
                (refusal.code, refusal.retry_after_ms) = (Code::Duplicate, 0);
            }
        }
    }

    /// Turns a private gateway's refusals into `wrong_key` where they would tell a replaced key what a
    /// later one did. The admission rule looks at ids and taps' counters before it looks at such a key.
    pub async fn withhold(
        &self,
        refusals: &mut [Refusal],
        transfers: &[SignedTransfer],
        hint_ms: u32,
    ) {
        let withheld = refusals.iter_mut().filter(|it| Privacy::Private.withholds(it.code));
        let replace = |refusal: &mut Refusal, code| {
            (refusal.code, refusal.retry_after_ms) = (code, hint_ms);
        };
        let Some(tip) = self.node.tip.get() else {
            return withheld.for_each(|refusal| replace(refusal, Code::NotReady));
        };
        let state = tip.executed.clone();
        let is_replaced = |it: Signatory| state.remembers_key(it) && !state.is_present_key(it);
        let (mut doubted, mut by_replaced) = (Vec::new(), Vec::new());
        for refusal in withheld {
            let transfer = transfers[refusal.row as usize].transfer;
            if !state.is_present_key(sender_of(&transfer)) {
                doubted.push(refusal);
                by_replaced.push(transfer);
            } else if matches!(refusal.code, Code::TapUsed | Code::TapExpired | Code::TapTooEarly)
                && transfer.cosignatory().is_some_and(is_replaced)
            {
                replace(refusal, Code::WrongKey);
            }
        }
        // Intake has shown the node to be fresh.
        let verdicts = self.soon(&state, &by_replaced, Privacy::Private).await;
        let unjudged = doubted.iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_err());
        let unjudged = Vec::from_iter(unjudged.map(|(it, _)| transfers[it.row as usize]));
        let mut own_positions = self.history.locate(&unjudged).await.into_iter();
        for ((refusal, verdict), transfer) in doubted.into_iter().zip(verdicts).zip(&by_replaced) {
            let is_ordered = verdict.is_err() && own_positions.next().flatten().is_some();
            match verdict {
                // These very bytes may be ordered.
                Ok(standing) if standing.speaks() && refusal.code == Code::Duplicate => {}
                Err(_) if is_ordered && refusal.code == Code::Duplicate => {}
                Err(_) if state.remembers_key(sender_of(transfer)) => {
                    replace(refusal, Code::NotReady)
                }
                _ => replace(refusal, Code::WrongKey),
            }
        }
    }
}

/// Who signed for the account whose id the transfer takes. In a decline, that is of the quoted transfer.
pub fn sender_of(transfer: &Transfer) -> Signatory<'_> {
    let quoted = transfer.cosignatory().filter(|_| transfer.signer() != transfer.from);
    quoted.unwrap_or(transfer.signatory())
}
