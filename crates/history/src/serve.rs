//! Answers peers' questions about sealed history.

use tollway_core::history::format::{PIECE_BYTES, Vouched};
use tollway_p2p::{PeerId, Request, Response};

use super::Reader;
use crate::limits;

impl Reader {
    pub async fn answer(&self, peer: PeerId, request: Request) -> Option<Response> {
        Some(match request {
            Request::ManifestHash(height, code) => {
                let hash = self.own_file(height, code).await?.manifest().hash();
                Response::ManifestHash(Vouched {
                    hash,
                    is_due: self.shelves.seating().due_at(height) == code,
                })
            }
            Request::Manifest(height, code) => {
                Response::Manifest(self.own_file(height, code).await?.manifest().clone())
            }
            Request::Pieces { segment, code, share, first_row, count } => {
                let count = usize::from(count).min(limits::FETCH_BYTES / PIECE_BYTES);
                let rows = first_row as usize..first_row as usize + count;
                let shelf = self.shelves.of(code)?;
                Response::Pieces(shelf.pieces(segment, share.into(), rows).await?)
            }
            Request::Stripe { height, code, number } => {
                let make = self.make_stripe(peer, height, code, number);
                Response::Stripe(self.host.timeout(limits::FETCH_TIMEOUT, make).await??)
            }
            Request::Finalizations { first, count } => {
                let last = first.plus(count.min(limits::FETCH_HEADERS_MAX).into()).minus(1);
                let found = self.own_finalizations(&(first..=last)).await;
                Response::Finalizations(found.into_iter().collect())
            }
            _ => return None,
        })
    }

    /// What a request makes this node read besides its answer: a share's hashes and its subfolder's names,
    /// unless they are open.
    pub async fn opening_bytes(&self, request: &Request) -> usize {
        let shelves = &self.shelves;
        let (height, shelf, share) = match *request {
            Request::Pieces { segment, code, share, .. } => {
                (segment.last, shelves.of(code), Some(share.into()))
            }
            Request::ManifestHash(height, code)
            | Request::Manifest(height, code)
            | Request::Stripe { height, code, .. } => (height, shelves.of(code), None),
            Request::Finalizations { first, .. } => {
                (first, shelves.all().find(|shelf| shelf.holds(first)), None)
            }
            _ => return 0,
        };
        match shelf {
            Some(shelf) if !shelf.is_open(height, share.unwrap_or(shelf.numbers[0])) => {
                shelf.listing_bytes(height)
                    + shelf.file_at(height).await.map_or(0, |file| file.opening_bytes())
            }
            _ => 0,
        }
    }
}
