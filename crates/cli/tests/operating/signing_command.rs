//! `--sign-with`, with a signer that the test plays.

use std::{fs, path::Path, thread};

use aws_lc_rs::signature::Ed25519KeyPair;
use tollway_protocol::{AccountId, SecretKey};

use crate::{
    program::{UNKNOWN, exit_with, running_network, shell, succeed},
    users::{as_service, give_to_service, is_root},
};

/// Answers for the command `./sign` in `root`, until that folder is gone.
fn serve_signatures(root: &Path, key: &SecretKey) {
    shell(root, "mkfifo asked signed; echo 'cat >asked; cat signed' >sign; chmod +x sign");
    let (root, key) = (root.to_owned(), Ed25519KeyPair::from_seed_unchecked(&key.seed()).unwrap());
    thread::spawn(move || {
        while let Ok(messages) = fs::read_to_string(root.join("asked")) {
            let sign = |line| hex::encode(key.sign(&hex::decode(line).unwrap())) + "\n";
            fs::write(root.join("signed"), String::from_iter(messages.lines().map(sign))).unwrap();
        }
    });
}

#[tokio::test]
async fn a_used_name_stops_another_users_run_and_confirms_no_guess_at_its_terms() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = network.folder().seed().unwrap().account_key(AccountId(1));
    serve_signatures(root, &key);
    shell(root, "mkdir -m 777 till");
    let pay = |amount: u64| {
        let signer = format!("--sign-with ./sign --public-key {}", key.public());
        format!(
            "pay --dir network --from 1 --to 2 --amount {amount} --save till/fare.json {signer}"
        )
    };
    for amount in [100, 200] {
        succeed(root, &pay(amount));
        fs::remove_file(root.join("till/fare.json")).unwrap();
        exit_with(root, &pay(amount), UNKNOWN, "this run sent nothing");
    }
    if !is_root() {
        return eprintln!("another user is not tested, since that needs root");
    }
    shell(root, "rm -r network/payments; echo false >sign");
    give_to_service(root, "network");
    let [right, wrong] = [100, 300].map(|guess| as_service(root, &pay(guess)).output().unwrap());
    assert_eq!(right.status.code(), Some(UNKNOWN), "{right:?}");
    assert_eq!(right, wrong);
}
