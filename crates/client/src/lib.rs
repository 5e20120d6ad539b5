//! A Tollway client that trusts only genesis.
//!
//! - [`Client::deliver`] takes signed transfers to an [`Outcome`] each, through whichever nodes
//!   work. [`Client::pipeline`] does the same for an endless flow.
//! - [`Node`] makes one attempt at one node, and shows each verified [`Answer`].
//! - [`submitter`] and [`AnswerChecker`] are the retries and the checks with no I/O, for another
//!   transport or a simulation.
//! - On a private network, reads need [`Client::with_signer`]. Payments and their receipts do not.
//!
//! # Paying exactly once
//!
//! The same signed bytes are ordered at most once, however often they are sent. So sign, save,
//! and only then deliver. After a crash, deliver the saved bytes again, or [`Client::resolve`]
//! them. Sign the payment anew only after [`Outcome::Expired`] or [`Outcome::Refused`].
//!
//! ```no_run
//! # use std::time::Duration;
//! # use tollway_client::{Client, Outcome};
//! # use tollway_protocol::{AccountId, Amount, Payee, SecretKey};
//! # async fn pay(client: Client, key: SecretKey, save: impl Fn(&[u8])) {
//! let unsigned = client.new_transfer(AccountId(1), Payee::Account(AccountId(2)), Amount(250));
//! let signed = unsigned.sign(client.spec(), &key);
//! save(&tollway_protocol::encode(&signed));
//! match &client.deliver(&[signed], Duration::from_secs(60)).await[0] {
//!     Outcome::Certified { position, .. } => println!("paid in block {}", position.height),
//!     Outcome::Duplicate(holder) => println!("its id is taken by {:?}", holder.signed),
//!     Outcome::Refused(_) | Outcome::Expired { .. } => println!("not paid"),
//!     Outcome::Unknown { .. } => println!("keep the saved bytes, and ask again later"),
//! }
//! # }
//! ```

mod attempt;
mod attested;
mod client;
mod connections;
mod error;
mod limits;
mod node;
mod outcome;
mod per_runtime;
mod pipeline;
mod reader;
mod resolver;
mod signer;
pub mod submitter;
mod timing;

pub use attempt::{Answer, AnswerChecker, Attempt};
pub use client::Client;
pub use error::Error;
pub use limits::SLACK_INTERVALS;
pub use node::Node;
pub use outcome::{Holder, Outcome};
pub use pipeline::{Delivered, Intake, Outcomes, Policy, Tag};
pub use signer::Signer;
