//! Whether an operator has agreed to the rules that the assembler of genesis chose.
//!
//! A rule that the operator gives must be exactly so. One that is left out must be the usual one, or in a
//! range where it can do no harm.

use anyhow::{Result, ensure};
use tollway_protocol::{Rules, Version};

use super::rules::RuleOptions;
use crate::output::note;

/// Whether the node has a say in the rules.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// A validator in genesis, before its first start.
    Founder,
    /// The network may be running already, with whatever rules the founders agreed to.
    Latecomer,
}

/// `old` are the rules of the network that the accounts were exported from.
pub fn check(given: &RuleOptions, old: Option<Rules>, chosen: &Rules, role: Role) -> Result<()> {
    let base = old.unwrap_or_default();
    // A fee could empty any account into account 0.
    let Rules { fee, opening_fee, block_batches_max, .. } = *chosen;
    ensure!(
        (fee, opening_fee)
            == (given.fee.unwrap_or(base.fee), given.opening_fee.unwrap_or(base.opening_fee)),
        "genesis has other fees. If you agreed to them, add --fee {fee} --opening-fee {opening_fee}"
    );
    ensure!(
        block_batches_max == base.block_batches_max || role == Role::Latecomer,
        "genesis has a `block_batches_max` of {block_batches_max}, which `tollway genesis` did not write"
    );
    let (mut options, mut is_contradicted) = (Vec::new(), false);
    for Choice { option, chosen, given, is_harmless } in choices(given, old, chosen) {
        if given.map_or(!is_harmless, |given| given != chosen) {
            options.push(format!("--{option} {chosen}"));
            is_contradicted |= given.is_some();
        }
    }
    let options = options.join(" ");
    if !options.is_empty() {
        ensure!(
            role == Role::Latecomer && !is_contradicted,
            "genesis has other rules. If you agreed to them, give {options}"
        );
        note(format_args!("warning: genesis has unusual rules: {options}"));
    }
    Ok(())
}

struct Choice {
    option: &'static str,
    chosen: u64,
    given: Option<u64>,
    is_harmless: bool,
}

fn choices(given: &RuleOptions, old: Option<Rules>, chosen: &Rules) -> [Choice; 10] {
    fn choice<T: Into<u64>>(
        option: &'static str,
        chosen: T,
        given: Option<T>,
        is_harmless: bool,
    ) -> Choice {
        Choice { option, chosen: chosen.into(), given: given.map(T::into), is_harmless }
    }
    let base = old.unwrap_or_default();
    // These could stop the chain, leave a payment no time to be ordered, or let a leader date blocks ahead.
    let Rules {
        k,
        block_interval_ms: interval,
        lifetime_max_ms: lifetime,
        clock_tolerance_ms: tolerance,
        ..
    } = *chosen;
    let is_usual_k = k == base.k || k <= 8;
    let is_usual_interval = interval == base.block_interval_ms || (50..=1000).contains(&interval);
    let is_usual_lifetime =
        lifetime == base.lifetime_max_ms || (10_000..=60_000).contains(&lifetime);
    let is_usual_tolerance =
        tolerance == base.clock_tolerance_ms || (50..=1000).contains(&tolerance);
    // Smaller sizes ration payments, and larger ones may be more than a validator can do.
    let pace = RuleOptions::paced_as(chosen);
    let usual = old.map_or_else(|| pace.first(0), |old| pace.after(old));
    let size = |option, given, of: fn(&Rules) -> u32| {
        choice(option, of(chosen), given, of(chosen) == of(&usual))
    };
    let floor = chosen.block_transfers_floor;
    let is_usual_floor = floor == usual.block_transfers_floor.min(chosen.block_transfers_max);
    [
        choice(
            "protocol-version",
            chosen.version.0,
            given.protocol_version,
            chosen.version == Version::NEWEST,
        ),
        choice("k", k, given.k, is_usual_k),
        choice("block-interval-ms", interval, given.block_interval_ms, is_usual_interval),
        choice("lifetime-ms", lifetime, given.lifetime_ms, is_usual_lifetime),
        choice("clock-tolerance-ms", tolerance, given.clock_tolerance_ms, is_usual_tolerance),
        choice("burn-us", chosen.burn_us, given.burn_us, chosen.burn_us == 0),
        choice("burn-rounds", chosen.burn_rounds, given.burn_rounds, chosen.burn_rounds == 0),
        size("block-transfers-max", given.block_transfers_max, |rules| rules.block_transfers_max),
        choice("block-transfers-floor", floor, given.block_transfers_floor, is_usual_floor),
        size("lanes-transfers-max", given.lanes_transfers_max, |rules| rules.lanes_transfers_max),
    ]
}
