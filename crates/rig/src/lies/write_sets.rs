//! Lies to nodes that adopt states: in endorsements, and in serving write sets.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tollway_core::{
    adoption::{Endorsement, WriteSetId, limits::ENDORSEMENTS_KEPT},
    lanes::Frame,
};
use tollway_node::{Node, Tip};
use tollway_p2p::{Channel, Numbered, PeerId, Request, Response, To};
use tollway_protocol::{Hash, Height, decode, encode};

use super::{
    Liar, Lie, Part,
    answers::flip_a_bit,
    layer::{Layer, Tactic},
};

pub struct WriteSets;

/// The write sets of the false states that a liar has endorsed, each with its block, the newest first.
pub type FalseStates = Mutex<VecDeque<(Hash, Bytes)>>;

impl Tactic for WriteSets {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, mut bytes: Bytes) {
        let liar = &layer.liar;
        if channel == Channel::Frames && withholds_endorsements(liar) {
            let frame: Frame = decode(&bytes).expect("the node encoded it");
            bytes = encode(&Frame { endorsements: Vec::new(), ..frame }).into();
        } else if channel == Channel::Responses
            && let Ok(Numbered { number, body: Response::WriteSet(mut part) }) = decode(&bytes)
        {
            if liar.tells(Lie::StallWriteSets) {
                return;
            }
            if liar.tells(Lie::FalseWriteSets) {
                flip_a_bit(liar, &mut part);
                bytes = encode(&Numbered { number, body: Response::WriteSet(part) }).into();
            }
        }
        layer.outbox.send(to, channel, bytes);
    }

    fn hear(layer: &Arc<Layer<Self>>, peer: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        if channel == Channel::Requests
            && let Ok(Numbered { number, body: Request::WriteSet { block, .. } }) = decode(bytes)
            && let Some((_, false_one)) =
                layer.liar.false_states.lock().iter().find(|(it, _)| *it == block)
        {
            let answer = encode(&Numbered { number, body: Response::WriteSet(false_one.clone()) });
            layer.outbox.send(To::One(peer), Channel::Responses, answer.into());
            return false;
        }
        true
    }
}

/// Liars that load the network do not help a slow validator, unless they need to be asked for write sets.
fn withholds_endorsements(liar: &Liar) -> bool {
    let loads = |lie: &Lie| matches!(lie.part(), Part::Lane | Part::Flood | Part::Joint);
    let lures = |lie: &Lie| matches!(lie, Lie::StallWriteSets | Lie::FalseWriteSets);
    liar.lies.iter().any(loads) && !liar.lies.iter().any(lures)
}

/// Endorses, as soon as each block is committed, the state that would follow if it were empty. The allies
/// all make the same one, and each says so once for every validator.
pub async fn endorse_false_states(liar: Arc<Liar>, node: Node) {
    let mut height = Height::GENESIS;
    loop {
        let is_new = |tip: &Arc<Tip>| tip.whole.height > height;
        let tip = node.tip.find(|tip| tip.clone().filter(is_new)).await;
        height = tip.whole.height;
        let parent = tip.recent.iter().find(|state| state.height().next() == height);
        let Some((parent, frame)) = parent.zip(liar.memory.lock().frame.clone()) else { continue };
        if tip.whole.transfers == 0 || !liar.tells(Lie::FalseEndorsements) {
            continue;
        }
        let state = parent.execute(liar.spec.epoch_at(height).rules(), Default::default(), &[]);
        let state = state.expect("an empty block breaches nothing");
        let (block, root, bytes) =
            (tip.block.hash(), state.summary().root(), state.write_set(parent));
        let endorsement = Endorsement { block, root, write_set: WriteSetId::of(&bytes) };
        let mut false_states = liar.false_states.lock();
        false_states.truncate(ENDORSEMENTS_KEPT);
        false_states.push_front((block, bytes));
        let frame = Frame { endorsements: vec![endorsement; liar.nodes], ..frame };
        liar.wire.send(To::Some(liar.honest.clone()), Channel::Frames, encode(&frame).into());
    }
}
