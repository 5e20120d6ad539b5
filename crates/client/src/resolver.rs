//! Looks up nodes' names.
//!
//! reqwest's own look-up is given up with its connection, so a slow one would never be of use. It also takes
//! one of the runtime's blocking threads, for which the program waits when it ends.

use std::{net::SocketAddr, sync::Arc};

use reqwest::{
    Url,
    dns::{Addrs, Name, Resolve, Resolving},
};
use tollway_names::Names;
use tollway_protocol::PerProcess;

use crate::limits;

#[derive(Clone, Default)]
pub struct Resolver(Arc<PerProcess<Names>>);

impl Resolver {
    /// Gives a slow look-up time to end, ahead of a request that will not be repeated.
    pub async fn prepare(&self, url: &str) {
        if let Ok(url) = Url::parse(url)
            && let Some(name) = url.domain()
        {
            // The request meets a failure again, and reports it.
            drop(self.0.resolve(name, limits::READ_TIMEOUT).await);
        }
    }
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let names = self.0.clone();
        Box::pin(async move {
            let addresses = names.resolve(name.as_str(), limits::LOOKUP_WAIT).await?;
            // The URL's port takes the place of zero.
            Ok(Box::new(addresses.into_iter().map(|ip| SocketAddr::new(ip, 0))) as Addrs)
        })
    }
}
