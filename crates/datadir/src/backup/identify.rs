//! What a file is called, by its bytes alone, for a backup whose index cannot be believed.

use tollway_history::share_name_of;
use tollway_host::data_files;
use tollway_node::{epochs::files::Name as EpochName, sync::OpenSlice};
use tollway_protocol::{Boundary, Finality, SignedChange, decode, encode};
use tollway_store::open::{LABEL_NAME, Label};

use super::{
    Contents, Examiner, Merger, Section, blocks,
    contents::{snapshot_manifest, snapshot_name},
};

impl Examiner {
    /// `None` if the bytes do not say. A file of blocks does not show its network, and is taken for this one's.
    pub fn identify(&self, file: &[u8]) -> Option<(Section, String)> {
        let Some(body) = file.strip_prefix(&data_files::header()[..]) else {
            return Some((Section::Shares, share_name_of(&self.spec, file)?.to_string()));
        };
        let network = self.spec.id();
        if let Some(segment) = blocks::name_in(body) {
            return Some((Section::Blocks, hex::encode(segment.to_bytes(network))));
        }
        if Label::from_bytes(body).is_some_and(|label| label.network == network) {
            return Some((Section::Blocks, Self::label_name()));
        }
        if OpenSlice::newest_in(body, &self.spec).is_some() {
            return Some((Section::Open, hex::encode(OpenSlice::NAME)));
        }
        if let Some((Finality { header, .. }, _)) = snapshot_manifest(body) {
            return Some((Section::Snapshots, snapshot_name(header.carried.height)));
        }
        Some((Section::Epochs, hex::encode(encode(&epoch_name(body)?))))
    }

    /// That of the block log's label, which [`Self::identify`] gives only to this network's.
    pub fn label_name() -> String {
        hex::encode(LABEL_NAME)
    }

    /// Whether a file that begins with these bytes is the file of headers.
    pub fn begins_headers(&self, start: &[u8]) -> bool {
        let (slots, mut copy) = (self.slots(), start.to_vec());
        let mut merger = Merger::new(slots);
        let Some(whole) = slots.windows(start.len() as u64).last() else { return false };
        let whole = ..whole.end as usize;
        merger.fill(0, &mut copy[whole], &start[whole]).is_ok()
            && merger.contents() != Contents::Headers(Vec::new())
    }
}

fn epoch_name(body: &[u8]) -> Option<EpochName> {
    if let Ok(boundary) = decode::<Boundary>(body) {
        return Some(EpochName::Boundary(boundary.signed.hash()));
    }
    if let Ok(signed) = decode::<SignedChange>(body) {
        return Some(EpochName::Change(signed.hash()));
    }
    Some(EpochName::Handover(decode::<Finality>(body).ok()?.header.height))
}
