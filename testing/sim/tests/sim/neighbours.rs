//! A load that succeeds alone succeeds beside any other, and about as soon.

use std::ops::Range;

use chainload_sim::{Cut, Fault, Step, Who};

use crate::{for_good, load, play, racks};

fn part(host: usize, chunks: Range<u32>) -> Step {
    Step::LoadPart(Who::Host(host), 0, chunks.collect())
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
