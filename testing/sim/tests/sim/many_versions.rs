//! A region comes back with many versions at once, and planning takes time.

use chainload_sim::{Cut, Fault, Fleet, Model, Report, Scenario, Step, Time, Who, run};

use crate::{LOAD_ALL, for_good, for_seconds, load, play, racks};

fn model(kb: u64) -> Model {
    Model { bytes: kb * 1000, files: 8, chunk_bytes: 32 << 10 }
}

/// Links of 1.25 MB/s, and a model that takes them 25.6 s.
fn region(racks: Vec<usize>) -> Scenario {
    Scenario::new(Fleet { cores: Some(1.0), ..Fleet::larkspur(racks, 10_000.0) }, model(32_000))
}

/// 64 racks restart, and each also wants two adapters of its own.
fn storm(at: f64) -> Scenario {
    (0..128)
        .fold(region(vec![1; 64]).at(0.0, LOAD_ALL), |it, number| it.with_adapter(at, number % 64, 20_000))
}

fn elections(report: &Report) -> u64 {
    report.notes["Domain election"] + report.notes["Fleet election"]
}

#[test]
fn adapters_hardly_delay_a_restart() {
    let report = run(&storm(0.0), false).unwrap();
    assert!(
        report.slowest(false) < 25.6 * 1.15 && report.median() < 3.0 && report.storage_copies < 1.001,
        "{report}"
    );
}

#[test]
fn a_planner_that_pauses_amid_many_versions_costs_each_only_a_few_elections() {
    let report = run(&storm(3.0).at(3.1, for_seconds(2.0, Who::FleetPlanner, Fault::Freeze)), false).unwrap();
    assert!(elections(&report) < 129 * 16 && report.storage_copies < 1.05, "{report}");
    assert!(report.slowest(false) < 25.6 * 1.3, "{report}");
}

#[test]
fn a_small_version_costs_no_more_calls_in_a_large_fleet() {
    let calls = |shape: &[usize], count: u32| {
        let later = |it: Scenario, number| it.with_adapter(f64::from(number), 1, 20_000);
        let reports = play((0..count).fold(racks(shape), later));
        reports.iter().map(|report| report.calls).max().unwrap()
    };
    for shape in [&[2; 2][..], &[8; 12]] {
        // One to each planner, and a summons from each that may cross it.
        assert!(calls(shape, 11) - calls(shape, 1) <= 10 * 4, "in {shape:?}");
    }
}

#[test]
fn an_idle_holder_is_found_among_many_who_are_never_summoned() {
    let scenario = racks(&[4; 8]).at(0.0, Step::Hold(Who::Host(30), 0, 1.0)).at(1.0, load(1));
    for report in play(scenario) {
        // The two, their planners, and the fleet's.
        assert!(report.storage_copies == 0.0 && report.notes["Domain election"] <= 5, "{report}");
    }
}

/// Hosts 10 to 23 each hold this share of a small version.
fn held_widely(share: f64) -> Scenario {
    let scenario = Scenario { models: vec![model(300)], ..region(vec![1; 24]) };
    scenario.at(0.0, Step::Hold(Who::Hosts((10..24).collect()), 0, share))
}

#[test]
fn a_latecomer_has_only_one_of_many_holders_summoned() {
    let scenario = (0..10).fold(held_widely(1.0), |it, host| it.at(1.0 + 5.0 * host as f64, load(host)));
    for report in play(scenario) {
        // Its own rack, a holder's, and the planner's. The first may come before the lists.
        assert!(report.storage_copies == 0.0 && report.notes["Fleet election"] <= 10 * 3 + 5, "{report}");
    }
}

#[test]
fn holders_are_summoned_until_one_can_supply_the_version() {
    let others = || Who::Hosts((11..24).collect());
    let faults = [Fault::Freeze, Fault::Crash, Fault::Cut(Cut::Both)];
    let struck = faults.map(|it| held_widely(1.0).at(1.0, load(1)).at(5.99, for_good(others(), it)));
    let partial = held_widely(0.1).at(0.0, Step::Hold(Who::Host(9), 0, 1.0));
    for scenario in struck.into_iter().chain([partial]) {
        for report in play(scenario.at(6.0, load(0))) {
            assert!(report.storage_copies == 0.0 && report.slowest(false) < 5.0, "{report}");
        }
    }
}

/// Storage needs 52.3 s for them all, and more than half of the servers want one of four.
#[test]
fn the_most_wanted_of_twenty_models_end_first() {
    let sizes = [320, 140, 140, 32, 140, 140, 32, 140, 70, 140, 32, 70, 140, 32, 70, 140, 70, 32, 140, 70];
    let mut scenario = Scenario { models: sizes.map(|it| model(it * 100)).into(), ..region(vec![8; 5]) };
    let wanted =
        [11, 5, 4, 3, 2].into_iter().chain([1; 15]).enumerate().flat_map(|(model, count)| vec![model; count]);
    for (number, model) in wanted.enumerate() {
        scenario = scenario.at(0.0, Step::Load(Who::Host(number * 17 % 40), model));
    }
    let report = run(&scenario, false).unwrap();
    // The goal is 32 s. That needs versions to take turns, where each now keeps a reader.
    assert!(report.median() < 36.0 && report.slowest(false) < 57.5, "{report}");
}

#[test]
fn a_version_that_begins_after_the_planners_pause_shares_the_cap() {
    let mut scenario =
        racks(&[1; 4]).at(0.0, LOAD_ALL).at(1.0, for_seconds(1.5, Who::FleetPlanner, Fault::Freeze));
    scenario.models.push(scenario.models[0]);
    scenario.fleet.max_storage_rate = Some(5_000_000);
    for report in play(scenario.at(3.0, Step::Load(Who::All, 1))) {
        // The two take 20 s of the cap.
        let end =
            report.waits.iter().map(|it| it.took.as_secs_f64() + 3.0 * it.model as f64).fold(0.0, f64::max);
        assert!(end > 19.0, "beyond the cap: {report}");
    }
}

/// 192 loads, among 64 racks whose planners have so much of a core.
fn storm_with_faults(cores: f64) -> Report {
    let mut scenario = storm(0.0)
        .at(3.0, for_seconds(20.0, Who::FleetPlanner, Fault::Slow(0.05)))
        .at(5.0, for_seconds(20.0, Who::Hosts(vec![10, 20]), Fault::Freeze))
        .at(7.0, for_seconds(5.0, Who::FleetPlanner, Fault::Crash));
    scenario.fleet.cores = Some(cores);
    run(&scenario, false).unwrap()
}

fn most_cpu(report: &Report) -> Time {
    report.traffic.iter().map(|it| it.cpu).max().unwrap()
}

#[test]
fn a_load_costs_the_busiest_planner_at_most_twelve_milliseconds_in_spite_of_faults() {
    let report = storm_with_faults(1.0);
    assert!(most_cpu(&report) <= Time::from_millis(12) * 192 && report.storage_copies <= 1.2, "{report}");
}

/// Little CPU stands for the many more racks and versions of a whole region.
#[test]
fn a_region_whose_planners_are_short_of_cpu_ends_its_loads_in_spite_of_faults() {
    let (prompt, late) = (storm_with_faults(1.0), storm_with_faults(0.03));
    assert!(most_cpu(&late) <= Time::from_millis(12) * 192 && late.storage_copies <= 1.2, "{late}");
    chainload_abilities::known_bug("N7", "lateness makes calls", || {
        assert!(
            late.calls * 4 <= prompt.calls * 5,
            "lateness makes calls: {} for {}",
            late.calls,
            prompt.calls
        );
    });
}

#[test]
fn servers_that_arrive_one_by_one_under_a_cap_shut_out_no_other_version() {
    let model = Model { bytes: 100_000_000, files: 1, chunk_bytes: 1_000_000 };
    let mut scenario = Scenario { models: vec![model], ..racks(&[4, 4]) };
    scenario.fleet.max_storage_rate = Some(1_000_000);
    let scenario = (0..7).fold(scenario, |it, host| it.at(host as f64 * 1.3, load(host)));
    for report in play(scenario.with_adapter(12.0, 7, 250_000)) {
        let adapter = report.waits.iter().find(|it| it.model == 1).unwrap();
        assert!(adapter.took.as_secs_f64() < 3.0, "{report}");
        assert!((99.5..103.0).contains(&report.slowest(false)), "{report}");
    }
}

#[test]
fn versions_of_few_chunks_that_begin_together_keep_to_the_cap() {
    let model = Model { bytes: 8_000_000, files: 1, chunk_bytes: 4_000_000 };
    let mut scenario = Scenario { models: vec![model; 6], ..racks(&[4, 4, 4]) };
    scenario.fleet.max_storage_rate = Some(2_000_000);
    for report in play((0..6).fold(scenario, |it, model| it.at(0.0, Step::Load(Who::All, model)))) {
        // The last chunk then has to be read, and to go round.
        assert!((23.5..31.0).contains(&report.slowest(false)), "{report}");
    }
}

#[test]
fn small_files_count_against_the_cap_at_their_own_size() {
    let model = Model { bytes: 100_000_000, files: 6, chunk_bytes: 1_000_000 };
    let mut scenario = Scenario { models: vec![model], skewed_files: true, ..racks(&[1]) };
    scenario.fleet.max_storage_rate = Some(1_000_000);
    for report in play(scenario.at(0.0, LOAD_ALL).with_adapter(10.0, 0, 100_000)) {
        let adapter = report.waits.iter().find(|it| it.model == 1).unwrap();
        assert!(adapter.took.as_secs_f64() < 3.0, "{report}");
    }
}
