//! What a state costs whose accounts were opened after genesis and have tapped, beside one of genesis accounts.
//!
//!     cargo run --release -p tollway-ledger --example real_accounts opened 12000000
//!     cargo run --release -p tollway-ledger --example real_accounts genesis 12000000
//!
//! Set `RAYON_NUM_THREADS=1` for core time. Nothing touches the disk.

#![expect(clippy::disallowed_methods, reason = "it measures time")]

use std::{
    env, fs, io,
    process::{Command, Stdio},
    sync::LazyLock,
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use tollway_ledger::{GenesisKeys, Restore, State};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Genesis, Hash, Payee, PublicKey, Reference, Rules, SecretKey,
    Signature, SignedTap, StateSummary, Tap, Timestamp, Transfer, TransferId, ValidatorSecret,
    limits::PROTOCOL_VERSION,
};

/// The allocator of the `tollway` program.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The operator, the gates and the fee collector, which are in genesis either way.
const FIRST_RIDER: u32 = 1000;
const BLOCK: u32 = 45_000;
const MEASURED_BLOCKS: u32 = 32;
const BALANCE: Amount = Amount(1 << 30);

fn main() {
    let arguments = Vec::from_iter(env::args().skip(1));
    let usage = "give `opened` or `genesis`, and how many accounts";
    let [kind, accounts] = &arguments[..] else { panic!("{usage}") };
    let accounts: u32 = accounts.parse().expect(usage);
    let (keys, mut state) = match kind.as_str() {
        "opened" => opened(accounts),
        "genesis" => genesis(accounts),
        "restore" => return restore(accounts),
        _ => panic!("{usage}"),
    };
    println!("memory: {} MB", memory_mb("RssAnon:"));

    let spec = spec();
    let sign = |from: AccountId| {
        transfer(from, Payee::Account(gate()), Amount(250)).sign(&spec, secret(from))
    };
    for batch in [16, 256] {
        let fares = Vec::from_iter((0..BLOCK).map(|_| sign(rider(accounts))));
        let (are_signed, took) =
            timed(|| fares.chunks(batch).all(|it| state.are_signed(&spec, it) == Ok(true)));
        assert!(are_signed);
        println!("verifying {batch} at a time: {:.2} µs a fare", micros_each(took, BLOCK));
    }

    let before = chunk_hashes(&state);
    let mut took = Duration::ZERO;
    for counter in 2..2 + u64::from(MEASURED_BLOCKS) {
        let fare = |_| match kind.as_str() {
            "opened" => tap(rider(accounts), counter),
            _ => transfer(rider(accounts), Payee::Account(gate()), Amount(250)),
        };
        let block = Vec::from_iter((0..BLOCK).map(fare));
        took += timed(|| state = execute(&state, &block)).1;
    }
    println!("executing: {:.2} µs a fare", micros_each(took, MEASURED_BLOCKS * BLOCK));

    let ((bytes, after), took) = timed(|| {
        let after = chunk_hashes(&state);
        (after.iter().map(|(length, _)| length).sum::<usize>(), after)
    });
    let changed = after.iter().zip(&before).filter(|(now, then)| now != then).count();
    println!(
        "a snapshot: {} MB in {took:.1?}. {changed} of its {} chunks changed in {MEASURED_BLOCKS} blocks",
        bytes >> 20,
        after.len()
    );

    // In another process, since this one's allocator keeps what it has freed.
    let mut child = Command::new(env::current_exe().unwrap());
    let mut child = child
        .args(["restore", &(keys.len() / 32).to_string()])
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    let mut pipe = child.stdin.take().unwrap();
    borsh::to_writer(&mut pipe, state.summary()).unwrap();
    for number in 0..state.chunks() {
        borsh::to_writer(&mut pipe, &state.chunk(number).unwrap()[..]).unwrap();
    }
    drop(state);
    assert!(child.wait().unwrap().success());
}

fn restore(first_accounts: u32) {
    let (mut input, mut chunks) = (io::stdin().lock(), Vec::new());
    let summary = StateSummary::deserialize_reader(&mut input).unwrap();
    let keys = GenesisKeys::from(vec![0; 32 * first_accounts as usize]);
    let restore = Restore::new(summary, Rules::default().version, keys);
    while chunks.len() < restore.chunks() as usize {
        let bytes = Vec::<u8>::deserialize_reader(&mut input).unwrap();
        chunks.push(restore.check(chunks.len() as u32, bytes.into()).unwrap());
    }
    let (restored, took) = timed(|| restore.finish(chunks).unwrap());
    assert_eq!(*restored.summary(), summary);
    println!("restoring: {took:.1?} to join the chunks, and at most {} MB", memory_mb("VmHWM:"));
}

/// Accounts share them, since millions would take minutes to make. Few batches have one twice.
static KEYS: LazyLock<Vec<(SecretKey, PublicKey)>> = LazyLock::new(|| {
    let secrets = (0..1 << 16).map(|_| SecretKey::from_seed(rand::random()));
    secrets.map(|secret| (secret.clone(), secret.public())).collect()
});

fn secret(account: AccountId) -> &'static SecretKey {
    &KEYS[account.index() % KEYS.len()].0
}

fn public(account: AccountId) -> PublicKey {
    KEYS[account.index() % KEYS.len()].1
}

fn spec() -> ChainSpec {
    let genesis = Genesis {
        version: PROTOCOL_VERSION,
        name: "real accounts".into(),
        rules: Rules::default(),
        validators: vec![ValidatorSecret::from_seed([1; 32]).public()],
        account_keys: Hash::ZERO,
        supply: Amount::ZERO,
        state: *State::genesis(&[Amount::ZERO], vec![0; 32].into()).summary(),
    };
    ChainSpec::new(genesis).expect("only its id is used")
}

fn genesis(accounts: u32) -> (GenesisKeys, State) {
    let keys = (0..accounts).flat_map(|number| public(AccountId(number)).0);
    let keys = GenesisKeys::from(Vec::from_iter(keys));
    let mut balances = vec![BALANCE; accounts as usize];
    balances[1] = Amount(1 << 62);
    (keys.clone(), execute(&State::genesis(&balances, keys), &[]))
}

/// Each card is opened, and taps once.
fn opened(accounts: u32) -> (GenesisKeys, State) {
    let (keys, mut state) = genesis(FIRST_RIDER);
    while state.accounts() < accounts {
        let cards = state.accounts()..accounts.min(state.accounts() + BLOCK);
        let open = |card| transfer(AccountId(1), Payee::New(public(AccountId(card))), BALANCE);
        state = execute(&state, &Vec::from_iter(cards.clone().map(open)));
        state = execute(&state, &Vec::from_iter(cards.map(|card| tap(AccountId(card), 1))));
    }
    (keys, state)
}

fn execute(state: &State, block: &[Transfer]) -> State {
    let next = state.execute(&Rules::default(), Timestamp(0), &Vec::from_iter(block));
    next.expect("every account is funded")
}

fn rider(accounts: u32) -> AccountId {
    AccountId(rand::random_range(FIRST_RIDER..accounts))
}

fn gate() -> AccountId {
    AccountId(rand::random_range(2..FIRST_RIDER))
}

fn transfer(from: AccountId, to: Payee, amount: Amount) -> Transfer {
    let (fee_limit, id) = (Amount(1000), TransferId([0; 16]));
    Transfer { from, to, amount, fee_limit, id, expires_at: Timestamp(0) }
}

fn tap(card: AccountId, counter: u64) -> Transfer {
    let (to, amount, reference) = (gate(), Amount(250), Reference::default());
    let tap = Tap { card, to, amount, counter, valid_until: Timestamp(0), key: None, reference };
    transfer(to, SignedTap { tap, signature: Signature([0; 64]) }.present(), amount)
}

/// Each chunk's length, and the hash of its leaves. The proof after those changes with any block.
fn chunk_hashes(state: &State) -> Vec<(usize, Hash)> {
    const LEAVES_BYTES: usize = 512 << 10;
    let chunks = (0..state.chunks()).map(|number| state.chunk(number).unwrap());
    chunks.map(|it| (it.len(), Hash::of(&[&it[..it.len().min(LEAVES_BYTES)]]))).collect()
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}

fn micros_each(took: Duration, count: u32) -> f64 {
    took.as_secs_f64() * 1e6 / f64::from(count)
}

/// 0 on a system with no `/proc`.
fn memory_mb(field: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kilobytes =
        status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    kilobytes.and_then(|text| text.parse::<u64>().ok()).unwrap_or(0) >> 10
}
