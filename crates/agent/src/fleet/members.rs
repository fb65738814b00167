//! Which agents a request to the fleet concerns.

use std::{collections::HashSet, time::Duration};

use chainload_client::status::{Member, Rollout, Targets};
use chainload_registry::{Peer, Registry};
use futures::future::join;
use tokio::time::timeout;

use crate::rollout;

const REGISTRY_TIMEOUT: Duration = Duration::from_secs(5);

/// Some of the fleet, as far as this agent can tell.
pub struct Fleet {
    pub members: Vec<Member>,
    pub rollouts: Vec<Rollout>,
    pub registry_error: Option<String>,
    /// If the registry lacks this agent, it may lack others.
    pub lists_me: bool,
}

impl Fleet {
    pub async fn find(me: &Member, registry: &Registry, targets: &Targets) -> Self {
        let listing =
            timeout(REGISTRY_TIMEOUT, join(registry.all_members(), rollout::list_live(registry))).await;
        let listing = match listing {
            Ok((Ok(peers), Ok(rollouts))) => Ok((peers, rollouts)),
            Ok((Err(error), _) | (_, Err(error))) => Err(error.to_string()),
            Err(_) => Err("the registry does not answer".into()),
        };
        let registry_error = listing.as_ref().err().cloned();
        let (peers, rollouts) = listing.unwrap_or_else(|_| {
            let view = registry.view().borrow().clone().unwrap_or_default();
            ([view.members, view.seats].concat(), Vec::new())
        });

        let lists_me = peers.iter().any(|peer| peer.addr == me.addr);
        let mut seen = HashSet::new();
        let members = peers.into_iter().map(|Peer { node, domain, addr }| Member { node, domain, addr });
        let mut members: Vec<_> = [me.clone()].into_iter().chain(members).collect();
        members.retain(|member| targets.include(member) && seen.insert(member.addr));
        Self { members, rollouts, registry_error, lists_me }
    }
}
