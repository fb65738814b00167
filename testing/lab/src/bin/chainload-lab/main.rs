//! The lab's commands. They are a program apart, so that what operators install holds nothing that
//! corrupts chunks or hogs processors.

mod bench;
mod chaos;
mod cluster;
mod demo;
mod lab_flags;
mod product;

use clap::Parser;

/// Runs a cluster of real Chainload agents on this machine, without root
#[derive(Parser)]
#[command(name = "chainload-lab", version)]
enum Command {
    /// Watch a few racks of agents load a model
    Demo(demo::Args),
    /// Start a cluster, and leave it running to try commands on
    Cluster(cluster::Args),
    /// Time a mass restart
    Bench(bench::Args),
    /// Strike a loaded cluster at random, and check every promise
    Chaos(chaos::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Demo(args) => demo::run(args),
        Command::Cluster(args) => cluster::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Chaos(args) => chaos::run(args),
    }
}
