//! What one node says of one transfer.

use tollway_protocol::{
    AccountId, Position, SignedTransfer, Timestamp, TransferId,
    access::SHOWN_TRANSFER_HEADER,
    api::{self, Hex},
    encode,
};

use super::{NO_QUERY, Node, Read, require};
use crate::Error;

impl Node {
    /// From `ordered` on, `transfer` and `position` are verified. Once `settled`, so is `receipt`.
    /// Until then the receipt is the node's word.
    pub async fn transfer(
        &self,
        from: AccountId,
        id: TransferId,
        expires_at: Option<Timestamp>,
    ) -> Result<api::TransferReport, Error> {
        self.report((from, id), expires_at, None).await
    }

    /// As [`Self::transfer`], but it shows the signed transfer, and so needs no signer.
    pub async fn shown_transfer(
        &self,
        signed: &SignedTransfer,
    ) -> Result<api::TransferReport, Error> {
        let header = (SHOWN_TRANSFER_HEADER, hex::encode(encode(signed)));
        let transfer = signed.transfer;
        self.report((transfer.from, transfer.id), Some(transfer.expires_at), Some(header)).await
    }

    async fn report(
        &self,
        (from, id): (AccountId, TransferId),
        expires_at: Option<Timestamp>,
        header: Option<(&'static str, String)>,
    ) -> Result<api::TransferReport, Error> {
        let path = format!("transfers/{from}/{id}");
        let request = Read { header, ..Read::short(&path, api::TransferQuery { expires_at }) };
        let report: api::TransferReport = self.json(request).await?;
        let signed = report.transfer.map(SignedTransfer::from);
        let is_it = |SignedTransfer { transfer, .. }| {
            (transfer.from, transfer.id) == (from, id)
                && expires_at.is_none_or(|meant| meant == transfer.expires_at)
        };
        require(signed.is_none_or(is_it), "it is about another transfer")?;
        self.verify_report(report).await
    }

    /// The transfer behind a line of the account's statement, verified as in [`Self::transfer`].
    pub async fn statement_line(
        &self,
        account: AccountId,
        position: Position,
    ) -> Result<api::TransferReport, Error> {
        let path = format!("accounts/{account}/statement/{}/{}", position.height, position.index);
        let report: api::TransferReport = self.json(Read::short(&path, NO_QUERY)).await?;
        require(report.position == Some(position), "it is about another position")?;
        self.verify_report(report).await
    }

    async fn verify_report(
        &self,
        mut report: api::TransferReport,
    ) -> Result<api::TransferReport, Error> {
        let signed = report.transfer.map(SignedTransfer::from);
        let find = |transfers: &[SignedTransfer]| transfers.iter().position(|t| Some(*t) == signed);
        let mut position = None;
        if let Some(Hex(certificate)) = &mut report.certificate {
            self.verifier.prepare(&mut certificate.inclusion.finality).await?;
            let positions = certificate.verify(self.spec())?;
            position = find(&certificate.transfers).map(|index| positions[index]);
        }
        let mut receipt = None;
        if let Some(Hex(proof)) = &mut report.receipt_proof {
            self.verifier.prepare(&mut proof.certificate.inclusion.finality).await?;
            self.verifier.prepare(&mut proof.settlement).await?;
            let receipts = proof.verify(self.spec())?;
            receipt = find(&proof.certificate.transfers).map(|index| receipts[index]);
        }

        use api::Stage::{Executed, Ordered, Settled};
        let is_ordered = matches!(report.status, Ordered | Executed | Settled);
        let is_proven = report.position == position
            && is_ordered == position.is_some()
            && report.receipt.is_none_or(|receipt| Some(receipt.position) == position)
            && (report.status != Settled || (receipt.is_some() && report.receipt == receipt));
        require(is_proven, "it claims more than it proves").map(|()| report)
    }
}
