//! Looks signed transfers up in the committed blocks: each is certified, a duplicate, expired, or undecided.
//!
//! It takes two steps, so that a request holds few certificates that its client has not read.
//! [`Lookup::locate`] finds where in the ledger each row may be, and [`Lookup::certify`] proves a few.

mod findings;
mod screen;

use std::{collections::BTreeMap, mem::take, sync::Arc};

use prometheus_client::metrics::counter::Counter;
use tollway_core::{access::Privacy, mempool::check_each};
use tollway_ledger::{Ordered, State};
use tollway_node::Node;
use tollway_protocol::{
    Absence, AccountId, Code, Height, Position, Question, SignedTransfer, Slice, Timestamp,
    Transfer, TransferId,
    stream::{Event, Row},
};
use tollway_store::Search;

use self::findings::{Candidate, Duplicate, Findings};
use super::{
    History, ReadLimiter, Rejections,
    open_slice::SliceIndex,
    signers::{Asker, Keys, Signers, Verdict, sender_of},
};
use crate::limits::CERTIFIED_AT_ONCE_MAX;

/// A transfer, and its row in the request.
pub type Asked = (Row, SignedTransfer);

pub struct Lookup {
    pub node: Arc<Node>,
    pub rejections: Rejections,
    pub signers: Signers,
    history: Arc<History>,
    limiter: ReadLimiter,
    slice_index: SliceIndex,
    certificates: Counter,
    expired: Counter,
}

#[derive(Default)]
pub struct Outcome {
    /// Refusals, and then certificates.
    pub events: Vec<Event>,
    /// For [`Lookup::certify`] to decide.
    pub located: Vec<Located>,
    /// They expired unordered. One [`Lookup::declare_absent`] covers those of all the steps.
    pub absent: Vec<Asked>,
    /// In no committed block that this node knows of.
    pub unordered: Vec<Asked>,
    /// A committed block that this node cannot read yet holds them, or may.
    pub unreadable: Vec<Asked>,
}

/// At most [`CERTIFIED_AT_ONCE_MAX`] rows that one block may hold, by ascending index.
pub struct Located {
    height: Height,
    candidates: Vec<Candidate>,
}

impl Located {
    fn all(candidates: BTreeMap<Height, Vec<Candidate>>) -> Vec<Self> {
        let mut located = Vec::new();
        for (height, mut candidates) in candidates {
            candidates.sort_by_key(|candidate| candidate.index);
            let parts = candidates.chunks(CERTIFIED_AT_ONCE_MAX);
            located.extend(parts.map(|part| Self { height, candidates: part.to_vec() }));
        }
        located
    }
}

impl Lookup {
    pub fn new(history: Arc<History>, limiter: ReadLimiter, rejections: Rejections) -> Self {
        let node = history.node.clone();
        let help = "Transfers reported to have expired unordered";
        let expired = node.host.metric("gateway_expired", help, Counter::default());
        let help = "Certificates made for transfers that were looked up";
        let certificates =
            node.host.metric("gateway_looked_up_certificates", help, Counter::default());
        let signers = Signers::start(history.clone());
        Self {
            node,
            rejections,
            signers,
            history,
            limiter,
            slice_index: SliceIndex::default(),
            certificates,
            expired,
        }
    }

    /// The time of the last block that can bear on the answer.
    fn decided_at(&self, asked: &Asked, question: Question) -> Timestamp {
        match question {
            Question::Absence => expiry_of(asked),
            Question::Vacancy => expiry_of(asked).plus(self.node.spec.longest_lifetime()),
        }
    }

    /// Also returns the height of the tip that it goes by, if there is one.
    pub async fn locate(
        &self,
        rows: &[Asked],
        question: Question,
        asker: &Asker,
    ) -> (Option<Height>, Outcome) {
        let mut findings = Findings::default();
        let Some(tip) = self.node.tip.get() else {
            match asker.privacy {
                Privacy::Public => self.locate_on_disk(rows, &mut findings).await,
                Privacy::Private => findings.unreadable.extend(rows),
            }
            return (None, self.conclude(findings, question, asker).await);
        };
        let rows = match asker.privacy {
            Privacy::Public => rows,
            Privacy::Private => &self.screen(&tip, rows, (question, asker), &mut findings).await,
        };
        let (mut expired, mut unordered) = (Vec::new(), Vec::new());
        for &asked @ (_, SignedTransfer { transfer, .. }) in rows {
            // The live ids may be one block ahead of the tip. What that block adds is left for the
            // next look, and what it made them drop is searched for in the store.
            let expires_at = transfer.expires_at;
            let ordered = self.node.live_ids.find_expiring(transfer.from, transfer.id, expires_at);
            let ordered = ordered.or_else(|| self.live_holder(&transfer));
            let ordered = ordered.filter(|it| it.position.height <= tip.whole.height);
            let may_be_taken_yet = question == Question::Vacancy
                && tip.whole.time <= self.decided_at(&asked, question);
            if may_be_taken_yet && ordered.is_none() {
                unordered.push(asked);
            } else if expires_at < tip.whole.time || !self.node.live_ids.remembers(expires_at) {
                expired.push(asked);
            } else if let Some(ordered) = ordered {
                findings.locate(ordered.position, asked);
            } else {
                unordered.push(asked);
            }
        }
        let unordered = self.locate_in_slice(unordered, &mut findings).await;
        findings.unordered.extend(unordered);
        if !expired.is_empty() {
            self.search(expired, &mut findings).await;
        }
        (Some(tip.whole.height), self.conclude(findings, question, asker).await)
    }

    fn live_holder(&self, transfer: &Transfer) -> Option<Ordered> {
        let latest = self.node.live_ids.find(transfer.from, transfer.id);
        latest.filter(|latest| {
            transfer.overlaps(latest.expires_at, self.node.spec.longest_lifetime())
        })
    }

    /// The newest final slice, unless the tip has its whole block. The store may have that a moment sooner.
    fn open_slice(&self) -> Option<Arc<Slice>> {
        let newest = self.node.open_slice().newest.get().and_then(|open| open.slice);
        let ordered = self.node.tip.get().map(|tip| tip.whole.height);
        newest.filter(|slice| Some(slice.height()) > ordered)
    }

    /// The position and the expiry of the open block's transfer that has this sender and id.
    pub async fn find_in_slice(
        &self,
        id: (AccountId, TransferId),
    ) -> Option<(Position, Timestamp)> {
        let (index, slice) = (self.slice_index.clone(), self.open_slice()?);
        self.limiter.compute(move || index.find(&slice, &[id])).await[0]
    }

    /// Returns the rows that the newest final slice does not decide.
    async fn locate_in_slice(&self, rows: Vec<Asked>, findings: &mut Findings) -> Vec<Asked> {
        let Some(slice) = self.open_slice().filter(|_| !rows.is_empty()) else { return rows };
        let (index, time) = (self.slice_index.clone(), slice.header().time);
        let sought = Vec::from_iter(rows.iter().map(|(_, it)| (it.transfer.from, it.transfer.id)));
        let holders = self.limiter.compute(move || index.find(&slice, &sought)).await;
        let (lifetime, mut undecided) = (self.node.spec.longest_lifetime(), Vec::new());
        for (asked @ (_, SignedTransfer { transfer, .. }), holder) in rows.into_iter().zip(holders)
        {
            // What the id's use after a row's expiry means for that row depends on whole blocks.
            let decides = |&(_, expiry): &_| {
                time <= transfer.expires_at && transfer.overlaps(expiry, lifetime)
            };
            match holder.filter(decides) {
                Some((position, _)) => findings.locate(position, asked),
                None => undecided.push(asked),
            }
        }
        undecided
    }

    /// A node that has not caught up can prove what its blocks hold, but rule nothing out.
    async fn locate_on_disk(&self, rows: &[Asked], findings: &mut Findings) {
        let rows = self.locate_in_slice(rows.to_vec(), findings).await;
        let transfers: Vec<_> = rows.iter().map(|(_, signed)| signed.transfer).collect();
        for (&asked, found) in rows.iter().zip(self.node.old_blocks.find(&transfers).await) {
            match found {
                Search::Found(position) => findings.locate(position, asked),
                Search::Absent | Search::Pruned => findings.unreadable.push(asked),
            }
        }
    }

    /// Reads the block, and decides each row by the transfer that has its sender and id there.
    pub async fn certify(
        &self,
        Located { height, candidates }: &Located,
        question: Question,
        asker: &Asker,
    ) -> Outcome {
        let findings = self.compare(*height, candidates).await;
        self.certificates.inc_by(findings.certified.len() as u64);
        self.conclude(findings, question, asker).await
    }

    async fn conclude(&self, mut findings: Findings, question: Question, asker: &Asker) -> Outcome {
        if question == Question::Vacancy {
            self.search_after_expiry(&mut findings).await;
        }
        self.confirm_absent(&mut findings, question, asker).await;
        self.name_holders(&mut findings, question, asker).await;
        if self.node.is_halted() {
            // They may be in the conflicting chain, which the operators may choose to keep.
            findings.unordered.append(&mut findings.absent);
        }
        let Findings { candidates, refused, certified, absent, unordered, unreadable, .. } =
            findings;
        let located = Located::all(candidates);
        let refused = (!refused.is_empty()).then_some(Event::Refused(refused));
        let events = refused.into_iter().chain(certified).collect();
        Outcome { events, located, absent, unordered, unreadable }
    }

    /// Live ids forget what has expired, so only the store can say that a transfer is in no block.
    async fn search(&self, expired: Vec<Asked>, findings: &mut Findings) {
        let lifetime = self.node.spec.longest_lifetime();
        let own = expired.into_iter().map(|asked| (asked, expiry_of(&asked)));
        let absent = self.search_until(own.collect(), findings).await;
        // A transfer that was ordered up to one lifetime before those blocks may have held the id.
        let earlier = absent.into_iter().map(|asked| (asked, expiry_of(&asked).minus(lifetime)));
        let absent = self.search_until(earlier.collect(), findings).await;
        findings.absent.extend(absent);
    }

    /// Leaves a row absent only if no [rival](Transfer::rivals) was ordered after its expiry, and none can be.
    async fn search_after_expiry(&self, findings: &mut Findings) {
        let (lifetime, tip) = (self.node.spec.longest_lifetime(), self.node.tip.get());
        let mut rows = Vec::new();
        for (asked, reused_at) in take(&mut findings.reused) {
            // That use keeps every rival out of the later blocks.
            rows.push((asked, Timestamp(reused_at.0 - 1)));
        }
        for asked @ (_, SignedTransfer { transfer, .. }) in take(&mut findings.absent) {
            let last_rival_expiry = transfer.expires_at.plus(lifetime);
            let Some(tip) = tip.as_ref().filter(|tip| tip.whole.time <= last_rival_expiry) else {
                rows.push((asked, last_rival_expiry));
                continue;
            };
            match self.live_holder(&transfer) {
                Some(Ordered { position, .. }) if position.height <= tip.whole.height => {
                    findings.locate(position, asked);
                }
                _ => findings.unordered.push(asked),
            }
        }
        if !rows.is_empty() {
            findings.absent = self.search_until(rows, findings).await;
        }
    }

    /// Searches the blocks of one lifetime, up to the time beside each row. Returns those whose id is in none.
    async fn search_until(
        &self,
        rows: Vec<(Asked, Timestamp)>,
        findings: &mut Findings,
    ) -> Vec<Asked> {
        let sought =
            |&((_, signed), expires_at): &(Asked, _)| Transfer { expires_at, ..signed.transfer };
        let transfers: Vec<_> = rows.iter().map(sought).collect();
        let found = self.history.search(&transfers).await;
        findings.record(rows.into_iter().map(|(asked, _)| asked).zip(found))
    }

    async fn compare(&self, height: Height, candidates: &[Candidate]) -> Findings {
        let indexes: Vec<u32> = candidates.iter().map(|it| it.index).collect();
        let (spec, owned) = (self.node.spec.clone(), candidates.to_vec());
        let compare = move |excerpts| Findings::of_candidates(&spec, &owned, excerpts);
        match self.history.excerpts(height, &indexes, compare).await {
            Ok(findings) => findings,
            Err(missing) if missing.code == Code::Pruned => {
                let mut findings = Findings::default();
                candidates.iter().for_each(|it| findings.refuse(it.asked, Code::Pruned));
                findings
            }
            Err(_) => Findings::of_candidates(&self.node.spec, candidates, Vec::new()),
        }
    }

    /// Bytes that their sender never signed for this network may be a payment that another has made, or
    /// a miscopy of one. They are in no block, but saying so would invite another payment. The same
    /// goes for those of an unknown sender, whose signature nothing can check.
    async fn confirm_absent(&self, findings: &mut Findings, question: Question, asker: &Asker) {
        let searched = findings.absent.len();
        let rows = [take(&mut findings.absent), take(&mut findings.unsearched)].concat();
        if rows.is_empty() {
            return;
        }
        let signs = self.node.validator().is_some();
        let keys = self.signers.keys(|state| signs || !have_present_keys(state, &rows)).await;
        let Some(keys) = keys.ok().filter(|keys| keys.is_fresh || !signs) else {
            return findings.unreadable.extend(rows);
        };
        for (number, verdict) in self.judge(&keys, &rows, asker).await.into_iter().enumerate() {
            match verdict {
                Ok(standing) if !standing.sees_up_to(self.decided_at(&rows[number], question)) => {
                    findings.refuse(rows[number], keys.refusal(standing));
                }
                Ok(_) if number < searched => findings.absent.push(rows[number]),
                Ok(_) => findings.unreadable.push(rows[number]),
                Err(code) => findings.refuse(rows[number], code),
            }
        }
    }

    /// A holder is shown only for bytes that the sender signed. Otherwise anyone who guessed an id
    /// could read that payment.
    async fn name_holders(&self, findings: &mut Findings, question: Question, asker: &Asker) {
        let duplicates = take(&mut findings.duplicates);
        let rows = Vec::from_iter(duplicates.iter().map(|duplicate| duplicate.asked));
        if rows.is_empty() {
            return;
        }
        let Ok(keys) = self.signers.keys(|state| !have_present_keys(state, &rows)).await else {
            return findings.unreadable.extend(rows);
        };
        let verdicts = self.judge(&keys, &rows, asker).await;
        let time = self.node.tip.get().map(|tip| tip.whole.time);
        for (Duplicate { asked, holder, inclusion }, verdict) in
            duplicates.into_iter().zip(verdicts)
        {
            let ((row, SignedTransfer { transfer, .. }), height) =
                (asked, inclusion.finality.header.height);
            match verdict {
                Ok(standing) if standing.sees_block(height) => {
                    let (holder, inclusion) = (holder.into(), inclusion.into());
                    findings.certified.push(Event::Duplicate { row, holder, inclusion });
                }
                Err(Code::BadSignature) if holder.transfer == transfer => {
                    findings.refuse(asked, Code::Duplicate);
                }
                Err(Code::BadSignature) => findings.refuse(asked, Code::BadSignature),
                // It hears what it would if the id were free.
                _ if time.is_some_and(|time| time <= self.decided_at(&asked, question)) => {
                    findings.unordered.push(asked);
                }
                Ok(standing) => findings.refuse(asked, keys.refusal(standing)),
                Err(code) => findings.refuse(asked, code),
            }
        }
    }

    /// The standing of each row's key, or the row's refusal if it is forged or cannot be judged.
    async fn judge(&self, keys: &Keys, rows: &[Asked], asker: &Asker) -> Vec<Verdict> {
        let Some(are_signed) = self.check_signatures(keys.state.clone(), rows).await else {
            return vec![Err(Code::NotReady); rows.len()];
        };
        let genuine = rows.iter().zip(&are_signed).filter(|(_, is_signed)| **is_signed);
        let transfers = Vec::from_iter(genuine.map(|((_, signed), _)| signed.transfer));
        let mut verdicts = self.signers.judge(&keys.state, &transfers, asker).await.into_iter();
        let verdict = |is_signed| match is_signed {
            true => verdicts.next().expect("each has a verdict"),
            false => Err(Code::BadSignature),
        };
        are_signed.into_iter().map(verdict).collect()
    }

    /// Whether each row's sender signed it. `None` if one of their keys is damaged.
    async fn check_signatures(&self, keys: State, rows: &[Asked]) -> Option<Vec<bool>> {
        let transfers: Vec<_> = rows.iter().map(|&(_, signed)| signed).collect();
        let spec = self.node.spec.clone();
        let check = move || check_each(&spec, &keys, transfers.iter());
        let verdicts = self.limiter.compute(check).await;
        verdicts.map_err(|damage| self.node.report_damaged_key(damage)).ok()
    }

    /// It signs only if it was a validator when the request began. A follower makes no check that it is
    /// fresh, so a joiner must not sign what it may have found as one.
    pub fn declare_absent(
        &self,
        mut absent: Vec<Asked>,
        question: Question,
        was_validator: bool,
    ) -> Event {
        absent.sort_by_key(|&(row, _)| row);
        self.expired.inc_by(absent.len() as u64);
        let (rows, transfers): (Vec<_>, Vec<_>) = absent.into_iter().unzip();
        let node = &self.node;
        let sign = |validator| {
            Absence::sign_for(question, &node.spec, validator, &node.identity, &transfers)
        };
        Event::Expired { rows, absence: node.validator().filter(|_| was_validator).map(sign) }
    }
}

fn expiry_of((_, signed): &Asked) -> Timestamp {
    signed.transfer.expires_at
}

fn have_present_keys(state: &State, rows: &[Asked]) -> bool {
    rows.iter().all(|(_, SignedTransfer { transfer, .. })| {
        transfer.signer().0 < state.accounts() && state.is_present_key(sender_of(transfer))
    })
}
