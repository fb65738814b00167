//! Nodes fail mid-load. The others finish while the fault lasts, the victims once it heals, and nobody
//! stampedes to storage (promises 1 and 4).

use std::time::{Duration, Instant};

use anyhow::Result;
use chainload_lab::{Cluster, Fault, Model, NodeId, Registry, Shape, Spec};

use crate::{MODEL_BYTES, all_served, assert_no_stampede, spec, under_way};

/// It plans for its rack, and for the fleet.
const PLANNER: NodeId = 0;

/// Two racks on etcd, where [`PLANNER`] is the most senior agent.
fn start() -> Result<(Cluster, Model)> {
    start_with(|spec| spec)
}

fn start_with(change: fn(Spec) -> Spec) -> Result<(Cluster, Model)> {
    let cluster = Cluster::without_agents(change(Spec { registry: Registry::Etcd, ..spec(&[4, 2]) }))?;
    cluster.start_agents([PLANNER])?;
    cluster.load(PLANNER, &cluster.publish("first", Shape::of(1000))?)?.served()?;
    cluster.start_agents(PLANNER + 1..cluster.nodes.len())?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    Ok((cluster, model))
}

/// The node that has read the most from storage, the planner aside.
fn head(cluster: &Cluster, model: &Model) -> Vec<NodeId> {
    let reads = cluster.reads(model);
    cluster
        .all()
        .filter(|&node| node != PLANNER)
        .max_by_key(|&node| reads.bytes_by(node))
        .into_iter()
        .collect()
}

fn planner(_: &Cluster, _: &Model) -> Vec<NodeId> {
    vec![PLANNER]
}

fn survive(fault: Fault, pick: fn(&Cluster, &Model) -> Vec<NodeId>) -> Result<()> {
    survive_in(start()?, fault, pick)
}

fn survive_in(
    (cluster, model): (Cluster, Model),
    fault: Fault,
    pick: fn(&Cluster, &Model) -> Vec<NodeId>,
) -> Result<()> {
    let mut loads = cluster.load_on(cluster.all(), &model)?;
    under_way(&cluster, 1, &model)?;
    let victims = pick(&cluster, &model);
    let strike = cluster.strike(fault, &victims)?;
    // A victim that still reaches storage may not wait for the cure, and may read a copy of its own.
    let is_partition = matches!(fault, Fault::Cut | Fault::Mute | Fault::Deaf);
    let must_finish = |node: &NodeId| is_partition || fault == Fault::Corrupt || !victims.contains(node);
    all_served(cluster.all().filter(must_finish).map(|node| &loads[node]))?;

    strike.heal()?;
    for &victim in &victims {
        if loads[victim].was_killed() {
            loads[victim] = cluster.load(victim, &model)?;
        }
    }
    all_served(&loads)?;
    assert_no_stampede(&cluster, &model, if is_partition { 2 } else { 1 });
    cluster.check_agents()
}

#[test]
fn a_crawling_head_is_bypassed() -> Result<()> {
    // At this rate the model would outlast the test's patience.
    survive(Fault::Slow(0.005), head)
}

#[test]
fn a_crawling_holder_is_not_waited_for() -> Result<()> {
    const HOLDER: NodeId = 1;
    let (cluster, model) = start()?;
    cluster.load(HOLDER, &model)?.served()?;
    let _strike = cluster.strike(Fault::Slow(0.005), &[HOLDER])?;
    all_served(&cluster.load_on(HOLDER + 1..cluster.nodes.len(), &model)?)?;
    assert_no_stampede(&cluster, &model, 2);
    cluster.check_agents()
}

#[test]
fn an_idle_mate_that_loses_large_packets_is_not_waited_for() -> Result<()> {
    // It does not always hold the load up, least of all on a busy machine.
    let slow_load = std::sync::OnceLock::new();
    let try_loads = || -> Result<()> {
        let cluster = Cluster::start(spec(&[3]))?;
        let _strike = cluster.strike(Fault::LoseBulk, &[2])?;
        for round in (0..36).take_while(|_| slow_load.get().is_none()) {
            let model = cluster.publish(&format!("m{round}"), Shape::of(4_000_000 + round * 1000))?;
            let began = Instant::now();
            cluster.load(0, &model)?.served()?;
            // Storage alone takes under 3 s.
            if began.elapsed() > Duration::from_secs(13) {
                slow_load.get_or_init(|| began.elapsed());
            }
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(try_loads)).into_iter().try_for_each(|it| it.join().unwrap())
    })?;
    let took = slow_load.get();
    assert!(took.is_none(), "held up for {took:?}");
    Ok(())
}

#[test]
fn a_lender_that_loses_large_packets_is_not_asked_by_the_next_load() -> Result<()> {
    const LENDER: NodeId = 1;
    let cluster = Cluster::start(spec(&[2]))?;
    let _strike = cluster.strike(Fault::LoseBulk, &[LENDER])?;
    let mut rounds = 0..20;
    let mut is_asked = || -> Result<bool> {
        let round = rounds.next().expect("it is never asked");
        let model = cluster.publish(&format!("m{round}"), Shape::of(4_000_000 + round * 1000))?;
        cluster.load(0, &model)?.served()?;
        Ok(cluster.reads(&model).bytes_by(LENDER) > 0)
    };
    while !is_asked()? {}
    assert!(!is_asked()?, "it was asked again");
    Ok(())
}

#[test]
fn a_frozen_head_is_bypassed() -> Result<()> {
    survive(Fault::Freeze, head)
}

#[test]
fn a_killed_head_is_bypassed_and_its_waiting_reader_is_served_after_the_restart() -> Result<()> {
    survive(Fault::Crash, head)
}

#[test]
fn a_wiped_head_loses_no_chunk_and_confuses_nobody_on_its_return() -> Result<()> {
    survive(Fault::Wipe, head)
}

#[test]
fn an_unplugged_head_is_bypassed() -> Result<()> {
    survive(Fault::Unplug, head)
}

#[test]
fn chunks_from_a_corrupting_relay_reach_no_reader() -> Result<()> {
    survive_in(start_with(Spec::in_the_clear)?, Fault::Corrupt, head)?;
    survive(Fault::Corrupt, head)
}

#[test]
fn a_head_that_reaches_only_storage_finishes_alone() -> Result<()> {
    survive(Fault::Cut, head)
}

#[test]
fn a_head_that_nobody_hears_finishes_and_so_do_the_rest() -> Result<()> {
    survive(Fault::Mute, head)
}

#[test]
fn a_planner_that_hears_nobody_finishes_and_so_do_the_rest() -> Result<()> {
    survive(Fault::Deaf, planner)
}

#[test]
fn a_dead_planner_is_replaced() -> Result<()> {
    survive(Fault::Crash, planner)
}

#[test]
fn a_frozen_planner_is_replaced_and_its_stale_plan_does_no_harm() -> Result<()> {
    survive(Fault::Freeze, planner)
}

#[test]
fn a_rack_that_is_cut_off_reads_one_copy_of_its_own() -> Result<()> {
    survive(Fault::Cut, |cluster, _| cluster.rack(0))
}

#[test]
fn a_lost_rack_does_not_stop_the_other() -> Result<()> {
    survive(Fault::Reboot, |cluster, _| cluster.rack(0))
}

#[test]
fn a_cpu_starved_cluster_still_reads_each_chunk_once_a_rack() -> Result<()> {
    let (cluster, model) = start()?;
    let _starved = cluster.strike(Fault::Starve, &cluster.all().collect::<Vec<_>>())?;
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    assert_eq!(cluster.reads(&model).rack_repeated_bytes(), 0);
    Ok(())
}
