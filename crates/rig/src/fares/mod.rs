//! The rules of `docs/wire.md` for transfers with terms, for the checker and the audit, and traffic to try them with.
//!
//! The rules share no logic with the ledger, nor with the methods of a transfer that the ledger uses.

mod deeds;
mod mandates;
mod mischief;
mod reading;
mod rush;

pub use self::{
    deeds::{Base, Deeds},
    mischief::Mischief,
    reading::{Reading, is_signed},
    rush::Rush,
};
