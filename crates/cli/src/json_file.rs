//! Rewriting a JSON file that others read.

use std::{io::Write, path::Path};

use anyhow::{Context, Result};
use serde::Serialize;
use tollway_host::durable::{NewFile, Readers};

/// If there is no such file yet, it gets the owner and the mode of `model`.
pub fn replace_json(path: &Path, model: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)?;
    let write = || {
        let mut file = NewFile::begin(path, Readers::Anyone)?;
        file.share_as(model)?;
        writeln!(file, "{text}")?;
        file.replace()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
