//! The second half of P6: a client that asks for little gets it, however much others have waiting,
//! and those share the rest equally.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use futures::future::join_all;
use tokio::{task::JoinSet, time::sleep};
use tollway_client::{Answer, Node, Outcome, Policy};
use tollway_protocol::{AccountId, Amount, Code, Payee, SignedTransfer, Transfer};
use tollway_rig::{funding::Funding, local::Setup};

use crate::trial::{Payer, Site};

/// Two threads execute about 2,000 a second at most.
const BURN_US: u64 = 1000;
const ACCOUNTS: u32 = 100_000;

/// The senders of each bulk client: three crowds of riders, and one hot sender.
const CROWDS: [Range<u32>; 4] = [10_000..40_000, 40_000..70_000, 70_000..ACCOUNTS, 1..2];
/// What each keeps waiting. Together it is over 30 s of work.
const BACKLOG: usize = 16_000;
const HANDFUL: usize = 250;
/// How many each would get while shares are measured, and the least part of that which it must.
const SHARE: usize = 2000;
pub const SHARE_MIN: f64 = 0.8;
/// They hold what was in the lanes before every client had a backlog.
const SETTLING_BLOCKS: u64 = 3;

const RIDERS: Range<u32> = 100..140;
const FARE_INTERVAL: Duration = Duration::from_millis(250);
/// As long as P6 lets a sender be kept out.
const FARE_LIFE: Duration = Duration::from_secs(10);

/// A bulk client that keeps a backlog.
pub struct Flood {
    payer: Payer,
    waiting: AtomicUsize,
    pub ordered: AtomicUsize,
}

fn fare(payer: &Payer, from: u32, life: Duration) -> SignedTransfer {
    let unsigned =
        payer.client.new_transfer(AccountId(from), Payee::Account(AccountId(2)), Amount(1));
    let unsigned = Transfer { expires_at: (SystemTime::now() + life).into(), ..unsigned };
    payer.signer(unsigned.from)(unsigned)
}

impl Flood {
    pub fn new(site: &Site) -> Arc<Self> {
        Arc::new(Self { payer: Payer::new(site), waiting: 0.into(), ordered: 0.into() })
    }

    /// Sends another transfer for each that gets an outcome. They outlive the small client's fares.
    pub async fn run(self: Arc<Self>, senders: Range<u32>) {
        let policy = Policy { capacity: BACKLOG, ..Policy::default() };
        let (intake, mut outcomes) = self.payer.client.as_sole_signer().pipeline(policy);
        let mut fares = senders.cycle().map(|from| (0, fare(&self.payer, from, 5 * FARE_LIFE)));
        let send = async {
            loop {
                self.waiting.fetch_add(HANDFUL, Relaxed);
                intake.send(fares.by_ref().take(HANDFUL)).await;
            }
        };
        let count = async {
            while let Some(delivered) = outcomes.next().await {
                let ordered = delivered.iter().filter(|it| it.outcome.position().is_some());
                self.ordered.fetch_add(ordered.count(), Relaxed);
                self.waiting.fetch_sub(delivered.len(), Relaxed);
            }
        };
        tokio::join!(send, count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backlog_from_bulk_clients_does_not_crowd_out_single_fares() {
    let setup = Setup { burn_us: BURN_US, ..Setup::default() };
    let site = Site::launch(&setup, &Funding::uniform(ACCOUNTS, 1_000_000_000)).await;
    let floods = CROWDS.map(|_| Flood::new(&site));
    let _tasks: JoinSet<_> =
        floods.iter().zip(CROWDS).map(|(flood, senders)| flood.clone().run(senders)).collect();
    let waiting = || floods.iter().map(|flood| flood.waiting.load(Relaxed)).sum::<usize>();
    let ordered = || floods.each_ref().map(|flood| flood.ordered.load(Relaxed));
    let is_swamped =
        async || waiting() >= CROWDS.len() * BACKLOG && site.refusals("overloaded").await > 0;
    site.network.until("the backlog has built up", is_swamped).await.unwrap();

    let till = Payer::new(&site);
    let pay = async |rider: u32| {
        sleep(FARE_INTERVAL * (rider - RIDERS.start)).await;
        let (ahead, fare) = (waiting(), fare(&till, rider, FARE_LIFE));
        (ahead, till.client.deliver(&[fare], 3 * FARE_LIFE).await.remove(0))
    };
    let in_one_life = async {
        // The client that began a moment sooner had the empty lanes to itself, and owed nobody a share of them.
        let height = site.network.wait_for(0, |_| true).await.unwrap().ordered_height;
        let settled = height.plus(SETTLING_BLOCKS);
        site.network.wait_for(0, |status| status.ordered_height >= settled).await.unwrap();
        let before = ordered();
        sleep(FARE_LIFE).await;
        Vec::from_iter(ordered().into_iter().zip(before).map(|(now, before)| now - before))
    };
    let (fares, shares) = tokio::join!(join_all(RIDERS.map(pay)), in_one_life);
    let (aheads, mut outcomes): (Vec<_>, Vec<Outcome>) = fares.into_iter().unzip();
    site.network.ensure_alive().unwrap();

    // Served in turn, no fare would have lived to reach the head of the line.
    let ahead = aheads.into_iter().min().unwrap();
    println!("at least {ahead} waited, and the bulk clients got {shares:?} in a fare's life");
    assert!(ahead > shares.iter().sum(), "the overload was not real");
    outcomes.retain(|outcome| outcome.position().is_none());
    assert!(outcomes.is_empty(), "{} of {} fares: {outcomes:?}", outcomes.len(), RIDERS.len());
    assert_equal(&shares);

    // They stay equal once the small client has gone.
    let before = ordered();
    let shares = || Vec::from_iter(ordered().into_iter().zip(before).map(|(now, then)| now - then));
    let is_measured = async || shares().iter().sum::<usize>() >= CROWDS.len() * SHARE;
    site.network.until("the bulk clients have had their shares", is_measured).await.unwrap();
    let shares = shares();
    println!("then they got {shares:?}");
    assert_equal(&shares);
}

#[track_caller]
fn assert_equal(shares: &[usize]) {
    assert!(!shares.contains(&0), "a bulk client was starved");
    let equal_share = shares.iter().sum::<usize>() as f64 / shares.len() as f64;
    assert!(shares.iter().all(|&share| share as f64 >= SHARE_MIN * equal_share), "{shares:?}");
}

/// Whether the first row is pending at the node, or already ordered.
async fn takes_first(node: &Node, rows: Vec<SignedTransfer>) -> bool {
    let Ok(mut attempt) = node.submit(rows, Duration::ZERO).await else { return false };
    let Ok(Some(Answer::Refused(refusals))) = attempt.next().await else { return false };
    refusals.iter().all(|refusal| refusal.row > 0 || refusal.code == Code::Duplicate)
}

/// As a lying gateway could, the attacker has the fare first. It hands it to every gateway, on
/// connections that it keeps full of transfers that expire sooner.
#[tokio::test(flavor = "multi_thread")]
async fn a_fare_is_not_held_back_by_an_attacker_who_brought_it_to_every_gateway_first() {
    let setup = Setup { burn_us: BURN_US, ..Setup::default() };
    let site = Site::launch(&setup, &Funding::uniform(ACCOUNTS, 1_000_000_000)).await;
    let (attacker, till) = (Payer::new(&site), Payer::new(&site));
    let (mut riders, nodes) = ((CROWDS[0].start..ACCOUNTS).cycle(), attacker.client.nodes());
    let mut wave = async |first: Option<SignedTransfer>| {
        let sends = nodes.iter().map(|node| {
            let sooner = riders.by_ref().take(HANDFUL).map(|it| fare(&attacker, it, FARE_LIFE));
            takes_first(node, first.into_iter().chain(sooner).collect())
        });
        tokio::join!(join_all(sends), sleep(FARE_INTERVAL / 2)).0
    };
    let is_swamped = async || {
        wave(None).await;
        site.refusals("overloaded").await > 0
    };
    site.network.until("the attacker's flows are full", is_swamped).await.unwrap();

    let victim = [fare(&till, RIDERS.start, 5 * FARE_LIFE)];
    let is_hijacked = async || !wave(Some(victim[0])).await.contains(&false);
    site.network.until("every gateway holds the fare", is_hijacked).await.unwrap();
    tokio::select! {
        outcomes = till.client.deliver(&victim, FARE_LIFE) => {
            assert!(outcomes[0].position().is_some(), "{outcomes:?}");
        }
        _ = async { loop { wave(None).await; } } => {}
    }
}
