//! From a command line to a change, and the file in which that goes round.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use tollway_daemon::{Address, Config};
use tollway_datadir::read_json;
use tollway_protocol::{
    Amount, Appointment, Boundary, ChainSpec, Change, Edit, Hash, Joiner, Limits, SignedChange,
    Timestamp, ValidatorSecret, Version, api::Hex,
};

use crate::connection::Trust;

/// Time for every node to connect to a new validator.
const JOINING_NOTICE: Duration = Duration::from_secs(10);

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
    /// Add a validator, by the card that `change keygen --address` wrote.
    #[arg(long, value_name = "CARD")]
    add: Vec<PathBuf>,
    /// On a test network: make the follower with this number a validator.
    #[arg(long, value_name = "NODE")]
    add_node: Vec<u16>,
    /// Remove the validator with this number.
    #[arg(long, value_name = "VALIDATOR")]
    remove: Vec<u16>,
    /// Have peers call a validator at a new address.
    #[arg(long = "move", value_name = "VALIDATOR=HOST:PORT", value_parser = parse_move)]
    moves: Vec<(u16, Address)>,
    /// The most transfers in a block.
    #[arg(long)]
    block_transfers_max: Option<u32>,
    /// The most batches in a block.
    #[arg(long)]
    block_batches_max: Option<u32>,
    /// A block size that every validator must be able to execute.
    #[arg(long)]
    block_transfers_floor: Option<u32>,
    /// The most transfers that all lanes together carry in one block interval.
    #[arg(long)]
    lanes_transfers_max: Option<u32>,
    /// How long after the chain has recorded it the change comes into force [default: for a rise in
    /// fees twice a transfer's longest lifetime, for a new validator 10s, and for either 5s on a test
    /// network. Otherwise one block]. A change of validators or limits takes at least k + 1 blocks
    #[arg(long)]
    notice: Option<humantime::Duration>,
    /// How long the operators have to approve and submit it.
    #[arg(long, default_value = "7days")]
    valid_for: humantime::Duration,
}

impl Wanted {
    /// Those that would change something in the newest epoch.
    pub fn edits(&self, spec: &ChainSpec, trust: &Trust) -> Result<Vec<Edit>> {
        let limits = [
            self.block_transfers_max,
            self.block_batches_max,
            self.block_transfers_floor,
            self.lanes_transfers_max,
        ];
        let names_a_rule = self.fee.or(self.opening_fee).is_some()
            || self.protocol_version.is_some()
            || limits.iter().any(Option::is_some);
        let nodes = [
            self.operators.len(),
            self.add.len(),
            self.add_node.len(),
            self.remove.len(),
            self.moves.len(),
        ];
        ensure!(
            names_a_rule || nodes != [0; 5],
            "give --fee, --add, --remove or another of the changes that --help lists"
        );
        let (epoch, mut edits) = (spec.newest_epoch(), self.edits_of_validators(spec, trust)?);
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
        let limits = Limits {
            block_transfers_max: self.block_transfers_max.unwrap_or(rules.block_transfers_max),
            block_batches_max: self.block_batches_max.unwrap_or(rules.block_batches_max),
            block_transfers_floor: self
                .block_transfers_floor
                .unwrap_or(rules.block_transfers_floor),
            lanes_transfers_max: self.lanes_transfers_max.unwrap_or(rules.lanes_transfers_max),
        };
        if limits != rules.into() {
            edits.push(Edit::Limits(limits));
        }
        Ok(edits)
    }

    fn edits_of_validators(&self, spec: &ChainSpec, trust: &Trust) -> Result<Vec<Edit>> {
        let (epoch, mut edits) = (spec.newest_epoch(), Vec::new());
        for &number in &self.remove {
            ensure!(number < epoch.next_validator_number(), "there is no validator {number}");
            edits.extend(epoch.numbered(number).map(|validator| Edit::Leave(validator.identity)));
        }
        for card in &self.add {
            let joiner: Joiner = read_json(card)?;
            parse_address(&joiner.address)
                .with_context(|| format!("{} has a bad address", card.display()))?;
            edits.push(Edit::Join(joiner.into()));
        }
        for &node in &self.add_node {
            let folder = trust.folder().context("--add-node needs the --dir of a test network")?;
            let config = Config::read(&folder.path().join(format!("node-{node}")))?;
            let seed = folder.test_seed()?;
            let identity = ValidatorSecret::from_seed(seed.node_seed(node)).identity.public();
            let first = Config::read(&folder.path().join("node-0"))
                .map(|it| it.followers)
                .unwrap_or_default();
            let listed =
                first.into_iter().find(|it| it.identity == identity).and_then(|it| it.address);
            let address = listed.map_or(config.listen.to_string(), |it| it.to_string());
            edits.push(seed.joining(spec, node, address));
        }
        edits.retain(
            |edit| !matches!(edit, Edit::Join(it) if epoch.index_of(&it.keys.identity).is_some()),
        );
        for (number, address) in &self.moves {
            let validator = epoch
                .numbered(*number)
                .with_context(|| format!("there is no validator {number}"))?;
            let edit = Edit::Address { identity: validator.identity, address: address.to_string() };
            let earlier = spec.boundaries().flat_map(|boundary| &boundary.signed.change.edits);
            let is_its = |it: &&Edit| matches!(it, Edit::Address { identity, .. } if *identity == validator.identity);
            if earlier.filter(is_its).last() != Some(&edit) {
                edits.push(edit);
            }
        }
        Ok(edits)
    }

    /// `usual_notice` replaces the default for a rise in fees or a new validator.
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
            _ => false,
        });
        let notice = match self.notice {
            Some(notice) => *notice,
            // One lifetime for clients to hear of it, and one for what they had signed by then.
            None if is_rise => usual_notice.unwrap_or(2 * rules.lifetime_max()),
            None if edits.iter().any(|edit| matches!(edit, Edit::Join(_))) => {
                usual_notice.unwrap_or(JOINING_NOTICE)
            }
            None => Duration::ZERO,
        };
        let blocks = notice.as_millis().div_ceil(rules.block_interval_ms.into()).max(1);
        let expires_at = Timestamp::from(SystemTime::now()).plus(*self.valid_for);
        let mut change =
            Change::ending(ended, blocks.try_into().unwrap_or(u32::MAX), expires_at, edits);
        if change.is_handover() {
            // A gateway may be k blocks behind, and must know of a handover before it comes.
            change.notice_blocks = change.notice_blocks.max(spec.k() as u32 + 1);
        }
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

fn parse_move(text: &str) -> Result<(u16, Address)> {
    let (number, address) = text.split_once('=').context("write it as VALIDATOR=HOST:PORT")?;
    Ok((number.parse()?, parse_address(address)?))
}

fn parse_address(text: &str) -> Result<Address> {
    text.parse().map_err(|error| anyhow!("{error}"))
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
