//! Many balances or blocks in one request to one node.

use tollway_protocol::{
    AccountId, Height,
    api::{self, Balance, Hex},
};

use super::{Node, Read, require};
use crate::Error;

impl Node {
    /// The page's blocks are verified, and without an account it is checked to leave no position out.
    /// What is at each position, and which are an account's, is the node's word.
    pub async fn entries(&self, query: api::EntriesQuery) -> Result<api::Entries, Error> {
        let mut page: api::Entries = self.json(Read::long("entries", query)).await?;
        self.verifier.prepare(&mut page.proof.0).await?;
        page.proof.0.verify(self.spec())?;
        require(page.answers(&query), "it skips or repeats").map(|()| page)
    }

    /// Each of `leaves` lists accounts that one proof covers.
    pub(crate) async fn proved_balances(
        &self,
        leaves: &[Vec<AccountId>],
        min_height: Height,
    ) -> Result<Vec<Balance>, Error> {
        let numbers = api::AccountList(leaves.iter().map(|leaf| leaf[0]).collect());
        let query = api::BalancesQuery { numbers, min_height: Some(min_height), proof: true };
        let answer: api::Balances = self.json(Read::long("accounts", query)).await?;
        require(answer.proofs.len() == leaves.len(), "it lacks a proof")?;
        let mut balances = Vec::new();
        for (Hex(mut proof), leaf) in answer.proofs.into_iter().zip(leaves) {
            self.verifier.prepare(&mut proof.finality).await?;
            for &account in leaf {
                let (balance, height) = proof.verify(self.spec(), account)?;
                require(height >= min_height, "it is older than was asked for")?;
                balances.push(Balance { account, balance, height });
            }
        }
        Ok(balances)
    }
}
