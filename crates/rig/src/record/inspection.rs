//! After the faults: waits for each honest node to catch up, and has it show all that it holds.

use futures::future::join_all;
use rand::{SeedableRng, rngs::ChaCha8Rng};
use tokio::time::{Instant, sleep};
use tollway_protocol::{Height, Position};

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

    // With a deadline of their own, since catching up may have taken all of the first.
    let answers_by = Instant::now() + CONVERGENCE;
    let withholds = |what: &str| {
        recorder.notebook.hear(node, recorder.notebook.now(), Heard::Withholds(what.into()))
    };
    let gives_a_balance = || async move {
        readers::balance(recorder, node, &mut ChaCha8Rng::seed_from_u64(node.into())).await
    };
    if !eventually(answers_by, gives_a_balance).await {
        return withholds("a balance");
    }
    let gives_a_page = || async move {
        let height = readers::status(recorder, node).await?.executed_height;
        pages::feed_page(recorder, node, Position { height, index: 0 }, 1).await.map(drop)
    };
    if !eventually(answers_by, gives_a_page).await {
        return withholds("a page of the feed");
    }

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
