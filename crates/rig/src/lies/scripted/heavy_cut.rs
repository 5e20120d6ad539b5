//! Leaves a cut for its next term with every validator, and then asks for it again and again.
//!
//! The cut is short enough for its channel, and the requests are within every rate limit. Otherwise the liar behaves.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tollway_core::term::Term;
use tollway_node::{Leaders, Node};
use tollway_p2p::{Channel, Link, Numbered, Outbox, PeerId, Request, To};
use tollway_protocol::{encode, limits::CHANGE_BYTES_MAX};

use super::{EDIT_BYTES, Interceptor, cut_with_edits};

/// Of every request in the flood.
const NUMBER: u64 = 7;
const WAVES_A_SECOND: u32 = 50;

#[derive(Clone)]
pub struct HeavyCut {
    wire: Arc<dyn Outbox>,
    requests_a_second: u32,
    edits: usize,
}

impl HeavyCut {
    pub fn new(link: &Link, requests_a_second: u32, edits: Option<usize>) -> Self {
        let edits = edits.unwrap_or(CHANGE_BYTES_MAX / EDIT_BYTES);
        Self { wire: link.outbox.clone(), requests_a_second, edits }
    }

    pub async fn run(self, node: Node) {
        let me = node.peers.own_index().expect("only a validator can lie");
        let (leaders, mut cut) = (Leaders::new(&node.spec), cut_with_edits(&node.spec, self.edits));
        loop {
            node.host.sleep(Duration::from_secs(1) / WAVES_A_SECOND).await;
            if !node.blocks().is_current() {
                continue;
            }
            let mut later = (Term::of(node.lanes().view().get()).0 + 1..).map(Term);
            let next = later.find(|&term| leaders.of_term(term) == me).expect("everyone leads");
            if cut.view != next.first_view() {
                cut.view = next.first_view();
                let bytes = encode(&cut);
                eprintln!("LIAR: left a cut of {} bytes for view {}", bytes.len(), cut.view);
                self.wire.send(To::All, Channel::Cuts, bytes.into());
            }
            let request = encode(&Numbered { number: NUMBER, body: Request::Cut(cut.view) });
            for _ in 0..self.requests_a_second.div_ceil(WAVES_A_SECOND) {
                self.wire.send(To::All, Channel::Requests, request.clone().into());
            }
        }
    }
}

impl Interceptor for HeavyCut {
    /// The node inside would take the answers for a flood.
    fn hear(&self, _: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        channel != Channel::Responses || !bytes.starts_with(&NUMBER.to_le_bytes())
    }
}

impl Outbox for HeavyCut {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        self.wire.send(to, channel, bytes);
    }

    fn block(&self, _: PeerId) {}
}
