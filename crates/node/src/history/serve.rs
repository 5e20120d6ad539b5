//! Answers peers' questions about sealed history.

use super::{Reader, format::PIECE_BYTES};
use crate::{
    limits,
    p2p::{Request, Response},
};

impl Reader {
    pub async fn answer(&self, request: Request) -> Option<Response> {
        Some(match request {
            Request::ManifestHash(height) => {
                Response::ManifestHash(self.own_file(height).await?.manifest().hash())
            }
            Request::Manifest(height) => {
                Response::Manifest(self.own_file(height).await?.manifest().clone())
            }
            Request::Pieces { segment, share, first_row, count } => {
                let count = usize::from(count).min(limits::FETCH_BYTES / PIECE_BYTES);
                let rows = first_row as usize..first_row as usize + count;
                Response::Pieces(self.shelf.as_ref()?.pieces(segment, share.into(), rows).await?)
            }
            Request::Finalizations { first, count } => {
                let last = first.plus(count.min(limits::FETCH_HEADERS_MAX).into()).minus(1);
                let found = self.own_finalizations(&(first..=last)).await;
                Response::Finalizations(found.into_iter().collect())
            }
            _ => return None,
        })
    }

    /// What a request makes this node read besides its answer: a share's hashes, unless it is open.
    pub async fn opening_bytes(&self, request: &Request) -> usize {
        let Some(shelf) = &self.shelf else { return 0 };
        let (height, share) = match *request {
            Request::Pieces { segment, share, .. } => (segment.last, share.into()),
            Request::ManifestHash(height)
            | Request::Manifest(height)
            | Request::Finalizations { first: height, .. } => (height, shelf.numbers[0]),
            _ => return 0,
        };
        if shelf.is_open(height, share) {
            return 0;
        }
        shelf.file_at(height).await.map_or(0, |file| file.opening_bytes())
    }
}
