//! Blank agents that give up on the registry, and later meet.

use chainload_sim::{Bucket, Fault, Fleet, Model, Report, Scenario, Time, Who, run};

use crate::{LOAD_ALL, for_good, for_seconds};

const HOSTS: usize = 64;

/// As with 400 servers and chunks of 4 MiB, storage needs 13 s to give each agent one.
fn blank_fleet(chunks: u64) -> Scenario {
    let storage = (HOSTS << 17) as f64 / 13.0;
    let fleet =
        Fleet { cold_agents: true, readers: 5, storage, ..Fleet::larkspur(vec![8; HOSTS / 8], 10_000.0) };
    Scenario::new(fleet, Model { bytes: chunks << 17, files: 5, chunk_bytes: 1 << 17 })
}

/// Each agent finds etcd within two seconds of its return.
fn with_etcd_late(seconds: f64, scenario: Scenario) -> Report {
    let outage =
        |host| for_seconds(seconds + (host * 37 % 100) as f64 / 50.0, Who::Host(host), Fault::NoEtcd);
    let scenario = (0..HOSTS).fold(scenario, |it, host| it.at(0.0, outage(host)));
    run(&scenario.at(0.0, LOAD_ALL), false).unwrap()
}

#[test]
fn what_lone_agents_have_read_is_of_use_when_they_meet() {
    let report = with_etcd_late(40.0, blank_fleet(80));
    assert!(report.storage_copies <= 1.5, "{report}");
}

#[test]
fn lone_agents_give_up_reads_that_are_still_queued_soon_after_they_meet() {
    // Their first reads alone come to 3.2 copies.
    let report = with_etcd_late(32.0, blank_fleet(20));
    assert!(report.storage_copies <= 2.5, "{report}");
}

#[test]
fn lone_agents_finish_if_the_registry_never_comes() {
    let report =
        run(&blank_fleet(5).at(0.0, for_good(Who::All, Fault::NoEtcd)).at(0.0, LOAD_ALL), false).unwrap();
    assert_eq!(report.waits.len(), HOSTS);
}

#[test]
fn a_lone_agent_soon_makes_up_for_a_store_whose_first_bytes_are_late() {
    let first_byte = (Time::from_millis(2200), Time::from_millis(2300));
    let bucket = Some(Bucket { first_byte, late_share: 0.0, ..Bucket::USUAL });
    let fleet = Fleet { cold_agents: true, bucket, ..Fleet::larkspur(vec![1], 1000.0) };
    let scenario = Scenario::new(fleet, Model { bytes: 160 << 17, files: 5, chunk_bytes: 1 << 17 });
    let report = run(&scenario.at(0.0, for_good(Who::All, Fault::NoEtcd)).at(0.0, LOAD_ALL), false).unwrap();
    assert!(report.slowest(true).max(report.slowest(false)) < 120.0, "{report}");
}
