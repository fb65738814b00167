//! `--storage-readers`: how many hosts read storage at once, lenders included.

use chainload_sim::{Fault, Model, Report, Scenario, Step, Time, Who, run};
use rayon::prelude::*;

use crate::{LOAD_ALL, assert_copies_at_most, for_seconds, load, parts::load_part, play, racks};

fn peak(shape: &[usize], readers: u32, step: Step) -> usize {
    let mut scenario = racks(shape).at(0.0, step);
    scenario.fleet.readers = readers;
    play(scenario).iter().map(|report| report.peak_readers).max().unwrap()
}

#[test]
fn a_lone_loader_and_its_lenders_keep_to_the_budget() {
    assert_eq!(peak(&[12], 4, load(0)), 4);
}

#[test]
fn a_mass_start_stays_within_twice_the_default_budget() {
    let peak = peak(&[8; 10], 32, LOAD_ALL);
    assert!((32..=64).contains(&peak), "{peak} read at once");
}

#[test]
fn a_mass_start_stays_within_twice_a_small_budget() {
    for shape in [&[8; 6][..], &[1; 12]] {
        for readers in [1, 4] {
            let peak = peak(shape, readers, LOAD_ALL);
            assert!(
                peak <= 2 * readers as usize,
                "{peak} read at once in {shape:?}, on a budget of {readers}"
            );
        }
    }
}

/// Storage is far quicker than any peer, so every rack would rather read it.
#[test]
fn racks_that_all_wait_behind_slow_senders_keep_to_the_budget_of_readers() {
    let mut scenario = crate::racks(&[1; 12]).at(0.0, crate::for_good(Who::All, Fault::SlowWork(0.08)));
    scenario.models[0] = Model { bytes: 32 << 20, files: 1, chunk_bytes: 1 << 20 };
    scenario.fleet.storage_per_node = scenario.fleet.link;
    let mut scenario = scenario.at(0.1, crate::LOAD_ALL);
    for readers in [1, 32] {
        scenario.fleet.readers = readers;
        for report in crate::play(scenario.clone()) {
            assert!(
                report.peak_readers <= readers as usize * 2,
                "{} read at once: {report}",
                report.peak_readers
            );
        }
    }
}

/// Twelve nodes that each read 1 MB/s. One, three or eight of them want each of these versions, whose sizes are in MB.
fn versions_at_once(sizes: &[u64], readers: u32, seed: u64) -> Report {
    let model = |mb: &u64| Model { bytes: mb * 1_000_000, files: 2, chunk_bytes: 128 << 10 };
    let mut scenario = Scenario { seed, models: sizes.iter().map(model).collect(), ..racks(&[4; 3]) };
    (scenario.fleet.readers, scenario.fleet.storage_per_node) = (readers, 1e6);
    let (mut rng, mut hosts) = (fastrand::Rng::with_seed(seed), Vec::from_iter(0..12));
    for model in 0..sizes.len() {
        rng.shuffle(&mut hosts);
        for &host in &hosts[..[1, 3, 8][rng.usize(..3)]] {
            scenario = scenario.at(rng.f64() * 0.5, Step::Load(Who::Host(host), model));
        }
    }
    run(&scenario, false).unwrap()
}

fn longest_wait_for_a_read(report: &Report) -> Time {
    let waits = report.reads.values().flat_map(|reads| {
        let times = || reads.iter().map(|it| it.0);
        times().zip([Time::ZERO].into_iter().chain(times())).map(|(next, last)| next - last)
    });
    waits.max().unwrap()
}

#[test]
fn many_versions_keep_to_twice_the_budget_and_none_waits_long() {
    let sets: [(&[u64], u32); 6] =
        [(&[8, 4, 4], 2), (&[1; 12], 2), (&[12, 1, 1, 1, 1], 2), (&[4; 4], 2), (&[9; 6], 1), (&[2; 16], 2)];
    sets.into_par_iter().for_each(|(sizes, readers)| {
        for seed in 0..4 {
            let report = versions_at_once(sizes, readers, seed);
            let (peak, wait) = (report.peak_readers, longest_wait_for_a_read(&report));
            assert!(peak <= readers as usize * 2, "{peak} read {sizes:?} at once, with seed {seed}");
            assert!(wait.as_secs() < 8, "one of {sizes:?} waited {wait:?}, with seed {seed}");
        }
    });
}

#[test]
fn a_sole_reader_whose_first_chunk_crawls_does_not_stop_its_rack() {
    for slow in 0..4 {
        let mut scenario = racks(&[4]).at(0.0, LOAD_ALL);
        scenario.models[0] = Model { bytes: 40 << 20, files: 1, chunk_bytes: 4 << 20 };
        (scenario.fleet.readers, scenario.fleet.storage_per_node) = (1, 20e6);
        scenario.fleet.storage_speeds = (0..4).map(|host| if host == slow { 0.0025 } else { 1.0 }).collect();
        for report in play(scenario) {
            assert!(report.slowest(false) < 15.0 && report.peak_readers <= 2, "{report}");
        }
    }
}

/// The most bytes whose reads began within so many seconds.
fn most_read_in(seconds: u64, report: &Report) -> usize {
    let reads = || report.reads.values().flatten();
    let from = |at: Time| reads().filter(move |it| (at..at + Time::from_secs(seconds)).contains(&it.0));
    reads().map(|first| from(first.0).map(|it| it.1).sum()).max().unwrap()
}

#[test]
fn what_denied_parts_borrow_without_a_grant_comes_out_of_the_cap() {
    let mut scenario = racks(&[7]).at(0.0, for_seconds(200.0, Who::Hosts((0..6).collect()), Fault::Denied));
    (scenario.fleet.readers, scenario.fleet.max_storage_rate) = (1, Some(750_000));
    let part = |it: Scenario, host: u32| it.at(0.1, load_part(host as usize, host * 60..host * 60 + 60));
    for report in play((0..6).fold(scenario, part)) {
        let most = most_read_in(20, &report);
        assert!(most <= 750_000 * 21 + 5 * 125_000, "{most} bytes in 20 s");
    }
}

#[test]
fn a_load_gets_a_chunk_a_minute_under_any_cap() {
    let model = Model { bytes: 400_000, files: 1, chunk_bytes: 200_000 };
    let mut scenario = Scenario { models: vec![model], ..racks(&[1]) }.at(0.0, LOAD_ALL);
    scenario.fleet.max_storage_rate = Some(2000);
    chainload_abilities::known_bug("P400", "promise 4", || _ = play(scenario.clone()));
}

/// Each host wants another so many chunks of 100 kB, and gets one within `seconds` of its last.
fn assert_ranks_take_turns(mut scenario: Scenario, chunks: u32, seconds: u64) {
    let hosts = scenario.fleet.racks.iter().sum::<usize>() as u32;
    scenario.models[0] = Model { bytes: u64::from(hosts * chunks) * 100_000, files: 1, chunk_bytes: 100_000 };
    scenario.starved = Time::from_secs(seconds);
    let part = |it: Scenario, host| it.at(0.1, load_part(host as usize, host * chunks..(host + 1) * chunks));
    play((0..hosts).fold(scenario, part));
}

#[test]
fn ranks_in_several_racks_take_turns_at_the_cap() {
    for shape in [&[2, 2][..], &[3, 1, 4]] {
        let mut scenario = racks(shape);
        scenario.fleet.max_storage_rate = Some(200_000);
        assert_ranks_take_turns(scenario, 20, 10);
    }
}

#[test]
fn ranks_that_outnumber_the_readers_take_turns_at_them() {
    let cases =
        [(&[4, 4][..], 2, None), (&[1; 6], 1, None), (&[3, 6, 1], 2, Some(200_000)), (&[12], 3, None)];
    cases.into_par_iter().for_each(|(shape, readers, cap)| {
        let mut scenario = racks(shape);
        (scenario.fleet.readers, scenario.fleet.max_storage_rate) = (readers, cap);
        scenario.fleet.storage_per_node = 200_000.0;
        assert_ranks_take_turns(scenario, 50, 40);
    });
}

/// A head gets five times as much from storage as any rack can send.
#[test]
fn racks_that_keep_to_the_same_cap_on_sending_read_one_copy() {
    for shape in [[1; 12], [3; 12]] {
        let mut scenario = racks(&shape).at(0.1, LOAD_ALL);
        scenario.models[0] = Model { bytes: 30 << 20, files: 1, chunk_bytes: 1 << 20 };
        let fleet = &mut scenario.fleet;
        (fleet.link, fleet.uplink, fleet.storage_per_node) = (125e6, 250e6, 5e6);
        (fleet.readers, fleet.send_caps) = (1, vec![1_000_000; fleet.hosts()]);
        assert_copies_at_most(1.05, scenario);
    }
}

#[test]
fn loads_that_have_starved_through_an_outage_keep_to_the_budget_of_readers() {
    let mut scenario = racks(&[2; 6]).at(0.0, LOAD_ALL);
    scenario.models[0] = Model { bytes: 60 << 20, files: 1, chunk_bytes: 1 << 20 };
    (scenario.fleet.readers, scenario.fleet.storage) = (2, 3e6);
    scenario.starved *= 2;
    for report in play(scenario.at(3.0, for_seconds(60.0, Who::All, Fault::StorageErrors(1.0)))) {
        assert!(report.peak_readers <= 4, "{} read at once: {report}", report.peak_readers);
    }
}

/// With no cap they need 10 s.
#[test]
fn one_node_with_a_low_cap_on_sending_holds_up_no_mate() {
    let mut scenario = racks(&[5]).at(0.1, LOAD_ALL);
    scenario.models[0] = Model { bytes: 80 << 20, files: 1, chunk_bytes: 4 << 20 };
    let fleet = &mut scenario.fleet;
    (fleet.link, fleet.storage, fleet.storage_per_node, fleet.send_caps) = (10e6, 10e6, 10e6, vec![200_000]);
    scenario.starved *= 5;
    // The wait is so long that the node is at last taken for fallen.
    chainload_abilities::known_bug("N410", "promise 5 broken", || {
        play(scenario.clone()).iter().for_each(|it| assert!(it.slowest(false) < 25.0, "held up: {it}"));
    });
}

/// The cap needs 12.5 s.
#[test]
fn dead_domains_keep_no_share_of_the_cap_while_etcd_is_down() {
    let mut scenario = racks(&[1; 12])
        .at(0.0, Step::Load(Who::All, 1))
        .at(10.0, crate::for_good(Who::All, Fault::NoEtcd))
        .at(10.0, crate::for_good(Who::Hosts((1..12).collect()), Fault::Crash))
        .at(12.0, load(0));
    scenario.models.push(Model { bytes: 1000, files: 1, chunk_bytes: 1000 });
    scenario.fleet.max_storage_rate = Some(4_000_000);
    let reports = play(scenario);
    chainload_abilities::known_bug("P503", "held back", || {
        reports
            .iter()
            .for_each(|it| assert!(it.slowest(false).max(it.slowest(true)) < 120.0, "held back: {it}"))
    });
}
