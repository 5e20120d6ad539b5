//! What a validator can do once it has been removed, while it is still a peer.

use std::{fs, path::PathBuf, process::Command, time::Duration};

use tempfile::tempdir;
use tollway_core::lanes::Repair;
use tollway_daemon::Options;
use tollway_host::Host;
use tollway_node::Setup;
use tollway_p2p::{Channel, Link, To};
use tollway_protocol::{BatchHeader, ForkProof, Hash, LaneTip, encode};

use crate::program::{network, succeed};

const LIAR_DIR: &str = "TOLLWAY_TEST_FORMER_VALIDATOR";

/// Once the file `cue` exists, it keeps sending a true proof that its own lane has forked.
fn confess(link: Link, host: &Host, setup: &mut Setup, cue: PathBuf) -> Link {
    let link = setup.epochs.label.apply(link);
    let (spec, key) = (setup.spec.clone(), setup.secret.identity.clone());
    let (outbox, clock) = (link.outbox.clone(), host.clone());
    host.spawn("confess", async move {
        loop {
            clock.sleep(Duration::from_millis(100)).await;
            let (gateway, previous, birth) = (key.public(), LaneTip::default(), clock.now());
            let sign = |length| {
                BatchHeader { gateway, previous, birth, length, root: Hash::ZERO }.sign(&spec, &key)
            };
            if cue.exists() {
                let fork = Repair::Fork(Box::new(ForkProof([1, 2].map(sign))));
                outbox.send(To::All, Channel::Gaps, encode(&fork).into());
            }
        }
    });
    link
}

/// The program has no way to be made to lie, so this test runs itself as the liar.
#[tokio::test]
async fn a_removed_validator_that_proves_its_own_fork_stops_no_node() {
    if let Some(dir) = std::env::var_os(LIAR_DIR).map(PathBuf::from) {
        let cue = dir.join("cue");
        let options = Options {
            dir,
            threads: None,
            until_stdin_closes: false,
            statements: false,
            commit: None,
        };
        let wrap = |link, host: &Host, setup: &mut Setup| confess(link, host, setup, cue);
        let node =
            std::thread::spawn(move || tollway_daemon::run(&options, wrap, |router, _| router));
        return drop(node.join());
    }
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let (mut liar, dir) =
        (Command::new(std::env::current_exe().unwrap()), network.folder().node_path(3));
    liar.arg("a_removed_validator_that_proves").env(LIAR_DIR, &dir);
    network.start_as(3, liar).unwrap();
    (0..3).for_each(|node| network.start(node).unwrap());
    network.wait_until_committing().await.unwrap();
    succeed(root.path(), "change --dir network --remove 3 --force");

    fs::write(dir.join("cue"), "").unwrap();
    let has_refused = |node| network.log(node).contains("a proof of a fork in no lane");
    network.until("all disconnect the liar", async || (0..3).all(has_refused)).await.unwrap();
    succeed(root.path(), "pay --dir network --from 1 --to 2 --amount 5");
}
