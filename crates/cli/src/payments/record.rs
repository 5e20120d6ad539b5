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
use tollway_client::{Client, Key};
use tollway_datadir::read_json;
use tollway_host::durable::{self, NewFile, Readers};
use tollway_protocol::{
    AccountId, Boundary, Certificate, ChainSpec, Hash, Position, PublicKey, SecretKey, Signature,
    SignedTransfer, Transfer,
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
    /// The same for equal payments, and it takes the key that this program was given to derive it. It names the marks of a used file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seal: Option<Hash>,
    /// It was signed while no node could tell the fees or the key's form. It is confirmed before it is sent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    provisional: bool,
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
            seal: None,
            provisional: false,
            certificate: None,
            epochs: Vec::new(),
            opened: None,
            opened_checksum: None,
        }
    }

    /// It has no signature yet, and serves to look for earlier runs with the same terms.
    pub fn unsigned(spec: &ChainSpec, transfer: Transfer, key: &Key) -> Self {
        let blank = SignedTransfer { transfer, signature: Signature([0; 64]) };
        let record = Self::new(spec, blank, Some(key.public()));
        // A signer's signature cannot stand in for the secret, since it may differ each time.
        let secret = key.secret().map_or(key.public().0, SecretKey::seed);
        Self { seal: Some(record.seal_by(secret)), ..record }
    }

    /// The seal that the same terms get under `--sign-with`.
    pub fn public_seal(&self) -> Option<Hash> {
        self.signer.map(|signer| self.seal_by(signer.0))
    }

    fn seal_by(&self, secret: [u8; 32]) -> Hash {
        let Transfer { from, to, amount, .. } = self.signed().transfer;
        Hash::tagged("tollway/seal", &(secret, self.network, from, to.with_key(None), amount))
    }

    pub async fn sign(mut self, spec: &ChainSpec, key: &Key) -> Result<Self> {
        self.transfer.signature = key.sign(spec, self.signed().transfer).await?;
        Ok(self)
    }

    /// `None` in a file that 0.3.0 or an earlier release saved.
    pub fn seal(&self) -> Option<Hash> {
        self.seal
    }

    pub fn provisional(self) -> Self {
        Self { provisional: true, ..self }
    }

    pub fn is_provisional(&self, spec: &ChainSpec) -> bool {
        self.provisional && self.certificate.is_none() && self.is_intact(spec)
    }

    /// Saves `signed` in place of this provisional version, or returns the version that another run has saved.
    pub fn confirm(self, signed: SignedTransfer, path: &Path) -> Result<Self> {
        let confirmed = Self { transfer: signed.into(), provisional: false, ..self };
        let confirm = || {
            // The draft comes first. A run that calls the payment unpaid takes no lock and only removes drafts,
            // and the name may then pass to the next payment.
            let draft = confirmed.draft(path)?;
            let Some((_lock, saved)) = confirmed.lock_own(path)? else { return Ok(confirmed) };
            if !saved.provisional || saved.certificate.is_some() {
                return Ok(saved);
            }
            draft.replace()?;
            anyhow::Ok(confirmed)
        };
        confirm().with_context(|| format!("cannot write {}", path.display()))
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
        (self.certificate, self.provisional) = (Some(Hex(certificate.clone())), false);
        self.epochs = spec.boundaries_of_committees().cloned().map(Hex).collect();
    }

    /// Saves this, or reads what another run has saved first. Only that may be sent.
    pub fn create_or_read(self, path: &Path, spec: &ChainSpec) -> Result<Self> {
        self.finish_or_read(first_draft(path), path, spec)
    }

    /// The same, for a run that has begun its [`first_draft`].
    pub fn finish_or_read(
        self,
        draft: io::Result<NewFile>,
        path: &Path,
        spec: &ChainSpec,
    ) -> Result<Self> {
        let cannot_write = || format!("cannot write {}", path.display());
        match draft.and_then(|draft| self.fill(draft)).map(NewFile::finish) {
            Ok(Ok(())) => Ok(self),
            _ if path.exists() => Self::read_to_send(path, spec),
            Ok(Err(error)) if error.kind() == ErrorKind::NotFound => {
                let file = path.display();
                let why = anyhow!("this run sent nothing: another finished {file}, which is gone");
                Err(why.context(Exit::Unknown))
            }
            Ok(Err(error)) | Err(error) => Err(error).with_context(cannot_write),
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
        ensure!(record.network == spec.id(), "{} is for another network", path.display());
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
            // A run that is still saving a transfer of its own would find the name free once this
            // file has been moved, and pay again.
            durable::remove_drafts(path)?;
            self.draft(path)?.replace()?;
        }
        Ok(true)
    }

    /// The lock on `path` and what it holds, if that is a version of this payment.
    fn lock_own(&self, path: &Path) -> Result<Option<(File, Self)>> {
        let Some(mut file) = lock(path, LOCK_TIMEOUT)? else { return Ok(None) };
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
        self.fill(NewFile::begin(path, Readers::Owner)?)
    }

    fn fill(&self, mut draft: NewFile) -> io::Result<NewFile> {
        writeln!(draft, "{}", serde_json::to_string_pretty(self)?)?;
        Ok(draft)
    }
}

/// Makes the folders too. Their names are synced only once there is a draft, by which another run
/// can stop this one if a sync stalls.
pub fn first_draft(path: &Path) -> io::Result<NewFile> {
    let is_new = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.is_dir();
    let new_folders = Vec::from_iter(path.ancestors().skip(1).take_while(is_new));
    fs::create_dir_all(durable::folder_of(path))?;
    let draft = NewFile::begin(path, Readers::Owner)?;
    // These have to succeed, whereas an old folder may lie in one that cannot be opened.
    new_folders.into_iter().try_for_each(durable::sync_name)?;
    durable::sync_folder_names(path)?;
    Ok(draft)
}

/// Locks the file that has this name now. `None` if there is none.
pub fn lock(path: &Path, patience: Duration) -> Result<Option<File>> {
    let deadline = Instant::now() + patience;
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

#[cfg(test)]
mod tests {
    use tollway_protocol::{Amount, Payee, Timestamp, TransferId};

    use super::*;

    fn record(id: u8) -> Record {
        let transfer = Transfer {
            from: AccountId(1),
            to: Payee::Account(AccountId(2)),
            amount: Amount(250),
            fee_limit: Amount(1),
            id: TransferId([id; 16]),
            expires_at: Timestamp(0),
        };
        let transfer = SignedTransfer { transfer, signature: Signature([0; 64]) }.into();
        Record {
            network: Hash([0; 32]),
            transfer,
            signer: None,
            seal: None,
            provisional: false,
            certificate: None,
            epochs: Vec::new(),
            opened: None,
            opened_checksum: None,
        }
    }

    #[test]
    fn a_run_that_stalls_while_it_confirms_saves_nothing_once_the_payment_is_called_unpaid() {
        let folder = tempfile::tempdir().unwrap();
        let fare = folder.path().join("fare");
        record(1).provisional().draft(&fare).unwrap().finish().unwrap();
        let stall = lock(&fare, Duration::ZERO).unwrap();
        std::thread::scope(|threads| {
            let stalled = threads.spawn(|| record(1).confirm(record(1).signed(), &fare));
            while fs::read_dir(&folder).unwrap().count() == 1 {
                assert!(!stalled.is_finished(), "it had no draft by which to stop it");
                sleep(LOCK_PAUSE);
            }
            durable::remove_drafts(&fare).unwrap();
            drop(stall);
            assert!(stalled.join().unwrap().is_err(), "the name may be the next payment's by now");
        });
    }

    #[test]
    fn a_run_that_stalls_before_its_file_has_a_name_saves_nothing_once_another_has_finished() {
        let folder = tempfile::tempdir().unwrap();
        let [fare, other, done] = ["fare", "other", "done"].map(|name| folder.path().join(name));
        let (stalled, unrelated) = (record(1).draft(&fare).unwrap(), record(2).draft(&other));

        record(3).draft(&fare).unwrap().finish().unwrap();
        let mut finished = record(3);
        finished.set_opened(Some(AccountId(9)));
        finished.update(&fare).unwrap();
        fs::rename(&fare, done).unwrap();

        assert!(stalled.finish().is_err(), "it would be sent, and pay a second time");
        unrelated.unwrap().finish().unwrap();
    }
}
