//! A peer that knows the secret takes all that it can from one agent, while that agent and its neighbour load.

mod costly;
mod followers;
mod kept;
mod planner;
mod statuses;

use std::{
    fs, io,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use chainload_chain::{FollowerState, Level, Message, Report, Want};
use chainload_client::Tier;
use chainload_lab::{Cluster, Fault, Shape, Spec, Tiers, wait_until};
use chainload_model::{ChunkSet, Digest, MAX_CHUNKS, ModelRef};
use chainload_relay::{Hello, LenderReply};
use chainload_wire::{Connection, Dialer, Secret, Security, frame};
use rustix::process::{Resource, Rlimit, getrlimit, prlimit, setrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    runtime::{Builder, Runtime},
    time::{sleep, timeout},
};

use crate::{BINARY, MODEL_BYTES, all_served, tiers::bytes_in};

/// The victim's limit.
const DESCRIPTORS: u64 = 2048;

#[derive(Clone)]
struct Peer {
    dialer: Dialer,
    victim: SocketAddr,
}

/// The most that the victim had at once.
#[derive(Debug, Default)]
struct Peak {
    megabytes: usize,
    threads: usize,
    descriptors: usize,
}

impl Peak {
    fn note(&mut self, process: &Path) -> Result<()> {
        let status = fs::read_to_string(process.join("status"))?;
        let field = |name| status.split_whitespace().skip_while(|&it| it != name).nth(1)?.parse().ok();
        self.megabytes = field("VmHWM:").map(|kb: usize| kb >> 10).context("its memory")?;
        self.threads = self.threads.max(field("Threads:").context("its threads")?);
        self.descriptors = self.descriptors.max(fs::read_dir(process.join("fd"))?.count());
        Ok(())
    }
}

impl Peer {
    /// It calls the first node, from this address on loopback.
    fn at(host: u8, cluster: &Cluster) -> Result<Self> {
        Ok(Self {
            dialer: Dialer::new(security(cluster)?, Some([127, 0, 0, host].into())),
            victim: cluster.nodes[0].addr,
        })
    }

    async fn call(&self, hello: Option<Hello>) -> io::Result<Connection> {
        let mut connection = self.dialer.dial(self.victim).await.map_err(io::Error::other)?;
        if let Some(hello) = hello {
            frame::write(&mut connection, &hello).await?;
        }
        Ok(connection)
    }
}

/// The path that the victim was given for this.
fn flag(cluster: &Cluster, name: &str) -> Result<PathBuf> {
    let command = cluster.agent_command(0);
    Ok(command.get_args().skip_while(|&arg| arg != name).nth(1).context("no such flag")?.into())
}

fn security(cluster: &Cluster) -> Result<Security> {
    Ok(Security::new(Some(Secret::read(&flag(cluster, "--secret-file")?)?), None)?)
}

fn made_up() -> Digest {
    Digest::of(&fastrand::u128(..).to_le_bytes())
}

async fn until_hung_up_on(mut connection: Connection) -> io::Result<()> {
    while connection.read(&mut [0; 256]).await? > 0 {}
    Ok(())
}

/// Keeps `count` of these attacks going, before and during a load on each node.
fn survive<F>(
    cluster: &Cluster,
    count: usize,
    attack: impl Fn(Peer) -> F + Clone + Send + 'static,
) -> Result<(Peak, Runtime)>
where
    F: Future<Output = io::Result<()>> + Send,
{
    let (pid, maximum) =
        (cluster.nodes[0].pid().context("the agent runs")?, getrlimit(Resource::Nofile).maximum);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    prlimit(Some(pid), Resource::Nofile, Rlimit { current: Some(DESCRIPTORS), maximum })?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    for (attacker, attack) in vec![(Peer::at(66, cluster)?, attack); count] {
        runtime.spawn(async move {
            loop {
                _ = attack(attacker.clone()).await;
                sleep(Duration::from_millis(count as u64)).await;
            }
        });
    }
    let mut peak = Peak::default();
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(200));
        peak.note(Path::new(&format!("/proc/{}", pid.as_raw_nonzero())))?;
    }
    all_served(&[cluster.load(0, &model)?, cluster.load(1, &model)?])?;
    cluster.check_agents()?;
    Ok((peak, runtime))
}

/// A victim that is kept busy still serves in the end, so this goes by its CPU time.
fn survive_with_little_work<F>(attack: impl Fn(Peer) -> F + Clone + Send + 'static) -> Result<()>
where
    F: Future<Output = io::Result<()>> + Send,
{
    let cluster = pair()?;
    survive(&cluster, 900, attack)?;
    let pid = cluster.nodes[0].pid().context("the agent runs")?;
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero()))?;
    let centiseconds: u64 = stat.split(' ').nth(13).context("its user time")?.parse()?;
    ensure!(centiseconds < 1000, "it worked for {} s", centiseconds / 100);
    Ok(())
}

/// How much of the next five seconds the victim works.
fn share_of_thread(cluster: &Cluster) -> Result<f64> {
    let pid = cluster.nodes[0].pid().context("the agent runs")?;
    let busy = || -> Result<u64> {
        let text = fs::read_to_string(format!("/proc/{0}/task/{0}/stat", pid.as_raw_nonzero()))?;
        Ok(text.split(' ').nth(13).context("its user time")?.parse()?)
    };
    let (before, began) = (busy()?, std::time::Instant::now());
    std::thread::sleep(Duration::from_secs(5));
    Ok((busy()? - before) as f64 / 100.0 / began.elapsed().as_secs_f64())
}

fn peak_megabytes(cluster: &Cluster) -> Result<usize> {
    let (mut peak, pid) = (Peak::default(), cluster.nodes[0].pid().context("the agent runs")?);
    peak.note(Path::new(&format!("/proc/{}", pid.as_raw_nonzero())))?;
    Ok(peak.megabytes)
}

fn pair() -> Result<Cluster> {
    Cluster::start(Spec::new(BINARY, &[2]))
}

/// Has the victim load a version of so many chunks. They are all alike, so it copies them from a version of one:
/// on a busy machine a round trip to storage for each would take minutes.
fn hold_many_chunks(cluster: &Cluster, chunks: u32) -> Result<Digest> {
    let load = |name, chunks| {
        let dir = cluster.store_dir().join(name);
        fs::create_dir(&dir)?;
        fs::write(dir.join("part.bin"), vec![7; 64 * chunks as usize])?;
        let model = cluster.publish_folder(name, name, 64)?;
        cluster.load(0, &model)?.served()?;
        Ok(model.reference.parse::<ModelRef>()?.digest)
    };
    load("one", 1)?;
    load("many", chunks)
}

#[test]
fn idle_connections_leave_descriptors_for_others() -> Result<()> {
    let attack = async |peer: Peer| until_hung_up_on(peer.call(Some(Hello::Lend)).await?).await;
    survive(&pair()?, DESCRIPTORS as usize + 200, attack).map(drop)
}

/// Four addresses' allowances are twice what it has.
#[test]
fn allowances_that_add_up_leave_descriptors_for_readers() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[1]))?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    let (pid, maximum) =
        (cluster.nodes[0].pid().context("the agent runs")?, getrlimit(Resource::Nofile).maximum);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    prlimit(Some(pid), Resource::Nofile, Rlimit { current: Some(512), maximum })?;
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    for host in 66..70 {
        for peer in vec![Peer::at(host, &cluster)?; 256] {
            runtime.spawn(async move { until_hung_up_on(peer.call(Some(Hello::Lend)).await?).await });
        }
    }
    let (mut peak, process) = (Peak::default(), PathBuf::from(format!("/proc/{}", pid.as_raw_nonzero())));
    wait_until("they have most", || peak.note(&process).is_ok() && peak.descriptors > 440)?;
    std::thread::sleep(Duration::from_secs(1));
    peak.note(&process)?;
    ensure!(peak.descriptors < 480, "{peak:?}");
    all_served(&[cluster.load(0, &model)?]).map(drop)
}

#[test]
fn questions_about_silent_nodes_leave_descriptors_for_others() -> Result<()> {
    let silent = TcpListener::bind("127.0.0.1:0")?;
    // The first kind of question asks for the status of these nodes.
    let question = postcard::to_stdvec(&(0u8, vec![silent.local_addr()?; 64], false))?;
    let attack = move |peer: Peer| {
        let hello = Hello::Ask(question.clone());
        async move { until_hung_up_on(peer.call(Some(hello)).await?).await }
    };
    let (peak, _) = survive(&pair()?, 100, attack)?;
    ensure!(peak.descriptors < DESCRIPTORS as usize / 2, "{peak:?}");
    Ok(())
}

#[test]
fn bulk_streams_take_few_threads() -> Result<()> {
    let (peak, _) = survive(&pair()?, 300, async |peer: Peer| {
        let hello = Hello::Chunks { version: made_up(), by: peer.victim, is_bulk: true };
        until_hung_up_on(peer.call(Some(hello)).await?).await
    })?;
    ensure!(peak.threads < 100, "{peak:?}");
    Ok(())
}

#[test]
fn huge_messages_that_never_end_take_little_memory() -> Result<()> {
    let (peak, _) = survive(&pair()?, 40, async |peer: Peer| {
        let mut connection = peer.call(fastrand::bool().then(|| Hello::Control(made_up()))).await?;
        // A length of 16 MiB.
        connection.write_all(&[0x80, 0x80, 0x80, 0x08]).await?;
        connection.write_all(&vec![0; 15 << 20]).await?;
        until_hung_up_on(connection).await
    })?;
    ensure!(peak.megabytes < 200, "{peak:?}");
    Ok(())
}

#[test]
fn messages_that_are_slow_to_decode_leave_time_for_others() -> Result<()> {
    let (have, mut bytes) = (ChunkSet::from_iter((0..1 << 18).step_by(2)), Vec::new());
    let (follower, (state, permit, spent)) = (([127, 0, 0, 66], 1).into(), Default::default());
    frame::encode(&Message::Join { level: Level::Domain, follower, state, have, permit, spent }, &mut bytes);
    let bytes: &[u8] = bytes.leak();
    let attack = move |peer: Peer| async move {
        let mut connection = peer.call(Some(Hello::Control(made_up()))).await?;
        loop {
            connection.write_all(bytes).await?;
        }
    };
    survive(&pair()?, 100, attack).map(drop)
}

#[test]
fn joins_that_claim_millions_of_chunks_leave_time_for_others() -> Result<()> {
    let (have, mut join) = (ChunkSet::all(MAX_CHUNKS), Vec::new());
    let state =
        FollowerState { want: Want::Chunks, chunk_count: Some(MAX_CHUNKS), loaders: 1, ..Default::default() };
    let (follower, permit, spent) = (([127, 0, 0, 66], 1).into(), have.clone(), have.clone());
    let (level, state) = (Level::Domain, state.into());
    frame::encode(&Message::Join { level, follower, state, have, permit, spent }, &mut join);
    let join: &[u8] = join.leak();
    let attack = move |peer: Peer| async move {
        let mut connection = peer.call(Some(Hello::Control(made_up()))).await?;
        loop {
            connection.write_all(join).await?;
            sleep(Duration::from_secs(1)).await;
        }
    };
    survive_with_little_work(attack)
}

#[test]
fn a_huge_census_of_many_followers_leaves_time_for_others() -> Result<()> {
    let (version, all) = (made_up(), ChunkSet::all(MAX_CHUNKS));
    let mut loss = Vec::new();
    for report in
        [Report { gained: all.clone(), ..Report::default() }, Report { lost: all, ..Report::default() }]
    {
        frame::encode(&Message::Report(report.into()), &mut loss);
    }
    let loss: &[u8] = loss.leak();
    let attack = move |peer: Peer| async move {
        let mut connection = peer.call(Some(Hello::Control(version))).await?;
        let (follower, (state, have, permit, spent)) = (connection.tcp().local_addr()?, Default::default());
        let join = Message::Join { level: Level::Domain, follower, state, have, permit, spent };
        frame::write(&mut connection, &join).await?;
        // The rest name nothing, and are told of every loss.
        let is_loser = fastrand::u8(..50) == 0;
        loop {
            sleep(Duration::from_secs(1)).await;
            frame::write(&mut connection, &Message::Heartbeat { every_ms: 1000 }).await?;
            if is_loser {
                connection.write_all(loss).await?;
            }
        }
    };
    survive_with_little_work(attack)
}

#[test]
fn a_message_of_many_huge_sets_takes_little_memory() -> Result<()> {
    let (kind, mut hurry) = (postcard::to_stdvec(&Message::Hurry(Vec::new()))?[0], Vec::new());
    frame::encode(&(kind, vec![(0u32, vec![(0u32, MAX_CHUNKS)]); 150_000]), &mut hurry);
    let hurry: &[u8] = hurry.leak();
    let (peak, _) = survive(&pair()?, 1, move |peer: Peer| async move {
        let mut connection = peer.call(Some(Hello::Control(made_up()))).await?;
        connection.write_all(hurry).await?;
        std::future::pending().await
    })?;
    ensure!(peak.megabytes < 200, "{peak:?}");
    Ok(())
}

#[test]
fn chunks_from_disk_that_are_never_taken_take_little_memory() -> Result<()> {
    const BYTES: u64 = 16 << 20;
    let tiers = Tiers { accel: 0, ram: 2 * BYTES, disk: 2 * BYTES };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[2]) })?;
    let model = cluster.publish("on-disk", Shape { files: 1, chunk_bytes: BYTES, ..Shape::of(BYTES) })?;
    cluster.load(0, &model)?.served()?;
    wait_until("the disk has it all", || bytes_in(&cluster, &model, Tier::Disk) == model.bytes)?;
    cluster.strike(Fault::Reboot, &[0])?.heal()?;
    let version = model.reference.parse::<ModelRef>()?.digest;
    let (peak, _attack) = survive(&cluster, 60, move |peer: Peer| async move {
        let hello = Hello::Chunks { version, by: ([127, 0, 0, 66], 1).into(), is_bulk: false };
        let mut connection = peer.call(Some(hello)).await?;
        // A request for the first chunk.
        connection.write_all(&[0; 4]).await?;
        std::future::pending().await
    })?;
    ensure!(peak.megabytes < 500, "{peak:?}");
    cluster.load(1, &model)?.served()?;
    Ok(())
}

#[test]
fn a_borrower_that_never_reads_stops_no_other() -> Result<()> {
    let cluster = pair()?;
    let model = cluster
        .publish("lent", Shape { files: 1, chunk_bytes: MODEL_BYTES as _, ..Shape::of(MODEL_BYTES) })?;
    let mut errand = Vec::new();
    frame::encode(&(&model.reference, 0u32, false, false, true, cluster.nodes[1].addr), &mut errand);
    let errand: &[u8] = errand.leak();
    let (_, runtime) = survive(&cluster, 16, move |peer: Peer| async move {
        let mut connection = peer.call(Some(Hello::Lend)).await?;
        connection.write_all(&errand.repeat(100)).await?;
        std::future::pending().await
    })?;
    let borrow = async {
        let mut connection = Peer::at(67, &cluster)?.call(Some(Hello::Lend)).await?;
        connection.write_all(errand).await?;
        loop {
            match frame::read(&mut connection, 16).await? {
                LenderReply::StillReading => {}
                // On a busy machine the store may be late.
                LenderReply::Failed | LenderReply::Unpublished | LenderReply::BadSource => {
                    connection.write_all(errand).await?
                }
                LenderReply::Read | LenderReply::ReadCoded => return Ok(()),
            }
        }
    };
    runtime.block_on(async { timeout(Duration::from_secs(60), borrow).await? })
}
