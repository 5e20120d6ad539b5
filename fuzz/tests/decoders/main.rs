//! Damaged input to every decoder of the protocol.

mod access;
mod clients;
mod epochs;
mod lanes;
mod p2p;
mod settings;
