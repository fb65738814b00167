//! `pin`, `unpin` and `evict` on many nodes. The asked agent records an order, and then asks each live node how it went.

use std::{sync::Arc, time::Duration};

use chainload_client::{
    ModelRef, Refusal,
    command::{Action, Outcome, Report},
    status::{Member, Targets},
};
use chainload_registry::Registry;
use chainload_relay::Relay;
use chainload_wire::Security;
use futures::{Stream, StreamExt, stream};
use tokio::time::timeout;

use super::{
    Orders,
    members::Fleet,
    question::{MAX_QUESTIONS_AT_ONCE, Question},
};
use crate::wanted::{self, Verb};

/// A call that is not picked up by now is dropped.
const PICK_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// The cache gives a slow disk 15 s to let go of a version.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(Clone)]
pub struct Commander {
    pub me: Member,
    pub security: Security,
    pub registry: Registry,
    pub relay: Relay,
    pub orders: Arc<Orders>,
}

impl Commander {
    pub async fn command(
        &self,
        action: Action,
        model: &ModelRef,
        targets: &Targets,
    ) -> Result<Report, Refusal> {
        let verb = match action {
            Action::Pin => match self.if_nobody_has(model, targets).await {
                Some(report) => return Ok(report),
                None => Some(Verb::Pin),
            },
            Action::Unpin => Some(Verb::Unpin),
            Action::Evict => Some(Verb::Evict),
            Action::EvictDryRun => None,
        };
        let mut number = 0;
        if let Some(verb) = verb {
            number = self.registry.edit(|edit| wanted::order(edit, verb, model, targets)).await.map_err(
                |error| {
                    crate::refusal(
                        &self.me,
                        crate::kind_of(&error),
                        model,
                        format_args!("fleet commands need the registry, but {error}"),
                    )
                },
            )?;
        }
        // Whoever joins after this listing finds the order in the record.
        let fleet = Fleet::find(&self.me, &self.registry, targets).await;
        tracing::info!(?action, model = %model.short(), nodes = fleet.members.len(), "commanding the fleet");
        let outcomes = self.ask_all(&fleet.members, action, model, number).collect().await;
        let is_recorded = verb.is_some() && self.orders.obeys_by_itself();
        Ok(Report { outcomes, absent: fleet.absent, is_recorded, registry_error: fleet.doubt })
    }

    /// A pin of a version that no node has is a mistake, which must not take effect later.
    async fn if_nobody_has(&self, model: &ModelRef, targets: &Targets) -> Option<Report> {
        let fleet = Fleet::find(&self.me, &self.registry, targets).await;
        let (mut answers, mut outcomes) =
            (self.ask_all(&fleet.members, Action::EvictDryRun, model, 0), Vec::new());
        while let Some(answer) = answers.next().await {
            outcomes.push(Some(answer).filter(|it| matches!(it.1, Outcome::NotCached | Outcome::NoAnswer))?);
        }
        drop(answers);
        // They were told nothing, so their outcome is known.
        for (_, outcome) in outcomes.iter_mut().filter(|it| it.1 == Outcome::NoAnswer) {
            *outcome = Outcome::Failed("not answering".into());
        }
        Some(Report { outcomes, absent: fleet.absent, is_recorded: false, registry_error: fleet.doubt })
    }

    fn ask_all(
        &self,
        members: &[Member],
        action: Action,
        model: &ModelRef,
        number: u64,
    ) -> impl Stream<Item = (Member, Outcome)> + Unpin {
        let questions = stream::iter(members.to_vec()).map(move |member| async move {
            let outcome = self.ask(&member, action, model, number).await;
            (member, outcome.unwrap_or(Outcome::NoAnswer))
        });
        questions.buffer_unordered(MAX_QUESTIONS_AT_ONCE)
    }

    async fn ask(&self, member: &Member, action: Action, model: &ModelRef, number: u64) -> Option<Outcome> {
        if *member == self.me {
            return Some(self.orders.outcome_of(action, model, number).await);
        }
        let Member { node, domain, addr, .. } = member.clone();
        let question = Question::Command { number, action, model: model.clone(), node, domain }.encode();
        let call = || timeout(PICK_UP_TIMEOUT, self.relay.ask(addr, question.clone()));
        let answer = match call().await {
            Ok(Ok(answer)) => answer,
            // A thousand calls at once make some late.
            _ => {
                tracing::debug!(%addr, "calling again");
                call().await.ok()?.ok()?
            }
        };
        serde_json::from_slice(&timeout(OUTCOME_TIMEOUT, answer).await.ok()?.ok()?).ok()
    }

    /// Why a peer's question is not for this agent.
    pub(super) fn objection(&self, node: &str, domain: &str) -> Option<String> {
        if !self.security.authenticates() {
            return Some("an --insecure agent takes no commands from the network".into());
        }
        let is_stranger = (node, domain) != (&self.me.node, &self.me.domain);
        is_stranger.then(|| format!("its address leads to {} in {}", self.me.node, self.me.domain))
    }
}
