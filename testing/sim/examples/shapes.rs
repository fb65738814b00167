//! The slowest healthy wait over its host's own floor, for many shapes of fleet and fault. All simulated.
//! Run it before and after changing how chunks are scheduled: `cargo run --release --example shapes`.
//! Parts of names, between bars, choose shapes. A whole name and a seed trace that run.
//! Those whose names begin with "large" take minutes, and are played only if that word is given.

use std::{env, time::Instant};

use chainload_sim::{Fault, Fleet, Model, Scenario, Sites, Step, Time, Who, ms, run};
use rayon::prelude::*;

const SEEDS: u64 = 3;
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

/// The benchmarks' scenarios that are about forwarding, and 4 MiB chunks at true rates.
fn restarts(seed: u64) -> Vec<(&'static str, Scenario)> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let sized =
        |racks: &[usize], [link, uplink, storage, storage_per_node]: [f64; 4], mb: u64, files, kib: u32| {
            let fleet =
                Fleet { link, uplink, storage, storage_per_node, ..Fleet::larkspur(racks.into(), 1.0) };
            Scenario::new(fleet, Model { bytes: mb * 1_000_000, files, chunk_bytes: kib << 10 })
        };
    let strike = |scenario: Scenario, at, who, fault, seconds| {
        scenario.at(at, Step::Strike(who, fault, Some(Time::from_secs(seconds))))
    };
    let mut scattered = vec![0; 150];
    (0..400).for_each(|_| scattered[rng.usize(..150)] += 1);
    scattered.retain(|&size| size > 0);
    let larkspur = |racks: &[usize]| sized(racks, [1.25e6, 2.5e6, 4e6, 0.2e6], 64, 1200, 32);
    let bad_night = |racks: &[usize]| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut some = |count| Who::Hosts(rng.choose_multiple(0..400, count));
        let faults = [
            (6.1, some(8), Fault::Slow(0.05), 20),
            (10.2, some(8), Fault::Freeze, 20),
            (15.4, Who::Heads(4), Fault::Crash, 5),
            (42.0, some(4), Fault::Slow(0.05), 20),
            (44.0, some(4), Fault::Crash, 5),
            (46.1, some(4), Fault::Freeze, 20),
        ];
        let early = Scenario { ingest: Some(3e6), ..load(larkspur(racks), 0, 0.1, seed) };
        faults.into_iter().fold(early, |it, (at, who, fault, seconds)| strike(it, at, who, fault, seconds))
    };
    let uplinks = |share| {
        let all = load(sized(&[2; 24], [2.5e6, 5e6, 2e6, 0.1e6], 32, 16, 32), 0, 0.1, seed);
        let slow = |it, (at, rack)| strike(it, at, Who::Rack(rack), Fault::SlowUplink(share), 60);
        [(2.0, 7), (6.0, 12), (10.0, 19)].into_iter().fold(all, slow)
    };
    let busy_mate = |share| {
        let held = Step::Hold(Who::Hosts([0, 2, 4, 6].into_iter().chain(10..16).collect()), 0, 1.0);
        let all = Scenario { seed, ..sized(&[2; 8], [2.5e6, 5e6, 4e6, 1e6], 20, 10, 32) }.at(0.0, held);
        strike(all, 0.0, Who::Hosts(vec![0, 2, 4]), Fault::Slow(share), 99)
            .at(1.0, Step::Load(Who::Host(1), 0))
    };
    let trickle = |ingest| {
        let all = Scenario { seed, ingest, ..sized(&[4; 12], [2.5e6, 5e6, 4e6, 1e6], 32, 64, 32) };
        let mut rng = fastrand::Rng::with_seed(seed);
        let hosts = rng.choose_multiple(0..48, 30).into_iter();
        hosts.fold(all, |it, host| it.at(rng.f64() * 23.0, Step::Load(Who::Host(host), 0)))
    };
    let thin = |spread| {
        let mut all = sized(&[6, 6, 6, 6, 5, 5, 5, 5, 3, 3, 2, 1], [16e6, 10e6, 40e6, 2e6], 160, 80, 128);
        all.fleet.set_queues(ms(100), false);
        Scenario { ingest: Some(25e6), ..load(all, 0, spread, seed) }
    };
    let true_rates = |racks: &[usize], gb: u64| {
        let mut all = sized(racks, [50e9, 100e9, 200e9, 25e9], gb * 1000, 120, 4096);
        // Several streams carry such a link.
        all.fleet.window_bytes = 256 << 20;
        all
    };
    let early_racks = |spread: f64| {
        let all = Scenario { seed, coded_size: 0.68, ingest: Some(3e6), ..larkspur(&[2; 25]) };
        (0..50).fold(all, |it, host| {
            it.at(spread * (host as f64 / 50.0).powi(2), Step::Load(Who::Host(host), 0))
        })
    };
    let mut sites = load(fleet(&[4; 12]), 0, 0.1, seed);
    sites.fleet.sites = Sites::new(&[&[4, 4, 4]], 18e6, ms(20));
    sites.fleet.set_queues(ms(100), true);
    let crowd = fleet(&[8; 8]).at(0.0, Step::Hold(Who::Hosts(vec![0, 1, 2]), 0, 1.0));
    let frozen_planner = |who| strike(load(fleet(&[8; 6]), 0, 0.1, seed), 3.0, who, Fault::Freeze, 30);
    let mut few = load(fleet(&[12, 8, 3, 3, 3, 2, 2, 2, 2, 1, 1, 1]), 0, 0.1, seed);
    few.models[0] = Model { bytes: 8_000_000, files: 1, chunk_bytes: 256 << 10 };
    vec![
        ("uplinks: all sound", uplinks(1.0)),
        ("uplinks: three at 5%", uplinks(0.05)),
        ("uplinks: three at 20%", uplinks(0.2)),
        ("busy mate: idle", busy_mate(1.0)),
        ("busy mate: a quarter", busy_mate(0.25)),
        ("busy mate: a tenth", busy_mate(0.1)),
        ("trickle: plain", trickle(None)),
        ("trickle: early", trickle(Some(20e6))),
        ("trickle: early, 19 s", early_racks(19.0)),
        ("trickle: early, 10 s", early_racks(10.0)),
        ("thin: together", thin(0.1)),
        ("thin: trickling", thin(7.0)),
        ("thin: crashes", {
            let all = strike(thin(0.1), 3.0, Who::Hosts(rng.choose_multiple(0..53, 8)), Fault::Crash, 2);
            strike(all, 7.0, Who::Busiest(2), Fault::Freeze, 8)
        }),
        ("three sites", sites),
        ("three holders", load(crowd, 3, 0.1, seed)),
        ("few chunks", few),
        ("frozen fleet planner", frozen_planner(Who::FleetPlanner)),
        ("frozen rack planner", frozen_planner(Who::DomainPlanner(3))),
        ("true rates", load(true_rates(&[8, 4, 2, 1, 1], 80), 0, 0.01, seed)),
        ("large packed", load(larkspur(&[16; 25]), 0, 0.1, seed)),
        ("large packed, faults", bad_night(&[16; 25])),
        ("large packed, trickle", load(larkspur(&[16; 25]), 0, 18.0, seed)),
        ("large scattered", load(larkspur(&scattered), 0, 0.1, seed)),
        ("large scattered, faults", bad_night(&scattered)),
        ("large scattered, trickle", load(larkspur(&scattered), 0, 18.0, seed)),
        ("large count, a quarter", load(true_rates(&[4, 4], 160), 0, 0.1, seed)),
        ("large count", load(true_rates(&[4, 4], 640), 0, 0.1, seed)),
        ("large count, trickle", load(true_rates(&[4, 4], 640), 0, 8.0, seed)),
    ]
}

/// Small fleets with uneven links, pauses and collapses, as they are run on real links. They take seconds.
fn quick(seed: u64) -> Vec<(&'static str, Scenario)> {
    let sized = |racks: &[usize], mb: u64, kib: u32| {
        let model = Model { bytes: mb * 1_000_000, files: 10, chunk_bytes: kib << 10 };
        load(Scenario::new(Fleet::larkspur(racks.into(), 1000.0), model), 0, 0.1, seed)
    };
    let slow = |it: Scenario, at, hosts: &[usize], share, seconds| {
        let (who, lasts) = (Who::Hosts(hosts.into()), Some(Time::from_secs(seconds)));
        it.at(at, Step::Strike(who, Fault::Slow(share), lasts))
    };
    let mixed = || sized(&[12, 8, 3, 3, 3, 2, 2, 2, 2, 1, 1, 1], 160, 256);
    let half = || slow(mixed(), 0.0, &[1, 2, 7, 12, 17, 21, 23, 30, 31, 37], 0.5, 20);
    let quarter = slow(mixed(), 0.0, &[0, 4, 5, 15, 20, 28, 34, 38], 0.25, 20);
    let queued = |mut it: Scenario, queue| {
        it.fleet.storage_per_node *= 2.0;
        it.fleet.set_queues(ms(queue), false);
        it
    };
    let plain = || queued(sized(&[8, 7, 4, 3, 2], 200, 256), 250);
    let short = || queued(sized(&[6; 4], 25, 128), 100);
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut often = |count, fault, millis: std::ops::Range<u64>| {
        (0..count).fold(sized(&[12; 3], 200, 256), |it, _| {
            let lasts = Some(ms(rng.u64(millis.clone())));
            it.at(1.0 + rng.f64() * 14.0, Step::Strike(Who::Host(rng.usize(1..30)), fault, lasts))
        })
    };
    let racks = || sized(&[12; 3], 200, 256);
    let frozen =
        |it: Scenario| it.at(3.0, Step::Strike(Who::Hosts(vec![5, 20]), Fault::Freeze, Some(ms(16_000))));
    vec![
        ("quick: healthy", racks()),
        ("quick: small racks", mixed()),
        ("quick: half", half()),
        ("quick: half, early", Scenario { ingest: Some(30e6), ..half() }),
        ("quick: quarter, tenth", slow(quarter, 0.0, &[9, 18, 35], 0.1, 20)),
        (
            "quick: holder at half",
            slow(mixed().at(0.0, Step::Hold(Who::Host(20), 0, 1.0)), 0.0, &[20], 0.5, 30),
        ),
        ("quick: queues", plain()),
        ("quick: queues, quarter", slow(plain(), 0.0, &[1, 4, 5, 10, 14, 15, 21, 23], 0.25, 24)),
        ("quick: collapse", slow(short(), 0.5, &[1, 9, 14, 23], 0.0125, 12)),
        ("quick: collapse at once", slow(short(), 0.0, &[0, 6, 15, 23], 0.0125, 12)),
        ("quick: hiccups", often(40, Fault::Freeze, 50..250)),
        ("quick: dips", often(10, Fault::Slow(0.2), 1000..2000)),
        ("quick: frozen", frozen(racks())),
        ("quick: frozen, early", Scenario { ingest: Some(30e6), ..frozen(racks()) }),
        ("quick: 5% nodes", slow(racks(), 3.0, &[5, 20, 21], 0.05, 16)),
        (
            "quick: 5% nodes, early",
            Scenario { ingest: Some(30e6), ..slow(racks(), 3.0, &[5, 20, 21], 0.05, 16) },
        ),
        ("quick: 50% nodes", slow(racks(), 3.0, &[5, 20, 21], 0.5, 16)),
        ("quick: 50% singleton", slow(sized(&[1; 20], 200, 256), 3.0, &[5], 0.5, 20)),
    ]
}

fn main() {
    let all = |seed| shapes(seed).into_iter().chain(restarts(seed)).chain(quick(seed));
    let parts = env::args().nth(1).unwrap_or_default();
    if let Some(seed) = env::args().nth(2) {
        let mut shapes = all(seed.parse().expect("a seed is a number"));
        let (_, scenario) = shapes.find(|(name, _)| *name == parts).expect("no such shape");
        return match run(&scenario, true) {
            Ok(report) => println!("{:?}\n{report}", report.waits),
            Err(violation) => println!("{violation}"),
        };
    }
    let is_chosen = |name: &str| {
        parts
            .split('|')
            .any(|part| name.contains(part) && name.starts_with("large") == part.starts_with("large"))
    };
    let measure = |name: &str| {
        let play = |seed| {
            let (_, scenario) = all(seed).find(|it| it.0 == name).expect("every seed has every shape");
            let began = Instant::now();
            let report = run(&scenario, false).map_err(|violation| format!("seed {seed}: {violation}"))?;
            let hops = report.waits.len() as f64 * scenario.models[0].bytes as f64
                / f64::from(scenario.models[0].chunk_bytes);
            let messages = report.traffic.iter().map(|it| it.messages).sum::<u64>() as f64 / 2.0;
            let engines = report.waits.iter().filter(|it| !it.was_struck).map(|it| it.ingested).max();
            Ok([
                report.over_floor(&scenario),
                engines.unwrap_or_default().as_secs_f64() / scenario.floor(),
                report.storage_copies,
                report.uplink_copies,
                report.chained,
                messages / hops,
                began.elapsed().as_secs_f64() * 1e6 / hops,
            ])
        };
        let figures = (0..SEEDS).into_par_iter().map(play).collect::<Result<Vec<_>, String>>().map(|runs| {
            let mean = runs.iter().map(|run| run[0]).sum::<f64>() / SEEDS as f64;
            let [wait, engine, storage, uplink, chain, messages, micros] =
                [0, 1, 2, 3, 4, 5, 6].map(|n| runs.iter().map(|run| run[n]).fold(0.0, f64::max));
            format!(
                "{mean:7.3}{wait:7.3}{engine:7.2}{storage:8.2}{uplink:7.2}{chain:6.2}{messages:9.1}{micros:6.0}"
            )
        });
        format!("{name:26}{}", figures.unwrap_or_else(|violation| violation))
    };
    let names = Vec::from_iter(all(0).map(|(name, _)| name).filter(|name| is_chosen(name)));
    println!("{:26}   mean  worst engine storage uplink chain messages    us", "");
    names.par_iter().map(|name| measure(name)).collect::<Vec<_>>().iter().for_each(|line| println!("{line}"));
}
