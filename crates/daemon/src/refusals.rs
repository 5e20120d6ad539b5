//! Finds the listed peers with which the handshake fails, though they can be reached.
//!
//! To the transport such a peer is simply down. But it may be running another version, and have the only
//! copy of the chain.

use std::{collections::BTreeMap, sync::OnceLock, time::Instant};

use commonware_cryptography::{ed25519, transcript::Transcript};
use commonware_runtime::{Clock, Sink, Stream};
use commonware_stream::{
    Handshake,
    sake::{self, Sake},
};
use rand::CryptoRng;
use scopeguard::ScopeGuard;
use tollway_host::Watch;
use tollway_protocol::PublicKey;

use super::{dials::Dials, introductions::Introductions};
use crate::limits;

#[derive(Clone, Default)]
pub struct Refusals {
    /// For each listed peer whose latest handshake failed: how many have in a row, and when the last did.
    failures: Watch<BTreeMap<ed25519::PublicKey, (u32, Instant)>>,
    /// It hears of a refusal after `failures` does, so a peer that counts as tried for it is reported.
    pub dials: Dials,
}

fn identity(peer: &ed25519::PublicKey) -> PublicKey {
    PublicKey(peer.as_ref().try_into().expect("it has 32 bytes"))
}

impl Refusals {
    /// A peer that has refused, and has not connected since. It counts even after it has stopped.
    pub fn unresolved(&self) -> Option<ed25519::PublicKey> {
        self.failures.read(|peers| {
            let mut peers = peers.iter();
            Some(
                peers.find(|(_, (failures, _))| *failures >= limits::REFUSED_HANDSHAKES)?.0.clone(),
            )
        })
    }

    /// How many peers are refusing now.
    pub fn count(&self) -> usize {
        let is_refusing = |(failures, last): &&(u32, Instant)| {
            *failures >= limits::REFUSED_HANDSHAKES && last.elapsed() < limits::REFUSAL_SHOWN_FOR
        };
        self.failures.read(|peers| peers.values().filter(is_refusing).count())
    }

    fn note_success(&self, peer: &ed25519::PublicKey) {
        let failures =
            self.failures.update(|peers| peers.remove(peer)).map(|(failures, _)| failures);
        self.dials.note_connected(identity(peer));
        if failures >= Some(limits::REFUSED_HANDSHAKES) {
            tracing::info!(%peer, "a peer that refused the handshake has connected");
        }
    }

    fn note_failure(&self, peer: &ed25519::PublicKey) {
        let failures = self.failures.update(|peers| {
            let failures = peers.get(peer).map_or(0, |(failures, _)| *failures).saturating_add(1);
            peers.insert(peer.clone(), (failures, Instant::now()));
            failures
        });
        self.dials.note_refusal(identity(peer));
        if failures == limits::REFUSED_HANDSHAKES {
            tracing::warn!(
                %peer,
                "a listed peer refuses the handshake: it runs another version or genesis, does not \
                 list this node, or something else has its address"
            );
        }
    }
}

/// The transport's handshake, with its outcomes noted.
#[derive(Clone)]
pub struct Watched {
    pub handshake: Sake<ed25519::PrivateKey>,
    pub refusals: Refusals,
    pub introductions: Introductions,
}

impl Handshake for Watched {
    type PublicKey = ed25519::PublicKey;
    type Error = sake::Error;

    fn public_key(&self) -> Self::PublicKey {
        self.handshake.public_key()
    }

    /// A peer that refuses gives no reason, so any failure counts. One that is down is never got this far.
    async fn dial<E: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: E,
        namespace: &[u8],
        peer: Self::PublicKey,
        stream: &mut I,
        sink: &mut O,
    ) -> Result<Transcript, Self::Error> {
        // The transport drops a handshake that takes too long.
        let timed_out =
            scopeguard::guard((), |()| self.refusals.dials.note_timeout(identity(&peer)));
        let outcome = self.handshake.dial(context, namespace, peer.clone(), stream, sink).await;
        ScopeGuard::into_inner(timed_out);
        match outcome {
            Ok(_) => self.refusals.note_success(&peer),
            Err(_) => self.refusals.note_failure(&peer),
        }
        self.refusals.dials.note_dial_ended(identity(&peer));
        if let Err(sake::Error::UnableToDecode(_)) = outcome {
            self.introductions.tell(stream, sink).await;
        }
        outcome
    }

    /// A caller only claims its key. So a failure may be a stranger's, and is never held against the peer.
    async fn listen<E, I, O, B, F>(
        self,
        context: E,
        namespace: &[u8],
        bouncer: B,
        stream: &mut I,
        sink: &mut O,
    ) -> Result<(Self::PublicKey, Transcript), Self::Error>
    where
        E: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(Self::PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let claimed = OnceLock::new();
        let claim = &claimed;
        let bouncer = move |peer: Self::PublicKey| bouncer(claim.get_or_init(|| peer).clone());
        let outcome = self.handshake.listen(context, namespace, bouncer, stream, sink).await;
        match (&outcome, claimed.get()) {
            (Ok((peer, _)), _) => self.refusals.note_success(peer),
            // Only a key that the bouncer lets in gets this error, so the map holds only listed ones.
            (Err(sake::Error::HandshakeError(_)), Some(peer)) => self.refusals.note_failure(peer),
            (Err(sake::Error::PeerRejected(_)), _) => {
                self.introductions.hear(stream, sink).await;
            }
            _ => {}
        }
        outcome
    }
}
