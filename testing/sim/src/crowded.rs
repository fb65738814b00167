//! Random scenarios in which each host has memory for one or two of several models.

use chainload_cache::{Placement, Priority, Tier};
use fastrand::Rng;

use crate::{
    Fault, HostId, Memory, Model, ModelId, Reader, Scenario, Step, Time, When, Who,
    draw::{add_faults, fleet, pick},
};

/// Readers arrive within this many seconds, which is also when faults strike.
const SPAN: f64 = 10.0;

pub fn draw_crowded(seed: u64) -> Scenario {
    // Or it would get the same fleet as the seed's other scenario.
    let rng = &mut Rng::with_seed(!seed);
    let mut fleet = fleet(rng);
    fleet.racks.truncate(3);
    fleet.racks.iter_mut().for_each(|size| *size = (*size).min(4));
    let bytes = fleet.link * pick(rng, [0.1, 0.3, 1.0]);
    let models = (0..rng.usize(3..=5)).map(|_| model(rng, bytes)).collect();
    let (accel, ram) =
        pick(rng, [(1.1, 0.0), (0.0, 1.1), (0.0, 2.2), (1.1, 1.1), (1.1, 1.1), (0.7, 0.7), (1.6, 0.6)]);
    let memory = Some(Memory { accel_bytes: (bytes * accel) as u64, ram_bytes: (bytes * ram) as u64 });
    let mut scenario = Scenario { seed, memory, models, ..Scenario::empty(fleet) };

    let (hosts, models) = (scenario.fleet.hosts(), scenario.models.len());
    for _ in 0..rng.usize(2..=6) {
        let (model, start, spread) = (rng.usize(..models), rng.f64() * SPAN, pick(rng, [0.0, 0.3, 3.0]));
        let share = pick(rng, [1.0, 0.6]);
        for host in 0..hosts {
            if rng.f64() < share {
                let at = start + rng.f64() * spread;
                add_reader(rng, &mut scenario, host, model, at);
            }
        }
    }
    // One host is much busier than the rest.
    let busy = rng.usize(..hosts);
    for _ in 0..rng.usize(3..=12) {
        let (model, at) = (rng.usize(..models), rng.f64() * SPAN);
        add_reader(rng, &mut scenario, busy, model, at);
    }
    add_faults(rng, &mut scenario);
    for _ in 0..pick(rng, [0, 0, 0, 1, 3]) {
        let (at, down) = (rng.f64() * 1.5 * SPAN, Time::from_secs_f64(rng.f64() * pick(rng, [0.1, 3.0])));
        scenario =
            scenario.at(at, Step::Strike(pick(rng, [Who::Host(busy), Who::All]), Fault::Crash, Some(down)));
    }
    scenario
}

/// Most have about the usual size, and some are too large for some hosts.
fn model(rng: &mut Rng, usual_bytes: f64) -> Model {
    let bytes = (usual_bytes * pick(rng, [1.0, 1.0, 1.0, 0.9, 0.5, 0.3, 1.5])) as u64;
    let chunks = pick(rng, [4, 16, 40]);
    Model { bytes, files: rng.u64(1..=chunks / 4 + 1), chunk_bytes: (bytes / chunks) as u32 }
}

fn add_reader(rng: &mut Rng, scenario: &mut Scenario, host: HostId, model: ModelId, at: f64) {
    let lease = Time::from_secs_f64((0.1 + rng.f64()) * pick(rng, [0.1, 1.0, 1.0, 5.0]));
    let mut reader = Reader::new(lease);
    match rng.u8(..20) {
        0..=2 => reader.priority = Priority::Prefetch,
        3 | 4 => reader.no_wait = true,
        5 if lease > Time::from_millis(300) => reader.successors = Some(rng.u32(..10)),
        _ => {}
    }
    if rng.u8(..5) == 0 {
        // Only a prefetch can ask for RAM alone.
        let is_ram = reader.priority == Priority::Prefetch && rng.bool();
        reader.placement = Placement::Only(if is_ram { Tier::Ram } else { Tier::Accel });
    }
    let mut add = |seconds, step| scenario.script.push((When::At(Time::from_secs_f64(seconds)), step));
    let (who, later) = (|| Who::Host(host), at + rng.f64() * pick(rng, [0.3, 3.0]));
    add(at, Step::Run(who(), model, reader));
    match rng.u8(..12) {
        0 | 1 => add(later, Step::Cancel(who(), model)),
        2 => add(later, Step::Evict(who(), model)),
        3 => {
            add(later, Step::Pin(who(), model, true));
            add(later + rng.f64() * SPAN, Step::Pin(who(), model, false));
        }
        _ => {}
    }
}
