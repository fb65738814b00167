//! What a node does in the moments between an absence and its next word with the registry.

use std::time::Duration;

use chainload_lab::Shape;
use rustix::process::{Pid, Signal, kill_process};

use super::{gate::Gate, lost_members::held_by, *};
use crate::cli::{cached, printed};

/// The second node reaches etcd through the gate.
fn pair() -> Result<(Cluster, Gate, Background)> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    cluster.start_agents([0])?;
    let agent = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    await_keys(&cluster, "members", 2)?;
    wait_until("it is in touch", || is_connected(&cluster, 1))?;
    Ok((cluster, gate, agent))
}

/// It can reach etcd again, but is slow to register.
fn drop_session(cluster: &Cluster, gate: &Gate) -> Result<()> {
    gate.state().delay = Some(("members", Duration::from_secs(60)));
    gate.hang_up();
    wait_until("it is out of touch", || !is_connected(cluster, 1))
}

#[test]
fn a_node_that_has_just_done_the_same_by_itself_says_that_it_has_obeyed() -> Result<()> {
    let (cluster, gate, _agent) = pair()?;
    let model = held_by(&cluster, &[0, 1])?;
    drop_session(&cluster, &gate)?;
    for command in ["pin", "unpin"] {
        printed(&cluster, 1, &[command, &model.reference])?;
        let (_, said) = outcome(&cluster, 0, &[command, &model.reference, "--fleet"])?;
        assert!(!said.contains("overtook"), "{said}");
        assert_eq!(cached(&cluster, 1, &model)["pinned"], command == "pin");
    }
    Ok(())
}

#[test]
fn a_load_just_before_a_stop_does_not_outlast_a_later_eviction() -> Result<()> {
    let (cluster, gate, mut agent) = pair()?;
    let model = held_by(&cluster, &[0])?;
    drop_session(&cluster, &gate)?;
    printed(&cluster, 1, &["run", &model.reference, "--", "true"])?;
    kill_process(Pid::from_child(&agent.0), Signal::TERM)?;
    agent.exit_code()?;
    outcome(&cluster, 0, &["evict", &model.reference, "--fleet"])?;
    cluster.start_agents([1])?;
    wait_until("it has obeyed", || cached(&cluster, 1, &model).is_null())
}

#[test]
fn a_node_that_was_paused_pins_before_a_waiting_reader_can_evict() -> Result<()> {
    let (cluster, gate, agent) = pair()?;
    let [kept, other] = ["kept", "other"].map(|it| cluster.publish(it, Shape::of(40_000_000)).unwrap());
    cluster.load_on([0, 1], &kept)?.iter().try_for_each(|it| it.served().map(drop))?;
    kill_process(Pid::from_child(&agent.0), Signal::STOP)?;
    gate.hang_up();
    await_keys(&cluster, "members", 1)?;
    wait_until("the pin is confirmed", || {
        outcome(&cluster, 0, &["pin", &kept.reference, "--fleet"]).unwrap().0 == 0
    })?;
    gate.state().delay = Some(("record", Duration::from_millis(100)));
    let reader = cluster.load_with(1, &other, &["--no-wait"])?;
    kill_process(Pid::from_child(&agent.0), Signal::CONT)?;
    assert!(reader.served().is_err());
    assert_eq!(cached(&cluster, 1, &kept)["pinned"], true);
    Ok(())
}

#[test]
fn a_node_that_has_started_twice_with_no_registry_obeys_the_eviction_that_it_missed() -> Result<()> {
    let (cluster, _gate, agent) = pair()?;
    let model = held_by(&cluster, &[0, 1])?;
    printed(&cluster, 1, &["pin", &model.reference])
        .and_then(|_| printed(&cluster, 1, &["unpin", &model.reference]))?;
    drop(agent);
    for _ in 0..2 {
        let mut alone = start_with(&cluster, 1, &[("--etcd", "")])?;
        printed(&cluster, 1, &["status"])?;
        // It has looked at its record once a command has returned.
        outcome(&cluster, 1, &["unpin", &format!("other@{:064}", 0)])?;
        kill_process(Pid::from_child(&alone.0), Signal::TERM)?;
        alone.exit_code()?;
    }
    outcome(&cluster, 0, &["evict", &model.reference, "--fleet"])?;
    cluster.start_agents([1])?;
    wait_until("it has obeyed", || cached(&cluster, 1, &model).is_null())
}

#[test]
fn a_fleet_whose_record_takes_another_id_is_still_the_one_whose_eviction_a_node_has_missed() -> Result<()> {
    let (cluster, gate, mut agent) = pair()?;
    let model = held_by(&cluster, &[0, 1])?;
    // An agent remembers no record that is empty.
    printed(&cluster, 1, &["prefetch", &cluster.publish("other", Shape::of(1000))?.reference])?;
    kill_process(Pid::from_child(&agent.0), Signal::TERM)?;
    agent.exit_code()?;
    outcome(&cluster, 0, &["evict", &model.reference, "--fleet"])?;
    // As a blank agent with a slow clock begins it, in a registry that has been emptied.
    store_sealed(&cluster, 1, json!({}))?;
    wait_until("it is put back", || stored_record(&cluster).is_ok_and(|it| it.contains(&model.reference)))?;
    let _agent = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    wait_until("it has obeyed", || cached(&cluster, 1, &model).is_null())
}
