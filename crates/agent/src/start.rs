//! An agent's start and end. Nothing here waits for the network.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use chainload_cache::TierLocks;
use chainload_client::status::Member;
use rustix::{
    io::fcntl_dupfd_cloexec,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};

use crate::{
    Config,
    agent::Agent,
    fleet,
    loads::early,
    monitoring::http,
    ports::{is_taken_by_another_user, once_free},
    reload,
    socket::Socket,
    upkeep,
};

/// A thousand agents on one test machine share 32,768 process ids.
const MAX_BLOCKING_THREADS: usize = 8;
/// Tokio panics if its pool is empty and it cannot start a thread, as at a limit on tasks. With one left, work queues for it.
const IDLE_THREAD_LIFE: Duration = Duration::from_secs(100 * 365 * 86_400);
/// A bulk stream takes about 6 at each end, and a relay may have 60 of them. The table costs 8 bytes each.
const READY_DESCRIPTORS: i32 = 1024;

/// Serves until SIGTERM or SIGINT, and the process must then exit. The umask must be 022.
pub fn run(config: Config) -> anyhow::Result<()> {
    // Every file of a version that is being filled or served takes a descriptor.
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        warn!(%error, "cannot raise the limit on open files");
    }
    // Once there are threads, each doubling of the descriptor table stalls all who open one for an RCU
    // grace period. So it is grown now, and never shrinks.
    _ = fcntl_dupfd_cloexec(io::stderr(), READY_DESCRIPTORS - 1);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_keep_alive(IDLE_THREAD_LIFE)
        .enable_all()
        .build()?;
    // Tokio would panic instead.
    let probe = std::thread::Builder::new().spawn(|| {});
    _ = probe.context("cannot start a thread; raise the limit on processes")?.join();
    runtime.spawn_blocking(|| {});
    let mut tier_locks = None;
    let outcome = runtime.block_on(serve(config, &mut tier_locks));
    // A read that hangs on a dead mount must not keep a successor waiting.
    runtime.shutdown_background();
    tier_locks.into_iter().for_each(TierLocks::release);
    outcome
}

/// Only the part of an agent that faces other agents, on the current runtime, for a fuzzer. Returns its address.
pub fn serve_peers(config: &Config) -> anyhow::Result<SocketAddr> {
    let Agent { relay, surveyor, commander, me, .. } = Agent::assemble(config, false)?;
    fleet::answer_peers(&relay, surveyor, commander);
    Ok(me.addr)
}

async fn serve(config: Config, tier_locks: &mut Option<TierLocks>) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    reload::start(config.clone())?;
    ensure!(
        config.listen.ip().is_loopback() || config.security.authenticates() || config.insecure,
        "anyone who reaches {} could read every cached model; give --secret-file, or accept that with --insecure",
        config.listen
    );
    let mut socket = Socket::claim(&config.socket)?;
    let agent = Arc::new(Agent::assemble(&config, socket.has_dead_holder)?);
    let uses = agent.loader.recorder.uses.clone();
    uses.note_seal(socket.found_seal);
    *tier_locks = Some(agent.cache.tier_locks());
    agent.relay.refresh_view_with(agent.registry.refresher());
    if let Some(addr) = config.metrics_listen {
        match http::bind(addr) {
            Err(error) if is_taken_by_another_user(addr, &error) => {
                warn!(%addr, "another user has taken --metrics-listen; there are no metrics until it lets go");
                tokio::spawn(serve_metrics_once_free(agent.clone(), addr));
            }
            Err(error) if socket.has_dead_holder && error.kind() == io::ErrorKind::AddrInUse => {
                warn!(%addr, "a killed agent that is stuck in the kernel keeps --metrics-listen; there are no metrics until it ends");
                tokio::spawn(serve_metrics_once_free(agent.clone(), addr));
            }
            listener => {
                let listener =
                    listener.with_context(|| format!("cannot listen on {addr} (--metrics-listen)"))?;
                tokio::spawn(http::serve(agent.clone(), listener));
            }
        }
    }
    fleet::answer_peers(&agent.relay, agent.surveyor.clone(), agent.commander.clone());
    // Whoever waited for this agent may start a load at once, whose roll call must not miss it.
    agent.registry.refresher().refresh().await;
    let listener = socket.listen(config.socket_mode, config.socket_group.as_deref())?;
    let copied_uses =
        crate::history::CopiedUses::start(agent.me.clone(), uses.clone(), agent.registry.clone());
    tokio::spawn(crate::history::keep_objecting(
        uses.clone(),
        agent.cache.clone(),
        agent.reporter.servers.clone(),
        agent.resolver.store.clone(),
    ));
    uses.clone().keep_sealed(socket.seal());
    tokio::spawn(crate::doctor::warn_of_setup(config.clone()));
    early::resume(&agent.loader);
    tokio::spawn(crate::loads::mend_leased(agent.loader.clone()));
    upkeep::start(agent.cache.clone(), agent.relay.clone(), &agent.loader, config.scrub_period);
    let Member { node, domain, addr, .. } = &agent.me;
    info!(%node, %domain, %addr, socket = %config.socket.display(), "serving");

    tokio::select! {
        () = Socket::serve(&agent, listener) => {}
        () = agent.rollouts.follow() => {}
        () = agent.commander.orders.follow() => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    info!("handing over: the cache and its leases stay, and waiting readers resume with the next agent");
    tokio::select! {
        () = agent.relay.hand_over() => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    agent.cache.sentinel().stand_down();
    agent.commander.orders.marks.save_before_exit().await;
    // Readers outlive their agent, so what they hold is in use now.
    uses.note_held();
    tokio::join!(
        copied_uses.send_before_exit(),
        agent.registry.leave(),
        agent.loader.recorder.save_before_exit()
    );
    Ok(())
}

async fn serve_metrics_once_free(agent: Arc<Agent>, addr: SocketAddr) {
    http::serve(agent, once_free(move || http::bind(addr)).await).await
}
