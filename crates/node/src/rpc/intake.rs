//! A submission's way in: cheap refusals, then signatures, then the lane.

use std::{
    hint::black_box,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use foldhash::HashMap;
use tokio::sync::mpsc;
use tollway_protocol::{
    Amount, Code, Height, SignedTransfer, Transfer,
    stream::{Event, Refusal, Row},
};

use super::{
    Caller, Events, Gateway, Rejection,
    accounts::damaged,
    lag::Lag,
    lifetime::BlockTimes,
    pending::{Standing, Submitter},
    rejection::check_length,
    room::Room,
    senders::Party,
};
use crate::Tip;

/// What has been decided about a submission's rows so far.
#[derive(Default)]
struct Sorting {
    refused: Vec<(Row, Code)>,
    /// The same bytes are pending for an earlier request.
    repeated: Vec<(Row, SignedTransfer)>,
}

/// A row that nothing but its signature can be held against, yet.
struct Candidate {
    row: Row,
    /// Whether it took a free place in the queue, rather than one owed to its party.
    has_free_place: bool,
    /// The reserve's height and the sender's debits in flight when it was admitted. For most rows
    /// neither has changed once the signature is checked, and then neither has the verdict.
    premises: (Height, Amount),
    debit: Amount,
}

impl Gateway {
    /// Accepts what it can of `transfers`, and tells what becomes of them for as long as `wait`.
    ///
    /// What was accepted stays accepted if the events are dropped.
    pub async fn submit(
        &self,
        caller: Caller,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Events, Rejection> {
        check_length(&transfers)?;
        let refused = |code| {
            self.metrics.count_refused(code, transfers.len());
            self.rejections.retry(code)
        };
        let arrived_at = self.node.host.clock();
        let tip = self.open_tip().map_err(refused)?;
        let unverified =
            self.signatures.ahead_of(caller.source).ok_or_else(|| refused(Code::Overloaded))?;
        let room = Room::new(self.node.backlog(), self.node.network.validators().len(), unverified);

        let mut sorting = Sorting::default();
        let candidates = self.screen(&tip, caller, room, &transfers, &mut sorting);
        self.confirm_a_balance(&tip, &transfers, &sorting.refused)?;
        let unchecked: Vec<_> = candidates.iter().map(|c| transfers[c.row as usize]).collect();
        let verdicts = self.signatures.check(caller.source, tip.reserve.base(), &unchecked).await;
        let verdicts = verdicts.map_err(|damage| {
            self.node.report_damaged_key(damage);
            self.rejections.retry(Code::NotReady)
        })?;
        let mut verified = Vec::with_capacity(candidates.len());
        for (candidate, is_signed) in candidates.into_iter().zip(verdicts) {
            match is_signed {
                true => verified.push(candidate),
                false => sorting.refused.push((candidate.row, Code::BadSignature)),
            }
        }

        let (notices, inbox) = mpsc::channel(transfers.len());
        let accepted_at = self.node.host.clock();
        let submitter = Arc::new(Submitter {
            number: self.requests.fetch_add(1, Ordering::Relaxed),
            caller,
            accepted_at,
            notices,
        });
        let mut accept = |rows| self.accept(room, &transfers, rows, &submitter, &mut sorting);
        let mut undecided = accept(verified);
        if !undecided.is_empty()
            && let Some(tip) = self.node.tip.get()
        {
            self.await_delivery(&tip).await;
            undecided = accept(undecided);
        }
        sorting.refused.extend(undecided.iter().map(|candidate| (candidate.row, Code::Overloaded)));
        self.node.stages.observe("intake", self.node.host.since(arrived_at));

        let Sorting { mut refused, repeated } = sorting;
        let mut events = Events::new(self.watcher.clone(), inbox, wait);
        if let Err(rows) = events.watch(repeated) {
            refused.extend(rows.into_iter().map(|row| (row, Code::Overloaded)));
        }
        events.announce(self.refusals(refused, transfers.len())?);
        Ok(events)
    }

    /// The tip, unless this node should take nothing: it is recovering, cut off or too far behind.
    pub(super) fn open_tip(&self) -> Result<Arc<Tip>, Code> {
        // The tip is read last, so that a block that commits meanwhile is not taken for a lag.
        let quorum = self.node.quorum_height();
        let stored = self.node.store.history().map_or(Height::GENESIS, |kept| *kept.end());
        // Before the first block there is no block time to judge an expiry by.
        let tip = self.node.tip.get().filter(|tip| tip.ordered.height > Height::GENESIS);
        let tip = tip.ok_or(Code::NotReady)?;
        let (ordered, executed) = (tip.ordered.height, tip.executed.height());
        Lag { quorum, stored, ordered, executed }.check(self.node.network.rules().k)?;
        Ok(tip)
    }

    pub(super) fn block_times(&self, tip: &Tip) -> BlockTimes {
        BlockTimes::new(self.node.network.rules(), tip.ordered.time, self.node.host.now())
    }

    /// Refuses what can be refused unverified. No row counts against another's sender here, or a
    /// forgery could take a real transfer's id or reserve.
    fn screen(
        &self,
        tip: &Tip,
        caller: Caller,
        mut room: Room,
        transfers: &[SignedTransfer],
        sorting: &mut Sorting,
    ) -> Vec<Candidate> {
        let times = self.block_times(tip);
        let pending = self.pending.lock();
        let (is_full, is_behind) = (pending.is_full(), pending.is_behind(&tip.reserve));
        let standings: Vec<_> = transfers.iter().map(|t| pending.standing(t, caller)).collect();
        // Only the rows beyond the free places can need one that is owed.
        let mut owed = HashMap::<Party, u64>::default();
        for &Standing { party, .. } in standings.iter().skip(room.free as usize) {
            owed.entry(party).or_insert_with(|| pending.places_owed(party, room.capacity));
        }
        drop(pending);

        // Most senders' balances are in no cache. Asked for together, they are fetched together.
        for signed in transfers {
            black_box(tip.reserve.base().balance(signed.transfer.from));
        }

        let mut candidates = Vec::with_capacity(transfers.len());
        for ((row, signed), standing) in (0..).zip(transfers).zip(standings) {
            if standing.is_pending {
                sorting.repeated.push((row, *signed));
                continue;
            }
            let has_free_place = room.free > 0;
            let places = match has_free_place {
                true => &mut room.free,
                false => owed.entry(standing.party).or_default(),
            };
            // Debits in flight that may count twice are left for `accept` to weigh.
            let spent = if is_behind { Amount::ZERO } else { standing.spent };
            let expires_at = signed.transfer.expires_at;
            let verdict = standing.judge(*places > 0 && !is_full, |_| {
                let time = times.judging_time(expires_at);
                let debit = tip.reserve.judge(&signed.transfer, time, spent)?;
                times.check_margin(expires_at).map(|()| debit)
            });
            match verdict {
                Ok(debit) => {
                    *places -= 1;
                    let premises = (tip.reserve.height(), spent);
                    candidates.push(Candidate { row, has_free_place, premises, debit });
                }
                Err(code) => sorting.refused.push((row, code)),
            }
        }
        candidates
    }

    /// Proves the first balance that was found too low, in case it is damaged. Proving each would
    /// make unfunded transfers expensive to refuse.
    fn confirm_a_balance(
        &self,
        tip: &Tip,
        transfers: &[SignedTransfer],
        refused: &[(Row, Code)],
    ) -> Result<(), Rejection> {
        if let Some(&(row, _)) = refused.iter().find(|(_, code)| *code == Code::InsufficientReserve)
        {
            let sender = transfers[row as usize].transfer.from;
            tip.reserve
                .base()
                .prove(sender)
                .map_err(|damage| self.rejections.retry(damaged(&self.node, damage)))?;
        }
        Ok(())
    }

    /// Judges verified rows again, now that they count against each other, and offers those that
    /// pass. It is all under one lock, so that no commit slips by between a verdict and its effect.
    ///
    /// Returns the rows that may fit once the tip's block is delivered.
    fn accept(
        &self,
        room: Room,
        transfers: &[SignedTransfer],
        verified: Vec<Candidate>,
        submitter: &Arc<Submitter>,
        sorting: &mut Sorting,
    ) -> Vec<Candidate> {
        let mut pending = self.pending.lock();
        let Some(tip) = self.node.tip.get() else {
            sorting.refused.extend(verified.iter().map(|c| (c.row, Code::NotReady)));
            return Vec::new();
        };
        let times = self.block_times(&tip);
        let has_missed_blocks = tip.reserve.height() <= pending.height();
        let is_in_a_missed_block = |transfer: &Transfer| {
            let ordered = || self.node.live_ids.find(transfer.from, transfer.id);
            let time = times.judging_time(transfer.expires_at);
            has_missed_blocks && ordered().is_some_and(|ordered| ordered.expires_at >= time)
        };

        let is_behind = pending.is_behind(&tip.reserve);
        let (mut accepted, mut undecided) = (Vec::with_capacity(verified.len()), Vec::new());
        for candidate in verified {
            let Candidate { row, has_free_place, premises, debit } = candidate;
            let signed = transfers[row as usize];
            let standing = pending.standing(&signed, submitter.caller);
            if standing.is_pending {
                sorting.repeated.push((row, signed));
                continue;
            }
            let has_place =
                has_free_place || pending.places_owed(standing.party, room.capacity) > 0;
            let expires_at = signed.transfer.expires_at;
            let verdict = standing.judge(has_place, |spent| {
                let debit = if is_in_a_missed_block(&signed.transfer) {
                    Err(Code::Duplicate)
                } else if premises == (tip.reserve.height(), spent) {
                    Ok(debit)
                } else {
                    tip.reserve.judge(&signed.transfer, times.judging_time(expires_at), spent)
                }?;
                // The wait for the signature check may have used up the margin.
                times.check_margin(expires_at).map(|()| debit)
            });
            match verdict.and_then(|debit| pending.accept(signed, debit, submitter, row)) {
                Ok(()) => accepted.push(signed),
                Err(Code::InsufficientReserve) if is_behind => undecided.push(candidate),
                Err(code) => sorting.refused.push((row, code)),
            }
        }
        let company = pending.company(submitter.caller.source);
        drop(pending);
        if !accepted.is_empty() {
            self.metrics.accepted.inc_by(accepted.len() as u64);
            self.node.offer(accepted, company);
        }
        undecided
    }

    /// The first event of a submission of `rows` rows, unless it is all turned away for now.
    fn refusals(&self, mut refused: Vec<(Row, Code)>, rows: usize) -> Result<Event, Rejection> {
        for same in refused.chunk_by(|(_, left), (_, right)| left == right) {
            self.metrics.count_refused(same[0].1, same.len());
        }
        for code in [Code::Overloaded, Code::NotReady] {
            if refused.len() == rows && refused.iter().all(|&(_, refusal)| refusal == code) {
                return Err(self.rejections.retry(code));
            }
        }
        refused.sort_unstable();
        let hint_ms = if refused.is_empty() { 0 } else { self.rejections.hint_ms() };
        let refusal = |(row, code): (Row, Code)| Refusal {
            row,
            code,
            retry_after_ms: if code.is_retryable() { hint_ms } else { 0 },
        };
        Ok(Event::Refused(refused.into_iter().map(refusal).collect()))
    }
}
