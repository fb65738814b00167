//! Following the victim, for tests that need it to keep its followers.
//!
//! A planner that is held up for 1.4 s hangs up on them all, as it should. Such a trial shows nothing, and is made again.

use super::*;

pub const TRIALS: usize = 8;

/// It promises no word for a minute, so a stall of the test does not make it silent.
pub async fn join(
    peer: &Peer,
    (version, level): (Digest, Level),
    state: &FollowerState,
    set: &ChunkSet,
) -> io::Result<Connection> {
    let mut line = peer.call(Some(Hello::Control(version))).await?;
    let (follower, state) = (line.tcp().local_addr()?, state.clone().into());
    let [have, permit, spent] = [set; 3].map(ChunkSet::clone);
    frame::write(&mut line, &Message::Heartbeat { every_ms: u16::MAX }).await?;
    frame::write(&mut line, &Message::Join { level, follower, state, have, permit, spent }).await?;
    Ok(line)
}

/// Returns once the planner has heard all that was said.
pub async fn ping(mut line: Connection) -> io::Result<Connection> {
    frame::write(&mut line, &Message::Ping).await?;
    while !matches!(frame::read(&mut line, 16 << 20).await?, Message::Pong) {}
    Ok(line)
}

/// Renews its promise, however long a test takes. The closure says whether it is still on the line.
pub fn stay(mut line: Connection, runtime: &Runtime) -> impl FnOnce() -> bool {
    let (stop, mut stopped) = tokio::sync::oneshot::channel::<()>();
    let task = runtime.spawn(async move {
        while timeout(Duration::from_secs(10), &mut stopped).await.is_err() {
            frame::write(&mut line, &Message::Heartbeat { every_ms: u16::MAX }).await?;
        }
        ping(line).await
    });
    move || {
        drop(stop);
        runtime.block_on(task).is_ok_and(|line| line.is_ok())
    }
}

pub fn seeker() -> FollowerState {
    FollowerState { want: Want::Manifest, ..FollowerState::default() }
}

/// Otherwise a busy machine would hold it up, and keep it to a share of its thread whatever it did.
pub fn hasten(cluster: &Cluster) -> Result<()> {
    let pid = cluster.nodes[0].pid().context("the agent runs")?;
    _ = rustix::process::setpriority_process(Some(pid), -15);
    Ok(())
}

/// A follower from another address looks on. Only a trial that it outlasts counts, whether that passes or fails.
pub fn with_one_planner<T>(
    set_up: impl Fn() -> Result<(Cluster, Digest)>,
    trial: impl Fn(&Cluster, Digest) -> Result<T>,
) -> Result<T> {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    for _ in 0..TRIALS {
        let (cluster, version) = set_up()?;
        hasten(&cluster)?;
        let (peer, nothing) = (Peer::at(68, &cluster)?, ChunkSet::default());
        let witness = runtime.block_on(join(&peer, (version, Level::Domain), &seeker(), &nothing));
        let Ok(witness) = runtime.block_on(async { ping(witness?).await }) else { continue };
        let has_stayed = stay(witness, &runtime);
        let outcome = trial(&cluster, version);
        cluster.check_agents()?;
        if has_stayed() {
            return outcome;
        }
    }
    anyhow::bail!("the planner hung up on everybody in each of {TRIALS} trials")
}
