//! Finds out whether a peer is at an address, for a node that is not running.
//!
//! It is the transport's handshake without its last message. The peer has proved its key by then, and never takes
//! this node for connected.

use std::time::SystemTime;

use commonware_codec::{Copying, DecodeExt, Encode, FixedSize, varint::UInt};
use commonware_cryptography::{
    Signer, ed25519,
    handshake::sake::{Context, SynAck, Version, dial_end, dial_start},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tollway_protocol::{ChainSpec, PublicKey, SecretKey, Timestamp};

use super::transport;

type Answer = SynAck<ed25519::Signature>;

pub struct Greeter {
    signer: ed25519::PrivateKey,
    namespace: Vec<u8>,
}

impl Greeter {
    pub(crate) fn new(spec: &ChainSpec, identity: &SecretKey) -> Self {
        // The transport's library adds this ending for its handshakes.
        let namespace = [&transport::namespace(spec)[..], b"_STREAM"].concat();
        Self { signer: transport::signer(identity), namespace }
    }

    /// Whether the other end proves to be `peer`, of this network. The caller sets the time limit.
    pub async fn is_answered_by(&self, peer: PublicKey, stream: TcpStream) -> bool {
        self.greet(peer, stream).await.is_some()
    }

    async fn greet(&self, peer: PublicKey, mut stream: TcpStream) -> Option<()> {
        let peer = ed25519::PublicKey::decode(Copying(&peer.0[..])).ok()?;
        let (now, signer) = (Timestamp::from(SystemTime::now()).0, self.signer.clone());
        let context = Context::new(&self.namespace, now, 0..u64::MAX, signer, peer, Version::V1);
        let (state, first) = dial_start(rand::rng(), context);
        for message in [self.signer.public_key().encode(), first.encode()] {
            stream
                .write_all(&[length_prefix(message.len()), message.into()].concat())
                .await
                .ok()?;
        }
        let prefix = length_prefix(Answer::SIZE);
        let mut frame = vec![0; prefix.len() + Answer::SIZE];
        stream.read_exact(&mut frame).await.ok()?;
        let answer = Answer::decode(Copying(frame.strip_prefix(&prefix[..])?)).ok()?;
        dial_end(state, answer).ok().map(drop)
    }
}

fn length_prefix(length: usize) -> Vec<u8> {
    UInt(length as u32).encode().into()
}
