//! One node's HTTP API. What comes with a proof is checked, and the rest is the node's word.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use reqwest::{RequestBuilder, Response, Url, header};
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Header, Height, Malformed, Nonce, Position, SignedTransfer,
    StateSummary, Timestamp, TransferId,
    api::{self, Hex},
    decode, encode,
    limits::TRANSFER_BYTES_MAX,
    stream::{self, Submission},
};

use crate::{
    Attempt, Error, attempt::Verifier, limits, per_runtime::PerRuntime, resolver::Resolver,
};

/// A connection to one node, with no retries and no failing over. Cheap to clone.
#[derive(Clone)]
pub struct Node {
    url: Arc<str>,
    connections: Arc<Connections>,
    verifier: Arc<Verifier>,
    /// Set when the node begins to answer a read.
    is_answering: Option<Arc<AtomicBool>>,
    single_use_permits: Arc<Semaphore>,
    /// While it has one, it posts over a connection that ends with the request.
    single_use: Option<Arc<OwnedSemaphorePermit>>,
}

/// The pools of connections that a client's nodes share.
struct Connections {
    needs_tls: bool,
    resolver: Resolver,
    pools: PerRuntime<reqwest::Client>,
    /// These keep no connection.
    single_use: PerRuntime<reqwest::Client>,
}

impl Connections {
    fn new(needs_tls: bool) -> Result<Arc<Self>, Error> {
        // Certificate roots that cannot be loaded are reported now, and not as a node's failure.
        http_client(needs_tls).build()?;
        Ok(Arc::new(Self {
            needs_tls,
            resolver: Resolver::default(),
            pools: PerRuntime::new(),
            single_use: PerRuntime::new(),
        }))
    }

    fn builder(&self) -> reqwest::ClientBuilder {
        http_client(self.needs_tls).dns_resolver(self.resolver.clone())
    }

    fn pool(&self) -> Result<reqwest::Client, Error> {
        Ok(self.pools.get_or_try(|| self.builder().build())?)
    }

    fn single_use(&self) -> Result<reqwest::Client, Error> {
        // The pings end a connection whose peer holds up its closing by not reading.
        let builder = || self.builder().http2_keep_alive_while_idle(true);
        Ok(self.single_use.get_or_try(|| builder().pool_max_idle_per_host(0).build())?)
    }
}

impl Node {
    fn new(url: Arc<str>, connections: Arc<Connections>, verifier: Arc<Verifier>) -> Self {
        let single_use_permits = Arc::new(Semaphore::new(limits::SINGLE_USE_CONNECTIONS_MAX));
        Self {
            url,
            connections,
            verifier,
            is_answering: None,
            single_use_permits,
            single_use: None,
        }
    }

    /// One for each distinct address.
    pub(crate) fn list(
        spec: Arc<ChainSpec>,
        addresses: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Vec<Self>, Error> {
        let mut urls: Vec<Arc<str>> = Vec::new();
        for address in addresses {
            let url = base_url(address.as_ref())?;
            if !urls.contains(&url) {
                urls.push(url);
            }
        }
        if urls.is_empty() {
            return Err(Error::NoNodes);
        }
        let connections = Connections::new(urls.iter().any(|url| url.starts_with("https")))?;
        let verifier = Verifier::new(spec);
        let node = |url| Self::new(url, connections.clone(), verifier.clone());
        Ok(urls.into_iter().map(node).collect())
    }

    /// One node, with the genesis that it gives taken on trust. For an operator's own node.
    pub async fn trusted(address: &str) -> Result<Self, Error> {
        let url = base_url(address)?;
        let connections = Connections::new(url.starts_with("https"))?;
        connections.resolver.prepare(&url).await;
        let request = connections.pool()?.get(format!("{url}/v1/genesis"));
        let genesis = parse(send(request.timeout(limits::READ_TIMEOUT)).await?).await?;
        let spec = ChainSpec::new(genesis).map_err(|_| Malformed("genesis"))?;
        Ok(Self::new(url, connections, Verifier::new(spec.into())))
    }

    /// The same node, which sets the flag when it begins to answer a read.
    pub(crate) fn watched(&self, is_answering: Arc<AtomicBool>) -> Self {
        Self { is_answering: Some(is_answering), ..self.clone() }
    }

    /// The same node for one look-up, over a new connection unless too many are open. Keep it
    /// until the answer has ended.
    pub(crate) fn over_new_connection(&self) -> Self {
        let permit = self.single_use_permits.clone().try_acquire_owned();
        Self { single_use: permit.ok().map(Arc::new), ..self.clone() }
    }

    pub fn spec(&self) -> &ChainSpec {
        &self.verifier.spec
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// Submits `transfers` as they are, valid or not, and listens for at most about `wait`.
    pub async fn submit(
        &self,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Attempt, Error> {
        self.post("transfers", transfers, wait).await
    }

    /// Asks what became of `transfers`, without submitting them.
    pub async fn look_up(
        &self,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Attempt, Error> {
        self.post("certificates", transfers, wait).await
    }

    /// The node's view of itself, which may be stale.
    pub async fn status(&self) -> Result<api::Status, Error> {
        self.status_at("status").await
    }

    /// The same, but refused unless the node can give fresh answers.
    pub async fn ready(&self) -> Result<api::Status, Error> {
        self.status_at("ready").await
    }

    /// With a proof, `balance` and `height` are verified. `key` and `spendable` never are.
    pub async fn account(
        &self,
        number: AccountId,
        query: api::AccountQuery,
    ) -> Result<api::Account, Error> {
        let request = self.get(&format!("accounts/{number}"))?.query(&query);
        let mut account: api::Account = self.json(request).await?;
        require(account.account == number, "it is about another account")?;
        require(Some(account.height) >= query.min_height, "it is older than was asked for")?;
        require(account.proof.is_some() || !query.proof, "it has no proof")?;
        if let Some(Hex(proof)) = &mut account.proof {
            self.verifier.prepare(&mut proof.finality).await?;
            let proven = proof.verify(self.spec(), number)?;
            let claimed = (account.balance, account.height);
            require(proven == claimed, "its proof is of another balance")?;
        }
        Ok(account)
    }

    /// A committed block that is no lower than any certificate that existed when the call began.
    /// All of that is verified.
    pub async fn latest_block(&self) -> Result<Header, Error> {
        let nonce = Nonce::random();
        let request = self.get("freshness")?.query(&api::FreshnessQuery { nonce });
        let api::Freshness { proof: Hex(mut proof), .. } = self.json(request).await?;
        self.verifier.prepare(&mut proof.finality).await?;
        Ok(proof.verify(self.spec(), nonce)?.clone())
    }

    /// From `ordered` on, `transfer` and `position` are verified. Once `settled`, so is `receipt`.
    /// Until then the receipt is the node's word.
    pub async fn transfer(
        &self,
        from: AccountId,
        id: TransferId,
        expires_at: Option<Timestamp>,
    ) -> Result<api::TransferReport, Error> {
        let request = self.get(&format!("transfers/{from}/{id}"))?;
        let mut report: api::TransferReport =
            self.json(request.query(&api::TransferQuery { expires_at })).await?;
        let signed = report.transfer.map(SignedTransfer::from);
        let is_it = |SignedTransfer { transfer, .. }| {
            (transfer.from, transfer.id) == (from, id)
                && expires_at.is_none_or(|meant| meant == transfer.expires_at)
        };
        require(signed.is_none_or(is_it), "it is about another transfer")?;

        let find = |transfers: &[SignedTransfer]| transfers.iter().position(|t| Some(*t) == signed);
        let mut position = None;
        if let Some(Hex(certificate)) = &mut report.certificate {
            self.verifier.prepare(&mut certificate.inclusion.finality).await?;
            let positions = certificate.verify(self.spec())?;
            position = find(&certificate.transfers).map(|index| positions[index]);
        }
        let mut receipt = None;
        if let Some(Hex(proof)) = &mut report.receipt_proof {
            self.verifier.prepare(&mut proof.certificate.inclusion.finality).await?;
            self.verifier.prepare(&mut proof.settlement).await?;
            let receipts = proof.verify(self.spec())?;
            receipt = find(&proof.certificate.transfers).map(|index| receipts[index]);
        }

        use api::Stage::{Executed, Ordered, Settled};
        let is_ordered = matches!(report.status, Ordered | Executed | Settled);
        let is_proven = report.position == position
            && is_ordered == position.is_some()
            && report.receipt.is_none_or(|receipt| Some(receipt.position) == position)
            && (report.status != Settled || (receipt.is_some() && report.receipt == receipt));
        require(is_proven, "it claims more than it proves").map(|()| report)
    }

    /// All but `state_root` and `settled` is verified.
    pub async fn block(&self, height: Height) -> Result<api::Block, Error> {
        let mut block: api::Block = self.json(self.get(&format!("blocks/{height}"))?).await?;
        self.verify_block(&mut block, height).await.map(|()| block)
    }

    /// A block's transfers by index, on the node's word.
    pub async fn block_transfers(&self, height: Height) -> Result<Vec<SignedTransfer>, Error> {
        let transfers_max = self.spec().epoch_at(height).rules().block_transfers_max as usize;
        let bytes_max = size_of::<u32>() + transfers_max * TRANSFER_BYTES_MAX;
        Ok(decode(&self.download(&format!("blocks/{height}/transfers"), bytes_max).await?)?)
    }

    /// The feed's page at `cursor`. Its block is verified as in [`Self::block`], and it is checked
    /// to leave no position out. What is at each position is the node's word.
    pub async fn feed(&self, cursor: Position, limit: Option<u32>) -> Result<api::FeedPage, Error> {
        let query = api::FeedQuery { height: cursor.height, index: cursor.index, limit };
        let mut page: api::FeedPage = self.page(self.get("feed")?.query(&query)).await?;
        self.verify_block(&mut page.block, cursor.height).await?;
        require(page.is_unbroken_from(cursor), "it skips or repeats").map(|()| page)
    }

    /// A page of an account's statement, on the word of a node that must be a follower.
    pub async fn statement(
        &self,
        account: AccountId,
        query: api::StatementQuery,
    ) -> Result<api::Statement, Error> {
        let request = self.get(&format!("accounts/{account}/statement"))?.query(&query);
        let statement: api::Statement = self.page(request).await?;
        require(statement.account == account, "it is about another account").map(|()| statement)
    }

    /// Every balance after one executed block, on the node's word.
    pub async fn balances(&self) -> Result<(StateSummary, Vec<Amount>), Error> {
        let bytes = self.download("balances", limits::BALANCES_BYTES_MAX).await?;
        let summary_bytes = encode(&self.spec().genesis().state).len();
        let (summary, rest) = bytes.split_at_checked(summary_bytes).ok_or(Malformed("state"))?;
        let summary: StateSummary = decode(summary)?;
        let (balances, rest) = rest.as_chunks();
        if balances.len() != summary.accounts as usize || !rest.is_empty() {
            return Err(Malformed("state").into());
        }
        Ok((summary, balances.iter().map(|&bytes| Amount(u64::from_le_bytes(bytes))).collect()))
    }

    async fn verify_block(&self, block: &mut api::Block, height: Height) -> Result<(), Error> {
        let header = match &mut block.finality {
            Some(Hex(finality)) => {
                self.verifier.prepare(finality).await?;
                finality.verify(self.spec())?.clone()
            }
            None => self.spec().genesis_header(),
        };
        let is_proven = (block.height, header.height) == (height, height)
            && (block.hash, block.parent) == (header.hash(), header.parent)
            && (block.view, block.time_ms) == (header.view, header.time)
            && block.transfers == header.transfers
            && block.carried_height == header.carried.height
            && block.carried_root == header.carried.root();
        require(is_proven, "its proof is of another block")
    }

    async fn post(
        &self,
        path: &str,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Attempt, Error> {
        let submission = Submission { network: self.spec().id(), transfers };
        let http = match self.single_use {
            Some(_) => self.connections.single_use()?,
            None => self.connections.pool()?,
        };
        let request = http
            .post(format!("{}/v1/{path}?wait_ms={}", self.url, wait.as_millis()))
            .header(header::CONTENT_TYPE, stream::CONTENT_TYPE)
            .timeout(wait.saturating_add(limits::ANSWER_GRACE))
            .body(encode(&submission));
        Ok(Attempt::new(self.verifier.clone(), submission.transfers, send(request).await?))
    }

    async fn status_at(&self, path: &str) -> Result<api::Status, Error> {
        let status: api::Status = self.json(self.get(path)?).await?;
        let is_ours = status.network == self.spec().id();
        require(is_ours, "it is of another network").map(|()| status)
    }

    fn get(&self, path: &str) -> Result<RequestBuilder, Error> {
        let request = self.connections.pool()?.get(format!("{}/v1/{path}", self.url));
        Ok(request.timeout(limits::READ_TIMEOUT))
    }

    async fn json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        let response = tokio::time::timeout(limits::READ_TIMEOUT, send(request)).await;
        let response = response.map_err(|_| Error::TimedOut)??;
        if let Some(is_answering) = &self.is_answering {
            is_answering.store(true, Ordering::Relaxed);
        }
        parse(response).await
    }

    /// It must begin as soon as any answer, but can be megabytes long.
    async fn page<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        self.json(request.timeout(limits::DOWNLOAD_TIMEOUT)).await
    }

    async fn download(&self, path: &str, bytes_max: usize) -> Result<Vec<u8>, Error> {
        let request = self.get(path)?.header(header::ACCEPT, stream::CONTENT_TYPE);
        body(send(request.timeout(limits::DOWNLOAD_TIMEOUT)).await?, bytes_max).await
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Error> {
    holds.then_some(()).ok_or(Error::Contradiction(otherwise))
}

fn base_url(address: &str) -> Result<Arc<str>, Error> {
    let url = Url::parse(address).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    Ok(url.ok_or_else(|| Error::Address(address.into()))?.as_str().trim_end_matches('/').into())
}

fn http_client(needs_tls: bool) -> reqwest::ClientBuilder {
    let builder = reqwest::Client::builder()
        .http2_prior_knowledge()
        .http2_initial_stream_window_size(limits::STREAM_WINDOW_BYTES)
        .http2_initial_connection_window_size(limits::CONNECTION_WINDOW_BYTES)
        .http2_keep_alive_interval(limits::KEEP_ALIVE)
        .http2_keep_alive_timeout(limits::KEEP_ALIVE)
        .connect_timeout(limits::CONNECT_TIMEOUT)
        .tcp_nodelay(true)
        .no_proxy()
        // A liar could otherwise have another node's word counted as its own.
        .redirect(reqwest::redirect::Policy::none());
    // The system's roots are slow to load, and a bare machine has none.
    if needs_tls { builder } else { builder.tls_certs_only([]) }
}

async fn send(request: RequestBuilder) -> Result<Response, Error> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let problem = serde_json::from_slice(&body(response, limits::JSON_BYTES_MAX).await?);
    Err(problem.map_or(Error::Status(status.as_u16()), Error::Refused))
}

async fn parse<T: DeserializeOwned>(response: Response) -> Result<T, Error> {
    let bytes = body(response, limits::JSON_BYTES_MAX).await?;
    Ok(serde_json::from_slice(&bytes).map_err(|_| Malformed("JSON"))?)
}

/// The node may be hostile, so no answer is read without a bound.
async fn body(mut response: Response, bytes_max: usize) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if bytes.len() + chunk.len() > bytes_max {
            return Err(Malformed("length").into());
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}
