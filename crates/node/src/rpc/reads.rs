//! Balances, blocks and the node's status. Whatever can go stale is fresh or refused (P4).

use std::sync::Arc;

use tollway_ledger::{DamagedKey, State};
use tollway_protocol::{
    AccountId, Amount, BalanceProof, Block, Code, Finality, Height, StateSummary,
    api::{self, AccountQuery, Hex},
};

use super::{Gateway, Rejection};
use crate::{Tip, limits::READ_WAIT_MAX};

impl Gateway {
    pub async fn account(
        &self,
        account: AccountId,
        query: AccountQuery,
    ) -> Result<api::Account, Rejection> {
        let state_of = |tip: &Tip| match query.proof {
            true => tip.settled.clone().map(|(state, finality)| (state, Some(finality))),
            false => Some((tip.executed.clone(), None)),
        };
        let height_of = |tip: &Tip| state_of(tip).map(|(state, _)| state.height());
        let tip = self.fresh_tip(query.min_height.unwrap_or_default(), height_of).await?;
        let (state, finality) = state_of(&tip).expect("the tip was chosen for having it");

        let path = state.prove(account).map_err(|damage| self.damaged(damage))?;
        let key = state.key(account).map_err(|damage| self.damaged_key(damage))?;
        let (Some(path), Some(balance), Some(key)) = (path, state.balance(account), key) else {
            return Err(self.come_back(Code::UnknownAccount));
        };
        let available = tip.reserve.available(account).unwrap_or_default();
        let spent = self.pending_debits(account, &tip).await;
        let prove = |finality| BalanceProof { finality, leaf: path.leaf, siblings: path.siblings };
        Ok(api::Account {
            account,
            key,
            balance,
            height: state.height(),
            settled: state.height() <= settled_height(&tip),
            spendable: available.checked_sub(spent).unwrap_or_default(),
            proof: finality.map(prove).map(Hex),
        })
    }

    async fn pending_debits(&self, account: AccountId, tip: &Tip) -> Amount {
        if self.pending.lock().spent(account) > Amount::ZERO {
            self.await_delivery(tip).await;
        }
        self.pending.lock().spent(account)
    }

    /// The state after the highest executed block, hashed afresh to show that it is undamaged.
    pub async fn whole_state(&self) -> Result<State, Rejection> {
        let state = self.executed_tip().await?.executed.clone();
        for number in 0..state.chunks() {
            let state = state.clone();
            let chunk = self.favours.compute(move || state.chunk(number));
            chunk.await.map_err(|damage| self.damaged(damage))?;
        }
        Ok(state)
    }

    pub async fn block(&self, height: Height) -> Result<api::Block, Rejection> {
        let tip = self.tip_reaching(height).await?;
        let finality = match height {
            Height::GENESIS => None,
            _ => Some(
                self.history
                    .finality(height)
                    .await
                    .map_err(|code| self.lacks_block(height, code))?,
            ),
        };
        let genesis = || self.node.network.genesis_header();
        let header = finality.as_ref().map_or_else(genesis, |finality| finality.header.clone());
        let after = self.state_after(height, &tip).await?;
        Ok(api::Block {
            height,
            hash: header.hash(),
            parent: header.parent,
            view: header.view,
            time_ms: header.time,
            transfers: header.transfers,
            carried_height: header.carried.height,
            carried_root: header.carried.root(),
            state_root: after.as_ref().map(|(state, _)| state.root()),
            settled: height == Height::GENESIS || matches!(after, Some((_, Some(_)))),
            finality: finality.map(Hex),
        })
    }

    /// The committed block at `height`, or `None` for genesis, which holds no transfers.
    pub async fn block_contents(&self, height: Height) -> Result<Option<Arc<Block>>, Rejection> {
        self.tip_reaching(height).await?;
        if height == Height::GENESIS {
            return Ok(None);
        }
        self.history.block(height).await.map(Some).map_err(|code| self.lacks_block(height, code))
    }

    pub fn status(&self) -> api::Status {
        let pending = self.pending.lock().len() as u64;
        api::Status { pending, ..self.node.status() }
    }

    /// The status, if the node can give a fresh answer and, load apart, would take a submission.
    pub async fn ready(&self) -> Result<api::Status, Rejection> {
        if let Err(Code::NotReady) = self.open_tip() {
            return Err(self.come_back(Code::NotReady));
        }
        if self.block_times(&*self.executed_tip().await?).is_clock_far_ahead(self.rules()) {
            return Err(self.come_back(Code::NotReady));
        }
        Ok(self.status())
    }

    pub(super) fn tip(&self) -> Result<Arc<Tip>, Rejection> {
        self.node.tip.get().ok_or_else(|| self.come_back(Code::NotReady))
    }

    pub(super) async fn executed_tip(&self) -> Result<Arc<Tip>, Rejection> {
        self.fresh_tip(Height::GENESIS, |tip| Some(tip.executed.height())).await
    }

    /// The state after committed block `height` if it is known, and the committed block that
    /// carries it if there is one.
    pub(super) async fn state_after(
        &self,
        height: Height,
        tip: &Tip,
    ) -> Result<Option<(StateSummary, Option<Finality>)>, Rejection> {
        if height == Height::GENESIS {
            return Ok(Some((self.node.network.genesis().state, None)));
        }
        let carrier = height.plus(self.rules().k);
        let executed = tip.recent.iter().find(|state| state.height() == height);
        let executed = executed.map(|state| (*state.summary(), None));
        if carrier > tip.ordered.height {
            return Ok(executed);
        }
        match self.history.finality(carrier).await {
            Ok(finality) => Ok(Some((finality.header.carried, Some(finality)))),
            Err(code) => executed.map(Some).ok_or_else(|| self.lacks_block(carrier, code)),
        }
    }

    pub(super) fn damaged(&self, damage: impl ToString) -> Rejection {
        self.node.report_damage(damage);
        self.come_back(Code::NotReady)
    }

    pub(super) fn damaged_key(&self, damage: DamagedKey) -> Rejection {
        self.node.report_damaged_key(damage);
        self.come_back(Code::NotReady)
    }

    /// A tip whose `height_of` is at least `min_height`, and fresh for a read that begins now.
    pub(super) async fn fresh_tip(
        &self,
        min_height: Height,
        height_of: impl Fn(&Tip) -> Option<Height>,
    ) -> Result<Arc<Tip>, Rejection> {
        self.tip()?;
        let fresh = async {
            let floor = self.node.fresh_height().await?.max(min_height);
            let is_high = |tip: &Arc<Tip>| height_of(tip) >= Some(floor);
            Some(self.node.tip.find(|tip| tip.clone().filter(is_high)).await)
        };
        let tip = self.node.host.timeout(READ_WAIT_MAX, fresh).await;
        tip.flatten().ok_or_else(|| self.come_back(Code::NotReady))
    }

    /// The tip, if `height` is committed. Only a quorum can say that it is not.
    pub(super) async fn tip_reaching(&self, height: Height) -> Result<Arc<Tip>, Rejection> {
        self.tip()?;
        let is_high = |tip: &Arc<Tip>| tip.ordered.height >= height;
        if let Some(tip) = self.node.tip.get().filter(is_high) {
            return Ok(tip);
        }
        let not_ready = || self.come_back(Code::NotReady);
        let bound = self.node.certified_bound().await.ok_or_else(not_ready)?;
        if height > bound {
            let detail = format!("the highest block so far is at most {bound}");
            return Err(Rejection::because(Code::NotFound, detail));
        }
        let reached = self.node.tip.find(|tip| tip.clone().filter(is_high));
        self.node.host.timeout(READ_WAIT_MAX, reached).await.ok_or_else(not_ready)
    }
}

fn settled_height(tip: &Tip) -> Height {
    tip.settled.as_ref().map_or(Height::GENESIS, |(state, _)| state.height())
}
