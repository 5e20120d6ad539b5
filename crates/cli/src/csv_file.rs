//! Opens a CSV file for [`tollway_csv`], and shows how much of it has been read.

use std::{fs::File, io::Read, path::Path};

use anyhow::{Context, Result};

use crate::output::progress;

/// What `read` makes of the file at `path`. Any error names the file.
pub fn read<T>(path: &Path, read: impl FnOnce(&mut dyn Read) -> Result<T>) -> Result<T> {
    let open_and_read = || {
        let file = File::open(path)?;
        let bar = progress("reading", file.metadata()?.len());
        read(&mut bar.wrap_read(file))
    };
    open_and_read().with_context(|| format!("cannot read {}", path.display()))
}
