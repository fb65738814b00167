//! Small fleets on ordinary links, with several lasting faults at once. No link is slow, so a load that stands
//! still here is waiting for something that will never come.

use fastrand::Rng;

use crate::{
    Cut, Fault, Fleet, Model, Scenario, Step, Time, When, Who,
    draw::{add_loads, fleet, pick},
    ms,
};

pub fn draw_lopsided(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed.rotate_left(32) ^ 7);
    let racks = (0..rng.usize(1..=3)).map(|_| rng.usize(1..=4)).collect();
    let fleet = Fleet { racks, ..fleet(rng) };
    let (hosts, chunks) = (fleet.hosts(), pick(rng, [4, 16, 60]));
    let model = Model { bytes: chunks * 200_000, files: 1, chunk_bytes: 200_000 };
    let mut scenario = Scenario { seed, ..Scenario::new(fleet, model) };
    add_loads(rng, &mut scenario, 0);
    for _ in 0..rng.usize(2..=4) {
        let who = match rng.u8(..4) {
            0 => Who::Hosts((0..hosts).filter(|_| rng.bool()).collect()),
            _ => Who::Host(rng.usize(..hosts)),
        };
        let fault = match rng.u8(..10) {
            0 => Fault::Flap(ms(pick(rng, [800, 1500, 2500, 6000]))),
            1 | 2 => Fault::Stutter(ms(rng.u64(300..2500)), ms(rng.u64(1000..6000))),
            3 | 4 => Fault::Cut(Cut::From(rng.usize(..hosts))),
            5 | 6 => Fault::Cut(pick(rng, [Cut::NoInbound, Cut::NoOutbound, Cut::Mute, Cut::Deaf])),
            7 => Fault::Corrupt(1.0),
            8 => Fault::NoStorage,
            _ => pick(rng, [Fault::Freeze, Fault::Crash, Fault::NoEtcd]),
        };
        let when = if rng.bool() { When::At(Time::ZERO) } else { When::Progress(rng.f64()) };
        scenario.script.push((when, Step::Strike(who, fault, None)));
    }
    scenario
}
