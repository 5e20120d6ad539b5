//! Replays a trace against a running network, open loop, and records what became of each row.
//!
//! `script` reads the trace, `signer` signs it ahead of time, and `sender` sends each row when it
//! is due: `payments` through the client, and `junk` past it. Answers land in the `tally`, which
//! keeps a few bytes a row. The trace is then read once more, to write the outcomes and the record.

mod expiring;
mod gates;
mod junk;
mod monitor;
mod payments;
mod refusals;
mod script;
mod sender;
mod signer;
mod tally;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    runtime::Handle,
    sync::watch,
    task::{JoinHandle, spawn_blocking},
};
use tollway_client::Client;
use tollway_datadir::read_json;
use tollway_protocol::{AccountId, Height};

use self::{
    expiring::Expiring,
    gates::Gates,
    monitor::{Monitor, SCRAPE_SECONDS},
    payments::Payments,
    script::{Part, Prospect, Script},
    sender::Sender,
    signer::Signer,
    tally::{Fates, Tally},
};
use crate::{
    folder::{Folder, write_json},
    limits::{QUIET, SIGN_AHEAD_ROWS, SIGNING_ROWS, WIND_DOWN},
    local::Usage,
    outcomes::{self, Answer},
    report::{self, Record},
    trace::{Shard, Trace},
};

/// Time for the first rows to be signed and the threads to start.
const HEAD_START: Duration = Duration::from_millis(300);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The folder for outcomes.csv and record.json.
    #[arg(long)]
    pub out: PathBuf,
    /// Send only part I of N, counting from 0 or from 1.
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub shard: Shard,
    /// Use only the nodes with these numbers.
    #[arg(long, value_delimiter = ',')]
    pub nodes: Vec<usize>,
    /// Time zero, in seconds since the Unix epoch, so that shards agree on it.
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<f64>,
    /// Rows to keep signed ahead of their time, at 340 bytes each.
    #[arg(long, value_name = "ROWS", default_value_t = SIGN_AHEAD_ROWS)]
    pub sign_ahead: usize,
    /// Keep at most so many funded payments under way, and send the rest late. The load is then a closed loop.
    //
    // It measures the highest rate without the cost of refusals. It is off because waits then mean nothing.
    // Use it to compare with a system whose load is bounded. See `journal/quick-client.md`.
    #[arg(long, value_name = "ROWS")]
    pub under_way: Option<usize>,
    /// Send one in 100 of the riders' rows in a request of its own, as a gate does, and time the declines of
    /// empty cards. Both are reported apart.
    //
    // It is off because at the highest rates those requests cost capacity. Turn it on to measure waits.
    // See `journal/gates.md`.
    #[arg(long)]
    pub singly: bool,
    /// Let `expiring` rows live long enough for so many blocks, to aim past a gateway's margin.
    #[arg(long, value_name = "BLOCKS", default_value_t = 0)]
    pub expiring_blocks: u32,
    /// How often to read the nodes' metrics.
    #[arg(long, value_name = "SECONDS", default_value_t = SCRAPE_SECONDS, value_parser = clap::value_parser!(u16).range(1..))]
    pub scrape_seconds: u16,
    /// Is told time zero, as soon as that is chosen.
    #[arg(skip)]
    pub zero: watch::Sender<Option<Instant>>,
    /// The nodes' process ids, if they are known, to read their usage from the kernel.
    #[arg(skip)]
    pub process_ids: Vec<u32>,
    /// See [`Run::other_senders`].
    #[arg(skip)]
    pub other_senders: Vec<AccountId>,
}

/// What an audit needs to know of a run, beside its outcomes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
    pub trace: Trace,
    pub shard: Shard,
    /// No row can be in this block or an earlier one.
    pub height_before: Height,
    /// No certified row is in a later block than this.
    pub height_after: Height,
    /// Accounts that others pay from too, so that not every transfer of theirs has a row.
    #[serde(default)]
    pub other_senders: Vec<AccountId>,
}

impl Options {
    pub fn new(out: impl Into<PathBuf>) -> Self {
        Self {
            out: out.into(),
            shard: Shard::WHOLE,
            nodes: Vec::new(),
            start_at: None,
            sign_ahead: SIGN_AHEAD_ROWS,
            under_way: None,
            singly: false,
            expiring_blocks: 0,
            scrape_seconds: SCRAPE_SECONDS,
            zero: watch::Sender::default(),
            process_ids: Vec::new(),
            other_senders: Vec::new(),
        }
    }
}

impl Run {
    const FILE: &str = "run.json";

    pub fn read(out: &Path) -> Result<Self> {
        read_json(&out.join(Self::FILE))
    }
}

/// Runs the trace and writes the results to `options.out`. Prints `started` at time zero.
pub async fn load(folder: &Folder, trace: &Trace, options: &Options) -> Result<Record> {
    fs::create_dir_all(&options.out)?;
    let spec = Arc::new(folder.spec()?);
    let nodes = chosen_nodes(folder, &options.nodes)?;
    let client = Client::new(spec.clone(), nodes.iter().map(|&node| folder.api(node)))?;
    let client = client.with_signer(folder.signer()?);
    let signer = Signer::new(spec.clone(), folder.seed()?);

    let (script, lines, fates, signing_time) = {
        let (trace, signer, opening) = (trace.clone(), signer.clone(), folder.opening_balances()?);
        let (shard, sign_ahead, fee) =
            (options.shard, options.sign_ahead, spec.newest_epoch().rules().fee);
        spawn_blocking(move || {
            let script = Script::survey(&trace, shard, fee, opening)?;
            let (lines, rows) = (script.lines()?, script.rows.min(sign_ahead));
            let fates = Fates::open(script.rows);
            anyhow::Ok((script, lines, fates, signer.time_for(rows)))
        })
        .await??
    };
    let height_before = greet(&client).await;
    let mut gates_client = None;
    if options.singly {
        gates_client = Some(Gates::connect(folder, &client).await?);
    }

    let wall_zero = match options.start_at {
        Some(seconds) => UNIX_EPOCH + Duration::try_from_secs_f64(seconds)?,
        None => SystemTime::now() + HEAD_START + signing_time.mul_f32(1.2),
    };
    let lead = wall_zero.duration_since(SystemTime::now());
    let zero = Instant::now() + lead.context("--start-at had passed once the trace was read")?;
    options.zero.send_replace(Some(zero));
    let (ready, signed) = mpsc::sync_channel(options.sign_ahead / SIGNING_ROWS + 1);
    let signing = spawn_blocking({
        let signer = signer.clone();
        move || signer.sign_all(lines, wall_zero.into(), ready)
    });

    let tally = Arc::new(Mutex::new(Tally::new(zero, fates)));
    let payments = [Prospect::Funded, Prospect::Hopeful, Prospect::Hopeless]
        .map(|prospect| Payments::open(&client, (prospect, options.under_way), &signer, &tally));
    let intakes = payments.each_ref().map(|payments| payments.intake.clone());
    let mut payments = Vec::from(payments);
    let gates = gates_client.map(|client| {
        Gates::open(client, script.hot_senders.clone(), &signer, &tally, &mut payments)
    });
    let expiring = Expiring {
        client: client.clone(),
        signer: signer.clone(),
        tally: tally.clone(),
        blocks: options.expiring_blocks,
    };
    let sender = Sender {
        expiring: expiring.start(),
        first_node: options.shard.index as usize,
        intakes,
        gates: gates.clone(),
        tally: tally.clone(),
        client: client.clone(),
        zero,
    };
    let runtime = Handle::current();
    let sending = spawn_blocking(move || sender.run(&runtime, signed.into_iter().flatten()));
    let watched = nodes.iter().skip(options.shard.index as usize);
    let watched = watched.step_by(options.shard.count as usize).map(|&node| {
        Ok((node, folder.probe(folder.api(node))?, options.process_ids.get(node).copied()))
    });
    let monitor = Monitor::start(
        zero,
        options.scrape_seconds,
        watched.collect::<Result<Vec<_>>>()?.into_iter(),
    );

    tokio::time::sleep_until(zero.into()).await;
    println!("started at {:.3}", wall_zero.duration_since(UNIX_EPOCH)?.as_secs_f64());
    let usage_before = Usage::of(std::process::id())?;
    wait_for_quiet(&script, &tally, &sending).await;
    signing.await??;
    wind_down(&payments, &tally).await;

    let mut record = Record::new(script.length_us, spec.newest_epoch().validators().len());
    record.nodes = monitor.finish().await;
    record.scrape_seconds = options.scrape_seconds.into();
    let cpu_seconds = Usage::of(std::process::id())?.cpu_seconds - usage_before.cpu_seconds;
    let busy_seconds = (tally.lock().last_commit - zero).as_secs_f64().max(record.seconds as f64);
    record.load_cores = cpu_seconds / busy_seconds;
    refusals::confirm(&client, &payments, &signer, &tally).await?;
    let out = options.out.clone();
    let write =
        move || write_outcomes(&script, &signer, gates.as_ref(), &tally.lock(), record, &out);
    let record = spawn_blocking(write).await??;
    let height_after = record.last_height().unwrap_or(height_before);
    let (shard, other_senders) = (options.shard, options.other_senders.clone());
    let run = Run { trace: trace.clone(), shard, height_before, height_after, other_senders };
    write_json(&options.out.join(Run::FILE), &run)?;
    write_json(&options.out.join(report::RECORD_FILE), &record)?;
    Ok(record)
}

fn chosen_nodes(folder: &Folder, chosen: &[usize]) -> Result<Vec<usize>> {
    ensure!(chosen.iter().all(|&node| node < folder.nodes()), "--nodes names no such node");
    Ok(if chosen.is_empty() { (0..folder.nodes()).collect() } else { chosen.to_vec() })
}

/// Opens the connections before they are timed, and returns a height that the chain has reached.
async fn greet(client: &Client) -> Height {
    let ask = |node: &tollway_client::Node| {
        let node = node.clone();
        async move { tokio::time::timeout(STATUS_WAIT, node.status()).await.ok()?.ok() }
    };
    let statuses = join_all(client.nodes().iter().map(ask)).await;
    let mut heights: Vec<_> = statuses.iter().flatten().map(|node| node.ordered_height).collect();
    heights.sort_unstable();
    // The middle one, since the highest may be a liar's.
    heights.get(heights.len() / 2).copied().unwrap_or_default()
}

/// Returns once all is sent, and either all is answered or nothing has committed for a while.
async fn wait_for_quiet(script: &Script, tally: &Mutex<Tally>, sending: &JoinHandle<()>) {
    let style = ProgressStyle::with_template("{elapsed} {wide_bar} {human_pos}/{human_len} {msg}");
    let progress = ProgressBar::new(script.rows as u64).with_style(style.expect("it is valid"));
    let mut all_sent_at = None;
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        if sending.is_finished() {
            all_sent_at.get_or_insert_with(Instant::now);
        }
        let Tally { sent, concluded, certified, last_commit, .. } = *tally.lock();
        progress.set_position(sent);
        progress.set_message(format!("sent, {certified} certified, {} waiting", sent - concluded));
        if all_sent_at.is_some_and(|at| concluded == sent || last_commit.max(at).elapsed() > QUIET)
        {
            return progress.finish_and_clear();
        }
    }
}

async fn wind_down(payments: &[Payments], tally: &Mutex<Tally>) {
    tally.lock().is_ending = true;
    join_all(payments.iter().map(Payments::wind_down)).await;
    let deadline = Instant::now() + WIND_DOWN;
    let is_done = |tally: &Tally| tally.concluded == tally.sent;
    while !is_done(&tally.lock()) && Instant::now() < deadline {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
    }
}

fn write_outcomes(
    script: &Script,
    signer: &Signer,
    gates: Option<&Gates>,
    tally: &Tally,
    mut record: Record,
    out: &Path,
) -> Result<Record> {
    let mut file = outcomes::Writer::create(out)?;
    let mut senders = vec!["riders".to_owned()];
    senders.extend(script.hot_senders.iter().map(|account| format!("account {account}")));
    let gates_group = senders.len();
    senders.extend(gates.map(|_| "gates".to_owned()));
    record.name_groups(senders);
    tally.declines.iter().for_each(|&(due_us, wait)| record.add_decline(due_us, wait));
    for line in script.lines()? {
        let line = line?;
        let outcome = tally.outcome(&line);
        file.write(Answer { row: line.number, id: signer.id(line.id_of), outcome })?;
        let hot = script.hot_senders.iter().position(|&account| account == line.row.terms.from);
        let is_gates = gates.is_some_and(|it| it.takes(line.slot, line.part, line.row.terms.from));
        let group = if is_gates { gates_group } else { hot.map_or(0, |index| index + 1) };
        let class = match line.part {
            Part::Payment { prospect: Prospect::Funded, .. } => report::Class::Funded { group },
            Part::Payment { .. } => report::Class::Unfunded,
            Part::Invalid => report::Class::Invalid,
            Part::Expiring => report::Class::Expiring,
            Part::Forgery => report::Class::Forged,
            Part::Repeat { .. } => report::Class::Repeat,
            Part::Raced { .. } => report::Class::Raced,
        };
        record.add(class, line.row.at_us, outcome);
        if matches!(class, report::Class::Funded { .. }) && tally.has_expired(line.slot) {
            record.expired += 1;
        }
    }
    file.finish()?;
    record.send_lateness = tally.send_lateness.clone();
    record.read_lateness = tally.read_lateness.clone();
    Ok(record)
}
