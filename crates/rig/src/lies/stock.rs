//! Transfers that are signed once and sent many times.

use std::sync::Arc;

use tollway_node::Priority;
use tollway_protocol::{SignedTransfer, Timestamp};

use super::Liar;

pub struct Stock {
    liar: Arc<Liar>,
    size: usize,
    make: fn(&Liar) -> SignedTransfer,
    /// The next to be taken is first.
    transfers: Vec<SignedTransfer>,
    renew_at: Timestamp,
}

impl Stock {
    pub fn new(liar: &Arc<Liar>, size: usize, make: fn(&Liar) -> SignedTransfer) -> Self {
        Self { liar: liar.clone(), size, make, transfers: Vec::new(), renew_at: Timestamp(0) }
    }

    /// The next so many, going round the stock as often as that takes.
    pub async fn take(&mut self, count: usize) -> Vec<SignedTransfer> {
        if self.liar.host.now() >= self.renew_at {
            self.renew().await;
        }
        let taken = self.transfers.iter().copied().cycle().take(count).collect();
        self.transfers.rotate_left(count % self.size);
        taken
    }

    /// Signs new transfers. They are renewed again when they have used up half of their lives.
    async fn renew(&mut self) {
        let (liar, size, make) = (self.liar.clone(), self.size, self.make);
        self.renew_at = liar.host.now().plus(liar.epoch().rules().lifetime_max() / 4);
        let sign = move || (0..size).map(|_| make(&liar)).collect();
        self.transfers = self.liar.host.compute(Priority::Background, sign).await;
    }
}
