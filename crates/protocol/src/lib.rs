//! What Tollway signs, hashes and sends.
//!
//! Everything here is a plain value with one encoding ([Borsh](https://borsh.io)), and a client
//! needs nothing else to check what a node tells it. `docs/wire.md` gives the same formats in prose.

mod absence;
pub mod access;
pub mod api;
mod approval_proof;
mod attestation;
mod batch;
mod block;
mod boundary;
mod certificate;
mod chain_spec;
mod change;
mod code;
mod epoch;
mod freshness;
mod genesis;
mod hash;
mod keys;
mod lane;
pub mod limits;
pub mod merkle;
mod needs;
mod order;
mod per_process;
mod refusal;
mod rules;
mod signable;
mod slice;
mod state;
pub mod stream;
mod terms;
pub mod test_seed;
mod transfer;
mod units;
mod validator;
mod verifier;
mod version;

pub use absence::{Absence, Question};
pub use approval_proof::ApprovalProof;
pub use attestation::{Attestation, Tally};
pub use batch::Batch;
pub use block::{Block, CompactBlock, Entry, Header, Prefix};
pub use boundary::{Boundary, BoundaryError, EpochMark};
pub use certificate::{Certificate, Finality, Finalization, Inclusion, ProofError};
pub use chain_spec::ChainSpec;
pub use change::{Appointment, Approval, Change, ChangeError, Edit, Joiner, Limits, SignedChange};
pub use code::Code;
pub use epoch::Epoch;
#[cfg(feature = "engine")]
pub use epoch::engine::{EngineFinalization, VoteScheme};
pub use freshness::{FreshnessProof, Nonce, SignedHeight, Survey};
pub use genesis::{Genesis, GenesisError};
pub use hash::Hash;
pub use keys::{PublicKey, SecretKey, Signature};
pub use lane::{BatchHeader, ForkProof, LaneTip, SignedBatchHeader};
pub use needs::{Claim, Debit, Needs};
pub use order::{Order, OrderError};
#[doc(hidden)]
pub use per_process::PerProcess;
pub use refusal::{Declines, Ground, RefusedBy};
pub use rules::{Fees, Rules};
pub use signable::Signable;
pub use slice::{Proposed, Slice};
pub use state::{BalanceProof, Receipt, ReceiptProof, StateSummary};
pub use terms::{Action, ActionKind, HoldId, Leg, Legs, Mandate, Reference, SignedTap, Tap, Terms};
pub use transfer::{Payee, Posting, Signatory, SignedTransfer, Transfer, TransferId};
pub use units::{AccountId, Amount, Height, Position, Timestamp};
pub use validator::{Validator, ValidatorIndex, ValidatorSecret};
pub use verifier::Verifier;
pub use version::Version;

/// Bytes that are not the one encoding of the value they were taken for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

/// The one encoding of `value`.
pub fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// The value that `bytes` encode, with nothing left over.
pub fn decode<T: borsh::BorshDeserialize>(bytes: &[u8]) -> Result<T, Malformed> {
    borsh::from_slice(bytes).map_err(|_| Malformed("encoding"))
}

/// Decodes a list, and refuses one of over `MAX` items before it reads any. For `#[borsh(deserialize_with)]`.
///
/// A message's length bounds a list only if each item takes about as much memory and work as it has bytes. Any
/// other list that a peer can send needs this.
pub fn at_most<const MAX: usize, T: borsh::BorshDeserialize>(
    reader: &mut impl std::io::Read,
) -> std::io::Result<Vec<T>> {
    let count = <u32 as borsh::BorshDeserialize>::deserialize_reader(reader)? as usize;
    if count > MAX {
        return Err(std::io::ErrorKind::InvalidData.into());
    }
    // The items may not be there, so only a page is set aside on trust.
    let mut items = Vec::with_capacity(count.min(4096 / size_of::<T>()));
    for _ in 0..count {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
}
