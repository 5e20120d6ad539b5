//! What a node may do and say when it may have lost data, fallen behind or met another chain.
//! `docs/design/vote-safety.md` has the proofs.
//!
//! Nothing here checks a signature. The node does that first, and passes in views and heights.

mod catch_up;
mod choice;
mod condition;
mod confirmation;
mod conflict;
mod fence;
pub mod fetch;
mod floor;
mod freshness;
mod history;
mod join;
pub mod limits;
pub mod links;
mod promise;
pub mod voters;
mod votes;

pub use self::{
    catch_up::{CatchUp, is_snapshot_due},
    choice::Choice,
    condition::{Activity, Condition},
    confirmation::Confirmation,
    conflict::Conflict,
    fence::{
        BLANK_TERMS, Fence, FenceAction, FenceEvent, HeldVotes, PeerStatus, SealedVote, Sealer,
        VoteGuard,
    },
    floor::Floor,
    freshness::{Lease, Progress, ReadRound, VotedHeight},
    history::{FillRound, Refill},
    join::Join,
    promise::Promises,
    votes::{Kind, SeenVotes, Signed, VoteLog},
};
