//! Finds the commit for `tollway --version`. Only this crate asks, so a new commit rebuilds no other.

use std::{env, fs, path::Path, process::Command};

const DIGITS: usize = 12;

fn main() {
    println!("cargo::rerun-if-env-changed=TOLLWAY_COMMIT");
    let given = env::var("TOLLWAY_COMMIT").ok().filter(|commit| !commit.is_empty());
    let commit = given.or_else(of_package).or_else(of_checkout).unwrap_or("unknown".into());
    println!("cargo::rustc-env=TOLLWAY_COMMIT={}", commit.get(..DIGITS).unwrap_or(&commit));
}

/// `cargo package` records it.
fn of_package() -> Option<String> {
    let record = fs::read_to_string(".cargo_vcs_info.json").ok()?;
    Some(record.split_once("\"sha1\"")?.1.split('"').nth(1)?.into())
}

fn of_checkout() -> Option<String> {
    // Sources that were unpacked inside another project's checkout must not get its commit.
    if git(&["rev-parse", "--show-prefix"])? != "crates/cli/" {
        return None;
    }
    let branch = git(&["symbolic-ref", "--quiet", "HEAD"]);
    // A packed branch has no file until its next commit, which the log of HEAD then shows.
    for name in ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref()) {
        let file = git(&["rev-parse", "--git-path", name])?;
        // A file that is not there would count as changed at every build.
        if Path::new(&file).exists() {
            println!("cargo::rerun-if-changed={file}");
        }
    }
    git(&["rev-parse", "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}
