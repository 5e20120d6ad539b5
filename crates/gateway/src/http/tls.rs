//! The API's certificate and key.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        self, CertificateError, RootCertStore, ServerConfig,
        client::verify_server_cert_signed_by_trust_anchor,
        pki_types::{
            CertificateDer, PrivateKeyDer, UnixTime,
            pem::{self, PemObject},
        },
        server::ParsedCertificate,
    },
};

/// A certificate chain and its key.
#[derive(Clone)]
pub struct Tls {
    pub(super) acceptor: TlsAcceptor,
    /// That of the node's own certificate, in seconds since 1970. `None` if it cannot be read.
    pub expiry_s: Option<u64>,
}

impl Tls {
    /// Both files are PEM. A chain that is out of date or damaged is used all the same, since the
    /// alternative is a node that does not start.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self> {
        let chain = read_chain(certificate)?;
        if let Err(error) = ensure_usable(certificate, &chain) {
            tracing::warn!("{error}, so clients will refuse it");
        }
        Self::new(chain, key)
    }

    /// As [`Self::load`], to replace one that is in use. So it refuses such a chain.
    pub fn load_renewed(certificate: &Path, key: &Path) -> Result<Self> {
        let chain = read_chain(certificate)?;
        ensure_usable(certificate, &chain)?;
        Self::new(chain, key)
    }

    fn new(chain: Vec<CertificateDer<'static>>, key: &Path) -> Result<Self> {
        let expiry_s = expiry_s(&chain);
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, read_pem(key, PrivateKeyDer::from_pem_slice)?)
            .with_context(|| format!("{} does not go with the certificate", key.display()))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Self { acceptor: Arc::new(config).into(), expiry_s })
    }
}

/// At least one certificate.
fn read_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    read_pem(path, |text| {
        let chain = CertificateDer::pem_slice_iter(text).collect::<Result<Vec<_>, _>>()?;
        if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) }
    })
}

/// The parser's own error would quote the file. Even the chain's may hold the key.
fn read_pem<T>(path: &Path, parse: impl FnOnce(&[u8]) -> Result<T, pem::Error>) -> Result<T> {
    let text = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let advice = "Is it the right file, and has it kept its line breaks?";
    parse(&text).map_err(|_| anyhow!("{} is not the PEM that is needed. {advice}", path.display()))
}

fn ensure_usable(path: &Path, chain: &[CertificateDer]) -> Result<()> {
    for (certificate, number) in chain.iter().zip(1..) {
        // Any other error may only mean that it is an authority's, such as an old root.
        let error = ParsedCertificate::try_from(certificate).err();
        if error == Some(CertificateError::BadEncoding.into()) {
            bail!("certificate {number} of {} is damaged", path.display());
        }
    }
    ensure_in_date(path, chain)
}

/// The verifier checks the dates first. With no roots it then fails for the issuer, which is for clients
/// to judge.
fn verify_at(time: UnixTime, chain: &[CertificateDer]) -> Result<(), rustls::Error> {
    let own = ParsedCertificate::try_from(&chain[0])?;
    verify_server_cert_signed_by_trust_anchor(&own, &RootCertStore::empty(), &[], time, &[])
}

/// The verifier names the expiry of a certificate that is past it, as every one is at the end of time.
fn expiry_s(chain: &[CertificateDer]) -> Option<u64> {
    match verify_at(UnixTime::since_unix_epoch(Duration::MAX), chain) {
        Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext {
            not_after,
            ..
        })) => Some(not_after.as_secs()),
        _ => None,
    }
}

fn ensure_in_date(path: &Path, chain: &[CertificateDer]) -> Result<()> {
    match verify_at(UnixTime::now(), chain) {
        Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { .. })) => {
            bail!("{} has expired", path.display())
        }
        Err(rustls::Error::InvalidCertificate(CertificateError::NotValidYetContext { .. })) => {
            bail!("{} is not valid yet", path.display())
        }
        _ => Ok(()),
    }
}
