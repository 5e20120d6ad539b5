//! The client as JSON messages, so that a binding for another language only has to pass strings.
//!
//! A request is an object with one key, which names the operation. Values have the shapes of the HTTP API,
//! so a new kind of transfer needs nothing here.
//!
//! | Operations | Need | Are listed in |
//! |---|---|---|
//! | [`call`] | Nothing | `values.rs` |
//! | [`Network::call`] | Genesis | `network.rs` |
//! | [`Session::start`] | Nodes | `requests.rs` |

mod csv_file;
mod failure;
mod keys;
mod network;
mod requests;
mod session;
mod updates;
mod values;

use serde::{Serialize, de::DeserializeOwned};

pub use self::{failure::Failure, network::Network, session::Session, values::call};

fn parse<T: DeserializeOwned>(request: &str) -> Result<T, Failure> {
    serde_json::from_str(request).map_err(Failure::value)
}

fn answer(value: impl Serialize) -> Result<String, Failure> {
    serde_json::to_string(&value).map_err(Failure::value)
}
