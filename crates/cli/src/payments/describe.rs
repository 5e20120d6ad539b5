//! What an ordered transfer did, in words.

use std::{
    fmt,
    path::{Path, PathBuf},
};

use serde::Serialize;
use tollway_protocol::{
    AccountId, Action, HoldId, Mandate, Position, SignedTransfer, Terms, Transfer, api,
};

use super::{mandates::in_words, record::Record};
use crate::dated::Dated;

#[derive(Serialize)]
pub struct Paid {
    #[serde(flatten)]
    pub transfer: api::Transfer,
    pub position: Position,
    #[serde(flatten)]
    pub dated: Option<Dated>,
    /// Known only with a network, since the certificate comes before execution.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub opened: Option<AccountId>,
    /// Only an order can be paid with nothing saved.
    pub file: Option<PathBuf>,
}

impl Paid {
    pub fn of(record: &Record, position: Position, file: Option<PathBuf>) -> Self {
        let (transfer, dated, opened) = (record.signed().into(), record.dated(), record.opened());
        Self { transfer, position, dated, opened, file }
    }
}

impl fmt::Display for Paid {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (transfer, id) = (SignedTransfer::from(self.transfer).transfer, self.transfer.id);
        writeln!(formatter, "{}", describe(&transfer, self.position, self.opened))?;
        // Only this tells a payment that was just made from one that an earlier run made.
        if let Some(dated) = &self.dated {
            writeln!(formatter, "  time         {}", dated.time)?;
        }
        let Position { height, index } = self.position;
        let file = self.file.as_deref().map_or("not saved".into(), Path::to_string_lossy);
        write!(
            formatter,
            "  id           {id}\n\
             \x20 position     block {height}, index {index}\n\
             \x20 certificate  {file} (verified against genesis)"
        )
    }
}

/// A payment, and the name of any hold that it made.
#[derive(Serialize)]
pub struct Described {
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<HoldId>,
    #[serde(flatten)]
    paid: Paid,
}

impl From<Paid> for Described {
    fn from(paid: Paid) -> Self {
        Self {
            hold: HoldId::of(&SignedTransfer::from(paid.transfer).transfer, paid.position),
            paid,
        }
    }
}

impl fmt::Display for Described {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.paid.fmt(formatter)
    }
}

/// A sentence, and perhaps some indented lines.
pub fn describe(transfer: &Transfer, position: Position, opened: Option<AccountId>) -> String {
    let (Transfer { from, amount, .. }, signer) = (*transfer, transfer.signer());
    let Terms { reference, action, .. } = transfer.to.terms();
    let deed = match action {
        Action::Pay { to } => format!("paid {amount} to account {to}"),
        Action::Open { owner, .. } | Action::OpenWithMandate { owner, .. } => match opened {
            Some(account) => format!("paid {amount} to the new account {account}"),
            None => format!("paid {amount} to a new account for {owner}"),
        },
        Action::Split { .. } => format!("paid {amount} in all"),
        Action::Hold { to, .. } => format!("set {amount} aside for account {to}"),
        Action::Capture { payer, .. } => {
            format!("took {amount} of account {payer}'s hold, and freed the rest")
        }
        Action::Freeze { account } => format!("froze account {account}"),
        Action::Unfreeze { account } => format!("unfroze account {account}"),
        Action::ReplaceKey { account, owner } => format!("gave account {account} the key {owner}"),
        Action::SetController { account, controller } => {
            format!("made account {controller} the controller of account {account}")
        }
        Action::Cancel | Action::Decline { .. } => {
            format!("cancelled account {from}'s transfer, which can never be paid")
        }
        Action::Tap { card, counter, .. } => {
            format!("collected {amount} for tap {counter} of account {card}")
        }
        Action::Mandate { account, mandate } if mandate.is_revocation() => {
            format!("revoked account {account}'s mandate for account {}", mandate.to)
        }
        Action::Mandate { account, .. } => format!("gave a mandate on account {account}"),
        Action::Draw { payer, lasts_ms: 0, .. } => format!("drew {amount} from account {payer}"),
        Action::Draw { payer, .. } => format!("set {amount} of account {payer} aside for itself"),
    };
    let mut lines = vec![format!("Account {signer} {deed}.")];
    if let Action::Split { legs } | Action::Capture { legs, .. } | Action::Draw { legs, .. } =
        action
    {
        lines.extend(
            legs.iter().map(|leg| format!("leg          {} to account {}", leg.amount, leg.to)),
        );
    }
    if let Action::Mandate { mandate, .. } | Action::OpenWithMandate { mandate, .. } = action
        && !mandate.is_revocation()
    {
        let Mandate { to, cap, period_ms, .. } = mandate;
        lines.push(format!("mandate      account {to} may draw {}", in_words(cap, period_ms)));
    }
    lines.extend(HoldId::of(transfer, position).map(|hold| format!("hold         {hold}")));
    if !reference.is_empty() {
        lines.push(format!("reference    {reference:?}"));
    }
    lines.join("\n  ")
}
