//! Seeded random series of backups, restores, wipes, damage, pruning and errors of the server.

use std::future::ready;

use axum::http::StatusCode;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};

use super::{
    past::{DIR, Past, cut, flip},
    server::{INDEX, Server},
};

const SEEDS: u64 = 8;
const STEPS: usize = 40;
const FOLDERS: [&str; 4] = ["data/blocks", "data/headers", "data/snapshots", "shares"];

#[tokio::test]
async fn no_series_of_faults_loses_a_payment_that_was_backed_up_and_pruned() {
    let mut past = Past::of(2, "12s").await;
    past.go_on_until_pruned().await;
    past.go_on(|_| true).await;
    for seed in 0..SEEDS {
        run_series(&mut past, seed).await;
    }
}

#[tokio::test]
async fn no_series_of_faults_loses_a_payment_that_was_backed_up() {
    let mut past = Past::of(5, "forever").await;
    for seed in SEEDS..2 * SEEDS {
        run_series(&mut past, seed).await;
    }
}

async fn run_series(past: &mut Past, seed: u64) {
    let (server, mut random) = (Server::start().await, ChaCha8Rng::seed_from_u64(seed));
    past.return_to(0);
    assert!(server.run(past.root(), "backup", DIR).await);
    // The latest moment of which a whole folder was backed up, and the moment of a folder that is whole.
    let (mut saved, mut whole) = (0, Some(0));
    for step in 0..STEPS {
        let action = random.random_range(0..13);
        println!("seed {seed}, step {step}: action {action}, saved {saved}, whole {whole:?}");
        match action {
            0..=2 => {
                let moment = random.random_range(saved.max(1) - 1..past.paid.len().min(saved + 3));
                past.return_to(moment);
                whole = Some(moment);
            }
            3..=5 => {
                harm(past, &mut random);
                whole = None;
            }
            6 => drop(run_with_errors(&server, past, "restore", &mut random).await),
            7 => back_up_beside_rot(&server, past, &mut random).await,
            8 => rewrite_in_format_1(&server),
            _ => {
                if run_with_errors(&server, past, "backup", &mut random).await {
                    saved = saved.max(whole.unwrap_or(0));
                }
            }
        }
    }
    // Into an empty folder, or an old one that is damaged too.
    past.return_to(random.random_range(0..=saved));
    harm(past, &mut random);
    if random.random() {
        past.lose(&["data", "shares"]);
    }
    assert!(server.run(past.root(), "restore", DIR).await);
    past.assert_proves(saved).await;

    past.return_to(past.paid.len() - 1);
    assert!(server.run(past.root(), "backup", DIR).await, "no fault keeps later backups out");
}

/// That format does not say what the files hold.
pub fn rewrite_in_format_1(server: &Server) {
    let mut objects = server.objects.lock().unwrap();
    let mut index: serde_json::Value = serde_json::from_slice(&objects[INDEX]).unwrap();
    index["format"] = 1.into();
    for files in index["sections"].as_object_mut().unwrap().values_mut() {
        for file in files.as_object_mut().unwrap().values_mut() {
            file.as_object_mut().unwrap().remove("contents");
        }
    }
    objects.insert(INDEX.into(), index.to_string().into());
}

fn harm(past: &Past, random: &mut ChaCha8Rng) {
    let folder = FOLDERS.choose(random).unwrap();
    let (kind, files) = (random.random_range(0..8), past.files(folder));
    let Some(file) = files.choose(random) else { return };
    let offset = random.random_range(0..file.metadata().unwrap().len());
    println!("harm {kind} at {offset} of {}", file.display());
    match kind {
        0 => past.lose(&["data"]),
        1 => past.lose(&[folder]),
        2 => std::fs::remove_file(file).unwrap(),
        3 => cut(file, 0),
        4 | 5 => cut(file, offset),
        _ => flip(file, offset),
    }
}

/// Half of the runs meet errors, of kinds that are not retried for long.
async fn run_with_errors(
    server: &Server,
    past: &Past,
    verb: &str,
    random: &mut ChaCha8Rng,
) -> bool {
    let (share, mut own) =
        (*[0.0, 0.1].choose(random).unwrap(), ChaCha8Rng::seed_from_u64(random.random()));
    server.hook(move |_| {
        let status = [StatusCode::NOT_FOUND, StatusCode::FORBIDDEN, StatusCode::BAD_GATEWAY];
        ready(status.choose(&mut own).copied().filter(|_| own.random_bool(share)))
    });
    let has_succeeded = server.run(past.root(), verb, DIR).await;
    server.heal();
    has_succeeded
}

/// A run that succeeds must have mended the part. After one that fails, it is put back.
async fn back_up_beside_rot(server: &Server, past: &Past, random: &mut ChaCha8Rng) {
    let mut parts = Vec::from_iter(server.objects.lock().unwrap().clone());
    parts.retain(|(key, _)| key != INDEX);
    let (key, sound) = parts.swap_remove(random.random::<u32>() as usize % parts.len());
    server.objects.lock().unwrap().insert(key.clone(), vec![1; sound.len()].into());
    if !server.run(past.root(), "backup", DIR).await {
        server.objects.lock().unwrap().insert(key, sound);
    }
}
