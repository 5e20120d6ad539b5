//! One connection, of HTTP/1.1 or HTTP/2.
//!
//! Its handshake, its socket and all of its requests are one task, which runs only in short turns.
//! So a client gets no more of the cores by opening more requests, nor an address by opening more
//! connections. And ending the task frees all that the connection holds.

use std::{convert::Infallible, future::poll_fn, io, pin::pin, sync::Arc, task::Poll};

use axum::{Router, extract::Request};
use futures::{
    FutureExt, StreamExt,
    channel::mpsc::{UnboundedSender, unbounded},
    future::BoxFuture,
};
use hyper::{Version, body::Incoming, rt::Executor, service::service_fn};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto::Builder,
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    task::coop::unconstrained,
    time::timeout,
};
use tollway_protocol::stream::CLIENT_PORT_HEADER;

use super::{
    Api, Proxies, Tls,
    allowance::Allowance,
    frames::Metered,
    quota::Quotas,
    requests::Requests,
    socket::{Socket, Throttle},
};
use crate::{
    Holder,
    limits::{
        CLOSE_GRACE, CONNECTION_IDLE_MAX, CONNECTION_WINDOW_BYTES, HEAD_BYTES_MAX, RECEIVE_TIMEOUT,
        REQUEST_TIMEOUT, STREAM_WINDOW_BYTES, STREAMS_MAX,
    },
    quota::{Closer, Permit},
};

pub struct Connection {
    pub api: Api,
    pub router: Router,
    pub holder: Holder,
    pub client_port: u16,
    /// If it comes from one of them.
    pub proxies: Option<Arc<Proxies>>,
}

/// Takes the requests of HTTP/2, which would otherwise each be a task.
#[derive(Clone)]
struct Streams {
    started: UnboundedSender<(BoxFuture<'static, ()>, Option<Closer>)>,
    /// Of the request that is about to be started, if it can be closed alone.
    closer: Arc<Mutex<Option<Closer>>>,
}

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for Streams {
    fn execute(&self, stream: F) {
        let _ = self.started.unbounded_send((stream.boxed(), self.closer.lock().take()));
    }
}

impl Connection {
    /// Drops `work` as soon as a quota has it give way.
    pub async fn unless_closed(&self, closer: &Closer, work: impl Future) {
        tokio::select! {
            biased;
            limit = closer.closed() => self.api.gateway.rejections.count(limit),
            _ = work => {}
        }
    }

    /// An error is not worth logging: any client could fill the log with them.
    pub async fn serve(
        &self,
        socket: TcpStream,
        tls: Option<Tls>,
        newcomer: Permit,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&socket)
            .set_tcp_notsent_lowat(crate::limits::SOCKET_UNSENT_BYTES_MAX);
        let (allowance, throttle) = (Allowance::default(), Throttle::default());
        let socket = Socket::new(socket, allowance.clone(), throttle.clone());
        let work = async {
            match tls {
                Some(Tls { acceptor, .. }) => {
                    let socket = timeout(RECEIVE_TIMEOUT, acceptor.accept(socket)).await??;
                    self.serve_requests(socket, &allowance, &throttle).await;
                }
                None => self.serve_requests(socket, &allowance, &throttle).await,
            }
            Ok(())
        };
        // The turns limit it, so the runtime need not.
        let mut work = pin!(unconstrained(work));
        let mut until_first_turn = Some(newcomer);
        loop {
            let Quotas { sockets, paid_sockets, .. } = &*self.api.quotas;
            let turns = if allowance.has_paid_time() { paid_sockets } else { sockets };
            let turn = turns.take_for(allowance.caller(self.holder.caller)).await;
            // The runtime serves tasks in order of waking. Only if turns are held in its queue do
            // they run out, and decide the order.
            requeue().await;
            drop(until_first_turn.take());
            let one_turn =
                poll_fn(|context| Poll::Ready(allowance.in_turn(|| work.poll_unpin(context))));
            if let Poll::Ready(result) = one_turn.await {
                return result;
            }
            drop(turn);
            futures::pending!();
        }
    }

    async fn serve_requests(
        &self,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        allowance: &Allowance,
        throttle: &Throttle,
    ) {
        let permit = self.api.quotas.open_requests.nothing(&self.holder);
        let socket = Metered::new(socket, permit, self.holder.closer.clone(), throttle.clone());
        let requests = Requests::new(self.api.clone(), self.router.clone(), &self.holder);
        let (started, to_run) = unbounded();
        let streams = Streams { started, closer: Arc::default() };
        let service = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(throttle.clone());
            request.extensions_mut().insert(allowance.clone());
            let client = self.client_behind_proxy(&request, &streams);
            let port = self.client_port;
            requests.answer(request, client).map(move |mut response| {
                response.headers_mut().insert(CLIENT_PORT_HEADER, port.into());
                Ok::<_, Infallible>(response)
            })
        });
        let builder = protocols(streams.clone());
        let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service));
        let mut running = pin!(to_run.for_each_concurrent(None, async |(mut stream, closer)| {
            let stream = poll_fn(|context| {
                std::task::ready!(allowance.poll_time_left(context));
                stream.poll_unpin(context)
            });
            match closer {
                Some(closer) => self.unless_closed(&closer, timeout(REQUEST_TIMEOUT, stream)).await,
                None => stream.await,
            }
        }));

        let mut is_closing = false;
        loop {
            // Requests go first, so that no more are read until those that are here have had their time.
            let both = poll_fn(|context| {
                let _ = running.poll_unpin(context);
                connection.poll_unpin(context)
            });
            if timeout(RECEIVE_TIMEOUT, both).await.is_ok() {
                return;
            }
            let Some(idle) = requests.last_began().map(|it| it.elapsed()) else { return };
            let oldest = requests.oldest_began();
            // The margin lets a request that can be closed alone go first.
            let is_overdue =
                oldest.is_some_and(|it| it.elapsed() > REQUEST_TIMEOUT + RECEIVE_TIMEOUT);
            let is_done = idle > CONNECTION_IDLE_MAX + CLOSE_GRACE && oldest.is_none();
            if is_overdue || is_done {
                return;
            }
            if idle > CONNECTION_IDLE_MAX && !is_closing {
                connection.as_mut().graceful_shutdown();
                is_closing = true;
            }
        }
    }

    /// If such a client has to give way, the proxy's other clients must not lose their requests.
    fn client_behind_proxy(
        &self,
        request: &Request<Incoming>,
        streams: &Streams,
    ) -> Option<Holder> {
        let caller =
            self.proxies.as_ref()?.client(request.headers(), self.holder.caller.connection())?;
        let closer = match request.version() {
            Version::HTTP_2 => Some(streams.closer.lock().insert(Closer::default()).clone()),
            _ => self.holder.closer.clone(),
        };
        Some(Holder { caller, closer })
    }
}

/// Goes to the back of the runtime's queue. `yield_now` would also wait for a look at all sockets.
pub async fn requeue() {
    poll_fn(|context| {
        context.waker().wake_by_ref();
        Poll::Ready(())
    })
    .await;
    futures::pending!();
}

fn protocols(streams: Streams) -> Builder<Streams> {
    let mut builder = Builder::new(streams);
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
