//! A validator that signs things that conflict is caught, and anyone with genesis can check the proof.

use std::{fs, process::Command, sync::Arc};

use bytes::Bytes;
use commonware_codec::{Encode, ReadExt};
use commonware_consensus::simplex::types::{Notarize, Vote};
use commonware_cryptography::sha256::Digest;
use tempfile::tempdir;
use tollway_core::lanes::Repair;
use tollway_daemon::Options;
use tollway_host::Host;
use tollway_node::Setup;
use tollway_p2p::{Channel, Link, Outbox, PeerId, To};
use tollway_protocol::{BatchHeader, ForkProof, Hash, LaneTip, VoteScheme, encode};

use crate::program::{UNKNOWN, eventually, exit_with, network, running_network, succeed, tollway};

const LIAR_DIR: &str = "TOLLWAY_TEST_LYING_NODE";

/// With each vote for a block it sends one for another block, and two versions of its first batch.
struct TwoFaced {
    honest: Arc<dyn Outbox>,
    /// It waits for the epoch in which the node is a validator.
    signer: Box<dyn Fn() -> VoteScheme + Send + Sync>,
    fork: Bytes,
}

impl Outbox for TwoFaced {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        self.honest.send(to.clone(), channel, bytes.clone());
        // After a handover, the vote is followed by its committee's label.
        let mut label = bytes;
        if channel == Channel::Votes
            && let Ok(Vote::<VoteScheme, Digest>::Notarize(mut vote)) = Vote::read(&mut label)
        {
            let labelled = |message: &[u8]| Bytes::from([message, &label].concat());
            self.honest.send(to.clone(), Channel::Gaps, labelled(&self.fork));
            vote.proposal.payload = Hash::ZERO.into();
            let second = Notarize::sign(&(self.signer)(), vote.proposal).unwrap();
            self.honest.send(to, channel, labelled(&Vote::Notarize(second).encode()));
        }
    }

    fn block(&self, peer: PeerId) {
        self.honest.block(peer);
    }
}

fn two_faced(link: Link, host: &Host, Setup { spec, secret, .. }: &mut Setup) -> Link {
    let (gateway, previous, birth) = (secret.identity.public(), LaneTip::default(), host.now());
    let sign = |length| {
        BatchHeader { gateway, previous, birth, length, root: Hash::ZERO }
            .sign(spec, &secret.identity)
    };
    let fork = encode(&Repair::Fork(Box::new(ForkProof([1, 2].map(sign))))).into();
    let (spec, secret) = (spec.clone(), secret.clone());
    let signer = Box::new(move || spec.newest_epoch().vote_signer(&secret).unwrap());
    Link { outbox: Arc::new(TwoFaced { honest: link.outbox, signer, fork }), ..link }
}

/// The program has no way to be made to lie, so this test runs itself as the liar.
#[tokio::test]
async fn a_fork_and_conflicting_votes_raise_alerts_and_leave_proofs_that_need_only_genesis() {
    if let Some(dir) = std::env::var_os(LIAR_DIR) {
        let options = Options {
            dir: dir.into(),
            threads: None,
            until_stdin_closes: false,
            statements: false,
            commit: None,
        };
        let node = std::thread::spawn(move || {
            tollway_daemon::run(&options, two_faced, |router, _| router)
        });
        return drop(node.join());
    }
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let mut liar = Command::new(std::env::current_exe().unwrap());
    liar.arg("a_fork_and_conflicting_votes").env(LIAR_DIR, network.folder().node_path(3));
    network.start_as(3, liar).unwrap();
    (0..3).for_each(|node| network.start(node).unwrap());

    let auditor = tempdir().unwrap();
    let (auditor, genesis) = (auditor.path(), network.folder().path().join("genesis.json"));
    fs::copy(genesis, auditor.join("genesis.json")).unwrap();
    let verify = "verify --genesis genesis.json proof";
    let proofs = [
        ("6c616e652d33", "forked_lane", "tollway_closed_lanes", 1..=1),
        (
            "766f7465732d33",
            "conflicting_votes",
            r#"tollway_events_total{kind="conflicting_votes_seen"}"#,
            1..=u64::MAX,
        ),
    ];
    for (name, offence, metric, counts) in proofs {
        let proof = eventually("a validator raises the alert and saves the proof", async || {
            for node in 0..3 {
                let file = format!("misbehaviour/{name}");
                if let Ok(proof) = fs::read(network.data_path(node).join(&file))
                    && proof.ends_with(b"}\n")
                    && network.probe(node).count(metric).await.is_ok_and(|n| counts.contains(&n))
                    && network.log(node).contains(&file)
                {
                    return Some(proof);
                }
            }
            None
        });
        let mut proof = proof.await;
        fs::write(auditor.join("proof"), &proof).unwrap();
        let verdict = succeed(auditor, verify);
        assert_eq!((&verdict["validator"], &verdict["offence"]), (&3.into(), &offence.into()));

        let appended = [br#"{"transfer": {"amount": "5000000"}}"#, &proof[..]].concat();
        fs::write(auditor.join("proof"), appended).unwrap();
        assert_eq!(tollway(auditor, verify).output().unwrap().status.code(), Some(5));

        // A digit of the second signature.
        let digit = proof.iter_mut().nth_back(20).unwrap();
        *digit = if *digit == b'0' { b'1' } else { b'0' };
        fs::write(auditor.join("proof"), &proof).unwrap();
        assert_eq!(tollway(auditor, verify).output().unwrap().status.code(), Some(5));
    }
}

#[tokio::test]
async fn a_proof_against_an_added_validator_needs_only_genesis() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "--followers 1").await);
    fs::copy(root.join("network/genesis.json"), root.join("genesis.json")).unwrap();
    succeed(root, "change --dir network --add-node 4 --notice 500ms --force");
    network.wait_for(4, |status| status.voting).await.unwrap();
    network.kill(4);
    let mut liar = Command::new(std::env::current_exe().unwrap());
    liar.arg("a_fork_and_conflicting_votes").env(LIAR_DIR, network.folder().node_path(4));
    network.start_as(4, liar).unwrap();

    for name in ["lane-4", "votes-4"] {
        let file = format!("misbehaviour/{}", hex::encode(name));
        let proof = eventually("a validator saves the proof", async || {
            let mut saved =
                (0..4).filter_map(|node| fs::read(network.data_path(node).join(&file)).ok());
            saved.find(|proof| proof.ends_with(b"}\n"))
        });
        let (proof, verify) = (proof.await, "verify --genesis genesis.json proof");
        fs::write(root.join("proof"), &proof).unwrap();
        assert_eq!(succeed(root, verify)["validator"], 4);

        // As version 0.2.0 saved it.
        let last_line = proof.trim_ascii_end().rsplit(|&byte| byte == b'\n').next().unwrap();
        fs::write(root.join("proof"), last_line).unwrap();
        exit_with(root, verify, UNKNOWN, "epochs.json");
        assert_eq!(succeed(root, "verify --dir network proof")["validator"], 4);
    }
}
