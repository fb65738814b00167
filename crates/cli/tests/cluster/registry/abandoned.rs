//! A command whose client has gone does not act later.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::Shutdown,
    os::unix::net::UnixStream,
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
