//! The listener for a node's operator, which serves the metrics and the whole status with no token.

use std::{
    io,
    net::{SocketAddr, TcpListener},
};

use anyhow::{Context, Result};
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
    let router = server.monitoring_router();
    server.serve(router, listener).await
}
