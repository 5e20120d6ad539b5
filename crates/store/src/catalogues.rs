//! Reads a segment's edits back, and opens closed pages of the index with them.

use std::ops::RangeInclusive;

use tollway_host::{
    Priority,
    disk::{Cache, DiskError},
};
use tollway_protocol::Height;

use super::{
    edit::Edit,
    index::Hold,
    log::Log,
    name::SegmentName,
    record,
    segment::{self, Segment},
};

pub enum Loaded {
    Empty,
    Sealed {
        length: u32,
        edits: Vec<Edit>,
    },
    /// The node stopped while it was writing to this segment, or its catalogue is damaged.
    Salvaged(Segment),
    /// It holds no record of this network.
    Foreign,
}

impl Log {
    /// Opens any closed pages at these heights, and keeps them open.
    pub(super) async fn hold(&self, heights: RangeInclusive<Height>) -> Hold {
        let (hold, closed) = self.state.lock().index.hold(heights);
        for first in closed {
            let _turn = self.opening.lock().await;
            self.open_volume(first).await;
            let page = self.state.lock().index.closed_page(first);
            let Some((heights, segments)) = page else { continue };
            let mut found = Vec::new();
            for (name, length) in segments {
                let Some(mut edits) = self.edits_in(name, length).await else {
                    self.note_unreadable(name, &DiskError::ReadFailed);
                    continue;
                };
                edits.retain(|edit| heights.contains(&edit.height));
                found.push((name, edits));
            }
            let index = &mut self.state.lock().index;
            index.open_page(first, &found);
            index.close_pages();
        }
        hold
    }

    pub(super) async fn edits_in(&self, name: SegmentName, length: u32) -> Option<Vec<Edit>> {
        let segment = Segment { name, file: self.file(name).await?, length, edits: Vec::new() };
        match self.read_edits(segment).await.ok()? {
            Loaded::Sealed { edits, .. } | Loaded::Salvaged(Segment { edits, .. }) => Some(edits),
            Loaded::Empty | Loaded::Foreign => None,
        }
    }

    pub(super) async fn read_edits(&self, segment: Segment) -> Result<Loaded, DiskError> {
        let Segment { name, length, .. } = segment;
        if let Some(edits) = segment.catalogue().await {
            return Ok(Loaded::Sealed { length, edits });
        }
        let bytes = segment.file.read(0, length as usize, Cache::Bypass).await;
        let bytes = bytes.map_err(|_| DiskError::ReadFailed)?;
        let salvage = move || {
            record::scan(name, &bytes).next()?;
            Some(segment::salvage(name, &bytes))
        };
        Ok(match self.host.compute(Priority::Background, salvage).await {
            Some(edits) => Loaded::Salvaged(Segment { edits, ..segment }),
            None => Loaded::Foreign,
        })
    }
}
