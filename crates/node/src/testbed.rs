//! One node's view of a network whose other members are scripts, on the deterministic runtime.

use std::{
    iter::successors,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use commonware_consensus::{
    simplex::types::{Finalize, Notarization, Notarize, Nullification, Nullify, Proposal},
    types::{Epoch, Round, View},
};
use commonware_cryptography::sha256;
use commonware_parallel::Sequential;
use commonware_runtime::{Runner, Supervisor, deterministic};
use commonware_utils::non_empty;
use futures::{FutureExt, StreamExt, channel::mpsc, future::BoxFuture, stream};
use tollway_core::{
    chain::{Chain, ValidBlock},
    history::{SEGMENT_HEIGHTS, Seating},
};
use tollway_ledger::State;
use tollway_protocol::{
    Amount, ChainSpec, EngineFinalization, Finality, Genesis, Hash, Header, Height, Rules,
    Timestamp, ValidatorSecret, VoteScheme, decode, encode, limits::PROTOCOL_VERSION,
};

use crate::{
    Host, Workers,
    chain::ChainHandle,
    history::Shelves,
    limits,
    metrics::Metrics,
    p2p::{
        Channel, Directory, Inbox, Link, Numbered, Outbox, PeerId, Peers, Request, Response, To,
    },
    store::Store,
};

pub const ME: PeerId = PeerId(0);
const LATENCY: Duration = Duration::from_millis(5);

pub struct Testbed {
    context: deterministic::Context,
    pub host: Host,
    pub spec: Arc<ChainSpec>,
    signers: Vec<VoteScheme>,
    requests: Arc<AtomicUsize>,
}

/// How a peer answers. `None` is silence.
type Script = Box<dyn Fn(PeerId, Request) -> BoxFuture<'static, Option<Response>> + Send + Sync>;

impl Testbed {
    pub fn run(validators: u8, k: u64, test: impl AsyncFnOnce(Self)) {
        let runner = deterministic::Runner::timed(Duration::from_secs(600));
        runner.start(|context| test(Self::new(context, "test", validators, k)));
    }

    /// The same validators on the same disk, under another genesis.
    pub fn other_spec(&self) -> Self {
        Self::new(self.context(), "other", self.signers.len() as u8, self.spec.k())
    }

    fn new(context: deterministic::Context, name: &str, validators: u8, k: u64) -> Self {
        let secrets: Vec<_> =
            (0..validators).map(|number| ValidatorSecret::from_seed([number; 32])).collect();
        let genesis = Genesis {
            version: PROTOCOL_VERSION,
            name: name.into(),
            rules: Rules { k, ..Rules::default() },
            validators: secrets.iter().map(ValidatorSecret::public).collect(),
            account_keys: Hash::ZERO,
            supply: Amount(1),
            state: *State::genesis(&[Amount(1)], vec![0; 32].into()).summary(),
        };
        let spec = Arc::new(ChainSpec::new(genesis).unwrap());
        let signers = secrets
            .iter()
            .map(|secret| spec.epoch_at(Height::GENESIS).vote_signer(secret).unwrap())
            .collect();
        let workers = Workers::Simulated(Arc::new(|_| Duration::from_millis(1)));
        let host = Host::new(context.child("host"), workers);
        Self { context, host, spec, signers, requests: Arc::default() }
    }

    pub fn context(&self) -> deterministic::Context {
        self.context.child("node")
    }

    /// The peers of validator [`ME`].
    pub fn peers<Answer: Future<Output = Option<Response>> + Send + 'static>(
        &self,
        script: impl Fn(PeerId, Request) -> Answer + Send + Sync + 'static,
    ) -> Peers {
        self.peers_of(ME, false, script)
    }

    /// The follower, if there is one, is numbered after the validators.
    pub fn peers_of<Answer: Future<Output = Option<Response>> + Send + 'static>(
        &self,
        me: PeerId,
        has_follower: bool,
        script: impl Fn(PeerId, Request) -> Answer + Send + Sync + 'static,
    ) -> Peers {
        self.start_peers(me, has_follower, Channel::ALL.map(|_| stream::pending().boxed()), script)
    }

    /// Peers of [`ME`] that send these messages on one channel. They answer nothing.
    pub fn peers_sending(&self, channel: Channel, messages: Inbox) -> Peers {
        let mut inboxes = Channel::ALL.map(|_| stream::pending().boxed());
        inboxes[channel as usize] = messages;
        self.start_peers(ME, false, inboxes, |_, _| async { None })
    }

    fn start_peers<Answer: Future<Output = Option<Response>> + Send + 'static>(
        &self,
        me: PeerId,
        has_follower: bool,
        mut inboxes: [Inbox; Channel::ALL.len()],
        script: impl Fn(PeerId, Request) -> Answer + Send + Sync + 'static,
    ) -> Peers {
        let (responses, inbox) = mpsc::unbounded();
        inboxes[Channel::Responses as usize] = inbox.boxed();
        let outbox = Arc::new(Scripted {
            host: self.host.clone(),
            script: Box::new(move |peer, request| script(peer, request).boxed()),
            responses,
            requests: self.requests.clone(),
        });
        let follower = ValidatorSecret::from_seed([u8::MAX; 32]).identity.public();
        let followers = has_follower.then_some(follower);
        let directory = Directory::new(&self.spec, followers.as_slice()).unwrap();
        Peers::start(self.host.clone(), Link { directory, outbox, inboxes }, me, &self.spec)
            .seat(&self.host, self.spec.sitting())
    }

    /// Has every peer heard from all the time, as on a real network. Silent ones would be asked last.
    pub fn keep_in_touch(&self, peers: &Peers) {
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

    /// An empty chain, which never becomes current.
    pub fn chain(&self) -> ChainHandle {
        let chain = Chain::new(self.spec.clone(), Arc::default());
        ChainHandle::start(self.host.clone(), Metrics::new(&self.host), chain)
    }

    /// Those of a node that keeps no shares.
    pub async fn no_shelves(&self) -> Arc<Shelves> {
        let seating = Seating::of(&self.spec, self.spec.epoch_at(Height::GENESIS), SEGMENT_HEIGHTS);
        let identity = self.spec.genesis().validators[0].identity;
        Shelves::open(&self.host, &self.spec, None, seating, identity).await
    }

    pub fn requests_sent(&self) -> usize {
        self.requests.load(Relaxed)
    }

    pub fn notarize(&self, voter: usize, view: u64) -> Notarize<VoteScheme, sha256::Digest> {
        Notarize::sign(&self.signers[voter], proposal(view, block_in(view))).unwrap()
    }

    pub fn nullify(&self, voter: usize, view: u64) -> Nullify<VoteScheme> {
        Nullify::sign::<sha256::Digest>(&self.signers[voter], round(view)).unwrap()
    }

    pub fn finalize(&self, voter: usize, view: u64) -> Finalize<VoteScheme, sha256::Digest> {
        Finalize::sign(&self.signers[voter], proposal(view, block_in(view))).unwrap()
    }

    /// Both votes for a block other than the one of [`block_in`].
    pub fn votes_for(
        &self,
        voter: usize,
        view: u64,
        block: Hash,
    ) -> (Notarize<VoteScheme, sha256::Digest>, Finalize<VoteScheme, sha256::Digest>) {
        let (signer, proposal) = (&self.signers[voter], proposal(view, block));
        (
            Notarize::sign(signer, proposal.clone()).unwrap(),
            Finalize::sign(signer, proposal).unwrap(),
        )
    }

    pub fn notarization(
        &self,
        voters: &[usize],
        view: u64,
    ) -> Notarization<VoteScheme, sha256::Digest> {
        let votes: Vec<_> = voters.iter().map(|&voter| self.notarize(voter, view)).collect();
        let keys = self.spec.epoch_at(Height::GENESIS).vote_verifier();
        Notarization::from_notarizes(keys, non_empty![@votes.iter()], &Sequential).unwrap()
    }

    pub fn nullification(&self, voters: &[usize], view: u64) -> Nullification<VoteScheme> {
        let votes: Vec<_> = voters.iter().map(|&voter| self.nullify(voter, view)).collect();
        let keys = self.spec.epoch_at(Height::GENESIS).vote_verifier();
        Nullification::from_nullifies(keys, non_empty![@votes.iter()], &Sequential).unwrap()
    }

    pub fn finalization_by(&self, voters: &[usize], view: u64, block: Hash) -> EngineFinalization {
        let sign = |&voter: &usize| Finalize::sign(&self.signers[voter], proposal(view, block));
        let votes: Vec<_> = voters.iter().map(sign).map(Option::unwrap).collect();
        let keys = self.spec.epoch_at(Height::GENESIS).vote_verifier();
        EngineFinalization::from_finalizes(keys, non_empty![@votes.iter()], &Sequential).unwrap()
    }

    /// Signed by the last validators, and so not by [`ME`].
    pub fn finalization(&self, view: u64, block: Hash) -> EngineFinalization {
        self.finalization_by(
            &Vec::from_iter(self.spec.epoch_at(Height::GENESIS).faults()..self.signers.len()),
            view,
            block,
        )
    }

    /// Genesis and `blocks` empty blocks, by height. Two chains with different `fork`s share those below
    /// the lower one, and their views and times do not tell them apart.
    pub fn headers(&self, blocks: usize, fork: u64) -> Vec<Header> {
        let child = |parent: &Header| {
            let (height, view) = (parent.height.next(), parent.view + 1);
            let time = Timestamp(2 * view + u64::from(height.0 == fork));
            Some(Header { height, view, time, parent: parent.hash(), ..parent.clone() })
        };
        successors(Some(self.spec.genesis_header()), child).take(blocks + 1).collect()
    }

    /// Opens the node's block log, and commits these empty blocks to it.
    pub async fn store_with(&self, headers: &[Header]) -> Store {
        let store = Store::open(self.context(), self.host.clone(), self.spec.clone(), None).await;
        for header in headers {
            self.commit(&store, header).await;
        }
        store
    }

    pub async fn commit(&self, store: &Store, header: &Header) {
        store.put(ValidBlock::empty(header.clone()).block).await;
        store.commit(header, Some(self.finality(header.clone()).finalization)).await;
    }

    pub fn finality(&self, header: Header) -> Finality {
        let finalization = (&self.finalization(header.view, header.hash())).into();
        Finality { header, descendants: [].into(), finalization }
    }
}

/// What a peer that has `chain`, by height, says to a request for ancestors. It is silent otherwise.
pub fn ancestors_in(chain: &[Header], request: &Request) -> Option<Response> {
    let &Request::Ancestors { top, count } = request else { return None };
    let headers = chain.get(1..=top.0 as usize).unwrap_or_default().iter().rev();
    Some(Response::Headers(headers.take(count.into()).map(|it| (it.clone(), None)).collect()))
}

/// The hash of the block that votes in `view` are for.
pub fn block_in(view: u64) -> Hash {
    Hash::tagged("block", &view)
}

pub fn round(view: u64) -> Round {
    Round::new(Epoch::zero(), View::new(view))
}

fn proposal(view: u64, block: Hash) -> Proposal<sha256::Digest> {
    Proposal::new(round(view), View::new(view - 1), block.into())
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
