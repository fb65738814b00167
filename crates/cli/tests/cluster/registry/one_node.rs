//! What the registry asks of its own machine: its disk, and its name servers.

use std::fs;

use chainload_lab::Shape;

use super::*;
use crate::cli::{cached, command, json, printed};

/// Starts the first node's agent with `spy.c`, and returns a way to read what that has noted.
fn start_spied(
    cluster: &Cluster,
    flags: &[(&str, &str)],
) -> Result<(Background, impl Fn() -> String + use<>)> {
    let (library, log) = (cluster.log_dir.join("spy.so"), cluster.log_dir.join("spy.log"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/registry/spy.c");
    ensure!(
        Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library).status()?.success()
    );
    let agent =
        start(cluster, 0, agent_with(cluster, 0, flags).env("LD_PRELOAD", library).env("SPY_LOG", &log))?;
    Ok((agent, move || fs::read_to_string(&log).unwrap_or_default()))
}

#[test]
fn in_a_directory_the_end_of_a_rollout_is_synced_before_it_is_confirmed() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
    let (_agent, calls) = start_spied(&cluster, &[])?;
    let [replaced, cancelled] = [(); 2].map(|()| cluster.publish("llama", Shape::of(1000)).unwrap());
    printed(&cluster, 0, &["prefetch", &replaced.reference, "--detach"])?;
    for flag in ["--detach", "--cancel"] {
        printed(&cluster, 0, &["prefetch", &cancelled.reference, flag])?;
        let calls = calls();
        let last = calls.lines().rfind(|call| call.contains("/registry/record")).unwrap_or_default();
        assert!(last.starts_with("fsync") && last.ends_with("/record"), "{calls}");
        assert!(
            calls.lines().any(|call| call.starts_with("fsync") && call.ends_with("/registry")),
            "{calls}"
        );
    }
    Ok(())
}

#[test]
fn in_a_directory_a_rollout_outlasts_a_jump_of_the_clock() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
    let _agent = start_spied(&cluster, &[])?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    fs::write(cluster.log_dir.join("spy.log.later"), "")?;
    assert_ne!(json(&cluster, 0, "status")?["rollouts"], json!([]));
    Ok(())
}

#[test]
fn in_a_directory_a_rollout_outlasts_a_restart_with_a_wrong_clock() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
    let agent = start_spied(&cluster, &[])?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    drop(agent);
    fs::write(cluster.log_dir.join("spy.log.later"), "")?;
    let _agent = start_spied(&cluster, &[])?;
    assert_eq!(rollouts::wanted(&cluster, 0), [model.reference]);
    Ok(())
}

#[test]
fn a_node_whose_clock_is_ahead_obeys_what_was_ordered_while_it_was_absent() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    fs::write(cluster.log_dir.join("spy.log.later"), "")?;
    let (agent, _) = start_spied(&cluster, &[])?;
    cluster.start_agents([1])?;
    await_keys(&cluster, "members", 2)?;
    let pinned = lost_members::held_by(&cluster, &[0])?;
    printed(&cluster, 0, &["pin", &pinned.reference])?;
    let loaded = lost_members::held_by(&cluster, &[0])?;
    drop(agent);
    await_keys(&cluster, "members", 1)?;
    for (verb, model) in [("evict", &loaded), ("unpin", &pinned)] {
        printed(&cluster, 1, &[verb, &model.reference, "--fleet"])?;
    }
    let _agent = start_spied(&cluster, &[])?;
    wait_until("it has obeyed", || {
        cached(&cluster, 0, &loaded).is_null() && cached(&cluster, 0, &pinned)["pinned"] == false
    })
}

#[test]
fn in_a_directory_a_rollout_ends_on_time_without_the_agent_that_started_it() -> Result<()> {
    let cluster = crate::rollouts::start_joined(Spec::new(BINARY, &[2]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference, "--detach", "--lifetime=2"])?;
    cluster.nodes[0].kill_agent();
    wait_until("it has ended", || json(&cluster, 1, "status").is_ok_and(|it| it["rollouts"] == json!([])))?;
    let folder = std::path::Path::new(&flag(&cluster, 0, "--registry-dir")).join("record");
    let latest = || fs::read_dir(&folder).unwrap().flatten().map(|it| it.path()).max().unwrap();
    wait_until("no restart can bring it back", || !fs::read_to_string(latest()).unwrap().contains("llama"))
}

#[test]
fn an_agent_that_answers_is_in_its_registry_directory() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
    fs::write(cluster.log_dir.join("spy.log.slow"), "")?;
    let _agent = start_spied(&cluster, &[])?;
    let members = walkdir::WalkDir::new(flag(&cluster, 0, "--registry-dir") + "/members");
    assert!(members.into_iter().flatten().any(|entry| entry.file_name() == "0000000001"));
    Ok(())
}

#[test]
fn a_registry_directory_that_hangs_holds_up_no_load() -> Result<()> {
    let cluster = crate::rollouts::start_joined(Spec::new(BINARY, &[1]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    let folder = std::path::Path::new(&flag(&cluster, 0, "--registry-dir")).join("seats");
    fs::create_dir_all(&folder)?;
    // Opening it never ends.
    ensure!(Command::new("mkfifo").arg(folder.join("0")).status()?.success());
    wait_until("it notices", || cluster.nodes[0].log().contains("the registry directory failed"))?;
    cluster.load(0, &model)?.served()?;
    assert!(printed(&cluster, 0, &["status"])?.contains("only part of the fleet"));
    for flag in ["--detach", "--cancel"] {
        let mut prefetch = command(&cluster, 0, &["prefetch", &model.reference, flag]);
        assert_eq!(Background::start(&mut prefetch)?.exit_code()?, 1);
    }
    Ok(())
}

#[test]
fn names_of_etcd_that_never_resolve_hold_up_nothing_else() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let urls = Vec::from_iter((0..9).map(|number| format!("http://etcd-{number}.invalid:2379")));
    let (_agent, calls) = start_spied(&cluster, &[("--etcd", &urls.join(","))])?;
    wait_until("as many hang as the agent has threads", || calls().matches("getaddrinfo").count() >= 8)?;
    assert_eq!(Background::start(&mut command(&cluster, 0, &["ls"]))?.exit_code()?, 0);
    printed(&cluster, 0, &["status"])?;
    assert!(calls().matches("getaddrinfo").count() <= urls.len(), "{}", calls());
    Ok(())
}

#[test]
fn a_name_of_the_store_that_never_resolves_holds_up_nothing_else() -> Result<()> {
    for store in
        ["http://store.invalid", "s3://models?endpoint=http://store.invalid&skip_signature=true&region=x"]
    {
        let cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
        let (_agent, calls) = start_spied(&cluster, &[("--store", store)])?;
        let load = |number| format!("m@{number:064}");
        let load =
            |number| Background::start(&mut command(&cluster, 0, &["run", &load(number), "--", "true"]));
        let _loads = (0..16).map(load).collect::<Result<Vec<_>>>()?;
        let loads = || {
            crate::cli::json(&cluster, 0, "status").unwrap()["nodes"][0]["loads"].as_array().unwrap().len()
        };
        wait_until("all are looking", || loads() == 16 && calls().contains("getaddrinfo"))?;
        assert_eq!(Background::start(&mut command(&cluster, 0, &["ls"]))?.exit_code()?, 0);
        assert_eq!(calls().matches("getaddrinfo").count(), 1, "{store}");
    }
    Ok(())
}
