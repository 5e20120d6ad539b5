//! An S3 server in memory, with conditional writes. A test's hook may answer in its place.

use std::{
    collections::BTreeMap,
    path::Path,
    process::{Command, Output},
    sync::{Arc, Mutex},
};

use axum::{
    Router,
    body::Bytes,
    extract::State,
    http::{HeaderMap, Method, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, future::BoxFuture};
use serde_json::Value;
use tokio::{net::TcpListener, task::JoinHandle};
use tollway_protocol::Hash;

use crate::program::tollway;

pub const INDEX: &str = "tollway-backup.json";

#[derive(Clone)]
pub struct Request {
    pub method: Method,
    pub key: String,
    pub body: Bytes,
    pub headers: HeaderMap,
}

type Hook = Box<dyn FnMut(Request) -> BoxFuture<'static, Option<StatusCode>> + Send>;

#[derive(Default)]
pub struct Server {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    hook: Mutex<Option<Hook>>,
    port: u16,
}

impl Request {
    pub fn is(&self, method: Method, key: &str) -> bool {
        self.method == method && self.key.starts_with(key)
    }
}

impl Server {
    pub async fn start() -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        let server = Arc::new(Self { port, ..Self::default() });
        let router =
            Router::new().fallback(answer).layer(axum::extract::DefaultBodyLimit::disable());
        tokio::spawn(axum::serve(listener, router.with_state(server.clone())).into_future());
        server
    }

    pub fn hook<Answer>(&self, mut hook: impl FnMut(Request) -> Answer + Send + 'static)
    where
        Answer: Future<Output = Option<StatusCode>> + Send + 'static,
    {
        *self.hook.lock().unwrap() = Some(Box::new(move |request| hook(request).boxed()));
    }

    pub fn url(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }

    pub fn heal(&self) {
        *self.hook.lock().unwrap() = None;
    }

    /// Starts `tollway VERB s3://bucket ARGUMENTS`. A folder `no-authorities` takes the place of the machine's own.
    pub fn spawn(&self, root: &Path, verb: &str, arguments: &str) -> JoinHandle<Output> {
        let arguments = format!("{verb} s3://bucket {arguments} --endpoint {}", self.url());
        let mut command = command(root, &arguments);
        if root.join("no-authorities").exists() {
            command.env("SSL_CERT_FILE", "/dev/null").env("SSL_CERT_DIR", "no-authorities");
        }
        tokio::task::spawn_blocking(move || command.output().unwrap())
    }

    /// Whether the command succeeds.
    pub async fn run(&self, root: &Path, verb: &str, arguments: &str) -> bool {
        let Output { status, stderr, .. } = self.spawn(root, verb, arguments).await.unwrap();
        println!("{verb}: {status} {}", String::from_utf8_lossy(&stderr));
        assert!(matches!(status.code(), Some(0 | 1)));
        status.success()
    }

    /// The key of the first part of the section's first file.
    pub fn first_part(&self, section: &str) -> String {
        let index: Value = serde_json::from_slice(&self.objects.lock().unwrap()[INDEX]).unwrap();
        let file = index["sections"][section].as_object().unwrap().values().next().unwrap();
        format!("tollway-parts/{}", file["parts"][0].as_str().unwrap())
    }

    pub fn apply(&self, Request { method, key, body, headers }: Request) -> Response {
        let mut objects = self.objects.lock().unwrap();
        let tag_of = |bytes: &Bytes| format!("\"{}\"", Hash::of(&[bytes]));
        let tagged = |bytes: &Bytes| {
            [("etag", tag_of(bytes)), ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT".into())]
        };
        match (method, objects.get(&key)) {
            (Method::PUT, old) => {
                let is_stale = |wanted: &str| {
                    old.is_none_or(|old| tag_of(old).trim_matches('"') != wanted.trim_matches('"'))
                };
                if headers.get("if-match").is_some_and(|it| is_stale(it.to_str().unwrap()))
                    || (headers.contains_key("if-none-match") && old.is_some())
                {
                    return StatusCode::PRECONDITION_FAILED.into_response();
                }
                objects.insert(key, body.clone());
                tagged(&body).into_response()
            }
            (Method::DELETE, _) => {
                objects.remove(&key);
                StatusCode::NO_CONTENT.into_response()
            }
            (Method::POST, _) => {
                let (text, mut rows) = (String::from_utf8_lossy(&body), String::new());
                for (key, _) in text.split("<Key>").filter_map(|rest| rest.split_once("</Key>")) {
                    objects.remove(key);
                    rows += &format!("<Deleted><Key>{key}</Key></Deleted>");
                }
                format!("<DeleteResult>{rows}</DeleteResult>").into_response()
            }
            _ if key.is_empty() => {
                let time = "<LastModified>2027-01-01T00:00:00Z</LastModified>";
                let row = |(key, bytes): (_, &Bytes)| {
                    format!(
                        "<Contents><Key>{key}</Key><Size>{}</Size>{time}</Contents>",
                        bytes.len()
                    )
                };
                let rows = String::from_iter(objects.iter().map(row));
                format!("<ListBucketResult>{rows}</ListBucketResult>").into_response()
            }
            (_, Some(bytes)) => (tagged(bytes), bytes.clone()).into_response(),
            (_, None) => StatusCode::NOT_FOUND.into_response(),
        }
    }
}

/// With keys for any such server.
pub fn command(root: &Path, arguments: &str) -> Command {
    let mut command = tollway(root, arguments);
    command.env("AWS_ACCESS_KEY_ID", "any").env("AWS_SECRET_ACCESS_KEY", "any");
    command.env("NO_PROXY", "127.0.0.1");
    command
}

async fn answer(
    State(server): State<Arc<Server>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let key = uri.path().trim_start_matches("/bucket").trim_start_matches('/').into();
    let request = Request { method, key, body, headers };
    let hooked = server.hook.lock().unwrap().as_mut().map(|hook| hook(request.clone()));
    if let Some(hooked) = hooked
        && let Some(status) = hooked.await
    {
        return (status, [("etag", "\"hooked\"")]).into_response();
    }
    server.apply(request)
}
