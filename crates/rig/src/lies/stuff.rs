//! `stuff`: the longest messages that the transport takes, on every channel, to fill the memory of
//! a node that is not reading one of them.
//!
//! The victims are every follower, every validator that is seen to be recovering, and one that is
//! running. Shorter messages go along, in case a channel has a lower limit of its own.

use std::{collections::BTreeSet, iter, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tollway_p2p::{Channel, Link, Numbered, PeerId, Request, To, limits::MESSAGE_BYTES_MAX};
use tollway_protocol::decode;

use super::{
    Liar, Lie,
    layer::{self, Layer, Tactic},
};

/// The time between two waves from any of the liars. A victim gets about 180 MB a second.
const WAVE_GAP: Duration = Duration::from_millis(50);

/// The shorter messages of a wave all have one length, a power of two, and are this much in all.
const SHORT_BYTES_MAX: usize = 1 << 20;
const SHORT_MESSAGES_MAX: usize = 32;

/// A running engine disconnects whoever sends it junk, which would interrupt the rest. So a voting
/// validator gets that only in one wave of this many.
const WAVES_AN_ENGINE_WAVE: usize = 256;

const ENGINE_CHANNELS: [Channel; 3] = [Channel::Votes, Channel::Certificates, Channel::Repairs];

#[derive(Clone)]
struct Stuff {
    /// Followers, and validators that have asked for help to start and not voted since.
    not_voting: Arc<Mutex<BTreeSet<PeerId>>>,
}

pub fn start(link: Link, liar: &Arc<Liar>) -> Link {
    let followers = liar.epoch().validators().len()..link.directory.keys().len();
    let followers = followers.map(|number| PeerId(number as u16)).collect();
    let stuff = Stuff { not_voting: Arc::new(Mutex::new(followers)) };
    liar.spawn_under_load(stuff.clone().send_waves(liar.clone()));
    layer::add(link, liar, stuff)
}

impl Stuff {
    async fn send_waves(self, liar: Arc<Liar>) {
        let junk = Bytes::from(vec![u8::MAX; MESSAGE_BYTES_MAX]);
        let send = |to: Vec<PeerId>, channel| {
            let short = SHORT_BYTES_MAX >> liar.roll(12);
            let shorts = iter::repeat_n(short, SHORT_MESSAGES_MAX.min(SHORT_BYTES_MAX / short));
            for length in shorts.chain([junk.len()]) {
                liar.wire.send(To::Some(to.clone()), channel, junk.slice(..length));
            }
            liar.count(Lie::Stuff);
        };
        let mut others = Channel::ALL.to_vec();
        others.retain(|channel| !ENGINE_CHANNELS.contains(channel));
        let pick = |channels: &[Channel]| channels[liar.roll(channels.len())];
        loop {
            liar.host.sleep(WAVE_GAP * liar.liars() as u32).await;
            let not_voting: Vec<_> = self.not_voting.lock().iter().copied().collect();
            if !not_voting.contains(&liar.honest[0]) {
                let is_engine_wave = liar.roll(WAVES_AN_ENGINE_WAVE) == 0;
                let channel = pick(if is_engine_wave { &ENGINE_CHANNELS } else { &others });
                send(vec![liar.honest[0]], channel);
            }
            if !not_voting.is_empty() {
                // Without an engine, its channels are the likeliest to go unread.
                send(not_voting, pick(if liar.roll(4) == 0 { &others } else { &ENGINE_CHANNELS }));
            }
        }
    }
}

impl Tactic for Stuff {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        layer.outbox.send(to, channel, bytes);
    }

    fn hear(layer: &Arc<Layer<Self>>, peer: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        let Layer { liar, tactic, .. } = &**layer;
        if channel == Channel::Votes {
            tactic.not_voting.lock().remove(&peer);
        } else if channel == Channel::Requests
            && liar.honest.contains(&peer)
            && let Ok(Numbered { body: Request::VoteReport | Request::Snapshot(_), .. }) =
                decode(bytes)
        {
            tactic.not_voting.lock().insert(peer);
        }
        true
    }
}
