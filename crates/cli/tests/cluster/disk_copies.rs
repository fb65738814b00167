//! When a version is written to disk.

use anyhow::Result;
use chainload_client::Tier;
use chainload_lab::{Cluster, Shape, Spec, Tiers, wait_until};

use crate::{BINARY, monitoring::get, tiers::bytes_in};

const BYTES: u64 = 2_000_000;

#[test]
fn a_version_with_no_room_on_disk_is_reported_and_gets_there_once_there_is() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 3 * BYTES, disk: 3 * BYTES / 2 };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let (first, second) = (cluster.publish("a", Shape::of(BYTES))?, cluster.publish("b", Shape::of(BYTES))?);
    let cli = |args: &[&str]| {
        let output = cluster.cli(0, args)?;
        anyhow::ensure!(output.status.success(), "{output:?}");
        Ok(String::from_utf8(output.stdout)?)
    };
    cli(&["run", &first.reference, "--", "true"])?;
    wait_until("the first is on disk", || bytes_in(&cluster, &first, Tier::Disk) == first.bytes)?;
    cli(&["pin", &first.reference])?;
    let reader = cluster.load(0, &second)?;
    reader.served()?;
    let lacks = |count: u32| {
        get(cluster.nodes[0].metrics_addr, "/metrics")
            .is_ok_and(|it| it.1.contains(&format!("chainload_versions_not_on_disk {count}")))
    };
    wait_until("a metric shows it", || lacks(1))?;
    assert!(cluster.nodes[0].log().contains("no room on the disk tier"));
    assert!(cli(&["status"])?.contains("a reboot would lose b@"));

    cli(&["unpin", &first.reference])?;
    wait_until("it is on disk", || bytes_in(&cluster, &second, Tier::Disk) == second.bytes)?;
    wait_until("it has been synced too", || lacks(0))
}
