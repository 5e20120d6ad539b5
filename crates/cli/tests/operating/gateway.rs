//! A gateway that stands before a node, and passes on what a test lets it.

use std::sync::Arc;

use axum::{
    Router,
    body::{Body, Bytes},
    http::{HeaderMap, Method, Uri, header::HOST},
    response::Response,
};
use tokio::net::TcpListener;

pub struct Asked {
    /// With the query.
    pub path: String,
    method: Method,
    headers: HeaderMap,
    body: Bytes,
    http: reqwest::Client,
}

impl Asked {
    pub async fn pass_to(mut self, node: &str) -> Response {
        self.headers.remove(HOST);
        let request = self.http.request(self.method, format!("{node}{}", self.path));
        let answer = request.headers(self.headers).body(self.body).send().await.unwrap();
        Response::<reqwest::Body>::from(answer).map(Body::new)
    }
}

/// Returns its address. It serves until the test's runtime ends.
pub async fn serve<Answering>(answer: impl Fn(Asked) -> Answering + Send + Sync + 'static) -> String
where
    Answering: Future<Output = Response> + Send + 'static,
{
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let answer = Arc::new(answer);
    let handle = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        let path = uri.path_and_query().unwrap().to_string();
        answer(Asked { path, method, headers, body, http: http.clone() })
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(handle)).into_future());
    url
}
