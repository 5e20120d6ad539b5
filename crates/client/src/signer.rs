//! Who a client says it is, to a private network.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use tokio::time::timeout;
use tollway_protocol::{
    ChainSpec, PerProcess, Timestamp,
    access::{Claim, Credential, Scope, TOKEN_CLOCK_TOLERANCE, Token},
};

use crate::{
    Error, Key, SigningError,
    limits::{READ_TIMEOUT, TOKEN_REUSE},
};

/// Signs the tokens that requests carry. The key itself is never sent.
#[derive(Clone, Debug)]
pub struct Signer {
    key: Key,
    credential: Option<Credential>,
}

impl Signer {
    /// It may read the accounts that have this key.
    pub fn owner(key: impl Into<Key>) -> Self {
        Self { key: key.into(), credential: None }
    }

    /// It may read what the credential's scopes name, and the accounts that have this key.
    pub fn holder(credential: Credential, key: impl Into<Key>) -> Result<Self, Error> {
        let key = key.into();
        if credential.grant.holder != key.public() {
            return Err(Error::NotHolder);
        }
        Ok(Self { key, credential: Some(credential) })
    }

    /// `origin` is as [`Node::origin`](crate::Node::origin) gives it.
    pub async fn token(
        &self,
        spec: &ChainSpec,
        origin: &str,
        expires_at: Timestamp,
    ) -> Result<Token, SigningError> {
        let (key, credential) = (self.key.public(), self.credential.clone());
        let claim = Claim { key, origin: origin.into(), expires_at, credential };
        Ok(Token { signature: self.key.sign(spec, claim.clone()).await?, claim })
    }

    pub(crate) fn may_see_proofs(&self) -> bool {
        self.credential.as_ref().is_some_and(|credential| credential.has_scope(Scope::Ledger))
    }
}

/// One node's tokens. Each serves for a while, so that the signer signs it once and the node checks it once.
pub(crate) struct Tokens {
    pub signer: Signer,
    spec: Arc<ChainSpec>,
    origin: Arc<str>,
    /// The newest token's text, and the start of the period for which it was signed.
    newest: PerProcess<Mutex<Option<(Timestamp, String)>>>,
    renewing: PerProcess<tokio::sync::Mutex<()>>,
}

impl Tokens {
    pub fn new(signer: Signer, spec: Arc<ChainSpec>, origin: Arc<str>) -> Self {
        let (newest, renewing) = Default::default();
        Self { signer, spec, origin, newest, renewing }
    }

    pub async fn current(&self) -> Result<String, SigningError> {
        if self.signer.key.secret().is_some() {
            return self.renew_if_due().await;
        }
        timeout(READ_TIMEOUT, self.renew_if_due()).await.unwrap_or(Err(SigningError::TimedOut))
    }

    async fn renew_if_due(&self) -> Result<String, SigningError> {
        let _renewing = self.renewing.lock().await;
        let period = period();
        if let Some(text) = self.signed_for(&[period]) {
            return Ok(text);
        }
        let expires_at = period.plus(TOKEN_REUSE + TOKEN_CLOCK_TOLERANCE);
        let text = self.signer.token(&self.spec, &self.origin, expires_at).await?.to_text();
        *self.newest.lock().expect("nothing panics under it") = Some((period, text.clone()));
        Ok(text)
    }

    /// A payment needs no token, so it does not wait for a signer outside the program. It takes the one before, or
    /// none, and has the next signed meanwhile.
    pub async fn at_hand(self: &Arc<Self>) -> Option<String> {
        if self.signer.key.secret().is_some() {
            return self.current().await.ok();
        }
        let period = period();
        if self.signed_for(&[period]).is_none() {
            let tokens = self.clone();
            tokio::spawn(async move { tokens.current().await });
        }
        self.signed_for(&[period, period.minus(TOKEN_REUSE)])
    }

    fn signed_for(&self, periods: &[Timestamp]) -> Option<String> {
        let newest = self.newest.lock().expect("nothing panics under it");
        newest.as_ref().filter(|(period, _)| periods.contains(period)).map(|(_, text)| text.clone())
    }
}

/// The start of the present period. All of a key's clients agree on it, and so mostly show a node the same token.
fn period() -> Timestamp {
    let now = Timestamp::from(SystemTime::now());
    now.minus(Duration::from_millis(now.0 % TOKEN_REUSE.as_millis() as u64))
}
