//! One file for each subcommand.

mod evict;
mod ls;
mod pin;
pub mod run;

use std::path::PathBuf;

use chainload_client::{Client, DEFAULT_SOCKET};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Load a model, then run a command that reads it
    Run(run::Args),
    /// List the versions that this node holds
    Ls(ls::Args),
    /// Keep a cached version in memory, even while nobody reads it
    Pin(pin::Args),
    /// Let a pinned version be evicted again
    Unpin(pin::Args),
    /// Drop a version from every tier of this node
    Evict(evict::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Run(args) => run::run(args),
            Self::Ls(args) => ls::run(args),
            Self::Pin(args) => pin::pin(args),
            Self::Unpin(args) => pin::unpin(args),
            Self::Evict(args) => evict::run(args),
        }
    }
}

#[derive(clap::Args)]
struct Socket {
    /// The local agent's socket
    #[arg(long, env = "CHAINLOAD_SOCKET", value_name = "PATH", default_value = DEFAULT_SOCKET)]
    socket: PathBuf,
}

impl Socket {
    fn client(&self) -> Client {
        Client::new(&self.socket)
    }
}
