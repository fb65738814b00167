//! Where two rollouts do not both fit, the later one wins, though neither replaces the other.

use std::{fs, path::PathBuf};

use chainload_lab::{Fault, Model, Shape, Tiers};

use super::*;
use crate::cli::{cached, printed};

const BYTES: u64 = 2_000_000;

fn node_with(ram: u64, disk: u64) -> Result<(Cluster, [Model; 2])> {
    let cluster = Cluster::start(Spec { tiers: Tiers { accel: 0, ram, disk }, ..Spec::new(BINARY, &[1]) })?;
    let models = ["old", "new"].map(|name| cluster.publish(name, Shape::of(BYTES)).unwrap());
    Ok((cluster, models))
}

#[test]
fn a_restart_does_not_let_an_earlier_rollout_evict_a_later_one() -> Result<()> {
    for (tier, disk) in [("--tier=ram", 0), ("--tier=disk", 3_000_000)] {
        let (cluster, [old, new]) = node_with(3_000_000, disk)?;
        printed(&cluster, 0, &["prefetch", &old.reference, tier, "--domains=rack-0"])?;
        printed(&cluster, 0, &["prefetch", &new.reference, tier])?;
        cluster.refuse_files(&new);
        cluster.strike(Fault::Crash, &[0])?.heal()?;
        let is_evicted = || cached(&cluster, 0, &new).is_null();
        wait_until("it is decided", || {
            cluster.nodes[0].log().contains("whose rollout is later") || is_evicted()
        })?;
        assert!(!is_evicted(), "with {tier}");
        // Its own new rollout is later still.
        printed(&cluster, 0, &["prefetch", &old.reference, tier, "--domains=rack-0"])?;
    }
    Ok(())
}

#[test]
fn a_later_rollout_is_staged_again_if_an_earlier_one_evicts_it_all_the_same() -> Result<()> {
    let (cluster, [old, new]) = node_with(5_000_000, 0)?;
    let other = cluster.publish("other", Shape::of(BYTES))?;
    let server = cluster.load(0, &other)?;
    server.served()?;
    printed(&cluster, 0, &["prefetch", &new.reference])?;
    // As after a restart, an earlier one begins last. The tier could hold both, but for the server.
    let mut earlier = crate::cli::json(&cluster, 0, "status")?["rollouts"][0].clone();
    (earlier["id"], earlier["model"], earlier["number"]) = ("earlier".into(), json!(old.reference), 0.into());
    let registry = PathBuf::from(flag(&cluster, 0, "--registry-dir"));
    fs::write(registry.join("draft"), earlier.to_string())?;
    fs::rename(registry.join("draft"), registry.join("rollouts/earlier"))?;
    let is_staged = |line: &str| line.contains("staged") && line.contains("earlier");
    wait_until("it is staged", || cluster.nodes[0].log().lines().any(is_staged))?;
    wait_until("the later one is back", || cached(&cluster, 0, &new)["ready"] == true)
}
