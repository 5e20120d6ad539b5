//! The calls to a signer outside the program: one at a time, each with what has waited, and all checked.
//!
//! An HSM's session serves one caller, and a call to a remote signer costs far more than another message in it.

use std::{
    collections::VecDeque,
    error,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use futures::future::{BoxFuture, join_all};
use tokio::sync::oneshot;
use tollway_protocol::{PerProcess, PublicKey, Signature};

use super::{SigningError, in_bulk, pace::Pace};
use crate::limits::SIGNER_CALLS_IN_A_LIFETIME;

type Signing = BoxFuture<'static, Result<Vec<Signature>, Box<dyn error::Error + Send + Sync>>>;
type Sign = Box<dyn Fn(Vec<Vec<u8>>) -> Signing + Send + Sync>;
type Signed = Result<Vec<Signature>, SigningError>;
/// A namespace and a value's encoding.
type Message = (Arc<[u8]>, Vec<u8>);

pub struct Outside {
    pub public: PublicKey,
    sign: Sign,
    state: PerProcess<Mutex<State>>,
    /// Held during a call.
    turn: PerProcess<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<Request>,
    pace: Pace,
    last_failure: Option<SigningError>,
}

struct Request {
    messages: Vec<Message>,
    reply: oneshot::Sender<Signed>,
}

impl Outside {
    pub fn new(public: PublicKey, sign: Sign) -> Self {
        Self { public, sign, state: PerProcess::default(), turn: PerProcess::default() }
    }

    pub fn last_failure(&self) -> Option<SigningError> {
        self.state().last_failure.clone()
    }

    pub fn messages_in_a_call(&self) -> usize {
        self.state().pace.room()
    }

    pub async fn sign(
        self: Arc<Self>,
        namespace: Vec<u8>,
        messages: Vec<Vec<u8>>,
        longest_lifetime: Duration,
    ) -> Signed {
        let (reply, signed) = oneshot::channel();
        let namespace = Arc::<[u8]>::from(namespace);
        let messages = messages.into_iter().map(|bytes| (namespace.clone(), bytes)).collect();
        self.state().waiting.push_back(Request { messages, reply });
        // A task of its own, so that a call goes on for the others when one of its callers leaves.
        tokio::spawn(self.serve(longest_lifetime / SIGNER_CALLS_IN_A_LIFETIME));
        signed
            .await
            .unwrap_or(Err(SigningError::Failed("it panicked, or its runtime ended".into())))
    }

    /// Each request has one such task, so those that a call leaves get their turn.
    async fn serve(self: Arc<Self>, call_time: Duration) {
        let _turn = self.turn.lock().await;
        let (mut requests, mut count, room) = (Vec::new(), 0, self.messages_in_a_call());
        while count < room
            && let Some(request) = self.state().waiting.pop_front()
        {
            if !request.reply.is_closed() {
                count += request.messages.len();
                requests.push(request);
            }
        }
        if requests.is_empty() {
            return;
        }
        let messages = requests.iter().flat_map(|request| request.messages.clone()).collect();
        // Its callers may give up and ask why before this task hears that they have. The last call's callers
        // may not have asked yet, so its failure stays.
        self.state().last_failure.get_or_insert(SigningError::TimedOut);
        let began_at = Instant::now();
        let signed = tokio::select! {
            signed = self.call(messages) => signed,
            _ = join_all(requests.iter_mut().map(|request| request.reply.closed())) => {
                self.state().last_failure = Some(SigningError::TimedOut);
                return;
            }
        };
        self.state().last_failure = signed.as_ref().err().cloned();
        if signed.is_ok() {
            self.state().pace.note(count, began_at.elapsed(), call_time);
        }
        let mut signed = signed.map(Vec::into_iter);
        for Request { messages, reply } in requests {
            let own = signed.as_mut().map(|rest| rest.take(messages.len()).collect());
            _ = reply.send(own.map_err(|failure| failure.clone()));
        }
    }

    /// A wrong signature would be refused by every node, and look like a key that was replaced.
    async fn call(&self, messages: Vec<Message>) -> Signed {
        let frame = |(namespace, message): &Message| {
            [&[namespace.len() as u8], &namespace[..], message].concat()
        };
        let signatures = (self.sign)(messages.iter().map(frame).collect()).await;
        let signatures = signatures.map_err(|why| SigningError::Failed(why.to_string().into()))?;
        if signatures.len() != messages.len() {
            return Err(SigningError::Count { asked: messages.len(), given: signatures.len() });
        }
        let (public, rows) = (self.public, messages.into_iter().zip(signatures).collect());
        let checked = in_bulk(rows, move |((namespace, message), signature)| {
            let is_right = public.verify(&namespace, &message, &signature);
            if is_right { Ok(signature) } else { Err(SigningError::Wrong(public)) }
        });
        checked.await.into_iter().collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under it")
    }
}
