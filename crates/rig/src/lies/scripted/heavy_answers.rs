//! As leader, shows one validator each proposal without its cut, and answers its request with a cut of 4 MB.
//!
//! The others get the true cut, and the proposal a moment later. So blocks commit, and the liar keeps its term.
//! With `--ask-back` it gives only one such cut, asks the victim for that so many times a second, and answers nobody's
//! question about its progress.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use tollway_core::lanes::Cut;
use tollway_host::{Host, Watch};
use tollway_node::Setup;
use tollway_p2p::{
    Channel, Link, Numbered, Outbox, PeerId, Request, Response, To, limits::MESSAGE_BYTES_MAX,
};
use tollway_protocol::{ValidatorIndex, decode, encode};

use super::{EDIT_BYTES, Interceptor, Script, cut_with_edits};
use crate::lies::collusion::Vote;

/// Of every request for the cut that the victim was given.
const NUMBER: u64 = 7;

/// The victim asks for the cut after 40 ms.
const HOLD: Duration = Duration::from_millis(80);

pub struct HeavyAnswers {
    host: Host,
    wire: Arc<dyn Outbox>,
    victim: PeerId,
    others: Vec<PeerId>,
    /// It begins with the request's number, a tag and the view.
    answer: Vec<u8>,
    ask_back: Option<u32>,
    /// The view of the first cut that the victim was given.
    given: Watch<Option<u64>>,
}

impl HeavyAnswers {
    pub fn start(
        link: &Link,
        host: &Host,
        setup: &Setup,
        victim: ValidatorIndex,
        &Script { cut_edits, ask_back, .. }: &Script,
    ) -> Arc<Self> {
        let victim = link.directory.roster(setup.spec.sitting()).peer_of(victim);
        let edits = cut_edits.unwrap_or((MESSAGE_BYTES_MAX - 1024) / EDIT_BYTES);
        let body = Response::Cut(cut_with_edits(&setup.spec, edits).into());
        let answer = encode(&Numbered { number: 0, body });
        let others = link.directory.peers().into_iter().filter(|&peer| peer != victim).collect();
        let (host, wire, given) = (host.clone(), link.outbox.clone(), Watch::default());
        let this = Arc::new(Self { host, wire, victim, others, answer, ask_back, given });
        if let Some(rate) = ask_back {
            this.host.spawn("ask_back", this.clone().ask(rate));
        }
        this
    }

    async fn ask(self: Arc<Self>, rate: u32) {
        let view = self.given.find(|view| *view).await;
        let request = Bytes::from(encode(&Numbered { number: NUMBER, body: Request::Cut(view) }));
        loop {
            self.host.sleep(Duration::from_secs(1) / rate).await;
            self.wire.send(To::One(self.victim), Channel::Requests, request.clone());
        }
    }

    fn is_asking(&self) -> bool {
        self.ask_back.is_some() && self.given.get().is_some()
    }
}

impl Interceptor for HeavyAnswers {
    fn hear(&self, peer: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        if self.is_asking() {
            return match channel {
                Channel::Responses => !bytes.starts_with(&NUMBER.to_le_bytes()),
                Channel::Requests => {
                    !matches!(decode(bytes), Ok(Numbered { body: Request::Progress, .. }))
                }
                _ => true,
            };
        }
        if (peer, channel) == (self.victim, Channel::Requests)
            && let Ok(Numbered { number, body: Request::Cut(view) }) = decode(bytes)
        {
            let mut answer = self.answer.clone();
            answer[..8].copy_from_slice(&number.to_le_bytes());
            answer[9..17].copy_from_slice(&view.to_le_bytes());
            eprintln!("LIAR: answered with a cut of {} bytes for view {view}", answer.len());
            self.wire.send(To::One(peer), Channel::Responses, answer.into());
            self.given.set(Some(view));
            return false;
        }
        true
    }
}

impl Outbox for HeavyAnswers {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        let others = To::Some(self.others.clone());
        match channel {
            _ if self.is_asking() => self.wire.send(to, channel, bytes),
            Channel::Cuts if decode::<Cut>(&bytes).is_ok() => {
                self.wire.send(others, channel, bytes)
            }
            Channel::Votes if matches!(Vote::decode(bytes.clone()), Ok(Vote::Notarize(_))) => {
                self.wire.send(To::One(self.victim), channel, bytes.clone());
                let (host, wire) = (self.host.clone(), self.wire.clone());
                self.host.spawn("held_proposal", async move {
                    host.sleep(HOLD).await;
                    wire.send(others, channel, bytes);
                });
            }
            _ => self.wire.send(to, channel, bytes),
        }
    }

    fn block(&self, _: PeerId) {}
}
