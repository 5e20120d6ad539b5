//! The listener for a node's operator, which serves the metrics and the whole status with no token.

use std::{
    io,
    net::{IpAddr, SocketAddr, TcpListener},
};

use anyhow::{Context, Result};
use axum::{
    extract::Request,
    http::{StatusCode, header::HOST, uri::Authority},
    middleware::map_request,
};
use tollway_core::access::Privacy;
use tollway_gateway::{Gateway, http};
use tollway_host::os;

use super::Config;
use crate::limits::{MONITORING_ADDRESS, MONITORING_FILES};

/// `None` on a public node that names no address, since its API serves the same.
pub(super) fn bind(config: &Config) -> Result<Option<TcpListener>> {
    let listener = match (config.metrics, config.privacy()) {
        (Some(address), _) => os::bind(address, "metrics")?,
        (None, Privacy::Public) => return Ok(None),
        // Several nodes may share a machine, and none of their operators chose this port.
        (None, Privacy::Private) => TcpListener::bind(MONITORING_ADDRESS)
            .or_else(|_| TcpListener::bind(SocketAddr::new(MONITORING_ADDRESS.ip(), 0)))
            .context("cannot listen on loopback: set `metrics`")?,
    };
    tracing::info!(address = %listener.local_addr()?, "serving metrics");
    Ok(Some(listener))
}

/// It has bounds of its own, so it answers while strangers fill the API's.
pub(super) async fn serve(gateway: Gateway, listener: TcpListener) -> io::Result<()> {
    let resources = http::Resources { open_files: MONITORING_FILES, memory_bytes: 0 };
    let server = http::Server::new(gateway, resources);
    let mut router = server.monitoring_router();
    if listener.local_addr()?.ip().is_loopback() {
        router = router.layer(map_request(refuse_foreign_names));
    }
    server.serve(router, listener).await
}

/// A web page can give its own name a loopback address, and then read this listener through the operator's browser.
async fn refuse_foreign_names(request: Request) -> Result<Request, (StatusCode, &'static str)> {
    let header = request.headers().get(HOST).map(|host| Authority::try_from(host.as_bytes()));
    let is_local = |authority: &Authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok()
    };
    if header.is_some_and(|named| !named.is_ok_and(|it| is_local(&it))) {
        return Err((StatusCode::FORBIDDEN, "call this listener by its address, or as localhost"));
    }
    Ok(request)
}
