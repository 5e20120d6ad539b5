//! A node's `data` folder, before the node's runtime has it.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use anyhow::{Context, Result};
use tollway_protocol::PublicKey;

use crate::UnusedKey;

/// Notes in the folder of the validator in `dir` that it has never voted on its network.
pub fn mark_key_as_unused(dir: &Path, identity: PublicKey) -> Result<()> {
    let data = dir.join("data");
    let marks = data.join(UnusedKey::PARTITION);
    // The runtime names files in hexadecimal.
    let mark = marks.join(hex::encode(UnusedKey::new(identity).name()));
    let write = || {
        fs::create_dir_all(&marks)?;
        File::create(&mark)?.sync_all()?;
        [&marks, &data, dir].into_iter().try_for_each(sync_folder)
    };
    write().with_context(|| format!("cannot create {}", mark.display()))
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
