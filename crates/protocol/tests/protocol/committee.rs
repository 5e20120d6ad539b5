//! A network whose validators will finalize whatever a test hands them, with real signatures.

use commonware_consensus::{
    simplex::types::{Finalize, Proposal},
    types::View,
};
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use tollway_protocol::{
    Amount, ChainSpec, EngineFinalization, Finality, Genesis, Hash, Header, Height, Rules,
    StateSummary, ValidatorSecret, limits::PROTOCOL_VERSION,
};

pub struct Committee {
    pub spec: ChainSpec,
    pub secrets: Vec<ValidatorSecret>,
}

impl Committee {
    /// Networks of different `number` have the same validators.
    pub fn new(number: u8, validators: u8) -> Self {
        let secrets: Vec<_> =
            (0..validators).map(|at| ValidatorSecret::from_seed([at; 32])).collect();
        let genesis = Genesis {
            version: PROTOCOL_VERSION,
            name: format!("test {number}"),
            rules: Rules::default(),
            validators: secrets.iter().map(ValidatorSecret::public).collect(),
            account_keys: Hash::ZERO,
            supply: Amount::ZERO,
            state: StateSummary {
                height: Height::GENESIS,
                accounts: 10,
                balances_root: Hash::ZERO,
                keys_root: Hash::ZERO,
                openings: StateSummary::hash_openings(&[]),
                burn: Hash::ZERO,
            },
        };
        Self { spec: ChainSpec::new(genesis).unwrap(), secrets }
    }

    /// Finalized by the first quorum of validators.
    pub fn finality(&self, header: Header) -> Finality {
        let round = self.spec.newest_epoch().round(header.view + 1);
        let proposal = Proposal::new(round, View::zero(), header.hash().into());
        let vote = |secret| {
            Finalize::sign(&self.spec.newest_epoch().vote_signer(secret)?, proposal.clone())
        };
        let votes: Vec<_> =
            self.secrets[..self.spec.newest_epoch().quorum()].iter().flat_map(vote).collect();
        let (keys, votes) = (self.spec.newest_epoch().vote_verifier(), non_empty![@votes.iter()]);
        let finalization = EngineFinalization::from_finalizes(keys, votes, &Sequential).unwrap();
        Finality { header, descendants: [].into(), finalization: (&finalization).into() }
    }
}
