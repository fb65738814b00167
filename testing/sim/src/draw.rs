//! Random fleets and scripts. They are small, so that a seed costs a fraction of a second.

use fastrand::Rng;

use crate::{Cut, Fault, Fleet, Model, Scenario, Step, Time, When, Who, ms};

/// The scenario of this seed. One in three has no failures.
pub fn draw(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed);
    let fleet = fleet(rng);
    populate(rng, seed, fleet)
}

/// More racks than the council has chairs.
pub fn draw_wide(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed);
    let racks = (0..rng.usize(22..=32)).map(|_| pick(rng, [1, 1, 2])).collect();
    let fleet = Fleet { racks, ..fleet(rng) };
    populate(rng, seed, fleet)
}

/// Enough racks for their ring to get shortcuts, and to lose them again when some fail.
pub fn draw_long(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed);
    let racks = (0..rng.usize(200..=230)).map(|_| pick(rng, [1, 1, 1, 2])).collect();
    let fleet = Fleet { racks, ..fleet(rng) };
    populate(rng, seed, fleet)
}

pub fn populate(rng: &mut Rng, seed: u64, fleet: Fleet) -> Scenario {
    let models = (0..pick(rng, [1, 1, 1, 1, 2, 3])).map(|_| model(rng, &fleet)).collect();
    let mut scenario = Scenario { seed, models, ..Scenario::empty(fleet) };
    for model in 0..scenario.models.len() {
        add_loads(rng, &mut scenario, model);
    }
    add_faults(rng, &mut scenario);
    scenario
}

pub fn add_faults(rng: &mut Rng, scenario: &mut Scenario) {
    if rng.u8(..6) == 0 {
        let starve = Fault::Starve(ms(pick(rng, [20, 100, 300])));
        scenario.script.push((When::At(Time::ZERO), Step::Strike(Who::All, starve, None)));
    }
    for _ in 0..pick(rng, [0, 0, 0, 1, 1, 1, 2, 3, 6]) {
        add_fault(rng, scenario);
    }
}

pub fn fleet(rng: &mut Rng) -> Fleet {
    let (racks, largest) = pick(rng, [(1, 3), (1, 12), (2, 6), (3, 6), (3, 2), (5, 4), (10, 2), (4, 10)]);
    let mut fleet = Fleet::larkspur((0..racks).map(|_| rng.usize(1..=largest)).collect(), 1000.0);
    fleet.uplink = fleet.link * pick(rng, [0.5, 1.0, 2.0, 2.0]);
    fleet.storage = fleet.link * pick(rng, [0.7, 3.2, 3.2]);
    fleet.storage_per_node = fleet.link * pick(rng, [0.16, 0.16, 0.5, 2.0]);
    fleet.latency = Time::from_micros(pick(rng, [50, 200, 2000, 10_000]));
    fleet.storage_latency = ms(pick(rng, [1, 5, 60]));
    fleet.readers = pick(rng, [32, 32, 32, 8, 2]);
    fleet.stealing = rng.u8(..10) > 0;
    fleet.cold_agents = rng.u8(..4) == 0;
    fleet
}

fn model(rng: &mut Rng, fleet: &Fleet) -> Model {
    let (seconds, chunks) = pick(rng, [(0.01, 1), (0.1, 7), (1.0, 60), (2.0, 150), (4.0, 200), (6.0, 400)]);
    let bytes = (fleet.link * seconds) as u64;
    Model { bytes, files: rng.u64(1..=chunks / 4 + 1), chunk_bytes: (bytes / chunks) as u32 }
}

pub fn add_loads(rng: &mut Rng, scenario: &mut Scenario, model: usize) {
    let (loaders, spread) = (pick(rng, [1.0, 1.0, 0.6, 0.2]), pick(rng, [0.0, 0.0, 0.3, 3.0, 10.0]));
    let (holders, quitters) = (pick(rng, [0.0, 0.0, 0.0, 0.1, 0.4]), pick(rng, [0.0, 0.0, 0.2, 0.7]));
    let (hosts, floor) = (scenario.fleet.hosts(), scenario.floor());
    let (surely, start) = (rng.usize(..hosts), rng.f64());
    let mut add = |seconds, step| scenario.script.push((When::At(Time::from_secs_f64(seconds)), step));
    for host in 0..hosts {
        let who = || Who::Host(host);
        if rng.f64() < holders {
            add(0.0, Step::Hold(who(), model, pick(rng, [1.0, 0.5, 0.1])));
        }
        let mut at = start + rng.f64() * spread;
        if host == surely || rng.f64() < loaders {
            add(at, Step::Load(who(), model));
        }
        if rng.f64() < quitters {
            let steps = [Step::Cancel(who(), model), Step::Evict(who(), model), Step::Load(who(), model)];
            for step in steps {
                at += rng.f64() * floor * pick(rng, [0.01, 1.0]);
                if rng.u8(..3) > 0 {
                    add(at, step);
                }
            }
        }
    }
}

fn add_fault(rng: &mut Rng, scenario: &mut Scenario) {
    let (hosts, racks) = (scenario.fleet.hosts(), scenario.fleet.racks.len());
    let who = match rng.u8(..9) {
        0 | 1 => Who::Host(rng.usize(..hosts)),
        2 => Who::Hosts((0..hosts).filter(|_| rng.u8(..3) == 0).collect()),
        3 => Who::Rack(rng.usize(..racks)),
        4 | 5 => Who::DomainPlanner(rng.usize(..racks)),
        6 => Who::FleetPlanner,
        7 => Who::Heads(rng.usize(1..=3)),
        _ => Who::Busiest(rng.usize(1..=2)),
    };
    let other = Cut::From(rng.usize(..hosts));
    let (who, faults) = match rng.u8(..20) {
        0 | 1 => (who, vec![Fault::Slow(pick(rng, [0.05, 0.5]))]),
        2 => (who, vec![Fault::SlowUplink(pick(rng, [0.05, 0.3]))]),
        3 | 4 => (who, vec![Fault::Freeze]),
        5 => (who, vec![Fault::Flap(ms(pick(rng, [800, 2500, 6000])))]),
        6 | 7 => (who, vec![Fault::Crash]),
        8 => (who, vec![pick(rng, [Fault::Reboot, Fault::Wipe])]),
        9 => (who, vec![Fault::Cut(Cut::Both), Fault::NoEtcd]),
        10 => (who, vec![Fault::Cut(Cut::Both), Fault::NoEtcd, Fault::NoStorage]),
        11 => (who, vec![Fault::Cut(pick(rng, [Cut::Both, Cut::Mute, Cut::Deaf]))]),
        12 => (who, vec![Fault::Cut(pick(rng, [Cut::NoInbound, Cut::NoOutbound, other]))]),
        13 => (who, vec![Fault::Corrupt(pick(rng, [1.0, 0.2]))]),
        14 => (who, vec![Fault::NoStorage]),
        15 => (Who::All, vec![Fault::NoStorage]),
        16 => (pick(rng, [who, Who::All]), vec![Fault::StorageErrors(pick(rng, [0.05, 0.5]))]),
        17 => (Who::All, vec![Fault::BadSource(pick(rng, [1, 50]))]),
        18 => (pick(rng, [who, Who::All]), vec![Fault::NoEtcd]),
        _ => (Who::All, vec![Fault::EtcdEmptied]),
    };
    let when = match rng.u8(..5) {
        0 => When::At(Time::from_secs_f64(rng.f64() * 1.2)),
        1 => When::At(Time::from_secs_f64(rng.f64() * 10.0)),
        2 => When::Progress(1.0 - rng.f64() * 0.1),
        _ => When::Progress(rng.f64()),
    };
    let seconds = rng.f64() * pick(rng, [1.0, 5.0, 20.0]);
    let duration = rng.bool().then(|| Time::from_secs_f64(seconds));
    scenario
        .script
        .extend(faults.into_iter().map(|fault| (when, Step::Strike(who.clone(), fault, duration))));
}

pub fn pick<T, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    rng.choice(choices).expect("there is a choice")
}
