//! After the faults: waits for each honest node to catch up, and has it show all that it holds.

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tollway_protocol::Height;

use super::{Recorder, readers};
use crate::{
    check::{Heard, NodeNumber},
    limits::{CONVERGENCE, COPIES_COMPARED, READ_INTERVAL},
};

pub async fn inspect(recorder: &Recorder) {
    let deadline = Instant::now() + CONVERGENCE;
    let top = recorder.notebook.highest_certified().next();
    join_all(recorder.honest_nodes().map(|node| inspect_node(recorder, node, top, deadline))).await;
}

async fn inspect_node(recorder: &Recorder, node: NodeNumber, top: Height, deadline: Instant) {
    let has_caught_up = || async move {
        let status = readers::status(recorder, node).await?;
        let is_active = status.voting || status.validator.is_none();
        (is_active && status.executed_height >= top).then_some(())
    };
    if !eventually(deadline, has_caught_up).await {
        return;
    }
    eventually(deadline, || readers::state(recorder, node)).await;

    let stride = recorder.nodes().len().div_ceil(COPIES_COMPARED) as u64;
    for height in (1..=top.0).rev().map(Height) {
        let with_contents = (height.0 + u64::from(node)).is_multiple_of(stride);
        let shows = || async move {
            let shown = readers::block(recorder, node, height, with_contents).await;
            shown.or((height < recorder.oldest_owed()).then_some(()))
        };
        if !eventually(deadline, shows).await {
            return recorder.notebook.hear(node, recorder.notebook.now(), Heard::Lacks(height));
        }
    }
}

async fn eventually<F: Future<Output = Option<()>>>(
    deadline: Instant,
    attempt: impl Fn() -> F,
) -> bool {
    while attempt().await.is_none() {
        if Instant::now() > deadline {
            return false;
        }
        sleep(READ_INTERVAL).await;
    }
    true
}
