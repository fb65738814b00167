//! Links that were always hundreds of times slower than their neighbours', with plain queues. Nothing fails.

use chainload_abilities::known_bug;
use chainload_sim::{Fleet, Model, Scenario, Step, Time, Who};

use crate::{LOAD_ALL, assert_copies_at_most, load, play, racks};

/// A chunk takes 10 s on such a link, and its queue 0.6 s.
const SLOW: f64 = 0.002;

fn fleet(sizes: &[usize], speeds: &[f64]) -> Scenario {
    let mut scenario = racks(sizes);
    scenario.models =
        [1_500_000, 1_000_000].map(|bytes| Model { bytes, files: 1, chunk_bytes: 250_000 }).into();
    (scenario.fleet.small_first, scenario.fleet.buffer_bytes) = (false, 15_000);
    (scenario.fleet.node_speeds, scenario.fleet.storage_per_node) = (speeds.into(), scenario.fleet.link);
    scenario
}

#[track_caller]
fn assert_no_proof(scenario: Scenario) {
    for report in play(scenario) {
        assert_eq!(report.false_proofs, [""; 0]);
    }
}

#[test]
fn slow_nodes_go_no_minute_without_a_chunk_and_nor_do_their_fast_mates() {
    for (late, is_warm) in [(0.0, false), (3.0, false), (3.0, true), (20.0, true)] {
        let scenario = fleet(&[3, 3, 2], &[1.0, SLOW, SLOW, SLOW, 1.0, 1.0, SLOW, 1.0]);
        let (scenario, start) =
            if is_warm { (scenario.at(0.0, Step::Load(Who::All, 1)), 150.0) } else { (scenario, 0.0) };
        assert_no_proof(scenario.at(start, load(0)).at(start + late, LOAD_ALL));
    }
}

/// A lane stays with a slow node until it says that its own link is the limit. Single runs vary widely, so this takes their mean.
#[test]
fn fast_nodes_do_not_wait_for_the_lanes_of_swamped_mates() {
    let mut waits = Vec::new();
    for (sizes, speeds) in [
        (&[3, 3, 2][..], [1.0, SLOW, SLOW, SLOW, 1.0, 1.0, SLOW, 1.0]),
        (&[4, 4], [1.0, SLOW, SLOW, 1.0, 1.0, SLOW, 1.0, 1.0]),
    ] {
        for bytes in [1_500_000, 3_000_000, 5_000_000] {
            let mut scenario = fleet(sizes, &speeds).at(0.0, LOAD_ALL);
            (scenario.models[0].bytes, scenario.starved) = (bytes, scenario.starved * 2);
            for report in play(scenario) {
                let fast = report.waits.iter().filter(|wait| speeds[wait.host] > SLOW);
                waits.extend(fast.map(|wait| wait.took.as_secs_f64()).reduce(f64::max));
            }
        }
    }
    assert!(waits.iter().sum::<f64>() / (waits.len() as f64) < 13.0, "{waits:.0?}");
}

#[test]
fn a_fast_node_whose_peers_are_all_slow_does_not_take_their_queues_for_its_own() {
    for late in [0.0, 3.0, 8.0] {
        let mut scenario = fleet(&[3], &[SLOW, SLOW, 1.0]);
        (scenario.models[1].bytes, scenario.fleet.readers) = (20_000_000, 1);
        let scenario =
            scenario.at(0.0, Step::Load(Who::Host(2), 1)).at(0.0, Step::Hold(Who::Host(1), 0, 1.0));
        assert_no_proof(scenario.at(20.0, load(2)).at(20.0 + late, load(0)));
    }
}

/// It is granted a read while it has long been waiting for a slow mate's chunk.
#[test]
fn a_read_that_has_only_just_begun_says_nothing_of_a_fast_nodes_link() {
    let mut scenario = fleet(&[3], &[SLOW, SLOW, 1.0]);
    // Its mates' queues take 2.4 s, and two versions share their links.
    (scenario.fleet.buffer_bytes, scenario.starved) = (60_000, scenario.starved * 2);
    assert_no_proof(scenario.at(0.0, LOAD_ALL).at(1.0, Step::Load(Who::All, 1)));
}

/// It needs 10 s for the chunk, and as long again to pass it on.
#[test]
fn a_lender_that_was_always_slow_is_not_drowned_in_ballast() {
    let mut scenario = fleet(&[2], &[1.0, SLOW]);
    scenario.models[0].bytes = 20_000_000;
    for report in play(scenario.at(0.0, load(0))) {
        assert!(report.slowest(false) < 25.0, "{report}");
    }
}

/// To a loader, either looks just like a member that feeds it drop by drop.
#[test]
fn a_rack_whose_links_or_storage_are_slow_for_ten_minutes_reads_one_copy() {
    for (speeds, storage, late) in [(&[1.0, SLOW, SLOW][..], 1.0, 10.0), (&[], SLOW, 0.0)] {
        let mut scenario = fleet(&[3], speeds);
        (scenario.models[0].bytes, scenario.fleet.readers) = (15_000_000, 1);
        scenario.fleet.storage_per_node *= storage;
        assert_copies_at_most(1.0, scenario.at(0.0, load(0)).at(late, LOAD_ALL));
    }
}

/// On real links, a queue that messages keep full also drops calls to storage and to the registry.
#[test]
fn messages_leave_half_of_a_link_of_100_kilobits_to_chunks() {
    let speeds = vec![1.0, 4.0, 1.0, 4.0, 1.0, 16.0, 16.0, 16.0, 16.0, 16.0, 1.0, 4.0];
    let mut fleet = Fleet { node_speeds: speeds.clone(), ..Fleet::larkspur(vec![4, 4, 3, 1], 1.0) };
    (fleet.link, fleet.uplink, fleet.storage_per_node) = (12_500.0, 500e3, 200e3);
    (fleet.queue, fleet.buffer_bytes, fleet.small_first) = (Time::from_secs(2), 15_000, false);
    let model = Model { bytes: 200_000, files: 7, chunk_bytes: 4096 };
    let mut most = 0.0_f64;
    for report in play(Scenario::new(fleet, model).at(0.0, LOAD_ALL)) {
        for (traffic, speed) in report.traffic.iter().zip(&speeds) {
            // Each way, with the headers of a packet and of its acknowledgement.
            let bytes = (traffic.bytes + traffic.messages * 132) as f64 / 2.0;
            most = most.max(bytes / report.slowest(false) / (12_500.0 * speed));
        }
    }
    known_bug("P500", "of a link", || assert!(most < 0.5, "messages took {most:.2} of a link"));
}
