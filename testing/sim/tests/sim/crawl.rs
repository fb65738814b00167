//! The checker's `crawl`, with its links, sizes, roles and limit, on a clock that a busy machine cannot slow.

use chainload_abilities::known_bug;
use chainload_sim::{Fault, Fleet, Model, Scenario, Step, Time, Who, ms};

use crate::{for_seconds, load, orders::known_bug_in_some_round, play};

const LIMIT_SECONDS: f64 = 10.0;
/// When the link falls, and the role begins.
const FALL: f64 = 20.0;
/// In a rack of which the crawler and the healthy host are not members.
const ELSEWHERE: usize = 5;
const OTHER_VERSION: usize = 1;
const WARM_UP: usize = 2;

/// Links of 120 Mbit/s, and storage that delivers a version in a second.
fn fleet(chunk_kib: u32, has_etcd: bool) -> Scenario {
    let mut fleet = Fleet::larkspur(vec![3, 2, 2], 1.0);
    (fleet.link, fleet.uplink, fleet.storage, fleet.storage_per_node) = (15e6, 60e6, 6e6, 6e6);
    fleet.set_queues(ms(50), false);
    let model = Model { bytes: 6 << 20, files: 8, chunk_bytes: chunk_kib << 10 };
    let mut scenario = Scenario::new(fleet, model).at(0.0, Step::Load(Who::All, WARM_UP));
    scenario.models.extend([model; 2]);
    if has_etcd { scenario } else { scenario.at(10.0, for_seconds(40.0, Who::All, Fault::NoEtcd)) }
}

/// Each host of the first rack crawls in turn, so the fleet's planner does too, and then another rack's planner.
/// A mate loads, or a host in another rack.
#[track_caller]
fn assert_prompt(delays: &[f64], role: impl Fn(Scenario, usize) -> Scenario) {
    for (crawler, others, chunk_kib) in [(0, [1, 3], 32), (1, [2, 3], 64), (2, [0, 3], 128), (3, [4, 0], 64)]
    {
        for (healthy, has_etcd) in others.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            for delay in delays {
                let crawl = for_seconds(2.0 * LIMIT_SECONDS, Who::Host(crawler), Fault::Slow(1.0 / 120.0));
                let scenario = role(fleet(chunk_kib, has_etcd).at(FALL, crawl), crawler);
                for report in play(scenario.at(FALL + delay, load(healthy))) {
                    let wait = report.waits.iter().find(|it| (it.host, it.model) == (healthy, 0)).unwrap();
                    assert!(
                        wait.took.as_secs_f64() <= LIMIT_SECONDS,
                        "held up: {wait:?} beside host {crawler}, {delay} s later, etcd {has_etcd}"
                    );
                }
            }
        }
    }
}

const DELAYS: [f64; 3] = [0.0, 0.3, 2.0];

#[test]
fn a_fellow_loader_holds_up_nobody() {
    assert_prompt(&DELAYS, |it, crawler| it.at(FALL, load(crawler)));
}

#[test]
fn a_fellow_loader_with_a_copy_elsewhere_holds_up_nobody() {
    assert_prompt(&DELAYS, |it, crawler| it.at(FALL - 3.0, load(ELSEWHERE)).at(FALL, load(crawler)));
}

#[test]
fn a_loader_of_another_version_holds_up_nobody() {
    assert_prompt(&DELAYS, |it, crawler| it.at(FALL, Step::Load(Who::Host(crawler), OTHER_VERSION)));
}

#[test]
fn the_only_holder_holds_up_nobody() {
    assert_prompt(&[0.0], |it, crawler| it.at(FALL - 3.0, load(crawler)));
}

#[test]
fn an_idle_host_holds_up_nobody() {
    assert_prompt(&[0.0], |it, _| it);
}

/// It has no peak rate to have fallen from.
#[test]
fn a_fellow_loader_that_has_only_just_started_holds_up_nobody() {
    let restart = |crawler| for_seconds(0.5, Who::Host(crawler), Fault::Crash);
    known_bug("P5", "held up", || {
        assert_prompt(&DELAYS, |it, crawler| it.at(FALL - 1.0, restart(crawler)).at(FALL, load(crawler)));
    });
}

/// Its link crawls for 4 s, while it and a mate load another version. Just after it has healed, the mate's link falls, and both load.
#[track_caller]
fn assert_prompt_once_healed(head_start: f64, queue: Time) {
    let crawl = |host, seconds| for_seconds(seconds, Who::Host(host), Fault::Slow(1.0 / 120.0));
    let (other, later) = (|host| Step::Load(Who::Host(host), OTHER_VERSION), FALL + 4.1);
    for (healed, crawler) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        for delay in [0.0, 0.3] {
            let mut scenario = fleet(32, true).at(FALL - head_start, other(healed));
            scenario.fleet.set_queues(queue, false);
            let scenario = scenario.at(FALL, crawl(healed, 4.0)).at(FALL, other(crawler));
            let scenario = scenario.at(later, crawl(crawler, 30.0)).at(later, load(crawler));
            for report in play(scenario.at(later + delay, load(healed))) {
                let wait = report.waits.iter().find(|it| (it.host, it.model) == (healed, 0)).unwrap();
                assert!(wait.took.as_secs_f64() <= LIMIT_SECONDS, "held up: {wait:?} beside host {crawler}");
            }
        }
    }
}

#[test]
fn a_link_that_has_healed_is_not_taken_for_fallen_in_its_next_load() {
    assert_prompt_once_healed(0.0, ms(50));
}

/// Its chunks are small enough to keep coming, so nothing proves its fall.
#[test]
fn a_fellow_loader_that_is_only_judged_slow_holds_up_nobody() {
    known_bug_in_some_round("P6", "held up", || assert_prompt_once_healed(3.0, ms(500)));
}
