//! `tollway-rig faults`: a fresh local network under load and a seed's faults, recorded and checked.

mod cuts;
mod disk;
mod saboteur;
mod schedule;
mod timeline;

use std::{
    collections::BTreeSet,
    env, fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use clap::ValueEnum;

pub use self::cuts::Cuts;
use self::{saboteur::Saboteur, schedule::Kind, timeline::Timeline};
use crate::{
    check::{Findings, History, NodeNumber, check},
    folder::write_json,
    funding::Funding,
    local::{Liars, LocalNetwork, Setup},
    record::{Recording, Workload, write_history},
};

const OPENING_BALANCE: u64 = 1_000_000_000;

#[derive(Debug, clap::Args)]
pub struct Faults {
    #[command(flatten)]
    workload: Workload,
    #[command(flatten)]
    setup: Setup,
    #[arg(long, default_value_t = 100_000)]
    accounts: u32,
    /// Add no follower. It shares each fault of validator 0, and only it has statements to check.
    //
    // It saves a process. It is off because statements then go unchecked. Use it when cores are short. Its
    // gain was not measured. See `journal/checker.md`.
    #[arg(long)]
    no_follower: bool,
    /// Also stop that follower for this long, and add a second that suffers no fault. Make it longer
    /// than validators keep blocks, and the first has to fetch history from the second.
    #[arg(long, conflicts_with = "no_follower")]
    follower_outage_s: Option<u64>,
    /// How often the nodes save their state.
    #[arg(long, default_value_t = 5)]
    snapshot_interval_s: u64,
    /// The kinds of fault to draw from. The default is all.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Kind>,
    /// Make no fault but the lies.
    //
    // It shows what the lies do alone. It is off because faults are what this command is for. Use it for a
    // control. Its gain was not measured. See `journal/joint-lies.md`.
    #[arg(long, conflicts_with = "only")]
    none: bool,
    #[command(flatten)]
    liars: Liars,
    /// Keep the network, its logs, the history and the report in this new folder. Without it, they
    /// are kept only if the run fails.
    #[arg(long)]
    out: Option<PathBuf>,
}

impl Faults {
    pub async fn run(self) -> Result<()> {
        let root = match &self.out {
            Some(out) => out.clone(),
            None => tempfile::Builder::new().prefix("tollway-faults-").tempdir()?.keep(),
        };
        let (history, timeline) = self.record(&root).await?;
        let findings = check(&history)?;
        println!("{timeline}\n\n{findings}");
        if findings.is_clean() && self.out.is_none() {
            return Ok(fs::remove_dir_all(root)?);
        }
        write_report(&root, &history, &timeline, &findings)?;
        ensure!(findings.is_clean(), "a promise was broken: see {}", root.display());
        Ok(())
    }

    async fn record(&self, root: &Path) -> Result<(History, Timeline)> {
        let validators = self.setup.validators;
        let mut network = self.launch(root).await?;
        let liars = BTreeSet::from_iter(self.liars.among(&network)?);
        let numbers = liars.iter().map(|&liar| liar as NodeNumber).collect();
        let recording = Recording::start(network.folder(), &self.workload, numbers)?;

        let length = Duration::from_secs(self.workload.seconds);
        let mut schedule = schedule::draw(self.workload.seed, validators, length, self.kinds());
        if let Some(seconds) = self.follower_outage_s {
            schedule.push(schedule::outage(validators, length / 10, Duration::from_secs(seconds)));
            schedule.sort_by_key(|fault| fault.during.start);
        }
        let recorder = recording.recorder.clone();
        let mut saboteur = Saboteur::new(&mut network, &recorder, liars)?;
        saboteur.run(schedule, length).await?;
        let mut history = tokio::select! {
            history = recording.finish() => history?,
            Err(error) = saboteur.stand_by() => return Err(error),
        };
        history.diaries[0].calm = saboteur.calm;
        history.diaries[0].cuts = saboteur.cuts.finish();
        let timeline = Timeline::of(&history.diaries[0], saboteur.past);
        Ok((history, timeline))
    }

    async fn launch(&self, root: &Path) -> Result<LocalNetwork> {
        let mut setup = self.setup.clone();
        setup.threads.get_or_insert(2);
        setup.init_arguments.extend([
            format!("--retention={}s", self.workload.retention_s),
            format!("--snapshot-interval={}s", self.snapshot_interval_s),
            format!("--followers={}", self.followers()),
        ]);
        let funding = Funding::uniform(self.accounts, OPENING_BALANCE);
        let mut network = LocalNetwork::init(root, &setup, &funding)?;
        for node in 0..network.folder().nodes() {
            network.set_command(node, env::current_exe()?, &["node"]);
        }
        self.liars.plant(&mut network)?;
        network.start_all()?;
        let liars = self.liars.among(&network)?;
        for node in (0..setup.validators).filter(|node| !liars.contains(node)) {
            network.wait_for(node, |status| status.voting).await?;
        }
        Ok(network)
    }

    fn followers(&self) -> u8 {
        u8::from(!self.no_follower) + u8::from(self.follower_outage_s.is_some())
    }

    fn kinds(&self) -> &[Kind] {
        if self.only.is_empty() && !self.none { Kind::value_variants() } else { &self.only }
    }
}

fn write_report(
    root: &Path,
    history: &History,
    timeline: &Timeline,
    findings: &Findings,
) -> Result<()> {
    write_history(&root.join("history.bin"), history)?;
    write_json(&root.join("findings.json"), findings)?;
    write_json(&root.join("faults.json"), &timeline.strikes)?;
    fs::write(root.join("report.txt"), format!("{timeline}\n\n{findings}\n"))?;
    timeline.draw(&root.join("timeline.svg"))
}
