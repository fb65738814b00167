//! An agent's start and end. Nothing here waits for the network.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use chainload_cache::{Cache, Readers};
use chainload_client::status::Member;
use chainload_registry::{Backend, Peer, Registry, RegistryConfig};
use chainload_relay::Relay;
use chainload_store::Store;
use chainload_wire::{Dialer, Listener};
use rustix::{
    fs::Mode,
    io::fcntl_dupfd_cloexec,
    process::{Resource, Rlimit, getegid, getrlimit, setrlimit, umask},
};
use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};

use crate::{
    Agent, Config,
    access::{Access, find_group},
    http,
    ports::is_taken_by_another_user,
    reload, rollout,
    slow_disk::SlowDisk,
    socket::Socket,
    status, upkeep,
};

/// A thousand agents on one test machine share 32,768 process ids.
const MAX_BLOCKING_THREADS: usize = 8;
const IDLE_THREAD_LIFE: Duration = Duration::from_secs(1);
/// A bulk stream takes about 6 at each end, and a relay may have 60 of them. The table costs 8 bytes each.
const READY_DESCRIPTORS: i32 = 1024;

/// Serves until SIGTERM or SIGINT.
pub fn run(config: Config) -> anyhow::Result<()> {
    // Every file of a version that is being filled or served takes a descriptor.
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        warn!(%error, "cannot raise the limit on open files");
    }
    // Once there are threads, each doubling of the descriptor table stalls all who open one for an RCU
    // grace period. So it is grown now, and never shrinks.
    _ = fcntl_dupfd_cloexec(io::stderr(), READY_DESCRIPTORS - 1);
    // Readers may be other users: they must be able to read the tiers, and never to write them.
    umask(Mode::WGRP | Mode::WOTH);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_keep_alive(IDLE_THREAD_LIFE)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(serve(config));
    // A read that hangs on a dead mount must not keep a successor waiting.
    runtime.shutdown_background();
    outcome
}

async fn serve(config: Config) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    reload::start(config.security.clone(), config.reload_period)?;
    ensure!(
        config.listen.ip().is_loopback() || config.security.authenticates() || config.insecure,
        "anyone who reaches {} could read every cached model; give --secret-file, or accept that with --insecure",
        config.listen
    );
    let socket = Socket::claim(&config.socket)?;
    let agent = assemble(&config)?;
    agent.relay.refresh_view_with(agent.registry.refresher());
    if let Some(addr) = config.metrics_listen {
        match http::bind(addr) {
            Err(error) if is_taken_by_another_user(addr, &error) => {
                warn!(%addr, "another user has taken --metrics-listen; there are no metrics until it lets go");
                tokio::spawn(serve_metrics_once_free(agent.clone(), addr));
            }
            listener => {
                let listener =
                    listener.with_context(|| format!("cannot listen on {addr} (--metrics-listen)"))?;
                tokio::spawn(http::serve(agent.clone(), listener));
            }
        }
    }
    let listener = socket.listen(config.socket_mode, config.socket_group.as_deref())?;
    crate::early::resume(&agent);
    status::answer_peers(&agent);
    upkeep::start(&agent, config.scrub_period);
    let Member { node, domain, addr } = &agent.me;
    info!(%node, %domain, %addr, socket = %config.socket.display(), "serving");

    tokio::select! {
        () = Socket::serve(&agent, listener) => {}
        () = rollout::follow(&agent) => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    info!("handing over: the cache and its leases stay, and waiting readers resume with the next agent");
    tokio::select! {
        () = agent.relay.hand_over() => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    agent.registry.leave().await;
    Ok(())
}

fn assemble(config: &Config) -> anyhow::Result<Arc<Agent>> {
    let access = Access::new(config.admin_group.as_deref())?;
    let mut store = Store::open(&config.store)?;
    if let Some(prefixes) = &config.sources {
        store = store.with_only_sources(prefixes);
    }
    let cache = Cache::open(config.tiers.clone())?;
    cache.admit_readers(readers(config)?).context("cannot open the tiers to the --socket-group")?;
    let listener = match Listener::bind(config.listen, config.security.clone()) {
        Err(error) if is_taken_by_another_user(config.listen, &error) => {
            warn!(addr = %config.listen, "another user has taken --listen; using another port, which firewalls may block");
            Listener::bind(SocketAddr::new(config.listen.ip(), 0), config.security.clone())
        }
        bound => bound,
    };
    let listener = listener.with_context(|| format!("cannot listen on {} (--listen)", config.listen))?;
    let source = Some(config.listen.ip()).filter(|ip| !ip.is_unspecified());
    let dialer = Dialer::new(config.security.clone(), source);
    let (node, domain) = (config.node.clone(), config.domain.clone());
    let addr = config.advertised(listener.local_addr())?;

    if let Backend::Directory(dir) = &config.registry {
        make_own_dir(dir).with_context(|| format!("cannot use {} (--registry-dir)", dir.display()))?;
    }
    let state_dir = make_own_dir(&config.state_dir).inspect_err(|error| {
        warn!(%error, dir = %config.state_dir.display(), "peers will not be remembered across restarts");
    });
    let registry = Registry::start(RegistryConfig {
        me: Peer { node: node.clone(), domain: domain.clone(), addr },
        backend: config.registry.clone(),
        state_dir: state_dir.ok(),
    })?;
    Ok(Arc::new(Agent {
        me: Member { node, domain, addr },
        relay: Relay::start(
            addr,
            config.relay.clone(),
            listener,
            dialer.clone(),
            cache.clone(),
            store.clone(),
            registry.view(),
        ),
        config: config.clone(),
        store,
        dialer,
        cache,
        registry,
        access,
        loads: Default::default(),
        early_loads: Default::default(),
        last_list: Default::default(),
        restore_from_peers: config.restore_from_peers,
        slow_disk: SlowDisk::new(&config.state_dir),
        rollouts: Default::default(),
        metrics: Default::default(),
    }))
}

async fn serve_metrics_once_free(agent: Arc<Agent>, addr: SocketAddr) {
    loop {
        match http::bind(addr) {
            Ok(listener) => return http::serve(agent, listener).await,
            Err(_) => tokio::time::sleep(Duration::from_secs(1)).await,
        }
    }
}

/// Whoever may load may read the tiers, and nobody else.
fn readers(config: &Config) -> anyhow::Result<Readers> {
    let group = config.socket_group.as_deref().map(find_group).transpose()?;
    Ok(match config.socket_mode {
        mode if mode & 0o002 != 0 => Readers::Everybody,
        mode if mode & 0o020 != 0 => Readers::Group(group.map_or(getegid().as_raw(), |gid| gid.as_raw())),
        _ => Readers::Nobody,
    })
}

/// Anyone else who could write there could point our writes at any file.
fn make_own_dir(dir: &Path) -> anyhow::Result<PathBuf> {
    let dir = chainload_paths::make_dirs(dir)?;
    ensure!(!chainload_paths::is_shared(&dir.metadata()?), "other users can write there");
    Ok(dir)
}
