use std::{
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
    time::Duration,
};

use anyhow::Context;
use chainload_registry::Backend;
use chainload_relay::RelayConfig;
use chainload_wire::Security;

use crate::interfaces;

#[derive(Clone)]
pub struct Config {
    pub node: String,
    pub domain: String,
    pub labels: chainload_client::labels::Labels,
    pub listen: SocketAddr,
    pub advertise: Option<SocketAddr>,
    /// The cards over which chunks are spread.
    pub interfaces: Vec<String>,
    pub trust_proxy: bool,
    pub metrics_listen: Option<SocketAddr>,
    pub security: Security,
    /// The files with the secret, keys and passwords, which readers must not be able to read.
    pub private_files: Vec<PathBuf>,
    /// How often the files behind `security` are read again, besides on SIGHUP.
    pub reload_period: Option<Duration>,
    /// Allows an agent that lets anyone in to listen beyond loopback.
    pub insecure: bool,
    pub socket: PathBuf,
    pub socket_mode: u32,
    pub socket_group: Option<String>,
    pub admin_group: Option<String>,
    pub store: String,
    /// The hubs and registries that versions may be read from. `None` allows any.
    pub sources: Option<Vec<String>>,
    pub registry: Backend,
    pub state_dir: PathBuf,
    pub tiers: chainload_cache::Config,
    /// The memory that a scheduler has set aside for the agent and its tiers.
    pub reserved_bytes: Option<u64>,
    /// Off, a version that is on disk is restored with no network.
    pub restore_from_peers: bool,
    /// How often all that the tiers hold is verified again. Zero is never.
    pub scrub_period: Duration,
    pub relay: RelayConfig,
}

impl Config {
    /// Where peers reach an agent that listens on `bound`.
    pub(crate) fn advertised(&self, bound: SocketAddr) -> anyhow::Result<SocketAddr> {
        if let Some(mut addr) = self.advertise {
            // Our port was taken, and peers must not be sent to whoever took it.
            if ![0, bound.port()].contains(&self.listen.port()) {
                addr.set_port(bound.port());
            }
            return Ok(addr);
        }
        if !bound.ip().is_unspecified() || matches!(self.registry, Backend::Alone) {
            return Ok(bound);
        }
        let named = (self.node.as_str(), 0).to_socket_addrs().into_iter().flatten().map(|addr| addr.ip());
        let named = Vec::from_iter(named.filter(|ip| !ip.is_loopback() && ip.is_ipv4() == bound.is_ipv4()));
        let own = Vec::from_iter(interfaces::all().iter().map(interfaces::Own::of));
        let (ip, doubt) = interfaces::choose(&named, &own).with_context(|| {
            format!("{} resolves to no address that peers can reach; give --advertise IP:PORT", self.node)
        })?;
        if let Some(doubt) = doubt {
            tracing::warn!("peers are told to call {ip}, but {doubt}; give --advertise IP:PORT");
        }
        Ok(SocketAddr::new(ip, bound.port()))
    }
}
