//! Reads every block from time to time. Damage is found only by reading, and peers may not keep a block for ever.

use tollway_protocol::Height;

use super::{
    Store,
    limits::{SCRUB_PAUSE_MAX, SCRUB_PERIOD, STORE_SEARCH_REST_FACTOR, STORE_SEARCHED_TRANSFERS},
};

impl Store {
    /// What fails its check becomes a gap, as after any read. It begins anywhere, so that restarts leave no block
    /// out for good.
    pub async fn scrub(self) {
        let host = &self.log.host;
        host.sleep(SCRUB_PAUSE_MAX).await;
        let lowest = self.lowest(Height(1)).unwrap_or_default();
        let mut next = lowest.plus(host.random() % self.next_height().above(lowest).max(1));
        loop {
            let began = host.clock();
            let blocks = self.read_some(&mut next).await;
            let runs = self.runs(Height(1));
            let kept: u64 = runs.iter().map(|run| run.end().next().above(*run.start())).sum();
            let share = SCRUB_PERIOD.mul_f64(blocks.max(1) as f64 / kept.max(1) as f64);
            let rest = host.since(began) * STORE_SEARCH_REST_FACTOR;
            host.sleep(share.max(rest).min(SCRUB_PAUSE_MAX)).await;
        }
    }

    /// Reads up to a page of blocks, going round to the lowest after the last, and returns how many. It takes
    /// no more of a thread than a search does.
    async fn read_some(&self, next: &mut Height) -> u64 {
        let (mut blocks, mut transfers, mut first) = (0, 0, None);
        while blocks < self.log.sizes.paging.page_heights
            && transfers < STORE_SEARCHED_TRANSFERS
            && let Some(height) = self.lowest(*next).or(self.lowest(Height(1)))
            && first != Some(height)
        {
            first.get_or_insert(height);
            if let Some((header, _)) = self.header(height).await {
                self.read_once(&header).await;
                transfers += header.transfers as usize;
            }
            (*next, blocks) = (height.next(), blocks + 1);
        }
        blocks
    }
}
