//! An account's key, in this program or outside it. All that the client signs goes through [`sign_each`].

mod outside;
mod pace;

use std::{collections::HashMap, error, fmt, sync::Arc};

use futures::{FutureExt, future::join_all};
use tollway_protocol::{ChainSpec, PublicKey, SecretKey, Signable, Signature, encode};

use self::outside::Outside;
use crate::off_thread;

/// A [`SecretKey`], or a function that has messages signed elsewhere. Cheap to clone.
#[derive(Clone)]
pub struct Key(Kept);

#[derive(Clone)]
enum Kept {
    Here(Arc<SecretKey>),
    Outside(Arc<Outside>),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SigningError {
    #[error("the signer failed: {0}")]
    Failed(Arc<str>),
    #[error("the signer did not answer in time")]
    TimedOut,
    #[error("the signer gave {given} signatures for {asked} messages")]
    Count { asked: usize, given: usize },
    #[error("the signer's signature is not a plain Ed25519 one of the message by the key {0}")]
    Wrong(PublicKey),
}

impl Key {
    /// A key that is kept elsewhere, such as in an HSM. `sign` returns a plain Ed25519 signature of each message,
    /// in their order. It need not be deterministic, and every signature is checked before it is used.
    ///
    /// `sign` has one call under way at a time, and the next takes what has come meanwhile, as far as it can
    /// sign that in a few seconds. A call is dropped once nobody waits for it.
    /// It must not block, so use `spawn_blocking` for a library that does.
    pub fn outside<Signing>(
        public: PublicKey,
        sign: impl Fn(Vec<Vec<u8>>) -> Signing + Send + Sync + 'static,
    ) -> Self
    where
        Signing: Future<Output = Result<Vec<Signature>, Box<dyn error::Error + Send + Sync>>>,
        Signing: Send + 'static,
    {
        let sign = Box::new(move |messages| sign(messages).boxed());
        Self(Kept::Outside(Outside::new(public, sign).into()))
    }

    pub fn public(&self) -> PublicKey {
        match &self.0 {
            Kept::Here(secret) => secret.public(),
            Kept::Outside(outside) => outside.public,
        }
    }

    /// `None` for a key that is kept outside.
    pub fn secret(&self) -> Option<&SecretKey> {
        match &self.0 {
            Kept::Here(secret) => Some(secret),
            Kept::Outside(_) => None,
        }
    }

    /// Why the last call to its signer has given no signatures, if it has not. An order that ended as
    /// [`Unknown`](crate::OrderOutcome::Unknown) may have this for its cause.
    pub fn last_failure(&self) -> Option<SigningError> {
        match &self.0 {
            Kept::Here(_) => None,
            Kept::Outside(outside) => outside.last_failure(),
        }
    }

    /// The same for its clones, and for no other key that exists.
    pub(crate) fn identity(&self) -> usize {
        match &self.0 {
            Kept::Here(secret) => Arc::as_ptr(secret).addr(),
            Kept::Outside(outside) => Arc::as_ptr(outside).addr(),
        }
    }

    /// How many it can sign in a small part of their lifetime.
    pub(crate) fn messages_in_a_call(&self) -> usize {
        match &self.0 {
            Kept::Here(_) => usize::MAX,
            Kept::Outside(outside) => outside.messages_in_a_call(),
        }
    }

    /// Signs a transfer, a tap or a token's claim. It waits for as long as the signer takes.
    pub async fn sign<T>(&self, spec: &ChainSpec, value: T) -> Result<Signature, SigningError>
    where
        T: Signable + Send + 'static,
    {
        sign_each(spec, vec![(self.clone(), value)]).await.remove(0)
    }
}

/// Each value's signature by the key beside it. A key that is kept outside is asked once for all of its values.
pub(crate) async fn sign_each<T: Signable + Send + 'static>(
    spec: &ChainSpec,
    rows: Vec<(Key, T)>,
) -> Vec<Result<Signature, SigningError>> {
    let (namespace, count) = (T::namespace(spec), rows.len());
    let (mut here, mut outside) = (Vec::new(), HashMap::new());
    for (index, (Key(kept), value)) in rows.into_iter().enumerate() {
        match kept {
            Kept::Here(secret) => here.push((index, secret, value)),
            Kept::Outside(key) => {
                let of_key = outside.entry(Arc::as_ptr(&key).addr());
                let (_, indexes, messages) = of_key.or_insert((key, Vec::new(), Vec::new()));
                indexes.push(index);
                messages.push(encode(&value));
            }
        }
    }
    let ask = |(key, indexes, messages): (Arc<Outside>, Vec<usize>, _)| {
        let signing = key.sign(namespace.clone(), messages, spec.longest_lifetime());
        signing.map(|signed| (indexes, signed))
    };
    let asked = join_all(outside.into_values().map(ask));
    let signed_here = in_bulk(here, move |(index, secret, value)| {
        (index, secret.sign(&namespace, &encode(&value)))
    });
    let (asked, signed_here) = futures::join!(asked, signed_here);

    let mut signatures = vec![Err(SigningError::TimedOut); count];
    signed_here.into_iter().for_each(|(index, signature)| signatures[index] = Ok(signature));
    for (indexes, signed) in asked {
        for (place, index) in indexes.into_iter().enumerate() {
            signatures[index] = signed.as_ref().map(|all| all[place]).map_err(Clone::clone);
        }
    }
    signatures
}

/// To start a thread would take longer than one signature does.
async fn in_bulk<Row: Send + 'static, T: Send + 'static>(
    rows: Vec<Row>,
    work: impl Fn(Row) -> T + Send + 'static,
) -> Vec<T> {
    let is_bulk = rows.len() > 1;
    let work_on_all = move || rows.into_iter().map(work).collect();
    if is_bulk { off_thread(work_on_all).await } else { work_on_all() }
}

impl From<Arc<SecretKey>> for Key {
    fn from(secret: Arc<SecretKey>) -> Self {
        Self(Kept::Here(secret))
    }
}

impl From<&Arc<SecretKey>> for Key {
    fn from(secret: &Arc<SecretKey>) -> Self {
        secret.clone().into()
    }
}

impl From<SecretKey> for Key {
    fn from(secret: SecretKey) -> Self {
        Arc::new(secret).into()
    }
}

impl From<&SecretKey> for Key {
    fn from(secret: &SecretKey) -> Self {
        secret.clone().into()
    }
}

impl From<&Self> for Key {
    fn from(key: &Self) -> Self {
        key.clone()
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Key(for {})", self.public())
    }
}
