//! An address that may have several nodes behind it.

use std::time::Duration;

use tollway_protocol::Code;

use super::Node;
use crate::{
    Error,
    limits::{BALANCERS_MAX, SAME_ANSWERS_MAX},
    timing::Timing,
};

impl Node {
    /// A balancer that keeps the client's port cannot be seen, so a lone address is taken for one too.
    fn may_be_balancer(&self) -> bool {
        self.listed == Some(1) || self.route.is_proxied()
    }

    /// A balancer of connections keeps a client at a node that has lost touch with the chain, until it connects anew.
    pub(crate) fn note_refusal(&self, code: Code) {
        if matches!(code, Code::NotReady | Code::Unconfirmed) && self.may_be_balancer() {
            self.route.reconnect();
        }
    }

    /// The way to ask this address again, after so many answers in a row that a node lacks or withholds something.
    /// `None` once every node behind it has very likely been asked.
    pub fn after_denials(&self, denials: usize) -> Option<Self> {
        if denials >= self.denials_max() {
            return None;
        }
        // A balancer of connections needs a new one, and a balancer of requests is quicker without.
        let is_due = denials > 0 && denials.is_multiple_of(2);
        Some(if is_due { self.over_new_connection() } else { self.clone() })
    }

    /// Asks this address until it answers, or every node behind it has denied. It waits for one that is behind
    /// or out of reach.
    pub async fn insist<T, Reading: Future<Output = Result<T, Error>>>(
        &self,
        timeout: Duration,
        read: impl Fn(Self) -> Reading,
    ) -> Result<T, Error> {
        let (mut failure, timing) =
            (Error::TimedOut, Timing::new(self.spec().newest_epoch().rules()));
        let ask = async {
            loop {
                match self.go_round(&read).await {
                    Err(error) if !error.is_lie() && !is_denial(&error) => failure = error,
                    answer => return answer,
                }
                tokio::time::sleep(timing.interval / 2).await;
            }
        };
        tokio::time::timeout(timeout, ask).await.unwrap_or(Err(failure))
    }

    async fn go_round<T, Reading: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn(Self) -> Reading,
    ) -> Result<T, Error> {
        let (mut answer, mut denials) = (read(self.clone()).await, 1);
        while answer.as_ref().is_err_and(is_denial)
            && let Some(node) = self.after_denials(denials)
        {
            match read(node).await {
                // A validator's `not_found` says less than a follower's reason.
                Err(error) if error.keeps_no_statements() => {}
                other => answer = other,
            }
            denials += 1;
        }
        answer
    }

    /// A balancer may deal at random. It then misses one of two or more nodes about once in a million reads.
    fn denials_max(&self) -> usize {
        if !self.may_be_balancer() || self.listed.is_none_or(|listed| listed > BALANCERS_MAX) {
            return 1;
        }
        let nodes = match self.route.nodes_heard() {
            0 if self.route.is_proxied() => self.spec().begun_epoch().validators().len(),
            heard => heard.max(1),
        };
        SAME_ANSWERS_MAX * (3 * nodes - 2)
    }
}

fn is_denial(error: &Error) -> bool {
    error.code().is_some_and(|code| {
        code.denies_access() || [Code::NotFound, Code::Pruned, Code::UnknownAccount].contains(&code)
    })
}
