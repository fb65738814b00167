//! Our HTTP clients look names up apart from the runtime's pool, which silent name servers would fill.

use std::{net::SocketAddr, sync::Arc};

use object_store::{
    ClientOptions,
    client::{DnsError, DnsFuture, DnsResolver, HttpClient, HttpConnector, ReqwestConnector},
};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

#[derive(Debug)]
pub struct Lookups;

impl HttpConnector for Lookups {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        ReqwestConnector::default().connect(&options.clone().with_dns_resolver(Arc::new(Self)))
    }
}

impl DnsResolver for Lookups {
    /// Shuffled, which spreads connections over a store's servers.
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move {
            let mut found = look_up(&host).await?;
            fastrand::shuffle(&mut found);
            Ok(found.iter().map(SocketAddr::ip).collect())
        })
    }
}

impl Resolve for Lookups {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move { Ok(Box::new(look_up(name.as_str()).await?.into_iter()) as Addrs) })
    }
}

async fn look_up(host: &str) -> Result<Vec<SocketAddr>, DnsError> {
    Ok(chainload_watchdog::look_up(host).await?)
}
