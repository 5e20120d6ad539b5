//! A chain with real proofs and no consensus: one process holds every validator's key.

use std::{collections::HashMap, sync::Arc};

use commonware_codec::Encode;
use commonware_consensus::{
    simplex::types::{Finalize, Proposal},
    types::{Epoch, Round, View},
};
use commonware_cryptography::{bls12381::primitives::group::G1, sha256::Digest};
use commonware_math::algebra::Additive;
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use tollway_ledger::State;
use tollway_protocol::{
    Absence, AccountId, Amount, BalanceProof, Batch, BatchHeader, Block, Certificate, ChainSpec,
    EngineFinalization, Finality, Finalization, FreshnessProof, Genesis, Hash, Header, Height,
    LaneTip, Nonce, Payee, Position, ReceiptProof, Rules, SecretKey, SignedHeight, SignedTransfer,
    Survey, Timestamp, Transfer, TransferId, ValidatorSecret, Version, VoteScheme, limits,
    merkle::Tree, test_seed::TestSeed,
};

pub const SEED: TestSeed = TestSeed([7; 32]);
pub const ACCOUNTS: u32 = 100;
pub const OPENING_BALANCE: Amount = Amount(1_000_000_000);

pub struct Chain {
    pub spec: Arc<ChainSpec>,
    secrets: Vec<ValidatorSecret>,
    /// By height, less one.
    blocks: Vec<(Block, Finality)>,
    /// By height.
    states: Vec<State>,
    positions: HashMap<SignedTransfer, Position>,
    /// The last batch of each lane, by validator.
    pub last_batches: Vec<Option<BatchHeader>>,
}

impl Chain {
    pub fn new(validators: u16) -> Self {
        Self::with_lifetime(validators, Rules::default().lifetime_max_ms)
    }

    pub fn with_lifetime(validators: u16, lifetime_max_ms: u64) -> Self {
        let secret = |number| ValidatorSecret::from_seed(SEED.node_seed(number));
        let secrets: Vec<_> = (0..validators).map(secret).collect();
        let keys = (0..ACCOUNTS).flat_map(|number| SEED.account_key(AccountId(number)).public().0);
        let keys: Vec<u8> = keys.collect();
        let account_keys = Hash::of(&[&keys]);
        let state = State::genesis(&[OPENING_BALANCE; ACCOUNTS as usize], keys.into());
        let genesis = Genesis {
            version: limits::PROTOCOL_VERSION,
            name: "scripted".into(),
            rules: Rules {
                k: 1,
                block_interval_ms: 100,
                lifetime_max_ms,
                version: Version::FIRST,
                ..Rules::default()
            },
            validators: secrets.iter().map(ValidatorSecret::public).collect(),
            account_keys,
            supply: Amount(OPENING_BALANCE.0 * u64::from(ACCOUNTS)),
            state: *state.summary(),
        };
        let spec = Arc::new(ChainSpec::new(genesis).unwrap());
        let last_batches = vec![None; secrets.len()];
        Self {
            spec,
            secrets,
            blocks: vec![],
            states: vec![state],
            positions: HashMap::new(),
            last_batches,
        }
    }

    /// A signed payment of 10 to account 99, with a random id.
    pub fn payment(&self, from: AccountId, expires_at: Timestamp) -> SignedTransfer {
        let (to, id) = (Payee::Account(AccountId(99)), TransferId::random());
        let unsigned =
            Transfer { from, to, amount: Amount(10), fee_limit: Amount(1), id, expires_at };
        unsigned.sign(&self.spec, &SEED.account_key(from))
    }

    pub fn tip(&self) -> Header {
        let tip = self.blocks.last().map(|(block, _)| block.header().clone());
        tip.unwrap_or_else(|| self.spec.genesis_header())
    }

    /// Commits `batches`, which the lanes carry in turn, refusing of each the slots beside it.
    pub fn commit(&mut self, time: Timestamp, batches: Vec<(Vec<SignedTransfer>, Vec<usize>)>) {
        let parent = self.tip();
        let mut admitted = Vec::new();
        for (lane, (rows, refused)) in (0..self.secrets.len() as u16).cycle().zip(batches) {
            let batch = Batch::new(&rows);
            self.extend_lane(lane, parent.time, &batch);
            admitted.extend(batch.without(&refused).map(|rest| (lane, Arc::new(rest))));
        }
        let tips = self.last_batches.iter().map(lane_tip).collect();
        let state = self.states.last().unwrap();
        let block = Block::seal(&parent, parent.view + 100, time, *state.summary(), admitted, tips);
        let header = block.header().clone();
        let transfers: Vec<_> = block.transfers().map(|signed| &signed.transfer).collect();
        self.states
            .push(state.execute(self.spec.newest_epoch().rules(), time, &transfers).unwrap());
        for (index, signed) in (0..).zip(block.transfers()) {
            let earlier = self.positions.insert(*signed, Position { height: header.height, index });
            assert_eq!(earlier, None);
        }
        let finalization = self.finalize(&header, 0);
        self.blocks.push((block, Finality { header, descendants: [].into(), finalization }));
    }

    fn extend_lane(&mut self, lane: u16, birth: Timestamp, batch: &Batch) {
        let (gateway, length) = (self.identity(lane).public(), batch.transfers().len() as u16);
        let last = &mut self.last_batches[usize::from(lane)];
        let previous = lane_tip(last);
        *last = Some(BatchHeader { gateway, previous, birth, length, root: batch.digest() });
    }

    pub fn identity(&self, validator: u16) -> &SecretKey {
        &self.secrets[usize::from(validator)].identity
    }

    /// Signed by a quorum, starting from validator `first`.
    pub fn finalize(&self, header: &Header, first: usize) -> Finalization {
        let votes = self.votes(header, first, self.spec.newest_epoch().quorum());
        let (scheme, votes) = (self.spec.newest_epoch().vote_verifier(), non_empty![@votes.iter()]);
        (&EngineFinalization::from_finalizes(scheme, votes, &Sequential).unwrap()).into()
    }

    /// Truly signed by those it names, who are one too few. The engine would not assemble it.
    pub fn finalize_short(&self, header: &Header) -> Finalization {
        let votes = self.votes(header, 0, self.spec.newest_epoch().quorum() - 1);
        let mut signers = vec![0; self.secrets.len().div_ceil(8)];
        let mut sum = G1::zero();
        for vote in &votes {
            let signer = usize::from(vote.attestation.signer);
            signers[signer / 8] |= 1 << (signer % 8);
            sum += vote.attestation.signature.get().unwrap();
        }
        let count = (self.secrets.len() as u64).to_be_bytes();
        Finalization(
            [&votes[0].proposal.encode()[..], &count, &signers, &sum.encode()].concat().into(),
        )
    }

    fn votes(
        &self,
        header: &Header,
        first: usize,
        count: usize,
    ) -> Vec<Finalize<VoteScheme, Digest>> {
        let round = Round::new(Epoch::zero(), View::new(header.view));
        let proposal = Proposal::new(round, View::new(header.view - 100), header.hash().into());
        let vote = |secret| {
            Finalize::sign(&self.spec.newest_epoch().vote_signer(secret).unwrap(), proposal.clone())
                .unwrap()
        };
        self.secrets.iter().cycle().skip(first).take(count).map(vote).collect()
    }

    pub fn position(&self, signed: &SignedTransfer) -> Option<Position> {
        self.positions.get(signed).copied()
    }

    pub fn block(&self, height: Height) -> &(Block, Finality) {
        &self.blocks[height.0 as usize - 1]
    }

    pub fn certificate(&self, Position { height, index }: Position) -> Certificate {
        let (number, slot) = self.block(height).0.locate(index).unwrap();
        self.certificate_of(height, number, vec![slot])
    }

    pub fn certificate_of(&self, height: Height, entry: usize, slots: Vec<u16>) -> Certificate {
        let (block, finality) = self.block(height);
        let batch = block.batches()[entry].transfers();
        let transfers = slots.iter().map(|&slot| batch[usize::from(slot)]).collect();
        Certificate { transfers, inclusion: block.prove(finality.clone(), entry, slots) }
    }

    pub fn absence(&self, validator: u16, transfers: &[SignedTransfer]) -> Absence {
        Absence::sign(&self.spec, validator, self.identity(validator), transfers)
    }

    /// `validators` sign that they have voted for nothing above `height`. The challenge has three nonces.
    pub fn freshness_proof(
        &self,
        nonce: Nonce,
        height: Height,
        validators: impl IntoIterator<Item = u16>,
    ) -> FreshnessProof {
        let tree = Tree::new([Nonce([0; 16]), nonce, Nonce([2; 16])].map(|it| it.leaf()).into());
        let sign = |validator| {
            SignedHeight::sign(&self.spec, validator, self.identity(validator), tree.root(), height)
        };
        let (siblings, heights) = (tree.prove([1]), validators.into_iter().map(sign).collect());
        let survey = Survey { nonces: 3, nonce_number: 1, siblings, heights };
        FreshnessProof { finality: self.block(height).1.clone(), survey }
    }

    /// Of the balance after block `height`, whose child must be committed.
    pub fn balance_proof(&self, account: AccountId, height: Height) -> Option<BalanceProof> {
        let path = self.states[height.0 as usize].prove(account).unwrap()?;
        let finality = self.block(height.next()).1.clone();
        Some(BalanceProof { finality, leaf: path.leaf, siblings: path.siblings })
    }

    /// `None` until the block's child is committed.
    pub fn receipt_proof(&self, certificate: Certificate) -> Option<ReceiptProof> {
        let height = certificate.inclusion.finality.header.height;
        let settlement = self.blocks.get(height.0 as usize)?.1.clone();
        let opens =
            |(_, signed): &(u32, &SignedTransfer)| matches!(signed.transfer.to, Payee::New(_));
        let openings = (0..).zip(self.block(height).0.transfers()).filter(opens);
        let openings = openings.map(|(index, _)| index).collect();
        Some(ReceiptProof { certificate, settlement, openings })
    }
}

fn lane_tip(last_batch: &Option<BatchHeader>) -> LaneTip {
    last_batch.map(|header| header.tip()).unwrap_or_default()
}
