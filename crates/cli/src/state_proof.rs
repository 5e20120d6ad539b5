//! `proof.json`, which ties exported accounts to the chain that they came from, and the part of it that clients get.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::Path,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tollway_client::Included;
use tollway_datadir::read_json;
use tollway_host::durable;
use tollway_ledger::{Profile, ProvedProfiles};
use tollway_protocol::{
    AccountId, Boundary, ChainSpec, Finality, Hash, Height, PublicKey, Rules, StateSummary,
    Version, api::Hex,
};

use crate::{exit::Exit, setup::accounts::Accounts};

pub const PROOF_FILE: &str = "proof.json";
pub const CLIENTS_FILE: &str = "for-clients.json";
pub const ACCOUNTS_FILE: &str = "accounts.csv";

/// What `genesis` and `join` need of the file, whichever version of the protocol wrote it.
#[derive(Deserialize)]
pub struct Coverage {
    state: StateSize,
    /// Older programs did not say.
    leaves_out_transfers: Option<bool>,
    pub rules: Option<Rules>,
    #[serde(default)]
    for_clients: bool,
    /// The whole file, unless an older program wrote it.
    #[serde(skip)]
    proof: Option<Proof>,
}

#[derive(Deserialize)]
struct StateSize {
    height: Height,
    accounts: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Proof {
    pub network: Hash,
    /// What the accounts hash to.
    pub state: StateSummary,
    /// Proves the block that carries `state`. Null if no committed block does.
    pub carrier: Option<Hex<Finality>>,
    /// Proves the last block included, or its last final slice if it was never closed.
    pub block: Option<Hex<Finality>>,
    /// Whether the node knew of a later committed block that has transfers, or that it lacked.
    /// Older programs did not say.
    pub leaves_out_transfers: Option<bool>,
    /// The network's rules, for the next one to keep. Older programs did not say.
    pub rules: Option<Rules>,
    /// The changes that lead from genesis to those rules.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub epochs: Vec<Hex<Boundary>>,
    /// The indexes of the last block's transfers that opened accounts. With them, `state` proves the fees.
    /// Older programs did not say.
    pub openings: Option<Vec<u32>>,
    /// The keys that accounts began with, where the list has others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub first_keys: Vec<(AccountId, PublicKey)>,
    /// From version 2: what shows which keys those others must be.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub profiles: Option<Hex<Vec<u8>>>,
    /// Whether it is a [`ClientsProof`].
    #[serde(default, skip_serializing)]
    pub for_clients: bool,
}

/// What `--in-export` reads of a [`Proof`]: which blocks the export takes in. It tells of no account.
#[derive(Serialize)]
pub struct ClientsProof<'a> {
    for_clients: bool,
    network: Hash,
    state: StateSummary,
    carrier: &'a Option<Hex<Finality>>,
    block: &'a Option<Hex<Finality>>,
    epochs: &'a [Hex<Boundary>],
}

/// The account whose present key the list gives to `account`.
///
/// The list has no freezes, and a frozen key may be a thief's. So there a frozen account goes to its controller.
pub fn heir(
    mut account: AccountId,
    profile: impl Fn(AccountId) -> Result<Profile>,
) -> Result<AccountId> {
    let mut passed = BTreeSet::new();
    while let frozen @ Profile { is_frozen: true, .. } = profile(account)? {
        if !passed.insert(account) {
            return Ok(AccountId::FEE_COLLECTOR);
        }
        account = frozen.unfreezer();
    }
    Ok(account)
}

#[derive(Serialize)]
pub struct Proved {
    accounts: u32,
    height: Height,
    state_root: Hash,
    leaves_out_transfers: Option<bool>,
}

impl Coverage {
    /// That of the proof in the same folder as `file`, if there is one. It must be of the `accounts` in
    /// that file, as far as can be told without the old genesis.
    pub fn beside(file: &Path, accounts: &Accounts) -> Result<Option<Self>> {
        let path = file.with_file_name(PROOF_FILE);
        if !path.try_exists()? {
            return Ok(None);
        }
        let mut coverage: Self = read_json(&path)?;
        ensure!(!coverage.for_clients, only_for_clients(&path));
        let (file, listed, exported) =
            (file.display(), accounts.balances.len(), coverage.state.accounts);
        let advice = "Use the file as `export-state` wrote it";
        ensure!(
            listed == exported,
            "{file} has {listed} accounts, and the {PROOF_FILE} beside it is of {exported}. {advice}"
        );
        // Programs that recorded no rules may have hashed balances in another way.
        if let Some(rules) = coverage.rules {
            let (_, state) = accounts.as_genesis();
            let proof: Proof = read_json(&path)?;
            ensure!(
                state.summary().balances_root == proof.proved_profiles().0.balances_root,
                "{file} has other balances than the {PROOF_FILE} beside it. {advice}"
            );
            // A state names its fees only if they are not those of genesis.
            let changed = Rules { genesis_fees: Some(rules.fees()), ..rules };
            ensure!(
                [rules, changed].iter().any(|rules| proof.has_fees_of(rules) != Some(false)),
                "{} names other fees than its state was made with. {advice}",
                path.display()
            );
            coverage.proof = Some(proof);
        }
        Ok(Some(coverage))
    }

    /// The listed accounts with all else that they had. A frozen one stays frozen, and so keeps its own key.
    pub fn complete(&self, listed: Accounts) -> Result<Accounts> {
        let Some(proof) = self.proof.as_ref().filter(|proof| proof.profiles.is_some()) else {
            return Ok(listed);
        };
        let damaged = || format!("{PROOF_FILE} is damaged. Export the accounts again");
        let profiles = proof.proved_profiles().1.with_context(damaged)?;
        let first_keys = BTreeMap::from_iter(proof.first_keys.iter().copied());
        let own_key = |account| {
            let profile = Some(profiles.get(account)).filter(|profile| profile.is_frozen)?;
            Some((account, profile.key.or(first_keys.get(&account).copied())?))
        };
        let own_keys = Vec::from_iter((0..proof.state.accounts).map(AccountId).filter_map(own_key));
        let accounts = listed.with_keys(&own_keys).with_context(damaged)?;
        Ok(Accounts { profiles: Some(profiles), ..accounts })
    }

    /// The network that a genesis of this version names, so that its cards' taps can still be collected.
    pub fn predecessor(&self, version: Version) -> Option<Hash> {
        let proof = self.proof.as_ref().filter(|_| version >= Version::IN_ORDER)?;
        proof.profiles.as_ref().map(|_| proof.network)
    }

    pub fn ensure_whole(&self, leave_out_above: Option<Height>) -> Result<()> {
        let height = self.state.height;
        if let Some(named) = leave_out_above {
            ensure!(named == height, "the accounts are those after block {height}, not {named}");
            return Ok(());
        }
        let doubt = match self.leaves_out_transfers {
            Some(false) => return Ok(()),
            Some(true) => "your node holds later blocks as committed",
            None => "the program that exported them did not record whether later blocks exist",
        };
        bail!(
            "the accounts are those after block {height}, and {doubt}. Any certified transfers \
             in them would be lost: have genesis made from an export `--through` the highest block. To go \
             on without them, add --leave-out-above {height}"
        )
    }
}

fn only_for_clients(file: &Path) -> String {
    format!(
        "{} is only for `--in-export`, and proves no account. Use the export's own {PROOF_FILE}",
        file.display()
    )
}

/// What to say of a payment that a search of these blocks has ruled out.
pub fn absence(included: &Included) -> String {
    format!("it is not in blocks 1 to {} (verified against genesis)", included.last)
}

impl Proof {
    pub fn for_clients(&self) -> ClientsProof<'_> {
        let Self { carrier, block, epochs, .. } = self;
        let (network, state) = (self.network, self.state);
        ClientsProof { for_clients: true, network, state, carrier, block, epochs }
    }

    /// Checks the proof in `file`, and the accounts beside it.
    pub fn verify(&self, file: &Path, spec: &ChainSpec) -> Result<Proved> {
        ensure!(!self.for_clients, only_for_clients(file));
        let path = durable::folder_of(file).join(ACCOUNTS_FILE);
        let accounts = Accounts::read(&path)?;
        self.check(&accounts, spec).context(Exit::Unproven)?;
        let (state, state_root) = (self.state, self.state.root());
        if self.carrier.is_none() && state != spec.genesis().state {
            let height = state.height;
            let advice = anyhow!(
                "block {height} is committed and the accounts hash to {state_root}, but no \
                 committed block carries that root. Only your own `export-state --through \
                 {height}` can confirm it"
            );
            return Err(advice.context(Exit::Unknown));
        }
        self.check_fees(spec)?;
        Ok(Proved {
            accounts: state.accounts,
            height: state.height,
            state_root,
            leaves_out_transfers: self.leaves_out_transfers,
        })
    }

    /// Which blocks of which chain the export takes in. It adds the file's epochs to `spec`.
    pub fn included(&self, spec: &ChainSpec) -> Result<Included> {
        ensure!(self.network == spec.id(), "it is of another network");
        self.epochs.iter().try_for_each(|Hex(boundary)| spec.extend(boundary.clone()))?;
        let mut anchor = Some(spec.genesis_header()).filter(|_| self.state == spec.genesis().state);
        if let Some(Hex(carrier)) = &self.carrier {
            ensure!(carrier.verify(spec)?.carried == self.state, "its carrier has another state");
            anchor = Some(carrier.header.clone());
        }
        if let Some(Hex(block)) = &self.block {
            ensure!(
                block.verify_prefix(spec)?.height == self.state.height,
                "it proves another block"
            );
            anchor = Some(block.header.clone());
        }
        Ok(Included { anchor: anchor.context("it proves no block")?, last: self.state.height })
    }

    /// The file may have lost its last epochs, so those that it has do not show which fees were in force.
    fn check_fees(&self, spec: &ChainSpec) -> Result<()> {
        let anchor = self.block.as_ref().or(self.carrier.as_ref());
        if self.rules.is_none() || !anchor.is_some_and(|Hex(it)| spec.is_marked(&it.header)) {
            return Ok(());
        }
        match self.has_fees_of(spec.epoch_at(self.state.height).rules()) {
            Some(true) => Ok(()),
            Some(false) => {
                Err(anyhow!("it names other fees than its state was made with")
                    .context(Exit::Unproven))
            }
            None => {
                let advice =
                    anyhow!("its accounts are proved, and its fees are not. Export it again");
                Err(advice.context(Exit::Unknown))
            }
        }
    }

    /// Whether the last block was executed with these fees. `None` if the file does not show its openings.
    fn has_fees_of(&self, rules: &Rules) -> Option<bool> {
        let openings = self.openings.as_deref().unwrap_or_default();
        if StateSummary::hash_receipts(rules, openings) == self.state.openings {
            return Some(true);
        }
        let is_empty = self.block.as_ref().is_some_and(|Hex(block)| block.header.count() == 0);
        if self.openings.is_some() || is_empty { Some(false) } else { None }
    }

    /// With the summary whose roots have no salt.
    fn proved_profiles(&self) -> (StateSummary, Option<ProvedProfiles>) {
        let profiles =
            self.profiles.as_ref().and_then(|it| ProvedProfiles::decode(&it.0, &self.state));
        (profiles.as_ref().map_or(self.state, |it| it.bare_summary), profiles)
    }

    fn check(&self, accounts: &Accounts, spec: &ChainSpec) -> Result<()> {
        self.included(spec)?;
        // The file has neither of these two.
        let in_force = Rules {
            genesis_fees: None,
            version: Version::default(),
            ..*spec.epoch_at(self.state.height).rules()
        };
        ensure!(self.rules.is_none_or(|rules| rules == in_force), "it has other rules");
        let at_first = accounts.with_keys(&self.first_keys).context("it names unknown accounts")?;
        let (bare_summary, profiles) = self.proved_profiles();
        let are_same = at_first.are_those_of(&bare_summary, spec.genesis());
        ensure!(are_same, "{ACCOUNTS_FILE} has other keys or balances");
        let height = self.state.height;
        let has_profiles = self.state.is_genesis_with_profiles()
            || (height > Height::GENESIS && spec.version_at(height) >= Version::FARES);
        if !has_profiles {
            ensure!(self.first_keys.is_empty(), "no key can have been replaced");
            return Ok(());
        }
        let profiles = profiles.context("it does not prove the accounts' profiles")?;
        for account in (0..self.state.accounts).map(AccountId) {
            let heir = heir(account, |account| Ok(profiles.get(account)))?;
            let key = profiles.get(heir).key.or(at_first.key(heir));
            ensure!(
                accounts.key(account) == key,
                "{ACCOUNTS_FILE} has another key for account {account}"
            );
        }
        Ok(())
    }
}

impl fmt::Display for Proved {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { accounts, height, state_root, leaves_out_transfers } = self;
        write!(
            formatter,
            "{ACCOUNTS_FILE} has the {accounts} keys and balances after block {height} (verified \
             against genesis).\n  state root  {state_root}"
        )?;
        formatter.write_str(match leaves_out_transfers {
            Some(false) => "",
            Some(true) => "\nIts node held later transfers, which it leaves out.",
            None => "\nIt does not say whether it leaves out later transfers.",
        })
    }
}
