//! Planners go in mid-load, and others take over.

use chainload_sim::{Cut, Fault, Fleet, Model, Scenario, Time, Who};

use crate::{LOAD_ALL, assert_copies_at_most, for_good, for_seconds, load, play, racks};

/// Storage is three times as fast as a link, so each rack soon holds much that the other lacks.
#[test]
fn a_rack_that_is_between_planners_keeps_its_chunks() {
    let (link, storage_per_node, latency) = (4e6, 1.5e6, Time::from_millis(20));
    let fleet = Fleet { link, storage_per_node, latency, ..Fleet::larkspur(vec![4, 4], 1000.0) };
    let model = Model { bytes: 48_000_000, files: 8, chunk_bytes: 64 << 10 };
    let crash = |it: Scenario, turn: usize| {
        it.at(1.0 + 1.5 * turn as f64, for_seconds(0.5, Who::DomainPlanner(turn % 2), Fault::Crash))
    };
    assert_copies_at_most(1.04, (0..4).fold(Scenario::new(fleet, model).at(0.0, LOAD_ALL), crash));
}

#[test]
fn a_rack_that_is_cut_from_a_large_fleet_does_not_wait_for_each_councillor() {
    let scenario = racks(&[1; 24]).at(1.0, for_good(Who::Rack(3), Fault::Cut(Cut::Both)));
    for report in play(scenario.at(1.1, load(3))) {
        // Its own storage takes 25 s.
        assert!(report.slowest(true).max(report.slowest(false)) < 45.0, "{report}");
    }
}
