//! Storage is sound, but some nodes see it wrongly or not at all. They are named, and nobody fails for them.

use std::{fs, net::TcpListener, path::Path, process::Command};

use anyhow::Result;
use chainload_lab::{Cluster, Load, Model, NodeId, Shape, Spec, wait_until};

use crate::{BINARY, MODEL_BYTES, all_served, cli::printed, monitoring::get, spec};

/// A copy of the store in which every chunk of the model is wrong.
pub fn stale_mirror(cluster: &Cluster, model: &Model, mirror: &Path) -> Result<()> {
    Command::new("cp").arg("-rT").arg(cluster.store_dir()).arg(mirror).status()?;
    for entry in walkdir::WalkDir::new(mirror.join(&model.folder)).into_iter().flatten() {
        if let Ok(mut bytes) = fs::read(entry.path()) {
            bytes.iter_mut().step_by(1000).for_each(|byte| *byte = !*byte);
            fs::write(entry.path(), bytes)?;
        }
    }
    Ok(())
}

/// The node's log, its metrics and another node's `status` all give the cause.
fn assert_named(cluster: &Cluster, node: NodeId, asked: NodeId, cause: &str) -> Result<()> {
    let (node, status) = (&cluster.nodes[node], printed(cluster, asked, &["status"])?);
    assert!(status.lines().any(|line| line.contains(&node.name) && line.contains(cause)), "{status}");
    assert!(node.log().contains(cause), "{}", node.log());
    let metrics = get(node.metrics_addr, "/metrics")?.1;
    assert!(metrics.contains("storage_failing{} 1") || metrics.contains("storage_failing 1"), "{metrics}");
    assert!(metrics.contains("chainload_storage_errors_total{reason="), "{metrics}");
    Ok(())
}

fn until_it_says(load: &Load, cause: &str) -> Result<()> {
    wait_until(&format!("`run` says {cause:?}"), || load.stderr().contains(cause))
}

#[test]
fn one_sound_node_feeds_those_with_an_empty_mount_and_a_stale_mirror() -> Result<()> {
    let mut cluster = Cluster::without_agents(spec(&[2, 1]))?;
    let (empty, stale) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let model = cluster.publish("m", Shape::of(MODEL_BYTES / 2))?;
    stale_mirror(&cluster, &model, stale.path())?;
    cluster.nodes[0].store_url = empty.path().display().to_string();
    cluster.nodes[2].store_url = stale.path().display().to_string();
    cluster.start_agents(cluster.all())?;
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    assert_named(&cluster, 0, 1, "is not published")?;
    assert_named(&cluster, 2, 1, "has changed since it was published")
}

#[test]
fn a_lone_loader_with_no_storage_gets_everything_through_an_idle_node() -> Result<()> {
    let (mut cluster, empty) = (Cluster::without_agents(Spec::new(BINARY, &[3]))?, tempfile::tempdir()?);
    cluster.nodes[..2].iter_mut().for_each(|node| node.store_url = empty.path().display().to_string());
    cluster.start_agents(cluster.all())?;
    cluster.load(0, &cluster.publish("m", Shape::of(1_000_000))?)?.served().map(drop)
}

/// Node 0 has no storage, and node 1 knows the version as `name`. It may be at work first, or come second.
fn assert_loads_beside(name: &str, racks: &[usize]) -> Result<()> {
    let (mut cluster, empty) = (Cluster::without_agents(Spec::new(BINARY, racks))?, tempfile::tempdir()?);
    cluster.nodes[0].store_url = empty.path().display().to_string();
    cluster.start_agents(cluster.all())?;
    for round in 0..4 {
        let model = cluster.publish(&format!("m{round}"), Shape::of(1_000_000 + round * 1000))?;
        let (_, digest) = model.reference.split_once('@').expect("it has a digest");
        let mut wrong = Model { reference: format!("{name}@{digest}"), ..model.clone() };
        if name == "gone" {
            let copy = cluster.store_dir().join(name);
            Command::new("cp").arg("-rT").arg(&model.source).arg(&copy).status()?;
            wrong = cluster.publish_folder(name, name, Shape::of(1).chunk_bytes)?;
            assert!(wrong.reference.ends_with(digest));
            fs::remove_dir_all(copy)?;
        }
        let other = cluster.load(1, &wrong)?;
        if round % 2 == 0 {
            // A wrong name is put only to the oldest agent of another domain, and reaches no lender.
            let idle = &cluster.nodes[if name == "gone" { cluster.nodes.len() - 1 } else { 2 }..];
            wait_until("an idle node has failed it", || {
                idle.iter().any(|it| it.log().contains(&digest[..8]))
            })?;
        }
        cluster.load(0, &model)?.served()?;
        drop(other);
    }
    Ok(())
}

#[test]
fn a_mistyped_name_on_one_node_does_not_fail_another_that_must_borrow() -> Result<()> {
    [&[3][..], &[1, 1, 2]].into_iter().try_for_each(|racks| assert_loads_beside("typo", racks))
}

#[test]
fn a_name_whose_files_are_gone_does_not_fail_another_node_that_must_borrow() -> Result<()> {
    [&[3][..], &[1, 1, 2]].into_iter().try_for_each(|racks| assert_loads_beside("gone", racks))
}

#[test]
fn a_load_that_begins_just_before_a_mistyped_one_is_given_up_can_still_borrow() -> Result<()> {
    let (mut cluster, empty) = (Cluster::without_agents(Spec::new(BINARY, &[3]))?, tempfile::tempdir()?);
    cluster.nodes[0].store_url = empty.path().display().to_string();
    cluster.start_agents(cluster.all())?;
    for late_ms in [1100, 1200, 1300, 1400] {
        let model = cluster.publish(&format!("m{late_ms}"), Shape::of(1_000_000 + late_ms))?;
        let (_, digest) = model.reference.split_once('@').expect("it has a digest");
        let _other = cluster.load(1, &Model { reference: format!("typo@{digest}"), ..model.clone() })?;
        wait_until("a lender has failed it", || cluster.nodes[2].log().contains(&format!("typo@{digest}")))?;
        // The other is given up 1.5 s from now, and nothing shows how near that is.
        std::thread::sleep(std::time::Duration::from_millis(late_ms));
        cluster.load(0, &model)?.served()?;
    }
    Ok(())
}

#[test]
fn a_closed_port_and_a_mistyped_directory_are_reported_as_that() -> Result<()> {
    let closed = format!("http://{}", TcpListener::bind("127.0.0.1:0")?.local_addr()?);
    for (store, cause) in
        [(&*closed, "Connection refused"), ("/mnt/modles", "/mnt/modles is not a directory")]
    {
        let mut cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
        cluster.nodes[0].store_url = store.into();
        cluster.start_agents([0])?;
        let load = cluster.load(0, &cluster.publish("m", Shape::of(1000))?)?;
        until_it_says(&load, cause)?;
        assert_named(&cluster, 0, 0, cause)?;
    }
    Ok(())
}

#[test]
fn a_peer_with_another_secret_is_reported_as_that() -> Result<()> {
    let mut cluster = Cluster::without_agents(Spec::new(BINARY, &[2]))?;
    cluster.nodes[1].store_url = "/mnt/modles".into();
    cluster.start_agents([0])?;
    let first = cluster.agent_command(0);
    let secret = first.get_args().skip_while(|arg| *arg != "--secret-file").nth(1).expect("it has a secret");
    fs::write(secret, "another secret")?;
    cluster.start_agents([1])?;

    let (load, cause) = (cluster.load(1, &cluster.publish("m", Shape::of(1000))?)?, "cluster secret");
    until_it_says(&load, cause)?;
    assert!(cluster.nodes[1].log().contains(cause));
    let status = printed(&cluster, 1, &["status"])?;
    assert!(status.contains("0 not answering, 1 refusing") && status.contains(cause), "{status}");
    Ok(())
}

#[test]
fn a_load_does_not_fail_on_an_error_from_before_it_was_asked_for() -> Result<()> {
    let mut cluster = Cluster::without_agents(Spec::new(BINARY, &[2]))?;
    // A loader that never reaches storage puts off the failure by some seconds.
    cluster.nodes[1].store_url = format!("http://{}", TcpListener::bind("127.0.0.1:0")?.local_addr()?);
    cluster.start_agents(cluster.all())?;
    let (folder, bytes) = (cluster.store_dir().join("m"), [7; 1000]);
    fs::create_dir(&folder)?;
    fs::write(folder.join("w.bin"), bytes)?;
    let model = cluster.publish_folder("m", "m", 4096)?;
    fs::write(folder.join("w.bin"), &bytes[..10])?;
    let earlier = cluster.load_on([1, 0], &model)?;
    until_it_says(&earlier[1], "storage fails this one")?;
    fs::write(folder.join("w.bin"), bytes)?;
    cluster.load(0, &model)?.served().map(drop)
}

#[test]
fn a_read_that_a_lender_was_refused_is_not_reported_as_a_second_read() -> Result<()> {
    let (mut cluster, mirror) = (Cluster::without_agents(spec(&[2]))?, tempfile::tempdir()?);
    let model = cluster.publish("m", Shape::of(MODEL_BYTES / 2))?;
    // The lender finds the version, and none of its files.
    stale_mirror(&cluster, &model, mirror.path())?;
    fs::remove_dir_all(mirror.path().join(&model.folder))?;
    cluster.nodes[1].store_url = mirror.path().display().to_string();
    cluster.start_agents(cluster.all())?;
    wait_until("they have met", || {
        printed(&cluster, 0, &["status"]).is_ok_and(|it| it.starts_with("2 nodes"))
    })?;
    cluster.load(0, &model)?.served()?;
    crate::assert_read_once(&cluster, &model);
    for node in &cluster.nodes {
        assert!(!node.log().contains("from storage again"), "{}", node.log());
    }
    Ok(())
}

#[test]
fn a_wrong_chunk_is_read_twice_and_a_third_time_only_if_root_could_have_spoilt_it() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
    cluster.start_agents([0])?;
    // Only a large chunk is hashed in its file.
    for (name, bytes, reads) in [("small", 256 << 10, 2), ("large", 3 << 20, 3)] {
        let folder = cluster.store_dir().join(name);
        fs::create_dir(&folder)?;
        fs::write(folder.join("w.bin"), vec![7; bytes])?;
        let model = cluster.publish_folder(name, name, 4 << 20)?;
        fs::write(folder.join("w.bin"), vec![8; bytes])?;
        let before = cluster.reads(&model).bytes();
        assert!(cluster.load(0, &model)?.served().is_err());
        assert_eq!(cluster.reads(&model).bytes() - before, reads * bytes as u64, "{name}");
    }
    Ok(())
}
