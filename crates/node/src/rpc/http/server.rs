//! Takes connections, each of which is charged to its address until it is closed.

use std::{io, path::Path, sync::Arc, time::Instant};

use anyhow::{Context, Result, anyhow};
use axum::Router;
use socket2::SockRef;
use tokio::{net::TcpListener, task::JoinSet, time::sleep};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        self, ServerConfig,
        pki_types::{
            CertificateDer, PrivateKeyDer,
            pem::{self, PemObject},
        },
    },
};

use super::{
    Api, Proxies, Resources,
    connection::{Connection, requeue},
    quota::Quotas,
};
use crate::{
    limits::{ACCEPT_BACKLOG, ACCEPT_PAUSE},
    rpc::{
        Gateway, Holder, Rejection,
        quota::{Closer, Permit},
    },
};

/// A certificate chain and its key.
#[derive(Clone)]
pub struct Tls(pub(super) TlsAcceptor);

impl Tls {
    /// Both files are PEM.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self> {
        let chain = read_pem(certificate, |text| CertificateDer::pem_slice_iter(text).collect())?;
        let key = read_pem(key, PrivateKeyDer::from_pem_slice)?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Self(Arc::new(config).into()))
    }
}

/// The parser's own error would quote the file. Even the chain's may hold the key.
fn read_pem<T>(path: &Path, parse: impl FnOnce(&[u8]) -> Result<T, pem::Error>) -> Result<T> {
    let text = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let advice = "Is it the right file, and has it kept its line breaks?";
    parse(&text).map_err(|_| anyhow!("{} is not the PEM that is needed. {advice}", path.display()))
}

pub struct Server {
    api: Api,
    tls: Option<Tls>,
    proxies: Option<Arc<Proxies>>,
}

impl Server {
    pub fn new(gateway: Gateway, resources: Resources) -> Self {
        let api = Api { gateway: Arc::new(gateway), quotas: Arc::new(Quotas::new(resources)) };
        Self { api, tls: None, proxies: None }
    }

    pub fn with_tls(self, tls: Option<Tls>) -> Self {
        Self { tls, ..self }
    }

    pub fn with_proxies(self, proxies: Option<Proxies>) -> Self {
        Self { proxies: proxies.map(Arc::new), ..self }
    }

    /// The endpoints, to which a caller may add layers before it serves them.
    pub fn router(&self) -> Router {
        super::router(self.api.clone())
    }

    /// Serves `router` until dropped, which closes every connection.
    pub async fn serve(self, router: Router, listener: std::net::TcpListener) -> io::Result<()> {
        SockRef::from(&listener).listen(ACCEPT_BACKLOG)?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let mut connections = JoinSet::new();
        let mut accept_until = Instant::now();
        loop {
            // Accepting gets no more of a thread than serving does.
            let paused_at = Instant::now();
            if paused_at >= accept_until {
                requeue().await;
                accept_until = Instant::now() + paused_at.elapsed();
            }
            let (socket, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "could not accept a client's connection");
                    sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            };
            while connections.try_join_next().is_some() {}
            let closer = Closer::default();
            let holder = Holder { caller: address.into(), closer: Some(closer.clone()) };
            // A connection over the limit is closed at once, so that its client turns to another node.
            let Ok((permit, newcomer)) = self.admit(&holder) else { continue };
            let proxies = self.proxies.clone().filter(|proxies| proxies.lists(address.ip()));
            let (api, router) = (self.api.clone(), router.clone());
            let connection = Connection { api, router, holder, proxies };
            let tls = self.tls.clone();
            connections.spawn(async move {
                connection.unless_closed(&closer, connection.serve(socket, tls, newcomer)).await;
                drop(permit);
            });
        }
    }

    /// At the bound each new connection displaces an old one. If they did so faster than they are
    /// served, all would be closed before their first request was read.
    fn admit(&self, holder: &Holder) -> Result<(Permit, Permit), Rejection> {
        let Quotas { connections, newcomers, .. } = &*self.api.quotas;
        let size = if connections.has_room(holder, 1) { 0 } else { 1 };
        let newcomer = self.api.take(newcomers, &holder.caller.into(), size)?;
        Ok((self.api.take(connections, holder, 1)?, newcomer))
    }
}
