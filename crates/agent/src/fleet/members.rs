//! Who the fleet is. Every request to many agents gets its answer here, along with any reason to doubt it.

use std::{
    collections::{HashMap, HashSet},
    io::ErrorKind::*,
    time::Duration,
};

use chainload_client::{
    labels::Labels,
    status::{Member, Rollout, Targets},
};
use chainload_registry::{Echo, Peer, Registry, Roster, Trace};
use chainload_relay::Relay;
use futures::{StreamExt, stream};
use tokio::time::timeout;

use super::question::{Identity, Introduction, MAX_QUESTIONS_AT_ONCE, Question};
use crate::rollout;

pub(super) const REGISTRY_TIMEOUT: Duration = Duration::from_secs(5);
/// For an agent that is probably gone.
const HAIL_TIMEOUT: Duration = Duration::from_secs(3);
const FOR_THE_LONG_GONE: Duration = Duration::from_millis(500);
const MOST_LONG_GONE: usize = 64;

/// Some of the fleet, as far as this agent can tell.
pub struct Fleet {
    pub members: Vec<Member>,
    /// Those of the members that are not registered.
    pub lapsed: Vec<Member>,
    /// Agents whose process ended. Some may be back, and unable to register.
    pub ended: HashSet<Member>,
    /// Those that have been absent for over ten minutes, and do not answer. They are not among the members.
    pub away: Vec<Member>,
    pub rollouts: Vec<Rollout>,
    /// Why there may be live agents that are not among the members.
    pub doubt: Option<String>,
    pub lacks_only_labels: bool,
}

impl Fleet {
    /// A command `acts_once`, so it also asks the registered agents that a selector would leave out for their labels.
    pub async fn find(
        me: &Member,
        registry: &Registry,
        relay: &Relay,
        targets: &Targets,
        acts_once: bool,
    ) -> Self {
        // Before the listing, so that a newcomer is not taken for one whom the registry has lost.
        let known = registry.known_peers();
        let mut roster = match timeout(REGISTRY_TIMEOUT, registry.roster()).await {
            Ok(Ok(roster)) => roster,
            Ok(Err(error)) => return Self::remembered(me, registry, targets, error.to_string()),
            Err(_) => return Self::remembered(me, registry, targets, "the registry does not answer".into()),
        };
        let mut labels = std::mem::take(&mut roster.labels);
        let listed = roster.registered.iter().chain(roster.absent.iter().map(|(peer, _)| peer));
        let listed: HashSet<_> = listed.cloned().collect();
        let unlisted: HashSet<_> = known.into_iter().filter(|peer| !listed.contains(peer)).collect();
        roster.absent.extend(unlisted.iter().map(|peer| (peer.clone(), Trace::Forgotten)));
        roster.absent.retain(|(peer, _)| targets.have_the_place_of(&member(peer)) && member(peer) != *me);

        let heard = hail_the_absent(&roster, registry, relay).await;
        let echo = |peer: &Peer| heard.get(peer).map_or(Echo::Silence, |(echo, _)| *echo);
        let is_old = |it: &&(Peer, Trace)| {
            matches!(it.1, Trace::Away | Trace::Forgotten) && echo(&it.0) != Echo::Alive
        };
        let mut gone: HashSet<_> = roster.absent.iter().filter(is_old).map(|(peer, _)| peer).collect();
        let (away, absent): (Vec<_>, Vec<_>) =
            roster.must_answer(echo).into_iter().partition(|it| gone.remove(it));

        // It may be of another fleet, so it is not commanded.
        let mut others = heard.values().filter_map(|(_, other)| other.as_ref());
        let stranger = others.find(|it| !listed.contains(it) && member(it) != *me).map(|it| {
            format!("{} answers at {}, where another was, and has not registered", it.node, it.addr)
        });
        let is_lost = !roster.registered.iter().any(|peer| member(peer) == *me)
            || registry.was_lately_forgotten()
            || unlisted.iter().any(|peer| echo(peer) == Echo::Alive);
        let doubt = doubt(&roster, targets, is_lost).or(stranger);
        let gone = Vec::from_iter(gone.into_iter().filter(|peer| listed.contains(peer)).cloned());
        if doubt.is_none() && !gone.is_empty() {
            let registry = registry.clone();
            tokio::spawn(async move { registry.strike(&gone).await });
        }

        if !targets.select.is_empty() {
            let is_left_out = |it: &&Peer| {
                acts_once && targets.have_the_place_of(&member(it)) && choose(it, targets, &labels).is_none()
            };
            let unsure = absent.iter().copied().chain(roster.registered.iter().filter(is_left_out));
            let unsure = unsure.filter(|it| labels.contains_key(it) && member(it) != *me).cloned().collect();
            labels.extend(ask_for_labels(unsure, relay).await);
        }
        let chosen =
            |peers: &[&Peer]| Vec::from_iter(peers.iter().filter_map(|it| choose(it, targets, &labels)));
        let registered = Vec::from_iter(&roster.registered);
        let mut unlabelled =
            registered.iter().chain(&absent).chain(&away).filter(|it| !labels.contains_key(it));
        let unlabelled =
            unlabelled.find(|it| !targets.select.is_empty() && targets.have_the_place_of(&member(it)));
        let unlabelled = unlabelled.map(|it| {
            format!("the labels of {} are unknown; restart or upgrade its agent, or forget it", it.node)
        });
        let members = [me.clone()].into_iter().chain(chosen(&registered)).chain(chosen(&absent));
        Self {
            members: among(targets, members),
            lapsed: chosen(&absent),
            ended: roster.ended().into_iter().map(member).collect(),
            away: chosen(&away),
            rollouts: rollout::decode(&roster.rollouts),
            lacks_only_labels: roster.cut.is_none() && doubt.is_none() && unlabelled.is_some(),
            // It does not keep us from striking names off, which is how a roster that is too long gets shorter.
            doubt: roster.cut.clone().or(doubt).or(unlabelled),
        }
    }

    fn remembered(me: &Member, registry: &Registry, targets: &Targets, doubt: String) -> Self {
        let view = registry.view().borrow().clone().unwrap_or_default();
        // Only the registry has their labels.
        let others = view.members.iter().chain(&view.seats).filter(|_| targets.select.is_empty());
        let members = [me.clone()].into_iter().chain(others.map(member));
        Self {
            members: among(targets, members),
            lapsed: Vec::new(),
            ended: HashSet::new(),
            away: Vec::new(),
            rollouts: Vec::new(),
            doubt: Some(doubt),
            lacks_only_labels: false,
        }
    }
}

/// `is_lost` if the registry has lost track of one live agent, and so perhaps of others.
fn doubt(roster: &Roster, targets: &Targets, is_lost: bool) -> Option<String> {
    let is_meant = |(a, b): &(&Peer, &Peer)| [a, b].iter().any(|it| targets.have_the_place_of(&member(it)));
    let clash = roster.shared_addresses().into_iter().find(is_meant).map(|(a, b)| {
        format!("{} and {} have both registered {}; give each its own --listen", a.node, b.node, a.addr)
    });
    let returning = is_lost.then(|| "agents may still be registering; allow them 30 s".into());
    roster.alarm.clone().or(clash).or(returning)
}

/// Those that have long been away pile up where nobody forgets them, so only a sample is called, and briefly. That
/// excuses none of them. One that is alive soon has its peers put it on the roster again.
async fn hail_the_absent<'a>(
    roster: &'a Roster,
    registry: &Registry,
    relay: &Relay,
) -> HashMap<&'a Peer, (Echo, Option<Peer>)> {
    let (mut unsure, long_gone) = (roster.to_hail(), roster.long_gone());
    unsure.retain(|peer| !long_gone.contains(peer));
    let sample =
        fastrand::choose_multiple(long_gone, MOST_LONG_GONE).into_iter().map(|it| (it, FOR_THE_LONG_GONE));
    let calls = unsure.into_iter().map(|it| (it, Duration::MAX)).chain(sample);
    let calls =
        calls.map(async |(peer, most)| timeout(most, hail(peer, registry, relay)).await.map(|it| (peer, it)));
    stream::iter(Vec::from_iter(calls))
        .buffer_unordered(MAX_QUESTIONS_AT_ONCE)
        .flat_map(stream::iter)
        .collect()
        .await
}

/// An agent may have restarted with other labels, and be unable to register them.
async fn ask_for_labels(peers: Vec<Peer>, relay: &Relay) -> Vec<(Peer, Labels)> {
    let calls = stream::iter(peers).map(|peer| async move {
        let call = async { relay.ask(peer.addr, Question::Identity.encode()).await?.await };
        let Introduction { identity, labels } =
            serde_json::from_slice(&timeout(HAIL_TIMEOUT, call).await.ok()?.ok()?).ok()?;
        Some(peer).filter(|it| *it == identity.peer).zip(labels)
    });
    calls.buffer_unordered(MAX_QUESTIONS_AT_ONCE).flat_map(stream::iter).collect().await
}

/// With whoever answers in the peer's place, unless that one is known to be of another fleet.
pub(super) async fn hail(peer: &Peer, registry: &Registry, relay: &Relay) -> (Echo, Option<Peer>) {
    let call = async { relay.ask(peer.addr, Question::Identity.encode()).await?.await };
    let may_be_ours = |it: &Identity| it.fleet.is_none() || it.fleet == registry.fleet_id();
    match timeout(HAIL_TIMEOUT, call).await {
        Ok(Ok(answer)) => match serde_json::from_slice(&answer).ok().filter(may_be_ours).map(|it| it.peer) {
            Some(found) if found == *peer => (Echo::Alive, None),
            other => (Echo::Gone, other.filter(|it| it.addr == peer.addr)),
        },
        // Where a machine would refuse the call, a proxy hangs up.
        Ok(Err(error)) if !matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable) => {
            (Echo::Gone, None)
        }
        _ => (Echo::Silence, None),
    }
}

fn among(targets: &Targets, members: impl Iterator<Item = Member>) -> Vec<Member> {
    let mut seen = HashSet::new();
    members.filter(|member| targets.include(member) && seen.insert(member.clone())).collect()
}

/// No selector chooses one whose labels are unknown.
pub(super) fn choose(peer: &Peer, targets: &Targets, labels: &HashMap<Peer, Labels>) -> Option<Member> {
    let labels = labels.get(peer).cloned().or(targets.select.is_empty().then(Labels::new))?;
    Some(Member { labels, ..member(peer) }).filter(|it| targets.include(it))
}

pub(super) fn member(peer: &Peer) -> Member {
    Member { node: peer.node.clone(), domain: peer.domain.clone(), addr: peer.addr, labels: Labels::new() }
}
