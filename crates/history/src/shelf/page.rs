//! A page is the run of heights whose files share one subfolder of `shares`.

use std::{fmt, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_core::history::SEGMENT_HEIGHTS;
use tollway_protocol::Height;

/// It is part of the layout on disk. No segment crosses a multiple of it.
const PAGE_HEIGHTS: u64 = if cfg!(test) { 8 } else { 64 * SEGMENT_HEIGHTS };

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Page(u64);

impl Page {
    pub const FIRST: Self = Self(0);

    pub fn of(height: Height) -> Self {
        Self(height.0.saturating_sub(1) / PAGE_HEIGHTS)
    }

    pub fn heights(self) -> Range<u64> {
        let first = self.0.saturating_mul(PAGE_HEIGHTS).saturating_add(1);
        first..first.saturating_add(PAGE_HEIGHTS)
    }

    /// From the name of its subfolder.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?;
        let page = Self::of(Height(text.split_once('-')?.0.parse().ok()?));
        (page.to_string() == text).then_some(page)
    }
}

impl fmt::Display for Page {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heights = self.heights();
        write!(formatter, "{:012}-{:012}", heights.start, heights.end - 1)
    }
}
