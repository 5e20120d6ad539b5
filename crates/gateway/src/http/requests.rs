//! A connection's open requests. Each counts from its head until the last byte of its answer has
//! left, whatever its path and whatever the answer.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
    extract::Request,
    http::{
        HeaderName, HeaderValue, Version,
        header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, HOST, ORIGIN},
    },
    response::{IntoResponse, Response},
};
use hyper::body::{Frame, Incoming, SizeHint};
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::Instant};
use tollway_core::{Caller, Limit};
use tollway_host::turns::CALLER;
use tollway_protocol::{access::SHOWN_TRANSFER_HEADER, stream::NONCE_HEADER};
use tower_service::Service;

use super::{Api, allowance::Allowance, proxies::unlisted_client, quota::charged};
use crate::{
    Holder,
    limits::{OPEN_REQUEST_BYTES, UNCHARGED_REFUSALS_MAX},
    quota::{Permit, Quota},
};

pub struct Requests {
    api: Api,
    router: Router,
    holder: Holder,
    open: Arc<Mutex<Open>>,
}

/// The connection that a request came on, which is not its [`Holder`] if it is a proxy's.
#[derive(Clone, Default)]
pub struct Carrier(pub Holder);

struct Open {
    /// By the requests' numbers.
    began: BTreeMap<u64, Instant>,
    last: Option<(u64, Instant)>,
    bytes: usize,
    /// The most that `bytes` has been. The tables that HTTP/2 keeps for a connection never shrink.
    permit: Permit,
    uncharged_refusals: usize,
    /// Is told whenever `holder` comes to have open requests, or none.
    connections: Quota,
    holder: Holder,
}

/// One request's place among them.
struct Entry {
    open: Arc<Mutex<Open>>,
    number: u64,
    charge: Charge,
}

enum Charge {
    /// So many of the connection's bytes.
    Connection(usize),
    /// To a client behind a proxy. `None` if it was refused, since a proxy reads its refusals.
    Client(Option<Permit>),
    Refused,
}

impl Requests {
    pub fn new(api: Api, router: Router, holder: &Holder) -> Self {
        let permit = api.quotas.open_requests.nothing(holder);
        let open = Open {
            began: BTreeMap::new(),
            last: None,
            bytes: 0,
            permit,
            uncharged_refusals: 0,
            connections: api.quotas.connections.clone(),
            holder: holder.clone(),
        };
        Self { api, router, holder: holder.clone(), open: Arc::new(Mutex::new(open)) }
    }

    pub fn last_began(&self) -> Option<Instant> {
        self.open.lock().last.map(|(_, began)| began)
    }

    pub fn oldest_began(&self) -> Option<Instant> {
        self.open.lock().began.values().next().copied()
    }

    /// `client` is who sent it, if that was through a listed proxy.
    pub fn answer(
        &self,
        request: Request<Incoming>,
        client: Option<Holder>,
    ) -> impl Future<Output = Response<Answer>> + Send + use<> {
        let caller = unlisted_client(request.headers(), self.holder.caller);
        let own = Holder { caller, ..self.holder.clone() };
        let (mut request, size) = trim(request);
        let entry = Arc::new(self.enter(size, client.as_ref()));
        let is_closed_alone = client.is_some() && request.version() == Version::HTTP_2;
        let mut holder = client.unwrap_or(own);
        let (api, mut router) = (self.api.clone(), self.router.clone());
        request.extensions_mut().insert(Carrier(self.holder.clone()));
        async move {
            // A token may take a signature's check, so this waits for the request's time on the cores.
            let name = api.tokens.source(&api.gateway.node, request.headers());
            request.extensions().get::<Allowance>().inspect(|allowance| allowance.set_name(name));
            let caller = name.map_or(holder.caller, |name| holder.caller.with_name(name));
            holder.caller = caller;
            request.extensions_mut().insert(holder);
            let Ok(response) = match entry.charge {
                Charge::Refused | Charge::Client(None) => match api.page_refusals {
                    Some(mut refusals) => refusals.call(request).await,
                    None => {
                        Ok(api.gateway.rejections.overloaded(Limit::OpenRequests).into_response())
                    }
                },
                _ => CALLER.scope(caller, async { router.call(request).await }).await,
            };
            response.map(|body| {
                let unsent = (is_closed_alone && !body.is_end_stream()).then(Unsent::new);
                Answer { body, caller, entry, unsent }
            })
        }
    }

    fn enter(&self, size: usize, client: Option<&Holder>) -> Entry {
        let open = &mut *self.open.lock();
        let (number, now) = (open.last.map_or(0, |(number, _)| number + 1), Instant::now());
        open.last = Some((number, now));
        if open.began.is_empty() {
            open.connections.set_idle(&open.holder, false);
        }
        open.began.insert(number, now);
        let lacking = (open.bytes + size).saturating_sub(open.permit.size());
        let charge = if let Some(client) = client {
            Charge::Client(self.api.quotas.open_requests.take(client, size).ok())
        } else if open.permit.grow(lacking).is_ok() {
            open.bytes += size;
            Charge::Connection(size)
        } else {
            open.uncharged_refusals += 1;
            if open.uncharged_refusals > UNCHARGED_REFUSALS_MAX
                && let Some(closer) = &self.holder.closer
            {
                closer.close(Limit::OpenRequests);
            }
            Charge::Refused
        };
        Entry { open: self.open.clone(), number, charge }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let mut open = self.open.lock();
        open.began.remove(&self.number);
        if open.began.is_empty() {
            open.connections.set_idle(&open.holder, true);
        }
        match self.charge {
            Charge::Connection(size) => open.bytes -= size,
            Charge::Client(_) => {}
            Charge::Refused => open.uncharged_refusals -= 1,
        }
    }
}

/// The request with only the headers that are read, and what it is charged.
///
/// A header can take one byte on the wire and seventy here. What is kept is copied, because it may
/// be a slice of a far larger buffer.
fn trim(request: Request<Incoming>) -> (Request<Incoming>, usize) {
    let (head, body) = request.into_parts();
    let mut request = Request::new(body);
    let path = head.uri.path_and_query().map_or("", |path| path.as_str());
    let mut size = OPEN_REQUEST_BYTES + head.method.as_str().len() + path.len();
    *request.uri_mut() = path.parse().unwrap_or_default();
    (*request.method_mut(), *request.version_mut()) = (head.method, head.version);
    *request.extensions_mut() = head.extensions;
    let shown_transfer = HeaderName::from_static(SHOWN_TRANSFER_HEADER);
    for name in [
        ACCEPT,
        AUTHORIZATION,
        CONTENT_TYPE,
        HOST,
        ORIGIN,
        super::intermediaries::FETCH_SITE,
        shown_transfer,
        HeaderName::from_static(NONCE_HEADER),
    ] {
        if let Some(value) = head.headers.get(&name)
            && let Ok(value) = HeaderValue::from_bytes(value.as_bytes())
        {
            size += value.len();
            request.headers_mut().insert(name, value);
        }
    }
    (request, size)
}

/// A body of which every piece keeps its request open.
pub struct Answer {
    body: Body,
    caller: Caller,
    entry: Arc<Entry>,
    /// If the request can be closed without its connection, the body ends only once every piece has
    /// left. HTTP/2 drops what it holds of a stream only while that is unfinished.
    unsent: Option<Unsent>,
}

/// Each piece has a sender, so the channel closes when the last is dropped.
struct Unsent {
    /// `None` once there are no more pieces to make.
    sender: Option<mpsc::Sender<()>>,
    receiver: mpsc::Receiver<()>,
}

impl Unsent {
    fn new() -> Self {
        let (sender, receiver) = mpsc::channel(1);
        Self { sender: Some(sender), receiver }
    }
}

impl HttpBody for Answer {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, caller, entry, unsent } = self.get_mut();
        if unsent.as_ref().is_none_or(|unsent| unsent.sender.is_some())
            && let Some(frame) =
                ready!(CALLER.sync_scope(*caller, || Pin::new(body).poll_frame(context)))
        {
            let held = (entry.clone(), unsent.as_ref().map(|unsent| unsent.sender.clone()));
            return Poll::Ready(Some(frame.map(|frame| frame.map_data(|it| charged(it, held)))));
        }
        let Some(Unsent { sender, receiver }) = unsent else { return Poll::Ready(None) };
        *sender = None;
        receiver.poll_recv(context).map(|_| None)
    }

    fn is_end_stream(&self) -> bool {
        self.unsent.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
