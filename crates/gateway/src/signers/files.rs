//! Changes of key on disk: a few append-only buckets by account, and a head that says how much of each
//! counts. The head is written last, to two files in turn, so a crash leaves the one before it whole.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::Mutex;
use tollway_core::key_history::KeyChange;
use tollway_host::disk::{Cache, Disk, DiskError, File, is_bad_header};
use tollway_protocol::{AccountId, Hash, Height, decode, encode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::limits::KEY_CHANGES_READ_TOGETHER;

const BUCKETS: usize = 64;
const CHANGE_BYTES: usize = 56;
const HEADS: [&[u8]; 2] = [b"head-0", b"head-1"];

/// Any number may read buckets, while one task alone reads the head and saves.
pub struct Files {
    disk: Arc<dyn Disk>,
    /// Held while a bucket's file is open, since the runtime allows one handle to each.
    in_use: [Mutex<()>; BUCKETS],
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// Rises with each head.
    pub number: u64,
    /// The start and end of each run of heights whose changes are all in the buckets.
    pub covered: Vec<(u64, u64)>,
    /// The highest of those blocks. It says whose chain they are.
    pub newest: (Height, Hash),
    buckets: [Bucket; BUCKETS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Bucket {
    length: u64,
    checksum: u64,
}

impl Head {
    pub fn empty(number: u64) -> Self {
        let (newest, buckets) = ((Height::GENESIS, Hash::ZERO), [Bucket::default(); BUCKETS]);
        Self { number, covered: Vec::new(), newest, buckets }
    }
}

impl Bucket {
    fn extend(&mut self, bytes: &[u8]) {
        self.length += bytes.len() as u64;
        for change in bytes.chunks(CHANGE_BYTES) {
            self.checksum = xxh3_64_with_seed(change, self.checksum);
        }
    }
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, in_use: std::array::from_fn(|_| Mutex::default()) }
    }

    /// The latest head that can be read.
    pub async fn head(&self) -> Option<Head> {
        let mut heads = Vec::new();
        for name in self.disk.names().await.ok()? {
            if HEADS.contains(&&name[..]) {
                heads.extend(self.read_head(&name).await);
            }
        }
        heads.into_iter().max_by_key(|head| head.number)
    }

    async fn read_head(&self, name: &[u8]) -> Option<Head> {
        let (file, length) = self.disk.open(name).await.ok()?;
        let bytes = file.read(0, length as usize, Cache::Keep).await.ok()?;
        let (checksum, body) = <(u64, Vec<u8>)>::deserialize(&mut &bytes[..]).ok()?;
        decode(&body).ok().filter(|_| xxh3_64(&body) == checksum)
    }

    /// Adds the changes to the buckets of `head`, and makes it the latest.
    pub async fn save(&self, mut head: Head, changes: &[KeyChange]) -> Result<Head, DiskError> {
        let mut additions = vec![Vec::new(); BUCKETS];
        for change in changes {
            additions[bucket_of(change.account)].extend(encode(change));
        }
        for (number, bytes) in additions.into_iter().enumerate() {
            if !bytes.is_empty() {
                let _in_use = self.in_use[number].lock().await;
                let file = self.open_or_replace(&bucket_name(number)).await?;
                let offset = head.buckets[number].length;
                head.buckets[number].extend(&bytes);
                file.write_durably(offset, bytes.into()).await?;
            }
        }
        head.number += 1;
        let file = self.open_or_replace(HEADS[head.number as usize % HEADS.len()]).await?;
        let body = encode(&head);
        file.write_durably(0, encode(&(xxh3_64(&body), body)).into()).await?;
        Ok(head)
    }

    /// A file that cannot be opened would fail every later save. What it held is missed by the next read.
    async fn open_or_replace(&self, name: &[u8]) -> Result<Arc<dyn File>, DiskError> {
        let opened = match self.disk.open(name).await {
            Err(error) if is_bad_header(&error) => {
                self.disk.remove(name).await?;
                self.disk.open(name).await
            }
            opened => opened,
        };
        opened.map(|(file, _)| file)
    }

    /// The changes of these accounts, in no order. `None` if a bucket cannot be read, or is damaged.
    pub async fn read(
        &self,
        head: &Head,
        accounts: &BTreeSet<AccountId>,
    ) -> Option<Vec<KeyChange>> {
        let mut changes = Vec::new();
        for number in BTreeSet::from_iter(accounts.iter().copied().map(bucket_of)) {
            let (expected, mut seen) = (head.buckets[number], Bucket::default());
            if expected == seen {
                continue;
            }
            let _in_use = self.in_use[number].lock().await;
            let (file, _) = self.disk.open(&bucket_name(number)).await.ok()?;
            while seen.length < expected.length {
                let left = (expected.length - seen.length) as usize;
                let length = left.min(KEY_CHANGES_READ_TOGETHER * CHANGE_BYTES);
                let bytes = file.read(seen.length, length, Cache::Keep).await.ok()?;
                seen.extend(&bytes);
                let all = bytes.chunks(CHANGE_BYTES).flat_map(decode::<KeyChange>);
                changes.extend(all.filter(|change| accounts.contains(&change.account)));
            }
            if seen != expected {
                return None;
            }
        }
        Some(changes)
    }
}

fn bucket_of(account: AccountId) -> usize {
    account.index() % BUCKETS
}

fn bucket_name(number: usize) -> Vec<u8> {
    format!("bucket-{number}").into_bytes()
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, deterministic, tokio};
    use futures::future::{join, join_all};
    use tollway_host::disk::partition;
    use tollway_node::KEY_CHANGES_PARTITION as PARTITION;
    use tollway_protocol::{Position, PublicKey, Timestamp};

    use super::*;

    fn change(account: u32, height: u64) -> KeyChange {
        KeyChange {
            account: AccountId(account),
            position: Position { height: Height(height), index: 0 },
            time: Timestamp(height),
            new_key: PublicKey([7; 32]),
        }
    }

    #[test]
    fn what_was_saved_is_read_whole_or_not_at_all() {
        deterministic::Runner::default().start(|context| async {
            let files = Files::new(partition(context, PARTITION).into());
            let spoil = async |name: &[u8]| {
                let (file, _) = files.disk.open(name).await.unwrap();
                file.write_durably(30, vec![0xaa].into()).await.unwrap();
            };
            let account = &BTreeSet::from([AccountId(1)]);
            assert_eq!(files.head().await, None);
            let early = [change(1, 1), change(2, 1), change(1 + BUCKETS as u32, 1)];
            let first = files.save(Head::empty(0), &early).await.unwrap();
            let count = 2 * KEY_CHANGES_READ_TOGETHER as u64;
            let all = Vec::from_iter((1..count).map(|height| change(1, height)));
            let second = files.save(first.clone(), &all[1..]).await.unwrap();
            assert_eq!(files.read(&second, account).await, Some(all));
            assert_eq!(files.head().await, Some(second));

            spoil(HEADS[0]).await;
            assert_eq!(files.head().await.as_ref(), Some(&first));
            assert_eq!(files.read(&first, account).await, Some(vec![change(1, 1)]));
            spoil(&bucket_name(1)).await;
            assert_eq!(files.read(&first, account).await, None);
        });
    }

    /// Runs `test` on real files, with their folder.
    fn on_disk(test: impl AsyncFnOnce(Files, &std::path::Path)) {
        let root = tempfile::tempdir().unwrap();
        let runner = tokio::Runner::new(tokio::Config::new().with_storage_directory(root.path()));
        runner.start(async |context| {
            let files = Files::new(partition(context, PARTITION).into());
            test(files, &root.path().join(PARTITION)).await;
        });
    }

    #[test]
    fn reads_of_one_bucket_may_overlap_one_another_and_a_save() {
        on_disk(async |files, _| {
            let account = &BTreeSet::from([AccountId(1)]);
            let head = files.save(Head::empty(0), &[change(1, 1)]).await.unwrap();
            let reads = join_all((0..8).map(|_| files.read(&head, account)));
            let (reads, saved) = join(reads, files.save(head.clone(), &[change(1, 2)])).await;
            assert_eq!(reads, vec![Some(vec![change(1, 1)]); 8]);
            let both = vec![change(1, 1), change(1, 2)];
            assert_eq!(files.read(&saved.unwrap(), account).await, Some(both));
        });
    }

    #[test]
    fn files_that_no_longer_open_are_replaced_by_the_next_saves() {
        on_disk(async |files, folder| {
            let (account, changes) = (&BTreeSet::from([AccountId(1)]), [change(1, 1)]);
            let save_to_both_heads = async || {
                let first = files.save(Head::empty(0), &changes).await.unwrap();
                files.save(first, &[]).await.unwrap()
            };
            let head = save_to_both_heads().await;
            for entry in std::fs::read_dir(folder).unwrap() {
                let path = entry.unwrap().path();
                let mut bytes = std::fs::read(&path).unwrap();
                // In the runtime's own header.
                bytes[2000] ^= 1;
                std::fs::write(&path, bytes).unwrap();
            }
            assert_eq!((files.head().await, files.read(&head, account).await), (None, None));

            let head = save_to_both_heads().await;
            assert_eq!(files.read(&head, account).await, Some(changes.to_vec()));
            assert_eq!(files.head().await, Some(head));
        });
    }
}
