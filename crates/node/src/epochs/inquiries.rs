//! Questions about what a change would put at risk.

use std::{collections::BTreeMap, sync::Arc, time::SystemTime};

use tokio::sync::Mutex;
use tollway_core::sync::{links::BrokenLinks, voters::Answer};
use tollway_protocol::PublicKey;

pub enum Verdict {
    Safe,
    Risk(String),
    /// This node is behind, is cut off or cannot see enough, so its word should not count either way.
    CannotTell,
}

/// Bounds the work that questions about risks cause, however many are asked.
#[derive(Default)]
pub struct Inquiries {
    pub checking: Mutex<()>,
    pub last_call: Mutex<Option<Arc<RollCall>>>,
}

pub struct RollCall {
    pub began: SystemTime,
    pub answers: BTreeMap<PublicKey, Answer>,
    pub links: BrokenLinks,
    pub cannot_note_votes: Vec<PublicKey>,
}
