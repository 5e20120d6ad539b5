//! The ledger's behaviour, through its public interface.

mod branching;
mod carried_over;
mod chain;
#[path = "../../../protocol/tests/protocol/committee.rs"]
mod committee;
mod execution;
mod fares;
mod live_ids;
mod mandates;
mod model;
mod proofs;
mod queue;
mod reserve;
mod rule;
mod salt;
mod slices;
mod snapshots;
mod throttle;
mod write_sets;
