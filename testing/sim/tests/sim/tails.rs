//! Models with few chunks for their fleet, whose last ones need seconds to get round.

use std::collections::BTreeSet;

use super::*;

/// A floor is 25 s, and a chunk takes a link a tenth of a second. Storage needs 8 s.
fn assert_no_chunk_is_left_behind(ingest: Option<f64>) {
    let model = Model { bytes: 1_000_000_000, files: 5, chunk_bytes: 4 << 20 };
    let fleet = Fleet::larkspur(vec![12; 16], 312.5);
    let scenario = Scenario { ingest, ..Scenario::new(fleet, model) }.at(0.0, LOAD_ALL);
    let (report, mut read) = (run(&scenario, false).unwrap(), BTreeSet::new());
    let last_read = report.landings.iter().filter(|it| read.insert(it.chunk)).map(|it| it.at).max().unwrap();
    let stays = report.stays(&scenario);
    assert_eq!(stays.len(), 240);
    let (last_read, stay) = (last_read.as_secs_f64(), stays[239]);
    assert!(last_read < 15.0 && stay < 10.0, "read until {last_read} s, and one stayed for {stay} s");
}

#[test]
fn every_chunk_is_read_and_leaves_its_rack_in_time_to_get_round() {
    assert_no_chunk_is_left_behind(None);
}

#[test]
fn the_last_files_of_an_early_load_do_not_stay_in_the_racks_that_read_them() {
    assert_no_chunk_is_left_behind(Some(96e6));
}

/// Its mate has the lanes meanwhile, and no upload left to show that its link has healed.
#[test]
fn a_node_that_was_slow_for_a_moment_in_a_rack_of_two_catches_up() {
    let model = Model { bytes: 1_000_000_000, files: 5, chunk_bytes: 4 << 20 };
    let scenario = Scenario::new(Fleet::larkspur(vec![2; 6], 312.5), model).at(0.0, LOAD_ALL);
    let reports = play(scenario.at(4.0, for_seconds(3.0, Who::Host(5), Fault::Slow(0.2))));
    let slowest = reports.iter().map(|it| it.slowest(true)).fold(0.0, f64::max);
    assert!(slowest < 35.0, "held up for {slowest} s");
}

/// It relays at three quarters of its link's rate, which is too much for it to be judged slow.
#[test]
fn a_rack_peer_that_is_short_of_cpu_costs_the_others_little() {
    let mut fleet = Fleet { latency: chainload_sim::ms(1), ..Fleet::larkspur(vec![8; 4], 312.5) };
    fleet.set_queues(chainload_sim::ms(20), true);
    let model = Model { bytes: 2_048_000_000, files: 5, chunk_bytes: 4 << 20 };
    let scenario =
        Scenario::new(fleet, model).at(0.0, LOAD_ALL).at(0.0, for_good(Who::Host(5), Fault::SlowWork(0.75)));
    let ratio = run(&scenario, false).unwrap().over_floor(&scenario);
    chainload_abilities::known_bug("N409", "held up", || assert!(ratio < 1.15, "held up for {ratio} floors"));
}
