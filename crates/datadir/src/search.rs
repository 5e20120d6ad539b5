//! Looks for a transfer in a stopped node's log and shares. A running node serves no block above its log.
//!
//! The disk is not believed. Each header must have the hash that its child names, from a proved one down.

use std::{ops::RangeInclusive, path::Path, sync::Arc};

use anyhow::{Context, Result};
use tollway_history::OfflineShares;
use tollway_host::data_files;
use tollway_protocol::{
    Certificate, ChainSpec, Finality, Header, Height, Position, Proposed, Timestamp, Transfer,
};
use tollway_store::Store;

use super::{share_folder, stopped};

/// Where to look: in the blocks of these times up to `last`, on the chain of `anchor`.
pub struct Scope {
    /// A verified proof of `last` or a later block, or of the slice that stands for it.
    pub anchor: Finality,
    pub last: Height,
    pub times: RangeInclusive<Timestamp>,
}

/// The latest block's first such transfer, with a certificate of it alone. `None` means that there is none.
pub fn find(
    dir: &Path,
    spec: &Arc<ChainSpec>,
    Scope { anchor, last, times }: Scope,
    is_sought: impl Fn(&Transfer) -> bool,
) -> Result<Option<(Position, Certificate)>> {
    stopped::read(dir, async |_, host, _| {
        let folder_of = |partition: &str| data_files::read_only(dir.join("data").join(partition));
        let (store, _) = Store::open_read_only(folder_of, host.clone(), spec.clone()).await;
        let shares =
            OfflineShares::list(host.clone(), spec.clone(), share_folder::open_to_read(dir).into());
        let mut blocks = Blocks { store, shares: shares.await.context("cannot list its shares")? };
        let mut passed = Vec::new();
        let mut header = anchor.header.clone();
        while header.time >= *times.start() {
            let height = header.height;
            if height <= last && times.contains(&header.time) && header.count() > 0 {
                let (block, proof) = blocks.read(&header).await.with_context(|| lacks(height))?;
                let mut transfers = (0..).zip(block.transfers());
                if let Some((index, &signed)) = transfers.find(|(_, it)| is_sought(&it.transfer)) {
                    let proof = proof.filter(|it| it.header == header && it.verify(spec).is_ok());
                    let proof = proof.unwrap_or_else(|| {
                        let above =
                            passed.into_iter().rev().chain(anchor.descendants.iter().cloned());
                        Finality { header, descendants: above.collect(), ..anchor }
                    });
                    let (entry, slot) = block.locate(index).expect("it is the block's");
                    let inclusion = block.prove(proof, entry, vec![slot]);
                    let certificate = Certificate { transfers: vec![signed], inclusion };
                    return Ok(Some((Position { height, index }, certificate)));
                }
            }
            if height <= Height(1) {
                break;
            }
            let parent = blocks.parent_of(&header).await.with_context(|| lacks(height.minus(1)))?;
            passed.push(std::mem::replace(&mut header, parent));
        }
        Ok(None)
    })
}

fn lacks(height: Height) -> String {
    format!("that folder lacks block {height}: give the one that the export was made from")
}

struct Blocks {
    store: Store,
    shares: OfflineShares,
}

impl Blocks {
    async fn parent_of(&mut self, child: &Header) -> Option<Header> {
        let height = child.height.minus(1);
        let _hold = self.store.hold(height).await;
        match self.store.compact(child.parent).await {
            Some(parent) => Some(parent.header),
            None => self.shares.header(height, child.parent).await,
        }
    }

    /// With the nearest proof, unchecked, if there is one.
    async fn read(&mut self, header: &Header) -> Option<(Proposed, Option<Finality>)> {
        let _hold = self.store.hold(header.height).await;
        if header.is_slice() {
            return Some((Proposed::Slice(self.store.slice(header.hash()).await?), None));
        }
        let (block, proof) = match self.store.read_once(header).await {
            Some(block) => (block, self.store.finality(header.height).await),
            None => self.shares.block(header).await?,
        };
        Some((Proposed::Whole(block), proof))
    }
}
