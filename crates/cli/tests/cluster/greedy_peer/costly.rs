//! Messages that cost their hearer far more than their sender.

use chainload_chain::Command;

use super::*;

pub fn framed(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::encode(message, &mut bytes);
    bytes
}

/// A message's first byte.
fn kind(message: &Message) -> u8 {
    postcard::to_stdvec(message).expect("a Vec takes any length")[0]
}

async fn join(peer: &Peer, version: Digest, level: Level) -> io::Result<Connection> {
    followers::join(peer, (version, level), &followers::seeker(), &ChunkSet::default()).await
}

#[test]
fn a_flood_of_subscriptions_leaves_time_for_other_loads() -> Result<()> {
    let cluster = pair()?;
    let (version, by) = (hold_many_chunks(&cluster, 40_000)?, SocketAddr::from(([127, 0, 0, 66], 1)));
    // For a lane that is not quite the whole circle, each chunk has to be looked at.
    let feed = (by, (0u32, 4095u32), 0u8, 0u8, false);
    let subscribe = framed(&(kind(&Message::Hurry(Vec::new())) - 1, by, feed, ChunkSet::default()));
    ensure!(matches!(frame::decode(&subscribe[1..])?, Message::Subscribe { .. }));
    let flood: &[u8] = subscribe.repeat(1000).leak();
    let attack = move |peer: Peer| async move {
        let (mut reader, mut writer) = tokio::io::split(peer.call(Some(Hello::Control(version))).await?);
        tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
        loop {
            writer.write_all(flood).await?;
        }
    };
    let _attack = survive(&cluster, 32, attack)?;
    let share = share_of_thread(&cluster)?;
    ensure!(share < 0.8, "the flood takes {share:.2} of the agent's thread");
    Ok(())
}

#[test]
fn a_ragged_census_of_many_followers_takes_little_memory() -> Result<()> {
    const CHUNKS: u32 = 1 << 20;
    let ragged = ChunkSet::from_iter((0..CHUNKS).step_by(2));
    let gain = Report { gained: ragged.clone(), ..Report::default() };
    let reports =
        [gain, Report { lost: ragged, ..Report::default() }].map(|it| framed(&Message::Report(it.into())));
    let runtime = Builder::new_current_thread().enable_all().build()?;
    for level in [Level::Domain, Level::Fleet] {
        let mut outcome = Ok(());
        for _ in 0..followers::TRIALS {
            let (cluster, version, mut lines) = (pair()?, made_up(), Vec::new());
            let (peer, other) = (Peer::at(66, &cluster)?, Peer::at(67, &cluster)?);
            followers::hasten(&cluster)?;
            // The loser joins first, so its census shows that the planner has had all the rest throughout.
            let attack = async {
                let mut loser = followers::ping(join(&other, version, level).await?).await?;
                for _ in 0..300 {
                    lines.push(join(&peer, version, level).await?);
                }
                lines.push(followers::ping(join(&peer, version, level).await?).await?);
                loser.write_all(&reports.concat()).await?;
                while !matches!(
                    frame::read(&mut loser, 16 << 20).await?,
                    Message::Command(Command::Census(_))
                ) {}
                io::Result::Ok(())
            };
            outcome = runtime.block_on(async { timeout(Duration::from_secs(100), attack).await })?;
            let megabytes = peak_megabytes(&cluster)?;
            ensure!(megabytes < 200, "{level:?}: {megabytes} MB");
            if outcome.is_ok() {
                break;
            }
        }
        outcome.context("the planner hung up in every trial")?;
    }
    Ok(())
}

/// Has the victim plan for its domain, becomes its fleet's planner, and names this many upstream domains.
async fn route(peer: Peer, domains: u32) -> io::Result<()> {
    let version = made_up();
    let _member = join(&peer, version, Level::Domain).await?;
    sleep(Duration::from_millis(500)).await;
    let nobody = |at: u32| SocketAddr::from((std::net::Ipv4Addr::from_bits(0x7fc8_0000 + at), 1));
    summon_and_route(&peer, version, (0..domains).map(nobody).collect()).await
}

async fn summon_and_route(peer: &Peer, version: Digest, domains: Vec<SocketAddr>) -> io::Result<()> {
    let mut line = peer.call(Some(Hello::Control(version))).await?;
    let summons = Message::Summon { level: Level::Fleet, planner: line.tcp().local_addr()?, is_senior: true };
    for message in [summons, Message::Present(Default::default()), Message::Heartbeat { every_ms: u16::MAX }]
    {
        frame::write(&mut line, &message).await?;
    }
    while !matches!(frame::read(&mut line, 1 << 20).await?, Message::Join { .. }) {}
    let empty = postcard::to_stdvec(&Message::Command(Command::Route(Default::default())))
        .map_err(io::Error::other)?;
    let [message, command, _, rest @ ..] = <[u8; 8]>::try_from(empty).expect("a route's bytes");
    line.write_all(&framed(&(message, command, domains, rest))).await?;
    until_hung_up_on(line).await
}

#[test]
fn routes_for_many_versions_take_little_memory() -> Result<()> {
    let (peak, _) = survive(&pair()?, 50, |peer| route(peer, 1000))?;
    ensure!(peak.megabytes < 200, "{peak:?}");
    Ok(())
}

#[test]
fn routes_for_versions_that_are_loading_leave_descriptors_for_others() -> Result<()> {
    let rates = chainload_lab::Rates { storage_per_node: Some(20_000), ..Default::default() };
    let cluster = Cluster::start(Spec { rates, ..Spec::new(BINARY, &[1]) })?;
    let (pid, maximum) =
        (cluster.nodes[0].pid().context("the agent runs")?, getrlimit(Resource::Nofile).maximum);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    prlimit(Some(pid), Resource::Nofile, Rlimit { current: Some(DESCRIPTORS), maximum })?;
    let silent = (0..1000).map(|_| TcpListener::bind("127.0.0.66:0")).collect::<io::Result<Vec<_>>>()?;
    let domains = silent.iter().map(TcpListener::local_addr).collect::<io::Result<Vec<_>>>()?;
    let (runtime, mut loads) =
        (Builder::new_multi_thread().worker_threads(1).enable_all().build()?, Vec::new());
    for name in ["a", "b", "c"] {
        let model = cluster.publish(name, Shape { chunk_bytes: 4096, ..Shape::of(MODEL_BYTES) })?;
        loads.push(cluster.load(0, &model)?);
        wait_until("it is loading", || cluster.reads(&model).bytes() > 0)?;
        let version = model.reference.parse::<ModelRef>()?.digest;
        let (peer, domains) = (Peer::at(66, &cluster)?, domains.clone());
        runtime.spawn(async move {
            loop {
                _ = summon_and_route(&peer, version, domains.clone()).await;
                sleep(Duration::from_millis(100)).await;
            }
        });
    }
    let (mut peak, process) = (Peak::default(), format!("/proc/{}", pid.as_raw_nonzero()));
    wait_until("it calls them", || peak.note(Path::new(&process)).is_ok() && peak.descriptors > 500)?;
    for _ in 0..100 {
        std::thread::sleep(Duration::from_millis(50));
        peak.note(Path::new(&process))?;
    }
    ensure!(peak.descriptors < DESCRIPTORS as usize * 7 / 8, "{peak:?}");
    Ok(())
}

#[test]
fn a_question_that_names_a_great_many_nodes_is_not_decoded() -> Result<()> {
    let (cluster, runtime) = (pair()?, Builder::new_current_thread().enable_all().build()?);
    let (peer, nobody) = (Peer::at(66, &cluster)?, SocketAddr::from(([127, 0, 0, 66], 1)));
    for (nodes, is_answered) in [(64, true), (20_000, false)] {
        let question = Hello::Ask(postcard::to_stdvec(&(0u8, vec![nobody; nodes], false))?);
        let ask = async { frame::read::<Vec<u8>>(&mut peer.call(Some(question)).await?, 1 << 20).await };
        assert_eq!(!runtime.block_on(ask)?.is_empty(), is_answered, "{nodes} nodes");
    }
    Ok(())
}

#[test]
fn a_peer_cannot_fill_the_log_or_keep_other_lines_out_of_it() -> Result<()> {
    const CALLS: usize = 8000;
    let (cluster, runtime) = (pair()?, Builder::new_current_thread().enable_all().build()?);
    let (peer, began) = (Peer::at(66, &cluster)?, std::time::Instant::now());
    for _ in 0..CALLS {
        runtime.block_on(async {
            until_hung_up_on(peer.call(Some(Hello::Rotten(made_up(), 0))).await?).await
        })?;
    }
    let log = cluster.nodes[0].log();
    let lines =
        log.lines().filter(|it| it.contains("failed its checksum") && !it.contains("left out")).count();
    ensure!((5000..=5010 + 10 * began.elapsed().as_secs()).contains(&(lines as u64)), "{lines} lines");
    wait_until("it says how many it has left out", || {
        let log = cluster.nodes[0].log();
        let notices = log.lines().filter(|it| it.contains("failed its checksum") && it.contains("left out"));
        let count = |it: &str| it.split_once("lines=")?.1.split(' ').next()?.parse::<usize>().ok();
        lines + notices.filter_map(count).sum::<usize>() == CALLS
    })?;
    let _line = runtime.block_on(join(&peer, made_up(), Level::Domain))?;
    wait_until("it logs something else", || cluster.nodes[0].log().contains("following a planner"))
}

#[test]
fn manifests_that_are_never_taken_take_little_memory() -> Result<()> {
    let cluster = pair()?;
    let model = cluster.publish("many", Shape { files: 1, chunk_bytes: 64, ..Shape::of(64 * 200_000) })?;
    let (model, peer) = (model.reference.parse::<ModelRef>()?, Peer::at(66, &cluster)?);
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let call = || runtime.block_on(peer.call(Some(Hello::LendManifest(model.clone()))));
    let lines = (0..64).map(|_| call()).collect::<io::Result<Vec<_>>>()?;
    let has_begun = |line: &&Connection| rustix::io::ioctl_fionread(line.tcp()).is_ok_and(|bytes| bytes > 0);
    wait_until("it sends some", || lines.iter().filter(has_begun).count() >= 4)?;
    // Another address waits for none of those.
    let other = Peer::at(67, &cluster)?;
    for _ in 0..5 {
        runtime.block_on(async {
            until_hung_up_on(other.call(Some(Hello::LendManifest(model.clone()))).await?).await
        })?;
    }
    let megabytes = peak_megabytes(&cluster)?;
    ensure!(megabytes < 400, "{megabytes} MB");
    Ok(())
}

#[test]
fn requests_for_a_small_chunk_leave_time_for_other_loads() -> Result<()> {
    let cluster = pair()?;
    let model = cluster.publish("small", Shape { files: 1, ..Shape::of(100) })?;
    cluster.load(0, &model)?.served()?;
    let version = model.reference.parse::<ModelRef>()?.digest;
    let attack = move |peer: Peer| async move {
        let hello = Hello::Chunks { version, by: peer.victim, is_bulk: false };
        let (mut reader, mut writer) = tokio::io::split(peer.call(Some(hello)).await?);
        tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
        loop {
            writer.write_all(&[0; 16_000]).await?;
        }
    };
    let _attack = survive(&cluster, 600, attack)?;
    // By the agent's own work, so that a busy machine does not count.
    let (node, mut least) = (&cluster.nodes[0], f64::MAX);
    for _ in 0..10 {
        let before = node.cpu_seconds().context("the agent runs")?;
        let mut probe = std::net::TcpStream::connect(node.metrics_addr)?;
        io::Write::write_all(&mut probe, b"GET /healthz HTTP/1.0\r\n\r\n")?;
        ensure!(io::read_to_string(probe)?.contains(" 200 "));
        least = least.min(node.cpu_seconds().context("the agent runs")? - before);
    }
    ensure!(least < 0.1, "it works for at least {least:.2} s before it answers a probe");
    Ok(())
}
