//! No loader can read storage, and some idle host can.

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

/// Each read of storage takes longer than a first turn.
fn with_slow_storage(sizes: &[usize], own: Fault) -> Scenario {
    let mut scenario = racks(sizes).at(0.0, lasting([0], own));
    (scenario.fleet.storage_latency, scenario.models[0].files) = (Time::from_millis(2500), 1);
    scenario.models[0].chunk_bytes *= 10;
    scenario
}

#[test]
fn a_lender_that_is_slow_with_the_manifest_keeps_its_turn() {
    for own in [Fault::Denied, Fault::StorageErrors(1.0)] {
        assert_served(1, with_slow_storage(&[12, 12, 12], own).at(0.1, load(0)));
    }
}

#[test]
fn a_lender_that_is_slow_with_the_manifest_keeps_its_turn_after_a_silent_one() {
    let scenario = with_slow_storage(&[13, 12, 12], Fault::StorageErrors(1.0));
    let scenario = scenario.at(0.0, lasting(1..25, Fault::NoStorage)).at(0.1, load(0));
    assert_served(1, scenario);
}

#[test]
fn the_last_lender_is_waited_for_as_long_as_the_first() {
    let mut scenario = with_slow_storage(&[3], Fault::Denied);
    scenario.fleet.storage_latency = Time::from_secs(8);
    scenario.models[0].bytes /= 10;
    let alone = scenario.at(0.1, load(0));
    assert_served(1, alone.clone());
    assert_served(1, alone.at(0.0, lasting([1], Fault::NoStorage)));
}

#[test]
fn lenders_that_wait_for_the_cap_keep_their_turns() {
    for own in [Fault::Denied, Fault::StorageErrors(1.0)] {
        // Two lenders at a time, and 20 s for each chunk of theirs. The first two chunks are not waited for.
        let mut scenario = racks(&[1, 8]).at(0.0, for_good(Who::Host(0), own)).at(0.1, load(0));
        scenario.models[0] = Model { bytes: 750_000, files: 1, chunk_bytes: 125_000 };
        (scenario.fleet.readers, scenario.fleet.max_storage_rate) = (4, Some(12_500));
        for report in play(scenario) {
            assert!(report.waits.len() == 1, "not served: {report}");
            assert!(report.waits[0].took > Time::from_secs(30), "beyond the cap: {report}");
        }
    }
}

#[test]
fn a_cap_does_not_hold_up_the_failure_of_a_load_that_nobody_can_supply() {
    let mut scenario = racks(&[12, 12, 12]).at(0.0, for_seconds(40.0, Who::All, Fault::BadSource(1)));
    scenario.models[0] = Model { bytes: 250_000, files: 1, chunk_bytes: 125_000 };
    (scenario.fleet.readers, scenario.fleet.max_storage_rate) = (1, Some(60_000));
    for report in play(scenario.at(0.1, load(0))) {
        assert_eq!(report.failed_loads, 1, "it waited until storage was mended: {report}");
    }
}

#[test]
fn the_last_idle_host_of_a_large_rack_gets_a_turn() {
    let rack = |size| {
        let scenario = racks(&[size]).at(0.0, lasting([0], Fault::Denied));
        scenario.at(0.0, lasting(1..size - 1, Fault::StorageErrors(1.0))).at(0.1, load(0))
    };
    assert_served(1, rack(24));
    assert_served(1, rack(40));
    assert_served(1, rack(80));
    let mut apart = rack(60);
    apart.fleet.racks = vec![1, 59];
    chainload_abilities::known_bug("P8d", "not served", || assert_served(1, apart));
}

#[test]
fn a_load_without_a_manifest_fails_although_mates_retry_it_beside_silent_lenders() {
    let mut alone = racks(&[6]).at(0.0, lasting(0..2, Fault::NoStorage));
    alone.models[0].bytes /= 20;
    let alone = alone.at(0.0, lasting(2..6, Fault::Denied)).at(0.1, load(2));
    // Three mates, 3 s apart, each give up after 8 s and begin again.
    let retried = (0..30).fold(alone.clone(), |scenario, turn| {
        let (mate, round) = (turn % 3, turn / 3);
        let (at, host) = (2.0 + mate as f64 * 3.0 + round as f64 * 8.2, 3 + mate);
        scenario.at(at, load(host)).at(at + 8.0, Step::Cancel(Who::Host(host), 0))
    });
    let assert_fails = |scenario| {
        for report in play(scenario) {
            assert!(report.waits.iter().all(|wait| wait.host != 2), "it hung: {report}");
        }
    };
    assert_fails(alone);
    assert_fails(retried);
}

#[test]
fn lenders_take_turns_while_a_reader_that_has_lost_its_storage_is_waited_for() {
    let mut scenario = racks(&[2, 8]).at(0.0, lasting([0], Fault::Denied));
    scenario.models[0] = Model { bytes: 4_000_000, files: 1, chunk_bytes: 1_000_000 };
    scenario.fleet.readers = 4;
    let scenario = scenario.at(0.0, lasting(1..9, Fault::ChunkErrors(3)));
    for report in play(scenario.at(0.1, Step::Load(Who::Rack(0), 0))) {
        assert!(report.waits.len() == 2 && report.slowest(true) < 20.0, "{report}");
    }
}

/// Each of its reads takes 30 s to fail, and one such wait is allowed.
#[test]
fn idle_nodes_soon_step_in_for_a_lone_loader_whose_storage_hangs() {
    for (sizes, chunk_bytes) in [(&[3][..], 125_000), (&[3], 1_000_000), (&[1, 3], 1_000_000)] {
        for since in [0.0, 1.02, 1.5] {
            let mut scenario = crate::racks(sizes).at(1.0, crate::load(0));
            scenario.models[0].chunk_bytes = chunk_bytes;
            let hang = crate::for_seconds(400.0, Who::Host(0), Fault::HungStorage);
            for report in crate::play(scenario.at(since, hang)) {
                assert!(report.slowest(true) < 60.0, "in {sizes:?}, since {since}: {report}");
            }
        }
    }
}
