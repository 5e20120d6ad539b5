//! The headers that browsers and proxies act on.

use axum::{
    Router,
    http::{
        HeaderName, HeaderValue, Method,
        header::{ACCEPT, AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER},
    },
    middleware::map_response,
    response::Response,
};
use tollway_protocol::{access::SHOWN_TRANSFER_HEADER, stream::QUEUE_HEADER};
use tower_http::cors::{AllowOrigin, CorsLayer};

use crate::limits::PREFLIGHT_LIFETIME;

/// `browser_origins` are those of the pages that may call the API.
pub(super) fn add_headers(router: Router, browser_origins: &[String]) -> Router {
    let router = router.layer(map_response(for_proxies));
    if browser_origins.is_empty() {
        return router;
    }
    let origins = browser_origins.iter().filter_map(|origin| origin.parse().ok());
    let shown_transfer = HeaderName::from_static(SHOWN_TRANSFER_HEADER);
    let cors = CorsLayer::new()
        .allow_origin(AllowOrigin::list(origins))
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([ACCEPT, AUTHORIZATION, CONTENT_TYPE, shown_transfer])
        .expose_headers([RETRY_AFTER, HeaderName::from_static(QUEUE_HEADER)])
        .max_age(PREFLIGHT_LIFETIME);
    router.layer(cors)
}

async fn for_proxies(mut response: Response) -> Response {
    let headers = response.headers_mut();
    // A cache would give stale answers, and one reader's to another.
    headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    // Otherwise nginx holds each certificate back until its buffer is full or the answer ends.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    response
}
