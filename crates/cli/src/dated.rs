//! Times as the commands print them.

use serde::Serialize;
use tollway_protocol::Timestamp;

/// A block's time, for people and for programs.
#[derive(Serialize)]
pub struct Dated {
    pub time: String,
    time_ms: Timestamp,
}

impl From<Timestamp> for Dated {
    fn from(time_ms: Timestamp) -> Self {
        Self { time: format(time_ms), time_ms }
    }
}

pub fn format(time: Timestamp) -> String {
    match i64::try_from(time.0).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok()) {
        Some(time) => format!("{time:.3}"),
        None => format!("{} ms after 1970", time.0),
    }
}
