//! The proof of block 1, which every node keeps after it has pruned the block.
//!
//! Two chains that each began from genesis differ there. Without it, a node could take the longer
//! for a continuation of its own, once no peer keeps a height that it has too.

use tollway_protocol::{ChainSpec, Finality, Height, decode, encode};

use super::Consensus;
use crate::{
    Priority,
    disk::{Cache, Disk, DiskError, is_bad_header, stop},
    limits,
    p2p::{Request, Response},
};

pub const PARTITION: &str = "first-block";
const NAME: &[u8] = b"proof";
const FIRST: Height = Height(1);

impl Consensus {
    /// Reads the proof from `disk`, or else finds it and writes it there.
    pub async fn keep_first_block(self, disk: Box<dyn Disk>) {
        let keep = async {
            let saved = read(&*disk).await?.filter(|proof| is_first(&self.network, proof));
            if let Some(proof) = saved {
                self.witness.saw(&proof.finalization);
                self.first_block.set(Some(proof));
                return Ok(());
            }
            let proof = self.find_first_block().await;
            self.first_block.set(Some(proof.clone()));
            disk.remove(NAME).await?;
            disk.open(NAME).await?.0.write_durably(0, encode(&proof).into()).await
        };
        if let Err(error) = keep.await {
            stop(&self.host, "keep the proof of the first block", error).await
        }
    }

    /// A node that started from a snapshot may never have the block, and takes a peer's proof.
    async fn find_first_block(&self) -> Finality {
        loop {
            self.host.sleep(limits::COMPARISON_INTERVAL).await;
            let proof = match (self.store.finality(FIRST).await, self.store.history()) {
                (None, Some(_)) => self.ask_for_first_block().await,
                (own, _) => own,
            };
            let network = self.network.clone();
            let check = move || proof.filter(|proof| is_first(&network, proof));
            if let Some(proof) = self.host.compute(Priority::Intake, check).await {
                return proof;
            }
        }
    }

    async fn ask_for_first_block(&self) -> Option<Finality> {
        let peer = *self.peers.shuffled().first()?;
        match self.peers.ask(peer, Request::FirstBlock, limits::COMPARISON_INTERVAL).await? {
            Response::Compared(proof) => Some(*proof),
            _ => None,
        }
    }
}

/// A liar could pad a true proof with descendants, until it was too long to show to anyone.
fn is_first(network: &ChainSpec, proof: &Finality) -> bool {
    proof.header.height == FIRST
        && encode(proof).len() <= limits::FIRST_BLOCK_BYTES_MAX
        && proof.verify(network).is_ok()
}

async fn read(disk: &dyn Disk) -> Result<Option<Finality>, DiskError> {
    if disk.names().await?.is_empty() {
        return Ok(None);
    }
    let (file, length) = match disk.open(NAME).await {
        Err(error) if is_bad_header(&error) => return Ok(None),
        opened => opened?,
    };
    let length = limits::FIRST_BLOCK_BYTES_MAX.min(length as usize);
    Ok(decode(&file.read(0, length, Cache::Keep).await?).ok())
}
