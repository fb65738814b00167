//! Storage is sound, but some hosts see it wrongly.

use super::*;

const VIEWS: [Fault; 3] = [Fault::Denied, Fault::BadSource(1), Fault::BadSource(50)];

#[track_caller]
fn assert_all_finish(loads: usize, copies: f64, scenario: Scenario) {
    for report in play(scenario) {
        assert!(report.waits.len() == loads && report.storage_copies <= copies, "{report}");
    }
}

#[test]
fn hosts_whose_storage_fails_them_load_from_their_peers() {
    for view in VIEWS {
        for who in [Who::Hosts(vec![0, 9]), Who::Rack(1)] {
            assert_all_finish(16, 1.2, racks(&[8, 6, 2]).at(0.0, for_good(who, view)).at(0.1, LOAD_ALL));
        }
    }
}

#[test]
fn one_sound_reader_is_not_outvoted_by_more_than_may_read_at_once() {
    for view in VIEWS {
        let others = Who::Hosts((0..48).filter(|&host| host != 21).collect());
        assert_all_finish(48, 1.7, racks(&[16, 16, 16]).at(0.0, for_good(others, view)).at(0.1, LOAD_ALL));
    }
}

#[test]
fn a_lone_loader_gets_everything_through_the_one_idle_host_that_can_read_it() {
    for view in VIEWS.into_iter().chain([Fault::StorageErrors(1.0)]) {
        let others =
            if view == Fault::StorageErrors(1.0) { Who::Host(0) } else { Who::Hosts((0..23).collect()) };
        assert_all_finish(1, 1.3, racks(&[12, 12]).at(0.0, for_good(others, view)).at(0.1, load(0)));
    }
}

#[test]
fn a_sound_host_that_starts_a_moment_later_is_waited_for() {
    for view in VIEWS {
        let mut restart = racks(&[1, 1]).at(0.0, for_good(Who::Host(0), view));
        restart.fleet.cold_agents = true;
        assert_all_finish(2, 1.2, restart.at(0.0, load(0)).at(0.8, load(1)));
    }
}

#[test]
fn a_host_whose_load_was_cancelled_still_lends() {
    let denied = racks(&[2]).at(0.0, for_good(Who::Host(0), Fault::Denied));
    assert_all_finish(1, 1.2, denied.at(0.1, LOAD_ALL).at(1.0, Step::Cancel(Who::Host(1), 0)));
}

#[test]
fn a_denied_host_does_not_wait_for_ever_on_one_that_cannot_reach_storage() {
    let denied = racks(&[1, 1]).at(0.0, for_good(Who::Host(0), Fault::Denied)).at(0.1, LOAD_ALL);
    for report in play(denied.at(1.0, for_good(Who::Host(1), Fault::NoStorage))) {
        assert_eq!((report.failed_loads, report.waits.len()), (1, 1), "{report}");
    }
}

#[test]
fn a_host_that_cannot_reach_storage_is_not_sent_for_the_manifest_again_and_again() {
    for host in 0..2 {
        let cut_off = racks(&[2]).at(0.0, for_good(Who::Host(host), Fault::StorageErrors(1.0)));
        // The others would ask storage unbidden after 5 s.
        let unbidden = 5.0 + play(racks(&[1]).at(0.1, LOAD_ALL))[0].slowest(false);
        for report in play(cut_off.at(0.1, LOAD_ALL)) {
            assert!(report.slowest(false) < unbidden - 1.0, "{report}");
        }
    }
}

#[test]
fn each_new_load_tries_storage_again() {
    for view in VIEWS {
        let mended = racks(&[4, 4]).at(0.0, for_seconds(8.0, Who::All, view));
        for report in play(mended.at(0.1, LOAD_ALL).at(8.1, LOAD_ALL)) {
            assert_eq!((report.failed_loads, report.waits.len()), (8, 8), "{report}");
        }
    }
}

#[test]
fn one_bad_chunk_fails_hundreds_of_loads_in_seconds() {
    let rotten = racks(&[16; 12]).at(0.0, for_seconds(6.0, Who::All, Fault::BadSource(400)));
    for report in play(rotten.at(0.1, LOAD_ALL)) {
        assert!(report.failed_loads == 192 && report.storage_copies < 2.0, "{report}");
    }
}

/// No chunk is wrong in both of these.
const PATCHES: [Fault; 2] = [Fault::BadSource(40), Fault::BadSource(50)];

fn patchwork(shape: &[usize], halves: [Vec<usize>; 2]) -> Scenario {
    let strikes = halves.into_iter().zip(PATCHES).map(|(hosts, patch)| for_good(Who::Hosts(hosts), patch));
    strikes.fold(racks(shape), |scenario, strike| scenario.at(0.0, strike))
}

#[test]
fn hosts_that_can_each_read_only_a_part_supply_each_other() {
    for shape in [&[6][..], &[3, 3], &[2, 2, 2], &[1; 6]] {
        assert_all_finish(6, 1.5, patchwork(shape, [vec![0, 1, 2], vec![3, 4, 5]]).at(0.1, LOAD_ALL));
    }
}

#[test]
fn an_idle_host_that_failed_on_one_chunk_still_lends_another() {
    for shape in [&[2][..], &[1, 1]] {
        assert_all_finish(1, 1.5, patchwork(shape, [vec![0], vec![1]]).at(0.1, load(0)));
    }
}

#[test]
fn a_denied_host_that_has_seceded_asks_the_others_again_before_it_fails() {
    for shape in [&[2][..], &[1, 1]] {
        let held = racks(shape).at(0.0, Step::Hold(Who::Host(1), 0, 1.0));
        let denied = held.at(0.0, for_good(Who::Host(0), Fault::Denied));
        let garbled = denied.at(1.0, for_seconds(12.0, Who::Host(1), Fault::Corrupt(1.0)));
        assert_all_finish(1, 0.1, garbled.at(0.1, load(0)));
    }
}

#[test]
fn two_hosts_that_each_lack_a_file_supply_all_the_others() {
    for (shape, latency) in [(&[6][..], 0), (&[3, 3], 0), (&[2, 2, 1, 1], 0), (&[6], 40), (&[3, 3], 40)] {
        for (loaders, quarters) in [vec![2], vec![2, 3, 4], vec![0, 2, 3], vec![0, 2, 5]]
            .iter()
            .flat_map(|it| [(it, [0, 1]), (it, [0, 3])])
        {
            let mut scenario = racks(shape).at(0.0, for_good(Who::Hosts((1..5).collect()), Fault::Denied));
            scenario.models[0].bytes /= 20;
            scenario.fleet.latency += Time::from_millis(latency);
            for (host, quarter) in [0, 5].into_iter().zip(quarters) {
                scenario = scenario.at(0.0, for_good(Who::Host(host), Fault::Lacks(quarter)));
            }
            assert_all_finish(
                loaders.len(),
                5.0,
                scenario.at(0.1, Step::Load(Who::Hosts(loaders.clone()), 0)),
            );
        }
    }
}

#[test]
fn a_host_that_is_busy_with_slow_storage_still_lends_to_one_that_is_denied() {
    let mut scenario = racks(&[2]).at(0.0, for_good(Who::Host(0), Fault::Denied));
    scenario.models.push(Model { bytes: 5_000_000, ..scenario.models[0] });
    scenario.models[0].bytes /= 100;
    scenario.fleet.storage_per_node = scenario.fleet.link / 40.0;
    // Having held a model, it knows how much more its link can carry.
    let busy = scenario.at(0.0, Step::Hold(Who::Host(1), 1, 0.0)).at(0.1, Step::Load(Who::Host(1), 1));
    assert_all_finish(2, 1.2, busy.at(4.0, load(0)));
}

#[test]
fn a_host_whose_storage_fails_it_waits_for_one_that_takes_half_a_minute_over_each_chunk() {
    for view in [Fault::Denied, Fault::BadSource(1)] {
        for (shape, loaders) in [(&[3][..], vec![0, 1, 2]), (&[2, 1], vec![0, 1, 2]), (&[3], vec![0, 1])] {
            let mut scenario = racks(shape).at(0.0, for_good(Who::Hosts(vec![0, 1]), view));
            scenario.models[0] = Model { bytes: 200_000, files: 1, chunk_bytes: 100_000 };
            scenario.fleet.storage_per_node = 100_000.0 / 30.0;
            // Wrong bytes take as long as right ones.
            scenario.starved *= 4;
            assert_all_finish(loaders.len(), 20.0, scenario.at(0.1, Step::Load(Who::Hosts(loaders), 0)));
        }
    }
}

#[test]
fn a_host_whose_storage_fails_it_waits_for_one_that_takes_ten_minutes_over_a_chunk() {
    // The second is so slow that even the manifest takes a minute.
    for (shape, bytes) in [(&[2][..], 100_000), (&[1, 1], 560)] {
        let mut scenario = racks(shape).at(0.0, for_good(Who::Host(0), Fault::Denied));
        scenario.models[0] = Model { bytes, files: 1, chunk_bytes: 100_000 };
        scenario.fleet.storage_per_node = bytes as f64 / 600.0;
        scenario.starved *= 40;
        assert_all_finish(2, 20.0, scenario.at(0.1, LOAD_ALL));
    }
}

#[test]
fn a_slow_host_does_not_give_up_a_holder_again_and_again_for_lenders_that_fail() {
    let mut scenario = racks(&[1, 3]).at(0.0, Step::Hold(Who::Host(3), 0, 1.0)).at(1.0, load(0));
    scenario.models[0] = Model { bytes: 16_000_000, files: 1, chunk_bytes: 1_000_000 };
    // A chunk takes 4 s, and the version 64.
    scenario.fleet.node_speeds = vec![250e3 / scenario.fleet.link];
    let scenario = scenario.at(0.5, for_seconds(400.0, Who::Rack(1), Fault::NoStorage));
    for report in play(scenario.at(1.5, for_seconds(900.0, Who::Host(0), Fault::Denied))) {
        assert!(report.waits[0].took < Time::from_secs(130), "{report}");
    }
}

#[test]
fn a_host_borrows_although_slow_reads_of_its_own_bad_storage_have_yet_to_end() {
    for shape in [&[2][..], &[1, 1]] {
        let mut scenario = racks(shape).at(1.0, load(0)).at(1.5, for_good(Who::Host(0), Fault::BadSource(1)));
        scenario.models[0] = Model { bytes: 16_000_000, files: 1, chunk_bytes: 1_000_000 };
        scenario.fleet.storage_per_node = 1e6 / 12.0;
        assert_all_finish(1, 2.0, scenario);
    }
}

/// Storage is mended after 20 s, so a load that has not failed by then succeeds.
#[track_caller]
fn assert_fails_beside(shape: &[usize], others: impl Fn(Scenario) -> Scenario) {
    for view in [Fault::Denied, Fault::BadSource(20), Fault::Lacks(1)] {
        let mut scenario = racks(shape).at(0.0, for_seconds(20.0, Who::All, view)).at(0.1, load(1));
        scenario.models[0].bytes /= 20;
        scenario.fleet.storage_latency = Time::from_millis(30);
        for report in play(others(scenario)) {
            assert!(report.waits.iter().all(|wait| wait.host != 1), "it hung under {view:?}: {report}");
        }
    }
}

#[test]
fn a_load_of_a_bad_source_fails_although_others_keep_retrying_it() {
    for hosts in [&[0][..], &[3], &[0, 2, 3, 4, 5]] {
        let retry = |scenario: Scenario, (turn, host): (u32, usize)| {
            let at = f64::from(turn) * 1.2 + host as f64 * 0.23;
            scenario.at(at, load(host)).at(at + 1.0, Step::Cancel(Who::Host(host), 0))
        };
        let tries = || (0..20).flat_map(|turn| hosts.iter().map(move |&host| (turn, host)));
        assert_fails_beside(&[3, 2, 1], |scenario| tries().fold(scenario, retry));
    }
}

#[test]
fn a_load_of_a_bad_source_fails_although_others_keep_arriving() {
    assert_fails_beside(&[6; 4], |scenario| {
        (2..24).fold(scenario, |it, host| it.at(host as f64 - 1.0, load(host)))
    });
}

#[test]
fn a_load_of_a_bad_source_fails_although_the_tries_of_others_leave_no_gap() {
    for (view, seconds) in [(Fault::Denied, 20), (Fault::BadSource(20), 40), (Fault::Lacks(1), 40)] {
        let mut alone =
            racks(&[3, 2, 1]).at(0.0, for_seconds(seconds as f64, Who::All, view)).at(0.1, load(1));
        alone.models[0].bytes /= 20;
        alone.fleet.storage_latency = Time::from_millis(500);
        let retried = (0..seconds * 5).fold(alone.clone(), |scenario, turn| {
            let (at, host) = (turn as f64 * 0.24, [0, 2, 3, 4, 5][turn % 5]);
            scenario.at(at, load(host)).at(at + 1.0, Step::Cancel(Who::Host(host), 0))
        });
        let hangs = |scenario| play(scenario).iter().any(|it| it.waits.iter().any(|wait| wait.host == 1));
        assert!(!hangs(alone));
        assert!(!hangs(retried), "it hung under {view:?}");
    }
}

#[test]
fn a_denied_host_waits_for_one_that_reads_steadily_although_one_chunk_keeps_failing() {
    for (shape, chunk) in [(&[2][..], 1), (&[2], 3), (&[2, 2, 1], 1)] {
        let others = Who::Hosts((0..shape.iter().sum()).filter(|&host| host != 1).collect());
        let mut scenario = racks(shape).at(0.0, for_good(others, Fault::Denied));
        scenario.models[0] = Model { bytes: 90_000_000, files: 1, chunk_bytes: 1_000_000 };
        scenario.fleet.storage_per_node = 1.5e6;
        let failing = scenario.at(0.0, for_seconds(50.0, Who::Host(1), Fault::ChunkErrors(chunk)));
        assert_all_finish(2, 1.2, failing.at(0.1, Step::Load(Who::Hosts(vec![0, 1]), 0)));
    }
}

#[test]
fn a_denied_host_waits_for_the_only_reader_although_that_gains_nothing_for_a_while() {
    let do_both_load = |seconds| {
        let mut scenario = racks(&[2]).at(0.0, for_good(Who::Host(0), Fault::Denied));
        scenario.models[0] = Model { bytes: 4_000_000, files: 1, chunk_bytes: 1_000_000 };
        let failing = scenario.at(0.0, for_seconds(seconds, Who::Host(1), Fault::ChunkErrors(3)));
        let reports = play(failing.at(0.1, LOAD_ALL));
        assert!(reports.iter().all(|it| it.waits.iter().any(|wait| wait.host == 1)), "the reader fails");
        reports.iter().all(|it| it.waits.len() == 2)
    };
    assert!(do_both_load(5.0));
    assert!(do_both_load(40.0), "it gave up");
}
