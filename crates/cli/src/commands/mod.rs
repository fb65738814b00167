//! One file for each subcommand.

pub mod agent;
mod apply;
mod completions;
mod csi;
mod doctor;
mod forget;
mod form;
mod gate;
mod gc;
mod history;
mod ls;
mod manage;
mod prefetch;
mod publish;
mod resolve;
pub mod run;
mod scope;
mod share;
mod status;
mod tag;
mod tag_history;
mod untag;
mod versions;

use std::path::PathBuf;

use chainload_client::{
    AnyRef, Client, DEFAULT_SOCKET, ModelRef, ShortRef,
    command::Action,
    labels::Condition,
    status::{Member, Targets},
};

use self::{form::Form, scope::Scope, share::Share};
use chainload_store::{Store, StoreError, retrying};
use tracing::Level;
use tracing_subscriber::{filter, layer::SubscriberExt, util::SubscriberInitExt};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Load a model, then run a command that reads it
    Run(Box<run::Args>),
    /// Serve this node: cache models, and relay them to its peers
    Agent(Box<agent::Args>),
    /// Mount versions that are still arriving, for an agent that has no privileges
    Gate(gate::Args),
    /// Give Kubernetes pods their models as read-only volumes
    Csi(csi::Args),
    /// Index a checkpoint where it lies in the store, and print its exact version
    Publish(publish::Args),
    /// List the versions published in a store
    Versions(versions::Args),
    /// Point a movable tag at a published version
    Tag(tag::Args),
    /// Remove a tag, and print the version that it pointed to
    Untag(untag::Args),
    /// List the versions that a tag has pointed to, newest first
    TagHistory(tag_history::Args),
    /// Retire the versions in a store that nothing needs, and free those that have been retired for days
    ///
    /// It keeps each model's newest versions, and any that is tagged, rolled out, loading, leased or pinned. A retired
    /// version still loads. To keep it, tag it or publish it again.
    Gc(gc::Args),
    /// Print the exact version that a tag or a short digest stands for
    Resolve(resolve::Args),
    /// Stage a version on many nodes before any reader asks for it
    Prefetch(prefetch::Args),
    /// Have the fleet keep a file's list of models warm, in place of the last list
    ///
    /// Nodes that join stage them too, and a tag is followed as it moves.
    Apply(apply::Args),
    /// Show what the fleet is loading, from where, and who is slow
    Status(status::Args),
    /// Show the fleet's last restart, its slowest servers, and why they were slow
    History(history::Args),
    /// Check whether this node will be fast, and say what to change
    Doctor(doctor::Args),
    /// List the versions that this node holds, or the fleet
    Ls(ls::Args),
    /// Keep a cached version where it is, even while nobody reads it
    ///
    /// The pin is kept in the agent's --state-dir, so it outlasts a reboot, and holds for the version's next load. It is refused if a reboot would lose that folder.
    Pin(manage::Args),
    /// Let a pinned version be evicted again
    Unpin(manage::Args),
    /// Drop a version from every tier of this node, or of the fleet
    ///
    /// A copy that is leased, pinned or loading stays. With --fleet or other targets, it goes once it no longer is.
    Evict(manage::EvictArgs),
    /// Give up a disk that has gone for good, or a lost list of pins
    ///
    /// While a disk tier that it has used is off or not mounted, `evict` fails. While its list of pins is
    /// missing, `pin` and `unpin` fail too, and nothing that may be pinned is evicted. If you cannot bring them back,
    /// run this, and pin again what `ls` no longer shows as pinned. It deletes no copy, and no pin that is known.
    ///
    /// With --nodes, --domains or --select it changes nothing, since nodes leave the fleet by themselves. It then fails
    /// only if one of the --nodes is running.
    Forget(forget::Args),
    /// Print a script that completes these commands in a shell
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        // The agent has handlers of its own.
        if !matches!(self, Self::Agent(_)) {
            crate::signals::end_when_asked_as_process_1();
        }
        match self {
            Self::Run(args) => run::run(*args),
            Self::Agent(args) => {
                crate::own_agent::process::around(&args.socket.clone(), || agent::run(*args))
            }
            Self::Gate(args) => gate::run(args),
            Self::Csi(args) => csi::run(args),
            Self::Publish(args) => publish::run(args),
            Self::Versions(args) => versions::run(args),
            Self::Tag(args) => tag::run(args),
            Self::Untag(args) => untag::run(args),
            Self::TagHistory(args) => tag_history::run(args),
            Self::Gc(args) => gc::run(args),
            Self::Resolve(args) => resolve::run(args),
            Self::Prefetch(args) => prefetch::run(args),
            Self::Apply(args) => apply::run(args),
            Self::Status(args) => status::run(args),
            Self::History(args) => history::run(args),
            Self::Doctor(args) => doctor::run(args),
            Self::Ls(args) => ls::run(args),
            Self::Pin(args) => manage::run(args, Action::Pin),
            Self::Unpin(args) => manage::run(args, Action::Unpin),
            Self::Evict(args) => manage::evict(args),
            Self::Forget(args) => forget::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}

#[derive(clap::Args)]
pub struct Socket {
    /// The local agent's socket
    #[arg(long, env = "CHAINLOAD_SOCKET", value_name = "PATH", default_value = DEFAULT_SOCKET)]
    socket: PathBuf,
}

impl Socket {
    fn client(&self) -> Client {
        Client::new(&self.socket)
    }
}

#[derive(clap::Args)]
pub struct AnyVersionOnNode {
    /// The version, of whose digest 12 digits will do; or NAME:TAG, or a published hf:// or oci:// URL, which is looked up once
    #[arg(value_name = "NAME@DIGEST")]
    model: AnyRef,
    #[command(flatten)]
    socket: Socket,
}

/// Leaves a record of what a movable name stood for.
fn note_choice(name: &AnyRef, model: &ModelRef) {
    if let AnyRef::Movable(name) = name {
        crate::output::note(format_args!("{name} is {model}"));
    }
}

fn warn_of_retirement(model: &ModelRef) {
    let model = model.short();
    crate::output::note(format_args!(
        "warning: {model} is retired, and `chainload gc` will delete it; tag it to keep it"
    ));
}

/// The targets that match none of `members`, in words.
fn absent<'a>(targets: &Targets, members: impl Iterator<Item = &'a Member> + Clone) -> Option<String> {
    let domains = targets.domains.iter().filter(|&name| members.clone().all(|it| !it.is_within(name)));
    let nodes = targets.nodes.iter().filter(|&name| members.clone().all(|it| it.node != *name));
    let (domains, nodes) =
        (domains.map(|it| format!("domain `{it}`")), nodes.map(|it| format!("node `{it}`")));
    let names = domains.chain(nodes).reduce(|all, next| format!("{all}, {next}"));
    let Some(selector) = targets.selector() else { return names };
    let names = names.or_else(|| members.clone().next().is_none().then(|| "node".into()))?;
    Some(format!("{names} with `{selector}`"))
}

#[derive(clap::Args)]
struct TargetFlags {
    /// Only these domains or sites, joined by commas [default: the whole fleet]
    #[arg(long, env = "CHAINLOAD_DOMAINS", value_name = "NAMES", value_delimiter = ',')]
    domains: Vec<String>,
    /// Only these nodes, besides any --domains
    #[arg(long, env = "CHAINLOAD_NODES", value_name = "NAMES", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Of those, only the nodes with all these labels, as in pool=h100,canary!=yes
    #[arg(long, env = "CHAINLOAD_SELECT", value_name = "LABELS", value_delimiter = ',')]
    select: Vec<Condition>,
}

impl From<TargetFlags> for Targets {
    fn from(TargetFlags { mut domains, mut nodes, mut select }: TargetFlags) -> Self {
        domains.sort();
        nodes.sort();
        select.sort();
        Self { domains, nodes, select }
    }
}

#[derive(clap::Args)]
struct StoreLocation {
    /// Shared storage: a directory, or an http, https, s3, gs or az URL
    #[arg(long, env = "CHAINLOAD_STORE", hide_env_values = true)]
    store: String,
}

impl StoreLocation {
    fn with<T>(&self, work: impl AsyncFnOnce(Store) -> Result<T, StoreError>) -> anyhow::Result<T> {
        // The store says what it takes, what it passes over, and why it waits.
        let shown =
            filter::Targets::new().with_default(Level::WARN).with_target("chainload_store", Level::INFO);
        let notes = tracing_subscriber::fmt().with_writer(|| crate::output::Log).with_ansi(false);
        _ = notes.without_time().with_target(false).finish().with(shown).try_init();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(runtime.block_on(work(Store::open(&self.store)?))?)
    }

    fn find(&self, name: &AnyRef) -> anyhow::Result<ModelRef> {
        let model = match name {
            AnyRef::Version(short) => self.lengthen(short)?,
            AnyRef::Movable(name) => self.with(async |store| store.resolve_movable(name).await)?,
        };
        note_choice(name, &model);
        Ok(model)
    }

    fn lengthen(&self, short: &ShortRef) -> anyhow::Result<ModelRef> {
        if let Some(model) = short.exact() {
            return Ok(model);
        }
        let published = self.with(async |store| retrying(|| store.candidates(short)).await)?;
        Ok(short.choose(published)?.ok_or_else(|| StoreError::UnknownDigits(short.clone()))?)
    }
}
