//! The peer plans a load for the victim, and abuses its place.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use chainload_chain::Command;
use chainload_wire::Listener;

use super::*;

/// Declines every errand, and keeps the line open.
async fn decline(mut line: Connection, calls: Arc<AtomicUsize>) -> io::Result<()> {
    if let Hello::Lend = frame::read(&mut line, 1 << 10).await? {
        calls.fetch_add(1, Relaxed);
        loop {
            let len = frame::read_len(&mut line, 1 << 20).await?;
            frame::read_body(&mut line, len).await?;
            frame::write(&mut line, &LenderReply::Failed).await?;
        }
    }
    Ok(())
}

async fn name_lenders(
    peer: &Peer,
    version: Digest,
    lenders: &mut impl Iterator<Item = SocketAddr>,
) -> io::Result<()> {
    let mut line = take_over(peer, version).await?;
    loop {
        let Command::Plan(mut plan) = Command::Plan(Default::default()) else { unreachable!() };
        (plan.permit.heads, plan.permit.lenders) = (1, lenders.take(20).collect());
        for command in [Command::Plan(plan), Command::Grant(ChunkSet::all(1000))] {
            frame::write(&mut line, &Message::Command(command)).await?;
        }
        line = followers::ping(line).await?;
        sleep(Duration::from_millis(10)).await;
    }
}

#[test]
fn ever_new_lenders_leave_descriptors_for_others() -> Result<()> {
    let rates = chainload_lab::Rates { storage_per_node: Some(20_000), ..Default::default() };
    let cluster = Cluster::start(Spec { rates, ..Spec::new(BINARY, &[1]) })?;
    let model = cluster.publish("m", Shape { chunk_bytes: 4096, ..Shape::of(4096 * 1000) })?;
    let _load = cluster.load(0, &model)?;
    wait_until("it is loading", || cluster.reads(&model).bytes() > 0)?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;

    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (_entered, calls) = (runtime.enter(), Arc::<AtomicUsize>::default());
    let mut door = Listener::bind(([0, 0, 0, 0], 0).into(), security(&cluster)?)?;
    let (port, counted) = (door.local_addr().port(), calls.clone());
    runtime.spawn(async move {
        loop {
            tokio::spawn(decline(door.accept().await, counted.clone()));
        }
    });
    let (peer, version) = (Peer::at(66, &cluster)?, model.reference.parse::<ModelRef>()?.digest);
    runtime.spawn(async move {
        let mut lenders = (0x7fc8_0000..).map(|ip| (std::net::Ipv4Addr::from_bits(ip), port).into());
        loop {
            _ = name_lenders(&peer, version, &mut lenders).await;
            sleep(Duration::from_millis(100)).await;
        }
    });
    let pid = cluster.nodes[0].pid().context("the agent runs")?;
    let (mut peak, process) = (Peak::default(), format!("/proc/{}", pid.as_raw_nonzero()));
    wait_until("it has called 500", || calls.load(Relaxed) >= 500)?;
    peak.note(Path::new(&process))?;
    ensure!(peak.descriptors < 300, "{peak:?}");
    Ok(())
}

/// Becomes the planner of the victim's load.
async fn take_over(peer: &Peer, version: Digest) -> io::Result<Connection> {
    let mut line = peer.call(Some(Hello::Control(version))).await?;
    let summons =
        Message::Summon { level: Level::Domain, planner: line.tcp().local_addr()?, is_senior: true };
    for message in [summons, Message::Present(Default::default()), Message::Heartbeat { every_ms: u16::MAX }]
    {
        frame::write(&mut line, &message).await?;
    }
    while !matches!(frame::read(&mut line, 1 << 20).await?, Message::Join { .. }) {}
    Ok(line)
}

#[test]
fn a_cap_of_a_byte_a_second_ends_with_the_planner_that_set_it() -> Result<()> {
    let rates = chainload_lab::Rates { storage_per_node: Some(200_000), ..Default::default() };
    let agent_args = vec!["--max-storage-rate=1GB".into()];
    let cluster = Cluster::start(Spec { rates, agent_args, ..Spec::new(BINARY, &[1]) })?;
    let model = cluster.publish("m", Shape { chunk_bytes: 4096, ..Shape::of(4096 * 500) })?;
    let load = cluster.load(0, &model)?;
    wait_until("it is loading", || cluster.reads(&model).bytes() > 0)?;
    let (peer, version) = (Peer::at(66, &cluster)?, model.reference.parse::<ModelRef>()?.digest);
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let mut line = runtime.block_on(take_over(&peer, version))?;
    let Command::Plan(mut plan) = Command::Plan(Default::default()) else { unreachable!() };
    plan.permit.heads = 1;
    for command in [Command::Plan(plan), Command::Wait] {
        runtime.block_on(frame::write(&mut line, &Message::Command(command)))?;
    }
    let is_capped =
        || crate::cli::printed(&cluster, 0, &["status", "--json"]).is_ok_and(|it| it.contains("holds back"));
    wait_until("it is held back", is_capped)?;
    drop(line);
    all_served(&[load]).map(drop)
}
