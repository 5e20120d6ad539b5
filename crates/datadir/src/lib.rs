//! A node's folder as files: reading it while the node is stopped, backing it up, and migrating it.

pub mod backup;
pub mod credential_file;
pub mod data_folder;
mod folder;
pub mod last_state;
pub mod migrate;
pub mod reach;
pub mod search;
pub mod secret_file;
pub mod share_folder;
mod stopped;
mod stopped_journal;

pub use folder::{
    Cluster, ClusterNode, EPOCHS_FILE, Folder, OLD_DATA, OLD_NETWORK, add_saved_epochs, read_json,
};
