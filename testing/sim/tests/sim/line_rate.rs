//! Links of true speed, where a load can be over before a node has learnt its pace.

use chainload_sim::{Fleet, Model, Scenario, Step, Time, Who};

use crate::{load, play};

#[test]
fn a_young_fast_link_does_not_wait_for_batches_of_offers() {
    let model = Model { bytes: 2_000_000_000, files: 4, chunk_bytes: 4 << 20 };
    let held = Scenario::new(Fleet::larkspur(vec![6], 1.0), model).at(0.0, Step::Hold(Who::Host(0), 0, 1.0));
    // Each begins with a backlog, which it soon works off.
    let scenario = (1..6).fold(held, |scenario, host| scenario.at(1.0 + 0.02 * host as f64, load(host)));
    let (floor, reports) = (scenario.floor(), play(scenario));
    let slowest = reports.iter().filter_map(|report| report.waits.iter().map(|wait| wait.took).max());
    let mean = slowest.sum::<Time>().as_secs_f64() / reports.len() as f64;
    assert!(mean < 1.25 * floor, "{mean} simulated seconds, against a floor of {floor}");
}

#[test]
fn coded_chunks_beat_the_raw_floor_though_heads_read_raw_bytes() {
    let model = Model { bytes: 100_000_000_000, files: 20, chunk_bytes: 64 << 20 };
    let restart = Scenario::new(Fleet::larkspur(vec![16, 16], 1.0), model).at(0.0, Step::Load(Who::All, 0));
    let floor = restart.floor();
    for report in play(Scenario { coded_size: 0.68, ..restart }) {
        let slowest = report.waits.iter().map(|wait| wait.took.as_secs_f64()).fold(0.0, f64::max);
        assert!((0.68..0.8).contains(&(slowest / floor)), "{slowest} simulated seconds, against {floor}");
    }
}
