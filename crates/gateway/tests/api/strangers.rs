//! Clients that take what they can of a node, and give nothing back.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::{Extension, Json, Router, routing::get};
use futures::{
    FutureExt,
    future::{select_all, try_join_all},
};
use parking_lot::Mutex;
use reqwest::{Client, Response};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    sync::{Notify, oneshot::Sender},
};
use tollway_gateway::{
    Holder,
    http::{ForwardingHeader, Proxies, Resources, Server},
    limits::{LOOKED_UP_TRANSFERS_MAX, OLD_CONNECTION, RECEIVE_TIMEOUT, STREAMS_MAX},
};
use tollway_protocol::{encode, limits::SUBMISSION_TRANSFERS_MAX, stream::Submission};

use crate::served::{AMPLE, Served, eventually, listen, serve, unsigned};

const LONG_BYTES: usize = 32 << 20;
const SCARCE: Resources = Resources { open_files: 100, memory_bytes: 0 };

/// The two methods, as HTTP/2 encodes them.
const GET: &[u8] = b"\x82";
const HEAD: &[u8] = b"\x02\x04HEAD";

fn stranger(number: u8) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 1, number)
}

fn http2_client(from: Ipv4Addr) -> Client {
    let builder = Client::builder().no_proxy().http2_prior_knowledge();
    builder.local_address(Some(from.into())).build().unwrap()
}

async fn connect(from: Ipv4Addr, to: SocketAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    socket.bind((from, 0).into()).unwrap();
    socket.connect(to).await.unwrap()
}

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Opens an HTTP/2 connection with a window of 0, so that no answer's body can ever be sent.
fn requests(method: &[u8], path: &str, count: u32) -> Vec<u8> {
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]));
    let head = [method, b"\x86\x04", &[path.len() as u8], path.as_bytes()].concat();
    bytes.extend((0..count).flat_map(|number| frame(1, 5, 2 * number + 1, &head)));
    bytes
}

async fn until_closed(socket: &mut TcpStream) {
    while socket.read(&mut [0; 4096]).await.is_ok_and(|length| length > 0) {}
}

fn metric(served: &Served, series: &str) -> usize {
    let metrics = served.gateway.node.host.metrics_text();
    let value = metrics.lines().find_map(|line| line.strip_prefix(series));
    value.map_or(0, |value| value.trim().parse().unwrap())
}

fn overloaded(served: &Served, limit: &str) -> usize {
    metric(served, &format!(r#"tollway_gateway_overloaded_total{{limit="{limit}"}}"#))
}

#[test]
fn a_connection_that_leaves_too_many_requests_open_is_closed_whatever_their_path() {
    serve(async |served| {
        let address = listen(Server::new(served.gateway.clone(), SCARCE));
        let mut socket = connect(stranger(1), address).await;
        let (mut reader, mut writer) = socket.split();
        let (flood, mut sink) = (requests(GET, "/nowhere", STREAMS_MAX), tokio::io::sink());
        let _ = tokio::join!(writer.write_all(&flood), tokio::io::copy(&mut reader, &mut sink));
        eventually(async || (overloaded(&served, "open_requests") > 0).then_some(())).await;
    });
}

#[test]
fn a_listed_page_can_read_the_refusal_of_one_request_too_many() {
    serve(async |served| {
        const PAGE: &str = "https://wallet.example";
        let server = Server::new(served.gateway.clone(), SCARCE);
        let server = server.with_browser_origins(vec![PAGE.into()]);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/held", listener.local_addr().unwrap());
        let router = Router::new().route("/held", get(std::future::pending::<()>));
        // A proxy's connection outlasts its clients' refusals.
        let header = ForwardingHeader::XForwardedFor;
        let proxies = Proxies { addresses: vec![stranger(1).into()], header };
        tokio::spawn(server.with_proxies(Some(proxies)).serve(router, listener));
        let client = http2_client(stranger(1));
        let ask = |_| client.get(&url).header("origin", PAGE).header(header.name(), "10.0.0.1");
        let asking = (0..STREAMS_MAX).map(ask).map(|request| request.send().boxed());
        // Dropping the others all at once would end the connection.
        let (refusal, _, _others) = select_all(asking).await;
        let refusal = refusal.unwrap();
        assert_eq!(refusal.headers()["access-control-allow-origin"], PAGE);
        assert!(refusal.text().await.unwrap().contains("overloaded"));
    });
}

#[test]
fn a_connection_that_sends_trailers_for_many_open_requests_is_closed() {
    serve(async |served| {
        let address = listen(Server::new(served.gateway.clone(), SCARCE));
        let mut bytes = requests(GET, "", 0);
        for (flags, block) in [(4, &b"\x82\x86\x04\x02/x"[..]), (5, b"\x00\x01a\x00")] {
            bytes.extend((0..1000).flat_map(|number| frame(1, flags, 2 * number + 1, block)));
        }
        let mut socket = connect(stranger(1), address).await;
        let ((mut reader, mut writer), mut sink) = (socket.split(), tokio::io::sink());
        let _ = tokio::join!(writer.write_all(&bytes), tokio::io::copy(&mut reader, &mut sink));
        eventually(async || (overloaded(&served, "open_requests") > 0).then_some(())).await;
    });
}

#[test]
fn connections_whose_header_tables_keep_many_buffers_are_closed() {
    serve(async |served| {
        let address = listen(Server::new(served.gateway.clone(), SCARCE));
        // A path that joins the table, and then a header of 15,000 bytes that does not.
        let head = [HEAD, b"\x86\x44\x02/x\x00\x01a\x7f\x99\x74", &[b'x'; 15_000]].concat();
        let mut bytes = requests(GET, "", 0);
        bytes.extend((0..100).flat_map(|number| frame(1, 5, 2 * number + 1, &head)));
        for _ in 0..15 {
            let mut socket = connect(stranger(1), address).await;
            let _ = socket.write_all(&bytes).await;
            tokio::spawn(async move { until_closed(&mut socket).await });
        }
        eventually(async || (overloaded(&served, "open_requests") > 0).then_some(())).await;
    });
}

/// An answer with no body is handed over at once, and then nothing can be charged for it.
#[test]
fn a_client_that_does_not_read_its_socket_is_not_read_either() {
    serve(async |served| {
        let (address, answered) = listen_and_count(&served);
        let (_unread, mut writer) = connect(stranger(1), address).await.into_split();
        tokio::spawn(async move {
            let _ = writer.write_all(&requests(HEAD, "/counted", STREAMS_MAX)).await;
            std::future::pending::<()>().await;
        });
        // Each of another client's requests gives this connection a turn, if it wants one.
        let (other, mut seen) = (http2_client(stranger(2)), 0);
        while seen == 0 || seen < answered.load(Ordering::Relaxed) {
            seen = answered.load(Ordering::Relaxed);
            for _ in 0..100 {
                other.get(format!("http://{address}/v1/status")).send().await.unwrap();
            }
        }
        assert!(seen < STREAMS_MAX as usize / 2, "{seen} answers are held");
    });
}

/// Adds the path `/counted`, whose head is long and which keeps a core busy for a moment, and `/long`.
fn listen_and_count(served: &Served) -> (SocketAddr, Arc<AtomicUsize>) {
    let (server, count) =
        (Server::new(served.gateway.clone(), AMPLE), Arc::new(AtomicUsize::new(0)));
    let counter = count.clone();
    let counted = async move || {
        std::thread::sleep(Duration::from_micros(100));
        [("etag", format!("{:0>200}", counter.fetch_add(1, Ordering::Relaxed)))]
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, router) = (listener.local_addr().unwrap(), server.router());
    let router = router.route("/long", get(async || vec![0_u8; LONG_BYTES]));
    tokio::spawn(server.serve(router.route("/counted", get(counted)), listener));
    (address, count)
}

#[test]
fn a_request_does_not_wait_for_another_addresses_backlog() {
    const CONNECTIONS: usize = 100;
    const EACH: usize = 1000;
    serve(async |served| {
        let (address, answered) = listen_and_count(&served);
        let mut sockets = Vec::new();
        for _ in 0..CONNECTIONS {
            let mut socket = connect(stranger(1), address).await;
            socket.write_all(&requests(GET, "/counted", EACH as u32)).await.unwrap();
            sockets.push(socket);
        }
        for mut socket in sockets {
            tokio::spawn(async move { until_closed(&mut socket).await });
        }
        let status = http2_client(stranger(2)).get(format!("http://{address}/v1/status"));
        assert!(status.send().await.unwrap().status().is_success());
        assert!(answered.load(Ordering::Relaxed) < CONNECTIONS * EACH / 2);
    });
}

/// Serves until the sender is dropped. With one thread, the order in which tasks run does not depend
/// on the machine.
fn serve_on_one_thread(server: Server, router: Router, listener: TcpListener) -> Sender<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (stop, stopped) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        runtime.spawn(server.serve(router, listener));
        runtime.block_on(stopped)
    });
    stop
}

/// Each request here is longer than a turn, so requests count turns.
#[test]
fn a_connection_that_pays_does_not_wait_for_a_round_of_all_strangers() {
    const STRANGERS: u8 = 200;
    const REQUESTS: usize = 8;
    serve(async |served| {
        let order = Arc::new(Mutex::new(Vec::new()));
        let work = |is_payers| {
            let order = order.clone();
            get(async move || {
                std::thread::sleep(Duration::from_millis(5));
                order.lock().push(is_payers);
            })
        };
        let server = Server::new(served.gateway.clone(), AMPLE);
        let router = server.router().route("/payer", work(true)).route("/stranger", work(false));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, client) = (listener.local_addr().unwrap(), http2_client(stranger(0)));
        let _stop = serve_on_one_thread(server, router, listener);
        let served = Served { address, client, ..served };
        let fares: Vec<_> = (0..1000).map(|_| served.sign(unsigned(1, 2, 5))).collect();
        for some in fares.chunks(250) {
            served.submit(some).await;
        }

        for number in 1..=STRANGERS {
            let mut socket = connect(stranger(number), address).await;
            socket.write_all(&requests(HEAD, "/stranger", 100)).await.unwrap();
            tokio::spawn(async move { until_closed(&mut socket).await });
        }
        eventually(async || (order.lock().len() > 2 * usize::from(STRANGERS)).then_some(())).await;
        try_join_all((0..REQUESTS).map(|_| served.get("/payer").send())).await.unwrap();
        let order = order.lock();
        let mut between: Vec<_> = order.split(|&is_payers| is_payers).map(<[_]>::len).collect();
        between.sort_unstable();
        let usual = between[REQUESTS / 2];
        assert!(usual < usize::from(STRANGERS) / 4, "it waits for {usual} strangers");
    });
}

#[test]
fn a_request_in_progress_does_not_give_way_to_addresses_with_more_connections() {
    serve(async |served| {
        let server = Server::new(served.gateway.clone(), Resources { open_files: 160, ..AMPLE });
        let (began, may_end) = (Arc::new(Notify::new()), Arc::new(Notify::new()));
        let signals = (began.clone(), may_end.clone());
        let slow = get(async move || {
            signals.0.notify_one();
            signals.1.notified().await;
        });
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, router) = (listener.local_addr().unwrap(), server.router());
        tokio::spawn(server.serve(router.route("/slow", slow), listener));
        let mut honest = connect(stranger(0), address).await;
        honest.write_all(b"GET /slow HTTP/1.1\r\n\r\n").await.unwrap();
        began.notified().await;
        tokio::time::sleep(OLD_CONNECTION).await;

        // There is room for 64, and three at one address are few.
        let mut others = Vec::new();
        for number in (1..=30).cycle().take(90) {
            let mut socket = connect(stranger(number), address).await;
            let _ = socket.write_all(b"GET /nowhere HTTP/1.1\r\n\r\n").await;
            let _ = socket.read(&mut [0]).await;
            others.push(socket);
        }
        eventually(async || (overloaded(&served, "connections") > 0).then_some(())).await;
        may_end.notify_one();
        assert!(honest.read(&mut [0]).await.is_ok_and(|length| length > 0), "it was closed");
    });
}

#[test]
fn idle_connections_get_part_of_the_open_files_and_give_way_to_a_newcomer() {
    serve(async |served| {
        let address = listen(Server::new(served.gateway.clone(), SCARCE));
        let mut sockets = Vec::new();
        for number in 0..SCARCE.open_files as u8 {
            let mut socket = connect(stranger(number), address).await;
            // A connection that has made a request may stay for minutes.
            let _ = socket.write_all(b"GET /nowhere HTTP/1.1\r\n\r\n").await;
            sockets.push(socket);
        }
        let mut open: Vec<_> = sockets.iter_mut().map(|it| until_closed(it).boxed()).collect();
        while open.len() > SCARCE.connections() {
            open = select_all(open).await.2;
        }
        eventually(async || served.client.get(format!("http://{address}/")).send().await.ok())
            .await;
    });
}

#[test]
fn a_neighbour_whose_connections_are_all_new_keeps_nobody_out() {
    serve(async |served| {
        let address = listen(Server::new(served.gateway.clone(), SCARCE));
        let mut sockets = Vec::new();
        for _ in 0..SCARCE.connections() / 2 {
            sockets.push(connect(stranger(1), address).await);
        }
        let status = http2_client(stranger(1)).get(format!("http://{address}/v1/status"));
        assert!(status.send().await.unwrap().status().is_success());
    });
}

#[test]
fn a_connection_that_has_paid_outlasts_any_number_that_have_not() {
    payer_outlasts_others(None, http2_client(stranger(1)));
}

#[test]
fn a_listed_proxys_connection_outlasts_others_once_one_of_its_clients_has_paid() {
    let header = ForwardingHeader::XForwardedFor;
    let names = [(header.name().parse().unwrap(), "10.0.0.1".parse().unwrap())];
    let builder = Client::builder().no_proxy().http2_prior_knowledge();
    let builder = builder.local_address(Some(stranger(1).into()));
    let proxy = builder.default_headers(names.into_iter().collect()).build().unwrap();
    payer_outlasts_others(Some(Proxies { addresses: vec![stranger(1).into()], header }), proxy);
}

fn payer_outlasts_others(proxies: Option<Proxies>, client: Client) {
    serve(async |served| {
        let address = listen(Server::new(served.gateway.clone(), SCARCE).with_proxies(proxies));
        let served = Served { address, client, ..served };
        served.pay(served.sign(unsigned(1, 2, 5))).await;
        let never_sent = [served.sign(unsigned(3, 4, 5))];
        let request = served.post_binary("/v1/certificates?wait_ms=120000", &never_sent);
        let waiting = served.with_retries(request).await;

        // Its neighbours come first, and then other addresses.
        let mut sockets = Vec::new();
        for number in [1; 60].into_iter().chain(2..100) {
            let mut socket = connect(stranger(number), address).await;
            let _ = socket.write_all(b"GET /nowhere HTTP/1.1\r\n\r\n").await;
            let _ = socket.read(&mut [0]).await;
            sockets.push(socket);
        }
        served.pay(never_sent[0]).await;
        assert!(waiting.bytes().await.is_ok());
    });
}

/// All of them wait in the kernel before the node accepts the first.
#[test]
fn connections_that_come_faster_than_they_are_served_do_not_displace_one_that_is_unread() {
    serve(async |served| {
        let server = Server::new(served.gateway.clone(), SCARCE);
        let listener = TcpSocket::new_v4().unwrap();
        listener.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let listener = listener.listen(256).unwrap().into_std().unwrap();
        let mut sockets = Vec::new();
        for number in 0..200 {
            let mut socket = connect(stranger(number), listener.local_addr().unwrap()).await;
            socket.write_all(b"GET /nowhere HTTP/1.1\r\n\r\n").await.unwrap();
            sockets.push(socket);
        }
        let router = server.router();
        let _stop = serve_on_one_thread(server, router, listener);
        assert!(sockets[0].read(&mut [0]).await.is_ok_and(|length| length > 0));
    });
}

/// Look-ups of so many rows that wait, until `client` is refused. `address` is its `X-Forwarded-For`.
async fn take(served: &Served, client: &Client, address: &str, rows: usize) -> Vec<Response> {
    let (never_sent, mut waiting) = (vec![served.sign(unsigned(1, 2, 5)); rows], Vec::new());
    loop {
        let request = served.post_binary("/v1/certificates?wait_ms=120000", &never_sent);
        let request = request.header("x-forwarded-for", address).build().unwrap();
        let mut response = client.execute(request).await.unwrap();
        match response.status().as_u16() {
            200 => assert!(response.chunk().await.unwrap().is_some()),
            429 => return waiting,
            _ => continue,
        }
        waiting.push(response);
    }
}

/// The short requests take whatever the long ones leave.
async fn take_all(served: &Served, client: &Client) -> Vec<Response> {
    let mut waiting = Vec::new();
    for halvings in 0..=SUBMISSION_TRANSFERS_MAX.ilog2() {
        waiting.extend(take(served, client, "", SUBMISSION_TRANSFERS_MAX >> halvings).await);
    }
    waiting
}

/// Whether a look-up of two rows is taken.
async fn may_look_up(served: &Served, client: &Client, address: &str) -> bool {
    let rows = [served.sign(unsigned(3, 4, 5)); 2];
    let answer = async || {
        let request = served.post_binary("/v1/certificates?wait_ms=0", &rows);
        let request = request.header("x-forwarded-for", address).build().unwrap();
        Some(client.execute(request).await.unwrap().status()).filter(|&status| status != 503)
    };
    eventually(answer).await.is_success()
}

#[test]
fn many_addresses_that_wait_for_all_they_can_keep_nobody_out() {
    serve(async |served| {
        let mut waiting = Vec::new();
        for number in 0..=LOOKED_UP_TRANSFERS_MAX.ilog2() as u8 {
            waiting.push(take_all(&served, &http2_client(stranger(number))).await);
        }
        assert!(may_look_up(&served, &served.client, "").await);
    });
}

#[test]
fn a_neighbour_that_waits_for_all_it_can_gives_way() {
    serve(async |served| {
        let mut waiting = take_all(&served, &http2_client(stranger(1))).await;
        assert!(may_look_up(&served, &http2_client(stranger(1)), "").await);
        assert!(waiting.pop().unwrap().bytes().await.is_err());
    });
}

#[test]
fn clients_have_shares_of_their_own_only_behind_a_listed_proxy() {
    serve(async |served| {
        let header = ForwardingHeader::XForwardedFor;
        let proxies = Proxies { addresses: vec![stranger(1).into()], header };
        for (number, is_listed) in [(1, true), (2, false)] {
            let server = Server::new(served.gateway.clone(), AMPLE);
            let address = listen(server.with_proxies(Some(proxies.clone())));
            let (served, proxy) =
                (Served { address, ..served.clone() }, http2_client(stranger(number)));
            let _waiting = take(&served, &proxy, "10.0.0.1", SUBMISSION_TRANSFERS_MAX).await;
            assert_eq!(may_look_up(&served, &proxy, "10.0.0.2").await, is_listed);
            if is_listed {
                // The requests that give way to this one are closed, and the proxy's connection is not.
                let _waiting = take(&served, &proxy, "10.0.0.2", SUBMISSION_TRANSFERS_MAX).await;
                let _waiting = take(&served, &proxy, "10.0.0.3", SUBMISSION_TRANSFERS_MAX).await;
                assert!(may_look_up(&served, &proxy, "10.0.0.4").await);
            }
        }
    });
}

#[test]
fn clients_that_an_unlisted_proxy_names_take_turns_as_connections_of_its_address() {
    serve(async |served| {
        let server = Server::new(served.gateway.clone(), AMPLE);
        let who = async |Extension(Holder { caller, .. })| {
            Json((caller.source().key(), caller.connection()))
        };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, router) = (listener.local_addr().unwrap(), server.router());
        tokio::spawn(server.serve(router.route("/who", get(who)), listener));
        let served = Served { address, client: http2_client(stranger(1)), ..served };
        let caller = async |name, value| -> (u64, u16) {
            served.get("/who").header(name, value).send().await.unwrap().json().await.unwrap()
        };
        let (source, _) = caller("accept", "*/*").await;
        let till = caller("x-forwarded-for", "10.0.0.1").await;
        assert_eq!(till.0, source);
        assert_eq!(caller("x-forwarded-for", "6.6.6.6, 10.0.0.1").await, till);
        assert_ne!(caller("x-forwarded-for", "10.0.0.2").await, till);
        let [one, other] = ["for=10.0.0.1", "for=10.0.0.2"].map(|it| caller("forwarded", it));
        assert_ne!(one.await, other.await);
    });
}

#[test]
fn answers_that_a_proxys_client_leaves_unread_are_dropped_when_it_gives_way() {
    serve(async |served| {
        let header = ForwardingHeader::XForwardedFor;
        let proxies = Proxies { addresses: vec![stranger(1).into()], header };
        let address =
            listen(Server::new(served.gateway.clone(), SCARCE).with_proxies(Some(proxies)));
        let builder = Client::builder().no_proxy().http2_prior_knowledge();
        let builder = builder.local_address(Some(stranger(1).into()));
        let proxy = builder.http2_initial_stream_window_size(512).build().unwrap();
        let url = format!("http://{address}/v1/openapi.json");
        // Each client would hold half of the bound, and so has an earlier one give way.
        let mut unread = Vec::new();
        for client in 1..=6 {
            loop {
                let request = proxy.get(&url).header("x-forwarded-for", format!("10.0.0.{client}"));
                let response = request.send().await.unwrap();
                if !response.status().is_success() {
                    break;
                }
                unread.push(response);
            }
        }
        assert!(served.client.get(&url).send().await.unwrap().status().is_success());
        assert!(unread.pop().unwrap().bytes().await.is_ok());
    });
}

#[test]
fn a_request_is_read_while_a_long_answer_leaves_slowly_on_its_connection() {
    serve(async |served| {
        let (address, answered) = listen_and_count(&served);
        let mut socket = connect(stranger(1), address).await;
        let mut bytes = requests(GET, "/long", 1);
        bytes.extend(frame(4, 0, 0, &[0, 4, 0x40, 0, 0, 0]));
        bytes.extend(frame(8, 0, 0, &[0x40, 0, 0, 0]));
        socket.write_all(&bytes).await.unwrap();
        socket.read_exact(&mut vec![0; 1 << 20]).await.unwrap();
        socket.write_all(&frame(1, 5, 3, b"\x82\x86\x04\x08/counted")).await.unwrap();
        let mut read = 0;
        while answered.load(Ordering::Relaxed) == 0 {
            read += socket.read(&mut [0; 4096]).await.unwrap();
            assert!(read < LONG_BYTES / 2, "the request waits for the long answer");
        }
    });
}

/// A connection on which a long answer has backed up, and which has then sent the head of a look-up.
async fn behind_long_answer(served: &Served) -> TcpStream {
    let mut socket = connect(stranger(1), listen_and_count(served).0).await;
    let mut bytes = requests(GET, "/long", 1);
    bytes.extend(frame(4, 0, 0, &[0, 4, 0x40, 0, 0, 0]));
    bytes.extend(frame(8, 0, 0, &[0x40, 0, 0, 0]));
    socket.write_all(&bytes).await.unwrap();
    read_answers(&mut socket, 1 << 20).await;
    let head = b"\x83\x86\x04\x1a/v1/certificates?wait_ms=0\x0f\x10\x18application/octet-stream";
    // The node's own window counts only once its settings are acknowledged.
    socket.write_all(&[frame(4, 1, 0, &[]), frame(1, 4, 3, head)].concat()).await.unwrap();
    socket
}

/// Sends the body of that look-up.
fn body_frames(body: &[u8]) -> Vec<u8> {
    let frames = body.chunks(1 << 14).flat_map(|part| frame(0, 0, 3, part));
    frames.chain(frame(0, 1, 3, &[])).collect()
}

/// Reads about so many bytes, or until the look-up is answered, and then gives that answer's head.
async fn read_answers(socket: &mut (impl AsyncRead + Unpin), bytes: usize) -> Option<Vec<u8>> {
    let mut read = 0;
    while read < bytes {
        let mut head = [0; 9];
        socket.read_exact(&mut head).await.unwrap();
        let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        read += socket.read_exact(&mut payload).await.unwrap();
        if (head[3], head[8]) == (1, 3) {
            return Some(payload);
        }
    }
    None
}

/// How HTTP/2 encodes the status 400.
const BAD_REQUEST: u8 = 0x8c;

#[test]
fn a_body_is_not_read_at_the_pace_of_a_long_answer_on_its_connection() {
    serve(async |served| {
        let (mut reader, mut writer) = behind_long_answer(&served).await.into_split();
        // Junk is answered as soon as all of it is there.
        let frames = body_frames(&vec![0; 900_000]);
        let (mut unsent, mut read) = (&frames[..], 0);
        while read_answers(&mut reader, 1 << 16).await.is_none() {
            read += 1 << 16;
            assert!(read < LONG_BYTES / 2, "the body waits for the long answer");
            while !unsent.is_empty()
                && let Some(written) = writer.write(unsent).now_or_never()
            {
                unsent = &unsent[written.unwrap()..];
            }
            // The answer stays backed up only if it is read slowly.
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn a_body_is_not_called_slow_for_time_in_which_the_node_was_not_reading() {
    serve(async |served| {
        let mut socket = behind_long_answer(&served).await;
        // Frames of no known kind use up whatever the node would read meanwhile.
        let mut bytes = frame(0x77, 0, 0, &[0; 1 << 14]).repeat(4);
        let transfers = vec![served.sign(unsigned(1, 2, 5))];
        bytes.extend(body_frames(&encode(&Submission { network: served.spec.id(), transfers })));
        let ((mut reader, mut writer), pause) = (socket.split(), RECEIVE_TIMEOUT * 11 / 10);
        let read_late = async {
            read_answers(&mut reader, 1 << 18).await;
            tokio::time::sleep(pause).await;
            read_answers(&mut reader, usize::MAX).await
        };
        let (_, head) = tokio::join!(writer.write_all(&bytes), read_late);
        assert_ne!(head.unwrap()[0], BAD_REQUEST);
    });
}

#[test]
fn submissions_that_the_servers_bounds_refuse_count_as_overloaded() {
    serve(async |served| {
        let address = listen(Server::new(served.gateway.clone(), SCARCE));
        // Its client reads nothing, so each request stays open however its rows end.
        let builder = Client::builder().no_proxy().http2_prior_knowledge();
        let client = builder.http2_initial_stream_window_size(0).build().unwrap();
        let served = Served { address, client, ..served };
        let invalid = vec![served.sign(unsigned(1, 1, 5)); SUBMISSION_TRANSFERS_MAX];
        let mut unread = Vec::new();
        while overloaded(&served, "submitted_transfers") == 0 {
            unread.push(served.post_binary("/v1/transfers", &invalid).send().await.unwrap());
        }
        let refused = metric(&served, r#"tollway_gateway_refused_total{code="overloaded"}"#);
        assert!(refused >= SUBMISSION_TRANSFERS_MAX, "{refused} are counted");
    });
}
