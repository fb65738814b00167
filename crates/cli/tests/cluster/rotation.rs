//! Secrets, certificates and builds change under a fleet that is loading, and it stays one fleet.

use std::{fs, ops::Range, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use chainload_client::status::FleetStatus;
use chainload_lab::{Cluster, Shape, Spec, wait_until};
use rustix::process::Signal;

use crate::{MODEL_BYTES, all_served, assert_read_once, doctor::finding, spec, under_way};

fn hang_up(cluster: &Cluster, nodes: Range<usize>, expected: &str) -> Result<()> {
    for node in &cluster.nodes[nodes] {
        let before = node.log().matches(expected).count();
        node.signal(Signal::HUP)?;
        wait_until(expected, || node.log().matches(expected).count() > before)?;
    }
    cluster.check_agents()
}

/// `doctor` opens a new connection to each peer.
fn assert_all_talk(cluster: &Cluster) -> Result<()> {
    let expected = format!("{0} of {0} tried let this agent in", cluster.nodes.len() - 1);
    for node in [0, cluster.nodes.len() - 1] {
        assert_eq!(finding(cluster, node, &[], "peers")?.found, expected);
    }
    Ok(())
}

fn start_and_meet(spec: Spec) -> Result<Cluster> {
    let cluster = Cluster::start(spec)?;
    let headline = format!("{} nodes", cluster.nodes.len());
    wait_until("they have met", || status(&cluster).starts_with(&headline))?;
    Ok(cluster)
}

fn status(cluster: &Cluster) -> String {
    cluster.cli(0, &["status"]).map_or(String::new(), |output| String::from_utf8_lossy(&output.stdout).into())
}

/// Each step reaches one rack first. While the racks differ, a node in each of them begins to load.
fn rotate_under_load(flags: Vec<String>, steps: &[&dyn Fn() -> Result<()>]) -> Result<Cluster> {
    let rack = steps.len() + 1;
    let cluster = start_and_meet(Spec { agent_args: flags, ..spec(&[rack, rack]) })?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    let mut loads = cluster.load_on([0, rack], &model)?;
    under_way(&cluster, 0, &model)?;
    for (step, change_files) in steps.iter().enumerate() {
        change_files()?;
        hang_up(&cluster, 0..rack, "changed=true")?;
        loads.extend(cluster.load_on([step + 1, rack + step + 1], &model)?);
        assert_all_talk(&cluster)?;
        under_way(&cluster, rack + step + 1, &model)?;
        hang_up(&cluster, rack..2 * rack, "changed=true")?;
    }
    all_served(&loads)?;
    assert_read_once(&cluster, &model);
    assert_all_talk(&cluster)?;
    drop(loads);
    Ok(cluster)
}

#[test]
fn the_secret_changes_in_mid_load_and_storage_is_read_once() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let file = dir.path().join("secret");
    let write = |text| Ok(fs::write(&file, text)?);
    write("old\n")?;
    let flags = vec![format!("--secret-file={}", file.display())];
    let cluster = rotate_under_load(flags, &[&|| write("new\nalso old\n"), &|| write("new\n")])?;

    write("")?;
    hang_up(&cluster, 0..1, "keeping the old secret")?;
    assert_all_talk(&cluster)?;

    write("old\n")?;
    hang_up(&cluster, 0..1, "changed=true")?;
    assert!(
        finding(&cluster, 0, &[], "peers")?.advice.context("the old secret still works")?.contains("secret")
    );
    Ok(())
}

#[test]
fn the_authority_changes_in_mid_load_and_storage_is_read_once() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let make = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/make-certificates");
    let shell = |script: &str| {
        let output = Command::new("sh").args(["-ec", script]).arg(&make).current_dir(dir.path()).output()?;
        ensure!(output.status.success(), "{output:?}");
        Ok(())
    };
    shell("$0 old; $0 new; cp old/ca.pem old/agent.* .")?;
    let flag = |(name, file)| format!("--tls-{name}={}", dir.path().join(file).display());
    let flags = [("ca", "ca.pem"), ("cert", "agent.pem"), ("key", "agent.key")].map(flag).into();
    let trust_both = || shell("cat old/ca.pem new/ca.pem > ca.pem");
    let cluster = rotate_under_load(
        flags,
        &[&trust_both, &|| shell("cp new/agent.* ."), &|| shell("cp new/ca.pem .")],
    )?;

    shell("cp old/agent.* .")?;
    hang_up(&cluster, 0..1, "keeping the old secret and certificates")?;
    assert_all_talk(&cluster)
}

#[test]
fn a_timer_reloads_where_no_signal_comes_and_status_shows_how_far_it_has_got() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let file = dir.path().join("secret");
    fs::write(&file, "old")?;
    let agent_args = vec![format!("--secret-file={}", file.display()), "--reload-every=50ms".into()];
    let cluster = start_and_meet(Spec { agent_args, ..spec(&[2]) })?;
    fs::write(file.with_extension("next"), "new\nalso old")?;
    fs::rename(file.with_extension("next"), &file)?;
    wait_until("both have two secrets", || status(&cluster).contains(" 2        node-0-0, node-0-1"))
}

/// The store is slow, so there is always a read in flight.
#[test]
fn an_agent_that_is_restarted_in_mid_load_wastes_no_read() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    let load = cluster.load(0, &model)?;
    for quarter in 1..=2 {
        wait_until("the load has gone on", || cluster.reads(&model).bytes() > model.bytes / 4 * quarter)?;
        restart(&cluster, 0)?;
    }
    load.served()?;
    assert_read_once(&cluster, &model);
    Ok(())
}

#[test]
fn an_agent_that_stops_passes_on_what_only_it_has_read() -> Result<()> {
    let cluster = start_and_meet(spec(&[3]))?;
    let model = cluster.publish("m", Shape::of(2 * MODEL_BYTES))?;
    let loads = cluster.load_on(cluster.all(), &model)?;
    wait_until("it reads storage", || cluster.reads(&model).bytes_by(2) > model.bytes / 16)?;
    cluster.nodes[2].signal(Signal::TERM)?;
    all_served(&loads[..2])?;
    assert_read_once(&cluster, &model);
    Ok(())
}

fn restart(cluster: &Cluster, node: usize) -> Result<()> {
    cluster.nodes[node].signal(Signal::TERM)?;
    wait_until("it has handed over", || cluster.nodes[node].exit_status().is_some())?;
    cluster.start_agents([node])
}

#[test]
#[ignore = "needs a second build, which scripts/test-upgrade makes"]
fn a_fleet_is_upgraded_within_its_protocol_in_mid_load_and_storage_is_read_once() -> Result<()> {
    let binary = |name| std::env::var_os(name).with_context(|| format!("{name} is not set"));
    let (old, new) = (binary("CHAINLOAD_TEST_OLD_BINARY")?, binary("CHAINLOAD_TEST_NEW_BINARY")?);
    let mut cluster = start_and_meet(Spec { binary: old.into(), ..spec(&[4, 4]) })?;
    cluster.spec.binary = new.into();
    let order = [0, 4, 1, 5, 2, 6, 3, 7];
    let (mut done, mut extra_copies) = (0, 0.0);
    // On a busy machine a load is over before all have restarted, and the rest do so during another.
    while done < order.len() {
        let model = cluster.publish(&format!("m{done}"), Shape::of(6 * MODEL_BYTES))?;
        let received = Vec::from_iter(cluster.all().map(|node| cluster.received_bytes(node)));
        let (loads, first) = (cluster.load_on(cluster.all(), &model)?, done);
        for (turn, &node) in order[first..].iter().enumerate() {
            let share = model.bytes / 10 * (turn as u64 + 1);
            wait_until("the load has gone on", || cluster.reads(&model).bytes() > share)?;
            if cluster.received_bytes(node) - received[node] >= model.bytes {
                break;
            }
            restart(&cluster, node)?;
            done += 1;
            if done == 4 {
                assert_half_are_upgraded(&cluster)?;
            }
        }
        ensure!(done > first, "the load is over, so this shows nothing");
        all_served(&loads)?;
        let reads = cluster.reads(&model);
        let copies = reads.bytes() as f64 / model.bytes as f64;
        println!(
            "through {} restarts, storage served {copies:.3} copies: {} bytes, {} of them twice",
            done - first,
            reads.bytes(),
            reads.repeated_bytes()
        );
        extra_copies += copies - 1.0;
        assert!(extra_copies < 0.1, "a restart may lose only the reads that it has in flight");
    }
    Ok(())
}

fn assert_half_are_upgraded(cluster: &Cluster) -> Result<()> {
    println!("{}", status(cluster));
    let fleet: FleetStatus = serde_json::from_slice(&cluster.cli(0, &["status", "--json"])?.stdout)?;
    let upgraded = fleet.nodes.iter().filter(|node| node.build == fleet.nodes[0].build).count();
    assert_eq!((upgraded, fleet.nodes.len()), (4, 8), "both builds answer, and show as different");
    assert_all_talk(cluster)
}
