//! The ledger's behaviour, through its public interface.

mod branching;
mod chain;
mod execution;
mod live_ids;
mod model;
mod queue;
mod reserve;
mod rule;
mod snapshots;
mod throttle;
