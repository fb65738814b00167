//! Loads that start one after another. Each should take about one floor from its own start.

use chainload_sim::{Fault, Model, Scenario, Step, Who};

use crate::{LOAD_ALL, for_seconds, load, play, racks};

/// Every host starts within this many floors. A floor is 16 s, and a chunk takes a link 25 ms.
fn trickling(sizes: &[usize], floors: f64) -> Scenario {
    let mut scenario = racks(sizes);
    scenario.models[0] = Model { bytes: 200_000_000, files: 10, chunk_bytes: 312_500 };
    let (mut rng, spread) = (fastrand::Rng::with_seed(1), floors * scenario.floor());
    (0..scenario.fleet.hosts()).fold(scenario, |scenario, host| scenario.at(rng.f64() * spread, load(host)))
}

/// The slowest wait over the floor, averaged over several runs.
fn slowest(scenario: Scenario) -> f64 {
    let (floor, reports) = (scenario.floor(), play(scenario));
    reports.iter().map(|report| report.slowest(false)).sum::<f64>() / reports.len() as f64 / floor
}

#[test]
fn the_first_to_arrive_does_not_pay_for_all_the_others() {
    let floors = slowest(trickling(&[1; 60], 0.3));
    assert!(floors < 1.14, "{floors}");
}

#[test]
fn a_rack_that_is_still_feeding_latecomers_exports_from_its_tail() {
    let held = racks(&[2, 1]).at(0.0, Step::Load(Who::Host(0), 0));
    let mut scenario = held.at(2.0, load(1)).at(2.0, load(2));
    scenario.fleet.storage_per_node = scenario.fleet.link;
    let floors = slowest(scenario);
    assert!(floors < 1.25, "{floors}");
}

#[test]
fn blank_agents_whose_registry_is_late_read_no_more_manifests() {
    let reads = |late_seconds| {
        let mut scenario = racks(&[4; 6]).at(0.0, for_seconds(late_seconds, Who::All, Fault::NoEtcd));
        scenario.fleet.cold_agents = true;
        play(scenario.at(0.01, LOAD_ALL)).iter().map(|it| it.manifest_reads).max().unwrap()
    };
    let prompt = reads(0.001);
    assert!(prompt < 24 && reads(6.0) <= prompt && reads(20.0) <= prompt, "{prompt}, {}", reads(20.0));
}
