//! Takes connections, of HTTP/1.1 or HTTP/2, and closes those that are idle.

use std::{
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::{Context, Result};
use axum::{Router, extract::Request};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        self, ServerConfig,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};
use tollway_core::Limit;
use tower_service::Service;

use crate::rpc::quota::Quota;
use crate::{
    limits::{
        ACCEPT_PAUSE, CLOSE_GRACE, CONNECTION_IDLE_MAX, CONNECTION_WINDOW_BYTES, CONNECTIONS_MAX,
        HEAD_BYTES_MAX, RECEIVE_TIMEOUT, STREAM_WINDOW_BYTES, STREAMS_MAX,
    },
    rpc::Caller,
};

/// A certificate chain and its key.
#[derive(Clone)]
pub struct Tls(TlsAcceptor);

impl Tls {
    /// Both files are PEM.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self> {
        let unreadable = |path: &Path| format!("cannot read {}", path.display());
        let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
        let chain = chain.with_context(|| unreadable(certificate))?;
        let key = PrivateKeyDer::from_pem_file(key).with_context(|| unreadable(key))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Self(Arc::new(config).into()))
    }
}

/// Serves `router` until dropped, which closes every connection.
pub async fn serve(router: Router, listener: TcpListener, tls: Option<Tls>) {
    let quota = Quota::new(Limit::Connections, CONNECTIONS_MAX);
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((socket, address)) => {
                    let caller = Caller::from(address);
                    // A connection over the limit is closed at once, so that its client turns to another node.
                    let Ok(permit) = quota.take(caller.source, 1) else { continue };
                    let connection = handshake(socket, caller, router.clone(), tls.clone());
                    connections.spawn(async move { (connection.await, permit) });
                }
                Err(error) => {
                    tracing::warn!(%error, "could not accept a client's connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
            Some(_) = connections.join_next() => {}
        }
    }
}

async fn handshake(
    socket: TcpStream,
    caller: Caller,
    router: Router,
    tls: Option<Tls>,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    match tls {
        Some(Tls(acceptor)) => {
            let socket = timeout(RECEIVE_TIMEOUT, acceptor.accept(socket)).await??;
            serve_requests(socket, caller, router).await;
        }
        None => serve_requests(socket, caller, router).await,
    }
    Ok(())
}

async fn serve_requests(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    caller: Caller,
    router: Router,
) {
    let was_asked = Arc::new(AtomicBool::new(false));
    let asked = was_asked.clone();
    let service = service_fn(move |mut request: Request<Incoming>| {
        asked.store(true, Ordering::Relaxed);
        request.extensions_mut().insert(caller);
        router.clone().call(request)
    });
    let builder = protocols();
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(socket), service));

    // An error on the connection is not logged: any client could fill the log with them.
    let mut idle_limit = RECEIVE_TIMEOUT;
    while timeout(idle_limit, &mut connection).await.is_err() {
        if was_asked.swap(false, Ordering::Relaxed) {
            idle_limit = CONNECTION_IDLE_MAX;
            continue;
        }
        if idle_limit == CONNECTION_IDLE_MAX {
            connection.as_mut().graceful_shutdown();
            let _ = timeout(CLOSE_GRACE, connection).await;
        }
        return;
    }
}

fn protocols() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(CONNECTION_IDLE_MAX)
        .max_buf_size(HEAD_BYTES_MAX as usize);
    builder
        .http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(STREAMS_MAX)
        .max_pending_accept_reset_streams(STREAMS_MAX as usize)
        .max_header_list_size(HEAD_BYTES_MAX)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    builder
}
