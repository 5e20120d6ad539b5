//! What happens to a stopped node's files.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};

const SECTOR_BYTES: u64 = 4096;

pub fn remove(folder: &Path) -> io::Result<()> {
    if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) }
}

pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    remove(to)?;
    fs::create_dir_all(to)?;
    for file in files(from)? {
        let twin = to.join(file.strip_prefix(from).expect("it was found there"));
        fs::create_dir_all(twin.parent().expect("it is in a folder"))?;
        fs::copy(file, twin)?;
    }
    Ok(())
}

/// Damages a few files, and says how.
pub fn corrupt(folder: &Path, seed: u64) -> io::Result<Vec<String>> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut files = files(folder)?;
    files.retain(|file| file.metadata().is_ok_and(|metadata| metadata.len() > 0));
    let count = rng.random_range(1..=6);
    let victims: Vec<_> = files.sample(&mut rng, count).collect();
    let damage = |path: &PathBuf| {
        let file = File::options().read(true).write(true).open(path)?;
        let length = file.metadata()?.len();
        let offset = rng.random_range(0..length);
        let what = match rng.random_range(0..6) {
            0 => fs::remove_file(path).map(|()| "removed")?,
            1 => file.set_len(offset).map(|()| "cut short")?,
            2 => {
                let zeros = vec![0; SECTOR_BYTES.min(length - offset) as usize];
                file.write_all_at(&zeros, offset).map(|()| "zeroed")?
            }
            _ => {
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset)?;
                byte[0] ^= 1 << rng.random_range(0..8);
                file.write_all_at(&byte, offset).map(|()| "flipped")?
            }
        };
        let name = path.strip_prefix(folder).expect("it was found there").display();
        Ok(format!("{name} {what} at {offset} of {length}"))
    };
    victims.into_iter().map(damage).collect()
}

fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let path = entry?.path();
        if path.is_dir() { found.extend(files(&path)?) } else { found.push(path) }
    }
    found.sort();
    Ok(found)
}
