//! A command whose client has gone does not act later.

use std::{
    io::{self, BufRead, BufReader},
    net::{Shutdown, TcpListener},
    os::unix::net::UnixStream,
    sync::mpsc,
    thread,
};

use chainload_lab::{Fault, Model, Shape};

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
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let gate = gate::Gate::open(etcd_addr(&cluster))?;
    let _agent = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
    let [confirmed, abandoned] = ["llama", "other"].map(|it| cluster.publish(it, Shape::of(1000)).unwrap());
    printed(&cluster, 0, &["prefetch", &confirmed.reference])?;
    let reads = gate.count("/chainload/record");
    gate.state().delay = Some(("/chainload/record", std::time::Duration::from_secs(3)));
    let client = Background::start(&mut command(&cluster, 0, &["prefetch", &abandoned.reference]))?;
    wait_until("it reads the record", || gate.count("/chainload/record") > reads)?;
    drop(client);
    // Its answer has come by the time that this one's has.
    wanted(&cluster, 0);
    gate.state().delay = None;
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

/// Node 1 has the version, and commands for it are held up on their way.
struct HeldUp {
    _peer: Background,
    cluster: Cluster,
    model: Model,
    held: mpsc::Receiver<Held>,
}

struct Held {
    far: TcpStream,
    command: Vec<u8>,
    answers: thread::JoinHandle<io::Result<u64>>,
}

impl Held {
    /// Returns once the peer has answered, or has hung up.
    fn deliver(mut self) -> Result<()> {
        _ = self.far.write_all(&self.command);
        wait_until("it is done with", || self.answers.is_finished())
    }
}

impl HeldUp {
    fn new() -> Result<Self> {
        let cluster = Cluster::without_agents(Spec::new(BINARY, &[2]).in_the_clear())?;
        let proxy = TcpListener::bind("127.0.0.1:0")?;
        let (addr, peer) = (proxy.local_addr()?.to_string(), flag(&cluster, 1, "--listen"));
        let _peer = start_with(&cluster, 1, &[("--advertise", &addr)])?;
        let model = cluster.publish("llama", Shape::of(1000))?;
        printed(&cluster, 1, &["run", &model.reference, "--", "true"])?;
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
        Ok(Self { _peer, cluster, model, held })
    }

    fn give(&self, action: &str) -> Result<UnixStream> {
        let (model, targets) = (&self.model.reference, json!({"nodes": [self.cluster.nodes[1].name]}));
        send(
            &self.cluster,
            0,
            json!({"op": "command_fleet", "action": action, "model": model, "targets": targets}),
        )
    }

    /// The client of `late` goes, `later` is confirmed, and then `late` arrives. `holds` must still be so.
    fn overtake(&self, late: &str, later: &[&str], holds: impl Fn(&Value) -> bool) -> Result<()> {
        // The peer waits 3 s for the command, which a busy machine may miss.
        for _ in 0..10 {
            let client = self.give(late)?;
            let command = self.held.recv_timeout(chainload_lab::PATIENCE)?;
            drop(client);
            printed(&self.cluster, 1, &[later, &[&self.model.reference]].concat())?;
            command.deliver()?;
            ensure!(holds(&cached(&self.cluster, 1, &self.model)), "it was undone");
        }
        Ok(())
    }
}

#[test]
fn a_command_that_is_on_its_way_to_a_peer_does_not_undo_a_later_one() -> Result<()> {
    HeldUp::new()?.overtake("unpin", &["pin"], |it| it["pinned"] == true)
}

#[test]
fn nor_does_such_an_evict_undo_a_later_prefetch() -> Result<()> {
    let held_up = HeldUp::new()?;
    let node = format!("--nodes={}", held_up.cluster.nodes[1].name);
    held_up.overtake("evict", &["prefetch", &node], |it| it["ready"] == true)
}

/// Passes a call on, but hands over a message that names the node, as only a command and its trial do. A trial passes.
fn pass_until(
    node: &str,
    mut near: TcpStream,
    mut far: TcpStream,
    hold: &mpsc::Sender<Held>,
) -> io::Result<()> {
    let (mut answers, mut back, mut buffer) = (far.try_clone()?, near.try_clone()?, [0; 4096]);
    let answers = thread::spawn(move || io::copy(&mut answers, &mut back));
    loop {
        let count = near.read(&mut buffer)?;
        match &buffer[..count] {
            [] => return far.shutdown(Shutdown::Both),
            bytes
                if gate::contains(bytes, node)
                    && gate::contains(bytes, "llama")
                    && !gate::contains(bytes, "dry_run") =>
            {
                return hold.send(Held { far, command: bytes.to_vec(), answers }).map_err(io::Error::other);
            }
            bytes => far.write_all(bytes)?,
        }
    }
}
