//! Agents that have been in service do as well as new ones.

use chainload_sim::{Family, Fault, Fleet, Model, Past, Report, Scenario, Step, Who, run};

use crate::{
    LOAD_ALL, for_good,
    orders::{in_every_round, known_bug_in_some_round, round},
    play, racks,
};

/// Seconds for the first model, on the slowest healthy host.
fn slowest(reports: &[Report]) -> f64 {
    let waits = reports.iter().flat_map(|it| &it.waits).filter(|wait| wait.model == 0 && !wait.was_struck);
    waits.map(|wait| wait.took.as_secs_f64()).fold(0.0, f64::max)
}

fn pasts() -> [Past; 4] {
    [Past::LongIdle, Past::OncePaused(0), Past::OncePaused(4), Past::FastThenSlow]
}

#[test]
fn a_restart_takes_as_long_whatever_its_agents_have_been_through() {
    let restart = racks(&[3, 3]).at(0.0, LOAD_ALL);
    let usual = slowest(&play(restart.clone()));
    for past in pasts() {
        let took = slowest(&play(restart.clone().after(past)));
        assert!(took < usual * 1.2, "{took:.1} s after {past:?}, and {usual:.1} with no past");
    }
}

#[test]
fn a_holder_that_collapses_holds_up_nobody_whatever_its_agents_have_been_through() {
    let scenario: Scenario = racks(&[3, 3]).at(0.0, Step::Load(Who::Host(1), 0));
    let scenario = scenario.at(20.0, for_good(Who::Host(1), Fault::Slow(0.005))).at(20.5, LOAD_ALL);
    let usual = slowest(&play(racks(&[3, 3]).at(0.0, LOAD_ALL)));
    for past in pasts() {
        let took = slowest(&play(scenario.clone().after(past)));
        assert!(took < usual + 10.0, "{took:.1} s after {past:?}, and {usual:.1} with no fault");
    }
}

#[test]
fn slow_chunks_are_no_failure_while_messages_are_held_up_too() {
    known_bug_in_some_round("R1", "proof: Fallen", || {
        let play = |seed| run(&Family::Held.draw(seed).after(Past::FastThenSlow), false).err();
        let mut breaches = (0..4).filter_map(|it| play(round() * 4 + it)).map(|it| it.to_string());
        breaches.find(|it| it.contains("proof: Fallen")).inspect(|breach| panic!("{breach}"));
    });
}

/// Each agent has read a model by itself, a hundred times as fast as its link to its peers can carry.
#[test]
fn storage_on_a_quicker_network_makes_no_link_look_fallen() {
    let mut fleet = Fleet { storage_is_apart: true, ..Fleet::larkspur(vec![4], 1.0) };
    (fleet.link, fleet.uplink, fleet.storage, fleet.storage_per_node) = (4e6, 1e9, 1e9, 400e6);
    let model = Model { bytes: 60 << 20, files: 1, chunk_bytes: 1 << 20 };
    let scenario = Scenario { models: vec![model; 5], ..Scenario::new(fleet, model) };
    let alone = |it: Scenario, host: usize| it.at(host as f64 * 20.0, Step::Load(Who::Host(host), host + 1));
    let scenario = (0..4).fold(scenario, alone).at(100.0, Step::Load(Who::Host(0), 0));
    let scenario = scenario.at(130.0, Step::Load(Who::All, 0));
    in_every_round(8, || drop(play(scenario.clone())));
}
