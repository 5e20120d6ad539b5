//! Blocks for the tests. The store checks no signature, so these have none.

use std::sync::{Arc, LazyLock};

use tollway_ledger::State;
use tollway_protocol::{
    AccountId, Amount, Batch, Block, ChainSpec, Finalization, Genesis, Hash, Header, LaneTip,
    Payee, Rules, Signature, SignedTransfer, Timestamp, Transfer, TransferId, ValidatorSecret,
    limits::PROTOCOL_VERSION,
};

/// Blocks are a second apart, so a transfer could be in four of them.
const LIFETIME_MS: u64 = 3000;

pub fn spec() -> Arc<ChainSpec> {
    static NETWORK: LazyLock<Arc<ChainSpec>> = LazyLock::new(|| spec_with(LIFETIME_MS));
    NETWORK.clone()
}

pub fn spec_with(lifetime_max_ms: u64) -> Arc<ChainSpec> {
    let genesis = Genesis {
        version: PROTOCOL_VERSION,
        name: "store".into(),
        rules: Rules { lifetime_max_ms, ..Rules::default() },
        validators: vec![ValidatorSecret::from_seed([1; 32]).public()],
        account_keys: Hash::ZERO,
        supply: Amount::ZERO,
        state: *State::genesis(&[Amount::ZERO], vec![0; 32].into()).summary(),
    };
    Arc::new(ChainSpec::new(genesis).unwrap())
}

pub fn time(height: u64) -> Timestamp {
    Timestamp(1_000_000 + height * 1000)
}

/// A transfer that expires just after the block at this height, and so fits it and the two before.
pub fn transfer(height: u64, serial: u64) -> Transfer {
    Transfer {
        from: AccountId(serial as u32 % 7),
        to: Payee::Account(AccountId(8)),
        amount: Amount(1),
        fee_limit: Amount(1),
        id: TransferId((u128::from(height) << 64 | u128::from(serial)).to_le_bytes()),
        expires_at: Timestamp(time(height).0 + 500),
    }
}

pub fn batch(transfers: impl IntoIterator<Item = Transfer>) -> Arc<Batch> {
    let sign = |transfer| SignedTransfer { transfer, signature: Signature([7; 64]) };
    Arc::new(Batch::new(&transfers.into_iter().map(sign).collect::<Vec<_>>()))
}

/// `count` batches of `length` transfers for this height, whose serials count up from 0.
pub fn batches(height: u64, count: u64, length: u64) -> Vec<Arc<Batch>> {
    let serials = |number| number * length..(number + 1) * length;
    (0..count).map(|number| batch(serials(number).map(|serial| transfer(height, serial)))).collect()
}

/// The child of `parent`, with every batch from the first lane.
pub fn child(parent: &Header, view: u64, batches: Vec<Arc<Batch>>) -> Arc<Block> {
    let (time, batches) =
        (time(parent.height.next().0), batches.into_iter().map(|batch| (0, batch)));
    let lanes = vec![LaneTip { number: view, hash: parent.hash() }];
    Arc::new(Block::seal(parent, view, time, parent.carried, batches.collect(), lanes))
}

/// The blocks from height 1, each of `count` batches of `length` transfers.
pub fn chain(blocks: u64, count: u64, length: u64) -> Vec<Arc<Block>> {
    let mut parent = spec().genesis_header();
    let next = |height| {
        let block = child(&parent, height, batches(height, count, length));
        parent = block.header().clone();
        block
    };
    (1..=blocks).map(next).collect()
}

pub fn finalization(block: &Block) -> Finalization {
    Finalization(block.hash().0.to_vec().into())
}
