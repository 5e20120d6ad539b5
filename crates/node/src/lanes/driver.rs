//! The task that feeds the lanes' machine its events, and carries out its actions.

use std::{future::pending, sync::Arc};

use commonware_macros::select;
use futures::{FutureExt, Stream, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use rayon::prelude::*;
use tokio::sync::mpsc;
use tollway_core::{
    chain::{Tip, Update},
    lanes::{Action, AvailabilityReport, Dissemination, mostly_refused},
};
use tollway_protocol::{Batch, Height, Timestamp, encode};

use super::{Lanes, check::check};
use crate::{
    Priority,
    p2p::{Channel, To},
};

type Jobs = FuturesUnordered<BoxFuture<'static, ()>>;

pub async fn run(lanes: Lanes, mut updates: mpsc::Receiver<Update>) {
    let lanes = Arc::new(lanes);
    let Lanes { host, peers, metrics, machine, executor, .. } = &*lanes;
    let [mut batches, mut reports, mut proposals] =
        [Channel::Batches, Channel::Reports, Channel::Proposals]
            .map(|channel| peers.take_inbox(channel));
    let (mut checks, mut judging) = (Jobs::new(), Jobs::new());
    let (mut newest, mut entered, mut judged) = (Timestamp(0), 0, Height::GENESIS);
    loop {
        // The block comes before the view, whose first report is timed by it.
        let (chain, view) = (executor.chain.snapshot(), lanes.view.get());
        let time = chain.entries().map(|entry| entry.header().time).max().unwrap_or_default();
        if std::mem::replace(&mut newest, time) != time {
            let delay = time.plus(chain.rules().block_interval()).since(host.now());
            lanes.update(|machine, now| machine.on_block_due(delay, now));
        }
        if std::mem::replace(&mut entered, view) != view {
            lanes.update(|machine, now| machine.on_view(view, now));
        }

        let (actions, wake_at) =
            lanes.update(|machine, now| (machine.poll(now), machine.wake_at()));
        for action in actions {
            match action {
                Action::Check(batches) => checks.push(check(lanes.clone(), batches).boxed()),
                Action::Report { leader, view, batches } => {
                    let executed = chain.executed().map(|it| it.height()).unwrap_or_default();
                    let report =
                        AvailabilityReport { view, executed, budget: executor.budget(), batches };
                    peers.send(To::One(leader), Channel::Reports, encode(&report));
                }
            }
        }

        // Not held while waiting: it could be the last hold on a state, which is slow to free.
        drop(chain);
        let timer = async {
            let Some(wake_at) = wake_at else { return pending().await };
            host.sleep(wake_at.duration_since(host.clock()).unwrap_or_default()).await;
        };
        // The first branch that is ready wins, so those that peers can flood come last.
        select! {
            _ = one_of(&mut checks) => {},
            _ = one_of(&mut judging) => {},
            update = updates.recv() => {
                let Some(Update { commit, tip, .. }) = update else { return };
                if let Some(commit) = commit {
                    machine.update(|machine| machine.on_commit(&commit.block));
                    metrics.backlog.set(machine.read(|machine| machine.pool().waiting()) as i64);
                }
                if let Some(tip) = tip
                    && tip.reserve.is_exact()
                    && tip.ordered.height != judged
                    && judging.is_empty()
                {
                    judged = tip.ordered.height;
                    judging.push(judge(lanes.clone(), tip).boxed());
                }
            },
            message = one_of(&mut proposals) => {
                machine.update(|machine| machine.on_proposal(message.0, &message.1));
            },
            message = one_of(&mut reports) => {
                machine.update(|machine| machine.on_report(message.0, &message.1));
            },
            message = one_of(&mut batches) => {
                let (lane, bytes) = (message.0, message.1.len());
                if !lanes.update(|machine, now| machine.on_batch(lane, message.1, now)) {
                    metrics.event("batch_refused");
                    peers.charge(lane, bytes);
                }
            },
            _ = lanes.view.until(|&current| current != view) => {},
            _ = executor.chain.until(|chain| chain.entries().any(|it| it.header().time > time)) => {},
            _ = machine.until(|machine| Dissemination::wake_at(machine) != wake_at) => {},
            _ = timer => {},
        }
    }
}

/// Never returns if there are no jobs, or if the inbox has ended because the node is stopping.
async fn one_of<T>(items: &mut (impl Stream<Item = T> + Unpin)) -> T {
    match items.next().await {
        Some(item) => item,
        None => pending().await,
    }
}

/// Rejects the batches that the last block passed over, and that the next would mostly refuse.
async fn judge(lanes: Arc<Lanes>, tip: Arc<Tip>) {
    let age = lanes.host.now().since(tip.ordered.time);
    let batches = lanes.update(|machine, now| machine.take_passed_over(now - age));
    if batches.is_empty() {
        return;
    }
    let time = tip.ordered.time.plus(lanes.spec.rules().block_interval());
    let judge = move || -> Vec<_> {
        let judge =
            |it: &Arc<Batch>| Some((it.digest(), mostly_refused(&tip.reserve, time, it)?.len()));
        batches.par_iter().filter_map(judge).collect()
    };
    for (digest, refused) in lanes.host.compute(Priority::Background, judge).await {
        let copies = lanes.machine.update(|machine| machine.reject(digest));
        lanes.metrics.rejected_transfers.inc_by((copies * refused) as u64);
    }
}
