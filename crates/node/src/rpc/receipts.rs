//! One transfer's status, found by its sender and id, with its certificate and its receipt.

use tollway_protocol::{
    AccountId, Amount, Certificate, Code, Height, Payee, Position, Receipt, ReceiptProof,
    StateSummary, Timestamp, Transfer, TransferId,
    api::{Hex, Stage, TransferReport},
};

use super::{Gateway, Rejection};
use crate::{Tip, store::Search};

impl Gateway {
    /// An id can be used again once it has expired. `expires_at` says which use is meant.
    ///
    /// What is not found is unknown, never expired: the expiry is only the caller's claim, and
    /// with a wrong one the search is of the wrong blocks.
    pub async fn transfer(
        &self,
        from: AccountId,
        id: TransferId,
        expires_at: Option<Timestamp>,
    ) -> Result<TransferReport, Rejection> {
        let tip = self.executed_tip().await?;
        let is_meant = |expiry| expires_at.is_none_or(|meant| meant == expiry);
        let report = |status| blank_report(status, tip.executed.height());

        // A transfer leaves the pending only after it is among the live ids, so look there last.
        let pending = self.pending.lock().get(from, id).copied();
        if let Some(ordered) = self.node.live_ids.find(from, id).filter(|o| is_meant(o.expires_at))
        {
            return self.report_ordered(ordered.position, &tip).await;
        }
        if let Some(signed) = pending.filter(|signed| is_meant(signed.transfer.expires_at)) {
            return Ok(TransferReport { transfer: Some(signed.into()), ..report(Stage::Pending) });
        }
        if let Some(expiry) = expires_at.filter(|&expiry| expiry >= tip.ordered.time) {
            // The live ids move on before the tip does, and after an outage they move a long way.
            return match self.node.live_ids.remembers(expiry) {
                true => Ok(report(Stage::Unknown)),
                false => Err(self.come_back(Code::NotReady)),
            };
        }

        // The store goes by the sender, the id and the expiry alone.
        let sought = Transfer {
            from,
            id,
            expires_at: expires_at.unwrap_or(tip.ordered.time),
            to: Payee::Account(from),
            amount: Amount::ZERO,
            fee_limit: Amount::ZERO,
        };
        if expires_at.is_none() {
            return match self.node.store.find(&sought).await {
                Search::Found(position) => self.report_ordered(position, &tip).await,
                Search::Absent | Search::Pruned => Ok(report(Stage::Unknown)),
            };
        }
        match self.history.search(&[sought]).await[0] {
            Some(Search::Found(position)) => {
                let found = self.report_ordered(position, &tip).await?;
                let is_namesake = found.transfer.is_some_and(|found| !is_meant(found.expires_at));
                Ok(if is_namesake { report(Stage::Unknown) } else { found })
            }
            Some(Search::Absent) => Ok(report(Stage::Unknown)),
            Some(Search::Pruned) => Err(self.come_back(Code::Pruned)),
            None => Err(self.come_back(Code::NotReady)),
        }
    }

    async fn report_ordered(
        &self,
        position: Position,
        tip: &Tip,
    ) -> Result<TransferReport, Rejection> {
        let Position { height, index } = position;
        let excerpts = self.history.excerpts(height, &[index]).await;
        let excerpt = excerpts.map_err(|code| self.come_back(code))?.pop();
        let certificate = excerpt.and_then(|excerpt| {
            let (place, signed) = excerpt.at(index)?;
            Some(Certificate { transfers: vec![*signed], inclusion: excerpt.prove(vec![place]) })
        });
        let certificate = certificate.ok_or_else(|| self.come_back(Code::NotReady))?;
        let signed = certificate.transfers[0];
        let mut report = TransferReport {
            transfer: Some(signed.into()),
            position: Some(position),
            certificate: Some(Hex(certificate.clone())),
            ..blank_report(Stage::Ordered, tip.executed.height())
        };
        if height > tip.executed.height() {
            return Ok(report);
        }
        let after = self.state_after(height, tip).await?;
        let (state, settlement) = after.ok_or_else(|| self.come_back(Code::NotReady))?;
        let openings = self.openings(&state).await.map_err(|code| self.come_back(code))?;
        let fee = signed.transfer.fee(self.rules());
        report.receipt = Some(Receipt::new(position, fee, state.accounts, &openings));
        report.status = if settlement.is_some() { Stage::Settled } else { Stage::Executed };
        report.receipt_proof =
            settlement.map(|settlement| Hex(ReceiptProof { certificate, settlement, openings }));
        Ok(report)
    }

    /// The indexes of the transfers that opened accounts in the block that led to `state`.
    pub(super) async fn openings(&self, state: &StateSummary) -> Result<Vec<u32>, Code> {
        if state.openings == StateSummary::hash_openings(&[]) {
            return Ok(Vec::new());
        }
        let block = self.history.block(state.height).await?;
        let transfers = (0..).zip(block.transfers());
        let openings = transfers.filter(|(_, signed)| matches!(signed.transfer.to, Payee::New(_)));
        Ok(openings.map(|(index, _)| index).collect())
    }
}

fn blank_report(status: Stage, height: Height) -> TransferReport {
    TransferReport {
        status,
        height,
        transfer: None,
        position: None,
        certificate: None,
        receipt: None,
        receipt_proof: None,
    }
}
