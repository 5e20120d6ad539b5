use std::{future::ready, num::NonZeroUsize, time::Duration};

use commonware_codec::Encode;
use commonware_consensus::{Viewable, simplex::types::Vote};
use commonware_cryptography::certificate::Verifier;
use commonware_runtime::{Blob, ReadOptions, Storage, WriteOptions};
use commonware_storage::journal::segmented::variable;
use futures::future::BoxFuture;

use super::{
    evidence::{Activity, Artifact},
    *,
};
use crate::{
    p2p::PeerId,
    testbed::{ME, Testbed, block_in, round},
};

const OTHERS: &[usize] = &[1, 2, 3];
const WITH_ME: &[usize] = &[0, 1, 2];

impl Testbed {
    async fn write_journal(&self, artifacts: &[Artifact]) {
        let config = variable::Config {
            partition: Journal::PARTITION.into(),
            compression: None,
            codec_config: self.network.vote_verifier().certificate_codec_config(),
            page_cache: Journal::page_cache(),
            write_buffer: NonZeroUsize::new(1 << 16).unwrap(),
        };
        let mut log = variable::Journal::init(self.context(), config).await.unwrap();
        for artifact in artifacts {
            (log, _, _) = log.append(artifact.view().get(), artifact).await.unwrap();
        }
        log.sync_all().await.unwrap();
    }

    async fn journal(&self) -> Journal {
        Journal::inspect(self.context(), &self.host, &self.network, ME).await
    }

    /// View 10 is finalized, and this node has voted for everything since, up to view 12.
    fn history(&self) -> Vec<Artifact> {
        vec![
            Artifact::Finalization(self.finalization(10, block_in(10))),
            Artifact::Notarize(self.notarize(0, 11)),
            Artifact::Notarization(self.notarization(WITH_ME, 11)),
            Artifact::Certification(round(11), true),
            Artifact::Finalize(self.finalize(0, 11)),
            Artifact::Notarize(self.notarize(0, 12)),
        ]
    }

    /// The floor that this node is given when validators 1, 2 and 3 say this, if it is given any.
    async fn floor(&self, said: [Option<VoteReport>; 3]) -> Option<u64> {
        let [one, two, three] = said;
        let (said, mut floor) = (Watch::new([one, two, three, None]), None);
        beside_fence(self, &said, &Watch::new(true), async |_, cleared| floor = cleared().await)
            .await;
        floor
    }
}

fn shows(evidence: &[Artifact]) -> Option<VoteReport> {
    let evidence = evidence.iter().map(Encode::encode).collect();
    Some(VoteReport { evidence, ..VoteReport::default() })
}

fn wiped() -> Option<VoteReport> {
    Some(VoteReport { has_lost_votes: true, ..VoteReport::default() })
}

/// What validators 1, 2 and 3 and a follower say, which a test may change.
type Said = Watch<[Option<VoteReport>; 4]>;

/// Runs this node's fence beside `test`, which can wait for its floor.
async fn beside_fence(
    bed: &Testbed,
    said: &Said,
    may_begin: &Watch<bool>,
    test: impl AsyncFnOnce(&Witness, &mut dyn FnMut() -> BoxFuture<'static, Option<u64>>),
) {
    let said = said.clone();
    let peers = bed.peers_with_follower(ME, move |peer, _| {
        ready(said.get()[peer.index() - 1].clone().map(Response::VoteReport))
    });
    let (journal, floor) = (bed.journal().await, Watch::new(None));
    let witness = Witness::new(bed.network.clone(), &journal);
    let fence = async {
        let cleared = clear(bed.context(), &journal, &witness, &bed.host, &peers, may_begin);
        floor.set(Some(cleared.await));
        std::future::pending().await
    };
    let mut wait = || {
        let (host, floor) = (bed.host.clone(), floor.clone());
        async move { host.timeout(Duration::from_secs(10), floor.find(|it| *it)).await }.boxed()
    };
    select! {
        () = fence => {},
        () = test(&witness, &mut wait) => {},
    }
}

/// All that a follower shows which knows a finalization in view 40 that this node signed.
fn remembers(bed: &Testbed) -> Option<VoteReport> {
    let tip = Some((&bed.finalization_by(WITH_ME, 40)).into());
    Some(VoteReport { has_lost_votes: true, tip, ..VoteReport::default() })
}

#[test]
fn a_followers_proof_counts_but_its_word_does_not() {
    Testbed::run(4, 3, async |bed| {
        let (new, sound, forged) = (wiped, || shows(&[]), remembers(&bed.other_network()));
        for (case, said, floor) in [
            ("it proves a block", [new(), new(), new(), remembers(&bed)], None),
            ("it knows more than they", [sound(), sound(), None, remembers(&bed)], Some(42)),
            ("it forges a proof", [new(), new(), None, forged], Some(0)),
            ("it stands in for a validator", [new(), None, None, sound()], None),
        ] {
            beside_fence(&bed, &Watch::new(said), &Watch::new(true), async |_, cleared| {
                assert_eq!(cleared().await, floor, "{case}");
            })
            .await;
        }
    });
}

#[test]
fn a_follower_has_time_to_dial_again_while_the_chain_is_stopped() {
    Testbed::run(4, 3, async |bed| {
        let said = Watch::new([wiped(), wiped(), wiped(), None]);
        beside_fence(&bed, &said, &Watch::new(true), async |_, cleared| {
            bed.host.sleep(limits::CONNECT_TIMEOUT + 2 * limits::REDIAL_PAUSE).await;
            said.update(|said| said[3] = remembers(&bed));
            assert_eq!(cleared().await, None);
        })
        .await;
    });
}

#[test]
fn nobody_begins_from_genesis_without_consent_even_on_a_journal_of_the_first_views() {
    Testbed::run(4, 3, async |bed| {
        for journal in [vec![], vec![Artifact::Nullify(bed.nullify(0, 1))]] {
            bed.write_journal(&journal).await;
            let said = Watch::new([wiped(), wiped(), wiped(), wiped()]);
            let may_begin = Watch::new(false);
            beside_fence(&bed, &said, &may_begin, async |_, cleared| {
                assert_eq!(cleared().await, None);
                may_begin.set(true);
                assert_eq!(cleared().await, Some(0));
            })
            .await;
        }
    });
}

#[test]
fn consent_does_not_outweigh_a_proof_that_came_while_it_was_awaited() {
    Testbed::run(4, 3, async |bed| {
        let (said, may_begin) =
            (Watch::new([shows(&[]), shows(&[]), None, None]), Watch::new(false));
        beside_fence(&bed, &said, &may_begin, async |_, cleared| {
            assert_eq!(cleared().await, None);
            said.update(|said| said[3] = remembers(&bed));
            may_begin.set(true);
            assert_eq!(cleared().await, Some(42));
        })
        .await;
    });
}

#[test]
fn a_validator_that_waited_while_others_began_joins_them_at_once() {
    Testbed::run(4, 3, async |bed| {
        let said = Watch::new([wiped(), wiped(), None, None]);
        beside_fence(&bed, &said, &Watch::new(false), async |witness, cleared| {
            assert_eq!(cleared().await, None);
            witness.saw(&(&bed.finalization(3, block_in(3))).into());
            assert_eq!(cleared().await, Some(0));
        })
        .await;
    });
}

#[test]
fn a_lone_validator_needs_no_witness() {
    Testbed::run(1, 3, async |bed| assert_eq!(bed.floor([None, None, None]).await, Some(0)));
}

#[test]
fn an_intact_disk_rejoins_at_once_while_f_others_are_down() {
    Testbed::run(4, 3, async |bed| {
        let history = bed.history();
        bed.write_journal(&history).await;
        let settled = Artifact::Nullify(bed.nullify(0, 9));
        let without_me = Artifact::Notarization(bed.notarization(OTHERS, 90));
        let said = [shows(&history[1..]), shows(&[settled, without_me]), None];
        assert_eq!(bed.floor(said).await, Some(0));
        assert_eq!(bed.journal().await.open_votes(), [block_in(11)]);
    });
}

#[test]
fn one_forgotten_signature_shows_a_disk_to_be_old() {
    Testbed::run(4, 3, async |bed| {
        let reached = shows(&[Artifact::Notarization(bed.notarization(WITH_ME, 11))]);
        for (forgotten, floor) in [
            (Artifact::Nullify(bed.nullify(0, 12)), 13),
            (Artifact::Finalize(bed.finalize(0, 12)), 13),
            (Artifact::Notarization(bed.notarization(WITH_ME, 30)), 32),
        ] {
            bed.write_journal(&bed.history()).await;
            let said = [reached.clone(), reached.clone(), shows(&[forgotten])];
            assert_eq!(bed.floor(said).await, Some(floor));
            assert!(bed.journal().await.evidence.is_empty());
        }
    });
}

#[test]
fn forged_evidence_neither_condemns_a_journal_nor_raises_a_floor() {
    Testbed::run(4, 3, async |bed| {
        let other = bed.other_network();
        let lie = shows(&[
            Artifact::Notarize(other.notarize(0, 500)),
            Artifact::Notarization(other.notarization(WITH_ME, u64::MAX)),
        ]);
        let truth = shows(&[Artifact::Notarization(bed.notarization(WITH_ME, 11))]);
        let said = [lie, truth.clone(), truth];
        assert_eq!(bed.floor(said.clone()).await, Some(13));
        bed.write_journal(&bed.history()).await;
        assert_eq!(bed.floor(said).await, Some(0));
    });
}

#[test]
fn a_journal_that_this_engine_did_not_write_counts_as_empty() {
    Testbed::run(4, 3, async |bed| {
        let mut gapped = bed.history();
        gapped.retain(|artifact| artifact.view().get() != 11);
        let borrowed = vec![Artifact::Nullify(bed.nullify(1, 1))];
        for artifacts in [gapped, borrowed, bed.other_network().history()] {
            bed.write_journal(&artifacts).await;
            assert!(bed.journal().await.evidence.is_empty());
        }
    });
}

#[test]
fn a_journal_that_lost_its_last_file_is_noticed_though_no_peer_heard_that_vote() {
    Testbed::run(4, 3, async |bed| {
        let reached = shows(&[Artifact::Notarization(bed.notarization(WITH_ME, 11))]);
        for (signer, loses_file, floor) in
            [(&bed, false, 0), (&bed.other_network(), true, 0), (&bed, true, 13)]
        {
            bed.context().remove(Journal::PARTITION, None).await.ok();
            bed.write_journal(&bed.history()).await;
            let (copy, _) =
                bed.context().open(last_vote::PARTITION, last_vote::NAME).await.unwrap();
            let sent = Vote::Notarize(signer.notarize(0, 12)).encode();
            copy.write_at(0, sent, WriteOptions::SYNC).await.unwrap();
            drop(copy);
            if loses_file {
                bed.context()
                    .remove(Journal::PARTITION, Some(&12_u64.to_be_bytes()))
                    .await
                    .unwrap();
            }
            assert_eq!(bed.floor([reached.clone(), reached.clone(), None]).await, Some(floor));
        }
    });
}

#[test]
fn a_journal_half_removed_counts_as_empty() {
    Testbed::run(4, 3, async |bed| {
        bed.write_journal(&bed.history()).await;
        bed.context().open(journal::REMOVAL_MARK, b"mark").await.unwrap();
        assert!(bed.journal().await.evidence.is_empty());
        bed.write_journal(&bed.history()).await;
        assert!(!bed.journal().await.evidence.is_empty());
    });
}

#[test]
fn no_flipped_bit_loses_a_vote_unnoticed() {
    Testbed::run(4, 3, async |bed| {
        let (disk, history) = (bed.context(), bed.history());
        let latest = shows(&history[4..]);
        for view in 10..=12_u64 {
            for offset in (0..400).step_by(23).chain(4080..4096) {
                disk.remove(Journal::PARTITION, None).await.ok();
                bed.write_journal(&history).await;
                let (file, _) = disk.open(Journal::PARTITION, &view.to_be_bytes()).await.unwrap();
                let byte = file.read_at(offset, 1, ReadOptions::default()).await.unwrap();
                let flipped = vec![byte.coalesce().as_ref()[0] ^ 0x10];
                file.write_at(offset, flipped, WriteOptions::SYNC).await.unwrap();
                drop(file);

                let floor = bed.floor([latest.clone(), latest.clone(), latest.clone()]).await;
                let is_whole = bed.journal().await.evidence.len() == 5;
                assert!(is_whole || floor >= Some(12), "view {view}, byte {offset}: {floor:?}");
            }
        }
    });
}

#[test]
fn a_witness_shows_each_asker_its_own_latest_signatures() {
    Testbed::run(4, 3, async |bed| {
        bed.write_journal(&bed.history()).await;
        let witness = Witness::new(bed.network.clone(), &bed.journal().await);
        witness.observe(&Activity::Nullify(bed.nullify(1, 13)));
        witness.observe(&Activity::Nullify(bed.nullify(1, 12)));
        witness.observe(&Activity::Nullify(bed.nullify(2, 99)));
        witness.observe(&Activity::Nullification(bed.nullification(&[0, 2, 3], 12)));

        let expected = shows(&[
            Artifact::Nullify(bed.nullify(1, 13)),
            Artifact::Notarization(bed.notarization(WITH_ME, 11)),
            Artifact::Nullification(bed.nullification(&[0, 2, 3], 12)),
        ]);
        let tip = Some((&bed.finalization(10, block_in(10))).into());
        assert_eq!(witness.report(PeerId(1)), VoteReport { tip, ..expected.unwrap() });
    });
}

#[test]
fn a_witness_that_lost_its_journal_says_so_until_it_has_passed_its_floor() {
    Testbed::run(4, 3, async |bed| {
        let witness = Witness::new(bed.network.clone(), &bed.journal().await);
        witness.saw(&(&bed.finalization(41, block_in(41))).into());
        assert!(witness.report(PeerId(1)).has_lost_votes);
        witness.set_lost_up_to(42);
        assert!(witness.report(PeerId(1)).has_lost_votes);
        witness.saw(&(&bed.finalization(42, block_in(42))).into());
        assert!(!witness.report(PeerId(1)).has_lost_votes);
    });
}

#[test]
fn a_starting_node_learns_the_highest_genuine_tip() {
    Testbed::run(4, 3, async |bed| {
        let tip = |bed: &Testbed, view| Some((&bed.finalization(view, block_in(view))).into());
        let tips = [tip(&bed, 40), tip(&bed.other_network(), 90), tip(&bed, 30), None];
        let said = Watch::new(tips.map(|tip| Some(VoteReport { tip, ..VoteReport::default() })));
        bed.write_journal(&bed.history()).await;
        beside_fence(&bed, &said, &Watch::new(true), async |witness, cleared| {
            assert_eq!(cleared().await, Some(0));
            assert_eq!(witness.report(ME).tip, tip(&bed, 40));
        })
        .await;
    });
}
