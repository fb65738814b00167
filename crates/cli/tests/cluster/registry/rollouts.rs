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

/// As an earlier release writes it.
fn put_rollout(cluster: &Cluster, id: &str, model: &Model, expiry: u64, lease: &Value) -> Result<()> {
    let rollout = json!({"id": id, "model": model.reference, "tier": null, "targets": {}, "expires_unix_seconds": expiry});
    put(cluster, &format!("/chainload/rollouts/{id}"), &rollout, lease)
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
    assert!(code == 65 && said.contains("missing from the store"), "{said}");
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
fn a_rollout_lasts_at_least_its_lifetime_and_then_ends_though_etcd_and_its_agent_restart() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let (model, started) = (cluster.publish("llama", Shape::of(1000))?, Instant::now());
    printed(&cluster, 0, &["prefetch", &model.reference, "--detach", "--lifetime=10"])?;
    cluster.nodes[0].kill_agent();
    cluster.strike(Fault::NoEtcd, &[])?.heal()?;
    cluster.start_agents([0])?;
    wait_until("it ends", || !stored_record(&cluster).unwrap().contains("llama"))?;
    assert!(started.elapsed() >= Duration::from_secs(10), "it ended early");
    Ok(())
}

#[test]
fn a_rollout_from_before_leases_lives_until_its_stored_time() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let [expired, live] = ["expired", "live"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap());
    put_rollout(&cluster, "expired", &expired, 1, &json!(0))?;
    put_rollout(&cluster, "live", &live, u64::MAX, &json!(0))?;
    cluster.start_agents([0])?;
    wait_until("it is staged", || cached(&cluster, 0, &live)["ready"] == true)?;
    assert_eq!(wanted(&cluster, 0), [&*live.reference]);
    printed(&cluster, 0, &["prefetch", &live.reference, "--cancel"]).map(drop)
}

/// Sends etcd once more, last first, all that has passed the gate with this in it.
fn repeat(cluster: &Cluster, gate: &Gate, text: &str) -> Result<()> {
    let sent = gate.state().sent.clone();
    ensure!(sent.iter().any(|sent| gate::contains(sent, text)), "nothing has {text}");
    for request in sent.iter().rev().filter(|sent| gate::contains(sent, text)) {
        let mut late = TcpStream::connect(etcd_addr(cluster))?;
        // Without what came after the request, such as the goodbye.
        late.write_all(gate::until_last_data(request))?;
        late.set_read_timeout(Some(Duration::from_secs(1)))?;
        _ = late.read_to_end(&mut Vec::new());
    }
    Ok(())
}

#[test]
fn a_cancellation_that_reaches_etcd_again_ends_no_later_rollout_under_the_same_key() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    let _agent = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
    cluster.start_agents([1])?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    for (node, flag) in [(1, "--detach"), (0, "--cancel"), (1, "--detach")] {
        printed(&cluster, node, &["prefetch", &model.reference, flag])?;
    }
    repeat(&cluster, &gate, r#""verb":"cancel""#)?;
    assert_eq!(wanted(&cluster, 1), [model.reference]);
    Ok(())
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
    repeat(&cluster, &gate, "expires_unix_seconds")?;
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
    let (_, said) = (0..30)
        .map(start)
        .find(|(_, said)| !said.contains("staged on joining"))
        .context("none was refused")?;
    assert!(said.contains("no room"), "{said}");
    printed(&cluster, 0, &["prefetch", &model.reference, "--cancel"]).map(drop)
}

#[test]
fn a_record_with_no_byte_to_spare_still_takes_an_unpin() -> Result<()> {
    let cluster = Cluster::start(with_etcd(&[1]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    printed(&cluster, 0, &["pin", &model.reference, "--fleet"])?;
    // One declaration fills it, since the next takes its place.
    let file = cluster.store_dir().join("filler.toml");
    let fits = |bytes: usize| {
        let nodes = (0..bytes).step_by(1000).map(|at| format!("{at:07}{}", "n".repeat(993.min(bytes - at))));
        std::fs::write(
            &file,
            format!("[[models]]\nmodel = {:?}\nnodes = {}", model.reference, json!(Vec::from_iter(nodes))),
        )
        .unwrap();
        let (code, said) = outcome(&cluster, 0, &["apply", file.to_str().unwrap(), "--detach"]).unwrap();
        assert!(code == 0 || said.contains("no room"), "{said}");
        code == 0
    };
    let most = (4..15)
        .rev()
        .fold(975_000, |bytes, step| if fits(bytes + (1 << step)) { bytes + (1 << step) } else { bytes });
    assert!(most > 975_000 && !fits(most + 32));
    printed(&cluster, 0, &["unpin", &model.reference, "--fleet"]).map(drop)
}

#[test]
fn nor_does_one_that_is_smaller_than_the_tiers_but_cannot_be_placed() -> Result<()> {
    let tiers = chainload_lab::Tiers { accel: 2_000_000, ram: 2_000_000, disk: 0 };
    let cluster = Cluster::without_agents(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let _agent = start_with(&cluster, 0, &[("--gate", "off")])?;
    let good = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    let wide = cluster.publish("llama", Shape::of(3_000_000))?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &wide.reference, "--detach"])?.0, 73);
    assert_eq!(wanted(&cluster, 0), [good.reference]);
    Ok(())
}

#[test]
fn a_detached_rollout_fails_for_a_name_that_matches_nothing() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[1]))?;
    let model = cluster.publish("llama", Shape::of(1000))?.reference;
    printed(&cluster, 0, &["prefetch", &model, "--detach", "--domains=rack-0"])?;
    let typos = ["--domains=rack-0,rak-1", "--nodes=nod", "--select=pol=a"];
    typos.iter().try_for_each(|typo| start_for_nobody(&cluster, 0, &["prefetch", &model, "--detach", typo]))
}

#[test]
fn an_eviction_ends_an_attempt_that_was_waiting_for_room() -> Result<()> {
    let tiers = chainload_lab::Tiers { ram: 3_000_000, ..Default::default() };
    let cluster = Cluster::without_agents(Spec { tiers, ..Spec::new(BINARY, &[2]) })?;
    cluster.start_agents([0])?;
    let models = ["older", "newer"].map(|name| cluster.publish(name, Shape::of(2_000_000)).unwrap());
    models.iter().try_for_each(|it| printed(&cluster, 0, &["prefetch", &it.reference]).map(drop))?;
    cluster.start_agents([1])?;
    wait_until("the newer has won", || cached(&cluster, 1, &models[1])["ready"] == true)?;
    for model in &models {
        let evict = || outcome(&cluster, 1, &["evict", &model.reference, "--nodes=node-0-1"]);
        wait_until("it is evicted", || matches!(evict(), Ok((0, _))))?;
    }
    let staging = json(&cluster, 1, "status")?["nodes"][1]["staging"].to_string();
    assert!(staging.matches(r#"{"failed":"#).count() == 2 && !staging.contains("does not fit"), "{staging}");
    assert!(cached(&cluster, 1, &models[0]).is_null());
    Ok(())
}
