use std::time::Duration;

use reqwest::{Certificate, Version};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tollway_gateway::{
    Caller, Source,
    http::{Server, Tls},
    limits::{CERTIFIED_AT_ONCE_MAX, LOOKED_UP_TRANSFERS_MAX},
};
use tollway_protocol::{Code, limits::SUBMISSION_TRANSFERS_MAX, stream::Event};

use crate::served::{AMPLE, Served, listen, problem, serve, unsigned};

/// All that the node says to `request` before it closes the connection.
async fn exchange(served: &Served, request: &str) -> String {
    let mut socket = TcpStream::connect(served.address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

#[test]
fn clients_that_stall_or_promise_too_much_are_dropped() {
    serve(async |served| {
        let post = |length: u64| {
            format!("POST /v1/transfers HTTP/1.1\r\ncontent-length: {length}\r\n\r\n{{")
        };
        let (slow, huge) = (post(100), post(1 << 40));
        let (silent, unfinished, slow, huge) = tokio::join!(
            exchange(&served, ""),
            exchange(&served, "GET /v1/sta"),
            exchange(&served, &slow),
            exchange(&served, &huge),
        );
        assert_eq!((silent.as_str(), unfinished.as_str()), ("", ""));
        assert!(slow.starts_with("HTTP/1.1 400") && slow.contains("too slowly"), "{slow}");
        assert!(huge.starts_with("HTTP/1.1 413") && huge.contains("oversized"), "{huge}");
    });
}

#[test]
fn http2_is_spoken_in_the_clear_and_over_tls() {
    serve(async |served| {
        let plain = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
        let response =
            plain.get(format!("http://{}/v1/status", served.address)).send().await.unwrap();
        assert_eq!((response.status().as_u16(), response.version()), (200, Version::HTTP_2));

        let issued = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let (certificate, key) = (folder.path().join("chain.pem"), folder.path().join("key.pem"));
        std::fs::write(&certificate, issued.cert.pem()).unwrap();
        assert!(Tls::load(&certificate, &key).err().unwrap().to_string().contains("key.pem"));
        std::fs::write(&key, issued.signing_key.serialize_pem()).unwrap();

        let tls = Tls::load(&certificate, &key).unwrap();
        let address = listen(
            Server::new(served.gateway.clone(), AMPLE)
                .with_tls(Some(tollway_host::Watch::new(tls))),
        );
        let url = format!("https://{address}/v1/status");
        let root = Certificate::from_der(issued.cert.der()).unwrap();
        let secure = reqwest::Client::builder().no_proxy().tls_certs_only([root]).build().unwrap();
        let response = secure.get(url).send().await.unwrap();
        assert_eq!((response.status().as_u16(), response.version()), (200, Version::HTTP_2));
    });
}

#[test]
fn a_tls_key_that_has_lost_its_line_breaks_is_not_quoted_in_the_error() {
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (certificate, key) = (folder.path().join("chain.pem"), folder.path().join("key.pem"));
    std::fs::write(&certificate, issued.cert.pem()).unwrap();
    let secret = issued.signing_key.serialize_pem();
    let line = secret.lines().nth(1).unwrap();
    let as_numbers = format!("{:?}", line.as_bytes());
    for line_break in [" ", "\\n", ""] {
        std::fs::write(&key, secret.replace('\n', line_break)).unwrap();
        for chain in [&certificate, &key] {
            let error = format!("{:?}", Tls::load(chain, &key).err().unwrap());
            assert!(error.contains("key.pem"), "{error}");
            assert!(!error.contains(line) && !error.contains(as_numbers.trim_matches(['[', ']'])));
        }
    }
}

#[test]
fn a_client_that_waits_for_too_much_is_refused_more_and_can_still_pay() {
    serve(async |served| {
        let never_sent = vec![served.sign(unsigned(1, 2, 5)); SUBMISSION_TRANSFERS_MAX];
        let request = || served.post_binary("/v1/certificates?wait_ms=60000", &never_sent);
        let mut waiting = Vec::new();
        for _ in 0..LOOKED_UP_TRANSFERS_MAX / 2 / SUBMISSION_TRANSFERS_MAX {
            waiting.push(served.with_retries(request()).await);
        }
        let refusal = problem(request()).await;
        assert_eq!(refusal.code, Code::Overloaded);
        assert!(refusal.detail.unwrap().starts_with("looked_up_transfers: "));
        let counted = r#"tollway_gateway_overloaded_total{limit="looked_up_transfers"} 1"#;
        assert!(served.gateway.node.host.metrics_text().contains(counted));
        served.pay(served.sign(unsigned(3, 4, 5))).await;

        waiting.pop();
        assert!(served.with_retries(request()).await.status().is_success());
    });
}

#[test]
fn an_address_that_repeats_too_much_keeps_no_other_from_its_certificates() {
    serve(async |served| {
        let submit = async |source, transfers| {
            let caller = Caller::new(Source::from_key(source), 1);
            served.gateway.submit(caller, transfers, Duration::from_secs(60)).await
        };
        // The short requests take whatever the long ones leave.
        let short = (0..39).rev().map(|step| 1 << (step / 3));
        let mut unread = Vec::new();
        for length in [SUBMISSION_TRANSFERS_MAX; 128].into_iter().chain(short) {
            let signed = served.sign(unsigned(1, 2, 5));
            unread.push(submit(1, vec![signed]).await);
            unread.push(submit(1, vec![signed; length]).await);
        }
        assert!(served.gateway.node.host.metrics_text().contains("watched_transfers"));

        let fare = served.sign(unsigned(3, 4, 5));
        let mut events = submit(2, vec![fare; 2]).await.unwrap();
        assert_eq!(events.next().await, Some(Event::Refused(Vec::new())));
        served.proved(&served.look_up(&[fare]).await, 0, &fare);
    });
}

fn certificates_made(served: &Served) -> usize {
    let metrics = served.gateway.node.host.metrics_text();
    let series = "tollway_gateway_looked_up_certificates_total ";
    metrics.lines().find_map(|line| line.strip_prefix(series)).unwrap().parse().unwrap()
}

#[test]
fn a_look_ups_certificates_are_made_only_as_its_client_reads_them() {
    serve(async |served| {
        let fare = served.sign(unsigned(1, 2, 5));
        served.pay(fare).await;
        let repeats = vec![fare; SUBMISSION_TRANSFERS_MAX];
        let mut events = served.gateway.look_up(repeats, Duration::ZERO).await.unwrap();
        assert_eq!(events.next().await, Some(Event::Refused(Vec::new())));
        assert_eq!(certificates_made(&served), 0);

        let mut certified = Vec::new();
        while let Some(Event::Certified { rows, .. }) = events.next().await {
            certified.extend(rows);
            assert!(certificates_made(&served) < certified.len() + CERTIFIED_AT_ONCE_MAX);
        }
        certified.sort_unstable();
        assert!(certified.into_iter().eq(0..SUBMISSION_TRANSFERS_MAX as u32));
    });
}

#[test]
fn a_json_answer_is_not_held_whole_however_many_certificates_it_has() {
    serve(async |served| {
        let fare = served.sign(unsigned(1, 2, 5));
        let position = served.pay(fare).await;
        let repeats = vec![fare; SUBMISSION_TRANSFERS_MAX];
        // In HTTP/2 the client decides how much may be sent ahead of its reading.
        let builder = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
        let client = builder.http2_initial_stream_window_size(1 << 16).build().unwrap();
        let request = served.post_json("/v1/certificates", &repeats).build().unwrap();
        let response = client.execute(request).await.unwrap().error_for_status().unwrap();
        served.pay(served.sign(unsigned(3, 4, 5))).await;
        assert!(certificates_made(&served) < repeats.len() / 2);

        let answer = response.json().await.unwrap();
        assert!((0..repeats.len()).all(|row| served.proved(&answer, row, &fare) == position));
    });
}
