//! What an operator asks of a node or of the fleet. None of it waits for an absent agent.

use std::time::Duration;

use super::{Client, unexpected};
use crate::{
    Attributes, CachedVersion, Error, ModelRef, Tier,
    command::{Action, Outcome, Report},
    doctor::Diagnosis,
    protocol::{Reply, Request},
    status::{Declaration, FleetStatus, Rollout, Targets},
};

/// An agent commands a thousand nodes at a time, and each round may take half a minute.
const FLEET_COMMAND_TIMEOUT: Duration = Duration::from_secs(600);

impl Client {
    pub fn list(&self) -> Result<Vec<CachedVersion>, Error> {
        self.list_with_doubt().map(|(versions, _)| versions)
    }

    /// The same, and why the node may have more, as when its disk tier is off.
    pub fn list_with_doubt(&self) -> Result<(Vec<CachedVersion>, Option<String>), Error> {
        match self.ask(Request::List)? {
            Reply::Versions { versions, cannot_vouch } => Ok((versions, cannot_vouch)),
            other => Err(unexpected(&other)),
        }
    }

    /// They are read from the store, and are empty if it has none.
    pub fn attributes(&self, model: &ModelRef) -> Result<Attributes, Error> {
        match self.ask(Request::Attributes { model: model.clone() })? {
            Reply::Attributes(attributes) => Ok(attributes),
            other => Err(unexpected(&other)),
        }
    }

    /// Has the agent check its node, and estimate a load of `model`. `link_speed` is in bytes a second.
    pub fn diagnose(&self, model: Option<ModelRef>, link_speed: Option<u64>) -> Result<Diagnosis, Error> {
        match self.ask(Request::Doctor { model, link_speed })? {
            Reply::Diagnosis(diagnosis) => Ok(diagnosis),
            other => Err(unexpected(&other)),
        }
    }

    /// Makes this node give up the tier folders that are away, and its list of pins if that is lost.
    pub fn forget(&self) -> Result<(), Error> {
        self.command(Request::Forget).map(drop)
    }

    /// Pins, unpins or evicts a version on this node. One that is in use is not evicted.
    pub fn manage(&self, action: Action, model: &ModelRef) -> Result<Outcome, Error> {
        let model = model.clone();
        self.command(match action {
            Action::Pin => Request::Pin { model },
            Action::Unpin => Request::Unpin { model },
            Action::Evict => Request::Evict { model, dry_run: false },
            Action::EvictDryRun => Request::Evict { model, dry_run: true },
        })
    }

    /// [`Self::manage`] on all the targets, through the local agent.
    pub fn command_fleet(
        &self,
        action: Action,
        model: &ModelRef,
        targets: &Targets,
    ) -> Result<Report, Error> {
        self.ensure_understood(targets)?;
        let request = Request::CommandFleet { action, model: model.clone(), targets: targets.clone() };
        match self.ask_within(FLEET_COMMAND_TIMEOUT, request)? {
            Reply::Report(report) => Ok(report),
            other => Err(unexpected(&other)),
        }
    }

    /// Asks the targets, through the local agent, what they are doing.
    pub fn status(&self, targets: &Targets) -> Result<FleetStatus, Error> {
        self.survey(targets, false)
    }

    /// The same, with the versions that each of them holds.
    pub fn list_fleet(&self, targets: &Targets) -> Result<FleetStatus, Error> {
        self.survey(targets, true)
    }

    /// The same, with the latest loads of each, or with those of the named model.
    pub fn history(&self, targets: &Targets, name: Option<String>) -> Result<FleetStatus, Error> {
        self.history_within(targets, name, None)
    }

    /// The same, with all that were asked for within that time.
    pub fn history_within(
        &self,
        targets: &Targets,
        name: Option<String>,
        time: Option<Duration>,
    ) -> Result<FleetStatus, Error> {
        let seconds = time.map(|it| it.as_secs_f64());
        match self.ask(Request::History { targets: targets.clone(), name, seconds })? {
            Reply::Status(status) => Ok(status),
            other => Err(unexpected(&other)),
        }
    }

    /// See [`Request::Uses`].
    pub fn uses(
        &self,
        versions: &[(chainload_model::Digest, f64)],
        except: &[std::net::SocketAddr],
    ) -> Result<FleetStatus, Error> {
        match self.ask(Request::Uses { versions: versions.into(), except: except.into() })? {
            Reply::Status(status) => Ok(status),
            other => Err(unexpected(&other)),
        }
    }

    /// Records when the engine that loaded this version began to answer.
    pub fn note_engine_ready(&self, model: &ModelRef, ago: Duration) -> Result<(), Error> {
        self.command(Request::EngineReady { model: model.clone(), seconds_ago: ago.as_secs_f64() }).map(drop)
    }

    /// Until [`Self::note_engine_ready`], `chainload history` then shows this server as not serving.
    pub fn note_engine_starting(&self, model: &ModelRef) -> Result<(), Error> {
        self.command(Request::EngineStarting { model: model.clone() }).map(drop)
    }

    /// Starts a rollout, and returns at once. It replaces any of the same name, tier and targets.
    pub fn prefetch(
        &self,
        model: &ModelRef,
        tier: Option<Tier>,
        targets: &Targets,
        lifetime: Duration,
    ) -> Result<Rollout, Error> {
        self.prefetch_only(model, Vec::new(), tier, targets, lifetime)
    }

    /// The same, for just the files that match these patterns, if there are any.
    pub fn prefetch_only(
        &self,
        model: &ModelRef,
        only: Vec<String>,
        tier: Option<Tier>,
        targets: &Targets,
        lifetime: Duration,
    ) -> Result<Rollout, Error> {
        if !only.is_empty() || !targets.select.is_empty() {
            self.command(Request::CanSelect)?;
        }
        let (model, targets, lifetime_seconds) = (model.clone(), targets.clone(), lifetime.as_secs());
        match self.ask(Request::Prefetch { model, tier, targets, lifetime_seconds, only })? {
            Reply::Rollout(rollout) => Ok(rollout),
            other => Err(unexpected(&other)),
        }
    }

    /// Has the fleet keep these models warm, in place of those that it was last given. Returns at once.
    pub fn apply(&self, models: Vec<Declaration>) -> Result<Vec<Rollout>, Error> {
        match self.ask(Request::Apply { models })? {
            Reply::Applied { rollouts } => Ok(rollouts),
            other => Err(unexpected(&other)),
        }
    }

    /// Ends every rollout of this version. What has been staged stays, as evictable cache.
    pub fn cancel_prefetch(&self, model: &ModelRef) -> Result<(), Error> {
        self.command(Request::CancelPrefetch { model: model.clone() }).map(drop)
    }

    fn command(&self, request: Request) -> Result<Outcome, Error> {
        match self.ask(request)? {
            Reply::Done { until_reboot: false, .. } => Ok(Outcome::Done),
            Reply::Done { until_reboot: true, .. } => Ok(Outcome::DoneUntilReboot),
            other => Err(unexpected(&other)),
        }
    }

    fn ensure_understood(&self, targets: &Targets) -> Result<(), Error> {
        if targets.select.is_empty() { Ok(()) } else { self.command(Request::CanSelect).map(drop) }
    }

    fn survey(&self, targets: &Targets, with_versions: bool) -> Result<FleetStatus, Error> {
        self.ensure_understood(targets)?;
        match self.ask(Request::Status { targets: targets.clone(), with_versions })? {
            Reply::Status(status) => Ok(status),
            other => Err(unexpected(&other)),
        }
    }
}
