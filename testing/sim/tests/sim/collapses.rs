//! A link that all but stops holds up a healthy node for at most 10 s, whatever its role.

use chainload_abilities::known_bug;
use chainload_sim::{Cut, Fault, Fleet, Model, Scenario, Step, Time, Who};

use crate::{
    for_good, for_seconds, load,
    orders::{in_every_round, known_bug_in_some_round},
    play,
};

/// A load takes under a second, and two minutes on the collapsed link.
fn fleet(racks: &[usize], chunk_kib: u32, small_first: bool) -> Scenario {
    let mut fleet = Fleet { small_first, ..Fleet::larkspur(racks.into(), 625.0) };
    fleet.storage_per_node = fleet.link;
    let model = |chunk_bytes| Model { bytes: 16 << 20, files: 1, chunk_bytes };
    let mut scenario = Scenario::new(fleet, model(chunk_kib << 10));
    scenario.models.push(model(128 << 10));
    scenario
}

/// Chunks of so many KiB, and whether small messages pass the link's queue. If they do not, they wait for 4 s.
type Case = (u32, bool);
const ALL: [Case; 6] = [(128, true), (128, false), (1024, true), (1024, false), (4096, true), (4096, false)];

/// Host 0 collapses at 10 s, and `role` says what happens around that. Those who are `warm` have loaded before.
#[track_caller]
fn assert_prompt(cases: &[Case], warm: Who, role: impl Fn(Scenario) -> Scenario) {
    for (racks, &(chunk_kib, small_first)) in
        [[2, 2], [4, 2]].iter().flat_map(|it| cases.iter().map(move |case| (it, case)))
    {
        let scenario = fleet(racks, chunk_kib, small_first).at(0.0, Step::Load(warm.clone(), 1));
        let mut scenario = role(scenario.at(10.0, for_good(Who::Host(0), Fault::Slow(1.0 / 160.0))));
        // One chunk takes 34 s on the collapsed link, and several may share it.
        scenario.starved *= 5;
        let slowest = play(scenario).iter().map(|report| report.slowest(false)).fold(0.0, f64::max);
        assert!(
            slowest <= 10.0,
            "held up for {slowest:.1} s in {racks:?}, {chunk_kib} KiB, small first {small_first}"
        );
    }
}

fn other_rack(scenario: &Scenario) -> usize {
    scenario.fleet.racks[0]
}

fn holder(scenario: Scenario) -> Scenario {
    scenario.at(5.0, load(0)).at(10.5, load(1))
}

fn earlier_loader(scenario: Scenario) -> Scenario {
    scenario.at(9.7, load(0)).at(10.5, load(1))
}

fn fellow_loader(scenario: Scenario) -> Scenario {
    scenario.at(9.8, load(0)).at(9.8, load(1))
}

#[test]
fn a_collapsed_holder_is_not_waited_for_by_its_mate() {
    assert_prompt(&ALL, Who::All, holder);
}

/// In one order of eight the holder plans, is left, and then answers an old knock.
#[test]
fn a_rack_does_not_go_back_to_a_collapsed_planner() {
    let scenario = fleet(&[4, 2], 4096, false).at(0.0, Step::Load(Who::All, 1));
    let mut scenario = holder(scenario.at(10.0, for_good(Who::Host(0), Fault::Slow(1.0 / 160.0))));
    scenario.starved *= 5;
    in_every_round(32, || {
        play(scenario.clone()).iter().for_each(|it| assert!(it.slowest(false) <= 10.0, "held up: {it}"));
    });
}

#[test]
fn a_rack_of_two_does_not_go_back_to_a_collapsed_planner() {
    in_every_round(32, || assert_prompt(&ALL[5..], Who::All, holder));
}

#[test]
fn a_collapsed_holder_is_not_waited_for_on_an_agents_first_load() {
    assert_prompt(&ALL[..5], Who::Host(0), holder);
}

#[test]
fn a_first_load_gauges_its_link_again_if_nobody_answered_at_first() {
    let scenario = fleet(&[4], 1024, true).at(0.0, Step::Load(Who::Host(0), 1));
    let scenario = holder(scenario.at(10.0, for_good(Who::Host(0), Fault::Slow(1.0 / 160.0))));
    for report in play(scenario.at(11.0, for_seconds(5.0, Who::Hosts(vec![2, 3]), Fault::Freeze))) {
        assert!(report.slowest(false) <= 20.0, "{report}");
    }
}

/// On real links, a shaper's first burst leaves such a peak rate.
#[test]
fn a_collapsed_holder_is_not_waited_for_by_a_mate_that_has_seen_only_a_little_of_its_own_link() {
    let scenario = fleet(&[4], 1024, true).at(0.0, for_seconds(15.0, Who::Host(1), Fault::Slow(0.07)));
    let scenario = scenario.at(0.0, Step::Load(Who::Hosts(vec![0, 1]), 1)).at(20.0, load(0));
    for report in play(scenario.at(25.0, for_good(Who::Host(0), Fault::Slow(1.0 / 160.0))).at(25.5, load(1)))
    {
        let wait = report.waits.iter().find(|wait| (wait.host, wait.model) == (1, 0)).unwrap();
        assert!(wait.took.as_secs_f64() <= 10.0, "held up: {wait:?}");
    }
}

#[test]
fn a_collapsed_holder_is_not_waited_for_in_another_rack() {
    assert_prompt(&ALL, Who::All, |it| it.clone().at(5.0, load(0)).at(10.5, load(other_rack(&it))));
}

/// Neither end has ever seen a fast link, so no verdict can be passed.
#[test]
fn a_holder_that_was_always_slow_is_not_waited_for_in_another_rack() {
    for (chunk_kib, small_first) in ALL {
        let mut scenario = fleet(&[2, 2], chunk_kib, small_first).at(0.0, Step::Hold(Who::Host(0), 0, 1.0));
        scenario.fleet.node_speeds = vec![1.0 / 160.0];
        for report in play(scenario.at(1.0, load(2))) {
            assert!(report.slowest(false) <= 10.0, "{chunk_kib} KiB, small first {small_first}: {report}");
        }
    }
}

/// Its link is as fast as any, and so is its path to host 1.
#[test]
fn a_chain_does_not_stay_on_a_path_that_is_far_slower_than_its_links() {
    for (chunk_kib, small_first) in ALL {
        let mut scenario = fleet(&[3], chunk_kib, small_first).at(0.0, Step::Hold(Who::Host(0), 0, 1.0));
        scenario.fleet.slow_paths = vec![([0, 2], 0.01)];
        for report in play(scenario.at(1.0, load(2)).at(1.1, load(1))) {
            assert!(report.slowest(false) <= 15.0, "{chunk_kib} KiB, small first {small_first}: {report}");
        }
    }
}

#[test]
fn a_collapsed_loader_is_not_waited_for_by_its_mate() {
    assert_prompt(&[(128, false), (1024, true), (4096, true), (4096, false)], Who::All, fellow_loader);
    assert_prompt(&[(4096, true)], Who::Host(0), fellow_loader);
    assert_prompt(&ALL, Who::All, earlier_loader);
    assert_prompt(&ALL[1..], Who::Host(0), earlier_loader);
}

#[test]
fn a_collapsed_loader_is_not_waited_for_in_another_rack() {
    let role = |it: Scenario| it.clone().at(9.7, load(0)).at(10.5, load(other_rack(&it)));
    assert_prompt(&ALL[1..], Who::All, role);
    in_every_round(32, || assert_prompt(&ALL[..1], Who::All, role));
}

#[test]
fn a_collapsed_lender_is_not_waited_for() {
    assert_prompt(&[ALL[0], ALL[1], ALL[2], ALL[4]], Who::All, |it| it.at(10.5, load(1)));
}

/// The queue takes a quarter of a second, or a whole one. That is too short for the planner to go by.
#[test]
fn a_collapsed_lender_with_a_short_queue_finds_that_out_for_itself() {
    for buffer_bytes in [32 << 10, 128 << 10] {
        assert_prompt(&[(1024, false), (4096, false)], Who::All, |mut it| {
            (it.fleet.queue, it.fleet.buffer_bytes) = (Time::from_millis(1), buffer_bytes);
            it.at(10.5, load(1))
        });
    }
}

/// Its borrower is unheard behind a queue of 4 s. If the lender took the version for unwanted, that could last 38 s.
#[test]
fn a_collapsed_lender_goes_on_planning_for_the_fleet_while_it_lends() {
    let mut scenario = fleet(&[2, 2], 4096, false).at(0.0, Step::Load(Who::Host(0), 1));
    (scenario.fleet.queue, scenario.fleet.buffer_bytes) = (Time::from_millis(1), 512 << 10);
    let scenario = scenario.at(10.0, for_good(Who::Host(0), Fault::Slow(1.0 / 160.0)));
    for report in play(scenario.at(10.5, load(1))) {
        assert!(report.slowest(false) <= 10.0, "{report}");
    }
}

#[test]
fn a_collapsed_holder_is_never_waited_for_on_an_agents_first_load() {
    in_every_round(32, || assert_prompt(&[(4096, false)], Who::Host(0), holder));
}

#[test]
fn a_collapsed_holder_is_not_waited_for_on_the_first_load_in_a_fleet_of_two() {
    let scenario = fleet(&[2], 1024, true).at(0.0, Step::Load(Who::Host(0), 1));
    let scenario = holder(scenario.at(10.0, for_good(Who::Host(0), Fault::Slow(1.0 / 160.0))));
    let is_prompt = play(scenario).iter().all(|report| report.slowest(false) <= 10.0);
    known_bug("P5", "held up", || assert!(is_prompt, "held up"));
}

#[test]
fn a_first_load_waits_for_no_holder_however_it_has_fallen_and_whatever_else_has_failed() {
    let assert_prompt_with = |size, share, others: Vec<usize>, fault| {
        let scenario = fleet(&[size], 1024, true).at(0.0, Step::Load(Who::Host(0), 1));
        let scenario = scenario.at(9.0, for_good(Who::Hosts(others), fault));
        let reports = play(holder(scenario.at(10.0, for_good(Who::Host(0), Fault::Slow(share)))));
        let mut waits = reports.iter().flat_map(|it| &it.waits).filter(|wait| wait.host == 1);
        assert!(waits.all(|wait| wait.took.as_secs_f64() <= 10.0), "held up");
    };
    assert_prompt_with(4, 1.0 / 25.0, vec![], Fault::Crash);
    assert_prompt_with(8, 1.0 / 160.0, (2..7).collect(), Fault::Crash);
    known_bug("P5", "held up", || assert_prompt_with(4, 1.0 / 160.0, vec![2], Fault::Cut(Cut::From(1))));
}

#[test]
fn a_collapsed_loader_is_never_waited_for() {
    known_bug_in_some_round("P6", "held up for", || assert_prompt(&[(1024, false)], Who::All, fellow_loader));
}

#[test]
fn a_collapsed_lender_of_large_chunks_behind_a_deep_queue_is_never_waited_for() {
    in_every_round(32, || assert_prompt(&[(4096, false)], Who::All, |it| it.at(10.5, load(1))));
}

/// After a mass restart no link has carried anything. A chunk takes over a minute on this one.
#[test]
fn a_collapsed_lender_that_has_never_carried_anything_is_not_waited_for() {
    let mut scenario = fleet(&[6], 4096, true).at(0.0, for_good(Who::Host(4), Fault::Slow(1.0 / 400.0)));
    scenario.models[0].bytes = 48 << 20;
    scenario.fleet.storage_per_node = scenario.fleet.link / 10.0;
    scenario.starved *= 5;
    let alone = scenario.models[0].bytes as f64 / scenario.fleet.storage_per_node;
    let took = play(scenario.at(2.0, load(1))).iter().map(|it| it.slowest(false)).fold(0.0, f64::max);
    assert!(took <= alone + 10.0, "held up: {took:.1} s, for {alone:.1} alone");
}

/// The index's lines outlast a load.
#[test]
fn a_queue_that_has_gone_does_not_excuse_a_mates_later_silence() {
    let scenario = fleet(&[2, 2], 1024, false).at(0.0, Step::Load(Who::All, 1));
    let scenario = scenario.at(0.3, for_seconds(8.0, Who::Host(0), Fault::Slow(1.0 / 160.0)));
    let scenario = scenario.at(19.1, load(1));
    for report in play(scenario.at(19.0, for_good(Who::Host(0), Fault::Cut(Cut::Both)))) {
        let wait = report.waits.iter().find(|wait| (wait.host, wait.model) == (1, 0)).unwrap();
        assert!(wait.took.as_secs_f64() <= 10.0, "held up: {wait:?}");
    }
}
