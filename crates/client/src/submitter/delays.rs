//! Which of the sound gateways get new transfers: the quickest, and as many as the load needs.
//!
//! Waits vary by a block with the moment of sending, so a gateway is compared with the others in the
//! same block. Its *delay* has two parts. Both rest on verified certificates, which nobody can make early.
//!
//! - On the way in, it has *held* a request that missed a block which a later request caught.
//! - On the way back, its *lag* is how long after a block's first certificate its own come.
//!
//! Where blocks have slices, each slice counts as a block here. A light client is mostly alone in its slice,
//! so it also takes an unusually long wait for a lag.
//!
//! A slower gateway waits between its turns in proportion to its delay. So there is no limit for a liar
//! to stay just inside, and a far gateway gets enough requests to show when it has become the better one.

use std::{collections::VecDeque, time::Duration};

use tollway_protocol::{Height, limits::SLICES};

use super::request::Request;
use crate::{
    limits::{DELAY_MEMORY_BLOCKS, PREFERRED_MIN, PREFERRED_ONE_IN},
    timing::Timing,
};

pub(super) struct Delays {
    timing: Timing,
    /// The turns that a delay of the whole slack costs. A longer one makes a request late.
    turns_a_slack: u32,
    /// The last few that brought certificates, oldest first.
    blocks: VecDeque<Block>,
    gateways: Vec<Gateway>,
    turn: u64,
    /// Whether it may keep to gateways that have been quick, and leave the rest untried. With whole blocks a light
    /// client cannot tell which those are, and trying all of a few costs little.
    is_wary: bool,
}

/// A height and a slice's number. The whole block comes after its slices.
type Commit = (Height, u8);

struct Block {
    commit: Commit,
    first_certified_at: Duration,
    /// When the last request that caught it was sent.
    last_sent_at: Duration,
}

#[derive(Clone, Copy, Default)]
struct Gateway {
    last_turn: u64,
    /// Whether it has had a turn since a request to it last ended.
    is_awaited: bool,
    /// The longest that it is known to have held a request. That fades with each block that it serves.
    /// It is no average, since only the requests that leave just before a block can show it.
    held: Duration,
    /// Its lag in the last block that it served, and a moving average of those before.
    last_lag: Option<(Commit, Duration)>,
    earlier_lag: Duration,
}

impl Delays {
    pub fn new(gateways: usize, timing: Timing, turns_a_slack: u32) -> Self {
        let gateways = vec![Gateway::default(); gateways];
        Self { timing, turns_a_slack, blocks: VecDeque::new(), gateways, turn: 0, is_wary: false }
    }

    /// Only for transfers that were submitted once. Others may have been ordered through another gateway.
    /// The lag is taken to be no less than `lag_min`.
    pub fn on_certified(
        &mut self,
        request: &Request,
        (height, slice): (Height, Option<u8>),
        lag_min: Duration,
        now: Duration,
    ) {
        let Request { node, sent_at, heard_at, .. } = *request;
        let commit = (height, slice.unwrap_or(SLICES));
        self.is_wary |= slice.is_some() && self.gateways.len() >= PREFERRED_ONE_IN * PREFERRED_MIN;
        let lag_min = if self.is_wary { lag_min } else { Duration::ZERO };
        if self.blocks.back().is_none_or(|last| last.commit < commit) {
            let commits_a_block = if slice.is_some() { SLICES } else { 1 };
            if self.blocks.len() >= DELAY_MEMORY_BLOCKS as usize * usize::from(commits_a_block) {
                self.blocks.pop_front();
            }
            self.blocks.push_back(Block { commit, first_certified_at: now, last_sent_at: sent_at });
        }
        // A request that was sent after its block had come only repeated an earlier payment.
        let is_own = |block: &Block| block.commit == commit && sent_at <= block.first_certified_at;
        let Some(index) = self.blocks.iter().position(is_own) else { return };
        let (block, gateway) = (&mut self.blocks[index], &mut self.gateways[node]);
        block.last_sent_at = block.last_sent_at.max(sent_at);

        // A certificate waits for the acknowledgement. If that came after the block, it shows only a least lag.
        // That of a slice stands in for the acknowledgement.
        let acknowledged_at = match slice {
            Some(_) => sent_at,
            None => heard_at.min(sent_at + self.timing.acknowledgement),
        };
        let lag = (now - acknowledged_at.max(block.first_certified_at)).max(lag_min);
        if acknowledged_at <= block.first_certified_at || lag > gateway.lag() {
            gateway.note_lag(commit, lag.min(self.timing.slack));
        }
        if let Some(missed) = index.checked_sub(1) {
            let held = self.blocks[missed].last_sent_at.saturating_sub(sent_at);
            gateway.held = gateway.held.max(held.min(self.timing.slack));
        }
    }

    pub fn on_end(&mut self, node: usize) {
        self.gateways[node].is_awaited = false;
    }

    /// A gateway that has not been measured may be slow, so it only replaces one that is clearly so. It ranks last
    /// while its first certificate is awaited, or the slowest would get most just after a client starts.
    fn delay(&self, node: usize) -> Duration {
        match self.gateways[node] {
            Gateway { last_lag: None, is_awaited: false, .. } if self.is_wary => {
                self.timing.slack / 4
            }
            Gateway { last_lag: None, is_awaited: true, .. } if self.is_wary => self.timing.slack,
            gateway => gateway.held + gateway.lag(),
        }
    }

    /// The index of the first of `nodes` that is due a turn. The quickest so many `wanted` always are.
    pub fn choose(&mut self, nodes: &[usize], wanted: usize) -> usize {
        let mut delays = Vec::from_iter(nodes.iter().map(|&node| self.delay(node)));
        let usual = *delays.select_nth_unstable(wanted.clamp(1, nodes.len()) - 1).1;
        let is_due = |&node: &usize| {
            let slacks = self.delay(node).saturating_sub(usual).div_duration_f64(self.timing.slack);
            let waited = self.turn - self.gateways[node].last_turn;
            waited >= (f64::from(self.turns_a_slack) * slacks) as u64
        };
        let index = nodes.iter().position(is_due).expect("the quickest is always due");
        let gateway = &mut self.gateways[nodes[index]];
        (gateway.last_turn, gateway.is_awaited) = (self.turn, true);
        self.turn += 1;
        index
    }
}

impl Gateway {
    /// The slowest certificate of a block counts, so a liar cannot hide it among quick ones.
    fn note_lag(&mut self, commit: Commit, lag: Duration) {
        match &mut self.last_lag {
            Some((last, slowest)) if *last >= commit => return *slowest = lag.max(*slowest),
            Some(_) => self.earlier_lag = self.lag(),
            None => self.earlier_lag = lag,
        }
        self.last_lag = Some((commit, lag));
        self.held -= self.held / DELAY_MEMORY_BLOCKS;
    }

    fn lag(&self) -> Duration {
        let (_, last) = self.last_lag.unwrap_or_default();
        (self.earlier_lag * (DELAY_MEMORY_BLOCKS - 1) + last) / DELAY_MEMORY_BLOCKS
    }
}
