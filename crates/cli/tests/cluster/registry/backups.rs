//! The registry is emptied, restored or copied, and nothing that an agent knows is lost or undone.

use chainload_lab::{Model, Shape};

use super::{
    lost_members::{evict_everywhere, held_by},
    rollouts::wanted,
    *,
};
use crate::cli::{cached, printed};

fn everything() -> Value {
    json!({"key": STANDARD.encode("/chainload/"), "range_end": STANDARD.encode("/chainload0")})
}

fn back_up(cluster: &Cluster) -> Result<Vec<Value>> {
    etcd(cluster, "kv/range", &everything())?["kvs"].as_array().cloned().context("no keys")
}

/// Without the members. The revision only rises, as with `--bump-revision`. No agent may be running.
fn restore(cluster: &Cluster, backup: &[Value]) -> Result<()> {
    etcd(cluster, "kv/deleterange", &everything())?;
    put_back(cluster, backup.iter().filter(|it| it["lease"].is_null()))
}

fn put_back<'a>(cluster: &Cluster, mut entries: impl Iterator<Item = &'a Value>) -> Result<()> {
    entries.try_for_each(|it| {
        etcd(cluster, "kv/put", &json!({"key": it["key"], "value": it["value"]})).map(drop)
    })
}

/// Node 0, which has staged a rollout.
fn staged() -> Result<(Cluster, Model)> {
    let cluster = Cluster::without_agents(with_etcd(&[3]))?;
    cluster.start_agents([0])?;
    let model = cluster.publish("old", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    Ok((cluster, model))
}

#[test]
fn what_one_agent_knew_outlasts_a_power_cut_after_which_etcd_is_empty_or_old() -> Result<()> {
    for is_empty in [true, false] {
        let (cluster, old) = staged()?;
        cluster.start_agents([1])?;
        wait_until("it is staged", || cached(&cluster, 1, &old)["ready"] == true)?;
        let backup = if is_empty { Vec::new() } else { back_up(&cluster)? };
        lost_members::stop(&cluster, 1)?;
        let [new, other] = ["new", "other"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap());
        printed(&cluster, 0, &["prefetch", &old.reference, "--cancel"])?;
        assert_eq!(evict_everywhere(&cluster, &old)?.0, 0);
        printed(&cluster, 0, &["prefetch", &new.reference, "--detach"])?;
        cluster.nodes[0].kill_agent();
        restore(&cluster, &backup)?;

        // An agent that knows none of that is back first, and makes a change of its own.
        cluster.start_agents([2])?;
        printed(&cluster, 2, &["prefetch", &other.reference, "--detach"])?;
        cluster.start_agents([0])?;
        wait_until("etcd has caught up", || wanted(&cluster, 2) == [&*other.reference, &new.reference])?;
        cluster.start_agents([1])?;
        let obeys =
            |node| cached(&cluster, node, &new)["ready"] == true && cached(&cluster, node, &old).is_null();
        wait_until("all have obeyed", || cluster.all().all(obeys))?;
        assert!(!cluster.nodes[0].log().contains("cannot stage"));
    }
    Ok(())
}

#[test]
fn an_agent_of_a_copy_of_etcd_does_not_command_the_fleet_nor_bring_its_commands_back() -> Result<()> {
    let (cluster, model) = staged()?;
    let copy = Cluster::without_agents(with_etcd(&[1]))?;
    // It still lists the real agent.
    put_back(&copy, back_up(&cluster)?.iter())?;
    let drill = start_with(&cluster, 1, &[("--etcd", &flag(&copy, 0, "--etcd"))])?;
    wait_until("it has joined the copy", || is_connected(&cluster, 1))?;
    let (code, said) = outcome(&cluster, 1, &["evict", &model.reference, "--fleet"])?;
    assert!(code == 74 && said.contains("no such order"), "{said}");
    drop(drill);
    cluster.start_agents([1])?;
    wait_until("it has joined the real fleet", || cached(&cluster, 1, &model)["ready"] == true)?;
    assert_eq!(cached(&cluster, 0, &model)["ready"], true);
    Ok(())
}

#[test]
fn agents_bring_what_they_know_to_a_backup_at_another_url_and_not_to_another_fleet() -> Result<()> {
    let (cluster, model) = staged()?;
    let [copy, second, stranger] = [(); 3].map(|()| Cluster::without_agents(with_etcd(&[1])).unwrap());
    [&copy, &second].into_iter().try_for_each(|it| restore(it, &back_up(&cluster)?))?;
    let new = cluster.publish("new", Shape::of(1000))?.reference;
    printed(&cluster, 0, &["prefetch", &new])?;
    printed(&cluster, 0, &["prefetch", &model.reference, "--cancel"])?;
    cluster.nodes[0].kill_agent();
    let move_to = |node, to| start_with(&cluster, node, &[("--etcd", &flag(to, 0, "--etcd"))]);
    let (_newcomer, agent) = (move_to(1, &copy)?, move_to(0, &copy)?);
    wait_until("the copy has caught up", || wanted(&cluster, 1) == [&*new])?;
    drop(agent);
    let agent = move_to(0, &second)?;
    assert_eq!(wanted(&cluster, 0), [new], "it is set back");
    drop(agent);
    let _agent = move_to(0, &stranger)?;
    assert_eq!(wanted(&cluster, 0), [""; 0]);
    Ok(())
}

#[test]
fn a_record_outlasts_a_change_of_secret_but_does_not_enter_another_fleet_at_the_same_url() -> Result<()> {
    for is_same_fleet in [true, false] {
        let (cluster, model) = staged()?;
        let (usual, mut expected) = (flag(&cluster, 0, "--secret-file"), vec![model.reference]);
        lost_members::stop(&cluster, 0)?;
        std::fs::write(usual, "another secret, which is quite long enough for a fleet")?;
        if !is_same_fleet {
            restore(&cluster, &[])?;
            cluster.start_agents([1])?;
            expected = vec![cluster.publish("theirs", Shape::of(1000))?.reference];
            printed(&cluster, 1, &["prefetch", &expected[0], "--detach"])?;
        }
        cluster.start_agents([0])?;
        assert_eq!(wanted(&cluster, 0), expected);
    }
    Ok(())
}

/// Node 0 is killed at once, and comes back to this backup. Gives what a newcomer then finds there.
fn wanted_after_restoring(cluster: &Cluster, backup: &[Value]) -> Result<Vec<String>> {
    cluster.all().for_each(|node| cluster.nodes[node].kill_agent());
    restore(cluster, backup).and_then(|()| cluster.start_agents([0]))?;
    // A start waits until etcd has all that its agent knows.
    let probe = cluster.publish("probe", Shape::of(1000))?.reference;
    printed(cluster, 0, &["prefetch", &probe, "--detach"])?;
    cluster.start_agents([1])?;
    Ok(wanted(cluster, 1).into_iter().filter(|it| *it != probe).collect())
}

#[test]
fn a_change_is_remembered_before_it_is_confirmed() -> Result<()> {
    let (cluster, old) = staged()?;
    let (backup, new) = (back_up(&cluster)?, cluster.publish("new", Shape::of(1000))?.reference);
    for (version, flag, expected) in [(&old.reference, "--cancel", &[][..]), (&new, "--detach", &[&*new])] {
        printed(&cluster, 0, &["prefetch", version, flag])?;
        assert_eq!(wanted_after_restoring(&cluster, &backup)?, expected);
    }
    Ok(())
}

#[test]
fn a_rollout_that_has_expired_stays_so_after_a_restore() -> Result<()> {
    let (cluster, kept) = staged()?;
    let brief = cluster.publish("brief", Shape::of(1000))?.reference;
    printed(&cluster, 0, &["prefetch", &brief, "--detach", "--lifetime=5"])?;
    let backup = back_up(&cluster)?;
    wait_until("it has expired", || !wanted(&cluster, 0).contains(&brief))?;
    assert_eq!(wanted_after_restoring(&cluster, &backup)?, [kept.reference]);
    Ok(())
}

#[test]
fn a_cancellation_outlasts_a_backup_that_an_earlier_release_wrote() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    let [kept, ended] =
        ["kept", "ended"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap().reference);
    let backup = [("a", &kept), ("b", &ended)].map(|(id, model)| {
        let rollout =
            json!({"id": id, "model": model, "tier": null, "targets": {}, "expires_unix_seconds": u32::MAX});
        let [key, value] =
            [format!("/chainload/rollouts/{id}"), rollout.to_string()].map(|it| STANDARD.encode(it));
        json!({"key": key, "value": value})
    });
    wait_until("etcd answers", || restore(&cluster, &backup).is_ok())?;
    cluster.start_agents([0])?;
    assert_eq!(wanted(&cluster, 0).len(), 2);
    printed(&cluster, 0, &["prefetch", &ended, "--cancel"])?;
    assert_eq!(wanted_after_restoring(&cluster, &backup)?, [kept]);
    Ok(())
}

#[test]
fn a_cancellation_ends_a_repeat_that_etcd_had_lost() -> Result<()> {
    let (cluster, model) = staged()?;
    let (backup, new) = (back_up(&cluster)?, cluster.publish("new", Shape::of(1000))?.reference);
    printed(&cluster, 0, &["prefetch", &model.reference, "--domains=rack-0"])?;
    printed(&cluster, 0, &["prefetch", &new])?;
    cluster.nodes[0].kill_agent();
    restore(&cluster, &backup).and_then(|()| cluster.start_agents([1]))?;
    printed(&cluster, 1, &["prefetch", &model.reference, "--cancel"])?;
    cluster.start_agents([0])?;
    wait_until("etcd is repaired", || !wanted(&cluster, 1).is_empty())?;
    assert_eq!(wanted(&cluster, 1), [new]);
    Ok(())
}

#[test]
fn a_record_that_the_secret_has_not_sealed_commands_nobody_and_ends_nothing() -> Result<()> {
    let (cluster, model) = staged()?;
    let (held, real) = (held_by(&cluster, &[0])?, stored_record(&cluster)?);
    let order = json!({"verb": "evict", "model": held.reference, "targets": {}, "number": u64::MAX});
    let (seal, json) = real.trim().split_once(' ').context("no seal")?;
    let mut record: Value = serde_json::from_str(json)?;
    record["entries"] = json!({"order/x": {"number": u64::MAX, "wish": order}});
    store_record(&cluster, &format!("{seal} {record}"))?;
    wait_until("it is put back", || stored_record(&cluster).is_ok_and(|it| it.contains(&model.reference)))?;
    assert_eq!(
        (wanted(&cluster, 0), &cached(&cluster, 0, &held)["ready"]),
        (vec![model.reference], &json!(true))
    );
    Ok(())
}

#[test]
fn a_restore_at_earlier_urls_undoes_nothing() -> Result<()> {
    let (cluster, model) = staged()?;
    let (backup, copy) = (back_up(&cluster)?, Cluster::without_agents(with_etcd(&[1]))?);
    cluster.nodes[0].kill_agent();
    wait_until("etcd answers", || restore(&copy, &backup).is_ok())?;
    let moved = start_with(&cluster, 0, &[("--etcd", &flag(&copy, 0, "--etcd"))])?;
    printed(&cluster, 0, &["prefetch", &model.reference, "--cancel"])?;
    drop(moved);
    let found = wanted_after_restoring(&cluster, &backup)?;
    chainload_abilities::known_bug("K4", "it is back", || assert!(found.is_empty(), "it is back"));
    Ok(())
}
