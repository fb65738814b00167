//! Scripted breaches of promise 5. Unlike a seed, each tells the same story after a change of timing.

use chainload_sim::{Fault, Model, Step, Who};

use crate::{LOAD_ALL, for_good, load, play, racks};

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
    for (share, sizes) in [(0.06, &[2][..]), (0.07, &[2]), (0.06, &[4]), (0.06, &[2, 2])] {
        let mut scenario = racks(sizes).at(0.0, LOAD_ALL).at(1.0, for_good(Who::Host(1), Fault::Slow(share)));
        scenario.fleet.storage_per_node = scenario.fleet.link;
        scenario.fleet.storage = scenario.fleet.link * 3.0;
        play(scenario);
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
