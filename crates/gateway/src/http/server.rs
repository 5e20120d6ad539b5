//! Takes connections, each of which is charged to its address until it is closed.

use std::{io, sync::Arc, time::Instant};

use axum::Router;
use socket2::SockRef;
use tokio::{net::TcpListener, task::JoinSet, time::sleep};
use tollway_core::{Limit, access::Policy};
use tollway_host::Watch;

use super::{
    Api, Proxies, Resources, Tls,
    access::Tokens,
    connection::{Connection, requeue},
    intermediaries::{add_headers, with_cors},
    quota::Quotas,
};
use crate::{
    Gateway, Holder, Rejection,
    limits::{ACCEPT_BACKLOG, ACCEPT_PAUSE},
    quota::{Closer, Permit},
};

pub struct Server {
    api: Api,
    tls: Option<Watch<Tls>>,
    proxies: Option<Arc<Proxies>>,
    browser_origins: Vec<String>,
}

impl Server {
    pub fn new(gateway: Gateway, resources: Resources) -> Self {
        let (quotas, time) = (Quotas::new(resources), gateway.time.clone());
        let tokens = Tokens::new(Watch::default(), time);
        let api = Api {
            gateway: gateway.into(),
            quotas: quotas.into(),
            tokens: tokens.into(),
            page_refusals: None,
        };
        Self { api, tls: None, proxies: None, browser_origins: Vec::new() }
    }

    /// Without one, a private gateway accepts no token.
    pub fn with_policy(self, policy: Watch<Arc<Policy>>) -> Self {
        let tokens = Tokens::new(policy, self.api.tokens.time.clone()).into();
        Self { api: Api { tokens, ..self.api }, ..self }
    }

    pub fn with_browser_origins(self, browser_origins: Vec<String>) -> Self {
        let gateway = self.api.gateway.clone();
        let refuse = async move || gateway.rejections.overloaded(Limit::OpenRequests);
        let refusals = with_cors(Router::new().fallback(refuse), &browser_origins);
        let page_refusals = (!browser_origins.is_empty()).then_some(refusals);
        Self { browser_origins, api: Api { page_refusals, ..self.api }, ..self }
    }

    /// Each connection gets what `tls` holds when it is accepted.
    pub fn with_tls(self, tls: Option<Watch<Tls>>) -> Self {
        Self { tls, ..self }
    }

    pub fn with_proxies(self, proxies: Option<Proxies>) -> Self {
        Self { proxies: proxies.map(Arc::new), ..self }
    }

    /// The endpoints, to which a caller may add layers before it serves them.
    pub fn router(&self) -> Router {
        add_headers(super::router(self.api.clone()), &self.browser_origins, self.api.tokens.clone())
    }

    /// The metrics and the whole status. It asks for no token, so keep its listener from strangers.
    pub fn monitoring_router(&self) -> Router {
        super::monitoring_router(self.api.clone())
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
            let connection =
                Connection { api, router, holder, client_port: address.port(), proxies };
            let tls = self.tls.as_ref().map(Watch::get);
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
