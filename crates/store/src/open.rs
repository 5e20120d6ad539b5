//! Checks the label that gives the log's format and network, and lists the segments.

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_host::disk::{self, Cache, Disk, DiskError};
use tollway_protocol::{Hash, Height, decode, encode};

use super::name::SegmentName;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "it is in data format {0}, and this program reads only format {OLDEST_VERSION} up to {FORMAT_VERSION}. For an earlier one, run `tollway migrate`"
    )]
    Version(u16),
    #[error("it belongs to another network, {0}")]
    Network(Hash),
    #[error(
        "{lower} and {upper} are of two chains, which differ at block {height}. Move aside every file \
         that was copied in from the other chain"
    )]
    TwoChains { lower: String, upper: String, height: Height },
    #[error("{0} cannot be read. Try again, or move it aside to do without its blocks")]
    Unreadable(String),
    #[error(
        "{0} has no sound record of this network, and may have held the last commits. Try another \
         node, or move it aside to do without its blocks"
    )]
    Unusable(String),
    #[error(
        "its label, blocks/6c6162656c, cannot be read: {0}. Move it aside to have it written again"
    )]
    UnreadableLabel(DiskError),
    #[error(
        "its label is missing or damaged, and its files are of another network or data format, or all \
         damaged. If this folder is the node's own, move data aside and start it again, to fetch everything"
    )]
    Unlabelled,
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// Raised with every change to anything in `data` or `shares` that an earlier program would misread or harm. The label
/// itself never changes shape.
pub const FORMAT_VERSION: u16 = 6;

/// From this one on the block log is the same, so a start only changes the label. That keeps out release 0.1.0,
/// which deletes a journal of votes that it cannot read, and 0.3.0, which sees no share in a subfolder.
pub const OLDEST_VERSION: u16 = 4;

/// Labels a log that is between two formats, so that no program opens it.
pub const MIGRATING: u16 = 0;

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

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (label, checksum): (Self, Hash) = decode(bytes).ok()?;
        (checksum == label.checksum()).then_some(label)
    }

    pub fn is_supported(&self) -> bool {
        (OLDEST_VERSION..=FORMAT_VERSION).contains(&self.version)
    }

    fn checksum(&self) -> Hash {
        Hash::tagged("tollway/store", self)
    }
}

/// Refuses a log of another version or network. False if the label is missing or damaged.
pub async fn check_label(disk: &dyn Disk, network: Hash) -> Result<bool, OpenError> {
    if !disk.has(LABEL_NAME).await? {
        return Ok(false);
    }
    match read_label(disk).await? {
        Some(label) if !label.is_supported() => Err(OpenError::Version(label.version)),
        Some(label) if label.network != network => Err(OpenError::Network(label.network)),
        label => Ok(label.is_some()),
    }
}

/// It makes an empty one if there is none.
async fn read_label(disk: &dyn Disk) -> Result<Option<Label>, OpenError> {
    let wanted = Label { version: FORMAT_VERSION, network: Hash::ZERO }.to_bytes().len();
    let bytes = match disk.open(LABEL_NAME).await {
        Ok((file, length)) => file.read(0, wanted.min(length as usize), Cache::Keep).await,
        Err(error) if disk::is_damage(&error) => return Ok(None),
        Err(error) => Err(error),
    };
    Ok(Label::from_bytes(&bytes.map_err(OpenError::UnreadableLabel)?))
}

/// For a log that has passed its check. It writes in place, so that no crash leaves the log without a label.
pub async fn raise_label(disk: &dyn Disk, network: Hash) -> Result<(), DiskError> {
    match read_label(disk).await {
        Ok(Some(Label { version: FORMAT_VERSION, .. })) => Ok(()),
        Ok(Some(_)) => {
            let label = Label { version: FORMAT_VERSION, network }.to_bytes();
            disk.open(LABEL_NAME).await?.0.write_durably(0, label.into()).await
        }
        Ok(None) | Err(_) => write_label(disk, network).await,
    }
}

pub async fn write_label(disk: &dyn Disk, network: Hash) -> Result<(), DiskError> {
    disk.remove(LABEL_NAME).await?;
    let (file, _) = disk.open(LABEL_NAME).await?;
    let label = Label { version: FORMAT_VERSION, network }.to_bytes();
    file.write(0, vec![label.into()], Cache::Keep).await?;
    file.sync().await
}

/// The folder with an empty file that is named after the label. Overwriting files cannot damage that.
pub const COPY_PARTITION: &str = "blocks-label";

fn copy_name(version: u16, network: Hash) -> Vec<u8> {
    Label { version, network }.checksum().0.into()
}

/// Writes a lost or unreadable label again, if its copy shows that the log was of this version and network.
/// False if neither of them says whose log it is.
pub async fn restore_label(
    disk: &dyn Disk,
    copies: &dyn Disk,
    network: Hash,
) -> Result<bool, OpenError> {
    let copies = copies.names().await?;
    let is_copied = |version| copies.contains(&copy_name(version, network));
    let has_copy = (OLDEST_VERSION..=FORMAT_VERSION).any(is_copied);
    match check_label(disk, network).await {
        Ok(false) | Err(OpenError::UnreadableLabel(_)) if has_copy => {
            write_label(disk, network).await?;
            Ok(true)
        }
        Err(OpenError::UnreadableLabel(_)) if copies.is_empty() => Ok(false),
        checked => checked,
    }
}

pub async fn copy_label(copies: &dyn Disk, network: Hash) -> Result<(), DiskError> {
    let (name, names) = (copy_name(FORMAT_VERSION, network), copies.names().await?);
    for earlier in (OLDEST_VERSION..FORMAT_VERSION).map(|version| copy_name(version, network)) {
        if names.contains(&earlier) {
            copies.remove(&earlier).await?;
        }
    }
    if !names.contains(&name) {
        copies.open(&name).await?.0.sync().await?;
    }
    Ok(())
}

/// The segments on the disk, oldest first.
pub async fn list(disk: &dyn Disk, network: Hash) -> Result<Vec<SegmentName>, OpenError> {
    let names = disk.names().await?;
    let mut names: Vec<_> =
        names.iter().filter_map(|name| SegmentName::from_bytes(name, network)).collect();
    names.sort();
    Ok(names)
}
