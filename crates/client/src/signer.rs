//! Who a client says it is, to a private network.

use std::time::{Duration, SystemTime};

use tollway_protocol::{
    ChainSpec, SecretKey, Timestamp,
    access::{Credential, Scope, TOKEN_CLOCK_TOLERANCE, Token},
};

use crate::{Error, limits::TOKEN_REUSE};

/// Signs the tokens that requests carry. The key itself is never sent.
#[derive(Clone, Debug)]
pub struct Signer {
    key: SecretKey,
    credential: Option<Credential>,
}

impl Signer {
    /// It may read the accounts that have this key.
    pub fn owner(key: SecretKey) -> Self {
        Self { key, credential: None }
    }

    /// It may read what the credential's scopes name, and the accounts that have this key.
    pub fn holder(credential: Credential, key: SecretKey) -> Result<Self, Error> {
        if credential.grant.holder != key.public() {
            return Err(Error::NotHolder);
        }
        Ok(Self { key, credential: Some(credential) })
    }

    /// `origin` is as [`Node::origin`](crate::Node::origin) gives it.
    pub fn token(&self, spec: &ChainSpec, origin: &str, expires_at: Timestamp) -> Token {
        Token::sign(spec, &self.key, self.credential.clone(), origin.into(), expires_at)
    }

    /// Signatures are deterministic, so with the expiry rounded a node sees one token for a while,
    /// and checks it once.
    pub(crate) fn current_token(&self, spec: &ChainSpec, origin: &str) -> Token {
        let now = Timestamp::from(SystemTime::now());
        let since_renewal = Duration::from_millis(now.0 % TOKEN_REUSE.as_millis() as u64);
        self.token(spec, origin, now.minus(since_renewal).plus(TOKEN_REUSE + TOKEN_CLOCK_TOLERANCE))
    }

    pub(crate) fn may_see_proofs(&self) -> bool {
        self.credential.as_ref().is_some_and(|credential| credential.has_scope(Scope::Ledger))
    }
}
