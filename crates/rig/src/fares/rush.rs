//! `tollway-rig journeys`: a rush hour in which half the transfers are holds and captures, and a tenth are splits.
//! Or one in which all are draws.
//!
//! A capture names its hold's position, so this traffic cannot be written as a trace. Captures are signed
//! during the run, and all else before it.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::mpsc;
use tollway_client::{Client, Delivered, Policy};
use tollway_protocol::{
    AccountId, Action, Amount, Height, HoldId, Leg, Legs, Mandate, Payee, SignedTransfer,
    Timestamp, Transfer, test_seed::TestSeed,
};

use crate::{
    audit::{self, Ledger},
    funding::Funding,
    limits::LIFETIME,
    local::{LocalNetwork, Setup, Usage},
};

const BALANCE: u64 = 1_000_000_000;
const FARE: Amount = Amount(250);

/// Accounts from 1 to this are operators, and account 1 is paid half of all fares.
const OPERATORS: u32 = 1000;

const TICK: Duration = Duration::from_millis(2);
const TICKS_SIGNED_AHEAD: usize = 100;

/// From a hold's certificate to its capture. Waits are measured from twice this on, once the mix is steady.
const RIDE: Duration = Duration::from_secs(3);

#[derive(Clone, clap::Args)]
pub struct Rush {
    #[command(flatten)]
    setup: Setup,
    #[arg(long, default_value_t = 12_000_000, value_parser = clap::value_parser!(u32).range(2000..))]
    accounts: u32,
    /// Transfers a second.
    #[arg(long, default_value_t = 90_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(8..))]
    seconds: u64,
    /// Send only plain payments between the same accounts, for comparison.
    #[arg(long)]
    plain: bool,
    /// Send only draws. Every rider first gives one operator a mandate, which is not measured.
    #[arg(long, conflicts_with = "plain")]
    draws: bool,
}

/// Signed transfers, and how many captures go with them.
type Tick = (Vec<SignedTransfer>, usize);

/// Certified holds, each with the time of its certificate.
type Riding = Mutex<VecDeque<(Instant, HoldId)>>;

impl Rush {
    pub async fn run(self) -> Result<()> {
        let (scratch, funding) = (tempfile::tempdir()?, Funding::uniform(self.accounts, BALANCE));
        let network = LocalNetwork::launch(scratch.path(), &self.setup, &funding).await?;
        let mandates = if self.draws { self.give_mandates(&network).await? } else { 0 };
        let usage = || Usage::of(network.process(0)?.id());
        let before = usage()?;
        let (mut waits, sent, last) = self.load(&network).await?;
        let after = usage()?;

        network.wait_for(0, |status| status.executed_height >= last).await?;
        let (mut ledger, folder) = (Ledger::starting_at(Height(1)), network.folder());
        ledger.complete(&network.reader(0)?).await?;
        let findings = audit::replay(&ledger, &folder.spec()?, &folder.opening_balances()?);
        ensure!(findings.kinds().is_empty(), "the ledger is wrong: {findings:?}");
        let ordered: usize = ledger.blocks.iter().map(|block| block.transfers.len()).sum();
        let ordered = ordered - mandates;
        ensure!(ordered == sent, "{sent} transfers were certified, and the ledger has {ordered}");
        let with_terms: usize = ledger.blocks.iter().map(|block| block.with_terms.len()).sum();
        let with_terms = with_terms - mandates;
        waits.sort_unstable();
        println!(
            "audit=clean transfers={sent} with_terms={with_terms} p50_ms={} p99_ms={} cpu_us={:.1} node_mb={}",
            waits[waits.len() / 2].as_millis(),
            waits[waits.len() * 99 / 100].as_millis(),
            (after.cpu_seconds - before.cpu_seconds) * 1e6 / sent as f64,
            after.private_bytes >> 20,
        );
        Ok(())
    }

    /// Returns how many there are, once they all count.
    async fn give_mandates(&self, network: &LocalNetwork) -> Result<usize> {
        let folder = network.folder();
        let (client, seed) = (Client::new(folder.spec()?.into(), folder.apis())?, folder.seed()?);
        let give = |&account: &AccountId| {
            let mandate =
                Mandate::new(operator_of(account), Amount(99_999), Duration::from_hours(24));
            let to = Action::Mandate { account, mandate }.into();
            client
                .new_transfer(account, to, Amount::ZERO)
                .sign(client.spec(), &seed.account_key(account))
        };
        let (riders, mut last) =
            (Vec::from_iter((OPERATORS + 1..self.accounts).map(AccountId)), None);
        for riders in riders.chunks(self.rate as usize * 4) {
            let signed: Vec<_> = riders.par_iter().map(give).collect();
            for outcome in client.as_sole_signer().deliver(&signed, LIFETIME).await {
                last = last.max(Some(outcome.position().with_context(|| format!("{outcome:?}"))?));
            }
        }
        let counts_at = last.context("there are no riders")?.height.plus(client.spec().k());
        network.wait_for(0, |status| status.executed_height > counts_at).await?;
        Ok(riders.len())
    }

    /// The measured waits, how many transfers were sent, and the last one's block. Fails unless all are certified.
    async fn load(&self, network: &LocalNetwork) -> Result<(Vec<Duration>, usize, Height)> {
        let (folder, riding) = (network.folder(), Arc::new(Riding::default()));
        let (client, seed) = (Client::new(folder.spec()?.into(), folder.apis())?, folder.seed()?);
        let (intake, mut outcomes) = client.as_sole_signer().pipeline(Policy::default());
        let (zero, script) = self.script(&client, seed)?;
        let (ready, mut signed) = mpsc::channel(TICKS_SIGNED_AHEAD);
        let holds = riding.clone();
        std::thread::spawn(move || {
            let keys = Vec::from_iter((0..=OPERATORS).map(|it| seed.account_key(AccountId(it))));
            for (tick, (mut batch, captures)) in (0..).zip(script) {
                let ended = |_| holds.lock().pop_front_if(|(at, _)| at.elapsed() >= RIDE);
                batch.extend((0..captures).map_while(ended).map(|(_, hold)| {
                    client.new_capture(hold, FARE).sign(client.spec(), &keys[hold.payee.index()])
                }));
                if ready.blocking_send((tick, batch)).is_err() {
                    break;
                }
            }
        });
        tokio::spawn(async move {
            while let Some((tick, batch)) = signed.recv().await {
                tokio::time::sleep_until((zero + TICK * tick).into()).await;
                intake.send(std::iter::repeat(u64::from(tick)).zip(batch)).await;
            }
        });
        let (mut waits, mut sent, mut last) = (Vec::new(), 0, Height::GENESIS);
        while let Some(delivered) = outcomes.next().await {
            for Delivered { tag, transfer, outcome, at } in delivered {
                let position =
                    outcome.position().with_context(|| format!("{transfer:?}: {outcome:?}"))?;
                riding.lock().extend(HoldId::of(&transfer, position).map(|hold| (at, hold)));
                let due = TICK * tag as u32;
                if due >= 2 * RIDE {
                    waits.push(at - (zero + due));
                }
                (sent, last) = (sent + 1, last.max(position.height));
            }
        }
        Ok((waits, sent, last))
    }

    /// Time zero, and what to send in each tick.
    fn script(&self, client: &Client, seed: TestSeed) -> Result<(Instant, Vec<Tick>)> {
        let due_by = |tick: u32| (f64::from(self.rate) * (TICK * tick).as_secs_f64()) as usize;
        let operators_keys =
            Vec::from_iter((0..=OPERATORS).map(|it| seed.account_key(AccountId(it))));
        let sign_tick = |tick: u32, zero: Timestamp| {
            let (count, expires_at) =
                (due_by(tick + 1) - due_by(tick), zero.plus(TICK * tick + LIFETIME));
            let sign = |it: Transfer| {
                let transfer = Transfer { expires_at, ..it };
                match operators_keys.get(it.from.index()) {
                    Some(key) => transfer.sign(client.spec(), key),
                    None => transfer.sign(client.spec(), &seed.account_key(it.from)),
                }
            };
            let batch = Vec::from_iter((0..count).filter_map(|_| self.transfer(client)).map(sign));
            let captures = count - batch.len();
            (batch, captures)
        };
        let ticks = Duration::from_secs(self.seconds).div_duration_f64(TICK) as u32;
        // A twentieth shows how long all will take, and twice that is allowed.
        let began = Instant::now();
        (0..ticks / 20).into_par_iter().for_each(|tick| drop(sign_tick(tick, Timestamp(0))));
        let lead = began.elapsed() * 40 + TICK * TICKS_SIGNED_AHEAD as u32;
        let (zero, wall_zero) = (Instant::now() + lead, Timestamp::from(SystemTime::now() + lead));
        let script = (0..ticks).into_par_iter().map(|tick| sign_tick(tick, wall_zero)).collect();
        ensure!(Instant::now() < zero, "signing took too long: is the machine busy?");
        Ok((zero, script))
    }

    /// `None` stands for a capture.
    fn transfer(&self, client: &Client) -> Option<Transfer> {
        let operator =
            || AccountId(if rand::random() { 1 } else { rand::random_range(2..=OPERATORS) });
        let rider = AccountId(rand::random_range(OPERATORS + 1..self.accounts));
        let made = match rand::random_range(0..100) {
            _ if self.draws => Ok(client.new_draw(rider, operator_of(rider), FARE)),
            0..25 if !self.plain => return None,
            25..50 if !self.plain => {
                client.new_hold(rider, operator(), Amount(900), Duration::from_hours(2))
            }
            50..60 if !self.plain => {
                let legs = Legs::new([(); 3].map(|()| Leg { to: operator(), amount: FARE }));
                client.new_split(rider, legs.expect("three legs are allowed"))
            }
            _ => Ok(client.new_transfer(rider, Payee::Account(operator()), FARE)),
        };
        Some(made.expect("the terms are valid"))
    }
}

/// As with fares, account 1 has half of the riders.
fn operator_of(AccountId(rider): AccountId) -> AccountId {
    AccountId(if rider % 2 == 0 { 1 } else { 2 + rider % (OPERATORS - 1) })
}
