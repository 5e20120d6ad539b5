//! One request to one node, and its answers as they arrive.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::BytesMut;
use reqwest::Response;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tollway_protocol::{
    Absence, Certificate, ChainSpec, Declines, Finality, Malformed, Nonce, PerProcess, Position,
    ProofError, Question, RefusedBy, SignedTransfer, Transfer,
    stream::{Event, QUEUE_HEADER, REFUSED_BY_HEADER, Refusal, Row},
};

use crate::{Error, Holder, Node, off_thread};

/// What a node said about some rows of a request. No row is answered twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The node's word only. This kind comes first, even if empty: the other rows were accepted.
    Refused(Vec<Refusal>),
    /// Verified. The rows, the positions and the certificate's transfers are in the same order.
    Certified { rows: Vec<Row>, positions: Vec<Position>, certificate: Arc<Certificate> },
    /// The signature is verified, but one validator may lie. A follower or a retired validator gives none.
    Expired { rows: Vec<Row>, absence: Option<Absence> },
    /// Verified: another transfer with this row's sender and id is in the ledger.
    Duplicate { row: Row, holder: Arc<Holder> },
}

/// A request that a node has begun to answer. Dropping it stops listening, and recalls nothing.
pub struct Attempt {
    verifier: Arc<Verifier>,
    node: Node,
    began_at: Instant,
    checker: AnswerChecker,
    /// Until the first answer, if the node was asked to sign its refusals.
    nonce: Option<Nonce>,
    refused_by: Option<u16>,
    response: Response,
    received: BytesMut,
    has_ended: bool,
}

impl Attempt {
    pub(crate) fn new(
        verifier: Arc<Verifier>,
        node: Node,
        checker: AnswerChecker,
        nonce: Option<Nonce>,
        response: Response,
    ) -> Self {
        Self {
            verifier,
            node,
            began_at: Instant::now(),
            checker,
            nonce,
            refused_by: None,
            response,
            received: BytesMut::new(),
            has_ended: false,
        }
    }

    /// How long the node says that the transfers which it accepted will wait in its queue.
    pub fn queue_wait(&self) -> Duration {
        let header = self.response.headers().get(QUEUE_HEADER);
        let milliseconds = header.and_then(|value| value.to_str().ok()?.parse().ok());
        Duration::from_millis(milliseconds.unwrap_or(0))
    }

    /// The validator that has signed the refusals of the last answer.
    pub(crate) fn refused_by(&self) -> Option<u16> {
        self.refused_by
    }

    /// A false signature counts as none, since a liar could as well leave it out.
    fn signer_of(&self, nonce: Nonce, event: &Event) -> Option<u16> {
        let Event::Refused(refusals) = event else { return None };
        let by =
            RefusedBy::from_header(self.response.headers().get(REFUSED_BY_HEADER)?.as_bytes())?;
        let declines = Declines::of(nonce, &self.checker.transfers, refusals)?;
        declines.verify(&self.verifier.spec, &by).ok().map(|()| by.validator)
    }

    /// The next answer, or `None` once the node has no more to say. After an error, drop it.
    ///
    /// Of a row that got no answer, nothing is known. Cancelling this call may lose an answer.
    pub async fn next(&mut self) -> Result<Option<Answer>, Error> {
        loop {
            if let Some(mut event) = Event::unframe(&mut self.received)? {
                if let Event::Certified { inclusion, .. } | Event::Duplicate { inclusion, .. } =
                    &mut event
                {
                    self.verifier.prepare(&mut inclusion.finality).await?;
                }
                self.refused_by = self.nonce.take().and_then(|nonce| self.signer_of(nonce, &event));
                let answer = self.checker.check(event)?;
                if let Answer::Expired { rows, absence: Some(absence) } = answer {
                    self.node.confirm_committee(self.began_at).await?;
                    let is_sitting =
                        self.verifier.spec.begun_epoch().numbered(absence.validator).is_some();
                    return Ok(Some(Answer::Expired {
                        rows,
                        absence: is_sitting.then_some(absence),
                    }));
                }
                return Ok(Some(answer));
            }
            match self.response.chunk().await? {
                Some(chunk) => self.received.extend_from_slice(&chunk),
                None if self.received.is_empty() && self.checker.has_begun => {
                    self.has_ended = true;
                    return Ok(None);
                }
                None => return Err(Malformed("stream").into()),
            }
        }
    }

    /// The rows that the node left pending, once it has finished its answer.
    pub fn unanswered(&self) -> Option<Vec<Row>> {
        let rows = (0..).zip(&self.checker.answered).filter(|(_, is_answered)| !**is_answered);
        self.has_ended.then(|| rows.map(|(row, _)| row).collect())
    }
}

/// Verifies the events that answer one request.
pub struct AnswerChecker {
    spec: Arc<ChainSpec>,
    transfers: Vec<SignedTransfer>,
    question: Question,
    answered: Vec<bool>,
    has_begun: bool,
}

impl AnswerChecker {
    pub fn new(spec: Arc<ChainSpec>, transfers: Vec<SignedTransfer>) -> Self {
        let answered = vec![false; transfers.len()];
        Self { spec, transfers, question: Question::Absence, answered, has_begun: false }
    }

    /// For a look-up that asked `question`.
    pub fn asking(self, question: Question) -> Self {
        Self { question, ..self }
    }

    /// Costs a pairing if `spec` has not seen the block before. After an error, drop the request.
    pub fn check(&mut self, event: Event) -> Result<Answer, Error> {
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        match event {
            Event::Refused(refusals) => {
                if !(is_first && refusals.is_empty()) {
                    self.take(refusals.iter().map(|refusal| refusal.row))?;
                }
                Ok(Answer::Refused(refusals))
            }
            Event::Certified { rows, inclusion } => {
                let transfers = self.take(rows.iter().copied())?;
                let certificate = Arc::new(Certificate { transfers, inclusion: *inclusion });
                let positions = certificate.verify(&self.spec)?;
                Ok(Answer::Certified { rows, positions, certificate })
            }
            Event::Expired { rows, absence } => {
                let transfers = self.take(rows.iter().copied())?;
                if let Some(absence) = &absence {
                    absence.verify_for(self.question, &self.spec, &transfers)?;
                }
                Ok(Answer::Expired { rows, absence })
            }
            Event::Duplicate { row, holder, inclusion } => {
                let (ours, signed) = (self.take([row].into_iter())?[0], *holder);
                let Transfer { from, id, expires_at, .. } = signed.transfer;
                let lifetime = self.spec.longest_lifetime();
                let excludes_ours = if inclusion.finality.header.time <= ours.transfer.expires_at {
                    ours.transfer.overlaps(expires_at, lifetime)
                } else {
                    // In blocks of 0.1.0 an id was free as soon as it expired, even if it was paid.
                    self.question == Question::Vacancy && ours.transfer.rivals(expires_at, lifetime)
                };
                let holds_id = signed != ours
                    && (from, id) == (ours.transfer.from, ours.transfer.id)
                    && excludes_ours;
                if !holds_id {
                    return Err(Error::Contradiction("that transfer does not hold the row's id"));
                }
                let certificate = Certificate { transfers: vec![signed], inclusion: *inclusion };
                let position = certificate.verify(&self.spec)?[0];
                Ok(Answer::Duplicate {
                    row,
                    holder: Holder { signed, position, certificate }.into(),
                })
            }
        }
    }

    /// Every event must use up a row, which bounds what a node can make the client check.
    fn take(
        &mut self,
        rows: impl Iterator<Item = Row> + Clone,
    ) -> Result<Vec<SignedTransfer>, Error> {
        let not_waiting = || Error::Contradiction("it names rows that are not waiting");
        let mut count = 0;
        for row in rows.clone() {
            let is_answered = self.answered.get_mut(row as usize).ok_or_else(not_waiting)?;
            if std::mem::replace(is_answered, true) {
                return Err(not_waiting());
            }
            count += 1;
        }
        if count == 0 {
            return Err(not_waiting());
        }
        // Most answers are of the whole request, and no row is read once it is answered.
        if count == self.answered.len() && rows.clone().is_sorted() {
            return Ok(std::mem::take(&mut self.transfers));
        }
        Ok(rows.map(|row| self.transfers[row as usize]).collect())
    }
}

/// Checks finalizations: one pairing a block, however many answers name it at once.
pub(crate) struct Verifier {
    pub spec: Arc<ChainSpec>,
    turn: PerProcess<Arc<Semaphore>>,
    checked: PerProcess<Notify>,
    /// When the nonce of the latest verified proof of freshness was drawn.
    pub fresh_at: PerProcess<Mutex<Option<Instant>>>,
}

impl Verifier {
    pub fn new(spec: Arc<ChainSpec>) -> Arc<Self> {
        Arc::new(Self {
            spec,
            turn: PerProcess::new(|| Arc::new(Semaphore::new(1))),
            checked: PerProcess::default(),
            fresh_at: PerProcess::default(),
        })
    }

    /// Leaves `finality` with a finalization that the spec remembers as checked, so that
    /// verifying whatever holds it costs only hashes.
    pub async fn prepare(self: &Arc<Self>, finality: &mut Finality) -> Result<(), ProofError> {
        let (finalized, height) =
            (finality.finalized_header().hash(), finality.finalized_header().height);
        let turn = loop {
            // A queue for the turn would wake hundreds of waiters one after another.
            let checked = self.checked.notified();
            if let Some(known) = self.spec.epoch_at(height).known_finalization(finalized) {
                finality.finalization = known;
                return Ok(());
            }
            match self.turn.clone().try_acquire_owned() {
                Ok(permit) => break Turn { permit: Some(permit), verifier: self.clone() },
                Err(_) => checked.await,
            }
        };
        let finalization = finality.finalization.clone();
        off_thread(move || turn.spec().epoch_at(height).finalized(&finalization)).await.map(drop)
    }
}

/// Wakes the waiters when it is dropped, even if the check panics.
struct Turn {
    permit: Option<OwnedSemaphorePermit>,
    verifier: Arc<Verifier>,
}

impl Turn {
    fn spec(&self) -> &ChainSpec {
        &self.verifier.spec
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        drop(self.permit.take());
        self.verifier.checked.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::{Value, from_value};
    use tollway_protocol::{BalanceProof, api::Hex};

    use super::*;

    #[test]
    #[allow(unsafe_code)]
    fn a_worker_that_is_forked_during_its_parents_check_can_check_too() {
        let vectors = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");
        let mut vectors: Value = serde_json::from_slice(&std::fs::read(vectors).unwrap()).unwrap();
        let spec = ChainSpec::new(from_value(vectors["genesis"].take()).unwrap()).unwrap();
        let Hex(BalanceProof { mut finality, .. }) =
            from_value(vectors["balances"][0]["encoding"].take()).unwrap();
        let verifier = Verifier::new(Arc::new(spec));
        let _parents_check = verifier.turn.clone().try_acquire_owned().unwrap();
        // SAFETY: the child only checks a proof in a runtime of its own, and exits.
        let child = unsafe { libc::fork() };
        if child == 0 {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let check = verifier.prepare(&mut finality);
            let check = async { tokio::time::timeout(Duration::from_secs(60), check).await };
            let code = if runtime.unwrap().block_on(check).is_ok() { 0 } else { 1 };
            // SAFETY: it ends the child without running the parent's destructors.
            unsafe { libc::_exit(code) };
        }
        let mut status = 0;
        // SAFETY: the child is this test's own, and `status` outlives the call.
        assert_eq!(unsafe { libc::waitpid(child, &raw mut status, 0) }, child);
        assert_eq!(status, 0, "the worker waits for its parent's turn");
    }
}
