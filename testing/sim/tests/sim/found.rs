//! Bugs that random seeds found, each cut down to what it takes. `journal/simulator.md` has the list.

use chainload_sim::{Cut, Fault, Model, Scenario, Step, Who, ms};

use crate::{LOAD_ALL, assert_copies_at_most, for_good, for_seconds, load, play, racks};

#[test]
fn chunks_that_land_after_a_cancel_reach_the_others() {
    let mut scenario = racks(&[3]).at(0.0, load(2)).at(0.0, load(0));
    scenario.fleet.storage_latency = ms(300);
    scenario.models[0].bytes /= 10;
    play(scenario.at(0.55, Step::Cancel(Who::Host(2), 0)));

    let mut scenario = racks(&[3]).at(0.0, LOAD_ALL).at(0.15, Step::Cancel(Who::Host(2), 0));
    scenario.fleet.storage_latency = ms(100);
    play(scenario);
}

/// A head is cancelled at this time, and its chunks are evicted as soon as they have all landed.
fn evicted_head(at: f64) -> Scenario {
    let mut scenario = racks(&[3]).at(0.0, LOAD_ALL).at(at, Step::Cancel(Who::Host(2), 0));
    scenario.fleet.storage_per_node = scenario.fleet.link * 2.0;
    scenario.models[0].bytes /= 4;
    (1..10).fold(scenario, |scenario, n| scenario.at(at + f64::from(n) / 100.0, Step::Evict(Who::Host(2), 0)))
}

#[test]
fn a_chunk_evicted_before_it_is_reported_is_not_forgotten() {
    for step in 1..10 {
        play(evicted_head(f64::from(step) * 0.07));
    }
}

#[test]
fn heads_do_not_trade_failing_lenders_for_ever() {
    let loaders = Step::Load(Who::Hosts(vec![0, 1, 2]), 0);
    play(racks(&[6]).at(0.0, loaders).at(0.0, for_good(Who::All, Fault::StorageErrors(0.5))));
}

#[test]
fn a_planner_whose_only_source_is_corrupt_reads_for_itself() {
    let holder = racks(&[2]).at(0.0, Step::Hold(Who::Host(1), 0, 1.0));
    play(holder.at(0.0, for_good(Who::Host(1), Fault::Corrupt(1.0))).at(0.1, load(0)));
}

#[test]
fn a_corrupt_partial_holder_is_cast_out_and_nobody_secedes() {
    let holder = racks(&[6]).at(0.0, Step::Hold(Who::Host(5), 0, 0.5));
    let corrupt = holder.at(0.0, for_good(Who::Host(5), Fault::Corrupt(1.0)));
    for report in play(corrupt.at(0.1, Step::Load(Who::Hosts((0..5).collect()), 0))) {
        assert!(!report.notes.contains_key("Domain secession"), "{report}");
    }
}

#[test]
fn a_node_whose_own_link_crawls_stops_aborting() {
    let mut scenario = racks(&[4]).at(0.0, for_good(Who::Host(3), Fault::Slow(0.002))).at(0.1, LOAD_ALL);
    scenario.models[0].bytes /= 50;
    scenario.models[0].files = 1;
    play(scenario);
}

#[test]
fn chunks_that_a_rack_cannot_read_go_to_another() {
    let mut scenario = racks(&[4, 4]).at(0.0, LOAD_ALL).at(1.0, for_good(Who::Rack(0), Fault::NoStorage));
    scenario.fleet.stealing = false;
    play(scenario);
}

#[test]
fn a_head_finds_the_lender_that_can_read() {
    let blind = for_good(Who::Hosts(vec![0, 1]), Fault::NoStorage);
    let mut scenario = racks(&[3]).at(0.0, Step::Hold(Who::Host(2), 0, 0.0)).at(0.0, blind);
    scenario.models[0] = Model { bytes: 1000, files: 1, chunk_bytes: 1000 };
    // Promise 4 does not cover host 0, so keep the fault in force until it has had its chance.
    for report in play(scenario.at(0.1, load(0)).at(60.0, load(2))) {
        assert!(report.slowest(true) < 60.0 - 1.0, "{report}");
    }
}

#[test]
fn another_rack_loads_beside_a_head_that_cannot_read() {
    let blind = for_good(Who::Hosts(vec![0, 1]), Fault::NoStorage);
    let mut scenario = racks(&[3, 1]).at(0.0, blind).at(0.1, Step::Load(Who::Hosts(vec![0, 3]), 0));
    scenario.models[0].bytes /= 10;
    play(scenario);
}

#[test]
fn a_lender_does_not_read_again_what_it_read_for_a_slow_rack() {
    let mut scenario = racks(&[4, 4, 4]);
    scenario.models.push(scenario.models[0]);
    scenario.fleet.uplink /= 4.0;
    play(scenario.at(0.0, Step::Load(Who::Rack(0), 1)).at(0.0, Step::Load(Who::Hosts(vec![0, 4]), 0)));
}

#[test]
fn a_planner_back_from_a_partition_joins_the_idle_one_that_replaced_it() {
    let mut scenario = racks(&[1, 1]).at(0.0, LOAD_ALL);
    for fault in [Fault::Cut(Cut::Both), Fault::NoEtcd, Fault::NoStorage] {
        scenario = scenario.at(0.5, for_seconds(35.0, Who::FleetPlanner, fault));
    }
    assert_copies_at_most(1.5, scenario);
}

#[test]
fn a_starved_planner_gives_up_on_an_absentee() {
    let mut scenario = racks(&[2]).at(0.0, for_good(Who::Host(1), Fault::Freeze));
    scenario.models[0].bytes /= 10;
    let starved = scenario.at(0.0, for_good(Who::All, Fault::NoEtcd)).at(0.0, load(0));
    // Awake for a fifth of every 0.7 s.
    let pause = |scenario: Scenario, n| {
        scenario.at(f64::from(n) * 0.7, for_seconds(0.56, Who::Host(0), Fault::Freeze))
    };
    for report in play((0..100).fold(starved, pause)) {
        assert!(report.slowest(true) < 70.0, "it loaded only once it was no longer starved: {report}");
    }
}

#[test]
fn a_chunk_evicted_just_after_another_rack_took_it_is_not_read_again() {
    let mut scenario = racks(&[1, 1, 1]).at(0.0, LOAD_ALL);
    scenario.models[0].bytes /= 10;
    for step in 1..20 {
        let at = f64::from(step) * 0.03;
        let quit = scenario.clone().at(at, Step::Cancel(Who::Host(0), 0));
        play(quit.at(at + 0.2, Step::Evict(Who::Host(0), 0)).at(at + 0.201, load(0)));
    }
}

#[test]
fn a_lone_importer_goes_around_an_exit_that_is_corrupt() {
    let holders = racks(&[3, 1]).at(0.0, Step::Hold(Who::Rack(0), 0, 1.0));
    let corrupt = for_good(Who::Host(1), Fault::Corrupt(1.0));
    assert_copies_at_most(0.0, holders.at(0.1, load(3)).at(1.0, corrupt));
}

#[test]
fn a_planner_that_keeps_freezing_is_passed_over() {
    // Host 0 starts first, and so is senior. Host 2 is gone, and every roll call waits for it.
    let mut scenario = racks(&[3]).at(0.0, load(0)).at(0.2, load(2)).at(0.4, load(1));
    scenario.fleet.cold_agents = true;
    scenario =
        scenario.at(0.6, for_good(Who::All, Fault::NoEtcd)).at(0.6, for_good(Who::Host(2), Fault::Freeze));
    let pause = |scenario: Scenario, n| {
        scenario.at(f64::from(n) * 2.6 + 0.6, for_seconds(1.8, Who::Host(0), Fault::Freeze))
    };
    for report in play((0..40).fold(scenario, pause)) {
        assert!(report.slowest(false) < 60.0, "{report}");
    }
}

#[test]
fn a_flapping_loader_whose_holder_cannot_be_called_goes_alone() {
    let mut scenario = racks(&[2, 2]).at(0.0, Step::Hold(Who::Host(1), 0, 1.0));
    scenario = scenario.at(0.0, for_good(Who::Host(1), Fault::Cut(Cut::From(3)))).at(0.1, load(3));
    scenario.models[0].bytes /= 10;
    let pause = |scenario: Scenario, n| {
        scenario.at(f64::from(n) * 3.0 + 0.5, for_seconds(1.5, Who::Host(3), Fault::Freeze))
    };
    for report in play((0..50).fold(scenario, pause)) {
        assert!(report.slowest(true) < 100.0, "it loaded only once it had stopped flapping: {report}");
    }
}

#[test]
fn a_chunk_that_was_both_held_and_granted_when_its_domain_joined_can_be_read_again() {
    // The holder is back only once the loader has begun its reads, which take 10 s.
    let mut scenario = racks(&[2]).at(0.0, Step::Hold(Who::Host(1), 0, 1.0));
    scenario = scenario.at(0.0, for_seconds(2.0, Who::Host(1), Fault::Crash)).at(0.0, load(0));
    scenario.models[0] = Model { bytes: 1_000_000, files: 1, chunk_bytes: 500_000 };
    scenario.fleet.storage_per_node = 100_000.0;
    // The domain's planner starts afresh. All is evicted while the fleet planner still remembers its joining.
    let rejoined = scenario.at(5.0, for_seconds(1.6, Who::All, Fault::Freeze));
    for at in (14..26).map(|halves| f64::from(halves) / 2.0) {
        play(rejoined.clone().at(at, Step::Evict(Who::All, 0)).at(at + 0.01, load(0)));
    }
}

#[test]
fn an_outcast_that_must_read_is_not_granted_what_it_holds() {
    let mut scenario = racks(&[4]).at(0.0, Step::Hold(Who::Host(0), 0, 0.5)).at(0.0, load(0));
    scenario.fleet.cold_agents = true;
    let others = || Who::Hosts(vec![1, 2, 3]);
    let scenario = scenario.at(0.0, for_good(Who::Host(0), Fault::Corrupt(1.0)));
    play(scenario.at(0.0, for_good(others(), Fault::NoStorage)).at(0.2, Step::Load(others(), 0)));
}
