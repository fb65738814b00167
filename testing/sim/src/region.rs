//! Many small versions come and go beside the large ones, each on a few hosts, and planning takes time.

use fastrand::Rng;

use crate::{
    Fleet, Model, Scenario, Step, Who,
    draw::{fleet, pick, populate},
    ms,
};

pub fn draw_region(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(!seed);
    let fleet = Fleet {
        cores: Some(pick(rng, [1.0, 0.25])),
        longest_hold: ms(pick(rng, [0, 0, 3000])),
        ..fleet(rng)
    };
    let (hosts, span) = (fleet.hosts(), pick(rng, [0.5, 5.0, 15.0]));
    let mut scenario = populate(rng, seed, fleet);
    for _ in 0..rng.usize(4..=16) {
        let (model, chunks) = (scenario.models.len(), pick(rng, [1, 1, 5, 40]));
        scenario.models.push(Model { bytes: chunks * 50_000, files: 1, chunk_bytes: 50_000 });
        if rng.u8(..4) == 0 {
            scenario = scenario.at(0.0, Step::Hold(Who::Host(rng.usize(..hosts)), model, 1.0));
        }
        for _ in 0..rng.usize(1..=3) {
            let (who, at) = (Who::Host(rng.usize(..hosts)), rng.f64() * span);
            scenario = scenario.at(at, Step::Load(who.clone(), model));
            if rng.u8(..4) == 0 {
                scenario = scenario.at(at + rng.f64() * span, Step::Evict(who, model));
            }
        }
    }
    scenario
}
