use std::{
    iter::successors,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use commonware_runtime::{Blob, Storage, WriteOptions};
use tollway_host::testing::Testbed;
use tollway_p2p::{PeerId, Peers, Request, testing::ScriptedPeers};
use tollway_protocol::{AccountId, Amount, Header, Rules};

use super::*;

/// Enough for five chunks.
const ACCOUNTS: usize = 300_000;

type Settled = (State, Finality);

fn keys() -> tollway_ledger::GenesisKeys {
    vec![0; ACCOUNTS * 32].into()
}

trait SavedStates {
    /// A state whose balances differ from those at every other height.
    fn settled(&self, height: u64) -> Settled;
    async fn snapshots(&self) -> Snapshots;
    async fn save(&self, heights: &[u64]) -> Snapshots;
    async fn load(&self) -> Option<u64>;
    async fn fetch(&self, peers: &Peers, above: u64) -> Option<u64>;
    /// Peers that serve `snapshots`, and then pass each answer through `twist`.
    fn serving(
        &self,
        snapshots: &Snapshots,
        twist: impl Fn(PeerId, Response) -> Option<Response> + Clone + Send + Sync + 'static,
    ) -> Peers;
}

impl SavedStates for Testbed {
    fn settled(&self, height: u64) -> Settled {
        let balances: Vec<_> = (0..ACCOUNTS as u64).map(|number| Amount(number + height)).collect();
        let next =
            |state: State, _| state.execute(&Rules::default(), Default::default(), &[]).unwrap();
        let state = (0..height).fold(State::genesis(&balances, keys()), next);
        let header = Header {
            height: Height(height + 3),
            view: height + 3,
            carried: *state.summary(),
            ..self.spec.genesis_header()
        };
        (state, self.finality(header))
    }

    async fn snapshots(&self) -> Snapshots {
        Snapshots::open(self.context(), self.host.clone(), self.spec.clone(), keys()).await
    }

    async fn save(&self, heights: &[u64]) -> Snapshots {
        let snapshots = self.snapshots().await;
        for &height in heights {
            let (state, finality) = self.settled(height);
            snapshots.save(state, finality).await.unwrap();
        }
        snapshots
    }

    async fn load(&self) -> Option<u64> {
        self.snapshots().await.load().await.map(checked_height)
    }

    async fn fetch(&self, peers: &Peers, above: u64) -> Option<u64> {
        let (host, spec) = (self.host.clone(), self.spec.clone());
        let restorer = Restorer { host, spec, genesis_keys: keys() };
        restorer.fetch(peers, Height(above), |_| ()).await.map(checked_height)
    }

    fn serving(
        &self,
        snapshots: &Snapshots,
        twist: impl Fn(PeerId, Response) -> Option<Response> + Clone + Send + Sync + 'static,
    ) -> Peers {
        let snapshots = snapshots.clone();
        self.peers(move |peer, request| {
            let (snapshots, twist) = (snapshots.clone(), twist.clone());
            async move {
                let Request::Snapshot(request) = request else { return None };
                twist(peer, snapshots.serve(request).await)
            }
        })
    }
}

fn checked_height((state, finality): Settled) -> u64 {
    let (height, last) = (state.height().0, ACCOUNTS as u32 - 1);
    assert_eq!(*state.summary(), finality.header.carried);
    assert_eq!(state.balance(AccountId(last)), Some(Amount(u64::from(last) + height)));
    height
}

#[test]
fn the_latest_two_survive_a_restart() {
    Testbed::run(4, 3, async |bed| {
        assert_eq!(bed.load().await, None);
        bed.save(&[10, 20, 30]).await;
        assert_eq!(bed.snapshots().await.heights(), [Height(20), Height(30)]);
        assert_eq!(bed.load().await, Some(30));
    });
}

#[test]
fn a_save_cut_short_leaves_the_earlier_ones() {
    Testbed::run(4, 3, async |bed| {
        let snapshots = bed.save(&[10, 20]).await;
        let (state, finality) = bed.settled(30);
        let cut = bed.host.timeout(limits::SNAPSHOT_REST * 2, snapshots.save(state, finality));
        assert!(cut.await.is_none());
        drop(snapshots);
        assert_eq!(bed.snapshots().await.heights(), [Height(10), Height(20)]);
        assert_eq!(bed.context().scan("snapshots").await.unwrap().len(), 2);
    });
}

#[test]
fn damage_anywhere_in_the_newest_falls_back_to_the_older() {
    Testbed::run(4, 3, async |bed| {
        bed.save(&[10]).await;
        for bytes_from_end in [2, 9, 45, 200, 1_000_000] {
            bed.save(&[20]).await;
            let (file, length) =
                bed.context().open("snapshots", &20_u64.to_be_bytes()).await.unwrap();
            let garbage = vec![0xA5, 0x5A];
            file.write_at(length - bytes_from_end, garbage, WriteOptions::SYNC).await.unwrap();
            drop(file);
            assert_eq!(bed.load().await, Some(10), "{bytes_from_end} bytes from the end");
        }
    });
}

#[test]
fn only_a_snapshot_above_the_given_height_is_fetched() {
    Testbed::run(4, 3, async |bed| {
        let peers = bed.serving(&bed.save(&[10, 20]).await, |_, response| Some(response));
        assert_eq!(bed.fetch(&peers, 0).await, Some(20));
        assert_eq!(bed.fetch(&peers, 20).await, None);
    });
}

#[test]
fn liars_neither_spoil_a_fetch_nor_hold_it_up() {
    Testbed::run(10, 3, async |bed| {
        let (_, never_served) = bed.settled(90);
        let (_, forged) = bed.other_spec().settled(99);
        let peers =
            bed.serving(&bed.save(&[20]).await, move |peer, response| match (peer.0, response) {
                (1..=3, Response::Offers(mut offers)) => {
                    offers.push(if peer.0 == 1 { forged.clone() } else { never_served.clone() });
                    Some(Response::Offers(offers))
                }
                (1, Response::Chunk(bytes)) => {
                    let mut bytes = bytes.to_vec();
                    bytes[1000] ^= 1;
                    Some(Response::Chunk(bytes.into()))
                }
                (2 | 3, _) => None,
                (_, response) => Some(response),
            });
        let fetched = bed.host.timeout(limits::FETCH_TIMEOUT, bed.fetch(&peers, 0)).await;
        assert_eq!(fetched, Some(Some(20)));
    });
}

#[test]
fn a_proof_that_a_liar_has_padded_gives_way_to_a_short_one_and_is_refused_if_it_fits_no_message() {
    let too_many = limits::STORE_DESCENDANTS_MAX + 1;
    for (padding, honest, expected) in [(100, Some(3), Some(0)), (too_many, None, None)] {
        Testbed::run(4, 3, async |bed| {
            let snapshots = bed.save(&[20]).await;
            let header = snapshots.newest_finality().unwrap().header;
            let child = |parent: &Header| {
                Some(Header { height: parent.height.next(), parent: parent.hash(), ..*parent })
            };
            let descendants: Arc<[_]> = successors(child(&header), child).take(padding).collect();
            let finalization = bed.finality(descendants[padding - 1].clone()).finalization;
            let (padded, host) = (Finality { header, descendants, finalization }, bed.host.clone());
            let peers = bed.peers(move |peer, request| {
                let (snapshots, padded, host) = (snapshots.clone(), padded.clone(), host.clone());
                async move {
                    let Request::Snapshot(request) = request else { return None };
                    if request == SnapshotRequest::Offers && Some(peer.0) != honest {
                        return Some(Response::Offers(vec![padded]));
                    }
                    host.sleep(limits::OFFERS_GRACE / 2).await;
                    Some(snapshots.serve(request).await)
                }
            });
            let (host, spec) = (bed.host.clone(), bed.spec.clone());
            let restorer = Restorer { host, spec, genesis_keys: keys() };
            let fetched = restorer.fetch(&peers, Height(0), |_| ()).await;
            assert_eq!(fetched.map(|(_, proof)| proof.descendants.len()), expected);
        });
    }
}

/// They are enough to take every request that may be under way.
#[test]
fn slow_liars_that_offer_a_snapshot_first_do_not_get_every_request() {
    const LIARS: u8 = limits::CHUNKS_IN_FLIGHT as u8;
    Testbed::run(3 * LIARS + 1, 3, async |bed| {
        let (snapshots, host) = (bed.save(&[20]).await, bed.host.clone());
        let peers = bed.peers(move |peer, request| {
            let (snapshots, host) = (snapshots.clone(), host.clone());
            async move {
                let Request::Snapshot(request) = request else { return None };
                match (peer.0 <= LIARS.into(), &request) {
                    (true, SnapshotRequest::Offers) => {}
                    (true, _) => host.sleep(limits::FETCH_TIMEOUT * 7 / 8).await,
                    (false, _) => host.sleep(Duration::from_millis(20)).await,
                }
                Some(snapshots.serve(request).await)
            }
        });
        let fetched = bed.host.timeout(limits::FETCH_TIMEOUT / 2, bed.fetch(&peers, 0)).await;
        assert_eq!(fetched, Some(Some(20)));
    });
}

#[test]
fn a_fetch_does_not_wait_for_the_offers_of_a_peer_that_is_down() {
    Testbed::run(4, 3, async |bed| {
        let peers =
            bed.serving(&bed.save(&[20]).await, |peer, response| (peer.0 != 1).then_some(response));
        let fetched = bed.host.timeout(limits::OFFERS_TIMEOUT, bed.fetch(&peers, 0)).await;
        assert_eq!(fetched, Some(Some(20)), "it waited for the silent peer");
    });
}

#[test]
fn a_fetch_that_nobody_serves_gives_up() {
    Testbed::run(4, 3, async |bed| {
        let peers = bed.serving(&bed.save(&[20]).await, |_, response| {
            matches!(response, Response::Offers(_)).then_some(response)
        });
        assert_eq!(
            bed.host.timeout(Duration::from_secs(60), bed.fetch(&peers, 0)).await,
            Some(None)
        );
    });
}

#[test]
fn a_fetch_moves_on_when_peers_drop_its_snapshot() {
    Testbed::run(4, 3, async |bed| {
        let chunks_served = Arc::new(AtomicU32::new(0));
        let (_, old) = bed.settled(10);
        let snapshots = bed.save(&[10, 30]).await;
        let peers = bed.peers(move |_, request| {
            let (snapshots, old) = (snapshots.clone(), old.clone());
            let chunks_served = chunks_served.clone();
            async move {
                let Request::Snapshot(request) = request else { return None };
                Some(match request {
                    SnapshotRequest::Offers if chunks_served.load(Relaxed) == 0 => {
                        Response::Offers(vec![old])
                    }
                    SnapshotRequest::Chunk { height: Height(10), .. }
                        if chunks_served.fetch_add(1, Relaxed) >= 2 =>
                    {
                        Response::Nothing
                    }
                    request => snapshots.serve(request).await,
                })
            }
        });
        assert_eq!(bed.fetch(&peers, 0).await, Some(30));
    });
}

#[test]
fn a_snapshot_that_could_not_be_read_stays_until_a_later_one_is_saved() {
    Testbed::run(4, 3, async |bed| {
        let snapshots = bed.save(&[10, 20]).await;
        let faults = bed.context().storage_fault_config();
        faults.write().read_rate = commonware_utils::Probability::new(1, 1);
        assert!(snapshots.load().await.is_none());
        assert_eq!(bed.load().await, None);
        faults.write().read_rate = None;
        assert_eq!(bed.load().await, Some(20));

        let (state, finality) = bed.settled(30);
        snapshots.save(state, finality).await.unwrap();
        assert_eq!(bed.context().scan("snapshots").await.unwrap().len(), 1);
    });
}

/// The honest peers miss the first survey. The liar would need five of its slow answers.
#[test]
fn a_liar_that_was_alone_in_offering_a_snapshot_holds_a_fetch_for_one_turn_at_most() {
    Testbed::run(4, 3, async |bed| {
        let (snapshots, host, began) = (bed.save(&[20]).await, bed.host.clone(), bed.host.clock());
        let chunks_asked = Arc::new(AtomicU32::new(0));
        let peers = bed.peers(move |peer, request| {
            let (snapshots, host) = (snapshots.clone(), host.clone());
            let chunks_asked = chunks_asked.clone();
            async move {
                let Request::Snapshot(request) = request else { return None };
                match (peer.0, &request) {
                    (1, SnapshotRequest::Offers) => {}
                    (1, _) if chunks_asked.fetch_add(1, Relaxed) < 2 => {
                        return Some(Response::Nothing);
                    }
                    (1, _) => host.sleep(limits::FETCH_TIMEOUT * 7 / 8).await,
                    _ if host.since(began) < limits::OFFERS_TIMEOUT => return None,
                    _ => {}
                }
                Some(snapshots.serve(request).await)
            }
        });
        let limit = limits::OFFER_TURN + 2 * limits::OFFERS_TIMEOUT;
        assert_eq!(bed.host.timeout(limit, bed.fetch(&peers, 0)).await, Some(Some(20)));
    });
}

#[test]
fn the_only_snapshot_is_not_removed_for_a_damaged_manifest() {
    Testbed::run(4, 3, async |bed| {
        bed.save(&[10]).await;
        let (file, length) = bed.context().open("snapshots", &10_u64.to_be_bytes()).await.unwrap();
        file.write_at(length - 45, vec![0xA5, 0x5A], WriteOptions::SYNC).await.unwrap();
        drop(file);
        assert_eq!(bed.snapshots().await.highest_passed_over(), Some(Height(10)));
        assert_eq!(bed.context().scan("snapshots").await.unwrap().len(), 1);
    });
}

#[test]
fn a_state_in_memory_is_preferred_to_an_older_one_on_disk_and_stays_only_while_it_is_used() {
    Testbed::run(4, 3, async |bed| {
        let snapshots = bed.save(&[10]).await;
        let peers = bed.serving(&snapshots, |_, response| Some(response));
        let remember = |height| {
            let (state, carrier) = bed.settled(height);
            snapshots.remember(state, carrier);
        };
        let serves = async |height, number| {
            let request = SnapshotRequest::Chunk { height: Height(height), number };
            matches!(snapshots.serve(request).await, Response::Chunk(_))
        };
        remember(12);
        remember(14);
        assert_eq!(bed.fetch(&peers, 0).await, Some(14));
        remember(16);
        assert_eq!(
            [serves(12, 0).await, serves(14, 0).await, serves(14, 5).await],
            [false, true, false]
        );
        bed.host.sleep(limits::RECENT_STATE_HOLD).await;
        remember(18);
        assert!(!serves(14, 0).await);
        for height in 19..30 {
            assert!(serves(height - 1, 0).await);
            remember(height);
        }
        for height in [29, 28, 27] {
            serves(height, 0).await;
            bed.host.sleep(limits::SNAPSHOT_REST).await;
        }
        remember(30);
        assert!(serves(29, 0).await, "a peer's use of older states crowded it out");
        let Response::Offers(offers) = snapshots.serve(SnapshotRequest::Offers).await else {
            panic!()
        };
        assert_eq!(offers.len(), 1 + limits::RECENT_STATES_MAX);
    });
}

/// Each state in memory is gone after three chunks.
#[test]
fn a_link_that_is_too_slow_for_any_state_in_memory_gets_the_one_on_disk() {
    Testbed::run(4, 3, async |bed| {
        let (snapshots, served) = (bed.save(&[5, 10]).await, Arc::new(AtomicU32::new(0)));
        let states = Vec::from_iter((11..20).map(|height| bed.settled(height)));
        let peers = bed.peers(move |_, request| {
            let (state, carrier) = states[served.load(Relaxed) as usize / 3].clone();
            let (snapshots, served) = (snapshots.clone(), served.clone());
            *snapshots.recent.lock() = Recent::default();
            snapshots.remember(state, carrier);
            async move {
                let Request::Snapshot(request) = request else { return None };
                let response = snapshots.serve(request).await;
                if let Response::Chunk(_) = response {
                    served.fetch_add(1, Relaxed);
                }
                Some(response)
            }
        });
        assert_eq!(bed.fetch(&peers, 0).await, Some(10));
    });
}
