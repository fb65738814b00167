//! Agents that have been in service. What they have measured, and their clocks, outlast a load.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use chainload_lab::{Cluster, Fault, Rates, Shape, Spec};

use crate::{BINARY, MODEL_BYTES, all_served, assert_no_stampede, assert_read_once, spec};

#[test]
fn a_cap_on_sending_is_not_taken_for_a_fallen_link_by_agents_that_have_loaded_fast() -> Result<()> {
    let agent_args = vec!["--max-send-rate=100kB".into(), "--storage-readers=1".into()];
    let cluster = Cluster::start(Spec { rates: Rates::default(), agent_args, ..Spec::new(BINARY, &[2]) })?;
    for node in cluster.all() {
        cluster.load(node, &cluster.publish(&format!("fast{node}"), Shape::of(MODEL_BYTES))?)?.served()?;
    }
    let model = cluster.publish("slow", Shape { chunk_bytes: 16 << 10, ..Shape::of(600_000) })?;
    cluster.load(0, &model)?.served()?;
    cluster.load(1, &model)?.served()?;
    assert_read_once(&cluster, &model);
    cluster.check_agents()
}

#[test]
fn a_crawling_holder_is_not_waited_for_by_agents_that_have_loaded_and_paused() -> Result<()> {
    const HOLDER: usize = 1;
    let cluster = Cluster::start(spec(&[3]))?;
    all_served(&cluster.load_on(cluster.all(), &cluster.publish("earlier", Shape::of(MODEL_BYTES / 2))?)?)?;
    let pause = cluster.strike(Fault::Freeze, &[0, 2])?;
    // The fault itself: an agent notices a pause of over a second.
    sleep(Duration::from_millis(1500));
    pause.heal()?;

    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    cluster.load(HOLDER, &model)?.served()?;
    // At this rate the model would outlast the test's patience.
    let _strike = cluster.strike(Fault::Slow(0.005), &[HOLDER])?;
    all_served(&cluster.load_on([0, 2], &model)?)?;
    assert_no_stampede(&cluster, &model, 3);
    cluster.check_agents()
}
