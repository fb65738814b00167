//! Scripted breaches of promise 5. Unlike a seed, each tells the same story after a change of timing.

use chainload_abilities::known_bug;
use chainload_sim::{Fault, Fleet, Model, Scenario, Step, Who, ms};

use crate::{
    LOAD_ALL, assert_copies_at_most, for_good, for_seconds, load,
    orders::{in_every_round, known_bug_in_some_round},
    play, racks,
};

#[test]
fn a_holder_that_registers_in_an_idle_rack_is_asked_before_a_chunk_is_read_again() {
    let mut scenario = racks(&[1, 2]).at(0.0, Step::Hold(Who::Host(2), 0, 1.0));
    scenario.fleet.cold_agents = true;
    // Host 1 is its rack's idle planner. Host 2 starts later, and has nothing to fetch.
    let scenario = scenario.at(0.0, load(1)).at(0.001, Step::Cancel(Who::Host(1), 0)).at(2.0, load(2));
    let scenario = scenario.at(0.5, load(0)).at(6.0, Step::Cancel(Who::Host(0), 0));
    play(scenario.at(6.5, Step::Evict(Who::Host(0), 0)).at(7.0, load(0)));
}

#[test]
fn a_link_at_six_or_seven_percent_is_no_failure() {
    let assert_no_failure = |share, sizes: &[usize]| {
        let mut scenario = racks(sizes).at(0.0, LOAD_ALL).at(1.0, for_good(Who::Host(1), Fault::Slow(share)));
        scenario.fleet.storage_per_node = scenario.fleet.link;
        scenario.fleet.storage = scenario.fleet.link * 3.0;
        play(scenario);
    };
    for (share, sizes) in [(0.06, &[2][..]), (0.07, &[2]), (0.06, &[2, 2])] {
        assert_no_failure(share, sizes);
    }
    in_every_round(32, || assert_no_failure(0.06, &[4]));
}

/// Small files, a slow disk or a cap on sending. The agents have loaded at full speed before.
#[test]
fn chunks_that_are_slow_for_another_reason_than_the_link_are_not_read_again() {
    for who in [Who::Host(0), Who::Hosts(vec![1, 2]), Who::All] {
        for (chunk_bytes, small_first) in
            [(125_000, true), (125_000, false), (1 << 20, true), (4 << 20, false)]
        {
            let mut scenario = racks(&[3]).at(0.0, Step::Load(Who::All, 1)).at(20.0, load(0));
            scenario.models.insert(0, Model { bytes: 12 << 20, files: 1, chunk_bytes });
            (scenario.fleet.storage_per_node, scenario.fleet.small_first) =
                (scenario.fleet.link, small_first);
            let scenario = scenario.at(29.0, for_good(who.clone(), Fault::SlowWork(0.02))).at(30.0, LOAD_ALL);
            for report in play(scenario) {
                assert!(report.rereads == 0 && report.false_proofs.is_empty(), "{who:?}: {report}");
            }
        }
    }
}

#[test]
fn a_lender_that_was_always_slow_is_waited_for() {
    for becomes_loader in [false, true] {
        let mut scenario = racks(&[2]).at(0.0, load(0));
        scenario.models[0] = Model { bytes: 2_000_000, files: 1, chunk_bytes: 500_000 };
        // A chunk takes 20 s on its link.
        scenario.fleet.node_speeds = vec![1.0, 0.002];
        scenario.starved *= 2;
        play(if becomes_loader { scenario.at(3.0, load(1)) } else { scenario });
    }
}

/// Host 1 has loaded before, so its link is known. It lends, and then perhaps fills its link with a load of its own.
#[test]
fn a_slower_lender_behind_a_deep_queue_is_waited_for() {
    for (share, loads_at) in [(1.0 / 64.0, None), (1.0 / 16.0, Some(100.3)), (1.0 / 16.0, Some(101.0))] {
        let mut fleet = Fleet::larkspur(vec![2], 1.0);
        (fleet.link, fleet.uplink, fleet.storage, fleet.storage_per_node) = (4e6, 4e6, 40e6, 2e6);
        fleet.node_speeds = vec![1.0, share];
        fleet.set_queues(ms(1200), false);
        let model = Model { bytes: 4 << 20, files: 1, chunk_bytes: 256 << 10 };
        let scenario = Scenario { models: vec![model; 2], ..Scenario::new(fleet, model) };
        let scenario = scenario.at(0.0, Step::Load(Who::Host(1), 1)).at(100.0, load(0));
        play(loads_at.into_iter().fold(scenario, |scenario, at| scenario.at(at, load(1))));
    }
}

/// The checker's `delays`, in mid-load. A stream then gets only four chunks through in a round trip.
fn moving_away(chunk_kib: u32, one_way_ms: u64) -> Scenario {
    let mut fleet = Fleet::larkspur(vec![3, 3, 1], 1.0);
    (fleet.link, fleet.uplink, fleet.storage, fleet.storage_per_node) = (3.75e6, 15e6, 6e6, 6e6);
    fleet.set_queues(ms(1), false);
    let model = Model { bytes: 6 << 20, files: 8, chunk_bytes: chunk_kib << 10 };
    Scenario::new(fleet, model).at(0.0, LOAD_ALL).at(1.0, for_good(Who::All, Fault::Far(ms(one_way_ms))))
}

#[test]
fn a_link_that_moves_away_is_no_failure() {
    for chunk_kib in [16, 32, 64] {
        for one_way_ms in [400, 600, 900] {
            play(moving_away(chunk_kib, one_way_ms));
        }
    }
}

/// The bursts of several streams fill each other's gaps.
#[test]
fn a_link_that_moves_away_is_no_failure_however_evenly_its_bytes_come() {
    known_bug_in_some_round("R1", "promise 5", || drop(play(moving_away(8, 400))));
}

/// Those who have paused stand aside, so each rack's last host plans for it, though it may have no seat.
#[test]
fn racks_whose_seniors_have_all_paused_share_one_copy() {
    let pausing = |hosts: &[usize]| {
        racks(&[3, 3]).at(0.0, LOAD_ALL).at(0.1, for_seconds(1.2, Who::Hosts(hosts.into()), Fault::Freeze))
    };
    assert_copies_at_most(1.5, pausing(&[0, 1]));
    assert_copies_at_most(1.5, pausing(&[0, 1, 3, 4]));
}

/// The dead keep their seats for as long as their leases last.
#[test]
fn racks_share_one_copy_if_one_senior_has_paused_and_the_other_has_died() {
    let scenario = racks(&[3, 3]).at(0.0, LOAD_ALL);
    let scenario = scenario.at(0.7, for_seconds(1.2, Who::DomainPlanner(0), Fault::Freeze));
    assert_copies_at_most(1.5, scenario.at(0.7, for_good(Who::DomainPlanner(1), Fault::Crash)));
}

#[test]
fn racks_whose_seniors_keep_pausing_share_one_copy_and_do_not_wait_for_them() {
    let stutter = |rack| for_seconds(30.0, Who::DomainPlanner(rack), Fault::Stutter(ms(1500), ms(500)));
    for report in play(racks(&[3, 3]).at(0.0, LOAD_ALL).at(0.7, stutter(0)).at(0.7, stutter(1))) {
        assert!(report.storage_copies <= 1.5 && report.slowest(false) < 14.0, "{report}");
    }
}

#[test]
fn racks_whose_seniors_have_all_collapsed_share_one_copy() {
    let collapse = |rack| for_seconds(30.0, Who::DomainPlanner(rack), Fault::Slow(0.006));
    let mut scenario = racks(&[3, 3]).at(0.0, LOAD_ALL).at(0.7, collapse(0)).at(0.7, collapse(1));
    scenario.fleet.set_queues(ms(100), false);
    known_bug("R12", "chunks twice in a rack", || assert_copies_at_most(1.5, scenario));
}

#[test]
fn the_only_mate_of_a_corrupt_planner_is_fed_by_the_other_rack() {
    let mut fleet = Fleet::larkspur(vec![4, 2], 1.0);
    (fleet.link, fleet.uplink, fleet.storage, fleet.storage_per_node) = (4e6, 40e6, 100e6, 1.5e6);
    fleet.latency += ms(40);
    let scenario = Scenario::new(fleet, Model { bytes: 8_000_000, files: 7, chunk_bytes: 64 << 10 });
    let corrupt =
        |host| scenario.clone().at(0.1, LOAD_ALL).at(0.6, for_good(Who::Host(host), Fault::Corrupt(1.0)));
    [4, 5].into_iter().for_each(|host| assert_copies_at_most(1.5, corrupt(host)));
}

#[test]
fn the_only_mate_of_a_corrupt_fleet_planner_is_fed_by_the_other_rack() {
    let mut fleet = Fleet::larkspur(vec![2, 2], 1.0);
    (fleet.link, fleet.uplink, fleet.storage, fleet.storage_per_node) = (4e6, 40e6, 100e6, 1e6);
    fleet.latency += ms(40);
    let scenario = Scenario::new(fleet, Model { bytes: 8_000_000, files: 7, chunk_bytes: 64 << 10 });
    let corrupt =
        |host| scenario.clone().at(0.1, LOAD_ALL).at(0.6, for_good(Who::Host(host), Fault::Corrupt(1.0)));
    let most = (0..4).flat_map(|host| play(corrupt(host))).map(|it| it.storage_copies).fold(0.0, f64::max);
    known_bug("R13", "copies are read", || assert!(most <= 1.5, "{most} copies are read"));
}

/// The peak rates of the first load stand for those that agents recall from their disks.
#[test]
fn links_that_were_swapped_for_slower_ones_between_loads_are_no_failure() {
    let mut scenario = racks(&[6]).at(0.0, LOAD_ALL).at(20.0, for_good(Who::All, Fault::Slow(0.04)));
    scenario.models.push(Model { bytes: 16_000_000, files: 1, chunk_bytes: 1 << 20 });
    scenario.starved *= 5;
    let scenario = scenario.at(60.0, Step::Load(Who::All, 1));
    in_every_round(16, || {
        play(scenario.clone()).iter().for_each(|it| assert!(it.slowest(false) < 90.0, "held up: {it}"));
    });
    crate::orders::known_bug_in_some_round("N11", "read twice", || {
        play(scenario.clone()).iter().for_each(|it| assert!(it.storage_copies <= 1.001, "read twice: {it}"));
    });
}
