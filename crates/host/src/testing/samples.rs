//! A small committed block, and all that proves it: the valid inputs that fuzzing starts from.

use std::sync::Arc;

use tollway_ledger::State;
use tollway_protocol::{
    AccountId, Amount, BalanceProof, Batch, Block, Certificate, ChainSpec, Finality, LaneTip,
    Payee, SecretKey, SignedTransfer, Timestamp, Transfer, TransferId,
};

use crate::testing::Testbed;

const ACCOUNTS: u64 = 20;

pub struct Samples {
    pub spec: Arc<ChainSpec>,
    /// Every account's.
    pub key: SecretKey,
    pub before: State,
    /// The block carries its own state, as with k = 0.
    pub after: State,
    pub block: Block,
    pub finality: Finality,
}

impl Samples {
    #[expect(clippy::new_without_default, reason = "only tests make one")]
    pub fn new() -> Self {
        let mut samples = None;
        Testbed::run(4, 1, async |testbed| samples = Some(Self::of(&testbed)));
        samples.expect("the testbed ran")
    }

    fn of(testbed: &Testbed) -> Self {
        let (spec, key) = (testbed.spec.clone(), SecretKey::from_seed([1; 32]));
        let balances: Vec<_> = (0..ACCOUNTS).map(|number| Amount(1000 + number)).collect();
        let before = State::genesis(&balances, key.public().0.repeat(balances.len()).into());
        let sign = |number: u8| {
            let to =
                if number == 1 { Payee::New(key.public()) } else { Payee::Account(AccountId(9)) };
            let transfer = Transfer {
                from: AccountId(number.into()),
                to,
                amount: Amount(5),
                fee_limit: spec.genesis().rules.opening_fee,
                id: TransferId([number; 16]),
                expires_at: Timestamp(2000),
            };
            transfer.sign(&spec, &key)
        };
        let batches = [(0, Batch::new(&[0, 1].map(sign))), (2, Batch::new(&[sign(3)]))];
        let batches = batches.map(|(lane, batch)| (lane, Arc::new(batch))).into();
        let ordered = [0, 1, 3].map(|number| sign(number).transfer);
        let after =
            before.execute(&spec.genesis().rules, Timestamp(1000), &ordered.each_ref()).unwrap();
        let (genesis, lanes) = (spec.genesis_header(), vec![LaneTip::default(); 4]);
        let block = Block::seal(&genesis, 3, Timestamp(1000), *after.summary(), batches, lanes);
        let finality = testbed.finality(block.header().clone());
        Self { spec, key, before, after, block, finality }
    }

    /// A payment, and the opening of an account.
    pub fn transfers(&self) -> Vec<SignedTransfer> {
        self.block.transfers().take(2).copied().collect()
    }

    pub fn certificate(&self) -> Certificate {
        let inclusion = self.block.prove(self.finality.clone(), 0, vec![0, 1]);
        Certificate { transfers: self.transfers(), inclusion }
    }

    pub fn balance_proof(&self, account: AccountId) -> BalanceProof {
        let path = self.after.prove(account).unwrap().unwrap();
        BalanceProof { finality: self.finality.clone(), leaf: path.leaf, siblings: path.siblings }
    }

    /// Puts the true finalization in, so that damage elsewhere is met without a pairing.
    pub fn vouch_for(&self, finality: &mut Finality) {
        finality.finalization = self.finality.finalization.clone();
    }
}
