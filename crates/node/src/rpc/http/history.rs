//! The ledger in order: the feed, and statements.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::State,
    response::{IntoResponse, Response},
};
use tollway_protocol::{
    AccountId, Code,
    api::{FeedPage, FeedQuery, Statement, StatementQuery},
};

use super::{Api, Parameters, Segments, problem::Problems};
use crate::rpc::{Gateway, Rejection, Source, statements::Statements};

/// Executed blocks and their receipts, from a cursor
///
/// Ask again with each page's `next`. The answer waits briefly for a block that is about to be
/// executed. A block that the node no longer keeps is `pruned`: it is never passed over.
#[utoipa::path(
    get, path = "/v1/feed", params(FeedQuery),
    responses((status = 200, description = "The page at the cursor", body = FeedPage), Problems),
)]
pub(super) async fn feed(
    State(api): State<Api>,
    Parameters(query): Parameters<FeedQuery>,
    source: Source,
) -> Result<Response, Rejection> {
    let _waiting = api.take(&api.quotas.waiting_requests, source, 1)?;
    api.gateway.await_execution(query.height).await?;
    let _downloading = api.take(&api.quotas.downloads, source, 1)?;
    let page = api.gateway.feed(query).await?;
    // Megabytes of JSON would hold up the sockets that carry votes.
    let write = move || Json(page).into_response();
    Ok(api.gateway.limiter.compute(write).await)
}

/// An account's statement, a page at a time
///
/// Only followers keep statements. Any other node answers `not_found`. A page that would cross a
/// gap is `not_ready` while the follower is filling the gap, and `pruned` if it will not.
#[utoipa::path(
    get, path = "/v1/accounts/{number}/statement", params(("number" = u32, Path), StatementQuery),
    responses((status = 200, description = "One page", body = Statement), Problems),
)]
pub(super) async fn statement(
    State(gateway): State<Arc<Gateway>>,
    statements: Option<Extension<Statements>>,
    Segments(account): Segments<AccountId>,
    Parameters(query): Parameters<StatementQuery>,
) -> Result<Json<Statement>, Rejection> {
    let elsewhere = || Rejection::because(Code::NotFound, "ask a follower that keeps statements");
    statements.ok_or_else(elsewhere)?.read(&gateway, account, query).await.map(Json)
}
