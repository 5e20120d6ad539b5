//! The formats and proofs, through the public interface.

mod certificates;
mod committee;
mod encodings;
mod merkle;
mod signatures;
