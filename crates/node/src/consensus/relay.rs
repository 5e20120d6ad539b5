//! Whom a validator sends the certificates that it forms or receives.
//!
//! Nearly every validator forms each certificate by itself, so sending all to all would be n² messages for nothing,
//! just ahead of the next votes. Each sends to the f + 1 that follow it in a ring. One of those is honest and
//! passes the certificate on, so it still gets all the way round.
//!
//! In a large committee even that is a fifth of a view's messages. There a notarization or finalization goes at
//! once only to a [`few`], who pass it on likewise. It goes round the ring if no other certificate soon follows,
//! so a chain never stands still for a validator that the few have missed.

use std::collections::BTreeMap;

use bytes::Bytes;
use commonware_codec::Decode;
use commonware_consensus::{Viewable, simplex::types::Certificate};
use commonware_cryptography::{certificate::Verifier, sha256::Digest};
use tollway_core::sync::{
    Kind,
    limits::{ENTERED_VIEW_REPEAT, SEALS_ALONE_VALIDATORS_MIN},
};
use tollway_host::{Host, Watch};
use tollway_p2p::{Channel, PeerId, Peers, To};
use tollway_protocol::{Hash, ValidatorIndex, VoteScheme};

use crate::limits::FEW_RECEIVERS;

#[derive(Clone)]
pub struct CertificateRelay {
    peers: Peers,
    /// The latest of each kind that only a few have been sent, with its view.
    held: Watch<BTreeMap<Kind, (u64, Bytes)>>,
}

impl CertificateRelay {
    pub fn start(host: &Host, peers: Peers) -> Self {
        let relay = Self { peers, held: Watch::default() };
        if is_large(&relay.peers) {
            host.spawn("relay", relay.clone().send_when_overdue(host.clone()));
        }
        relay
    }

    pub fn send(&self, certificate: Bytes) {
        let Self { peers, held } = self;
        let receivers = match self.kind_to_hold(certificate.clone()) {
            Some((kind, view)) => {
                held.update(|held| {
                    if held.get(&kind).is_none_or(|&(latest, _)| latest < view) {
                        held.insert(kind, (view, certificate.clone()));
                    }
                });
                few(peers, view)
            }
            None => ring(peers),
        };
        peers.send(To::Some(with_followers(peers, receivers)), Channel::Certificates, certificate);
    }

    fn kind_to_hold(&self, certificate: Bytes) -> Option<(Kind, u64)> {
        if !is_large(&self.peers) {
            return None;
        }
        let bounds = self.peers.epoch().vote_verifier().certificate_codec_config();
        let certificate = Certificate::<VoteScheme, Digest>::decode_cfg(certificate, &bounds);
        match certificate.expect("the engine sends certificates") {
            Certificate::Notarization(it) => Some((Kind::Notarize, it.view().get())),
            Certificate::Finalization(it) => Some((Kind::Finalize, it.view().get())),
            Certificate::Nullification(_) => None,
        }
    }

    async fn send_when_overdue(self, host: Host) {
        loop {
            let seen = self.held.find(|held| (!held.is_empty()).then(|| held.clone())).await;
            let progress = self.held.until(|held| *held != seen);
            if host.timeout(ENTERED_VIEW_REPEAT, progress).await.is_some() {
                continue;
            }
            let held = self.held.update(std::mem::take);
            let finalized_view = held.get(&Kind::Finalize).map_or(0, |&(view, _)| view);
            for (kind, (view, certificate)) in held {
                if kind == Kind::Finalize || view > finalized_view {
                    self.peers.send(
                        To::Some(ring(&self.peers)),
                        Channel::Certificates,
                        certificate,
                    );
                }
            }
        }
    }
}

/// Whether the committee's messages cost more than the time that sending them to spare would save.
pub fn is_large(peers: &Peers) -> bool {
    peers.epoch().validators().len() >= SEALS_ALONE_VALIDATORS_MIN
}

/// One validator from each part of the ring, so that no run of faulty ones holds many of them. All go by the same
/// distances, so each also hears from as many. The distances change with every view.
pub fn few(peers: &Peers, view: u64) -> Vec<PeerId> {
    let others = peers.epoch().validators().len() - 1;
    let draws = Hash::tagged("few", &view).0;
    let distance = |(part, draw): (usize, u8)| {
        let [start, end] = [part, part + 1].map(|part| part * others / FEW_RECEIVERS);
        1 + start + usize::from(draw) % (end - start)
    };
    at_distances(peers, (0..FEW_RECEIVERS).zip(draws).map(distance))
}

/// In a small committee, sending to fewer than all would save too little.
fn ring(peers: &Peers) -> Vec<PeerId> {
    let others = peers.epoch().validators().len() - 1;
    let reach = (2 * FEW_RECEIVERS).max(peers.epoch().faults() + 1);
    at_distances(peers, 1..=reach.min(others))
}

/// Followers get no votes, so they get every certificate at once.
fn with_followers(peers: &Peers, validators: Vec<PeerId>) -> Vec<PeerId> {
    peers.others().filter(|peer| validators.contains(peer) || !peers.is_validator(*peer)).collect()
}

fn at_distances(peers: &Peers, distances: impl Iterator<Item = usize>) -> Vec<PeerId> {
    let me = peers.own_index().expect("only a validator votes").index();
    let validators = peers.epoch().validators().len();
    let peer = |distance| peers.peer_of(ValidatorIndex(((me + distance) % validators) as u16));
    distances.map(peer).collect()
}

#[cfg(test)]
mod tests {
    use std::{future::ready, sync::Arc};

    use commonware_codec::Encode;
    use futures::{StreamExt, stream};
    use tollway_host::testing::Testbed;
    use tollway_p2p::{Directory, Link, Outbox, testing::ScriptedPeers};

    use super::*;

    /// Each message, and how many it went to.
    #[derive(Default)]
    struct Sent(Watch<Vec<(Bytes, usize)>>);

    impl Outbox for Sent {
        fn send(&self, to: To, _: Channel, bytes: Bytes) {
            let To::Some(receivers) = to else { panic!("it went to {to:?}") };
            self.0.update(|sent| sent.push((bytes, receivers.len())));
        }

        fn block(&self, _: PeerId) {}
    }

    #[test]
    fn the_last_certificates_go_round_the_ring_once_if_no_other_follows() {
        Testbed::run(52, 3, async |bed| {
            let (outbox, quorum, ring) = (Arc::<Sent>::default(), Vec::from_iter(0..35), 18);
            let link = Link {
                directory: Directory::new(&bed.spec, &[]).unwrap(),
                outbox: outbox.clone(),
                inboxes: Channel::ALL.map(|_| stream::pending().boxed()),
            };
            let peers = Peers::start(bed.host.clone(), link, PeerId(0), &bed.spec);
            let relay = CertificateRelay::start(&bed.host, peers);
            let sent_after = async |certificate: &Bytes, pause| {
                relay.send(certificate.clone());
                bed.host.sleep(pause).await;
                outbox.0.update(std::mem::take)
            };
            let notarized = |view| Certificate::Notarization(bed.notarization(&quorum, view));
            let finalized = Certificate::Finalization(bed.finalization_by(&quorum, 5, Hash::ZERO));
            let nullified = Certificate::Nullification(bed.nullification(&quorum, 7));
            let [first, finalized, last, nullified] =
                [notarized(5), finalized, notarized(6), nullified].map(|it| it.encode());

            let (soon, late) = (ENTERED_VIEW_REPEAT * 3 / 4, ENTERED_VIEW_REPEAT * 10);
            assert_eq!(sent_after(&first, soon).await, [(first, FEW_RECEIVERS)]);
            assert_eq!(sent_after(&finalized, soon).await, [(finalized.clone(), FEW_RECEIVERS)]);
            let expected = [(last.clone(), FEW_RECEIVERS), (last.clone(), ring), (finalized, ring)];
            assert_eq!(sent_after(&last, late).await, expected);
            assert_eq!(sent_after(&nullified, late).await, [(nullified, ring)]);
        });
    }

    #[test]
    fn certificates_go_to_all_of_a_small_committee_and_round_the_ring_of_a_large_one() {
        let small = Vec::from_iter((0..=16).filter(|&peer| peer != 3));
        for (validators, me, expected) in
            [(16, 3, small), (100, 90, Vec::from_iter((0..25).chain(91..=100)))]
        {
            Testbed::run(validators, 3, async |bed| {
                let peers = bed.peers_of(PeerId(me), true, |_, _| ready(None));
                let receivers = with_followers(&peers, ring(&peers));
                assert!(receivers.iter().map(|peer| peer.0).eq(expected));
            });
        }
    }

    #[test]
    fn the_few_reach_everyone_in_turn_and_at_most_half_of_them_are_in_any_run_of_f() {
        Testbed::run(100, 3, async |bed| {
            let peers = bed.peers_of(PeerId(90), false, |_, _| ready(None));
            let mut reached = std::collections::BTreeSet::new();
            for view in 1..200 {
                let few = few(&peers, view);
                for first in 0..100 {
                    let faulty = few.iter().filter(|peer| (peer.0 + 100 - first) % 100 < 33);
                    assert!(faulty.count() <= FEW_RECEIVERS / 2, "view {view}");
                }
                reached.extend(few.iter().map(|peer| peer.0));
            }
            assert!(reached.into_iter().eq((0..100).filter(|&peer| peer != 90)));
        });
    }
}
