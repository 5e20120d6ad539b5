//! Real validators, under load, are crashed, paused, wiped and corrupted.
//!
//! Every test ends with the same audit: each transfer is where its certificate says or nowhere, each
//! balance that was served was right and fresh, and nobody was seen to vote twice.

mod audit;
mod backups;
mod disks;
mod divergence;
mod history;
mod keys;
mod reads;
mod restarts;
mod second_chain;
mod shares;
mod stops;
mod traffic;
mod trial;
