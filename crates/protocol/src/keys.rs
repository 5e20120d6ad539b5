//! Ed25519 under the ZIP-215 rules, so that a signature has one verdict, alone or in a batch.

use std::fmt;

use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography_curve25519::signing::{SigningKey, VerifyingKey};
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::hash::hex_bytes;

hex_bytes! {
    /// The public key of an account or a node.
    PublicKey[32]
}

hex_bytes! {
    /// An Ed25519 signature.
    Signature[64]
}

/// The secret key of an account or a node.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(system_random())
    }

    /// The key with this RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(from_array(&seed))
    }

    pub fn seed(&self) -> [u8; 32] {
        to_array(&self.0.encode())
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(to_array(&self.0.verifying_key()))
    }

    pub fn sign(&self, namespace: &[u8], message: &[u8]) -> Signature {
        Signature(to_array(&self.0.sign(namespace, message)))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(for {})", self.public())
    }
}

impl PublicKey {
    pub fn verify(&self, namespace: &[u8], message: &[u8], signature: &Signature) -> bool {
        from_array::<VerifyingKey>(&self.0).verify(namespace, message, &from_array(&signature.0))
    }

    /// Whether anyone could sign for this key (it has small order) or no one (it is no point).
    pub fn is_weak(&self) -> bool {
        let point = CompressedEdwardsY(self.0).decompress();
        point.is_none_or(|point| point.is_small_order())
    }
}

/// Straight from the operating system. A generator in this process's memory would be copied by a
/// fork, and give both processes the same ids and keys.
pub(crate) fn system_random<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    rand::TryRng::try_fill_bytes(&mut rand::rngs::SysRng, &mut bytes)
        .expect("the operating system gives random bytes");
    bytes
}

pub(crate) fn from_array<T: commonware_codec::Read<Cfg = ()>>(bytes: &[u8]) -> T {
    T::decode(commonware_codec::Copying(bytes)).expect("any bytes of the right length decode")
}

fn to_array<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    bytes.try_into().expect("the length is fixed")
}
