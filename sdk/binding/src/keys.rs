//! The keys that requests hold. One that is kept outside signs through the caller's event loop.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
};

use futures::future::join_all;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::oneshot;
use tollway_client::{Key, off_thread};
use tollway_protocol::{PublicKey, Signature};

use crate::{
    Failure, parse,
    values::{Bytes, Seed},
};

/// The keys that one thread derives from their seeds. Each costs as much as a signature.
const KEYS_PER_THREAD: usize = 4096;

/// So many outside keys are remembered. Calls that share one share its signer's batches.
const OUTSIDE_KEYS_MAX: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Deserialize)]
#[serde(untagged, expecting = "a key")]
pub enum KeyFields {
    Seed(Seed),
    /// With the caller's number for it.
    Outside {
        public_key: PublicKey,
        number: u64,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reply {
    Signatures(Vec<Bytes>),
    Failure(String),
}

/// The caller answers each `{"key": number, "messages": [...]}` with a [`Reply`].
type Ask = Box<dyn Fn(i64, String) + Send + Sync>;

pub struct Keys {
    ask: Option<Ask>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    outside: HashMap<u64, Key>,
    last_question: i64,
    asked: HashMap<i64, oneshot::Sender<Reply>>,
}

impl Keys {
    pub fn new(ask: impl Fn(i64, String) + Send + Sync + 'static) -> Arc<Self> {
        Self { ask: Some(Box::new(ask)), state: Mutex::default() }.into()
    }

    /// For an operation that has no event loop, and so cannot have anything signed outside.
    pub fn without_loop() -> Arc<Self> {
        Self { ask: None, state: Mutex::default() }.into()
    }

    pub fn get(self: &Arc<Self>, fields: KeyFields) -> Key {
        let (public, number) = match fields {
            KeyFields::Seed(seed) => return seed.secret().into(),
            KeyFields::Outside { public_key, number } => (public_key, number),
        };
        let outside = &mut self.state().outside;
        if outside.len() >= OUTSIDE_KEYS_MAX {
            outside.clear();
        }
        let keys = Arc::downgrade(self);
        let sign = move |messages| sign(keys.clone(), number, messages);
        outside.entry(number).or_insert_with(|| Key::outside(public, sign)).clone()
    }

    /// Derives each distinct key once, on several threads.
    pub async fn get_all(
        self: &Arc<Self>,
        all: impl Iterator<Item = KeyFields>,
    ) -> HashMap<KeyFields, Key> {
        let distinct = Vec::from_iter(all.collect::<HashSet<_>>());
        if let [only] = distinct[..] {
            return [(only, self.get(only))].into();
        }
        let derive = |part: &[KeyFields]| {
            let (keys, part) = (self.clone(), part.to_vec());
            off_thread(move || Vec::from_iter(part.into_iter().map(|it| (it, keys.get(it)))))
        };
        let threads = Vec::from_iter(distinct.chunks(KEYS_PER_THREAD).map(derive));
        join_all(threads).await.into_iter().flatten().collect()
    }

    pub fn on_reply(&self, question: i64, reply: &str) -> Result<(), Failure> {
        let reply = parse(reply)?;
        if let Some(asker) = self.state().asked.remove(&question) {
            _ = asker.send(reply);
        }
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn sign(
    keys: Weak<Keys>,
    number: u64,
    messages: Vec<Vec<u8>>,
) -> Result<Vec<Signature>, Box<dyn std::error::Error + Send + Sync>> {
    let (asker, reply) = oneshot::channel();
    {
        let keys = keys.upgrade().ok_or("the client is closed")?;
        let ask = keys.ask.as_ref().ok_or("only a client can have a key outside sign")?;
        let mut state = keys.state();
        state.asked.retain(|_, asker| !asker.is_closed());
        state.last_question += 1;
        let question = state.last_question;
        state.asked.insert(question, asker);
        let messages = Vec::from_iter(messages.iter().map(hex::encode));
        ask(question, json!({ "key": number, "messages": messages }).to_string());
    }
    match reply.await? {
        Reply::Failure(why) => Err(why.into()),
        Reply::Signatures(all) => {
            let checked = |Bytes(bytes)| match <[u8; 64]>::try_from(bytes) {
                Ok(bytes) => Ok(Signature(bytes)),
                Err(bytes) => {
                    Err(format!("a signature has {} bytes, and not 64", bytes.len()).into())
                }
            };
            all.into_iter().map(checked).collect()
        }
    }
}
