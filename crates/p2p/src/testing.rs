//! For tests: peers that are scripts.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, channel::mpsc, future::BoxFuture, stream};
use tollway_host::{Host, testing::Testbed};
use tollway_protocol::{Header, ValidatorSecret, decode, encode};

use crate::{
    Channel, Directory, Inbox, Link, Numbered, Outbox, PeerId, Peers, Request, Response, To, limits,
};

pub const ME: PeerId = PeerId(0);
const LATENCY: Duration = Duration::from_millis(5);

/// How a peer answers. `None` is silence.
type Script = Box<dyn Fn(PeerId, Request) -> BoxFuture<'static, Option<Response>> + Send + Sync>;

pub trait ScriptedPeers {
    /// The peers of validator [`ME`].
    fn peers<Answer: Future<Output = Option<Response>> + Send + 'static>(
        &self,
        script: impl Fn(PeerId, Request) -> Answer + Send + Sync + 'static,
    ) -> Peers {
        self.peers_of(ME, false, script)
    }

    /// The follower, if there is one, is numbered after the validators.
    fn peers_of<Answer: Future<Output = Option<Response>> + Send + 'static>(
        &self,
        me: PeerId,
        has_follower: bool,
        script: impl Fn(PeerId, Request) -> Answer + Send + Sync + 'static,
    ) -> Peers;

    /// Peers of [`ME`] that send these messages on one channel. They answer nothing.
    fn peers_sending(&self, channel: Channel, messages: Inbox) -> Peers;

    /// Has every peer heard from all the time, as on a real network. Silent ones would be asked last.
    fn keep_in_touch(&self, peers: &Peers);

    fn requests_sent(&self) -> usize;
}

impl ScriptedPeers for Testbed {
    fn peers_of<Answer: Future<Output = Option<Response>> + Send + 'static>(
        &self,
        me: PeerId,
        has_follower: bool,
        script: impl Fn(PeerId, Request) -> Answer + Send + Sync + 'static,
    ) -> Peers {
        start_peers(self, me, has_follower, Channel::ALL.map(|_| stream::pending().boxed()), script)
    }

    fn peers_sending(&self, channel: Channel, messages: Inbox) -> Peers {
        let mut inboxes = Channel::ALL.map(|_| stream::pending().boxed());
        inboxes[channel as usize] = messages;
        start_peers(self, ME, false, inboxes, |_, _| async { None })
    }

    fn keep_in_touch(&self, peers: &Peers) {
        let (host, peers) = (self.host.clone(), peers.clone());
        self.host.spawn("chatter", async move {
            loop {
                for peer in peers.others() {
                    peers.ask(peer, Request::FirstBlock, limits::FETCH_TIMEOUT).await;
                }
                host.sleep(limits::PEER_SILENCE / 4).await;
            }
        });
    }

    fn requests_sent(&self) -> usize {
        self.requests.load(Relaxed)
    }
}

fn start_peers<Answer: Future<Output = Option<Response>> + Send + 'static>(
    bed: &Testbed,
    me: PeerId,
    has_follower: bool,
    mut inboxes: [Inbox; Channel::ALL.len()],
    script: impl Fn(PeerId, Request) -> Answer + Send + Sync + 'static,
) -> Peers {
    let (responses, inbox) = mpsc::unbounded();
    inboxes[Channel::Responses as usize] = inbox.boxed();
    let outbox = Arc::new(Scripted {
        host: bed.host.clone(),
        script: Box::new(move |peer, request| script(peer, request).boxed()),
        responses,
        requests: bed.requests.clone(),
    });
    let follower = ValidatorSecret::from_seed([u8::MAX; 32]).identity.public();
    let followers = has_follower.then_some(follower);
    let directory = Directory::new(&bed.spec, followers.as_slice()).unwrap();
    Peers::start(bed.host.clone(), Link { directory, outbox, inboxes }, me, &bed.spec)
        .seat(&bed.host, bed.spec.sitting())
}

/// What a peer that has `chain`, by height, says to a request for ancestors. It is silent otherwise.
pub fn ancestors_in(chain: &[Header], request: &Request) -> Option<Response> {
    let &Request::Ancestors { top, count } = request else { return None };
    let headers = chain.get(1..=top.0 as usize).unwrap_or_default().iter().rev();
    Some(Response::Headers(headers.take(count.into()).map(|it| (it.clone(), None)).collect()))
}

struct Scripted {
    host: Host,
    script: Script,
    responses: mpsc::UnboundedSender<(PeerId, Bytes)>,
    requests: Arc<AtomicUsize>,
}

impl Outbox for Scripted {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        if channel == Channel::Frames {
            return;
        }
        let To::One(peer) = to else { panic!("a request goes to one peer") };
        let Numbered { number, body } = decode(&bytes).unwrap();
        self.requests.fetch_add(1, Relaxed);
        let answer = (self.script)(peer, body);
        let (host, responses) = (self.host.clone(), self.responses.clone());
        self.host.spawn("peer", async move {
            if let Some(body) = answer.await {
                host.sleep(LATENCY).await;
                responses.unbounded_send((peer, encode(&Numbered { number, body }).into())).ok();
            }
        });
    }

    fn block(&self, _: PeerId) {}
}
