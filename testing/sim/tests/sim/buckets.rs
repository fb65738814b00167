//! A store whose reads each wait for their first byte, and some of them for seconds.

use chainload_sim::{Bucket, ms};

use super::*;

const NO_TAIL: Bucket = Bucket { late_share: 0.0, ..Bucket::USUAL };

/// Links that take 20 s for the model, at 380 chunks a second.
fn fleet(shape: &[usize], bucket: Bucket) -> Scenario {
    let mut fleet = Fleet::larkspur(shape.to_vec(), 1000.0);
    (fleet.storage_per_node, fleet.bucket) = (fleet.link, Some(bucket));
    Scenario::new(fleet, Model { bytes: 250_000_000, files: 30, chunk_bytes: 32 << 10 }).at(0.1, LOAD_ALL)
}

#[track_caller]
fn assert_within(floors: f64, copies: f64, scenario: Scenario) {
    let limit = scenario.floor() * floors;
    for report in play(scenario) {
        assert!(report.slowest(false) <= limit && report.storage_copies <= copies, "{report}");
    }
}

#[test]
fn jitter_costs_little_time_and_no_bytes() {
    for shape in [&[2, 1, 1][..], &[4], &[1]] {
        assert_within(1.1, 1.001, fleet(shape, NO_TAIL));
    }
}

#[test]
fn reads_that_take_seconds_are_made_by_another_rack() {
    for shape in [&[2, 1, 1][..], &[3; 4]] {
        assert_within(1.2, 1.021, fleet(shape, Bucket::USUAL));
    }
}

#[test]
fn a_store_that_is_often_late_is_asked_for_little_more() {
    let bucket = Bucket { late_share: 0.1, tail: (ms(1000), ms(3000)), ..Bucket::USUAL };
    assert_within(1.3, 1.021, fleet(&[2, 1, 1], bucket));
}

#[test]
fn one_rack_waits_for_its_latest_read_and_for_no_other() {
    assert_within(1.3, 1.001, fleet(&[4], Bucket { tail: (ms(3000), ms(5000)), ..Bucket::USUAL }));
}

#[test]
fn one_host_reads_ten_gigabytes_a_second() {
    let mut fleet = Fleet::larkspur(vec![1], 1.0);
    (fleet.storage_per_node, fleet.storage_latency, fleet.bucket) = (fleet.link, Time::ZERO, Some(NO_TAIL));
    let model = Model { bytes: 100_000_000_000, files: 20, chunk_bytes: 4 << 20 };
    assert_within(1.25, 1.001, Scenario::new(fleet, model).at(0.1, LOAD_ALL));
}

#[test]
fn heads_that_share_the_stores_limit_fill_it() {
    let mut scenario = fleet(&[4; 4], Bucket::USUAL);
    (scenario.fleet.storage, scenario.fleet.link) = (scenario.fleet.link, scenario.fleet.link * 1.25);
    assert_within(1.2, 1.021, scenario);
}
