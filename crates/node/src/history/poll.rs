//! Asks every node, again and again, which heights it holds.

use std::{sync::Arc, time::SystemTime};

use futures::future::join_all;
use tollway_core::{
    chain::Chain,
    history::{Census, Holdings, Thresholds},
};
use tollway_protocol::Height;

use crate::{
    Host, Watch,
    chain::ChainHandle,
    limits,
    p2p::{Peers, Request, Response},
};

#[derive(Clone)]
pub struct Poll {
    host: Host,
    peers: Peers,
    pub census: Watch<Arc<Census>>,
    /// With the time at which its poll began.
    spare: Watch<Option<(SystemTime, i32)>>,
}

impl Poll {
    pub fn new(host: Host, peers: Peers) -> Self {
        Self { host, peers, census: Watch::default(), spare: Watch::default() }
    }

    /// How many more validators may lose their disks. `None` without a recent poll, as after a pause.
    pub fn spare(&self) -> Option<i32> {
        let (began, spare) = self.spare.get()?;
        (self.host.since(began) <= 4 * limits::POLL_INTERVAL).then_some(spare)
    }

    pub async fn run(self, chain: ChainHandle, first_height: Height, own: impl Fn() -> Holdings) {
        loop {
            chain.until(Chain::is_current).await;
            // Read before the pause, since a healthy peer may lack the very newest blocks.
            let top = chain.snapshot().ordered().map(|header| header.height);
            self.host.sleep(limits::POLL_INTERVAL).await;
            let Some(top) = top else { continue };
            let began = self.host.clock();
            let census = self.ask(own()).await;
            let thresholds = Thresholds::among(self.peers.validators().count());
            self.spare.set(Some((began, census.spare(thresholds, &(first_height..=top)))));
        }
    }

    pub async fn ask(&self, own: Holdings) -> Arc<Census> {
        let ask = async |peer| match self
            .peers
            .ask(peer, Request::Holdings, limits::POLL_INTERVAL)
            .await?
        {
            Response::Holdings(holdings) => Some((peer, holdings)),
            _ => None,
        };
        let answers = join_all(self.peers.others().map(ask)).await.into_iter().flatten();
        let mut census = Census::default();
        for (peer, mut holdings) in answers.chain([(self.peers.me(), own)]) {
            holdings.blocks.truncate(limits::HELD_RUNS_MAX);
            holdings.shares.truncate(limits::HELD_RUNS_MAX);
            if self.peers.is_validator(peer) {
                census.validators.push(holdings);
            } else {
                census.followers.push(holdings);
            }
        }
        let census = Arc::new(census);
        self.census.set(census.clone());
        census
    }
}
