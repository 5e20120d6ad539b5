//! Proving committed blocks by the finalization of a descendant.

use std::ops::RangeInclusive;

use tollway_protocol::{ChainSpec, Finality, Finalization, Hash, Header, Height};

/// Consecutive committed headers, the highest first, each with its own finalization if it is known.
pub type Ancestry = Vec<(Header, Option<Finalization>)>;

/// What shows that the highest of some headers is committed.
#[derive(Clone)]
pub enum Anchor {
    /// It has this hash, which a committed block names as its parent.
    Hash(Hash),
    /// It has a finalization and one of these heights. Any other finalized header would be true too,
    /// but would let a liar end the search.
    Finalized(RangeInclusive<Height>),
}

/// What is proven of headers that a peer gave, or `None` if any of it is false.
pub fn proven(spec: &ChainSpec, anchor: Anchor, mut headers: Ancestry) -> Option<Ancestry> {
    let mut hash = match anchor {
        Anchor::Hash(hash) => hash,
        Anchor::Finalized(heights) => {
            headers.drain(..headers.iter().position(|(_, finalization)| finalization.is_some())?);
            heights.contains(&headers[0].0.height).then(|| headers[0].0.hash())?
        }
    };
    let is_sound = headers.iter().all(|(header, finalization)| {
        let own = std::mem::replace(&mut hash, header.parent);
        // A slice has a finalization too, and is no block.
        header.hash() == own
            && !header.is_slice()
            && finalization
                .as_ref()
                .is_none_or(|f| spec.epoch_at(header.height).finalized(f) == Ok(own))
    });
    (is_sound && !headers.is_empty()).then_some(headers)
}

/// Proves the lowest block of an ancestry whose highest has a finalization.
pub fn finality(ancestry: &[(Header, Option<Finalization>)]) -> Finality {
    let finalized = |(index, (_, own)): (usize, &(_, Option<_>))| Some((index, own.clone()?));
    let (index, finalization) =
        ancestry.iter().enumerate().rev().find_map(finalized).expect("the highest has one");
    let mut headers = ancestry[index..].iter().rev().map(|(header, _)| header.clone());
    let header = headers.next().expect("the range holds `index`");
    Finality { header, descendants: headers.collect(), finalization }
}
