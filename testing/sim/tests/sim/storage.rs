//! Storage is never idle while a load waits for it, and is asked in few requests.

use super::*;

/// 1/20,000 of 400 Gb/s links. Storage gives 2 MB/s, and a twentieth of that to one host.
fn fleet(shape: &[usize], mbs: &[f64]) -> Scenario {
    let fleet = Fleet { link: 2.5e6, uplink: 5e6, ..Fleet::larkspur(shape.to_vec(), 20_000.0) };
    let models = Vec::from_iter(mbs.iter().map(|mb| Model {
        bytes: (mb * 1e6) as u64,
        files: 4,
        chunk_bytes: 16 << 10,
    }));
    Scenario { models: models.clone(), ..Scenario::new(fleet, models[0]) }
}

fn load_on(hosts: impl IntoIterator<Item = usize>, model: usize) -> Step {
    Step::Load(Who::Hosts(hosts.into_iter().collect()), model)
}

/// Its own rack would need 30 s, and storage needs 6.
fn one_replica() -> Scenario {
    fleet(&[4; 8], &[12.0]).at(0.0, Step::Load(Who::Rack(5), 0))
}

#[test]
fn idle_racks_read_for_one_replica() {
    for report in play(one_replica()) {
        assert!(report.slowest(false) < 8.0 && report.storage_copies == 1.0, "{report}");
        assert!(report.peak_readers <= 32, "{} read at once", report.peak_readers);
    }
}

#[test]
fn idle_racks_read_under_a_cap_only_if_it_is_far_off() {
    let capped = |cap| {
        let mut scenario = one_replica();
        scenario.fleet.max_storage_rate = Some(cap);
        play(scenario)
    };
    capped(40_000_000).iter().for_each(|report| assert!(report.slowest(false) < 8.0, "{report}"));
    capped(300_000).iter().for_each(|report| assert!(report.peak_readers <= 4, "{report}"));
}

/// The simulator checks promise 5. Each later rack finds the holders too slow, and may read a copy, with the same lenders.
#[test]
fn a_rack_that_has_read_a_chunk_for_one_does_not_read_it_for_another() {
    let then_slow = |it: Scenario, host| {
        let (at, slow) = (host as f64 * 15.0, for_good(Who::Host(host), Fault::SlowUplink(0.051)));
        it.at(at, load(host)).at(at + 13.0, slow)
    };
    let reports = play((0..3).fold(fleet(&[1, 1, 1, 4, 4], &[6.0]), then_slow));
    assert!(reports.iter().all(|it| it.rereads == 0) && reports.iter().any(|it| it.storage_copies > 1.1));
}

#[test]
fn a_rare_model_ends_by_the_floor() {
    let popular = fleet(&[4; 12], &[12.0, 12.0, 8.0]).at(0.0, load_on((0..48).filter(|it| it % 4 < 2), 0));
    let second = (0..48).filter(|it| it % 4 == 2 || (it % 4 == 3 && *it > 7));
    for report in play(popular.at(0.0, load_on(second, 1)).at(0.0, load_on([3, 7], 2))) {
        assert!(report.slowest(false) < 16.0 * 1.15, "{report}");
    }
}

/// Such a rack may read nothing for 5 s, until its mate's silence counts as a failure.
#[test]
fn racks_that_wait_for_a_dark_mate_hold_no_readers() {
    let dark = for_seconds(15.0, Who::Hosts((0..12).map(|rack| rack * 3).collect()), Fault::Reboot);
    let mut scenario =
        fleet(&[3; 20], &[16.0]).at(0.0, for_seconds(15.0, Who::All, Fault::NoEtcd)).at(0.0, dark);
    (scenario.fleet.readers, scenario.fleet.storage_per_node) = (16, 0.125e6);
    for report in play(scenario.at(0.1, LOAD_ALL)) {
        assert!(report.slowest(false) < 8.0 + 2.5, "{report}");
    }
}

#[test]
fn forty_gigabytes_a_second_take_under_three_thousand_requests() {
    for bucket in [None, Some(chainload_sim::Bucket { late_share: 0.0, ..chainload_sim::Bucket::USUAL })] {
        let fleet = Fleet { link: 50e9, uplink: 100e9, bucket, ..Fleet::larkspur(vec![4; 6], 1.0) };
        let model = Model { bytes: 160_000_000_000, files: 300, chunk_bytes: 4 << 20 };
        let report = run(&Scenario::new(fleet, model).at(0.0, LOAD_ALL), false).unwrap();
        let (requests, seconds) = (report.requests, report.slowest(false));
        assert!(requests < 4 * 3000 && seconds < 4.0 * 1.5, "{requests} requests; {report}");
    }
}
