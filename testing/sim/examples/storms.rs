//! The seconds that faults add to the slowest wait, mean and worst, in packed and scattered fleets. All simulated.
//! Unlike in `shapes`, the faults heal before the load ends, and their victims are drawn afresh for each seed.
//!
//! `cargo run --release --example storms`. Part of a name chooses rows. A whole name and a seed trace that run.

use std::env;

use chainload_sim::{Cut, Fault, Fleet, Model, Scenario, Step, Time, Who, run};
use rayon::prelude::*;

const SEEDS: u64 = 16;

/// On the deep links a buffer holds sixteen chunks, and on the others five. Both floors are 38.4 s.
fn fleets(rng: &mut fastrand::Rng) -> [(&'static str, Scenario); 4] {
    let scattered: Vec<_> = (0..18).map(|_| rng.usize(1..=2) + rng.usize(0..=1) * rng.usize(0..=4)).collect();
    let fleet = |racks: &[usize], scale: f64, files, chunk_bytes| {
        let model = Model { bytes: (480e9 / scale) as u64, files, chunk_bytes };
        Scenario::new(Fleet::larkspur(racks.to_vec(), scale), model)
    };
    [
        ("packed", fleet(&[16; 3], 1000.0, 120, 256 << 10)),
        ("scattered", fleet(&scattered, 1000.0, 120, 256 << 10)),
        ("packed deep", fleet(&[16; 3], 5000.0, 900, 32 << 10)),
        ("scattered deep", fleet(&scattered, 5000.0, 900, 32 << 10)),
    ]
}

/// Who is hit, by what, when, and for how many seconds.
type Blow = (Who, Fault, f64, u64);

fn faults(some: Who, others: Who) -> Vec<(&'static str, Vec<Blow>)> {
    let slow = |share| vec![(some.clone(), Fault::Slow(share), 6.0, 20)];
    let storm = vec![
        (some.clone(), Fault::Slow(0.05), 6.0, 15),
        (others, Fault::Freeze, 9.0, 15),
        (Who::Heads(1), Fault::Crash, 12.0, 4),
        (Who::Rack(1), Fault::Reboot, 15.0, 3),
        (Who::All, Fault::NoEtcd, 18.0, 10),
        (Who::Busiest(1), Fault::Freeze, 22.0, 8),
    ];
    vec![
        ("no fault", Vec::new()),
        ("1% nodes", slow(0.01)),
        ("5% nodes", slow(0.05)),
        ("20% nodes", slow(0.2)),
        ("50% nodes", slow(0.5)),
        ("frozen nodes", vec![(some.clone(), Fault::Freeze, 6.0, 15)]),
        ("nodes cut off", vec![(some, Fault::Cut(Cut::Both), 6.0, 15)]),
        ("3% planner", vec![(Who::FleetPlanner, Fault::Slow(0.03), 6.0, 15)]),
        ("5% uplink", vec![(Who::Rack(1), Fault::SlowUplink(0.05), 6.0, 15)]),
        ("storm", storm),
    ]
}

fn rows(seed: u64) -> Vec<(String, Scenario)> {
    let (mut rng, mut rows) = (fastrand::Rng::with_seed(seed), Vec::new());
    for (shape, fleet) in fleets(&mut rng) {
        let hosts = fleet.fleet.hosts();
        let loading = (0..hosts).fold(Scenario { seed, ..fleet }, |scenario, host| {
            scenario.at(rng.f64() * 0.5, Step::Load(Who::Host(host), 0))
        });
        let [some, others] = [(); 2].map(|()| Who::Hosts((0..3).map(|_| rng.usize(..hosts)).collect()));
        for (name, blows) in faults(some, others) {
            let strike = |scenario: Scenario, (who, fault, at, seconds): Blow| {
                scenario.at(at, Step::Strike(who, fault, Some(Time::from_secs(seconds))))
            };
            rows.push((format!("{shape}, {name}"), blows.into_iter().fold(loading.clone(), strike)));
        }
    }
    rows
}

fn main() {
    let part = env::args().nth(1).unwrap_or_default();
    if let Some(seed) = env::args().nth(2) {
        let mut rows = rows(seed.parse().expect("a seed is a number")).into_iter();
        let (_, scenario) = rows.find(|(name, _)| *name == part).expect("no such row");
        return println!("{:?}", run(&scenario, true).map(|report| report.slowest(false)));
    }
    for (row, (name, _)) in rows(0).iter().enumerate().filter(|(_, (name, _))| name.contains(&part)) {
        let play = |seed| {
            let (_, scenario) = &rows(seed)[row];
            let report =
                run(scenario, false).unwrap_or_else(|violation| panic!("{name}, {seed}: {violation}"));
            (report.slowest(false) - scenario.floor(), seed)
        };
        let runs: Vec<_> = (0..SEEDS).into_par_iter().map(play).collect();
        let mean = runs.iter().map(|(seconds, _)| seconds).sum::<f64>() / SEEDS as f64;
        let (worst, seed) = runs.iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are seeds");
        println!("{name:32}mean {mean:4.1}, worst {worst:4.1} (seed {seed})");
    }
}
