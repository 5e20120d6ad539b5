//! Servers that differ from Amazon's plain buckets, and the settings that name a server.

use std::{
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use axum::http::{Method, StatusCode};

use super::{
    assert_restores_from,
    past::{DIR, Past},
    server::{Request, Server, command},
};

/// One more than the library's own attempts.
const FAILURES: usize = 12;

/// Two backups and a restore, with a server that refuses some kind of request. Returns the objects' names.
async fn objects_beside(
    refusal: fn(&Request) -> Option<StatusCode>,
    past: &mut Past,
) -> Vec<String> {
    let server = Server::start().await;
    server.hook(move |request| ready(refusal(&request)));
    for moment in 0..2 {
        past.return_to(moment);
        assert!(server.run(past.root(), "backup", DIR).await);
    }
    assert_restores_from(&server, past, 1).await;
    let objects = server.objects.lock().unwrap();
    Vec::from_iter(objects.keys().filter(|name| name.starts_with("tollway-parts")).cloned())
}

#[tokio::test]
async fn a_server_that_refuses_one_form_of_a_request_gets_the_same_backup_by_another() {
    let mut past = Past::of(2, "forever").await;
    let expected = objects_beside(|_| None, &mut past).await;
    let quoted_tags = |request: &Request| {
        let is_quoted = request.headers.get("if-match")?.as_bytes().starts_with(b"\"");
        is_quoted.then_some(StatusCode::PRECONDITION_FAILED)
    };
    let writes_without_checksums = |request: &Request| {
        let has_checksum = request.headers.contains_key("x-amz-checksum-sha256");
        (request.method == Method::PUT && !has_checksum).then_some(StatusCode::BAD_REQUEST)
    };
    let checksums = |request: &Request| {
        request.headers.get("x-amz-checksum-sha256").map(|_| StatusCode::BAD_REQUEST)
    };
    let bulk_deletions = |request: &Request| {
        (request.method == Method::POST).then_some(StatusCode::METHOD_NOT_ALLOWED)
    };
    for refusal in [quoted_tags, writes_without_checksums, checksums, bulk_deletions] {
        assert_eq!(objects_beside(refusal, &mut past).await, expected);
    }
}

#[tokio::test]
async fn a_backup_waits_for_a_gateway_that_restarts() {
    let past = Past::of(1, "forever").await;
    for status in [Some(StatusCode::INTERNAL_SERVER_ERROR), Some(StatusCode::BAD_GATEWAY), None] {
        let (server, listings) = (Server::start().await, Arc::new(AtomicUsize::new(0)));
        let counted = listings.clone();
        server.hook(move |request| {
            let fails = request.key.is_empty() && counted.fetch_add(1, Ordering::SeqCst) < FAILURES;
            async move {
                if fails && status.is_none() {
                    // The connection is closed with no answer.
                    std::panic::resume_unwind(Box::new(()));
                }
                status.filter(|_| fails)
            }
        });
        assert!(server.run(past.root(), "backup", DIR).await, "{status:?}");
        assert!(listings.load(Ordering::SeqCst) > FAILURES);
    }
}

#[tokio::test]
async fn a_restore_outlasts_a_failing_server_and_soon_gives_up_a_part_that_always_fails() {
    let (mut past, server) = (Past::of(1, "forever").await, Server::start().await);
    assert!(server.run(past.root(), "backup", DIR).await);
    for failures in [FAILURES, usize::MAX] {
        let (part, reads) = (server.first_part("snapshots"), Arc::new(AtomicUsize::new(0)));
        let counted = reads.clone();
        server.hook(move |request| {
            let fails = request.key == part && counted.fetch_add(1, Ordering::SeqCst) < failures;
            ready(fails.then_some(StatusCode::INTERNAL_SERVER_ERROR))
        });
        past.lose(&["data"]);
        assert_eq!(server.run(past.root(), "restore", DIR).await, failures == FAILURES);
        assert!(reads.load(Ordering::SeqCst) <= 2 * FAILURES);
        past.assert_proves(0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_goes_to_the_server_that_the_variable_for_s3_names() {
    let past = Past::of(1, "forever").await;
    let (general, specific) = (Server::start().await, Server::start().await);
    let mut backup = command(past.root(), &format!("backup s3://bucket {DIR}"));
    backup.env("AWS_ENDPOINT_URL", general.url()).env("AWS_ENDPOINT_URL_S3", specific.url());
    assert!(backup.output().unwrap().status.success());
    assert!(general.objects.lock().unwrap().is_empty());
    assert!(!specific.objects.lock().unwrap().is_empty());
}

/// The server is also the proxy, so that the name need not resolve.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_wants_the_bucket_in_its_host_name_takes_a_backup() {
    let (past, server) = (Past::of(1, "forever").await, Server::start().await);
    server.hook(|request| {
        ready((request.headers["host"] != "bucket.localhost").then_some(StatusCode::FORBIDDEN))
    });
    let arguments =
        format!("backup s3://bucket {DIR} --virtual-hosted --endpoint http://localhost");
    let mut backup = command(past.root(), &arguments);
    backup.env_remove("no_proxy").env("HTTP_PROXY", server.url()).env("http_proxy", server.url());
    let output = backup.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(!server.objects.lock().unwrap().is_empty());
}

#[tokio::test]
async fn keys_that_may_not_list_are_told_what_they_lack() {
    let (past, server) = (Past::of(1, "forever").await, Server::start().await);
    server.hook(|request| ready((request.method == Method::GET).then_some(StatusCode::FORBIDDEN)));
    let output = server.spawn(past.root(), "backup", DIR).await.unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("s3:ListBucket"), "{output:?}");
}
