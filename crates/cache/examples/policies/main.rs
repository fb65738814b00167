//! Compares eviction policies on the real cache, with 4 KiB standing for a gigabyte.
//!
//! Bytes moved are counted. Waits are modelled from them: a load arrives every 20 s, and misses take
//! turns on a 12.5 GB/s link. Run with `cargo run --release -p chainload-cache --example policies`.

mod frequency;
mod lru;

use std::{sync::Arc, thread};

use chainload_cache::{
    Cache, Config, Parts, Placement, Priority, Request, TierConfig,
    policy::{Policy, ReuseGap},
};
use chainload_model::{Digest, FileEntry, Manifest};
use fastrand::Rng;

use crate::{frequency::Frequency, lru::Lru};

const GB: u64 = 4096;
const MEMORY_GB: u64 = 2000;
const LOADS: usize = 600;
const SEEDS: [u64; 5] = [1, 2, 3, 4, 5];
const ARRIVAL_SECONDS: f64 = 20.0;
const LINK_GB_PER_SECOND: f64 = 12.5;

#[derive(Clone, Copy)]
struct Load {
    model: usize,
    version: usize,
    gb: u64,
}

type Workload = fn(&mut Rng) -> Vec<Load>;
type NewPolicy = fn() -> Box<dyn Policy>;

fn main() {
    let workloads: [(&str, Workload); 5] = [
        ("skewed", skewed),
        ("shifting", shifting),
        ("rollouts", rollouts),
        ("scan", scan),
        ("bursts", bursts),
    ];
    let policies: [(&str, NewPolicy); 3] = [
        ("lru", || Box::new(Lru::default())),
        ("frequency", || Box::new(Frequency::default())),
        ("reuse-gap", || Box::new(ReuseGap::default())),
    ];
    println!("| workload | policy | TB moved, mean (worst seed) | slowest wait in s, mean (worst seed) |");
    println!("| --- | --- | --: | --: |");
    for (workload, draw) in workloads {
        let start = |new: NewPolicy| {
            SEEDS.map(|seed| thread::spawn(move || replay(&draw(&mut Rng::with_seed(seed)), new())))
        };
        for (policy, runs) in policies.map(|(policy, new)| (policy, start(new))) {
            let results = runs.map(|run| run.join().expect("the replay ran"));
            println!(
                "| {workload} | {policy} | {} | {} |",
                spread(results.map(|run| run.0)),
                spread(results.map(|run| run.1))
            );
        }
    }
}

fn spread(values: [f64; SEEDS.len()]) -> String {
    format!(
        "{:.0} ({:.0})",
        values.iter().sum::<f64>() / values.len() as f64,
        values.into_iter().fold(0.0, f64::max)
    )
}

/// Twenty models of 70 to 640 GB, the nth asked for in proportion to 1/n.
fn skewed(random: &mut Rng) -> Vec<Load> {
    let sizes = sizes(20, random);
    (0..LOADS).map(|_| zipf(20, random)).map(|model| Load { model, version: 0, gb: sizes[model] }).collect()
}

/// As `skewed`, but every 100 loads other models are the popular ones.
fn shifting(random: &mut Rng) -> Vec<Load> {
    let sizes = sizes(20, random);
    let models = (0..LOADS).map(|at| (zipf(20, random) + at / 100 * 7) % 20);
    models.map(|model| Load { model, version: 0, gb: sizes[model] }).collect()
}

/// Six models. One load in ten brings a new version, and one in twenty goes back to the previous one.
fn rollouts(random: &mut Rng) -> Vec<Load> {
    let (sizes, mut versions) = (sizes(6, random), [1; 6]);
    let load = |_| {
        let model = zipf(6, random);
        versions[model] += usize::from(random.f64() < 0.1);
        Load { model, version: versions[model] - usize::from(random.f64() < 0.05), gb: sizes[model] }
    };
    (0..LOADS).map(load).collect()
}

/// Seven models in turn, where six fit.
fn scan(random: &mut Rng) -> Vec<Load> {
    let sizes: Vec<_> = (0..7).map(|_| random.u64(300..325)).collect();
    (0..LOADS).map(|at| Load { model: at % 7, version: 0, gb: sizes[at % 7] }).collect()
}

/// LRU's best case: three models at a time are in use, and every ten loads one of them is exchanged.
fn bursts(random: &mut Rng) -> Vec<Load> {
    let (sizes, mut active) = (sizes(20, random), [0, 1, 2]);
    let load = |at: usize| {
        if at.is_multiple_of(10) {
            active[random.usize(..3)] = random.usize(..20);
        }
        let model = active[random.usize(..3)];
        Load { model, version: 0, gb: sizes[model] }
    };
    (0..LOADS).map(load).collect()
}

fn sizes(count: usize, random: &mut Rng) -> Vec<u64> {
    (0..count).map(|_| [70, 140, 280, 400, 640][random.usize(..5)]).collect()
}

fn zipf(count: usize, random: &mut Rng) -> usize {
    let mut left = random.f64() * (1..=count).map(|rank| 1.0 / rank as f64).sum::<f64>();
    let is_drawn = |rank: &usize| {
        left -= 1.0 / (rank + 1) as f64;
        left <= 0.0
    };
    (0..count).find(is_drawn).unwrap_or(count - 1)
}

/// Terabytes moved, and the slowest wait once the first 50 loads have warmed the cache.
#[tokio::main(flavor = "current_thread")]
async fn replay(loads: &[Load], policy: Box<dyn Policy>) -> (f64, f64) {
    let dir = tempfile::TempDir::new_in("/dev/shm").unwrap();
    let ram = Some(TierConfig { dir: dir.path().into(), cap_bytes: MEMORY_GB * GB });
    let cache = Cache::open_with(
        Config { ram, ..Config::with_state_in(dir.path()) },
        Parts { policy, ..Parts::default() },
    )
    .unwrap();
    let (mut moved_gb, mut link_free_at, mut slowest) = (0, 0f64, 0f64);
    for (at, load) in loads.iter().enumerate() {
        let bytes = vec![0; (load.gb * GB) as usize];
        let file = FileEntry { path: format!("{}-{}", load.model, load.version), size: bytes.len() as u64 };
        let manifest = Arc::new(Manifest::new(4 << 20, vec![file], vec![Digest::of(&bytes)]).unwrap());
        let (name, placement, priority) = (load.model.to_string(), Placement::Memory, Priority::Reader);
        let fill = cache
            .admit(
                Request { name, manifest, placement, priority, no_wait: false, has_lease: false, part: None },
                |_| {},
            )
            .await
            .unwrap();
        if let Ok(mut slot) = fill.slot(0) {
            slot.advance(bytes.len()).unwrap();
            slot.commit().unwrap();
            moved_gb += load.gb;
            if at >= 50 {
                let arrival = at as f64 * ARRIVAL_SECONDS;
                link_free_at = link_free_at.max(arrival) + load.gb as f64 / LINK_GB_PER_SECOND;
                slowest = slowest.max(link_free_at - arrival);
            }
        }
    }
    (moved_gb as f64 / 1000.0, slowest)
}
