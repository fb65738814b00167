use std::path::PathBuf;

use anyhow::Context;
use chainload_gate::Gate;
use nix::unistd::User;

#[derive(clap::Args)]
pub struct Args {
    /// Where to listen for the agent, which needs the same --gate-socket
    #[arg(long, env = "CHAINLOAD_GATE_SOCKET", value_name = "PATH")]
    #[arg(default_value = "/run/chainload-gate/gate.sock")]
    gate_socket: PathBuf,
    /// The agent's user, by name or number. Nobody else is served, but for root
    #[arg(long, env = "CHAINLOAD_USER", value_parser = parse_user, default_value = "chainload")]
    user: u32,
}

#[derive(clap::Args)]
pub struct AgentFlags {
    /// How readers see a version that is still arriving
    #[arg(long, env = "CHAINLOAD_GATE", value_name = "KIND", default_value = "auto")]
    gate: Kind,
    /// The socket of `chainload gate` [default: the agent mounts by itself, if it may]
    #[arg(long, env = "CHAINLOAD_GATE_SOCKET", value_name = "PATH")]
    gate_socket: Option<PathBuf>,
}

#[derive(Clone, clap::ValueEnum)]
enum Kind {
    Auto,
    // What `auto` does before Linux 6.9. An `open` then takes 5 µs instead of 59. Off, since `cp` fails on a late
    // file, and a gate's server has no successor. Turn it on to try what older nodes get. See journal/gate.md.
    Binds,
    Off,
}

pub fn run(Args { gate_socket, user }: Args) -> anyhow::Result<()> {
    chainload_gate::serve(&gate_socket, user)
        .with_context(|| format!("cannot listen at {}", gate_socket.display()))
}

impl AgentFlags {
    pub fn choose(&self) -> Gate {
        let gate = || self.gate_socket.clone().map_or_else(Gate::own, Gate::at);
        match self.gate {
            Kind::Auto => gate(),
            Kind::Binds => gate().with_only_binds(),
            Kind::Off => Gate::default(),
        }
    }
}

fn parse_user(text: &str) -> Result<u32, &'static str> {
    let by_name = || Some(User::from_name(text).ok()??.uid.as_raw());
    text.parse().ok().or_else(by_name).ok_or("there is no such user")
}
