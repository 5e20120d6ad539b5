//! When the honest validators will complain of a lying leader and evict it, for lies that act just before.
//!
//! The liar's own node times the same work by the same rules, so the liar goes by what that node sees.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, SystemTime},
};

use tollway_core::{
    lanes::{Cut, Lanes},
    leaders::limits::{ALLOWANCE, quorums_part},
    term::Term,
};
use tollway_node::{Node, limits::VIEW_GRACE};
use tollway_protocol::Block;

use super::Liar;

/// For a commit that takes longer than the last few did, and for validators whose deadlines are earlier.
const MARGIN: Duration = Duration::from_millis(20);

/// The liar expects a commit to take as long as the slowest of the last so many.
const COMMITS_TIMED: usize = 8;

/// Until a commit is timed, each of its two rounds of votes is given the bound over this.
const VOTING_DIVISOR: u32 = 3;

pub struct Deadlines {
    liar: Arc<Liar>,
    node: Node,
    /// How long its last blocks took from their proposals to their commits.
    commits: VecDeque<Duration>,
    /// While slices are owed, the bound for the present cut runs from this.
    slice_from: Option<SystemTime>,
    is_slice: bool,
}

/// By the clock that never jumps.
#[derive(Clone, Copy)]
pub struct Moments {
    /// The last at which a proposal is backed before anyone complains.
    pub last_in_time: SystemTime,
    /// The last at which a proposal that a majority backs already can be shown to the rest, and be committed
    /// before that majority complains.
    pub last_to_complete: SystemTime,
    /// The last at which validators can vote for a block before they complain.
    pub last_to_notarize: SystemTime,
}

impl Deadlines {
    pub fn new(liar: &Arc<Liar>, node: &Node) -> Self {
        Self {
            liar: liar.clone(),
            node: node.clone(),
            commits: VecDeque::new(),
            slice_from: None,
            is_slice: false,
        }
    }

    /// Call when the liar's node has made its cut. While slices are owed it waits for the parent's commit, which
    /// settles the deadlines.
    pub async fn note_cut(&mut self, cut: &Cut, parent: &Block, parent_view: u64) {
        let (host, cut_at) = (&self.liar.host, self.liar.host.clock());
        (self.slice_from, self.is_slice) = (None, cut.slice().is_some());
        let follows_full_block =
            self.node.lanes().read(Lanes::budget).is_filled_by(parent.weight());
        let has_slices = self.liar.epoch().rules().slices() > 1 && !follows_full_block;
        if !has_slices || Term::of(parent_view) != Term::of(cut.view) {
            return;
        }
        let heard = self.liar.leader.finalized.find(|it| it.filter(|it| it.0 >= parent_view));
        let final_at = host.timeout(ALLOWANCE, heard).await.map_or(cut_at, |(_, at)| at);
        host.sleep(self.time_until(final_at + MARGIN)).await;
        let chain = self.node.blocks();
        let last = chain.final_slice().map(|last| last.slice.compact());
        let owed = |lanes: &Lanes, now| lanes.slice_owed_since(parent.weight(), last, now);
        let since = self.node.lanes().read(owed).unwrap_or(cut_at).max(final_at);
        let spacings = 2 * self.liar.epoch().rules().slice_spacing();
        // After its last slice a block owes its close, whatever the work.
        let closes = cut.slice().is_none() && cut.parent != parent.hash();
        self.slice_from =
            Some(if closes { cut_at.max(final_at + spacings) } else { since + spacings });
    }

    pub fn moments(&self) -> Moments {
        let now = self.liar.host.clock();
        let due = self.node.owed_since() + self.liar.epoch().rules().block_interval();
        // Strikes can raise the bound past the engine's own timeout.
        let (backing_due, commit_due) = self.dues(due, self.leads_from(), now + VIEW_GRACE);
        Moments {
            last_in_time: self.last_in_time(backing_due, commit_due),
            last_to_complete: commit_due - self.commit_takes() - MARGIN,
            last_to_notarize: backing_due - MARGIN,
        }
    }

    /// When a block that is `due` has to be backed, and when committed if anyone complains.
    fn dues(
        &self,
        due: SystemTime,
        leads_from: SystemTime,
        backstop: SystemTime,
    ) -> (SystemTime, SystemTime) {
        let bound = self.bound();
        let after_bound = |from: SystemTime| (from.max(leads_from) + bound).min(backstop);
        // A slice leaves time for another view, which takes newer work or closes the block.
        let due = if self.is_slice { due - self.commit_takes() - MARGIN } else { due };
        let backing_from = due - quorums_part(self.liar.epoch().rules(), bound);
        let backing_from = self.slice_from.map_or(backing_from, |from| from.min(backing_from));
        (after_bound(backing_from), after_bound(due))
    }

    pub fn bound(&self) -> Duration {
        self.node.status().leader_bound_ms.map_or(ALLOWANCE, Duration::from_millis)
    }

    fn leads_from(&self) -> SystemTime {
        let entered_at = *self.liar.term_entered_at.lock();
        self.node.leads_from().map_or(entered_at, |from| from.max(entered_at))
    }

    fn commit_takes(&self) -> Duration {
        self.commits.iter().max().copied().unwrap_or(self.bound() * 2 / VOTING_DIVISOR)
    }

    /// Backing takes half of a commit's delays.
    fn last_in_time(&self, backing_due: SystemTime, commit_due: SystemTime) -> SystemTime {
        (backing_due - self.commit_takes() / 2).min(commit_due - self.commit_takes()) - MARGIN
    }

    /// Waits for the last moment at which a fresh cut is committed before anyone complains. When the
    /// chain's time is behind, the node makes its cut before the parent has settled what is owed.
    pub async fn wait_for_last_cut(&self, parent_view: u64) {
        let (host, interval) = (&self.liar.host, self.liar.epoch().rules().block_interval());
        let (leads_from, backstop) = (self.leads_from(), host.clock() + VIEW_GRACE);
        let is_committed =
            self.node.tip.until(|tip| tip.as_ref().is_some_and(|it| it.whole.view >= parent_view));
        if self.slice_from.is_none() {
            host.timeout(ALLOWANCE, is_committed).await;
            host.sleep(MARGIN).await;
        }
        let owed = self.node.owed_since();
        let since = self.liar.leader.finalized.get().map_or(owed, |(_, at)| at.min(owed));
        let (backing_due, commit_due) = self.dues(since + interval, leads_from, backstop);
        host.sleep(self.time_until(self.last_in_time(backing_due, commit_due))).await;
    }

    /// Waits until the block that was cut for `view` is finalized, or a later one.
    pub async fn time_finalization(&mut self, view: u64, cut_at: SystemTime) {
        let heard = self.liar.leader.finalized.find(|it| it.filter(|&(heard, _)| heard >= view));
        if let Some((heard, at)) = self.liar.host.timeout(VIEW_GRACE, heard).await
            && heard == view
        {
            self.commits.push_front(at.duration_since(cut_at).unwrap_or_default());
            self.commits.truncate(COMMITS_TIMED);
        }
    }

    pub fn time_until(&self, moment: SystemTime) -> Duration {
        moment.duration_since(self.liar.host.clock()).unwrap_or_default()
    }

    /// Waits until the block that was just proposed for `view` is committed, or a later one.
    pub async fn time_commit(&mut self, view: u64) {
        let (host, proposed_at) = (&self.liar.host, self.liar.host.clock());
        if self.is_slice {
            return self.time_finalization(view, proposed_at).await;
        }
        let committed = self.node.tip.find(|tip| {
            tip.as_ref().map(|tip| tip.whole.view).filter(|&committed| committed >= view)
        });
        if host.timeout(VIEW_GRACE, committed).await == Some(view) {
            self.commits.push_front(host.since(proposed_at));
            self.commits.truncate(COMMITS_TIMED);
        }
    }
}
