//! Decodes other gateways' batches, and checks their signatures.

use std::sync::Arc;

use bytes::Bytes;
use tollway_core::lanes::{Checked, Pooled};
use tollway_ledger::State;
use tollway_protocol::Batch;

use super::Lanes;
use crate::{Priority, p2p::PeerId};

pub async fn check(lanes: Arc<Lanes>, batches: Vec<(PeerId, Bytes)>) {
    let (started, worker) = (lanes.host.clock(), lanes.clone());
    // Only a committed state will do: on a fork, the same account can have another key.
    let keys = lanes.executor.chain.snapshot().executed().cloned();
    let checked =
        lanes.host.compute(Priority::Intake, move || verify(&worker, batches, keys)).await;
    lanes.metrics.stages.observe("check_batches", lanes.host.since(started));

    for lane in &checked.offenders {
        tracing::warn!(peer = %lane, "ignoring a lane for a while: it sent a forged or malformed batch");
        lanes.metrics.event("lane_banned");
    }
    checked.sound.iter().for_each(|(_, pooled)| lanes.store.stage(&pooled.batch));
    lanes.update(|machine, now| machine.on_checked(checked, now));
}

fn verify(lanes: &Lanes, batches: Vec<(PeerId, Bytes)>, keys: Option<State>) -> Checked {
    let (mut sound, mut offenders, mut new) = (Vec::new(), Vec::new(), Vec::new());
    let accounts = keys.as_ref().map_or(0, State::accounts);
    for (lane, bytes) in batches.iter().cloned() {
        let Ok(batch) = Batch::decode(bytes) else {
            offenders.push(lane);
            continue;
        };
        let (is_new, known) = lanes.machine.read(|machine| {
            (
                machine.pool().is_new(lane, batch.digest()),
                machine.pool().get(batch.digest()).cloned(),
            )
        });
        if !is_new {
            lanes.peers.charge(lane, batch.bytes().len());
        } else if let Some(known) = known {
            sound.push((lane, known));
        } else {
            let are_known = batch.transfers().iter().all(|it| it.transfer.from.0 < accounts);
            let checked_below = if are_known { u32::MAX } else { accounts };
            new.push((lane, Pooled { batch: Arc::new(batch), checked_below }));
        }
    }

    if let Some(keys) = keys {
        let all = new.iter().flat_map(|(_, pooled)| pooled.batch.transfers());
        // Unknown senders are not checked, so counting them would let a liar inflate the speed.
        let signatures = all.clone().filter(|it| it.transfer.from.0 < accounts).count();
        let started = lanes.host.clock();
        if keys.are_signed(&lanes.spec, all) == Ok(true) {
            lanes.executor.record_check(signatures, started);
        } else {
            new.retain(|(lane, pooled)| {
                let signed = keys.are_signed(&lanes.spec, pooled.batch.transfers());
                match signed {
                    Ok(true) => {}
                    Ok(false) => offenders.push(*lane),
                    Err(damage) => lanes.executor.chain.report_damaged_key(damage),
                }
                signed == Ok(true)
            });
        }
    }
    sound.extend(new);
    Checked { batches, sound, offenders }
}
