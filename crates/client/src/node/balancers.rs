//! An address that may have several nodes behind it.

use tollway_protocol::Code;

use super::Node;
use crate::limits::{BALANCERS_MAX, SAME_ANSWERS_MAX};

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
