//! The gateway over HTTP. [`tollway_protocol::api`] lists the endpoints.

#![allow(clippy::disallowed_methods, clippy::disallowed_macros, reason = "never simulated")]

mod access;
mod allowance;
mod answer;
mod blocks;
mod connection;
mod dashboard;
mod document;
mod epochs;
mod frames;
mod intermediaries;
mod problem;
mod proxies;
mod quota;
mod reads;
mod requests;
mod server;
mod socket;
mod tls;
mod transfers;

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    middleware::{from_fn_with_state, map_response_with_state},
    routing::get,
};
use tollway_node::epochs::inquiries::Inquiries;
use tollway_protocol::Code;
use utoipa::OpenApi;
use utoipa_axum::{
    router::{OpenApiRouter, UtoipaMethodRouterExt},
    routes,
};

use self::{
    access::Tokens,
    problem::NoParameters,
    quota::{Quotas, limit_reads, limit_unsent},
};
pub use self::{
    problem::{Parameters, Segments},
    proxies::{ForwardingHeader, Proxies},
    quota::Resources,
    server::Server,
    tls::Tls,
};
use super::{Gateway, Rejection};

#[derive(Clone)]
struct Api {
    gateway: Arc<Gateway>,
    quotas: Arc<Quotas>,
    tokens: Arc<Tokens>,
    /// Refuses a request for being one too many, in a form that a listed page may read.
    page_refusals: Option<Router>,
}

fn router(api: Api) -> Router {
    let (router, document) = OpenApiRouter::with_openapi(document::Document::openapi())
        .routes(routes!(reads::account))
        .routes(routes!(reads::accounts))
        .routes(routes!(reads::attestation))
        .routes(routes!(reads::mandate))
        .routes(routes!(reads::freshness))
        .routes(routes!(reads::transfer))
        .routes(routes!(reads::balances))
        .routes(routes!(reads::activity))
        .routes(routes!(blocks::block))
        .routes(routes!(blocks::transfers))
        .routes(routes!(blocks::slice))
        .routes(routes!(blocks::statement))
        .routes(routes!(blocks::statement_sum))
        .routes(routes!(blocks::statement_line))
        .routes(routes!(epochs::epochs))
        .routes(routes!(epochs::change).layer(Extension(Arc::<Inquiries>::default())))
        .route_layer(from_fn_with_state(api.clone(), limit_reads))
        .routes(routes!(blocks::feed))
        .routes(routes!(blocks::entries))
        .route_layer(map_response_with_state(
            intermediaries::name(&api.gateway),
            intermediaries::add_name,
        ))
        .routes(routes!(transfers::submit))
        .routes(routes!(transfers::certificates))
        .routes(routes!(reads::status))
        .routes(routes!(reads::ready))
        .routes(routes!(reads::genesis))
        .routes(routes!(reads::metrics))
        .split_for_parts();
    let document = document::make_exact(&document, api.gateway.node.spec.id());
    let document = ([(CONTENT_TYPE, "application/json")], Bytes::from(document.to_string()));
    let document = async move |NoParameters| document;
    finish(router.route("/v1/openapi.json", get(document)).merge(dashboard::routes()), api)
}

/// What the operator's own listener serves, to whoever reaches it.
fn monitoring_router(api: Api) -> Router {
    let router = Router::new()
        .route("/metrics", get(async |State(api): State<Api>| reads::metrics_of(&api.gateway)))
        .route("/v1/status", get(async |State(api): State<Api>| Json(api.gateway.status())));
    finish(router, api)
}

fn finish(router: Router<Api>, api: Api) -> Router {
    router
        .route_layer(from_fn_with_state(api.clone(), limit_unsent))
        .route_layer(map_response_with_state(api.clone(), epochs::announce))
        .fallback(async || Rejection::because(Code::NotFound, "see /v1/openapi.json"))
        .method_not_allowed_fallback(async || {
            let rejection = Rejection::because(Code::Malformed, "this path takes another method");
            rejection.with_status(StatusCode::METHOD_NOT_ALLOWED)
        })
        .with_state(api)
}
