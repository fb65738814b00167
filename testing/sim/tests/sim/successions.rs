//! Planners go in mid-load, and others take over.

use chainload_sim::{Cut, Fault, Fleet, Model, Scenario, Step, Time, Who};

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

/// Every agent has just had several versions at once, so a planner that was busy would be kept.
#[test]
fn a_large_fleet_leaves_a_planner_that_is_late_with_cpu_to_spare() {
    let mut fleet = Fleet { small_first: false, cores: Some(1.0), ..Fleet::larkspur(vec![2; 20], 2500.0) };
    (fleet.storage, fleet.storage_per_node) = (12e6, 4e6);
    let mut scenario = Scenario::new(fleet, Model { bytes: 16_000_000, files: 10, chunk_bytes: 64 << 10 });
    for model in 1..=3 {
        scenario.models.push(Model { bytes: 20_000, files: 1, chunk_bytes: 20_000 });
        scenario = scenario.at(0.0, Step::Load(Who::All, model));
    }
    for fault in [Fault::Slow(0.02), Fault::Stutter(Time::from_millis(3500), Time::from_millis(300))] {
        for report in
            play(scenario.clone().at(5.0, LOAD_ALL).at(5.7, for_seconds(20.0, Who::FleetPlanner, fault)))
        {
            assert!(report.slowest(false) <= 8.0, "{report}");
        }
    }
}

/// Each is stopped for two sevenths of the time. The unluckiest has run for the floor of 25.6 s after 41 to 46.
#[test]
fn racks_go_on_importing_while_every_planner_keeps_changing() {
    let play = |seed| {
        let model = Model { bytes: 32_000_000, files: 30, chunk_bytes: 32 << 10 };
        let mut scenario = Scenario::new(Fleet::larkspur(vec![4; 8], 10_000.0), model).at(1.0, LOAD_ALL);
        let mut rng = fastrand::Rng::with_seed(seed);
        for host in 0..32 {
            let mut woke = 0.0;
            while woke < 85.0 {
                let (at, pause) = (woke + rng.f64() * 10.0, 1.0 + rng.f64() * 2.0);
                (scenario, woke) =
                    (scenario.at(at, for_seconds(pause, Who::Host(host), Fault::Freeze)), at + pause);
            }
        }
        chainload_sim::run(&Scenario { seed, ..scenario }, false).unwrap().slowest(true)
    };
    let waits = [0, 1, 2].map(play);
    assert!(waits.iter().sum::<f64>() / 3.0 <= 58.0, "{waits:?}");
}

#[test]
fn new_loads_of_a_large_fleet_do_not_wait_for_a_frozen_planner() {
    let model = || Model { bytes: 200_000, files: 1, chunk_bytes: 20_000 };
    let mut scenario = Scenario::new(Fleet::larkspur(vec![1; 20], 1000.0), model());
    scenario.models.extend((1..8).map(|_| model()));
    let load_four = |it: Scenario, at, first| {
        (first..first + 4).fold(it, |it, model| it.at(at, Step::Load(Who::All, model)))
    };
    let frozen = load_four(scenario, 0.0, 0).at(2.0, for_seconds(40.0, Who::FleetPlanner, Fault::Freeze));
    let scenario = load_four(frozen, 2.1, 4);
    crate::orders::in_every_round(8, || {
        play(scenario.clone()).iter().for_each(|it| assert!(it.slowest(false) <= 10.0, "held up: {it}"));
    });
}

#[test]
fn a_large_fleet_does_not_take_a_successor_without_power_for_busy() {
    let model = || Model { bytes: 200_000, files: 1, chunk_bytes: 20_000 };
    let fleet = Fleet { cold_agents: true, ..Fleet::larkspur(vec![1; 24], 1000.0) };
    let mut scenario = Scenario::new(fleet, model()).at(0.0, Step::Load(Who::Hosts(vec![0, 1]), 0));
    scenario.models.extend((1..8).map(|_| model()));
    let load_four = |it: Scenario, at, first| {
        (first..first + 4).fold(it, |it, model| it.at(at, Step::Load(Who::All, model)))
    };
    let dead = load_four(scenario, 1.0, 0).at(8.0, for_seconds(40.0, Who::Hosts(vec![0, 1]), Fault::Wipe));
    for report in play(load_four(dead, 8.1, 4)) {
        assert!(report.slowest(false) <= 7.0, "held up: {report}");
    }
}
