//! Looking up a balance or a transfer.

use std::{fmt, sync::Arc};

use anyhow::{Context, Result};
use clap::Args;
use serde::Serialize;
use tollway_client::Client;
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Code, Height, Payee, Position, SignedTransfer, Timestamp,
    TransferId,
    api::{self, Stage},
};

use super::{describe::describe, mandates::Standing};
use crate::{
    audit,
    connection::{Connection, explain},
    exit::Exit,
    key_options::KeyOptions,
};

#[derive(Args)]
pub struct BalanceOptions {
    #[command(flatten)]
    pub first: OneBalance,
    /// With more accounts it lists only their balances.
    #[arg(help_heading = None)]
    pub more: Vec<AccountId>,
}

#[derive(Args)]
pub struct OneBalance {
    /// The account's number.
    account: AccountId,
    /// Take in every block up to this one, waiting for it to settle [default: the latest]
    #[arg(long, value_name = "HEIGHT")]
    min_height: Option<Height>,
    #[command(flatten)]
    key: KeyOptions,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Args)]
pub struct TransferOptions {
    /// The account that sent it.
    from: AccountId,
    /// Its id, as `pay` shows it.
    id: TransferId,
    /// Its expiry in milliseconds since 1970, without which only a follower finds an old transfer.
    #[arg(long, value_name = "MS")]
    expires_at: Option<Timestamp>,
    #[command(flatten)]
    key: KeyOptions,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
pub struct Balance {
    #[serde(flatten)]
    account: api::Account,
    /// What a payment's fee limit exceeds its fee by. It is left out of `spendable`.
    #[serde(skip)]
    margin: Amount,
}

#[derive(Serialize)]
pub struct Report(api::TransferReport);

#[derive(Serialize)]
pub struct Balances(Vec<api::Balance>);

impl Balance {
    /// A fee limit must reach the fee of genesis after a cut, and the coming fee before a rise.
    fn new(mut account: api::Account, spec: &ChainSpec) -> Self {
        let payee = Payee::Account(AccountId::FEE_COLLECTOR);
        let fee = spec.begun_epoch().rules().fee;
        let margin = spec.fee_limit(&payee, Amount::ZERO).checked_sub(fee).unwrap_or_default();
        account.spendable = account.spendable.checked_sub(margin).unwrap_or_default();
        Self { account, margin }
    }
}

impl OneBalance {
    async fn client_and_height(&self) -> Result<(Client, Height)> {
        let client = self.connection.client_as(&self.key)?;
        let min_height = match self.min_height {
            Some(height) => height,
            None => client.latest_block(*self.connection.timeout).await.map_err(explain)?.height,
        };
        Ok((client, min_height))
    }

    pub async fn read(&self) -> Result<(api::Account, Arc<ChainSpec>)> {
        let (client, min_height) = self.client_and_height().await?;
        match client.balance(self.account, Some(min_height), *self.connection.timeout).await {
            Ok(account) => Ok((account, client.spec().clone())),
            // From this call alone it is proved, and not just the last thing that some node said.
            Err(error) if error.code() == Some(Code::UnknownAccount) => {
                Err(anyhow::Error::new(error).context(Exit::Refused))
            }
            Err(error) => Err(explain(error)),
        }
    }
}

pub async fn balances(BalanceOptions { first: options, more }: BalanceOptions) -> Result<Balances> {
    let (client, min_height) = options.client_and_height().await?;
    let accounts = [&[options.account], &more[..]].concat();
    let found = client.balances(&accounts, Some(min_height), *options.connection.timeout).await;
    let existing = |(found, account): (Option<api::Balance>, AccountId)| {
        found
            .with_context(|| format!("account {account} does not exist yet"))
            .context(Exit::Refused)
    };
    found
        .map_err(explain)?
        .into_iter()
        .zip(accounts)
        .map(existing)
        .collect::<Result<_>>()
        .map(Balances)
}

pub async fn balance(options: OneBalance) -> Result<Balance> {
    let (account, spec) = options.read().await?;
    Ok(Balance::new(account, &spec))
}

pub async fn transfer(options: TransferOptions) -> Result<Report> {
    let TransferOptions { from, id, expires_at, key, connection } = options;
    let client = connection.client_as(&key)?;
    let report = client.transfer(from, id, expires_at, *connection.timeout).await;
    let report = report.map_err(explain)?;
    if (report.status, expires_at) == (Stage::Unknown, None)
        && let Some(old) =
            audit::find(&client, (from, id), audit::Unreachable::IsSkipped, *connection.timeout)
                .await
    {
        return Ok(Report(old));
    }
    Ok(Report(report))
}

impl fmt::Display for Balances {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines = self.0.iter().map(|api::Balance { account, balance, height }| {
            format!("Account {account} holds {balance} after block {height}.")
        });
        formatter.write_str(&Vec::from_iter(lines).join("\n"))
    }
}

impl fmt::Display for Balance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let api::Account { account, balance, height, spendable, .. } = self.account;
        write!(
            formatter,
            "Account {account} holds {balance} after block {height} (verified against genesis).\n\
             The node says that it can spend {spendable} now."
        )?;
        if self.margin > Amount::ZERO {
            let margin = self.margin;
            write!(
                formatter,
                " A payment must also reserve {margin} more than its fee, which is not charged."
            )?;
        }
        let Some(profile) = &self.account.profile else { return Ok(()) };
        if profile.frozen {
            write!(
                formatter,
                "\n  frozen      until its controller unfreezes it or replaces its key"
            )?;
        }
        if let Some(controller) = profile.controller {
            write!(formatter, "\n  controller  account {controller}")?;
        }
        if profile.tap_counter > 0 {
            write!(formatter, "\n  last tap    {}", profile.tap_counter)?;
        }
        for &mandate in &profile.mandates {
            write!(formatter, "\n  mandate     {}", Standing(mandate))?;
        }
        profile.holds.iter().try_for_each(|api::Hold { hold, amount, .. }| {
            write!(formatter, "\n  held        {amount} in hold {hold}")
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self.0.status {
            Stage::Unknown => "Unknown to the node asked, which proves nothing. `resolve` does.",
            Stage::Pending => "Accepted by the node asked, and not yet ordered.",
            Stage::Ordered | Stage::Executed => {
                "Ordered (verified against genesis). It has no proved receipt yet."
            }
            Stage::Settled => "Settled (position and receipt verified against genesis).",
        })?;
        if let Some(position @ Position { height, index }) = self.0.position {
            // A cancel has the id of the payment that it cancels, and must not be taken for that.
            let transfer = self.0.transfer.map(|it| SignedTransfer::from(it).transfer);
            if let Some(transfer) = transfer.filter(|it| it.action().is_some()) {
                write!(formatter, "\n{}", describe(&transfer, position, None))?;
            }
            write!(formatter, "\n  position  block {height}, index {index}")?;
        }
        if let Some(receipt) = self.0.receipt {
            write!(formatter, "\n  fee       {}", receipt.fee)?;
            if let Some(account) = receipt.opened {
                write!(formatter, "\n  opened    account {account}")?;
            }
        }
        Ok(())
    }
}
