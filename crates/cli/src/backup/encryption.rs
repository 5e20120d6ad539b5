//! Encrypts a backup's parts with ChaCha20-Poly1305.
//!
//! A stored part is `MAGIC`, the key's id, a random nonce, the ciphertext and its tag. What that adds has one
//! length, so a listing still shows a part that is cut short. The index is not encrypted, so that a damaged one
//! can be read in pieces.

use std::path::Path;

use anyhow::{Result, bail};
use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use tollway_datadir::secret_file;
use tollway_protocol::Hash;

const MAGIC: &[u8] = b"tollway-encrypted-1\n";
const ID_BYTES: usize = 8;

/// Tells keys apart, and shows nothing of them.
pub type KeyId = [u8; ID_BYTES];

/// A backup's key, or the lack of one.
#[derive(Clone)]
pub struct Encryption(Option<(KeyId, [u8; 32])>);

impl Encryption {
    pub fn with_key_in(file: Option<&Path>) -> Result<Self> {
        Ok(Self(file.map(secret_file::read).transpose()?.map(|secret| {
            let id = Hash::tagged("tollway/backup-key-id", &secret);
            (*id.0.first_chunk().expect("a hash is longer"), secret)
        })))
    }

    pub fn key_id(&self) -> Option<KeyId> {
        self.0.as_ref().map(|(id, _)| *id)
    }

    /// Otherwise sound parts would pass for damaged, and a run would replace them in another form.
    pub fn ensure_fits(&self, backups: Option<KeyId>) -> Result<()> {
        match (self.key_id(), backups) {
            (None, Some(_)) => bail!("that backup is encrypted: give its --key-file"),
            (Some(_), None) => bail!(
                "that backup is not encrypted: leave out --key-file, or back up to a new place"
            ),
            (own, _) if own != backups => bail!("that backup is encrypted with another key"),
            _ => Ok(()),
        }
    }

    /// The key that a stored part names. `None` for one that is not encrypted.
    pub fn key_id_in(stored: &[u8]) -> Option<KeyId> {
        stored.strip_prefix(MAGIC)?.first_chunk().copied()
    }

    /// How much longer a part is in the store.
    pub fn added_bytes(&self) -> u64 {
        let added = MAGIC.len() + ID_BYTES + NONCE_LEN + CHACHA20_POLY1305.tag_len();
        if self.0.is_some() { added as u64 } else { 0 }
    }

    pub fn seal(&self, hash: Hash, part: Bytes) -> Bytes {
        let Some((id, secret)) = &self.0 else { return part };
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut stored = Vec::with_capacity(part.len() + self.added_bytes() as usize);
        [MAGIC, id, &nonce, &part].iter().for_each(|bytes| stored.extend_from_slice(bytes));
        let (start, nonce) = (stored.len() - part.len(), Nonce::assume_unique_for_key(nonce));
        let tag = key_of(hash, secret).seal_in_place_separate_tag(
            nonce,
            Aad::empty(),
            &mut stored[start..],
        );
        stored.extend_from_slice(tag.expect("a part is within the cipher's limit").as_ref());
        stored.into()
    }

    /// `None` unless `stored` holds the part with this hash.
    pub fn open(&self, hash: Hash, stored: Bytes) -> Option<Bytes> {
        let part = match &self.0 {
            None => stored,
            Some((id, secret)) => {
                let (nonce, sealed) =
                    stored.strip_prefix(MAGIC)?.strip_prefix(id)?.split_first_chunk()?;
                let (nonce, mut part) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
                let length =
                    key_of(hash, secret).open_in_place(nonce, Aad::empty(), &mut part).ok()?.len();
                Bytes::from(part).slice(..length)
            }
        };
        (Hash::of(&[&part]) == hash).then_some(part)
    }
}

/// Each part has a key of its own, so no number of parts makes a nonce likely to repeat under one.
fn key_of(part: Hash, secret: &[u8; 32]) -> LessSafeKey {
    let key = Hash::tagged("tollway/backup-key", &(secret, part));
    LessSafeKey::new(
        UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("a hash has a key's length"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_secret(secret: u8) -> Encryption {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("backup.key");
        secret_file::create(&file, &[secret; 32]).unwrap();
        Encryption::with_key_in(Some(&file)).unwrap()
    }

    #[test]
    fn a_part_opens_only_whole_and_under_its_own_name_and_key() {
        let (own, part) = (with_secret(1), Bytes::from("a fare"));
        let hash = Hash::of(&[&part]);
        let stored = own.seal(hash, part.clone());
        assert_eq!(stored.len() as u64, part.len() as u64 + own.added_bytes());
        assert_ne!(stored, own.seal(hash, part.clone()));
        assert_eq!(own.open(hash, stored.clone()), Some(part.clone()));
        assert_eq!(own.open(hash, part), None);
        assert_eq!(own.open(Hash::ZERO, stored.clone()), None);
        assert_eq!(with_secret(2).open(hash, stored.clone()), None);
        for at in 0..stored.len() {
            let mut damaged = stored.to_vec();
            damaged[at] ^= 1;
            assert_eq!(own.open(hash, damaged.into()), None, "byte {at}");
            assert_eq!(own.open(hash, stored.slice(..at)), None, "{at} bytes");
        }
    }

    #[test]
    fn a_part_in_the_first_format_still_opens() {
        // Made by another implementation of the cipher.
        let rest =
            "13e49a2aa00d09e9000000000000000000000000c7410be878e5b3e7dafc8faa344b524a5b78cfbf7e29";
        let stored = [b"tollway-encrypted-1\n".to_vec(), hex::decode(rest).unwrap()].concat();
        assert_eq!(with_secret(1).open(Hash::of(&[b"a fare"]), stored.into()).unwrap(), "a fare");
    }
}
