//! Proves, without trusting a clock, that a read is at most k blocks behind any certificate.
//!
//! A certificate at height h takes a quorum's *finalize* votes at h or above. Any other quorum
//! shares an honest validator with that one. So if a quorum says, after a read began, that it has
//! voted to finalize nothing above x + k, the state at x is fresh enough for that read.

use std::{sync::Arc, time::SystemTime};

use futures::{FutureExt, StreamExt, future::Shared, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tollway_protocol::{ChainSpec, Height};

use crate::{
    Host, limits,
    p2p::{Peers, Request, Response},
};

#[derive(Clone)]
pub struct Freshness {
    host: Host,
    peers: Peers,
    network: Arc<ChainSpec>,
    vouched: Arc<Mutex<Vouched>>,
    rounds: Arc<Mutex<Rounds>>,
}

#[derive(Default)]
struct Vouched {
    height: Height,
    is_open: bool,
}

struct Rounds {
    last_began: SystemTime,
    /// A round that has asked nobody yet, and so serves every read that has begun.
    next: Option<Shared<oneshot::Receiver<Option<Height>>>>,
}

impl Freshness {
    pub fn new(host: Host, peers: Peers, network: Arc<ChainSpec>) -> Self {
        let rounds = Rounds { last_began: SystemTime::UNIX_EPOCH, next: None };
        Self { host, peers, network, vouched: Arc::default(), rounds: Arc::new(Mutex::new(rounds)) }
    }

    /// Call it before a *finalize* vote at `height` can be signed.
    pub fn vouch(&self, height: Height) {
        let mut vouched = self.vouched.lock();
        vouched.height = vouched.height.max(height);
    }

    /// Starts answering. `height` must cover every *finalize* vote from before this start that is,
    /// or may yet be, part of a finalization.
    pub fn open(&self, height: Height) {
        self.vouch(height);
        self.vouched.lock().is_open = true;
    }

    /// The height above which this validator has voted to finalize nothing, once it knows.
    pub fn answer(&self) -> Option<Height> {
        let vouched = self.vouched.lock();
        vouched.is_open.then_some(vouched.height)
    }

    /// A height whose state, or any later one, is fresh for a read that began before this call.
    pub async fn height(&self) -> Option<Height> {
        Some(self.bound().await?.minus(self.network.rules().k))
    }

    /// No block above this had a certificate before the call. `None` if no quorum answers in time.
    pub async fn bound(&self) -> Option<Height> {
        let round = self.rounds.lock().next.get_or_insert_with(|| self.schedule()).clone();
        round.await.ok().flatten()
    }

    /// Rounds overlap, so that a slow one delays no later read.
    fn schedule(&self) -> Shared<oneshot::Receiver<Option<Height>>> {
        let (done, result) = oneshot::channel();
        let this = self.clone();
        self.host.spawn("freshness", async move {
            let gap = limits::FRESHNESS_GAP_A_VALIDATOR * this.network.validators().len() as u32;
            let waited = this.host.since(this.rounds.lock().last_began);
            if let Some(rest) = gap.checked_sub(waited) {
                this.host.sleep(rest).await;
            }
            *this.rounds.lock() = Rounds { last_began: this.host.clock(), next: None };
            let _ = done.send(this.poll().await);
        });
        result.shared()
    }

    async fn poll(&self) -> Option<Height> {
        let ask = |peer| async move {
            if peer == self.peers.me() {
                return self.answer();
            }
            match self.peers.ask(peer, Request::Vouched, limits::FRESHNESS_TIMEOUT).await? {
                Response::Vouched(height) => Some(height),
                _ => None,
            }
        };
        let mut answers: FuturesUnordered<_> = self.peers.validators().map(ask).collect();
        let mut tally = Tally::new(self.network.quorum(), self.network.faults());
        while let Some(answer) = answers.next().await {
            tally.extend(answer);
            if tally.is_tight() {
                break;
            }
        }
        tally.bound()
    }
}

/// The heights that validators have named, ascending.
struct Tally {
    quorum: usize,
    faults: usize,
    heights: Vec<Height>,
}

impl Tally {
    fn new(quorum: usize, faults: usize) -> Self {
        Self { quorum, faults, heights: Vec::new() }
    }

    fn extend(&mut self, heights: impl IntoIterator<Item = Height>) {
        for height in heights {
            self.heights.insert(self.heights.partition_point(|&lower| lower < height), height);
        }
    }

    /// The lowest height that a quorum has not gone beyond.
    fn bound(&self) -> Option<Height> {
        self.heights.get(self.quorum - 1).copied()
    }

    /// Whether some honest validator is within a block of the bound. Until then it may be a liar's,
    /// too high to ever serve, and more answers can only lower it. The one block is for honest
    /// validators asked just as a vote goes round.
    fn is_tight(&self) -> bool {
        self.bound()
            .is_some_and(|bound| bound <= self.heights[self.heights.len() - 1 - self.faults].next())
    }
}

#[cfg(test)]
mod tests {
    use std::{future::ready, time::Duration};

    use futures::future::join_all;

    use super::*;
    use crate::{
        p2p::PeerId,
        testbed::{ME, Testbed},
    };

    /// A validator's height, and how many milliseconds it takes to name it.
    type Says = Option<(u64, u64)>;

    fn among(bed: &Testbed, me: PeerId, says: [Says; 4]) -> Freshness {
        let host = bed.host.clone();
        let peers = bed.peers_of(me, move |peer, _| {
            let host = host.clone();
            async move {
                let (height, delay_ms) = says[peer.index()]?;
                host.sleep(Duration::from_millis(delay_ms)).await;
                Some(Response::Vouched(Height(height)))
            }
        });
        let freshness = Freshness::new(bed.host.clone(), peers, bed.network.clone());
        if let Some((height, _)) = says[0] {
            freshness.open(Height(height));
        }
        freshness
    }

    #[test]
    fn the_bound_is_what_a_quorum_has_not_gone_beyond() {
        let at = |height| Some((height, 0));
        let late = |height| Some((height, 100));
        for (case, says, expected) in [
            ("in step", [at(50), at(50), at(50), at(50)], Some(50)),
            ("one down", [at(50), at(51), at(50), None], Some(51)),
            ("just resumed", [at(10), at(50), at(50), at(50)], Some(50)),
            ("a quick liar, too high", [at(50), at(u64::MAX), at(50), late(50)], Some(50)),
            ("behind, with a liar", [at(10), at(0), late(50), late(50)], Some(50)),
            ("recovering", [None, at(50), at(50), None], None),
            ("cut off", [at(50), at(50), None, None], None),
        ] {
            Testbed::run(4, 3, async |bed| {
                assert_eq!(among(&bed, ME, says).bound().await, expected.map(Height), "{case}");
            });
        }
    }

    #[test]
    fn the_fresh_height_is_k_below_the_bound() {
        for (k, bound, expected) in [(3, 50, 47), (0, 50, 50), (3, 1, 0)] {
            Testbed::run(4, k, async |bed| {
                let height = among(&bed, ME, [Some((bound, 0)); 4]).height().await;
                assert_eq!(height, Some(Height(expected)), "k = {k}, bound {bound}");
            });
        }
    }

    #[test]
    fn a_follower_does_not_count_itself() {
        Testbed::run(4, 3, async |bed| {
            let (follower, up) = (PeerId(4), Some((50, 0)));
            assert_eq!(among(&bed, follower, [up, up, None, None]).bound().await, None);
            assert_eq!(among(&bed, follower, [up, up, up, None]).bound().await, Some(Height(50)));
        });
    }

    #[test]
    fn reads_share_a_round_and_an_idle_node_asks_nothing() {
        Testbed::run(4, 3, async |bed| {
            let freshness = among(&bed, ME, [Some((50, 0)); 4]);
            let heights = join_all((0..1000).map(|_| freshness.bound())).await;
            assert_eq!(heights, [Some(Height(50)); 1000]);
            bed.host.sleep(Duration::from_secs(10)).await;
            assert_eq!(bed.requests_sent(), 3);
        });
    }

    #[test]
    fn a_read_never_joins_a_round_that_began_before_it() {
        Testbed::run(4, 3, async |bed| {
            let chain = Arc::new(Mutex::new(Height(50)));
            let seen = chain.clone();
            let peers = bed.peers(move |_, _| ready(Some(Response::Vouched(*seen.lock()))));
            let freshness = Freshness::new(bed.host.clone(), peers, bed.network.clone());
            let later = async {
                while bed.requests_sent() == 0 {
                    bed.host.sleep(Duration::from_millis(1)).await;
                }
                *chain.lock() = Height(60);
                freshness.bound().await
            };
            let heights = futures::join!(freshness.bound(), later);
            assert_eq!(heights, (Some(Height(50)), Some(Height(60))));
        });
    }

    #[test]
    fn a_validator_answers_only_once_open_and_never_goes_down() {
        Testbed::run(4, 3, async |bed| {
            let freshness = among(&bed, ME, [None; 4]);
            freshness.vouch(Height(9));
            assert_eq!(freshness.answer(), None);
            freshness.open(Height(7));
            freshness.vouch(Height(8));
            assert_eq!(freshness.answer(), Some(Height(9)));
        });
    }
}
