//! Puts a [`Tactic`] between a node and its link.

use std::{future::ready, sync::Arc};

use bytes::Bytes;
use futures::StreamExt;
use tollway_p2p::{Channel, Link, Outbox, PeerId, To};

use super::Liar;

pub trait Tactic: Sized + Send + Sync + 'static {
    /// Decides what leaves in place of a message from the node.
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes);

    /// Whether the node gets a message from a peer.
    fn hear(_: &Arc<Layer<Self>>, _: PeerId, _: Channel, _: &Bytes) -> bool {
        true
    }
}

pub struct Layer<T> {
    pub liar: Arc<Liar>,
    pub tactic: T,
    /// The layers nearer to the wire.
    pub outbox: Arc<dyn Outbox>,
}

struct Mouth<T>(Arc<Layer<T>>);

pub fn add<T: Tactic>(link: Link, liar: &Arc<Liar>, tactic: T) -> Link {
    let layer = Arc::new(Layer { liar: liar.clone(), tactic, outbox: link.outbox });
    let mut channels = Channel::ALL.into_iter();
    let inboxes = link.inboxes.map(|inbox| {
        let (layer, channel) = (layer.clone(), channels.next().expect("each has an inbox"));
        inbox.filter(move |(peer, bytes)| ready(T::hear(&layer, *peer, channel, bytes))).boxed()
    });
    Link { directory: link.directory, outbox: Arc::new(Mouth(layer)), inboxes }
}

impl<T: Tactic> Outbox for Mouth<T> {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        T::send(&self.0, to, channel, bytes);
    }

    /// The node inside would disconnect the allies that it catches lying, and even itself.
    fn block(&self, _: PeerId) {}
}
