//! Fleet status, gathered only when somebody asks. The asked agent talks to one agent in each domain,
//! its delegate, which asks the others, so an uplink carries one question and one answer.

use std::{
    collections::{BTreeMap, HashSet},
    io,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use chainload_client::status::{FleetStatus, Member, NodeStatus, Targets};
use chainload_model::Digest;
use chainload_registry::Registry;
use chainload_relay::Relay;
use futures::{
    StreamExt, TryFutureExt,
    future::{join_all, select_ok},
    stream,
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{
    members::{Fleet, member},
    packing::{Quotas, Ration, pack},
    question::{MAX_QUESTIONS_AT_ONCE, Question, Scope},
};
use crate::{
    history::CopiedUses,
    report::{Detail, Reporter},
    wanted::Wanted,
};

/// An answer may queue behind chunks on a full link.
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// Long enough for a delegate to give up on a silent node.
const DOMAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// A delegate that has not picked up by now is raced against the next.
const HEAD_START: Duration = Duration::from_millis(500);
/// This many get a head start, and then all the rest are called. As many may pick up and give no answer.
const MAX_DELEGATES: usize = 3;
/// To those others, by all surveys together. Each is a descriptor, which a domain that is cut off holds for seconds.
const MAX_SPARE_CALLS: usize = 256;
/// Larger domains are asked in parts, which bounds an answer and the connections behind it.
const MAX_NODES_PER_DELEGATE: usize = 64;

#[derive(Clone)]
pub struct Surveyor {
    pub me: Member,
    pub registry: Registry,
    pub relay: Relay,
    pub reporter: Reporter,
    pub ration: Arc<Ration>,
    pub spare_calls: Arc<SpareCalls>,
}

pub struct SpareCalls(Semaphore);

impl Default for SpareCalls {
    fn default() -> Self {
        Self(Semaphore::new(MAX_SPARE_CALLS))
    }
}

impl Surveyor {
    pub async fn survey(&self, targets: &Targets, detail: &Detail) -> FleetStatus {
        self.survey_except(targets, detail, &[]).await
    }

    /// Our own answer includes the uses and pins that the registry knows of.
    pub async fn survey_uses(&self, versions: Vec<(Digest, f64)>, except: &[SocketAddr]) -> FleetStatus {
        let (everyone, detail) = (Targets::default(), Detail::Uses(versions.clone()));
        let survey = self.survey_except(&everyone, &detail, except);
        let (mut status, copied) = CopiedUses::beside(survey, &self.registry, &versions).await;
        let own = status.nodes.iter_mut().find(|it| it.member == self.me).and_then(|it| it.history.as_mut());
        match (copied, own) {
            (Ok((used, seconds)), Some(own)) => {
                let wanted = Wanted::of(&self.registry.known_wishes());
                own.used.extend(
                    versions.iter().map(|it| it.0).filter(|&it| wanted.pins(it).next().is_some()).chain(used),
                );
                status.uses_kept_seconds = self.registry.is_shared().then_some(seconds);
                status.own_uses_kept_seconds =
                    Some(self.reporter.loader.recorder.uses.kept_seconds(&versions));
            }
            (copied, _) => {
                status
                    .registry_error
                    .get_or_insert(copied.err().unwrap_or("this agent was not asked".into()));
            }
        }
        status
    }

    async fn survey_except(&self, targets: &Targets, detail: &Detail, except: &[SocketAddr]) -> FleetStatus {
        let Fleet { members, mut absent, unselected, rollouts, doubt, lacks_only_labels } =
            Fleet::find(&self.me, &self.registry, targets).await;
        absent.extend(self.relabelled(&unselected, targets).await);
        let mut status = FleetStatus {
            asked: self.me.node.clone(),
            registry_error: doubt,
            lacks_only_labels,
            ..FleetStatus::default()
        };
        // One that has only lost the registry still answers, unless another has its address.
        let mut taken: HashSet<_> = members.iter().map(|member| member.addr).collect();
        let lapsed = absent.iter().filter(|it| taken.insert(it.addr));
        let called = Vec::from_iter(members.iter().chain(lapsed));
        let mut domains = BTreeMap::<_, Vec<_>>::new();
        for member in called.iter().filter(|it| !except.contains(&it.addr)) {
            domains.entry(&member.domain).or_default().push(member.addr);
        }
        let groups = domains.values().flat_map(|addrs| addrs.chunks(MAX_NODES_PER_DELEGATE));
        let quotas = Quotas::default();
        let questions: Vec<_> = groups.map(|group| self.ask_group(group, detail, &quotas)).collect();
        status.nodes = stream::iter(questions).buffer_unordered(MAX_QUESTIONS_AT_ONCE).concat().await;
        // An address may lead to another node than the one that registered it.
        let mut unheard: HashSet<_> = members.iter().chain(&absent).collect();
        status.nodes.retain(|node| unheard.remove(&node.member));
        status.nodes.sort_by_cached_key(|it| (it.member.domain.clone(), it.member.node.clone()));
        status.silent = members.iter().filter(|it| unheard.contains(it)).cloned().collect();
        (status.stopped, status.lapsed) = absent.iter().cloned().partition(|it| unheard.contains(it));
        // Their labels are lost too.
        let is_meant = |it: &Member| targets.select.is_empty() && targets.include(it);
        let name = |it: &Member| (it.domain.clone(), it.node.clone());
        let mut named: HashSet<_> = members.iter().chain(&absent).map(name).collect();
        let missing = status.nodes.iter_mut().flat_map(|node| std::mem::take(&mut node.missing));
        let has_moved = |it: &Member| members.iter().any(|now| (&now.node, now.addr) == (&it.node, it.addr));
        status.stopped.extend(missing.filter(|it| is_meant(it) && !has_moved(it) && named.insert(name(it))));
        status.rollouts = rollouts;
        let heard = status.nodes.iter().flat_map(|node| node.refusals.clone()).chain(self.relay.refusals());
        let refusals: BTreeMap<_, _> = heard.filter(|(peer, _)| taken.contains(peer)).collect();
        status.refusals = refusals.into_iter().collect();
        status
    }

    /// Those that run on without the registry, and whose labels now make them targets. They may not know their fleet.
    pub(super) async fn relabelled(&self, unselected: &[Member], targets: &Targets) -> Vec<Member> {
        let question = Question::Status { others: Vec::new(), detail: Detail::Uses(Vec::new()) }
            .encode_with(&Scope { fleet: None });
        let (question, quotas) = (&question, &Quotas::default());
        let ask = |known: Member| async move {
            let answer = self.relay.ask(known.addr, question.clone()).await.ok()?.await.ok()?;
            let mut members = quotas.unpack(known.addr, &answer)?.into_iter().map(|it| it.member);
            members.find(|it| *it == known && targets.include(it))
        };
        let answers = stream::iter(unselected.to_vec()).map(ask).buffer_unordered(MAX_SPARE_CALLS);
        answers.take_until(sleep(NODE_TIMEOUT)).filter_map(std::future::ready).collect().await
    }

    pub(super) async fn answer_peer(
        &self,
        others: Vec<SocketAddr>,
        detail: &Detail,
        scope: Scope,
    ) -> Vec<u8> {
        if self.registry.fleet_id().is_none() && self.registry.is_connected() {
            _ = timeout(NODE_TIMEOUT / 2, self.registry.read_wishes()).await;
        }
        // One that has yet to learn its fleet may have left the caller's.
        if scope.fleet.is_some() && scope.fleet != self.registry.fleet_id() {
            return Vec::new();
        }
        pack(&self.speak_for(others, detail, |_, answer| self.ration.unpack(answer)).await)
    }

    async fn ask_group(&self, group: &[SocketAddr], detail: &Detail, quotas: &Quotas) -> Vec<NodeStatus> {
        let unpack = |from, answer: &[u8]| quotas.unpack(from, answer);
        let others = |delegate| group.iter().copied().filter(|&it| it != delegate).collect();
        if group.contains(&self.me.addr) {
            return self.speak_for(others(self.me.addr), detail, unpack).await;
        }
        let mut delegates = group;
        for _ in 0..MAX_DELEGATES {
            if delegates.is_empty() {
                break;
            }
            let deadline = Instant::now() + DOMAIN_TIMEOUT;
            let calls = delegates.iter().enumerate().map(|(turn, &addr)| {
                Box::pin(async move {
                    sleep(HEAD_START * turn.min(MAX_DELEGATES) as u32).await;
                    let _call =
                        if turn < MAX_DELEGATES { None } else { Some(self.spare_calls.0.acquire().await) };
                    // The wait for a place is no silence of this node's.
                    let deadline = deadline.max(Instant::now() + NODE_TIMEOUT);
                    timeout_at(deadline, self.ask(addr, others(addr), detail))
                        .await?
                        .map(|answer| (turn, answer))
                })
            });
            let first = select_ok(calls).map_ok(|(first, _others)| first);
            let Ok((turn, answer)) = first.await else { break };
            if let Ok(Ok(answer)) = timeout(DOMAIN_TIMEOUT, answer).await
                && let Some(mut nodes) = unpack(delegates[turn], &answer)
            {
                nodes.retain(|node| group.contains(&node.member.addr));
                return nodes;
            }
            delegates = &delegates[turn + 1..];
        }
        Vec::new()
    }

    async fn speak_for(
        &self,
        others: Vec<SocketAddr>,
        detail: &Detail,
        unpack: impl Fn(SocketAddr, &[u8]) -> Option<Vec<NodeStatus>>,
    ) -> Vec<NodeStatus> {
        let unpack = &unpack;
        let ask = |addr| async move {
            let answer = self.ask(addr, Vec::new(), detail).await.ok()?.await.ok()?;
            unpack(addr, &answer)?.into_iter().find(|node| node.member.addr == addr)
        };
        let others = others.into_iter().take(MAX_NODES_PER_DELEGATE);
        let answers = join_all(others.map(|addr| timeout(NODE_TIMEOUT, ask(addr)))).await;
        let missing =
            self.registry.missing_since_a_loss().iter().take(MAX_NODES_PER_DELEGATE).map(member).collect();
        let own = NodeStatus { missing, ..self.reporter.status_with(detail).await };
        answers.into_iter().flatten().flatten().chain([own]).collect()
    }

    /// Returns once the peer has picked up, with its answer still to come.
    async fn ask(
        &self,
        addr: SocketAddr,
        others: Vec<SocketAddr>,
        detail: &Detail,
    ) -> io::Result<impl Future<Output = io::Result<Vec<u8>>> + use<>> {
        let question = Question::Status { others, detail: detail.clone() }
            .encode_with(&Scope { fleet: self.registry.fleet_id() });
        self.relay.ask(addr, question).await
    }
}
