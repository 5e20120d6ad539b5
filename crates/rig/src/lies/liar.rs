//! What all of one validator's lies share: its keys, its allies, and a count of what it has told.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::SystemTime,
};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};
use rayon::prelude::*;
use tollway_core::{Roster, lanes::LaneLimits, term::Term};
use tollway_host::{Host, Watch};
use tollway_node::Leaders;
use tollway_p2p::{Link, Outbox, PeerId};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Epoch, Payee, SecretKey, Signature, SignedTransfer, Timestamp,
    Transfer, TransferId, ValidatorIndex, VoteScheme, test_seed::TestSeed,
};

use super::{Lie, Plot, career::Career, lane::OwnLane, leader::Leader, memory::Memory};
use crate::limits::LIAR_BALANCE_MIN;

pub struct Liar {
    pub(super) host: Host,
    pub(super) spec: Arc<ChainSpec>,
    pub(super) limits: LaneLimits,
    pub(super) me: PeerId,
    /// Validators and followers.
    pub(super) nodes: usize,
    pub(super) flood_rate: u32,
    pub(super) lies: Lies,
    /// Without this validator.
    pub(super) allies: Vec<PeerId>,
    pub(super) honest: Vec<PeerId>,
    leaders: Leaders,
    pub(super) roster: Roster,
    pub(super) career: Weak<Career>,
    pub(super) identity: SecretKey,
    pub(super) signer: VoteScheme,
    /// The way to the peers that passes no lie.
    pub(super) wire: Arc<dyn Outbox>,
    pub(super) false_states: super::write_sets::FalseStates,
    pub(super) memory: Mutex<Memory>,
    pub(super) lane: Mutex<OwnLane>,
    pub(super) leader: Arc<Leader>,
    /// The view that the node is in, and when it entered that term.
    pub(super) view: AtomicU64,
    pub(super) term_entered_at: Mutex<SystemTime>,
    /// The latest view whose block the liars keep from being finalized.
    pub(super) postponed_view: AtomicU64,
    /// Whether it has seen an honest batch. Joint lies wait for that, so that the network can start.
    pub(super) has_seen_load: Watch<bool>,
    /// What it pays from when a lie needs transfers that are really valid.
    account: AccountId,
    pub(super) seed: TestSeed,
    told: Family<[(&'static str, String); 1], Counter>,
}

/// What a liar tells: nothing until its [`Start`], and then all that is planned.
pub(super) struct Lies {
    pub planned: Vec<Lie>,
    pub start: Start,
    pub have_begun: Watch<bool>,
}

#[derive(Clone, Copy)]
pub(super) struct Start {
    pub at: Timestamp,
    pub needs_load: bool,
}

impl Lies {
    fn new(plot: &Plot, rank: usize, now: Timestamp) -> Self {
        let at = Timestamp((plot.lie_from.unwrap_or(0.0) * 1000.0) as u64);
        Self {
            planned: plot.lies.iter().flat_map(|lie| lie.expand(rank)).collect(),
            start: Start { at, needs_load: plot.lie_under_load },
            have_begun: Watch::new(at <= now && !plot.lie_under_load),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Lie> {
        if self.have_begun.get() { self.planned.iter() } else { [].iter() }
    }

    pub fn contains(&self, lie: &Lie) -> bool {
        self.iter().any(|told| told == lie)
    }
}

impl Liar {
    /// The leader of `view`, and then those of the terms that follow.
    pub(super) fn leaders_from(&self, view: u64) -> impl Iterator<Item = PeerId> {
        self.leaders.from(view).map(|leader| self.roster.peer_of(leader))
    }

    pub(super) fn epoch(&self) -> &Epoch {
        self.spec.sitting()
    }

    /// Its place in the committee that it lies to.
    pub(super) fn place(&self) -> ValidatorIndex {
        self.roster.index_of(self.me).expect("only a validator can lie")
    }

    pub(super) fn new(
        career: &Arc<Career>,
        link: &Link,
        spec: Arc<ChainSpec>,
        signer: VoteScheme,
    ) -> Self {
        let Career { plot, secret, genesis_balances, .. } = &**career;
        let host = career.host.scoped();
        let me = link.directory.peer_with_identity(&secret.identity.public());
        let (me, roster) =
            (me.expect("a node is in its own directory"), link.directory.roster(spec.sitting()));
        let others = roster.validators().filter(|&peer| peer != me);
        let (allies, honest): (Vec<_>, _) = others.partition(|peer| plot.allies.contains(&peer.0));
        let rank = plot.allies.iter().position(|&ally| ally == me.0).unwrap_or(me.index());
        let balances = genesis_balances.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let accounts = accounts(&balances.collect::<Vec<_>>(), allies.len() + 1);
        Self {
            career: Arc::downgrade(career),
            has_seen_load: Watch::default(),
            account: accounts[rank % accounts.len()],
            host: host.clone(),
            limits: LaneLimits::new(spec.sitting().rules(), spec.sitting().validators().len()),
            me,
            nodes: link.directory.keys().len(),
            flood_rate: plot.flood_rate,
            lies: Lies::new(plot, rank, host.now()),
            allies,
            honest,
            leaders: Leaders::new(&spec),
            roster,
            identity: secret.identity.clone(),
            signer,
            wire: link.outbox.clone(),
            false_states: Mutex::default(),
            memory: Mutex::default(),
            lane: Mutex::default(),
            leader: Arc::default(),
            view: AtomicU64::new(0),
            term_entered_at: Mutex::new(host.clock()),
            postponed_view: AtomicU64::new(0),
            seed: career.seed,
            told: career.told.clone(),
            spec,
        }
    }

    /// Served as `tollway_lies_total`.
    pub(super) fn count(&self, lie: Lie) {
        self.told.get_or_create(&[("lie", lie.to_string())]).inc();
    }

    /// Whether this liar tells `lie`. If so, that counts as telling it.
    pub(super) fn tells(&self, lie: Lie) -> bool {
        self.lies.contains(&lie).then(|| self.count(lie)).is_some()
    }

    /// How many validators lie, this one included.
    pub(super) fn liars(&self) -> usize {
        self.allies.len() + 1
    }

    /// This one's index among them.
    pub(super) fn rank(&self) -> usize {
        self.allies.iter().filter(|&&ally| ally < self.me).count()
    }

    /// The fewest honest validators that make a quorum with the liars.
    pub(super) fn honest_in_a_quorum(&self) -> usize {
        self.epoch().quorum().saturating_sub(self.liars())
    }

    /// So many honest validators in a row, from the one with this index among them.
    pub(super) fn some_honest(&self, first: usize, count: usize) -> Vec<PeerId> {
        self.honest.iter().cycle().skip(first).take(count.min(self.honest.len())).copied().collect()
    }

    /// Whether this liar or an ally leads in `term`.
    pub(super) fn has_term(&self, term: Term) -> bool {
        !self.honest.contains(&self.roster.peer_of(self.leaders.of_term(term)))
    }

    /// The term that the node is in.
    pub(super) fn term(&self) -> Term {
        Term::of(self.view.load(Relaxed))
    }

    /// The leader if it is honest, or else the next one that is.
    pub(super) fn honest_leader(&self) -> PeerId {
        let mut leaders = self.leaders_from(self.view.load(Relaxed));
        leaders.find(|leader| self.honest.contains(leader)).expect("every validator leads")
    }

    /// Whether its lies have its lane, so that the node inside forwards its clients' transfers.
    pub(super) fn writes_lane(&self) -> bool {
        self.lies.iter().any(|lie| lie.needs_lane())
    }

    /// Runs a joint lie's task, once there is load.
    pub(super) fn spawn_under_load(&self, task: impl Future<Output = ()> + Send + 'static) {
        let (have_begun, has_seen_load) =
            (self.lies.have_begun.clone(), self.has_seen_load.clone());
        self.host.spawn("joint_lie", async move {
            have_begun.until(|&have_begun| have_begun).await;
            has_seen_load.until(|&seen| seen).await;
            task.await;
        });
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
        let accounts = self.spec.genesis().state.accounts;
        let from = self.roll(accounts as usize) as u32;
        let rules = self.epoch().rules();
        Transfer {
            from: AccountId(from),
            to: Payee::Account(AccountId((from + 1) % accounts)),
            amount: Amount(1),
            fee_limit: rules.fee,
            id: TransferId(self.noise()),
            expires_at: self.host.now().plus(rules.lifetime_max() / 2),
        }
    }

    /// A small payment from its own account, which would be ordered if it were signed.
    pub(super) fn own_payment(&self) -> Transfer {
        let to = AccountId((self.account.0 + 1) % self.spec.genesis().state.accounts);
        Transfer { from: self.account, to: Payee::Account(to), ..self.payment() }
    }

    /// The longest kind of transfer, and the slowest to judge: its key must be decompressed.
    pub(super) fn own_opening(&self) -> Transfer {
        Transfer {
            to: Payee::New(SecretKey::from_seed(self.noise()).public()),
            amount: Amount(0),
            fee_limit: self.epoch().rules().opening_fee,
            ..self.own_payment()
        }
    }

    /// Signs transfers from its own account.
    pub(super) fn sign_own(
        &self,
        transfers: impl Iterator<Item = Transfer>,
    ) -> Vec<SignedTransfer> {
        let key = self.seed.account_key(self.account);
        Vec::from_iter(transfers)
            .into_par_iter()
            .map(|transfer| transfer.sign(&self.spec, &key))
            .collect()
    }

    /// A signed payment of all the money that there is, and a fee.
    pub(super) fn unpayable(&self) -> SignedTransfer {
        self.sign(Transfer { amount: self.spec.genesis().supply, ..self.payment() })
    }

    /// A payment under a well-formed signature of something else.
    pub(super) fn forgery(&self, signature: Signature) -> SignedTransfer {
        SignedTransfer { transfer: self.payment(), signature }
    }

    pub(super) fn sign(&self, transfer: Transfer) -> SignedTransfer {
        transfer.sign(&self.spec, &self.seed.account_key(transfer.from))
    }
}

/// The accounts that so many liars pay from: the last that are well funded, or else the richest.
pub fn accounts(opening_balances: &[u64], liars: usize) -> Vec<AccountId> {
    let enough = opening_balances.iter().copied().max().unwrap_or(0).min(LIAR_BALANCE_MIN);
    let funded = opening_balances.iter().enumerate().filter(|&(_, &balance)| balance >= enough);
    funded.rev().take(liars).map(|(number, _)| AccountId(number as u32)).collect()
}

/// The senders that liars censor: the first few, who are the hot ones in every workload here, and
/// one rider in sixteen.
pub fn is_victim(signed: &SignedTransfer) -> bool {
    let AccountId(from) = signed.transfer.from;
    from < 4 || from % 16 == 0
}
