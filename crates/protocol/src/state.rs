//! The state after a block, as headers carry it, and proofs of balances and receipts against it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, Certificate, ChainSpec, Finality, Hash, Height, Position, ProofError, Rules,
    encode,
    limits::{BRANCH_CHILDREN, LEAF_BALANCES},
};

/// Everything that executing the chain up to `height` produced, in a few hashes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct StateSummary {
    pub height: Height,
    pub accounts: u32,
    pub balances_root: Hash,
    /// Commits to the keys of the accounts opened since genesis.
    pub keys_root: Hash,
    /// Commits to which transfers of this block opened accounts, and to its fees: see
    /// [`Self::hash_receipts`].
    pub openings: Hash,
    /// The result of every burn so far, so that no validator can skip one.
    pub burn: Hash,
}

impl StateSummary {
    /// The state root.
    pub fn root(&self) -> Hash {
        Hash::tagged("tollway/state", self)
    }

    /// Whether this is a first state whose accounts have controllers, holds or the like from an earlier network.
    pub fn is_genesis_with_profiles(&self) -> bool {
        self.height == Height::GENESIS && self.burn != Hash::ZERO
    }

    /// What `balances_root` is from the first transfer of version 3, and `keys_root` from that of version 4.
    pub fn hash_salted(tree_root: Hash, salt: Hash) -> Hash {
        Hash::tagged("tollway/salted", &(tree_root, salt))
    }

    /// `indexes` are those of a block's transfers that open accounts, ascending.
    pub fn hash_openings(indexes: &[u32]) -> Hash {
        Hash::tagged("tollway/openings", &indexes)
    }

    /// What `openings` is after a block that was executed by these rules.
    ///
    /// It covers the fees wherever they are not those of genesis. So a client that has missed a change
    /// fails to verify a receipt, and never gives a wrong fee as proved.
    pub fn hash_receipts(rules: &Rules, openings: &[u32]) -> Hash {
        match rules.genesis_fees {
            None => Self::hash_openings(openings),
            Some(_) => Hash::tagged("tollway/receipts", &(rules.fees(), openings)),
        }
    }

    /// The levels of branches above the leaves: the fewest that hold every account.
    fn balances_depth(&self) -> usize {
        let leaves = (self.accounts as usize).div_ceil(LEAF_BALANCES);
        (0..).take_while(|&depth| BRANCH_CHILDREN.pow(depth) < leaves).count()
    }
}

/// Proof of a settled balance.
///
/// A leaf is hashed as its encoding, padded with zero balances. A branch is the hash of its
/// children's hashes, with [`Hash::ZERO`] for a child that holds no account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceProof {
    /// The committed block that carries the state.
    pub finality: Finality,
    pub leaf: [Amount; LEAF_BALANCES],
    /// At each level from the leaf up, the other children in order. If the root is salted, one more group
    /// has the salt and two zeros.
    pub siblings: Vec<[Hash; BRANCH_CHILDREN - 1]>,
}

impl BalanceProof {
    /// The account's balance, and the height after which it held.
    pub fn verify(
        &self,
        spec: &ChainSpec,
        account: AccountId,
    ) -> Result<(Amount, Height), ProofError> {
        // A final slice carries the same state as its block will.
        let state = &self.finality.verify_prefix(spec)?.carried;
        let groups = self.siblings.split_at_checked(state.balances_depth());
        let (path, salt) = match groups.filter(|_| account.0 < state.accounts) {
            Some((path, [])) => (path, None),
            Some((path, &[[salt, Hash::ZERO, Hash::ZERO]])) => (path, Some(salt)),
            _ => return Err(ProofError::State),
        };
        let mut hash = Hash::of(&[&encode(&self.leaf)]);
        let mut index = account.index() / LEAF_BALANCES;
        for siblings in path {
            let mut children = siblings.map(|sibling| sibling.0).to_vec();
            children.insert(index % BRANCH_CHILDREN, hash.0);
            hash = Hash::of(&[children.as_flattened()]);
            index /= BRANCH_CHILDREN;
        }
        if salt.map_or(hash, |salt| StateSummary::hash_salted(hash, salt)) != state.balances_root {
            return Err(ProofError::Path);
        }
        Ok((self.leaf[account.index() % LEAF_BALANCES], state.height))
    }
}

/// What executing a transfer did, beyond moving its amount. An ordered transfer cannot fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Receipt {
    pub position: Position,
    pub fee: Amount,
    /// The account that it opened.
    pub opened: Option<AccountId>,
}

impl Receipt {
    /// `accounts` is how many exist after the block, and `openings` is as for
    /// [`StateSummary::hash_openings`].
    pub fn new(position: Position, fee: Amount, accounts: u32, openings: &[u32]) -> Self {
        let opened = openings.binary_search(&position.index).ok();
        let opened = opened.map(|rank| AccountId(accounts - (openings.len() - rank) as u32));
        Self { position, fee, opened }
    }
}

/// Proof of settled receipts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptProof {
    pub certificate: Certificate,
    /// The committed block that carries the state after the transfers' block.
    pub settlement: Finality,
    pub openings: Vec<u32>,
}

impl ReceiptProof {
    /// A receipt for each of the certificate's transfers.
    pub fn verify(&self, spec: &ChainSpec) -> Result<Vec<Receipt>, ProofError> {
        let positions = self.certificate.verify(spec)?;
        let state = &self.settlement.verify(spec)?.carried;
        let rules = spec.epoch_at(state.height).rules();
        if state.height != self.certificate.inclusion.finality.header.height
            || state.openings != StateSummary::hash_receipts(rules, &self.openings)
        {
            return Err(ProofError::State);
        }
        let fees = self.certificate.transfers.iter().map(|t| t.transfer.fee(rules));
        let receipt = |(position, fee)| Receipt::new(position, fee, state.accounts, &self.openings);
        Ok(positions.into_iter().zip(fees).map(receipt).collect())
    }
}
