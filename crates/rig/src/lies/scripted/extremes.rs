//! Puts extreme numbers in messages that stay well formed, and in requests of every kind.

use std::{sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use tollway_core::{
    lanes::{Cut, Frame, Repair},
    mempool::Forwarded,
    sync::SealedVote,
    voter::Saved,
};
use tollway_host::Host;
use tollway_node::Setup;
use tollway_p2p::{Channel, Link, Numbered, Outbox, PeerId, Request, Response, To};
use tollway_protocol::{ChainSpec, Hash, SecretKey, decode, encode};

use super::Interceptor;

pub struct Extremes {
    host: Host,
    spec: Arc<ChainSpec>,
    identity: SecretKey,
    wire: Arc<dyn Outbox>,
    one_in: u64,
    heard: Mutex<Vec<(Channel, Bytes)>>,
}

impl Extremes {
    pub fn start(link: &Link, host: &Host, setup: &Setup, one_in: u64) -> Arc<Self> {
        let (spec, identity) = (setup.spec.clone(), setup.secret.identity.clone());
        let (wire, heard) = (link.outbox.clone(), Mutex::default());
        let this = Arc::new(Self { host: host.clone(), spec, identity, wire, one_in, heard });
        host.spawn("extremes", this.clone().invent());
        this
    }

    fn roll(&self, sides: usize) -> usize {
        self.host.random() as usize % sides.max(1)
    }

    /// Keeps the latest request or repair of each kind, as samples to spoil.
    fn keep(&self, channel: Channel, bytes: &Bytes) {
        let kind = |bytes: &Bytes| bytes.get(if channel == Channel::Gaps { 0 } else { 8 }).copied();
        if matches!(channel, Channel::Requests | Channel::Gaps) {
            let mut heard = self.heard.lock();
            heard.retain(|(other, earlier)| *other != channel || kind(earlier) != kind(bytes));
            heard.push((channel, bytes.clone()));
        }
    }

    /// Within two of a power of two.
    fn number(&self) -> u64 {
        let base = [0, 0, u64::MAX, u64::MAX, 1 << 63, 1 << 62, 1 << 32, 1 << 24, 1 << 15, 1024];
        base[self.roll(base.len())].wrapping_add(self.roll(5) as u64).wrapping_sub(2)
    }

    fn spoil(&self, bytes: &[u8], from: usize) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        for _ in 0..1 + self.roll(3) {
            let room = bytes.len().saturating_sub(from);
            let at = match self.roll(3) {
                0 => from + self.roll(room.min(64)),
                1 => bytes.len().saturating_sub(1 + self.roll(room.min(200))).max(from),
                _ => from + self.roll(room),
            };
            let (width, number) = ([1, 2, 4, 8, 8][self.roll(5)], self.number().to_le_bytes());
            bytes.iter_mut().skip(at).zip(&number[..width]).for_each(|(old, new)| *old = *new);
        }
        bytes
    }

    /// A spoiled copy that would not get the liar disconnected at once, if a few tries find one.
    fn spoiled(&self, channel: Channel, bytes: &[u8]) -> Option<Vec<u8>> {
        fn is<T: BorshDeserialize>(bytes: &[u8]) -> bool {
            decode::<T>(bytes).is_ok()
        }
        let from = if matches!(channel, Channel::Requests | Channel::Responses) { 8 } else { 0 };
        (0..20).map(|_| self.spoil(bytes, from)).find_map(|bytes| {
            let is_sound = match channel {
                Channel::Frames => return self.signed_frame(&bytes),
                Channel::Gaps => decode(&bytes).is_ok_and(|it| !matches!(it, Repair::Fork(_))),
                Channel::Cuts => is::<Cut>(&bytes) || Saved::from_bytes(&bytes).is_some(),
                Channel::Requests => decode::<Numbered<Request>>(&bytes)
                    .is_ok_and(|it| !matches!(it.body, Request::Compare(_))),
                Channel::Responses => is::<Numbered<Response>>(&bytes),
                Channel::Forwards => is::<Forwarded>(&bytes),
                Channel::SealedVotes => is::<(Hash, SealedVote)>(&bytes),
                Channel::Entered => true,
                _ => false,
            };
            is_sound.then_some(bytes)
        })
    }

    fn signed_frame(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        let (mut frame, lanes) = (decode::<Frame>(bytes).ok()?, self.spec.sitting().validators());
        if let Some(sent) = &mut frame.batch {
            let batch = tollway_protocol::Batch::decode(sent.transfers.clone()).ok()?;
            let header = &mut sent.signed.header;
            header.gateway = self.identity.public();
            (header.root, header.length) = (batch.digest(), batch.weight() as u16);
            sent.signed = header.sign(&self.spec, &self.identity);
        }
        let fits = frame.vouches.iter().all(|it| usize::from(it.lane) < lanes.len());
        (fits && [0, lanes.len()].contains(&frame.claims.len())).then(|| encode(&frame))
    }

    /// Any kind of request or repair, made of extreme numbers.
    fn made_up(&self, channel: Channel) -> Option<Vec<u8>> {
        let mut bytes = vec![self.roll(30) as u8];
        while bytes.len() < 400 {
            let number = if self.roll(2) == 0 {
                self.number()
            } else {
                self.roll(2100) as u64 >> self.roll(12)
            };
            bytes.extend(&number.to_le_bytes()[..[1, 2, 4, 8, 8, 8][self.roll(6)]]);
        }
        match channel {
            Channel::Requests => {
                let body = Request::deserialize(&mut &bytes[..]).ok();
                let body = body.filter(|it| !matches!(it, Request::Compare(_)))?;
                Some(encode(&Numbered { number: self.host.random(), body }))
            }
            _ => match Repair::deserialize(&mut &bytes[..]).ok()? {
                Repair::Fork(_) => None,
                repair => Some(encode(&repair)),
            },
        }
    }

    async fn invent(self: Arc<Self>) {
        loop {
            self.host.sleep(Duration::from_millis(2)).await;
            let heard = self.heard.lock().clone();
            if let Some((channel, bytes)) = heard.get(self.roll(heard.len()))
                && let Some(bytes) = self.spoiled(*channel, bytes)
            {
                self.wire.send(To::All, *channel, bytes.into());
            }
            for channel in [Channel::Requests, Channel::Gaps] {
                if let Some(bytes) = self.made_up(channel) {
                    self.wire.send(To::All, channel, bytes.into());
                }
            }
        }
    }
}

impl Interceptor for Extremes {
    fn hear(&self, _: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        self.keep(channel, bytes);
        true
    }
}

impl Outbox for Extremes {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        self.keep(channel, &bytes);
        let one_in = if channel == Channel::Responses { 2 } else { self.one_in };
        let spoiled =
            self.host.random().is_multiple_of(one_in).then(|| self.spoiled(channel, &bytes));
        self.wire.send(to, channel, spoiled.flatten().map_or(bytes, Bytes::from));
    }

    fn block(&self, _: PeerId) {}
}
