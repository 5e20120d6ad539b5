//! A [`Liar`] knows one committee. This puts a new one in the node's link after each handover.

use std::{sync::Arc, task::Context};

use bytes::Bytes;
use futures::{StreamExt, stream, task::AtomicWaker};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};
use tollway_host::Host;
use tollway_node::{Node, Setup};
use tollway_p2p::{Channel, Directory, Inbox, Link, Outbox, PeerId, To};
use tollway_protocol::{ChainSpec, Epoch, ValidatorSecret, test_seed::TestSeed};

use super::{Liar, Plot};

pub struct Career {
    pub plot: Plot,
    pub host: Host,
    pub secret: ValidatorSecret,
    pub genesis_balances: Bytes,
    pub seed: TestSeed,
    pub told: Family<[(&'static str, String); 1], Counter>,
    spec: Arc<ChainSpec>,
    directory: Directory,
    /// The liar goes between these two.
    wire: Arc<Socket>,
    node: Arc<Socket>,
}

/// A link that can be handed out again and again, and whose far end can be replaced.
#[derive(Default)]
struct Socket {
    outbox: Mutex<Option<Arc<dyn Outbox>>>,
    inboxes: [(Mutex<Option<Inbox>>, AtomicWaker); Channel::ALL.len()],
}

impl Career {
    pub fn begin(
        plot: Plot,
        link: Link,
        host: &Host,
        setup: &Setup,
        seed: TestSeed,
    ) -> (Link, Arc<Liar>) {
        let career = Arc::new(Self {
            plot,
            host: host.clone(),
            secret: setup.secret.clone(),
            genesis_balances: setup.genesis_balances.clone(),
            seed,
            told: host.metric("lies", "Lies told, by name", Family::default()),
            spec: setup.spec.clone(),
            directory: link.directory.clone(),
            wire: Arc::default(),
            node: Arc::default(),
        });
        // Only tasks hold it. It holds the liar, so otherwise neither would ever be freed.
        let held = career.clone();
        host.spawn("career", async move {
            std::future::pending::<()>().await;
            drop(held);
        });
        career.wire.connect(link);
        let liar = career.lie_to(setup.spec.sitting()).expect("only a validator can lie");
        (career.node.link(&career.directory), liar)
    }

    pub async fn go_on_after(self: Arc<Self>, liar: Arc<Liar>, node: Node) {
        node.committee_after(liar.epoch().committee()).await;
        self.node.connect(self.wire.link(&self.directory));
        liar.host.end().await;
        match self.lie_to(self.spec.sitting()) {
            Some(next) => next.possess(&node),
            None => node.forwards_all.set(false),
        }
    }

    /// `None` if this node is not among the epoch's validators.
    fn lie_to(self: &Arc<Self>, epoch: &Epoch) -> Option<Arc<Liar>> {
        let (wire, spec) = (self.wire.link(&self.directory), self.spec.pinned(epoch));
        let liar = Arc::new(Liar::new(self, &wire, spec.into(), epoch.vote_signer(&self.secret)?));
        self.node.connect(Liar::wrap(liar.clone(), wire));
        Some(liar)
    }
}

impl Socket {
    fn connect(&self, link: Link) {
        *self.outbox.lock() = Some(link.outbox);
        for ((inbox, reader), new) in self.inboxes.iter().zip(link.inboxes) {
            *inbox.lock() = Some(new);
            reader.wake();
        }
    }

    fn link(self: &Arc<Self>, directory: &Directory) -> Link {
        let inboxes = std::array::from_fn(|channel| {
            let socket = self.clone();
            let poll = move |context: &mut Context| {
                let (inbox, reader) = &socket.inboxes[channel];
                reader.register(context.waker());
                inbox.lock().as_mut().expect("it is connected").poll_next_unpin(context)
            };
            stream::poll_fn(poll).boxed()
        });
        Link { directory: directory.clone(), outbox: self.clone(), inboxes }
    }

    fn outbox(&self) -> Arc<dyn Outbox> {
        self.outbox.lock().clone().expect("it is connected")
    }
}

impl Outbox for Socket {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        self.outbox().send(to, channel, bytes);
    }

    fn block(&self, peer: PeerId) {
        self.outbox().block(peer);
    }
}
