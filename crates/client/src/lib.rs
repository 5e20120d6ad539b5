//! A Tollway client that trusts only genesis.
//!
//! - [`Client::pay`] pays an order at most once, with nothing to save. [`Client::pay_each`] pays many, and
//!   reports each decline and outcome as it happens.
//! - [`Client::pay_within`] is for a gate, which must have an answer by a deadline.
//! - [`Key::outside`] takes the place of a secret key that is kept elsewhere, such as in an HSM.
//! - [`Client::deliver`] takes signed transfers to an [`Outcome`] each, through whichever nodes
//!   work. [`Client::pipeline`] does the same for an endless flow.
//! - [`Client::open_accounts`], [`Client::balances`], [`Client::receipts`] and [`Client::entries`] work in bulk.
//! - [`Node`] makes one attempt at one node, and shows each verified [`Answer`].
//! - [`submitter`] and [`AnswerChecker`] are the retries and the checks with no I/O, for another
//!   transport or a simulation.
//! - On a private network, reads need [`Client::with_signer`]. Payments and their receipts do not.
//!
//! # Paying exactly once
//!
//! Give each payment an order's id and the time that it was placed, and use the same two for every
//! try: after a crash, from another replica, or days later.
//!
//! ```no_run
//! # use std::time::Duration;
//! # use tollway_client::{Client, OrderOutcome};
//! # use tollway_protocol::{AccountId, Amount, Order, OrderError, Payee, SecretKey, Timestamp};
//! # async fn pay(client: Client, key: SecretKey, placed_at: Timestamp) -> Result<(), OrderError> {
//! let (from, to) = (AccountId(1), Payee::Account(AccountId(2)));
//! let order = Order::new("gate-7/1", placed_at, from, to, Amount(250))?;
//! match client.pay(&order, &key, Duration::from_secs(60)).await {
//!     OrderOutcome::Paid(payment) => println!("paid in block {}", payment.position.height),
//!     OrderOutcome::Conflict(payment) => println!("paid on other terms: {:?}", payment.signed),
//!     OrderOutcome::Refused(code) => println!("these terms cannot be paid: {code}"),
//!     OrderOutcome::Expired { .. } | OrderOutcome::Cancelled(_) => println!("never to be paid"),
//!     OrderOutcome::Unknown { .. } => println!("call again with the same order"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! If someone else signs, save the signed bytes before you deliver them. The same bytes are ordered at
//! most once. Have the payment signed anew only after [`Outcome::Expired`] or [`Outcome::Refused`].

mod asking;
mod attempt;
mod attested;
mod bulk;
mod client;
mod connections;
mod declines;
mod error;
mod fares;
mod feed;
mod key;
mod learning;
mod limits;
mod node;
mod order;
mod outcome;
mod per_runtime;
mod pipeline;
mod reader;
mod resolver;
mod search;
mod signer;
mod statements;
pub mod submitter;
mod threads;
mod timing;
mod updates;

pub use attempt::{Answer, AnswerChecker, Attempt};
pub use bulk::{NewAccount, Opening};
pub use client::Client;
pub use error::Error;
pub use key::{Key, SigningError};
pub use limits::SLACK_INTERVALS;
pub use node::Node;
pub use order::{Canceller, OrderOutcome, Payment};
pub use outcome::{Holder, Outcome};
pub use pipeline::{Delivered, Intake, Outcomes, Policy, Tag};
pub use search::{Included, Sought, Unpaid};
pub use signer::Signer;
pub use statements::{Keepers, Listed};
#[doc(hidden)]
pub use threads::off_thread;
pub use updates::{Update, Updates};
