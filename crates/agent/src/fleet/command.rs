//! `pin`, `unpin` and `evict` on many nodes. The asked agent tells each node itself, and nothing is stored.
//! Status goes through a delegate and tries another if that one is silent, but a delegate that was only
//! paused would repeat a command long after the operator had moved on.

use std::time::{Duration, Instant};

use chainload_cache::ManageError;
use chainload_client::{
    ModelRef,
    command::{Action, Outcome, Report},
    status::{Member, Places, Rollout, Targets},
};
use chainload_registry::{FleetId, Peer, Registry};
use chainload_relay::Relay;
use chainload_wire::Security;
use futures::{StreamExt, stream};
use tokio::time::timeout;

use super::{
    members::Fleet,
    question::{MAX_QUESTIONS_AT_ONCE, Question, Terms},
};
use crate::manage::{Manager, until_in_order};

/// A call that is not picked up by now is dropped, and tells nothing.
const PICK_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// The cache gives a slow disk 15 s to let go of a version.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(25);
/// By now an agent that hears nothing from its registry has lost it, and obeys without.
const CALLER_TIMEOUT: Duration = Duration::from_secs(7);

#[derive(Clone)]
pub struct Commander {
    pub me: Member,
    pub security: Security,
    pub registry: Registry,
    pub relay: Relay,
    pub manager: Manager,
}

struct Silence;

impl Commander {
    pub async fn command(&self, action: Action, model: &ModelRef, targets: &Targets) -> Report {
        let mut fleet = Fleet::find(&self.me, &self.registry, &self.relay, targets, true).await;
        let places = Places::of(&fleet.members);
        let is_meant = |it: &Rollout| it.model.digest == model.digest && it.targets.include_any(&places);
        fleet.rollouts.retain(is_meant);
        tracing::info!(?action, model = %model.short(), nodes = fleet.members.len(), "commanding the fleet");
        let commands = stream::iter(fleet.members).map(|member| async move {
            let outcome = until_in_order(|| self.tell(&member, action, model, targets)).await;
            (member, outcome.unwrap_or(Outcome::NoAnswer))
        });
        let mut outcomes: Vec<_> = commands.buffer_unordered(MAX_QUESTIONS_AT_ONCE).collect().await;
        outcomes.extend(fleet.away.into_iter().map(|member| (member, Outcome::NoAnswer)));
        Report { outcomes, rollouts: fleet.rollouts, registry_error: fleet.doubt }
    }

    /// Why a peer's command is not for this agent. Else its word is enough, since only an administrator can have made it ask.
    pub(super) async fn objection(
        &self,
        node: &str,
        domain: &str,
        fleet: Option<FleetId>,
        terms: Option<Terms>,
    ) -> Option<String> {
        if !self.security.authenticates() {
            return Some("an --insecure agent takes no commands from the network".into());
        }
        if (node, domain) != (&self.me.node, &self.me.domain) {
            return Some(format!("its address leads to {} in {}", self.me.node, self.me.domain));
        }
        match (self.registry.fleet_id(), fleet) {
            (None, _) => return Some("it has yet to reach its registry".into()),
            (_, None) => return Some("the asked agent has yet to reach its registry".into()),
            (ours, theirs) if ours != theirs => return Some("it is of another fleet".into()),
            _ => {}
        }
        let Terms { caller, is_registered, select } = terms?;
        if !select.iter().all(|it| it.is_met_by(&self.me.labels)) {
            return Some("its labels have changed, and no longer match".into());
        }
        // A copy of our etcd has our fleet's id, but none of its agents is registered in ours.
        let check = self.registry.is_connected().then(|| self.registry.knows(&caller, is_registered))?;
        let is_stranger = matches!(timeout(CALLER_TIMEOUT, check).await, Ok(Ok(false)));
        is_stranger
            .then(|| "its registry does not list the asked agent, which may be of another fleet".into())
    }

    async fn tell(
        &self,
        member: &Member,
        action: Action,
        model: &ModelRef,
        targets: &Targets,
    ) -> Result<Outcome, Silence> {
        if *member == self.me {
            return Ok(self.obey(action, model, Instant::now()).await);
        }
        let Member { node, domain, addr, .. } = self.me.clone();
        let (is_registered, select) = (self.registry.is_connected(), targets.select.clone());
        let terms = Terms { caller: Peer { node, domain, addr }, is_registered, select };
        let Member { node, domain, addr, .. } = member.clone();
        let fleet = self.registry.fleet_id();
        let question =
            Question::Command { fleet, action, model: model.clone(), node, domain }.encode_with(&terms);
        let call = || timeout(PICK_UP_TIMEOUT, self.relay.ask(addr, question.clone()));
        let answer = match call().await {
            Ok(Ok(answer)) => answer,
            // A thousand calls at once make some late. This one has not been told, so it cannot act twice.
            _ => {
                tracing::debug!(%addr, "calling again");
                call().await.ok().and_then(Result::ok).ok_or(Silence)?
            }
        };
        let answer = timeout(OUTCOME_TIMEOUT, answer).await.ok().and_then(Result::ok);
        answer.and_then(|it| serde_json::from_slice(&it).ok()).ok_or(Silence)
    }

    pub(super) async fn obey(&self, action: Action, model: &ModelRef, given: Instant) -> Outcome {
        match self.manager.act(action, model, given).await {
            Ok(outcome) => outcome,
            Err(ManageError::NotCached) => Outcome::NotCached,
            Err(ManageError::Leased(_)) => Outcome::Leased,
            Err(ManageError::Pinned) => Outcome::Pinned,
            Err(ManageError::Loading) => Outcome::Loading,
            Err(error) => Outcome::Failed(error.to_string()),
        }
    }
}
