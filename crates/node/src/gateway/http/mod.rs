//! The gateway over HTTP. [`tollway_protocol::api`] lists the endpoints.

#![allow(clippy::disallowed_methods, clippy::disallowed_macros, reason = "never simulated")]

mod blocks;
mod problem;
mod reads;
mod server;
mod tls;
mod transfers;

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{FromRef, Request, State},
    http::StatusCode,
    middleware::{self, Next},
    response::{Html, Response},
    routing::get,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollway_protocol::Code;
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

pub use self::{
    problem::{Parameters, Segments},
    server::serve,
    tls::{Tls, TlsError},
};
use super::{Gateway, Rejection};
use crate::limits::{
    BODIES_BYTES_MAX, DOWNLOADS_MAX, READS_MAX, WAITING_REQUESTS_MAX, WAITING_TRANSFERS_MAX,
};

#[derive(OpenApi)]
#[openapi(info(
    title = "Tollway",
    description = "Submit signed transfers, wait for their commit certificates, and read the ledger."
))]
struct Document;

/// The gateway, and a permit for each thing that clients can make it hold.
#[derive(Clone)]
struct Api {
    gateway: Gateway,
    body_bytes: Arc<Semaphore>,
    waiting_requests: Arc<Semaphore>,
    waiting_transfers: Arc<Semaphore>,
    reads: Arc<Semaphore>,
    downloads: Arc<Semaphore>,
}

pub fn router(gateway: Gateway) -> Router {
    let permits = |count| Arc::new(Semaphore::new(count));
    let api = Api {
        gateway,
        body_bytes: permits(BODIES_BYTES_MAX),
        waiting_requests: permits(WAITING_REQUESTS_MAX),
        waiting_transfers: permits(WAITING_TRANSFERS_MAX),
        reads: permits(READS_MAX),
        downloads: permits(DOWNLOADS_MAX),
    };
    let (router, document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(reads::account))
        .routes(routes!(reads::transfer))
        .routes(routes!(reads::balances))
        .routes(routes!(blocks::block))
        .routes(routes!(blocks::transfers))
        .route_layer(middleware::from_fn_with_state(api.clone(), limit_reads))
        .routes(routes!(transfers::submit))
        .routes(routes!(transfers::certificates))
        .routes(routes!(reads::status))
        .routes(routes!(reads::ready))
        .routes(routes!(reads::genesis))
        .routes(routes!(reads::metrics))
        .split_for_parts();
    let document = Arc::new(document);
    router
        .route("/v1/openapi.json", get(async move || Json(document.as_ref().clone())))
        .route("/", get(Html(include_str!("index.html"))))
        .fallback(async || Rejection::because(Code::NotFound, "see /v1/openapi.json"))
        .method_not_allowed_fallback(async || {
            let rejection = Rejection::because(Code::Malformed, "this path takes another method");
            rejection.with_status(StatusCode::METHOD_NOT_ALLOWED)
        })
        .with_state(api)
}

async fn limit_reads(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> Result<Response, Rejection> {
    let _permit = api.take(&api.reads, 1)?;
    Ok(next.run(request).await)
}

impl Api {
    /// Never waits: a queue of requests would be one more thing to bound.
    fn take(&self, from: &Arc<Semaphore>, count: usize) -> Result<OwnedSemaphorePermit, Rejection> {
        let permit = from.clone().try_acquire_many_owned(count.try_into().unwrap_or(u32::MAX));
        permit.map_err(|_| self.gateway.come_back(Code::Overloaded))
    }
}

impl FromRef<Api> for Gateway {
    fn from_ref(api: &Api) -> Self {
        api.gateway.clone()
    }
}
