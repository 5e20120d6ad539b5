//! The gateway's bookkeeping against a real ledger, with blocks cut by hand.

use std::{sync::Arc, time::SystemTime};

use tokio::sync::mpsc;
use tollway_ledger::{LiveIds, Reserve, State, Summary};
use tollway_protocol::{
    AccountId, Amount, Batch, Block, Code, CompactBlock, Entry, Hash, Header, Height, Payee, Rules,
    Signature, SignedTransfer, Timestamp, Transfer, TransferId, limits::SUBMISSION_TRANSFERS_MAX,
    stream::Row,
};

use super::{
    Caller, Source,
    events::Notice,
    lifetime::BlockTimes,
    pending::{Pending, Submitter},
    restraint::Restraints,
};
use crate::{
    Company,
    limits::{
        LOST_AFTER_BLOCKS, LOST_IN_QUEUE_AFTER_BLOCKS, PARKED_TRANSFERS_MAX,
        RESTRAINT_MEMORY_BLOCKS, RESTRAINT_PAUSE_BLOCKS_MAX, SPOILER_MEMORY_BLOCKS,
    },
};

const PAYER: AccountId = AccountId(1);
const BANK: AccountId = AccountId(2);
const TILL: Caller = Caller { source: Source(1), port: 1 };
const BLOCK_MS: u64 = 500;

/// A chain on which the payer holds 100.
struct Chain {
    rules: Rules,
    states: Vec<State>,
    summaries: Vec<Arc<Summary>>,
    live_ids: Arc<LiveIds>,
}

/// One gateway's pending transfers, and what their submitter hears.
struct Desk {
    pending: Pending,
    submitter: Arc<Submitter>,
    notices: mpsc::Receiver<Notice>,
    clock_ahead_ms: u64,
}

/// Its worst-case debit is `debit`. Nothing here checks signatures.
fn payment(id: u32, debit: u64) -> SignedTransfer {
    let transfer = Transfer {
        from: PAYER,
        to: Payee::Account(BANK),
        amount: Amount(debit - 1),
        fee_limit: Amount(1),
        id: TransferId(u128::from(id).to_le_bytes()),
        expires_at: Timestamp(100 * BLOCK_MS),
    };
    SignedTransfer { transfer, signature: Signature([0; 64]) }
}

fn top_up(amount: u64) -> SignedTransfer {
    let mut signed = payment(0, amount + 1);
    (signed.transfer.from, signed.transfer.to) = (BANK, Payee::Account(PAYER));
    signed
}

impl Chain {
    fn new() -> Self {
        let genesis = State::genesis(&[0, 100, 1_000_000].map(Amount), vec![0; 3 * 32].into());
        let live_ids = Arc::default();
        Self { rules: Rules::default(), states: vec![genesis], summaries: Vec::new(), live_ids }
    }

    fn next_height(&self) -> Height {
        Height(self.states.len() as u64)
    }

    fn next_time(&self) -> Timestamp {
        Timestamp(self.next_height().0 * BLOCK_MS)
    }

    fn reserve(&self) -> Reserve {
        let height = self.next_height();
        let base = self.states[self.rules.base_height(height).0 as usize].clone();
        Reserve::new(self.rules, height, base, self.summaries.clone(), self.live_ids.clone())
    }

    /// Commits a block of one batch, less the `censored` places and whatever does not fit.
    fn commit(&mut self, transfers: &[SignedTransfer], censored: &[u16]) -> Block {
        let places = (0..transfers.len() as u16).filter(|place| !censored.contains(place));
        let places: Vec<u16> = places.collect();
        let terms: Vec<_> = places.iter().map(|&at| &transfers[usize::from(at)].transfer).collect();
        let admission = self.reserve().admit(self.next_time(), &terms);
        let mut omitted = censored.to_vec();
        omitted.extend(admission.refused.iter().map(|&(number, _)| places[number]));
        omitted.sort_unstable();

        let batch = (!transfers.is_empty()).then(|| Arc::new(Batch::new(transfers)));
        let entries = Entry::list(batch.as_deref().map(|batch| (batch, omitted)));
        let header = Header {
            height: self.next_height(),
            view: 0,
            parent: Hash::ZERO,
            time: self.next_time(),
            transfers: entries.iter().map(Entry::transfers).sum(),
            entries: entries.len() as u32,
            entries_root: Entry::tree(&entries).root(),
            carried: *self.states[0].summary(),
        };
        let block =
            Block::new(CompactBlock { header, entries }, batch.into_iter().collect()).unwrap();
        let ordered: Vec<_> = block.transfers().map(|signed| &signed.transfer).collect();
        self.states.push(self.states.last().unwrap().execute(&self.rules, &ordered).unwrap());
        self.live_ids.commit(&admission.summary, block.header().time);
        self.summaries.push(Arc::new(admission.summary));
        block
    }

    /// Commits a block and delivers it. Returns the rows that it ordered.
    fn run(&mut self, desk: &mut Desk, transfers: &[SignedTransfer], censored: &[u16]) -> Vec<Row> {
        let reserve = self.reserve();
        let block = self.commit(transfers, censored);
        desk.deliver(self, &block, &reserve)
    }
}

impl Desk {
    fn new() -> Self {
        let (sender, notices) = mpsc::channel(SUBMISSION_TRANSFERS_MAX);
        let submitter = Submitter {
            number: 0,
            caller: TILL,
            accepted_at: SystemTime::UNIX_EPOCH,
            notices: sender,
        };
        Self {
            pending: Pending::default(),
            submitter: Arc::new(submitter),
            notices,
            clock_ahead_ms: 0,
        }
    }

    fn accept(&mut self, chain: &Chain, signed: SignedTransfer, row: Row) -> Result<(), Code> {
        let standing = self.pending.standing(&signed, TILL);
        let reserve = |spent| chain.reserve().judge(&signed.transfer, chain.next_time(), spent);
        let debit = standing.judge(true, reserve)?;
        self.pending.accept(signed, debit, &self.submitter, row)
    }

    fn deliver(&mut self, chain: &Chain, block: &Block, reserve: &Reserve) -> Vec<Row> {
        let entries = 0..block.batches().len();
        let matches = entries.flat_map(|number| self.pending.take_ordered(block, number));
        let rows = matches.map(|found| found.row).collect();
        self.pending.conclude(block, Some(reserve), &chain.live_ids);
        rows
    }

    fn revive(&mut self, chain: &Chain, queued: u64) -> Vec<SignedTransfer> {
        let committed = Timestamp(chain.next_time().0 - BLOCK_MS);
        let now = Timestamp(committed.0 + self.clock_ahead_ms);
        self.pending.revive(&chain.reserve(), BlockTimes::new(&chain.rules, committed, now), queued)
    }

    /// How many empty blocks pass before anything is offered again.
    fn blocks_until_revival(&mut self, chain: &mut Chain, queued: u64) -> Option<u64> {
        (1..50).find(|_| {
            chain.run(self, &[], &[]);
            !self.revive(chain, queued).is_empty()
        })
    }

    fn handed_back(&mut self) -> Vec<Row> {
        let row = |notice| match notice {
            Notice::Over(row, _) => row,
            Notice::Certified { .. } => unreachable!("delivery sends those"),
        };
        std::iter::from_fn(|| self.notices.try_recv().ok()).map(row).collect()
    }
}

#[test]
fn debits_in_flight_count_against_their_sender_until_ordered() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    assert_eq!(desk.accept(&chain, payment(1, 60), 0), Ok(()));
    assert_eq!(desk.accept(&chain, payment(2, 41), 1), Err(Code::InsufficientReserve));
    assert_eq!(chain.run(&mut desk, &[payment(1, 60)], &[]), [0]);
    assert_eq!(desk.pending.spent(PAYER), Amount::ZERO);
    assert_eq!(desk.accept(&chain, payment(2, 41), 1), Err(Code::InsufficientReserve));
    assert_eq!(desk.accept(&chain, payment(3, 40), 2), Ok(()));
}

#[test]
fn other_terms_under_the_same_id_are_never_taken_for_the_transfer() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.accept(&chain, payment(1, 10), 0).unwrap();
    assert_eq!(desk.accept(&chain, payment(1, 20), 1), Err(Code::Overloaded));
    assert!(chain.run(&mut desk, &[payment(1, 20), payment(1, 10)], &[]).is_empty());
    assert_eq!(desk.revive(&chain, 0), []);
    assert_eq!(desk.handed_back(), [0]);
}

#[test]
fn a_transfer_omitted_in_one_place_and_ordered_in_another_is_simply_ordered() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.accept(&chain, payment(1, 10), 7).unwrap();
    assert_eq!(chain.run(&mut desk, &[payment(1, 10), payment(1, 10)], &[0]), [7]);
    assert_eq!((desk.pending.len(), desk.pending.restrained_senders()), (0, 0));
}

#[test]
fn a_censored_transfer_is_offered_again_at_once_and_its_sender_is_not_blamed() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.accept(&chain, payment(1, 10), 0).unwrap();
    for _ in 0..10 {
        assert!(chain.run(&mut desk, &[payment(1, 10)], &[0]).is_empty());
        assert_eq!(desk.pending.restrained_senders(), 0);
        assert_eq!(desk.revive(&chain, 0), [payment(1, 10)]);
    }
}

#[test]
fn an_omitted_transfer_is_not_spread_again_until_it_can_be_paid() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.accept(&chain, payment(1, 80), 0).unwrap();
    chain.run(&mut desk, &[payment(2, 80), payment(1, 80)], &[]);
    for _ in 0..5 {
        assert_eq!(desk.revive(&chain, 0), []);
        chain.run(&mut desk, &[], &[]);
    }
    chain.run(&mut desk, &[top_up(60)], &[]);
    assert_eq!(desk.blocks_until_revival(&mut chain, 0), Some(chain.rules.k - 1));
    assert_eq!(chain.run(&mut desk, &[payment(1, 80)], &[]), [0]);
}

#[test]
fn a_parked_transfer_does_not_hold_up_one_that_fits() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.accept(&chain, payment(1, 80), 0).unwrap();
    chain.run(&mut desk, &[payment(2, 80), payment(1, 80)], &[]);
    assert_eq!(desk.accept(&chain, payment(3, 20), 1), Ok(()));
}

#[test]
fn a_transfer_refused_in_a_spoiled_batch_is_parked_and_held_against_its_sender() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.accept(&chain, payment(1, 80), 0).unwrap();
    chain.run(&mut desk, &[payment(2, 80)], &[]);
    desk.pending.park_refused(&[payment(1, 80)], &chain.live_ids);
    assert_eq!(desk.pending.spent(PAYER), Amount::ZERO);
    chain.run(&mut desk, &[], &[]);
    assert_eq!((desk.pending.len(), desk.pending.restrained_senders()), (1, 1));
}

#[test]
fn a_source_whose_copy_spoiled_a_batch_is_kept_apart_for_a_while_and_refused_nothing() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.accept(&chain, payment(1, 10), 0).unwrap();
    chain.run(&mut desk, &[payment(1, 10)], &[]);
    assert_eq!(desk.pending.company(TILL.source), Company::Ordinary);
    desk.pending.park_refused(&[payment(1, 10)], &chain.live_ids);
    assert_eq!(desk.pending.company(Source(0)), Company::Ordinary);
    for _ in 0..SPOILER_MEMORY_BLOCKS {
        assert_eq!(desk.pending.company(TILL.source), Company::Doubtful);
        chain.run(&mut desk, &[], &[]);
        assert_eq!(desk.pending.restrained_senders(), 0);
    }
    assert_eq!(desk.pending.company(TILL.source), Company::Ordinary);
}

#[test]
fn transfers_whose_money_was_moved_away_cannot_fill_the_gateway() {
    let (chain, mut desk) = (Chain::new(), Desk::new());
    let ids = 0..2 * PARKED_TRANSFERS_MAX as u32;
    let unpayable: Vec<_> = ids.map(|id| payment(id, 1000)).collect();
    for &signed in &unpayable {
        desk.pending.accept(signed, Amount(1000), &desk.submitter, 0).unwrap();
    }
    desk.pending.park_refused(&unpayable, &chain.live_ids);
    assert_eq!(desk.revive(&chain, 0), []);
    assert_eq!(desk.pending.len(), PARKED_TRANSFERS_MAX);
}

#[test]
fn a_lost_transfer_is_offered_again_ever_more_slowly_and_a_queued_one_is_given_time() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.accept(&chain, payment(1, 10), 0).unwrap();
    assert_eq!(desk.blocks_until_revival(&mut chain, 0), Some(LOST_AFTER_BLOCKS));
    assert_eq!(desk.blocks_until_revival(&mut chain, 0), Some(2 * LOST_AFTER_BLOCKS));

    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.accept(&chain, payment(1, 10), 0).unwrap();
    assert_eq!(desk.blocks_until_revival(&mut chain, 1), Some(LOST_IN_QUEUE_AFTER_BLOCKS));
}

#[test]
fn a_fast_clock_does_not_stop_a_live_transfer_from_being_offered_again() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.clock_ahead_ms = 4000;
    let mut signed = payment(1, 10);
    signed.transfer.expires_at = Timestamp(5500);
    desk.accept(&chain, signed, 0).unwrap();
    (0..2).for_each(|_| drop(chain.run(&mut desk, &[], &[])));
    chain.run(&mut desk, &[signed], &[0]);
    assert_eq!(desk.revive(&chain, 0), [signed]);
    assert_eq!(desk.blocks_until_revival(&mut chain, 0), Some(LOST_AFTER_BLOCKS));
    assert_eq!(chain.run(&mut desk, &[signed], &[]), [0]);
    assert_eq!(desk.pending.restrained_senders(), 0);
}

#[test]
fn a_transfer_ordered_in_a_block_that_was_never_delivered_is_handed_back() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    desk.accept(&chain, payment(1, 10), 3).unwrap();
    chain.commit(&[payment(1, 10)], &[]);
    assert_eq!(desk.blocks_until_revival(&mut chain, 0), None);
    assert_eq!(desk.handed_back(), [3]);
    assert_eq!(desk.pending.spent(PAYER), Amount::ZERO);
}

#[test]
fn a_transfer_is_handed_back_only_once_a_block_is_past_its_expiry() {
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    let mut signed = payment(1, 10);
    signed.transfer.expires_at = Timestamp(2 * BLOCK_MS);
    desk.accept(&chain, signed, 0).unwrap();
    chain.run(&mut desk, &[], &[]);
    chain.run(&mut desk, &[], &[]);
    assert!(desk.handed_back().is_empty());
    chain.run(&mut desk, &[], &[]);
    assert_eq!(desk.handed_back(), [0]);
    assert_eq!((desk.pending.len(), desk.pending.spent(PAYER)), (0, Amount::ZERO));
}

#[test]
fn a_transfer_that_expires_in_flight_counts_against_its_sender_and_source_whatever_its_life() {
    for blocks in 0..2 * LOST_AFTER_BLOCKS {
        let (mut chain, mut desk) = (Chain::new(), Desk::new());
        let mut signed = payment(1, 10);
        signed.transfer.expires_at = Timestamp(chain.next_time().0 + blocks * BLOCK_MS);
        desk.accept(&chain, signed, 0).unwrap();
        while desk.handed_back().is_empty() {
            assert_eq!(desk.pending.restrained_senders(), 0);
            desk.revive(&chain, 0);
            chain.run(&mut desk, &[], &[]);
        }
        assert_eq!(desk.pending.restrained_senders(), 1, "after {blocks} blocks");
        assert_eq!(desk.pending.company(TILL.source), Company::Doubtful);
    }
}

#[test]
fn a_sender_whose_backlog_expired_over_many_blocks_soon_has_its_whole_rate_again() {
    const RATE: u32 = 16;
    let (mut chain, mut desk) = (Chain::new(), Desk::new());
    let from_bank = |id, expires_at| {
        let mut signed = top_up(1);
        (signed.transfer.id, signed.transfer.expires_at) = (payment(id, 2).transfer.id, expires_at);
        signed
    };
    for id in 0..6 * RATE {
        let expires_at = Timestamp(BLOCK_MS * u64::from(1 + id / RATE));
        desk.accept(&chain, from_bank(id, expires_at), 0).unwrap();
    }
    while desk.pending.len() > 0 {
        chain.run(&mut desk, &[], &[]);
    }

    let mut fresh = (1000..).map(|id| from_bank(id, Timestamp(100 * BLOCK_MS)));
    let mut run_block = |_| {
        let mut offered: Vec<_> = fresh.by_ref().take(RATE as usize).collect();
        offered.retain(|&signed| desk.accept(&chain, signed, 0).is_ok());
        chain.run(&mut desk, &offered, &[]).len() as u32
    };
    let ordered = [(); 5].map(&mut run_block);
    assert_eq!(ordered, [0, 0, 0, RATE / 2, RATE]);
}

#[test]
fn a_sender_that_races_twenty_gateways_soon_wastes_little_and_still_spends_all_its_income() {
    const INCOME: u64 = 100;
    const SETTLING_BLOCKS: u32 = 30;
    let mut chain = Chain::new();
    let mut desks: Vec<Desk> = (0..20).map(|_| Desk::new()).collect();
    let mut ids = 1..;
    let (mut carried, mut ordered) = (Vec::new(), Vec::new());
    for round in 0..SETTLING_BLOCKS + 30 {
        let mut income = top_up(INCOME);
        income.transfer.id = payment(round, 2).transfer.id;
        let mut offered = vec![income];
        desks.rotate_left(1);
        for desk in &mut desks {
            offered.extend(desk.revive(&chain, 0));
            let payments = ids.by_ref().map(|id| payment(id, 4));
            offered.extend(payments.take_while(|&signed| desk.accept(&chain, signed, 0).is_ok()));
        }
        let reserve = chain.reserve();
        let block = chain.commit(&offered, &[]);
        desks.iter_mut().for_each(|desk| drop(desk.deliver(&chain, &block, &reserve)));
        carried.push(offered.len() as u64 - 1);
        ordered.push(u64::from(block.header().transfers) - 1);
    }
    let late = |counts: &[u64]| counts[SETTLING_BLOCKS as usize..].iter().sum::<u64>();
    assert_eq!(carried[0], 20 * ordered[0]);
    assert!(late(&carried) <= 3 * late(&ordered));
    assert!(late(&ordered) * 4 >= 29 * INCOME);
}

#[test]
fn restraint_pauses_grow_to_a_bound_and_are_forgotten() {
    let mut restraints = Restraints::default();
    let mut height = Height(1);
    let mut pauses = Vec::new();
    for _ in 0..8 {
        restraints.record(height, &[], &[PAYER]);
        let pause = (0..).find(|&blocks| restraints.allow(PAYER, 0, height.plus(blocks))).unwrap();
        pauses.push(pause);
        height = height.plus(pause + 1);
    }
    assert_eq!(pauses[..5], [0, 1, 2, 4, 8]);
    assert_eq!(pauses[7], RESTRAINT_PAUSE_BLOCKS_MAX);
    assert!(!restraints.allow(PAYER, 1, height));
    restraints.record(height.plus(RESTRAINT_MEMORY_BLOCKS), &[], &[]);
    assert!(restraints.allow(PAYER, 1_000_000, height));
}
