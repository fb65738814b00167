//! Which agent `run` turns to: the node's, or [one of its own](crate::own_agent).

use std::{
    path::{Path, PathBuf},
    process,
    time::Duration,
};

use chainload_client::{AnyRef, Client, DEFAULT_SOCKET, Error, ModelRef, Progress, RefusalKind, Stage};

use super::{
    first_use,
    messages::{detail, explain},
};
use crate::{exit, output, own_agent::OwnAgent, progress::Meter, units};

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// The local agent's socket [default: /run/chainload/agent.sock; but with no such folder and no --store, an hf:// name gets an agent of its own]
    #[arg(long, env = "CHAINLOAD_SOCKET", value_name = "PATH")]
    socket: Option<PathBuf>,
    /// The agent's store, into which an hf:// name is copied if it has not been published
    #[arg(long, env = "CHAINLOAD_STORE", hide_env_values = true)]
    store: Option<String>,
    // The job's nodes read storage once between them, with no daemon. Off, since a node's own agent stays warm between
    // jobs. Turn it on where you cannot install one, as under Slurm. See journal/first-run.md.
    /// Start an agent that lasts as long as the command, and shares the load with the other nodes that give this ID. They need a common ~/.cache
    #[arg(long, env = "CHAINLOAD_JOB", value_name = "ID", value_parser = parse_job, conflicts_with = "socket")]
    job: Option<String>,
    /// How long the agent that an hf:// name has started keeps its memory without a reader
    #[arg(long, env = "CHAINLOAD_KEEP_WARM", value_name = "TIME", default_value = "5m")]
    #[arg(value_parser = units::parse_duration)]
    keep_warm: Duration,
}

pub struct Node {
    pub client: Client,
    store: Option<String>,
    own_agent: Option<OwnAgent>,
}

impl Node {
    pub fn find(Flags { socket, store, job, keep_warm }: Flags, model: &AnyRef) -> anyhow::Result<Self> {
        let (usual, store) = (Path::new(DEFAULT_SOCKET), store.filter(|it| !it.is_empty()));
        let has_no_fleet = socket.is_none() && store.is_none() && usual.parent().is_some_and(is_absent);
        if job.is_none() && !(has_no_fleet && first_use::hub_name(model).is_some()) {
            let client = Client::new(socket.unwrap_or(usual.into())).checking_itself();
            return Ok(Self { client, store, own_agent: None });
        }
        let agent = OwnAgent::join(store.as_deref(), job.as_deref(), keep_warm)?;
        let client = Client::new(agent.socket()).checking_itself();
        Ok(Self { client, store: Some(agent.store.clone()), own_agent: Some(agent) })
    }

    /// With the commit, for an `hf://` name.
    pub fn resolve(
        &mut self,
        name: &AnyRef,
        time_left: impl Fn() -> Option<Duration>,
        meter: &mut Meter,
    ) -> anyhow::Result<(ModelRef, Option<String>)> {
        let (client, store) = (self.client.clone(), self.store.clone());
        let is_empty = |folder: &&String| std::fs::read_dir(folder).is_ok_and(|mut it| it.next().is_none());
        if let Some(folder) = first_use::hub_name(name).and(store.as_ref()).filter(is_empty) {
            output::note(format_args!(
                "if {folder} is a new store, and no missing mount, run `mkdir {folder}/.chainload`"
            ));
        }
        let mut look_up = || {
            client.resolve_with_commit(name, time_left(), |progress| {
                meter.show(0, 0, &detail(progress));
                self.follow(progress);
            })
        };
        let mut found = look_up();
        if let (Err(Error::Refused(refusal)), Some(hub_name), Some(store)) =
            (&found, first_use::hub_name(name), store)
            && refusal.kind == RefusalKind::UnknownVersion
        {
            first_use::publish(hub_name, &store, time_left())?;
            found = look_up();
        }
        found.map_err(|error| explain(error, &name.short()))
    }

    /// Nobody else would restart an agent of our own.
    pub fn follow(&mut self, progress: &Progress) {
        if let (Stage::Connecting, Some(agent)) = (progress.stage, &mut self.own_agent)
            && let Err(error) = agent.ensure_running()
        {
            self.own_agent = None;
            process::exit(exit::report(&error).into());
        }
    }

    pub fn explain(&self, error: Error, label: &str) -> anyhow::Error {
        let is_too_large = matches!(&error, Error::Refused(it) if it.kind == RefusalKind::TooLarge);
        match explain(error, label) {
            error if is_too_large && self.own_agent.is_some() => error.context(
                "the model must fit in /dev/shm (in Docker, see --shm-size), and in half of the memory unless CHAINLOAD_RAM_SIZE allows more",
            ),
            error => error,
        }
    }

    /// Due once we have our leases.
    pub fn into_own_agent(mut self) -> Option<OwnAgent> {
        self.own_agent.iter_mut().for_each(OwnAgent::rely_on_leases);
        self.own_agent
    }
}

fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|it| it.kind() == std::io::ErrorKind::NotFound)
}

fn parse_job(text: &str) -> Result<String, &'static str> {
    let is_plain = chainload_model::check_name(text).is_ok() && !text.contains('/');
    is_plain.then(|| text.into()).ok_or("an ID has up to 128 letters, digits and `._-`")
}
