//! `--storage-readers`: how many hosts read storage at once, lenders included.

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
    use chainload_sim::{Fault, Model, Who};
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
