//! Links that have only a part of their speed to give. That is no failure, and healthy nodes do not wait for them.

use chainload_sim::{Fault, Fleet, Model, Scenario, Step, Who};

use crate::{LOAD_ALL, for_good, load, play, racks};

/// Links of 400 Gb/s at a twenty-thousandth.
fn fleet(racks: &[usize], megabytes: u64, storage: f64, storage_per_node: f64) -> Scenario {
    let fleet = Fleet { storage, storage_per_node, ..Fleet::larkspur(racks.into(), 5000.0) };
    Scenario::new(fleet, Model { bytes: megabytes * 1_000_000, files: 10, chunk_bytes: 32 << 10 })
}

#[track_caller]
fn assert_within(floors: f64, scenario: Scenario) {
    for report in play(scenario.clone()) {
        let took = report.over_floor(&scenario);
        assert!(took <= floors && report.rereads == 0, "{took:.2} floors: {report}");
    }
}

#[test]
fn a_new_agent_does_not_load_at_the_pace_of_a_busy_mate_or_of_the_next_busy_holders() {
    let held = Step::Hold(Who::Hosts(vec![0, 2, 4, 6, 10, 12]), 0, 1.0);
    for share in [0.25, 0.1] {
        let busy = for_good(Who::Hosts(vec![0, 2, 4]), Fault::Slow(share));
        assert_within(1.3, fleet(&[2; 8], 20, 4e6, 1e6).at(0.0, held.clone()).at(0.0, busy).at(1.0, load(1)));
    }
}

#[test]
fn no_rack_waits_for_an_uplink_at_a_fifth() {
    let slow = |it: Scenario, (at, rack)| it.at(at, for_good(Who::Rack(rack), Fault::SlowUplink(0.2)));
    let all = fleet(&[2; 12], 32, 2e6, 0.2e6).at(0.0, LOAD_ALL);
    assert_within(1.3, [(2.0, 3), (6.0, 7)].into_iter().fold(all, slow));
}

#[test]
fn a_rack_of_one_at_half_speed_still_relays() {
    let mut scenario = racks(&[1; 12]).at(0.0, LOAD_ALL);
    scenario.models[0].bytes *= 3;
    assert_within(1.15, scenario.at(2.0, for_good(Who::Host(5), Fault::Slow(0.5))));
}
