//! How a real node's clients reach it.

use std::{
    net::{IpAddr, SocketAddr},
    path::{self, PathBuf},
};

use anyhow::Result;
use clap::Args;
use tollway_daemon::{Api, Config, ForwardingHeader, Proxies, TlsFiles};

use crate::output::note;

#[derive(Args)]
pub struct ApiOptions {
    /// Where to listen for clients. Without --tls-certificate, --plain-http or a --proxy on another machine, only
    /// its port counts, and the node listens on 127.0.0.1.
    #[arg(long, default_value = "127.0.0.1:9001", value_parser = tollway_daemon::listen_address)]
    api: SocketAddr,
    /// The API's chain of certificates, as PEM. The node reads it again when it is renewed.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// Its secret key, as PEM.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// An HTTP proxy of your own, which writes each client's address in X-Forwarded-For. May be repeated.
    #[arg(long = "proxy", value_name = "IP")]
    proxies: Vec<IpAddr>,
    /// Serve other machines without TLS, since something else encrypts the way, such as a VPN.
    //
    // `Api::plain_http` says why it is off.
    #[arg(long)]
    plain_http: bool,
}

impl ApiOptions {
    pub fn settings(&self) -> Result<Api> {
        // Links are kept, since a renewal points them at new files.
        let tls = match self.tls_certificate.as_ref().zip(self.tls_key.as_ref()) {
            Some((certificate, key)) => Some(TlsFiles {
                certificate: path::absolute(certificate)?,
                key: path::absolute(key)?,
            }),
            None => None,
        };
        let proxies =
            Proxies { addresses: self.proxies.clone(), header: ForwardingHeader::XForwardedFor };
        let proxies = Some(proxies).filter(|proxies| !proxies.addresses.is_empty());
        Ok(Api { listen: self.api, tls, proxies, plain_http: self.plain_http })
    }
}

pub fn note_if_local(config: &Config) {
    if config.would_serve_in_the_clear() && !config.api.plain_http {
        note(format_args!(
            "The API will listen only on 127.0.0.1:{} until node.toml has `api.tls`, or another machine in `api.proxies`.",
            config.api.listen.port()
        ));
    }
}
