//! The requests to one node, with their tokens, time limits and bounds.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use bytes::Bytes;
use reqwest::{
    RequestBuilder, Response,
    header::{self, HeaderName, HeaderValue},
};
use serde::{Serialize, de::DeserializeOwned};
use tollway_protocol::{
    Code, Malformed, Nonce, Question, SignedTransfer,
    api::Problem,
    encode,
    stream::{self, Submission},
};

use super::Node;
use crate::{AnswerChecker, Attempt, Error, connections::Reuse, limits};

/// What a `POST` of transfers is for.
#[derive(Clone, Copy)]
pub(crate) enum Errand {
    Submit,
    /// A validator is also asked to sign its refusals.
    SubmitAndAskWho,
    LookUp(Question),
}

/// A `GET` under `/v1`.
pub(super) struct Read<'a, Q> {
    pub path: &'a str,
    pub query: Q,
    /// For all of the answer.
    pub timeout: Duration,
    pub header: Option<(&'static str, String)>,
}

pub(super) const NO_QUERY: [(); 0] = [];

impl<'a, Q: Serialize> Read<'a, Q> {
    pub fn short(path: &'a str, query: Q) -> Self {
        Self { path, query, timeout: limits::READ_TIMEOUT, header: None }
    }

    /// Its answer can be megabytes long.
    pub fn long(path: &'a str, query: Q) -> Self {
        Self { timeout: limits::DOWNLOAD_TIMEOUT, ..Self::short(path, query) }
    }
}

impl Node {
    pub(crate) async fn post(
        &self,
        errand: Errand,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Attempt, Error> {
        let (path, question, nonce) = match errand {
            Errand::Submit => ("transfers", Question::Absence, None),
            Errand::SubmitAndAskWho => ("transfers", Question::Absence, Some(Nonce::random())),
            Errand::LookUp(question) => ("certificates", question, None),
        };
        let submission = Submission { network: self.spec().id(), transfers };
        let body = Bytes::from(encode(&submission));
        let vacancy = if question == Question::Vacancy { "&vacancy=true" } else { "" };
        let request = |http: &reqwest::Client| {
            http.post(format!("{}/v1/{path}?wait_ms={}{vacancy}", self.url, wait.as_millis()))
                .header(header::CONTENT_TYPE, stream::CONTENT_TYPE)
                .headers(nonce.into_iter().map(nonce_header).collect())
                .timeout(wait.saturating_add(limits::ANSWER_GRACE))
                .body(body.clone())
        };
        let token = match (&self.tokens, errand) {
            (Some(tokens), Errand::Submit | Errand::SubmitAndAskWho) => tokens.at_hand().await,
            (Some(tokens), Errand::LookUp(_)) => tokens.current().await.ok(),
            (None, _) => None,
        };
        Ok(Attempt::new(
            self.verifier.clone(),
            // A second new connection would make a balancer pass over every other validator.
            Self { single_use: None, ..self.clone() },
            AnswerChecker::new(self.verifier.spec.clone(), submission.transfers).asking(question),
            nonce,
            self.send_with(token, request).await?,
        ))
    }

    /// A read goes without a token if the signer fails, since not every read needs one.
    pub(super) async fn send(
        &self,
        request: impl Fn(&reqwest::Client) -> RequestBuilder,
    ) -> Result<Response, Error> {
        let token = self.token().await;
        match (self.send_with(token.clone().unwrap_or_default(), request).await, token) {
            (Err(error), Err(failure)) if error.code().is_some_and(Code::denies_access) => {
                Err(failure.into())
            }
            (answer, _) => answer,
        }
    }

    /// Whatever change the answer announces is known by the time that it is returned.
    async fn send_with(
        &self,
        token: Option<String>,
        request: impl Fn(&reqwest::Client) -> RequestBuilder,
    ) -> Result<Response, Error> {
        let response = self.exchange(token, request).await?;
        self.follow_epochs(response.headers()).await;
        let response = accepted(response).await;
        if let Err(Error::Refused(problem)) = &response {
            self.note_refusal(problem.code);
        }
        response
    }

    pub(super) async fn exchange(
        &self,
        token: Option<String>,
        request: impl Fn(&reqwest::Client) -> RequestBuilder,
    ) -> Result<Response, Error> {
        // A password in the address is for a proxy, and takes the same header.
        let token = token.filter(|_| !self.has_password);
        let request = |http: &reqwest::Client| match &token {
            Some(token) => request(http).bearer_auth(token),
            None => request(http),
        };
        let reuse = if self.single_use.is_some() { Reuse::SingleUse } else { Reuse::Shared };
        self.route.send(reuse, request).await
    }

    async fn get(&self, read: Read<'_, impl Serialize>) -> Result<Response, Error> {
        self.send(move |http| {
            let request = http.get(format!("{}/v1/{}", self.url, read.path)).query(&read.query);
            match &read.header {
                Some((name, value)) => request.header(*name, value).timeout(read.timeout),
                None => request.timeout(read.timeout),
            }
        })
        .await
    }

    /// Even a long answer must begin as soon as any.
    pub(super) async fn json<T: DeserializeOwned>(
        &self,
        read: Read<'_, impl Serialize>,
    ) -> Result<T, Error> {
        let response = tokio::time::timeout(limits::READ_TIMEOUT, self.get(read)).await;
        let response = response.map_err(|_| Error::TimedOut)??;
        let bytes =
            counted_body(response, limits::JSON_BYTES_MAX, self.received.as_deref()).await?;
        Ok(serde_json::from_slice(&bytes).map_err(|_| Malformed("JSON"))?)
    }

    pub(super) async fn download(&self, path: &str, bytes_max: usize) -> Result<Vec<u8>, Error> {
        let header = Some(("accept", stream::CONTENT_TYPE.into()));
        body(self.get(Read { header, ..Read::long(path, NO_QUERY) }).await?, bytes_max).await
    }
}

pub(super) async fn accepted(response: Response) -> Result<Response, Error> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let problem = serde_json::from_slice(&body(response, limits::JSON_BYTES_MAX).await?);
    let refused = |problem: Problem| Error::Refused(problem.printable().into());
    Err(problem.map_or(Error::Status(status.as_u16()), refused))
}

/// It never repeats, so it is kept out of HTTP/2's table of recent headers.
fn nonce_header(nonce: Nonce) -> (HeaderName, HeaderValue) {
    let mut value = HeaderValue::try_from(nonce.to_string()).expect("it is hexadecimal");
    value.set_sensitive(true);
    (HeaderName::from_static(stream::NONCE_HEADER), value)
}

pub(super) async fn parse<T: DeserializeOwned>(response: Response) -> Result<T, Error> {
    let bytes = body(response, limits::JSON_BYTES_MAX).await?;
    Ok(serde_json::from_slice(&bytes).map_err(|_| Malformed("JSON"))?)
}

async fn body(response: Response, bytes_max: usize) -> Result<Vec<u8>, Error> {
    counted_body(response, bytes_max, None).await
}

/// The node may be hostile, so no answer is read without a bound.
async fn counted_body(
    mut response: Response,
    bytes_max: usize,
    received: Option<&AtomicUsize>,
) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if bytes.len() + chunk.len() > bytes_max {
            return Err(Malformed("length").into());
        }
        bytes.extend_from_slice(&chunk);
        if let Some(received) = received {
            received.fetch_add(chunk.len(), Ordering::Relaxed);
        }
    }
    Ok(bytes)
}
