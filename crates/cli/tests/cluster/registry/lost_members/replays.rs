//! A node that returns ends as if it had been present, and a command that fails has changed nothing.

use super::{super::rollouts::wanted, *};
use crate::cli::command;

fn run_on(cluster: &Cluster, node: NodeId, model: &Model) -> Result<()> {
    printed(cluster, node, &["run", &model.reference, "--", "true"])?;
    wait_until("its lease has ended", || cached(cluster, node, model)["leased"] == false)
}

#[test]
fn a_missed_pin_comes_before_the_evictions_and_rollouts_that_it_held_off() -> Result<()> {
    let cluster =
        start_joined(Spec { tiers: Tiers { ram: 3_000_000, ..Tiers::default() }, ..with_etcd(&[2]) })?;
    let [pinned, next] = ["pinned", "next"].map(|it| cluster.publish(it, Shape::of(2_000_000)).unwrap());
    let [marker, spared] = [(); 2].map(|()| held_by(&cluster, &[0, 1]).unwrap());
    cluster.all().try_for_each(|node| run_on(&cluster, node, &pinned))?;
    stop(&cluster, 1)?;
    assert_eq!(evict_everywhere(&cluster, &marker)?.0, 0);
    for (verb, model, code) in [
        ("pin", &pinned, 0),
        ("evict", &pinned, 76),
        ("pin", &spared, 0),
        ("evict", &spared, 76),
        ("unpin", &spared, 0),
    ] {
        assert_eq!(outcome(&cluster, 0, &[verb, &model.reference, "--fleet"])?.0, code, "{verb}");
    }
    let slip = pinned.reference.replace("pinned@", "pined@");
    assert_eq!(outcome(&cluster, 0, &["pin", &slip, "--fleet"])?.0, 66);
    for other in 0..20 {
        printed(&cluster, 0, &["evict", &format!("other@{other:064}"), "--fleet"])?;
    }
    printed(&cluster, 0, &["prefetch", &next.reference, "--detach"])?;
    cluster.start_agents([1])?;
    wait_until("it has caught up", || cached(&cluster, 1, &marker).is_null())?;
    wait_until("the rollout waits", || {
        cluster.nodes[1].log().contains("load queued") || cached(&cluster, 1, &next)["ready"] == true
    })?;
    let has = |model| Some(cached(&cluster, 1, model)).map(|it| (it["ready"] == true, it["pinned"] == true));
    assert_eq!([has(&pinned), has(&spared)], [Some((true, true)), Some((true, false))]);
    Ok(())
}

#[test]
fn a_node_that_refuses_an_eviction_keeps_its_rollout_and_one_that_all_obey_ends_it() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let model = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    let reader = cluster.load(1, &model)?;
    reader.served()?;
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 76);
    cluster.strike(Fault::Reboot, &[1])?.heal()?;
    wait_until("it is staged again", || cached(&cluster, 1, &model)["ready"] == true)?;
    assert!(cached(&cluster, 0, &model).is_null());
    assert_eq!((evict_everywhere(&cluster, &model)?.0, wanted(&cluster, 0).len()), (0, 0));
    Ok(())
}

#[test]
fn only_a_load_that_is_served_calls_off_an_eviction_and_it_needs_no_clock() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    let [refused, served] = [(); 2].map(|()| held_by(&cluster, &[1]).unwrap());
    stop(&cluster, 1)?;
    [&refused, &served].into_iter().try_for_each(|it| evict_everywhere(&cluster, it).map(drop))?;
    gate.shut();
    let _cut_off = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    let slip = refused.reference.replace("llama@", "lama@");
    assert_ne!(outcome(&cluster, 1, &["run", &slip, "--timeout=3", "--", "true"])?.0, 0);
    run_on(&cluster, 1, &served)?;
    gate.state().is_shut = false;
    wait_until("it has obeyed", || cached(&cluster, 1, &refused).is_null())?;
    wait_until("it says so", || {
        outcome(&cluster, 1, &["status"]).unwrap().1.contains("did not see each other")
    })?;
    assert_eq!(cached(&cluster, 1, &served)["ready"], true);
    Ok(())
}

#[test]
fn the_registry_brings_back_the_pins_of_a_node_that_has_lost_every_disk() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let [undone, kept] = [(); 2].map(|()| held_by(&cluster, &[0, 1]).unwrap());
    for (verb, model) in [("pin", &undone), ("unpin", &undone), ("pin", &kept)] {
        printed(&cluster, 1, &[verb, &model.reference])?;
    }
    let has = |model: &Model| {
        stored_record(&cluster).is_ok_and(|it| it.contains(&model.reference) && it.contains("unpin"))
    };
    wait_until("the record has them", || has(&kept))?;
    cluster.strike(Fault::Wipe, &[1])?.heal()?;
    wait_until("it is pinned again", || cached(&cluster, 1, &kept)["pinned"] == true)?;
    assert!(cached(&cluster, 1, &undone).is_null() && cached(&cluster, 0, &kept)["pinned"] == false);
    Ok(())
}

#[test]
fn a_command_whose_agent_dies_once_it_is_recorded_exits_with_74() -> Result<()> {
    let cluster = start_joined(with_etcd(&[3]))?;
    let (model, _slow) = (held_by(&cluster, &[1])?, cluster.strike(Fault::Freeze, &[2])?);
    let mut evict = Background::start(&mut command(&cluster, 0, &["evict", &model.reference, "--fleet"]))?;
    wait_until("it is recorded", || stored_record(&cluster).is_ok_and(|it| it.contains("evict")))?;
    cluster.nodes[0].kill_agent();
    assert_eq!(evict.0.wait()?.code(), Some(74));
    Ok(())
}

#[test]
fn a_command_that_a_later_one_has_overtaken_on_a_paused_node_stays_so() -> Result<()> {
    let cluster = start_joined(with_etcd(&[3]))?;
    let (model, pause) = (held_by(&cluster, &[0, 1, 2])?, cluster.strike(Fault::Freeze, &[2])?);
    let mut commands = Vec::new();
    for (node, verb) in [(0, "unpin"), (1, "pin")] {
        commands.push(Background::start(&mut command(&cluster, node, &[verb, &model.reference, "--fleet"]))?);
        wait_until("it is recorded", || {
            stored_record(&cluster).is_ok_and(|it| it.contains(&format!("\"{verb}\"")))
        })?;
    }
    pause.heal()?;
    commands.iter_mut().try_for_each(|it| it.0.wait().map(drop))?;
    assert_eq!(stored_record(&cluster)?.matches("\"unpin\"").count(), 1);
    wait_until("all have pinned it", || {
        cluster.all().all(|node| cached(&cluster, node, &model)["pinned"] == true)
    })
}
