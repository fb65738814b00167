//! One host, with memory for one of two models.

use chainload_cache::Priority;
use chainload_sim::{Fault, Memory, ModelId, Reader, Report, Scenario, Step, Time, Who};

use crate::{for_seconds, play, racks};

fn tight() -> Scenario {
    let scenario = racks(&[1]);
    let memory = Some(Memory { accel_bytes: 0, ram_bytes: 60_000_000 });
    Scenario { memory, models: scenario.models.repeat(2), ..scenario }
}

fn read(model: ModelId, seconds: u64) -> Step {
    Step::Run(Who::All, model, Reader::new(Time::from_secs(seconds)))
}

/// Whole seconds, in the order served.
fn waits(report: &Report, model: ModelId) -> Vec<u64> {
    report.waits.iter().filter(|wait| wait.model == model).map(|wait| wait.took.as_secs()).collect()
}

/// Fetching either takes 25 s, and a little.
const FETCH: u64 = 25;

#[test]
fn a_load_waits_for_a_lease_that_has_outlived_its_agent() {
    let scenario = tight().at(0.0, read(0, 1000)).at(30.0, for_seconds(1.0, Who::All, Fault::Crash));
    for report in play(scenario.at(40.0, read(1, 1)).at(60.0, Step::Cancel(Who::All, 0))) {
        assert_eq!(waits(&report, 1), [20 + FETCH]);
    }
}

#[test]
fn leases_that_always_overlap_do_not_starve_a_queued_load() {
    let stream = Reader { successors: Some(1), ..Reader::new(Time::from_secs(100)) };
    for report in play(tight().at(0.0, Step::Run(Who::All, 0, stream)).at(30.0, read(1, 1))) {
        assert!(matches!(waits(&report, 1)[..], [100..600]), "{:?}", report.waits);
    }
}

/// A server holds the model, a load is stuck behind it, and a worker restarts three times.
fn restarts() -> Scenario {
    let stuck = tight().at(0.0, read(0, 300)).at(30.0, read(1, 1));
    [50.0, 200.0, 300.0].into_iter().fold(stuck, |scenario, at| scenario.at(at, read(0, 1)))
}

#[test]
fn a_restarting_worker_does_not_wait_for_a_load_that_waits_for_its_server() {
    for report in play(restarts()) {
        assert_eq!(waits(&report, 0), [FETCH, 0, 0, 0]);
    }
}

/// The load needs the room of two models. Leases on one come and go, and a server keeps the other.
#[test]
fn nor_do_readers_of_another_version_in_its_way() {
    let mut scenario = tight().at(0.0, read(0, 300)).at(30.0, read(2, 40)).at(60.0, read(1, 1));
    scenario.models.push(scenario.models[0]);
    scenario.models[1].bytes *= 2;
    scenario.memory = Some(Memory { accel_bytes: 0, ram_bytes: 110_000_000 });
    for report in play((3..10).fold(scenario, |it, at| it.at(30.0 * f64::from(at), read(2, 40)))) {
        assert_eq!(waits(&report, 2)[1..], [0; 7]);
    }
}

#[test]
fn a_lasting_lease_that_a_load_can_fit_beside_neither_starves_it_nor_holds_back_its_own_readers() {
    let stream = Reader { successors: Some(1), ..Reader::new(Time::from_secs(10)) };
    let mut scenario =
        tight().at(0.0, read(2, 1000)).at(30.0, Step::Run(Who::All, 0, stream)).at(60.0, read(1, 1));
    scenario.models.push(scenario.models[0]);
    scenario.memory = Some(Memory { accel_bytes: 0, ram_bytes: 110_000_000 });
    for report in play((70..200).fold(scenario, |it, at| it.at(at.into(), read(2, 1)))) {
        assert!(matches!(waits(&report, 1)[..], [30..200]), "{:?}", report.waits);
        assert_eq!(waits(&report, 2)[1..], [0; 130]);
    }
}

#[test]
fn readers_of_a_pinned_version_never_wait() {
    let pin = |pinned| Step::Pin(Who::All, 0, pinned);
    // A third model leaves the stuck load room beside the pinned one, so it is not the pin that it waits for.
    let mut scenario = restarts().at(26.0, pin(true)).at(26.0, read(2, 300)).at(310.0, pin(false));
    scenario.models.push(scenario.models[0]);
    scenario.memory = Some(Memory { accel_bytes: 0, ram_bytes: 110_000_000 });
    for report in play(scenario) {
        assert_eq!(waits(&report, 0), [FETCH, 0, 0, 0]);
    }
}

#[test]
fn nor_do_they_wait_during_a_drain_of_another_version() {
    let stream = Reader { successors: Some(1), ..Reader::new(Time::from_secs(10)) };
    let mut scenario = tight().at(0.0, read(2, 1)).at(29.0, Step::Pin(Who::All, 2, true));
    scenario = scenario.at(30.0, Step::Run(Who::All, 0, stream)).at(60.0, read(1, 1));
    scenario.models.push(scenario.models[0]);
    scenario.memory = Some(Memory { accel_bytes: 0, ram_bytes: 110_000_000 });
    for report in play((70..200).fold(scenario, |it, at| it.at(at.into(), read(2, 1)))) {
        assert_eq!(waits(&report, 2)[1..], [0; 130]);
    }
}

#[test]
fn a_queued_prefetch_holds_back_no_reader_and_starts_when_the_leases_end() {
    let prefetch = Reader { priority: Priority::Prefetch, ..Reader::new(Time::ZERO) };
    let stuck = tight().at(0.0, read(0, 300)).at(30.0, Step::Run(Who::All, 1, prefetch));
    for report in play([50.0, 200.0, 300.0].into_iter().fold(stuck, |it, at| it.at(at, read(0, 1)))) {
        assert_eq!(waits(&report, 0), [FETCH, 0, 0, 0]);
        assert_eq!(waits(&report, 1), [FETCH + 300 - 30 + FETCH]);
    }
}

/// The load needs the room of two models. Leases on one come and go, and the other takes minutes to fetch.
#[test]
fn readers_do_not_wait_for_a_load_that_waits_for_another_load() {
    let mut scenario = tight().at(0.0, read(2, 1)).at(29.0, for_seconds(300.0, Who::All, Fault::Slow(0.01)));
    scenario = scenario.at(30.0, read(0, 1)).at(60.0, read(1, 1));
    scenario.models.push(scenario.models[0]);
    scenario.models[1].bytes *= 2;
    scenario.memory = Some(Memory { accel_bytes: 0, ram_bytes: 110_000_000 });
    for report in play((7..30).fold(scenario, |it, at| it.at(10.0 * f64::from(at), read(2, 1)))) {
        assert_eq!(waits(&report, 2)[1..], [0; 23]);
    }
}

#[test]
fn a_prefetch_that_has_yielded_does_not_come_back_beside_a_reader_of_another_part() {
    chainload_sim::run(&chainload_sim::Family::Parts.draw_in_order(95_000_227, 0), false).unwrap();
}

#[test]
fn a_part_may_be_refused_for_what_a_reader_is_loading_into_its_pinned_copy() {
    for order in 1..5 {
        chainload_sim::run(&chainload_sim::Family::Parts.draw_in_order(357, order), false).unwrap();
    }
}
