//! The proof of block 1, which every node keeps after it has pruned the block.
//!
//! Two chains that each began from genesis differ there. Without it, a node could take the longer
//! for a continuation of its own, once no peer keeps a height that it has too.

use std::sync::Arc;

use tollway_protocol::{ChainSpec, Finality, Height, decode, encode};

use crate::{
    Host, Priority, Watch,
    disk::{Cache, Disk, DiskError, is_bad_header, stop},
    limits,
    p2p::{Peers, Request, Response},
    store::Store,
};

pub const PARTITION: &str = "first-block";
const NAME: &[u8] = b"proof";

/// Reads the proof from `disk`. If it is not there, a task finds it later and writes it there.
pub async fn keep(
    host: &Host,
    spec: &Arc<ChainSpec>,
    peers: &Peers,
    store: &Store,
    disk: Box<dyn Disk>,
) -> Watch<Option<Finality>> {
    let kept = match read(&*disk).await {
        Ok(saved) => Watch::new(saved.filter(|proof| is_first(spec, proof))),
        Err(error) => stop(host, "read the proof of the first block", error).await,
    };
    if kept.read(Option::is_none) {
        let (found, kept) =
            (find(host.clone(), spec.clone(), peers.clone(), store.clone()), kept.clone());
        let save = async move {
            let proof = found.await;
            kept.set(Some(proof.clone()));
            disk.remove(NAME).await?;
            disk.open(NAME).await?.0.write_durably(0, encode(&proof).into()).await
        };
        let failed = host.clone();
        host.spawn("keep_first_block", async move {
            if let Err(error) = save.await {
                stop(&failed, "keep the proof of the first block", error).await
            }
        });
    }
    kept
}

/// A node that started from a snapshot may never have the block, and takes a peer's proof.
async fn find(host: Host, spec: Arc<ChainSpec>, peers: Peers, store: Store) -> Finality {
    let ask = async || {
        let peer = *peers.shuffled().first()?;
        match peers.ask(peer, Request::FirstBlock, limits::COMPARISON_INTERVAL).await? {
            Response::Compared(proof) => Some(*proof),
            _ => None,
        }
    };
    loop {
        host.sleep(limits::COMPARISON_INTERVAL).await;
        let proof = match (store.finality(Height(1)).await, store.history()) {
            (None, Some(_)) => ask().await,
            (own, _) => own,
        };
        let spec = spec.clone();
        let check = move || proof.filter(|proof| is_first(&spec, proof));
        if let Some(proof) = host.compute(Priority::Intake, check).await {
            return proof;
        }
    }
}

/// A liar could pad a true proof with descendants, until it was too long to show to anyone.
fn is_first(spec: &ChainSpec, proof: &Finality) -> bool {
    proof.header.height == Height(1)
        && encode(proof).len() <= limits::FIRST_BLOCK_BYTES_MAX
        && proof.verify(spec).is_ok()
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
