//! From a command line to a change, and the file in which that goes round.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use tollway_node::process::read_json;
use tollway_protocol::{
    Amount, Appointment, Boundary, ChainSpec, Change, Edit, Hash, SignedChange, Timestamp, Version,
    api::Hex,
};

#[derive(Args)]
#[command(next_help_heading = "The change")]
pub struct Wanted {
    /// The new fee for a payment.
    #[arg(long)]
    fee: Option<Amount>,
    /// The new fee for opening an account.
    #[arg(long)]
    opening_fee: Option<Amount>,
    /// Raise the protocol version, once every node runs a program that has it.
    #[arg(long, value_name = "VERSION")]
    protocol_version: Option<u16>,
    /// Appoint or replace an operator's key, by the card that `change keygen` wrote.
    #[arg(long = "operator", value_name = "CARD")]
    operators: Vec<PathBuf>,
    /// Remove the validator with this number. This release refuses it.
    #[arg(long, value_name = "VALIDATOR", hide = true)]
    remove: Vec<u16>,
    /// How long after the chain has recorded it the change comes into force [default: for a rise in
    /// fees twice a transfer's longest lifetime, or 5s on a test network. Otherwise one block]
    #[arg(long)]
    notice: Option<humantime::Duration>,
    /// How long the operators have to approve and submit it.
    #[arg(long, default_value = "7days")]
    valid_for: humantime::Duration,
}

impl Wanted {
    /// Those that would change something in the newest epoch.
    pub fn edits(&self, spec: &ChainSpec) -> Result<Vec<Edit>> {
        ensure!(
            self.remove.is_empty(),
            "this release cannot change the validators of a running network: that takes a new genesis"
        );
        ensure!(
            self.fee.or(self.opening_fee).is_some()
                || self.protocol_version.is_some()
                || !self.operators.is_empty(),
            "give --fee, --opening-fee, --protocol-version or --operator. Any other change takes a new genesis"
        );
        let (epoch, mut edits) = (spec.newest_epoch(), Vec::new());
        for card in &self.operators {
            let appointment: Appointment = read_json(card)?;
            if epoch.operator_of(&appointment.identity) != Some(appointment.key) {
                edits.push(Edit::Operator(appointment));
            }
        }
        let rules = epoch.rules();
        edits.extend(self.fee.filter(|&fee| fee != rules.fee).map(Edit::Fee));
        edits
            .extend(self.opening_fee.filter(|&fee| fee != rules.opening_fee).map(Edit::OpeningFee));
        if let Some(version) = self.protocol_version.map(Version).filter(|&it| it != rules.version)
        {
            let newest = Version::NEWEST;
            ensure!(
                version.is_supported(),
                "this program has only protocol versions up to {newest}"
            );
            edits.push(Edit::Version(version));
        }
        Ok(edits)
    }

    /// `usual_notice` replaces the default for a rise in fees.
    pub fn draft(
        &self,
        spec: &ChainSpec,
        edits: Vec<Edit>,
        usual_notice: Option<Duration>,
    ) -> Result<Change> {
        let ended = spec.newest_epoch();
        let rules = ended.rules();
        let is_rise = edits.iter().any(|edit| match *edit {
            Edit::Fee(fee) => fee > rules.fee,
            Edit::OpeningFee(fee) => fee > rules.opening_fee,
            Edit::Operator(_) | Edit::Version(_) => false,
        });
        let notice = match self.notice {
            Some(notice) => *notice,
            // One lifetime for clients to hear of it, and one for what they had signed by then.
            None if is_rise => usual_notice.unwrap_or(2 * rules.lifetime_max()),
            None => Duration::ZERO,
        };
        let blocks = notice.as_millis().div_ceil(rules.block_interval_ms.into()).max(1);
        let expires_at = Timestamp::from(SystemTime::now()).plus(*self.valid_for);
        let change =
            Change::ending(ended, blocks.try_into().unwrap_or(u32::MAX), expires_at, edits);
        change.check(spec, ended).context("the change is not valid")?;
        let validators = 0..ended.validators().len() as u16;
        let able = validators.filter_map(|validator| change.approver(ended, validator)).count();
        ensure!(
            able >= ended.quorum(),
            "it needs the approval of {} operators, and only {able} are appointed. First make a change \
             that has nothing but --operator",
            ended.quorum()
        );
        Ok(change)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    network: Hash,
    signed: SignedChange,
    /// The earlier changes, so that a machine that has only genesis can tell what this one alters.
    earlier: Vec<Hex<Boundary>>,
}

impl File {
    pub fn new(spec: &ChainSpec, signed: SignedChange) -> Self {
        let earlier = spec.boundaries().filter(|it| it.signed.change.epoch < signed.change.epoch);
        Self { network: spec.id(), earlier: earlier.cloned().map(Hex).collect(), signed }
    }
}

/// Checks all of it but the number of approvals, and adds the earlier epochs to `spec`.
pub fn read(path: &Path, spec: &ChainSpec) -> Result<SignedChange> {
    let File { network, signed, earlier } = read_json(path)?;
    let check = || {
        ensure!(network == spec.id(), "it is for another network, {network}");
        earlier.into_iter().try_for_each(|Hex(boundary)| spec.extend(boundary))?;
        let ended = spec.ended_by(&signed.change)?;
        signed.change.check(spec, ended)?;
        Ok(signed.check_approvals(spec, ended, &signed.approvals)?)
    };
    check().with_context(|| format!("{} holds no valid change", path.display()))?;
    Ok(signed)
}
