//! A payment's file: the signed transfer from before it is sent, and then its certificate.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tollway_node::process::read_json;
use tollway_protocol::{
    Certificate, ChainSpec, Hash, Position, SignedTransfer,
    api::{self, Hex},
};

use crate::exit::Exit;

#[derive(Serialize, Deserialize)]
pub struct Record {
    network: Hash,
    transfer: api::Transfer,
    certificate: Option<Hex<Certificate>>,
}

impl Record {
    /// Fails if the file exists: of two commands that race for it, only one may send.
    pub fn create(path: &Path, spec: &ChainSpec, signed: SignedTransfer) -> Result<Self> {
        let record = Self { network: spec.id(), transfer: signed.into(), certificate: None };
        record.write(path, NamedTempFile::persist_noclobber)?;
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

    pub fn certify(&mut self, path: &Path, certificate: Certificate) -> Result<()> {
        self.certificate = Some(Hex(certificate));
        self.write(path, NamedTempFile::persist)
    }

    /// The position that the certificate proves, if there is one yet.
    pub fn position(&self, spec: &ChainSpec) -> Result<Option<Position>> {
        let Some(Hex(certificate)) = &self.certificate else { return Ok(None) };
        let positions = certificate.verify(spec).context(Exit::Unproven)?;
        let index = certificate.transfers.iter().position(|signed| *signed == self.signed());
        let index =
            index.context("the certificate is of another transfer").context(Exit::Unproven)?;
        Ok(Some(positions[index]))
    }

    /// A crash leaves the old file or the new one, and a return means that the new one is on disk.
    fn write<'a>(
        &self,
        path: &'a Path,
        put_in_place: fn(NamedTempFile, &'a Path) -> Result<File, tempfile::PersistError>,
    ) -> Result<()> {
        let write = || {
            let absolute = std::path::absolute(path)?;
            let folder = absolute.parent().context("it is not a file's name")?;
            fs::create_dir_all(folder)?;
            let mut file = NamedTempFile::new_in(folder)?;
            writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
            file.as_file().sync_all()?;
            put_in_place(file, path)?;
            anyhow::Ok(File::open(folder)?.sync_all()?)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
