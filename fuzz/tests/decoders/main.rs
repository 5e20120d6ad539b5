//! Damaged input to every decoder of the protocol.

mod access;
mod clients;
mod epochs;
mod lanes;
mod long_lists;
mod p2p;
mod settings;
