//! Nodes that follow a script, in front of one [`Chain`].

use std::{
    collections::HashSet,
    convert::Infallible,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

use axum::{
    Json, Router,
    body::{Body, Bytes},
    extract::{Path, Query, State},
    http::{HeaderMap, Method, StatusCode, Uri},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
};
use tollway_client::Client;
use tollway_protocol::{
    Absence, AccountId, Amount, ChainSpec, Code, Declines, Height, Nonce, Question, SignedTransfer,
    Timestamp, Transfer, TransferId,
    api::{self, Hex},
    decode,
    stream::{Event, NONCE_HEADER, REFUSED_BY_HEADER, Refusal, Row, Submission},
};

use crate::chain::{Chain, SEED};

/// Far longer than any test needs, even on a crowded machine.
pub const PLENTY: Duration = Duration::from_secs(120);

const ALIASES: usize = 8;

#[derive(Clone, Copy, Debug)]
pub enum Script {
    Honest,
    /// Nothing listens at its address.
    Dead,
    /// Takes requests and never answers.
    Paused,
    /// Accepts transfers, drops them, and says no more.
    Censor,
    /// Refuses everything, with this hint.
    Refuse(Code, u32),
    /// The node that gets the first submission refuses all submissions so. The others are honest.
    FirstRefuses(Code),
    /// Refuses every submission but a cancel, and answers reads.
    Decline(Code),
    /// Has transfers ordered, and says that it refused them.
    OrderAndRefuse(Code),
    /// Drops transfers, and signs as this validator that they expired.
    ClaimExpired(u16),
    /// The same with a key that has retired, so it can only play back an old proof of freshness.
    Retired(u16),
    /// Honest, but for what this does to each event.
    Tamper(fn(&mut Event)),
    /// Reports one more unit of money than it proves.
    Inflate,
    /// Proves the balances of genesis, and plays back a proof of freshness from then.
    Stale,
    /// Gives a false receipt, as of a transfer that is executed and so needs no proof.
    Unproved,
    /// Begins to answer a read of a balance at once, and ends once it is in [`World::free_links`].
    Trickle,
}

pub struct World {
    pub chain: Chain,
    pub scripts: Vec<Script>,
    /// Honest nodes refuse these senders for want of reserve.
    pub unfunded: HashSet<AccountId>,
    /// These sign no refusals, as nodes of 0.4.0 do not.
    pub unsigning: HashSet<usize>,
    /// These senders are funded once a client asks for the latest block.
    pub topped_up: HashSet<AccountId>,
    /// These say that every account is empty.
    pub emptying: HashSet<usize>,
    /// Every row submitted: through which node.
    pub submitted: Vec<(usize, SignedTransfer)>,
    /// Every read of a balance, with its node.
    pub reads: Vec<(usize, AccountId)>,
    pub free_links: Vec<usize>,
    /// Those that are open through [`Stage::client_through_balancer`].
    pub balanced_connections: usize,
    accepted: Vec<SignedTransfer>,
}

#[derive(Clone)]
pub struct Stage {
    world: Arc<Mutex<World>>,
    urls: Vec<String>,
}

impl Stage {
    /// One validator for each script.
    pub async fn new(scripts: &[Script]) -> Self {
        Self::on(Chain::new(scripts.len() as u16), scripts).await
    }

    pub async fn on(mut chain: Chain, scripts: &[Script]) -> Self {
        chain.commit(now(), vec![]);
        let world = World {
            chain,
            scripts: scripts.to_vec(),
            unfunded: HashSet::new(),
            unsigning: HashSet::new(),
            topped_up: HashSet::new(),
            emptying: HashSet::new(),
            submitted: vec![],
            reads: vec![],
            free_links: vec![],
            balanced_connections: 0,
            accepted: vec![],
        };
        let mut stage = Self { world: Arc::new(world.into()), urls: vec![] };
        for (number, script) in scripts.iter().enumerate() {
            if matches!(script, Script::Dead) {
                stage.urls.push(format!("http://127.0.0.1:1/{number}"));
                continue;
            }
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            stage.urls.push(format!("http://{}", listener.local_addr().unwrap()));
            let router = Router::new()
                .route("/v1/{errand}", post(answer))
                .route("/v1/accounts/{number}", get(account))
                .route("/v1/freshness", get(freshness))
                .route("/v1/transfers/{from}/{id}", get(transfer))
                .with_state((stage.clone(), number));
            let nest = |all: Router, name| all.nest(&format!("/as/{name}"), router.clone());
            let router = (0..ALIASES).fold(router.clone(), nest);
            tokio::spawn(axum::serve(listener, router).into_future());
        }
        tokio::spawn(stage.clone().make_blocks());
        stage
    }

    pub fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }

    pub fn client(&self) -> Client {
        self.client_of(0..self.urls.len())
    }

    /// With a network of its own, so that it remembers nothing that another checked.
    pub fn client_of(&self, nodes: impl IntoIterator<Item = usize>) -> Client {
        self.client_at(nodes.into_iter().map(|node| self.urls[node].clone()))
    }

    /// Each node under another name each time that it is listed.
    pub fn client_with_aliases(&self, nodes: &[usize]) -> Client {
        let alias = |(name, &node): (usize, &usize)| format!("{}/as/{name}", self.urls[node]);
        self.client_at(nodes.iter().enumerate().map(alias))
    }

    /// With one address, which deals whole connections over the nodes in turn.
    pub async fn client_through_balancer(&self) -> Client {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, stage) = (format!("http://{}", listener.local_addr().unwrap()), self.clone());
        tokio::spawn(async move {
            for url in stage.urls.iter().cycle() {
                let (mut front, _) = listener.accept().await.unwrap();
                let mut back = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
                let stage = stage.clone();
                stage.world().balanced_connections += 1;
                tokio::spawn(async move {
                    _ = tokio::io::copy_bidirectional(&mut front, &mut back).await;
                    stage.world().balanced_connections -= 1;
                });
            }
        });
        self.client_at([url].into_iter())
    }

    /// With one address, which deals requests over the nodes: each gets three in a row.
    pub async fn client_through_proxy(&self) -> Client {
        self.client_at([self.proxy().await].into_iter())
    }

    pub async fn proxy(&self) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, nodes) =
            (format!("http://{}", listener.local_addr().unwrap()), self.urls.clone());
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let dealt = Arc::new(AtomicUsize::new(0));
        let pass_on = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
            let node = &nodes[dealt.fetch_add(1, Relaxed) / 3 % nodes.len()];
            let request = http.request(method, format!("{node}{}", uri.path_and_query().unwrap()));
            async move {
                let answer = request.headers(headers).body(body).send().await.unwrap();
                Response::<reqwest::Body>::from(answer).map(Body::new)
            }
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(pass_on)).into_future());
        url
    }

    pub fn client_at(&self, urls: impl Iterator<Item = String>) -> Client {
        let spec = ChainSpec::new(self.world().chain.spec.genesis().clone()).unwrap();
        Client::new(spec.into(), urls).unwrap()
    }

    pub fn payment(&self, from: u32, lifetime: Duration) -> SignedTransfer {
        self.world().chain.payment(AccountId(from), now().plus(lifetime))
    }

    pub fn payments(&self, count: usize) -> Vec<SignedTransfer> {
        (0..count).map(|_| self.payment(1, PLENTY)).collect()
    }

    pub async fn until(&self, holds: impl Fn(&World) -> bool) {
        let start = Instant::now();
        while !holds(&self.world()) {
            assert!(start.elapsed() < PLENTY, "the condition never held");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    async fn make_blocks(self) {
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let (mut world, time) = (self.world(), now());
            let mut seen = HashSet::new();
            let mut rows = std::mem::take(&mut world.accepted);
            rows.retain(|signed| {
                let is_new = world.chain.position(signed).is_none() && seen.insert(*signed);
                is_new && signed.transfer.expires_at >= time
            });
            world.chain.commit(time, rows.chunks(64).map(|rows| (rows.into(), vec![])).collect());
        }
    }
}

impl World {
    fn judge(&self, signed: &SignedTransfer) -> Option<Code> {
        let Transfer { from, expires_at, .. } = signed.transfer;
        if self.chain.position(signed).is_some() {
            Some(Code::Duplicate)
        } else if expires_at < self.chain.tip().time {
            Some(Code::Expired)
        } else if self.unfunded.contains(&from) {
            Some(Code::InsufficientReserve)
        } else {
            let is_signed = signed.is_signed_by(&self.chain.spec, &SEED.account_key(from).public());
            (!is_signed).then_some(Code::BadSignature)
        }
    }

    fn refusal(
        &mut self,
        node: usize,
        signed: SignedTransfer,
        submits: bool,
    ) -> Option<(Code, u32)> {
        let script = self.scripts[node];
        match script {
            Script::Refuse(code, hint) => return Some((code, hint)),
            Script::FirstRefuses(code) if submits && self.submitted[0].0 == node => {
                return Some((code, 0));
            }
            Script::Decline(code) if submits && !signed.transfer.is_cancel() => {
                return Some((code, 0));
            }
            _ => {}
        }
        if !submits
            || matches!(script, Script::Censor | Script::ClaimExpired(_) | Script::Retired(_))
        {
            return None;
        }
        let verdict = self.judge(&signed);
        self.accepted.extend(verdict.is_none().then_some(signed));
        match script {
            Script::OrderAndRefuse(code) => Some((code, 0)),
            _ => verdict.map(|code| (code, 0)),
        }
    }

    fn event(
        &self,
        node: usize,
        question: Question,
        row: Row,
        signed: SignedTransfer,
    ) -> Option<Event> {
        let (chain, expiry) = (&self.chain, signed.transfer.expires_at);
        let certain_after = match question {
            Question::Absence => expiry,
            Question::Vacancy => expiry.plus(chain.spec.longest_lifetime()),
        };
        let expired = |validator| {
            let identity = chain.identity(validator);
            let absence =
                Some(Absence::sign_for(question, &chain.spec, validator, identity, &[signed]));
            Event::Expired { rows: vec![row], absence }
        };
        match (self.scripts[node], self.chain.position(&signed)) {
            (Script::Censor | Script::OrderAndRefuse(_), _) => None,
            (Script::ClaimExpired(validator) | Script::Retired(validator), _) => {
                Some(expired(validator))
            }
            (_, Some(position)) => {
                let inclusion = self.chain.certificate(position).inclusion.into();
                Some(Event::Certified { rows: vec![row], inclusion })
            }
            _ => (certain_after < chain.tip().time).then(|| expired(node as u16)),
        }
    }
}

async fn answer(
    State((stage, node)): State<(Stage, usize)>,
    Path(errand): Path<String>,
    Query(query): Query<api::LookUpQuery>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let (transfers, submits) =
        (decode::<Submission>(&body).unwrap().transfers, errand == "transfers");
    let script = stage.world().scripts[node];
    if submits {
        stage.world().submitted.extend(transfers.iter().map(|&signed| (node, signed)));
    }
    if matches!(script, Script::Paused) {
        return std::future::pending().await;
    }
    let (mut refusals, mut waiting) = (vec![], vec![]);
    for (row, signed) in (0..).zip(transfers.clone()) {
        match stage.world().refusal(node, signed, submits) {
            Some((code, retry_after_ms)) => refusals.push(Refusal { row, code, retry_after_ms }),
            None => waiting.push((row, signed)),
        }
    }
    let sign = || {
        let (nonce, world) = (headers.get(NONCE_HEADER)?.to_str().ok()?, stage.world());
        let declines = Declines::of(nonce.parse().unwrap(), &transfers, &refusals)?;
        let by = declines.sign(&world.chain.spec, node as u16, world.chain.identity(node as u16));
        (!world.unsigning.contains(&node)).then(|| [(REFUSED_BY_HEADER, by.to_header())])
    };
    let refused_by = sign();
    let (frames, mut outgoing) = mpsc::unbounded_channel();
    let send = move |mut event| {
        if let Script::Tamper(tamper) = script {
            tamper(&mut event);
        }
        _ = frames.send(Ok::<_, Infallible>(event.frame()));
    };
    send(Event::Refused(refusals));
    let end = Instant::now() + Duration::from_millis(query.wait_ms.unwrap());
    tokio::spawn(async move {
        while !waiting.is_empty() && Instant::now() < end {
            waiting.retain(|&(row, signed)| {
                stage.world().event(node, query.question(), row, signed).map(&send).is_none()
            });
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    let frames = futures::stream::poll_fn(move |context| outgoing.poll_recv(context));
    (refused_by, Body::from_stream(frames)).into_response()
}

async fn freshness(
    State((stage, node)): State<(Stage, usize)>,
    Query(api::FreshnessQuery { nonce, .. }): Query<api::FreshnessQuery>,
) -> Response {
    let script = stage.world().scripts[node];
    let topped_up = stage.world().topped_up.clone();
    stage.world().unfunded.retain(|sender| !topped_up.contains(sender));
    let (nonce, height) = match script {
        Script::Paused => std::future::pending().await,
        Script::Refuse(code, _) => return problem(code),
        Script::Stale | Script::Retired(_) => (Nonce([1; 16]), Height(1)),
        _ => (nonce, stage.world().chain.tip().height),
    };
    let chain = &stage.world().chain;
    let proof =
        Hex(chain.freshness_proof(nonce, height, 0..chain.spec.newest_epoch().quorum() as u16));
    Json(api::Freshness { height, proof }).into_response()
}

async fn account(
    State((stage, node)): State<(Stage, usize)>,
    Path(account): Path<AccountId>,
) -> Response {
    let script = stage.world().scripts[node];
    stage.world().reads.push((node, account));
    if stage.world().emptying.contains(&node) {
        let (key, height) = (SEED.account_key(account).public(), Height(u64::MAX));
        let (balance, spendable, proof, profile) = Default::default();
        let settled = false;
        return Json(api::Account {
            account,
            key,
            balance,
            height,
            settled,
            spendable,
            proof,
            profile,
        })
        .into_response();
    }
    match script {
        Script::Paused => std::future::pending().await,
        Script::Refuse(code, _) => problem(code),
        Script::Trickle => {
            let body = async move {
                stage.until(|world| world.free_links.contains(&node)).await;
                let response = proved_account(&stage.world().chain, account, script);
                axum::body::to_bytes(response.into_body(), usize::MAX).await
            };
            Body::from_stream(futures::stream::once(body)).into_response()
        }
        _ => proved_account(&stage.world().chain, account, script),
    }
}

fn proved_account(chain: &Chain, account: AccountId, script: Script) -> Response {
    let is_stale = matches!(script, Script::Stale);
    let height = if is_stale { Height::GENESIS } else { chain.tip().carried.height };
    let Some(proof) = chain.balance_proof(account, height) else {
        return problem(Code::UnknownAccount);
    };
    let proven = proof.leaf[account.index() % proof.leaf.len()];
    let balance = Amount(proven.0 + u64::from(matches!(script, Script::Inflate)));
    let (key, proof) = (SEED.account_key(account).public(), Some(Hex(proof)));
    let account = api::Account {
        account,
        key,
        balance,
        height,
        settled: true,
        spendable: balance,
        proof,
        profile: None,
    };
    Json(account).into_response()
}

async fn transfer(
    State((stage, node)): State<(Stage, usize)>,
    Path((_, id)): Path<(AccountId, TransferId)>,
) -> Response {
    let world = stage.world();
    let report = || {
        let &(_, signed) = world.submitted.iter().find(|(_, row)| row.transfer.id == id)?;
        let certificate = world.chain.certificate(world.chain.position(&signed)?);
        let proof = world.chain.receipt_proof(certificate.clone())?;
        let mut receipt = proof.verify(&world.chain.spec).unwrap()[0];
        receipt.fee.0 += u64::from(matches!(world.scripts[node], Script::Inflate));
        let is_proved = !matches!(world.scripts[node], Script::Unproved);
        if !is_proved {
            receipt.opened = Some(AccountId(666));
        }
        Some(api::TransferReport {
            status: if is_proved { api::Stage::Settled } else { api::Stage::Executed },
            height: world.chain.tip().height,
            transfer: Some(signed.into()),
            position: Some(receipt.position),
            certificate: Some(Hex(certificate)),
            receipt: Some(receipt),
            receipt_proof: is_proved.then_some(Hex(proof)),
        })
    };
    report().map_or_else(|| problem(Code::NotReady), |report| Json(report).into_response())
}

fn problem(code: Code) -> Response {
    let problem = api::Problem::new(code, 0);
    (StatusCode::from_u16(problem.status).unwrap(), Json(problem)).into_response()
}

fn now() -> Timestamp {
    SystemTime::now().into()
}
