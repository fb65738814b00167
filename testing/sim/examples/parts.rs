//! Plays a restart in which hosts load parts, for many shapes, and prints the slowest wait over its floor.
//! An argument picks one row.

use chainload_sim::{Fault, Fleet, Model, Scenario, Split, Step, Time, Who, run};
use rayon::prelude::*;

const CHUNKS: u32 = 4000;

fn main() {
    let mixed = || vec![16, 16, 16, 8, 4, 2, 2];
    let shapes = [
        (mixed(), Split::Stages, 4, ""),
        (mixed(), Split::Stages, 4, "faults"),
        (mixed(), Split::Stages, 4, "shuffled"),
        (mixed(), Split::Stages, 4, "some whole"),
        (mixed(), Split::Stages, 4, "over 10 s"),
        (mixed(), Split::Stages, 2, ""),
        (mixed(), Split::Stages, 6, ""),
        (vec![4; 16], Split::Stages, 4, ""),
        (vec![4; 16], Split::Stages, 4, "faults"),
        (vec![1; 48], Split::Stages, 4, ""),
        (vec![8; 25], Split::Stages, 4, ""),
        (vec![16; 4], Split::Experts, 16, ""),
        (vec![16; 4], Split::Experts, 16, "faults"),
        (mixed(), Split::Experts, 32, "shuffled"),
        (mixed(), Split::Experts, 64, ""),
        (vec![8, 4, 2, 2], Split::Ranges, 16, ""),
        (vec![8, 4, 2, 2], Split::Scattered, 16, ""),
    ];
    let only = std::env::args().nth(1).map(|number| number.parse::<usize>().expect("a row's number"));
    for (row, (racks, split, classes, twist)) in shapes.into_iter().enumerate() {
        if only.is_some_and(|only| only != row) {
            continue;
        }
        let plays: Vec<_> =
            (0..4).into_par_iter().map(|seed| play(&racks, split, classes, twist, seed)).collect();
        let most = |of: usize| plays.iter().map(|play| play[of]).fold(0.0, f64::max);
        let ratios = Vec::from_iter(plays.iter().map(|play| play[0]));
        println!(
            "{row} {} racks, {classes} {split:?} {twist}: {ratios:.2?} floors, {:.1} s, {:.3} copies read, {:.3} on an uplink",
            racks.len(),
            most(1),
            most(2),
            most(3)
        );
    }
}

fn play(racks: &[usize], split: Split, classes: u32, twist: &str, seed: u64) -> [f64; 4] {
    let rng = &mut fastrand::Rng::with_seed(seed);
    let fleet = Fleet { uplink: 5e6, ..Fleet::larkspur(racks.to_vec(), 10_000.0) };
    let (hosts, link, storage) = (fleet.hosts(), fleet.link, fleet.storage);
    let model = Model { bytes: 128_000_000, files: 200, chunk_bytes: 32_000 };
    let (mut scenario, mut floors) = (Scenario { seed, ..Scenario::new(fleet, model) }, Vec::new());
    for host in 0..hosts {
        let class = if twist == "shuffled" { rng.u32(..classes) } else { host as u32 % classes };
        let is_whole = twist == "some whole" && rng.u8(..8) == 0;
        let part = if is_whole { (0..CHUNKS).collect() } else { split.part((class, classes), CHUNKS) };
        floors.push((part.len() as f64 * 32_000.0 / link).max(128e6 / storage));
        let at = if twist == "over 10 s" { rng.f64() * 10.0 } else { 0.0 };
        scenario = scenario.at(at, Step::LoadPart(Who::Host(host), 0, part));
    }
    if twist == "faults" {
        let mut two = || Who::Hosts(vec![rng.usize(..hosts), rng.usize(..hosts)]);
        let lasting = |seconds| Some(Time::from_secs(seconds));
        scenario = scenario
            .at(5.0, Step::Strike(two(), Fault::Slow(0.05), lasting(20)))
            .at(8.0, Step::Strike(two(), Fault::Freeze, lasting(20)))
            .at(12.0, Step::Strike(Who::Heads(2), Fault::Crash, lasting(5)));
    }
    let report = run(&scenario, false).unwrap_or_else(|violation| panic!("{violation}"));
    let healthy = report.waits.iter().filter(|wait| !wait.was_struck);
    let ratio = healthy.map(|wait| wait.took.as_secs_f64() / floors[wait.host]).fold(0.0, f64::max);
    [ratio, report.slowest(false), report.storage_copies, report.uplink_copies]
}
