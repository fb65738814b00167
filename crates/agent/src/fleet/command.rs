//! `pin`, `unpin` and `evict` on many nodes. The asked agent checks an order, records it, and asks each live node how it went.

use std::{sync::Arc, time::Duration};

use chainload_client::{
    ModelRef, Refusal, RefusalKind,
    command::{Action, Outcome, Report},
    status::{Member, Targets},
};
use chainload_registry::Registry;
use chainload_relay::Relay;
use chainload_wire::Security;
use futures::{Stream, StreamExt, stream};
use tokio::time::timeout;

use super::{
    Orders, Surveyor,
    members::Fleet,
    question::{MAX_QUESTIONS_AT_ONCE, Question},
};
use crate::{
    manage::OVERTAKEN,
    wanted::{self, Order, Verb, Wanted},
};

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
    pub surveyor: Surveyor,
}

impl Commander {
    pub async fn command(
        &self,
        action: Action,
        model: &ModelRef,
        targets: &Targets,
    ) -> Result<Report, Refusal> {
        let relabelled = self.check(action, model, targets).await?;
        let mut report = self.carry_out(action, model, targets).await?;
        let is_named =
            |it: &Member| report.absent.contains(it) || report.outcomes.iter().any(|named| named.0 == *it);
        let unnamed = Vec::from_iter(relabelled.into_iter().filter(|it| !is_named(it)));
        report.absent.extend(unnamed);
        Ok(report)
    }

    /// Refuses a name that fits no node, so that nothing is recorded. Returns the targets that the registry would overlook.
    async fn check(
        &self,
        action: Action,
        model: &ModelRef,
        targets: &Targets,
    ) -> Result<Vec<Member>, Refusal> {
        if *targets == Targets::default() {
            return Ok(Vec::new());
        }
        let fleet = Fleet::find(&self.me, &self.registry, targets).await;
        let relabelled = self.surveyor.relabelled(&fleet.unselected, targets).await;
        // Its nodes may have gone long ago.
        let ends_a_pin = || {
            let wanted = Wanted::of(&self.registry.known_wishes());
            action == Action::Unpin
                && wanted
                    .pins(model.digest)
                    .any(|it| Order::new(Verb::Unpin, model, targets, 0).reaches(&it.targets))
        };
        match targets.unmatched(fleet.members.iter().chain(&fleet.absent).chain(&relabelled)) {
            Some(names) if fleet.doubt.is_none() && !ends_a_pin() => {
                let cause = format_args!("the fleet has no {names}, so nothing has changed; check the name");
                Err(crate::refusal(&self.me, RefusalKind::Failed, model, cause))
            }
            _ => Ok(relabelled),
        }
    }

    async fn carry_out(
        &self,
        action: Action,
        model: &ModelRef,
        targets: &Targets,
    ) -> Result<Report, Refusal> {
        let verb = match action {
            Action::Pin => Verb::Pin,
            Action::Unpin => Verb::Unpin,
            Action::Evict => Verb::Evict,
            Action::EvictDryRun => {
                let fleet = Fleet::find(&self.me, &self.registry, targets).await;
                let outcomes = self.ask_all(&fleet.members, action, model, 0).collect().await;
                return Ok(report(fleet, outcomes, false));
            }
        };
        if let Some(report) = self.if_all_refuse(action, model, targets).await {
            return Ok(report);
        }
        let rollouts = Wanted::of(&self.registry.known_wishes()).rollouts;
        let is_declared = rollouts.iter().any(|it| it.pin && it.model.digest == model.digest);
        let nodes = if verb == Verb::Unpin && is_declared { self.all_of(targets).await } else { None };
        let order = |edit: &mut _| wanted::order(edit, verb, model, targets, nodes.as_deref());
        let number = wanted::edit(&self.registry, order).await.map_err(|error| {
            let cause = format_args!("fleet commands need the registry, but {error}");
            crate::refusal(&self.me, crate::kind_of(&error), model, cause)
        })?;
        // Whoever joins after this listing finds the order in the record.
        let fleet = Fleet::find(&self.me, &self.registry, targets).await;
        tracing::info!(?action, model = %model.short(), nodes = fleet.members.len(), "commanding the fleet");
        let outcomes: Vec<_> = self.ask_all(&fleet.members, action, model, number).collect().await;
        let has_rollouts =
            verb == Verb::Evict && fleet.rollouts.iter().any(|it| it.model.digest == model.digest);
        if has_rollouts && fleet.doubt.is_none() && outcomes.iter().all(|it| it.1.is_obeyed(action)) {
            // Failing this they stay listed, and no node stages them.
            _ = wanted::edit(&self.registry, |edit| wanted::end_evicted(edit, model, targets, number)).await;
        }
        Ok(report(fleet, outcomes, self.orders.obeys_by_itself()))
    }

    async fn all_of(&self, targets: &Targets) -> Option<Vec<Member>> {
        let Fleet { members, absent, doubt, .. } = Fleet::find(&self.me, &self.registry, targets).await;
        doubt.is_none().then(|| [members, absent].concat())
    }

    /// Such a command is not recorded, or it would take effect on nodes that join later.
    async fn if_all_refuse(&self, action: Action, model: &ModelRef, targets: &Targets) -> Option<Report> {
        let trial = match action {
            Action::Pin => Action::Pin,
            Action::Evict => Action::EvictDryRun,
            _ => return None,
        };
        let refuses = |outcome: &Outcome| match action {
            Action::Pin => matches!(outcome, Outcome::NotCached | Outcome::NoAnswer),
            _ => matches!(outcome, Outcome::Leased | Outcome::Pinned),
        };
        // This node's word usually spares the rest the question.
        if targets.include(&self.me) && !refuses(&self.orders.outcome_of(trial, model, 0, false).await) {
            return None;
        }
        let fleet = Fleet::find(&self.me, &self.registry, targets).await;
        let may_be_obeyed = match action {
            Action::Evict => fleet.members.is_empty() || !fleet.absent.is_empty() || fleet.doubt.is_some(),
            _ => fleet.members.is_empty() && !fleet.absent.is_empty(),
        };
        if may_be_obeyed {
            return None;
        }
        let (mut answers, mut outcomes) = (self.ask_all(&fleet.members, trial, model, 0), Vec::new());
        while let Some(answer) = answers.next().await {
            outcomes.push(Some(answer).filter(|it| refuses(&it.1))?);
        }
        drop(answers);
        // They were told nothing, so their outcome is known.
        for (_, outcome) in outcomes.iter_mut().filter(|it| it.1 == Outcome::NoAnswer) {
            *outcome = Outcome::Failed("not answering".into());
        }
        Some(report(fleet, outcomes, false))
    }

    fn ask_all(
        &self,
        members: &[Member],
        action: Action,
        model: &ModelRef,
        number: u64,
    ) -> impl Stream<Item = (Member, Outcome)> + Unpin {
        let questions = stream::iter(members.to_vec()).map(move |member| async move {
            let mut outcome = self.ask(&member, action, model, number, false).await;
            if outcome == Some(Outcome::Failed(OVERTAKEN.into())) {
                outcome = self.ask(&member, action, model, number, true).await;
            }
            (member, outcome.unwrap_or(Outcome::NoAnswer))
        });
        questions.buffer_unordered(MAX_QUESTIONS_AT_ONCE)
    }

    async fn ask(
        &self,
        member: &Member,
        action: Action,
        model: &ModelRef,
        number: u64,
        insists: bool,
    ) -> Option<Outcome> {
        if *member == self.me {
            return Some(self.orders.outcome_of(action, model, number, insists).await);
        }
        let Member { node, domain, addr, .. } = member.clone();
        let question =
            Question::Command { number, action, model: model.clone(), node, domain }.encode_with(&insists);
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

fn report(fleet: Fleet, outcomes: Vec<(Member, Outcome)>, is_recorded: bool) -> Report {
    Report { outcomes, absent: fleet.absent, is_recorded, registry_error: fleet.doubt }
}
