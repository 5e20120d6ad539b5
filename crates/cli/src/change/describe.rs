//! What `tollway change` prints. All of it is worked out from what is signed, and none is the proposer's word.

use std::{
    fmt,
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use serde::Serialize;
use tollway_protocol::{
    ChainSpec, Edit, Epoch, Hash, Height, Joiner, PublicKey, SignedChange, Timestamp,
    ValidatorIndex,
};

#[derive(Serialize)]
pub struct Described {
    id: Hash,
    epoch: u32,
    differences: Vec<Difference>,
    notice_blocks: u32,
    notice_ms: u64,
    expires_at: Timestamp,
    approved_by: Vec<u16>,
    approvals_needed: usize,
    /// Null until the chain is known to have recorded it.
    first_height: Option<Height>,
    in_force: bool,
}

#[derive(Serialize)]
struct Difference {
    what: String,
    from: Option<String>,
    to: Option<String>,
}

#[derive(Serialize)]
pub struct History {
    pub changes: Vec<Described>,
}

#[derive(Serialize)]
pub struct Appointed {
    pub key: PublicKey,
    pub key_file: PathBuf,
    pub card: PathBuf,
}

impl Described {
    pub fn new(
        spec: &ChainSpec,
        SignedChange { change, approvals }: &SignedChange,
    ) -> Result<Self> {
        let ended = spec.ended_by(change)?;
        let recorded = spec.boundaries().find(|boundary| boundary.signed.change == *change);
        Ok(Self {
            id: change.id(),
            epoch: change.epoch,
            differences: change
                .edits
                .iter()
                .flat_map(|edit| Difference::new(ended, edit))
                .collect(),
            notice_blocks: change.notice_blocks,
            notice_ms: u64::from(change.notice_blocks) * ended.rules().block_interval_ms,
            expires_at: change.expires_at,
            approved_by: approvals
                .iter()
                .map(|approval| ended.number_of(ValidatorIndex(approval.validator)))
                .collect(),
            approvals_needed: ended.quorum(),
            first_height: recorded.map(|boundary| boundary.first_height),
            in_force: recorded.is_some() && spec.begun_epoch().number() >= change.epoch,
        })
    }
}

impl Difference {
    fn new(ended: &Epoch, edit: &Edit) -> Vec<Self> {
        let rules = ended.rules();
        let number = |identity| {
            ended.number_of(ended.index_of(identity).expect("the change has been checked"))
        };
        let difference = match edit {
            Edit::Fee(fee) => Self::of("fee", Some(rules.fee), Some(*fee)),
            Edit::OpeningFee(fee) => Self::of("opening fee", Some(rules.opening_fee), Some(*fee)),
            Edit::Version(new) => Self::of("protocol version", Some(rules.version), Some(*new)),
            Edit::Operator(new) => {
                let what = format!("operator of validator {}", number(&new.identity));
                Self::of(&what, ended.operator_of(&new.identity), Some(new.key))
            }
            Edit::Leave(identity) => {
                Self::of(&format!("validator {}", number(identity)), Some(identity), None)
            }
            Edit::Join(joiner) => {
                let Joiner { keys, address, operator, .. } = &**joiner;
                let new =
                    format!("{} at {address:?}, with the operator {}", keys.identity, operator.key);
                Self::of("new validator", None, Some(new))
            }
            Edit::Address { identity, address } => Self::of(
                &format!("new address of validator {}", number(identity)),
                None,
                Some(format!("{address:?}")),
            ),
            Edit::Limits(new) => {
                let limits = [
                    ("block_transfers_max", rules.block_transfers_max, new.block_transfers_max),
                    ("block_batches_max", rules.block_batches_max, new.block_batches_max),
                    (
                        "block_transfers_floor",
                        rules.block_transfers_floor,
                        new.block_transfers_floor,
                    ),
                    ("lanes_transfers_max", rules.lanes_transfers_max, new.lanes_transfers_max),
                ];
                let changed = limits.into_iter().filter(|(_, from, to)| from != to);
                return changed
                    .map(|(what, from, to)| Self::of(what, Some(from), Some(to)))
                    .collect();
            }
        };
        vec![difference]
    }

    fn of<T: ToString>(what: &str, from: Option<T>, to: Option<T>) -> Self {
        let [from, to] = [from, to].map(|value| value.as_ref().map(T::to_string));
        Self { what: what.into(), from, to }
    }
}

impl History {
    pub fn of(spec: &ChainSpec) -> Result<Self> {
        let changes = spec.boundaries().map(|boundary| Described::new(spec, &boundary.signed));
        Ok(Self { changes: changes.collect::<Result<_>>()? })
    }
}

impl fmt::Display for Described {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, epoch, notice_blocks, approved_by, approvals_needed, .. } = self;
        writeln!(formatter, "Change {id}\n  begins epoch {epoch}")?;
        for Difference { what, from, to } in &self.differences {
            let [from, to] = [from, to].map(|value| value.as_deref().unwrap_or("none"));
            writeln!(formatter, "  {what}: {from} -> {to}")?;
        }
        let approvals = approved_by.len();
        writeln!(
            formatter,
            "  approvals: {approvals}, of {approvals_needed} needed, for validators {approved_by:?}"
        )?;
        match self.first_height {
            Some(first) if self.in_force => write!(formatter, "  in force from block {first}"),
            Some(first) => write!(formatter, "  recorded, and comes into force with block {first}"),
            None => {
                let notice = humantime::format_duration(Duration::from_millis(self.notice_ms));
                writeln!(formatter, "  notice: {notice_blocks} blocks, or about {notice}")?;
                // The end of the year 9999, which is the last time that can be written.
                let expiry = Duration::from_millis(self.expires_at.0.min(253_402_300_799_000));
                let expiry = humantime::format_rfc3339_seconds(UNIX_EPOCH + expiry);
                write!(formatter, "  can be submitted until {expiry}")
            }
        }
    }
}

impl fmt::Display for History {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.changes.is_empty() {
            return write!(formatter, "No change has been made.");
        }
        let changes = Vec::from_iter(self.changes.iter().map(Described::to_string));
        write!(formatter, "{}", changes.join("\n"))
    }
}

impl fmt::Display for Appointed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (key, secret, card) = (self.key, self.key_file.display(), self.card.display());
        write!(
            formatter,
            "The operator's key is {key}, and its secret is in {secret}.\n\
             Send {card} to whoever proposes the change."
        )
    }
}
