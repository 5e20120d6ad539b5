//! Checking a proof of a validator's misbehaviour.

use std::fmt;

use anyhow::{Context, Result, anyhow};
use serde::Serialize;
use tollway_node::misbehaviour::{Accusation, Offence};
use tollway_protocol::{ChainSpec, PublicKey};

use crate::exit::Exit;

#[derive(Serialize)]
pub struct Conviction {
    validator: u16,
    identity: PublicKey,
    offence: Offence,
}

pub fn verify(accusation: &Accusation, spec: &ChainSpec) -> Result<Conviction> {
    let validator = accusation.verify(spec, &mut rand::rng());
    // Version 0.2.0 saved no epochs with a proof.
    if validator.is_err() && accusation.may_be_of_unknown_validator(spec) {
        let advice = anyhow!(
            "it is not of the validators known here, and there may be later ones. Put the \
             network's latest epochs.json beside genesis"
        );
        return Err(advice.context(Exit::Unknown));
    }
    let validator = validator.context(Exit::Unproven)?;
    let identity = spec
        .epochs()
        .find_map(|epoch| epoch.numbered(validator))
        .expect("it was a validator")
        .identity;
    Ok(Conviction { validator, identity, offence: accusation.offence() })
}

impl fmt::Display for Conviction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { validator, identity, offence } = self;
        let signed = match offence {
            Offence::ForkedLane => "two batches for one place in its lane",
            Offence::ConflictingVotes => "two votes that conflict in one view",
        };
        write!(
            formatter,
            "Validator {validator} signed {signed} (verified against genesis).\n  identity  {identity}"
        )
    }
}
