//! Clients that read, and the observer that copies the ledger before anyone prunes it.

use std::{sync::Arc, time::Duration};

use tollway_gateway::{Gateway, Rejection};
use tollway_node::Node;
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Code, Height, ProofError, SignedTransfer, Transfer,
    api::AccountQuery,
};
use tollway_store::Store;

use super::{
    machine::{Machine, events},
    payers::HOT_SENDER,
    world::{Record, World},
};
use crate::check::{Act, Heard, LedgerBlock, Ticket, balances_root, contents_hash};

const STATUS_POLL: Duration = Duration::from_millis(200);

/// A block that commits long after its time can be pruned as soon as a snapshot is saved.
const SHADOW_POLL: Duration = Duration::from_millis(10);

/// What the observer remembers of a node that is recovering.
#[derive(Clone, Copy, Default)]
struct Recovery {
    has_seen_pruning: bool,
    snapshots_fetched_before: u64,
}

impl World {
    /// Starts one block interval's reads.
    pub fn start_reads(self: &Arc<Self>) {
        for _ in 0..self.plan.workload.reads {
            self.start_soon(Self::read_anything);
        }
    }

    async fn read_anything(self: Arc<Self>) {
        let (machine, world) = (self.any_machine(), self.clone());
        let anyone = AccountId(self.roll(0..self.plan.workload.accounts));
        let height = Height(self.roll(1..=self.ledger_height().0 + 1));
        match (self.roll(0..8), self.any_ticket()) {
            (0..=2, Some(sent)) => self.read(machine, |it| world.report(it, sent)).await,
            (3, _) => self.read(machine, |it| block(it, height)).await,
            (4, _) => self.read(machine, whole_state).await,
            (5, _) => self.read(machine, |it| world.balance(it, anyone)).await,
            _ => self.read(machine, |it| world.balance(it, HOT_SENDER)).await,
        };
    }

    /// Whether the node answered.
    pub async fn read<Answer: Future<Output = Result<Heard, Rejection>> + Send + 'static>(
        self: &Arc<Self>,
        machine: &Machine,
        read: impl FnOnce(Gateway) -> Answer,
    ) -> bool {
        let (world, node, began) = (self.clone(), machine.peer.0, self.moment());
        let noted = |gateway| {
            let answer = read(gateway);
            async move {
                let heard = answer.await.unwrap_or_else(|refusal| Heard::Declined(refusal.code));
                let has_answered = !matches!(heard, Heard::Declined(_) | Heard::NoBlock(_));
                world.hear(node, began, heard);
                has_answered
            }
        };
        machine.ask(self, self.wait(), noted).await == Some(true)
    }

    async fn balance(
        self: Arc<Self>,
        from: Gateway,
        account: AccountId,
    ) -> Result<Heard, Rejection> {
        let query = AccountQuery { min_height: None, proof: self.roll(0..3) == 0 };
        let answer = from.account(account, query).await?;
        let proved = answer.proof.as_ref().map(|proof| proof.0.verify(&self.spec, account));
        Ok(unless_disproved((&answer).into(), proved, (answer.balance, answer.height)))
    }

    async fn report(
        self: Arc<Self>,
        gateway: Gateway,
        (ticket, signed): (Ticket, SignedTransfer),
    ) -> Result<Heard, Rejection> {
        let Transfer { from, id, expires_at, .. } = signed.transfer;
        let report = gateway.transfer(from, id, Some(expires_at)).await?;
        if report.transfer.is_some_and(|found| SignedTransfer::from(found) != signed) {
            return Ok((&gateway.status()).into());
        }
        let heard = Heard::Report { ticket, height: report.height, progress: (&report).into() };
        let proved = report.receipt_proof.map(|proof| proof.0.verify(&self.spec));
        Ok(unless_disproved(heard, proved, report.receipt.into_iter().collect()))
    }

    pub fn ledger_height(&self) -> Height {
        Height(self.record.lock().history.ledger.len() as u64)
    }

    /// Notes each time that a node commits, and that it begins or ceases to say that it votes.
    pub async fn watch_voting(&self, machine: usize, node: &Node) {
        let mut height = Height::GENESIS;
        loop {
            let (status, chain, now) = (node.status(), node.blocks(), self.moment());
            let has_grown = std::mem::replace(&mut height, status.ordered_height) < height;
            {
                let Record { history, timings, grounds, .. } = &mut *self.record.lock();
                grounds.note_chain(machine, &chain);
                history.vote_logs[machine].note_voting(now, status.voting);
                timings.commits.entry(machine).or_default().extend(has_grown.then_some(now));
            }
            self.sleep(SHADOW_POLL).await;
        }
    }

    /// Notes the header of each block as it enters a node's tree, which is before any vote for it.
    pub async fn watch_headers(&self, machine: usize, node: &Node) {
        let is_new = |hash| !self.record.lock().grounds.headers.contains_key(&hash);
        loop {
            let header = node.find_header(is_new).await;
            let now = self.moment();
            let Record { history, grounds, .. } = &mut *self.record.lock();
            grounds.headers.insert(header.hash(), header.clone());
            history.vote_logs[machine].acts.push((now, Act::Saw(header.into())));
        }
    }

    /// Copies the blocks that a node commits.
    pub async fn copy_ledger(&self, store: &Store, known: &ChainSpec) {
        loop {
            self.learn_epochs(known);
            while self.copy_next_block(store, known).await.is_some() {}
            self.sleep(SHADOW_POLL).await;
        }
    }

    async fn copy_next_block(&self, store: &Store, known: &ChainSpec) -> Option<()> {
        let height = self.ledger_height().next();
        store.history().filter(|kept| height <= *kept.end())?;
        let block = store.block_at(height).await.filter(|it| known.agrees_with(it.compact()))?;
        self.learn_epochs(known);
        let Record { history, blocks, .. } = &mut *self.record.lock();
        // Another node's copy may have come first.
        if blocks.len() as u64 + 1 == height.0 {
            let transfers = block.transfers().copied().collect();
            history.ledger.push(LedgerBlock { header: block.header().clone(), transfers });
            blocks.push(block);
        }
        Some(())
    }

    /// Notes every node's status, and counts the recoveries that took a snapshot while peers pruned.
    pub async fn observe(self: Arc<Self>) {
        let mut earliest = vec![None; self.machines.len()];
        let mut recoveries = vec![None::<Recovery>; self.machines.len()];
        loop {
            let mut has_pruned = false;
            for machine in self.honest_machines() {
                let recovery = &mut recoveries[machine.number];
                let Some(gateway) = machine.gateway() else {
                    (*recovery, earliest[machine.number]) = (None, None);
                    continue;
                };
                let status = gateway.status();
                self.hear(machine.peer.0, self.moment(), (&status).into());
                let before =
                    std::mem::replace(&mut earliest[machine.number], status.earliest_height);
                has_pruned |= status.voting && before.is_some() && before < status.earliest_height;
                if status.voting || status.activity == "following" {
                    let raced = recovery.take().filter(|it| {
                        it.has_seen_pruning
                            && snapshots_fetched(&gateway) > it.snapshots_fetched_before
                    });
                    self.count("snapshot_fetched_during_pruning", raced.is_some().into());
                } else if recovery.is_none() {
                    let snapshots_fetched_before =
                        before.map_or(0, |_| snapshots_fetched(&gateway));
                    *recovery =
                        Some(Recovery { has_seen_pruning: false, snapshots_fetched_before });
                }
            }
            recoveries.iter_mut().flatten().for_each(|it| it.has_seen_pruning |= has_pruned);
            self.sleep(STATUS_POLL).await;
        }
    }
}

pub async fn block(gateway: Gateway, height: Height) -> Result<Heard, Rejection> {
    let block = match gateway.block(height).await {
        Err(Rejection { code: Code::NotFound, .. }) => return Ok(Heard::NoBlock(height)),
        block => block?,
    };
    let whole = gateway.block_contents(height).await?;
    let contents = whole.map(|it| contents_hash(&it.transfers().copied().collect::<Vec<_>>()));
    Ok(Heard::Block { height, hash: block.hash, state_root: block.state_root, contents })
}

pub async fn whole_state(gateway: Gateway) -> Result<Heard, Rejection> {
    let state = gateway.whole_state().await?;
    let balances = (0..state.accounts()).filter_map(|number| state.balance(AccountId(number)));
    let balances: Vec<Amount> = balances.collect();
    Ok(Heard::State { summary: *state.summary(), balances_root: balances_root(&balances) })
}

fn unless_disproved<T: PartialEq>(
    heard: Heard,
    proved: Option<Result<T, ProofError>>,
    said: T,
) -> Heard {
    match proved.is_none_or(|proved| proved == Ok(said)) {
        true => heard,
        false => Heard::Nonsense(format!("its proof does not prove {heard:?}")),
    }
}

fn snapshots_fetched(gateway: &Gateway) -> u64 {
    let fetched = events(gateway).into_iter().find(|(event, _)| event == "snapshot_fetched");
    fetched.map_or(0, |(_, times)| times)
}
