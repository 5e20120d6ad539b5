//! What a private node checks before it searches: that a transfer is signed, and how far its key may see.

use std::collections::BTreeSet;

use tollway_core::{access::Privacy, key_history::Standing};
use tollway_node::Tip;
use tollway_protocol::{
    Code, Question, SignedTransfer,
    stream::{Event, Refusal},
};

use super::{Asked, Findings, Located, Lookup, expiry_of, have_present_keys};
use crate::{
    history::Finding,
    limits::READ_WAIT_MAX,
    signers::{Asker, Screened, sender_of},
};

impl Lookup {
    /// The refusals of those `rows` that are forged, and whose senders are numbered `first` or higher.
    /// Also returns how many accounts exist: the rows of later senders could not be checked.
    pub async fn forgeries(&self, rows: &[Asked], first: u32) -> Option<(Vec<Refusal>, u32)> {
        let keys = self.node.tip.get()?.executed.clone();
        let senders = first..keys.accounts();
        let mut rows = rows.to_vec();
        rows.retain(|(_, signed)| senders.contains(&signed.transfer.from.0));
        let mut findings = Findings::default();
        if !rows.is_empty() {
            let verdicts = self.check_signatures(keys.clone(), &rows).await?;
            for (asked, is_signed) in rows.into_iter().zip(verdicts) {
                if !is_signed {
                    findings.refuse(asked, Code::BadSignature);
                }
            }
        }
        Some((findings.refused, senders.end))
    }

    /// For a node that has no state, and so can check no key: where these very bytes are stored, and the other rows.
    ///
    /// Unless it finds them all, it always takes equally long. Otherwise the time would tell whether a guessed id was paid.
    pub async fn locate_exactly(&self, mut rows: Vec<Asked>) -> (Vec<Located>, Vec<Asked>) {
        let search = async {
            let (mut findings, mut located) = (Findings::default(), Vec::new());
            self.locate_on_disk(&rows, &mut findings).await;
            for mut part in Located::all(findings.candidates) {
                let mut certified = BTreeSet::new();
                for event in self.compare(part.height, &part.candidates).await.certified {
                    if let Event::Certified { rows, .. } = event {
                        certified.extend(rows);
                    }
                }
                part.candidates.retain(|candidate| certified.contains(&candidate.asked.0));
                located.push(part);
            }
            located.retain(|part| !part.candidates.is_empty());
            located
        };
        let host = &self.node.host;
        let began = host.clock();
        let located = host.timeout(READ_WAIT_MAX, search).await.unwrap_or_default();
        let found = located.iter().flat_map(|part| &part.candidates);
        let found = BTreeSet::from_iter(found.map(|candidate| candidate.asked.0));
        rows.retain(|(row, _)| !found.contains(row));
        if !rows.is_empty() {
            host.sleep(READ_WAIT_MAX.saturating_sub(host.since(began))).await;
        }
        (located, rows)
    }

    /// Fails unless the transfer is signed, by a key that may ask where exactly these bytes are.
    pub async fn require_signed(
        &self,
        signed: SignedTransfer,
        privacy: Privacy,
    ) -> Result<(), Code> {
        let sender = sender_of(&signed.transfer);
        let keys = self
            .signers
            .keys(|state| sender.account.max(signed.transfer.signer()).0 >= state.accounts())
            .await?;
        // The signature comes first, or a forgery would tell whose key it names.
        let is_signed = self.check_signatures(keys.state, &[(0, signed)]).await;
        if !is_signed.ok_or(Code::NotReady)?[0] {
            return Err(Code::BadSignature);
        }
        let keys = self.signers.keys(|state| !have_present_keys(state, &[(0, signed)])).await?;
        let transfer = signed.transfer;
        let standing = match self.signers.screen(&keys.state, &[signed], &privacy.into()).await[0] {
            Screened::Key(Ok(standing)) if !standing.sees_up_to(transfer.expires_at) => standing,
            Screened::Key(Err(code)) if privacy == Privacy::Private => return Err(code),
            Screened::Key(_) | Screened::Ordered(_) => return Ok(()),
        };
        if let Standing::Until(replacement) = standing {
            match self.signers.search_before(&[(transfer, replacement)]).await[0] {
                Finding::Found(_) => return Ok(()),
                Finding::NotYet => return Err(Code::NotReady),
                Finding::Gone => return Err(Code::Pruned),
                Finding::Absent => {}
            }
        }
        Err(keys.refusal(standing))
    }

    /// The rows that may be searched for in every block. For any other key, even the time that the search
    /// took would tell whether a guessed id was paid.
    pub(super) async fn screen(
        &self,
        tip: &Tip,
        rows: &[Asked],
        (question, asker): (Question, &Asker),
        findings: &mut Findings,
    ) -> Vec<Asked> {
        let transfers = Vec::from_iter(rows.iter().map(|&(_, signed)| signed));
        let screened = self.signers.screen(&tip.executed, &transfers, asker).await;
        let has_expired = |asked: &Asked| expiry_of(asked) < tip.whole.time;
        let (mut admitted, mut in_flight, mut untold) = (Vec::new(), Vec::new(), Vec::new());
        for (&asked, screened) in rows.iter().zip(screened) {
            match screened {
                Screened::Key(Ok(standing))
                    if standing.sees_up_to(self.decided_at(&asked, question)) =>
                {
                    admitted.push(asked);
                }
                Screened::Key(Ok(Standing::Until(replacement))) => {
                    in_flight.push((asked, replacement))
                }
                Screened::Key(Ok(_)) => untold.push(asked),
                Screened::Key(Err(code)) if has_expired(&asked) => findings.refuse(asked, code),
                Screened::Ordered(position) if position.height <= tip.whole.height => {
                    findings.locate(position, asked);
                }
                Screened::Key(Err(_)) | Screened::Ordered(_) => findings.unreadable.push(asked),
            }
        }
        let sought =
            Vec::from_iter(in_flight.iter().map(|&((_, signed), at)| (signed.transfer, at)));
        let found = self.signers.search_before(&sought).await;
        let in_flight = in_flight.into_iter().map(|(asked, _)| asked);
        untold.extend(findings.record(in_flight.zip(found)));
        for asked in untold {
            match has_expired(&asked) {
                true => findings.unsearched.push(asked),
                false => findings.unordered.push(asked),
            }
        }
        admitted
    }
}
