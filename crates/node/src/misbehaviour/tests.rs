use std::time::Duration;

use bytes::Bytes;
use commonware_consensus::simplex::types::{
    ConflictingFinalize, ConflictingNotarize, NullifyFinalize,
};
use rand::{SeedableRng, rngs::ChaCha20Rng};
use tollway_fuzz::{fuzz, is_one_in};
use tollway_host::{
    disk::{self, Cache},
    testing::Testbed,
};
use tollway_protocol::{BatchHeader, Hash, LaneTip, Timestamp, ValidatorSecret};

use super::{recorder::PARTITION, *};
use crate::metrics::Metrics;

trait Offences {
    fn fork(&self, validator: u8, birth: u64) -> Accusation;
    /// Each way in which two votes can conflict.
    fn conflicts(&self, voter: usize, view: u64) -> [Accusation; 3];
    fn judge(&self, accusation: &Accusation) -> Result<u16, ProofError>;
    fn recorder(&self) -> Recorder;
    /// Every file's contents, by name, once the recorder has had time to write them.
    async fn saved(&self) -> Vec<Bytes>;
}

impl Offences for Testbed {
    fn fork(&self, validator: u8, birth: u64) -> Accusation {
        let key = ValidatorSecret::from_seed([validator; 32]).identity;
        let (gateway, previous, birth) = (key.public(), LaneTip::default(), Timestamp(birth));
        let sign = |length| {
            BatchHeader { gateway, previous, birth, length, root: Hash::ZERO }
                .sign(&self.spec, &key)
        };
        Accusation::ForkedLane(Box::new(Hex(ForkProof([1, 2].map(sign)))))
    }

    fn conflicts(&self, voter: usize, view: u64) -> [Accusation; 3] {
        let (notarize, finalize) = (self.notarize(voter, view), self.finalize(voter, view));
        let (other_notarize, other_finalize) = self.votes_for(voter, view, Hash::ZERO);
        let activities = [
            Activity::ConflictingNotarize(ConflictingNotarize::new(notarize, other_notarize)),
            Activity::ConflictingFinalize(ConflictingFinalize::new(
                finalize.clone(),
                other_finalize,
            )),
            Activity::NullifyFinalize(NullifyFinalize::new(self.nullify(voter, view), finalize)),
        ];
        activities.map(|activity| {
            let (accused, accusation) = Accusation::of_votes(&self.spec, &activity).unwrap();
            assert_eq!(usize::from(accused), voter);
            accusation
        })
    }

    fn judge(&self, accusation: &Accusation) -> Result<u16, ProofError> {
        accusation.verify(&self.spec, &mut ChaCha20Rng::seed_from_u64(0))
    }

    fn recorder(&self) -> Recorder {
        let metrics = Metrics::new(&self.host);
        Recorder::start(self.context(), self.host.clone(), self.spec.clone(), metrics)
    }

    async fn saved(&self) -> Vec<Bytes> {
        self.host.sleep(Duration::from_secs(1)).await;
        let (disk, mut files) = (disk::partition(self.context(), PARTITION), Vec::new());
        for name in disk.names().await.unwrap() {
            let (file, length) = disk.open(&name).await.unwrap();
            files.push(file.read(0, length as usize, Cache::Keep).await.unwrap());
        }
        files
    }
}

#[test]
fn each_proof_convicts_its_signer_and_only_on_its_own_network() {
    Testbed::run(4, 1, async |bed| {
        let elsewhere = bed.other_spec();
        for validator in 0..4 {
            for accusation in
                bed.conflicts(validator.into(), 5).into_iter().chain([bed.fork(validator, 0)])
            {
                let read = Accusation::from_file(accusation.to_file().as_bytes()).unwrap();
                assert_eq!(bed.judge(&read), Ok(validator.into()));
                assert_eq!(elsewhere.judge(&read), Err(ProofError::Signer));
            }
        }
    });
}

#[test]
fn votes_that_honest_validators_cast_convict_nobody() {
    Testbed::run(4, 1, async |bed| {
        let tags = bed.conflicts(1, 5).map(|accusation| match accusation {
            Accusation::ConflictingVotes(Hex(bytes)) => bytes[0],
            Accusation::ForkedLane(_) => unreachable!(),
        });
        let [notarizes, finalizes, mixed] = tags;
        let mut pairs = Vec::new();
        for (voter, view) in [(1, 5), (1, 6), (2, 5)] {
            pairs.push((
                notarizes,
                bed.notarize(1, 5).encode(),
                bed.notarize(voter, view).encode(),
            ));
            pairs.push((
                finalizes,
                bed.finalize(1, 5).encode(),
                bed.finalize(voter, view).encode(),
            ));
        }
        for (voter, view) in [(1, 6), (2, 5)] {
            pairs.push((mixed, bed.nullify(1, 5).encode(), bed.finalize(voter, view).encode()));
        }
        let accuse = |bytes| bed.judge(&Accusation::ConflictingVotes(Hex(bytes)));
        for (tag, first, second) in pairs {
            assert_eq!(
                accuse([&[tag], &first[..], &second[..]].concat()),
                Err(ProofError::NoConflict)
            );
        }
        let lone = Activity::Notarize(bed.notarize(1, 5));
        assert_eq!(accuse(lone.encode().to_vec()), Err(ProofError::NoConflict));

        // An honest validator may notarize a block and then nullify its view.
        let (nullify, notarize) = (bed.nullify(1, 5).encode(), bed.notarize(1, 5).encode());
        assert_eq!(
            accuse([&[mixed], &nullify[..], &notarize[..]].concat()),
            Err(ProofError::Signer)
        );
    });
}

#[test]
fn an_accusation_that_does_not_hold_is_neither_saved_nor_counted() {
    Testbed::run(4, 1, async |bed| {
        let (recorder, [unsigned, ..]) = (bed.recorder(), bed.other_spec().conflicts(1, 5));
        recorder.report(1, unsigned);
        recorder.report(2, bed.fork(3, 0));
        assert!(bed.saved().await.is_empty());
        let metrics = bed.host.metrics_text();
        let mut events = metrics.lines().filter(|line| line.starts_with("tollway_events_total{"));
        assert!(events.all(|line| line.ends_with(" 0")), "{metrics}");
    });
}

#[test]
fn the_first_proof_of_each_offence_is_kept_however_many_follow_and_each_is_counted() {
    Testbed::run(4, 1, async |bed| {
        let recorder = bed.recorder();
        let first =
            [bed.fork(1, 1), bed.conflicts(1, 1)[1].clone(), bed.conflicts(2, 1)[1].clone()];
        for view in 1..=5 {
            recorder.report(1, bed.fork(1, view));
            for voter in [1, 2] {
                recorder
                    .report(voter, bed.conflicts(voter.into(), view)[view as usize % 3].clone());
            }
            assert_eq!(bed.saved().await, first.each_ref().map(Accusation::to_file));
        }
        let metrics = bed.host.metrics_text();
        assert!(metrics.contains(r#"{kind="lane_closed"} 5"#), "{metrics}");
        assert!(metrics.contains(r#"{kind="conflicting_votes_seen"} 10"#), "{metrics}");
    });
}

#[test]
fn a_damaged_proof_is_replaced_by_the_next() {
    Testbed::run(4, 1, async |bed| {
        let (file, _) = disk::partition(bed.context(), PARTITION).open(b"lane-1").await.unwrap();
        let damaged = bed.other_spec().fork(1, 0).to_file().repeat(2);
        file.write_durably(0, damaged.into()).await.unwrap();
        drop(file);
        bed.recorder().report(1, bed.fork(1, 0));
        assert_eq!(bed.saved().await, [bed.fork(1, 0).to_file()]);
    });
}

#[test]
fn a_damaged_file_convicts_no_other_validator() {
    Testbed::run(4, 1, async |bed| {
        let valid = bed.conflicts(1, 5).into_iter().chain([bed.fork(1, 0)]);
        let valid: Vec<_> = valid.map(|accusation| accusation.to_file().into_bytes()).collect();
        fuzz("accusations", &valid, |bytes| {
            let Some(accusation) = Accusation::from_file(bytes) else { return false };
            if is_one_in(8, bytes) {
                assert!(matches!(bed.judge(&accusation), Ok(1) | Err(_)));
            }
            true
        });
    });
}
