//! A rollout that cannot work replaces nothing, and one that works replaces for good.

use std::{fs, time::Duration};

use chainload_lab::{Fault, Model, Shape, Tiers};

use super::{
    gate::Gate,
    rollouts::{rollout_entries, wanted},
    *,
};
use crate::{
    cli::{cached, printed},
    rollouts::start_joined,
};

/// Node 0 has staged a version. Node 1 has yet to start.
pub fn rolled_out() -> Result<(Cluster, Model)> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = Cluster::without_agents(Spec { tiers, ..with_etcd(&[2]) })?;
    cluster.start_agents([0])?;
    let good = cluster.publish("llama", Shape::of(2_000_000))?;
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    Ok((cluster, good))
}

/// Where later versions will not overwrite it.
pub fn publish_apart(cluster: &Cluster, folder: &str) -> Result<Model> {
    let shape = Shape::of(1000);
    cluster.publish(folder, shape)?;
    cluster.publish_folder(folder, "llama", shape.chunk_bytes)
}

fn publish_spoilt(cluster: &Cluster) -> Result<Model> {
    spoil(cluster.publish("llama", Shape::of(1000))?)
}

pub fn spoil(spoilt: Model) -> Result<Model> {
    for file in fs::read_dir(spoilt.source.join("experts"))?.flatten() {
        fs::write(file.path(), vec![7; file.metadata()?.len() as usize])?;
    }
    Ok(spoilt)
}

#[test]
fn a_version_whose_files_were_overwritten_replaces_no_rollout() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    let spoilt = publish_spoilt(&cluster)?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &spoilt.reference])?.0, 65);
    assert!(wanted(&cluster, 0).contains(&good.reference), "it was replaced");
    cluster.start_agents([1])?;
    wait_until("a latecomer stages it", || cached(&cluster, 1, &good)["ready"] == true)?;
    let warns = || outcome(&cluster, 0, &["evict", &good.reference, "--fleet", "--dry-run"]);
    wait_until("evict warns of it", || {
        warns().is_ok_and(|it| it.1.contains("A rollout would bring it back"))
    })?;
    printed(&cluster, 0, &["prefetch", &spoilt.reference, "--cancel"])?;
    assert_eq!(wanted(&cluster, 0), [good.reference]);
    Ok(())
}

#[test]
fn the_earlier_rollout_goes_on_for_a_node_that_cannot_find_the_next_spoilt() -> Result<()> {
    for registry in [Registry::Etcd, Registry::Embedded] {
        let cluster = Cluster::without_agents(Spec { registry, ..Spec::new(BINARY, &[2]) })?;
        cluster.start_agents([0])?;
        let good = publish_apart(&cluster, "good")?;
        printed(&cluster, 0, &["prefetch", &good.reference])?;
        let spoilt = spoil(cluster.publish("llama", Shape::of(2_000_000))?)?;
        assert_eq!(outcome(&cluster, 0, &["prefetch", &spoilt.reference])?.0, 65);
        cluster.nodes[0].kill_agent();
        let _small = start_with(&cluster, 1, &[("--ram-size", "1000000")])?;
        assert!(wanted(&cluster, 1).contains(&good.reference), "it is not listed");
        wait_until("a latecomer stages it", || cached(&cluster, 1, &good)["ready"] == true)?;
    }
    Ok(())
}

#[test]
fn and_for_one_whose_server_leaves_no_room_for_the_next() -> Result<()> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = Cluster::without_agents(Spec { tiers, ..with_etcd(&[2]) })?;
    let alone = start_with(&cluster, 1, &[("--etcd", "http://127.0.0.1:1")])?;
    let server = cluster.load(1, &cluster.publish("other", Shape::of(2_000_000))?)?;
    server.served()?;
    drop(alone);
    cluster.start_agents([0])?;
    let good = publish_apart(&cluster, "good")?;
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    let spoilt = spoil(cluster.publish("llama", Shape::of(2_000_000))?)?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &spoilt.reference])?.0, 65);
    cluster.start_agents([1])?;
    wait_until("a latecomer stages it", || cached(&cluster, 1, &good)["ready"] == true)
}

#[test]
fn a_latecomer_with_room_for_one_version_keeps_the_next_if_that_has_been_mended() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    let next = cluster
        .publish("next", Shape::of(2_000_000))
        .and_then(|_| cluster.publish_folder("next", "llama", Shape::of(2_000_000).chunk_bytes))?;
    let file = fs::read_dir(next.source.join("experts"))?.next().unwrap()?.path();
    let sound = fs::read(&file)?;
    fs::write(&file, vec![7; sound.len()])?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &next.reference])?.0, 65);
    fs::write(&file, sound)?;
    cluster.start_agents([1])?;
    await_keys(&cluster, "rollouts", 1)?;
    assert_eq!(cached(&cluster, 1, &next)["ready"], true);
    assert!(cached(&cluster, 1, &old).is_null());
    Ok(())
}

#[test]
fn and_the_earlier_one_if_it_has_not() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    let shape = Shape::of(2_000_000);
    cluster.publish("next", shape)?;
    let next = spoil(cluster.publish_folder("next", "llama", shape.chunk_bytes)?)?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &next.reference])?.0, 65);
    cluster.start_agents([1])?;
    wait_until("it has tried both", || {
        let log = cluster.nodes[1].log();
        log.contains("cannot stage") && log.contains(" staged ")
    })?;
    assert_eq!(cached(&cluster, 1, &old)["ready"], true);
    Ok(())
}

#[test]
fn a_replaced_rollout_ends_for_good_once_a_target_has_staged_the_next() -> Result<()> {
    let (cluster, _) = rolled_out()?;
    let next = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &next.reference])?;
    await_keys(&cluster, "rollouts", 1)?;
    assert_eq!(wanted(&cluster, 0), [next.reference]);
    Ok(())
}

#[test]
fn a_replaced_rollout_is_on_hold_while_the_next_waits_and_ends_if_that_is_cancelled() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    let server = cluster.load(0, &old)?;
    server.served()?;
    let next = cluster.publish("llama", Shape::of(2_000_000))?;
    printed(&cluster, 0, &["prefetch", &next.reference, "--detach"])?;
    let _outage = cluster.strike(Fault::NoStorage, &[])?;
    cluster.start_agents([1])?;
    let staging = || crate::cli::json(&cluster, 1, "status").unwrap()["nodes"][1]["staging"].take();
    wait_until("a latecomer begins", || !staging()[0].is_null())?;
    assert_eq!(wanted(&cluster, 0), [&*next.reference]);
    printed(&cluster, 0, &["prefetch", &next.reference, "--cancel"])?;
    await_keys(&cluster, "rollouts", 0)?;
    assert!(cached(&cluster, 1, &old).is_null());
    Ok(())
}

#[test]
fn a_target_that_fails_for_a_cause_of_its_own_does_not_go_back() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    let server = cluster.load(0, &old)?;
    server.served()?;
    let next = cluster.publish("llama", Shape::of(2_800_000))?;
    printed(&cluster, 0, &["prefetch", &next.reference, "--detach"])?;
    let _small = start_with(&cluster, 1, &[("--ram-size", "2500000")])?;
    wait_until("it has failed", || {
        printed(&cluster, 1, &["status"]).is_ok_and(|it| it.contains("1 failed"))
    })?;
    assert_eq!(wanted(&cluster, 0), [&*next.reference]);
    printed(&cluster, 0, &["prefetch", &next.reference, "--cancel"])?;
    assert_eq!(wanted(&cluster, 0), [""; 0]);
    assert!(cached(&cluster, 1, &old).is_null());
    Ok(())
}

#[test]
fn a_replaced_rollout_does_not_return_when_the_next_expires() -> Result<()> {
    for registry in [Registry::Etcd, Registry::Embedded] {
        let cluster = Cluster::start(Spec { registry, ..Spec::new(BINARY, &[1]) })?;
        let [old, next] = [(); 2].map(|()| cluster.publish("llama", Shape::of(1000)).unwrap());
        printed(&cluster, 0, &["prefetch", &old.reference, "--detach", "--nodes=absent"])?;
        printed(&cluster, 0, &["prefetch", &next.reference, "--detach", "--nodes=absent", "--lifetime=1"])?;
        wait_until("it has expired", || !wanted(&cluster, 0).contains(&next.reference))?;
        assert_eq!(wanted(&cluster, 0), [""; 0]);
    }
    Ok(())
}

#[test]
fn a_spoilt_version_with_a_short_lifetime_replaces_no_rollout() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    let spoilt = publish_spoilt(&cluster)?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &spoilt.reference, "--lifetime=1h"])?.0, 65);
    assert!(wanted(&cluster, 0).contains(&good.reference), "it was replaced");
    printed(&cluster, 0, &["prefetch", &spoilt.reference, "--cancel"])?;
    assert_eq!(wanted(&cluster, 0), [good.reference]);
    Ok(())
}

#[test]
fn nor_does_it_when_its_lifetime_ends() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    let spoilt = publish_spoilt(&cluster)?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &spoilt.reference, "--lifetime=1h"])?.0, 65);
    await_keys(&cluster, "rollouts", 2)?;
    expire(&cluster, &spoilt)?;
    assert_eq!(wanted(&cluster, 0), [good.reference]);
    Ok(())
}

#[test]
fn nor_if_nobody_is_watching() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    let spoilt = publish_spoilt(&cluster)?;
    printed(&cluster, 0, &["prefetch", &spoilt.reference, "--lifetime=1h", "--detach"])?;
    await_keys(&cluster, "rollouts", 2)?;
    expire(&cluster, &spoilt)?;
    assert_eq!(wanted(&cluster, 0), [good.reference]);
    Ok(())
}

#[test]
fn nor_if_the_only_target_dies_as_soon_as_it_has_said_so() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    let spoilt = publish_spoilt(&cluster)?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &spoilt.reference, "--lifetime=1h"])?.0, 65);
    cluster.nodes[0].kill_agent();
    expire(&cluster, &spoilt)?;
    cluster.start_agents([1])?;
    assert_eq!(wanted(&cluster, 1), [good.reference]);
    Ok(())
}

#[test]
fn nor_if_it_is_cancelled_while_that_target_is_away() -> Result<()> {
    for registry in [Registry::Etcd, Registry::Embedded] {
        let cluster = start_joined(Spec { registry, ..Spec::new(BINARY, &[2]) })?;
        let (good, target) = (publish_apart(&cluster, "good")?, &cluster.nodes[0].name);
        printed(&cluster, 1, &["prefetch", &good.reference, "--nodes", target])?;
        let spoilt = publish_spoilt(&cluster)?;
        assert_eq!(outcome(&cluster, 1, &["prefetch", &spoilt.reference, "--nodes", target])?.0, 65);
        cluster.nodes[0].kill_agent();
        printed(&cluster, 1, &["prefetch", &spoilt.reference, "--cancel"])?;
        cluster.start_agents([0])?;
        assert_eq!(wanted(&cluster, 0), [good.reference]);
    }
    Ok(())
}

/// Node 0 has found the next version spoilt. It was mended, and node 1 has staged it, but cannot delete the earlier rollout.
fn mended() -> Result<(Cluster, Model, impl Sized)> {
    let (cluster, _) = rolled_out()?;
    let id = crate::cli::json(&cluster, 0, "status")?["rollouts"][0]["id"].as_str().unwrap().to_owned();
    let next = cluster.publish("llama", Shape::of(1000))?;
    let file = fs::read_dir(next.source.join("experts"))?.next().unwrap()?.path();
    let sound = fs::read(&file)?;
    fs::write(&file, vec![7; sound.len()])?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &next.reference])?.0, 65);
    fs::write(&file, sound)?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    gate.state().delay = Some((id.leak(), Duration::MAX));
    let agent = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    wait_until("a latecomer stages it", || cached(&cluster, 1, &next)["ready"] == true)?;
    Ok((cluster, next, agent))
}

fn await_staged(cluster: &Cluster) -> Result<()> {
    wait_until("it is said to be staged", || {
        printed(cluster, 0, &["status"]).is_ok_and(|it| it.contains("staged on 1 of 2"))
    })
}

#[test]
fn a_version_that_was_said_to_be_staged_replaces_the_last_though_its_target_dies() -> Result<()> {
    for is_cancelled in [true, false] {
        let (cluster, next, agent) = mended()?;
        await_staged(&cluster)?;
        drop(agent);
        match is_cancelled {
            true => _ = printed(&cluster, 0, &["prefetch", &next.reference, "--cancel"])?,
            false => expire(&cluster, &next)?,
        }
        assert_eq!(wanted(&cluster, 0), [""; 0], "it is back");
    }
    Ok(())
}

#[test]
fn an_agent_that_cannot_record_a_replacement_does_not_confirm_it() -> Result<()> {
    let (cluster, _, _agent) = mended()?;
    let mut code = 0;
    wait_until("it has heard that it is staged", || {
        let said;
        (code, said) = outcome(&cluster, 1, &["status"]).unwrap();
        said.contains("staged on 1 of 2")
    })?;
    assert_eq!(code, 1);
    Ok(())
}

#[test]
fn a_version_that_was_mended_replaces_the_last_though_the_target_that_staged_it_dies() -> Result<()> {
    let (cluster, next, agent) = mended()?;
    drop(agent);
    printed(&cluster, 0, &["prefetch", &next.reference, "--cancel"])?;
    let left = wanted(&cluster, 0);
    chainload_abilities::known_bug("L8i", "it is back", || assert!(left.is_empty(), "it is back"));
    Ok(())
}

#[test]
fn a_rollout_whose_ending_is_deleted_late_does_not_undo_an_eviction() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    printed(&cluster, 0, &["evict", &good.reference])?;
    let id = crate::cli::json(&cluster, 0, "status")?["rollouts"][0]["id"].take();
    // What is left when a spoilt version expires before the target that found it so has told etcd.
    let ending = json!({"id": "e", "ends": [id], "with": good.reference, "expires_unix_seconds": u64::MAX});
    let catch_up =
        |name| printed(&cluster, 0, &["prefetch", &cluster.publish(name, Shape::of(1000))?.reference]);
    put(&cluster, "/chainload/rollouts/e", &ending, &json!(0))?;
    catch_up("one")?;
    etcd(&cluster, "kv/deleterange", &json!({"key": STANDARD.encode("/chainload/rollouts/e")}))?;
    catch_up("another")?;
    assert!(cached(&cluster, 0, &good).is_null(), "it is back");
    Ok(())
}

#[test]
fn a_replaced_rollout_stays_ended_though_no_agent_saw_the_next_expire() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let [old, next] = ["old", "next"].map(|folder| publish_apart(&cluster, folder).unwrap());
    for (model, lifetime) in [(&old, "3h"), (&next, "1h")] {
        let flags = ["--detach", "--nodes", &cluster.nodes[1].name, "--lifetime", lifetime];
        printed(&cluster, 0, &[&["prefetch", &model.reference], &flags[..]].concat())?;
    }
    cluster.nodes[0].kill_agent();
    expire(&cluster, &next)?;
    cluster.start_agents([1])?;
    assert_eq!(wanted(&cluster, 1), [""; 0]);
    assert!(cached(&cluster, 1, &old).is_null());
    await_keys(&cluster, "rollouts", 0)?;
    assert!(cached(&cluster, 1, &old).is_null(), "its ending was swept away first");
    Ok(())
}

#[test]
fn repeats_of_a_replacement_leave_one_ending() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let [old, next] = ["old", "next"].map(|folder| publish_apart(&cluster, folder).unwrap());
    for model in [&old, &next, &next, &next] {
        printed(&cluster, 0, &["prefetch", &model.reference, "--detach", "--nodes=absent"])?;
    }
    assert_eq!(rollout_entries(&cluster)?.len(), 3);
    expire(&cluster, &next)?;
    assert_eq!(wanted(&cluster, 0), [""; 0]);
    Ok(())
}

#[test]
fn a_start_whose_ending_never_reaches_etcd_replaces_nothing() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    let _agent = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
    let [old, next] = ["old", "next"].map(|folder| publish_apart(&cluster, folder).unwrap());
    printed(&cluster, 0, &["prefetch", &old.reference, "--detach", "--nodes=absent"])?;
    gate.state().delay = Some(("-ending", Duration::MAX));
    let flags = ["prefetch", &next.reference, "--detach", "--nodes=absent", "--lifetime=1h"];
    assert_eq!(outcome(&cluster, 0, &flags)?.0, 1);
    assert_eq!(wanted(&cluster, 0), [old.reference], "it is on hold, and will come back");
    Ok(())
}

/// Deletes the keys of its rollouts, as their leases would.
fn expire(cluster: &Cluster, model: &Model) -> Result<()> {
    for entry in rollout_entries(cluster)? {
        let value: Value = serde_json::from_slice(&STANDARD.decode(entry["value"].as_str().unwrap())?)?;
        if value["model"] == *model.reference {
            etcd(cluster, "kv/deleterange", &json!({"key": entry["key"]}))?;
        }
    }
    Ok(())
}

#[test]
fn a_rollout_that_is_taken_up_again_does_not_undo_an_eviction() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    printed(&cluster, 0, &["evict", &good.reference])?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &publish_spoilt(&cluster)?.reference])?.0, 65);
    // The agent has dealt with the failure by the time it has staged another.
    printed(&cluster, 0, &["prefetch", &cluster.publish("other", Shape::of(1000))?.reference])?;
    assert!(cached(&cluster, 0, &good).is_null(), "it is back");
    Ok(())
}

#[test]
fn a_rollback_ends_the_rollout_that_it_takes_back() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    let server = cluster.load(0, &good)?;
    server.served()?;
    let bad = cluster.publish("llama", Shape::of(2_000_000))?;
    printed(&cluster, 0, &["prefetch", &bad.reference, "--detach"])?;
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    assert_eq!(wanted(&cluster, 0), [&*good.reference]);
    cluster.start_agents([1])?;
    wait_until("a latecomer stages it", || cached(&cluster, 1, &good)["ready"] == true)?;
    await_keys(&cluster, "rollouts", 1)?;
    assert!(cluster.all().all(|node| cached(&cluster, node, &bad).is_null()));
    Ok(())
}

#[test]
fn a_rollout_on_hold_ends_with_the_one_that_holds_it() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let [first, second] = ["first", "second"].map(|folder| publish_apart(&cluster, folder).unwrap());
    let spoilt = publish_spoilt(&cluster)?;
    // The last outlasts the first, but not the second.
    for (model, lifetime) in [(&first, "1h"), (&second, "3h"), (&spoilt, "2h")] {
        let flags = ["--detach", "--nodes", &cluster.nodes[1].name, "--lifetime", lifetime];
        printed(&cluster, 0, &[&["prefetch", &model.reference], &flags[..]].concat())?;
    }
    cluster.start_agents([1])?;
    wait_until("it goes back to the second", || cached(&cluster, 1, &second)["ready"] == true)?;
    let is_first_gone = || {
        let entries = rollout_entries(&cluster).unwrap();
        let values = entries.iter().map(|it| STANDARD.decode(it["value"].as_str().unwrap()).unwrap());
        !values.map(|it| String::from_utf8(it).unwrap()).any(|it| it.contains(&first.reference))
    };
    wait_until("the first cannot come back", is_first_gone)?;
    assert!(cached(&cluster, 1, &first).is_null());
    Ok(())
}

#[test]
fn a_spoilt_version_does_not_replace_a_rollout_that_was_started_while_it_waited_its_turn() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[2]))?;
    let [other, good] = ["other", "good"].map(|folder| publish_apart(&cluster, folder).unwrap());
    let spoilt = publish_spoilt(&cluster)?;
    let start = |node, model: &Model| printed(&cluster, node, &["prefetch", &model.reference, "--detach"]);
    start(0, &other)?;
    let path = fs::canonicalize(flag(&cluster, 0, "--registry-dir"))?.join("turn");
    let turn = fs::File::open(&path)?;
    turn.lock()?;
    std::thread::scope(|scope| {
        let late = scope.spawn(|| start(1, &spoilt));
        let files = format!("/proc/{}/fd", cluster.nodes[1].pid().unwrap().as_raw_pid());
        let has_it_open = || {
            fs::read_dir(&files).unwrap().flatten().any(|it| it.path().read_link().is_ok_and(|it| it == path))
        };
        wait_until("it waits its turn", has_it_open)?;
        // Between its tries, as another agent would.
        let folder = path.with_file_name("rollouts");
        let first = fs::read_dir(&folder)?.next().unwrap()?;
        let text = fs::read_to_string(first.path())?.replace(&other.reference, &good.reference);
        fs::write(folder.join("rival"), text.replace(first.file_name().to_str().unwrap(), "rival"))?;
        turn.unlock()?;
        late.join().unwrap().map(drop)
    })?;
    assert!(path.with_file_name("rollouts").join("rival").exists(), "it was replaced");
    wait_until("it goes on", || wanted(&cluster, 0).contains(&good.reference))
}
