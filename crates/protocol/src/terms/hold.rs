//! The name of a hold.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{Action, Legs};
use crate::{AccountId, Malformed, Payee, Position, Transfer};

/// All that a capture needs to know. As text it is `PAYER-PAYEE-HEIGHT-INDEX`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct HoldId {
    pub payer: AccountId,
    pub payee: AccountId,
    pub position: Position,
}

impl HoldId {
    /// The hold that `transfer` made when it was ordered at `position`, if it is of that kind.
    pub fn of(transfer: &Transfer, position: Position) -> Option<Self> {
        match *transfer.action()? {
            Action::Hold { to, .. } => Some(Self { payer: transfer.from, payee: to, position }),
            Action::Draw { payer, lasts_ms: 1.., .. } => {
                Some(Self { payer, payee: transfer.from, position })
            }
            _ => None,
        }
    }

    /// For a transfer from the payee. With an amount of zero it only frees the money.
    pub fn capture(self) -> Payee {
        self.capture_for(Legs::NONE)
    }

    /// The same for a capture that is split. The transfer's amount is the legs' total.
    pub fn capture_for(self, legs: Legs) -> Payee {
        Action::Capture { payer: self.payer, hold: self.position, legs }.into()
    }
}

impl fmt::Display for HoldId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { payer, payee, position: Position { height, index } } = self;
        write!(formatter, "{payer}-{payee}-{height}-{index}")
    }
}

impl FromStr for HoldId {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let parse = || {
            let [payer, payee, height, index] = Vec::from_iter(text.split('-')).try_into().ok()?;
            let position = Position { height: height.parse().ok()?, index: index.parse().ok()? };
            Some(Self { payer: payer.parse().ok()?, payee: payee.parse().ok()?, position })
        };
        parse().ok_or(Malformed("hold: its name is PAYER-PAYEE-HEIGHT-INDEX"))
    }
}

impl From<HoldId> for String {
    fn from(hold: HoldId) -> Self {
        hold.to_string()
    }
}

impl TryFrom<String> for HoldId {
    type Error = Malformed;

    fn try_from(text: String) -> Result<Self, Malformed> {
        text.parse()
    }
}
