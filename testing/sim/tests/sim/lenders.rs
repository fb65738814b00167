//! No loader can read storage, and some idle host can.

use chainload_abilities::known_bug;

use super::*;

const DOWN: [Fault; 2] = [Fault::StorageErrors(1.0), Fault::NoStorage];

#[track_caller]
fn assert_served(loads: usize, mut scenario: Scenario) {
    scenario.models[0].bytes /= 10;
    // Storage is back long after a load that borrows has ended.
    for report in play(scenario) {
        let is_soon = report.waits.iter().all(|wait| wait.took < Time::from_secs(60));
        assert!(report.waits.len() == loads && is_soon, "not served: {report}");
    }
}

fn lasting(hosts: impl IntoIterator<Item = usize>, fault: Fault) -> Step {
    for_seconds(100.0, Who::Hosts(hosts.into_iter().collect()), fault)
}

#[test]
fn lenders_that_cannot_reach_storage_make_way_for_one_that_can() {
    for own in [Fault::Denied, Fault::BadSource(1), Fault::StorageErrors(1.0)] {
        for (others, readers) in DOWN.into_iter().flat_map(|fault| [(fault, 32), (fault, 2)]) {
            let mut scenario =
                racks(&[3, 3]).at(0.0, lasting([5], own)).at(0.0, lasting([0, 1, 3, 4], others));
            scenario.fleet.readers = readers;
            assert_served(1, scenario.at(0.1, load(5)));
        }
    }
}

#[test]
fn whole_racks_that_cannot_reach_storage_make_way_for_one_that_can() {
    for others in DOWN {
        let scenario = racks(&[17, 16, 1]).at(0.0, lasting([0], Fault::Denied));
        assert_served(1, scenario.at(0.0, lasting(1..33, others)).at(0.1, load(0)));
    }
}

#[test]
fn the_smallest_budget_has_room_for_a_lender() {
    let mut scenario = racks(&[1, 3]).at(0.0, lasting([0], Fault::Denied)).at(0.1, load(0));
    scenario.fleet.readers = 1;
    assert_served(1, scenario);
}

#[test]
fn loaders_whose_reads_fail_leave_the_budget_to_lenders() {
    for (loaders, readers) in [(2, 2), (2, 4), (16, 32)] {
        let mut scenario = racks(&[loaders, 3]).at(0.0, lasting(0..loaders, Fault::StorageErrors(1.0)));
        scenario.fleet.readers = readers;
        assert_served(loaders, scenario.at(0.1, Step::Load(Who::Rack(0), 0)));
    }
}

#[test]
fn the_last_idle_host_of_a_large_rack_gets_a_turn() {
    let scenario = racks(&[24]).at(0.0, lasting([0], Fault::Denied));
    let scenario = scenario.at(0.0, lasting(1..23, Fault::StorageErrors(1.0))).at(0.1, load(0));
    known_bug("P8d", "not served", || assert_served(1, scenario));
}
