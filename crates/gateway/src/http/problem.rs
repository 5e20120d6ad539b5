//! Every failure as a problem document, those of a request's path and query included.

use axum::{
    Json,
    extract::{FromRequestParts, Path, Query},
    http::{
        StatusCode,
        header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE},
        request::Parts,
    },
    response::{IntoResponse, Response},
};
use serde::de::DeserializeOwned;
use tollway_protocol::{
    Code,
    api::{PROBLEM_CONTENT_TYPE, Problem},
};
use utoipa::IntoResponses;

use crate::Rejection;

/// The ways in which a request can fail, for the OpenAPI document.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "only its description is used")]
pub(super) enum Problems {
    /// The request is at fault, lacks the right token (401 or 403), or the node is overloaded (429, with `Retry-After`).
    #[response(status = "4XX", content_type = "application/problem+json")]
    Refused(Problem),
    /// The node cannot be sure that it is up to date. Ask another, or again after `Retry-After`.
    #[response(status = 503, content_type = "application/problem+json")]
    NotReady(Problem),
}

impl Rejection {
    /// For where HTTP has a status more exact than the code's own.
    pub(super) fn with_status(self, status: StatusCode) -> Response {
        respond(Problem { status: status.as_u16(), ..self.into() })
    }
}

impl From<Rejection> for Problem {
    fn from(Rejection { code, retry_after_ms, detail }: Rejection) -> Self {
        Self { detail, ..Self::new(code, retry_after_ms) }
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        respond(self.into())
    }
}

fn respond(problem: Problem) -> Response {
    let status = StatusCode::from_u16(problem.status).expect("every code has a real status");
    let retry_after = problem.retry_after_ms.map(|ms| [(RETRY_AFTER, ms.div_ceil(1000))]);
    let challenge = (problem.code == Code::Unauthorized).then_some([(WWW_AUTHENTICATE, "Bearer")]);
    (status, retry_after, challenge, [(CONTENT_TYPE, PROBLEM_CONTENT_TYPE)], Json(problem))
        .into_response()
}

/// [`Path`], failing as a problem.
pub struct Segments<T>(pub T);

/// [`Query`], failing as a problem.
pub struct Parameters<T>(pub T);

/// Refuses any query, for a path that takes none. Ignored, `?height=` would give another height's answer.
#[derive(Clone, Copy)]
pub struct NoParameters;

impl<S: Send + Sync> FromRequestParts<S> for NoParameters {
    type Rejection = Rejection;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Rejection> {
        match parts.uri.query() {
            None | Some("") => Ok(Self),
            Some(query) => {
                Err(malformed(format!("this path takes no parameters, and has `{query}`")))
            }
        }
    }
}

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Segments<T> {
    type Rejection = Rejection;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Rejection> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|Path(value)| Self(value)).map_err(malformed)
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = Rejection;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Rejection> {
        Query::try_from_uri(&parts.uri).map(|Query(value)| Self(value)).map_err(malformed)
    }
}

/// A parser's message may quote the input, which can be of any length.
pub(super) fn malformed(error: impl ToString) -> Rejection {
    let detail: String =
        error.to_string().chars().take(crate::limits::DETAIL_CHARACTERS_MAX).collect();
    Rejection::because(Code::Malformed, detail)
}
