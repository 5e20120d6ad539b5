//! Checks many signatures at once, which is most of a validator's work.

use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{self, VerifyingKey};
use commonware_parallel::Sequential;
use commonware_utils::union_unique;

use crate::{PublicKey, Signature, keys::from_array};

type SignedMessage<'a> = (PublicKey, &'a [u8], Signature);

/// A library that checks batches. Both follow ZIP-215, so they differ in speed and never in verdict.
#[derive(Clone, Copy, Debug)]
pub enum Verifier {
    /// Uses AVX-512 IFMA or NEON, and otherwise no vectors at all.
    Commonware,
    /// Uses AVX2.
    Zebra,
}

impl Verifier {
    pub const ALL: [Self; 2] = [Self::Commonware, Self::Zebra];

    /// The one that suits this processor.
    pub fn fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma") {
            return Self::Zebra;
        }
        Self::Commonware
    }

    /// The most signatures worth checking together, which take about 10 ms. More would gain little, and
    /// vouches and batches would miss their cut.
    pub fn check_size(self) -> u64 {
        match self {
            Self::Commonware if cfg!(target_arch = "x86_64") => 2048,
            _ => 512,
        }
    }

    /// Whether every signature holds, at a fraction of the cost of checking each.
    pub fn verify_all<M: AsRef<[u8]>>(
        self,
        namespace: &[u8],
        signed: impl IntoIterator<Item = (PublicKey, M, Signature)>,
    ) -> bool {
        let owned: Vec<_> = signed.into_iter().collect();
        let signed: Vec<SignedMessage> = owned
            .iter()
            .map(|(key, message, signature)| (*key, message.as_ref(), *signature))
            .collect();
        match (self, signed.as_slice()) {
            (_, []) => true,
            (_, [(key, message, signature)]) => key.verify(namespace, message, signature),
            (Self::Commonware, signed) => with_commonware(namespace, signed),
            (Self::Zebra, signed) => with_zebra(namespace, signed),
        }
    }
}

/// [`Verifier::verify_all`], in the way that suits this processor and so many signatures.
pub(crate) fn verify_all<M: AsRef<[u8]>>(
    namespace: &[u8],
    signed: impl IntoIterator<Item = (PublicKey, M, Signature)>,
) -> bool {
    let signed = Vec::from_iter(signed);
    match Verifier::fastest() {
        // Its batches cost as much as five single checks, however short they are.
        Verifier::Commonware if signed.len() <= 5 => signed
            .iter()
            .all(|(key, message, signature)| key.verify(namespace, message.as_ref(), signature)),
        verifier => verifier.verify_all(namespace, signed),
    }
}

// Neither of these is generic, so the libraries' arithmetic is compiled once, with this crate.

fn with_commonware(namespace: &[u8], signed: &[SignedMessage]) -> bool {
    let signed: Vec<(VerifyingKey, &[u8], signing::Signature)> = signed
        .iter()
        .map(|(key, message, signature)| (from_array(&key.0), *message, from_array(&signature.0)))
        .collect();
    VerifyingKey::verify_batch(
        &mut rand::rng(),
        &signed,
        |_, (public_key, message, signature)| BatchEntry {
            namespace,
            message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

fn with_zebra(namespace: &[u8], signed: &[SignedMessage]) -> bool {
    let mut batch = ed25519_zebra::batch::Verifier::new();
    for (key, message, signature) in signed {
        batch.queue((key.0.into(), signature.0.into(), &union_unique(namespace, message)));
    }
    batch.verify(rand::rng()).is_ok()
}
