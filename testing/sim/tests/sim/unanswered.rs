//! Calls to the fleet's senior get no answer, while its own get through.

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

#[test]
fn a_senior_that_cannot_be_called_holds_nobody_up() {
    let fleet = in_order(&[3, 3]);
    let limit = slowest(fleet.clone()) + 10.0;
    for cut in [Cut::Unanswered, Cut::NoInbound] {
        let took = slowest(fleet.clone().at(199.0, for_good(Who::Host(0), Fault::Cut(cut))));
        println!("{cut:?}: {took:.1} s, and the limit is {limit:.1}");
        known_bug("P6g", "held up", || assert!(took <= limit, "held up for {took:.1} s"));
    }
}
