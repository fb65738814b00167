//! A disk that hangs costs time, and no load. A named pipe in a file's place blocks in the kernel as one does.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use chainload_client::Tier;
use chainload_lab::{Cluster, Fault, Model, Shape, Spec, Tiers, wait_until};
use rustix::fs::{CWD, Mode, mkfifoat};
use walkdir::WalkDir;

use crate::{BINARY, tiers::bytes_in};

const BYTES: u64 = 2_000_000;

/// The first node has a model on its disk alone, and reading it there hangs.
struct Hung {
    cluster: Cluster,
    model: Model,
    data: PathBuf,
}

impl Hung {
    fn among(nodes: usize) -> Result<Self> {
        Self::on(Spec::new(BINARY, &[nodes]))
    }

    fn restoring_from_peers(nodes: usize) -> Result<Self> {
        Self::on(Spec { agent_args: vec!["--restore-from-peers".into()], ..Spec::new(BINARY, &[nodes]) })
    }

    fn on(spec: Spec) -> Result<Self> {
        let tiers = Tiers { accel: 0, ram: 2 * BYTES, disk: 2 * BYTES };
        let cluster = Cluster::start(Spec { tiers, ..spec })?;
        let model = cluster.publish("m", Shape::of(BYTES))?;
        cluster.load(0, &model)?.served()?;
        wait_until("the disk has it all", || bytes_in(&cluster, &model, Tier::Disk) == model.bytes)?;
        cluster.strike(Fault::Reboot, &[0])?.heal()?;

        let mut files = WalkDir::new(&cluster.nodes[0].disk_dir).into_iter().flatten();
        let data = files.find(|file| file.file_name() == "data").context("no data on disk")?.into_path();
        fs::rename(&data, cluster.nodes[0].disk_dir.join("sound"))?;
        mkfifoat(CWD, &data, Mode::RWXU)?;
        Ok(Self { cluster, model, data })
    }

    /// The stuck calls fail, and later ones find the file.
    fn mend(&self) -> Result<()> {
        let disk = &self.cluster.nodes[0].disk_dir;
        fs::hard_link(&self.data, disk.join("pipe"))?;
        fs::rename(disk.join("sound"), &self.data)?;
        fs::File::options().read(true).write(true).open(disk.join("pipe"))?;
        Ok(())
    }
}

#[test]
fn a_load_goes_on_without_its_hanging_disk() -> Result<()> {
    let Hung { cluster, model, .. } = Hung::among(1)?;
    cluster.load(0, &model)?.served().map(drop)
}

#[test]
fn peers_stop_counting_on_a_holder_whose_disk_hangs() -> Result<()> {
    let Hung { cluster, model, .. } = Hung::among(2)?;
    // An agent lists the members as it starts. Otherwise it may not yet have seen the holder come back.
    cluster.strike(Fault::Reboot, &[1])?.heal()?;
    cluster.load(1, &model)?.served()?;
    wait_until("the holder has noticed", || cluster.nodes[0].log().contains("the disk tier hangs"))
}

#[test]
fn with_no_network_a_load_finishes_when_its_disk_comes_back() -> Result<()> {
    let hung = Hung::among(1)?;
    let _unplugged = hung.cluster.strike(Fault::Unplug, &[0])?;
    let load = hung.cluster.load(0, &hung.model)?;
    let fetches = || hung.cluster.nodes[0].log().matches("missing_chunks").count();
    wait_until("it has given up on the disk, and fetches as its first load did", || fetches() == 2)?;
    hung.mend()?;
    load.served().map(drop)
}

#[test]
fn storage_is_not_read_for_what_the_disk_holds_until_the_disk_is_given_up() -> Result<()> {
    let Hung { cluster, model, .. } = Hung::restoring_from_peers(1)?;
    let load = cluster.load(0, &model)?;
    wait_until("storage is read again", || cluster.reads(&model).bytes() > model.bytes)?;
    let log = cluster.nodes[0].log();
    assert!(log.contains("beside_disk=true") && log.contains("the disk tier hangs"), "{log}");
    load.served().map(drop)
}

#[test]
fn a_disk_that_is_slower_than_the_link_gets_the_flag_named_and_touches_no_network() -> Result<()> {
    let Hung { cluster, model, .. } = Hung::among(2)?;
    // For some seconds after the first load, the peer may call about that. Together, so that neither remembers it.
    cluster.strike(Fault::Reboot, &[0, 1])?.heal()?;
    let received = cluster.received_bytes(0);
    let _load = cluster.load(0, &model)?;
    wait_until("the log names the flag", || cluster.nodes[0].log().contains("--restore-from-peers"))?;
    assert!(cluster.received_bytes(0) == received || cluster.nodes[0].log().contains("the disk tier hangs"));
    assert!(String::from_utf8(cluster.cli(0, &["status"])?.stdout)?.contains("--restore-from-peers"));
    Ok(())
}
