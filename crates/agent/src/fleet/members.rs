//! Who the fleet is. Every request to many agents gets its answer here, along with any reason to doubt it.

use std::{collections::HashSet, time::Duration};

use chainload_client::{
    labels::Labels,
    status::{Member, Rollout, Targets},
};
use chainload_registry::{Peer, Registry, Roster};
use tokio::time::timeout;

use crate::wanted::Wanted;

const REGISTRY_TIMEOUT: Duration = Duration::from_secs(5);

/// Some of the fleet, as far as this agent can tell.
#[derive(Default)]
pub struct Fleet {
    /// Those that are registered.
    pub members: Vec<Member>,
    /// Those that lately were.
    pub absent: Vec<Member>,
    /// Other absent nodes, which only their labels leave out. The registry does not know what those are now.
    pub unselected: Vec<Member>,
    pub rollouts: Vec<Rollout>,
    /// Why there may be live agents that are not among the members.
    pub doubt: Option<String>,
    pub lacks_only_labels: bool,
}

impl Fleet {
    pub async fn find(me: &Member, registry: &Registry, targets: &Targets) -> Self {
        let (roster, wishes) = tokio::join!(
            timeout(REGISTRY_TIMEOUT, registry.roster()),
            timeout(REGISTRY_TIMEOUT, registry.read_wishes())
        );
        let Ok((roster, wishes)) = roster.and_then(|roster| Ok((roster, wishes?))) else {
            return Self::remembered(me, registry, targets, "the registry does not answer".into());
        };
        let roster = match roster {
            Ok(roster) => roster,
            Err(error) => return Self::remembered(me, registry, targets, error.to_string()),
        };
        let is_lost =
            !roster.registered.iter().any(|peer| member(peer) == *me) || registry.was_lately_forgotten();
        let doubt = roster
            .cut
            .clone()
            .or(doubt(&roster, targets, is_lost))
            .or(wishes.as_ref().err().map(ToString::to_string));
        let labelled = |peer: &Peer| {
            let labels = roster.labels.get(peer).cloned().or(targets.select.is_empty().then(Labels::new))?;
            Some(Member { labels, ..member(peer) })
        };
        let unlabelled = roster
            .registered
            .iter()
            .find(|it| labelled(it).is_none() && targets.have_the_place_of(&member(it)));
        let unlabelled = unlabelled
            .map(|it| format!("the labels of {} are unknown; restart or upgrade its agent", it.node));
        let absent = among(targets, roster.absent.iter().filter_map(labelled));
        let selected = HashSet::<_>::from_iter(&absent);
        let unselected = roster
            .absent
            .iter()
            .map(member)
            .filter(|it| targets.have_the_place_of(it) && !selected.contains(it));
        Self {
            unselected: unselected.collect(),
            members: among(
                targets,
                [me.clone()].into_iter().chain(roster.registered.iter().filter_map(labelled)),
            ),
            absent,
            rollouts: Wanted::of(&wishes.unwrap_or_default()).rollouts,
            lacks_only_labels: doubt.is_none() && unlabelled.is_some(),
            doubt: doubt.or(unlabelled),
        }
    }

    fn remembered(me: &Member, registry: &Registry, targets: &Targets, doubt: String) -> Self {
        let view = registry.view().borrow().clone().unwrap_or_default();
        // Only the registry has their labels.
        let others = view.members.iter().chain(&view.seats).filter(|_| targets.select.is_empty());
        let members = among(targets, [me.clone()].into_iter().chain(others.map(member)));
        Self { members, doubt: Some(doubt), ..Self::default() }
    }
}

/// `is_lost` if the registry has lost track of one live agent, and so perhaps of others.
fn doubt(roster: &Roster, targets: &Targets, is_lost: bool) -> Option<String> {
    let is_meant =
        |(a, b): &(&Peer, &Peer)| a != b && [a, b].iter().any(|it| targets.have_the_place_of(&member(it)));
    let clash = roster.shared_addresses().into_iter().find(is_meant).map(|(a, b)| {
        format!("{} and {} have both registered {}; give each its own --listen", a.node, b.node, a.addr)
    });
    let returning = is_lost.then(|| "agents may still be registering; allow them 30 s".into());
    roster.alarm.clone().or(clash).or(returning)
}

fn among(targets: &Targets, members: impl Iterator<Item = Member>) -> Vec<Member> {
    let mut seen = HashSet::new();
    members.filter(|member| targets.include(member) && seen.insert(member.clone())).collect()
}

pub(super) fn member(peer: &Peer) -> Member {
    Member { node: peer.node.clone(), domain: peer.domain.clone(), addr: peer.addr, labels: Labels::new() }
}
