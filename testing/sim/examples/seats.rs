//! What knowing the seats is worth: copies read from storage when a fleet loses its seniors.
//! Racks are senior in the order of their numbers.
//!
//!     cargo run --release -p chainload-sim --example seats -- [RACKS] [SEEDS]

use std::ops::Range;

use chainload_sim::{Cut, Fault, Fleet, Model, Scenario, Step, Who, run};
use rayon::prelude::*;

const RACK: usize = 4;

fn main() {
    let argument = |at, default| std::env::args().nth(at).map_or(default, |it| it.parse().expect("a number"));
    let (racks, seeds): (usize, usize) = (argument(1, 30), argument(2, 20));
    let no_etcd = || (0.0, Who::All, Fault::NoEtcd);
    let cut =
        |Range { start, end }| (1.0, Who::Hosts((start * RACK..end * RACK).collect()), Fault::Cut(Cut::Both));
    let planners = |racks: Range<usize>| racks.map(|rack| (1.5, Who::DomainPlanner(rack), Fault::Crash));
    let most = racks * 5 / 6;
    let cases = [
        ("fleet planner dead, no etcd", vec![no_etcd(), (1.0, Who::FleetPlanner, Fault::Crash)]),
        ("10 senior seats dead", planners(0..10).collect()),
        ("10 senior seats dead, no etcd", planners(0..10).chain([no_etcd()]).collect()),
        ("25 senior seats dead", planners(0..25).collect()),
        ("25 senior seats dead, no etcd", planners(0..25).chain([no_etcd()]).collect()),
        ("the senior five sixths dead", planners(0..most).collect()),
        ("the senior five sixths dead, no etcd", planners(0..most).chain([no_etcd()]).collect()),
        ("all but 4 junior seats dead", planners(0..racks - 4).collect()),
        ("the junior third cut off, no etcd", vec![no_etcd(), cut(racks - racks / 3..racks)]),
        ("4 junior racks cut off, no etcd", vec![no_etcd(), cut(racks - 4..racks)]),
        (
            "the same, and 2 of their planners dead",
            planners(racks - 2..racks).chain([no_etcd(), cut(racks - 4..racks)]).collect(),
        ),
        ("the 4 racks before those cut off, no etcd", vec![no_etcd(), cut(racks - 8..racks - 4)]),
    ];
    for (name, faults) in cases {
        let model = Model { bytes: 50_000_000, files: 10, chunk_bytes: 125_000 };
        let fleet = Scenario::new(Fleet::larkspur(vec![RACK; racks], 1000.0), model);
        let strike = |scenario: Scenario, (at, who, fault)| scenario.at(at, Step::Strike(who, fault, None));
        let scenario = faults.into_iter().fold(fleet.at(0.1, Step::Load(Who::All, 0)), strike);
        let copies =
            (0..seeds as u64).into_par_iter().map(|seed| run(&Scenario { seed, ..scenario.clone() }, false));
        let copies: Vec<_> = copies.filter_map(Result::ok).map(|report| report.storage_copies).collect();
        let (mean, most) =
            (copies.iter().sum::<f64>() / copies.len() as f64, copies.iter().fold(0.0, |a, b| b.max(a)));
        println!("{name}: mean {mean:.2}, most {most:.2}, {} of {seeds} seeds passed", copies.len());
    }
}
