//! The queue in which callers wait for anything that a node shares out: a weighted deficit round robin
//! over a tree of flows.
//!
//! Parties take turns by weight. Each credential's name is a party, and all anonymous callers together are
//! one, whose addresses take turns. Below that, connections do. Within a connection the riders alternate
//! with the hot senders, who take turns in their half. Within a flow the earliest expiry goes first.
//! Room in the queue is divided in the same way, and nothing in it is ever evicted.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use tollway_protocol::{AccountId, Timestamp};

use crate::{
    Caller, Source,
    mempool::limits::{EXPIRY_STEP_MS, QUANTUM_TRANSFERS},
};

/// Deficits count in these fractions of a transfer, since a light party's turn can be far less than one.
const ONE: i64 = 1 << 20;

/// The path from the root of the tree to one flow: party, source, connection, and two levels within that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow([u64; 5]);

impl Flow {
    /// Riders send too little to have a flow each, so those on one connection share one.
    pub fn new(caller: Caller, hot_sender: Option<AccountId>) -> Self {
        let party = caller.source().party().key();
        let (source, connection) = (caller.source().key(), u64::from(caller.connection()));
        let sender = hot_sender.map_or(0, |sender| sender.0.into());
        Self([party, source, connection, hot_sender.is_some().into(), sender])
    }

    /// A connection's riders that others of it have overtaken. They share the riders' half, since any
    /// long overload fills both flows, and the hot senders would be left a third.
    pub fn overtaken(caller: Caller) -> Self {
        let [party, source, connection, riders, _] = Self::new(caller, None).0;
        Self([party, source, connection, riders, 1])
    }

    fn source(&self) -> &[u64] {
        &self.0[..2]
    }

    fn connection(&self) -> &[u64] {
        &self.0[..3]
    }
}

fn source_path(source: Source) -> [u64; 2] {
    [source.party().key(), source.key()]
}

/// Only parties differ in weight.
fn weight(level: usize, key: u64) -> u64 {
    if level == 0 { Source::from_key(key).weight() } else { 1 }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flows {
    All,
    /// Passes over each that one turn would empty, unless those beside it are on average as short.
    Backlogged,
}

/// Sizes are in transfers, or in items if each has a size of 1.
pub struct FairQueue<T> {
    root: Node<T>,
    /// However many flows there are. A source gets no more of it than it leaves free.
    capacity: u64,
    /// How much a flow is served in one turn.
    turn: i64,
}

struct Node<T> {
    /// What is queued at or below this node.
    size: u64,
    /// What is left of its turn. A large item overdraws it, and an empty node is forgotten with its
    /// overdraft. So a new node starts by owing for its first item.
    deficit: i64,
    /// It is new and owes nothing, so it is served in the round that gives it its first turn. A light
    /// client's nodes are always new, and would otherwise wait two rounds.
    is_due: bool,
    /// None is empty. `turns` has their keys, starting with the one being served.
    children: HashMap<u64, Node<T>>,
    turns: VecDeque<u64>,
    /// The sum of the children's weights.
    weights: u64,
    /// In a flow, by step of expiry: the size of the step's items, and each item with its own.
    steps: BTreeMap<u64, (u64, VecDeque<(u64, T)>)>,
}

/// Who may be served, and for how long.
struct Service<Quantum> {
    flows: Flows,
    turn: i64,
    source_turn: Quantum,
}

impl<T> FairQueue<T> {
    /// For transfers.
    pub fn new(capacity: u64) -> Self {
        Self { root: Node::new(), capacity, turn: QUANTUM_TRANSFERS }
    }

    /// For work whose amount something else bounds. A turn is one item.
    pub fn unbounded() -> Self {
        Self { root: Node::new(), capacity: u64::MAX, turn: 1 }
    }

    pub fn size(&self) -> u64 {
        self.root.size
    }

    /// What all flows of a source have queued.
    pub fn source_size(&self, source: Source) -> u64 {
        self.size_at(&source_path(source))
    }

    /// About when the transfer that a flow will send next expires.
    pub fn first_expiry(&self, flow: Flow) -> Option<Timestamp> {
        self.node(&flow.0)?.steps.keys().next().map(|step| Timestamp(step * EXPIRY_STEP_MS))
    }

    /// One in how many turns a source would get, if it had something queued.
    pub fn sharing_with(&self, source: Source) -> u64 {
        let whole = u64::from(u32::MAX);
        whole.div_ceil(self.share(&source_path(source), whole))
    }

    /// How many of a source's connections have something queued.
    pub fn connections(&self, source: Source) -> u64 {
        self.node(&source_path(source)).map_or(0, |source| source.children.len() as u64)
    }

    /// How much is served until a connection's last item has been, if all use their turns.
    pub fn ahead_of(&self, caller: Caller) -> u64 {
        let flow = Flow::new(caller, None);
        let path = flow.connection();
        let mut ahead = self.size_at(path);
        for (level, &key) in path.iter().enumerate().rev() {
            let Some(parent) = self.node(&path[..level]) else { return 0 };
            ahead = parent.size.min(ahead * parent.weights / weight(level, key));
        }
        ahead
    }

    /// Whether a queue of this `depth` admits a transfer, after `extra` more of its flow.
    ///
    /// A queue that is under half full admits anyone. Beyond that a flow's share of the room is that
    /// of the turns. With more room than turns, it would fall behind the other flows.
    ///
    /// Transfers that expire later than this one count for a quarter, since it is served before them.
    /// So a full flow still admits older transfers, and a backlog drains oldest first.
    pub fn has_room(&self, flow: Flow, expires_at: Timestamp, extra: u64, depth: u64) -> bool {
        if self.size() + extra < depth.min(self.capacity) / 2 {
            return true;
        }
        // Every new flow gets a share, so shares alone bound nothing.
        if self.size_at(flow.source()) >= self.capacity.saturating_sub(self.size()) {
            return false;
        }
        let (earlier, later) = self.around(flow, expires_at);
        extra + earlier + later / 4 < self.share(&flow.0, depth)
    }

    /// Whether a transfer, after `extra` more of its flow, would be among the next `count` to be served.
    pub fn is_served_within(
        &self,
        flow: Flow,
        expires_at: Timestamp,
        extra: u64,
        count: u64,
    ) -> bool {
        self.size() + extra < count
            || extra + self.around(flow, expires_at).0 < self.share(&flow.0, count)
    }

    /// Adds an item that stands for `size` transfers, whether or not there is room.
    pub fn push(&mut self, flow: Flow, expires_at: Timestamp, size: u64, item: T) {
        assert!(size > 0, "a node with an item would look empty");
        // With turns of one item most nodes are new at each, and a round of owing would halve their share.
        let deficit = if self.turn == 1 { ONE } else { (1 - size as i64) * ONE };
        let mut node = &mut self.root;
        for (level, key) in flow.0.into_iter().enumerate() {
            node.size += size;
            node = node.children.entry(key).or_insert_with(|| {
                node.turns.push_back(key);
                node.weights += weight(level, key);
                Node { deficit, is_due: deficit == 0, ..Node::new() }
            });
        }
        node.size += size;
        let (step_size, items) = node.steps.entry(expires_at.0 / EXPIRY_STEP_MS).or_default();
        *step_size += size;
        items.push_back((size, item));
    }

    /// The next item. `source_turn` gives the length of each source's turn: with 0 it is passed over.
    pub fn pop(&mut self, source_turn: impl Fn(Source) -> i64) -> Option<T> {
        self.pop_from(Flows::All, source_turn)
    }

    pub fn pop_from(&mut self, flows: Flows, source_turn: impl Fn(Source) -> i64) -> Option<T> {
        let service = Service { flows, turn: self.turn, source_turn };
        self.root.pop(0, &service).map(|(_, item)| item)
    }

    /// Takes an item out of its flow, out of turn.
    pub fn remove(&mut self, flow: Flow, is_it: impl Fn(&T) -> bool) -> Option<T> {
        self.root.remove(0, flow, &is_it).map(|(_, item)| item)
    }

    fn node(&self, path: &[u64]) -> Option<&Node<T>> {
        path.iter().try_fold(&self.root, |node, key| node.children.get(key))
    }

    fn size_at(&self, path: &[u64]) -> u64 {
        self.node(path).map_or(0, |node| node.size)
    }

    /// The part of `whole` that falls to the node at `path`, once that has something queued.
    fn share(&self, path: &[u64], whole: u64) -> u64 {
        let (mut node, mut share) = (&self.root, whole);
        for (level, key) in path.iter().enumerate() {
            let weight = weight(level, *key);
            let Some(child) = node.children.get(key) else {
                return (share * weight).div_ceil(node.weights + weight);
            };
            (node, share) = (child, (share * weight).div_ceil(node.weights));
        }
        share
    }

    /// How much of a flow would be served before a transfer of this expiry, and how much after it.
    fn around(&self, flow: Flow, expires_at: Timestamp) -> (u64, u64) {
        let Some(node) = self.node(&flow.0) else { return (0, 0) };
        let later = node.steps.range(expires_at.0 / EXPIRY_STEP_MS + 1..);
        let later: u64 = later.map(|(_, (size, _))| size).sum();
        (node.size - later, later)
    }
}

impl<T> Node<T> {
    fn new() -> Self {
        let (children, turns, steps) = Default::default();
        Self { size: 0, deficit: 0, is_due: false, children, turns, weights: 0, steps }
    }

    fn pop(&mut self, level: usize, service: &Service<impl Fn(Source) -> i64>) -> Option<(u64, T)> {
        if let Some((&step, _)) = self.steps.first_key_value() {
            return self.take(step, 0);
        }
        let (turn, count) = (service.turn as u64, self.turns.len());
        let skips_short = service.flows == Flows::Backlogged && self.size > turn * count as u64;
        let mut passed_over = 0;
        while passed_over < count {
            let key = self.turns[0];
            let child = self.children.get_mut(&key).expect("every turn is a child's");
            let source = Source::from_key(key);
            let turn = if skips_short && child.size <= turn {
                0
            } else if level == 1 || (level == 0 && source.is_named()) {
                (service.source_turn)(source)
            } else {
                service.turn
            };
            if turn == 0 {
                passed_over += 1;
            } else if child.deficit <= 0 {
                // A round is as long as with equal weights, so a heavy party makes nobody wait longer.
                let part = ONE as u64 * weight(level, key) * count as u64 / self.weights;
                child.deficit += turn * part as i64;
                passed_over = 0;
                if std::mem::take(&mut child.is_due) {
                    continue;
                }
            } else if let Some((size, item)) = child.pop(level + 1, service) {
                child.deficit -= size as i64 * ONE;
                self.size -= size;
                if child.size == 0 {
                    self.forget(level, key);
                }
                return Some((size, item));
            } else {
                passed_over += 1;
            }
            self.turns.rotate_left(1);
        }
        None
    }

    fn remove(&mut self, level: usize, flow: Flow, is_it: &dyn Fn(&T) -> bool) -> Option<(u64, T)> {
        let Some(&key) = flow.0.get(level) else {
            let (step, index) = self.steps.iter().find_map(|(&step, (_, items))| {
                Some((step, items.iter().position(|(_, item)| is_it(item))?))
            })?;
            return self.take(step, index);
        };
        let child = self.children.get_mut(&key)?;
        let (size, item) = child.remove(level + 1, flow, is_it)?;
        self.size -= size;
        if child.size == 0 {
            self.forget(level, key);
        }
        Some((size, item))
    }

    fn take(&mut self, step: u64, index: usize) -> Option<(u64, T)> {
        let (step_size, items) = self.steps.get_mut(&step)?;
        let (size, item) = items.remove(index)?;
        self.size -= size;
        *step_size -= size;
        if *step_size == 0 {
            self.steps.remove(&step);
        }
        Some((size, item))
    }

    fn forget(&mut self, level: usize, key: u64) {
        let place = self.turns.iter().position(|&other| other == key);
        self.turns.remove(place.expect("every child has a turn"));
        self.children.remove(&key);
        self.weights -= weight(level, key);
    }
}
