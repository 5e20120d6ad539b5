//! The label that says which format the log is in, and which network's it is.

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{Hash, decode, encode};

use super::open::OpenError;
use crate::disk::{self, Cache, Disk};

/// Raised with every change to what the store writes. The label itself never changes shape.
pub const FORMAT_VERSION: u16 = 1;

pub const LABEL_NAME: &[u8] = b"label";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Label {
    pub version: u16,
    pub network: Hash,
}

impl Label {
    /// With a checksum, so that a flipped bit is not taken for another version.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(self, self.checksum()))
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (label, checksum): (Self, Hash) = decode(bytes).ok()?;
        (checksum == label.checksum()).then_some(label)
    }

    fn checksum(&self) -> Hash {
        Hash::tagged("tollway/store", self)
    }
}

/// Refuses a log of another version or network. A missing or damaged label is written anew.
pub async fn check(disk: &dyn Disk, network: Hash) -> Result<(), OpenError> {
    let ours = Label { version: FORMAT_VERSION, network }.to_bytes();
    let found = match disk.open(LABEL_NAME).await {
        Ok((file, _)) => file.read(0, ours.len(), Cache::Keep).await.ok(),
        Err(error) if disk::is_bad_header(&error) => None,
        Err(error) => return Err(error.into()),
    };
    match found.and_then(|bytes| Label::from_bytes(&bytes)) {
        Some(label) if label.version != FORMAT_VERSION => Err(OpenError::Version(label.version)),
        Some(label) if label.network != network => Err(OpenError::Network(label.network)),
        Some(_) => Ok(()),
        None => {
            disk.remove(LABEL_NAME).await?;
            let (file, _) = disk.open(LABEL_NAME).await?;
            file.write(0, vec![ours.into()], Cache::Keep).await?;
            Ok(file.sync().await?)
        }
    }
}
