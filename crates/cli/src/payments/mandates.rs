//! The options and the reads of mandates, and the money that a treasury has issued through them.

use std::{fmt, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use tollway_client::{Client, Node, Signer};
use tollway_daemon::durations;
use tollway_protocol::{AccountId, Amount, Code, Height, Mandate, Timestamp, Transfer, api};

use super::{look, options::Options};
use crate::{audit::period, connection::explain, dated};

/// How long a refusal's message waits to learn what is left.
const READ_TIME: Duration = Duration::from_secs(2);

#[derive(Args, Clone, Copy, Default)]
pub struct Limit {
    /// The most that the payee may draw in one period, in minor units.
    #[arg(long, value_name = "AMOUNT", requires = "period", value_parser = cap)]
    cap: Option<Amount>,
    /// The length of a period, such as 1d or 31d. Months and years have no one length.
    #[arg(long = "per", value_name = "DURATION", requires = "cap", value_parser = period_length)]
    period: Option<Duration>,
    /// Any moment at which a period begins, such as 2027-01-04T04:30:00+01:00 [default: now, unless
    /// the payee has a mandate with periods of this length]
    #[arg(long, value_name = "TIME", requires = "cap", value_parser = period::start)]
    resets_at: Option<Timestamp>,
}

/// The mandate that a new account begins with.
#[derive(Args, Clone, Copy, Default)]
#[command(mut_arg("cap", |cap| cap.requires("mandate_to")))]
pub struct AtOpening {
    /// An account that may draw from the new one, within --cap and --per.
    #[arg(long, value_name = "ACCOUNT", requires = "cap")]
    mandate_to: Option<AccountId>,
    #[command(flatten)]
    limit: Limit,
}

impl Limit {
    pub fn for_payee(self, to: AccountId) -> Option<Mandate> {
        Some(Mandate { resets_at: self.resets_at, ..Mandate::new(to, self.cap?, self.period?) })
    }
}

impl AtOpening {
    pub fn get(self) -> Option<Mandate> {
        self.limit.for_payee(self.mandate_to?)
    }
}

fn cap(text: &str) -> Result<Amount> {
    let cap = text.parse()?;
    ensure!(cap > Amount::ZERO, "a cap is 1 at least. To end a mandate, use `mandate --revoke`");
    Ok(cap)
}

fn period_length(text: &str) -> Result<Duration> {
    let period = durations::parse_period(text)?;
    let is_whole = period.subsec_nanos().is_multiple_of(1_000_000);
    ensure!(is_whole && !period.is_zero(), "a period is a whole number of milliseconds, and not 0");
    Ok(period)
}

pub fn in_words(cap: Amount, period_ms: u64) -> String {
    format!("{cap} per {}", durations::in_days(Duration::from_millis(period_ms)))
}

/// A mandate and what it has used.
pub struct Standing(pub api::Mandate);

impl fmt::Display for Standing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let api::Mandate { to, cap, period_ms, resets_at, used, .. } = self.0;
        let (limit, end) = (in_words(cap, period_ms), dated::format(resets_at));
        write!(
            formatter,
            "account {to} may draw {limit}, and has used {used} in the period until {end}"
        )
    }
}

#[derive(Serialize)]
pub struct Shown(api::MandateReport);

pub async fn show(payer: AccountId, payee: AccountId, options: &Options) -> Result<Shown> {
    let client = options.connection.client_as(&options.key)?;
    let timeout = *options.connection.timeout;
    // Otherwise `left` would take in transfers that the cap and `used` do not.
    let latest = client.latest_block(timeout).await.map_err(explain)?;
    let query = api::MandateQuery { min_height: Some(latest.height) };
    let read = |node: Node| async move {
        match node.mandate([payer, payee], query).await {
            Err(error) if error.code() != Some(Code::UnknownAccount) => Err(error),
            answer => Ok(answer),
        }
    };
    client.ask_any(timeout, read).await.flatten().map(Shown).map_err(explain)
}

impl fmt::Display for Shown {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let api::MandateReport { payer, payee, height, mandate, left } = self.0;
        match mandate {
            None => write!(
                formatter,
                "Account {payer} has no mandate for account {payee} after block {height}, by one node's word."
            ),
            Some(mandate) => write!(
                formatter,
                "From account {payer}, {}.\nThe node says that it has {left} left now.",
                Standing(mandate)
            ),
        }
    }
}

/// A payee with no credential reads a private network's mandates with its own key.
pub async fn as_reader(client: &Client, transfer: &Transfer, options: &Options) -> Client {
    let needs_key = transfer.drawn_from().is_some()
        && client.nodes().iter().all(|node| node.signer().is_none());
    if needs_key && let Ok(key) = options.key(client).await {
        return client.with_signer(Signer::owner(key));
    }
    client.clone()
}

/// The end of the message about a draw that was refused for its cap. Otherwise it is empty.
pub async fn what_is_left(client: &Client, transfer: &Transfer, refusal: Option<Code>) -> String {
    let (Some(payer), Some(Code::OverCap)) = (transfer.drawn_from(), refusal) else {
        return String::new();
    };
    match client.mandate(payer, transfer.from, READ_TIME).await {
        Ok(api::MandateReport {
            mandate: Some(api::Mandate { cap, resets_at, .. }), left, ..
        }) => {
            format!(", with {left} of {cap} left until {}", dated::format(resets_at))
        }
        _ => String::new(),
    }
}

#[derive(Serialize)]
pub struct Outstanding {
    outstanding: Amount,
    supply: Amount,
    treasury: AccountId,
    in_treasury: Amount,
    height: Height,
    /// On one node's word.
    issuers: Vec<api::Mandate>,
}

pub async fn outstanding(options: look::OneBalance) -> Result<Outstanding> {
    let (account, spec) = options.read().await?;
    let api::Account { account: treasury, balance, height, profile, .. } = account;
    let supply = spec.genesis().supply;
    let outstanding = supply.checked_sub(balance).context("it holds more than the supply")?;
    let issuers = profile.unwrap_or_default().mandates;
    Ok(Outstanding { outstanding, supply, treasury, in_treasury: balance, height, issuers })
}

impl fmt::Display for Outstanding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { outstanding, supply, treasury, in_treasury, height, issuers } = self;
        write!(
            formatter,
            "{outstanding} is outstanding after block {height} (verified against genesis).\n\
             \x20 supply      {supply}\n\
             \x20 treasury    {in_treasury} in account {treasury}"
        )?;
        issuers.iter().try_for_each(|&it| write!(formatter, "\n  issuer      {}", Standing(it)))
    }
}
