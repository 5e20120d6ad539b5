//! Accounts, transfers and the node itself.

use std::convert::Infallible;

use axum::{
    Json,
    body::Body,
    extract::State,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream::iter};
use tollway_protocol::{
    AccountId, Genesis, TransferId,
    api::{
        Account, AccountQuery, Activity, Freshness, FreshnessQuery, Status, TransferQuery,
        TransferReport,
    },
    encode, stream,
};

use super::{Api, Parameters, Segments, problem::Problems};
use crate::{
    limits::DOWNLOAD_PIECE_BALANCES,
    rpc::{Holder, Rejection},
};

/// An account's balance, and what it can spend now
///
/// Never more than k blocks behind a certificate that any client held when the request began.
#[utoipa::path(
    get, path = "/v1/accounts/{number}", params(("number" = u32, Path), AccountQuery),
    responses((status = 200, description = "The account", body = Account), Problems),
)]
pub(super) async fn account(
    State(api): State<Api>,
    Segments(number): Segments<AccountId>,
    Parameters(query): Parameters<AccountQuery>,
) -> Result<Json<Account>, Rejection> {
    api.gateway.account(number, query).await.map(Json)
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
    api.gateway.freshness(query.nonce).await.map(Json)
}

/// A transfer's status, certificate and receipt
#[utoipa::path(
    get, path = "/v1/transfers/{from}/{id}",
    params(("from" = u32, Path), ("id" = TransferId, Path), TransferQuery),
    responses((status = 200, description = "How far it has come", body = TransferReport), Problems),
)]
pub(super) async fn transfer(
    State(api): State<Api>,
    Segments((from, id)): Segments<(AccountId, TransferId)>,
    Parameters(query): Parameters<TransferQuery>,
) -> Result<Json<TransferReport>, Rejection> {
    api.gateway.transfer(from, id, query.expires_at).await.map(Json)
}

/// Every balance after one executed block
#[utoipa::path(
    get, path = "/v1/balances",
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
    holder: Holder,
) -> Result<Response, Rejection> {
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
/// As fresh as an account's balance.
#[utoipa::path(
    get, path = "/v1/activity",
    responses((status = 200, description = "The activity", body = Activity), Problems),
)]
pub(super) async fn activity(State(api): State<Api>) -> Result<Json<Activity>, Rejection> {
    api.gateway.activity().await.map(Json)
}

/// The node's own view, which may be stale
#[utoipa::path(
    get, path = "/v1/status",
    responses((status = 200, description = "The status", body = Status)),
)]
pub(super) async fn status(State(api): State<Api>) -> Json<Status> {
    Json(api.gateway.status())
}

/// Whether the node can give fresh answers and take submissions
#[utoipa::path(
    get, path = "/v1/ready",
    responses((status = 200, description = "It can", body = Status), Problems),
)]
pub(super) async fn ready(State(api): State<Api>) -> Result<Json<Status>, Rejection> {
    api.gateway.ready().await.map(Json)
}

/// The network's genesis
///
/// Certificates are checked against it, so compare it with a copy from a source that you trust.
#[utoipa::path(
    get, path = "/v1/genesis",
    responses((status = 200, description = "The genesis", body = Object)),
)]
pub(super) async fn genesis(State(api): State<Api>) -> Json<Genesis> {
    Json(api.gateway.node.spec.genesis().clone())
}

/// Metrics for Prometheus
#[utoipa::path(
    get, path = "/metrics",
    responses((status = 200, description = "The metrics", content_type = "application/openmetrics-text")),
)]
pub(super) async fn metrics(State(api): State<Api>) -> impl IntoResponse {
    const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(CONTENT_TYPE, OPEN_METRICS)], api.gateway.node.host.metrics_text())
}
