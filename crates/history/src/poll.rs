//! Asks every node, again and again, which heights it holds.

use std::{ops::RangeInclusive, sync::Arc, time::SystemTime};

use futures::future::join_all;
use rangemap::RangeSet;
use tollway_core::{
    chain::Chain,
    history::{Census, Claim, Claims, Risk, Seating},
};
use tollway_host::{Host, Watch};
use tollway_p2p::{Peers, Request, Response};
use tollway_protocol::{Height, PublicKey, Timestamp};

use super::{Keeper, Shelves};
use crate::limits;

#[derive(Clone)]
pub struct Poll {
    host: Host,
    peers: Peers,
    shelves: Arc<Shelves>,
    pub claims: Watch<Arc<Claims>>,
    /// The same, with shares of all codes together.
    pub census: Watch<Arc<Census>>,
    last: Watch<Option<Arc<Outcome>>>,
}

struct Outcome {
    began: SystemTime,
    heights: RangeInclusive<Height>,
    seating: Arc<Seating>,
    claims: Arc<Claims>,
    /// How many were recorded, whether or not they had taken over.
    committees: usize,
    spare: i32,
    /// When it began, by the time of day.
    asked_at: Timestamp,
    released: RangeSet<u64>,
}

impl Poll {
    pub fn new(host: Host, peers: Peers, shelves: Arc<Shelves>) -> Self {
        let (claims, census, last) = Default::default();
        Self { host, peers, shelves, claims, census, last }
    }

    /// How many more validators may lose their disks. `None` without a recent poll, as after a pause or
    /// a change of validators.
    pub fn spare(&self) -> Option<i32> {
        let committees = self.shelves.spec.committees().count();
        Some(self.recent().filter(|last| last.committees == committees)?.spare)
    }

    /// The heights whose whole blocks the validators' latest answers let this node delete. None without a
    /// recent poll. Only a node that is current polls, so the answers are about its own chain.
    pub fn released(&self) -> RangeSet<u64> {
        self.recent().map(|last| last.released.clone()).unwrap_or_default()
    }

    /// The same with the time of asking, from the first poll that is not the one of the time `seen`.
    pub async fn next_release(&self, seen: Option<Timestamp>) -> (Timestamp, RangeSet<u64>) {
        let last = self.last.find(|last| last.clone().filter(|it| Some(it.asked_at) != seen)).await;
        (last.asked_at, last.released.clone())
    }

    pub(super) fn check_change(&self, validators: &[PublicKey]) -> Result<(), Risk> {
        let outcome = self.recent().ok_or(Risk::Unknown)?;
        outcome.claims.check_change(&outcome.seating, &outcome.heights, validators)
    }

    fn recent(&self) -> Option<Arc<Outcome>> {
        let last = self.last.get().filter(|last| last.seating.epoch == self.peers.epoch().number());
        last.filter(|last| self.host.since(last.began) <= limits::POLL_AGE_MAX)
    }

    pub(super) async fn run(self, chain: Watch<Arc<Chain>>, first_height: Height, keeper: Keeper) {
        loop {
            chain.until(|chain| chain.is_current()).await;
            // Read before the pause, since a healthy peer may lack the very newest blocks.
            let top = chain.get().ordered().map(|header| header.height);
            self.host.sleep(limits::POLL_INTERVAL).await;
            keeper.follow_validators().await;
            let Some(top) = top else { continue };
            let (began, asked_at) = (self.host.clock(), self.host.now());
            let heights = first_height..=top;
            let (claims, seating) = (self.ask(keeper.reader.claim()).await, self.shelves.seating());
            let spec = &self.shelves.spec;
            let committees = spec.committees().count();
            let spare = claims.lasting_spare(&seating, &seating.pending(spec), &heights);
            let released = self.shelves.released(&claims, top);
            let outcome =
                Outcome { began, heights, seating, claims, committees, spare, asked_at, released };
            self.last.set(Some(Arc::new(outcome)));
        }
    }

    pub async fn ask(&self, own: Claim) -> Arc<Claims> {
        let ask = async |peer| match self
            .peers
            .ask(peer, Request::Holdings, limits::POLL_INTERVAL)
            .await?
        {
            Response::Holdings(claim) => Some((peer, claim)),
            _ => None,
        };
        let answers = join_all(self.peers.others().map(ask)).await.into_iter().flatten();
        let mut claims = Claims::default();
        for (peer, claim) in answers.chain([(self.peers.me(), own)]) {
            let node = self.peers.directory().identity_of(peer);
            claims.0.insert(node, claim.at_most(limits::HELD_RUNS_MAX));
        }
        let claims = Arc::new(claims);
        self.census.set(Arc::new(claims.census(&self.shelves.seating())));
        self.claims.set(claims.clone());
        claims
    }
}
