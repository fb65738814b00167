//! Where two rollouts do not both fit, the later one wins, though neither replaces the other.

use std::time::Duration;

use chainload_lab::{Data, Fault, Model, Rates, Shape, Tiers};

use super::*;
use crate::cli::{cached, json, printed};

const BYTES: u64 = 2_000_000;

fn node_with(ram: u64, disk: u64) -> Result<(Cluster, [Model; 2])> {
    node_of(Tiers { accel: 0, ram, disk })
}

/// Each memory tier holds one version.
fn node_with_accelerator() -> Result<(Cluster, [Model; 2])> {
    node_of(Tiers { accel: 3_000_000, ram: 3_000_000, disk: 0 })
}

fn node_of(tiers: Tiers) -> Result<(Cluster, [Model; 2])> {
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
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
fn an_earlier_rollout_that_fits_but_for_a_lease_waits_and_evicts_no_later_one() -> Result<()> {
    let (cluster, [old, new]) = node_with(5_000_000, 0)?;
    let other = cluster.publish("other", Shape::of(BYTES))?;
    let server = cluster.load(0, &other)?;
    server.served()?;
    printed(&cluster, 0, &["prefetch", &new.reference])?;
    // A repeat has the next number.
    printed(&cluster, 0, &["prefetch", &new.reference])?;
    // As after a restart, an earlier one begins last. The tier could hold both, but for the server.
    record_numbered(&cluster, &old, 1)?;
    wait_until("it says so", || {
        printed(&cluster, 0, &["status"]).unwrap().contains("staged by a later rollout")
    })?;
    drop(server);
    wait_until("it is staged", || cached(&cluster, 0, &old)["ready"] == true)?;
    assert_eq!(cached(&cluster, 0, &new)["ready"], true);
    assert_eq!(cluster.reads(&new).repeated_bytes(), 0);
    Ok(())
}

/// A large rollout of this name waits for room, a later one of "new" passes it, and then the lease in its way ends.
/// As when both begin on an empty node, the later one has no copy yet when the earlier one begins.
fn pass_one_that_waits(name: &str, has_reader: bool) -> Result<(Cluster, [Model; 2])> {
    let (cluster, [other, new]) = node_with(5_000_000, 0)?;
    let shape = Shape::of(2 * BYTES);
    cluster.publish("large", shape)?;
    let old = cluster.publish_folder("large", name, shape.chunk_bytes)?;
    let server = cluster.load(0, &other)?;
    server.served()?;
    printed(&cluster, 0, &["prefetch", &old.reference, "--detach", "--domains=rack-0"])?;
    wait_until("it waits for room", || printed(&cluster, 0, &["status"]).unwrap().contains("queued"))?;
    printed(&cluster, 0, &["prefetch", &new.reference])?;
    if has_reader {
        cluster.load(0, &cluster.publish("wanted", Shape::of(BYTES))?)?.served()?;
        wait_until("the reader has evicted it", || cached(&cluster, 0, &new)["ready"] != true)?;
    }
    drop(server);
    Ok((cluster, [old, new]))
}

/// Ten times what it takes to stage one again.
const SETTLING: Duration = Duration::from_secs(3);

#[test]
fn an_earlier_rollout_that_was_waiting_evicts_no_later_one_and_is_staged_once_that_is_cancelled() -> Result<()>
{
    for name in ["new", "large"] {
        let (cluster, [old, new]) = pass_one_that_waits(name, false)?;
        std::thread::sleep(SETTLING);
        assert_eq!(cached(&cluster, 0, &new)["ready"], true);
        assert_eq!(cluster.reads(&new).repeated_bytes(), 0);
        assert!(printed(&cluster, 0, &["status"])?.contains("does not fit beside new@"));
        printed(&cluster, 0, &["prefetch", &new.reference, "--cancel"])?;
        wait_until("it is staged", || cached(&cluster, 0, &old)["ready"] == true)?;
    }
    Ok(())
}

#[test]
fn a_rollout_that_was_only_waiting_is_not_blamed_for_a_readers_eviction() -> Result<()> {
    let (cluster, [old, _]) = pass_one_that_waits("large", true)?;
    wait_until("it is staged", || cached(&cluster, 0, &old)["ready"] == true)?;
    std::thread::sleep(SETTLING);
    assert_eq!(cached(&cluster, 0, &old)["ready"], true);
    Ok(())
}

#[test]
fn a_new_rollout_is_later_than_one_that_is_over_but_still_recorded() -> Result<()> {
    let (cluster, [old, new]) = node_with(3_000_000, 0)?;
    for _ in 0..2 {
        printed(&cluster, 0, &["prefetch", &old.reference])?;
    }
    let id = &json(&cluster, 0, "status")?["rollouts"][0]["id"];
    record_by_hand(
        &cluster,
        [json!({"id": "e", "ends": [id], "with": new.reference, "expires_unix_seconds": u32::MAX})],
    )?;
    printed(&cluster, 0, &["prefetch", &new.reference, "--domains=rack-0"]).map(drop)
}

#[test]
fn a_restart_does_not_let_an_earlier_builds_rollout_evict_a_later_one() -> Result<()> {
    let (cluster, [old, new]) = node_with(3_000_000, 0)?;
    stage_numbered(&cluster, &old, 0)?;
    printed(&cluster, 0, &["prefetch", &new.reference])?;
    cluster.refuse_files(&new);
    cluster.strike(Fault::Crash, &[0])?.heal()?;
    let is_evicted = || cached(&cluster, 0, &new)["ready"] != true;
    wait_until("it is decided", || {
        cluster.nodes[0].log().contains("whose rollout is later") || is_evicted()
    })?;
    assert!(!is_evicted(), "it is evicted");
    Ok(())
}

#[test]
fn an_earlier_rollout_that_cannot_be_fetched_leaves_its_room_to_a_later_one() -> Result<()> {
    // The larger tier could hold both, but for the server.
    for (ram, disk, served_bytes) in [(3_000_000, 0, 1000), (5_000_000, 0, BYTES), (BYTES, 3_000_000, 1000)] {
        let (cluster, [old, new]) = node_with(ram, disk)?;
        let tier: &[_] = if disk > 0 { &["--tier=disk"] } else { &[] };
        let server = cluster.load(0, &cluster.publish("other", Shape::of(served_bytes))?)?;
        server.served()?;
        cluster.refuse_files(&old);
        printed(&cluster, 0, &[&["prefetch", &old.reference, "--detach"], tier].concat())?;
        wait_until("it has its room", || !cached(&cluster, 0, &old).is_null())?;
        printed(&cluster, 0, &[&["prefetch", &new.reference, "--timeout=25"], tier].concat())?;
    }
    Ok(())
}

#[test]
fn a_later_rollout_that_fails_leaves_its_room_to_an_earlier_one() -> Result<()> {
    let (cluster, [old, new]) = node_with(3_000_000, 0)?;
    printed(&cluster, 0, &["prefetch", &old.reference])?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &super::replacements::spoil(new)?.reference])?.0, 65);
    cluster.strike(Fault::Reboot, &[0])?.heal()?;
    wait_until("both have been tried", || {
        let said = outcome(&cluster, 0, &["status"]).unwrap().1;
        said.contains("repair that in storage") && said.contains("staged on 1 of 1")
    })
}

#[test]
fn a_new_rollout_evicts_the_earliest_however_busy_that_is() -> Result<()> {
    let (cluster, [old, new]) = node_with(5_000_000, 0)?;
    for model in [&old, &new] {
        printed(&cluster, 0, &["prefetch", &model.reference])?;
    }
    (0..5).try_for_each(|_| cluster.load(0, &old)?.served().map(drop))?;
    wait_until("its leases have ended", || cached(&cluster, 0, &old)["leased"] == false)?;
    printed(&cluster, 0, &["prefetch", &cluster.publish("newest", Shape::of(BYTES))?.reference])?;
    assert_eq!(cached(&cluster, 0, &new)["ready"], true);
    Ok(())
}

#[test]
fn the_backup_of_an_earlier_rollout_displaces_no_later_one_from_the_disk() -> Result<()> {
    let (cluster, [old, new]) = node_with(3_000_000, 3_000_000)?;
    printed(&cluster, 0, &["prefetch", &new.reference, "--tier=disk"])?;
    stage_numbered(&cluster, &old, 0)?;
    std::thread::sleep(SETTLING);
    assert_eq!(cached(&cluster, 0, &new)["tiers"], json!({"disk": new.bytes}));
    assert_eq!(cluster.reads(&new).repeated_bytes(), 0);
    Ok(())
}

#[test]
fn a_later_rollout_to_any_memory_moves_down_for_an_earlier_one_to_the_accelerator() -> Result<()> {
    let (cluster, [old, new]) = node_with_accelerator()?;
    printed(&cluster, 0, &["prefetch", &new.reference])?;
    record_to(&cluster, &old, Some("accel"), 0)?;
    wait_until("both are staged", || [&old, &new].iter().all(|it| cached(&cluster, 0, it)["ready"] == true))
}

#[test]
fn an_earlier_rollout_is_staged_in_the_room_that_coding_has_saved_on_disk() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 1_000_000, disk: 7_600_000 };
    // So that it is planned for several times while it loads.
    let rates = Rates { storage_per_node: Some(1_000_000), ..Rates::default() };
    let cluster = Cluster::start(Spec { tiers, rates, ..Spec::new(BINARY, &[1]) })?;
    let shape = Shape { data: Data::Bf16, ..Shape::of(2 * BYTES) };
    let [old, new] = ["old", "new"].map(|name| cluster.publish(name, shape).unwrap());
    printed(&cluster, 0, &["prefetch", &new.reference, "--tier=disk"])?;
    record_to(&cluster, &old, Some("disk"), 0)?;
    wait_until("it is staged", || cached(&cluster, 0, &old)["tiers"]["disk"] == old.bytes)?;
    assert!(!cluster.nodes[0].log().contains("cannot stage"), "it was said not to fit");
    assert_eq!(cached(&cluster, 0, &new)["tiers"]["disk"], new.bytes);
    Ok(())
}

#[test]
fn a_later_rollout_does_not_wait_for_an_earlier_ones_slow_read() -> Result<()> {
    for (ram, served_bytes) in [(5_000_000, 1000), (8_000_000, 3_000_000)] {
        let tiers = Tiers { accel: 0, ram, disk: 20_000_000 };
        let rates = Rates { storage_per_node: Some(4_000_000), ..Rates::default() };
        let cluster = Cluster::start(Spec { tiers, rates, ..Spec::new(BINARY, &[1]) })?;
        let shape = |bytes| Shape { files: 1, chunk_bytes: 4 << 20, ..Shape::of(bytes) };
        let (old, new) =
            (cluster.publish("old", shape(4_000_000))?, cluster.publish("new", shape(3_000_000))?);
        let server = cluster.load(0, &cluster.publish("other", shape(served_bytes))?)?;
        server.served()?;
        printed(&cluster, 0, &["prefetch", &new.reference, "--tier=disk"])?;
        // Its one read now takes 200 s.
        let (_slow, before) = (cluster.strike(Fault::SlowStorage(0.005), &[0])?, cluster.received_bytes(0));
        printed(&cluster, 0, &["prefetch", &old.reference, "--detach"])?;
        wait_until("it is fetching", || cluster.received_bytes(0) > before + 50_000)?;
        printed(&cluster, 0, &["prefetch", &new.reference, "--timeout=25"])?;
    }
    Ok(())
}

#[test]
fn a_later_rollout_that_waits_for_a_lease_keeps_no_earlier_one_out_and_still_wins() -> Result<()> {
    let (cluster, [old, other]) = node_with(5_000_000, 0)?;
    let (server, large) = (cluster.load(0, &other)?, cluster.publish("large", Shape::of(2 * BYTES))?);
    server.served()?;
    printed(&cluster, 0, &["prefetch", &large.reference, "--detach"])?;
    wait_until("it waits for room", || cluster.nodes[0].log().contains("load queued"))?;
    stage_numbered(&cluster, &old, 0)?;
    drop(server);
    wait_until("it is staged", || cached(&cluster, 0, &large)["ready"] == true)
}

#[test]
fn the_backup_of_a_later_rollout_displaces_no_earlier_one_from_the_disk() -> Result<()> {
    let (cluster, [old, new]) = node_with(3_000_000, 3_000_000)?;
    printed(&cluster, 0, &["prefetch", &old.reference, "--tier=disk"])?;
    printed(&cluster, 0, &["prefetch", &new.reference])?;
    std::thread::sleep(SETTLING);
    assert_eq!(cached(&cluster, 0, &old)["tiers"], json!({"disk": old.bytes}));
    Ok(())
}

#[test]
fn a_later_rollout_to_any_memory_leaves_the_accelerator_to_an_earlier_one_that_needs_it() -> Result<()> {
    let (cluster, [old, new]) = node_with_accelerator()?;
    printed(&cluster, 0, &["prefetch", &old.reference, "--tier=accel"])?;
    printed(&cluster, 0, &["prefetch", &new.reference])?;
    assert_eq!(cached(&cluster, 0, &old)["tiers"], json!({"accel": old.bytes}));
    printed(&cluster, 0, &["prefetch", &new.reference, "--tier=accel"]).map(drop)
}

#[test]
fn a_versions_later_rollout_lends_no_rank_to_its_earlier_one_to_the_accelerator() -> Result<()> {
    let (cluster, [between, twice]) = node_with_accelerator()?;
    for tier in ["--tier=accel", "--tier=ram", "--tier=ram"] {
        printed(&cluster, 0, &["prefetch", &twice.reference, tier])?;
    }
    let first = json(&cluster, 0, "status")?["rollouts"][1]["number"].as_u64().context("no number")?;
    record_to(&cluster, &between, Some("accel"), first + 1)?;
    wait_until("it is staged", || cached(&cluster, 0, &between)["ready"] == true)?;
    assert_eq!(cached(&cluster, 0, &twice)["ready"], true);
    Ok(())
}

#[test]
fn a_later_rollout_to_ram_whose_copy_is_in_the_accelerator_leaves_ram_to_an_earlier_one() -> Result<()> {
    let (cluster, [old, new]) = node_with_accelerator()?;
    cluster.load(0, &new)?.served()?;
    printed(&cluster, 0, &["prefetch", &new.reference, "--tier=ram"])?;
    record_to(&cluster, &old, Some("ram"), 0)?;
    wait_until("it is staged", || cached(&cluster, 0, &old)["ready"] == true)
}

#[test]
fn a_waiting_prefetch_succeeds_though_someone_repeats_it() -> Result<()> {
    let (cluster, [old, new]) = node_with(3_000_000, 0)?;
    let server = cluster.load(0, &old)?;
    server.served()?;
    std::thread::scope(|scope| {
        let first = scope.spawn(|| printed(&cluster, 0, &["prefetch", &new.reference, "--timeout=100"]));
        wait_until("it waits for room", || cluster.nodes[0].log().contains("load queued"))?;
        printed(&cluster, 0, &["prefetch", &new.reference, "--detach"])?;
        drop(server);
        first.join().unwrap().map(drop)
    })
}

fn record_numbered(cluster: &Cluster, model: &Model, number: u64) -> Result<()> {
    record_to(cluster, model, None, number)
}

fn record_to(cluster: &Cluster, model: &Model, tier: Option<&str>, number: u64) -> Result<()> {
    let rollout = json!({
        "id": "by-hand", "model": model.reference, "tier": tier, "targets": {},
        "expires_unix_seconds": u32::MAX, "number": number,
    });
    record_by_hand(cluster, [rollout])
}

fn stage_numbered(cluster: &Cluster, model: &Model, number: u64) -> Result<()> {
    record_numbered(cluster, model, number)?;
    let says = |what| cluster.nodes[0].log().lines().any(|it| it.contains(what) && it.contains("by-hand"));
    wait_until("it has ended", || says("staged") || says("cannot stage"))?;
    ensure!(!says("cannot stage"), "it was refused");
    Ok(())
}
