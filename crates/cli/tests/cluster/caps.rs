//! The caps on rates. Each test sets a least time, which a busy machine only makes easier to keep.

use std::time::Instant;

use anyhow::Result;
use chainload_lab::{Cluster, Rates, Shape, Spec};

use crate::{BINARY, MODEL_BYTES, all_served};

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
