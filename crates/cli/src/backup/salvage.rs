//! Reads an index that no checksum vouches for: one of release 0.2.0, or one that is damaged or lost with its copy.
//!
//! Such an index is only a hint. Each part is named by its hash, and nearly every file says in its own bytes
//! what it is called. The order of a long file's parts is in a list among them, or else only in the index.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    time::SystemTime,
};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tollway_datadir::backup::{Contents, Examiner, HeaderFile, Section};
use tollway_host::data_files::HEADER_BYTES;
use tollway_protocol::Hash;

use super::{
    FILES_AT_ONCE, Node,
    bucket::Bucket,
    index::{Index, PART_BYTES, Part, Saved, is_plain_name, may_be_list, parts_in_list},
    parts::{Fetched, fetch, fetch_part},
    store::Store,
};
use crate::output::{note, progress};

/// Of a hash in hexadecimal. One rotten byte leaves a half intact, and no two hashes have one in common.
const HALF_DIGITS: usize = size_of::<Hash>();

type Name = (Section, String);

/// What could not be made out. All is false or empty for an index with a checksum.
#[derive(Default)]
pub struct Doubts {
    /// The index did not parse, so nothing lists the files that there should be.
    pub is_rebuilt: bool,
    pub is_owner_unknown: bool,
    /// Parts that may belong to a file, and are in none.
    pub unplaced: BTreeSet<Hash>,
    /// Files that could not be read, and so have the name that the index gives.
    pub unread: Vec<Name>,
}

/// The parts of what may be a file.
struct Candidate {
    claimed: Option<Name>,
    saved: Saved,
}

enum Verdict {
    Named(Name),
    Empty,
    Unknown,
    Unread,
}

/// `text` is empty if the index is lost.
pub async fn open(node: &Node, store: &Store, text: &[u8]) -> Result<(Index, Doubts)> {
    let network = node.examiner.spec.id();
    if let Some(index) = Index::verified(text, network)? {
        store.encryption.ensure_fits(index.key_id)?;
        return Ok((index, Doubts::default()));
    }
    let parsed = Index::parse(text).ok();
    let mut listed = match store.parts().await {
        // Keys that may only read objects cannot list them.
        Err(error) if parsed.is_some() && Bucket::is_forbidden(&error) => BTreeMap::new(),
        listed => listed?,
    };
    store.ensure_key_fits(&listed).await?;
    let mut index = Index::empty(network, node.identity, store.encryption.key_id());
    let mut doubts = Doubts::default();
    let names_network = mentions(text, network.0);
    let names_node = mentions(text, node.identity.0);
    match &parsed {
        Some(parsed) => {
            if !names_network {
                parsed.ensure_network(network)?;
            }
            if !names_node {
                index.node = parsed.node;
            }
            index.writes = parsed.writes;
        }
        None if listed.is_empty() => return Ok((index, doubts)),
        None => (doubts.is_rebuilt, doubts.is_owner_unknown) = (true, !names_node),
    }
    if text.is_empty() || Index::is_damaged(text) {
        note(
            "warning: the backup's index is damaged or lost, so its files are known by their contents",
        );
    }

    let lists = if parsed.is_none() { take_lists(store, &mut listed).await? } else { Vec::new() };
    let candidates = candidates(parsed, text, lists, &listed);
    let bar = progress("identifying", candidates.len() as u64);
    let judge = async |mut candidate: Candidate| {
        let verdict = candidate.judge(node, store).await?;
        bar.inc(1);
        anyhow::Ok((verdict, candidate))
    };
    let judged = stream::iter(candidates).map(judge).buffered(FILES_AT_ONCE);
    place(judged.try_collect().await?, &mut index, &mut doubts);
    ensure!(
        names_network || index.file(Section::Blocks, &Examiner::label_name()).is_some(),
        "the backup's index is damaged or lost, and nothing there shows that it is of this network"
    );
    Ok((index, doubts))
}

/// Takes the lists out of the `listed` parts, and returns what they name. Of two copies of a file the longer is first.
async fn take_lists(store: &Store, listed: &mut BTreeMap<Hash, u64>) -> Result<Vec<Vec<Hash>>> {
    let mut lists = Vec::new();
    for (hash, length) in listed.clone().into_iter().filter(|&(_, length)| may_be_list(length)) {
        let bytes = fetch_part(store, Part { hash, length }).await?;
        if let Some(parts) = bytes.and_then(|bytes| parts_in_list(&bytes)) {
            listed.remove(&hash);
            lists.push(parts);
        }
    }
    for parts in &mut lists {
        parts.truncate(parts.iter().take_while(|hash| listed.contains_key(hash)).count());
    }
    lists.sort_by_key(|parts| Reverse(parts.iter().map(|hash| listed[hash]).sum::<u64>()));
    Ok(lists)
}

/// The index's entries, the `lists`, the runs of hashes in its text, and if it does not parse, each other part by itself.
fn candidates(
    parsed: Option<Index>,
    text: &[u8],
    lists: Vec<Vec<Hash>>,
    listed: &BTreeMap<Hash, u64>,
) -> Vec<Candidate> {
    let by_half =
        HashMap::from_iter(listed.keys().flat_map(|hash| halves(hash.0).map(|it| (it, *hash))));
    let mut loose = [lists, runs_in(text, &by_half, listed)].concat();
    let mut candidates = Vec::new();
    match parsed {
        Some(parsed) => {
            for (section, name, saved) in parsed.files() {
                let mut saved = Saved { contents: None, ..saved.clone() };
                for hash in &mut saved.parts {
                    *hash =
                        *halves(hash.0).iter().find_map(|half| by_half.get(half)).unwrap_or(hash);
                }
                if !saved.has_consistent_length() {
                    saved.bytes = saved.parts.len() as u64 * PART_BYTES;
                }
                candidates.push(Candidate { claimed: Some((section, name.into())), saved });
            }
        }
        None => {
            let mut singles = Vec::from_iter(listed.keys().copied());
            // Of two copies of a file that grows, the longer has more.
            singles.sort_by_key(|hash| Reverse(listed[hash]));
            loose.extend(singles.into_iter().map(|hash| vec![hash]));
        }
    }
    let mut seen = BTreeSet::from_iter(candidates.iter().flat_map(|it| it.saved.parts.clone()));
    for parts in loose {
        if parts.iter().all(|hash| seen.contains(hash)) {
            continue;
        }
        seen.extend(&parts);
        let last_bytes = listed[&parts[parts.len() - 1]].clamp(1, PART_BYTES);
        let bytes = (parts.len() as u64 - 1) * PART_BYTES + last_bytes;
        let saved = Saved { bytes, modified: SystemTime::UNIX_EPOCH, parts, contents: None };
        candidates.push(Candidate { claimed: None, saved });
    }
    candidates
}

/// The listed parts that the text names. One that directly follows a full part continues its file.
fn runs_in(
    text: &[u8],
    by_half: &HashMap<Vec<u8>, Hash>,
    listed: &BTreeMap<Hash, u64>,
) -> Vec<Vec<Hash>> {
    let (mut runs, mut offset, mut continues_at) = (Vec::<Vec<Hash>>::new(), 0, None);
    while let Some(half) = text.get(offset..offset + HALF_DIGITS) {
        let Some(&hash) = by_half.get(half) else {
            offset += 1;
            continue;
        };
        let start =
            if halves(hash.0)[0] == half { offset } else { offset.saturating_sub(HALF_DIGITS) };
        match runs.last_mut() {
            Some(run) if continues_at == Some(start) => run.push(hash),
            _ => runs.push(vec![hash]),
        }
        offset = start + 2 * HALF_DIGITS;
        continues_at = (listed[&hash] == PART_BYTES).then_some(offset + r#"",""#.len());
    }
    runs
}

fn halves(bytes: [u8; 32]) -> [Vec<u8>; 2] {
    let digits = Hash(bytes).to_string().into_bytes();
    [digits[..HALF_DIGITS].to_vec(), digits[HALF_DIGITS..].to_vec()]
}

/// Whether the text has either half of this id.
fn mentions(text: &[u8], id: [u8; 32]) -> bool {
    let halves = halves(id);
    text.windows(HALF_DIGITS).any(|window| halves.iter().any(|half| half == window))
}

impl Candidate {
    /// Corrects its length too.
    async fn judge(&mut self, node: &Node, store: &Store) -> Result<Verdict> {
        let (Some(&first), Some(&last)) = (self.saved.parts.first(), self.saved.parts.last())
        else {
            return Ok(Verdict::Empty);
        };
        let _room = node.room_for(self.saved.bytes).await?;
        let alone = |hash| Saved { bytes: PART_BYTES, parts: vec![hash], ..self.saved.clone() };
        // The file of headers is too long to hold in memory.
        let is_headers = match &self.claimed {
            Some((section, _)) => *section == Section::Headers,
            None => node.examiner.begins_headers(&fetch(store, &alone(first)).await?.bytes),
        };
        if is_headers {
            let end = fetch(store, &alone(last)).await?;
            if end.is_whole {
                let full_parts = self.saved.parts.len() as u64 - 1;
                self.saved.bytes = full_parts * PART_BYTES + end.bytes.len() as u64;
            }
            return Ok(Verdict::Named((Section::Headers, HeaderFile::NAME.into())));
        }
        let Fetched { bytes, is_whole: true } = fetch(store, &self.saved).await? else {
            return Ok(Verdict::Unread);
        };
        self.saved.bytes = bytes.len() as u64;
        let claimed = self.claimed.clone();
        node.check(move |examiner| {
            // A share's bytes do not have its generation.
            let is_sound_share = |(section, name): &Name| {
                *section == Section::Shares
                    && examiner.examine(*section, name, &bytes) == Contents::Sound
            };
            match claimed.filter(is_sound_share).or_else(|| examiner.identify(&bytes)) {
                Some(name) => Verdict::Named(name),
                None if bytes.len() as u64 <= HEADER_BYTES => Verdict::Empty,
                None => Verdict::Unknown,
            }
        })
        .await
    }
}

/// A name that a file's own bytes give goes before one that only the index does.
fn place(mut judged: Vec<(Verdict, Candidate)>, index: &mut Index, doubts: &mut Doubts) {
    judged.sort_by_key(|(verdict, _)| !matches!(verdict, Verdict::Named(_)));
    for (verdict, Candidate { claimed, saved }) in judged {
        let claimed = claimed.filter(|(_, name)| is_plain_name(name));
        let name = match verdict {
            Verdict::Named(name) => Some(name),
            Verdict::Empty => continue,
            Verdict::Unknown => claimed,
            Verdict::Unread => claimed.inspect(|name| doubts.unread.push(name.clone())),
        };
        match name.filter(|(section, name)| index.file(*section, name).is_none()) {
            Some((section, name)) => drop(index.section(section).insert(name, saved)),
            None => doubts.unplaced.extend(saved.parts),
        }
    }
    for hash in index.files().flat_map(|(_, _, saved)| &saved.parts) {
        doubts.unplaced.remove(hash);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_in_an_index_changes_the_order_of_a_long_files_parts() {
        let hashes = [1, 2, 3, 4, 5].map(|number| Hash::of(&[&[number]]));
        let listed =
            BTreeMap::from_iter(hashes.into_iter().zip([PART_BYTES, PART_BYTES, 7, PART_BYTES, 9]));
        // The second file ends with a full part.
        let files = [&hashes[..3], &hashes[3..4], &hashes[4..]];
        let text =
            serde_json::to_vec(&files.map(|parts| BTreeMap::from([("parts", parts)]))).unwrap();
        for bit in 0..8 * text.len() {
            let mut rotten = text.clone();
            rotten[bit / 8] ^= 1 << (bit % 8);
            let found =
                candidates(None, &rotten, Vec::new(), &listed).into_iter().map(|it| it.saved.parts);
            assert_eq!(Vec::from_iter(found), files, "bit {bit}");
        }
    }
}
