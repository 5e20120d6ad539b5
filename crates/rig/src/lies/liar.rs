//! What all of one validator's lies share: its keys, its allies, and a count of what it has told.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};
use tollway_node::{
    Host, Leaders, Setup,
    peers::{Link, Outbox, PeerId},
};
use tollway_protocol::{
    AccountId, Amount, Network, Payee, SecretKey, Signature, SignedTransfer, Transfer, TransferId,
    VoteScheme, test_seed::TestSeed,
};

use super::{Lie, Plot, memory::Memory};

pub struct Liar {
    pub(super) host: Host,
    pub(super) network: Arc<Network>,
    pub(super) me: PeerId,
    pub(super) lies: Vec<Lie>,
    /// Without this validator.
    pub(super) allies: Vec<PeerId>,
    pub(super) honest: Vec<PeerId>,
    pub(super) leaders: Leaders,
    pub(super) identity: SecretKey,
    pub(super) signer: VoteScheme,
    /// The way to the peers that passes no lie.
    pub(super) wire: Arc<dyn Outbox>,
    pub(super) memory: Mutex<Memory>,
    /// The latest view in which the node has voted.
    pub(super) view: AtomicU64,
    seed: TestSeed,
    told: Family<[(&'static str, String); 1], Counter>,
}

impl Liar {
    pub(super) fn new(
        plot: &Plot,
        link: &Link,
        host: &Host,
        setup: &Setup,
        seed: TestSeed,
    ) -> Self {
        let network = setup.network.clone();
        let me = link.directory.peer_with_identity(&setup.secret.identity.public());
        let me = me.expect("a node is in its own directory");
        let others = (0..network.validators().len() as u16).map(PeerId).filter(|&peer| peer != me);
        let (allies, honest) = others.partition(|peer| plot.allies.contains(&peer.0));
        let rank = plot.allies.iter().position(|&ally| ally == me.0).unwrap_or(me.index());
        let settle = |&lie| if lie == Lie::Mixed { Lie::mixed(rank) } else { lie };
        Self {
            host: host.clone(),
            me,
            lies: plot.lies.iter().map(settle).collect(),
            allies,
            honest,
            leaders: Leaders::new(&network),
            identity: setup.secret.identity.clone(),
            signer: network.vote_signer(&setup.secret).expect("only a validator can lie"),
            wire: link.outbox.clone(),
            memory: Mutex::default(),
            view: AtomicU64::new(0),
            seed,
            told: host.metric("lies", "Lies told, by name", Family::default()),
            network,
        }
    }

    /// Served as `tollway_lies_total`.
    pub(super) fn count(&self, lie: Lie) {
        self.told.get_or_create(&[("lie", lie.to_string())]).inc();
    }

    pub(super) fn times_told(&self, lie: Lie) -> u64 {
        self.told.get_or_create(&[("lie", lie.to_string())]).get()
    }

    /// Whether this liar tells `lie`. If so, that counts as telling it.
    pub(super) fn tells(&self, lie: Lie) -> bool {
        self.lies.contains(&lie).then(|| self.count(lie)).is_some()
    }

    pub(super) fn view(&self) -> u64 {
        self.view.load(Relaxed)
    }

    pub(super) fn roll(&self, sides: usize) -> usize {
        self.host.random() as usize % sides
    }

    pub(super) fn noise<const LENGTH: usize>(&self) -> [u8; LENGTH] {
        let words = std::iter::repeat_with(|| self.host.random().to_le_bytes());
        let mut bytes = words.flatten();
        std::array::from_fn(|_| bytes.next().expect("it never ends"))
    }

    /// A small payment between two of the first accounts, which would be good if it were signed.
    pub(super) fn payment(&self) -> Transfer {
        let accounts = self.network.genesis().state.accounts;
        let from = self.roll(accounts as usize) as u32;
        let rules = self.network.rules();
        Transfer {
            from: AccountId(from),
            to: Payee::Account(AccountId((from + 1) % accounts)),
            amount: Amount(1),
            fee_limit: rules.fee,
            id: TransferId(self.noise()),
            expires_at: self.host.now().plus(rules.lifetime_max() / 2),
        }
    }

    /// A signed payment of all the money that there is, and a fee.
    pub(super) fn unpayable(&self) -> SignedTransfer {
        self.sign(Transfer { amount: self.network.genesis().supply, ..self.payment() })
    }

    /// A payment under a well-formed signature of something else.
    pub(super) fn forgery(&self, signature: Signature) -> SignedTransfer {
        SignedTransfer { transfer: self.payment(), signature }
    }

    pub(super) fn sign(&self, transfer: Transfer) -> SignedTransfer {
        transfer.sign(&self.network, &self.seed.account_key(transfer.from))
    }
}

/// The senders that liars censor: the first few, who are the hot ones in every workload here, and
/// one rider in sixteen.
pub fn is_victim(signed: &SignedTransfer) -> bool {
    let AccountId(from) = signed.transfer.from;
    from < 4 || from % 16 == 0
}
