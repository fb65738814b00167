//! Promise 11: one host's way to storage is slow, and its link to its peers is sound.

use super::*;

const LIMIT_SECONDS: f64 = 10.0;

/// 48 MB, which each host could read in 10 s.
fn fleet(shape: &[usize], chunk_kib: u32) -> Scenario {
    let mut fleet = Fleet::larkspur(shape.to_vec(), 1.0);
    (fleet.link, fleet.uplink, fleet.storage, fleet.storage_per_node) = (20e6, 40e6, 100e6, 5e6);
    let scenario = Scenario::new(fleet, Model { bytes: 48_000_000, files: 1, chunk_bytes: chunk_kib << 10 });
    Scenario { starved: Time::from_secs(600), ..scenario }.at(0.1, LOAD_ALL)
}

/// Each host in turn reads at this share of the others' rate.
#[track_caller]
fn assert_prompt(share: f64, scenario: Scenario) {
    let usual = play(scenario.clone()).iter().map(|report| report.slowest(false)).fold(0.0, f64::max);
    for slow in 0..scenario.fleet.hosts() {
        let mut scenario = scenario.clone();
        scenario.fleet.storage_speeds = [vec![1.0; slow], vec![share]].concat();
        for report in play(scenario) {
            for wait in report.waits.iter().filter(|wait| wait.host != slow) {
                let delay = wait.took.as_secs_f64() - usual;
                assert!(
                    delay <= LIMIT_SECONDS,
                    "held up for {delay:.1} s by host {slow} at {share}: {wait:?}"
                );
            }
        }
    }
}

#[test]
fn what_a_slow_reader_has_begun_is_read_by_another_rack() {
    for shape in [&[3, 3][..], &[1, 1], &[2, 2, 1]] {
        for share in [0.05, 0.01] {
            assert_prompt(share, fleet(shape, 4096));
        }
    }
}

#[test]
fn storage_that_is_slow_for_everyone_is_read_once() {
    for shape in [&[3, 3][..], &[1; 4]] {
        let mut scenario = fleet(shape, 4096);
        scenario.fleet.storage_per_node /= 20.0;
        assert_copies_at_most(1.001, scenario);
    }
}

#[test]
fn storage_that_is_slow_for_everyone_is_read_once_although_some_racks_draw_only_small_files() {
    for shape in [&[1; 6][..], &[2, 2, 2], &[1; 9]] {
        let mut scenario = Scenario { skewed_files: true, ..fleet(shape, 4096) };
        (scenario.models[0].bytes, scenario.models[0].files) = (20_000_000, 6);
        scenario.fleet.storage_per_node /= 20.0;
        assert_copies_at_most(1.001, scenario);
    }
}

#[test]
fn a_slow_reader_holds_up_nobody_in_a_fleet_of_one_rack() {
    assert_prompt(0.01, fleet(&[4], 4096));
}

/// Promise 5 forbids the second read that this would need.
#[test]
fn a_reader_at_a_nineteenth_holds_up_nobody() {
    chainload_abilities::known_bug("P23", "held up", || assert_prompt(1.0 / 19.0, fleet(&[4], 4096)));
}

/// It was quick in its last load, and has since been idle.
#[test]
fn a_reader_that_is_slow_in_its_second_load_holds_up_nobody() {
    let mut scenario = fleet(&[4], 4096).at(59.0, for_good(Who::Host(1), Fault::SlowStorage(0.01)));
    scenario.models.push(scenario.models[0]);
    for report in play(scenario.at(60.0, Step::Load(Who::All, 1))) {
        assert!(report.slowest(false) < 12.0 && report.storage_copies < 1.05, "{report}");
    }
}

/// It then has the reads in flight that suited its earlier rate, and each takes it 5 s by itself.
#[test]
fn a_reader_whose_way_to_storage_falls_holds_up_nobody_in_a_fleet_of_one_rack() {
    for (size, chunk_kib) in [(16, 128), (4, 128), (2, 128), (4, 1024)] {
        let mut scenario = fleet(&[size], chunk_kib);
        scenario.fleet.storage_per_node = 10e6;
        let usual = play(scenario.clone()).iter().map(|report| report.slowest(false)).fold(0.0, f64::max);
        for host in [0, size - 1] {
            for report in
                play(scenario.clone().at(0.7, for_good(Who::Host(host), Fault::SlowStorage(0.0025))))
            {
                let delay = report.slowest(false) - usual;
                assert!(
                    delay <= LIMIT_SECONDS,
                    "held up for {delay:.1} s by host {host} of {size}: {report}"
                );
                assert!(report.storage_copies < 1.15, "{report}");
            }
        }
    }
}

/// One chunk then takes 6 s, and that is no failure.
#[test]
fn a_way_to_storage_that_drops_to_a_fifteenth_is_waited_for() {
    for who in [Who::Host(0), Who::All] {
        assert_copies_at_most(
            1.001,
            fleet(&[4], 2048).at(1.5, for_good(who, Fault::SlowStorage(1.0 / 15.0))),
        );
    }
}

#[test]
fn a_slow_reader_does_not_keep_the_only_permit() {
    let mut scenario = fleet(&[2, 2], 128);
    scenario.fleet.readers = 1;
    assert_prompt(0.05, scenario);
}

#[test]
fn a_slow_reader_holds_up_nobody_in_a_rack_of_sixteen() {
    orders::in_every_round(8, || assert_prompt(0.01, fleet(&[16], 4096)));
}

/// Its reads fail only after 30 s, and then the other member makes them.
#[test]
fn a_rack_whose_storage_hangs_holds_up_no_other() {
    for (chunk_bytes, storage_per_node) in [(1 << 20, 50e6), (128 << 10, 5e6)] {
        let mut scenario = racks(&[2, 2]).at(0.0, LOAD_ALL);
        scenario.models[0] = Model { bytes: 60_000_000, files: 1, chunk_bytes };
        scenario.fleet.storage_per_node = storage_per_node;
        let limit = scenario.floor() + 10.0;
        for report in play(scenario.at(1.0, for_seconds(200.0, Who::Rack(0), Fault::HungStorage))) {
            assert!(report.slowest(false) < limit && report.storage_copies < 1.1, "held up: {report}");
        }
    }
}

/// Quick links, and chunks of 4 MiB.
fn with_storage_at(bytes_per_second: f64, shape: &[usize], chunks: u64) -> Scenario {
    let mut scenario = racks(shape);
    scenario.models[0] = Model { bytes: chunks << 22, files: 1, chunk_bytes: 4 << 20 };
    let fleet = &mut scenario.fleet;
    (fleet.link, fleet.uplink, fleet.storage, fleet.storage_per_node) = (200e6, 400e6, 1e9, bytes_per_second);
    Scenario { starved: Time::from_secs(600), ..scenario }
}

#[track_caller]
fn assert_healthy_within(seconds: f64, scenario: Scenario) {
    for report in play(scenario) {
        assert!(report.slowest(false) < seconds, "held up: {report}");
    }
}

/// The two healthy hosts need 4 s, and hedges may add four chunks to the twenty.
#[test]
fn more_slow_readers_than_the_budget_has_chunks_hold_up_no_other_rack() {
    for shape in [&[2, 6][..], &[2, 1, 1, 1, 1, 1, 1]] {
        let slow = for_good(Who::Hosts((2..8).collect()), Fault::SlowStorage(0.01));
        let scenario = with_storage_at(10e6, shape, 20).at(0.0, slow).at(0.1, LOAD_ALL);
        assert_healthy_within(4.0 + LIMIT_SECONDS, scenario.clone());
        assert_copies_at_most(1.2, scenario);
    }
}

/// The others have had nothing of it to read, but have loaded another version.
#[test]
fn the_slow_reader_of_a_single_chunk_holds_up_no_other_rack() {
    let is_prompt = (0..4).all(|host| {
        let mut scenario = with_storage_at(50e6, &[2, 2], 1).at(0.0, Step::Load(Who::All, 1));
        scenario.models.push(Model { bytes: 40 << 20, ..scenario.models[0] });
        let slow = for_good(Who::Host(host), Fault::SlowStorage(0.001));
        play(scenario.at(5.0, slow).at(6.0, LOAD_ALL)).iter().all(|it| it.slowest(false) < LIMIT_SECONDS)
    });
    chainload_abilities::known_bug("N404", "held up", || assert!(is_prompt, "held up"));
}

#[test]
fn a_slow_reader_that_wants_more_than_its_mates_holds_up_nobody() {
    let scenario = with_storage_at(10e6, &[3], 16).at(0.0, for_good(Who::Host(2), Fault::SlowStorage(0.005)));
    let part = Step::LoadPart(Who::Hosts(vec![0, 1]), 0, (0..15).collect());
    assert_healthy_within(3.0 + LIMIT_SECONDS, scenario.at(0.1, part).at(0.1, load(2)));
}
