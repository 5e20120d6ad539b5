//! `tollway-rig record` and `tollway-rig check`, for a network whose faults someone else makes.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};

use super::{Recording, Workload, read_history, write_history};
use crate::{
    check::{Moment, NodeNumber, check, moment},
    folder::Folder,
    tap::read_vote_logs,
};

#[derive(Debug, clap::Args)]
pub struct Record {
    /// The network's folder. The nodes must still have block 1.
    #[arg(long)]
    dir: PathBuf,
    /// The file to write the history to.
    #[arg(long)]
    out: PathBuf,
    #[command(flatten)]
    workload: Workload,
    /// The numbers of the nodes that may lie.
    #[arg(long, value_delimiter = ',')]
    liars: Vec<NodeNumber>,
    /// Until this second the network may have more than f validators faulty, and so owes no
    /// progress. Every fault must be over by the last second.
    #[arg(long, default_value_t = 0)]
    calm_from_s: u64,
}

#[derive(Debug, clap::Args)]
pub struct Check {
    /// Files that `record` or `faults` wrote, all of one network.
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// Folders of nodes that `tollway-rig node` ran elsewhere, or any that hold their `votes`.
    #[arg(long, num_args = 1..)]
    votes: Vec<PathBuf>,
}

impl Record {
    pub async fn run(self) -> Result<()> {
        let liars = self.liars.into_iter().collect();
        let recording = Recording::start(&Folder::open(self.dir)?, &self.workload, liars)?;
        println!("started");
        tokio::time::sleep(Duration::from_secs(self.workload.seconds)).await;
        let mut history = recording.finish().await?;
        history.diaries[0].calm.push(moment(Duration::from_secs(self.calm_from_s))..Moment::MAX);
        write_history(&self.out, &history)
    }
}

impl Check {
    pub fn run(self) -> Result<()> {
        let mut histories = self.histories.iter().map(|path| read_history(path));
        let mut history = histories.next().context("there is nothing to check")??;
        histories.try_for_each(|other| history.merge(other?))?;
        for folder in &self.votes {
            let logs = read_vote_logs(folder)?;
            ensure!(!logs.is_empty(), "{} holds no votes", folder.display());
            history.vote_logs.extend(logs);
        }
        let findings = check(&history)?;
        println!("{findings}");
        ensure!(findings.is_clean(), "a promise was broken");
        Ok(())
    }
}
