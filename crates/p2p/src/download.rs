//! Runs [`tollway_core::sync::fetch`]: everything that is downloaded in bulk shares one window.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_macros::select;
use tokio::sync::mpsc;
use tollway_core::sync::fetch::{Action, Ask, Fetcher, Piece, PieceId};
use tollway_host::{Host, watch::or_never};
use tollway_protocol::decode;

use super::{PeerId, Peers, Request, Response};
use crate::limits;

/// With how long it took.
type Answer = (Ask, Bytes, Duration);

pub(super) struct Downloads {
    machine: Fetcher,
    /// Each piece's request, and where its answers go. Dropping the sender gives the piece up.
    waiting: BTreeMap<PieceId, (Request, mpsc::UnboundedSender<Answer>)>,
}

impl Downloads {
    pub fn new(host: &Host, nodes: usize) -> Self {
        Self { machine: Fetcher::new(nodes, host.random(), host.clock()), waiting: BTreeMap::new() }
    }

    fn remove(&mut self, piece: PieceId) {
        self.machine.remove(piece);
        self.waiting.remove(&piece);
    }
}

impl Peers {
    /// Asks the piece's holders until `accept` takes an answer. `None` once they have all failed.
    pub async fn download<T, Accepted: Future<Output = Option<T>>>(
        &self,
        piece: Piece,
        request: Request,
        accept: impl Fn(Response) -> Accepted,
    ) -> Option<T> {
        // It needs no bound: each holder answers once.
        let (sender, mut answers) = mpsc::unbounded_channel();
        let id = self.change_downloads(|downloads, _| {
            let id = downloads.machine.add(piece);
            downloads.waiting.insert(id, (request, sender));
            id
        });
        // The caller may stop waiting at any point.
        scopeguard::defer!(self.change_downloads(|downloads, _| downloads.remove(id)));
        loop {
            let (ask, bytes, took) = answers.recv().await?;
            match accept(decode(&bytes).unwrap_or(Response::Nothing)).await {
                Some(accepted) => {
                    self.change_downloads(|downloads, _| downloads.machine.supplied(ask, took));
                    return Some(accepted);
                }
                None => self.change_downloads(|downloads, _| downloads.machine.failed(ask)),
            }
        }
    }

    /// The best length for a piece just now, where the caller can choose.
    pub fn piece_bytes(&self) -> usize {
        self.0.downloads.lock().machine.piece_bytes().min(limits::FETCH_BYTES)
    }

    pub fn round_trip(&self) -> Duration {
        self.0.downloads.lock().machine.round_trip()
    }

    pub(super) fn note_round_trip(&self, peer: PeerId, took: Duration) {
        self.0.downloads.lock().machine.note_round_trip(peer, took);
    }

    /// Carries out the machine's actions, after each change and whenever it has asked to be woken.
    pub(super) async fn run_downloads(self) {
        let super::Shared { host, downloads, downloads_changed, .. } = &*self.0;
        loop {
            let wake_at = {
                let Downloads { machine, waiting } = &mut *downloads.lock();
                for action in machine.poll(host.clock(), |peer| self.is_silent(peer)) {
                    match action {
                        Action::GiveUp(piece) => drop(waiting.remove(&piece)),
                        Action::Ask(ask) => {
                            let request = waiting[&ask.piece].0.clone();
                            host.spawn("download", self.clone().carry(ask, request));
                        }
                    }
                }
                machine.wake_at()
            };
            let pause = |at: SystemTime| at.duration_since(host.clock()).unwrap_or_default();
            select! {
                () = downloads_changed.notified() => {},
                () = or_never(wake_at.map(|at| host.sleep(pause(at)))) => {},
            }
        }
    }

    /// The clock is read under the lock, so that the machine never sees it go back.
    fn change_downloads<R>(&self, change: impl FnOnce(&mut Downloads, SystemTime) -> R) -> R {
        let result = change(&mut self.0.downloads.lock(), self.0.host.clock());
        self.0.downloads_changed.notify_one();
        result
    }

    /// It outlives the piece, since the machine has to learn when the answer has left the link.
    async fn carry(self, ask: Ask, request: Request) {
        let began = self.0.host.clock();
        let answer = self.ask_unless_down(ask.peer, request).await;
        self.change_downloads(|Downloads { machine, waiting }, now| {
            let Some(bytes) = answer else { return machine.failed(ask) };
            machine.answered(ask, bytes.len(), now);
            if let Some((_, answers)) = waiting.get(&ask.piece) {
                let _ = answers.send((ask, bytes, self.0.host.since(began)));
            }
        });
    }

    /// A peer that is down is asked all the same, and if it answers late, it is waited for next time.
    async fn ask_unless_down(&self, peer: PeerId, request: Request) -> Option<Bytes> {
        let (host, sent_at, was_down) = (&self.0.host, self.now(), self.is_down(peer));
        let mut answer = std::pin::pin!(self.exchange(peer, request, limits::UNANSWERED_MEMORY));
        let patience = if was_down { limits::DOWN_PEER_WAIT } else { limits::FETCH_TIMEOUT };
        if let Some(answer) = host.timeout(patience, &mut answer).await {
            return answer;
        }
        if was_down && self.is_down(peer) {
            return None;
        }
        self.note_missed(peer, sent_at);
        answer.await
    }
}
