//! Every load ends, whatever its peers and planners do, and without a stampede.

use chainload_abilities::known_bug;
use chainload_sim::{Cut, Fault, Model, Scenario, Step, Who, ms};

use crate::{LOAD_ALL, assert_copies_at_most, for_good, for_seconds, load, play, racks};

/// Host 2 cannot reach the only holder, whose pauses are too short for it to be written off.
fn pausing_holder() -> Scenario {
    let mut scenario = racks(&[3]).at(0.0, Step::Hold(Who::Host(1), 0, 1.0));
    scenario.models[0].bytes /= 10;
    let cut = scenario.at(0.0, for_good(Who::Host(1), Fault::Cut(Cut::From(2))));
    cut.at(0.0, for_good(Who::Host(1), Fault::Stutter(ms(800), ms(2200)))).at(1.0, load(2))
}

#[test]
fn a_load_ends_beside_a_holder_that_it_cannot_reach_and_that_keeps_pausing() {
    play(pausing_holder());
}

#[test]
fn a_slow_read_of_the_manifest_is_not_cut_short_for_such_a_holder() {
    let mut scenario = pausing_holder();
    scenario.fleet.storage_latency = ms(3500);
    play(scenario);
}

#[test]
fn nodes_that_starve_together_still_read_about_one_copy() {
    let outage = for_seconds(400.0, Who::All, Fault::NoStorage);
    assert_copies_at_most(1.5, racks(&[8; 4]).at(0.0, LOAD_ALL).at(1.0, outage));
}

#[test]
fn nobody_reads_unbidden_while_storage_is_merely_slow() {
    let mut scenario = racks(&[4, 4]).at(0.0, LOAD_ALL);
    scenario.models[0].bytes /= 100;
    scenario.models[0].files = 1;
    scenario.fleet.readers = 2;
    scenario.fleet.storage_per_node = 2500.0;
    assert_copies_at_most(1.0, scenario);
}

#[test]
fn a_rack_reads_for_itself_what_lies_with_a_far_slower_node_of_another() {
    for delay in [1.0, 15.0, 40.0] {
        let mut scenario =
            racks(&[2, 1]).at(0.0, Step::Hold(Who::Hosts(vec![1, 2]), 0, 0.0)).at(0.0, load(0));
        scenario.models[0] = Model { bytes: 3_000_000, files: 1, chunk_bytes: 250_000 };
        // A chunk takes 10 s on host 0's link.
        scenario.fleet.node_speeds = vec![0.002];
        let scenario = scenario.at(delay, Step::Load(Who::Hosts(vec![1, 2]), 0));
        for report in play(scenario) {
            let wait = report.waits.iter().find(|wait| wait.host == 2).unwrap();
            assert!(wait.took <= ms(10_000), "{wait:?} after {delay} s");
        }
    }
}

#[test]
fn nobody_reads_unbidden_however_slow_storage_is() {
    let mut scenario = racks(&[4]).at(0.0, LOAD_ALL);
    scenario.models[0] = Model { bytes: 100_000, files: 1, chunk_bytes: 100_000 };
    scenario.fleet.storage_per_node = 100_000.0 / 400.0;
    scenario.starved *= 20;
    known_bug("P1a", "promise 5 broken", || drop(play(scenario)));
}

/// Host 0 is left with nothing for so long that its backstop runs out. A chunk then takes 4 s, from anywhere.
fn starved_then_offered(storage_outage: f64) -> Scenario {
    let mut scenario = racks(&[1, 1]).at(0.0, Step::Hold(Who::Host(1), 0, 1.0)).at(1.0, load(0));
    scenario.models[0] = Model { bytes: 4_000_000, files: 1, chunk_bytes: 4_000_000 };
    scenario.fleet.node_speeds = vec![1e6 / scenario.fleet.link];
    let away = scenario.at(0.5, for_seconds(400.0, Who::Host(1), Fault::Crash));
    away.at(1.5, for_seconds(storage_outage, Who::All, Fault::NoStorage))
}

#[test]
fn a_starved_load_does_not_give_up_a_peer_again_and_again_for_storage_that_is_down() {
    for report in play(starved_then_offered(900.0)) {
        assert!(report.waits[0].took < ms(460_000), "{report}");
    }
}

#[test]
fn a_starved_load_does_not_give_up_storage_again_and_again_for_a_peer() {
    for outage in [398.0, 402.0, 410.0, 420.0] {
        play(starved_then_offered(outage));
    }
}

/// The only chunk takes 20 s to read.
#[test]
fn a_node_that_pauses_for_under_a_second_goes_on_waiting_for_its_rack() {
    let mut scenario = racks(&[3]).at(0.0, LOAD_ALL);
    scenario.models[0] = Model { bytes: 100_000, files: 1, chunk_bytes: 100_000 };
    scenario.fleet.storage_per_node = 100_000.0 / 20.0;
    let pause = |scenario: Scenario, at| scenario.at(at, for_seconds(0.8, Who::Host(2), Fault::Freeze));
    assert_copies_at_most(1.0, [3.0, 6.0, 9.0].into_iter().fold(scenario, pause));
}

#[test]
fn a_node_that_is_cut_off_in_mid_load_reads_for_itself_within_ten_seconds() {
    for (host, at) in [(4, 1.05), (5, 1.2), (6, 1.5), (7, 2.0)] {
        let cut = for_good(Who::Host(host), Fault::Cut(Cut::Both));
        let scenario = racks(&[4, 4]).at(1.0, LOAD_ALL).at(at, cut);
        let alone = scenario.models[0].bytes as f64 / scenario.fleet.storage_per_node;
        for report in play(scenario) {
            assert!(report.slowest(true) < alone + 10.0, "host {host} was cut off at {at} s: {report}");
        }
    }
}

/// Hosts 3 and 4 load a minute after `trouble` has struck, with each of the others in turn.
fn assert_no_backstop(trouble: impl Fn(Scenario, usize) -> Scenario) {
    for other in 0..3 {
        let mut scenario = trouble(racks(&[5]), other).at(60.0, load(3)).at(60.0, load(4));
        scenario.models[0].bytes /= 10;
        for report in play(scenario) {
            assert!(!report.notes.contains_key("backstop"), "{report}");
        }
    }
}

#[test]
fn nodes_that_cannot_reach_their_senior_do_not_wait_for_the_backstop() {
    assert_no_backstop(|it, other| {
        it.at(1.0, for_good(Who::Hosts(vec![3, 4]), Fault::Cut(Cut::From(other))))
    });
}

#[test]
fn nodes_that_go_by_an_old_order_of_seniority_do_not_wait_for_the_backstop() {
    assert_no_backstop(|it, other| {
        let stale = it.at(1.0, for_good(Who::Hosts(vec![3, 4]), Fault::NoEtcd));
        stale.at(2.0, for_seconds(0.5, Who::Host(other), Fault::Crash))
    });
}

/// The second rack has read the version before, so it may read again only once every domain has answered.
fn assert_no_backstop_by_an_old_list_of_seats(sizes: &[usize]) {
    for restarted in 0..sizes[0] {
        let mut scenario = racks(sizes)
            .at(0.0, load(sizes[0]))
            .at(10.0, Step::Evict(Who::All, 0))
            .at(20.0, for_good(Who::Rack(1), Fault::NoEtcd))
            .at(21.0, for_seconds(0.5, Who::Host(restarted), Fault::Crash))
            .at(60.0, load(sizes[0]));
        scenario.models[0].bytes /= 10;
        for report in play(scenario) {
            assert!(!report.notes.contains_key("backstop"), "{report}");
        }
    }
}

#[test]
fn a_domain_that_follows_one_who_has_lost_its_seat_does_not_wait_for_the_backstop() {
    assert_no_backstop_by_an_old_list_of_seats(&[2, 2]);
}

#[test]
fn a_domain_that_follows_one_who_has_a_newer_seat_does_not_wait_for_the_backstop() {
    assert_no_backstop_by_an_old_list_of_seats(&[1, 2, 2]);
}

/// Only one loader at a time is sent to a holder, and each goes alone as soon as it has accused it.
#[test]
fn a_holder_that_accepts_no_calls_is_cast_out_though_its_accusers_come_one_by_one() {
    for (sizes, at) in [(&[16][..], 4.0), (&[16], 6.0), (&[16, 16], 2.0)] {
        let scenario = racks(sizes).at(0.0, for_good(Who::Host(0), Fault::Cut(Cut::NoInbound)));
        for report in play(scenario.at(0.0, load(0)).at(at, LOAD_ALL)) {
            assert!(report.slowest(false) < 40.0, "{report}");
        }
    }
}

/// Otherwise each loader has to find that out for itself, which takes them up to 76 s.
#[test]
fn a_loader_tells_its_planner_of_a_holder_that_lies_before_it_goes_alone() {
    let scenario = racks(&[16]).at(0.0, for_good(Who::Host(0), Fault::Corrupt(1.0)));
    for report in play(scenario.at(0.0, load(0)).at(30.0, LOAD_ALL)) {
        assert!(report.slowest(false) < 25.0, "{report}");
    }
}

/// The first rack can open no connection to the second, and host 1's link has fallen.
#[test]
fn a_domain_that_is_cut_off_goes_alone_though_a_member_crawls() {
    let mut scenario = racks(&[3, 3]).at(0.0, LOAD_ALL);
    scenario.models[0].bytes = 20_000_000;
    let scenario = scenario.at(0.6, for_seconds(300.0, Who::Host(1), Fault::Slow(0.006)));
    let scenario = scenario.at(0.7, for_seconds(300.0, Who::Rack(0), Fault::Cut(Cut::NoOutbound)));
    for report in play(Scenario { starved: ms(600_000), ..scenario }) {
        let mut healthy = report.waits.iter().filter(|wait| wait.host != 1);
        assert_eq!(healthy.find(|wait| wait.took > ms(40_000)), None, "held up");
    }
}
