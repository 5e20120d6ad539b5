//! One validator in this process, behind a real socket.

use std::{
    net::{SocketAddr, TcpListener},
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::{Bytes, BytesMut};
use commonware_runtime::{Runner, deterministic, tokio as runtime};
use futures::{StreamExt, stream::pending};
use reqwest::{RequestBuilder, Response, header::CONTENT_TYPE};
use serde::de::DeserializeOwned;
use tollway_gateway::{
    Gateway, Privacy,
    http::{Resources, Server},
};
use tollway_host::{Host, Pools, Runtime, Workers};
use tollway_ledger::State;
use tollway_node::Setup;
use tollway_p2p::{Channel, Directory, Link, Outbox, PeerId, To};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Code, Genesis, Hash, Payee, Position, Rules, SignedTransfer,
    Timestamp, Transfer, TransferId, ValidatorSecret,
    api::{Answer, Outcome, PROBLEM_CONTENT_TYPE, Problem, Submission},
    encode,
    limits::PROTOCOL_VERSION,
    stream::{self, Event},
    test_seed::TestSeed,
};

pub const ACCOUNTS: u32 = 100;
pub const BALANCE: u64 = 1_000_000;
pub const SEED: TestSeed = TestSeed([7; 32]);
pub const AMPLE: Resources = Resources { open_files: u64::MAX, memory_bytes: u64::MAX };
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Served {
    pub spec: Arc<ChainSpec>,
    pub gateway: Gateway,
    pub address: SocketAddr,
    pub client: reqwest::Client,
}

struct Nobody;

impl Outbox for Nobody {
    fn send(&self, _: To, _: Channel, _: Bytes) {}

    fn block(&self, _: PeerId) {}
}

pub fn rules() -> Rules {
    Rules { block_interval_ms: 100, ..Rules::default() }
}

/// Runs `test` once the node is ready.
pub fn serve(test: impl AsyncFnOnce(Served)) {
    serve_with(rules(), 1, async |served| {
        served.until_ready().await;
        test(served).await;
    });
}

/// Only the first of `validators` runs.
pub fn serve_with(rules: Rules, validators: u16, test: impl AsyncFnOnce(Served)) {
    serve_as(Privacy::Public, rules, validators, test);
}

pub fn serve_as(privacy: Privacy, rules: Rules, validators: u16, test: impl AsyncFnOnce(Served)) {
    let setup = setup(rules, validators);
    let spec = setup.spec.clone();
    let folder = tempfile::tempdir().unwrap();
    let config = runtime::Config::new().with_storage_directory(folder.path());
    runtime::Runner::new(config.with_worker_threads(2)).start(async |context| {
        let workers = Workers::Pools(Arc::new(Pools::start(2).unwrap()));
        let gateway = start(&context, workers, setup, privacy).await;
        let address = listen(Server::new(gateway.clone(), AMPLE));
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let test = test(Served { spec, gateway, address, client });
        tokio::time::timeout(TIMEOUT, test).await.expect("the test is stuck");
    });
}

pub fn listen(server: Server) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, router) = (listener.local_addr().unwrap(), server.router());
    tokio::spawn(server.serve(router, listener));
    address
}

/// Runs `test` on a lone validator with no socket, in simulated time.
pub fn simulate(workers: Workers, test: impl AsyncFnOnce(Gateway)) {
    deterministic::Runner::timed(TIMEOUT).start(async |context| {
        test(start(&context, workers, setup(Rules::default(), 1), Privacy::Public).await).await;
    });
}

async fn start(
    context: &impl Runtime,
    workers: Workers,
    setup: Setup,
    privacy: Privacy,
) -> Gateway {
    let host = Host::new(context.child("host"), workers);
    let link = Link {
        directory: Directory::new(&setup.spec, &[]).unwrap(),
        outbox: Arc::new(Nobody),
        inboxes: Channel::ALL.map(|_| pending().boxed()),
    };
    let node = tollway_node::start(context.child("node"), host, link, setup).await;
    Gateway::start_with(node, privacy)
}

fn setup(rules: Rules, validators: u16) -> Setup {
    let secret = |node| ValidatorSecret::from_seed(SEED.node_seed(node));
    let keys = (0..ACCOUNTS).flat_map(|number| SEED.account_key(AccountId(number)).public().0);
    let keys: Bytes = keys.collect();
    let balances = [Amount(BALANCE); ACCOUNTS as usize];
    let genesis = Genesis {
        version: PROTOCOL_VERSION,
        name: "api".into(),
        rules,
        validators: (0..validators).map(|node| secret(node).public()).collect(),
        account_keys: Hash::of(&[&keys]),
        supply: Amount(BALANCE * u64::from(ACCOUNTS)),
        state: *State::genesis(&balances, keys.clone().into()).summary(),
    };
    Setup {
        epochs: Default::default(),
        spec: Arc::new(ChainSpec::new(genesis).unwrap()),
        secret: secret(0),
        genesis_keys: keys.into(),
        genesis_balances: encode(&balances).into(),
        genesis_profiles: Default::default(),
        retention: None,
        shares: None,
        segment_heights: 1024,
        room_wanted_bytes: Box::new(|| 0),
        first_height: tollway_protocol::Height(1),
        snapshot_interval: 32,
        may_begin: true,
        last_vote: Default::default(),
        choice: None,
    }
}

pub fn from_now(ms: u64) -> Timestamp {
    Timestamp::from(SystemTime::now()).plus(Duration::from_millis(ms))
}

pub fn unsigned(from: u32, to: u32, amount: u64) -> Transfer {
    Transfer {
        from: AccountId(from),
        to: Payee::Account(AccountId(to)),
        amount: Amount(amount),
        fee_limit: Amount(1),
        id: TransferId::random(),
        expires_at: from_now(50_000),
    }
}

pub fn forge(mut signed: SignedTransfer) -> SignedTransfer {
    signed.signature.0[0] ^= 1;
    signed
}

pub fn refusal(outcome: &Outcome) -> Option<Code> {
    match outcome {
        Outcome::Refused { problem, .. } => Some(problem.code),
        _ => None,
    }
}

/// Checks that the response is a well-formed problem.
pub async fn problem(request: RequestBuilder) -> Problem {
    let response = request.send().await.unwrap();
    assert_eq!(response.headers()[CONTENT_TYPE], PROBLEM_CONTENT_TYPE, "{response:?}");
    let (status, has_hint) = (response.status(), response.headers().contains_key("retry-after"));
    let problem: Problem = response.json().await.unwrap();
    assert_eq!((problem.status, problem.retryable), (status.as_u16(), has_hint));
    problem
}

pub async fn events(response: Response) -> Vec<Event> {
    let mut received = BytesMut::from(response.error_for_status().unwrap().bytes().await.unwrap());
    let events = std::iter::from_fn(|| Event::unframe(&mut received).unwrap()).collect();
    assert!(received.is_empty());
    events
}

/// Tries until `attempt` finds something.
pub async fn eventually<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    loop {
        match attempt().await {
            Some(found) => return found,
            None => tokio::time::sleep(Duration::from_millis(20)).await,
        }
    }
}

impl Served {
    pub async fn until_ready(&self) {
        eventually(async || self.gateway.ready().await.ok()).await;
    }

    pub fn sign(&self, transfer: Transfer) -> SignedTransfer {
        transfer.sign(&self.spec, &SEED.account_key(transfer.from))
    }

    pub fn get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("http://{}{path}", self.address))
    }

    pub fn post(&self, path: &str) -> RequestBuilder {
        self.client.post(format!("http://{}{path}", self.address))
    }

    pub fn post_json(&self, path: &str, transfers: &[SignedTransfer]) -> RequestBuilder {
        let transfers = transfers.iter().map(|&signed| signed.into()).collect();
        self.post(path).json(&Submission { network: self.spec.id(), transfers })
    }

    pub fn post_binary(&self, path: &str, transfers: &[SignedTransfer]) -> RequestBuilder {
        let submission =
            stream::Submission { network: self.spec.id(), transfers: transfers.into() };
        self.post(path).header(CONTENT_TYPE, stream::CONTENT_TYPE).body(encode(&submission))
    }

    /// Sends the request again for as long as the node says that it is busy.
    pub async fn with_retries(&self, request: RequestBuilder) -> Response {
        let is_busy = |response: &Response| matches!(response.status().as_u16(), 429 | 503);
        eventually(async || {
            Some(request.try_clone()?.send().await.unwrap()).filter(|response| !is_busy(response))
        })
        .await
    }

    pub async fn read<T: DeserializeOwned>(&self, path: &str) -> T {
        self.with_retries(self.get(path)).await.error_for_status().unwrap().json().await.unwrap()
    }

    pub async fn ask(&self, path: &str, transfers: &[SignedTransfer]) -> Answer {
        let response = self.with_retries(self.post_json(path, transfers)).await;
        response.error_for_status().unwrap().json().await.unwrap()
    }

    pub async fn submit(&self, transfers: &[SignedTransfer]) -> Answer {
        self.ask("/v1/transfers?wait_ms=60000", transfers).await
    }

    /// The position of the transfer in `row`, as its certificate proves it.
    pub fn proved(&self, answer: &Answer, row: usize, signed: &SignedTransfer) -> Position {
        let Outcome::Ordered { position, certificate } = answer.results[row] else {
            panic!("row {row} is {:?}", answer.results[row]);
        };
        let certificate = &answer.certificates[certificate].0;
        let slot = certificate.transfers.iter().position(|other| other == signed).unwrap();
        assert_eq!(certificate.verify(&self.spec).unwrap()[slot], position);
        position
    }

    /// Submits the transfer alone, and returns its proved position.
    pub async fn pay(&self, signed: SignedTransfer) -> Position {
        self.proved(&self.submit(&[signed]).await, 0, &signed)
    }

    /// Waits for what becomes of the transfers, without submitting them.
    pub async fn look_up(&self, transfers: &[SignedTransfer]) -> Answer {
        self.ask("/v1/certificates?wait_ms=60000", transfers).await
    }
}
