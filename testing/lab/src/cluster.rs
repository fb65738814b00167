//! Starts a cluster and asks things of it. Dropping it, or dying, removes every process and file.

use std::{
    fs,
    io::Write,
    ops::Range,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::Arc,
};

use anyhow::{Context, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;

use crate::{
    Load, Model, Node, NodeId, Reads, Registry, Shape, Spec,
    address::{self, Addresses, Door},
    etcd::Etcd,
    janitor::Janitor,
    model::list_files,
    network::{End, Network, proxy},
    storage::Storage,
};

pub struct Cluster {
    pub spec: Spec,
    pub nodes: Vec<Node>,
    pub log_dir: PathBuf,
    pub(crate) etcd: Option<Etcd>,
    pub(crate) network: Arc<Network>,
    pub(crate) storage: Arc<Storage>,
    /// Runs storage and the proxies.
    pub(crate) runtime: Runtime,
    addresses: Addresses,
    /// Last, so that it sweeps after the rest has stopped.
    pub(crate) janitor: Janitor,
}

impl Cluster {
    /// Returns once every agent answers on its socket.
    pub fn start(spec: Spec) -> anyhow::Result<Self> {
        let cluster = Self::without_agents(spec)?;
        cluster.start_agents(cluster.all())?;
        Ok(cluster)
    }

    /// Only storage, the network and the registry.
    pub fn without_agents(spec: Spec) -> anyhow::Result<Self> {
        let (max_racks, max_nodes) = (Addresses::MAX_RACKS, Addresses::MAX_RACK_NODES);
        ensure!(
            (1..=max_racks).contains(&spec.racks.len())
                && spec.racks.iter().all(|n| (1..=max_nodes).contains(n)),
            "a local cluster has 1 to {max_racks} racks of 1 to {max_nodes} nodes"
        );
        // Every connection in the cluster takes two of this process's descriptors.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;

        let janitor = Janitor::start((spec.tiers.accel + spec.tiers.ram) * spec.node_count() as u64)?;
        let home = &janitor.disk_dir;
        let log_dir = match &spec.log_dir {
            Some(kept) => kept.join(home.file_name().expect("a temporary folder has a name")),
            None => home.join("logs"),
        };
        for dir in [&log_dir, &home.join("store"), &janitor.memory_dir.join("registry")] {
            fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        }
        let mut secret =
            fs::File::options().write(true).create_new(true).mode(0o600).open(home.join("secret"))?;
        write!(secret, "{:032x}{:032x}", fastrand::u128(..), fastrand::u128(..))?;

        let (addresses, network) = (Addresses::claim()?, Arc::new(Network::new(&spec)));
        let places =
            spec.racks.iter().enumerate().flat_map(|(rack, &n)| (0..n).map(move |place| (rack, place)));
        let threads = std::thread::available_parallelism()?.get().min(spec.node_count().div_ceil(4));
        let cluster = Self {
            nodes: places
                .map(|(rack, place)| Node::new(rack, place, &addresses, &janitor, &log_dir))
                .collect(),
            etcd: (spec.registry == Registry::Etcd).then(|| Etcd::new(addresses.etcd(), home, &log_dir)),
            storage: Arc::new(Storage::new(home.join("store"), network.clone())),
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(threads)
                .enable_all()
                .build()?,
            spec,
            log_dir,
            network,
            addresses,
            janitor,
        };
        for node in cluster.all() {
            cluster.plug_in(node).context("cannot listen on loopback")?;
        }
        if let Some(etcd) = &cluster.etcd {
            etcd.start(&cluster.janitor)?;
        }
        Ok(cluster)
    }

    pub fn all(&self) -> Range<NodeId> {
        0..self.nodes.len()
    }

    pub fn rack(&self, rack: usize) -> Vec<NodeId> {
        self.all().filter(|&node| self.nodes[node].rack == rack).collect()
    }

    /// Starts or restarts these agents together, and waits until they answer.
    pub fn start_agents(&self, nodes: impl IntoIterator<Item = NodeId> + Clone) -> anyhow::Result<()> {
        for node in nodes.clone() {
            self.nodes[node].spawn_agent(&self.janitor, &mut self.agent_command(node))?;
        }
        nodes.into_iter().try_for_each(|node| self.nodes[node].wait_for_agent())
    }

    /// Fails if an agent has ended without being told to.
    pub fn check_agents(&self) -> anyhow::Result<()> {
        self.nodes.iter().try_for_each(Node::check_alive)
    }

    /// The folder that storage serves.
    pub fn store_dir(&self) -> &Path {
        &self.storage.root
    }

    /// Makes a new random model in the folder `name`, and publishes it.
    pub fn publish(&self, name: &str, shape: Shape) -> anyhow::Result<Model> {
        shape.write(&self.store_dir().join(name)).context("cannot write the model")?;
        self.publish_folder(name, name, shape.chunk_bytes)
    }

    /// Publishes files that already lie in `folder`, under [`Self::store_dir`].
    pub fn publish_folder(&self, folder: &str, name: &str, chunk_bytes: u64) -> anyhow::Result<Model> {
        let mut publish = self.command();
        publish.args(["publish", folder, "--name", name, "--chunk-size", &chunk_bytes.to_string()]);
        let output = publish.arg("--store").arg(self.store_dir()).output().context("cannot run publish")?;
        ensure!(output.status.success(), "publish failed: {}", String::from_utf8_lossy(&output.stderr));
        let printed = String::from_utf8(output.stdout)?;
        let reference = printed.split_whitespace().last().context("publish printed no version")?.to_owned();
        let source = self.store_dir().join(folder);
        let bytes = list_files(&source)?.iter().map(|(_, size)| size).sum();
        Ok(Model { reference, folder: folder.to_owned(), bytes, source })
    }

    /// Starts a load and returns at once.
    pub fn load(&self, node: NodeId, model: &Model) -> anyhow::Result<Load<'_>> {
        self.load_with(node, model, &[])
    }

    /// The same, with more flags for `run`.
    pub fn load_with(&self, node: NodeId, model: &Model, flags: &[&str]) -> anyhow::Result<Load<'_>> {
        let (node, mut run) = (&self.nodes[node], self.command());
        run.args(["run", &model.reference, "--socket"]).arg(&node.socket).args(flags);
        Load::start(node, model, &self.janitor, run)
    }

    pub fn load_on(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        model: &Model,
    ) -> anyhow::Result<Vec<Load<'_>>> {
        nodes.into_iter().map(|node| self.load(node, model)).collect()
    }

    /// Runs `chainload ARGS` against a node's agent, to its end.
    pub fn cli(&self, node: NodeId, args: &[&str]) -> anyhow::Result<Output> {
        Ok(self.command().env("CHAINLOAD_SOCKET", &self.nodes[node].socket).args(args).output()?)
    }

    /// From now on, storage answers 503 for a model's files.
    pub fn refuse_files(&self, model: &Model) {
        self.refuse(format!("{}/", model.folder));
    }

    /// The same for all paths that begin so.
    pub fn refuse(&self, prefix: String) {
        self.storage.refused.lock().push(prefix);
    }

    /// What storage has served of a model's files.
    pub fn reads(&self, model: &Model) -> Reads {
        self.storage.reads(&format!("{}/", model.folder))
    }

    /// All that a node's link has taken in, from peers and storage. Peers count only on throttled links.
    pub fn received_bytes(&self, node: NodeId) -> u64 {
        self.network.ports[node].link.inward.carried_bytes()
    }

    pub fn sent_bytes(&self, node: NodeId) -> u64 {
        self.network.ports[node].link.outward.carried_bytes()
    }

    /// All that has entered a rack through its uplink.
    pub fn rack_received_bytes(&self, rack: usize) -> u64 {
        self.network.uplinks[rack].inward.carried_bytes()
    }

    /// The binary, shielded from the user's own settings and web proxy.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.spec.binary);
        for (name, _) in std::env::vars_os() {
            let upper = name.to_string_lossy().to_uppercase();
            if upper.starts_with("CHAINLOAD_") || upper.ends_with("_PROXY") {
                command.env_remove(name);
            }
        }
        // The nodes' disks are in a scratch folder.
        command.env("CHAINLOAD_ALLOW_VOLATILE_PINS", "true");
        // `run --early` would write there.
        command.env_remove("HOME").envs(self.spec.env.iter().cloned());
        command
    }

    /// The command line of a node's agent.
    pub fn agent_command(&self, node: NodeId) -> Command {
        let mut flags = self.nodes[node].flags(&self.spec);
        flags.push(("--secret-file", self.janitor.disk_dir.join("secret").display().to_string()));
        flags.push(match self.spec.registry {
            Registry::Embedded => {
                ("--registry-dir", self.janitor.memory_dir.join("registry").display().to_string())
            }
            Registry::Etcd => ("--etcd", format!("http://{}", self.door(node, Door::Etcd))),
        });
        if self.spec.rates.need_proxies() {
            flags.push(("--advertise", self.door(node, Door::Proxy).to_string()));
        }
        let extra = &self.spec.agent_args;
        flags.retain(|(flag, _)| !extra.iter().any(|arg| arg.split('=').next() == Some(flag)));
        let mut command = self.command();
        command.arg("agent").args(flags.iter().flat_map(|(flag, value)| [*flag, value])).args(extra);
        command
    }

    fn door(&self, node: NodeId, door: Door) -> std::net::SocketAddr {
        self.addresses.of(self.nodes[node].rack, self.nodes[node].place, door)
    }

    /// Opens the doors that the cluster keeps for a node.
    fn plug_in(&self, node: NodeId) -> std::io::Result<()> {
        let (_context, network) = (self.runtime.enter(), &self.network);
        let listen = |door| proxy::listen(network, self.door(node, door));
        tokio::spawn(self.storage.clone().serve(listen(Door::Storage)?, node));
        if let Some(etcd) = &self.etcd {
            let ends = move |_| Some((End::Node(node), End::Etcd));
            tokio::spawn(proxy::serve(network.clone(), listen(Door::Etcd)?, etcd.client_addr, ends));
        }
        if self.spec.rates.need_proxies() {
            let racks = self.spec.racks.clone();
            let ends = move |caller: std::net::SocketAddr| {
                let (rack, place) = address::owner(caller.ip())?;
                let caller =
                    (place < *racks.get(rack)?).then(|| racks[..rack].iter().sum::<usize>() + place)?;
                Some((End::Node(caller), End::Node(node)))
            };
            tokio::spawn(proxy::serve(network.clone(), listen(Door::Proxy)?, self.nodes[node].addr, ends));
        }
        Ok(())
    }
}
