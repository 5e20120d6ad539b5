//! One node's view of a network on the deterministic runtime, with every validator's key.

use std::{
    iter::successors,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use commonware_consensus::{
    simplex::types::{Finalize, Notarization, Notarize, Nullification, Nullify, Proposal},
    types::{Epoch, Round, View},
};
use commonware_cryptography::sha256;
use commonware_parallel::Sequential;
use commonware_runtime::{Runner, Supervisor, deterministic};
use commonware_utils::non_empty;
use tollway_ledger::State;
use tollway_protocol::{
    Amount, ChainSpec, EngineFinalization, Finality, Genesis, Hash, Header, Height, Rules,
    Timestamp, ValidatorSecret, VoteScheme, limits::PROTOCOL_VERSION,
};

use crate::{Host, Workers};

pub struct Testbed {
    context: deterministic::Context,
    pub host: Host,
    pub spec: Arc<ChainSpec>,
    signers: Vec<VoteScheme>,
    /// How many requests the node has sent to scripted peers.
    pub requests: Arc<AtomicUsize>,
}

impl Testbed {
    pub fn run(validators: u8, k: u64, test: impl AsyncFnOnce(Self)) {
        let runner = deterministic::Runner::timed(Duration::from_secs(600));
        runner.start(|context| test(Self::new(context, "test", validators, k)));
    }

    /// The same validators on the same disk, under another genesis.
    pub fn other_spec(&self) -> Self {
        Self::new(self.context(), "other", self.signers.len() as u8, self.spec.k())
    }

    fn new(context: deterministic::Context, name: &str, validators: u8, k: u64) -> Self {
        let secrets: Vec<_> =
            (0..validators).map(|number| ValidatorSecret::from_seed([number; 32])).collect();
        let genesis = Genesis {
            version: PROTOCOL_VERSION,
            name: name.into(),
            rules: Rules { k, ..Rules::default() },
            validators: secrets.iter().map(ValidatorSecret::public).collect(),
            account_keys: Hash::ZERO,
            supply: Amount(1),
            state: *State::genesis(&[Amount(1)], vec![0; 32].into()).summary(),
        };
        let spec = Arc::new(ChainSpec::new(genesis).unwrap());
        let signers = secrets
            .iter()
            .map(|secret| spec.epoch_at(Height::GENESIS).vote_signer(secret).unwrap())
            .collect();
        let workers = Workers::Simulated(Arc::new(|_| Duration::from_millis(1)));
        let host = Host::new(context.child("host"), workers);
        Self { context, host, spec, signers, requests: Arc::default() }
    }

    pub fn context(&self) -> deterministic::Context {
        self.context.child("node")
    }

    pub fn notarize(&self, voter: usize, view: u64) -> Notarize<VoteScheme, sha256::Digest> {
        Notarize::sign(&self.signers[voter], proposal(view, block_in(view))).unwrap()
    }

    pub fn nullify(&self, voter: usize, view: u64) -> Nullify<VoteScheme> {
        Nullify::sign::<sha256::Digest>(&self.signers[voter], round(view)).unwrap()
    }

    pub fn finalize(&self, voter: usize, view: u64) -> Finalize<VoteScheme, sha256::Digest> {
        Finalize::sign(&self.signers[voter], proposal(view, block_in(view))).unwrap()
    }

    /// Both votes for a block other than the one of [`block_in`].
    pub fn votes_for(
        &self,
        voter: usize,
        view: u64,
        block: Hash,
    ) -> (Notarize<VoteScheme, sha256::Digest>, Finalize<VoteScheme, sha256::Digest>) {
        let (signer, proposal) = (&self.signers[voter], proposal(view, block));
        (
            Notarize::sign(signer, proposal.clone()).unwrap(),
            Finalize::sign(signer, proposal).unwrap(),
        )
    }

    pub fn notarization(
        &self,
        voters: &[usize],
        view: u64,
    ) -> Notarization<VoteScheme, sha256::Digest> {
        let votes: Vec<_> = voters.iter().map(|&voter| self.notarize(voter, view)).collect();
        let keys = self.spec.epoch_at(Height::GENESIS).vote_verifier();
        Notarization::from_notarizes(keys, non_empty![@votes.iter()], &Sequential).unwrap()
    }

    pub fn nullification(&self, voters: &[usize], view: u64) -> Nullification<VoteScheme> {
        let votes: Vec<_> = voters.iter().map(|&voter| self.nullify(voter, view)).collect();
        let keys = self.spec.epoch_at(Height::GENESIS).vote_verifier();
        Nullification::from_nullifies(keys, non_empty![@votes.iter()], &Sequential).unwrap()
    }

    pub fn finalization_by(&self, voters: &[usize], view: u64, block: Hash) -> EngineFinalization {
        let sign = |&voter: &usize| Finalize::sign(&self.signers[voter], proposal(view, block));
        let votes: Vec<_> = voters.iter().map(sign).map(Option::unwrap).collect();
        let keys = self.spec.epoch_at(Height::GENESIS).vote_verifier();
        EngineFinalization::from_finalizes(keys, non_empty![@votes.iter()], &Sequential).unwrap()
    }

    /// Signed by the last validators, and so not by the first, which is the node under test.
    pub fn finalization(&self, view: u64, block: Hash) -> EngineFinalization {
        self.finalization_by(
            &Vec::from_iter(self.spec.epoch_at(Height::GENESIS).faults()..self.signers.len()),
            view,
            block,
        )
    }

    /// Genesis and `blocks` empty blocks, by height. Two chains with different `fork`s share those below
    /// the lower one, and their views and times do not tell them apart.
    pub fn headers(&self, blocks: usize, fork: u64) -> Vec<Header> {
        let child = |parent: &Header| {
            let (height, view) = (parent.height.next(), parent.view + 1);
            let time = Timestamp(2 * view + u64::from(height.0 == fork));
            Some(Header { height, view, time, parent: parent.hash(), ..parent.clone() })
        };
        successors(Some(self.spec.genesis_header()), child).take(blocks + 1).collect()
    }

    pub fn finality(&self, header: Header) -> Finality {
        let finalization = (&self.finalization(header.view, header.hash())).into();
        Finality { header, descendants: [].into(), finalization }
    }
}

/// The hash of the block that votes in `view` are for.
pub fn block_in(view: u64) -> Hash {
    Hash::tagged("block", &view)
}

pub fn round(view: u64) -> Round {
    Round::new(Epoch::zero(), View::new(view))
}

fn proposal(view: u64, block: Hash) -> Proposal<sha256::Digest> {
    Proposal::new(round(view), View::new(view - 1), block.into())
}
