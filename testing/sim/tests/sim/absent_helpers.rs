//! Storage refuses a load, and those who could feed it have yet to answer the planner.

use chainload_sim::Cut;

use super::*;

/// Storage refuses these hosts, and the first of them loads. It is back long after the load must have ended.
fn refused(sizes: &[usize], hosts: &[usize], at: f64) -> Scenario {
    let mut scenario = racks(sizes).at(0.0, for_seconds(100.0, Who::Hosts(hosts.to_vec()), Fault::Denied));
    scenario.models[0].bytes /= 50;
    scenario.at(at, load(hosts[0]))
}

/// Each host is the senior of its rack in some of the plays.
fn strike(host: usize, fault: Fault) -> Step {
    for_seconds(100.0, Who::Host(host), fault)
}

fn unplug(host: usize, scenario: Scenario) -> Scenario {
    scenario.at(0.9, strike(host, Fault::Cut(Cut::Both))).at(0.9, strike(host, Fault::NoEtcd))
}

#[track_caller]
fn assert_served(scenario: Scenario) {
    for report in play(scenario) {
        let is_soon = report.waits.iter().all(|wait| wait.took < Time::from_secs(30));
        assert!(report.failed_loads == 0 && report.waits.len() == 1 && is_soon, "not served: {report}");
    }
}

#[test]
fn a_refused_load_waits_for_the_successor_of_a_dead_senior() {
    let scenario = refused(&[1, 2], &[0], 1.0);
    for fault in [Fault::Crash, Fault::Freeze] {
        assert_served(scenario.clone().at(0.9, strike(1, fault)));
    }
    assert_served(unplug(1, scenario));
}

#[test]
fn a_refused_load_waits_for_a_far_host() {
    for sizes in [&[1, 1][..], &[2]] {
        assert_served(refused(sizes, &[0], 1.0).at(0.0, strike(1, Fault::Far(Time::from_millis(700)))));
    }
}

#[test]
fn a_refused_load_waits_for_lenders_whose_mate_is_unplugged() {
    for sizes in [&[4][..], &[1, 3]] {
        assert_served(unplug(3, refused(sizes, &[0], 1.0)));
    }
}

#[test]
fn a_refused_load_waits_for_a_successor_although_another_host_has_long_been_absent() {
    let mut scenario = refused(&[2, 1, 3], &[0], 1.0).at(0.9, strike(2, Fault::Cut(Cut::Both)));
    // The load takes half a minute.
    scenario.models[0].bytes *= 20;
    scenario.fleet.link = 700e3;
    for host in [1, 3] {
        scenario =
            scenario.at(25.0, strike(host, Fault::Cut(Cut::Both))).at(25.0, strike(host, Fault::NoEtcd));
    }
    for report in play(scenario) {
        assert!(report.failed_loads == 0 && report.waits.len() == 1, "not served: {report}");
    }
}

#[test]
fn a_load_that_nobody_can_supply_waits_only_for_the_absent_and_not_for_long() {
    let assert_fails_within = |seconds, others: &[Step]| {
        let scenario = racks(&[2, 2]).at(0.0, for_seconds(1.0 + seconds, Who::All, Fault::Denied));
        let scenario = others.iter().fold(scenario, |scenario, step| scenario.at(0.5, step.clone()));
        for report in play(scenario.at(1.0, load(0))) {
            assert_eq!(report.failed_loads, 1, "it waited until storage was mended: {report}");
        }
    };
    assert_fails_within(3.0, &[]);
    for fault in [Fault::Crash, Fault::Cut(Cut::Both)] {
        assert_fails_within(20.0, &[strike(2, fault), for_seconds(100.0, Who::All, Fault::NoEtcd)]);
    }
}

#[test]
fn a_refused_load_is_fed_from_behind_a_dead_senior_while_etcd_is_down() {
    let scenario = refused(&[1, 2], &[0], 1.0).at(0.5, for_seconds(100.0, Who::All, Fault::NoEtcd));
    assert_served(scenario.clone());
    chainload_abilities::known_bug("P9d", "not served", || {
        assert_served(scenario.at(0.9, strike(1, Fault::Crash)))
    });
}

#[test]
fn a_refused_load_is_fed_by_a_mate_that_has_lost_etcd() {
    let scenario = refused(&[3], &[0, 1], 13.0);
    assert_served(scenario.clone());
    assert_served(scenario.at(0.0, strike(2, Fault::NoEtcd)));
}

#[test]
fn a_refused_load_is_fed_by_a_mate_that_its_planner_cannot_reach() {
    let scenario = refused(&[3], &[0, 1], 1.0);
    assert_served(scenario.clone());
    let cut = strike(2, Fault::Cut(Cut::From(1)));
    assert_served(scenario.at(0.0, cut));
}

/// It leaves the registry, as one that is told to stop does, so it is not among the absent.
#[test]
fn loads_that_a_mate_feeds_wait_for_the_only_holder_to_restart() {
    // Before its first chunk has landed, and after.
    for at in [1.1, 2.0] {
        let mut scenario = racks(&[4]).at(0.0, Step::Hold(Who::Host(1), 0, 1.0));
        scenario.models[0].chunk_bytes = 4 << 20;
        let scenario = scenario
            .at(0.0, for_seconds(100.0, Who::All, Fault::Denied))
            .at(1.0, Step::Load(Who::Hosts(vec![0, 2, 3]), 0))
            .at(at, for_seconds(5.0, Who::Host(1), Fault::Crash))
            .at(at, for_seconds(0.1, Who::Host(1), Fault::EtcdEmptied));
        for report in play(scenario) {
            assert_eq!(report.failed_loads, 0, "{report}");
        }
    }
}

/// Storage refuses everyone, and all but the only holder load from 1 s on.
fn fed_by_one_holder(sizes: &[usize]) -> Scenario {
    let loaders = (0..sizes.iter().sum()).filter(|&it| it != 1).collect();
    racks(sizes)
        .at(0.0, Step::Hold(Who::Host(1), 0, 1.0))
        .at(0.0, for_seconds(300.0, Who::All, Fault::Denied))
        .at(1.0, Step::Load(Who::Hosts(loaders), 0))
}

#[test]
fn loads_that_a_mate_feeds_wait_20_seconds_for_the_only_holder_and_not_for_ever() {
    for (sizes, loads) in [(&[6][..], 5), (&[2, 2], 3)] {
        for fault in [Fault::Freeze, Fault::Cut(Cut::Both), Fault::Crash] {
            for (away, failed) in [(20.0, 0), (200.0, loads)] {
                for report in play(fed_by_one_holder(sizes).at(2.0, for_seconds(away, Who::Host(1), fault))) {
                    assert_eq!(report.failed_loads, failed, "{sizes:?}, {fault:?} for {away} s: {report}");
                }
            }
        }
    }
}

#[test]
fn a_load_that_begins_while_the_only_holder_restarts_waits_for_it() {
    let reports = play(fed_by_one_holder(&[2]).at(0.8, for_seconds(3.0, Who::Host(1), Fault::Crash)));
    chainload_abilities::known_bug("N503", "did not wait", || {
        reports.iter().for_each(|it| assert_eq!(it.failed_loads, 0, "it did not wait: {it}"))
    });
}

#[test]
fn denied_loads_wait_20_seconds_for_their_only_lender() {
    let denied = || Who::Hosts(vec![0, 1, 2, 4, 5]);
    let scenario = racks(&[6]).at(0.0, for_seconds(300.0, denied(), Fault::Denied));
    let scenario = scenario.at(1.0, Step::Load(denied(), 0));
    let assert_none_fails = |reports: &[Report]| {
        reports.iter().for_each(|it| assert_eq!(it.failed_loads, 0, "they did not wait: {it}"))
    };
    assert_none_fails(&play(scenario.clone()));
    let reports = play(scenario.at(3.0, for_seconds(20.0, Who::Host(3), Fault::Freeze)));
    chainload_abilities::known_bug("N504", "did not wait", || assert_none_fails(&reports));
}
