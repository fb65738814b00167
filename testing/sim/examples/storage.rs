//! How several versions share storage, at 1/20,000 of 400 Gb/s links and 40 GB/s. All simulated.
//! Run it before and after changing who reads storage: `cargo run --release --example storage`.
//! Parts of names, between bars, choose shapes. A whole name and a seed trace that run.

use std::env;

use chainload_sim::{Bucket, Fault, Fleet, Model, Scenario, Step, Time, Who, run};
use rayon::prelude::*;

const SEEDS: u64 = 3;
const DEEP: usize = 240;

/// Each model has its MB, and so many servers. Those are drawn at random, and ask within `spread` seconds.
fn restart(racks: &[usize], models: &[(f64, usize)], spread: f64, seed: u64) -> Scenario {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut fleet = Fleet { link: 2.5e6, uplink: 5e6, ..Fleet::larkspur(racks.into(), 20_000.0) };
    fleet.queue = Time::from_millis(20);
    let mut hosts = Vec::from_iter(0..fleet.hosts());
    rng.shuffle(&mut hosts);
    let model = |&(mb, _): &(f64, usize)| Model {
        bytes: (mb * 1e6) as u64,
        files: (mb * 5.0) as u64,
        chunk_bytes: 16 << 10,
    };
    let empty = Scenario::new(fleet, model(&models[0]));
    let empty = Scenario { seed, models: models.iter().map(model).collect(), ..empty };
    let wanted = models.iter().enumerate().flat_map(|(model, &(_, servers))| vec![model; servers]);
    wanted
        .zip(hosts)
        .fold(empty, |it, (model, host)| it.at(4.0 + rng.f64() * spread, Step::Load(Who::Host(host), model)))
}

fn shapes(seed: u64) -> Vec<(&'static str, Scenario)> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let strike = |who, fault, seconds: Option<u64>| Step::Strike(who, fault, seconds.map(Time::from_secs));
    // Only the largest fleet has both many racks and full ones. It takes half an hour.
    let target = |racks: usize, spread| {
        let (least, kinds) = if racks == DEEP { (2, 2) } else { (4, 5) };
        let sizes = Vec::from_iter((0..racks).map(|rack| least + (rack * 7 + rack / 5) % kinds));
        let hosts: usize = sizes.iter().sum();
        let models = [(32.0, hosts * 7 / 10), (10.0, 4), (4.0, hosts * 3 / 10 - 4)];
        Scenario { ingest: Some(20e6), ..restart(&sizes, &models, spread, seed) }
    };
    let mut faults = |racks: usize| {
        let all = target(racks, 0.1);
        let hosts = all.fleet.hosts();
        let mut some = |count| Who::Hosts(rng.choose_multiple(0..hosts, count));
        all.at(3.9, strike(some(hosts * 3 / 100), Fault::Reboot, Some(36)))
            .at(4.0, strike(some(racks / 16), Fault::SlowUplink(0.25), Some(60)))
            .at(3.9, strike(Who::All, Fault::NoEtcd, Some(15)))
            .at(11.0, strike(some(hosts / 90), Fault::Slow(0.4), Some(20)))
            .at(23.0, strike(some(hosts / 90), Fault::Freeze, Some(20)))
    };
    let replica = restart(&[4; 8], &[(12.0, 0)], 0.1, seed).at(4.0, Step::Load(Who::Rack(5), 0));
    let dark = Who::Hosts((0..16).map(|it| it * 4).chain([2, 3, 6, 7, 10, 11]).collect());
    let power_up = || restart(&[2; 32], &[(16.0, 35), (8.0, 17), (8.0, 12)], 0.1, seed);
    let rebooted = power_up()
        .at(0.0, strike(Who::All, Fault::NoEtcd, Some(60)))
        .at(0.1, strike(Who::All, Fault::Reboot, Some(2)));
    let sizes = [
        32.0, 14.0, 14.0, 3.2, 14.0, 14.0, 3.2, 14.0, 7.0, 14.0, 3.2, 7.0, 14.0, 3.2, 7.0, 14.0, 7.0, 3.2,
        14.0, 7.0,
    ];
    let mut twenty = restart(
        &[8; 5],
        &Vec::from_iter(sizes.into_iter().zip([11, 5, 4, 3, 2].into_iter().chain([1; 15]))),
        0.1,
        seed,
    );
    twenty.fleet = Fleet::larkspur(vec![8; 5], 10_000.0);
    let sizes = [[65.0, 11.75, 7.0, 3.5, 3.5, 3.5].as_slice(), &[1.4; 4], &[0.8; 5], &[0.45; 5]].concat();
    let region = Vec::from_iter(sizes.into_iter().zip((1..).map(|rank| 66 / rank)));
    let true_rates = |bucket| {
        let fleet = Fleet { link: 50e9, uplink: 100e9, bucket, ..Fleet::larkspur(vec![4; 6], 1.0) };
        let model = Model { bytes: 160_000_000_000, files: 300, chunk_bytes: 4 << 20 };
        Scenario { seed, ..Scenario::new(fleet, model) }.at(4.0, Step::Load(Who::All, 0))
    };
    vec![
        ("target", target(32, 0.1)),
        ("target, over 40 s", target(32, 40.0)),
        ("target, faults", faults(32)),
        (
            "target, planner killed",
            target(32, 0.1).at(12.0, strike(Who::FleetPlanner, Fault::Crash, Some(60))),
        ),
        ("rare model", restart(&[4; 12], &[(12.0, 24), (12.0, 22), (8.0, 2)], 0.1, seed)),
        ("small models", restart(&[4; 10], &[[(26.0, 16)].as_slice(), &[(1.5, 4); 6]].concat(), 0.1, seed)),
        ("one replica", replica),
        ("power-up", rebooted.clone()),
        ("power-up, dark seniors", rebooted.at(0.0, strike(dark, Fault::Reboot, Some(36)))),
        ("twenty models", twenty),
        ("region", restart(&[8; 30], &region, 0.1, seed)),
        ("true rates", true_rates(None)),
        ("true rates, bucket", true_rates(Some(Bucket { late_share: 0.0, ..Bucket::USUAL }))),
        ("deep target", target(DEEP, 0.1)),
        ("deep target, over 40 s", target(DEEP, 40.0)),
        ("deep target, faults", faults(DEEP)),
        ("large target", target(333, 0.1)),
        ("large target, over 40 s", target(333, 40.0)),
        ("large target, faults", faults(333)),
    ]
}

fn main() {
    let parts = env::args().nth(1).unwrap_or_default();
    let shape = |name: &str, seed| shapes(seed).into_iter().find(|it| it.0 == name).expect("no such shape").1;
    if let Some(seed) = env::args().nth(2) {
        return match run(&shape(&parts, seed.parse().expect("a seed is a number")), true) {
            Ok(report) => println!("{:?}\n{report}", report.waits),
            Err(violation) => println!("{violation}"),
        };
    }
    let is_chosen = |name: &&str| {
        parts.split('|').any(|it| name.contains(it) && name.starts_with("large") == it.starts_with("large"))
    };
    let measure = |name: &&str| {
        let play = |seed| match run(&shape(name, seed), false) {
            Ok(report) => {
                // Those that were out of reach for a minute are left out.
                let waits = report.waits.iter().filter(|it| !it.was_struck || name.starts_with("power-up"));
                let dark =
                    |host| name.contains("dark") && (host % 4 == 0 || [2, 3, 6, 7, 10, 11].contains(&host));
                let slowest =
                    waits.filter(|it| !dark(it.host)).map(|it| it.ingested).max().unwrap_or_default();
                format!("{:5.1} {:4.1} {:4.2}", slowest.as_secs_f64(), report.median(), report.storage_copies)
            }
            Err(violation) => violation.to_string(),
        };
        format!("{name:24}{}", (0..SEEDS).into_par_iter().map(play).collect::<Vec<_>>().join(" |"))
    };
    println!("For each seed: the slowest healthy wait, the median, and the copies read.");
    let names = Vec::from_iter(shapes(0).into_iter().map(|it| it.0).filter(is_chosen));
    names.par_iter().map(measure).collect::<Vec<_>>().iter().for_each(|line| println!("{line}"));
}
