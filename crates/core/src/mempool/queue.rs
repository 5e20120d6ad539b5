//! A bounded deficit round robin over a tree of flows.
//!
//! Addresses take turns. Within an address its connections do. Within a connection the riders
//! alternate with the hot senders, who take turns in their half. Riders that are `overtaken` take
//! turns with the others in theirs. Within a flow the earliest expiry goes first.
//! Room in the queue is divided in the same way, and nothing in it is ever evicted.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use tollway_protocol::{AccountId, Timestamp};

use super::limits::{EXPIRY_STEP_MS, QUANTUM_TRANSFERS};
use crate::{Caller, Source};

/// The path from the root of the tree to one flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow([u64; 4]);

impl Flow {
    /// Riders send too little to have a flow each, so those on one connection share one.
    pub fn new(caller: Caller, hot_sender: Option<AccountId>) -> Self {
        let (source, connection) = (caller.source().key(), u64::from(caller.connection()));
        let sender = hot_sender.map_or(0, |sender| sender.0.into());
        Self([source, connection, hot_sender.is_some().into(), sender])
    }

    /// A connection's riders that others of it have overtaken. They share the riders' half, since any
    /// long overload fills both flows, and the hot senders would be left a third.
    pub fn overtaken(caller: Caller) -> Self {
        Self([caller.source().key(), caller.connection().into(), 0, 1])
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flows {
    All,
    /// Passes over each that one turn would empty, unless those beside it are on average as short.
    Backlogged,
}

pub struct FairQueue<T> {
    root: Node<T>,
    /// In transfers, however many flows there are. An address gets no more of it than it leaves free.
    capacity: u64,
}

struct Node<T> {
    /// The transfers queued at or below this node.
    size: u64,
    /// What is left of its turn, in transfers. A large item overdraws it, and an empty node is
    /// forgotten with its overdraft. So a new node starts by owing for its first item.
    deficit: i64,
    /// None is empty. `turns` has their keys, starting with the one being served.
    children: HashMap<u64, Node<T>>,
    turns: VecDeque<u64>,
    /// In a flow, by step of expiry: the size of the step's items, and each item with its own.
    steps: BTreeMap<u64, (u64, VecDeque<(u64, T)>)>,
}

/// Where a new transfer would stand in its flow.
struct Place {
    /// The flow's equal part of some whole.
    share: u64,
    /// The flow's transfers that would be served before it, and after it.
    earlier: u64,
    later: u64,
}

impl<T> FairQueue<T> {
    pub fn new(capacity: u64) -> Self {
        Self { root: Node::new(), capacity }
    }

    /// In transfers.
    pub fn size(&self) -> u64 {
        self.root.size
    }

    /// The transfers of all flows at an address.
    pub fn address_size(&self, source: Source) -> u64 {
        self.root.children.get(&source.key()).map_or(0, |address| address.size)
    }

    /// About when the transfer that a flow will send next expires.
    pub fn first_expiry(&self, flow: Flow) -> Option<Timestamp> {
        let node = flow.0.iter().try_fold(&self.root, |node, key| node.children.get(key))?;
        node.steps.keys().next().map(|step| Timestamp(step * EXPIRY_STEP_MS))
    }

    /// How many addresses would take turns if this one had something queued.
    pub fn addresses_with(&self, source: Source) -> u64 {
        let count = self.root.children.len() as u64;
        if self.root.children.contains_key(&source.key()) { count } else { count + 1 }
    }

    /// How many of an address's connections have something queued.
    pub fn connections(&self, source: Source) -> u64 {
        self.root.children.get(&source.key()).map_or(0, |address| address.children.len() as u64)
    }

    /// How many transfers are served until a connection's last has been, if all take equal turns.
    pub fn ahead_of(&self, caller: Caller) -> u64 {
        let Some(address) = self.root.children.get(&caller.source().key()) else { return 0 };
        let own = address.children.get(&caller.connection().into()).map_or(0, |own| own.size);
        let at_address = address.size.min(own * address.children.len() as u64);
        self.root.size.min(at_address * self.root.children.len() as u64)
    }

    /// Whether a queue of this `depth` admits a transfer, after `extra` more of its flow.
    ///
    /// A queue that is under half full admits anyone. Beyond that a flow's share is an equal part at
    /// each level, as its turns are. With more room than turns, it would fall behind the other flows.
    ///
    /// Transfers that expire later than this one count for a quarter, since it is served before them.
    /// So a full flow still admits older transfers, and a backlog drains oldest first.
    pub fn has_room(&self, flow: Flow, expires_at: Timestamp, extra: u64, depth: u64) -> bool {
        let root = &self.root;
        if root.size + extra < depth.min(self.capacity) / 2 {
            return true;
        }
        // Every new flow gets a share, so shares alone bound nothing.
        if self.address_size(Source::from_key(flow.0[0])) >= self.capacity.saturating_sub(root.size)
        {
            return false;
        }
        let Place { share, earlier, later } = self.place(flow, expires_at, depth);
        extra + earlier + later / 4 < share
    }

    /// Whether a transfer, after `extra` more of its flow, would be among the next `count` to be served.
    pub fn is_served_within(
        &self,
        flow: Flow,
        expires_at: Timestamp,
        extra: u64,
        count: u64,
    ) -> bool {
        if self.root.size + extra < count {
            return true;
        }
        let Place { share, earlier, .. } = self.place(flow, expires_at, count);
        extra + earlier < share
    }

    fn place(&self, flow: Flow, expires_at: Timestamp, whole: u64) -> Place {
        let (mut node, mut share) = (&self.root, whole);
        for key in flow.0 {
            let child = node.children.get(&key);
            let parts = node.children.len() as u64 + u64::from(child.is_none());
            share = share.div_ceil(parts);
            let Some(child) = child else { return Place { share, earlier: 0, later: 0 } };
            node = child;
        }
        let later = node.steps.range(expires_at.0 / EXPIRY_STEP_MS + 1..);
        let later: u64 = later.map(|(_, (size, _))| size).sum();
        Place { share, earlier: node.size - later, later }
    }

    /// Adds an item that stands for `size` transfers, whether or not there is room.
    pub fn push(&mut self, flow: Flow, expires_at: Timestamp, size: u64, item: T) {
        assert!(size > 0, "a node with an item would look empty");
        let mut node = &mut self.root;
        for key in flow.0 {
            node.size += size;
            node = node.children.entry(key).or_insert_with(|| {
                node.turns.push_back(key);
                Node { deficit: 1 - size as i64, ..Node::new() }
            });
        }
        node.size += size;
        let (step_size, items) = node.steps.entry(expires_at.0 / EXPIRY_STEP_MS).or_default();
        *step_size += size;
        items.push_back((size, item));
    }

    /// The next item. `quantum` gives the length of each address's turn: with 0 it is passed over.
    pub fn pop(&mut self, quantum: impl Fn(Source) -> i64) -> Option<T> {
        self.pop_from(Flows::All, quantum)
    }

    pub fn pop_from(&mut self, flows: Flows, quantum: impl Fn(Source) -> i64) -> Option<T> {
        self.root.pop(flows, &|address| quantum(Source::from_key(address))).map(|(_, item)| item)
    }
}

impl<T> Node<T> {
    fn new() -> Self {
        let (children, turns, steps) = Default::default();
        Self { size: 0, deficit: 0, children, turns, steps }
    }

    fn pop(&mut self, flows: Flows, quantum: &dyn Fn(u64) -> i64) -> Option<(u64, T)> {
        let (size, item) = match self.steps.first_entry() {
            None => self.pop_child(flows, quantum)?,
            Some(mut step) => {
                let (step_size, items) = step.get_mut();
                let (size, item) = items.pop_front().expect("no step is empty");
                *step_size -= size;
                if *step_size == 0 {
                    step.remove();
                }
                (size, item)
            }
        };
        self.size -= size;
        Some((size, item))
    }

    fn pop_child(&mut self, flows: Flows, quantum: &dyn Fn(u64) -> i64) -> Option<(u64, T)> {
        let turn = QUANTUM_TRANSFERS as u64;
        let skips_short = flows == Flows::Backlogged && self.size > turn * self.turns.len() as u64;
        let mut passed_over = 0;
        while passed_over < self.turns.len() {
            let key = self.turns[0];
            let child = self.children.get_mut(&key).expect("every turn is a child's");
            let quantum = if skips_short && child.size <= turn { 0 } else { quantum(key) };
            if quantum > 0 && child.deficit > 0 {
                let (size, item) =
                    child.pop(flows, &|_| QUANTUM_TRANSFERS).expect("no child is empty");
                child.deficit -= size as i64;
                if child.size == 0 {
                    self.children.remove(&key);
                    self.turns.pop_front();
                }
                return Some((size, item));
            }
            child.deficit += quantum;
            passed_over = if quantum == 0 { passed_over + 1 } else { 0 };
            self.turns.rotate_left(1);
        }
        None
    }
}
