//! Many connections, each of which says as much as a planner will keep.

use super::{followers::with_one_planner, *};

/// Joins with this, and returns once the planner has heard it.
async fn join(peer: &Peer, version: Digest, state: &FollowerState, set: &ChunkSet) -> io::Result<Connection> {
    followers::ping(followers::join(peer, (version, Level::Domain), state, set).await?).await
}

/// Says how many of `count` such followers are kept at once, for a version of which the victim has the manifest.
fn count_kept(count: usize, chunks: u32, state: &FollowerState, set: &ChunkSet) -> Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let set_up = || {
        let cluster = pair()?;
        let version = hold_many_chunks(&cluster, chunks)?;
        Ok((cluster, version))
    };
    with_one_planner(set_up, |cluster, version| {
        let (peer, other) = (Peer::at(66, cluster)?, Peer::at(67, cluster)?);
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let join = |peer| runtime.block_on(join(peer, version, state, set));
        let joins =
            (0..count).map(|number| join(&peer).inspect_err(|error| eprintln!("join {number}: {error}")));
        let lines = Vec::from_iter(joins.flatten().map(|line| followers::stay(line, &runtime)));
        join(&other).context("another address is refused too")?;
        Ok(lines.into_iter().map(|has_stayed| usize::from(has_stayed())).sum())
    })
}

#[test]
fn the_lists_of_many_followers_count_against_their_address() -> Result<()> {
    let nobody = Vec::from_iter((1..=1024).map(|port| SocketAddr::from(([127, 0, 0, 66], port))));
    let state = FollowerState { deposed: nobody.clone(), accused: nobody, ..FollowerState::default() };
    let kept = count_kept(200, 16, &state, &ChunkSet::default())?;
    // Each one's lists count for 2 MiB, of an address's 256.
    ensure!(kept == 128, "{kept} were kept");
    Ok(())
}

/// It would be more than an address may claim of a made-up version.
#[test]
fn an_honest_fleet_at_one_address_is_kept() -> Result<()> {
    const CHUNKS: u32 = 40_000;
    let ragged = ChunkSet::from_iter((0..CHUNKS).step_by(97).chain([CHUNKS - 1]));
    let count = (4 * MAX_CHUNKS / CHUNKS + 1) as usize;
    ensure!(count_kept(count, CHUNKS, &FollowerState::default(), &ragged)? == count);
    Ok(())
}

/// Each tick goes through what every loader holds against others.
#[test]
fn costly_ticks_take_a_share_of_the_thread_and_hold_up_no_message() -> Result<()> {
    with_one_planner(|| Ok((pair()?, made_up())), make_ticks_costly)
}

fn make_ticks_costly(cluster: &Cluster, version: Digest) -> Result<()> {
    let peer = Peer::at(66, cluster)?;
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let mut lines = Vec::new();
    for host in 0..240 {
        let accused = (1..=1024).map(|port| SocketAddr::from(([127, 0, 66, host], port))).collect();
        let state = FollowerState { want: Want::Chunks, accused, ..FollowerState::default() };
        let mut line = runtime.block_on(async {
            timeout(Duration::from_secs(60), join(&peer, version, &state, &ChunkSet::default())).await?
        })?;
        lines.push(runtime.spawn(async move {
            while frame::write(&mut line, &Message::Heartbeat { every_ms: u16::MAX }).await.is_ok() {
                sleep(Duration::from_secs(1)).await;
            }
        }));
    }
    let share = share_of_thread(cluster)?;
    ensure!(share < 0.7, "the ticks take {share:.2} of the agent's thread");
    ensure!(!lines.iter().any(|line| line.is_finished()), "it took a follower for silent");
    Ok(())
}
