//! Refusals.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, Code};

/// The media type of a [`Problem`].
pub const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";

/// No honest node's explanation is longer.
const TEXT_CHARACTERS_MAX: usize = 2000;

/// Why a request or a transfer was refused, as RFC 9457 lays it out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// `urn:tollway:problem:` and the code.
    #[serde(rename = "type")]
    pub kind: String,
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    pub code: Code,
    /// Whether these signed bytes are in no block and never can be. If not, a copy sent earlier or
    /// elsewhere may have been ordered, or may be yet.
    pub certain: bool,
    /// Whether sending the same again may succeed.
    pub retryable: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
    /// With `over_cap`: the most that the mandate would let this node accept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left: Option<Amount>,
}

impl Problem {
    /// The hint is dropped unless a retry can help.
    pub fn new(code: Code, retry_after_ms: u32) -> Self {
        let status = match code {
            Code::Malformed | Code::WrongNetwork => 400,
            Code::Unauthorized => 401,
            Code::Forbidden => 403,
            Code::NotFound | Code::UnknownAccount => 404,
            Code::Duplicate | Code::IdPending => 409,
            Code::Pruned => 410,
            Code::Oversized => 413,
            Code::Overloaded | Code::SenderThrottled => 429,
            Code::NotReady | Code::Unconfirmed => 503,
            _ => 422,
        };
        Self {
            kind: format!("urn:tollway:problem:{}", code.name()),
            title: code.to_string(),
            status,
            detail: None,
            code,
            certain: code.is_certain(),
            retryable: code.is_retryable(),
            retry_after_ms: code.is_retryable().then_some(retry_after_ms),
            left: None,
        }
    }

    /// For one that a node has sent. Its text reaches terminals and logs, where a liar's could clear the screen
    /// or forge a line.
    pub fn printable(self) -> Self {
        let (kind, title) = (escape(self.kind), escape(self.title));
        Self { kind, title, detail: self.detail.map(escape), ..self }
    }
}

fn escape(text: String) -> String {
    let mut escaped = String::new();
    for character in text.chars().take(TEXT_CHARACTERS_MAX) {
        match character {
            '"' | '\'' | '\\' => escaped.push(character),
            _ => escaped.extend(character.escape_debug()),
        }
    }
    escaped
}
