//! Proof that a transfer is in the ledger.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    ChainSpec, Entry, Epoch, Hash, Header, Position, SignedTransfer, encode,
    limits::TRANSFER_BYTES_MIN,
    merkle::{Paths, root_from},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the finalization is not signed by a quorum of this network's validators")]
    Finalization,
    #[error("the headers do not lead to the finalized block")]
    Headers,
    #[error("the Merkle path does not lead to the root")]
    Path,
    #[error("the proof is of another state")]
    State,
    #[error("the statement is not signed by the validator that it names")]
    Signer,
    #[error("an honest validator could have signed both")]
    NoConflict,
    #[error("no quorum says that the chain has gone no further")]
    Stale,
    #[error("the header is that of a slice, where a whole block's is needed")]
    Slice,
}

/// A quorum's *finalize* votes for one block, in the consensus engine's encoding.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Finalization(pub Bytes);

/// Proof that a block is committed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finality {
    pub header: Header,
    /// Where a descendant was finalized instead: the headers from the child up to that one.
    /// They can be many, so all the certificates of a block share them.
    pub descendants: Arc<[Header]>,
    pub finalization: Finalization,
}

impl Finality {
    /// The header that the finalization itself names.
    pub fn finalized_header(&self) -> &Header {
        self.descendants.last().unwrap_or(&self.header)
    }

    /// The header, if it is that of a committed block. A [slice](crate::Slice) is refused.
    pub fn verify(&self, spec: &ChainSpec) -> Result<&Header, ProofError> {
        if self.header.is_slice() {
            return Err(ProofError::Slice);
        }
        self.verify_prefix(spec)
    }

    /// The header, if it is that of a committed block or of a final slice.
    pub fn verify_prefix(&self, spec: &ChainSpec) -> Result<&Header, ProofError> {
        self.verify_prefix_by(spec.epoch_at(self.finalized_header().height))?;
        spec.note_proved(self);
        Ok(&self.header)
    }

    /// Whether this epoch's validators signed it. Only [`Self::verify`] shows that it was theirs to sign.
    pub fn verify_by(&self, epoch: &Epoch) -> Result<(), ProofError> {
        if self.header.is_slice() {
            return Err(ProofError::Slice);
        }
        self.verify_prefix_by(epoch)
    }

    /// The same for a block or a slice.
    pub fn verify_prefix_by(&self, epoch: &Epoch) -> Result<(), ProofError> {
        // A slice is proved only by its own finalization, and proves no other header.
        let mut headers = std::iter::once(&self.header).chain(&*self.descendants);
        if !self.descendants.is_empty() && headers.any(Header::is_slice) {
            return Err(ProofError::Slice);
        }
        // Otherwise retired validators could prove any block, by a child that claims one of their heights.
        if self.finalized_header().height < self.header.height {
            return Err(ProofError::Headers);
        }
        let mut hash = self.header.hash();
        for descendant in self.descendants.iter() {
            if descendant.parent != hash {
                return Err(ProofError::Headers);
            }
            hash = descendant.hash();
        }
        if epoch.finalized(&self.finalization)? != hash {
            return Err(ProofError::Headers);
        }
        Ok(())
    }
}

/// Proof that some transfers of one batch are in a committed block, or in a final slice of one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion {
    pub finality: Finality,
    pub entry: Entry,
    pub entry_number: u32,
    pub entry_siblings: Vec<Hash>,
    /// The slots of the transfers in the batch, ascending.
    pub slots: Vec<u16>,
    pub siblings: Vec<Hash>,
}

impl Inclusion {
    /// The position of each of `transfers`, which are in the order of `slots`.
    pub fn verify(
        &self,
        spec: &ChainSpec,
        transfers: &[SignedTransfer],
    ) -> Result<Vec<Position>, ProofError> {
        let header = self.finality.verify_prefix(spec)?;
        let entry = vec![(self.entry_number as usize, Hash::of(&[&encode(&self.entry)]))];
        let leaves = self.leaves(transfers);
        let is_sound = transfers.len() == self.slots.len()
            && root_from(header.entries as usize, entry, &self.entry_siblings)
                == Some(header.entries_root)
            && root_from(self.entry.length.into(), leaves, &self.siblings)
                == Some(self.entry.batch);
        if !is_sound {
            return Err(ProofError::Path);
        }
        let position = |&slot| {
            let index = self.entry.index_of(slot).ok_or(ProofError::Path)?;
            Ok(Position { height: header.height, index })
        };
        self.slots.iter().map(position).collect()
    }

    fn leaves(&self, transfers: &[SignedTransfer]) -> Vec<(usize, Hash)> {
        let mut bytes = Vec::with_capacity(transfers.len() * TRANSFER_BYTES_MIN);
        let spans = Vec::from_iter(transfers.iter().map(|signed| {
            let start = bytes.len();
            signed.serialize(&mut bytes).expect("writing to memory cannot fail");
            start..bytes.len()
        }));
        let hashes = Hash::of_each(&Vec::from_iter(spans.into_iter().map(|span| &bytes[span])));
        self.slots.iter().map(|&slot| slot.into()).zip(hashes).collect()
    }
}

/// A commit certificate: transfers, and all it takes to check their positions against genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub transfers: Vec<SignedTransfer>,
    pub inclusion: Inclusion,
}

impl Certificate {
    pub fn verify(&self, spec: &ChainSpec) -> Result<Vec<Position>, ProofError> {
        self.inclusion.verify(spec, &self.transfers)
    }

    pub fn transfer_at(&self, position: Position) -> Option<&SignedTransfer> {
        self.transfers.get(self.row_at(position)?)
    }

    /// Cut down to the transfer at `position`, so that it shows no other. To cut out many, use
    /// [`Self::split`], which costs about as much as one.
    pub fn only(&self, position: Position) -> Option<Self> {
        self.split()?.nth(self.row_at(position)?)
    }

    /// A certificate for each transfer alone, in order. `None` if the proof has the wrong shape.
    pub fn split(&self) -> Option<impl Iterator<Item = Self>> {
        let Inclusion { finality, entry, entry_number, entry_siblings, slots, siblings } =
            &self.inclusion;
        let paths =
            Paths::new(entry.length.into(), self.inclusion.leaves(&self.transfers), siblings)?;
        Some(self.transfers.iter().zip(slots).map(move |(signed, &slot)| Self {
            transfers: vec![*signed],
            inclusion: Inclusion {
                finality: finality.clone(),
                entry: entry.clone(),
                entry_number: *entry_number,
                entry_siblings: entry_siblings.clone(),
                slots: vec![slot],
                siblings: paths.prove(slot.into()),
            },
        }))
    }

    /// Its place among [`Self::transfers`].
    pub fn row_at(&self, position: Position) -> Option<usize> {
        let Inclusion { finality, entry, slots, .. } = &self.inclusion;
        let slot = u16::try_from(position.index.checked_sub(entry.first_index)?).ok()?;
        slots.binary_search(&slot).ok().filter(|_| position.height == finality.header.height)
    }
}
