//! The changes that a network has made, and a new one.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Hex;
use crate::{
    Amount, ApprovalProof, Boundary, BoundaryError, ChainSpec, Finality, Hash, Height,
    SignedChange, Version,
};

/// Once a change has been recorded, every answer has these headers: the number of the newest epoch that
/// the node knows, and that of its last committed block.
pub const NEWEST_EPOCH_HEADER: &str = "tollway-newest-epoch";
pub const EPOCH_HEADER: &str = "tollway-epoch";

/// Epochs in one answer.
pub const EPOCHS_MAX: usize = 16;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EpochsQuery {
    /// The number of the first epoch to list. The default is 0, which began at genesis.
    pub from: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Epochs {
    /// In order. The last may not have begun.
    pub epochs: Vec<Epoch>,
    /// Proves the node's last committed block, and so which epochs have begun. Only the last page has it.
    #[schema(value_type = Option<String>)]
    pub latest: Option<Hex<Finality>>,
    /// Leads from the newest epoch's mark to the header in `latest`, and so proves that no epoch is left out.
    /// It is missing before the first change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub mark_path: Option<Hex<Vec<Hash>>>,
}

impl Epochs {
    /// All that `spec` knows, as a client saves them beside genesis. Whoever starts from them takes no
    /// word of the validators that had retired by then.
    pub fn known_to(spec: &ChainSpec) -> Self {
        let latest = spec.epochs().skip(1).filter_map(|epoch| epoch.proof.get()).last();
        // One that was accepted before a handover was known may be by retired keys.
        let latest = latest.filter(|proof| proof.verify_prefix(spec).is_ok()).cloned().map(Hex);
        let epochs = spec.epochs().map(|epoch| epoch.as_ref().into()).collect();
        Self { epochs, latest, mark_path: None }
    }

    /// Verifies them, and adds them to `spec`. It takes a pairing for each that is new.
    pub fn add_to(self, spec: &ChainSpec) -> Result<(), BoundaryError> {
        let mut boundaries = self.epochs.into_iter().filter_map(|epoch| epoch.boundary);
        boundaries.try_for_each(|Hex(boundary)| spec.extend(boundary))?;
        if let Some(Hex(latest)) = self.latest {
            latest.verify_prefix(spec)?;
        }
        Ok(())
    }
}

/// The other fields follow from `boundary` and the epochs before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Epoch {
    pub epoch: u32,
    pub first_height: Height,
    pub fee: Amount,
    pub opening_fee: Amount,
    pub protocol_version: Option<Version>,
    /// Their numbers.
    #[serde(default)]
    pub validators: Vec<u16>,
    /// Its signed change, and proof that the chain has recorded that. Epoch 0 has none.
    #[schema(value_type = Option<String>)]
    pub boundary: Option<Hex<Boundary>>,
}

impl From<&crate::Epoch> for Epoch {
    fn from(epoch: &crate::Epoch) -> Self {
        Self {
            epoch: epoch.number(),
            first_height: epoch.first_height(),
            fee: epoch.rules().fee,
            opening_fee: epoch.rules().opening_fee,
            protocol_version: Some(epoch.rules().version),
            validators: epoch.numbers().to_vec(),
            boundary: epoch.boundary().cloned().map(Hex),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewChange {
    /// With the approvals of a quorum of operators.
    #[schema(value_type = String)]
    pub change: Hex<SignedChange>,
    /// If true, the change is not passed on. It is refused if it would stop a node or the chain, or lose history.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dry_run: bool,
    /// For a `dry_run` at a private node, in place of a token: proof that an operator has approved the change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub approval_proof: Option<Hex<ApprovalProof>>,
}
