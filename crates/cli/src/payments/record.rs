//! A payment's file: the signed transfer from before it is sent, and then its certificate.

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tollway_client::Client;
use tollway_datadir::read_json;
use tollway_host::durable::{self, NewFile, Readers};
use tollway_protocol::{
    AccountId, Amount, Boundary, Certificate, ChainSpec, Hash, Payee, Position, PublicKey,
    SignedTransfer,
    api::{self, Hex},
};

use crate::{dated::Dated, exit::Exit};

/// How long to wait for another run that is writing the same file.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_PAUSE: Duration = Duration::from_millis(10);

const UNKNOWN_VALIDATORS: &str =
    "its certificate is not of the validators known here, and there may be later ones";

#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    network: Hash,
    transfer: api::Transfer,
    /// The key that signed it. Where the sender does not exist, nothing else shows the file undamaged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signer: Option<PublicKey>,
    pub certificate: Option<Hex<Certificate>>,
    /// The changes that lead from genesis to the certificate's validators, so that the file needs nothing else.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub epochs: Vec<Hex<Boundary>>,
    /// The account that it opened, from its verified receipt, which nodes may prune later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    opened: Option<AccountId>,
    /// No signature covers `opened`, and a damaged number would be another owner's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    opened_checksum: Option<Hash>,
}

impl Record {
    pub fn new(spec: &ChainSpec, signed: SignedTransfer, signer: Option<PublicKey>) -> Self {
        let (network, transfer) = (spec.id(), signed.into());
        Self {
            network,
            transfer,
            signer,
            certificate: None,
            epochs: Vec::new(),
            opened: None,
            opened_checksum: None,
        }
    }

    pub fn is_for(&self, spec: &ChainSpec) -> bool {
        self.network == spec.id()
    }

    pub fn has_terms(&self, from: AccountId, (to, amount): (Payee, Amount)) -> bool {
        let saved = self.signed().transfer;
        (saved.from, saved.to.with_key(None), saved.amount) == (from, to.with_key(None), amount)
    }

    pub fn is_version_of(&self, other: &Self) -> bool {
        self.signed().transfer.is_version_of(&other.signed().transfer)
    }

    /// The ledger has taken this version of it.
    pub fn adopt(&mut self, spec: &ChainSpec, version: SignedTransfer, certificate: &Certificate) {
        if version != self.signed() {
            self.signer = self.signer.filter(|signer| version.is_signed_by(spec, signer));
            self.transfer = version.into();
        }
        self.certify(spec, certificate);
    }

    pub fn certify(&mut self, spec: &ChainSpec, certificate: &Certificate) {
        self.certificate = Some(Hex(certificate.clone()));
        self.epochs = spec.boundaries_of_committees().cloned().map(Hex).collect();
    }

    /// Saves this, or reads what another run has saved first. Only that may be sent.
    pub fn create_or_read(self, path: &Path, spec: &ChainSpec) -> Result<Self> {
        let cannot_write = || format!("cannot write {}", path.display());
        // Whoever made one of the folders may have died before it synced that.
        let draft = durable::create_folder(durable::folder_of(path))
            .and_then(|()| durable::sync_folder_names(path))
            .and_then(|()| self.draft(path));
        match draft.and_then(NewFile::finish) {
            Ok(()) => Ok(self),
            Err(_) if path.exists() => Self::read_to_send(path, spec),
            Err(error) => Err(error).with_context(cannot_write),
        }
    }

    /// Its writer may have died before the file's name was on disk. If the transfer were sent and a
    /// power cut then took the file, the next run would pay again.
    pub fn read_to_send(path: &Path, spec: &ChainSpec) -> Result<Self> {
        let record = Self::read(path, spec)?;
        if record.certificate.is_none() {
            durable::sync_name(path).with_context(|| format!("cannot sync {}", path.display()))?;
        }
        Ok(record)
    }

    pub fn read(path: &Path, spec: &ChainSpec) -> Result<Self> {
        let record: Self = read_json(path)?;
        ensure!(record.is_for(spec), "{} is for another network", path.display());
        Ok(record)
    }

    pub fn signed(&self) -> SignedTransfer {
        self.transfer.into()
    }

    /// The time of the block in its certificate, which [`Self::position`] verifies.
    pub fn dated(&self) -> Option<Dated> {
        self.certificate.as_ref().map(|Hex(it)| it.inclusion.finality.header.time.into())
    }

    pub fn signer(&self) -> Option<PublicKey> {
        self.signer
    }

    pub fn opened(&self) -> Option<AccountId> {
        self.opened.filter(|&account| self.opened_checksum == Some(self.checksum(account)))
    }

    pub fn set_opened(&mut self, opened: Option<AccountId>) {
        (self.opened, self.opened_checksum) =
            (opened, opened.map(|account| self.checksum(account)));
    }

    fn checksum(&self, opened: AccountId) -> Hash {
        Hash::tagged("tollway/opened", &(self.transfer.id, opened))
    }

    /// Whether these are surely the bytes that were signed for this network.
    pub fn is_intact(&self, spec: &ChainSpec) -> bool {
        self.signer.is_some_and(|signer| self.signed().is_signed_by(spec, &signer))
    }

    /// Saves what has been learnt, and returns where.
    ///
    /// This run may have been paused while another finished the payment, and the name was used again.
    /// So it replaces only its own payment, and otherwise writes a file beside it.
    pub fn update(&self, path: &Path) -> Result<PathBuf> {
        let spare = path.with_file_name(format!("{}.json", self.transfer.id));
        let update = || {
            if self.replace_own(path)? {
                return Ok(path.into());
            }
            if !self.replace_own(&spare)? {
                self.draft(&spare)?.finish()?;
            }
            anyhow::Ok(spare)
        };
        update().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns false if `path` does not hold this payment.
    ///
    /// A finished file is never replaced, since its owner may be moving it away at this moment. And
    /// while this run has the lock, no other can finish it.
    fn replace_own(&self, path: &Path) -> Result<bool> {
        let is_same = |saved: &Self| saved.signed() == self.signed();
        let is_outdated = |saved: &Self| saved.certificate.is_none() && self.certificate.is_some();
        let own = self.lock_own(path)?.filter(|(_, saved)| is_same(saved) || is_outdated(saved));
        let Some((_lock, saved)) = own else { return Ok(false) };
        let is_news =
            is_outdated(&saved) || self.opened().is_some_and(|opened| saved.opened != Some(opened));
        if is_news {
            self.draft(path)?.replace()?;
        }
        Ok(true)
    }

    /// The lock on `path` and what it holds, if that is a version of this payment.
    fn lock_own(&self, path: &Path) -> Result<Option<(File, Self)>> {
        let Some(mut file) = lock(path)? else { return Ok(None) };
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let saved = serde_json::from_slice::<Self>(&bytes).ok();
        Ok(saved.filter(|saved| saved.is_version_of(self)).map(|saved| (file, saved)))
    }

    pub fn add_epochs_to(&self, spec: &ChainSpec) -> Result<()> {
        let added = self.epochs.iter().try_for_each(|Hex(boundary)| spec.extend(boundary.clone()));
        added.context(Exit::Unproven)
    }

    /// The position that the certificate proves, if there is one yet.
    pub fn position(&self, spec: &ChainSpec) -> Result<Option<Position>> {
        let Some(Hex(certificate)) = &self.certificate else { return Ok(None) };
        let index = certificate.transfers.iter().position(|signed| *signed == self.signed());
        let index =
            index.context("the certificate is of another transfer").context(Exit::Unproven)?;
        // Version 0.2.0 saved no epochs with a payment.
        if certificate.inclusion.finality.may_be_by_unknown_validators(spec) {
            let advice = anyhow!(
                "{UNKNOWN_VALIDATORS}. Put the network's latest epochs.json beside genesis, or \
                 `resolve` the file, which saves it there"
            );
            return Err(advice.context(Exit::Unknown));
        }
        Ok(Some(certificate.verify(spec).context(Exit::Unproven)?[index]))
    }

    /// The same where there are nodes to ask, since validators that are not known here may have signed it.
    pub async fn position_with(
        &self,
        client: &Client,
        timeout: Duration,
    ) -> Result<Option<Position>> {
        if let Some(Hex(certificate)) = &self.certificate {
            // If they are damaged, the nodes have them too.
            _ = self.add_epochs_to(client.spec());
            let learnt = client.learn_validators_of(&certificate.inclusion.finality, timeout).await;
            learnt.context(UNKNOWN_VALIDATORS).context(Exit::Unknown)?;
            certificate.verify(client.spec()).context(Exit::Unproven)?;
        }
        self.position(client.spec())
    }

    fn draft(&self, path: &Path) -> io::Result<NewFile> {
        let mut draft = NewFile::begin(path, Readers::Owner)?;
        writeln!(draft, "{}", serde_json::to_string_pretty(self)?)?;
        Ok(draft)
    }
}

/// Locks the file that has this name now. `None` if there is none.
fn lock(path: &Path) -> Result<Option<File>> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        match file.try_lock() {
            Ok(()) => {
                let locked = file.metadata()?.ino();
                if fs::metadata(path).is_ok_and(|named| named.ino() == locked) {
                    return Ok(Some(file));
                }
            }
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(LOCK_PAUSE),
            Err(TryLockError::WouldBlock) => bail!("another run has it locked"),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
    }
}
