//! Proofs of the blocks at which a second chain could have begun, kept after those blocks are pruned.
//!
//! A chain forks only where more than f validators start again without their latest votes. So each
//! validator keeps the proofs of its last block before each start and of the first new one after it. A node
//! that has the other branch finds the conflict there, however far the chain has gone since.

use std::{collections::BTreeMap, sync::Arc};

use tollway_core::{chain::Chain, sync::are_in_conflict};
use tollway_protocol::{Finality, Hash, Header, Height, decode, encode};

use crate::{
    Host, Watch,
    chain::ChainHandle,
    disk::{Disk, DiskError, read_small, stop},
    limits,
};

pub const PARTITION: &str = "landmarks";

#[derive(Clone)]
pub struct Landmarks {
    host: Host,
    disk: Arc<dyn Disk>,
    kept: Watch<BTreeMap<Height, Finality>>,
}

impl Landmarks {
    /// Does without any that is damaged.
    pub async fn open(host: &Host, disk: Box<dyn Disk>) -> Self {
        let read = async {
            let mut kept = BTreeMap::new();
            for name in disk.names().await? {
                let bytes_max = limits::KEPT_PROOF_BYTES_MAX + size_of::<Hash>();
                let bytes = read_small(&*disk, &name, bytes_max).await?;
                if let Ok((proof, sum)) = decode::<(Finality, Hash)>(&bytes)
                    && sum == checksum(&proof)
                {
                    kept.insert(proof.header.height, proof);
                }
            }
            Ok(kept)
        };
        match read.await {
            Ok(kept) => Self { host: host.clone(), disk: disk.into(), kept: Watch::new(kept) },
            Err(error) => stop(host, "read the proofs in data/landmarks", error).await,
        }
    }

    pub fn at_or_below(&self, height: Height) -> Option<Finality> {
        self.kept.read(|kept| Some(kept.range(..=height).next_back()?.1.clone()))
    }

    /// A landmark that cannot be on one chain with `header`. The nearest on each side say most.
    pub fn against(&self, header: &Header) -> Option<Finality> {
        self.kept.read(|kept| {
            let (mut below, mut above) = (kept.range(..header.height), kept.range(header.height..));
            let mut nearest = [below.next_back(), above.next()].into_iter().flatten();
            let (_, proof) = nearest.find(|(_, proof)| are_in_conflict(&proof.header, header))?;
            Some(proof.clone())
        })
    }

    /// Keeps `last`, the node's highest block as it started, and then the first one above `view`.
    pub async fn keep_around_start(self, last: Option<Finality>, view: u64, chain: ChainHandle) {
        if let Some(last) = last.filter(|it| encode(it).len() <= limits::KEPT_PROOF_BYTES_MAX) {
            self.keep(last).await;
        }
        self.keep_first_after(view, chain).await;
    }

    /// Waits for the first committed block above `view` whose proof fits in a request, and keeps that.
    async fn keep_first_after(self, mut view: u64, chain: ChainHandle) {
        loop {
            let first = |chain: &Chain| {
                let mut headers = chain.entries().map(|entry| entry.valid.block.header());
                let header = headers.find(|header| header.view > view)?;
                chain.commit_at(header.height).map(|commit| commit.finality)
            };
            let proof = chain.find(first).await;
            if encode(&proof).len() <= limits::KEPT_PROOF_BYTES_MAX {
                return self.keep(proof).await;
            }
            view = proof.header.view;
        }
    }

    pub(super) async fn keep(&self, proof: Finality) {
        if let Err(error) = self.save(proof).await {
            stop(&self.host, "keep a proof in data/landmarks", error).await
        }
    }

    async fn save(&self, proof: Finality) -> Result<(), DiskError> {
        let (height, bytes) = (proof.header.height, encode(&(&proof, checksum(&proof))));
        let oldest = self.kept.update(|kept| {
            kept.insert(height, proof);
            if kept.len() > limits::LANDMARKS_MAX { kept.pop_first() } else { None }
        });
        let name = height.0.to_be_bytes();
        self.disk.remove(&name).await?;
        self.disk.open(&name).await?.0.write_durably(0, bytes.into()).await?;
        match oldest {
            Some((height, _)) => self.disk.remove(&height.0.to_be_bytes()).await,
            None => Ok(()),
        }
    }
}

/// A peer that is shown a damaged proof takes it for a forgery.
fn checksum(proof: &Finality) -> Hash {
    Hash::tagged("tollway/landmark", proof)
}
