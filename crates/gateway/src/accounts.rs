//! Balances. Each is checked against the state's root before it is given out.

use std::sync::Arc;

use tollway_core::access::Bearer;
use tollway_ledger::{GivenMandate, Hold, Profile, State};
use tollway_node::{Node, Tip};
use tollway_protocol::{
    AccountId, Attestation, BalanceProof, Code, Finality, Height, HoldId,
    access::Scope,
    api::{self, Account, AccountQuery, Balance, Balances, BalancesQuery, Hex},
};

use super::{ReadLimiter, tips};

/// The account and the tip that it was read from. `spendable` does not allow for pending transfers.
pub async fn read(
    node: &Node,
    account: AccountId,
    query: AccountQuery,
) -> Result<(Account, Arc<Tip>), Code> {
    let (tip, state, finality) = fresh_state(node, query).await?;
    let path = state.prove(account).map_err(|damage| damaged(node, damage))?;
    let key = state.key(account).map_err(|damage| node.report_damaged_key(damage));
    let key = key.map_err(|()| Code::NotReady)?;
    let (Some(path), Some(balance), Some(key)) = (path, state.balance(account), key) else {
        return Err(Code::UnknownAccount);
    };
    let settled_height = tip.settled.as_ref().map_or(Height::GENESIS, |(state, _)| state.height());
    let prove = |finality| BalanceProof { finality, leaf: path.leaf, siblings: path.siblings };
    let profile = state.profile(account).map_err(|damage| damaged(node, damage))?;
    let answer = Account {
        account,
        key,
        balance,
        height: state.height(),
        settled: finality.is_some() || state.height() <= settled_height,
        spendable: tip.reserve.available(account).unwrap_or_default(),
        proof: finality.map(prove).map(Hex),
        profile: (profile != Profile::default()).then(|| describe(account, &profile)),
    };
    Ok((answer, tip))
}

pub async fn read_many(
    node: &Node,
    limiter: &ReadLimiter,
    BalancesQuery { numbers, min_height, proof }: BalancesQuery,
) -> Result<Balances, Code> {
    let (_, state, finality) = fresh_state(node, AccountQuery { min_height, proof }).await?;
    if numbers.0.iter().any(|account| account.0 >= state.accounts()) {
        return Err(Code::UnknownAccount);
    }
    let read = move || {
        let mut answer = Balances { balances: Vec::new(), proofs: Vec::new() };
        for account in numbers.0 {
            let found = state.prove(account).map_err(|damage| damage.to_string())?;
            let (path, balance) = found.zip(state.balance(account)).expect("the state has it");
            answer.balances.push(Balance { account, balance, height: state.height() });
            let prove =
                |finality| BalanceProof { finality, leaf: path.leaf, siblings: path.siblings };
            answer.proofs.extend(finality.clone().map(prove).map(Hex));
        }
        Ok(answer)
    };
    limiter.compute(read).await.map_err(|damage: String| damaged(node, damage))
}

/// For a proof it is a settled state, with the block or the slice that carries it.
async fn fresh_state(
    node: &Node,
    query: AccountQuery,
) -> Result<(Arc<Tip>, State, Option<Finality>), Code> {
    let min_height = query.min_height.unwrap_or_default();
    if query.proof {
        let (tip, state, finality) = tips::carried(node, min_height).await?;
        return Ok((tip, state, Some(finality)));
    }
    let tip = tips::fresh(node, min_height, |tip| Some(tip.executed.height())).await?;
    Ok((tip.clone(), tip.executed.clone(), None))
}

fn describe(payer: AccountId, profile: &Profile) -> api::Profile {
    let hold = |&Hold { position, payee, amount, until, is_inherited, .. }| api::Hold {
        hold: HoldId { payer, payee, position },
        amount,
        until,
        inherited: is_inherited,
    };
    api::Profile {
        controller: profile.controller,
        frozen: profile.is_frozen,
        key_replaced: profile.key.is_some(),
        tap_counter: profile.taps.highest,
        holds: profile.holds.iter().map(hold).collect(),
        mandates: profile.mandates.iter().filter(|it| it.is_live()).map(describe_mandate).collect(),
    }
}

fn describe_mandate(given: &GivenMandate) -> api::Mandate {
    let GivenMandate { payee: to, cap, period_ms, resets_at, used, is_by_key, .. } = *given;
    api::Mandate { to, cap, period_ms, resets_at, used, ends_with_key: is_by_key }
}

/// The payer's mandate for the payee, and the height that it is from.
pub async fn read_mandate(
    node: &Node,
    [payer, payee]: [AccountId; 2],
    min_height: Option<Height>,
) -> Result<(Option<api::Mandate>, Height), Code> {
    let (_, state, _) = fresh_state(node, AccountQuery { min_height, proof: false }).await?;
    if payer.max(payee).0 >= state.accounts() {
        return Err(Code::UnknownAccount);
    }
    let profile = state.profile(payer).map_err(|damage| damaged(node, damage))?;
    Ok((profile.mandate(payee).map(describe_mandate), state.height()))
}

/// Whether the bearer has the account's key, or its controller's, or a credential for that controller's cards.
/// That is as far as any block that this node could tell of. Only a fresh state can show that it has none.
pub async fn is_open_to(node: &Node, account: AccountId, bearer: &Bearer) -> Result<bool, Code> {
    let is_open_in = |tip: Arc<Tip>| {
        let has_key = |account| {
            let key = tip.executed.key(account).map_err(|damage| node.report_damaged_key(damage));
            Ok(key.map_err(|()| Code::NotReady)?.map(|key| key == bearer.key()))
        };
        let is_owner = has_key(account)?;
        if is_owner != Some(false) {
            return Ok::<_, Code>(is_owner);
        }
        let profile = |account| tip.executed.profile(account).map_err(|it| damaged(node, it));
        match profile(account)?.controller {
            Some(controller) if bearer.has_scope(Scope::Cards { controller }) => Ok(Some(true)),
            // A freeze is the answer to a stolen key, and ends its power over the cards.
            Some(controller) if profile(controller)?.is_frozen => Ok(Some(false)),
            Some(controller) => has_key(controller),
            None => Ok(Some(false)),
        }
    };
    if is_open_in(tips::caught_up_with_itself(node).await?)? == Some(true) {
        return Ok(true);
    }
    is_open_in(tips::executed(node).await?)?.ok_or(Code::UnknownAccount)
}

/// Signs the account's balance in each of the tip's states that has it.
pub fn attest(
    node: &Node,
    validator: u16,
    tip: &Tip,
    account: AccountId,
) -> Result<Attestation, Code> {
    let mut balances = Vec::new();
    for state in &tip.recent {
        state.prove(account).map_err(|damage| damaged(node, damage))?;
        balances.extend(state.balance(account).map(|balance| (state.height(), balance)));
    }
    Ok(Attestation::sign(&node.spec, validator, &node.identity, account, balances))
}

/// The state after the highest executed block, hashed afresh to show that it is undamaged.
pub async fn whole_state(node: &Node, limiter: &ReadLimiter) -> Result<State, Code> {
    let state = tips::executed(node).await?.executed.clone();
    for number in 0..state.chunks() {
        let state = state.clone();
        let chunk = limiter.compute(move || state.chunk(number));
        chunk.await.map_err(|damage| damaged(node, damage))?;
    }
    Ok(state)
}

/// Has the node rebuild its state, and returns what to tell the client meanwhile.
pub fn damaged(node: &Node, damage: impl ToString) -> Code {
    node.report_damage(damage);
    Code::NotReady
}
