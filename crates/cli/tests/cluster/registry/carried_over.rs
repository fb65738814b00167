//! The rollouts that a real 0.2.0 or 55530738 left in a registry go on, for as long as they would have, and can be ended.

use std::{fs, path::Path};

use chainload_lab::Model;

use super::{rollouts::wanted, *};
use crate::cli::{cached, json, printed};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/rollouts");

/// As the script beside the fixtures does.
fn publish(cluster: &Cluster, folder: &str, name: &str) -> Result<Model> {
    fs::create_dir_all(cluster.store_dir().join(folder))?;
    fs::write(cluster.store_dir().join(folder).join("file"), folder)?;
    cluster.publish_folder(folder, name, 4096)
}

fn check_they_go_on(cluster: &Cluster, entries: &[Value]) -> Result<()> {
    let [plain, replaced, next, brief] =
        [("plain", "plain"), ("replaced", "llama"), ("next", "llama"), ("brief", "brief")]
            .map(|(folder, name)| publish(cluster, folder, name).unwrap());
    cluster.start_agents([0])?;
    wait_until("they are staged", || {
        [&plain, &next].iter().all(|it| cached(cluster, 0, it)["ready"] == true)
    })?;
    wait_until("the brief one is over", || !wanted(cluster, 0).contains(&brief.reference))?;
    assert_eq!(wanted(cluster, 0), [&*next.reference, &plain.reference]);
    for listed in json(cluster, 0, "status")?["rollouts"].as_array().unwrap() {
        let stored = entries.iter().find(|it| it["id"] == listed["id"]).context("it has another id")?;
        assert_eq!(listed["expires_unix_seconds"], stored["expires_unix_seconds"]);
    }

    printed(cluster, 0, &["prefetch", &next.reference, "--cancel"])?;
    let successor = publish(cluster, "successor", "plain")?;
    printed(cluster, 0, &["prefetch", &successor.reference, "--nodes=node-0-0"])?;
    assert_eq!(wanted(cluster, 0), [successor.reference]);
    assert!(cached(cluster, 0, &replaced).is_null(), "the one that was on hold came back");
    Ok(())
}

fn check_in_etcd(build: &str) -> Result<()> {
    let (cluster, mut values) = (Cluster::without_agents(with_etcd(&[1]))?, Vec::new());
    wait_until("etcd answers", || etcd(&cluster, "lease/leases", &json!({})).is_ok())?;
    for entry in serde_json::from_slice::<Vec<Value>>(&fs::read(format!("{FIXTURES}-{build}/etcd.json"))?)? {
        let lease = etcd(&cluster, "lease/grant", &json!({"TTL": entry["seconds"]}))?["ID"].take();
        let value = serde_json::from_str(entry["value"].as_str().unwrap())?;
        put(&cluster, entry["key"].as_str().unwrap(), &value, &lease)?;
        values.push(value);
    }
    check_they_go_on(&cluster, &values)
}

fn check_in_a_directory(build: &str) -> Result<()> {
    let (cluster, mut values) = (Cluster::without_agents(Spec::new(BINARY, &[1]))?, Vec::<Value>::new());
    for file in fs::read_dir(format!("{FIXTURES}-{build}/directory"))? {
        values.push(serde_json::from_slice(&fs::read(file?.path())?)?);
    }
    // Only the dates move, so that the brief one has 10 s left on whatever day this runs.
    let expiry = |value: &Value| value["expires_unix_seconds"].as_u64().unwrap();
    let (first, now) = (values.iter().map(expiry).min().unwrap(), std::time::UNIX_EPOCH.elapsed()?.as_secs());
    let folder = Path::new(&flag(&cluster, 0, "--registry-dir")).join("rollouts");
    fs::create_dir_all(&folder)?;
    for value in &mut values {
        value["expires_unix_seconds"] = json!(expiry(value) - first + now + 10);
        fs::write(folder.join(value["id"].as_str().unwrap()), value.to_string())?;
    }
    check_they_go_on(&cluster, &values)
}

#[test]
fn rollouts_of_the_first_release_carry_over_in_etcd() -> Result<()> {
    check_in_etcd("0.2.0")
}

#[test]
fn rollouts_of_the_first_release_carry_over_in_a_directory() -> Result<()> {
    check_in_a_directory("0.2.0")
}

#[test]
fn rollouts_of_55530738_carry_over_in_etcd() -> Result<()> {
    check_in_etcd("55530738")
}

#[test]
fn rollouts_of_55530738_carry_over_in_a_directory() -> Result<()> {
    check_in_a_directory("55530738")
}

#[test]
fn what_0_3_0_ended_stays_so_whether_etcd_or_an_agent_is_behind() -> Result<()> {
    for (in_etcd, remembered) in [("before", "after"), ("after", "before")] {
        let cluster = Cluster::without_agents(with_etcd(&[2]))?;
        let [kept, _, later] =
            ["kept", "ended", "later"].map(|it| publish(&cluster, it, it).unwrap().reference);
        wait_until("etcd answers", || etcd(&cluster, "lease/leases", &json!({})).is_ok())?;
        let lease = etcd(&cluster, "lease/grant", &json!({"TTL": 3600}))?["ID"].take();
        let listing = fs::read_to_string(format!("{FIXTURES}-0.3.0/etcd-{in_etcd}.txt"))?;
        for entry in Vec::from_iter(listing.lines()).chunks(2) {
            put(&cluster, entry[0], &serde_json::from_str(entry[1])?, &lease)?;
        }
        let memory = fs::read_to_string(format!("{FIXTURES}-0.3.0/memory-{remembered}.json"))?;
        let state = flag(&cluster, 1, "--state-dir");
        fs::create_dir_all(&state)?;
        fs::write(
            state + "/registry",
            memory.replace("http://127.0.0.1:2379", &flag(&cluster, 1, "--etcd")),
        )?;

        cluster.start_agents([0])?;
        assert_eq!(wanted(&cluster, 0).len(), 2);
        cluster.start_agents([1])?;
        assert_eq!(wanted(&cluster, 1), [&*later, &kept]);
        wait_until("the other has heard", || wanted(&cluster, 0) == [&*later, &kept])?;
    }
    Ok(())
}

#[test]
fn a_trial_on_one_node_does_not_spoil_the_later_upgrade() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[2]))?;
    let folder = Path::new(&flag(&cluster, 0, "--registry-dir")).join("rollouts");
    fs::create_dir_all(&folder)?;
    for (node, name) in [(1, "cancelled"), (0, "started")] {
        let model = publish(&cluster, name, name)?.reference;
        let rollout = json!({"id": name, "model": model, "targets": {}, "expires_unix_seconds": u32::MAX});
        _ = fs::remove_file(folder.join("cancelled"));
        fs::write(folder.join(name), rollout.to_string())?;
        cluster.start_agents([node])?;
        assert_eq!(wanted(&cluster, node), [model]);
        lost_members::stop(&cluster, node)?;
    }
    Ok(())
}
