//! How a node that is behind gets to the top: by replaying blocks, or from a peer's snapshot.

use std::time::Duration;

use tollway_protocol::{Header, Height, StateSummary, Timestamp};

/// Further behind than this, a node looks for a snapshot however small the blocks are.
const REPLAY_BLOCKS_MAX: u64 = 2048;

/// What a snapshot is taken to cost: a time for finding one, and a speed for fetching and checking its accounts.
/// Blocks are replayed meanwhile, so on a slower link a wrong guess costs only a share of the link.
const SNAPSHOT_DELAY: Duration = Duration::from_secs(1);
const SNAPSHOT_ACCOUNTS_A_SECOND: f64 = 6e6;

/// A replay that has lost this much on the chain is given up.
const REPLAY_LOSS_MAX: Duration = Duration::from_secs(16);

/// An idle chain doubles the interval between snapshots this many times.
const SNAPSHOT_DOUBLINGS_MAX: u32 = 5;

pub struct CatchUp {
    snapshot_interval: u64,
    /// How long this node takes to execute a transfer, on all its cores together.
    transfer_time: Duration,
    /// From a fetched snapshot until the top is reached. What remains is replayed, since chasing
    /// newer snapshots might never end.
    pub has_just_fetched: bool,
    /// The time of the last block replayed, and how much the replay has lost on the chain.
    replay: (Timestamp, Duration),
    /// The settled height at which the node last diverged.
    diverged_at: Option<Height>,
}

impl CatchUp {
    pub fn new(snapshot_interval: u64, transfer_time: Duration) -> Self {
        Self {
            snapshot_interval,
            transfer_time,
            has_just_fetched: false,
            replay: Default::default(),
            diverged_at: None,
        }
    }

    /// The height that a peer's snapshot must be above, if one would be quicker than replaying from
    /// `from` to `top`. Those blocks are known to hold at least `transfers`.
    pub fn wants_snapshot(&self, from: Height, top: &Header, transfers: u64) -> Option<Height> {
        let blocks = top.height.above(from);
        let is_far = blocks > REPLAY_BLOCKS_MAX
            || transfers > 2 * snapshot_cost(&top.carried)
            || self.transfer_time.mul_f64(transfers as f64) > snapshot_time(&top.carried);
        let may_exist = blocks > self.snapshot_interval && !self.has_just_fetched;
        (is_far && may_exist).then(|| from.plus(self.snapshot_interval / 2))
    }

    /// The node `took` so long over the block made at `time`. Returns whether it is slower than the chain.
    ///
    /// Such a replay never reaches the top. So a snapshot is allowed again, and the node is not far
    /// behind when the load falls.
    pub fn on_replayed(&mut self, time: Timestamp, took: Duration) -> bool {
        let (previous, lost) = self.replay;
        // One pause says nothing of the node's speed.
        let lost = (lost + took.min(REPLAY_LOSS_MAX / 2)).saturating_sub(time.since(previous));
        let is_too_slow = lost > REPLAY_LOSS_MAX;
        self.replay = (time, if is_too_slow { Duration::ZERO } else { lost });
        self.has_just_fetched &= !is_too_slow;
        is_too_slow
    }

    /// Whether the repair needs a peer's snapshot: the node's own has led to this divergence before.
    pub fn on_divergence(&mut self, settled: Height) -> bool {
        self.diverged_at.replace(settled) == Some(settled)
    }
}

/// Whether to save `state`, which ends an `interval` of blocks that held `transfers`.
///
/// The quieter the chain, the rounder the interval's number has to be, so a snapshot never costs much
/// more than the blocks since the last. It depends on the chain alone, so all nodes save the same ones.
pub fn is_snapshot_due(state: &StateSummary, interval: u64, transfers: u64) -> bool {
    let roundness = (state.height.0 / interval).trailing_zeros();
    roundness >= SNAPSHOT_DOUBLINGS_MAX || transfers << roundness >= snapshot_cost(state)
}

/// How many transfers take up about as many bytes as a snapshot does.
fn snapshot_cost(state: &StateSummary) -> u64 {
    u64::from(state.accounts) / 16
}

fn snapshot_time(state: &StateSummary) -> Duration {
    SNAPSHOT_DELAY + Duration::from_secs_f64(f64::from(state.accounts) / SNAPSHOT_ACCOUNTS_A_SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::tests::Node;

    /// Its snapshot costs as much as 1,000 transfers.
    fn header(height: u64) -> Header {
        let (genesis, height) = (Node::new(0).spec.genesis_header(), Height(height));
        Header {
            height,
            carried: StateSummary { height, accounts: 16_000, ..genesis.carried },
            ..genesis
        }
    }

    #[test]
    fn a_snapshot_is_wanted_only_if_it_can_exist_and_saves_work_and_never_twice_in_a_row() {
        let mut catch_up = CatchUp::new(100, Duration::ZERO);
        let wanted =
            |it: &CatchUp, top, transfers| it.wants_snapshot(Height(10), &header(top), transfers);
        for (top, transfers, is_wanted) in [
            (110, 1 << 30, false),
            (111, 2001, true),
            (111, 2000, false),
            (2058, 0, false),
            (2059, 0, true),
        ] {
            assert_eq!(wanted(&catch_up, top, transfers), is_wanted.then_some(Height(60)), "{top}");
        }
        catch_up.has_just_fetched = true;
        assert_eq!(wanted(&catch_up, 9000, 0), None);
        catch_up.has_just_fetched = false;
        assert_eq!(wanted(&catch_up, 9000, 0), Some(Height(60)));
    }

    #[test]
    fn a_node_that_replays_more_slowly_than_the_chain_grows_knows_it_and_may_skip_ahead_again() {
        for (took_ms, given_up_at) in [
            (vec![500; 200], None),
            (vec![1000; 200], Some(32)),
            ([vec![100; 100], vec![1000; 100]].concat(), Some(132)),
            ([vec![600_000], vec![400; 100], vec![600_000]].concat(), None),
        ] {
            let mut catch_up = CatchUp::new(100, Duration::ZERO);
            catch_up.has_just_fetched = true;
            let found = (1..).zip(took_ms).position(|(block, took)| {
                catch_up.on_replayed(Timestamp(500 * block), Duration::from_millis(took))
            });
            let may_skip = catch_up.wants_snapshot(Height(10), &header(9000), 0).is_some();
            assert_eq!((found, may_skip), (given_up_at, given_up_at.is_some()));
        }
    }

    /// With a burn of 400 us these blocks take a core 72 s, while new ones leave it almost no time to gain:
    /// `journal/bugs/bug-slow-return-under-full-blocks.md`.
    #[test]
    fn a_node_that_is_200_full_blocks_of_a_heavy_burn_behind_looks_for_a_snapshot() {
        let mut top = header(210);
        top.carried.accounts = 1_500_000;
        let catch_up = CatchUp::new(100, Duration::from_micros(400));
        assert_eq!(catch_up.wants_snapshot(Height(10), &top, 200 * 10), None);
        let wanted = catch_up.wants_snapshot(Height(10), &top, 200 * 900);
        assert!(wanted.is_some(), "minutes of replay are worth a snapshot");
    }

    #[test]
    fn a_quieter_chain_saves_fewer_snapshots_but_never_none() {
        let states: Vec<_> = (1..=64).map(|number| header(10 * number).carried).collect();
        let saved =
            |transfers| states.iter().filter(|it| is_snapshot_due(it, 10, transfers)).count();
        assert_eq!([saved(1000), saved(500), saved(130), saved(0)], [64, 32, 8, 2]);
    }
}
