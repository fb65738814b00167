use std::process::ExitCode;

use chainload_sim::{Family, Fleet, Model, Scenario, Step, Who, run};
use clap::{Args, Parser};
use rayon::prelude::*;

/// Runs Chainload's state machines on a simulated fleet.
#[derive(Parser)]
enum Command {
    /// Plays random fleets and faults, and lists the seeds that break a promise.
    Seeds {
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// Play only this family of scenarios.
        #[arg(long)]
        family: Option<Family>,
    },
    /// Prints a line for each seed, to count false proofs or to compare two commits.
    Survey {
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long)]
        family: Family,
    },
    /// Plays one seed's scenario under other orders of messages, and lists those that break a promise.
    Orders {
        seed: u64,
        #[arg(long, default_value = "roomy")]
        family: Family,
        #[arg(long, default_value_t = 100)]
        count: u64,
    },
    /// Plays one seed.
    Replay {
        seed: u64,
        #[arg(long, default_value = "roomy")]
        family: Family,
        /// Of messages.
        #[arg(long, default_value_t = 0)]
        order: u64,
        /// Print what every node hears and does.
        #[arg(long)]
        trace: bool,
    },
    /// Plays a mass restart on the target's links.
    Restart(Restart),
}

#[derive(Args)]
struct Restart {
    #[arg(long, default_value_t = 400)]
    nodes: usize,
    #[arg(long, default_value_t = 16)]
    rack_size: usize,
    /// Draw the nodes at random from this many racks, instead of filling whole racks.
    #[arg(long)]
    scattered_over: Option<usize>,
    /// Divide every rate by this.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[arg(long, default_value_t = 640_000)]
    model_mb: u64,
    #[arg(long, default_value_t = 1200)]
    files: u64,
    #[arg(long, default_value_t = 65_536)]
    chunk_kib: u32,
    /// The fleet's storage budget.
    #[arg(long, default_value_t = 32)]
    readers: u32,
    /// The share of its size that a chunk takes between agents: 0.68 for BF16, 0.85 for FP8.
    #[arg(long, default_value_t = 1.0)]
    coded_size: f64,
    /// Raw MB a second that a node's cores can verify and pass on, as `chainload doctor` says. It caps the node's link.
    #[arg(long, default_value_t = f64::INFINITY)]
    relay_mb: f64,
    /// Start early, for an engine that takes the weights in order at so many MB a second.
    #[arg(long)]
    ingest_mb: Option<f64>,
    /// Seconds before that engine wants its weights.
    #[arg(long, default_value_t = 22.0)]
    boot: f64,
    /// Seconds from its last weights until it serves.
    #[arg(long, default_value_t = 39.0)]
    warm_up: f64,
    /// Loads start at random within this many seconds.
    #[arg(long, default_value_t = 0.0)]
    spread: f64,
    /// Agents start with their loads.
    #[arg(long)]
    cold: bool,
    /// Small models besides, which are dealt to the nodes in turn.
    #[arg(long, default_value_t = 0)]
    adapters: usize,
    #[arg(long, default_value_t = 20)]
    adapter_kb: u32,
    /// Charge for planning, on this share of a core.
    #[arg(long)]
    cores: Option<f64>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let mut engine = None;
    let (scenario, trace) = match Command::parse() {
        Command::Seeds { count, first, family } => {
            let mut has_failed = false;
            for family in family.map_or(Family::ALL.to_vec(), |only| vec![only]) {
                let failures = family.failing_seeds(first..first + count);
                failures.iter().for_each(|failure| println!("{failure}"));
                println!("{family:?}: {} of {count} seeds failed", failures.len());
                has_failed |= !failures.is_empty();
            }
            return ExitCode::from(u8::from(has_failed));
        }
        Command::Survey { count, first, family } => {
            family.survey(first..first + count);
            return ExitCode::SUCCESS;
        }
        Command::Orders { seed, family, count } => {
            let play = |order| Some((order, run(&family.draw_in_order(seed, order), false).err()?));
            let failures: Vec<_> = (0..count).into_par_iter().filter_map(play).collect();
            failures.iter().for_each(|(order, violation)| println!("order {order}: {violation}"));
            println!("{} of {count} orders failed", failures.len());
            return ExitCode::from(u8::from(!failures.is_empty()));
        }
        Command::Replay { seed, family, order, trace } => {
            let scenario = family.draw_in_order(seed, order);
            println!("{:?}\n{:?}", scenario.fleet, scenario.models);
            scenario.memory.inspect(|memory| println!("{memory:?}"));
            scenario.script.iter().for_each(|(when, step)| println!("{when:?}: {step:?}"));
            (scenario, trace)
        }
        Command::Restart(restart) => {
            engine =
                restart.ingest_mb.map(|mb| (restart.boot + restart.model_mb as f64 / mb, restart.warm_up));
            (restart.scenario(), restart.trace)
        }
    };
    let result = run(&scenario, trace);
    match &result {
        Ok(report) => println!("raw floor {:.2} s\n{report}", scenario.floor()),
        Err(violation) => println!("{violation}"),
    }
    if let (Ok(report), Some((earliest, warm_up))) = (&result, engine) {
        println!("serving   {:.2} s", report.slowest_engine().max(earliest) + warm_up);
    }
    ExitCode::from(u8::from(result.is_err()))
}

impl Restart {
    fn scenario(&self) -> Scenario {
        let mut rng = fastrand::Rng::with_seed(self.seed);
        let mut racks = vec![0; self.scattered_over.unwrap_or(0).max(self.nodes.div_ceil(self.rack_size))];
        let mut slots: Vec<_> = (0..racks.len() * self.rack_size).collect();
        if self.scattered_over.is_some() {
            rng.shuffle(&mut slots);
        }
        slots.iter().take(self.nodes).for_each(|slot| racks[slot / self.rack_size] += 1);
        racks.retain(|&size| size > 0);
        let mut fleet = Fleet {
            cold_agents: self.cold,
            readers: self.readers,
            cores: self.cores,
            ..Fleet::larkspur(racks, self.scale)
        };
        fleet.link = fleet.link.min(self.relay_mb * 1e6 * self.coded_size / self.scale);
        let model =
            Model { bytes: self.model_mb * 1_000_000, files: self.files, chunk_bytes: self.chunk_kib << 10 };
        let ingest = self.ingest_mb.map(|mb| mb * 1e6);
        let restart = (0..self.nodes).fold(
            Scenario { seed: self.seed, coded_size: self.coded_size, ingest, ..Scenario::new(fleet, model) },
            |scenario, host| scenario.at(rng.f64() * self.spread, Step::Load(Who::Host(host), 0)),
        );
        (0..self.adapters).fold(restart, |scenario, number| {
            scenario.with_adapter(rng.f64() * self.spread, number % self.nodes, self.adapter_kb * 1000)
        })
    }
}
