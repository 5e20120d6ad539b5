//! A peer computes the shares that a validator lacks, so that it downloads two shares and not f + 1.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::ready};
use tollway_core::{
    history::{
        Code,
        format::{Manifest, PIECE_BYTES, SegmentId, ShareProof, Stripe, StripeChecker},
    },
    sync::fetch::{Piece, Purpose},
};
use tollway_host::Priority;
use tollway_p2p::{PeerId, Request, Response, Urgency};
use tollway_protocol::{Header, Height};

use super::{Reader, Shelf, groups, proofs::Finalizations, shelf::Draft};
use crate::limits;

impl Reader {
    /// One stripe of the asker's shares. Askers take turns, at a bounded pace, since a short request makes
    /// this node download and code much.
    pub(super) async fn make_stripe(
        &self,
        asker: PeerId,
        height: Height,
        code: Code,
        number: u32,
    ) -> Option<Stripe> {
        let seat = self.seat(code, asker)?;
        let manifest = Arc::new(self.own_file(height, code).await?.manifest().clone());
        let rows = manifest.stripes().nth(number as usize)?;
        let mut next_at = self.next_stripe_at.lock().await;
        self.host.sleep(next_at.duration_since(self.host.clock()).unwrap_or_default()).await;
        let bytes = (rows.len() * manifest.row_bytes()) as u32;
        *next_at =
            self.host.clock() + Duration::from_secs(1) * bytes / limits::REMADE_BYTES_A_SECOND;
        let rows = self.gather_rows(&manifest, rows, Urgency::History).await?;
        Some(self.host.compute(Priority::Background, move || Stripe::of(code, seat, &rows)).await)
    }

    /// Has the helpers, one after another, compute this validator's shares of the segment with these headers.
    pub(super) async fn remake(
        &self,
        shelf: &Shelf,
        headers: &[Header],
        helpers: Vec<PeerId>,
    ) -> bool {
        let segment = SegmentId::of(headers);
        let Some(manifest) = self.agreed_manifest(segment, shelf.code).await else { return false };
        let mut finalizations = Finalizations::new();
        for group in groups(headers) {
            let heights = SegmentId::of(group).heights();
            let Some(more) = self.finalizations(&heights, Urgency::History).await else {
                return false;
            };
            finalizations.extend(more);
        }
        for helper in helpers {
            let Some(mut draft) = shelf.begin(segment).await else { return false };
            match self.fetch_stripes(&manifest, shelf.numbers[0], helper, &mut draft).await {
                Some(proofs) => {
                    self.remade.inc();
                    let finalizations = finalizations.into_iter().collect();
                    return draft.finish(Manifest::clone(&manifest), proofs, finalizations).await;
                }
                None => draft.abandon().await,
            }
        }
        false
    }

    /// This validator will vouch for a manifest that it did not compute. So f + 1 answers are not enough:
    /// with the liars', one honest validator's mistake could gather a quorum.
    async fn agreed_manifest(&self, segment: SegmentId, code: Code) -> Option<Arc<Manifest>> {
        let (thresholds, mut answers) = self.manifest_hashes(segment.last, code);
        let wanted = (thresholds.holders_of_two() - 1).max(thresholds.faults() + 2);
        let mut support = BTreeMap::new();
        while let Some(answer) = answers.next().await {
            let count: &mut usize = support.entry(answer.hash).or_default();
            *count += 1;
            if *count == wanted {
                let manifest = self.fetch_manifest(segment.last, code, answer.hash).await;
                return manifest.filter(|manifest| manifest.segment == segment);
            }
        }
        None
    }

    async fn fetch_stripes(
        &self,
        manifest: &Arc<Manifest>,
        seat: usize,
        helper: PeerId,
        draft: &mut Draft<'_>,
    ) -> Option<[ShareProof; 2]> {
        let (height, code) = (manifest.segment.last, manifest.code);
        let mut checker = StripeChecker::new(code, seat);
        for (number, rows) in (0..).zip(manifest.stripes()) {
            let (bytes, holders) = (2 * rows.len() * PIECE_BYTES, vec![helper]);
            let piece = Piece { purpose: Purpose::OldBlocks, rank: 0, bytes, holders };
            let accept = |response| {
                ready(match response {
                    Response::Stripe(stripe) => Some(stripe),
                    _ => None,
                })
            };
            let stripe = self
                .peers
                .download(piece, Request::Stripe { height, code, number }, accept)
                .await?;
            let check = move || Some((checker.add(&stripe, rows.len())?, stripe.pieces));
            let pieces;
            (checker, pieces) = self.host.compute(Priority::Background, check).await?;
            draft.append(pieces).await;
        }
        let manifest = manifest.clone();
        self.host.compute(Priority::Background, move || checker.finish(&manifest)).await
    }
}
