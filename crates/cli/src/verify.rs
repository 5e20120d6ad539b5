//! `tollway verify`, which tells the kinds of file apart and checks each with no network.

use std::{collections::HashMap, fs, path::PathBuf};

use anyhow::{Context, Result};
use serde::de::IgnoredAny;
use tollway_node::misbehaviour::Accusation;
use tollway_protocol::ChainSpec;

use crate::{audit, conviction, exit::Exit, output::Output, state_proof::Proof};

pub fn run(file: PathBuf, spec: &ChainSpec, output: Output) -> Result<()> {
    let bytes = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    // Whoever takes the file for a payment must not be told that something else in it is sound.
    let earlier_lines = bytes.trim_ascii_end().split(|&byte| byte == b'\n').rev().skip(1);
    let has_one_object = !earlier_lines.flatten().any(|&byte| byte == b'{');
    let has_transfer = serde_json::from_slice::<HashMap<String, IgnoredAny>>(&bytes)
        .is_ok_and(|fields| fields.contains_key("transfer"));
    if has_one_object && let Some(accusation) = Accusation::from_file(&bytes) {
        Accusation::add_epochs_of_file(&bytes, spec).context(Exit::Unproven)?;
        output.print(&conviction::verify(&accusation, spec)?)
    } else if !has_transfer && let Ok(proof) = serde_json::from_slice::<Proof>(&bytes) {
        output.print(&proof.verify(&file, spec)?)
    } else {
        output.print(&audit::verify(file, spec)?)
    }
}
