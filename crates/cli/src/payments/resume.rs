//! What a run prints before it sends, so that its payment can be finished where none of its files are.

use std::{fmt, str::FromStr};

use anyhow::{Result, anyhow, ensure};
use tollway_protocol::{Hash, Timestamp, Transfer, TransferId, decode, encode};

use super::record::Record;

/// A transfer's id and expiry. The ledger takes at most one transfer that has both, whoever signs it again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ResumeCode {
    id: TransferId,
    expires_at: Timestamp,
    /// Covers the network, the terms and the key too. A mistyped code would name a new payment, and a run with
    /// another key could call this one unpaid.
    checksum: [u8; 4],
}

impl ResumeCode {
    pub fn of(record: &Record) -> Self {
        let Transfer { id, expires_at, .. } = record.signed().transfer;
        Self::new(id, expires_at, record)
    }

    fn new(id: TransferId, expires_at: Timestamp, terms: &Record) -> Self {
        let Hash([a, b, c, d, ..]) =
            Hash::tagged("tollway/resume", &(id, expires_at, terms.seal()));
        Self { id, expires_at, checksum: [a, b, c, d] }
    }

    /// The transfer that it names, given a new one from the same command.
    pub fn transfer(self, new: &Record) -> Result<Transfer> {
        let Self { id, expires_at, .. } = self;
        ensure!(
            self == Self::new(id, expires_at, new),
            "this run sent nothing: that code is mistyped, or of a command with another network, key, \
             payer, payee or amount"
        );
        Ok(Transfer { id, expires_at, ..new.signed().transfer })
    }
}

impl fmt::Display for ResumeCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(encode(&(self.id, self.expires_at, self.checksum))))
    }
}

impl FromStr for ResumeCode {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = hex::decode(text).ok().and_then(|bytes| decode(&bytes).ok());
        let (id, expires_at, checksum) =
            parts.ok_or_else(|| anyhow!("give the whole code that the interrupted run printed"))?;
        Ok(Self { id, expires_at, checksum })
    }
}
