//! Two racks cannot reach each other, and both reach all the rest.

use chainload_sim::{Cut, Fault, Scenario, Step, Who};

use crate::{LOAD_ALL, for_good, play, racks};

/// Agents start rack by rack, so rack 0 plans for the fleet. It is parted from each of the `far` racks of three.
fn rift(count: usize, far: &[usize]) -> Scenario {
    let mut scenario = racks(&vec![3; count]);
    scenario.fleet.cold_agents = true;
    for rack in 0..count {
        let at = rack as f64 * 0.3;
        scenario = scenario.at(at, Step::Load(Who::Rack(rack), 0));
        scenario = scenario.at(at + 0.001, Step::Cancel(Who::Rack(rack), 0));
    }
    let hosts = far.iter().flat_map(|rack| rack * 3..rack * 3 + 3);
    hosts.fold(scenario, |it, host| it.at(29.0, for_good(Who::Rack(0), Fault::Cut(Cut::From(host)))))
}

#[track_caller]
fn assert_within(seconds: f64, copies: f64, scenario: Scenario) {
    for report in play(scenario) {
        let slowest = report.slowest(false).max(report.slowest(true));
        println!("{slowest:.1} s, {:.2} copies", report.storage_copies);
        assert!(slowest < seconds && report.storage_copies <= copies, "{report}");
    }
}

#[test]
fn racks_that_cannot_reach_the_planners_are_fed_by_the_others() {
    for (count, far) in [(8, &[2][..]), (8, &[1]), (8, &[2, 5, 7]), (8, &[1, 4]), (4, &[3])] {
        assert_within(5.6, 1.05, rift(count, far).at(30.0, LOAD_ALL));
    }
}

#[test]
fn what_only_the_planners_rack_holds_goes_round_the_rift() {
    assert_within(5.6, 0.0, rift(6, &[2]).at(20.0, Step::Hold(Who::Rack(0), 0, 1.0)).at(30.0, LOAD_ALL));
}

#[test]
fn the_planner_or_the_proxy_may_die_meanwhile() {
    for (far, dead) in [(2, 0), (2, 1), (1, 0), (1, 2)] {
        let scenario = rift(8, &[far]).at(30.0, LOAD_ALL);
        for report in play(scenario.at(32.0, for_good(Who::Rack(dead), Fault::Crash))) {
            println!("{:.1} s, {:.2} copies", report.slowest(false), report.storage_copies);
            assert!(report.slowest(false) < 7.0 && report.storage_copies < 1.5, "{report}");
        }
    }
}

#[test]
fn with_nobody_between_them_each_side_soon_reads_a_copy() {
    let load = |rack| Step::Load(Who::Rack(rack), 0);
    assert_within(12.5, 2.05, rift(6, &[2]).at(30.0, load(0)).at(30.0, load(2)));
}
