//! Strikes a loaded cluster at random and records what its clients get.
//!
//! Each round publishes a new version of one model, and every node asks for it and for older ones, with
//! memory for only two. The first round has no faults, so that promise 5 applies to it. The seed fixes who
//! asks, what strikes and when; the processes' own timing still varies.

mod draw;
mod record;
mod round;
mod verdict;

use std::{fs, os::unix::fs::MetadataExt, path::Path, time::Duration};

pub use record::{Got, Record, Request, Round, Sight, TierUse};
use rustix::process::Signal;

use crate::{Cluster, Model, Shape, Spec, Tiers, model::list_files};

pub struct Chaos {
    /// Its tiers are replaced by ones that are tight for `shape`.
    pub spec: Spec,
    pub shape: Shape,
    pub seed: u64,
    /// After the calm one.
    pub rounds: usize,
}

impl Chaos {
    /// Stops after the first round that breaks a promise.
    pub fn run(mut self, mut on_round: impl FnMut(usize, &Round)) -> anyhow::Result<Record> {
        let bytes = self.shape.bytes;
        self.spec.tiers = Tiers { accel: bytes * 5 / 4, ram: bytes * 3 / 2, disk: bytes * 3 / 2 };
        let span = Duration::from_secs_f64(self.spec.floor_seconds(bytes).unwrap_or(1.0));
        let (cluster, mut random) =
            (Cluster::start(self.spec.in_the_clear())?, fastrand::Rng::with_seed(self.seed));
        let (racks, caps) = (cluster.nodes.iter().map(|node| node.rack).collect(), cluster.spec.tiers);
        let mut record = Record { racks, caps, chunk_bytes: self.shape.chunk_bytes, ..Record::default() };
        let mut versions = Vec::new();
        for number in 0..=self.rounds {
            let model = publish_next(&cluster, self.shape, &versions)?;
            record.versions.push((model.clone(), Sight::of(&model.source)));
            versions.push(model);
            let clients = draw::clients(&mut random, cluster.nodes.len(), number, span);
            let faults =
                if number == 0 { Vec::new() } else { draw::faults(&mut random, &cluster.spec, span) };
            let (requests, faults) = round::play(&cluster, &versions, clients, faults)?;
            if number == 0 {
                record.calm_reads = cluster.reads(&versions[0]).0;
            }
            record.rounds.push(Round { faults, requests, tiers: weigh_tiers(&cluster)? });
            on_round(number, &record.rounds[number]);
            if !record.breaches()?.is_empty() {
                break;
            }
        }
        Ok(record)
    }
}

/// The same name and paths as the last version, and one file in common, to invite a mix.
fn publish_next(cluster: &Cluster, shape: Shape, earlier: &[Model]) -> anyhow::Result<Model> {
    let folder = format!("v{}", earlier.len());
    let dir = cluster.store_dir().join(&folder);
    shape.write(&dir)?;
    if let Some(last) = earlier.last()
        && let [(shared, _), _, ..] = &list_files(&last.source)?[..]
    {
        fs::copy(last.source.join(shared), dir.join(shared))?;
    }
    cluster.publish_folder(&folder, "chaos", shape.chunk_bytes)
}

/// Each agent is held still meanwhile, so that a version on its way out and one on its way in do not
/// both count.
fn weigh_tiers(cluster: &Cluster) -> anyhow::Result<Vec<TierUse>> {
    let mut tiers = Vec::new();
    for (id, node) in cluster.nodes.iter().enumerate() {
        node.signal(Signal::STOP)?;
        for (tier, dir) in [("accel", &node.accel_dir), ("ram", &node.ram_dir), ("disk", &node.disk_dir)] {
            tiers.push(TierUse { node: id, tier, used_bytes: allocated_bytes(dir) });
        }
        node.signal(Signal::CONT)?;
    }
    Ok(tiers)
}

fn allocated_bytes(dir: &Path) -> u64 {
    let entries = walkdir::WalkDir::new(dir)
        .same_file_system(true)
        .into_iter()
        .filter_map(|entry| entry.ok()?.metadata().ok());
    let by_inode: std::collections::HashMap<_, _> =
        entries.map(|file| (file.ino(), file.blocks() * 512)).collect();
    by_inode.values().sum()
}
