//! Writes down each vote before it leaves, in a file for each start, outside the node's data.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    sync::{Arc, OnceLock},
    time::Instant,
};

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::{Viewable, simplex::types::Vote};
use commonware_cryptography::sha256;
use parking_lot::Mutex;
use tollway_node::{Node, Setup};
use tollway_p2p::{Channel, Link, Outbox, PeerId, To};
use tollway_protocol::{Hash, VoteScheme, encode};

use crate::{
    check::{Act, NodeNumber, VoteLog, moment},
    limits::{CONTROL_POLL, HEADER_LOOKS_MAX},
};

const FOLDER: &str = "votes";

/// What a message on [`Channel::Votes`] says.
pub fn act_of(bytes: Bytes) -> Option<Act> {
    let vote = Vote::<VoteScheme, sha256::Digest>::decode(bytes).ok()?;
    let view = vote.view().get();
    Some(match vote {
        Vote::Notarize(vote) => Act::Notarize { view, block: vote.proposal.payload.into() },
        Vote::Nullify(_) => Act::Nullify { view },
        Vote::Finalize(vote) => Act::Finalize { view, block: vote.proposal.payload.into() },
    })
}

/// What `node` knows as it sends a vote to finalize `view`. If it cannot tell, because it is starting or has
/// left that committee, the vote is its own excuse.
pub fn finalization_known(node: Option<&Node>, view: u64) -> Act {
    let seat = node.map(Node::seat).filter(|seat| seat.witness.entered_view() >= view);
    let known = seat.map(|seat| seat.witness.finalized_view()).filter(|&known| known > 0);
    Act::KnowsFinalized { view: known.unwrap_or(view) }
}

/// What a vote to notarize names.
pub fn block_and_parent_view(bytes: Bytes) -> Option<(Hash, u64)> {
    let Vote::<VoteScheme, sha256::Digest>::Notarize(vote) = Vote::decode(bytes).ok()? else {
        return None;
    };
    Some((vote.proposal.payload.into(), vote.proposal.parent.get()))
}

/// One log for each time that the node was started by the rig. A torn last entry is left out.
pub fn read_vote_logs(node_folder: &Path) -> Result<Vec<VoteLog>> {
    let Ok(files) = fs::read_dir(node_folder.join(FOLDER)) else { return Ok(Vec::new()) };
    let mut logs = Vec::new();
    for file in files {
        let bytes = fs::read(file?.path())?;
        let mut rest = bytes.as_slice();
        if let Ok(validator) = NodeNumber::deserialize(&mut rest) {
            let acts = std::iter::from_fn(|| BorshDeserialize::deserialize(&mut rest).ok());
            logs.push(VoteLog { validator, acts: acts.collect() });
        }
    }
    Ok(logs)
}

pub struct Scribe {
    started: Instant,
    file: Mutex<File>,
    said_voting: Mutex<bool>,
    node: OnceLock<Node>,
}

struct Tapped {
    scribe: Arc<Scribe>,
    outbox: Arc<dyn Outbox>,
}

impl Scribe {
    pub fn create(node_folder: &Path) -> Result<Arc<Self>> {
        let folder = node_folder.join(FOLDER);
        fs::create_dir_all(&folder).with_context(|| format!("creating {}", folder.display()))?;
        let file = File::create_new(folder.join(fs::read_dir(&folder)?.count().to_string()))?;
        let (said_voting, node) = Default::default();
        Ok(Arc::new(Self { started: Instant::now(), file: Mutex::new(file), said_voting, node }))
    }

    pub fn tap(self: &Arc<Self>, link: Link, setup: &Setup) -> Link {
        let me = link.directory.peer_with_identity(&setup.secret.identity.public());
        self.write(&encode(&me.expect("a node is in its own directory").0));
        self.note(Act::Started);
        Link { outbox: Arc::new(Tapped { scribe: self.clone(), outbox: link.outbox }), ..link }
    }

    pub fn watch(self: &Arc<Self>, node: &Node) {
        self.node.get_or_init(|| node.clone());
        let scribe = self.clone();
        node.host.spawn("scribe", async move {
            loop {
                scribe.note_voting();
                tokio::time::sleep(CONTROL_POLL).await;
            }
        });
    }

    fn note_voting(&self) {
        let mut said_voting = self.said_voting.lock();
        let is_voting = self.node.get().is_some_and(|node| node.status().voting);
        if std::mem::replace(&mut *said_voting, is_voting) != is_voting {
            self.note(Act::Voting(is_voting));
        }
    }

    /// A block reaches the store only some time after the vote for it.
    fn note_header(self: Arc<Self>, block: Hash) {
        let Some(node) = self.node.get().cloned() else { return };
        node.host.clone().spawn("scribe_header", async move {
            for _ in 0..HEADER_LOOKS_MAX {
                if let Some(compact) = node.store.compact(block).await {
                    return self.note(Act::Saw(Box::new(compact.header)));
                }
                tokio::time::sleep(CONTROL_POLL).await;
            }
        });
    }

    fn note(&self, act: Act) {
        self.write(&encode(&(moment(self.started.elapsed()), act)));
    }

    /// A failure ends the process at once: a vote that left without being logged would escape the
    /// check, and so would every entry after a torn one.
    fn write(&self, bytes: &[u8]) {
        let mut file = self.file.lock();
        if let Err(error) = file.write_all(bytes) {
            tracing::error!(
                "the node stops: cannot write the log of votes ({error}). Is the disk full or failing?"
            );
            tollway_daemon::exit_with_failure();
        }
    }
}

impl Outbox for Tapped {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        if channel == Channel::Votes {
            let act = act_of(bytes.clone()).expect("only votes travel on this channel");
            if let Act::Notarize { block, .. } = act {
                self.scribe.note_voting();
                self.scribe.clone().note_header(block);
            }
            if let Act::Finalize { view, .. } = act {
                self.scribe.note(finalization_known(self.scribe.node.get(), view));
            }
            self.scribe.note(act);
        }
        self.outbox.send(to, channel, bytes);
    }

    fn block(&self, peer: PeerId) {
        self.outbox.block(peer);
    }
}
