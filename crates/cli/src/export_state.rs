//! `tollway export-state`: a stopped node's accounts, in the form that `tollway genesis` reads.

use std::{fmt, io::Write, path::PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use serde::Serialize;
use tollway_daemon::Config;
use tollway_datadir::last_state::{self, LastState};
use tollway_protocol::{AccountId, Hash, Height, api::Hex};

use crate::{
    export::Table,
    output::progress,
    setup::{accounts::EXPORTED_BALANCE, create_folder, is_vacant, write_json},
    state_proof::{ACCOUNTS_FILE, CLIENTS_FILE, PROOF_FILE, Proof, heir},
};

#[derive(Args)]
pub struct Options {
    /// The node's folder. The node must be stopped.
    #[arg(long)]
    dir: PathBuf,
    /// The folder for accounts.csv, proof.json and for-clients.json. Only the last tells of no account.
    #[arg(long)]
    out: PathBuf,
    /// The last block to include [default: the last whose root is committed]
    #[arg(long, value_name = "HEIGHT")]
    through: Option<u64>,
}

#[derive(Serialize)]
pub struct Exported {
    out: PathBuf,
    accounts: u32,
    height: Height,
    state_root: Hash,
    settled_height: Height,
    /// The later blocks that `--through` can include.
    left_out: Vec<LeftOut>,
    /// If the last block that the node holds was never closed: the number of its last final slice.
    #[serde(skip_serializing_if = "Option::is_none")]
    open_slice: Option<u8>,
    /// The highest block that the node knows to be committed.
    committed_height: Height,
    /// Whether it has seen a later block finalized, and does not hold it.
    lacks_later_block: bool,
}

#[derive(Serialize)]
struct LeftOut {
    height: Height,
    transfers: u32,
}

pub fn run(Options { dir, out, through }: Options) -> Result<Exported> {
    ensure!(is_vacant(&out)?, "{} is not empty", out.display());
    let config = Config::read(&dir)?;
    let LastState {
        spec,
        state,
        carrier,
        block,
        openings,
        settled_height,
        later_blocks,
        open_slice,
        committed_height,
        lacks_later_block,
    } = last_state::read(&dir, &config.network, config.choice, through.map(Height))?;

    create_folder(&out)?;
    // Without their numbers, sorting the rows would give the accounts new ones.
    let header = format!("key,{EXPORTED_BALANCE},account");
    let mut accounts = Table::create(&out, ACCOUNTS_FILE, &header)?;
    let bar = progress("writing accounts", state.accounts().into());
    let mut first_keys = Vec::new();
    for account in bar.wrap_iter(0..state.accounts()).map(AccountId) {
        let key = state.key(heir(account, |account| Ok(state.profile(account)?))?)?;
        let row = key.zip(state.first_key(account)?).zip(state.balance(account));
        let ((key, first_key), balance) = row.expect("every account has a key and a balance");
        if key != first_key {
            first_keys.push((account, first_key));
        }
        writeln!(accounts.rows, "{key},{balance},{account}")?;
    }
    let (carrier, block) = (carrier.map(Hex), block.map(Hex));
    let held = later_blocks.last().map_or(state.height(), |(height, _)| *height);
    let leaves_out_transfers = Some(
        committed_height > held
            || lacks_later_block
            || later_blocks.iter().any(|(_, transfers)| *transfers > 0),
    );
    let (network, summary, rules) =
        (spec.id(), *state.summary(), Some(*spec.epoch_at(state.height()).rules()));
    let epochs = spec.boundaries().cloned().map(Hex).collect();
    let proof = Proof {
        network,
        state: summary,
        carrier,
        block,
        leaves_out_transfers,
        rules,
        epochs,
        openings,
        first_keys,
        profiles: state.prove_profiles().map(Hex),
        for_clients: false,
    };
    write_json(&out.join(PROOF_FILE), &proof)?;
    write_json(&out.join(CLIENTS_FILE), &proof.for_clients())?;
    accounts.finish()?;

    let left_out =
        later_blocks.into_iter().map(|(height, transfers)| LeftOut { height, transfers });
    Ok(Exported {
        out,
        accounts: state.accounts(),
        height: state.height(),
        state_root: state.summary().root(),
        settled_height,
        left_out: left_out.collect(),
        open_slice: open_slice.and_then(|header| header.slice()),
        committed_height,
        lacks_later_block,
    })
}

impl fmt::Display for Exported {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { out, accounts, height, state_root, committed_height, .. } = self;
        let out = out.display();
        writeln!(
            formatter,
            "Wrote {accounts} accounts to {out}, as they were after block {height}."
        )?;
        let standing = if *height <= self.settled_height {
            "is committed"
        } else {
            "is in no committed block: compare it with other operators'"
        };
        writeln!(formatter, "Their root, {state_root}, {standing}.")?;
        let held = self.left_out.last().map_or(*height, |block| block.height);
        if held > *height {
            let transfers: u64 = self.left_out.iter().map(|block| u64::from(block.transfers)).sum();
            writeln!(
                formatter,
                "Left out: blocks {} to {held}, with {transfers} certified transfers. To include \
                 them, add --through {held}.",
                height.next()
            )?;
        }
        if let Some(slice) = self.open_slice {
            writeln!(
                formatter,
                "Block {held} is open here, and ends with its slice {slice}. If another node has a later \
                 slice or the whole block, export from that."
            )?;
        }
        if *committed_height > held {
            writeln!(
                formatter,
                "Left out: blocks {} to {committed_height}, which are committed, but of which this \
                 node lacks the first or its proof. Try another node.",
                held.next()
            )?;
        }
        if self.lacks_later_block && *committed_height <= held {
            return write!(
                formatter,
                "This node has no block above {committed_height}, but saw a later one finalized. \
                 Look for that on another."
            );
        }
        write!(formatter, "This node knows of no block above {committed_height}. Another may.")
    }
}
