//! etcd is emptied, restored or copied, and nothing that an agent knows is lost.

use chainload_lab::{Fault, Model, Shape};

use super::{
    lost_members::{evict_everywhere, held_by, stop},
    rollouts::{rollout_entries, wanted},
    *,
};
use crate::{
    cli::{cached, printed},
    rollouts::start_joined,
};

fn everything() -> Value {
    json!({"key": STANDARD.encode("/chainload/"), "range_end": STANDARD.encode("/chainload0")})
}

/// Without what lapses within minutes.
fn back_up(cluster: &Cluster) -> Result<Vec<Value>> {
    let mut entries =
        etcd(cluster, "kv/range", &everything())?["kvs"].as_array().cloned().context("no keys")?;
    entries.retain(|it| it["lease"].is_null());
    Ok([entries, rollout_entries(cluster)?].concat())
}

/// The revision only rises, as with `--bump-revision`. No agent may be running.
fn restore(cluster: &Cluster, backup: &[Value]) -> Result<()> {
    etcd(cluster, "kv/deleterange", &everything())?;
    backup.iter().try_for_each(|it| {
        etcd(cluster, "kv/put", &json!({"key": it["key"], "value": it["value"]})).map(drop)
    })
}

fn await_memory(cluster: &Cluster, node: NodeId, has: impl Fn(&str) -> bool) -> Result<()> {
    let file = flag(cluster, node, "--state-dir") + "/registry";
    wait_until("it remembers", || std::fs::read_to_string(&file).is_ok_and(|it| has(&it)))
}

#[test]
fn what_one_agent_knew_outlasts_a_power_cut_after_which_etcd_is_empty_or_old() -> Result<()> {
    for is_empty in [true, false] {
        let cluster = Cluster::without_agents(with_etcd(&[4]))?;
        cluster.start_agents([0, 1])?;
        await_keys(&cluster, "members", 2)?;
        let [old, new] = ["old", "new"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap());
        printed(&cluster, 0, &["prefetch", &old.reference])?;
        let backup = if is_empty { Vec::new() } else { back_up(&cluster)? };

        cluster.start_agents([2])?;
        await_keys(&cluster, "members", 3)?;
        stop(&cluster, 1)?;
        printed(&cluster, 0, &["forget", "--nodes=node-0-1"])?;
        printed(&cluster, 0, &["prefetch", &old.reference, "--cancel"])?;
        printed(&cluster, 0, &["prefetch", &new.reference])?;
        await_memory(&cluster, 0, |it| {
            ["node-0-2", "Forgotten", &new.reference].iter().all(|word| it.contains(word))
        })?;
        [0, 2].into_iter().for_each(|node| cluster.nodes[node].kill_agent());
        restore(&cluster, &backup)?;

        cluster.start_agents([0])?;
        let (code, said) = evict_everywhere(&cluster, &old)?;
        assert!(code == 1 && said.contains("node-0-2") && !said.contains("node-0-1"), "{said}");
        let is_new =
            |it: &Value| gate::contains(&STANDARD.decode(it["value"].as_str().unwrap()).unwrap(), "new@");
        wait_until(
            "etcd has caught up",
            || matches!(&rollout_entries(&cluster).unwrap()[..], [only] if is_new(only)),
        )?;
        cluster.start_agents([3])?;
        wait_until("a newcomer stages it", || cached(&cluster, 3, &new)["ready"] == true)?;
        assert!([0, 3].iter().all(|&node| cached(&cluster, node, &old).is_null()));
        assert!(
            matches!(outcome(&cluster, 3, &["evict", &old.reference, "--fleet"])?, (1, it) if it.contains("node-0-2"))
        );
    }
    Ok(())
}

#[test]
fn an_agent_that_was_paused_meanwhile_does_not_bring_a_forgotten_node_back() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1, 2]))?;
    await_memory(&cluster, 1, |it| it.contains("node-1-1"))?;
    let (model, pause) = (held_by(&cluster, &[0])?, cluster.strike(Fault::Freeze, &[1])?);
    await_keys(&cluster, "members", 2)?;
    stop(&cluster, 2)?;
    printed(&cluster, 0, &["forget", "--nodes=node-1-1"])?;
    pause.heal()?;
    await_memory(&cluster, 1, |it| it.contains("Forgotten"))?;
    let (code, said) = evict_everywhere(&cluster, &model)?;
    assert_eq!(code, 0, "{said}");
    Ok(())
}

#[test]
fn an_agent_of_a_copy_of_etcd_does_not_command_the_fleet() -> Result<()> {
    let (cluster, copy) =
        (Cluster::without_agents(with_etcd(&[2]))?, Cluster::without_agents(with_etcd(&[1]))?);
    cluster.start_agents([0])?;
    wait_until("it has joined", || is_connected(&cluster, 0))?;
    let (model, mut backup) = (held_by(&cluster, &[0])?, back_up(&cluster)?);
    // As if the two were set up alike, and so had one cluster id.
    let header = etcd(&copy, "kv/range", &everything())?["header"].take();
    let cluster_id: u64 = header["cluster_id"].as_str().context("no id")?.parse()?;
    let fleet =
        backup.iter_mut().find(|it| it["key"] == STANDARD.encode("/chainload/fleet")).context("no fleet")?;
    let ids = String::from_utf8(STANDARD.decode(fleet["value"].as_str().context("no value")?)?)?;
    fleet["value"] =
        STANDARD.encode(format!("{cluster_id:x} {}", ids.split_once(' ').context("one id")?.1)).into();
    restore(&copy, &backup)?;
    let _drill = start_with(&cluster, 1, &[("--etcd", &flag(&copy, 0, "--etcd"))])?;
    wait_until("it has joined the copy", || is_connected(&cluster, 1))?;
    let (code, said) = outcome(&cluster, 1, &["evict", &model.reference, "--fleet"])?;
    assert!(code == 1 && said.contains("does not list") && !cached(&cluster, 0, &model).is_null(), "{said}");
    Ok(())
}

#[test]
fn a_rollout_outlasts_a_start_that_reaches_an_emptied_etcd_before_any_agent_that_knew_it() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let [old, new] = ["old", "new"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap().reference);
    printed(&cluster, 0, &["prefetch", &old])?;
    await_memory(&cluster, 0, |it| it.contains(&old))?;
    cluster.nodes[0].kill_agent();
    restore(&cluster, &[])?;
    cluster.start_agents([1])?;
    printed(&cluster, 1, &["prefetch", &new])?;
    cluster.start_agents([0])?;
    await_memory(&cluster, 0, |it| it.contains(&new))?;
    await_keys(&cluster, "rollouts", 2)?;
    let wanted = wanted(&cluster, 1);
    assert!(wanted.contains(&old) && wanted.contains(&new));
    Ok(())
}

/// Node 0, which has staged a rollout.
fn staged() -> Result<(Cluster, Model)> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let model = cluster.publish("old", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    await_memory(&cluster, 0, |it| it.contains(&model.reference))?;
    Ok((cluster, model))
}

fn withdraw_and_kill(cluster: &Cluster, model: &Model) -> Result<()> {
    printed(cluster, 0, &["prefetch", &model.reference, "--cancel"])?;
    wait_until("it is evicted", || printed(cluster, 0, &["evict", &model.reference]).is_ok())?;
    await_memory(cluster, 0, |it| !it.contains(&model.reference))?;
    cluster.nodes[0].kill_agent();
    Ok(())
}

/// `registry` has the etcd that node 0 now uses.
fn check_it_stays_ended(cluster: &Cluster, registry: &Cluster, model: &Model) -> Result<()> {
    let is_back = || !cached(cluster, 0, model).is_null();
    let names_it = |it: &Value| {
        gate::contains(&STANDARD.decode(it["value"].as_str().unwrap()).unwrap(), &model.reference)
    };
    wait_until("it ends", || is_back() || !rollout_entries(registry).unwrap().iter().any(names_it))?;
    ensure!(!is_back(), "it is staged again");
    Ok(())
}

#[test]
fn a_cancellation_outlasts_a_backup_that_55530738_wrote() -> Result<()> {
    let (cluster, model) = staged()?;
    let mut backup = rollout_entries(&cluster)?;
    backup.push(json!({"key": STANDARD.encode("/chainload/turn"), "value": ""}));
    cluster.nodes[0].kill_agent();
    std::fs::remove_file(flag(&cluster, 0, "--state-dir") + "/registry")?;
    restore(&cluster, &backup).and_then(|()| cluster.start_agents([0]))?;
    await_memory(&cluster, 0, |it| it.contains(&model.reference))?;
    withdraw_and_kill(&cluster, &model)?;
    restore(&cluster, &backup).and_then(|()| cluster.start_agents([0]))?;
    check_it_stays_ended(&cluster, &cluster, &model)
}

#[test]
fn a_cancellation_in_a_full_etcd_outlasts_a_restore() -> Result<()> {
    let (cluster, model) = staged()?;
    let alarm = |action| {
        etcd(&cluster, "maintenance/alarm", &json!({"action": action, "alarm": "NOSPACE", "memberID": 1}))
    };
    let backup = back_up(&cluster)?;
    alarm("ACTIVATE")?;
    withdraw_and_kill(&cluster, &model)?;
    alarm("DEACTIVATE")?;
    restore(&cluster, &backup).and_then(|()| cluster.start_agents([0]))?;
    check_it_stays_ended(&cluster, &cluster, &model)
}

#[test]
fn a_cancellation_outlasts_a_start_that_reaches_a_restored_etcd_first() -> Result<()> {
    let (cluster, model) = staged()?;
    let (backup, new) = (back_up(&cluster)?, cluster.publish("new", Shape::of(1000))?.reference);
    withdraw_and_kill(&cluster, &model)?;
    restore(&cluster, &backup).and_then(|()| cluster.start_agents([1]))?;
    printed(&cluster, 1, &["prefetch", &new, "--nodes=node-0-1"])?;
    cluster.start_agents([0])?;
    check_it_stays_ended(&cluster, &cluster, &model)?;
    assert_eq!(wanted(&cluster, 1), [new]);
    Ok(())
}

#[test]
fn agents_bring_what_they_know_to_a_backup_at_another_url_and_not_to_another_fleet() -> Result<()> {
    let (cluster, model) = staged()?;
    let [copy, second, stranger] = [(); 3].map(|()| Cluster::without_agents(with_etcd(&[1])).unwrap());
    [&copy, &second].into_iter().try_for_each(|it| restore(it, &back_up(&cluster)?))?;
    let new = cluster.publish("new", Shape::of(1000))?.reference;
    printed(&cluster, 0, &["prefetch", &new])?;
    withdraw_and_kill(&cluster, &model)?;
    let move_to = |node, to| start_with(&cluster, node, &[("--etcd", &flag(to, 0, "--etcd"))]);
    // It remembers nothing, and draws the fleet's new id.
    let _newcomer = move_to(1, &copy)?;
    await_keys(&copy, "members", 1)?;
    let agent = move_to(0, &copy)?;
    check_it_stays_ended(&cluster, &copy, &model)?;
    await_keys(&copy, "rollouts", 1)?;
    drop(agent);
    let agent = move_to(0, &second)?;
    check_it_stays_ended(&cluster, &second, &model)?;
    drop(agent);
    let _agent = move_to(0, &stranger)?;
    await_memory(&cluster, 0, |it| !it.contains(&new))?;
    assert!(rollout_entries(&stranger)?.is_empty());
    Ok(())
}

#[test]
fn a_rollout_that_has_expired_stays_so_after_a_restore() -> Result<()> {
    let (cluster, model) = staged()?;
    let backup = back_up(&cluster)?;
    etcd(&cluster, "lease/revoke", &json!({"ID": rollout_entries(&cluster)?[0]["lease"]}))?;
    await_memory(&cluster, 0, |it| !it.contains(&model.reference))?;
    wait_until("it is evicted", || printed(&cluster, 0, &["evict", &model.reference]).is_ok())?;
    cluster.nodes[0].kill_agent();
    restore(&cluster, &backup).and_then(|()| cluster.start_agents([0]))?;
    check_it_stays_ended(&cluster, &cluster, &model)
}

#[test]
fn a_change_is_remembered_before_it_is_confirmed() -> Result<()> {
    let (cluster, old) = staged()?;
    let (backup, new) = (back_up(&cluster)?, cluster.publish("new", Shape::of(1000))?.reference);
    for (version, flag, count) in [(&old.reference, "--cancel", 0), (&new, "--detach", 1)] {
        printed(&cluster, 0, &["prefetch", version, flag])?;
        cluster.nodes[0].kill_agent();
        restore(&cluster, &backup).and_then(|()| cluster.start_agents([0]))?;
        await_keys(&cluster, "rollouts", count)?;
    }
    assert_eq!(wanted(&cluster, 0), [new]);
    Ok(())
}

#[test]
fn a_cancellation_ends_a_repeat_that_etcd_had_lost() -> Result<()> {
    let (cluster, model) = staged()?;
    let (backup, new) = (back_up(&cluster)?, cluster.publish("new", Shape::of(1000))?.reference);
    printed(&cluster, 0, &["prefetch", &model.reference])
        .and_then(|_| printed(&cluster, 0, &["prefetch", &new]))?;
    cluster.nodes[0].kill_agent();
    restore(&cluster, &backup).and_then(|()| cluster.start_agents([1]))?;
    printed(&cluster, 1, &["prefetch", &model.reference, "--cancel"])?;
    cluster.start_agents([0])?;
    wait_until("etcd is repaired", || !rollout_entries(&cluster).unwrap().is_empty())?;
    assert_eq!(wanted(&cluster, 1), [new]);
    Ok(())
}

#[test]
fn a_forgotten_node_that_has_returned_counts_after_a_restore() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    stop(&cluster, 1).and_then(|()| printed(&cluster, 0, &["forget", "--nodes=node-0-1"]))?;
    let backup = back_up(&cluster)?;
    cluster.start_agents([1]).and_then(|()| await_keys(&cluster, "members", 2))?;
    let text = |it: &Value| String::from_utf8(STANDARD.decode(it.as_str().unwrap()).unwrap()).unwrap();
    let life = back_up(&cluster)?.into_iter().find(|it| text(&it["key"]).contains("lives/rack-0/node-0-1"));
    let began =
        serde_json::from_str::<Value>(&text(&life.context("no life")?["value"]))?["began"].to_string();
    await_memory(&cluster, 0, |it| it.contains(&began))?;
    let model = held_by(&cluster, &[1])?;
    cluster.all().for_each(|node| cluster.nodes[node].kill_agent());
    restore(&cluster, &backup).and_then(|()| cluster.start_agents([0]))?;
    assert!(matches!(evict_everywhere(&cluster, &model)?, (1, said) if said.contains("node-0-1")));
    Ok(())
}
