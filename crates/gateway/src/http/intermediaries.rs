//! The headers that browsers and proxies act on.

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    http::{
        HeaderName, HeaderValue, Method,
        header::{ACCEPT, AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, ORIGIN, RETRY_AFTER},
    },
    middleware::{Next, from_fn_with_state, map_response},
    response::{IntoResponse, Response},
};
use tollway_protocol::{
    Code, Hash,
    access::SHOWN_TRANSFER_HEADER,
    api::{EPOCH_HEADER, NEWEST_EPOCH_HEADER},
    stream::{NODE_HEADER, QUEUE_HEADER},
};
use tower_http::cors::{AllowOrigin, CorsLayer};

use super::access::Tokens;
use crate::{Gateway, Rejection, limits::PREFLIGHT_LIFETIME};

/// A browser's own word of where a request comes from, which no page can set.
pub(super) const FETCH_SITE: HeaderName = HeaderName::from_static("sec-fetch-site");

/// Those that may call the API: the listed ones, and the node's own.
struct Pages {
    listed: Vec<String>,
    tokens: Arc<Tokens>,
}

impl Pages {
    /// A browser sends a plain POST without asking first, so withholding the answer is not enough.
    fn allow(&self, request: &Request) -> bool {
        let Some(origin) = request.headers().get(ORIGIN) else { return true };
        let origin = origin.to_str().unwrap_or_default();
        // The dashboard's scripts come with an origin too, under whatever name it was opened.
        !request.uri().path().starts_with("/v1/")
            || self.listed.iter().any(|listed| listed == origin)
            || self.tokens.is_own_origin(origin)
            || request.headers().get(FETCH_SITE).is_some_and(|site| site == "same-origin")
    }
}

/// `browser_origins` are those of the pages that may call the API.
pub(super) fn add_headers(
    router: Router,
    browser_origins: &[String],
    tokens: Arc<Tokens>,
) -> Router {
    let pages = Arc::new(Pages { listed: browser_origins.into(), tokens });
    // A router's own layers run too late to change the method.
    Router::new()
        .fallback_service(with_cors(router, browser_origins))
        .layer(from_fn_with_state(pages, screen))
        .layer(map_response(for_proxies))
}

async fn screen(State(pages): State<Arc<Pages>>, mut request: Request, next: Next) -> Response {
    if !pages.allow(&request) {
        let why = "this node's `access.browser_origins` does not list the page's origin";
        return Rejection::because(Code::Forbidden, why).into_response();
    }
    // HAProxy checks with OPTIONS by default, to which the CORS layer would always say 200.
    if request.method() == Method::OPTIONS
        && request.uri().path() == "/v1/ready"
        && !request.headers().contains_key(ORIGIN)
    {
        *request.method_mut() = Method::GET;
    }
    next.run(request).await
}

pub(super) fn with_cors(router: Router, browser_origins: &[String]) -> Router {
    if browser_origins.is_empty() {
        return router;
    }
    let origins = browser_origins.iter().filter_map(|origin| origin.parse().ok());
    let shown_transfer = HeaderName::from_static(SHOWN_TRANSFER_HEADER);
    let own = [QUEUE_HEADER, EPOCH_HEADER, NEWEST_EPOCH_HEADER];
    let cors = CorsLayer::new()
        .allow_origin(AllowOrigin::list(origins))
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([ACCEPT, AUTHORIZATION, CONTENT_TYPE, shown_transfer])
        .expose_headers(Vec::from_iter(
            [RETRY_AFTER].into_iter().chain(own.map(HeaderName::from_static)),
        ))
        .max_age(PREFLIGHT_LIFETIME);
    router.layer(cors)
}

/// It stays the same over restarts.
pub(super) fn name(gateway: &Gateway) -> u16 {
    let Hash(hash) = Hash::tagged("tollway/node", &gateway.node.identity.public());
    u16::from_le_bytes([hash[0], hash[1]])
}

pub(super) async fn add_name(State(name): State<u16>, mut response: Response) -> Response {
    response.headers_mut().insert(NODE_HEADER, name.into());
    response
}

async fn for_proxies(mut response: Response) -> Response {
    let headers = response.headers_mut();
    // A cache would give stale answers, and one reader's to another.
    headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    // Otherwise nginx holds each certificate back until its buffer is full or the answer ends.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    response
}
