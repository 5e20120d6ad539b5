//! What an account's key signs, for a signer that is not given the key.

use borsh::BorshSerialize;

use crate::{ChainSpec, Transfer};

/// A signature covers the length of the namespace in one byte, the namespace, and the value's encoding.
pub trait Signable: BorshSerialize {
    fn namespace(spec: &ChainSpec) -> Vec<u8>;
}

impl Signable for Transfer {
    fn namespace(spec: &ChainSpec) -> Vec<u8> {
        spec.transfer_namespace().into()
    }
}
