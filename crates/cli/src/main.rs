//! The `chainload` binary. Results go to standard output; progress and errors go to standard error.

mod allocator;
mod bounded;
mod commands;
mod config_file;
mod exit;
mod log_limit;
mod no_proxy;
mod output;
mod own_agent;
mod progress;
#[cfg(test)]
mod reference;
mod secret;
mod signals;
#[cfg(target_env = "gnu")]
mod static_names;
mod units;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

/// Gets huge models into the memory of hundreds of inference servers at once
#[derive(Parser)]
#[command(name = "chainload", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    #[cfg(target_env = "gnu")]
    static_names::use_no_modules();
    own_agent::job::end_if_started_for_that();
    if commands::run::supervisor::roles::serve_if_started_as_one()
        || chainload_gate::serve_if_started_as_a_gate(chainload_cache::is_leased)
        || chainload_client::serve_if_started_as_a_hasher()
        || chainload_csi::serve_if_started_as_a_guard()
    {
        return ExitCode::SUCCESS;
    }
    exit::print_if_asked(run().map_or_else(|error| exit::report(&error), |()| 0)).into()
}

#[expect(unsafe_code, reason = "only here is it known that no thread has been started")]
fn run() -> anyhow::Result<()> {
    let mut cli = config_file::apply(Cli::command())?;
    let matches = cli.try_get_matches_from_mut(std::env::args_os()).unwrap_or_else(|error| {
        exit::print_if_asked(error.exit_code() as u8);
        error.exit()
    });
    let Cli { command } =
        Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.format(&mut cli).exit());
    // `run` makes no request, and its command gets the environment as it was.
    if !matches!(command, commands::Command::Run(_)) {
        // SAFETY: no thread has been started yet.
        unsafe { no_proxy::simplify_in_the_environment() };
        // SAFETY: it installs no handler. If our caller ignores this, no child of ours could be waited for.
        unsafe { nix::libc::signal(nix::libc::SIGCHLD, nix::libc::SIG_DFL) };
    }
    command.run()
}
