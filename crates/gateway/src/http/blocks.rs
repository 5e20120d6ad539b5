//! The ledger in order: committed blocks, their transfers, the feed, and statements.

use std::convert::Infallible;

use axum::{
    Extension, Json,
    body::{Body, HttpBody},
    extract::State,
    http::{
        HeaderMap,
        header::{ACCEPT, CONTENT_TYPE},
    },
    response::{IntoResponse, Response},
};
use futures::stream::iter;
use serde::Serialize;
use tokio::runtime::Handle;
use tollway_protocol::{
    AccountId, Code, Height, Position, Proposed,
    access::Scope,
    api::{
        Block, BlockTransfers, Entries, EntriesQuery, FeedPage, FeedQuery, PAGE_TRANSFERS_MAX,
        Page, Statement, StatementQuery, StatementSum, SumQuery, TransferReport,
    },
    encode, stream,
};

use super::{
    Api, Parameters, Segments,
    access::Reader,
    problem::{NoParameters, Problems},
};
use crate::{
    Holder, Rejection, limits::DOWNLOAD_PIECE_BYTES, quota::Permit, statements::Statements,
};

/// A committed block
///
/// `not_found` means that the block had no certificate when the request began. A node that cannot
/// be sure says `not_ready`.
#[utoipa::path(
    get, path = "/v1/blocks/{height}", params(("height" = u64, Path)),
    responses((status = 200, description = "The block", body = Block), Problems),
)]
pub(super) async fn block(
    State(api): State<Api>,
    Segments(height): Segments<Height>,
    _: NoParameters,
) -> Result<Json<Block>, Rejection> {
    api.gateway.block(height).await.map(Json)
}

/// A block's transfers, in order
///
/// With `Accept: application/octet-stream` they come all at once, in their binary encoding.
/// On a private network they need the scope `ledger`.
#[utoipa::path(
    get, path = "/v1/blocks/{height}/transfers", params(("height" = u64, Path), Page),
    security((), ("token" = [])),
    responses((status = 200, description = "One page", body = BlockTransfers), Problems),
)]
pub(super) async fn transfers(
    State(api): State<Api>,
    reader: Reader,
    Segments(height): Segments<Height>,
    Parameters(Page { start, limit }): Parameters<Page>,
    holder: Holder,
    headers: HeaderMap,
) -> Result<Response, Rejection> {
    reader.require(Scope::Ledger)?;
    api.gateway.await_commit(height).await?;
    let accept = headers.get(ACCEPT).and_then(|accept| accept.to_str().ok());
    if accept.is_some_and(|accept| accept.contains(stream::CONTENT_TYPE)) {
        let permit = api.take(&api.quotas.downloads, &holder, 1)?;
        let block = api.gateway.block_contents(height).await?;
        return Ok((
            [(CONTENT_TYPE, stream::CONTENT_TYPE)],
            binary(block.map(Proposed::Whole), permit),
        )
            .into_response());
    }
    let gateway = api.gateway.clone();
    let make = move || async move {
        let block = gateway.block_contents(height).await?;
        let limit = limit.unwrap_or(PAGE_TRANSFERS_MAX).clamp(1, PAGE_TRANSFERS_MAX);
        let all = block.iter().flat_map(|block| block.transfers());
        let transfers = all.skip(start as usize).take(limit as usize).map(|&t| t.into()).collect();
        let total = block.as_ref().map_or(0, |block| block.header().transfers);
        let next = start.checked_add(limit).filter(|&next| next < total);
        Ok(BlockTransfers { height, start, transfers, next })
    };
    page(api, holder, make).await
}

/// A block's transfers so far
///
/// They are those of its newest final slice, or all once it is whole, in their binary encoding. `not_found`
/// means that the block had no certificate when the request began. On a private network they need the scope `ledger`.
#[utoipa::path(
    get, path = "/v1/blocks/{height}/slice", params(("height" = u64, Path)),
    security((), ("token" = [])),
    responses((status = 200, description = "The transfers", content_type = "application/octet-stream"), Problems),
)]
pub(super) async fn slice(
    State(api): State<Api>,
    reader: Reader,
    Segments(height): Segments<Height>,
    _: NoParameters,
    holder: Holder,
) -> Result<Response, Rejection> {
    reader.require(Scope::Ledger)?;
    let open = api.gateway.node.open_slice().get().and_then(|open| open.slice);
    let slice = open.filter(|slice| slice.height() == height);
    if slice.is_none() {
        api.gateway.await_commit(height).await?;
    }
    let permit = api.take(&api.quotas.downloads, &holder, 1)?;
    let so_far = match slice {
        Some(slice) => Some(Proposed::Slice(slice)),
        None => api.gateway.block_contents(height).await?.map(Proposed::Whole),
    };
    let body = binary(so_far, permit);
    Ok(([(CONTENT_TYPE, stream::CONTENT_TYPE)], body).into_response())
}

/// Makes a page in one of the turns for that, and writes it as JSON.
///
/// The future that makes it is larger than what a request is charged, so it exists only in that turn.
async fn page<T: Serialize + Send + 'static, F: Future<Output = Result<T, Rejection>> + Send>(
    api: Api,
    holder: Holder,
    make: impl FnOnce() -> F + Send + 'static,
) -> Result<Response, Rejection> {
    let (turns, clients_runtime) = (api.quotas.pages.clone(), Handle::current());
    let stopping = api.gateway.rejections.retry(Code::NotReady);
    let work = move || async move {
        let page = make().await?;
        // Megabytes of JSON would hold up other clients' sockets.
        let answer = api.gateway.limiter.compute(move || Json(page).into_response()).await;
        let size = answer.body().size_hint().lower() as usize;
        Ok((answer, api.take(&api.quotas.unsent_bytes, &holder, size)?))
    };
    let work = async move { Box::pin(work()).await };
    let made = turns.run(move |task| drop(clients_runtime.spawn(task)), work).await;
    made.unwrap_or(Err(stopping)).map(|(answer, _charged_until_taken)| answer)
}

/// Encodes a few entries at a time, as the client takes them. A piece for each entry could be tiny
/// or empty, and HTTP/2 clients take many such frames for an attack.
fn binary(block: Option<Proposed>, permit: Permit) -> Body {
    let Some(block) = block else { return encode(&0_u32).into() };
    let mut bytes = encode(&block.header().count());
    let mut numbers = 0..block.batches().len();
    let pieces = std::iter::from_fn(move || {
        permit.renew();
        while bytes.len() < DOWNLOAD_PIECE_BYTES
            && let Some(number) = numbers.next()
        {
            bytes.extend_from_slice(block.batches()[number].bytes());
        }
        (!bytes.is_empty()).then(|| std::mem::take(&mut bytes))
    });
    Body::from_stream(iter(pieces.map(Ok::<_, Infallible>)))
}

/// Executed blocks and their receipts, from a cursor
///
/// Ask again with each page's `next`. The answer waits briefly for a block that is about to be
/// executed. A block that the node no longer keeps is `pruned`: it is never passed over.
/// On a private network it needs the scope `ledger`.
#[utoipa::path(
    get, path = "/v1/feed", params(FeedQuery),
    security((), ("token" = [])),
    responses((status = 200, description = "The page at the cursor", body = FeedPage), Problems),
)]
pub(super) async fn feed(
    State(api): State<Api>,
    reader: Reader,
    Parameters(query): Parameters<FeedQuery>,
    holder: Holder,
) -> Result<Response, Rejection> {
    reader.require(Scope::Ledger)?;
    let _waiting = api.take(&api.quotas.waiting_requests, &holder, 1)?;
    // Boxed, so that its room is free again while the request waits for its turn.
    Box::pin(api.gateway.await_execution(query.height)).await?;
    let gateway = api.gateway.clone();
    page(api, holder, move || async move { gateway.feed(query).await }).await
}

/// The feed over many blocks, or for one account
///
/// Ask again with each page's `next`. At the end of the chain the answer waits briefly for the next block,
/// so that loop follows the chain. A block that the node no longer keeps is `pruned`: it is never passed
/// over. On a private network it needs the scope `ledger`, or else an `account` whose statement the caller may read.
#[utoipa::path(
    get, path = "/v1/entries", params(EntriesQuery),
    security((), ("token" = [])),
    responses((status = 200, description = "The page at the cursor", body = Entries), Problems),
)]
pub(super) async fn entries(
    State(api): State<Api>,
    reader: Reader,
    Parameters(query): Parameters<EntriesQuery>,
    holder: Holder,
) -> Result<Response, Rejection> {
    // A reader of the ledger may also wait for an account that is not open yet.
    let own = match reader.require(Scope::Ledger) {
        Ok(()) => None,
        Err(refusal) => Some(query.account.ok_or(refusal)?),
    };
    let (gateway, maker) = (api.gateway.clone(), api.gateway.clone());
    let read = Box::pin(async move {
        let _waiting = api.take(&api.quotas.waiting_requests, &holder, 1)?;
        Box::pin(api.gateway.await_execution(query.start().height)).await?;
        page(api, holder, move || async move { maker.entries(query).await }).await
    });
    match own {
        Some(account) => reader.read_accounts(&gateway, &[account], read).await,
        None => read.await,
    }
}

/// An account's statement, a page at a time
///
/// Followers and a devnet keep statements. Any other node answers `not_found`. A page that would cross a
/// gap is `not_ready` while the follower is filling the gap, and `pruned` if it will not.
/// On a private network it is for the account's owner, or a credential that names the account.
#[utoipa::path(
    get, path = "/v1/accounts/{number}/statement", params(("number" = u32, Path), StatementQuery),
    security((), ("token" = [])),
    responses((status = 200, description = "One page", body = Statement), Problems),
)]
pub(super) async fn statement(
    State(api): State<Api>,
    reader: Reader,
    statements: Option<Extension<Statements>>,
    Segments(account): Segments<AccountId>,
    Parameters(query): Parameters<StatementQuery>,
) -> Result<Json<Statement>, Rejection> {
    let read = async { statements.ok_or_else(elsewhere)?.read(&api.gateway, account, query).await };
    reader.read_accounts(&api.gateway, &[account], read).await.map(Json)
}

/// By how much a run of blocks changed an account's balance
///
/// Take it from a later balance, and you have an earlier one. It is for whoever may read the statement, and
/// is refused as a page of that is.
#[utoipa::path(
    get, path = "/v1/accounts/{number}/statement/sum", params(("number" = u32, Path), SumQuery),
    security((), ("token" = [])),
    responses((status = 200, description = "The change", body = StatementSum), Problems),
)]
pub(super) async fn statement_sum(
    State(api): State<Api>,
    reader: Reader,
    statements: Option<Extension<Statements>>,
    Segments(account): Segments<AccountId>,
    Parameters(query): Parameters<SumQuery>,
) -> Result<Json<StatementSum>, Rejection> {
    if !(Height(1)..=query.until_height).contains(&query.height) {
        let detail = "`height` must be from 1 to `until_height`";
        return Err(Rejection::because(Code::NotFound, detail));
    }
    let read = async { statements.ok_or_else(elsewhere)?.sum(&api.gateway, account, query).await };
    reader.read_accounts(&api.gateway, &[account], read).await.map(Json)
}

/// The transfer behind one line of a statement, with its certificate and receipt
///
/// It is for whoever may read the statement, so a payee can prove what it was paid.
#[utoipa::path(
    get, path = "/v1/accounts/{number}/statement/{height}/{index}",
    params(("number" = u32, Path), ("height" = u64, Path), ("index" = u32, Path)),
    security((), ("token" = [])),
    responses((status = 200, description = "The transfer", body = TransferReport), Problems),
)]
pub(super) async fn statement_line(
    State(api): State<Api>,
    reader: Reader,
    statements: Option<Extension<Statements>>,
    Segments((account, height, index)): Segments<(AccountId, Height, u32)>,
    _: NoParameters,
) -> Result<Json<TransferReport>, Rejection> {
    let read = async {
        let (statements, position) =
            (statements.ok_or_else(elsewhere)?, Position { height, index });
        if height == Height::GENESIS {
            return Err(Rejection::because(Code::NotFound, "genesis holds no transfers"));
        }
        api.gateway.await_commit(height).await?;
        statements.require_line(&api.gateway, account, position).await?;
        api.gateway.transfer_at(position).await
    };
    reader.read_accounts(&api.gateway, &[account], read).await.map(Json)
}

fn elsewhere() -> Rejection {
    Rejection::because(Code::NotFound, tollway_protocol::api::NO_STATEMENTS)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::{TryStreamExt, executor::block_on};
    use tollway_core::Limit;
    use tollway_host::testing::Samples;
    use tollway_protocol::{Batch, Block};

    use super::*;
    use crate::{limits::OPEN_REQUEST_BYTES, quota::Quota};

    #[test]
    fn a_request_that_waits_for_a_turn_at_the_feed_is_smaller_than_what_it_is_charged() {
        fn size_of_result<A, B, C, D, F>(_: impl Fn(A, B, C, D) -> F) -> usize {
            size_of::<F>()
        }
        let size = size_of_result(feed).max(size_of_result(entries));
        assert!(size < OPEN_REQUEST_BYTES, "it takes {size} bytes");
    }

    /// The Rust client closes its connection at the 101st tiny or empty frame, so no node could serve
    /// it such a block.
    #[test]
    fn short_entries_are_not_sent_as_a_frame_each() {
        let samples = Samples::new();
        let mut signed = samples.transfers()[0];
        let next_batch = || {
            signed.transfer.amount.0 += 1;
            (0, Arc::new(Batch::new(&[signed])))
        };
        let batches: Vec<_> = std::iter::repeat_with(next_batch).take(151).collect();
        let parent = samples.block.header();
        let block = Block::seal(parent, 4, parent.time, parent.carried, batches, Vec::new());
        let transfers: Vec<_> = block.transfers().copied().collect();

        let body = binary(
            Some(Proposed::Whole(Arc::new(block))),
            Quota::new(Limit::Downloads, 2).take(&Holder::default(), 1).unwrap(),
        );
        let frames: Vec<_> = block_on(body.into_data_stream().try_collect()).unwrap();
        assert_eq!(frames, [encode(&transfers)]);
    }
}
