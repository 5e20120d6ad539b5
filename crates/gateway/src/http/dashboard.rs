//! The dashboard's files, which are part of the program.

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE},
    routing::get,
};

use super::Api;

const HTML: &str = "text/html; charset=utf-8";
const STYLE: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// The page talks to this node and to nothing else, and runs no script but these.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";

macro_rules! asset {
    ($name:literal, $kind:expr) => {
        (concat!("/dashboard/", $name), $kind, include_str!(concat!("../../dashboard/", $name)))
    };
}

const FILES: &[(&str, &str, &str)] = &[
    ("/", HTML, include_str!("../../dashboard/index.html")),
    asset!("icon.svg", "image/svg+xml"),
    asset!("style.css", STYLE),
    asset!("main.js", SCRIPT),
    asset!("access.js", SCRIPT),
    asset!("api.js", SCRIPT),
    asset!("page.js", SCRIPT),
    asset!("health.js", SCRIPT),
    asset!("blocks.js", SCRIPT),
    asset!("figures.js", SCRIPT),
    asset!("reserves.js", SCRIPT),
    asset!("leaders.js", SCRIPT),
    asset!("lookup.js", SCRIPT),
    asset!("report.js", SCRIPT),
    asset!("history.js", SCRIPT),
    asset!("reference.js", SCRIPT),
];

pub(super) fn routes() -> Router<Api> {
    FILES.iter().fold(Router::new(), |router, &(path, kind, text)| {
        let headers =
            [(CONTENT_TYPE, kind), (CACHE_CONTROL, "no-cache"), (CONTENT_SECURITY_POLICY, POLICY)];
        router.route(path, get((headers, text)))
    })
}
