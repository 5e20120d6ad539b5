//! Whether this validator's votes count now, and the time that it dates and judges blocks by.

use std::time::{Duration, SystemTime};

use tollway_core::{clock::SteadyClock, voter::Hindrance};
use tollway_protocol::Timestamp;

use super::view_timeout;
use crate::{Host, Watch, chain::ChainHandle, limits, sync::Freshness};

#[derive(Clone)]
pub struct Standing {
    host: Host,
    chain: ChainHandle,
    freshness: Freshness,
    clock: Watch<SteadyClock>,
    /// When the engine started, or was last told to vote for a block.
    active_at: Watch<SystemTime>,
}

impl Standing {
    pub fn new(host: Host, chain: ChainHandle, freshness: Freshness) -> Self {
        let clock = Watch::new(SteadyClock::new(host.now(), host.clock()));
        Self { active_at: Watch::new(host.clock()), host, chain, freshness, clock }
    }

    pub fn now(&self) -> Timestamp {
        let chain = self.chain.snapshot();
        let committed = chain.ordered().map_or(Timestamp(0), |header| header.time);
        let reached = committed.minus(chain.rules().clock_tolerance());
        self.clock.update(|clock| clock.read(self.host.now(), self.host.clock(), reached))
    }

    pub fn hindrance(&self) -> Option<Hindrance> {
        Hindrance::find(&self.chain.snapshot(), self.freshness.proven_height(), self.now())
    }

    /// How far the last committed block is dated ahead of the clock, if that keeps it from voting.
    pub fn clock_behind(&self) -> Option<Duration> {
        match self.hindrance()? {
            Hindrance::ClockBehind(behind) => Some(behind),
            Hindrance::LeftBehind => None,
        }
    }

    /// Returns once a vote for a block may be cast. A validator casts none while it says that it is not voting.
    pub async fn vouch(&self) {
        while self.hindrance().is_some() {
            self.host.sleep(limits::FETCH_RETRY).await;
        }
        self.note_active();
    }

    pub fn note_active(&self) {
        self.active_at.set(self.host.clock());
    }

    /// No quorum answers it, and it has had no block to vote for. Answers alone would not show that, since
    /// over a slow link they can come too late for the lease while its votes still count.
    pub fn is_cut_off(&self) -> bool {
        let idle_max = view_timeout(self.chain.snapshot().rules()) * limits::IDLE_VIEWS_MAX;
        self.freshness.quorum_height().is_none() && self.host.since(self.active_at.get()) > idle_max
    }
}
