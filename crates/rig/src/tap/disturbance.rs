//! Faults of a node's link, clock and state, as a file in its folder asks for them.

use std::{
    collections::BTreeSet,
    fs,
    num::NonZeroU32,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};
use tollway_datadir::read_json;
use tollway_host::Host;
use tollway_node::{Node, Setup};
use tollway_p2p::{Inbox, Link, PeerId};

use super::{cap::cap, clock};
use crate::{
    folder::write_json,
    limits::{CONTROL_POLL, DELAYED_MESSAGES_MAX},
};

const FILE: &str = "disturbance.json";

/// Loss and delay act on what the node receives, so a two-way fault is set at both ends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Disturbance {
    pub deaf_to: BTreeSet<u16>,
    /// Each message waits between half of this and all of it. A channel keeps its order.
    pub delay_ms: u64,
    /// Each message also waits this long, as it would on a long link.
    pub latency_us: u64,
    pub loss_percent: u32,
    pub clock_ahead_ms: i64,
    /// A cap on each direction of its link, in megabits a second. It is read only when the node starts.
    pub link_mbit_s: Option<NonZeroU32>,
    /// What the node is told that its machine's host takes, in place of the kernel's count. That misses the rig's stops.
    pub steal_percent: u32,
    /// Whenever this rises, a running node is told that its state is wrong.
    pub divergences: u32,
}

impl Disturbance {
    pub fn write(&self, node_folder: &Path) -> Result<()> {
        let draft = node_folder.join(FILE).with_extension("draft");
        write_json(&draft, self)?;
        Ok(fs::rename(draft, node_folder.join(FILE))?)
    }

    /// `None` if a message from `peer` is to be lost.
    fn delay(&self, peer: PeerId) -> Option<Duration> {
        let is_lost =
            self.deaf_to.contains(&peer.0) || rand::random_range(0..100) < self.loss_percent;
        let delay_ms = rand::random_range(self.delay_ms / 2..=self.delay_ms);
        (!is_lost).then(|| Duration::from_micros(self.latency_us + 1000 * delay_ms))
    }
}

#[derive(Clone)]
pub struct Controls {
    path: PathBuf,
    current: Arc<RwLock<Disturbance>>,
}

impl Controls {
    /// The file is in force before this returns, so a restart escapes no fault.
    pub fn follow(node_folder: &Path) -> Self {
        let controls = Self { path: node_folder.join(FILE), current: Arc::default() };
        controls.reload();
        let follower = controls.clone();
        thread::spawn(move || {
            loop {
                thread::sleep(CONTROL_POLL);
                follower.reload();
            }
        });
        controls
    }

    pub fn disturb(&self, link: Link, host: &Host, setup: &Setup) -> Link {
        let current = self.current.clone();
        host.read_steal_from(move || Duration::from_millis(10) * current.read().steal_percent);
        let link = match self.current.read().link_mbit_s {
            Some(mbit_s) => cap(link, mbit_s.get(), host, setup),
            None => link,
        };
        Link { inboxes: link.inboxes.map(|inbox| self.disturb_inbox(inbox, host)), ..link }
    }

    pub fn diverge_when_told(&self, node: &Node) {
        let (current, told) = (self.current.clone(), node.clone());
        let mut obeyed = current.read().divergences;
        node.host.spawn("diverge", async move {
            loop {
                tokio::time::sleep(CONTROL_POLL).await;
                let divergences = current.read().divergences;
                if divergences > std::mem::replace(&mut obeyed, divergences) {
                    told.report_damage(format!("{FILE} says so"));
                }
            }
        });
    }

    fn reload(&self) {
        let disturbance: Disturbance = read_json(&self.path).unwrap_or_default();
        clock::skew(disturbance.clock_ahead_ms);
        *self.current.write() = disturbance;
    }

    fn disturb_inbox(&self, mut inbox: Inbox, host: &Host) -> Inbox {
        let (delayed, due) = mpsc::channel(DELAYED_MESSAGES_MAX);
        let current = self.current.clone();
        host.spawn("disturb", async move {
            while let Some(message) = inbox.next().await {
                let Some(delay) = current.read().delay(message.0) else { continue };
                if delayed.send((Instant::now() + delay, message)).await.is_err() {
                    return;
                }
            }
        });
        deliver_when_due(due)
    }
}

/// A node that is stopping reads an inbox again after its end, which `unfold` alone answers with a
/// panic.
fn deliver_when_due(delayed: mpsc::Receiver<(Instant, (PeerId, Bytes))>) -> Inbox {
    let next = async |mut delayed: mpsc::Receiver<(Instant, _)>| {
        let (at, message) = delayed.recv().await?;
        if at > Instant::now() {
            sleep_until(at).await;
        }
        Some((message, delayed))
    };
    stream::unfold(delayed, next).fuse().boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_inbox_can_be_read_again_after_its_end() {
        let mut inbox = deliver_when_due(mpsc::channel(1).1);
        assert_eq!(inbox.next().await, None);
        assert_eq!(inbox.next().await, None);
    }
}
