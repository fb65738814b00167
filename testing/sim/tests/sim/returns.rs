//! A restart with faults, cut down to one rule at a time. Healthy engines wait for no node that returns, heals or crawls.

use chainload_sim::{Cut, Fault, Fleet, Model, Scenario, Step, Who, ms, run};

use crate::{
    LOAD_ALL, for_seconds, load,
    orders::{in_every_round, round},
};

const SLOW: Fault = Fault::Slow(0.05);

/// The brief's restart at a ten-thousandth. With no fault, engines have their weights within 43 s.
fn restart(racks: &[usize]) -> Scenario {
    let fleet = Fleet { cold_agents: true, ..Fleet::larkspur(racks.into(), 10_000.0) };
    let model = Model { bytes: 64_000_000, files: 1200, chunk_bytes: 32 << 10 };
    Scenario { coded_size: 0.68, ingest: Some(3e6), ..Scenario::new(fleet, model) }
}

/// Host 16 plans for the fleet, and host 0 for the large rack.
fn one_large_rack() -> Scenario {
    restart(&[16, 4, 4]).at(0.0, load(16)).at(0.3, load(0)).at(0.6, LOAD_ALL)
}

/// An engine that has its weights after 51 s serves after 90. A larger fleet needs some of that.
#[track_caller]
fn assert_on_time(rounds: u64, scenario: Scenario) {
    assert_ingested_within(48.0, rounds, scenario);
}

#[track_caller]
fn assert_ingested_within(seconds: f64, rounds: u64, scenario: Scenario) {
    in_every_round(rounds, || assert_round_within(seconds, &scenario));
}

fn assert_round_within(seconds: f64, scenario: &Scenario) {
    let report = run(&Scenario { seed: round(), ..scenario.clone() }, false).unwrap();
    let last = report.waits.iter().filter(|it| !it.was_struck).max_by_key(|it| it.ingested).unwrap();
    assert!(last.ingested.as_secs_f64() <= seconds, "held up: {last:?}");
}

#[test]
fn a_late_rack_does_not_starve_behind_a_node_that_wakes() {
    let racks = [&[16][..], &[1; 13]].concat();
    let late = restart(&racks).at(0.0, Step::Load(Who::Hosts((16..29).collect()), 0));
    let late = |by| late.clone().at(by, Step::Load(Who::Rack(0), 0));
    assert_on_time(8, late(5.5).at(10.0, for_seconds(20.0, Who::Host(10), Fault::Freeze)));
    // This one puts off its first files for the others, which has a cost of its own.
    let later = late(8.5).at(12.0, for_seconds(18.0, Who::Host(10), Fault::Freeze));
    assert_ingested_within(51.0, 4, later);
}

#[test]
fn no_rack_waits_for_a_healed_one_whose_members_are_mostly_judged_slow() {
    let behind = for_seconds(8.0, Who::Rack(1), Fault::SlowUplink(0.05));
    let crash = for_seconds(5.0, Who::Hosts(vec![4, 20, 28, 36]), Fault::Crash);
    assert_on_time(16, restart(&[8; 5]).at(0.0, LOAD_ALL).at(10.0, behind).at(14.0, crash));
}

/// A slow planner that has been replaced is such a domain, until the fleet planner hears of that.
#[test]
fn a_large_rack_goes_around_a_slow_domain_of_one() {
    let scenario = restart(&[16, 16, 1]).at(0.0, load(0)).at(0.3, LOAD_ALL);
    assert_on_time(4, scenario.at(6.0, for_seconds(25.0, Who::Host(32), SLOW)));
}

#[test]
fn a_node_that_heals_in_quarantine_holds_up_nobody() {
    let strike = |fault| for_seconds(8.0, Who::Host(9), fault);
    assert_on_time(4, one_large_rack().at(6.0, strike(Fault::Cut(Cut::NoInbound))).at(6.0, strike(SLOW)));
}

#[test]
fn a_quarantined_node_does_not_halve_its_ring() {
    assert_on_time(4, one_large_rack().at(6.0, for_seconds(8.0, Who::Host(9), Fault::Corrupt(1.0))));
}

#[test]
fn a_planner_that_finds_itself_slow_stands_aside() {
    let slow = one_large_rack().at(6.0, for_seconds(20.0, Who::Hosts(vec![0, 8, 13]), SLOW));
    assert_on_time(16, slow.at(10.0, for_seconds(20.0, Who::Host(12), Fault::Freeze)));
}

/// A rack of one takes sixteen lanes, and the requests of the next wait in the queue that those make.
#[test]
fn racks_of_mixed_sizes_are_on_time_with_plain_queues() {
    let mut scenario = restart(&[&[16; 3][..], &[1; 11]].concat()).at(0.0, load(0)).at(0.3, LOAD_ALL);
    assert_on_time(1, scenario.clone());
    scenario.fleet.set_queues(ms(250), false);
    assert_on_time(4, scenario);
}

/// Each newcomer stalls those who began earlier, so by their chunks alone none would seem far enough behind to give way.
#[test]
fn the_first_racks_are_on_time_however_long_others_keep_starting() {
    let start = |host: usize| 19.0 * (host as f64 / 50.0).powi(2);
    let scenario = (0..50).fold(restart(&[2; 25]), |scenario, host| scenario.at(start(host), load(host)));
    assert_ingested_within(51.0, 2, scenario);
}
