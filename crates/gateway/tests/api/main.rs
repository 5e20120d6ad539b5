//! The HTTP API of a real node, which is a network by itself.

#![allow(clippy::disallowed_methods, clippy::disallowed_macros, reason = "never simulated")]

mod bad_input;
mod browsers;
mod commits;
mod connections;
#[path = "../../../../fuzz/src/edits.rs"]
mod edits;
mod fuzz;
mod keys;
mod long_json;
#[cfg(target_os = "linux")]
mod memory;
mod open_block;
mod payments;
mod privacy;
mod reads;
mod served;
mod strangers;
