//! `tollway status`.

use std::{fmt, time::Duration};

use anyhow::{Result, ensure};
use indicatif::HumanDuration;
use serde::Serialize;
use tollway_daemon::{Config, checkup, notes};
use tollway_protocol::{Hash, Height, Timestamp, api::Gap};

use super::{Options, live::Live};

/// For a node that does not say after how long it takes a peer for silent.
const SILENCE_MS: u64 = 10_000;

#[derive(Serialize)]
pub struct Summary {
    network: Hash,
    version: String,
    commit: Option<String>,
    protocol_version: u16,
    /// Null for a follower.
    pub validator: Option<u16>,
    pub voting: bool,
    pub activity: String,
    ordered_height: Height,
    executed_height: Height,
    /// How far its execution trails what f + 1 validators say of theirs, or else its own last block.
    /// Null if it does not hear so many.
    blocks_behind: Option<u64>,
    /// How many more validators may stop with the chain going on. It is this node's view.
    spare_validators: Option<i64>,
    /// How many more may lose their disks with no history lost. At most 0 unless a validator may stop.
    spare_disks: Option<i32>,
    pub silent_validators: Vec<u16>,
    pub gaps: Vec<Gap>,
    pub disk_days: Option<u32>,
    /// How many changes are in force. Null from a node of 0.3.0, which tells of no coming one either.
    epoch: Option<u64>,
    pub coming_change: Option<ComingChange>,
    last_backup_ms: Option<Timestamp>,
    time_ms: Timestamp,
}

#[derive(Serialize)]
pub struct ComingChange {
    first_height: u64,
    /// At the usual pace of blocks.
    seconds_left: u64,
    protocol_version: u64,
    /// Whether the running program has that version.
    pub is_supported: bool,
}

pub fn status(Options { dir }: &Options) -> Result<Summary> {
    if !checkup::is_running(dir)? {
        ensure!(Config::path(dir).try_exists()?, "{} has no node.toml", dir.display());
        anyhow::bail!("the node is not running. `tollway doctor` checks whether it could");
    }
    Ok(Summary::of(&Live::ask(dir)?, notes::last_backup(dir)))
}

impl Summary {
    pub(super) fn of(live: &Live, last_backup_ms: Option<Timestamp>) -> Self {
        let status = live.status.clone();
        let mut heights = Vec::from_iter(status.peers.iter().filter_map(|it| it.executed_height));
        heights.sort_unstable_by(|one, other| other.cmp(one));
        // Up to f of them may lie.
        let faults = status.peers.len().saturating_sub(1) / 3;
        let vouched = heights.get(faults).copied();
        let top = vouched.unwrap_or_default().max(status.ordered_height);
        let silence_max_ms = live.metric("tollway_peer_silence_max_ms").unwrap_or(SILENCE_MS);
        let silent =
            status.peers.iter().filter(|it| it.silent_ms.is_none_or(|ms| ms >= silence_max_ms));
        let silent_validators = Vec::from_iter(silent.map(|peer| peer.validator));
        let hears_enough = status.peers.len() - silent_validators.len() > faults;
        let voters = live.metric("tollway_validators_voting").zip(live.metric("tollway_quorum"));
        Self {
            network: status.network,
            commit: live.commit().map(String::from),
            protocol_version: status.protocol_version.0,
            validator: status.validator,
            voting: status.voting,
            ordered_height: status.ordered_height,
            executed_height: status.executed_height,
            blocks_behind: hears_enough.then(|| top.above(status.executed_height)),
            spare_validators: voters.map(|(voting, quorum)| voting as i64 - quorum as i64),
            spare_disks: status.spare,
            silent_validators,
            disk_days: status.disk_days,
            epoch: live.metric("tollway_epoch"),
            coming_change: ComingChange::of(live, top),
            last_backup_ms,
            time_ms: status.time_ms,
            version: status.version,
            activity: status.activity,
            gaps: status.gaps,
        }
    }
}

impl ComingChange {
    /// The node counts from its own last block, and the chain may be further on, at `top`.
    fn of(live: &Live, top: Height) -> Option<Self> {
        let protocol_version = live.metric("tollway_change_protocol_version")?;
        let first = Height(live.metric("tollway_change_height")?);
        let [left, own_left] = [top, live.status.ordered_height].map(|it| first.above(it.next()));
        let own_seconds = live.metric("tollway_change_seconds_left").filter(|_| left > 0)?;
        Some(Self {
            first_height: first.0,
            seconds_left: (own_seconds as f64 * left as f64 / own_left as f64) as u64,
            protocol_version,
            is_supported: protocol_version <= live.metric("tollway_newest_protocol_version")?,
        })
    }
}

impl fmt::Display for ComingChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_height, protocol_version, .. } = self;
        let left = HumanDuration(Duration::from_secs(self.seconds_left));
        write!(formatter, "a change takes effect at block {first_height}, in about {left}")?;
        if !self.is_supported {
            write!(
                formatter,
                ", with protocol version {protocol_version}, which this program lacks"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { network, version, protocol_version, activity, blocks_behind, .. } = self;
        let role = self.validator.map_or("Follower".into(), |number| format!("Validator {number}"));
        write!(formatter, "{role} of network {network}")?;
        let mut row = |name: &str, text: String| write!(formatter, "\n  {name:<12} {text}");
        let commit = self.commit.as_deref().unwrap_or("unknown");
        row("program", format!("{version} ({commit}), at protocol version {protocol_version}"))?;
        row("voting", format!("{} ({activity})", if self.voting { "yes" } else { "no" }))?;
        let (ordered, executed) = (self.ordered_height, self.executed_height);
        let behind = blocks_behind.map_or("not known how far".into(), |blocks| blocks.to_string());
        row("blocks", format!("{ordered} ordered, {executed} executed, {behind} behind"))?;
        row(
            "may stop",
            match self.spare_validators {
                Some(spare @ 1..) => format!("{spare} more validator(s)"),
                Some(0) => "no validator: restart none".into(),
                Some(_) if self.voting && self.coming_change.is_some() => {
                    "none: this node sees no quorum for the coming change".into()
                }
                // Without a quorum those that run stop saying that they vote, so the count would mislead.
                Some(_) => "none: this node sees no quorum voting".into(),
                None => "not known".into(),
            },
        )?;
        row("may wipe", may_wipe(self.spare_disks, self.spare_validators).into())?;
        if !self.silent_validators.is_empty() {
            row("silent", format!("validator(s) {}", list(&self.silent_validators)))?;
        }
        if !self.gaps.is_empty() {
            row("missing", list(&self.gaps))?;
        }
        if let Some(days) = self.disk_days {
            row("disk", format!("full in {days} days"))?;
        }
        // A node that is behind, or hears too few, may not have the block that records or begins a change.
        let is_current = blocks_behind.is_some_and(|blocks| blocks <= ordered.above(executed));
        row(
            "coming",
            match &self.coming_change {
                Some(change) if blocks_behind.is_some() => change.to_string(),
                Some(change) => format!("{change}, as of block {ordered}"),
                None if self.epoch.is_none() => "not known".into(),
                None if is_current => "no change".into(),
                None => format!("no change, as of block {ordered}"),
            },
        )?;
        let age = self.last_backup_ms.map(|time| HumanDuration(self.time_ms.since(time)));
        row("last backup", age.map_or("none on record".into(), |age| format!("{age} ago")))
    }
}

pub fn list(items: &[impl ToString]) -> String {
    Vec::from_iter(items.iter().map(ToString::to_string)).join(", ")
}

/// A wipe is also a stop, so it needs a spare validator as well as a spare disk.
fn may_wipe(spare_disks: Option<i32>, spare_validators: Option<i64>) -> &'static str {
    match (spare_disks, spare_validators) {
        (Some(1..), Some(1..)) => "one validator at a time",
        (Some(..0), _) | (Some(0), Some(1..) | None) => "no validator: history could be lost",
        (_, Some(..=0)) => "no validator: the chain could stop",
        _ => "not known: wipe none",
    }
}

#[cfg(test)]
mod tests {
    use super::may_wipe;

    #[test]
    fn no_wipe_is_allowed_unless_a_validator_may_stop() {
        assert_eq!(may_wipe(Some(1), Some(1)), "one validator at a time");
        assert_eq!(may_wipe(Some(1), Some(0)), "no validator: the chain could stop");
        assert_eq!(may_wipe(Some(1), None), "not known: wipe none");
        assert_eq!(may_wipe(Some(0), Some(1)), "no validator: history could be lost");
    }
}
