//! `--storage-readers`: how many hosts read storage at once, lenders included.

use chainload_abilities::known_bug;
use chainload_sim::Step;

use crate::{LOAD_ALL, load, play, racks};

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
    let peak = peak(&[8; 6], 4, LOAD_ALL);
    known_bug("P7a", "read at once", || assert!(peak <= 8, "{peak} read at once"));
}
