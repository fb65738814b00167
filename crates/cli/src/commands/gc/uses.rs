//! Which versions the fleet uses.

use std::{
    collections::{BTreeSet, HashSet},
    net::SocketAddr,
    time::{Duration, Instant},
};

use anyhow::Context;
use chainload_client::{
    Client, Error,
    history::{UNKNOWN_VERSION, unix_seconds},
    protocol::MAX_USES,
    status::{FleetStatus, NodeStatus, Targets},
};
use chainload_model::{Digest, ModelRef};
use chainload_store::Verdict;

use crate::{
    commands::{Share, status::ensure_whole},
    output,
};

/// So that silent nodes take at most a quarter of a run.
const REST_IN_ASKS: u32 = 3;
const LEAST_GRACE_FOR_THE_ABSENT: Duration = Duration::from_secs(1800);
/// A request must hold their addresses.
const MOST_PASSED_OVER: usize = 256;

/// A silent node holds up every question for seconds. So once some have missed two rounds, the others are for a while
/// asked alone, and only for their uses, among which is every new lease and pin.
#[derive(Default)]
pub struct Asker {
    silent: Vec<SocketAddr>,
    passes_over_until: Option<Instant>,
}

impl Asker {
    pub fn ask(&mut self, client: &Client, plan: &[Verdict], grace: Duration) -> Result<Uses, Error> {
        let began = Instant::now();
        if self.passes_over_until.is_some_and(|it| began < it) && plan.iter().any(|it| !it.fate.is_kept()) {
            return Uses::recorded(client, plan, grace, &self.silent);
        }
        let uses = Uses::find(client, plan, grace)?;
        let silent = BTreeSet::from_iter(uses.attendance.silent.iter().map(|it| it.addr));
        // A node that has gone may have left its address to another.
        let heard = BTreeSet::from_iter(uses.attendance.nodes.iter().map(|it| it.member.addr));
        let silent = Vec::from_iter(silent.difference(&heard).copied().take(MOST_PASSED_OVER));
        let is_repeat = !silent.is_empty() && silent == self.silent;
        self.passes_over_until = is_repeat.then(|| Instant::now() + began.elapsed() * REST_IN_ASKS);
        self.silent = silent;
        Ok(uses)
    }
}

#[derive(Default)]
pub struct Uses {
    pub versions: BTreeSet<Digest>,
    /// The agent has no registry, so it knows of no other.
    pub is_alone: bool,
    /// The registry, or else the agent, has kept uses for less than the grace.
    pub is_too_soon: bool,
    /// Of all the questions together. A node is silent if it missed any, or cannot vouch for its answer.
    attendance: FleetStatus,
}

impl Uses {
    /// A batch job, an adapter or a compile cache has its lease too briefly to be seen. So a version that the `plan` would
    /// not keep also counts if it was asked for within the `grace`, or since it was retired.
    fn recorded(
        client: &Client,
        plan: &[Verdict],
        grace: Duration,
        except: &[SocketAddr],
    ) -> Result<Self, Error> {
        let mut uses = Self::default();
        let doubted = Vec::from_iter(plan.iter().filter(|it| !it.fate.is_kept()).map(|it| &it.version));
        for versions in doubted.chunks(MAX_USES - 1) {
            // A record has only the second in which it was retired.
            let since = |retired: u64| unix_seconds() - retired as f64 - 1.0;
            let seconds = |retired: Option<u64>| retired.map_or(0.0, since).max(grace.as_secs_f64());
            let asked = versions.iter().map(|it| (it.model.digest, seconds(it.record.retired_unix_seconds)));
            // The agent takes the least of these times for the grace, by which it judges gaps.
            let asked = asked.chain([(UNKNOWN_VERSION, grace.as_secs_f64())]);
            let fleet = client.uses(&Vec::from_iter(asked), except)?;
            uses.versions.extend(fleet.nodes.iter().flat_map(|it| &it.history).flat_map(|it| &it.used));
            uses.is_alone |= fleet.uses_kept_seconds.is_none() && fleet.registry_error.is_none();
            let kept_seconds = fleet.uses_kept_seconds.or(fleet.own_uses_kept_seconds);
            uses.is_too_soon |= kept_seconds.is_some_and(|it| it < grace.as_secs_f64());
            uses.add(fleet, grace);
        }
        Ok(uses)
    }

    fn find(client: &Client, plan: &[Verdict], grace: Duration) -> Result<Self, Error> {
        let (everyone, mut uses) = (Targets::default(), Self::recorded(client, plan, grace, &[])?);
        // In this order, since a load ends in a lease.
        uses.add(client.status(&everyone)?, grace);
        let mut fleet = client.list_fleet(&everyone)?;
        for node in &fleet.nodes {
            if let Some(why) = &node.cannot_vouch {
                output::note(format_args!("{} cannot verify its pins and leases: {why}", node.member.node));
                fleet.silent.push(node.member.clone());
            }
        }
        uses.add(fleet, grace);
        Ok(uses)
    }

    pub fn is_partial(&self) -> bool {
        !self.attendance.silent.is_empty()
    }

    pub fn ensure_whole(&self, share: Share) -> anyhow::Result<()> {
        let whole = ensure_whole(&self.attendance, &Targets::default(), share);
        if self.attendance.silent.is_empty() {
            return whole;
        }
        whole.context("every node must verify what it uses, unless --at-least excuses it")
    }

    fn add(&mut self, mut fleet: FleetStatus, grace: Duration) {
        let wanted = fleet.rollouts.iter().map(|it| &it.model);
        self.versions.extend(wanted.chain(fleet.nodes.iter().flat_map(in_use)).map(|it| it.digest));

        // What an absent node last used is in the registry, but only to within half an hour.
        if grace < LEAST_GRACE_FOR_THE_ABSENT {
            fleet.silent.append(&mut fleet.stopped);
        }
        let missed = [&mut self.attendance.silent, &mut fleet.silent];
        let missed: HashSet<_> = missed.into_iter().flat_map(std::mem::take).collect();
        fleet.nodes.retain(|it| !missed.contains(&it.member));
        let registry_error = self.attendance.registry_error.take().or(fleet.registry_error);
        self.attendance = FleetStatus { silent: Vec::from_iter(missed), registry_error, ..fleet };
    }
}

fn in_use(node: &NodeStatus) -> impl Iterator<Item = &ModelRef> {
    let held = node.versions.iter().filter(|it| it.leased || it.pinned).map(|it| &it.model);
    held.chain(node.loads.iter().map(|it| &it.model)).chain(node.servers.iter().map(|it| &it.model))
}
