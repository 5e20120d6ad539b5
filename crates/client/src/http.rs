//! Requests to a node that may be hostile: no redirects, and no answer of unbounded length.

use std::sync::Arc;

use reqwest::{RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use tollway_protocol::Malformed;

use crate::{Error, limits};

pub fn base_url(address: &str) -> Result<Arc<str>, Error> {
    let url = Url::parse(address).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    Ok(url.ok_or_else(|| Error::Address(address.into()))?.as_str().trim_end_matches('/').into())
}

pub fn http_client(needs_tls: bool) -> reqwest::Result<reqwest::Client> {
    let builder = reqwest::Client::builder()
        .http2_prior_knowledge()
        .http2_initial_stream_window_size(limits::STREAM_WINDOW_BYTES)
        .http2_initial_connection_window_size(limits::CONNECTION_WINDOW_BYTES)
        .http2_keep_alive_interval(limits::KEEP_ALIVE)
        .http2_keep_alive_timeout(limits::KEEP_ALIVE)
        .connect_timeout(limits::CONNECT_TIMEOUT)
        .tcp_nodelay(true)
        .no_proxy()
        // A liar could otherwise have another node's word counted as its own.
        .redirect(reqwest::redirect::Policy::none());
    // The system's roots are slow to load, and a bare machine has none.
    if needs_tls { builder } else { builder.tls_certs_only([]) }.build()
}

pub async fn send(request: RequestBuilder) -> Result<Response, Error> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let problem = serde_json::from_slice(&body(response, limits::JSON_BYTES_MAX).await?);
    Err(problem.map_or(Error::Status(status.as_u16()), Error::Refused))
}

pub async fn json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, Error> {
    let bytes = body(send(request).await?, limits::JSON_BYTES_MAX).await?;
    Ok(serde_json::from_slice(&bytes).map_err(|_| Malformed("JSON"))?)
}

pub async fn body(mut response: Response, bytes_max: usize) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if bytes.len() + chunk.len() > bytes_max {
            return Err(Malformed("length").into());
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}
