//! The `chainload` binary. Results go to standard output; progress and errors go to standard error.

mod commands;
mod exit;
mod output;
mod progress;
mod units;

use std::process::ExitCode;

use clap::Parser;

/// Gets huge models into the memory of hundreds of inference servers at once
#[derive(Parser)]
#[command(name = "chainload", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    Cli::parse().command.run().map_or_else(|error| exit::report(&error), |()| ExitCode::SUCCESS)
}
