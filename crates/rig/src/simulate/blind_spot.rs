//! The one case in which an honest validator's votes are not judged: `journal/bug-old-disk-signs-twice.md`.

use tollway_node::Journal;

use super::{disk::Image, machine::view_of, world::World};

/// A validator has started on a journal that lost its end, while other faults may have kept the witnesses
/// from those votes. If it takes that journal for whole, it may vote again in the views that were open.
pub struct BlindSpot {
    /// How much of its vote log came before the start.
    acts: usize,
    closed_view: u64,
    set_aside: usize,
}

impl BlindSpot {
    /// `None` if the journal is as the validator left it.
    pub fn of(world: &World, machine: usize, left: &Image, found: &Image) -> Option<Self> {
        if left.clone().only(Journal::PARTITION) == found.clone().only(Journal::PARTITION) {
            return None;
        }
        let history = &world.record.lock().history;
        Some(Self {
            acts: history.vote_logs[machine].acts.len(),
            closed_view: history.ledger.last().map_or(0, |block| block.header.view),
            set_aside: files_set_aside(found),
        })
    }

    /// Call when that process has ended. One that noticed its loss is excused nothing.
    pub fn settle(self, world: &World, machine: usize, disk: &Image) {
        if files_set_aside(disk) > self.set_aside {
            return world.count("lost_votes_noticed", 1);
        }
        world.count("open_votes_excused", 1);
        let acts = &mut world.record.lock().history.vote_logs[machine].acts;
        let later = acts.split_off(self.acts);
        acts.retain(|(_, act)| view_of(act) <= Some(self.closed_view));
        acts.extend(later);
    }
}

fn files_set_aside(disk: &Image) -> usize {
    disk.partitions().filter(|partition| partition.starts_with("votes-set-aside")).count()
}
