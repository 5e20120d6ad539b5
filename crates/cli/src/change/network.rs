//! Getting a change recorded.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tollway_client::Client;
use tollway_protocol::{Change, ChangeError, SignedChange};

use super::{
    describe::{Described, History},
    draft::{self, Wanted},
    risks::ensure_no_risk,
};
use crate::{
    connection::{Connection, save_epochs},
    exit::Exit,
};

const TEST_NETWORK_NOTICE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Caution {
    /// Go ahead although nodes say that the change would stop a node or the chain, or lose history.
    //
    // It lets operators act while a node is down for good. It is off because a change cannot be withdrawn. Give it
    // once they have accepted the risk that the refusal names. There is no gain to measure. See `journal/handovers.md`.
    #[arg(long)]
    force: bool,
}

/// A client that knows the network's epochs.
pub async fn connect(connection: &Connection) -> Result<Client> {
    let client = connection.client()?;
    client.catch_up(*connection.timeout).await?;
    Ok(client)
}

/// Makes a whole change on a test network, after appointing its operators if that has not been done.
pub async fn make(wanted: &Wanted, caution: &Caution, connection: &Connection) -> Result<History> {
    let seed = connection.trust.folder().context("give --dir")?.test_seed().context(
        "only a test network is changed by one command: see `tollway change propose --help`",
    )?;
    let client = connect(connection).await?;
    let (spec, mut changes) = (client.spec(), Vec::new());
    loop {
        until_in_force(&client, connection).await?;
        let (ended, edits) = (spec.newest_epoch(), wanted.edits(spec, &connection.trust)?);
        if edits.is_empty() {
            let changes = changes.iter().map(|signed| Described::new(spec, signed));
            return Ok(History { changes: changes.collect::<Result<_>>()? });
        }
        let change = match seed.appointments(spec, ended) {
            none if none.is_empty() => wanted.draft(spec, edits, Some(TEST_NETWORK_NOTICE))?,
            appointments => Change { notice_blocks: 1, ..wanted.draft(spec, appointments, None)? },
        };
        let signed = seed.approve(spec, ended, change);
        record(&client, &signed, caution, connection).await?;
        changes.push(signed);
    }
}

pub async fn submit(
    files: &[PathBuf],
    caution: &Caution,
    connection: &Connection,
) -> Result<Described> {
    let client = connection.client()?;
    let mut signed = draft::read(&files[0], client.spec())?;
    for file in &files[1..] {
        let copy = draft::read(file, client.spec())?;
        ensure!(copy.change == signed.change, "{} holds another change", file.display());
        signed.add(copy.approvals);
    }
    record(&client, &signed, caution, connection).await?;
    Described::new(client.spec(), &signed)
}

/// Returns once the chain has recorded the change. No node's refusal is believed.
async fn record(
    client: &Client,
    signed: &SignedChange,
    caution: &Caution,
    connection: &Connection,
) -> Result<()> {
    let (spec, limit, change) = (client.spec(), *connection.timeout, &signed.change);
    let ended = spec.ended_by(change)?;
    signed.verify(spec, ended).context("the change cannot be submitted")?;
    let interval = ended.rules().block_interval();
    let recorded = || spec.boundaries().find(|it| it.signed.change.epoch == change.epoch);
    let is_recorded = async || {
        let latest = client.catch_up(limit).await.context(Exit::Unknown)?;
        match recorded() {
            Some(boundary) if boundary.signed.change == *change => Ok(true),
            Some(_) => {
                let rival = anyhow!("another change has begun epoch {}", change.epoch);
                Err(rival.context(Exit::Refused))
            }
            None if latest.time > change.expires_at => {
                Err(anyhow!("{}, and no node shows it as recorded", ChangeError::Expired))
            }
            None => Ok(false),
        }
    };
    // It is asked again after a refusal, since a rival may have been recorded meanwhile.
    if !caution.force
        && !is_recorded().await?
        && let Err(refusal) = ensure_no_risk(client, signed, ended).await
        && !is_recorded().await?
    {
        return Err(refusal);
    }
    let send = async {
        while !is_recorded().await? {
            let sending = join_all(client.nodes().iter().map(|node| node.submit_change(signed)));
            let _ = tokio::join!(timeout(4 * interval, sending), sleep(interval));
        }
        anyhow::Ok(())
    };
    let sent = timeout(limit, send).await;
    let advice = "the chain has not recorded it yet, and still may. Run the same command again";
    sent.map_err(|_| anyhow!(advice).context(Exit::Unknown))??;
    save_epochs(spec, connection);
    Ok(())
}

/// The time limit is for each block, since the notice may be longer.
async fn until_in_force(client: &Client, connection: &Connection) -> Result<()> {
    let (spec, limit) = (client.spec(), *connection.timeout);
    let mut height = None;
    while spec.begun_epoch().number() < spec.newest_epoch().number() {
        let next_block = async {
            loop {
                sleep(spec.newest_epoch().rules().block_interval()).await;
                let latest = client.latest_block(limit).await.ok().map(|header| header.height);
                if latest > height {
                    return latest;
                }
            }
        };
        let stalled = "a change is recorded, but the chain has not reached its first block";
        height = timeout(limit, next_block).await.context(stalled).context(Exit::Unknown)?;
    }
    Ok(())
}
