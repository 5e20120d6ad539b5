//! Who may read what. Every handler that tells of an account or a transfer asks a [`Reader`] first.

use std::sync::Arc;

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, header::AUTHORIZATION, request::Parts},
};
use quick_cache::sync::Cache;
use tollway_core::{
    Source,
    access::{Bearer, Policy, Privacy},
};
use tollway_host::Watch;
use tollway_node::Node;
use tollway_protocol::{
    AccountId, Code, Hash, SignedTransfer,
    access::{SHOWN_TRANSFER_HEADER, Scope, Token},
    decode,
};

use super::{Api, problem::malformed};
use crate::{ChainTime, Gateway, Rejection, limits::VERIFIED_TOKENS_MAX};

const NO_TOKEN: &str = "this network is private: send a token that is signed by the account's key, \
    or by the holder of a credential";

const NO_TIME: &str = "this node has seen no new block since it began, so it cannot tell whether a token has \
    expired. In an outage it serves only the credentials of `access.outage_holders`";

/// Checks a token's signatures once, and the operator's policy at every use.
pub(super) struct Tokens {
    policy: Watch<Arc<Policy>>,
    pub time: ChainTime,
    /// By the hash of the token's text.
    verified: Cache<Hash, Arc<Bearer>>,
}

impl Tokens {
    pub fn new(policy: Watch<Arc<Policy>>, time: ChainTime) -> Self {
        Self { policy, time, verified: Cache::new(VERIFIED_TOKENS_MAX) }
    }

    pub fn is_own_origin(&self, origin: &str) -> bool {
        self.policy.get().origins.contains(origin)
    }

    /// The name that a request's work is charged to. Paying needs no token, so a request with a bad one
    /// is anonymous.
    pub fn source(&self, node: &Node, headers: &HeaderMap) -> Option<Source> {
        bearer_text(headers)?;
        self.policy.get().source(&*self.admit(node, headers).ok()?)
    }

    fn admit(&self, node: &Node, headers: &HeaderMap) -> Result<Arc<Bearer>, Rejection> {
        let text = bearer_text(headers).ok_or_else(|| unauthorized(NO_TOKEN))?;
        let hash = Hash::of(&[text]);
        let bearer = match self.verified.get(&hash) {
            Some(bearer) => bearer,
            None => {
                let token = Token::from_text(text);
                let token = token.map_err(|_| unauthorized("the token cannot be read"))?;
                let bearer = Arc::new(Bearer::verify(&node.spec, token).map_err(unauthorized)?);
                self.verified.insert(hash, bearer.clone());
                bearer
            }
        };
        self.policy.get().admit(&bearer, self.time.latest(node)).map_err(unauthorized)?;
        Ok(bearer)
    }
}

fn bearer_text(headers: &HeaderMap) -> Option<&[u8]> {
    let (scheme, text) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| text.trim().as_bytes())
}

fn unauthorized(why: impl ToString) -> Rejection {
    Rejection::because(Code::Unauthorized, why)
}

/// Whoever sent a request. As an argument of a handler, it refuses one that has no good token.
pub(super) enum Reader {
    /// The node is public.
    Anyone,
    Bearer(Arc<Bearer>, ChainTime),
}

impl FromRequestParts<Api> for Reader {
    type Rejection = Rejection;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, Rejection> {
        match api.gateway.privacy {
            Privacy::Public => Ok(Self::Anyone),
            Privacy::Private => {
                let (node, Tokens { time, policy, .. }) = (&*api.gateway.node, &*api.tokens);
                let bearer = api.tokens.admit(node, &parts.headers)?;
                let is_excused =
                    node.proven_time().is_some() && policy.get().serves_in_outages(&bearer);
                if !is_excused && !time.is_known(node).await {
                    let rejection = Rejection::because(Code::NotReady, NO_TIME);
                    return Err(api.gateway.rejections.retry(rejection));
                }
                // The time may have been learned only now.
                bearer.ensure_unexpired(time.latest(node)).map_err(unauthorized)?;
                Ok(Self::Bearer(bearer, time.clone()))
            }
        }
    }
}

impl Reader {
    pub fn require(&self, scope: Scope) -> Result<(), Rejection> {
        match self {
            Self::Bearer(bearer, _) if !bearer.has_scope(scope) => {
                let detail = format!("this needs a credential with the scope `{scope}`");
                Err(Rejection::because(Code::Forbidden, detail))
            }
            _ => Ok(()),
        }
    }

    /// Gives the result of `read`, even a refusal, only to someone who may know of all these accounts.
    ///
    /// A node may catch up while it reads, past a block that replaced the key or is later than the token's
    /// expiry. So both are judged afterwards too.
    pub async fn read_accounts<T>(
        &self,
        gateway: &Gateway,
        accounts: &[AccountId],
        read: impl Future<Output = Result<T, Rejection>>,
    ) -> Result<T, Rejection> {
        let require_all = || async {
            for &account in accounts {
                self.require_account(gateway, account).await?;
            }
            Ok::<_, Rejection>(())
        };
        require_all().await?;
        let answer = read.await;
        if let Self::Bearer(bearer, time) = self {
            bearer.ensure_unexpired(time.latest(&gateway.node)).map_err(unauthorized)?;
        }
        require_all().await?;
        answer
    }

    /// An account that the node does not know is `unknown_account`. Every header shows how many exist.
    pub async fn may_read(&self, gateway: &Gateway, account: AccountId) -> Result<bool, Rejection> {
        let Self::Bearer(bearer, _) = self else { return Ok(true) };
        Ok(bearer.covers(account) || gateway.is_open_to(account, bearer).await?)
    }

    async fn require_account(
        &self,
        gateway: &Gateway,
        account: AccountId,
    ) -> Result<(), Rejection> {
        if self.may_read(gateway, account).await? {
            return Ok(());
        }
        let detail = format!(
            "the token is not signed by the key of account {account} or of its controller, and \
             has no credential that names it"
        );
        Err(Rejection::because(Code::Forbidden, detail))
    }
}

/// The signed transfer that a request shows in place of a token. Its signature is not checked here.
pub(super) fn shown_transfer(headers: &HeaderMap) -> Result<Option<SignedTransfer>, Rejection> {
    let Some(text) = headers.get(SHOWN_TRANSFER_HEADER) else { return Ok(None) };
    let signed = hex::decode(text.as_bytes()).ok().and_then(|bytes| decode(&bytes).ok());
    let unreadable = || malformed(format!("`{SHOWN_TRANSFER_HEADER}` holds no signed transfer"));
    signed.ok_or_else(unreadable).map(Some)
}
