//! Accounts, transfers and the node itself.

use std::convert::Infallible;

use axum::{
    Extension, Json,
    body::Body,
    extract::State,
    http::{HeaderMap, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream::iter};
use tollway_protocol::{
    AccountId, Genesis, TransferId,
    access::Scope,
    api::{
        Account, AccountQuery, Activity, AttestationQuery, AttestedAccount, Balances,
        BalancesQuery, Freshness, FreshnessQuery, MandateQuery, MandateReport, Stage, Status,
        TransferQuery, TransferReport,
    },
    encode, stream,
};

use super::{
    Api, Parameters, Segments,
    access::{Reader, shown_transfer},
    problem::{NoParameters, Problems, malformed},
};
use crate::{Gateway, Holder, Rejection, limits::DOWNLOAD_PIECE_BALANCES, statements::Statements};

/// An account's balance, and what it can spend now
///
/// Never more than k blocks behind a certificate that any client held when the request began.
///
/// On a private network it is for the account's owner, or a credential that names the account. A
/// proof holds other balances too, and needs the scope `ledger`.
#[utoipa::path(
    get, path = "/v1/accounts/{number}", params(("number" = u32, Path), AccountQuery),
    security((), ("token" = [])),
    responses((status = 200, description = "The account", body = Account), Problems),
)]
pub(super) async fn account(
    State(api): State<Api>,
    reader: Reader,
    Segments(number): Segments<AccountId>,
    Parameters(query): Parameters<AccountQuery>,
) -> Result<Json<Account>, Rejection> {
    if query.proof {
        reader.require(Scope::Ledger)?;
    }
    let read = api.gateway.account(number, query);
    reader.read_accounts(&api.gateway, &[number], read).await.map(Json)
}

/// Many accounts' balances, after one block
///
/// As fresh as one account's, and for the same readers. If any of them does not exist, the answer is
/// `unknown_account`.
#[utoipa::path(
    get, path = "/v1/accounts", params(BalancesQuery),
    security((), ("token" = [])),
    responses((status = 200, description = "The balances", body = Balances), Problems),
)]
pub(super) async fn accounts(
    State(api): State<Api>,
    reader: Reader,
    Parameters(query): Parameters<BalancesQuery>,
) -> Result<Json<Balances>, Rejection> {
    if query.proof {
        reader.require(Scope::Ledger)?;
    }
    let numbers = query.numbers.0.clone();
    reader.read_accounts(&api.gateway, &numbers, api.gateway.balances(query)).await.map(Json)
}

/// A validator's signed word of an account's latest balances
///
/// A balance is true if f + 1 validators give it for one height. A follower answers `not_found`. On a
/// private network it is for the account's owner, or a credential that names the account.
#[utoipa::path(
    get, path = "/v1/accounts/{number}/attestation", params(("number" = u32, Path), AttestationQuery),
    security((), ("token" = [])),
    responses((status = 200, description = "The account", body = AttestedAccount), Problems),
)]
pub(super) async fn attestation(
    State(api): State<Api>,
    reader: Reader,
    Segments(number): Segments<AccountId>,
    Parameters(query): Parameters<AttestationQuery>,
) -> Result<Json<AttestedAccount>, Rejection> {
    let read = api.gateway.attested_account(number, query);
    reader.read_accounts(&api.gateway, &[number], read).await.map(Json)
}

/// What an account lets a payee draw, and how much of that is left
///
/// As fresh as a balance. On a private network it is for whoever may read either account.
#[utoipa::path(
    get, path = "/v1/accounts/{number}/mandates/{payee}",
    params(("number" = u32, Path), ("payee" = u32, Path), MandateQuery),
    security((), ("token" = [])),
    responses((status = 200, description = "The mandate", body = MandateReport), Problems),
)]
pub(super) async fn mandate(
    State(api): State<Api>,
    reader: Reader,
    Segments((payer, payee)): Segments<(AccountId, AccountId)>,
    Parameters(query): Parameters<MandateQuery>,
) -> Result<Json<MandateReport>, Rejection> {
    let own = if reader.may_read(&api.gateway, payee).await? { payee } else { payer };
    let read = api.gateway.mandate([payer, payee], query);
    reader.read_accounts(&api.gateway, &[own], read).await.map(Json)
}

/// Proof of how far the chain has got
///
/// An old balance has a good proof too. One is fresh if it is no older than this block's carried state.
#[utoipa::path(
    get, path = "/v1/freshness", params(FreshnessQuery),
    responses((status = 200, description = "A fresh block", body = Freshness), Problems),
)]
pub(super) async fn freshness(
    State(api): State<Api>,
    Parameters(query): Parameters<FreshnessQuery>,
) -> Result<Json<Freshness>, Rejection> {
    api.gateway.freshness(query).await.map(Json)
}

/// A transfer's status, certificate and receipt
///
/// On a private network it is for the sender's owner, a credential that names the sender, or whoever
/// shows the signed transfer, as the hexadecimal of its encoding in the header `Tollway-Transfer`.
#[utoipa::path(
    get, path = "/v1/transfers/{from}/{id}",
    params(("from" = u32, Path), ("id" = TransferId, Path), TransferQuery),
    security((), ("token" = [])),
    responses((status = 200, description = "How far it has come", body = TransferReport), Problems),
)]
pub(super) async fn transfer(
    State(api): State<Api>,
    reader: Result<Reader, Rejection>,
    statements: Option<Extension<Statements>>,
    headers: HeaderMap,
    Segments((from, id)): Segments<(AccountId, TransferId)>,
    Parameters(query): Parameters<TransferQuery>,
) -> Result<Json<TransferReport>, Rejection> {
    if let Some(signed) = shown_transfer(&headers)? {
        let shown = signed.transfer;
        let is_meant = (shown.from, shown.id) == (from, id)
            && query.expires_at.is_none_or(|meant| meant == shown.expires_at);
        if !is_meant {
            return Err(malformed("the transfer that is shown is not the one that is asked for"));
        }
        return api.gateway.shown_transfer(signed).await.map(Json);
    }
    let read = async {
        let report = api.gateway.transfer(from, id, query.expires_at).await?;
        if (report.status, query.expires_at) == (Stage::Unknown, None)
            && let Some(statements) = statements
            && let Some(position) = statements.find(&api.gateway, from, id).await?
        {
            return api.gateway.transfer_at(position).await;
        }
        Ok(report)
    };
    reader?.read_accounts(&api.gateway, &[from], read).await.map(Json)
}

/// Every balance after one executed block
///
/// On a private network it needs the scope `ledger`.
#[utoipa::path(
    get, path = "/v1/balances",
    security((), ("token" = [])),
    responses(
        (
            status = 200, content_type = "application/octet-stream",
            description = "The state's summary, then a little-endian u64 for each account",
        ),
        Problems,
    ),
)]
pub(super) async fn balances(
    State(api): State<Api>,
    reader: Reader,
    _: NoParameters,
    holder: Holder,
) -> Result<Response, Rejection> {
    reader.require(Scope::Ledger)?;
    let permit = api.take(&api.quotas.downloads, &holder, 1)?;
    let state = api.gateway.whole_state().await?;
    let summary = encode(state.summary());
    let starts = (0..state.accounts()).step_by(DOWNLOAD_PIECE_BALANCES as usize);
    let pieces = iter(starts).then(move |start| {
        permit.renew();
        let (gateway, state) = (api.gateway.clone(), state.clone());
        let accounts = (start..start + DOWNLOAD_PIECE_BALANCES).map(AccountId);
        let balances = accounts.map_while(move |account| state.balance(account));
        let encode = move || balances.flat_map(|balance| balance.0.to_le_bytes()).collect();
        async move { gateway.limiter.compute(encode).await }
    });
    let body = Body::from_stream(iter([summary]).chain(pieces).map(Ok::<_, Infallible>));
    Ok(([(CONTENT_TYPE, stream::CONTENT_TYPE)], body).into_response())
}

/// The latest blocks, and the reserves of their busiest senders
///
/// As fresh as an account's balance. On a private network it needs the scope `ledger`.
#[utoipa::path(
    get, path = "/v1/activity",
    security((), ("token" = [])),
    responses((status = 200, description = "The activity", body = Activity), Problems),
)]
pub(super) async fn activity(
    State(api): State<Api>,
    reader: Reader,
    _: NoParameters,
) -> Result<Json<Activity>, Rejection> {
    reader.require(Scope::Ledger)?;
    api.gateway.activity().await.map(Json)
}

/// The node's own view, which may be stale
#[utoipa::path(
    get, path = "/v1/status",
    responses((status = 200, description = "The status", body = Status), Problems),
)]
pub(super) async fn status(
    State(api): State<Api>,
    reader: Result<Reader, Rejection>,
    _: NoParameters,
) -> Json<Status> {
    Json(as_shown_to(reader, api.gateway.status()))
}

/// Which validators are slow or silent tells an attacker where to strike.
fn as_shown_to(reader: Result<Reader, Rejection>, status: Status) -> Status {
    match reader.and_then(|reader| reader.require(Scope::Metrics)) {
        Ok(()) => status,
        Err(_) => Status { peers: Vec::new(), evictions: Vec::new(), disk_days: None, ..status },
    }
}

/// Whether the node can give fresh answers and take submissions
#[utoipa::path(
    get, path = "/v1/ready",
    responses((status = 200, description = "It can", body = Status), Problems),
)]
pub(super) async fn ready(
    State(api): State<Api>,
    reader: Result<Reader, Rejection>,
    _: NoParameters,
) -> Result<Json<Status>, Rejection> {
    Ok(Json(as_shown_to(reader, api.gateway.ready().await?)))
}

/// The network's genesis
///
/// Certificates are checked against it, so compare it with a copy from a source that you trust.
#[utoipa::path(
    get, path = "/v1/genesis",
    responses((status = 200, description = "The genesis", body = Object), Problems),
)]
pub(super) async fn genesis(State(api): State<Api>, _: NoParameters) -> Json<Genesis> {
    Json(api.gateway.node.spec.genesis().clone())
}

/// Metrics for Prometheus
///
/// On a private network they need the scope `metrics` here. The operator has a listener that needs none.
#[utoipa::path(
    get, path = "/metrics",
    security((), ("token" = [])),
    responses(
        (status = 200, description = "The metrics", content_type = "application/openmetrics-text"),
        Problems,
    ),
)]
pub(super) async fn metrics(
    State(api): State<Api>,
    reader: Reader,
    _: NoParameters,
) -> Result<Response, Rejection> {
    reader.require(Scope::Metrics)?;
    Ok(metrics_of(&api.gateway))
}

pub(super) fn metrics_of(gateway: &Gateway) -> Response {
    const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(CONTENT_TYPE, OPEN_METRICS)], gateway.node.host.metrics_text()).into_response()
}
