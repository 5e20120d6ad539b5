//! Getting a request to a node, directly or through whatever proxy stands before it.
//!
//! A node takes all of a client's requests on one connection of HTTP/2. A proxy may speak only HTTP/1.1,
//! or take only 100 requests on a connection and leave the rest to wait inside the client.

use std::{
    error::Error as _,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use hyper_util::client::legacy::connect::HttpInfo;
use reqwest::{Client, Method, RequestBuilder, Response, Url, Version};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollway_protocol::{
    PerProcess,
    stream::{CLIENT_PORT_HEADER, NODE_HEADER},
};

use crate::{Error, limits, per_runtime::PerRuntime, resolver::Resolver};

/// The pools of connections that a client's nodes share. With HTTP/2 a pool has one to each node.
pub(crate) struct Pools {
    needs_tls: bool,
    pub resolver: Resolver,
    /// By [`Protocol`].
    shared: [[PerRuntime<Client>; limits::PROXY_CONNECTIONS_MAX]; 2],
    /// These keep no connection.
    single_use: [PerRuntime<Client>; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    /// Whichever TLS agrees on, and without TLS HTTP/1.1.
    Negotiated,
    Http2,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reuse {
    Shared,
    /// The connection ends with the request.
    SingleUse,
}

/// The pools that have replaced a route's first, and when they did.
type Renewal = (Arc<Pools>, Instant);

/// What is known of the way to one node.
pub(crate) struct Route {
    pools: Arc<Pools>,
    renewed: PerProcess<Mutex<Option<Renewal>>>,
    has_tls: bool,
    negotiates: AtomicBool,
    has_spoken_http2: AtomicBool,
    is_proxied: AtomicBool,
    /// A bit for each node that has answered a read. Those of a large network share bits.
    names: AtomicU64,
    /// Whether the last request got any answer, or why not.
    last_contact: PerProcess<Mutex<Option<Result<(), String>>>>,
    /// For each pool, the places that a proxy is sure to have on its connection.
    places: PerProcess<[Arc<Semaphore>; limits::PROXY_CONNECTIONS_MAX]>,
}

impl Pools {
    pub fn new(needs_tls: bool) -> Result<Arc<Self>, Error> {
        // Certificate roots that cannot be loaded are reported now, and not as a node's failure.
        http_client(needs_tls, Protocol::Negotiated).build()?;
        Ok(Self::empty(needs_tls, Resolver::default()))
    }

    fn empty(needs_tls: bool, resolver: Resolver) -> Arc<Self> {
        let shared = std::array::from_fn(|_| std::array::from_fn(|_| PerRuntime::new()));
        let single_use = std::array::from_fn(|_| PerRuntime::new());
        Arc::new(Self { needs_tls, resolver, shared, single_use })
    }

    fn get(&self, protocol: Protocol, reuse: Reuse, number: usize) -> reqwest::Result<Client> {
        let builder = || http_client(self.needs_tls, protocol).dns_resolver(self.resolver.clone());
        match reuse {
            Reuse::Shared => {
                self.shared[protocol as usize][number].get_or_try(|| builder().build())
            }
            Reuse::SingleUse => self.single_use[protocol as usize]
                .get_or_try(|| builder().pool_max_idle_per_host(0).build()),
        }
    }
}

impl Route {
    pub fn new(pools: Arc<Pools>, url: &Url) -> Arc<Self> {
        let places = || std::array::from_fn(|_| Semaphore::new(limits::PROXY_STREAMS_MIN).into());
        let has_tls = url.scheme() == "https";
        Arc::new(Self {
            pools,
            renewed: PerProcess::default(),
            has_tls,
            negotiates: has_tls.into(),
            has_spoken_http2: false.into(),
            is_proxied: false.into(),
            names: 0.into(),
            last_contact: PerProcess::default(),
            places: PerProcess::new(places),
        })
    }

    pub async fn send(
        &self,
        reuse: Reuse,
        request: impl Fn(&Client) -> RequestBuilder,
    ) -> Result<Response, Error> {
        let sent = self.send_by_any_protocol(reuse, request).await;
        let contact = sent.as_ref().map(drop).map_err(Error::with_causes);
        *self.last_contact.lock().unwrap_or_else(PoisonError::into_inner) = Some(contact);
        sent
    }

    pub fn last_contact(&self) -> Option<Result<(), String>> {
        self.last_contact.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn is_proxied(&self) -> bool {
        self.is_proxied.load(Relaxed)
    }

    /// About how many nodes have answered reads here. Those of 0.4.0 are not counted.
    pub fn nodes_heard(&self) -> usize {
        self.names.load(Relaxed).count_ones() as usize
    }

    /// Later requests go over new connections. Those under way end on the old ones.
    pub fn reconnect(&self) {
        let mut renewed = self.renewed.lock().unwrap_or_else(PoisonError::into_inner);
        if renewed.as_ref().is_none_or(|(_, at)| at.elapsed() >= limits::BALANCER_PAUSE) {
            let pools = Pools::empty(self.pools.needs_tls, self.pools.resolver.clone());
            *renewed = Some((pools, Instant::now()));
        }
    }

    fn pools(&self) -> Arc<Pools> {
        let renewed = self.renewed.lock().unwrap_or_else(PoisonError::into_inner);
        renewed.as_ref().map_or(&self.pools, |(pools, _)| pools).clone()
    }

    /// Without TLS it tries HTTP/2 first. If that has never worked and fails, it turns to HTTP/1.1,
    /// and keeps to that for as long as a proxy answers.
    async fn send_by_any_protocol(
        &self,
        reuse: Reuse,
        request: impl Fn(&Client) -> RequestBuilder,
    ) -> Result<Response, Error> {
        let (number, place) = self.take_place().await;
        let protocol =
            if self.negotiates.load(Relaxed) { Protocol::Negotiated } else { Protocol::Http2 };
        let (http, first) = request(&self.pools().get(protocol, reuse, number)?).build_split();
        let first = first?;
        let is_read = first.method() == Method::GET;
        let mut response = match http.execute(first).await {
            Err(error) if protocol == Protocol::Http2 && self.may_lack_http2(&error) => {
                self.negotiates.store(true, Relaxed);
                // A refusal of the second copy must not hide that the first may have been taken.
                if !is_read && !was_never_read(&error) {
                    return Err(error.into());
                }
                request(&self.pools().get(Protocol::Negotiated, reuse, number)?).send().await?
            }
            sent => sent?,
        };
        let (is_proxied, is_http2) =
            (has_changed_port(&response), response.version() == Version::HTTP_2);
        if is_http2 {
            self.has_spoken_http2.store(true, Relaxed);
        } else if !is_proxied && !self.has_tls {
            // It was a node itself, which had closed the connection for another reason.
            self.negotiates.store(false, Relaxed);
        }
        if is_proxied || (self.has_tls && !is_http2) {
            self.is_proxied.store(true, Relaxed);
        }
        if let Some(name) = number_in(&response, NODE_HEADER) {
            self.names.fetch_or(1 << (u32::from(name) % u64::BITS), Relaxed);
        }
        // It is free again once the answer has been read or dropped.
        response.extensions_mut().insert(Arc::new(place));
        Ok(response)
    }

    fn may_lack_http2(&self, error: &reqwest::Error) -> bool {
        !self.has_spoken_http2.load(Relaxed) && !error.is_connect() && !error.is_timeout()
    }

    /// Straight to a node there is one connection however many requests are open, since it shares its
    /// queue by connection. The places also bound the sockets that HTTP/1.1 takes.
    async fn take_place(&self) -> (usize, Option<OwnedSemaphorePermit>) {
        let try_place = |number: usize| self.places[number].clone().try_acquire_owned().ok();
        if !self.is_proxied.load(Relaxed) {
            return (0, try_place(0));
        }
        let free = (0..self.places.len()).find_map(|number| Some((number, try_place(number)?)));
        if let Some((number, place)) = free {
            return (number, Some(place));
        }
        let number = rand::random_range(0..self.places.len());
        (number, self.places[number].clone().acquire_owned().await.ok())
    }
}

/// Either the connection closed before the request was sent, or its other end speaks no HTTP/2: the text
/// "HTTP/1.1 400" reads as a frame of an impossible size.
fn was_never_read(error: &reqwest::Error) -> bool {
    std::iter::successors(error.source(), |&cause| cause.source()).any(|cause| {
        let is_text =
            |it: &h2::Error| it.is_library() && it.reason() == Some(h2::Reason::FRAME_SIZE_ERROR);
        cause.downcast_ref().is_some_and(is_text)
            || cause.downcast_ref::<hyper::Error>().is_some_and(hyper::Error::is_closed)
    })
}

/// Whether the node saw the request come from another port than it left by.
fn has_changed_port(response: &Response) -> bool {
    let seen = number_in(response, CLIENT_PORT_HEADER);
    let own = response.extensions().get::<HttpInfo>().map(|info| info.local_addr().port());
    seen.is_some() && seen != own
}

fn number_in(response: &Response, header: &str) -> Option<u16> {
    response.headers().get(header)?.to_str().ok()?.parse().ok()
}

fn http_client(needs_tls: bool, protocol: Protocol) -> reqwest::ClientBuilder {
    let builder = Client::builder()
        .http2_initial_stream_window_size(limits::STREAM_WINDOW_BYTES)
        .http2_initial_connection_window_size(limits::CONNECTION_WINDOW_BYTES)
        .http2_keep_alive_interval(limits::KEEP_ALIVE)
        .http2_keep_alive_timeout(limits::KEEP_ALIVE)
        // These pings end a connection that a router has forgotten, or whose peer holds up its closing.
        .http2_keep_alive_while_idle(true)
        .connect_timeout(limits::CONNECT_TIMEOUT)
        .tcp_nodelay(true)
        .no_proxy()
        // A liar could otherwise have another node's word counted as its own.
        .redirect(reqwest::redirect::Policy::none());
    let builder = match protocol {
        Protocol::Negotiated => builder,
        Protocol::Http2 => builder.http2_prior_knowledge(),
    };
    // The system's roots are slow to load, and a bare machine has none.
    if needs_tls { builder } else { builder.tls_certs_only([]) }
}
