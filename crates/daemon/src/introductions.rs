//! Lets a node that has missed a handover learn the new validators' keys from a caller that it turns away.
//!
//! Every peer that it knows may be gone, and it takes no call from a key that it does not know. So in place of
//! the handshake's reply it sends an empty frame and the number of its newest epoch, and the caller sends the
//! boundaries that follow. Those are public and prove themselves. They only let the new validators connect:
//! the node saves none until it has tied it to its own chain, as it does with any peer's.

use std::sync::Arc;

use commonware_runtime::{Sink, Stream};
use commonware_stream::utils::codec::{recv_frame, send_frame};
use tokio::sync::Mutex;
use tollway_host::{Host, Priority, Watch};
use tollway_node::{Choice, Setup};
use tollway_protocol::{Boundary, ChainSpec, Epoch, decode, encode, limits::CHANGE_BYTES_MAX};

use crate::limits;

const BOUNDARY_BYTES_MAX: u32 = (limits::ROUTINE_ANSWER_BYTES_MAX + CHANGE_BYTES_MAX) as u32;
const EMPTY_FRAME: [u8; 1] = [0];

#[derive(Clone)]
pub struct Introductions {
    host: Host,
    spec: Arc<ChainSpec>,
    choice: Option<Choice>,
    /// Anyone can send a boundary, so one is verified at a time.
    verifying: Arc<Mutex<()>>,
    /// The latest that any caller has proved.
    shown: Watch<Option<Arc<Epoch>>>,
}

impl Introductions {
    pub fn new(host: Host, setup: &Setup) -> Self {
        let (verifying, shown) = Default::default();
        Self { host, spec: setup.spec.clone(), choice: setup.choice, verifying, shown }
    }

    /// An epoch that a caller has proved, while this node knows of none as late.
    pub fn later_epoch(&self) -> Option<Arc<Epoch>> {
        self.shown.get().filter(|shown| shown.number() > self.spec.newest_epoch().number())
    }

    /// The caller's side, once the empty frame has ended its handshake. `None` if the connection fails.
    pub async fn tell(&self, stream: &mut impl Stream, sink: &mut impl Sink) -> Option<()> {
        let known: u32 =
            decode(stream.recv(size_of::<u32>()).await.ok()?.coalesce().as_ref()).ok()?;
        let mut later = self.spec.boundaries_of_committees().skip(known as usize).peekable();
        later.peek()?;
        for boundary in Vec::from_iter(later) {
            send_frame(sink, encode(boundary), BOUNDARY_BYTES_MAX).await.ok()?;
        }
        sink.send(EMPTY_FRAME.to_vec()).await.ok()?;
        // Closing would discard what the other end has not read yet, so that end closes.
        stream.recv(1).await.ok().map(drop)
    }

    /// The listener's side, once it has turned a key away. It ends at the first frame that proves nothing.
    pub async fn hear(&self, stream: &mut impl Stream, sink: &mut impl Sink) -> Option<()> {
        let known = self.spec.newest_epoch().number();
        sink.send([&EMPTY_FRAME[..], &encode(&known)].concat()).await.ok()?;
        // The caller sent the handshake's next message without waiting.
        recv_frame(stream, BOUNDARY_BYTES_MAX).await.ok()?;
        let mut proved = self.spec.clone();
        for epoch in known + 1.. {
            let frame = recv_frame(stream, BOUNDARY_BYTES_MAX).await.ok()?;
            let boundary: Boundary = decode(frame.coalesce().as_ref()).ok()?;
            let is_undone = self.choice.is_some_and(|choice| choice.undoes(&boundary));
            if boundary.signed.change.epoch != epoch || is_undone {
                break;
            }
            let (_turn, own) = (self.verifying.lock().await, self.spec.clone());
            let extend = move || {
                if Arc::ptr_eq(&proved, &own) {
                    proved = copy_if_followed_by(&own, &boundary)?.into();
                }
                proved.extend(boundary).ok().map(|()| proved)
            };
            proved = self.host.compute(Priority::Background, extend).await?;
            self.shown.update(|shown| {
                if shown.as_ref().is_none_or(|shown| shown.number() < epoch) {
                    *shown = Some(proved.newest_epoch().clone());
                }
            });
        }
        None
    }
}

/// A copy takes a pairing for each epoch, so none is made for a forgery.
fn copy_if_followed_by(spec: &ChainSpec, boundary: &Boundary) -> Option<ChainSpec> {
    boundary.verify(spec).ok()?;
    let copy = spec.at_genesis();
    spec.boundaries().try_for_each(|known| copy.extend(known.clone())).ok()?;
    Some(copy)
}
