//! A copy of the last vote sent, to check the journal against.
//!
//! A journal that has lost its end looks whole, and no peer can tell if none heard those votes. The
//! copy is written after the journal is synced, so it is never ahead of a sound one. It is not synced
//! itself: one that is old or torn proves nothing, and does no harm.

use std::convert::Infallible;

use bytes::Bytes;
use commonware_runtime::Storage;

use super::evidence::Evidence;
use crate::{
    Host, Watch,
    disk::{Cache, DiskError, File, is_bad_header, names, remove, stop},
    limits::LAST_VOTE_BYTES_MAX,
};

pub(super) const PARTITION: &str = "last-vote";
pub(super) const NAME: &[u8] = b"vote";

/// Copies each vote that is put in `sent`, unless a later one comes first.
pub async fn keep(storage: impl Storage, host: Host, sent: Watch<Option<Bytes>>) {
    let copy = async {
        let (file, _) = storage.open(PARTITION, NAME).await?;
        loop {
            sent.until(Option::is_some).await;
            file.write(0, sent.update(Option::take).into_iter().collect(), Cache::Keep).await?;
        }
    };
    let Err::<Infallible, DiskError>(error) = copy.await;
    stop(&host, "copy a vote", error).await
}

/// Does not check the signature.
pub(super) async fn read(storage: &impl Storage) -> Result<Option<Evidence>, DiskError> {
    if names(storage, PARTITION).await?.is_empty() {
        return Ok(None);
    }
    let (file, length) = match storage.open(PARTITION, NAME).await {
        Err(error) if is_bad_header(&error) => {
            return remove(storage, PARTITION, None).await.map(|()| None);
        }
        opened => opened?,
    };
    let bytes = file.read(0, LAST_VOTE_BYTES_MAX.min(length as usize), Cache::Keep).await?;
    Ok(Evidence::leading_vote(bytes))
}
