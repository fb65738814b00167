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
