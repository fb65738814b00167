//! One file for each subcommand.

pub mod agent;
mod apply;
mod arguments;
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
mod refetch;
mod resolve;
pub mod run;
mod scope;
mod share;
mod status;
mod tag;
mod tag_history;
mod untag;
mod versions;

use chainload_client::command::Action;

use self::{
    arguments::{AnyVersionOnNode, Socket, StoreLocation, TargetFlags, note_choice, warn_of_retirement},
    form::Form,
    scope::Scope,
    share::Share,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Load a model, then run a command that reads it
    Run(Box<run::Args>),
    /// Serve this node: cache models, and relay them to its peers
    Agent(Box<agent::Args>),
    /// Make the FUSE mounts for versions that are still arriving, for an agent that has no privileges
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
    /// A copy that is leased, pinned or loading stays, so repeat the command later.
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
    /// For `run`: fetch again what a copy in the user's own store has lost
    #[command(name = "_refetch", hide = true)]
    Refetch(refetch::Args),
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
            Self::Refetch(args) => refetch::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
