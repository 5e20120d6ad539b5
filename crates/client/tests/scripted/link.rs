//! A submitter, its uplink, and honest nodes that may be paused or down, in simulated time.

use std::{collections::VecDeque, mem::take, ops::Range};

use tollway_client::submitter::{End, Kind, RequestId};
use tollway_protocol::{Code, stream::Row};

use crate::by_hand::{ByHand, Sent};

pub const LIFE_MS: u64 = 25_000;

const STEP_MS: u64 = 20;
const BLOCK_MS: u64 = 500;

/// What a request costs the link beside its rows, in rows.
const HEADER_ROWS: f64 = 0.5;

/// The client drops a connection that has been silent for so long.
const SILENCE_MS: u64 = 10_000;

/// How long a node holds a look-up of a fare that may yet be ordered.
const LOOK_UP_MS: u64 = 1250;

pub struct Link {
    pub client: ByHand,
    pub nodes: Vec<Node>,
    /// By number.
    pub fares: Vec<Fare>,
    /// Of each ten fares, so many are of riders who cannot pay.
    pub unfunded_tenths: usize,
    /// Connections share it evenly.
    rows_per_second: f64,
}

#[derive(Default)]
pub struct Node {
    pub is_paused: bool,
    /// Nothing listens at its address.
    pub is_down: bool,
    /// From a request's arrival until the node reads it.
    pub delay_ms: u64,
    /// In order, each with the rows that have yet to cross. What is in a socket cannot be recalled.
    crossing: VecDeque<(Sent, f64)>,
    /// Each with when it arrived.
    unread: VecDeque<(Sent, u64)>,
    held: Vec<Held>,
}

/// A request with rows that wait for a block.
struct Held {
    id: RequestId,
    rows: Vec<(Row, u32)>,
    kind: Kind,
    read_ms: u64,
}

pub struct Fare {
    pub offered_ms: u64,
    is_funded: bool,
    /// When its block is made, once a node has accepted it.
    pub ordered_ms: Option<u64>,
}

impl Link {
    pub fn new(client: ByHand, nodes: usize, rows_per_second: f64) -> Self {
        let nodes = (0..nodes).map(|_| Node::default()).collect();
        Self { client, nodes, fares: vec![], unfunded_tenths: 0, rows_per_second }
    }

    pub fn offer(&mut self, count: usize) {
        for _ in 0..count {
            let (number, offered_ms) = (self.fares.len() as u32, self.client.ms);
            self.client.hand_over(Kind::Submit, [number], offered_ms + LIFE_MS - u64::from(number));
            let is_funded = self.fares.len() % 10 >= self.unfunded_tenths;
            self.fares.push(Fare { offered_ms, is_funded, ordered_ms: None });
        }
    }

    /// Offers `rate` fares a second. One that is known to have expired is signed again, as a new one.
    pub fn run(&mut self, ms: u64, rate: u64) {
        for step in (0..ms).step_by(STEP_MS as usize) {
            let expired = take(&mut self.client.expired).len();
            self.offer(expired + ((step + STEP_MS) * rate / 1000 - step * rate / 1000) as usize);
            for sent in self.client.step_by(STEP_MS) {
                if self.nodes[sent.node].is_down {
                    self.client.end(sent.id, End::Unreachable);
                    continue;
                }
                let rows = sent.fares.len() as f64 + HEADER_ROWS;
                self.nodes[sent.node].crossing.push_back((sent, rows));
            }
            self.carry();
            (0..self.nodes.len()).for_each(|node| self.serve(node));
        }
    }

    /// How many of the funded fares that were offered during `ms` no node has accepted.
    pub fn unpaid(&self, ms: Range<u64>) -> usize {
        self.fares
            .iter()
            .filter(|it| it.is_funded && ms.contains(&it.offered_ms) && it.ordered_ms.is_none())
            .count()
    }

    fn carry(&mut self) {
        let mut room = self.rows_per_second * STEP_MS as f64 / 1000.0;
        while room > 0.0 && self.nodes.iter().any(|node| !node.crossing.is_empty()) {
            let share = (room / self.nodes.len() as f64).max(0.1);
            for node in &mut self.nodes {
                let Some((_, rows)) = node.crossing.front_mut() else { continue };
                room -= share.min(*rows);
                *rows -= share;
                if let Some((sent, _)) = node.crossing.pop_front_if(|(_, rows)| *rows <= 0.0) {
                    node.unread.push_back((sent, self.client.ms));
                }
            }
        }
    }

    fn serve(&mut self, number: usize) {
        let (now_ms, node) = (self.client.ms, &mut self.nodes[number]);
        if node.is_paused {
            if node.unread.front().is_some_and(|(_, at_ms)| now_ms >= at_ms + SILENCE_MS) {
                let unread = node.unread.drain(..).map(|(sent, _)| sent.id);
                let crossing = node.crossing.drain(..).map(|(sent, _)| sent.id);
                let held = node.held.drain(..).map(|held| held.id);
                unread.chain(crossing).chain(held).for_each(|id| self.client.end(id, End::Broken));
            }
            return;
        }
        let delay_ms = node.delay_ms;
        let is_read = |(_, at_ms): &mut (Sent, u64)| now_ms >= *at_ms + delay_ms;
        while let Some((sent, _)) = self.nodes[number].unread.pop_front_if(is_read) {
            self.read(sent);
        }
        self.nodes[number].held.retain_mut(|Held { id, rows, kind, read_ms }| {
            rows.retain(|&(row, fare)| {
                let Fare { offered_ms, ordered_ms, .. } = self.fares[fare as usize];
                match ordered_ms {
                    Some(ms) if now_ms >= ms => self.client.certify(*id, row),
                    None if now_ms >= offered_ms + LIFE_MS + BLOCK_MS => {
                        self.client.call_absent(*id, row, number as u16);
                    }
                    _ => return true,
                }
                false
            });
            let is_over =
                rows.is_empty() || (*kind == Kind::LookUp && now_ms >= *read_ms + LOOK_UP_MS);
            if is_over {
                self.client.end(*id, End::Finished);
            }
            !is_over
        });
    }

    fn read(&mut self, Sent { id, node, kind, fares }: Sent) {
        let (now_ms, mut rows) = (self.client.ms, Vec::new());
        self.client.accept(id);
        for (row, number) in (0..).zip(fares) {
            let fare = &mut self.fares[number as usize];
            let expiry_ms = fare.offered_ms + LIFE_MS;
            match (kind, fare.ordered_ms) {
                (Kind::Submit, Some(ms)) if ms <= now_ms => {
                    self.client.refuse(id, row, Code::Duplicate);
                }
                (Kind::Submit, _) if now_ms > expiry_ms => {
                    self.client.refuse(id, row, Code::Expired);
                }
                (Kind::Submit, _) if now_ms + 2 * BLOCK_MS > expiry_ms => {
                    self.client.refuse(id, row, Code::ExpiryTooNear);
                }
                (Kind::Submit, _) if !fare.is_funded => {
                    self.client.refuse(id, row, Code::InsufficientReserve);
                }
                (Kind::Submit, _) => {
                    fare.ordered_ms.get_or_insert((now_ms + 1).next_multiple_of(BLOCK_MS));
                    rows.push((row, number));
                }
                (Kind::LookUp, _) => rows.push((row, number)),
            }
        }
        self.nodes[node].held.push(Held { id, rows, kind, read_ms: now_ms });
    }
}
