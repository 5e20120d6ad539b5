//! Disks that are empty, old, damaged or full.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::trial::Trial;

/// What a validator logs when it has found that it may have forgotten votes.
const FENCED: &str = "signing nothing until";

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_validator_catches_up_and_votes() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    trial.certifies(30).await?;
    trial.crash(0).await?;
    fs::remove_dir_all(trial.network.data_path(0))?;
    trial.network.start(0)?;
    trial.logs(0, FENCED).await?;
    trial.is_needed(0).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_validator_signs_nothing_in_views_that_are_still_open() -> Result<()> {
    let trial = Trial::begin(3, &[]).await?;
    forget_while_needed(trial, |data| Ok(fs::remove_dir_all(data)?)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_on_an_old_copy_signs_nothing_in_views_that_are_still_open() -> Result<()> {
    let trial = Trial::begin(3, &[]).await?;
    let copy = back_up(&trial, 0)?;
    forget_while_needed(trial, |data| {
        fs::remove_dir_all(data)?;
        Ok(fs::rename(copy, data)?)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_whose_journal_has_lost_its_end_finds_that_out_and_votes_again() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    let copy = back_up(&trial, 0)?;
    trial.certifies(15).await?;
    trial.crash(0).await?;
    let votes = trial.network.data_path(0).join("votes");
    fs::remove_dir_all(&votes)?;
    fs::rename(copy.join("votes"), votes)?;
    trial.network.start(0)?;
    trial.logs(0, FENCED).await?;
    trial.is_needed(0).await?;
    trial.audit().await
}

/// With validator 3 down, the chain stops where validator 0 last voted, and only a vote that
/// validator 0 must not cast could move it.
async fn forget_while_needed(
    mut trial: Trial,
    forget: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    trial.crash(3).await?;
    trial.certifies(15).await?;
    trial.crash(0).await?;
    forget(&trial.network.data_path(0))?;
    trial.network.start(0)?;
    trial.logs(0, FENCED).await?;

    // Its last votes may still finalize the block that was on its way.
    let limit = trial.network.probe(1).status().await?.ordered_height.plus(2);
    for _ in 0..40 {
        ensure!(!trial.network.probe(0).status().await?.voting, "it says that it votes");
        ensure!(trial.network.probe(1).status().await?.ordered_height <= limit, "it votes");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    trial.network.start(3)?;
    trial.recovers(3).await?;
    trial.is_needed(0).await?;
    trial.audit().await
}

/// Copies a running node's data, as a snapshot of its disk would.
pub fn back_up(trial: &Trial, node: usize) -> Result<PathBuf> {
    let data = trial.network.data_path(node);
    let copy = data.with_file_name("data-copy");
    trial.network.pause(node)?;
    let copied = Command::new("cp").arg("-a").arg(&data).arg(&copy).status()?;
    trial.network.resume(node)?;
    ensure!(copied.success(), "could not copy {}", data.display());
    Ok(copy)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_recovers_from_files_cut_short() -> Result<()> {
    damage_every_file(|file, length, rng| {
        Ok(file.set_len(length - rng.random_range(1..=length.min(6000)))?)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_recovers_from_flipped_bits() -> Result<()> {
    damage_every_file(|file, length, rng| {
        for _ in 0..length.div_ceil(100_000) {
            let (offset, mut byte) = (rng.random_range(0..length), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_recovers_from_files_whose_first_bytes_are_lost() -> Result<()> {
    damage_every_file(|file, length, _| {
        Ok(file.write_all_at(&vec![0xFF; length.min(64) as usize], 0)?)
    })
    .await
}

async fn damage_every_file(
    damage: impl Fn(&File, u64, &mut ChaCha8Rng) -> Result<()>,
) -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    trial.certifies(45).await?;
    trial.crash(0).await?;
    for path in trial.files(0)? {
        let file = File::options().read(true).write(true).open(path)?;
        match file.metadata()?.len() {
            0 => {}
            length => damage(&file, length, &mut rng)?,
        }
    }
    trial.network.start(0)?;
    trial.is_needed(0).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_takes_no_more_stops_the_node_cleanly() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    // Only blocks and snapshots outgrow the first limit. The second refuses votes too.
    for file_bytes_max in [64 << 10, 0, 0, 0] {
        trial.crash(0).await?;
        fs::write(trial.network.log_path(0), "")?;
        trial.network.start_as(0, limitable(&trial.network.command(0)))?;
        trial.recovers(0).await?;

        let process = trial.network.process(0)?;
        let limit = Rlimit { current: Some(file_bytes_max), maximum: Some(file_bytes_max) };
        prlimit(Pid::from_raw(process.id().try_into()?), Resource::Fsize, limit)?;
        let stopped = trial.network.until("the node stops", async || false).await;
        let exit = process.exit()?.with_context(|| format!("{stopped:?}"))?;
        trial.network.kill(0);
        ensure!(exit.code() == Some(1), "it ended with {exit}:\n{}", trial.network.log(0));
        trial.logs(0, "disk").await?;
        ensure!(
            !trial.network.log(0).contains("panicked"),
            "it panicked:\n{}",
            trial.network.log(0)
        );

        trial.certifies(5).await?;
        trial.network.start(0)?;
        trial.recovers(0).await?;
    }
    trial.is_needed(0).await?;
    trial.audit().await
}

/// It writes a file that `tollway node` does not, its log of votes, and does so first.
#[tokio::test(flavor = "multi_thread")]
async fn the_rigs_node_stops_cleanly_if_it_starts_on_a_full_disk() -> Result<()> {
    let mut trial = Trial::prepare(3, &[]).await?;
    let rig = env!("CARGO_BIN_EXE_tollway-rig");
    trial.network.set_command(0, "bash", &["-c", r#"ulimit -f 0; exec "$@""#, "bash", rig, "node"]);
    trial.network.start_as(0, limitable(&trial.network.command(0)))?;

    let process = trial.network.process(0)?;
    let stopped = trial.network.until("the node stops", async || false).await;
    let exit = process.exit()?.with_context(|| format!("{stopped:?}"))?;
    trial.network.kill(0);
    ensure!(exit.code() == Some(1), "it ended with {exit}:\n{}", trial.network.log(0));
    trial.logs(0, "cannot write the log of votes").await?;
    Ok(fs::remove_dir_all(trial.root.path())?)
}

/// Under a limit on the size of files, the node gets an error and no signal, as from a full disk,
/// and its log goes through a process that has no limit.
fn limitable(node: &Command) -> Command {
    let mut shell = Command::new("bash");
    shell.args(["-c", r#"trap '' XFSZ; exec "$@" > >(cat) 2>&1"#, "bash"]);
    shell.arg(node.get_program()).args(node.get_args());
    shell
}
