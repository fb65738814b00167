//! A region comes back with many versions at once, and planning takes time.

use chainload_abilities::known_bug;
use chainload_sim::{Fleet, Model, Scenario, run};

use crate::LOAD_ALL;

/// Of 64 racks that restart while so many of them also want an adapter, in floors.
fn slowest_beside(adapters: usize) -> f64 {
    let fleet = Fleet { cores: Some(1.0), ..Fleet::larkspur(vec![1; 64], 10_000.0) };
    let restart = Scenario::new(fleet, Model { bytes: 32_000_000, files: 30, chunk_bytes: 32 << 10 });
    let scenario =
        (0..adapters).fold(restart.at(0.0, LOAD_ALL), |it, host| it.with_adapter(0.0, host, 20_000));
    run(&scenario, false).unwrap().slowest(false) / scenario.floor()
}

#[test]
fn adapters_hardly_delay_a_restart() {
    assert!(slowest_beside(0) < 1.15);
    known_bug("R16a", "held up", || assert!(slowest_beside(32) < 1.15, "held up"));
}
