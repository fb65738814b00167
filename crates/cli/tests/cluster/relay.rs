//! Without faults: who reads storage, and how often (promise 5).

use anyhow::Result;
use chainload_lab::{Cluster, Data, Fault, Rates, Shape, Spec, wait_until};

use crate::{MODEL_BYTES, all_served, assert_read_once, spec, under_way};

#[test]
fn several_heads_share_one_read_and_a_second_load_needs_no_network() -> Result<()> {
    let cluster = Cluster::start(spec(&[5]))?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    assert_read_once(&cluster, &model);
    assert!(cluster.reads(&model).readers().len() > 1);

    let _unplugged = cluster.strike(Fault::Unplug, &cluster.rack(0))?;
    all_served(&cluster.load_on(cluster.all(), &model)?)
}

#[test]
fn uneven_racks_share_one_read_and_each_uplink_carries_one_copy() -> Result<()> {
    let cluster = Cluster::start(spec(&[4, 2, 1]))?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    assert_read_once(&cluster, &model);
    for rack in 0..3 {
        let copies = cluster.rack_received_bytes(rack) as f64 / model.bytes as f64;
        assert!((1.0..1.25).contains(&copies), "rack {rack} took in {copies:.2} copies");
    }
    Ok(())
}

#[test]
fn without_relay_between_domains_each_rack_reads_one_copy() -> Result<()> {
    let agent_args = vec!["--cross-domain".into(), "false".into()];
    let cluster = Cluster::start(Spec { agent_args, ..spec(&[3, 3]) })?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    let reads = cluster.reads(&model);
    assert_eq!((reads.bytes(), reads.rack_repeated_bytes()), (2 * model.bytes, 0));
    Ok(())
}

#[test]
fn a_senior_without_relay_between_domains_lets_the_others_find_each_other() -> Result<()> {
    let agent_args = vec!["--cross-domain".into(), "false".into()];
    let mut cluster = Cluster::without_agents(Spec { agent_args, ..spec(&[1, 1, 1]) })?;
    for node in cluster.all() {
        cluster.start_agents([node])?;
        cluster.spec.agent_args.clear();
        let all = format!("{} node", node + 1);
        wait_until("it has registered", || {
            crate::cli::printed(&cluster, 0, &["status"]).is_ok_and(|it| it.starts_with(&all))
        })?;
    }
    let model = cluster.publish("m", Shape::of(MODEL_BYTES / 4))?;
    cluster.load(1, &model)?.served()?;
    // So that no planner remembers the holder.
    cluster.nodes[1].kill_agent();
    cluster.start_agents([1])?;
    let _spoilt = cluster.strike(Fault::BadSource, &[])?;
    cluster.load(2, &model)?.served().map(drop)
}

#[test]
fn a_slow_heads_ranges_are_stolen_and_no_chunk_is_read_twice() -> Result<()> {
    // One head's storage link slows once it has a range, to just over the twentieth that is a failure.
    // Returns what it read from then on, and how much of that it began only when the others had no more to begin.
    let read_while_slow = |stealing: &str| -> Result<(u64, u64)> {
        let agent_args = vec!["--stealing".into(), stealing.into()];
        let cluster = Cluster::start(Spec { agent_args, ..spec(&[3]) })?;
        let model = cluster.publish("m", Shape { chunk_bytes: 16 << 10, ..Shape::of(MODEL_BYTES) })?;
        let loads = cluster.load_on(cluster.all(), &model)?;
        under_way(&cluster, 0, &model)?;
        let head = cluster.reads(&model).readers()[0];
        let _slow = cluster.strike(Fault::SlowStorage(0.06), &[head])?;
        let before = cluster.reads(&model).bytes_by(head);
        all_served(&loads)?;
        assert_read_once(&cluster, &model);
        let has_stolen = cluster.nodes.iter().any(|node| node.log().contains("stole"));
        assert_eq!(has_stolen, stealing == "true");
        let reads = cluster.reads(&model);
        let last = reads.0.iter().rev().take_while(|read| read.node == head);
        Ok((reads.bytes_by(head) - before, last.map(|read| read.len).sum()))
    };
    let (read, robbed) = read_while_slow("true")?;
    // A control shows nothing if its head had begun all of its range when it slowed.
    let mut controls = (0..3).map(|_| read_while_slow("false").map(|(_, kept)| kept));
    let left_alone = controls.find(|it| !matches!(it, Ok(0))).unwrap_or(Ok(0))?;
    println!("with stealing it read {read} bytes and kept {robbed}; without, it kept {left_alone}");
    // Reads that have begun cannot be stolen, and how many those are differs from run to run.
    assert!(2 * robbed < left_alone, "too little was stolen");
    Ok(())
}

/// A fiftieth is a failure, so its rack need not wait for the reads that it has begun.
#[test]
fn when_a_heads_storage_fails_only_its_open_reads_are_made_again() -> Result<()> {
    let cluster = Cluster::start(spec(&[3]))?;
    let model = cluster.publish("m", Shape { chunk_bytes: 16 << 10, ..Shape::of(MODEL_BYTES) })?;
    let loads = cluster.load_on(cluster.all(), &model)?;
    under_way(&cluster, 0, &model)?;
    let head = cluster.reads(&model).readers()[0];
    let _slow = cluster.strike(Fault::SlowStorage(0.02), &[head])?;
    let before = cluster.reads(&model).bytes_by(head);
    all_served(&loads)?;
    let (reads, in_flight) = (cluster.reads(&model), 64 * (16 << 10));
    assert!(cluster.nodes.iter().any(|node| node.log().contains("stole")));
    assert_eq!(reads.only(|read| read.node != head).repeated_bytes(), 0, "healthy heads read twice");
    assert!(reads.repeated_bytes() < in_flight, "{} bytes were read again", reads.repeated_bytes());
    assert!(reads.bytes_by(head) - before < in_flight, "it read more than a head may have in flight");
    Ok(())
}

#[test]
fn nodes_that_join_during_and_after_a_load_read_nothing_again() -> Result<()> {
    let cluster = Cluster::without_agents(spec(&[4, 1]))?;
    cluster.start_agents([0, 1])?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    let mut loads = cluster.load_on([0, 1], &model)?;
    under_way(&cluster, 0, &model)?;
    // These ask before their agents are up.
    loads.extend(cluster.load_on([2, 4], &model)?);
    cluster.start_agents([2, 4])?;
    all_served(&loads)?;
    cluster.start_agents([3])?;
    cluster.load(3, &model)?.served()?;
    assert_read_once(&cluster, &model);
    Ok(())
}

#[test]
fn what_a_cancelled_load_read_is_not_read_again() -> Result<()> {
    let cluster = Cluster::start(spec(&[3]))?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    for node in [0, 1] {
        let before = cluster.received_bytes(node);
        let cancelled = cluster.load(node, &model)?;
        wait_until("it has a part", || cluster.received_bytes(node) - before > model.bytes / 3)?;
        drop(cancelled);
    }
    cluster.load(2, &model)?.served()?;
    cluster.load(0, &model)?.served()?;
    assert_read_once(&cluster, &model);
    Ok(())
}

#[test]
fn idle_agents_read_storage_for_a_lone_loader_and_keep_nothing() -> Result<()> {
    let cluster = Cluster::start(spec(&[4]))?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    cluster.load(2, &model)?.served()?;
    assert_read_once(&cluster, &model);
    let lender = cluster.reads(&model).readers().into_iter().find(|&node| node != 2).expect("nobody lent");
    assert_eq!(cluster.cli(lender, &["ls", "--json"])?.stdout, b"[]\n");
    Ok(())
}

#[test]
fn an_idle_holder_in_another_rack_stands_in_for_storage() -> Result<()> {
    let cluster = Cluster::start(spec(&[2, 3]))?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    cluster.load(1, &model)?.served()?;
    let sent_before = cluster.sent_bytes(1);
    all_served(&cluster.load_on(cluster.rack(1), &model)?)?;
    assert_read_once(&cluster, &model);
    assert!(
        cluster.sent_bytes(1) - sent_before < model.bytes * 3 / 2,
        "the holder fed the rack more than once"
    );
    Ok(())
}

#[test]
fn several_models_load_at_once_with_no_throttle_in_between() -> Result<()> {
    let cluster = Cluster::start(Spec { rates: Rates::default(), ..spec(&[3, 2]) })?;
    let (mut models, mut loads) = (Vec::new(), Vec::new());
    for name in ["a", "b", "c"] {
        models.push(cluster.publish(name, Shape::of(MODEL_BYTES))?);
    }
    for (first_node, model) in models.iter().enumerate() {
        loads.extend(cluster.load_on(first_node..5, model)?);
    }
    all_served(&loads)?;
    models.iter().for_each(|model| assert_read_once(&cluster, model));
    Ok(())
}

/// Only large chunks are written through a mapping, and read and relayed on threads of their own.
#[test]
fn large_chunks_that_straddle_huge_pages_are_read_once_and_relayed() -> Result<()> {
    let shape = Shape { bytes: 100_000_000, files: 3, chunk_bytes: 5_000_001, data: Data::Random };
    let mut spec = Spec { rates: Rates::default(), ..spec(&[3]) };
    spec.tiers.ram = 2 * shape.bytes;
    let cluster = Cluster::start(spec)?;
    let model = cluster.publish("m", shape)?;
    all_served(&cluster.load_on(0..1, &model)?)?;
    all_served(&cluster.load_on(1..3, &model)?)?;
    assert_read_once(&cluster, &model);
    Ok(())
}
