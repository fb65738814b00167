//! The slowest healthy wait over its host's own floor, for many shapes of fleet and fault. All simulated.
//! Run it before and after changing how chunks are scheduled: `cargo run --release --example shapes`.
//! Part of a name chooses shapes. A whole name and a seed trace that run.

use std::{env, thread};

use chainload_sim::{Fault, Fleet, Model, Scenario, Step, Time, Who, run};

const SEEDS: u64 = 8;
const MODEL: Model = Model { bytes: 240_000_000, files: 120, chunk_bytes: 128 << 10 };

fn fleet(racks: &[usize]) -> Scenario {
    Scenario::new(Fleet::larkspur(racks.to_vec(), 1000.0), MODEL)
}

/// Hosts from `first` on start to load within `spread` seconds.
fn load(scenario: Scenario, first: usize, spread: f64, seed: u64) -> Scenario {
    let mut rng = fastrand::Rng::with_seed(seed);
    (first..scenario.fleet.hosts()).fold(Scenario { seed, ..scenario }, |scenario, host| {
        scenario.at(rng.f64() * spread, Step::Load(Who::Host(host), 0))
    })
}

fn shapes(seed: u64) -> Vec<(&'static str, Scenario)> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let scattered: Vec<_> = (0..30).map(|_| rng.usize(1..=2) + rng.usize(0..=1) * rng.usize(0..=4)).collect();
    let together = |racks: &[usize]| load(fleet(racks), 0, 0.1, seed);
    let strike = |racks: &[usize], who, fault| {
        together(racks).at(3.0, Step::Strike(who, fault, Some(Time::from_secs(30))))
    };
    let seeded = |racks: &[usize]| load(fleet(racks).at(0.0, Step::Hold(Who::Host(0), 0, 1.0)), 1, 0.1, seed);
    let with = |change: fn(&mut Fleet), mut scenario: Scenario| {
        change(&mut scenario.fleet);
        scenario
    };
    let slow = |at, who, fault, scenario: Scenario| scenario.at(at, Step::Strike(who, fault, None));
    let (first, crawl) = (|| Who::Host(0), Fault::Slow(0.05));
    let pair = || load(fleet(&[16; 2]), 30, 0.1, seed);
    let held_by_rack = load(fleet(&[4, 16, 16]).at(0.0, Step::Hold(Who::Rack(0), 0, 1.0)), 4, 0.1, seed);
    let some = Who::Hosts([5, 20, 21, 40].map(|host| host + seed as usize % 8).to_vec());
    // One host in three is slower, from the start.
    let mixed = |speeds: &[f64], mut scenario: Scenario| {
        let speed = |host: usize| {
            if (host + seed as usize).is_multiple_of(3) { speeds[host / 3 % speeds.len()] } else { 1.0 }
        };
        scenario.fleet.node_speeds = (0..scenario.fleet.hosts()).map(speed).collect();
        scenario
    };
    let plain = |scenario| with(|fleet| fleet.set_queues(Time::from_millis(250), false), scenario);
    let small_racks = [12, 8, 3, 3, 3, 2, 2, 2, 2, 1, 1, 1];
    vec![
        ("one rack", together(&[16])),
        ("four racks", together(&[16; 4])),
        ("scattered", together(&scattered)),
        ("singletons", together(&[1; 40])),
        ("uneven", together(&[30, 1, 2, 12, 1, 5, 1, 16])),
        ("narrow uplinks", with(|fleet| fleet.uplink /= 4.0, together(&[8; 6]))),
        ("narrow storage", with(|fleet| fleet.storage /= 3.0, together(&[16; 4]))),
        ("lone loader", load(fleet(&[16; 2]), 31, 0.0, seed)),
        ("one holder", seeded(&[16; 4])),
        ("one holder, scattered", seeded(&scattered)),
        ("arrivals over 6 s", load(fleet(&[16; 6]), 0, 6.0, seed)),
        ("arrivals over 25 s", load(fleet(&[16; 4]), 0, 25.0, seed)),
        ("arrivals, scattered", load(fleet(&scattered), 0, 25.0, seed)),
        ("mixed: half", mixed(&[0.5], together(&small_racks))),
        ("mixed: quarter, tenth", mixed(&[0.25, 0.25, 0.1], together(&small_racks))),
        ("mixed: uplinks", with(|fleet| fleet.uplink_speeds = vec![1.0, 0.25, 0.1], together(&[8; 6]))),
        ("mixed: holder at half", with(|fleet| fleet.node_speeds = vec![0.5], seeded(&small_racks))),
        ("mixed: chunk sizes", Scenario { skewed_files: true, ..together(&small_racks) }),
        ("plain queues", plain(together(&[8, 7, 4, 3, 2]))),
        ("plain queues, quarter", plain(mixed(&[0.25], together(&[8, 7, 4, 3, 2])))),
        ("5% node", strike(&[16], Who::Host(5), Fault::Slow(0.05))),
        ("50% node", strike(&[16], Who::Host(5), Fault::Slow(0.5))),
        ("frozen node", strike(&[16], Who::Host(5), Fault::Freeze)),
        ("5% nodes, racks", strike(&[16; 4], some.clone(), Fault::Slow(0.05))),
        ("50% nodes, racks", strike(&[16; 4], some.clone(), Fault::Slow(0.5))),
        ("5% nodes, scattered", strike(&scattered, some.clone(), Fault::Slow(0.05))),
        ("50% nodes, scattered", strike(&scattered, some.clone(), Fault::Slow(0.5))),
        ("frozen, scattered", strike(&scattered, some.clone(), Fault::Freeze)),
        (
            "thawing, racks",
            together(&[16; 4]).at(3.0, Step::Strike(some, Fault::Freeze, Some(Time::from_secs(6)))),
        ),
        ("slow rack", strike(&[16, 16, 8], Who::Rack(0), Fault::SlowUplink(0.05))),
        ("half-speed rack", strike(&[16, 16, 8], Who::Rack(0), Fault::SlowUplink(0.25))),
        ("5% planner", strike(&[16; 4], Who::FleetPlanner, crawl)),
        ("5% from the start", slow(0.0, Who::Hosts(vec![0, 5, 20]), crawl, together(&[16; 4]))),
        ("5% singleton", strike(&[1; 40], Who::Host(5), crawl)),
        ("50% singleton", strike(&[1; 40], Who::Host(5), Fault::Slow(0.5))),
        ("5% fellow", slow(3.0, Who::Host(30), crawl, pair())),
        ("5% fellow, always", slow(0.0, Who::Host(30), crawl, pair())),
        ("1% fellow, always", slow(0.0, Who::Host(30), Fault::Slow(0.01), pair())),
        ("5% lender", slow(3.0, Who::Hosts(vec![17, 18]), crawl, pair())),
        ("5% holder", slow(3.0, first(), crawl, seeded(&[16; 4]))),
        ("5% holder, always", slow(0.0, first(), crawl, seeded(&[16; 4]))),
        ("50% holder", slow(3.0, first(), Fault::Slow(0.5), seeded(&[16; 4]))),
        ("5% holder, far", slow(3.0, first(), crawl, seeded(&[1, 16, 16]))),
        ("5% holder, far, always", slow(0.0, first(), crawl, seeded(&[1, 16, 16]))),
        ("5% holder of four", slow(3.0, first(), crawl, held_by_rack.clone())),
        ("holders' rack slow", slow(3.0, first(), Fault::SlowUplink(0.05), held_by_rack)),
    ]
}

fn main() {
    let part = env::args().nth(1).unwrap_or_default();
    if let Some(seed) = env::args().nth(2) {
        let mut shapes = shapes(seed.parse().expect("a seed is a number")).into_iter();
        let (_, scenario) = shapes.find(|(name, _)| *name == part).expect("no such shape");
        return println!("{:?}", run(&scenario, true).map(|report| report.slowest(false)));
    }
    let measure = |shape: usize| {
        let play = |seed| {
            let (_, scenario) = &shapes(seed)[shape];
            let report = run(scenario, false).map_err(|violation| format!("seed {seed}: {violation}"))?;
            Ok([report.over_floor(scenario), report.storage_copies, report.uplink_copies])
        };
        let figures = (0..SEEDS).map(play).collect::<Result<Vec<_>, String>>().map(|runs| {
            let mean = runs.iter().map(|run| run[0]).sum::<f64>() / SEEDS as f64;
            let [wait, storage, uplink] =
                [0, 1, 2].map(|n| runs.iter().map(|run| run[n]).fold(0.0, f64::max));
            format!("mean {mean:.3}, worst {wait:.3} (storage {storage:.2}, uplink {uplink:.2})")
        });
        format!("{:24}{}", shapes(0)[shape].0, figures.unwrap_or_else(|violation| violation))
    };
    thread::scope(|scope| {
        let chosen = (0..shapes(0).len()).filter(|&shape| shapes(0)[shape].0.contains(&part));
        let runs: Vec<_> = chosen.map(|shape| scope.spawn(move || measure(shape))).collect();
        runs.into_iter().for_each(|run| println!("{}", run.join().expect("a run does not panic")));
    });
}
