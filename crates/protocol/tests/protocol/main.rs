//! The formats and proofs, through the public interface.

mod access;
mod blocks;
mod certificates;
mod changes;
mod committee;
mod encodings;
mod lanes;
mod merkle;
mod payees;
mod signatures;
mod slices;
