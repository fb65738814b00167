//! A writer to etcd makes its lists as long as it likes.

use std::{
    sync::mpsc::{RecvTimeoutError, channel},
    time::Duration,
};

use chainload_lab::{Shape, Tiers};
use chainload_model::Digest;

use super::*;
use crate::rollouts::start_joined;

/// Of the agent's own work, so that a busy machine does not count. Each of these once took minutes.
const MAX_STALL_SECONDS: f64 = 10.0;

pub(super) fn put_all(cluster: &Cluster, entries: impl Iterator<Item = (String, String)>) -> Result<()> {
    let encode =
        |(key, value)| json!({"requestPut": {"key": STANDARD.encode(key), "value": STANDARD.encode(value)}});
    let puts = Vec::from_iter(entries.map(encode));
    puts.chunks(128).try_for_each(|puts| etcd(cluster, "kv/txn", &json!({"success": puts})).map(drop))
}

fn put_members(cluster: &Cluster, domain: &str, count: u32) -> Result<()> {
    let addr = |number| SocketAddr::from((std::net::Ipv4Addr::from(0x7f01_0001 + number), 9)).to_string();
    put_all(cluster, (0..count).map(|it| (format!("/chainload/members/{domain}/ghost-{it}"), addr(it))))
}

/// Deletes the keys from the first up to the second.
pub(super) fn wipe(cluster: &Cluster, range: [&str; 2]) -> Result<()> {
    let [key, end] = range.map(|it| STANDARD.encode(format!("/chainload/{it}")));
    // A page at a time, since etcd gives up a request after 7 s.
    let page = json!({"key": key, "range_end": end, "keys_only": true, "limit": 5000});
    while let Some(last) = etcd(cluster, "kv/range", &page)?["kvs"].get(4999) {
        etcd(cluster, "kv/deleterange", &json!({"key": key, "range_end": last["key"]}))?;
    }
    etcd(cluster, "kv/deleterange", &json!({"key": key, "range_end": end})).map(drop)
}

fn rollout(id: &str, targets: Value) -> Value {
    let model = format!("x{id}@{}", Digest::of(id.as_bytes()));
    json!({"id": id, "model": model, "tier": null, "targets": targets, "expires_unix_seconds": u32::MAX})
}

/// Asks for the agent's health until `is_done`. It must never work for long without answering.
fn answers_until(cluster: &Cluster, mut is_done: impl FnMut() -> bool) -> Result<()> {
    let (node, mut outcome) = (&cluster.nodes[0], Ok(()));
    let ask = || {
        let ((answer, answered), addr) = (channel(), node.metrics_addr);
        let began = node.cpu_seconds().context("it runs")?;
        std::thread::spawn(move || answer.send(http(addr, "GET /healthz", "").is_ok()));
        while answered.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout) {
            ensure!(node.cpu_seconds().context("it runs")? - began < MAX_STALL_SECONDS, "it is frozen");
        }
        Ok(())
    };
    let waited = wait_until("it is done", || {
        outcome = ask();
        outcome.is_err() || is_done()
    });
    outcome.and(waited)
}

#[test]
fn long_lists_in_a_rollout_and_its_ending_freeze_nobody() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let mut new = rollout("new", json!({}));
    new["replaces"] = json!(vec!["a"; 100_000]);
    let ending = json!({"id": "e", "with": new["model"], "ends": vec!["b"; 100_000], "expires_unix_seconds": u32::MAX});
    record_by_hand(&cluster, [new, ending])?;
    answers_until(&cluster, || cluster.nodes[0].log().contains("cannot stage"))
}

#[test]
fn made_up_members_do_not_freeze_a_load() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let model = cluster.publish("m", Shape::of(1000))?;
    put_members(&cluster, "rack-0", 50_000)?;
    let (load, began) = (cluster.load(0, &model)?, std::time::Instant::now());
    // Long enough for every call to end. They may slow the load, and do so greatly in a debug build.
    answers_until(&cluster, || load.outcome().is_some() || began.elapsed() > Duration::from_secs(20))?;
    wipe(&cluster, ["members/rack-0/g", "members/rack-0/h"])?;
    answers_until(&cluster, || load.outcome().is_some())?;
    load.served()?;
    ensure!(cluster.nodes[0].log().contains("follows only the oldest"), "it does not warn");
    Ok(())
}

#[test]
fn few_of_many_rollouts_are_begun_at_once() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let (model, began) = (cluster.publish("m", Shape::of(1000))?, std::time::Instant::now());
    record_by_hand(&cluster, (0..1000).map(|id| rollout(&id.to_string(), json!({}))))?;
    let failed = || cluster.nodes[0].log().matches("cannot stage").count() as u64;
    answers_until(&cluster, || failed() > 128)?;
    cluster.load(0, &model)?.served()?;
    let (failed, seconds) = (failed(), began.elapsed().as_secs() + 1);
    ensure!(failed <= 128 + 10 * seconds, "{failed} searches in {seconds} s");
    Ok(())
}

#[test]
fn no_success_is_claimed_over_a_list_that_was_cut() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let model = cluster.publish("m", Shape::of(1000))?;
    let fail_until_wiped = |kind: &str, commands: &[&[&str]]| {
        for args in commands {
            wait_until(&format!("{args:?} says that the list is too long"), || {
                let (code, said) = outcome(&cluster, 0, args).unwrap();
                code != 0 && said.contains("than a fleet needs")
            })?;
        }
        wipe(&cluster, [&format!("{kind}/"), &format!("{kind}0")])?;
        wait_until("it works", || outcome(&cluster, 0, commands[0]).is_ok_and(|it| it.0 == 0))
    };
    let evict = ["evict", &model.reference, "--domains=rack-0"];
    put_members(&cluster, "other", 66_000)?;
    fail_until_wiped("members/other", &[&["status", "--domains=rack-0"], &evict])
}

#[test]
fn an_agent_finds_its_own_entry_behind_more_than_a_listing_takes() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let junk = |id| (format!("/chainload/members/rack-0/junk-{id}"), String::new());
    put_all(&cluster, (0..66_000).map(junk))?;
    let count = |line: &str| cluster.nodes[0].log().matches(line).count();
    let registrations = count("registered in etcd");
    wipe(&cluster, ["members/rack-0/n", "members/rack-0/o"])?;
    wait_until("it has registered again", || count("registered in etcd") > registrations)?;
    // A listing may show it the first of two rollouts, but only a watch the second.
    for round in 0..5 {
        let registrations = count("registered in etcd");
        for id in [2 * round, 2 * round + 1] {
            record_by_hand(&cluster, [rollout(&id.to_string(), json!({}))])?;
            wait_until("it has seen the rollout", || count("cannot stage") > id)?;
        }
        if count("registered in etcd") == registrations {
            return Ok(());
        }
    }
    anyhow::bail!("it registers again and again")
}

#[test]
fn a_rollout_that_needs_no_room_passes_128_that_wait_for_some() -> Result<()> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = start_joined(Spec { tiers, ..with_etcd(&[1]) })?;
    let served = cluster.publish("served", Shape::of(2_000_000))?;
    let server = cluster.load(0, &served)?;
    server.served()?;
    let large = cluster.publish("large", Shape::of(2_800_000))?;
    let waiting = |id: u32| {
        let mut waiting = rollout(&format!("waiting-{id}"), json!({"nodes": ["node-0-0", id.to_string()]}));
        waiting["model"] = json!(large.reference);
        waiting
    };
    record_by_hand(&cluster, (0..128).map(waiting))?;
    wait_until("they wait for room", || cluster.nodes[0].log().contains("load queued"))?;
    // Longer than a search keeps its turn.
    let (code, said) = outcome(&cluster, 0, &["prefetch", &served.reference, "--timeout", "15"])?;
    assert!(code == 0, "it stands still: {said}");
    Ok(())
}
