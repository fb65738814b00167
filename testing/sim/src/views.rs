//! Seeds in which hosts disagree about what they share: storage, and the time of day.

use fastrand::Rng;

use crate::{Fault, Scenario, Step, Time, When, Who, draw, draw::pick};

/// A roomy scenario, whose own faults are kept for one seed in three.
pub fn draw_views(seed: u64) -> Scenario {
    let (mut scenario, rng) = (draw(seed), &mut Rng::with_seed(!seed));
    if rng.u8(..3) > 0 {
        scenario.script.retain(|(_, step)| !matches!(step, Step::Strike(..)));
    }
    let (hosts, racks) = (scenario.fleet.hosts(), scenario.fleet.racks.len());
    for _ in 0..pick(rng, [1, 1, 2, 3]) {
        let spared = rng.usize(..hosts);
        let who = match rng.u8(..7) {
            0 => Who::Host(spared),
            1 => Who::Hosts((0..hosts).filter(|_| rng.bool()).collect()),
            2 => Who::Hosts((0..hosts).filter(|&host| host != spared).collect()),
            3 => Who::Rack(rng.usize(..racks)),
            4 => Who::FleetPlanner,
            5 => Who::Heads(rng.usize(1..=3)),
            _ => Who::All,
        };
        let skew = Fault::ClockAhead(Time::from_secs(pick(rng, [1, 3600])));
        let fault =
            pick(rng, [Fault::Denied, Fault::Denied, Fault::BadSource(1), Fault::BadSource(50), skew]);
        let when = if rng.bool() { When::At(Time::ZERO) } else { When::Progress(rng.f64()) };
        let duration = (rng.u8(..3) == 0).then(|| Time::from_secs_f64(rng.f64() * 10.0));
        scenario.script.push((when, Step::Strike(who, fault, duration)));
    }
    scenario
}
