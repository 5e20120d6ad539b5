//! One node's HTTP API. What comes with a proof is checked, and the rest is the node's word.

mod balancers;
mod bulk;
mod epochs;
mod http;
mod reports;

use std::{
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use reqwest::Url;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Code, Header, Height, Malformed, Nonce, PerProcess, Position,
    Question, SignedTransfer, StateSummary,
    api::{self, Hex},
    decode, encode,
    limits::TRANSFER_BYTES_MAX,
};

pub(crate) use self::http::Errand;
use self::http::{NO_QUERY, Read, accepted, parse};
use crate::{
    Attempt, Error, Key, Signer, SigningError,
    attempt::Verifier,
    connections::{Pools, Reuse, Route},
    limits,
    signer::Tokens,
};

/// A connection to one node, with no retries and no failing over. Cheap to clone.
#[derive(Clone)]
pub struct Node {
    url: Arc<str>,
    origin: Arc<str>,
    has_password: bool,
    /// How many addresses the client lists, this one included. `None` for an operator's own node.
    listed: Option<usize>,
    route: Arc<Route>,
    tokens: Option<Arc<Tokens>>,
    verifier: Arc<Verifier>,
    /// Counts the bytes of the answer to a read.
    received: Option<Arc<AtomicUsize>>,
    /// Held while epochs are fetched from this node, so that many answers cause one request.
    learning: Arc<PerProcess<Mutex<()>>>,
    single_use_permits: Arc<PerProcess<Arc<Semaphore>>>,
    /// While it has one, it asks over a connection that ends with the request.
    single_use: Option<Arc<OwnedSemaphorePermit>>,
}

/// What will do as the latest block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Latest {
    Whole,
    /// It comes up to an interval sooner, but its hash is not its block's.
    OrSlice,
}

impl Latest {
    /// Where the rules have no slices, a node may be too old to be asked for one.
    pub fn on(self, spec: &ChainSpec) -> Self {
        if spec.begun_epoch().rules().slices() > 1 { self } else { Self::Whole }
    }
}

impl Node {
    fn new(url: &Url, route: Arc<Route>, verifier: Arc<Verifier>) -> Self {
        let single_use_permits =
            Arc::new(PerProcess::new(|| Semaphore::new(limits::SINGLE_USE_CONNECTIONS_MAX).into()));
        Self {
            url: base(url).into(),
            origin: url.origin().ascii_serialization().into(),
            has_password: url.authority().contains('@'),
            listed: None,
            route,
            tokens: None,
            verifier,
            received: None,
            learning: Arc::default(),
            single_use_permits,
            single_use: None,
        }
    }

    /// One for each distinct address.
    pub(crate) fn list(
        spec: Arc<ChainSpec>,
        addresses: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Vec<Self>, Error> {
        let mut urls: Vec<Url> = Vec::new();
        for address in addresses {
            let url = parse_url(address.as_ref())?;
            if !urls.iter().any(|listed| base(listed) == base(&url)) {
                urls.push(url);
            }
        }
        if urls.is_empty() {
            return Err(Error::NoNodes);
        }
        let pools = Pools::new(urls.iter().any(|url| url.scheme() == "https"))?;
        let verifier = Verifier::new(spec);
        let node = |url| Self {
            listed: Some(urls.len()),
            ..Self::new(url, Route::new(pools.clone(), url), verifier.clone())
        };
        Ok(urls.iter().map(node).collect())
    }

    /// One node, with the genesis that it gives taken on trust. For an operator's own node.
    pub async fn trusted(address: &str) -> Result<Self, Error> {
        let url = parse_url(address)?;
        let pools = Pools::new(url.scheme() == "https")?;
        pools.resolver.prepare(base(&url)).await;
        let route = Route::new(pools, &url);
        let request = |http: &reqwest::Client| {
            http.get(format!("{}/v1/genesis", base(&url))).timeout(limits::READ_TIMEOUT)
        };
        let genesis = parse(accepted(route.send(Reuse::Shared, request).await?).await?).await?;
        let spec = ChainSpec::new(genesis).map_err(|_| Malformed("genesis"))?;
        Ok(Self::new(&url, route, Verifier::new(spec.into())))
    }

    /// The same node, to which every request carries a token of `signer`.
    pub fn with_signer(&self, signer: impl Into<Option<Signer>>) -> Self {
        let tokens = |signer| Tokens::new(signer, self.verifier.spec.clone(), self.origin.clone());
        Self { tokens: signer.into().map(tokens).map(Arc::new), ..self.clone() }
    }

    pub fn signer(&self) -> Option<&Signer> {
        self.tokens.as_ref().map(|tokens| &tokens.signer)
    }

    /// Reads as this node's signer, and if that may not, as the owner of `key`. A network that is not private
    /// then costs that key no signature.
    pub(crate) async fn or_as_owner<T, Reading: Future<Output = Result<T, Error>>>(
        self,
        key: Key,
        read: impl Fn(Self) -> Reading,
    ) -> Result<T, Error> {
        match read(self.clone()).await {
            Err(error) if error.code().is_some_and(Code::denies_access) => {
                read(self.with_signer(Signer::owner(key))).await
            }
            answer => answer,
        }
    }

    /// The same node, which counts the bytes of its answers to reads.
    pub(crate) fn watched(&self, received: Arc<AtomicUsize>) -> Self {
        Self { received: Some(received), ..self.clone() }
    }

    pub(crate) fn last_contact(&self) -> Option<Result<(), String>> {
        self.route.last_contact()
    }

    /// The same node for one request, over a new connection unless too many are open. Keep it
    /// until the answer has ended.
    pub(crate) fn over_new_connection(&self) -> Self {
        let permit = Arc::<Semaphore>::clone(&self.single_use_permits).try_acquire_owned();
        Self { single_use: permit.ok().map(Arc::new), ..self.clone() }
    }

    /// The same, but it waits until another may be opened.
    pub(crate) async fn once_connected_anew(self) -> Self {
        let permit = Arc::<Semaphore>::clone(&self.single_use_permits).acquire_owned().await;
        Self { single_use: permit.ok().map(Arc::new), ..self }
    }

    pub fn spec(&self) -> &ChainSpec {
        &self.verifier.spec
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// What a token for this node names.
    pub fn origin(&self) -> &str {
        &self.origin
    }

    /// What a request now carries after `Bearer`, if there is a signer. It lasts about five minutes.
    pub async fn token(&self) -> Result<Option<String>, SigningError> {
        let Some(tokens) = &self.tokens else { return Ok(None) };
        tokens.current().await.map(Some)
    }

    /// Submits `transfers` as they are, valid or not, and listens for at most about `wait`.
    pub async fn submit(
        &self,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Attempt, Error> {
        self.post(Errand::Submit, transfers, wait).await
    }

    /// Asks what became of `transfers`, without submitting them.
    pub async fn look_up(
        &self,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Attempt, Error> {
        self.ask(Question::Absence, transfers, wait).await
    }

    /// A look-up that asks `question`. Ask for a vacancy only once f + 1 validators have signed the absence:
    /// a holder from after a transfer's expiry does not prove that the transfer itself is unpaid.
    pub async fn ask(
        &self,
        question: Question,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Attempt, Error> {
        self.post(Errand::LookUp(question), transfers, wait).await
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
        let mut account: api::Account =
            self.json(Read::short(&format!("accounts/{number}"), query)).await?;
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

    /// Nothing in it is verified.
    pub async fn mandate(
        &self,
        [payer, payee]: [AccountId; 2],
        query: api::MandateQuery,
    ) -> Result<api::MandateReport, Error> {
        let path = format!("accounts/{payer}/mandates/{payee}");
        let report: api::MandateReport = self.json(Read::short(&path, query)).await?;
        require((report.payer, report.payee) == (payer, payee), "it is about other accounts")?;
        require(Some(report.height) >= query.min_height, "it is older than was asked for")?;
        Ok(report)
    }

    /// The signature is verified, but one validator may lie. A follower says `not_found`.
    pub async fn attested_account(
        &self,
        number: AccountId,
        min_height: Height,
    ) -> Result<api::AttestedAccount, Error> {
        let path = format!("accounts/{number}/attestation");
        let query = api::AttestationQuery { min_height: Some(min_height) };
        let answer: api::AttestedAccount = self.json(Read::short(&path, query)).await?;
        require(answer.account.account == number, "it is about another account")?;
        answer.attestation.0.verify(self.spec(), number)?;
        Ok(answer)
    }

    /// A committed block that is no lower than any certificate that existed when the call began.
    /// All of that is verified.
    pub async fn latest_block(&self) -> Result<Header, Error> {
        self.latest(Latest::Whole).await
    }

    pub(crate) async fn latest(&self, wanted: Latest) -> Result<Header, Error> {
        let (nonce, drawn_at) = (Nonce::random(), std::time::Instant::now());
        let slices = wanted.on(self.spec()) == Latest::OrSlice;
        let request = Read::short("freshness", api::FreshnessQuery { nonce, slices });
        let api::Freshness { proof: Hex(mut proof), .. } = self.json(request).await?;
        self.verifier.prepare(&mut proof.finality).await?;
        let header = proof.verify_prefix(self.spec(), nonce)?.clone();
        require(slices || !header.is_slice(), "it gives a slice for a block")?;
        let mut fresh_at = self.verifier.fresh_at.lock().expect("nothing panics under it");
        *fresh_at = Some(drawn_at).max(*fresh_at);
        Ok(header)
    }

    /// All but `state_root` and `settled` is verified.
    pub async fn block(&self, height: Height) -> Result<api::Block, Error> {
        let mut block: api::Block =
            self.json(Read::short(&format!("blocks/{height}"), NO_QUERY)).await?;
        self.verify_block(&mut block, height).await.map(|()| block)
    }

    /// Fails unless the node has this block. A follower of an abandoned chain has the network's id, and
    /// still gives statements of closed periods.
    pub async fn require_block(&self, header: &Header) -> Result<(), Error> {
        require(self.block(header.height).await?.hash == header.hash(), "it is of another chain")
    }

    /// A block's transfers by index, on the node's word.
    pub async fn block_transfers(&self, height: Height) -> Result<Vec<SignedTransfer>, Error> {
        self.transfers_at(height, "transfers").await
    }

    /// Those of the node's newest final slice of a block that is open, on its word.
    pub(crate) async fn slice_transfers(
        &self,
        height: Height,
    ) -> Result<Vec<SignedTransfer>, Error> {
        self.transfers_at(height, "slice").await
    }

    async fn transfers_at(&self, height: Height, part: &str) -> Result<Vec<SignedTransfer>, Error> {
        let transfers_max = self.spec().epoch_at(height).rules().block_transfers_max as usize;
        let bytes_max = size_of::<u32>() + transfers_max * TRANSFER_BYTES_MAX;
        Ok(decode(&self.download(&format!("blocks/{height}/{part}"), bytes_max).await?)?)
    }

    /// The feed's page at `cursor`. Its block is verified as in [`Self::block`], and it is checked
    /// to leave no position out. What is at each position is the node's word.
    pub async fn feed(&self, cursor: Position, limit: Option<u32>) -> Result<api::FeedPage, Error> {
        let query = api::FeedQuery { height: cursor.height, index: cursor.index, limit };
        let mut page: api::FeedPage = self.json(Read::long("feed", query)).await?;
        self.verify_block(&mut page.block, cursor.height).await?;
        require(page.is_unbroken_from(cursor), "it skips or repeats").map(|()| page)
    }

    /// A page of an account's statement, on the word of a node that must be a follower.
    pub async fn statement(
        &self,
        account: AccountId,
        query: api::StatementQuery,
    ) -> Result<api::Statement, Error> {
        let path = format!("accounts/{account}/statement");
        let statement: api::Statement = self.json(Read::long(&path, query)).await?;
        require(statement.network == self.spec().id(), "it is of another network")?;
        require(statement.account == account, "it is about another account").map(|()| statement)
    }

    /// By how much the blocks changed the account's balance, on a follower's word. It may cover only the first of
    /// them.
    pub async fn statement_sum(
        &self,
        account: AccountId,
        query: api::SumQuery,
    ) -> Result<api::StatementSum, Error> {
        let path = format!("accounts/{account}/statement/sum");
        let sum: api::StatementSum = self.json(Read::long(&path, query)).await?;
        require(sum.network == self.spec().id(), "it is of another network")?;
        let is_as_asked = (sum.account, sum.first_height) == (account, query.height)
            && (query.height..=query.until_height).contains(&sum.last_height);
        require(is_as_asked, "it is about another account, or other blocks").map(|()| sum)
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

    async fn status_at(&self, path: &str) -> Result<api::Status, Error> {
        let status: api::Status = self.json(Read::short(path, NO_QUERY)).await?;
        let is_ours = status.network == self.spec().id();
        require(is_ours, "it is of another network").map(|()| status)
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Error> {
    holds.then_some(()).ok_or(Error::Contradiction(otherwise))
}

fn parse_url(address: &str) -> Result<Url, Error> {
    let url = Url::parse(address).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| Error::Address(address.into()))
}

fn base(url: &Url) -> &str {
    url.as_str().trim_end_matches('/')
}
