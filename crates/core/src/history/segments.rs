//! Where segments begin and end. Every validator finds the same places from the headers alone.

use std::ops::RangeInclusive;

use tollway_protocol::Height;

/// A segment ends at each multiple of this height, and once it has so many transfers.
pub const SEGMENT_HEIGHTS: u64 = 1024;
const SEGMENT_TRANSFERS: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Boundaries {
    /// [`SEGMENT_HEIGHTS`], or fewer in a test.
    pub heights: u64,
    /// Block 1, unless the blocks below this one are gone for good.
    pub origin: Height,
}

impl Boundaries {
    /// The heights around `height` whose ends are those of segments, whatever the blocks hold.
    pub fn span_of(self, height: Height) -> RangeInclusive<Height> {
        let last = Height(height.0.next_multiple_of(self.heights));
        last.minus(self.heights).next().max(self.origin)..=last
    }

    /// The segments that are complete, given the transfers in each block from the start of `span`.
    pub fn segments_in(
        span: &RangeInclusive<Height>,
        transfers: impl IntoIterator<Item = u32>,
    ) -> Vec<RangeInclusive<Height>> {
        let (mut segments, mut first, mut total) = (Vec::new(), *span.start(), 0);
        for (height, count) in (span.start().0..=span.end().0).map(Height).zip(transfers) {
            total += u64::from(count);
            if total >= SEGMENT_TRANSFERS || height == *span.end() {
                segments.push(first..=height);
                (first, total) = (height.next(), 0);
            }
        }
        segments
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_ends_at_a_multiple_of_its_heights_or_with_a_million_transfers() {
        const HALF: u32 = 1 << 19;
        let segments = |origin, height, transfers: &[u32]| {
            let span = Boundaries { heights: 4, origin: Height(origin) }.span_of(Height(height));
            let segments = Boundaries::segments_in(&span, transfers.iter().copied());
            Vec::from_iter(segments.iter().map(|run| (run.start().0, run.end().0)))
        };
        assert_eq!(segments(1, 4, &[0, 0, 0]), []);
        assert_eq!(segments(1, 4, &[0, 0, 0, 0, 0]), [(1, 4)]);
        assert_eq!(segments(1, 5, &[HALF, HALF, HALF]), [(5, 6)]);
        assert_eq!(segments(1, 8, &[HALF, HALF - 1, 1, 0]), [(5, 7), (8, 8)]);
        assert_eq!(segments(7, 7, &[0, 0]), [(7, 8)]);
    }
}
