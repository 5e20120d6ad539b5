//! The gateway over HTTP. [`tollway_protocol::api`] lists the endpoints.

#![allow(clippy::disallowed_methods, clippy::disallowed_macros, reason = "never simulated")]

mod answer;
mod blocks;
mod dashboard;
mod document;
mod problem;
mod quota;
mod reads;
mod server;
mod transfers;

use std::sync::Arc;

use axum::{Json, Router, http::StatusCode, middleware::from_fn_with_state, routing::get};
use tollway_protocol::Code;
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

use self::quota::{Quotas, limit_reads, limit_unsent};
pub use self::{
    problem::{Parameters, Segments},
    server::{Tls, serve},
};
use super::{Gateway, Rejection};

#[derive(Clone)]
struct Api {
    gateway: Arc<Gateway>,
    quotas: Arc<Quotas>,
}

pub fn router(gateway: Gateway) -> Router {
    let api = Api { gateway: Arc::new(gateway), quotas: Arc::default() };
    let (router, document) = OpenApiRouter::with_openapi(document::Document::openapi())
        .routes(routes!(reads::account))
        .routes(routes!(reads::transfer))
        .routes(routes!(reads::balances))
        .routes(routes!(reads::activity))
        .routes(routes!(blocks::block))
        .routes(routes!(blocks::transfers))
        .routes(routes!(blocks::statement))
        .route_layer(from_fn_with_state(api.clone(), limit_reads))
        .routes(routes!(blocks::feed))
        .routes(routes!(transfers::submit))
        .routes(routes!(transfers::certificates))
        .routes(routes!(reads::status))
        .routes(routes!(reads::ready))
        .routes(routes!(reads::genesis))
        .routes(routes!(reads::metrics))
        .split_for_parts();
    let document = Arc::new(document::make_exact(&document, api.gateway.node.spec.id()));
    router
        .route("/v1/openapi.json", get(async move || Json(document.as_ref().clone())))
        .merge(dashboard::routes())
        .route_layer(from_fn_with_state(api.clone(), limit_unsent))
        .fallback(async || Rejection::because(Code::NotFound, "see /v1/openapi.json"))
        .method_not_allowed_fallback(async || {
            let rejection = Rejection::because(Code::Malformed, "this path takes another method");
            rejection.with_status(StatusCode::METHOD_NOT_ALLOWED)
        })
        .with_state(api)
}
