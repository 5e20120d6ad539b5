//! Replays the ledger, holding each block against the rules.

use foldhash::HashMap;
use rayon::prelude::*;
use tollway_protocol::{
    AccountId, ChainSpec, Height, Payee, Position, PublicKey, SignedTransfer, StateSummary, Version,
};

use super::{
    Findings, History, LedgerBlock,
    Promise::{Admission, Conservation, Payable, Roots, Saved},
    model::Model,
};
use crate::fares::{self, Reading};

const SIGNATURES_AT_ONCE: usize = 512;

pub fn replay<'a>(history: &'a History, spec: &ChainSpec, findings: &mut Findings) -> Model<'a> {
    let mut model = Model::new(history, spec.genesis_header().hash());
    let is_genesis = model.states[0].balances_root == history.genesis.state.balances_root;
    findings.require(Roots, is_genesis, || "genesis has the root of other balances".into());
    for block in &history.ledger {
        link(&model, block, findings);
        admit(&mut model, block, findings);
        let unpaid = model.execute(block);
        let height = model.top();
        findings.require(Payable, unpaid.is_empty(), || {
            format!("block {height} cannot pay for {:?}", block.transfers[unpaid[0] as usize])
        });
        let carried = &block.header.carried;
        let is_right = carried.height == height.minus(model.rules.k)
            && (model.agrees_with(carried) || *carried == history.genesis.state);
        findings.require(Roots, is_right, || {
            format!("block {height} carries a state that replaying does not give: {carried:?}")
        });
        burn(&model, carried, findings);
        findings.blocks += 1;
        findings.transfers += block.transfers.len() as u64;
    }
    signatures(&model, spec, findings);
    let (supply, first) = (model.supply(), history.genesis.supply);
    findings.require(Conservation, supply == first.0.into(), || {
        format!("the balances add up to {supply} after block {}, and not {first}", model.top())
    });
    model
}

fn link(model: &Model, LedgerBlock { header, transfers }: &LedgerBlock, findings: &mut Findings) {
    let (height, parent) = (model.top().next(), &model.states[model.states.len() - 1]);
    let is_next = (header.height, header.parent) == (height, parent.hash)
        && header.transfers as usize == transfers.len();
    findings.require(Saved, is_next, || format!("{header:?} is not block {height} of this chain"));
    let is_bounded = if model.history.handovers.contains_key(&height) {
        header.time > parent.time && header.transfers == 0
    } else {
        header.time >= parent.time.plus(model.rules.block_interval())
            && header.transfers <= model.rules.block_transfers_max
    };
    findings.require(Admission, is_bounded, || {
        format!("{header:?} is too large, or under an interval after its parent at {}", parent.time)
    });
}

/// The documents leave its value opaque, and say only which blocks change it.
fn burn(model: &Model, state: &StateSummary, findings: &mut Findings) {
    let Some(block) = model.block(state.height) else { return };
    let before = match state.height.minus(1) {
        Height::GENESIS => Some(model.history.genesis.state.burn),
        parent => model.carrier(parent).map(|carrier| carrier.carried.burn),
    };
    let has_work = (model.rules.burn_rounds > 0 || model.rules.version >= Version::SALTED)
        && !block.transfers.is_empty();
    // From version 2 it covers the accounts' profiles too.
    let may_be_first = (state.height == Height(1) && model.rules.version > Version::FIRST)
        || model
            .history
            .fees
            .iter()
            .any(|&(first, ..)| first == state.height && model.rules.version == Version::FIRST);
    if !has_work && (may_be_first || model.deeds.has_begun(state.height)) {
        return;
    }
    findings.require(Roots, before.is_none_or(|it| (it != state.burn) == has_work), || {
        format!("block {} takes the burn from {before:?} to {}", state.height, state.burn)
    });
}

fn admit<'a>(model: &mut Model<'a>, block: &'a LedgerBlock, findings: &mut Findings) {
    let (parent, time) = (model.top(), block.header.time);
    let (height, base) = (parent.next(), model.base(parent.next()));
    let mut spent = HashMap::<AccountId, i128>::default();
    let mut in_turn = Vec::from_iter((0..).zip(&block.transfers));
    in_turn.sort_by_cached_key(|(_, signed)| Reading::of(&signed.transfer).turn());
    for (index, signed) in in_turn {
        let transfer = &signed.transfer;
        let blame = |flaw: &str| format!("transfer {index} of block {height} {flaw}: {transfer:?}");
        let flaw = model.flaw(transfer, height, time);
        findings.require(Admission, flaw.is_none(), || blame(flaw.unwrap_or_default()));

        model.note_admitted(transfer, time);
        let (mut excess, mut is_at_limit) = (0, false);
        for (account, amount) in Reading::of(transfer).reserved {
            let spent = spent.entry(account).or_default();
            *spent += amount as i128;
            excess = excess.max(*spent - model.available(account, base, parent));
            is_at_limit |= *spent > model.available(account, base.minus(1), parent);
        }
        findings
            .require(Admission, excess <= 0, || blame(&format!("is {excess} over the reserve")));
        findings.transfers_at_limit += u64::from(is_at_limit);

        let earlier = model.ids.insert((transfer.from, transfer.id), transfer.expires_at);
        let first = *model.positions.entry(signed).or_insert(Position { height, index });
        let is_free =
            earlier.is_none_or(|end| transfer.expires_at.since(end) > model.rules.lifetime_max());
        let is_new = first == Position { height, index } && is_free;
        findings.require(Saved, is_new, || blame("repeats a live id"));
    }
}

fn signatures(model: &Model, spec: &ChainSpec, findings: &mut Findings) {
    let senders: foldhash::HashSet<_> = model.ids.keys().map(|(from, _)| *from).collect();
    let keys: HashMap<AccountId, PublicKey> =
        senders.into_par_iter().filter_map(|from| Some((from, model.key(from)?))).collect();
    let are_signed = |transfers: &[SignedTransfer]| {
        let (with_terms, plain): (Vec<&SignedTransfer>, Vec<_>) =
            transfers.iter().partition(|signed| matches!(signed.transfer.to, Payee::Terms(_)));
        let claims =
            plain.into_iter().map(|signed| Some((signed, *keys.get(&signed.transfer.from)?)));
        let claims = claims.collect::<Option<Vec<_>>>();
        let is_signed = |signed| fares::is_signed(spec, signed, |it| model.key(it)) == Some(true);
        claims.is_some_and(|claims| SignedTransfer::are_signed_by(spec, claims))
            && with_terms.into_iter().all(is_signed)
    };
    let forgery = |block: &LedgerBlock| {
        let run =
            block.transfers.par_chunks(SIGNATURES_AT_ONCE).find_first(|run| !are_signed(run))?;
        run.iter().find(|signed| !are_signed(&[**signed])).copied()
    };
    let forgeries: Vec<_> = model.history.ledger.par_iter().map(forgery).collect();
    for (height, forgery) in (1..).zip(forgeries) {
        findings.require(Admission, forgery.is_none(), || {
            format!("block {height} holds a forgery: {forgery:?}")
        });
    }
}
