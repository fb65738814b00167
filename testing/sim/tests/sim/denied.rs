//! A load that storage denies does not fail while another node could supply it.

use chainload_sim::{Fault, Scenario, Step, Who};

use crate::{for_good, for_seconds, load, orders::in_every_round, play, racks};

fn part(host: usize, chunks: std::ops::Range<u32>) -> Step {
    Step::LoadPart(Who::Host(host), 0, chunks.collect())
}

/// Storage denies host 0.
#[track_caller]
fn assert_served(scenario: &Scenario) {
    for report in play(scenario.clone().at(0.0, for_seconds(600.0, Who::Host(0), Fault::Denied))) {
        assert!(
            report.waits.iter().any(|it| (it.host, it.model) == (0, 0) && it.took.as_secs() < 500),
            "not served: {report}"
        );
    }
}

#[test]
fn a_rack_that_is_judged_slow_still_gives_its_manifest() {
    let scenario = racks(&[1, 2]).at(0.0, Step::Load(Who::Rack(1), 0));
    let scenario = scenario.at(2.0, for_good(Who::Rack(1), Fault::Slow(0.02))).at(10.0, load(0));
    in_every_round(2, || assert_served(&scenario));
}

#[test]
fn a_bad_file_of_one_part_fails_no_load_of_another() {
    let mut scenario = racks(&[3]).at(0.0, part(0, 0..200)).at(0.0, for_good(Who::All, Fault::Lacks(3)));
    scenario.fleet.node_speeds = vec![0.1];
    scenario.fleet.storage_per_node = scenario.fleet.link;
    let scenario = scenario.at(1.0, part(1, 0..200)).at(4.0, part(2, 300..400));
    in_every_round(2, || assert_served(&scenario));
}

#[test]
fn a_part_does_not_fail_while_those_who_could_read_it_load_another() {
    let mut scenario = racks(&[1, 2]).at(0.0, part(1, 0..396)).at(0.0, part(2, 0..396));
    scenario.fleet.node_speeds = vec![1.0, 0.03, 0.03];
    let scenario = scenario.at(0.0, part(0, 396..400));
    in_every_round(2, || assert_served(&scenario));
}

#[test]
fn a_rack_that_has_dropped_a_version_does_not_wait_for_a_slow_one_to_read_it() {
    let mut scenario = racks(&[3, 1]).at(0.0, load(1)).at(20.0, Step::Evict(Who::All, 0));
    scenario.models[0].bytes /= 4;
    scenario.fleet.node_speeds = vec![1.0, 1.0, 1.0, 0.01];
    let scenario = scenario.at(0.0, for_seconds(600.0, Who::Host(0), Fault::Denied));
    let assert_prompt = |scenario: Scenario| {
        for report in play(scenario.at(60.0, load(0))) {
            let wait = report.waits.iter().find(|it| it.host == 0).unwrap();
            assert!(wait.took.as_secs() < 15, "held up: {wait:?}");
        }
    };
    assert_prompt(scenario.clone());
    in_every_round(2, || assert_prompt(scenario.clone().at(25.0, load(3))));
}

#[test]
fn a_large_fleet_finds_the_two_idle_nodes_that_can_read_a_version_between_them() {
    let mut scenario = racks(&[1; 22]).at(0.0, for_good(Who::Hosts((3..22).collect()), Fault::Denied));
    scenario.models[0].bytes /= 12;
    let scenario = scenario
        .at(0.0, for_good(Who::Host(1), Fault::Lacks(0)))
        .at(0.0, for_good(Who::Host(2), Fault::Lacks(1)));
    // Three versions in a row make planners take the fleet for a busy one.
    let scenario =
        (1..4).fold(scenario, |it, model| it.with_adapter(0.5, 1, 1000).at(1.0, Step::Load(Who::All, model)));
    let scenario = scenario.at(3.0, load(0)).at(3.0, load(5));
    in_every_round(16, || assert_served(&scenario));
}

/// The holder needs 140 s to send it, and the other rack cannot ask it unless it is the senior.
#[test]
fn no_load_fails_while_a_holder_whose_link_has_fallen_feeds_it() {
    let mut scenario = racks(&[3, 3]).at(0.0, Step::Load(Who::All, 1)).at(3.0, load(0));
    scenario.models = vec![chainload_sim::Model { bytes: 40 << 20, files: 1, chunk_bytes: 1 << 20 }; 2];
    let fleet = &mut scenario.fleet;
    (fleet.link, fleet.uplink, fleet.storage, fleet.storage_per_node) = (100e6, 200e6, 400e6, 100e6);
    fleet.set_queues(chainload_sim::ms(100), false);
    scenario.starved *= 3;
    let scenario = scenario
        .at(6.0, for_seconds(900.0, Who::Host(0), Fault::Slow(0.003)))
        .at(6.0, for_seconds(900.0, Who::All, Fault::Denied))
        .at(6.1, Step::Load(Who::Hosts((1..6).collect()), 0));
    for report in play(scenario) {
        assert_eq!(report.failed_loads, 0, "{report}");
    }
}
