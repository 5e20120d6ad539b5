//! An endless supply of signed transfers, at little cost to the liar.

use std::{collections::VecDeque, sync::Arc};

use commonware_cryptography::{Hasher, Sha512};
use curve25519_dalek::{Scalar, scalar::clamp_integer};
use tollway_host::Priority;
use tollway_protocol::{ChainSpec, PublicKey, SignedTransfer, Timestamp, TransferId, encode};

use super::Liar;

pub struct Stock {
    liar: Arc<Liar>,
    size: usize,
    make: fn(&Liar) -> SignedTransfer,
    /// The next to be used is first.
    templates: VecDeque<Template>,
    renew_at: Timestamp,
}

/// A transfer that is signed again under one id after another, since a copy would cost nodes no check.
///
/// Every signature has the same nonce, and so takes only a hash. That gives the sender's key away, which
/// a liar need not mind.
struct Template {
    signed: SignedTransfer,
    key: PublicKey,
    secret: Scalar,
    nonce: Scalar,
}

impl Stock {
    pub fn new(liar: &Arc<Liar>, size: usize, make: fn(&Liar) -> SignedTransfer) -> Self {
        Self { liar: liar.clone(), size, make, templates: VecDeque::new(), renew_at: Timestamp(0) }
    }

    /// So many that no node has seen.
    pub async fn take(&mut self, count: usize) -> Vec<SignedTransfer> {
        if self.liar.host.now() >= self.renew_at {
            self.renew().await;
        }
        let next = |_| {
            self.templates.rotate_left(1);
            self.templates[self.size - 1].next(&self.liar.spec)
        };
        (0..count).map(next).collect()
    }

    /// Signs new transfers. They are renewed again when they have used up half of their lives.
    async fn renew(&mut self) {
        let (liar, size, make) = (self.liar.clone(), self.size, self.make);
        self.renew_at = liar.host.now().plus(liar.epoch().rules().lifetime_max() / 4);
        let sign = move || (0..size).map(|_| Template::new(&liar, make(&liar))).collect();
        self.templates = self.liar.host.compute(Priority::Background, sign).await;
    }
}

impl Template {
    fn new(liar: &Liar, signed: SignedTransfer) -> Self {
        let sender = liar.seed.account_key(signed.transfer.from);
        let expanded = Sha512::hash(&[&sender.seed()]).0;
        let secret = Scalar::from_bytes_mod_order(clamp_integer(expanded.as_chunks().0[0]));
        let response = Scalar::from_bytes_mod_order(signed.signature.0.as_chunks().0[1]);
        let nonce = response - challenge(&liar.spec, sender.public(), &signed) * secret;
        Self { signed, key: sender.public(), secret, nonce }
    }

    fn next(&mut self, spec: &ChainSpec) -> SignedTransfer {
        let Self { signed, key, secret, nonce } = self;
        let id = u128::from_le_bytes(signed.transfer.id.0).wrapping_add(1);
        signed.transfer.id = TransferId(id.to_le_bytes());
        let response = *nonce + challenge(spec, *key, signed) * *secret;
        signed.signature.0.as_chunks_mut().0[1] = response.to_bytes();
        *signed
    }
}

/// What Ed25519 multiplies the secret by.
fn challenge(spec: &ChainSpec, key: PublicKey, signed: &SignedTransfer) -> Scalar {
    let (namespace, message) = (spec.transfer_namespace(), encode(&signed.transfer));
    let commitment = &signed.signature.0[..32];
    let digest = Sha512::hash(&[commitment, &key.0, &[namespace.len() as u8], namespace, &message]);
    Scalar::from_bytes_mod_order_wide(&digest.0)
}
