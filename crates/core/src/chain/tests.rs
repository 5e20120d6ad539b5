use tollway_protocol::{
    AccountId, Amount, Batch, BatchHeader, ChainSpec, Finalization, Genesis, LaneTip, Payee,
    SecretKey, Signature, SignedTransfer, StateSummary, Timestamp, TransferId, ValidatorSecret,
    limits::PROTOCOL_VERSION,
};

use super::*;
use crate::{
    lanes::{Cut, LaneBatch, Reach, Salt},
    proposer::Turn,
};

pub const BALANCE: u64 = 100;

/// To account 0, with a fee limit of 1 and a worst-case debit of `debit`. It is not signed.
pub fn payment(from: u32, id: u32, debit: u64) -> SignedTransfer {
    let transfer = Transfer {
        from: AccountId(from),
        to: Payee::Account(AccountId(0)),
        amount: Amount(debit - 1),
        fee_limit: Amount(1),
        id: TransferId(u128::from(id).to_le_bytes()),
        expires_at: Timestamp(30_000),
    };
    SignedTransfer { transfer, signature: Signature([0; 64]) }
}

/// A current node at genesis, and every update that it has published. All accounts have one key.
pub struct Node {
    pub spec: Arc<ChainSpec>,
    pub chain: Chain,
    pub updates: Vec<Update>,
    genesis: (ValidBlock, State),
    pub key: SecretKey,
    /// By validator.
    pub identities: Vec<SecretKey>,
}

impl Node {
    pub fn new(k: u64) -> Self {
        Self::among(1, Rules { k, ..Rules::default() }, &[Amount(BALANCE); 3])
    }

    pub fn among(validators: usize, rules: Rules, balances: &[Amount]) -> Self {
        let secrets = (0..validators).map(|number| ValidatorSecret::from_seed([number as u8; 32]));
        let (validators, identities) =
            secrets.map(|secret| (secret.public(), secret.identity)).unzip();
        let key = SecretKey::from_seed([1; 32]);
        let state = State::genesis(balances, key.public().0.repeat(balances.len()).into());
        let genesis = Genesis {
            version: PROTOCOL_VERSION,
            name: "test".into(),
            rules,
            validators,
            account_keys: Hash::ZERO,
            supply: Amount(balances.iter().map(|balance| balance.0).sum()),
            state: *state.summary(),
        };
        let spec = Arc::new(ChainSpec::new(genesis).unwrap());
        let first = ValidBlock::empty(spec.genesis_header());
        let chain = Chain::new(spec.clone(), Arc::default());
        let mut node =
            Self { spec, chain, updates: Vec::new(), genesis: (first, state), key, identities };
        node.start();
        node.apply(Event::CaughtUp(0));
        node
    }

    fn start(&mut self) {
        let (first, state) = self.genesis.clone();
        self.apply(Event::Start(first, None, state));
    }

    pub fn apply(&mut self, event: Event) {
        self.updates.extend(self.chain.apply(event));
    }

    pub fn top(&self) -> Hash {
        self.chain.ordered().unwrap().hash()
    }

    pub fn sign(&self, transfer: Transfer) -> SignedTransfer {
        transfer.sign(&self.spec, &self.key)
    }

    /// From account 1.
    pub fn payment(&self, id: u32, debit: u64) -> SignedTransfer {
        self.sign(payment(1, id, debit).transfer)
    }

    /// For the block after the highest committed one.
    pub fn reserve(&self) -> Reserve {
        self.chain.reserve(self.top()).unwrap()
    }

    pub fn block(&self, hash: Hash) -> Arc<Block> {
        self.chain.get(hash).unwrap().valid.block.clone()
    }

    /// Signed by the gateway of `lane`.
    pub fn batch(
        &self,
        lane: usize,
        previous: LaneTip,
        birth: Timestamp,
        transfers: &[SignedTransfer],
    ) -> LaneBatch {
        let (key, batch) = (&self.identities[lane], Batch::new(transfers));
        let (gateway, length) = (key.public(), transfers.len() as u16);
        let header = BatchHeader { gateway, previous, birth, length, root: batch.digest() };
        LaneBatch::new(header.sign(&self.spec, key), &batch)
    }

    /// An honest leader's cut up to these tips of the lanes, on time. With k = 0 the root that it
    /// carries is that of a block that holds `transfers`.
    pub fn cut(
        &self,
        parent: Hash,
        view: u64,
        tips: &[LaneTip],
        transfers: &[SignedTransfer],
    ) -> Cut {
        let (rules, block, salt) = (&self.spec.genesis().rules, self.block(parent), Salt(view));
        let state_at = |height| self.chain.state_at(parent, height).unwrap();
        let unsigned = Vec::from_iter(transfers.iter().map(|signed| &signed.transfer));
        let carried = match rules.k {
            0 => *state_at(block.height())
                .execute(rules, block.header().time, &unsigned)
                .unwrap()
                .summary(),
            _ => *state_at(rules.carried_height(block.height().next())).summary(),
        };
        let reach = |(lane, tip): (usize, &LaneTip)| Reach {
            batches: (tip.number - block.compact().lane(lane).number) as u16,
            tag: salt.tag(tip.hash),
        };
        let turn = Turn::take(&self.chain, view, parent).unwrap();
        turn.cut(
            block.header().time.plus(rules.block_interval()),
            carried,
            salt,
            tips.iter().enumerate().map(reach).collect(),
        )
    }

    /// A block of these transfers, admitted or not, that moves no lane. It is not put in the tree.
    pub fn child(&self, parent: Hash, view: u64, transfers: &[SignedTransfer]) -> ValidBlock {
        let Cut { time, carried, .. } = self.cut(parent, view, &[], transfers);
        let batches = transfers.chunks(8).map(|part| (0, Arc::new(Batch::new(part)))).collect();
        let CompactBlock { header, lanes, .. } = self.block(parent).compact().clone();
        ValidBlock::notarized(Block::seal(&header, view, time, carried, batches, lanes).into())
    }

    pub fn notarize(&mut self, valid: &ValidBlock) -> Hash {
        self.apply(Event::Insert(valid.clone(), None));
        self.apply(Event::Notarized(valid.block.hash()));
        valid.block.hash()
    }

    pub fn live_ids(&self) -> &LiveIds {
        &self.chain.live_ids
    }

    pub fn finalize(&mut self, valid: &ValidBlock) {
        let (header, finalization) =
            (valid.block.header().clone(), Finalization(Default::default()));
        let finality = Finality { header, descendants: [].into(), finalization };
        let needed_from = finality.header.time.minus(self.spec.longest_lifetime());
        self.chain.live_ids.commit(&valid.summary, needed_from);
        self.apply(Event::Finalized(valid.clone(), finality));
    }

    pub fn commit_next(&mut self, transfers: &[SignedTransfer]) -> ValidBlock {
        let valid = self.child(self.top(), self.chain.ordered().unwrap().view + 1, transfers);
        self.finalize(&valid);
        valid
    }

    pub fn execute_all(&mut self) {
        while let Some(job) = self.chain.next_to_execute() {
            let result = job.before.execute(
                &self.spec.genesis().rules,
                job.block.header().time,
                &unsigned(&job.block),
            );
            self.apply(Event::Executed(job, result));
        }
    }

    /// The heights committed, settled and at the tip in each update since the last call.
    fn stream(&mut self) -> Vec<[Option<u64>; 3]> {
        let heights = |Update { commit, settled, tip, .. }| {
            let commit = commit.map(|it| it.block.height());
            [commit, settled.map(|it| it.state.height()), tip.map(|it| it.whole.height)]
        };
        self.updates.drain(..).map(|update| heights(update).map(|it| Some(it?.0))).collect()
    }
}

pub fn another_root(carried: StateSummary) -> StateSummary {
    StateSummary { burn: Hash::of(&[b"other"]), ..carried }
}

#[test]
fn each_block_is_published_once_though_it_is_replayed_after_a_reset() {
    let mut node = Node::new(1);
    let first = node.commit_next(&[]);
    node.execute_all();
    let second = node.commit_next(&[]);
    let (zero, one, two) = (Some(0), Some(1), Some(2));
    assert_eq!(
        node.stream(),
        [[None, None, zero], [one, None, one], [None, None, one], [two, one, two]]
    );

    node.apply(Event::Reset);
    node.start();
    [first, second].iter().for_each(|valid| node.finalize(valid));
    node.apply(Event::CaughtUp(2));
    assert!(!node.chain.is_current(), "the root that block 2 carries is not checked yet");
    node.execute_all();
    node.apply(Event::CaughtUp(2));
    assert_eq!(node.stream(), [[None; 3], [None, one, None], [None, None, two]]);
}

/// The mempool has let go of that block's transfers, so by an earlier tip their debits count nowhere.
#[test]
fn a_node_that_replays_after_a_reset_is_not_current_below_a_block_that_it_has_published() {
    let mut node = Node::new(3);
    let blocks = [node.commit_next(&[]), node.commit_next(&[node.payment(1, 10)])];
    node.apply(Event::Reset);
    node.start();
    let is_current = blocks.map(|valid| {
        node.finalize(&valid);
        node.apply(Event::CaughtUp(1));
        node.chain.is_current()
    });
    assert_eq!(is_current, [false, true]);
}

#[test]
fn the_blocks_below_a_snapshot_are_published_too_so_that_nothing_in_them_stays_pending() {
    let (mut ahead, mut node) = (Node::new(3), Node::new(3));
    node.apply(Event::Reset);
    node.stream();
    (0..2).for_each(|_| node.finalize(&ahead.commit_next(&[])));
    assert_eq!(node.stream(), [[Some(1), None, None], [Some(2), None, None]]);
}

#[test]
fn a_committed_root_that_differs_leaves_no_tip_in_the_very_update_that_commits_it() {
    let mut node = Node::new(1);
    node.commit_next(&[]);
    node.execute_all();
    node.stream();
    let header = node.child(node.top(), 2, &[]).block.header().clone();
    node.finalize(&ValidBlock::empty(Header { carried: another_root(header.carried), ..header }));
    assert_eq!(node.stream(), [[Some(2), None, None]]);
    assert!(node.chain.divergence().is_some() && node.chain.next_to_execute().is_none());
}

#[test]
fn a_state_from_another_chains_snapshot_diverges_at_the_block_that_carries_its_root() {
    for k in [0, 1, 3] {
        let (mut ours, mut other, mut node) = (Node::new(k), Node::new(k), Node::new(k));
        other.commit_next(&[other.payment(1, 10)]);
        other.execute_all();
        let foreign = other.chain.executed().unwrap().clone();
        node.apply(Event::Reset);
        node.apply(Event::Start(ours.commit_next(&[]), None, foreign));
        for _ in 0..k {
            ours.execute_all();
            node.finalize(&ours.commit_next(&[]));
        }
        node.apply(Event::CaughtUp(1));
        assert!(node.chain.divergence().is_some() && node.chain.tip().is_none(), "k = {k}");
    }
}

#[test]
fn the_tips_reserve_counts_every_committed_debit_once_however_execution_lags() {
    let mut node = Node::new(2);
    let available = |node: &Node| {
        let Tip { whole, reserve, .. } = node.chain.tip().unwrap();
        assert_eq!(reserve.height(), whole.height.next());
        (reserve.available(AccountId(1)).unwrap().0, reserve.is_exact())
    };
    node.commit_next(&[node.payment(1, 10)]);
    assert_eq!(available(&node), (90, true));
    node.commit_next(&[node.payment(2, 20)]);
    assert_eq!(available(&node), (70, false));
    assert!(node.chain.reserve(node.top()).is_none(), "no block is judged on an older base");
    node.execute_all();
    assert_eq!(available(&node), (70, true));
}

#[test]
fn only_notarized_blocks_are_executed_and_a_commit_drops_their_rivals() {
    let mut node = Node::new(3);
    let [loser, winner] = [1, 2].map(|view| node.child(node.top(), view, &[]));
    node.apply(Event::Insert(loser.clone(), None));
    assert!(node.chain.next_to_execute().is_none());
    let lost = node.notarize(&loser);
    node.execute_all();
    node.finalize(&winner);
    assert!(node.chain.get(lost).is_none() && node.chain.rollbacks() == 1);
    node.apply(Event::Insert(loser, None));
    assert!(node.chain.get(lost).is_none());
}

#[test]
fn a_state_computed_before_a_reset_is_not_used_after_it() {
    let mut node = Node::new(3);
    let first = node.commit_next(&[]);
    let job = node.chain.next_to_execute().unwrap();
    node.apply(Event::Reset);
    node.start();
    node.finalize(&first);
    let result = job.before.execute(&node.spec.genesis().rules, job.block.header().time, &[]);
    node.apply(Event::Executed(job, result));
    assert_eq!(node.chain.lag(), 1);
}

#[test]
fn a_breach_is_a_divergence_even_if_its_block_has_lost_to_a_rival() {
    let mut node = Node::new(3);
    node.notarize(&node.child(node.top(), 2, &[node.payment(1, BALANCE + 1)]));
    let job = node.chain.next_to_execute().unwrap();
    node.commit_next(&[]);
    let result = job.before.execute(
        &node.spec.genesis().rules,
        job.block.header().time,
        &unsigned(&job.block),
    );
    node.apply(Event::Executed(job, result));
    assert!(node.chain.divergence().is_some());
}

#[test]
fn blocks_that_nothing_builds_on_do_not_pile_up() {
    let mut node = Node::new(3);
    for view in 1..100 {
        node.apply(Event::Insert(node.child(node.top(), view, &[]), None));
    }
    let views: Vec<_> = node.chain.tentative.values().map(|entry| entry.header().view).collect();
    assert!(views.len() == 1 + DEAD_ENDS_MAX && views.iter().all(|&view| view >= 96));
}
