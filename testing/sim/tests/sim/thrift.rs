//! What is read and moved stays near one copy for each group of nodes that can reach each other.

use chainload_sim::{Cut, Fault, Scenario, Step, Who};

use crate::{LOAD_ALL, assert_copies_at_most, for_good, for_seconds, load, play, racks};

#[test]
fn a_fleet_reads_one_copy_and_each_uplink_takes_in_about_one() {
    for shape in [&[16, 16, 16][..], &[1, 3, 2, 5, 1, 1, 2, 4, 3, 2, 1, 7]] {
        for report in play(racks(shape).at(0.0, LOAD_ALL)) {
            assert!(report.storage_copies == 1.0 && report.received < 1.03, "{report}");
            assert!(report.uplink_copies < 1.25, "{report}");
        }
    }
}

#[test]
fn a_version_that_anyone_holds_is_not_read() {
    assert_copies_at_most(
        0.0,
        racks(&[4, 4, 4]).at(0.0, Step::Hold(Who::Host(11), 0, 1.0)).at(0.1, LOAD_ALL),
    );
}

#[test]
fn a_cancelled_load_wastes_no_read() {
    let cancelled = racks(&[4, 4]).at(0.0, load(0)).at(2.0, Step::Cancel(Who::Host(0), 0));
    assert_copies_at_most(1.0, cancelled.at(10.0, Step::Load(Who::Rack(1), 0)));
}

#[test]
fn losing_planners_with_etcd_down_starts_no_stampede() {
    for (who, fault) in [(Who::FleetPlanner, Fault::Crash), (Who::DomainPlanner(1), Fault::Freeze)] {
        let no_etcd = racks(&[8, 8, 8]).at(0.0, for_good(Who::All, Fault::NoEtcd)).at(0.1, LOAD_ALL);
        assert_copies_at_most(1.2, no_etcd.at(2.0, for_good(who, fault)));
    }
}

#[test]
fn deputies_find_each_other_when_etcd_and_all_the_senior_seats_are_gone() {
    let no_etcd = racks(&[3; 16]).at(0.0, for_good(Who::All, Fault::NoEtcd)).at(0.1, LOAD_ALL);
    let crash = |scenario: Scenario, rack| scenario.at(1.5, for_good(Who::DomainPlanner(rack), Fault::Crash));
    assert_copies_at_most(1.3, (0..12).fold(no_etcd, crash));
}

#[test]
fn deputies_find_each_other_when_more_senior_seats_are_gone_than_the_council_has_chairs() {
    let no_etcd = racks(&[2; 40]).at(0.0, for_good(Who::All, Fault::NoEtcd)).at(0.1, LOAD_ALL);
    let crash = |scenario: Scenario, rack| scenario.at(1.5, for_good(Who::DomainPlanner(rack), Fault::Crash));
    assert_copies_at_most(1.5, (0..32).fold(no_etcd, crash));
}

#[test]
fn domains_that_are_cut_off_from_etcd_and_the_whole_council_read_one_copy_between_them() {
    let island = Who::Hosts((60..68).collect());
    let no_etcd = racks(&[2; 100]).at(0.0, for_good(Who::All, Fault::NoEtcd));
    let scenario =
        no_etcd.at(0.0, for_good(island.clone(), Fault::Cut(Cut::Both))).at(0.1, Step::Load(island, 0));
    let copies = play(scenario).iter().map(|report| report.storage_copies).fold(0.0, f64::max);
    chainload_abilities::known_bug("P7b", "copies", || assert!(copies <= 1.5, "{copies} copies"));
}

#[test]
fn an_emptied_etcd_starts_no_stampede() {
    let emptied = for_seconds(0.0, Who::All, Fault::EtcdEmptied);
    assert_copies_at_most(1.2, racks(&[8, 8, 8]).at(0.0, LOAD_ALL).at(1.5, emptied));
}

#[test]
fn storage_that_returns_is_read_once() {
    let outage = for_seconds(20.0, Who::All, Fault::NoStorage);
    assert_copies_at_most(1.2, racks(&[8, 8, 8]).at(0.0, LOAD_ALL).at(1.0, outage));
}

#[test]
fn a_rack_that_is_cut_off_costs_at_most_one_more_copy() {
    let cut = for_good(Who::Rack(1), Fault::Cut(Cut::Both));
    assert_copies_at_most(2.05, racks(&[8, 8, 8]).at(0.0, LOAD_ALL).at(1.0, cut));
}

#[test]
fn a_bad_source_fails_every_load_without_each_reading_it() {
    for report in play(racks(&[8, 8]).at(0.0, for_good(Who::All, Fault::BadSource(50))).at(0.1, LOAD_ALL)) {
        assert!(report.failed_loads == 16 && report.storage_copies < 1.0, "{report}");
    }
}

#[test]
fn nothing_is_read_until_a_holder_has_had_time_to_answer_the_roll_call() {
    // A domain's planner waits 1 s for the silent, and the fleet's 0.4 s.
    for (shape, late) in [(&[3][..], 0.8), (&[2, 1], 0.3)] {
        let held = racks(shape).at(0.0, Step::Hold(Who::Host(2), 0, 1.0));
        let dozing = held.at(0.0, for_seconds(late, Who::Host(2), Fault::Freeze));
        assert_copies_at_most(0.0, dozing.at(0.0, load(0)));
    }
}
