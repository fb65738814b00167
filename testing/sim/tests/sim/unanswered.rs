//! Calls to a node get no answer, while its own get through, or the other way round.

use chainload_abilities::known_bug;
use chainload_sim::{Cut, Fault, Scenario, Step, Who};

use crate::{LOAD_ALL, for_good, load, play, racks};

/// Agents start one by one, so host 0 is the senior.
fn in_order(sizes: &[usize]) -> Scenario {
    let mut scenario = racks(sizes);
    scenario.fleet.cold_agents = true;
    for host in 0..sizes.iter().sum() {
        let at = host as f64 * 0.3;
        scenario = scenario.at(at, load(host)).at(at + 0.001, Step::Cancel(Who::Host(host), 0));
    }
    scenario
}

fn slowest(scenario: Scenario) -> f64 {
    play(scenario.at(200.0, LOAD_ALL)).iter().map(|it| it.slowest(false)).fold(0.0, f64::max)
}

#[track_caller]
fn assert_prompt(sizes: &[usize], hosts: &[usize], cut: Cut) {
    let fleet = in_order(sizes);
    let limit = slowest(fleet.clone()) + 10.0;
    let strike = |it: Scenario, &host| it.at(199.0, for_good(Who::Host(host), Fault::Cut(cut)));
    let took = slowest(hosts.iter().fold(fleet, strike));
    assert!(took <= limit, "held up for {took:.1} s by {cut:?} in {sizes:?}, and the limit is {limit:.1}");
}

#[test]
fn a_senior_that_cannot_be_called_holds_nobody_up() {
    for sizes in [&[3][..], &[3, 3], &[3, 3, 2]] {
        [Cut::Unanswered, Cut::NoInbound].into_iter().for_each(|cut| assert_prompt(sizes, &[0], cut));
    }
}

#[test]
fn a_node_that_cannot_call_holds_nobody_up() {
    (0..2).for_each(|host| assert_prompt(&[3, 3], &[host], Cut::NoOutbound));
}

/// No rack then has a seat that the others can reach.
#[test]
fn seniors_that_cannot_be_called_in_any_rack_hold_nobody_up() {
    known_bug("P6g", "held up", || assert_prompt(&[3, 3, 3], &[0, 3, 6], Cut::Unanswered));
}

/// So it is in mid-upgrade: those that have been restarted are the newest, and the oldest speak another protocol.
#[test]
fn racks_whose_seniors_talk_to_nobody_read_one_copy_between_them() {
    let seniors = for_good(Who::Hosts(vec![0, 3, 6]), Fault::Cut(Cut::Both));
    let loads = Step::Load(Who::Hosts(vec![1, 2, 4, 5, 7, 8]), 0);
    let reports = play(in_order(&[3, 3, 3]).at(199.0, seniors).at(200.0, loads));
    known_bug("S401", "a copy each", || {
        assert!(reports.iter().all(|it| it.storage_copies <= 1.5), "a copy each: {}", reports[0])
    });
}
