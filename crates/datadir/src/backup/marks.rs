//! Tells a node of the damage that a backup has found, by the marks with which it remembers damage itself. At its
//! next start it reads what is marked, and fetches it again if that fails. So a needless mark loses nothing.

use std::path::Path;

use anyhow::{Context, Result};
use tollway_history::ShareName;
use tollway_host::durable;
use tollway_protocol::Height;
use tollway_store::damage;

use super::{Contents, Inventory, NodeFiles, Section};

/// A longer gap is one that the node has yet to fill, and each mark is a file.
const TRACELESS_BLOCKS_MAX: u64 = 1 << 16;

impl NodeFiles {
    /// `files` are the names and contents of those in the backup, of which `inventory` was made.
    pub fn mark_damage<'a>(
        &self,
        files: impl Iterator<Item = (&'a str, &'a Contents)>,
        inventory: &Inventory,
    ) -> Result<()> {
        let (whole, marks) =
            (&inventory.committed & &inventory.stored, self.data.join(damage::PARTITION));
        let own_shares = self.names(Section::Shares)?;
        for (name, contents) in files.filter(|(_, contents)| contents.shows_damage()) {
            if let Some(share) =
                ShareName::parse(name.as_bytes()).filter(|_| own_shares.contains(name))
            {
                mark(&self.shares, &share.damage_mark().to_string())?;
            }
            let Contents::Blocks(blocks) = contents else { continue };
            let heights = blocks.heights();
            let (Some(first), Some(end)) = (
                heights.iter().map(|run| run.start).min(),
                heights.iter().map(|run| run.end).max(),
            ) else {
                continue;
            };
            // The blocks at either end may have left no trace in the file, so it reaches to its sound neighbours.
            let below = whole.iter().map(|run| run.end).filter(|&it| it <= first).max();
            let above = whole.iter().map(|run| run.start).find(|&it| it >= end);
            let lowest = below
                .filter(|&it| first - it <= TRACELESS_BLOCKS_MAX)
                .unwrap_or(first.saturating_sub(1));
            let past = above.filter(|&it| it - end <= TRACELESS_BLOCKS_MAX).unwrap_or(end + 1);
            for height in whole.gaps(&(lowest.max(1)..past)).flatten() {
                mark(&marks, &hex::encode(damage::name(Height(height))))?;
            }
        }
        Ok(())
    }
}

fn mark(folder: &Path, name: &str) -> Result<()> {
    let made =
        durable::create_folder(folder).and_then(|()| durable::open_or_create(&folder.join(name)));
    made.map(drop).with_context(|| format!("cannot write in {}", folder.display()))
}
