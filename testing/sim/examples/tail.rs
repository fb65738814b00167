//! Where links stand idle when a model has few chunks for its fleet: 2 GB in 4 MiB chunks, on links of 40 MB/s. All simulated.
//! Run it before and after changing the order of chunks: `cargo run --release --example tail`.
//! Parts of names, between bars, choose shapes.

use std::env;

use chainload_sim::{Fault, Fleet, Model, Report, Scenario, Step, Time, Who, ms, run};
use rayon::prelude::*;

const SEEDS: u64 = 4;
/// The shares of its chunks by which a host's lost time is counted.
const MARKS: [f64; 4] = [0.0, 0.15, 0.95, 1.0];

fn restart(racks: &[usize], seed: u64) -> Scenario {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut fleet = Fleet { latency: ms(1), cold_agents: true, ..Fleet::larkspur(racks.into(), 312.5) };
    fleet.set_queues(ms(20), true);
    let model = Model { bytes: 2_048_000_000, files: 5, chunk_bytes: 4 << 20 };
    let all = Scenario { seed, ..Scenario::new(fleet, model) };
    (0..all.fleet.hosts()).fold(all, |it, host| it.at(rng.f64() * 0.3, Step::Load(Who::Host(host), 0)))
}

fn shapes(seed: u64) -> Vec<(&'static str, Scenario)> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut uneven = restart(&[16; 25], seed);
    uneven.fleet.node_speeds = (0..400).map(|_| 1.0 - 0.06 * rng.f64().powi(4)).collect();
    let mut some = |count| Who::Hosts(rng.choose_multiple(0..400, count));
    let strike = |who, fault, seconds| Step::Strike(who, fault, Some(Time::from_secs(seconds)));
    let faults = restart(&[16; 25], seed)
        .at(8.0, strike(some(12), Fault::Slow(0.05), 20))
        .at(12.0, strike(some(12), Fault::Freeze, 20))
        .at(15.0, strike(some(4), Fault::Crash, 5))
        .at(16.0, strike(Who::All, Fault::NoEtcd, 15));
    let scattered = Vec::from_iter((0..60).map(|_| rng.usize(1..=6)));
    vec![
        ("clean", restart(&[16; 25], seed)),
        ("uneven", uneven),
        ("faults", faults),
        ("early", Scenario { ingest: Some(96e6), ..restart(&[16; 25], seed) }),
        ("scattered", restart(&scattered, seed)),
    ]
}

/// Seconds that a healthy host's link has stood idle, on average, when it has each of the [`MARKS`].
fn idle(report: &Report, scenario: &Scenario) -> [f64; 4] {
    let mut times = vec![Vec::new(); scenario.fleet.hosts()];
    report.landings.iter().for_each(|it| times[it.host].push(it.at.as_secs_f64()));
    let healthy = Vec::from_iter(report.waits.iter().filter(|it| !it.was_struck).map(|it| &times[it.host]));
    MARKS.map(|share| {
        let lost = |times: &&Vec<f64>| {
            let place = ((times.len() - 1) as f64 * share) as usize;
            times[place] - scenario.floor() * (place + 1) as f64 / times.len() as f64
        };
        healthy.iter().map(lost).sum::<f64>() / healthy.len() as f64
    })
}

fn main() {
    let parts = env::args().nth(1).unwrap_or_default();
    let names =
        shapes(0).into_iter().map(|it| it.0).filter(|it| parts.split('|').any(|part| it.contains(part)));
    let play = |name: &str, seed| {
        let (_, scenario) = shapes(seed).into_iter().find(|it| it.0 == name).expect("no such shape");
        let report = run(&scenario, false).unwrap_or_else(|violation| panic!("{name} {seed}: {violation}"));
        let (stays, [first, filled, most, all]) = (report.stays(&scenario), idle(&report, &scenario));
        let (stay, longest) = (stays[stays.len() / 2], stays[stays.len() - 1]);
        [
            report.slowest(false),
            report.median(),
            stay,
            longest,
            first,
            filled - first,
            most - filled,
            all - most,
        ]
    };
    let measure = |name: &&str| {
        let runs = Vec::from_par_iter((0..SEEDS).into_par_iter().map(|seed| play(name, seed)));
        let mean =
            |column: usize| format!("{:8.2}", runs.iter().map(|run| run[column]).sum::<f64>() / SEEDS as f64);
        let each = String::from_iter(runs.iter().map(|run| format!("{:6.1}", run[0])));
        format!("{name:10}{} {each}", String::from_iter((0..8).map(mean)))
    };
    println!("Seconds, as means of the seeds. The last four are idle time; then comes each seed's slowest.");
    println!("{:10} slowest  median    stay longest   first filling  middle    tail", "");
    Vec::from_par_iter(Vec::from_iter(names).par_iter().map(measure)).iter().for_each(|it| println!("{it}"));
}
