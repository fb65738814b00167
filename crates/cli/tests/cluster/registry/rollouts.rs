//! What was confirmed of a rollout stays so, and only what is so is confirmed.

use std::{
    fs,
    time::{Duration, Instant},
};

use chainload_lab::{Fault, Model, Shape};

use super::{gate::Gate, *};
use crate::{
    cli::{cached, json, printed},
    rollouts::start_joined,
};

pub fn wanted(cluster: &Cluster, node: NodeId) -> Vec<String> {
    let mut status = Value::Null;
    let is_whole = || {
        status = json(cluster, node, "status").unwrap();
        status["registry_error"].is_null()
    };
    wait_until("the registry answers", is_whole).unwrap();
    status["rollouts"].as_array().unwrap().iter().map(|it| it["model"].as_str().unwrap().into()).collect()
}

/// As an agent writes it.
fn put_rollout(cluster: &Cluster, id: &str, model: &Model, expiry: u64, lease: &Value) -> Result<()> {
    let rollout = json!({"id": id, "model": model.reference, "tier": null, "targets": {}, "expires_unix_seconds": expiry});
    put(cluster, &format!("/chainload/rollouts/{id}"), &rollout, lease)
}

pub fn rollout_entries(cluster: &Cluster) -> Result<Vec<Value>> {
    let [key, end] = ["/chainload/rollouts/", "/chainload/rollouts0"].map(|key| STANDARD.encode(key));
    let found = etcd(cluster, "kv/range", &json!({"key": key, "range_end": end}))?;
    Ok(found["kvs"].as_array().cloned().unwrap_or_default())
}

/// As a restart of etcd would, but by far.
fn lengthen_leases(cluster: &Cluster) -> Result<()> {
    let lease = etcd(cluster, "lease/grant", &json!({"TTL": 3600}))?["ID"].take();
    for entry in rollout_entries(cluster)? {
        let put = json!({"request_put": {"key": entry["key"], "value": entry["value"], "lease": lease}});
        let is_there = json!({"key": entry["key"], "target": "VERSION", "result": "GREATER", "version": 0});
        etcd(cluster, "kv/txn", &json!({"compare": [is_there], "success": [put]}))?;
    }
    Ok(())
}

#[test]
fn a_copy_that_has_been_evicted_is_not_counted_as_staged() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[2]))?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    printed(&cluster, 1, &["evict", &model.reference])?;
    let said = printed(&cluster, 0, &["status"])?;
    assert!(said.contains("staged on 1 of 2") && said.contains("evicted since"), "{said}");
    Ok(())
}

#[test]
fn a_copy_whose_files_have_been_deleted_is_not_counted_as_staged() -> Result<()> {
    let tiers = chainload_lab::Tiers { accel: 0, ram: 4_000_000, disk: 4_000_000 };
    let cluster = Cluster::without_agents(Spec { tiers, ..Spec::new(BINARY, &[2]) })?;
    let model = cluster.publish("llama", Shape::of(1_000_000))?;
    for (node, tier, dir) in [(0, "ram", &cluster.nodes[0].ram_dir), (1, "disk", &cluster.nodes[1].disk_dir)]
    {
        // Or the scrub would find it in the end.
        let _agent = start_with(&cluster, node, &[("--scrub-every", "0")])?;
        let target = format!("--nodes={}", cluster.nodes[node].name);
        printed(&cluster, node, &["prefetch", &model.reference, "--tier", tier, &target])?;
        ensure!(Command::new("find").arg(dir).args(["-size", "+100k", "-delete"]).status()?.success());
        wait_until("it says so", || {
            printed(&cluster, node, &["status"]).is_ok_and(|it| it.contains("lost files"))
        })?;
    }
    Ok(())
}

#[test]
fn a_version_that_storage_does_not_confirm_replaces_no_rollout() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[1]))?;
    let [withdrawn, good, other] =
        ["llama", "llama", "other"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap());
    fs::remove_file(cluster.store_dir().join(".chainload/versions").join(&withdrawn.reference))?;
    cluster.load(0, &other)?.served()?;
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    let misnamed = other.reference.replace("other@", "llama@");
    for bad in [&withdrawn.reference, &misnamed] {
        assert_eq!(outcome(&cluster, 0, &["prefetch", bad, "--detach"])?.0, 66);
    }
    let _outage = cluster.strike(Fault::StorageErrors, &[])?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &misnamed, "--detach"])?.0, 1);
    assert_eq!(wanted(&cluster, 0), [good.reference]);
    printed(&cluster, 0, &["prefetch", &other.reference]).map(drop)
}

#[test]
fn a_version_whose_files_are_gone_replaces_no_rollout() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[1]))?;
    let good = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    let gone = cluster.publish("llama", Shape::of(1000))?;
    fs::remove_dir_all(cluster.store_dir().join(&gone.folder))?;
    let (code, said) = outcome(&cluster, 0, &["prefetch", &gone.reference, "--detach"])?;
    assert!(code == 1 && said.contains("missing from the store"), "{said}");
    assert_eq!(wanted(&cluster, 0), [good.reference]);
    let next = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &next.reference])?;
    assert_eq!(wanted(&cluster, 0), [next.reference]);
    Ok(())
}

#[test]
fn a_version_that_fits_no_target_replaces_no_rollout() -> Result<()> {
    let tiers = chainload_lab::Tiers { ram: 1_000_000, ..Default::default() };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[2]) })?;
    let good = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    let large = cluster.publish("llama", Shape::of(2_000_000))?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &large.reference, "--detach"])?.0, 73);
    assert_eq!(wanted(&cluster, 0), [good.reference]);
    Ok(())
}

#[test]
fn a_rollout_lives_by_its_lease_and_not_by_any_clock() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let [skewed, brief] = ["skewed", "brief"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap());
    let lease = etcd(&cluster, "lease/grant", &json!({"TTL": 3600}))?["ID"].take();
    put_rollout(&cluster, "from-a-slow-clock", &skewed, 1, &lease)?;
    printed(&cluster, 1, &["prefetch", &brief.reference, "--detach", "--lifetime=10"])?;
    cluster.nodes[1].kill_agent();
    assert!(wanted(&cluster, 0).contains(&skewed.reference));
    wait_until("it is staged", || cached(&cluster, 0, &skewed)["ready"] == true)?;
    await_keys(&cluster, "rollouts", 1)
}

#[test]
fn a_restarted_agent_ends_its_rollout_on_time_whatever_its_lease_has_left() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference, "--detach", "--lifetime=20"])?;
    cluster.nodes[0].kill_agent();
    lengthen_leases(&cluster)?;
    let _agent = start(&cluster, 0, &mut agent_with(&cluster, 0, &[]))?;
    await_keys(&cluster, "rollouts", 0)
}

#[test]
fn the_council_ends_a_rollout_on_time_when_its_starter_is_gone() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    cluster.start_agents([0])?;
    await_keys(&cluster, "members", 1)?;
    let started = Instant::now();
    let lease = etcd(&cluster, "lease/grant", &json!({"TTL": 10}))?["ID"].take();
    put_rollout(&cluster, "orphan", &model, u64::MAX, &lease)?;
    wait_until("it has ended", || {
        // As each restart of etcd does.
        etcd(&cluster, "lease/keepalive", &json!({"ID": lease})).unwrap();
        rollout_entries(&cluster).is_ok_and(|entries| entries.is_empty())
    })?;
    assert!(started.elapsed() >= Duration::from_secs(10), "it ended early");
    Ok(())
}

#[test]
fn a_copy_of_the_starters_machine_does_not_end_a_rollout_by_its_own_time_since_boot() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let [model, later] = ["llama", "later"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap());
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    // As it looks from a machine with the same boot's id, which has been up for longer.
    let entry = rollout_entries(&cluster)?.remove(0);
    let mut rollout: Value = serde_json::from_slice(&STANDARD.decode(entry["value"].as_str().unwrap())?)?;
    rollout["deadline"]["at"]["secs"] = 0.into();
    put(
        &cluster,
        &format!("/chainload/rollouts/{}", rollout["id"].as_str().unwrap()),
        &rollout,
        &entry["lease"],
    )?;
    cluster.start_agents([1])?;
    await_keys(&cluster, "members", 2)?;
    printed(&cluster, 1, &["prefetch", &later.reference])?;
    assert!(wanted(&cluster, 1).contains(&model.reference));
    Ok(())
}

#[test]
fn a_restart_of_etcd_keeps_a_rollout_and_brings_back_none_that_was_cancelled() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let [kept, cancelled] =
        ["kept", "cancelled"].map(|name| cluster.publish(name, Shape::of(100_000)).unwrap());
    for model in [&kept, &cancelled] {
        printed(&cluster, 0, &["prefetch", &model.reference, "--detach"])?;
    }
    printed(&cluster, 0, &["prefetch", &cancelled.reference, "--cancel"])?;
    let outage = cluster.strike(Fault::NoEtcd, &[])?;
    // So no agent remembers either.
    cluster.nodes[0].kill_agent();
    outage.heal()?;
    cluster.start_agents([1])?;
    wait_until("a latecomer stages it", || cached(&cluster, 1, &kept)["ready"] == true)?;
    assert_eq!(wanted(&cluster, 1), [kept.reference]);
    assert!(cached(&cluster, 1, &cancelled).is_null());
    Ok(())
}

#[test]
fn the_time_that_a_rollout_has_had_still_counts_when_etcd_restarts_and_every_agent_is_gone() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    let began = Instant::now();
    printed(&cluster, 0, &["prefetch", &model.reference, "--detach", "--lifetime=200"])?;
    let term = || -> Option<u64> {
        let lease = rollout_entries(&cluster).ok()?.first()?["lease"].clone();
        etcd(&cluster, "lease/timetolive", &json!({"ID": lease})).ok()?["grantedTTL"].as_str()?.parse().ok()
    };
    wait_until("its age is written down", || term().is_some_and(|term| term < 198))?;
    cluster.nodes[0].kill_agent();
    let age = began.elapsed().as_secs() + 1;
    cluster.strike(Fault::NoEtcd, &[])?.heal()?;
    wait_until("it has no less than its due", || term().is_some_and(|term| (200 - age..198).contains(&term)))
}

#[test]
fn a_councillor_that_was_paused_does_not_lengthen_a_rollout() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference, "--detach", "--lifetime=200"])?;
    let lease = || -> Result<Value> { Ok(rollout_entries(&cluster)?[0]["lease"].take()) };
    let left = || -> Result<Duration> {
        let answer = etcd(&cluster, "lease/timetolive", &json!({"ID": lease()?}))?;
        Ok(Duration::from_secs(answer["TTL"].as_str().context("it is gone")?.parse()?))
    };
    let is_moved = |from| wait_until("it has a new lease", || lease().is_ok_and(|it| it != from));
    is_moved(lease()?)?;
    let pause = cluster.strike(Fault::Freeze, &[0])?;
    // The agent is in a wait of at most 15 s.
    std::thread::sleep(Duration::from_secs(35));
    let (before, had) = (lease()?, left()?);
    let due = Instant::now() + had;
    pause.heal()?;
    is_moved(before)?;
    let gain = (Instant::now() + left()?).saturating_duration_since(due);
    assert!(gain < Duration::from_secs(15), "it has gained {gain:?}");
    Ok(())
}

#[test]
fn a_rollout_gains_no_time_when_etcd_restarts_and_every_agent_is_gone() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference, "--detach", "--lifetime=3600"])?;
    let started = Instant::now();
    cluster.nodes[0].kill_agent();
    let lease = rollout_entries(&cluster)?[0]["lease"].take();
    let left = || -> Option<u64> {
        etcd(&cluster, "lease/timetolive", &json!({"ID": lease})).ok()?["TTL"].as_str()?.parse().ok()
    };
    wait_until("it has aged", || left().is_some_and(|left| left < 3595))?;
    cluster.strike(Fault::NoEtcd, &[])?.heal()?;
    let mut life = None;
    wait_until("etcd is back", || {
        life = left().map(|left| started.elapsed().as_secs() + left);
        life.is_some()
    })?;
    chainload_abilities::known_bug("L9b", "too long", || assert!(life <= Some(3601), "it lives too long"));
    Ok(())
}

#[test]
fn a_rollout_from_before_leases_lives_until_its_stored_time() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let [expired, live] = ["expired", "live"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap());
    put_rollout(&cluster, "expired", &expired, 1, &json!(0))?;
    put_rollout(&cluster, "live", &live, u64::MAX, &json!(0))?;
    wait_until("it is staged", || cached(&cluster, 0, &live)["ready"] == true)?;
    assert_eq!(wanted(&cluster, 0), [&*live.reference]);
    printed(&cluster, 0, &["prefetch", &live.reference, "--cancel"]).map(drop)
}

#[test]
fn a_request_that_reaches_etcd_again_brings_back_no_cancelled_or_replaced_rollout() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    let _agent = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
    let models = ["cancelled", "llama", "llama"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap());
    for model in &models {
        printed(&cluster, 0, &["prefetch", &model.reference, "--detach"])?;
    }
    printed(&cluster, 0, &["prefetch", &models[0].reference, "--cancel"])?;
    let sent = gate.state().sent.clone();
    for request in sent.iter().rev().filter(|sent| gate::contains(sent, "expires_unix_seconds")) {
        let mut late = TcpStream::connect(etcd_addr(&cluster))?;
        // Without what came after the request, such as the goodbye.
        late.write_all(gate::until_last_data(request))?;
        late.set_read_timeout(Some(Duration::from_secs(1)))?;
        _ = late.read_to_end(&mut Vec::new());
    }
    assert_eq!(wanted(&cluster, 0), [&*models[2].reference]);
    Ok(())
}

#[test]
fn large_rollouts_are_refused_in_time_and_shut_no_agent_out() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    for id in 0..5 {
        let expired = json!({"expires_unix_seconds": 1, "targets": {"nodes": ["n".repeat(1_000_000)]}});
        put(&cluster, &format!("/chainload/rollouts/{id}"), &expired, &json!(0))?;
    }
    cluster.start_agents([0])?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    let start = |number| {
        let nodes = format!("--nodes={number}{}", "n".repeat(60_000));
        outcome(&cluster, 0, &["prefetch", &model.reference, "--detach", &nodes]).unwrap()
    };
    let (_, said) = (0..30).map(start).find(|(code, _)| *code != 0).context("none was refused")?;
    assert!(said.contains("no room"), "{said}");
    printed(&cluster, 0, &["prefetch", &model.reference, "--cancel"]).map(drop)
}
