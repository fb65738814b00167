//! One slow node must not set everyone's pace, and finding it must not cost a healthy fleet a read.

use chainload_sim::{Fault, Model, Scenario, Step, Who, ms};

use crate::{LOAD_ALL, assert_copies_at_most, for_good, load, play, racks};

const CRAWL: Fault = Fault::Slow(0.05);

/// Host 0 holds the model, and these load it.
fn held(sizes: &[usize], loaders: &[usize]) -> Scenario {
    racks(sizes).at(0.0, Step::Hold(Who::Host(0), 0, 1.0)).at(0.1, Step::Load(Who::Hosts(loaders.into()), 0))
}

#[test]
fn a_crawling_holder_is_not_waited_for() {
    for (sizes, at) in [(&[12][..], 0.0), (&[12], 1.0), (&[1, 11], 0.0), (&[1, 11], 1.0)] {
        // At the holder's pace it would take 80 s.
        for report in play(held(sizes, &[1, 2, 3]).at(at, for_good(Who::Host(0), CRAWL))) {
            assert!(report.slowest(false) < 12.0 && report.storage_copies < 1.05, "{report}");
        }
    }
}

#[test]
fn a_crawling_uplink_is_not_waited_for_though_its_planner_is_new() {
    // Only host 0 has seen its rack's uplink at full speed, and it seldom plans.
    let scenario = held(&[3, 4], &[3, 4]).at(0.0, for_good(Who::Host(0), Fault::SlowUplink(0.025)));
    // At the uplink's pace it would take 80 s.
    for report in play(scenario) {
        assert!(report.slowest(false) < 20.0, "{report}");
    }
}

#[test]
fn holders_behind_one_crawling_uplink_are_not_taken_for_the_loaders_own_limit() {
    let mut scenario = racks(&[4, 16, 16]).at(0.0, Step::Hold(Who::Rack(0), 0, 1.0));
    scenario.models[0] = Model { bytes: 160_000_000, files: 80, chunk_bytes: 256 << 10 };
    let scenario = scenario.at(0.1, Step::Load(Who::Hosts((4..36).collect()), 0));
    // The floor is 12.8 s, and at the uplink's pace it would take over 100.
    for report in play(scenario.at(3.0, for_good(Who::Host(0), Fault::SlowUplink(0.05)))) {
        assert!(report.slowest(false) < 18.0, "{report}");
    }
}

#[test]
fn a_crawling_loader_goes_back_to_its_holder() {
    assert_copies_at_most(0.25, held(&[4], &[1]).at(1.0, for_good(Who::Host(1), CRAWL)));
}

#[test]
fn the_reads_of_a_head_that_collapses_are_not_waited_for() {
    for sizes in [&[2][..], &[3, 3], &[2, 2, 1]] {
        let mut scenario = racks(sizes).at(0.0, LOAD_ALL).at(1.0, for_good(Who::Host(1), Fault::Slow(0.01)));
        scenario.fleet.storage_per_node = scenario.fleet.link;
        scenario.fleet.storage = scenario.fleet.link * 3.0;
        // Its reads in flight would take until 9 s or later.
        for report in play(scenario) {
            assert!(report.slowest(false) < 7.0, "{report}");
        }
    }
}

#[test]
fn a_healthy_node_is_not_blamed_for_its_only_rack_mate() {
    let mut scenario = racks(&[2, 2, 1]).at(0.0, LOAD_ALL).at(3.3, for_good(Who::Host(1), Fault::Slow(0.01)));
    scenario.fleet.storage_per_node = scenario.fleet.link;
    scenario.fleet.storage = scenario.fleet.link * 3.0;
    // Through its mate, the rest would take a minute.
    for report in play(scenario) {
        assert!(report.slowest(false) < 8.0, "{report}");
    }
}

#[test]
fn a_holder_that_is_busy_with_other_models_is_waited_for() {
    let mut scenario = held(&[16], &[1]);
    for model in 1..15 {
        scenario.models.push(scenario.models[0]);
        scenario = scenario.at(0.0, Step::Hold(Who::Host(0), model, 1.0));
        scenario = scenario.at(1.0, Step::Load(Who::Host(model + 1), model));
    }
    assert_copies_at_most(0.0, scenario);
}

#[test]
fn huge_chunks_of_another_model_do_not_look_like_an_idle_link() {
    let mut scenario = held(&[4], &[1]);
    scenario.models.push(Model { bytes: 100_000_000, files: 1, chunk_bytes: 25_000_000 });
    assert_copies_at_most(
        0.0,
        scenario.at(0.0, Step::Hold(Who::Host(0), 1, 1.0)).at(1.0, Step::Load(Who::Host(1), 1)),
    );
}

#[test]
fn an_uplink_that_was_always_narrow_is_no_failure() {
    for first in [load(2), Step::Load(Who::Rack(1), 0)] {
        let mut scenario = racks(&[2, 2]).at(0.0, first).at(100.0, load(3)).at(110.0, LOAD_ALL);
        scenario.fleet.uplink = scenario.fleet.link * 0.1;
        assert_copies_at_most(1.0, scenario);
    }
}

#[test]
fn a_link_that_was_always_narrow_is_no_failure() {
    let mut scenario = racks(&[2]).at(0.0, for_good(Who::Host(0), Fault::Slow(0.1))).at(0.0, load(0));
    scenario.fleet.storage_per_node = scenario.fleet.link;
    scenario.models.push(scenario.models[0]);
    assert_copies_at_most(1.0, scenario.at(50.0, Step::Load(Who::Host(1), 1)).at(60.0, load(1)));
}

#[test]
fn a_starved_node_that_waits_for_a_huge_chunk_does_not_go_alone() {
    let mut scenario = racks(&[3]).at(0.0, for_good(Who::Host(2), Fault::Starve(ms(600)))).at(0.1, LOAD_ALL);
    scenario.models[0] = Model { bytes: 64_000_000, files: 1, chunk_bytes: 32_000_000 };
    play(scenario);
}

#[test]
fn planners_do_not_stand_aside_for_huge_chunks() {
    let mut scenario = racks(&[2]).at(0.0, LOAD_ALL).at(0.0, Step::Load(Who::All, 1));
    scenario.models[0] = Model { bytes: 320_000_000, files: 1, chunk_bytes: 16_000_000 };
    scenario.models.push(Model { bytes: 160_000_000, files: 1, chunk_bytes: 4_000_000 });
    assert_copies_at_most(1.0, scenario);
}

#[test]
fn the_last_chunks_are_taken_back_from_a_crawling_lender() {
    let scenario = racks(&[4]).at(0.1, load(0)).at(1.0, for_good(Who::Host(3), Fault::Slow(0.0003)));
    for report in play(scenario) {
        assert!(report.slowest(false) < 20.0, "{report}");
    }
}

#[test]
fn a_lender_that_is_busy_with_huge_chunks_of_its_own_is_waited_for() {
    let mut scenario = racks(&[2]).at(0.0, Step::Load(Who::Host(1), 1)).at(0.5, load(0));
    scenario.models[0].bytes /= 10;
    scenario.models.push(Model { bytes: 80_000_000, files: 1, chunk_bytes: 40_000_000 });
    play(scenario);
}

#[test]
fn chunks_that_take_seconds_do_not_look_like_an_idle_link() {
    let mut scenario = racks(&[2]).at(0.0, Step::Hold(Who::Host(0), 0, 1.0)).at(0.1, load(1));
    scenario.models[0] = Model { bytes: 400_000_000, files: 1, chunk_bytes: 50_000_000 };
    assert_copies_at_most(0.0, scenario);
}
