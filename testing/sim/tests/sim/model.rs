//! The simulator's own physics, seen through whole runs. All times are virtual.

use chainload_sim::{Fault, Model, Scenario, Who};

use crate::{for_good, for_seconds, load, play, racks};

/// One host loads one chunk, which takes its link 2 s, or 40 s at 5%.
fn one_chunk() -> Scenario {
    let mut scenario = racks(&[1]).at(0.0, load(0));
    scenario.fleet.storage_per_node = scenario.fleet.storage;
    scenario.models[0] = Model { bytes: 25_000_000, files: 1, chunk_bytes: 25_000_000 };
    scenario
}

#[test]
fn a_read_in_flight_speeds_up_when_its_link_recovers() {
    for report in play(one_chunk().at(0.0, for_seconds(10.0, Who::All, Fault::Slow(0.05)))) {
        assert!((11.0..13.0).contains(&report.slowest(false)), "{report}");
    }
}

#[test]
fn a_read_in_flight_slows_down_with_its_link() {
    for report in play(one_chunk().at(1.5, for_good(Who::All, Fault::Slow(0.05)))) {
        assert!(report.slowest(false) > 11.0, "{report}");
    }
}

#[test]
fn a_crashed_agent_costs_only_what_it_had_read() {
    let slow = one_chunk().at(0.0, for_good(Who::All, Fault::Slow(0.05)));
    for report in play(slow.at(10.0, for_seconds(1.0, Who::All, Fault::Crash))) {
        assert!((1.2..1.3).contains(&report.storage_copies), "{report}");
        assert!((1.2..1.3).contains(&report.received), "{report}");
    }
}

#[test]
fn a_slow_verdict_on_a_source_that_is_still_bad_is_no_violation() {
    let slow = one_chunk().at(0.0, for_good(Who::All, Fault::Slow(0.1)));
    for report in play(slow.at(0.0, for_good(Who::All, Fault::BadSource(1)))) {
        assert_eq!(report.failed_loads, 1);
    }
}
