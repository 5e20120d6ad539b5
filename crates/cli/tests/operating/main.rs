//! The `tollway` program as its users meet it: real processes, sockets and files.

mod bad_sectors;
mod ceremony;
mod data_folder;
mod deploy;
mod devnet;
mod durability;
mod export;
mod foreign_folders;
mod gaps;
mod history;
mod init;
mod last_resort;
mod launch;
mod leaders;
mod misbehaviour;
mod names;
mod node;
mod orders;
mod paying_twice;
mod payments;
mod privacy;
mod program;
mod proxies;
mod released;
mod surroundings;
mod traffic;
