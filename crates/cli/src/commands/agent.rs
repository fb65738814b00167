mod monitoring;

use std::{
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use chainload_agent::{Config, RelayConfig};
use chainload_cache::TierConfig;
use chainload_client::{DEFAULT_SOCKET, labels};
use chainload_registry::{Backend, EtcdConfig, EtcdLogin, KubernetesConfig};
use chainload_wire::{Secret, Security, TlsFiles};
use clap::{
    ArgAction,
    builder::{BoolishValueParser, NonEmptyStringValueParser},
    value_parser,
};

use self::monitoring::Monitoring;
use super::StoreLocation;
use crate::{
    secret::{SHARED_MEMORY, users_secret},
    units::{parse_duration, parse_size},
};

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file whose keys are these flags; flags and variables override it
    #[arg(long, env = "CHAINLOAD_CONFIG", value_name = "PATH")]
    config: Option<PathBuf>,
    /// This node's name [default: the host name]
    #[arg(long, env = "CHAINLOAD_NODE", value_name = "NAME")]
    node: Option<String>,
    /// Its affinity domain: the nodes that share an uplink, such as rack-17 or zone-a/rack-17
    #[arg(long, env = "CHAINLOAD_DOMAIN", value_name = "PATH", default_value = "default")]
    domain: String,
    /// Its labels, by which commands can --select it, such as pool=h100,canary=yes
    #[arg(long, env = "CHAINLOAD_LABELS", value_name = "KEY=VALUE,...", value_parser = labels::parse)]
    labels: Option<labels::Labels>,
    #[command(flatten)]
    store: StoreLocation,
    // Lets an agent use its logins. Off, since whoever can write to the store could then fetch any model with them. Set it
    // where agents read private models at their source. See journal/bugs/B10-writer-uses-the-agents-logins.md.
    /// The hubs and registries that it may read, and use its credentials for, such as hf://our-org,oci://ghcr.io/our-org [default: any, with no credentials]
    #[arg(long, env = "CHAINLOAD_SOURCES", value_name = "PREFIXES", value_delimiter = ',')]
    sources: Option<Vec<String>>,
    /// Where to listen for peers
    #[arg(long, env = "CHAINLOAD_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    listen: SocketAddr,
    /// Where peers reach this agent [default: --listen, or for 0.0.0.0 what the node's name resolves to]
    #[arg(long, env = "CHAINLOAD_ADVERTISE", value_name = "IP:PORT")]
    advertise: Option<SocketAddr>,
    // Four cards carry nearly four times as much as one. Off, since only the operator knows which networks are meant for
    // models. Turn it on where a node has several cards that are not bonded. See journal/several-links.md.
    /// The NICs to spread chunks over, such as eth1,eth2. Peers must name theirs too [default: the route to each peer]
    #[arg(long, env = "CHAINLOAD_INTERFACES", value_name = "NAMES", value_delimiter = ',')]
    interfaces: Vec<String>,
    // Through a proxy, saves a handshake a round trip, and a hop takes 0.3 to 0.7 CPU-s a GB instead of 1.0.
    // Off, since a handshake can then be passed on. Turn it on only if nobody else can stand in for the proxy, and
    // cores are short. See journal/encrypting-by-default.md.
    /// With --encrypt false, do not even encrypt calls that come through a proxy or NAT. Whoever can stand in for it can then act as an agent
    #[arg(long, env = "CHAINLOAD_TRUST_PROXY")]
    trust_proxy: bool,
    /// Where to listen for this node's readers
    #[arg(long, env = "CHAINLOAD_SOCKET", value_name = "PATH", default_value = DEFAULT_SOCKET)]
    pub socket: PathBuf,
    /// This node's own folder, which keeps its pins, the fleet's record and its peers across reboots [default: for a socket under /run, in /var/lib/chainload/state, or ~/.local/state/chainload/state for another user; otherwise beside the socket; with a disk tier, peers go under --disk-dir]
    #[arg(long, env = "CHAINLOAD_STATE_DIR", value_name = "DIR")]
    state_dir: Option<PathBuf>,
    // Lets a node with no disk pin. Off, since a reboot then loses pins that were confirmed. Turn it on where the node has no
    // lasting folder at all. See journal/one-state-folder.md.
    /// Let `pin` succeed though a reboot will lose the state folder, as on a node that has no disk at all
    #[arg(long, env = "CHAINLOAD_ALLOW_VOLATILE_PINS", value_parser = clap::builder::BoolishValueParser::new())]
    allow_volatile_pins: bool,
    #[command(flatten)]
    tiers: Tiers,
    #[command(flatten)]
    membership: Membership,
    #[command(flatten)]
    transfers: Transfers,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    monitoring: Monitoring,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Tiers (a size is like 640GB, 4MiB or 4096; 0 turns a tier off)")]
struct Tiers {
    /// A shared-memory directory that stands in for accelerator memory [default: /dev/shm/chainload/accel]
    #[arg(long, env = "CHAINLOAD_ACCEL_DIR", value_name = "DIR")]
    accel_dir: Option<PathBuf>,
    // Adds a tier above RAM. Off, since it is only a stand-in: no gain was measured, and nothing ran on a GPU. Turn
    // it on to try placement across two memory tiers. See journal/tiers-and-leases.md.
    /// Its cap
    #[arg(long, env = "CHAINLOAD_ACCEL_SIZE", value_name = "SIZE", value_parser = parse_size, default_value = "0")]
    accel_size: u64,
    /// A directory on tmpfs [default: /dev/shm/chainload/ram]
    #[arg(long, env = "CHAINLOAD_RAM_DIR", value_name = "DIR")]
    ram_dir: Option<PathBuf>,
    /// Its cap [default: a quarter of the machine's memory, or of the cgroup's limit]
    #[arg(long, env = "CHAINLOAD_RAM_SIZE", value_name = "SIZE", value_parser = parse_size)]
    ram_size: Option<u64>,
    /// The memory that a scheduler has set aside for the agent, such as its pod's request. The memory tiers are kept
    /// within that, as they are within its cgroup's limit
    #[arg(long, env = "CHAINLOAD_RESERVED_MEMORY", value_name = "SIZE", value_parser = parse_size)]
    reserved_memory: Option<u64>,
    /// A directory on a local disk
    #[arg(long, env = "CHAINLOAD_DISK_DIR", value_name = "DIR", default_value = "/var/cache/chainload")]
    disk_dir: PathBuf,
    // Lets a node restart after a reboot with no network. It need not be quicker: a disk at a fifth of the link's
    // speed took 80 s, where peers took 16.6 s. Off, since only the operator knows how much of which disk is free.
    // Turn it on wherever there is a local disk. See journal/restoring-from-peers.md.
    /// Its cap
    #[arg(long, env = "CHAINLOAD_DISK_SIZE", value_name = "SIZE", value_parser = parse_size, default_value = "0")]
    disk_size: u64,
    /// How often an idle agent verifies all that it holds again, at up to 100 MB/s; 0 is never
    #[arg(long, env = "CHAINLOAD_SCRUB_EVERY", value_name = "TIME", value_parser = parse_duration, default_value = "6h")]
    scrub_every: Duration,
    #[command(flatten)]
    gate: super::gate::AgentFlags,
}

#[derive(clap::Args)]
#[command(
    next_help_heading = "Membership (with no --kubernetes, --etcd or --registry-dir, the agent works alone)"
)]
struct Membership {
    /// Join the fleet of this name in the Kubernetes API, in the pod's namespace
    #[arg(long, env = "CHAINLOAD_KUBERNETES", value_name = "FLEET")]
    kubernetes: Option<String>,
    /// Outside a pod, a file whose current context names that API server and namespace
    #[arg(long, env = "CHAINLOAD_KUBECONFIG", value_name = "PATH")]
    kubeconfig: Option<PathBuf>,
    /// etcd's members, joined by commas
    #[arg(long, env = "CHAINLOAD_ETCD", value_name = "URL", value_delimiter = ',')]
    etcd: Vec<String>,
    /// The CA of an https etcd, in PEM [default: the system's roots]
    #[arg(long, env = "CHAINLOAD_ETCD_CA", value_name = "PATH")]
    etcd_ca: Option<PathBuf>,
    /// A certificate to show to etcd
    #[arg(long, env = "CHAINLOAD_ETCD_CERT", value_name = "PATH")]
    etcd_cert: Option<PathBuf>,
    /// Its private key
    #[arg(long, env = "CHAINLOAD_ETCD_KEY", value_name = "PATH")]
    etcd_key: Option<PathBuf>,
    /// A user to log in to etcd as
    #[arg(long, env = "CHAINLOAD_ETCD_USER", value_name = "NAME")]
    etcd_user: Option<String>,
    /// A file with that user's password
    #[arg(long, env = "CHAINLOAD_ETCD_PASSWORD_FILE", value_name = "PATH")]
    etcd_password_file: Option<PathBuf>,
    /// Instead of etcd, a directory that one user's agents share, on one machine or on a shared file system
    #[arg(long, env = "CHAINLOAD_REGISTRY_DIR", value_name = "DIR")]
    registry_dir: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Transfers")]
struct Transfers {
    // These two caps leave room for others on a link, or on the store; that gain was not measured. Off, since a cap
    // slows loads, and the right one depends on the site. Set them where other traffic suffers, or the store has a
    // quota. No journal entry weighs them; journal/installing.md has what the second tells `doctor`.
    /// Bytes a second that this agent may send to peers [default: no cap]
    #[arg(long, env = "CHAINLOAD_MAX_SEND_RATE", value_name = "SIZE", value_parser = parse_rate)]
    max_send_rate: Option<u64>,
    /// Bytes a second that the whole fleet may read from storage [default: no cap]
    #[arg(long, env = "CHAINLOAD_MAX_STORAGE_RATE", value_name = "SIZE", value_parser = parse_rate)]
    max_storage_rate: Option<u64>,
    /// Nodes in the whole fleet that may read storage at once
    #[arg(long, env = "CHAINLOAD_STORAGE_READERS", value_name = "N", default_value_t = 32)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    storage_readers: u32,
    // With disks at a third of the link's speed, a rebooted rack was ready in 6.9 s instead of 27.5. Off, since a
    // warm restart is promised to touch no network. Turn it on if disks are slower than links, as the log will say.
    // See journal/restoring-from-peers.md.
    /// Take a version that is on this node's disk from peers as well, whichever is quicker for each chunk
    #[arg(long, env = "CHAINLOAD_RESTORE_FROM_PEERS", value_parser = BoolishValueParser::new())]
    restore_from_peers: bool,
    /// Whether idle chains take over the unread ranges of slow ones
    #[arg(long, env = "CHAINLOAD_STEALING", value_name = "BOOL", action = ArgAction::Set, default_value_t = true)]
    stealing: bool,
    /// Whether weights travel losslessly compressed, on links where that is quicker
    #[arg(long, env = "CHAINLOAD_CODING", value_name = "BOOL", action = ArgAction::Set, default_value_t = true)]
    coding: bool,
    /// Whether domains feed each other, instead of each reading storage
    #[arg(long, env = "CHAINLOAD_CROSS_DOMAIN", action = ArgAction::Set, default_value_t = true)]
    cross_domain: bool,
    // The cards do the copying, which saves CPU. Off, since RDMA neither encrypts nor authenticates, and no real card has
    // been timed. Turn it on where the network is trusted, and cores limit a load. See journal/rdma.md.
    /// Move chunks by RDMA on these devices, such as mlx5_0,mlx5_1, and by TCP where that fails. It needs --encrypt false [default: off]
    #[arg(long, env = "CHAINLOAD_RDMA", value_name = "DEVICES", value_delimiter = ',')]
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    rdma: Vec<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Security")]
struct Access {
    /// A file with the secret that every agent of the cluster shares
    #[arg(long, env = "CHAINLOAD_SECRET_FILE", value_name = "PATH")]
    secret_file: Option<PathBuf>,
    /// Whether to encrypt what passes between agents. Only two that both say false do without, so say it only on a trusted network
    #[arg(long, env = "CHAINLOAD_ENCRYPT", value_name = "BOOL", action = ArgAction::Set, default_value_t = true)]
    encrypt: bool,
    // Saves handing out a secret, and nothing else that was measured. Off, since anyone who reaches the port can
    // then read and evict every model. Turn it on only for a trial on a closed network. See
    // journal/peer-handshake.md.
    /// Do without a secret, and so serve anyone who reaches --listen
    #[arg(long, env = "CHAINLOAD_INSECURE", value_parser = BoolishValueParser::new())]
    insecure: bool,
    // Gives each agent a credential that expires. Off, since it needs certificates, and the secret encrypts as well.
    // Turn it on where a shared secret is not allowed. See journal/encrypting-by-default.md.
    /// The cluster's CA, in PEM; turns on mutual TLS between agents
    #[arg(long, env = "CHAINLOAD_TLS_CA", value_name = "PATH")]
    tls_ca: Option<PathBuf>,
    /// This agent's certificate, for the DNS name `chainload`
    #[arg(long, env = "CHAINLOAD_TLS_CERT", value_name = "PATH")]
    tls_cert: Option<PathBuf>,
    /// Its private key
    #[arg(long, env = "CHAINLOAD_TLS_KEY", value_name = "PATH")]
    tls_key: Option<PathBuf>,
    // Picks up a new secret or certificate with no signal; there is no gain to measure. Off, since SIGHUP does that
    // at a moment of the operator's choosing. Turn it on where nobody sends one, as in Kubernetes. See
    // journal/upgrades.md.
    /// Read the secret and the TLS files again this often, as SIGHUP does at once [default: never]
    #[arg(long, env = "CHAINLOAD_RELOAD_EVERY", value_name = "TIME", value_parser = parse_duration)]
    reload_every: Option<Duration>,
    /// The socket's permissions; whoever may write to it may load, and read the tiers
    #[arg(long, env = "CHAINLOAD_SOCKET_MODE", value_name = "OCTAL", value_parser = parse_mode, default_value = "660")]
    socket_mode: u32,
    /// The socket's group, by name or number [default: the agent's]
    #[arg(long, env = "CHAINLOAD_SOCKET_GROUP", value_name = "GROUP")]
    socket_group: Option<String>,
    /// Who may pin, unpin, evict, prefetch, apply, forget and run doctor, besides root and the agent's user
    #[arg(long, env = "CHAINLOAD_ADMIN_GROUP", value_name = "GROUP")]
    admin_group: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // Readers may be other users: they must be able to read the tiers, and never to write them.
    rustix::process::umask(rustix::fs::Mode::WGRP | rustix::fs::Mode::WOTH);
    let Args { tiers, transfers, access, monitoring, .. } = args;
    ensure!(
        transfers.rdma.is_empty() || !access.encrypt,
        "RDMA neither encrypts nor authenticates; if the network is trusted, give --encrypt false with --rdma"
    );
    // The parser would not see a conflict between the keys of a config file.
    ensure!(
        transfers.rdma.is_empty() || transfers.max_send_rate.is_none(),
        "--rdma cannot be used with --max-send-rate, since the cards would not keep to it"
    );
    monitoring.start_logs();
    let host_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
    let disk = (&*tiers.disk_dir, tiers.disk_size > 0);
    let node = args.node.unwrap_or_else(host_name);
    let (state_dir, pins) = chainload_agent::state_places(
        args.state_dir.as_deref(),
        disk,
        &args.socket,
        &node,
        args.allow_volatile_pins,
    )?;
    let private_files = [
        &access.secret_file,
        &access.tls_key,
        &args.membership.kubeconfig,
        &args.membership.etcd_key,
        &args.membership.etcd_password_file,
    ];
    let private_files = private_files.into_iter().flatten().cloned().collect();
    let registry = args.membership.backend()?;
    chainload_agent::run(Config {
        node,
        domain: args.domain,
        labels: args.labels.unwrap_or_default(),
        listen: args.listen,
        advertise: args.advertise,
        interfaces: args.interfaces.into_iter().filter(|name| !name.is_empty()).collect(),
        trust_proxy: args.trust_proxy,
        metrics_listen: monitoring.metrics_listen,
        security: access.security(args.listen, &registry)?,
        private_files,
        reload_period: access.reload_every.filter(|period| !period.is_zero()),
        insecure: access.insecure,
        socket: args.socket,
        socket_mode: access.socket_mode,
        socket_group: access.socket_group.clone(),
        admin_group: access.admin_group.clone(),
        store: args.store.store,
        sources: args.sources,
        registry,
        state_dir,
        tiers: tiers.config(pins)?,
        reserved_bytes: tiers.reserved_memory,
        scrub_period: tiers.scrub_every,
        restore_from_peers: transfers.restore_from_peers,
        relay: RelayConfig {
            max_send_rate: transfers.max_send_rate,
            max_storage_rate: transfers.max_storage_rate,
            storage_readers: transfers.storage_readers,
            stealing: transfers.stealing,
            coding: transfers.coding,
            cross_domain: transfers.cross_domain,
            rdma: transfers.rdma.clone(),
            card: None,
        },
    })
}

impl Tiers {
    fn config(&self, pins: chainload_cache::PinFiles) -> io::Result<chainload_cache::Config> {
        let ram_size = self.ram_size.unwrap_or_else(chainload_agent::default_ram_bytes);
        let tier = |dir: Option<&PathBuf>, name, cap_bytes| -> io::Result<_> {
            let dir = match dir {
                _ if cap_bytes == 0 => return Ok(None),
                Some(dir) => dir.clone(),
                None => chainload_paths::home_in(Path::new(SHARED_MEMORY))?.join(name),
            };
            Ok(Some(TierConfig { dir, cap_bytes }))
        };
        let gate = self.gate.choose();
        Ok(chainload_cache::Config {
            accel: tier(self.accel_dir.as_ref(), "accel", self.accel_size)?.map(nameable).transpose()?,
            ram: tier(self.ram_dir.as_ref(), "ram", ram_size)?.map(nameable).transpose()?,
            disk: tier(Some(&self.disk_dir), "disk", self.disk_size)?,
            can_spread: gate.is_available(),
            gate,
            pins,
        })
    }
}

/// Readers are told where a memory tier is in JSON, which holds only UTF-8.
fn nameable(tier: TierConfig) -> io::Result<TierConfig> {
    let dir = std::path::absolute(&tier.dir)?;
    let behind_links = chainload_paths::make_dirs(&dir).ok();
    match [dir].into_iter().chain(behind_links).find(|path| path.to_str().is_none()) {
        Some(path) => {
            Err(io::Error::other(format!("a memory tier's path must be UTF-8, and {path:?} is not")))
        }
        None => Ok(tier),
    }
}

impl Membership {
    fn backend(self) -> anyhow::Result<Backend> {
        if let Some(fleet) = self.kubernetes {
            ensure!(
                self.etcd.is_empty() && self.registry_dir.is_none(),
                "--kubernetes goes with neither --etcd nor --registry-dir"
            );
            return Ok(Backend::Kubernetes(KubernetesConfig { fleet, kubeconfig: self.kubeconfig }));
        }
        ensure!(self.kubeconfig.is_none(), "--kubeconfig needs --kubernetes");
        if self.etcd.is_empty() {
            return Ok(self.registry_dir.map_or(Backend::Alone, Backend::Directory));
        }
        ensure!(self.registry_dir.is_none(), "give --etcd or --registry-dir, but not both");
        let login = match (self.etcd_user, self.etcd_password_file) {
            (Some(user), Some(path)) => {
                let password =
                    fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
                Some(EtcdLogin { user, password: password.trim_end_matches(['\r', '\n']).to_owned() })
            }
            (None, None) => None,
            _ => bail!("--etcd-user and --etcd-password-file go together"),
        };
        let (ca_file, cert_file, key_file) = (self.etcd_ca, self.etcd_cert, self.etcd_key);
        Ok(Backend::Etcd(EtcdConfig { endpoints: self.etcd, ca_file, cert_file, key_file, login }))
    }
}

impl Access {
    fn security(&self, listen: SocketAddr, registry: &Backend) -> anyhow::Result<Security> {
        let tls = match (self.tls_ca.clone(), self.tls_cert.clone(), self.tls_key.clone()) {
            (Some(ca), Some(cert), Some(key)) => Some(TlsFiles { ca, cert, key }),
            (None, None, None) => None,
            _ => bail!("--tls-ca, --tls-cert and --tls-key go together"),
        };
        ensure!(
            self.encrypt || tls.is_none(),
            "mutual TLS always encrypts; leave out --encrypt false, or the --tls flags"
        );
        let secret = match &self.secret_file {
            Some(path) => Some(Secret::read(path)?),
            None if tls.is_some() || self.insecure || !listen.ip().is_loopback() => None,
            // Every local user can reach loopback.
            None if matches!(registry, Backend::Alone) => {
                Some(Secret::new(chainload_paths::unguessable()?.as_bytes()))
            }
            None => Some(Secret::read(&users_secret().context("cannot make a secret; give --secret-file")?)?),
        };
        let security = Security::new(secret, tls)?;
        Ok(if self.encrypt { security } else { security.trusting_the_network() })
    }
}

fn parse_rate(text: &str) -> Result<u64, &'static str> {
    Some(parse_size(text.trim_end_matches("/s"))?)
        .filter(|&rate| rate > 0)
        .ok_or("leave the flag out for no cap")
}

/// TOML and YAML turn an octal number into a decimal one: 0o660 into 432. That is at most 511, so it cannot begin
/// with the 6 or 7 of an owner who may read and write.
fn parse_mode(text: &str) -> Result<u32, &'static str> {
    let mode = u32::from_str_radix(text, 8).ok().filter(|mode| (0o600..=0o777).contains(mode));
    mode.ok_or("a mode is octal, from 600 to 777; in a config file, put it in quotes, as in \"660\"")
}
