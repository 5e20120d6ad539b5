//! The two ways to ask nodes of which some are down, slow or lying: for one answer that carries its proof, and
//! for the word of several.

use std::time::Duration;

use futures::{Stream, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tokio::time::sleep;
use tollway_protocol::Code;

use crate::{Client, Error, Node, timing::Timing};

impl Client {
    /// The first answer that `read` accepts. It asks one node, then the next whenever one fails or is slow, in
    /// rounds until time runs out. A liar's answer must fail in `read`.
    pub async fn ask_any<T, Reading>(
        &self,
        timeout: Duration,
        read: impl Fn(Node) -> Reading,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        Reading: Future<Output = Result<T, Error>> + Send + 'static,
    {
        self.reader.any(timeout, None, read).await
    }

    /// One answer from each node, as they come, for what no node can prove. Any f + 1 include an honest one.
    ///
    /// A node is asked again for as long as it says to, so the caller sets the time limit.
    pub fn ask_several<T, Asking>(
        &self,
        ask: impl Fn(Node) -> Asking + Copy,
    ) -> impl Stream<Item = Result<T, Error>> + Unpin
    where
        Asking: Future<Output = Result<T, Error>>,
    {
        // A lone address may be a balancer, which deals the next request to another node.
        let (is_alone, pause) = (self.nodes().len() == 1, self.interval() / 8);
        let ask_in_turn = move |(node, delay): (Node, Duration)| async move {
            sleep(delay).await;
            loop {
                match ask(node.clone()).await {
                    Err(error) if error.code().map_or(is_alone, Code::is_retryable) => {}
                    answer => return answer,
                }
                sleep(pause).await;
            }
        };
        FuturesUnordered::from_iter(self.nodes_in_turn().map(ask_in_turn))
    }

    /// Every node, with the time to wait before asking it. The first 2f + 1 include f + 1 that answer.
    pub(crate) fn nodes_in_turn(&self) -> impl Iterator<Item = (Node, Duration)> {
        let (mut nodes, at_once) = (self.nodes().to_vec(), 2 * self.spec().faults() + 1);
        nodes.shuffle(&mut rand::rng());
        let delays = std::iter::repeat_n(Duration::ZERO, at_once);
        nodes.into_iter().zip(delays.chain(std::iter::repeat(self.interval())))
    }

    pub(crate) fn interval(&self) -> Duration {
        Timing::new(self.spec().newest_epoch().rules()).interval
    }
}
