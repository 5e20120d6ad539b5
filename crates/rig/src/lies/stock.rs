//! Valid transfers that are signed once and sent many times, since they are never ordered.

use std::sync::Arc;

use tollway_node::Priority;
use tollway_protocol::{Batch, SignedTransfer, Timestamp, Transfer, limits::BATCH_TRANSFERS_MAX};

use super::Liar;

pub struct Stock {
    liar: Arc<Liar>,
    size: usize,
    make: fn(&Liar) -> Transfer,
    transfers: Vec<SignedTransfer>,
    renew_at: Timestamp,
}

impl Stock {
    pub fn new(liar: &Arc<Liar>, size: usize, make: fn(&Liar) -> Transfer) -> Self {
        Self { liar: liar.clone(), size, make, transfers: Vec::new(), renew_at: Timestamp(0) }
    }

    /// The whole stock, `copies` times over, each time in a new order and so with new digests.
    pub async fn batches(&mut self, copies: usize) -> Vec<Batch> {
        self.renew().await;
        let (liar, mut transfers) = (self.liar.clone(), self.transfers.clone());
        let cut = move || {
            let mut batches = Vec::new();
            for _ in 0..copies {
                for transfers in transfers.chunks_mut(BATCH_TRANSFERS_MAX) {
                    (1..transfers.len()).for_each(|last| transfers.swap(last, liar.roll(last + 1)));
                    batches.push(Batch::new(transfers));
                }
            }
            batches
        };
        self.liar.host.compute(Priority::Background, cut).await
    }

    /// Signs new transfers once these have used up half of their lives.
    async fn renew(&mut self) {
        let (liar, size, make) = (self.liar.clone(), self.size, self.make);
        if liar.host.now() >= self.renew_at {
            self.renew_at = liar.host.now().plus(liar.spec.rules().lifetime_max() / 4);
            let sign = move || liar.sign_own((0..size).map(|_| make(&liar)));
            self.transfers = self.liar.host.compute(Priority::Background, sign).await;
        }
    }
}
