//! Sends each row when it is due, whatever has become of the earlier ones.

use std::{
    collections::BTreeMap,
    iter,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc},
};
use tollway_client::{Client, Intake, Tag};

use super::{
    gates::Gates,
    junk::{self, Route},
    script::Part,
    signer::Signed,
    tally::Tally,
};
use crate::limits::{JUNK_REQUESTS_MAX, REPEAT_TURN_US, TICK_ROWS_MAX, TICK_US};

pub struct Sender {
    pub client: Client,
    /// By prospect.
    pub intakes: [Intake; 3],
    pub gates: Option<Gates>,
    pub expiring: mpsc::UnboundedSender<Signed>,
    pub tally: Arc<Mutex<Tally>>,
    pub zero: Instant,
    /// Where the round of nodes starts, so that shards do not all aim at the same one.
    pub first_node: usize,
}

impl Sender {
    /// Needs a thread of its own: the runtime's timers are too coarse, and its workers busy.
    pub fn run(&self, runtime: &Handle, rows: impl Iterator<Item = Signed>) {
        let junk_room = Arc::new(Semaphore::new(JUNK_REQUESTS_MAX));
        let mut rows = rows.peekable();
        while let Some(first) = rows.next() {
            let end_us = first.at_us.saturating_add(TICK_US);
            let company = iter::from_fn(|| rows.next_if(|row| row.at_us < end_us));
            let tick: Vec<_> = iter::once(first).chain(company).take(TICK_ROWS_MAX).collect();
            let due = self.zero + Duration::from_micros(tick[tick.len() - 1].at_us);
            thread::sleep(due.saturating_duration_since(Instant::now()));

            self.tally.lock().sent += tick.len() as u64;
            runtime.block_on(self.send(tick, &junk_room));
            self.tally.lock().send_lateness.record(due.elapsed());
        }
    }

    async fn send(&self, tick: Vec<Signed>, junk_room: &Arc<Semaphore>) {
        let mut payments = BTreeMap::<_, Vec<_>>::new();
        let mut junk = BTreeMap::<_, Vec<_>>::new();
        let any_node = Route::From(rand::random_range(0..self.client.nodes().len()));
        for row in tick {
            if let Some(gates) = &self.gates
                && gates.takes(row.slot, row.part, row.transfer.transfer.from)
            {
                let due = self.zero + Duration::from_micros(row.at_us);
                gates.send(row, due).await;
                continue;
            }
            match row.part {
                Part::Payment { prospect, is_repeated } => {
                    let avoided = is_repeated.then(|| self.node_for_repeats(row.at_us));
                    let payment = (row.slot as Tag, row.transfer);
                    payments.entry((prospect as usize, avoided)).or_default().push(payment);
                }
                Part::Repeat { original, original_at_us } => {
                    self.tally.lock().begin_repeat(original);
                    let route = Route::From(self.node_for_repeats(original_at_us));
                    junk.entry(route).or_default().push(row);
                }
                Part::Raced { original, .. } => {
                    self.tally.lock().begin_repeat(original);
                    let route = Route::Only(row.slot % self.client.nodes().len());
                    junk.entry(route).or_default().push(row);
                }
                Part::Expiring => drop(self.expiring.send(row)),
                Part::Invalid | Part::Forgery => junk.entry(any_node).or_default().push(row),
            }
        }
        for ((prospect, avoided), transfers) in payments {
            self.intakes[prospect].send_avoiding(avoided, transfers).await;
        }
        for (route, rows) in junk {
            let room = junk_room.clone().acquire_owned().await;
            let request = junk::send(self.client.clone(), route, rows, self.tally.clone());
            tokio::spawn(async move { (request.await, drop(room)) });
        }
    }

    fn node_for_repeats(&self, original_at_us: u64) -> usize {
        (self.first_node + (original_at_us / REPEAT_TURN_US) as usize) % self.client.nodes().len()
    }
}
