//! The `tollway` program as an operator meets it: real processes, sockets and files.

mod ceremony;
mod deploy;
mod devnet;
mod export;
mod history;
mod init;
mod node;
mod program;
mod traffic;
