//! Fleets in which nothing fails, drawn to make the rare breaches of promise 5 common. They are small, and so cheap.

use fastrand::Rng;

use crate::{
    Fault, Fleet, Model, Scenario, Step, Time, When, Who,
    draw::{fleet, pick},
    ms,
};

/// Agents start late with chunks in hand, and loads are cancelled, evicted and begun again. Many nodes lend.
pub fn draw_churn(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed.rotate_left(32) ^ 6);
    let racks = (0..rng.usize(1..=3)).map(|_| rng.usize(1..=4)).collect();
    let mut fleet = Fleet { racks, cold_agents: rng.bool(), ..fleet(rng) };
    match rng.u8(..6) {
        0 | 1 => fleet.longest_hold = ms(pick(rng, [1500, 4000])),
        2 => fleet.far_hosts = (0..fleet.hosts()).map(|_| ms(pick(rng, [0, 0, 200, 500]))).collect(),
        _ => {}
    }
    let (seconds, chunks) = pick(rng, [(1.0, 24), (2.0, 48), (4.0, 64)]);
    let bytes = (fleet.link * seconds) as u64;
    let model = Model { bytes, files: 1, chunk_bytes: (bytes / chunks) as u32 };
    let mut scenario = Scenario { seed, ..Scenario::new(fleet, model) };
    let (loaders, holders) = (pick(rng, [0.3, 0.6, 1.0]), pick(rng, [0.0, 0.2]));
    for host in 0..scenario.fleet.hosts() {
        let who = || Who::Host(host);
        // A cold agent starts with its first load.
        let (mut at, is_loader) = (rng.f64() * 5.0, host == 0 || rng.f64() < loaders);
        if rng.f64() < holders {
            scenario = scenario.at(0.0, Step::Hold(who(), 0, pick(rng, [1.0, 0.5])));
        }
        if !is_loader {
            if scenario.fleet.cold_agents {
                scenario = scenario.at(at, Step::Load(who(), 0)).at(at + 0.001, Step::Cancel(who(), 0));
            }
            continue;
        }
        for _ in 0..rng.usize(1..=3) {
            let quits = at + rng.f64() * seconds * 1.5;
            scenario = scenario.at(at, Step::Load(who(), 0));
            if rng.u8(..4) == 0 {
                break;
            }
            at = quits + rng.f64() * pick(rng, [0.01, 0.5]);
            scenario = scenario.at(quits, Step::Cancel(who(), 0));
            if rng.u8(..4) > 0 {
                scenario = scenario.at(at, Step::Evict(who(), 0));
            }
            at += rng.f64() * pick(rng, [0.01, 2.0]);
        }
    }
    if rng.u8(..4) == 0 {
        scenario = scenario.at(0.0, Step::Strike(Who::All, Fault::Starve(ms(300)), None));
    }
    scenario
}

/// Links that have run at full speed drop to a tenth, which is no failure, while several versions share them.
pub fn draw_tenth(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed.rotate_left(32) ^ 7);
    let racks = (0..pick(rng, [1, 1, 2, 3])).map(|_| rng.usize(2..=4)).collect();
    let mut fleet = Fleet { racks, cold_agents: false, ..fleet(rng) };
    fleet.set_queues(ms(pick(rng, [20, 100, 250, 1000])), rng.u8(..4) == 0);
    fleet.uplink_speeds = fleet.racks.iter().map(|_| pick(rng, [1.0, 1.0, 0.25, 0.1])).collect();
    let model = |rng: &mut Rng| {
        let (chunk_bytes, chunks) = pick(rng, [(64 << 10, 160), (256 << 10, 80), (1 << 20, 24)]);
        Model { bytes: chunks * u64::from(chunk_bytes), files: 1, chunk_bytes }
    };
    let models = (0..rng.usize(1..=3)).map(|_| model(rng)).collect();
    // Twelve loads can share an uplink that takes 17 s for each chunk.
    let mut scenario = Scenario { seed, models, starved: ms(240_000), ..Scenario::empty(fleet) };
    let hosts = scenario.fleet.hosts();
    for model in 0..scenario.models.len() {
        let (start, spread) = (rng.f64() * 3.0, pick(rng, [0.0, 3.0]));
        for host in 0..hosts {
            match rng.u8(..10) {
                0 => scenario = scenario.at(0.0, Step::Hold(Who::Host(host), model, 1.0)),
                1 | 2 => {}
                _ => scenario = scenario.at(start + rng.f64() * spread, Step::Load(Who::Host(host), model)),
            }
        }
    }
    for _ in 0..rng.usize(1..=2) {
        let host = Who::Host(rng.usize(..hosts));
        let who = pick(rng, [host, Who::FleetPlanner, Who::Heads(1), Who::Busiest(1)]);
        let fault = pick(rng, [Fault::Slow(0.1), Fault::Slow(0.1), Fault::SlowUplink(0.1)]);
        let duration = rng.bool().then(|| Time::from_secs_f64(rng.f64() * 8.0));
        scenario.script.push((When::Progress(rng.f64()), Step::Strike(who, fault, duration)));
    }
    scenario
}

/// A few loaders read slow storage through many lenders, while messages are held up now and then.
pub fn draw_held(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed.rotate_left(32) ^ 8);
    let racks = (0..pick(rng, [1, 1, 2, 3])).map(|_| rng.usize(3..=6)).collect();
    let mut fleet = Fleet { racks, cold_agents: false, readers: 32, ..fleet(rng) };
    fleet.longest_hold = ms(pick(rng, [1500, 2500, 4000]));
    fleet.storage = fleet.link * pick(rng, [0.3, 0.7]);
    let (bytes, chunks) = ((fleet.storage * pick(rng, [4.0, 8.0])) as u64, pick(rng, [40, 100]));
    let model = Model { bytes, files: 1, chunk_bytes: (bytes / chunks) as u32 };
    let mut scenario = Scenario { seed, ..Scenario::new(fleet, model) };
    let (start, spread) = (rng.f64() * 3.0, pick(rng, [0.0, 5.0]));
    for host in (0..scenario.fleet.hosts()).filter(|host| host % 2 == 0) {
        scenario = scenario.at(start + rng.f64() * spread, Step::Load(Who::Host(host), 0));
    }
    scenario
}

/// A chunk passes from a far rack to a third, while the first two drop it.
pub fn draw_relayed(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed);
    let mut fleet = Fleet::larkspur(vec![1; 3], 1000.0);
    fleet.storage_per_node = fleet.link;
    fleet.far_hosts = vec![Time::ZERO, ms(rng.u64(100..900))];
    fleet.node_speeds = vec![1.0, 1.0, pick(rng, [1.0, 0.5, 0.25])];
    fleet.window_bytes = 50_000_000;
    let model = Model { bytes: 200_000_000, files: 1, chunk_bytes: 1_000_000 };
    let (load, evict) = (|host| Step::Load(Who::Host(host), 0), |host| Step::Evict(Who::Host(host), 0));
    let first = 26.0 + rng.f64() * 8.0;
    let second = first + rng.f64() * 0.8;
    Scenario { seed, ..Scenario::new(fleet, model) }
        .at(0.0, load(0))
        .at(20.0, load(1))
        .at(20.0 + rng.f64() * 5.0, load(2))
        .at(first, evict(0))
        .at(first + 0.01, load(0))
        .at(second - rng.f64() * 3.0, Step::Cancel(Who::Host(1), 0))
        .at(second, evict(1))
}
