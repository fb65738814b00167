//! A load that succeeds alone succeeds beside any other, and about as soon.

use std::ops::Range;

use chainload_sim::{Cut, Fault, Scenario, Step, Who};

use crate::{for_good, load, orders::known_bug_in_some_round, play, racks};

fn part(host: usize, chunks: Range<u32>) -> Step {
    Step::LoadPart(Who::Host(host), 0, chunks.collect())
}

#[track_caller]
fn assert_some_load_ends_within(seconds: f64, scenario: Scenario) {
    for report in play(scenario) {
        assert!(report.waits.iter().any(|it| it.took.as_secs_f64() <= seconds), "held up: {report}");
    }
}

#[test]
fn a_small_part_does_not_wait_for_a_large_one() {
    let alone = racks(&[1]).at(2.0, part(0, 396..400));
    assert_some_load_ends_within(5.0, alone);
    let both = racks(&[1]).at(0.0, part(0, 0..396)).at(2.0, part(0, 396..400));
    known_bug_in_some_round("N2", "held up", || assert_some_load_ends_within(5.0, both.clone()));
}

#[test]
fn one_cut_link_strands_no_part() {
    let cut = racks(&[1; 4]).at(0.0, for_good(Who::Host(3), Fault::Cut(Cut::From(0))));
    let scenario =
        cut.at(0.0, part(0, 0..80)).at(15.0, part(1, 80..400)).at(15.0, part(2, 80..400)).at(16.0, load(3));
    crate::orders::in_every_round(16, || {
        play(scenario.clone()).iter().for_each(|it| assert!(it.slowest(true) <= 40.0, "held up: {it}"));
    });
}
