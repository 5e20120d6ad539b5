//! After the faults: waits for each honest node to catch up, and has it show all that it holds.

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tollway_protocol::Height;

use super::{Recorder, pages, readers};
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
        let is_active = status.voting || recorder.is_follower(node);
        (is_active && status.executed_height >= top).then_some(())
    };
    let has_written_up = || async move {
        (pages::fees(recorder, node, recorder.oldest_owed_by(node)).await? >= top).then_some(())
    };
    let lacks =
        |height| recorder.notebook.hear(node, recorder.notebook.now(), Heard::Lacks(height));
    if recorder.is_follower(node) && !eventually(deadline, has_written_up).await {
        return lacks(top);
    }
    if !eventually(deadline, has_caught_up).await {
        return;
    }
    eventually(deadline, || readers::state(recorder, node)).await;

    let stride = recorder.nodes().len().div_ceil(COPIES_COMPARED) as u64;
    for height in (1..=top.0).rev().map(Height) {
        let with_contents = (height.0 + u64::from(node)).is_multiple_of(stride);
        let shows = || async move {
            let shown = readers::block(recorder, node, height, with_contents).await;
            shown.or((height < recorder.oldest_owed_by(node)).then_some(()))
        };
        if !eventually(deadline, shows).await {
            return lacks(height);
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
