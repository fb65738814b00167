//! Random fleets as people have them: any speed, any depth of queue, old links beside new ones, and
//! chunks of many sizes. None of that is a failure, so most of these runs are held to promise 5.

use fastrand::Rng;

use crate::{
    Fault, Fleet, Model, Scenario, Step, Time, When, Who,
    draw::{add_faults, add_loads, fleet, pick},
    ms,
};

/// What the target's rates are divided by, and a chunk size that suits. The first is the target itself.
const SCALES: [(f64, u32); 7] = [
    (1.0, 4 << 20),
    (1.0, 4 << 20),
    (10.0, 4 << 20),
    (100.0, 1 << 20),
    (1000.0, 256 << 10),
    (1000.0, 128 << 10),
    (10_000.0, 32 << 10),
];
const SLOWER: [f64; 3] = [0.5, 0.25, 0.1];
/// Chunks times hosts, for one model. It is what a seed costs.
const MOST_HOPS: u64 = 24_000;

pub fn draw_uneven(seed: u64) -> Scenario {
    // Or it would get the same racks as the seed's other scenarios.
    let rng = &mut Rng::with_seed(seed.rotate_left(32) ^ 1);
    let (scale, chunk_bytes) = pick(rng, SCALES);
    let fleet = uneven_fleet(rng, scale);
    let models = (0..pick(rng, [1, 1, 1, 2, 3])).map(|_| model(rng, &fleet, chunk_bytes)).collect();
    let mut scenario = Scenario { seed, models, skewed_files: rng.u8(..3) == 0, ..Scenario::empty(fleet) };
    for model in 0..scenario.models.len() {
        add_loads(rng, &mut scenario, model);
    }
    for _ in 0..pick(rng, [0, 0, 0, 1, 2]) {
        add_slowdown(rng, &mut scenario);
    }
    if rng.bool() {
        add_faults(rng, &mut scenario);
    }
    scenario
}

fn uneven_fleet(rng: &mut Rng, scale: f64) -> Fleet {
    let mut fleet = fleet(rng);
    let faster = Fleet::larkspur(Vec::new(), scale).link / fleet.link;
    fleet.link *= faster;
    fleet.storage *= faster;
    fleet.storage_per_node *= faster;
    fleet.uplink = fleet.link * pick(rng, [1.0, 2.0, 2.0]);
    fleet.set_queues(ms(pick(rng, [2, 20, 100, 250, 1000])), rng.bool());
    fleet.node_speeds = speeds(rng, fleet.hosts());
    fleet.uplink_speeds = speeds(rng, fleet.racks.len());
    fleet
}

fn speeds(rng: &mut Rng, count: usize) -> Vec<f64> {
    let (slow_share, usual) = (pick(rng, [0.0, 0.0, 0.1, 0.33, 0.7]), pick(rng, SLOWER));
    let mut speed = || match rng.f64() < slow_share {
        true if rng.u8(..4) == 0 => pick(rng, SLOWER),
        true => usual,
        false => 1.0,
    };
    (0..count).map(|_| speed()).collect()
}

fn model(rng: &mut Rng, fleet: &Fleet, usual_chunk_bytes: u32) -> Model {
    let chunk_bytes = (f64::from(usual_chunk_bytes) * pick(rng, [1.0, 1.0, 1.0, 0.125, 4.0])) as u32;
    let wanted = fleet.link * pick(rng, [0.01, 0.1, 1.0, 2.0, 4.0, 4.0]) / f64::from(chunk_bytes);
    let chunks = (wanted as u64).clamp(1, MOST_HOPS / fleet.hosts().max(4) as u64);
    Model { bytes: chunks * u64::from(chunk_bytes), files: rng.u64(1..=chunks / 4 + 1), chunk_bytes }
}

/// A link gets busy with someone else's traffic, but stays well above a twentieth.
fn add_slowdown(rng: &mut Rng, scenario: &mut Scenario) {
    let (host, share) = (Who::Host(rng.usize(..scenario.fleet.hosts())), pick(rng, SLOWER));
    let who = pick(rng, [host, Who::FleetPlanner, Who::Heads(1), Who::Busiest(2)]);
    let fault = pick(rng, [Fault::Slow(share), Fault::Slow(share), Fault::SlowUplink(share)]);
    let duration = rng.bool().then(|| Time::from_secs_f64(rng.f64() * 5.0));
    scenario.script.push((When::Progress(rng.f64()), Step::Strike(who, fault, duration)));
}
