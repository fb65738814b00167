//! The caps on rates. Most tests set a least time, which a busy machine only makes easier to keep.

use std::time::Instant;

use anyhow::Result;
use chainload_abilities::known_bug;
use chainload_lab::{Cluster, Fault, Rates, Shape, Spec, wait_until};

use crate::{BINARY, MODEL_BYTES, all_served, cli::printed, rollouts::start_joined};

const CAP: u64 = 2_000_000;

/// Nothing but the flag holds these agents back.
fn capped(flag: &str, racks: &[usize]) -> Result<Cluster> {
    let agent_args = vec![format!("{flag}={CAP}")];
    Cluster::start(Spec { rates: Rates::default(), agent_args, ..Spec::new(BINARY, racks) })
}

/// A cap may allow a second's burst.
#[track_caller]
fn assert_within_cap(bytes: u64, since: Instant) {
    let seconds = since.elapsed().as_secs_f64();
    assert!(bytes as f64 <= CAP as f64 * (seconds + 1.0), "{bytes} bytes in {seconds:.2} s");
}

#[test]
fn the_cap_on_storage_is_for_the_whole_fleet() -> Result<()> {
    let cluster = capped("--max-storage-rate", &[2, 2])?;
    let (model, since) = (cluster.publish("m", Shape::of(MODEL_BYTES))?, Instant::now());
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    assert_within_cap(model.bytes, since);
    Ok(())
}

#[test]
fn a_cap_on_storage_leaves_no_load_to_one_slow_reader() -> Result<()> {
    // No read ends within this test, so all who have begun one are reading at once.
    let rates = Rates { storage_per_node: Some(20_000), ..Rates::default() };
    let agent_args = vec![format!("--max-storage-rate={CAP}")];
    let cluster = Cluster::start(Spec { rates, agent_args, ..Spec::new(BINARY, &[3]) })?;
    let model = cluster.publish("m", Shape { files: 1, chunk_bytes: 4 << 20, ..Shape::of(30_000_000) })?;
    let _loads = cluster.all().map(|node| cluster.load(node, &model)).collect::<Result<Vec<_>>>()?;
    let received = || cluster.all().map(|node| cluster.received_bytes(node));
    // That is 15 s of reading, and the backstop would begin later.
    wait_until("one has read for a while", || received().any(|bytes| bytes > 300_000))?;
    assert!(received().filter(|&bytes| bytes > 100_000).count() > 1, "only one reads");
    Ok(())
}

#[test]
fn the_cap_on_storage_holds_for_first_chunks() -> Result<()> {
    // Each of these is worth a minute.
    let agent_args = vec!["--max-storage-rate=1000".into()];
    let cluster = Cluster::start(Spec { agent_args, ..Spec::new(BINARY, &[1]) })?;
    let since = Instant::now();
    for (name, bytes) in [("a", 60_000), ("b", 61_000)] {
        let shape = Shape { files: 1, chunk_bytes: 1 << 20, ..Shape::of(bytes) };
        cluster.load(0, &cluster.publish(name, shape)?)?.served()?;
    }
    assert!(since.elapsed().as_secs() >= 59, "beyond the cap");
    Ok(())
}

#[test]
fn the_cap_on_storage_holds_for_each_readers_first_chunk() -> Result<()> {
    let agent_args = vec!["--max-storage-rate=1000".into()];
    let cluster = start_joined(Spec { agent_args, ..Spec::new(BINARY, &[1]) })?;
    let shape = Shape { files: 1, chunk_bytes: 1 << 20, ..Shape::of(60_000) };
    let (model, since) = (cluster.publish("m", shape)?, Instant::now());
    cluster.load(0, &model)?.served()?;
    assert!(since.elapsed().as_secs() >= 59, "beyond the cap");
    Ok(())
}

/// Eight domains that do not feed each other, and a model that takes 10 s of their cap.
fn apart() -> Result<(Cluster, Shape)> {
    let agent_args = vec!["--max-storage-rate=100000".into(), "--cross-domain=false".into()];
    let cluster = Cluster::start(Spec { rates: Rates::default(), agent_args, ..Spec::new(BINARY, &[1; 8]) })?;
    for node in cluster.all() {
        let has_met = || printed(&cluster, node, &["status"]).is_ok_and(|it| it.starts_with("8 nodes"));
        wait_until("they have met", has_met)?;
    }
    Ok((cluster, Shape { files: 1, chunk_bytes: 50_000, ..Shape::of(1_000_000) }))
}

#[test]
fn domains_that_do_not_feed_each_other_share_the_cap_on_storage() -> Result<()> {
    let (cluster, shape) = apart()?;
    let (model, since) = (cluster.publish("m", shape)?, Instant::now());
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    assert!(since.elapsed().as_secs() >= 70, "beyond the cap: {:?}", since.elapsed());
    Ok(())
}

#[test]
fn a_domain_that_loads_alone_has_the_whole_cap_on_storage() -> Result<()> {
    let (cluster, shape) = apart()?;
    let (model, since) = (cluster.publish("m", shape)?, Instant::now());
    cluster.load(0, &model)?.served()?;
    assert!(since.elapsed().as_secs() < 70, "it had only an eighth");
    Ok(())
}

#[test]
fn planners_that_work_side_by_side_share_the_cap_on_storage() -> Result<()> {
    // A pause leaves two planners for only 20 s. Cuts leave eight, for as long as a test likes.
    let agent_args = vec!["--max-storage-rate=100000".into()];
    let cluster = start_joined(Spec { agent_args, ..Spec::new(BINARY, &[1; 8]) })?;
    let model = cluster.publish("m", Shape { files: 1, chunk_bytes: 50_000, ..Shape::of(1_000_000) })?;
    let _cuts = cluster.all().map(|node| cluster.strike(Fault::Cut, &[node])).collect::<Result<Vec<_>>>()?;
    let since = Instant::now();
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    assert!(since.elapsed().as_secs() >= 70, "beyond the cap");
    Ok(())
}

#[test]
fn the_sides_of_a_split_domain_share_the_cap_on_storage() -> Result<()> {
    let agent_args = vec!["--max-storage-rate=200000".into()];
    let cluster = start_joined(Spec { agent_args, ..Spec::new(BINARY, &[4]) })?;
    let model = cluster.publish("m", Shape { files: 1, chunk_bytes: 50_000, ..Shape::of(1_000_000) })?;
    let _cuts = cluster.all().map(|node| cluster.strike(Fault::Cut, &[node])).collect::<Result<Vec<_>>>()?;
    let since = Instant::now();
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    let took = since.elapsed();
    known_bug("P501", "beyond the cap", || assert!(took.as_secs() >= 19, "beyond the cap, in {took:?}"));
    Ok(())
}

#[test]
fn many_versions_share_the_budget_of_readers() -> Result<()> {
    // No read ends within this test, so all who have begun one are reading at once.
    let (rates, agent_args) =
        (Rates { storage_per_node: Some(20_000), ..Rates::default() }, vec!["--storage-readers=1".into()]);
    let cluster = Cluster::start(Spec { rates, agent_args, ..Spec::new(BINARY, &[4]) })?;
    let shape = |node| Shape { files: 1, chunk_bytes: 4 << 20, ..Shape::of(3_000_000 + node as u64 * 1000) };
    let models: Result<Vec<_>> =
        cluster.all().map(|node| cluster.publish(&format!("m{node}"), shape(node))).collect();
    let _loads = cluster
        .all()
        .zip(&models?)
        .map(|(node, model)| cluster.load(node, model))
        .collect::<Result<Vec<_>>>()?;
    let readers = || cluster.all().filter(|&node| cluster.received_bytes(node) > 100_000).count();
    _ = wait_until("too many read", || readers() > 2);
    known_bug("P7e", "read at once", || assert!(readers() <= 2, "{} read at once", readers()));
    Ok(())
}

#[test]
fn the_cap_on_sending_holds() -> Result<()> {
    let cluster = capped("--max-send-rate", &[2])?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    cluster.load(0, &model)?.served()?;
    let (since, before) = (Instant::now(), cluster.reads(&model).bytes());
    cluster.load(1, &model)?.served()?;
    let from_storage = cluster.reads(&model).bytes() - before;
    assert_within_cap(model.bytes.saturating_sub(from_storage), since);
    Ok(())
}
