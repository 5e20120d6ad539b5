//! Finding and running the `tollway` program.

use std::{
    env,
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
};

use anyhow::{Context, Result, anyhow, ensure};

/// The `tollway` program beside this one, or the one that `TOLLWAY_PROGRAM` names.
pub fn tollway() -> Result<&'static Path> {
    static FOUND: LazyLock<Result<PathBuf>> = LazyLock::new(find);
    FOUND.as_deref().map_err(|error| anyhow!("finding the `tollway` program: {error:#}"))
}

/// The program that runs liars and disturbed nodes: this one, or the one that `TOLLWAY_RIG_PROGRAM` names.
pub fn rig() -> Result<PathBuf> {
    match env::var_os("TOLLWAY_RIG_PROGRAM") {
        Some(path) => Ok(path.into()),
        None => Ok(env::current_exe()?),
    }
}

/// Runs a command to its end, and fails with what it said unless it succeeds.
pub fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("starting {command:?}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed ({}):\n{said}", output.status);
    Ok(())
}

fn find() -> Result<PathBuf> {
    if let Some(path) = env::var_os("TOLLWAY_PROGRAM") {
        return Ok(path.into());
    }
    let mut folder = env::current_exe()?;
    folder.pop();
    if folder.ends_with("deps") {
        folder.pop();
        build_into(&folder)?;
    }
    let path = folder.join("tollway");
    ensure!(path.exists(), "there is none at {}: `cargo build` makes it", path.display());
    Ok(path)
}

/// Cargo builds no other package's program for a test, so the one found might be of older code.
fn build_into(folder: &Path) -> Result<()> {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    cargo.args(["build", "--quiet", "--bin", "tollway", "--bin", "tollway-rig"]);
    cargo.arg("--target-dir").arg(folder.parent().context("no target folder")?);
    if !folder.ends_with("debug") {
        cargo.arg("--profile").arg(folder.file_name().context("no profile folder")?);
    }
    // Build scripts watch these, and would run again if they saw this package's.
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            cargo.env_remove(name);
        }
    }
    run(&mut cargo)
}
