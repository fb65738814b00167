//! Agents with somebody between them. `crates/wire/tests/wire/middleman.rs` has the attacks.

use anyhow::Result;
use chainload_lab::{Cluster, Shape};

use crate::{MODEL_BYTES, all_served};

#[test]
fn a_fleet_loads_through_proxies_that_nobody_vouches_for() -> Result<()> {
    let mut spec = crate::spec(&[2, 2]);
    spec.env.push(("CHAINLOAD_ENCRYPT".into(), "false".into()));
    let cluster = Cluster::start(spec)?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    crate::assert_read_once(&cluster, &model);
    assert!(cluster.nodes[0].log().contains("came through a proxy or NAT"));
    Ok(())
}
