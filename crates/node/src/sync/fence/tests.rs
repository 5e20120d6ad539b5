use std::{future::ready, num::NonZeroUsize, time::Duration};

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::Viewable;
use commonware_cryptography::certificate::Verifier;
use commonware_runtime::{Blob, ReadOptions, Storage, WriteOptions};
use commonware_storage::journal::segmented::variable;
use tollway_host::{
    disk,
    testing::{Testbed, block_in, round},
};
use tollway_p2p::testing::{ME, ScriptedPeers};
use tollway_protocol::{Height, ValidatorIndex};

use super::{
    evidence::{Activity, Artifact},
    *,
};

const OTHERS: &[usize] = &[1, 2, 3];
const WITH_ME: &[usize] = &[0, 1, 2];

trait Fences {
    async fn write_journal(&self, artifacts: &[Artifact]);
    async fn files(&self, partition: &str) -> Vec<(Vec<u8>, Bytes)>;
    async fn journal(&self) -> Journal;
    /// View 5010 is finalized, and this node has voted for everything since, up to view 5012.
    fn history(&self) -> Vec<Artifact>;
    /// Starts this node's fence, on the journal that its disk has.
    async fn start_fence(&self, said: Said, may_begin: bool) -> Running;
    async fn floor(&self, said: Said) -> Option<u64>;
}

impl Fences for Testbed {
    async fn write_journal(&self, artifacts: &[Artifact]) {
        let config = variable::Config {
            partition: Journal::PARTITION.into(),
            compression: None,
            codec_config: self
                .spec
                .epoch_at(Height::GENESIS)
                .vote_verifier()
                .certificate_codec_config(),
            page_cache: Journal::page_cache(),
            write_buffer: NonZeroUsize::new(1 << 16).unwrap(),
        };
        let mut log = variable::Journal::init(self.context(), config).await.unwrap();
        for artifact in artifacts {
            (log, _, _) = log.append(artifact.view().get(), artifact).await.unwrap();
        }
        log.sync_all().await.unwrap();
    }

    async fn files(&self, partition: &str) -> Vec<(Vec<u8>, Bytes)> {
        let (disk, mut files) = (self.context(), Vec::new());
        for name in disk::names(&disk, partition).await.unwrap() {
            let (file, length) = disk.open(partition, &name).await.unwrap();
            let read = disk::File::read(&file, 0, length as usize, disk::Cache::Keep);
            files.push((name, read.await.unwrap()));
        }
        files
    }

    async fn journal(&self) -> Journal {
        Journal::inspect(self.context(), &self.host, &self.spec, Some(ValidatorIndex(0))).await
    }

    fn history(&self) -> Vec<Artifact> {
        vec![
            Artifact::Finalization(self.finalization(5010, block_in(5010))),
            Artifact::Notarize(self.notarize(0, 5011)),
            Artifact::Notarization(self.notarization(WITH_ME, 5011)),
            Artifact::Certification(round(5011), true),
            Artifact::Finalize(self.finalize(0, 5011)),
            Artifact::Notarize(self.notarize(0, 5012)),
        ]
    }

    async fn start_fence(&self, said: Said, may_begin: bool) -> Running {
        let (said, may_begin, floor) = (Watch::new(said), Watch::new(may_begin), Watch::default());
        let (script, journal, context) = (said.clone(), self.journal().await, self.context());
        let peers = self.peers_of(ME, true, move |peer, _| {
            ready(script.get()[peer.index() - 1].clone().map(Response::VoteReport))
        });
        let witness = Witness::new(self.spec.clone(), &journal);
        let running = Running { host: self.host.clone(), said, may_begin, witness, floor };
        let Running { host, may_begin, witness, floor, .. } = running.clone();
        self.host.spawn("fence", async move {
            let cleared = clear(context, &journal, &witness, &host, &peers, &may_begin).await;
            floor.set(Some(cleared.floor.lowest_view));
        });
        running
    }

    async fn floor(&self, said: Said) -> Option<u64> {
        self.start_fence(said, true).await.floor().await
    }
}

/// What validators 1, 2 and 3 and a follower report.
type Said = [Option<VoteReport>; 4];

#[derive(Clone)]
struct Running {
    host: Host,
    said: Watch<Said>,
    may_begin: Watch<bool>,
    witness: Witness,
    floor: Watch<Option<u64>>,
}

impl Running {
    async fn floor(&self) -> Option<u64> {
        self.host.timeout(Duration::from_secs(10), self.floor.find(|floor| *floor)).await
    }
}

fn shows(evidence: &[Artifact]) -> Option<VoteReport> {
    let evidence = evidence.iter().map(Encode::encode).collect();
    Some(VoteReport { evidence, ..VoteReport::default() })
}

fn wiped() -> Option<VoteReport> {
    Some(VoteReport { has_lost_votes: true, ..VoteReport::default() })
}

/// The report of a follower that knows a finalization which this node signed.
fn remembers(bed: &Testbed, view: u64) -> Option<VoteReport> {
    let tip = Some((&bed.finalization_by(WITH_ME, view, block_in(view))).into());
    Some(VoteReport { has_lost_votes: true, tip, ..VoteReport::default() })
}

#[test]
fn only_genuine_signatures_raise_a_floor_or_have_a_journal_removed() {
    Testbed::run(4, 3, async |bed| {
        let (history, other) = (bed.history(), bed.other_spec());
        let notarized =
            |bed: &Testbed, by, view| Artifact::Notarization(bed.notarization(by, view));
        let nullify = |view| Artifact::Nullify(bed.nullify(0, view));
        let lie =
            [Artifact::Notarize(other.notarize(0, 5500)), notarized(&other, WITH_ME, u64::MAX)];
        let skipped = Artifact::Nullification(bed.nullification(OTHERS, 5041));
        // What a third node shows, and the floor with no journal and with the journal.
        for (case, third, floors) in [
            ("it is down", None, [5013, 0]),
            ("votes that the journal has", shows(&history[1..]), [5013, 0]),
            ("an old vote", shows(&[nullify(5009), notarized(&bed, OTHERS, 5090)]), [5092, 0]),
            ("a later certificate", shows(&[skipped]), [5043, 0]),
            ("forgeries", shows(&lie), [5013, 0]),
            ("a forged tip", remembers(&other, 5040), [5013, 0]),
            ("a lost nullify", shows(&[nullify(5012)]), [5013, 5013]),
            ("a lost finalize", shows(&[Artifact::Finalize(bed.finalize(0, 5012))]), [5013, 5013]),
            (
                "a lost part in a certificate",
                shows(&[notarized(&bed, WITH_ME, 5030)]),
                [5032, 5032],
            ),
            ("a lost part in a tip", remembers(&bed, 5040), [5042, 5042]),
        ] {
            // It is a validator and then a follower, which makes no difference to a proof.
            for node in [2, 3] {
                let mut said = [shows(&history[2..3]), shows(&history[2..3]), None, None];
                said[node] = third.clone();
                Journal::set_aside(&bed.context(), &bed.host, &bed.spec, None).await;
                assert_eq!(bed.floor(said.clone()).await, Some(floors[0]), "{case}");
                bed.write_journal(&history).await;
                assert_eq!(bed.floor(said).await, Some(floors[1]), "{case}");
                let kept = bed.journal().await;
                assert_eq!(kept.evidence.is_empty(), floors[1] > 0, "{case}");
                assert_eq!(
                    kept.open_votes(),
                    Vec::from_iter((floors[1] == 0).then(|| (5011, block_in(5011))))
                );
            }
        }
    });
}

#[test]
fn a_follower_has_time_to_dial_again_while_the_chain_is_stopped() {
    Testbed::run(4, 3, async |bed| {
        let fence = bed.start_fence([wiped(), wiped(), wiped(), None], true).await;
        bed.host.sleep(limits::CONNECT_TIMEOUT + 2 * limits::REDIAL_PAUSE).await;
        fence.said.update(|said| said[3] = remembers(&bed, 5040));
        assert_eq!(fence.floor().await, None);
        assert!(fence.witness.has_lost_votes());
    });
}

#[test]
fn genesis_waits_for_consent_or_a_block_and_a_proof_that_came_meanwhile_outweighs_both() {
    Testbed::run(4, 3, async |bed| {
        for (case, journal, said, follower, has_consent, floor) in [
            ("consent", vec![], wiped(), wiped(), true, 0),
            ("a blank view", vec![Artifact::Nullify(bed.nullify(0, 1))], wiped(), wiped(), true, 0),
            ("others begin", vec![], wiped(), None, false, 0),
            ("a proof", vec![], shows(&[]), remembers(&bed, 5040), true, 5042),
        ] {
            Journal::set_aside(&bed.context(), &bed.host, &bed.spec, None).await;
            bed.write_journal(&journal).await;
            let fence = bed.start_fence([said.clone(), said, None, None], false).await;
            assert_eq!(fence.floor().await, None, "{case}");
            assert!(!fence.witness.has_lost_votes(), "{case}");
            fence.said.update(|said| said[3] = follower);
            match has_consent {
                true => fence.may_begin.set(true),
                false => fence.witness.saw(&(&bed.finalization(2001, block_in(2001))).into()),
            }
            assert_eq!(fence.floor().await, Some(floor), "{case}");
            assert_eq!(fence.witness.has_lost_votes(), floor > 0, "{case}");
        }
    });
}

#[test]
fn a_validator_that_waits_to_begin_hears_of_a_block_from_a_follower_that_starts_later() {
    Testbed::run(4, 3, async |bed| {
        let fence = bed.start_fence([wiped(), wiped(), wiped(), None], false).await;
        assert_eq!(fence.floor().await, None);
        fence.said.update(|said| said[3] = remembers(&bed, 5040));
        assert_eq!(fence.floor().await, None);
        assert_eq!(fence.witness.finalized_view(), 5040);
        assert!(fence.witness.has_lost_votes());
    });
}

#[test]
fn an_unused_key_is_not_fenced_unless_the_mark_is_anothers_or_a_vote_is_shown() {
    Testbed::run(4, 3, async |bed| {
        let certificate = |by| shows(&[Artifact::Notarization(bed.notarization(by, 5011))]);
        for (case, mark, signers, floor, floor_after_restart) in [
            ("its own mark", UnusedKey::new(&bed.spec, 0), OTHERS, 0, 0),
            ("another's mark", UnusedKey::new(&bed.spec, 1), OTHERS, 5013, 5013),
            ("another network's", UnusedKey::new(&bed.other_spec().spec, 0), OTHERS, 5013, 5013),
            (
                "a copy from before its first vote",
                UnusedKey::new(&bed.spec, 0),
                WITH_ME,
                5013,
                5013,
            ),
        ] {
            Journal::set_aside(&bed.context(), &bed.host, &bed.spec, None).await;
            bed.context().open(UnusedKey::PARTITION, &mark.name()).await.unwrap();
            for (by, floor) in [(signers, floor), (OTHERS, floor_after_restart)] {
                let said = [certificate(by), certificate(by), None, None];
                assert_eq!(bed.floor(said).await, Some(floor), "{case}");
            }
        }
    });
}

#[test]
fn the_first_vote_ends_the_mark_of_an_unused_key() {
    Testbed::run(4, 3, async |bed| {
        let mark = UnusedKey::new(&bed.spec, 0);
        bed.context().open(UnusedKey::PARTITION, &mark.name()).await.unwrap();
        assert!(!bed.journal().await.votes.0.is_empty());
        Journal::drop_mark_after(ready(()), bed.context(), bed.host.clone()).await;
        assert!(bed.journal().await.votes.0.is_empty());
    });
}

#[test]
fn a_lone_validator_needs_no_report() {
    Testbed::run(1, 3, async |bed| assert_eq!(bed.floor(Said::default()).await, Some(0)));
}

#[test]
fn a_journal_that_this_engine_did_not_write_counts_as_empty() {
    Testbed::run(4, 3, async |bed| {
        let mut gapped = bed.history();
        gapped.retain(|artifact| artifact.view().get() != 5011);
        for (number, artifacts) in [(1, gapped), (2, bed.other_spec().history())] {
            bed.write_journal(&artifacts).await;
            let written = bed.files(Journal::PARTITION).await;
            assert!(bed.journal().await.evidence.is_empty());
            assert_eq!(bed.files(&journal::set_aside_partition(number)).await, written);
        }
    });
}

#[test]
fn another_validators_journal_stops_the_node_and_stays_as_it_is() {
    Testbed::run(4, 3, async |bed| {
        bed.write_journal(&[Artifact::Nullify(bed.nullify(1, 1))]).await;
        let written = bed.files(Journal::PARTITION).await;
        assert!(bed.host.timeout(Duration::from_secs(1), bed.journal()).await.is_none());
        assert!(bed.host.failure().await.contains("another validator's"));
        assert_eq!(bed.files(Journal::PARTITION).await, written);
    });
}

/// The vote that it lacks may be of a chain that the operators then give up.
#[test]
fn a_journal_that_was_found_old_is_kept_aside_and_is_no_loss_after_a_later_choice() {
    Testbed::run(4, 3, async |bed| {
        let first_choice = Choice::next_view_after(0);
        for (number, lost_view, is_whole_after_the_choice) in
            [(1, 5030, true), (2, first_choice + 30, false)]
        {
            bed.write_journal(&bed.history()).await;
            let written = bed.files(Journal::PARTITION).await;
            let shown = shows(&[Artifact::Notarization(bed.notarization(WITH_ME, lost_view))]);
            assert_eq!(bed.floor([shown.clone(), shown, None, None]).await, Some(lost_view + 2));
            assert_eq!(bed.files(&journal::set_aside_partition(number)).await, written);

            let mut journal = bed.journal().await;
            assert!(journal.votes.0.is_empty());
            journal.close_views_up_to(first_choice);
            assert_eq!(!journal.votes.0.is_empty(), is_whole_after_the_choice, "{lost_view}");
        }
    });
}

#[test]
fn a_journal_that_skips_to_the_next_term_is_kept() {
    Testbed::run(4, 3, async |bed| {
        let mut artifacts = bed.history();
        artifacts.push(Artifact::Nullification(bed.nullification(OTHERS, 5012)));
        artifacts.push(Artifact::Notarize(bed.notarize(0, 6001)));
        bed.write_journal(&artifacts).await;
        assert_eq!(bed.journal().await.evidence.len(), 7);
    });
}

#[test]
fn a_journal_that_cannot_be_read_counts_as_empty() {
    Testbed::run(4, 3, async |bed| {
        bed.write_journal(&bed.history()).await;
        let faults = bed.context().storage_fault_config();
        faults.write().read_rate = commonware_utils::Probability::new(1, 1);
        let journal = bed.host.timeout(Duration::from_secs(60), bed.journal()).await;
        assert!(journal.expect("an unreadable journal stops the node").evidence.is_empty());
        faults.write().read_rate = None;
        assert_eq!(
            bed.journal().await.open_votes(),
            [(5011, block_in(5011))],
            "it was not left alone"
        );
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
        for view in 5010..=5012_u64 {
            for offset in (0..400).step_by(23).chain(4080..4096) {
                disk.remove(Journal::PARTITION, None).await.ok();
                bed.write_journal(&history).await;
                let (file, _) = disk.open(Journal::PARTITION, &view.to_be_bytes()).await.unwrap();
                let byte = file.read_at(offset, 1, ReadOptions::default()).await.unwrap();
                let flipped = vec![byte.coalesce().as_ref()[0] ^ 0x10];
                file.write_at(offset, flipped, WriteOptions::SYNC).await.unwrap();
                drop(file);

                let floor = bed.floor([latest.clone(), latest.clone(), latest.clone(), None]).await;
                let is_whole = bed.journal().await.evidence.len() == 5;
                assert!(is_whole || floor >= Some(5012), "view {view}, byte {offset}: {floor:?}");
            }
        }
    });
}

#[test]
fn a_witness_shows_each_asker_the_latest_certificate_that_it_signed() {
    Testbed::run(4, 3, async |bed| {
        bed.write_journal(&bed.history()).await;
        let witness = Witness::new(bed.spec.clone(), &bed.journal().await);
        witness.observe(&Activity::Nullify(bed.nullify(1, 5013)));
        witness.observe(&Activity::Nullification(bed.nullification(&[0, 2, 3], 5012)));

        let expected = shows(&[
            Artifact::Notarization(bed.notarization(WITH_ME, 5011)),
            Artifact::Nullification(bed.nullification(&[0, 2, 3], 5012)),
        ]);
        let tip = Some((&bed.finalization(5010, block_in(5010))).into());
        assert_eq!(
            witness.report(Some(ValidatorIndex(1))),
            VoteReport { tip, ..expected.unwrap() }
        );
    });
}

#[test]
fn a_witness_has_entered_the_view_after_a_notarization_only_once_its_block_is_saved() {
    Testbed::run(4, 3, async |bed| {
        let mut history = bed.history();
        history.push(Artifact::Notarization(bed.notarization(WITH_ME, 5012)));
        history.push(Artifact::Nullification(bed.nullification(OTHERS, 5012)));
        for (entries, expected) in [(1, 5011), (3, 5011), (4, 5012), (7, 5012), (8, 6001)] {
            Journal::set_aside(&bed.context(), &bed.host, &bed.spec, None).await;
            bed.write_journal(&history[..entries]).await;
            let witness = Witness::new(bed.spec.clone(), &bed.journal().await);
            assert_eq!(witness.entered_view(), expected, "{entries} entries");
            witness.observe(&Activity::Notarization(bed.notarization(OTHERS, 7001)));
            assert_eq!(witness.entered_view(), expected, "{entries} entries");
            witness.observe(&Activity::Certification(bed.notarization(OTHERS, 7001)));
            assert!(matches!(witness.answer_entered_view(PeerId(1)), Response::EnteredView(7002)));
        }
    });
}

#[test]
fn a_witness_that_lost_its_journal_says_so_until_it_has_passed_its_floor() {
    Testbed::run(4, 3, async |bed| {
        let witness = Witness::new(bed.spec.clone(), &bed.journal().await);
        witness.saw(&(&bed.finalization(5041, block_in(5041))).into());
        assert!(witness.report(Some(ValidatorIndex(1))).has_lost_votes);
        assert!(matches!(witness.answer_entered_view(PeerId(1)), Response::Nothing));
        witness.set_floor(Floor::above(5040, TermLength::NODE));
        assert!(witness.report(Some(ValidatorIndex(1))).has_lost_votes);
        witness.saw(&(&bed.finalization(5042, block_in(5042))).into());
        assert!(!witness.report(Some(ValidatorIndex(1))).has_lost_votes);
    });
}

#[test]
fn a_starting_node_learns_the_highest_genuine_tip() {
    Testbed::run(4, 3, async |bed| {
        let tip = |bed: &Testbed, view| Some((&bed.finalization(view, block_in(view))).into());
        let tips = [tip(&bed, 5040), tip(&bed.other_spec(), 5090), tip(&bed, 5030), None];
        bed.write_journal(&bed.history()).await;
        let said = tips.map(|tip| Some(VoteReport { tip, ..VoteReport::default() }));
        let fence = bed.start_fence(said, true).await;
        assert_eq!(fence.floor().await, Some(0));
        assert_eq!(fence.witness.report(Some(ValidatorIndex(0))).tip, tip(&bed, 5040));
    });
}
