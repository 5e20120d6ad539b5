//! The keys that requests hold. One that is kept outside signs through the caller's event loop.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
};

use quick_cache::sync::Cache;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::oneshot;
use tollway_client::Key;
use tollway_protocol::{PublicKey, Signature};

use crate::{
    Failure, parse,
    values::{Bytes, Seed},
};

/// So many keys are remembered. A seed's is then derived once, and an outside one's calls share its signer's batches.
const KNOWN_KEYS_MAX: usize = 1 << 16;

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
    known: Cache<KeyFields, Key>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_question: i64,
    asked: HashMap<i64, oneshot::Sender<Reply>>,
}

impl Keys {
    pub fn new(ask: impl Fn(i64, String) + Send + Sync + 'static) -> Arc<Self> {
        Self {
            ask: Some(Box::new(ask)),
            known: Cache::new(KNOWN_KEYS_MAX),
            state: Mutex::default(),
        }
        .into()
    }

    /// For an operation that has no event loop, and so cannot have anything signed outside.
    pub fn without_loop() -> Arc<Self> {
        Self { ask: None, known: Cache::new(1), state: Mutex::default() }.into()
    }

    pub fn get(self: &Arc<Self>, fields: KeyFields) -> Key {
        let make = || {
            Ok::<_, Infallible>(match fields {
                KeyFields::Seed(seed) => seed.secret().into(),
                KeyFields::Outside { public_key, number } => {
                    let keys = Arc::downgrade(self);
                    Key::outside(public_key, move |messages| sign(keys.clone(), number, messages))
                }
            })
        };
        let Ok(key) = self.known.get_or_insert_with(&fields, make);
        key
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
