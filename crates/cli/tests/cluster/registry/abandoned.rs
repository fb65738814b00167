//! A command whose client has gone does not act later.

use std::{
    fs,
    io::{self, BufRead, BufReader},
    net::{Shutdown, TcpListener},
    os::unix::net::UnixStream,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use chainload_lab::{Fault, Shape};

use super::{rollouts::wanted, *};
use crate::{
    cli::{cached, command, one_node, printed},
    rollouts::start_joined,
};

fn send(cluster: &Cluster, node: NodeId, mut request: Value) -> Result<UnixStream> {
    let mut stream = UnixStream::connect(&cluster.nodes[node].socket)?;
    request["protocol"] = 1.into();
    stream.write_all(format!("{request}\n").as_bytes())?;
    Ok(stream)
}

#[test]
fn a_prefetch_that_is_interrupted_while_it_waits_replaces_no_rollout() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[1]))?;
    let [confirmed, abandoned] = [(); 2].map(|()| cluster.publish("llama", Shape::of(1000)).unwrap());
    printed(&cluster, 0, &["prefetch", &confirmed.reference, "--detach", "--nodes=absent"])?;
    let path = fs::canonicalize(flag(&cluster, 0, "--registry-dir"))?.join("turn");
    let turn = fs::File::open(&path)?;
    turn.lock()?;
    let files = format!("/proc/{}/fd", cluster.nodes[0].pid().unwrap().as_raw_pid());
    let is_starting =
        || fs::read_dir(&files).unwrap().flatten().any(|it| it.path().read_link().is_ok_and(|it| it == path));
    let client =
        Background::start(&mut command(&cluster, 0, &["prefetch", &abandoned.reference, "--nodes=absent"]))?;
    wait_until("it waits its turn", is_starting)?;
    drop(client);
    turn.unlock()?;
    wait_until("it is done with", || !is_starting())?;
    assert_eq!(wanted(&cluster, 0), [confirmed.reference]);
    Ok(())
}

#[test]
fn one_whose_timeout_ends_first_does_not_say_that_its_rollout_goes_on() -> Result<()> {
    let (cluster, model) = one_node()?;
    let pause = cluster.strike(Fault::Freeze, &[0])?;
    let (code, said) = outcome(&cluster, 0, &["prefetch", &model.reference, "--timeout=2"])?;
    pause.heal()?;
    assert!(code == 124 && said.contains("the start is withdrawn"), "{said}");
    assert_eq!(wanted(&cluster, 0), [""; 0]);
    Ok(())
}

#[test]
fn an_agent_that_wakes_does_not_obey_clients_that_have_gone() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[2]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    printed(&cluster, 0, &["pin", &model.reference])?;
    let pause = cluster.strike(Fault::Freeze, &[0])?;
    let requests = [
        json!({"op": "unpin", "model": model.reference}),
        json!({"op": "cancel_prefetch", "model": model.reference}),
        json!({"op": "command_fleet", "action": "unpin", "model": model.reference, "targets": {}}),
    ];
    requests.iter().try_for_each(|request| send(&cluster, 0, request.clone()).map(drop))?;
    printed(&cluster, 1, &["pin", &model.reference])?;
    pause.heal()?;
    let is_pinned = || cluster.all().all(|node| cached(&cluster, node, &model)["pinned"] == true);
    let withdrawn = || cluster.nodes[0].log().matches("command withdrawn").count();
    wait_until("it has read them", || withdrawn() == requests.len() || !is_pinned())?;
    assert!(is_pinned());
    assert_eq!(wanted(&cluster, 0), [model.reference]);
    Ok(())
}

#[test]
fn a_client_that_has_only_ceased_to_send_is_obeyed() -> Result<()> {
    let (cluster, model) = one_node()?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    let pause = cluster.strike(Fault::Freeze, &[0])?;
    let stream = send(&cluster, 0, json!({"op": "pin", "model": model.reference}))?;
    stream.shutdown(Shutdown::Write)?;
    pause.heal()?;
    assert!(BufReader::new(stream).lines().next().context("no reply")??.contains("done"));
    assert_eq!(cached(&cluster, 0, &model)["pinned"], true);
    Ok(())
}

#[test]
fn a_command_that_is_on_its_way_to_a_peer_does_not_undo_a_later_one() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[2]))?;
    let proxy = TcpListener::bind("127.0.0.1:0")?;
    let (addr, peer) = (proxy.local_addr()?.to_string(), flag(&cluster, 1, "--listen"));
    let _peer = start(&cluster, 1, agent_with(&cluster, 1, &[("--advertise", &addr)]).arg("--trust-proxy"))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    let server = cluster.load(1, &model)?;
    server.served()?;
    printed(&cluster, 1, &["pin", &model.reference])?;
    let (name, (hold, held)) = (cluster.nodes[1].name.clone(), mpsc::channel());
    thread::spawn(move || {
        for near in proxy.incoming().flatten() {
            let (peer, name, hold) = (peer.clone(), name.clone(), hold.clone());
            thread::spawn(move || pass_until(&name, near, TcpStream::connect(peer)?, &hold));
        }
    });
    cluster.start_agents([0])?;
    wait_until("both have joined", || {
        crate::cli::json(&cluster, 0, "status").is_ok_and(|it| it["nodes"][1].is_object())
    })?;

    let targets = json!({"nodes": [cluster.nodes[1].name]});
    let unpin =
        json!({"op": "command_fleet", "action": "unpin", "model": model.reference, "targets": targets});
    let is_undone = || -> Result<bool> {
        let client = send(&cluster, 0, unpin.clone())?;
        let (mut far, command) = held.recv_timeout(chainload_lab::PATIENCE)?;
        drop(client);
        printed(&cluster, 1, &["pin", &model.reference])?;
        _ = far.write_all(&command);
        let sent = Instant::now();
        let is_unpinned = || cached(&cluster, 1, &model)["pinned"] == false;
        wait_until("it has had time to act", || is_unpinned() || sent.elapsed() > Duration::from_secs(5))?;
        Ok(is_unpinned())
    };
    // The peer waits 3 s for the command, which a busy machine may miss.
    let is_undone = (0..10).any(|_| is_undone().unwrap());
    chainload_abilities::known_bug("L10d", "it was undone", || assert!(!is_undone, "it was undone"));
    Ok(())
}

/// Passes a call on, but hands over a message that names the node, as only a command does.
fn pass_until(
    node: &str,
    mut near: TcpStream,
    mut far: TcpStream,
    hold: &mpsc::Sender<(TcpStream, Vec<u8>)>,
) -> io::Result<()> {
    let (mut answers, mut back, mut buffer) = (far.try_clone()?, near.try_clone()?, [0; 4096]);
    thread::spawn(move || io::copy(&mut answers, &mut back));
    loop {
        let count = near.read(&mut buffer)?;
        match &buffer[..count] {
            [] => return far.shutdown(Shutdown::Both),
            bytes if gate::contains(bytes, node) && gate::contains(bytes, "llama") => {
                return hold.send((far, bytes.to_vec())).map_err(io::Error::other);
            }
            bytes => far.write_all(bytes)?,
        }
    }
}
