//! A submission's way in: from the request to the mempool, and its verdict back as the first event.
//!
//! A client is told that rows are accepted only once a quorum has shown that the node is within k blocks
//! of every certificate (P4). If the quorum's promises already show that, the rows go on meanwhile, and
//! their own certificates may [confirm](Confirmation) it before the quorum's answers do.

use std::{
    future::pending,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use futures::{FutureExt, StreamExt, channel::mpsc};
use prometheus_client::metrics::{counter::Counter, family::Family};
use rand::{SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};
use tollway_core::{
    Limit,
    access::Privacy,
    mempool::{Lag, Submission, Verdict, limits::SIGNATURE_BATCH_MAX},
    sync::Confirmation,
};
use tollway_host::watch::or_never;
use tollway_ledger::State;
use tollway_node::{Node, Tip};
use tollway_protocol::{
    Code, Height, SignedTransfer,
    stream::{Event, Refusal, Row},
};

use super::{
    accounts::damaged,
    events::Events,
    lookup::Lookup,
    mempool::{MempoolHandle, Submitter},
    quota::{Holder, Quota},
    rejection::{Rejection, Rejections},
    tips,
};
use crate::limits::{REFUSED_ACCOUNTS_PROVED, WATCHED_TRANSFERS_MAX};

pub struct Intake {
    node: Arc<Node>,
    mempool: MempoolHandle,
    lookup: Arc<Lookup>,
    rejections: Rejections,
    watched: Quota,
    /// In the order of [`Code::ALL`].
    refused: Vec<Counter>,
}

impl Intake {
    pub fn new(
        node: Arc<Node>,
        mempool: MempoolHandle,
        lookup: Arc<Lookup>,
        rejections: Rejections,
    ) -> Self {
        let refused = Family::<[(&str, &str); 1], Counter>::default();
        let refused = node.host.metric("gateway_refused", "Transfers refused, by reason", refused);
        let by_code = |code: &Code| refused.get_or_create(&[("code", code.name())]).clone();
        let refused = Code::ALL.iter().map(by_code).collect();
        let watched = Quota::new(Limit::WatchedTransfers, WATCHED_TRANSFERS_MAX);
        Self { node, mempool, lookup, rejections, watched, refused }
    }

    pub async fn submit(
        &self,
        holder: &Holder,
        privacy: Privacy,
        transfers: &[SignedTransfer],
        wait: Duration,
    ) -> Result<Events, Rejection> {
        let (node, arrived_at) = (&*self.node, self.node.host.clock());
        let reject = |code| self.reject(code, Limit::ExecutionLag, transfers);
        let offer = self.offer(holder, privacy, transfers, wait, arrived_at);
        check_lasting_lag(node).map_err(reject)?;
        let Some(first_tip) = fresh_by_promise(node) else {
            check_freshness(node, node.certified_bound().await).await.map_err(reject)?;
            return offer.await.map(|(events, refused)| self.announce(events, refused));
        };
        let highest = first_tip.executed.height().plus(node.spec.k());
        let confirmation =
            Confirmation::new(transfers.len(), self.mempool.is_lane_open().then_some(highest));
        let round = node.unhurried_bound().shared();
        let (mut events, refused) = select! {
            never = round.clone().then(|_| pending()) => never,
            offered = offer => offered?,
        };
        // With no certificate on its way, the round is all that the client waits for.
        let hurried_round = (events.new_transfers == 0).then(|| node.certified_bound());
        let bound = select! {
            () = events.until_confirmed(confirmation) => return Ok(self.announce(events, refused)),
            bound = round => bound,
            bound = or_never(hurried_round) => bound,
        };
        // Catching up during the round is too late, since the rows were judged before it.
        let judged = check_bound(node, &first_tip, bound).map_err(|_| Code::NotReady);
        match check_freshness(node, bound).await.and(judged) {
            Ok(()) => Ok(self.announce(events, refused)),
            Err(code) if events.new_transfers == 0 => Err(reject(code)),
            Err(_) => Err(reject(Code::Unconfirmed)),
        }
    }

    /// Hands the rows to the mempool, which sends on those that it accepts. Also returns the others.
    async fn offer(
        &self,
        holder: &Holder,
        privacy: Privacy,
        transfers: &[SignedTransfer],
        wait: Duration,
        arrived_at: SystemTime,
    ) -> Result<(Events, Vec<(Row, Code)>), Rejection> {
        let parts = transfers.chunks(SIGNATURE_BATCH_MAX);
        let (verdicts, mut decided) = mpsc::unbounded();
        let (notices, inbox) = mpsc::unbounded();
        let submitter = Arc::new(Submitter { arrived_at, verdicts, notices });
        for (first_row, part) in (0..).step_by(SIGNATURE_BATCH_MAX).zip(parts.clone()) {
            let mut submission = Submission::new(holder.caller, submitter.clone(), first_row, part);
            submission.privacy = privacy;
            self.mempool.submit(submission).await;
        }
        // While this holds the submitter the channel stays open. So if the node is stopping the
        // request never ends, which is better than a wrong verdict.
        let (mut refused, mut repeated, mut limit) = (Vec::new(), Vec::new(), None);
        let mut queue_wait = Duration::ZERO;
        for _ in 0..parts.len() {
            let mut verdict = decided.next().await.expect("the submitter is held");
            self.confirm(&mut verdict, transfers);
            refused.append(&mut verdict.refused);
            repeated.append(&mut verdict.repeated);
            limit = limit.or(verdict.limit);
            queue_wait = queue_wait.max(verdict.queue_wait);
        }
        self.node.stages.observe("intake", self.node.host.since(arrived_at));

        let mut events = Events::new(self.lookup.clone(), inbox, wait);
        events.queue_wait = Some(queue_wait);
        events.new_transfers = transfers.len() - refused.len() - repeated.len();
        if !repeated.is_empty() {
            match self.watched.take(holder, repeated.len()) {
                Ok(permit) => events.watch(repeated, permit),
                Err(reached) => {
                    refused.extend(repeated.into_iter().map(|(row, _)| (row, Code::Overloaded)));
                    limit = limit.or(Some(reached));
                }
            }
        }
        for code in [Code::Overloaded, Code::NotReady] {
            if refused.len() == transfers.len() && refused.iter().all(|it| it.1 == code) {
                return Err(self.reject(code, limit.unwrap_or(Limit::QueueShare), transfers));
            }
        }
        limit.inspect(|&limit| self.rejections.count(limit));
        Ok((events, refused))
    }

    /// Reports any damage that a refusal may rest on, and withdraws such refusals. Only a few accounts are
    /// proved, or junk would be dear to refuse. They are drawn afresh each time, so no order of rows hides one.
    fn confirm(&self, verdict: &mut Verdict, transfers: &[SignedTransfer]) {
        verdict.damage.inspect(|&damage| self.node.report_damaged_key(damage));
        let mut accounts = Vec::new();
        for &(row, _) in verdict.refused.iter().filter(|it| rests_on_an_account(it.1)) {
            let transfer = &transfers[row as usize].transfer;
            accounts.push(transfer.signer());
            accounts.extend(transfer.subject());
        }
        accounts.sort_unstable();
        accounts.dedup();
        if accounts.len() > REFUSED_ACCOUNTS_PROVED {
            let mut rng = ChaCha8Rng::seed_from_u64(self.node.host.random());
            accounts = accounts.sample(&mut rng, REFUSED_ACCOUNTS_PROVED).copied().collect();
        }
        let damage_to = |account| {
            let check =
                |base: &State| base.prove(account).and_then(|_| base.profile(account)).err();
            verdict.bases.iter().find_map(check)
        };
        if let Some(damage) = accounts.into_iter().find_map(damage_to) {
            let code = damaged(&self.node, damage);
            let doubted = verdict.refused.iter_mut().filter(|it| rests_on_an_account(it.1));
            doubted.for_each(|refusal| refusal.1 = code);
        }
    }

    /// For transfers that a bound of the server kept from coming this far.
    pub fn count_overloaded(&self, transfers: usize) {
        self.refused[Code::Overloaded as usize].inc_by(transfers as u64);
    }

    /// Refuses a whole request. `limit` is the reason if the code is [`Code::Overloaded`].
    fn reject(&self, code: Code, limit: Limit, transfers: &[SignedTransfer]) -> Rejection {
        self.refused[code as usize].inc_by(transfers.len() as u64);
        match code {
            Code::Overloaded => self.rejections.overloaded(limit),
            _ => self.rejections.retry(code),
        }
    }

    fn announce(&self, mut events: Events, mut refused: Vec<(Row, Code)>) -> Events {
        refused.sort_unstable();
        for same in refused.chunk_by(|left, right| left.1 == right.1) {
            self.refused[same[0].1 as usize].inc_by(same.len() as u64);
        }
        let hint_ms = if refused.is_empty() { 0 } else { self.rejections.hint_ms() };
        let refusal = |(row, code): (Row, Code)| Refusal {
            row,
            code,
            retry_after_ms: if code.is_retryable() { hint_ms } else { 0 },
        };
        events.announce(Event::Refused(refused.into_iter().map(refusal).collect()));
        events
    }
}

/// Whether the admission rule gives this refusal by a balance or a profile, which it reads unchecked.
fn rests_on_an_account(code: Code) -> bool {
    matches!(
        code,
        Code::InsufficientReserve
            | Code::WrongKey
            | Code::Frozen
            | Code::NotController
            | Code::TooManyHolds
            | Code::UnknownHold
            | Code::OverHold
            | Code::TapUsed
            | Code::TapTooEarly
            | Code::NoMandate
            | Code::OverCap
            | Code::TooManyMandates
    )
}

fn fresh_by_promise(node: &Node) -> Option<Arc<Tip>> {
    node.tip.get().filter(|tip| check_bound(node, tip, node.promised_bound()).is_ok())
}

fn check_bound(node: &Node, tip: &Tip, bound: Option<Height>) -> Result<(), Code> {
    let (ordered, executed) = (tip.whole.height, tip.executed.height());
    Lag { quorum: bound, stored: ordered, ordered, executed }.check(node.spec.k())
}

/// Fails if some client may have held a certificate that is over k blocks ahead of this node. `bound` is
/// from a round of questions that began after the request did.
async fn check_freshness(node: &Node, bound: Option<Height>) -> Result<(), Code> {
    let (bound, k) = (bound.ok_or(Code::NotReady)?, node.spec.k());
    let lag_at = |tip: &Tip| check_bound(node, tip, Some(bound));
    // The bound counts votes, so it can be of a block that is about to commit here.
    let caught_up = node.tip.until(|tip| tip.as_deref().is_some_and(|tip| lag_at(tip).is_ok()));
    node.host.timeout(node.epoch().rules().block_interval(), caught_up).await;
    lag_at(&*tips::current(node)?)?;

    // A refusal would cost the client about a block, and the wait is for one sync of the disk.
    let lag = lag_of(node)?;
    if !lag.is_momentary(k) {
        return lag.check(k);
    }
    let has_it = |tip: &Tip| tip.executed.height() >= lag.stored;
    let published = node.tip.until(|tip| tip.as_deref().is_none_or(has_it));
    node.host.timeout(node.epoch().rules().block_interval(), published).await;
    check_lag(node)
}

/// Fails if this node should take nothing: it is recovering, cut off or too far behind.
pub fn check_lag(node: &Node) -> Result<(), Code> {
    lag_of(node)?.check(node.spec.k())
}

/// As [`check_lag`], but passes a node that only has to publish a block. That is not enough to tell a
/// client that its transfer is admitted.
pub fn check_lasting_lag(node: &Node) -> Result<(), Code> {
    let (lag, k) = (lag_of(node)?, node.spec.k());
    if lag.is_momentary(k) { Ok(()) } else { lag.check(k) }
}

fn lag_of(node: &Node) -> Result<Lag, Code> {
    // The tip is read last, so that a block that commits meanwhile is not taken for a lag.
    let quorum = node.quorum_height();
    let stored = node.store.history().map_or(Height::GENESIS, |kept| *kept.end());
    // Before the first block there is no block time to judge an expiry by.
    let tip = node.tip.get().filter(|tip| tip.whole.height > Height::GENESIS);
    let tip = tip.ok_or(Code::NotReady)?;
    let (ordered, executed) = (tip.whole.height, tip.executed.height());
    Ok(Lag { quorum, stored, ordered, executed })
}
