//! Which agent `run` turns to: the node's, or [one of its own](crate::own_agent).

use std::{
    fs,
    path::{Path, PathBuf},
    process,
    time::Duration,
};

use chainload_client::{
    AnyRef, Client, DEFAULT_SOCKET, Error, HubCommit, ModelRef, Progress, Refusal, RefusalKind, Stage,
};
use nix::errno::Errno;

use super::{
    first_use,
    messages::{detail, explain},
};
use crate::{
    bounded::within,
    exit, output,
    own_agent::{OwnAgent, home::Home, minder::Minder, own_store},
    progress::Meter,
    units,
};

/// For a look at a store that we can do without.
const FOR_A_GLANCE: Duration = Duration::from_secs(1);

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
    is_own_store: bool,
    own_agent: Option<OwnAgent>,
    has_refetched: bool,
    has_rejoined: bool,
}

impl Node {
    pub fn find(
        Flags { socket, store, job, keep_warm }: Flags,
        model: &AnyRef,
        time_left: impl Fn() -> Option<Duration>,
        meter: &mut Meter,
    ) -> anyhow::Result<Self> {
        let (usual, store) = (Path::new(DEFAULT_SOCKET), store.filter(|it| !it.is_empty()));
        first_use::check_is_no_page(model)?;
        let has_no_fleet = socket.is_none() && store.is_none() && usual.parent().is_some_and(is_absent);
        if job.is_none() && !(has_no_fleet && is_for_the_own_store(model)) {
            if has_no_fleet {
                output::note(format_args!(
                    "this machine has no /run/chainload, so no agent may ever come; without one, give an hf:// name, or --job and --store"
                ));
            }
            let client = Client::new(socket.unwrap_or(usual.into())).checking_itself();
            return Ok(Self {
                client,
                store,
                is_own_store: false,
                own_agent: None,
                has_refetched: false,
                has_rejoined: false,
            });
        }
        let is_own_store = store.is_none();
        let found = within(time_left(), move || OwnAgent::find(store.as_deref(), job.as_deref(), keep_warm));
        let mut agent = found.ok_or_else(|| timed_out("the store, or ~/.cache"))??;
        join(&mut agent, time_left, meter)?;
        let (client, store) = (Client::new(agent.socket()).checking_itself(), Some(agent.store.clone()));
        Ok(Self {
            client,
            store,
            is_own_store,
            own_agent: Some(agent),
            has_refetched: false,
            has_rejoined: false,
        })
    }

    /// With the commit, for an `hf://` name.
    pub fn resolve(
        &mut self,
        name: &AnyRef,
        time_left: impl Fn() -> Option<Duration>,
        meter: &mut Meter,
    ) -> anyhow::Result<(ModelRef, Option<HubCommit>)> {
        let (client, store, is_own_store) = (self.client.clone(), self.store.clone(), self.is_own_store);
        let is_empty = |folder: &String| {
            let folder = folder.clone();
            glance(move || fs::read_dir(folder).ok().map(|mut it| it.next().is_none())) == Some(true)
        };
        if let Some(folder) =
            first_use::hub_name(name).and(store.as_ref()).filter(|it| !is_own_store && is_empty(it))
        {
            output::note(format_args!(
                "if {folder} is a new store, and no missing mount, run `mkdir {folder}/.chainload`"
            ));
        }
        let mut look_up = |name: &AnyRef| {
            client.resolve_with_commit(name, time_left(), |progress| {
                meter.show(0, 0, &detail(progress));
                self.follow(progress);
            })
        };
        let mut found = look_up(name);
        if let (Some((repo, revision)), Some(store)) = (first_use::hub_name(name), store)
            && is_refusal(&found, RefusalKind::UnknownVersion)
        {
            let (folder, given) = (store.clone(), repo.to_owned());
            let spelling = glance(move || first_use::spelling_in(folder.as_ref(), &given));
            let repo = spelling.as_deref().unwrap_or(repo);
            let name = AnyRef::Movable(format!("hf://{repo}@{revision}"));
            found = look_up(&name);
            if is_refusal(&found, RefusalKind::UnknownVersion) {
                first_use::publish((repo, revision), &store, is_own_store, time_left())?;
                found = look_up(&name);
            }
        }
        found.map_err(|error| explain(error, &name.short()))
    }

    /// Nobody else would restart an agent of our own, or make room for it.
    pub fn follow(&mut self, progress: &Progress) {
        let missing_bytes = progress.total_bytes.saturating_sub(progress.held_bytes);
        if progress.stage == Stage::Queued && self.own_agent.is_some() && Home::lacks_room(missing_bytes) {
            within(Some(FOR_A_GLANCE), Home::end_all_unused);
        }
        if let (Stage::Connecting, Some(agent)) = (progress.stage, &mut self.own_agent)
            && let Err(error) = agent.ensure_running()
        {
            self.own_agent = None;
            process::exit(exit::report(&error).into());
        }
    }

    /// Succeeds if a load that has failed thus is worth another try. `commits` are the URLs that our versions came from.
    pub fn mend<'a>(
        &mut self,
        error: Error,
        mut commits: impl Iterator<Item = (&'a ModelRef, Option<String>)>,
        time_left: impl Fn() -> Option<Duration>,
        label: &str,
    ) -> anyhow::Result<()> {
        let kind = if let Error::Refused(refusal) = &error { Some(refusal.kind) } else { None };
        let (Some(agent), false) = (&mut self.own_agent, matches!(error, Error::TimedOut { .. })) else {
            return Err(explain(error, label));
        };
        // A smaller one may have taken its place, a logout have deleted its tier, or an idle one have the memory.
        if kind != Some(RefusalKind::BadSource) && !std::mem::replace(&mut self.has_rejoined, true) {
            if error.to_string().contains(Errno::ENOSPC.desc()) {
                within(time_left(), Home::end_all_unused);
            }
            return join(agent, &time_left, &mut Meter::new(label));
        }
        match kind {
            Some(RefusalKind::BadSource | RefusalKind::UnknownVersion | RefusalKind::BadManifest) if self.is_own_store && !self.has_refetched => {
                self.has_refetched = true;
                commits.try_for_each(|(model, url)| first_use::refetch(url.as_deref(), model, &agent.store, time_left()))
            }
            Some(RefusalKind::TooLarge) => Err(explain(error, label).context(
                "the model must fit in /dev/shm (in Docker, see --shm-size), and in half of the memory unless CHAINLOAD_RAM_SIZE allows more",
            )),
            Some(RefusalKind::Denied) if chainload_store::is_hub_offline() => {
                Err(explain(error, label).context("HF_HUB_OFFLINE is set, so nothing is read at the hub"))
            }
            _ => Err(explain(error, label)),
        }
    }

    /// Due once we have our leases.
    pub fn into_minder(self, needs_an_agent: bool) -> std::io::Result<Option<Minder>> {
        self.own_agent.map(|agent| Minder::new(agent, needs_an_agent)).transpose()
    }
}

fn join(
    agent: &mut OwnAgent,
    time_left: impl Fn() -> Option<Duration>,
    meter: &mut Meter,
) -> anyhow::Result<()> {
    let awaited = format!("an agent at {}", agent.socket().display());
    agent.join(|| {
        meter.show(0, 0, &format!("waiting for {awaited}"));
        if time_left() == Some(Duration::ZERO) { Err(timed_out(&awaited).into()) } else { Ok(()) }
    })
}

pub fn timed_out(awaited: &str) -> Error {
    Error::TimedOut { last: Progress { waiting_for: Some(awaited.into()), ..Progress::default() } }
}

/// An `hf://` name, or the exact version that one has printed.
fn is_for_the_own_store(model: &AnyRef) -> bool {
    let AnyRef::Version(version) = model.clone() else { return first_use::hub_name(model).is_some() };
    glance(move || first_use::is_in(&own_store().ok()?, &version).then_some(())).is_some()
}

fn glance<T: Send + 'static>(look: impl FnOnce() -> Option<T> + Send + 'static) -> Option<T> {
    within(Some(FOR_A_GLANCE), look).flatten()
}

fn is_refusal<T>(outcome: &Result<T, Error>, of: RefusalKind) -> bool {
    matches!(outcome, Err(Error::Refused(Refusal { kind, .. })) if *kind == of)
}

fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|it| it.kind() == std::io::ErrorKind::NotFound)
}

fn parse_job(text: &str) -> Result<String, &'static str> {
    let is_plain = chainload_model::check_name(text).is_ok() && !text.contains('/');
    is_plain.then(|| text.into()).ok_or("an ID has up to 128 letters, digits and `._-`")
}
