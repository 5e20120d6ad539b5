//! Limits the cores that clients' reads may use. Reads pay no fee, and compete with execution.

use tollway_host::{Host, Priority, turns::Turns};

use crate::limits::READ_CORES_ONE_IN;

#[derive(Clone)]
pub struct ReadLimiter {
    host: Host,
    turns: Turns,
}

impl ReadLimiter {
    pub fn new(host: Host) -> Self {
        let cores = host.parallelism().div_ceil(READ_CORES_ONE_IN);
        Self { host, turns: Turns::new(cores) }
    }

    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let host = self.host.clone();
        let work = async move { host.compute(Priority::Background, work).await };
        match self.turns.finish(&self.host, work).await {
            Some(result) => result,
            // The node is stopping.
            None => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tollway_host::testing::Testbed;

    use super::*;

    #[test]
    fn reads_on_a_small_node_are_computed_one_after_another() {
        Testbed::run(4, 3, async |Testbed { host, .. }| {
            let limiter = ReadLimiter::new(host.clone());
            let read = |_| {
                let host = host.clone();
                limiter.compute(move || host.clock())
            };
            let times = join_all((0..10).map(read)).await;
            assert!(times.is_sorted_by(|earlier, later| earlier < later));
        });
    }
}
