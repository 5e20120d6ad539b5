//! Which tokens a node accepts, whose share each draws on, and what each may read.

use std::{collections::BTreeSet, num::NonZeroU8};

use tollway_protocol::{
    AccountId, ChainSpec, Code, Hash, PublicKey, Timestamp,
    access::{Claim, Scope, TOKEN_CLOCK_TOLERANCE, TOKEN_LIFETIME_MAX, Token},
};

use crate::Source;

/// Whether anyone may read a node's accounts and transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Privacy {
    Public,
    /// Reads need a token, and no answer to unsigned bytes depends on their sender's affairs.
    Private,
}

impl Privacy {
    /// Whether this refusal must wait for the transfer's signature to be checked. Otherwise forgeries
    /// would find any balance by bisection.
    pub fn withholds(self, code: Code) -> bool {
        self == Self::Private && code.is_about_sender()
    }
}

/// What one node's operator accepts. The default accepts nothing.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// Where clients dial this node.
    pub origins: BTreeSet<String>,
    pub issuers: BTreeSet<PublicKey>,
    /// The ids of credentials, and the keys of holders and issuers.
    pub revoked: BTreeSet<[u8; 32]>,
    /// The holders whose credentials serve while the node cannot tell the time. A slow clock can revive those.
    pub outage_holders: BTreeSet<PublicKey>,
    /// The weight of all callers without a credential, together, if it is not 1.
    pub anonymous_weight: Option<NonZeroU8>,
}

/// Why a token is not accepted. A client is told.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("the token is not signed by its key for this network")]
    Forged,
    #[error("the credential is not signed by its issuer for this network")]
    ForgedCredential,
    #[error("the token is not signed by the credential's holder")]
    NotHolder,
    #[error("the token is for an origin that this node's `access.origins` does not list")]
    Origin,
    #[error("the token has expired by this node's clock, or by its last block")]
    Expired,
    #[error("the token lasts over an hour by this node's clock")]
    TooLong,
    #[error("the credential's issuer is not in this node's `access.issuers`")]
    Issuer,
    #[error("the credential has expired")]
    CredentialExpired,
    #[error("the credential is revoked")]
    Revoked,
}

/// A token whose signatures hold. They never cease to, so this can be kept, and judged at each use.
#[derive(Debug)]
pub struct Bearer {
    claim: Claim,
    credential_id: Option<Hash>,
}

impl Bearer {
    pub fn verify(spec: &ChainSpec, token: Token) -> Result<Self, Denial> {
        if !token.is_signed(spec) {
            return Err(Denial::Forged);
        }
        let claim = token.claim;
        if let Some(credential) = &claim.credential {
            if credential.grant.holder != claim.key {
                return Err(Denial::NotHolder);
            }
            if !credential.is_signed(spec) {
                return Err(Denial::ForgedCredential);
            }
        }
        let credential_id = claim.credential.as_ref().map(|credential| credential.id());
        Ok(Self { claim, credential_id })
    }

    pub fn has_scope(&self, scope: Scope) -> bool {
        self.claim.credential.as_ref().is_some_and(|credential| credential.has_scope(scope))
    }

    /// Whether its credential names the account.
    pub fn covers(&self, account: AccountId) -> bool {
        self.claim.credential.as_ref().is_some_and(|credential| credential.covers(account))
    }

    pub fn ensure_unexpired(&self, now: Timestamp) -> Result<(), Denial> {
        if self.claim.expires_at < now {
            return Err(Denial::Expired);
        }
        match &self.claim.credential {
            Some(credential) if credential.grant.expires_at < now => Err(Denial::CredentialExpired),
            _ => Ok(()),
        }
    }

    /// It owns every account that has this key.
    pub fn key(&self) -> PublicKey {
        self.claim.key
    }
}

impl Policy {
    /// Whom an admitted bearer's work is charged to, if it has a credential. An issuer's credentials with
    /// one name and weight are one source, so a renewal gains no second share.
    pub fn source(&self, bearer: &Bearer) -> Option<Source> {
        let credential = bearer.claim.credential.as_ref()?;
        let name = Hash::of(&[&credential.issuer.0, credential.grant.name.as_bytes()]);
        let anonymous_weight = self.anonymous_weight.map_or(1, NonZeroU8::get);
        Some(Source::named(name, credential.weight(), anonymous_weight))
    }

    pub fn serves_in_outages(&self, bearer: &Bearer) -> bool {
        bearer.claim.credential.is_some() && self.outage_holders.contains(&bearer.key())
    }

    pub fn admit(&self, bearer: &Bearer, now: Timestamp) -> Result<(), Denial> {
        let Claim { key, origin, expires_at, credential } = &bearer.claim;
        if !self.origins.contains(origin) {
            return Err(Denial::Origin);
        }
        bearer.ensure_unexpired(now)?;
        if expires_at.since(now) > TOKEN_LIFETIME_MAX + TOKEN_CLOCK_TOLERANCE {
            return Err(Denial::TooLong);
        }
        let (Some(credential), Some(id)) = (credential, bearer.credential_id) else {
            return Ok(());
        };
        if !self.issuers.contains(&credential.issuer) {
            return Err(Denial::Issuer);
        }
        if [id.0, key.0, credential.issuer.0].iter().any(|named| self.revoked.contains(named)) {
            return Err(Denial::Revoked);
        }
        Ok(())
    }
}
