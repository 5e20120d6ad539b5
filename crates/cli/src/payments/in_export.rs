//! Whether a payment is in the export from which a new genesis was made.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Args;
use tollway_client::{Client, Included, Payment, Sought};
use tollway_datadir::{
    read_json,
    search::{self, Scope},
};
use tollway_protocol::api::Hex;

use crate::{exit::Exit, state_proof::Proof};

#[derive(Args, Clone, Default)]
pub struct OldNode {
    /// Read the blocks in the stopped node's folder that the export was made from. No running node serves
    /// those that were left only in shares.
    #[arg(long, value_name = "DIR", requires = "in_export")]
    old_node: Option<PathBuf>,
}

/// Also returns the blocks that the export takes in.
pub async fn find(
    client: &Client,
    sought: Sought,
    (proof, OldNode { old_node }): (&Path, &OldNode),
    timeout: Duration,
) -> Result<(Option<Payment>, Included)> {
    let (proof, spec) = (read_json::<Proof>(proof)?, client.spec().clone());
    let included = proof.included(&spec).context(Exit::Unproven)?;
    let Some((dir, Hex(anchor))) = old_node.clone().zip(proof.block.or(proof.carrier)) else {
        let found = client.search_blocks(sought, &included, timeout).await;
        return Ok((found.context(Exit::Unknown)?, included));
    };
    let scope = Scope { anchor, last: included.last, times: sought.times(&spec) };
    let find = move || search::find(&dir, &spec, scope, |it| sought.matches(it, &spec));
    let found = tokio::task::spawn_blocking(find).await?.context(Exit::Unknown)?;
    let payment = found.map(|(position, certificate)| Payment {
        signed: certificate.transfers[0],
        position,
        certificate: certificate.into(),
    });
    Ok((payment, included))
}
