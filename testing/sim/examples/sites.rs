//! Waits and copies in fleets of several sites. All simulated: `cargo run --release --example sites`.
//! Part of a name chooses shapes. A whole name and a seed trace that run.

use std::env;

use chainload_sim::{Cut, Fault, Fleet, Model, Report, Scenario, Sites, Step, Who, ms, run};
use rayon::prelude::*;

const SEEDS: u64 = 6;
const MODEL: Model = Model { bytes: 160_000_000, files: 100, chunk_bytes: 256 << 10 };

/// Nodes have 12.5 MB/s, and sites 18.
fn fleet(rack_size: usize, levels: &[&[usize]], round_trip_ms: u64) -> Scenario {
    let mut fleet = Fleet::larkspur(vec![rack_size; levels[0].iter().sum()], 1000.0);
    fleet.sites = Sites::new(levels, 18e6, ms(round_trip_ms / 2));
    fleet.set_queues(fleet.queue, true);
    Scenario::new(fleet, MODEL)
}

fn shapes(seed: u64) -> Vec<(&'static str, Scenario)> {
    let arriving = |spread: f64, scenario: Scenario| {
        let mut rng = fastrand::Rng::with_seed(seed);
        (0..scenario.fleet.hosts()).fold(Scenario { seed, ..scenario }, |scenario, host| {
            scenario.at(0.01 + rng.f64() * spread, Step::Load(Who::Host(host), 0))
        })
    };
    let together = |scenario| arriving(0.1, scenario);
    let three = |rack_size, round_trip_ms| fleet(rack_size, &[&[8, 6, 4]], round_trip_ms);
    let nested = |rack_size| fleet(rack_size, &[&[12, 8, 4], &[4, 4, 4, 6, 2, 4]], 0);
    let holding =
        |hosts: &[usize], share| three(4, 0).at(0.0, Step::Hold(Who::Hosts(hosts.into()), 0, share));
    let cut = |at, who: Who, scenario: Scenario| {
        let faults = [Fault::Cut(Cut::Both), Fault::NoEtcd];
        faults
            .into_iter()
            .fold(scenario, |scenario, fault| scenario.at(at, Step::Strike(who.clone(), fault, None)))
    };
    let freeze = |who, scenario: Scenario| scenario.at(4.0, Step::Strike(who, Fault::Freeze, None));
    let mut narrow = three(4, 0);
    narrow.fleet.sites.link = 8e6;
    let flat = |mut scenario: Scenario| {
        scenario.fleet.sites = Sites::default();
        together(scenario)
    };
    vec![
        ("control: no sites", flat(three(4, 0))),
        ("control: racks of one", flat(three(1, 0))),
        ("control: one holder", flat(holding(&[9], 1.0))),
        ("three sites", together(three(4, 0))),
        ("racks of one", together(three(1, 0))),
        ("30 ms apart", together(three(4, 30))),
        ("80 ms apart", together(three(4, 80))),
        ("160 ms apart", together(three(4, 160))),
        ("80 ms, racks of one", together(three(1, 80))),
        ("narrow links", together(narrow)),
        ("three levels", together(nested(3))),
        ("three levels of ones", together(nested(1))),
        ("24 racks and 1", together(fleet(1, &[&[24, 1]], 0))),
        ("2 racks and 1", together(fleet(4, &[&[2, 1]], 0))),
        ("twelve sites", together(fleet(2, &[&[3; 12]], 30))),
        ("arrivals over 3 s", arriving(3.0, three(1, 0))),
        ("arrivals, 80 ms apart", arriving(3.0, three(1, 80))),
        ("arrivals over 20 s", arriving(20.0, three(2, 0))),
        ("arrivals, three levels", arriving(10.0, nested(1))),
        ("one holder", together(holding(&[9], 1.0))),
        ("holders in one site", together(holding(&[1, 9, 13, 20], 1.0))),
        ("half holders", together(holding(&[9, 40], 0.5))),
        ("frozen racks", freeze(Who::Rack(9), freeze(Who::Rack(0), together(three(4, 0))))),
        ("frozen site", freeze(Who::Site(1), together(three(4, 0)))),
        ("cut off at first", cut(0.0, Who::Site(1), together(fleet(1, &[&[110, 8]], 30)))),
        ("cut off midway", cut(4.0, Who::Site(1), together(fleet(1, &[&[110, 8]], 30)))),
    ]
}

fn main() {
    let part = env::args().nth(1).unwrap_or_default();
    if let Some(seed) = env::args().nth(2) {
        let mut shapes = shapes(seed.parse().expect("a seed is a number")).into_iter();
        let (_, scenario) = shapes.find(|(name, _)| *name == part).expect("no such shape");
        return println!("{}", run(&scenario, true).expect("it keeps the promises"));
    }
    for (shape, (name, scenario)) in
        shapes(0).iter().enumerate().filter(|(_, (name, _))| name.contains(&part))
    {
        let runs = (0..SEEDS).into_par_iter().map(|seed| run(&shapes(seed)[shape].1, false));
        let figures = runs.collect::<Result<Vec<_>, _>>().map(|reports| {
            let worst = |of: &dyn Fn(&Report) -> f64| reports.iter().map(of).fold(0.0, f64::max);
            let mean = reports.iter().map(|report| report.over_floor(scenario)).sum::<f64>() / SEEDS as f64;
            format!(
                "over the floor: mean {mean:.3}, worst {:.3}; struck {:4.1} s; copies: site {:.2}, storage {:.2}",
                worst(&|report| report.over_floor(scenario)),
                worst(&|report| report.slowest(true)),
                worst(&|report| report.site_copies),
                worst(&|report| report.storage_copies)
            )
        });
        println!("{name:24}{}", figures.unwrap_or_else(|violation| violation.to_string()));
    }
}
