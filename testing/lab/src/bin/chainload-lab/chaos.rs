use std::{fs, path::PathBuf};

use anyhow::{Context, ensure};
use chainload_lab::{
    Data,
    chaos::{Chaos, Got, Round},
};

use crate::lab_flags::{LabFlags, describe};

#[derive(clap::Args)]
#[command(mut_arg("nodes", |nodes| nodes.default_value("9")))]
#[command(mut_arg("model_size", |size| size.default_value("8MB")))]
pub struct Args {
    /// Decides the clients and the faults [default: a new one]
    #[arg(long, env = "CHAINLOAD_SEED")]
    seed: Option<u64>,
    /// Rounds of faults, after one with none
    #[arg(long, env = "CHAINLOAD_ROUNDS", default_value = "10")]
    rounds: usize,
    /// Write what every client asked and got to this file, as lines of JSON
    #[arg(long, env = "CHAINLOAD_RECORD", value_name = "PATH")]
    record: Option<PathBuf>,
    #[command(flatten)]
    lab: LabFlags,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (spec, seed) = (args.lab.spec(1)?, args.seed.unwrap_or_else(|| fastrand::u32(..).into()));
    ensure!(spec.rates.node.is_some(), "chaos needs throttled links, to slow and cut them");
    eprintln!("{} Seed {seed}.", describe(&spec));
    let record = Chaos { spec, shape: args.lab.shape(Data::Random), seed, rounds: args.rounds }.run(show)?;
    if let Some(path) = &args.record {
        fs::write(path, record.to_json_lines())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let breaches = record.breaches()?;
    breaches.iter().for_each(|breach| println!("{breach}"));
    ensure!(
        breaches.is_empty(),
        "promises were broken; repeat with --seed {seed}, and --log-dir for the logs"
    );
    let requests: usize = record.rounds.iter().map(|round| round.requests.len()).sum();
    let faults: usize = record.rounds.iter().map(|round| round.faults.len()).sum();
    println!("all five promises held, over {requests} requests and {faults} faults");
    Ok(())
}

fn show(number: usize, round: &Round) {
    let served = round.requests.iter().filter(|request| matches!(request.got, Got::Model { .. })).count();
    let cancelled = round.requests.iter().filter(|request| matches!(request.got, Got::Cancelled)).count();
    let seconds = round.requests.iter().map(|request| request.ended_at).fold(0.0, f64::max);
    let faults: String =
        round.faults.iter().map(|blow| format!(", {:?} {:?}", blow.fault, blow.nodes)).collect();
    let faults = faults.replace(" []", "");
    eprintln!("round {number}: {seconds:.1} s, {served} served, {cancelled} cancelled{faults}");
}
