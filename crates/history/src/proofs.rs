//! The finalizations of old blocks. Each validator keeps its own whole, beside its share.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tollway_core::history::Run;
use tollway_host::Priority;
use tollway_p2p::{Request, Response, Urgency};
use tollway_protocol::{Finality, Finalization, Height};

use super::{Reader, share_file::ShareFile};
use crate::limits;

pub type Finalizations = BTreeMap<Height, Finalization>;

impl Reader {
    pub(super) async fn any_finality(&self, height: Height) -> Option<Finality> {
        if let Some(finality) = self.store.finality(height).await {
            return Some(finality);
        }
        let mut found = self.own_finalizations(&(height..=height)).await;
        if found.is_empty() {
            found = self.copied_finalization(height).await;
        }
        if found.is_empty() && self.poll.census.get().at(height).with_shares > 0 {
            found = self.finalizations(&(height..=height), Urgency::Recent).await?;
        }
        let (finalized, finalization) = found.pop_first()?;
        let headers = self.lineage.headers(height..=finalized).await;
        headers.last().filter(|last| last.height == finalized)?;
        let (header, descendants) = headers.split_first()?;
        Some(Finality { header: header.clone(), descendants: descendants.into(), finalization })
    }

    /// What this node has for the run, and the first at or above its end. It stops at what it lacks.
    pub async fn own_finalizations(&self, run: &Run) -> Finalizations {
        let (mut found, mut next) = (Finalizations::new(), *run.start());
        while next <= *run.end() {
            if let Some(file) = self.any_own_file(next).await {
                let later = file.trailer.finalizations.iter().filter(|(height, _)| *height >= next);
                let inside = later.clone().take_while(|(height, _)| height < run.end()).count();
                found.extend(later.take(inside + 1).cloned());
            } else if let Some(finality) = self.store.finality(next).await {
                found.insert(finality.finalized_header().height, finality.finalization);
            }
            match found.last_key_value() {
                Some((&last, _)) if last >= next => next = last.next(),
                _ => break,
            }
        }
        found
    }

    /// The nearest that proves the block, from the shares on this disk that the node does not hold.
    async fn copied_finalization(&self, height: Height) -> Finalizations {
        let found = Mutex::default();
        for code in self.codes_at(height) {
            for file in self.local_files(height, code).await {
                let nearest = file.trailer.finalizations.iter().find(|(at, _)| *at >= height);
                self.add_proven(&found, Vec::from_iter(nearest.cloned()), &(height..=height)).await;
            }
        }
        found.into_inner()
    }

    async fn any_own_file(&self, height: Height) -> Option<Arc<ShareFile>> {
        let shelf = self.shelves.all().find(|shelf| shelf.holds(height))?;
        shelf.file_at(height).await
    }

    /// Enough to prove every block of one of the [`super::groups`]. A liar may leave most out, so peers
    /// are asked until every proof is short, or all have answered.
    pub async fn finalizations(&self, run: &Run, urgency: Urgency) -> Option<Finalizations> {
        let found = &Mutex::new(self.own_finalizations(run).await);
        let accept = |response| async move {
            let Response::Finalizations(offered) = response else { return None };
            self.add_proven(found, offered, run).await;
            are_brief(&found.lock(), run).then_some(())
        };
        if !are_brief(&found.lock(), run) {
            let (first, count) = (*run.start(), run.end().next().above(*run.start()) as u16);
            self.peers.fetch(urgency, || Request::Finalizations { first, count }, accept).await;
        }
        let found = std::mem::take(&mut *found.lock());
        found.range(run.end()..).next().is_some().then_some(found)
    }

    /// Stops at the first that is false, and after the first at or above the run's end.
    async fn add_proven(
        &self,
        found: &Mutex<Finalizations>,
        offered: Vec<(Height, Finalization)>,
        run: &Run,
    ) {
        let useful = *run.start()..=run.end().plus(limits::STORE_DESCENDANTS_MAX as u64);
        for (height, finalization) in offered.into_iter().take(limits::FETCH_HEADERS_MAX.into()) {
            if useful.contains(&height) && !found.lock().contains_key(&height) {
                let Some(header) = self.lineage.header(height).await else { return };
                let (spec, proof) = (self.spec.clone(), finalization.clone());
                let check = move || spec.epoch_at(height).finalized(&proof) == Ok(header.hash());
                if !self.host.compute(Priority::Intake, check).await {
                    return;
                }
                found.lock().insert(height, finalization);
            }
            if height >= *run.end() {
                return;
            }
        }
    }
}

/// Whether each block of the run has a finalization a few blocks above it at most.
fn are_brief(found: &Finalizations, run: &Run) -> bool {
    let is_near = |height: Height| {
        found.range(height..=height.plus(limits::PROOF_DESCENDANTS_TOLERATED)).next().is_some()
    };
    (run.start().0..=run.end().0).map(Height).all(is_near)
}
