//! Random fleets whose messages are late: every host is far, or some are, or each is held up now and then.
//! Round trips reach 2 s, and no silence reaches 5 s. Nothing fails, so no domain may read a chunk twice.

use fastrand::Rng;

use crate::{
    Fault, Scenario, Step,
    draw::{fleet, pick, populate},
    ms,
};

pub fn draw_delayed(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed.rotate_left(32) ^ 5);
    let mut fleet = fleet(rng);
    match rng.u8(..3) {
        // Jitter adds up to 300 ms each way.
        0 => fleet.latency = ms(pick(rng, [100, 400, 700])),
        1 => {
            let (share, far) = (pick(rng, [0.1, 0.4]), ms(pick(rng, [200, 500, 990])));
            fleet.far_hosts = (0..fleet.hosts()).map(|_| far * u32::from(rng.f64() < share)).collect();
        }
        _ => fleet.longest_hold = ms(pick(rng, [1500, 4000])),
    }
    if rng.u8(..4) > 0 {
        fleet.window_bytes = (fleet.link * 4.0) as usize;
    }
    let mut scenario = populate(rng, seed, fleet);
    scenario
        .script
        .retain(|(_, step)| !matches!(step, Step::Strike(_, fault, _) if !matches!(fault, Fault::Starve(_))));
    scenario
}
