//! Finds the [`Standing`] of the key that signed a transfer for its sender, whose id the transfer takes.
//!
//! Signatures are checked elsewhere. A present key is known by the state, and never waits for the index.

mod before_replacement;
mod files;
mod index;

use std::{collections::BTreeSet, future::pending, sync::Arc};

use tollway_core::{
    access::{Bearer, Privacy},
    key_history::{KeyHistory, Standing},
};
use tollway_ledger::State;
use tollway_node::Node;
use tollway_protocol::{
    AccountId, Code, Height, Position, PublicKey, Signatory, SignedTransfer, Timestamp, Transfer,
    stream::Refusal,
};

use self::index::{Changes, Index};
use super::{History, accounts::damaged, tips};
use crate::limits::{KEY_FILL_POLL, READ_WAIT_MAX};

/// A standing, or what to say while there is none.
pub type Verdict = Result<Standing, Code>;

/// What a private node can tell of a signed transfer before it looks for the holder of its id.
#[derive(Clone, Copy)]
pub enum Screened {
    Key(Verdict),
    /// Its key cannot be judged yet, but these very bytes are ordered.
    Ordered(Position),
}

/// Whoever asks after transfers.
#[derive(Clone)]
pub struct Asker {
    pub privacy: Privacy,
    /// Its token, if the node has accepted one.
    pub bearer: Option<Arc<Bearer>>,
}

impl From<Privacy> for Asker {
    fn from(privacy: Privacy) -> Self {
        Self { privacy, bearer: None }
    }
}

impl Asker {
    /// An account is public to its present key, and to a credential that names it.
    pub(super) fn privacy_of(&self, state: &State, account: AccountId) -> Privacy {
        let may_read = |bearer: &Arc<Bearer>| {
            bearer.covers(account)
                || state.is_present_key(Signatory { account, key: Some(&bearer.key()) })
        };
        if self.bearer.as_ref().is_some_and(may_read) { Privacy::Public } else { self.privacy }
    }
}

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

impl Keys {
    /// A node that is behind does not know the keys and accounts that have come since, so only a fresh state
    /// turns a key away.
    pub fn refusal(&self, standing: Standing) -> Code {
        if self.is_fresh { standing.refusal() } else { Code::NotReady }
    }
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

    /// As [`Self::so_far`], but it waits a little for the index.
    pub async fn judge(
        &self,
        state: &State,
        transfers: &[Transfer],
        asker: &Asker,
    ) -> Vec<Verdict> {
        let (host, began) = (&self.node.host, self.node.host.clock());
        let mut verdicts = self.so_far(state, transfers, asker).await;
        while verdicts.contains(&Err(Code::NotReady)) && host.since(began) < READ_WAIT_MAX / 2 {
            host.sleep(KEY_FILL_POLL).await;
            verdicts = self.so_far(state, transfers, asker).await;
        }
        verdicts
    }

    /// As [`Self::judge`], but it then looks for the very bytes of the transfers that it could not judge.
    ///
    /// That search takes longer if an id is in use. So unless it finds all those bytes, it is given a fixed
    /// time, and the answer waits for all of that time and no longer.
    pub async fn screen(
        &self,
        state: &State,
        signed: &[SignedTransfer],
        asker: &Asker,
    ) -> Vec<Screened> {
        let transfers = Vec::from_iter(signed.iter().map(|signed| signed.transfer));
        let verdicts = self.judge(state, &transfers, asker).await;
        let rows = Vec::from_iter((0..signed.len()).filter(|&row| verdicts[row].is_err()));
        let mut screened = Vec::from_iter(verdicts.into_iter().map(Screened::Key));
        if rows.is_empty() {
            return screened;
        }
        let unjudged = Vec::from_iter(rows.iter().map(|&row| signed[row]));
        let search = async {
            let positions = self.history.locate(&unjudged).await;
            for (&row, position) in rows.iter().zip(&positions) {
                screened[row] = position.map_or(screened[row], Screened::Ordered);
            }
            if positions.contains(&None) {
                pending::<()>().await;
            }
        };
        self.node.host.timeout(READ_WAIT_MAX / 2, search).await;
        screened
    }

    /// The verdicts by `state`, and by what the index has now.
    async fn so_far(&self, state: &State, transfers: &[Transfer], asker: &Asker) -> Vec<Verdict> {
        let known = Vec::from_iter(transfers.iter().map(|it| self.by_state(state, it, asker)));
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
            let privacy = asker.privacy_of(state, account);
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
    fn by_state(&self, state: &State, transfer: &Transfer, asker: &Asker) -> Option<Verdict> {
        let sender = sender_of(transfer);
        // A decline has two signers, and nothing can check the signature of one that does not exist.
        if sender.account.max(transfer.signer()).0 >= state.accounts() {
            return Some(Ok(Standing::Stranger));
        }
        if state.is_present_key(sender) {
            return Some(Ok(Standing::Full));
        }
        if state.remembers_key(sender) {
            let privacy = asker.privacy_of(state, sender.account);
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
        let is_withheld = |refusal: &Refusal| Privacy::Private.withholds(refusal.code);
        if !refusals.iter().any(is_withheld) {
            return;
        }
        let withheld = refusals.iter_mut().filter(|it| is_withheld(it));
        let replace = |refusal: &mut Refusal, code| {
            (refusal.code, refusal.retry_after_ms) = (code, hint_ms);
        };
        let Ok(tip) = tips::caught_up_with_itself(&self.node).await else {
            return withheld.for_each(|refusal| replace(refusal, Code::NotReady));
        };
        let state = tip.executed.clone();
        let is_replaced = |it: Signatory| state.remembers_key(it) && !state.is_present_key(it);
        let (mut doubted, mut by_replaced) = (Vec::new(), Vec::new());
        for refusal in withheld {
            let signed @ SignedTransfer { transfer, .. } = transfers[refusal.row as usize];
            if !state.is_present_key(sender_of(&transfer)) {
                doubted.push(refusal);
                by_replaced.push(signed);
            } else if matches!(refusal.code, Code::TapUsed | Code::TapExpired | Code::TapTooEarly)
                && transfer.cosignatory().is_some_and(is_replaced)
            {
                replace(refusal, Code::WrongKey);
            }
        }
        // Intake has shown the node to be fresh.
        let screened = self.screen(&state, &by_replaced, &Privacy::Private.into()).await;
        for ((refusal, screened), signed) in doubted.into_iter().zip(screened).zip(&by_replaced) {
            let (transfer, is_duplicate) = (&signed.transfer, refusal.code == Code::Duplicate);
            match screened {
                Screened::Ordered(_) if is_duplicate => {}
                Screened::Key(Ok(Standing::Until(replacement)))
                    if is_duplicate && self.live_holder_before(transfer, replacement).is_some() => {
                }
                Screened::Key(Err(_)) if state.remembers_key(sender_of(transfer)) => {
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
