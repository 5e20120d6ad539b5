//! A row is `refused` only if it is not in the ledger, whatever became of its repeats and whoever lies.

use std::{
    fs,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use axum::{
    Json, Router,
    body::Bytes,
    extract::State,
    http::{HeaderMap, StatusCode, Uri},
    response::{IntoResponse, Response},
    routing::{MethodRouter, post},
};
use tokio::net::TcpListener;
use tollway_protocol::{Code, api::Problem};
use tollway_rig::{
    audit,
    folder::Folder,
    funding::Funding,
    limits::{JUNK_WAIT, QUIET, WIND_DOWN},
    load::{Options, load},
    local::Setup,
    outcomes::{self, Outcome},
    trace::{
        Kind::{Pay, Repeat},
        Terms,
    },
};

use crate::trial::{Site, row};

static HAS_LOST_AN_ANSWER: AtomicBool = AtomicBool::new(false);

/// Refuses every original. Passes repeats on to the node at `api`, and loses the first's answer.
async fn proxy(State(api): State<String>, uri: Uri, headers: HeaderMap, body: Bytes) -> Response {
    if uri.query() != Some(&format!("wait_ms={}", JUNK_WAIT.as_millis())) {
        let problem = Problem::new(Code::Overloaded, 500);
        return (StatusCode::TOO_MANY_REQUESTS, Json(problem)).into_response();
    }
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request =
        http.post(format!("{api}{}", uri.path_and_query().unwrap())).headers(headers).body(body);
    let response = request.send().await.unwrap();
    let (status, answer) = (response.status(), response.bytes().await.unwrap());
    if status.is_success() && !HAS_LOST_AN_ANSWER.swap(true, Ordering::SeqCst) {
        return StatusCode::BAD_GATEWAY.into_response();
    }
    (status, answer).into_response()
}

/// Says that it refuses everything, and has it ordered all the same.
async fn liar(State(api): State<String>, headers: HeaderMap, body: Bytes) -> Response {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.post(format!("{api}/v1/transfers")).headers(headers).body(body).send().await.unwrap();
    (StatusCode::TOO_MANY_REQUESTS, Json(Problem::new(Code::Overloaded, 500))).into_response()
}

static FIRST_REFUSED_AT: OnceLock<Instant> = OnceLock::new();

/// Refuses everything until the run has wound down, and then passes requests on to the node at `api`.
async fn recovering(State(api): State<String>, headers: HeaderMap, body: Bytes) -> Response {
    if FIRST_REFUSED_AT.get_or_init(Instant::now).elapsed() < QUIET + WIND_DOWN {
        let problem = Problem::new(Code::Overloaded, 500);
        return (StatusCode::TOO_MANY_REQUESTS, Json(problem)).into_response();
    }
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.post(format!("{api}/v1/transfers")).headers(headers).body(body);
    let response = request.send().await.unwrap();
    (response.status(), response.bytes().await.unwrap()).into_response()
}

/// A copy of the network's folder whose only node is the proxy.
async fn folder_behind_proxy(site: &Site, proxy: MethodRouter<String>) -> Folder {
    let (real, path) = (site.network.folder(), site.path("proxied"));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().route("/v1/transfers", proxy).with_state(real.api(0).into());
    tokio::spawn(axum::serve(listener, router).into_future());

    fs::create_dir(&path).unwrap();
    for entry in fs::read_dir(real.path()).unwrap().map(Result::unwrap) {
        if entry.path().is_file() {
            fs::copy(entry.path(), path.join(entry.file_name())).unwrap();
        }
    }
    let cluster = serde_json::json!({"nodes": [{"dir": "node-0", "api": api}]});
    fs::write(path.join("cluster.json"), cluster.to_string()).unwrap();
    Folder::open(path).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_whose_repeat_got_no_answer_is_not_called_refused() {
    let setup = Setup { block_interval_ms: 100, ..Setup::default() };
    let site = Site::launch(&setup, &Funding::uniform(3, 1000)).await;
    let (funded, unfunded) = (Terms::new(1, 0, 5, 1), Terms::new(2, 0, 5000, 1));
    let trace = site.trace([
        row(0, Pay, funded),
        row(1, Pay, unfunded),
        row(2, Repeat, funded),
        row(4000, Repeat, unfunded),
    ]);
    let out = site.path("run");
    load(&folder_behind_proxy(&site, post(proxy)).await, &trace, &Options::new(&out))
        .await
        .unwrap();

    let ledger = audit::fetch(site.network.probe(0), &out, None).await.unwrap();
    let verdict = audit::audit(site.network.folder(), &out, &ledger).await.unwrap();
    assert!(verdict.is_clean() && verdict.transfers == 1, "{verdict}");
    let outcomes: Vec<_> = outcomes::read(&out).unwrap().map(|it| it.unwrap().outcome).collect();
    assert_eq!([outcomes[1], outcomes[3]], [Outcome::Refused(Code::Overloaded); 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_a_liar_refuses_and_has_ordered_is_not_called_refused() {
    let site = Site::launch(&Setup::default(), &Funding::uniform(2, 1000)).await;
    let (trace, out) = (site.trace([row(0, Pay, Terms::new(1, 0, 5, 1))]), site.path("run"));
    load(&folder_behind_proxy(&site, post(liar)).await, &trace, &Options::new(&out)).await.unwrap();

    let ledger = audit::fetch(site.network.probe(0), &out, None).await.unwrap();
    let verdict = audit::audit(site.network.folder(), &out, &ledger).await.unwrap();
    assert!(verdict.is_clean() && verdict.transfers == 1, "{verdict}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_is_paid_if_the_network_recovers_while_its_refusal_awaits_proof() {
    let site = Site::launch(&Setup::default(), &Funding::uniform(2, 1000)).await;
    let (trace, out) = (site.trace([row(0, Pay, Terms::new(1, 0, 5, 1))]), site.path("run"));
    let folder = folder_behind_proxy(&site, post(recovering)).await;
    load(&folder, &trace, &Options::new(&out)).await.unwrap();

    let outcome = outcomes::read(&out).unwrap().next().unwrap().unwrap().outcome;
    assert!(matches!(outcome, Outcome::Certified { .. }), "{outcome:?}");
}
