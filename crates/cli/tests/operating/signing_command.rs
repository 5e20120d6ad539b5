//! `--sign-with`, with a signer that the test plays.

use std::{fs, path::Path, thread};

use aws_lc_rs::signature::Ed25519KeyPair;
use tollway_protocol::SecretKey;

use crate::program::shell;

/// Answers for a command in `root`, until that folder is gone. Returns the option that names it.
pub fn serve_signatures(root: &Path, key: &SecretKey) -> String {
    let name = key.public().to_string();
    let script = format!("echo 'cat >{name}.asked; cat {name}.signed' >{name}; chmod +x {name}");
    shell(root, &format!("mkfifo {name}.asked {name}.signed; {script}"));
    let [asked, signed] = ["asked", "signed"].map(|pipe| root.join(format!("{name}.{pipe}")));
    let key = Ed25519KeyPair::from_seed_unchecked(&key.seed()).unwrap();
    thread::spawn(move || {
        while let Ok(messages) = fs::read_to_string(&asked) {
            let sign = |line| hex::encode(key.sign(&hex::decode(line).unwrap())) + "\n";
            fs::write(&signed, String::from_iter(messages.lines().map(sign))).unwrap();
        }
    });
    format!("--sign-with ./{name}")
}
