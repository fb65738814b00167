//! Hosts that load only parts of a version.

use std::ops::Range;

use chainload_sim::{Fault, Fleet, Model, Scenario, Split, Step, Time, Who, run};

use crate::{for_seconds, load, play, racks};

pub fn load_part(host: usize, chunks: Range<u32>) -> Step {
    Step::LoadPart(Who::Host(host), 0, chunks.collect())
}

/// Replicas of four hosts, each of which needs 33.3 s for its 32.5%. Storage needs 32 s.
fn split_replicas() -> Scenario {
    let fleet = Fleet { uplink: 5e6, ..Fleet::larkspur(vec![16, 16, 16, 8, 4, 2, 2], 10_000.0) };
    let scenario = Scenario::new(fleet, Model { bytes: 128_000_000, files: 200, chunk_bytes: 32_000 });
    (0..64).fold(scenario, |scenario, host| {
        scenario.at(0.0, Step::LoadPart(Who::Host(host), 0, Split::Stages.part((host as u32 % 4, 4), 4000)))
    })
}

#[test]
fn split_replicas_load_near_their_floor() {
    let report = run(&split_replicas(), false).unwrap();
    assert!(report.slowest(false) <= 33.3 * 1.15, "{report}");
    assert!(report.storage_copies <= 1.02 && report.uplink_copies <= 1.02, "{report}");
}

#[test]
fn split_replicas_go_round_their_faults() {
    let scenario = split_replicas()
        .at(5.0, for_seconds(20.0, Who::Hosts(vec![5, 57]), Fault::Slow(0.05)))
        .at(8.0, for_seconds(20.0, Who::Hosts(vec![22, 63]), Fault::Freeze))
        .at(12.0, for_seconds(5.0, Who::Heads(2), Fault::Crash));
    let report = run(&scenario, false).unwrap();
    assert!(report.slowest(false) <= 33.3 * 1.3 && report.storage_copies <= 1.15, "{report}");
}

#[test]
fn whole_loads_and_parts_feed_each_other() {
    let parts = |scenario: Scenario, at| scenario.at(at, load_part(0, 0..250)).at(at, load_part(2, 150..400));
    for (parts_at, whole_at) in [(0.0, 30.0), (30.0, 0.0), (0.0, 0.0)] {
        for report in play(parts(racks(&[2, 2, 1]), parts_at).at(whole_at, load(3)).at(whole_at, load(4))) {
            assert!(report.waits.len() == 4 && report.storage_copies <= 1.02, "{report}");
        }
    }
}

#[test]
fn what_nobody_wants_is_not_read_and_a_wider_part_fetches_only_the_rest() {
    let scenario = racks(&[2, 1]).at(0.0, load_part(0, 0..100)).at(0.0, load_part(2, 50..150));
    for report in play(scenario.at(1.0, load_part(0, 80..200))) {
        // Manifests count too. One chunk more would add a three-hundredth.
        assert!(report.storage_copies == 0.5 && report.received < 1.002, "{report}");
    }
}

#[test]
fn a_part_that_waits_a_minute_for_the_only_head_does_not_read_unbidden() {
    let mut scenario = Scenario { starved: Time::from_secs(300), ..racks(&[2, 2]) };
    (scenario.fleet.readers, scenario.fleet.storage_per_node) = (1, 500_000.0);
    let quarter = |host: u32| load_part(host as usize, host * 100..(host + 1) * 100);
    for report in play((0..4).fold(scenario, |scenario, host| scenario.at(0.0, quarter(host)))) {
        assert!(report.false_proofs.is_empty() && report.slowest(false) <= 110.0, "{report}");
    }
}

#[test]
fn a_denied_part_is_fed_by_a_whole_load_that_waits_for_other_chunks() {
    for shape in [&[2][..], &[1, 1]] {
        let down =
            |it: Scenario, chunk| it.at(0.0, for_seconds(100.0, Who::Host(0), Fault::ChunkErrors(chunk)));
        let mut scenario =
            (0..40).fold(racks(shape), down).at(0.0, for_seconds(100.0, Who::Host(1), Fault::Denied));
        scenario.models[0] = Model { bytes: 6_000_000, files: 1, chunk_bytes: 125_000 };
        // The whole load must wait for storage to be mended.
        scenario.starved *= 2;
        for report in play(scenario.at(0.1, load(0)).at(2.0, load_part(1, 40..48))) {
            assert!(
                report.waits.iter().any(|it| it.host == 1 && it.took.as_secs() < 60),
                "not served: {report}"
            );
        }
    }
}

#[test]
fn denied_parts_that_wait_their_turn_keep_near_the_cap() {
    let mut scenario = racks(&[7]).at(0.0, for_seconds(200.0, Who::Hosts((0..6).collect()), Fault::Denied));
    (scenario.fleet.readers, scenario.fleet.max_storage_rate) = (1, Some(750_000));
    let part = |it: Scenario, host: u32| it.at(0.1, load_part(host as usize, host * 60..host * 60 + 60));
    for report in play((0..6).fold(scenario, part)) {
        // They take 60 s of the cap.
        assert!(report.waits.len() == 6 && (50.0..100.0).contains(&report.slowest(true)), "{report}");
    }
}

#[test]
fn many_denied_parts_keep_to_the_cap() {
    let mut scenario = racks(&[17]).at(0.0, for_seconds(900.0, Who::Hosts((0..16).collect()), Fault::Denied));
    (scenario.fleet.readers, scenario.fleet.max_storage_rate) = (1, Some(20_000));
    scenario.starved *= 10;
    let part = |it: Scenario, host: u32| it.at(0.1, load_part(host as usize, host * 2..host * 2 + 2));
    let report = run(&(0..16).fold(scenario, part), false).map_err(|it| it.to_string()).unwrap();
    // They take 200 s of the cap.
    chainload_abilities::known_bug("P7d", "the cap is passed", || {
        assert!(report.slowest(true) > 180.0, "the cap is passed: {report}");
    });
}

#[test]
fn idle_agents_leave_a_denied_part_a_fortieth_of_the_cap() {
    let mut scenario = racks(&[2; 12])
        .at(0.0, for_seconds(200.0, Who::Host(1), Fault::Denied))
        .at(0.0, for_seconds(200.0, Who::All, Fault::ChunkErrors(0)));
    (scenario.fleet.readers, scenario.fleet.max_storage_rate) = (1, Some(1_000_000));
    // Its mate's part must wait for storage to be mended.
    scenario.starved *= 4;
    for report in play(scenario.at(0.1, load_part(0, 0..1)).at(2.0, load_part(1, 8..16))) {
        // It takes 1 s of the cap, and first waits 20 s for its turn.
        assert!(report.waits.iter().any(|it| it.host == 1 && it.took.as_secs() < 65), "held up: {report}");
    }
}

#[test]
fn a_load_that_waits_for_the_cap_does_not_starve_because_an_agent_has_died() {
    let mut scenario = racks(&[3]);
    scenario.models[0] = Model { bytes: 400_000, files: 1, chunk_bytes: 100_000 };
    scenario.fleet.max_storage_rate = Some(2500);
    let scenario =
        scenario.at(0.0, Step::Load(Who::All, 0)).at(45.0, crate::for_good(Who::Host(2), Fault::Crash));
    for report in play(scenario) {
        assert!(!report.notes.contains_key("backstop") && report.slowest(false) > 159.0, "{report}");
    }
}

#[test]
fn parts_take_turns_at_a_cap() {
    for shape in [&[1, 1][..], &[2]] {
        for [large, small] in [[0, 1], [1, 0]] {
            let mut scenario = racks(shape);
            scenario.fleet.max_storage_rate = Some(1_000_000);
            for report in play(scenario.at(0.1, load_part(large, 0..300)).at(2.0, load_part(small, 384..400)))
            {
                // It takes 2 s of the cap, and the other 37.
                assert!(report.waits.iter().any(|it| it.host == small && it.took.as_secs() < 8), "{report}");
            }
        }
    }
}

#[test]
fn a_part_that_only_another_rack_can_read_outlasts_a_mates_hopeless_one() {
    let scenario = racks(&[2, 2])
        .at(0.0, crate::for_good(Who::All, Fault::Lacks(3)))
        .at(0.0, crate::for_good(Who::Hosts(vec![0, 1, 2]), Fault::Lacks(0)))
        .at(0.6, load_part(1, 0..16));
    let is_served = |report: &chainload_sim::Report| report.waits.iter().any(|it| it.host == 1);
    assert!(play(scenario.clone()).iter().all(is_served));
    let served = play(scenario.at(0.1, load_part(0, 392..400))).into_iter().filter(is_served).count();
    assert_eq!(served, 6, "not served");
}

/// Each would need an inquiry of its own. The simulator checks the minute.
#[test]
fn forty_hopeless_parts_all_fail_in_time() {
    for shape in [&[4; 11][..], &[1; 41]] {
        let bad = racks(shape).at(0.0, crate::for_good(Who::All, Fault::BadSource(4)));
        let part = |it: Scenario, host: u32| it.at(0.1, load_part(host as usize, host * 8..host * 8 + 8));
        assert_eq!(run(&(0..40).fold(bad, part), false).unwrap().failed_loads, 40);
    }
}
