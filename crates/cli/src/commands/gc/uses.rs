//! Which versions the fleet uses.

use std::{
    collections::{BTreeSet, HashSet},
    time::Duration,
};

use anyhow::Context;
use chainload_client::{
    Client, Error,
    history::unix_seconds,
    protocol::MAX_USES,
    status::{FleetStatus, NodeStatus, Targets},
};
use chainload_model::{Digest, ModelRef};
use chainload_store::{PublishedVersion, Verdict};

use crate::{
    commands::{Share, status::ensure_whole},
    output,
};

/// Retirements are dated no better.
const PROMPT_SECONDS: f64 = 1.0;

#[derive(Default)]
pub struct Uses {
    pub versions: BTreeSet<Digest>,
    /// Of all the questions together. A node is silent if it missed any, or cannot vouch for its answer.
    attendance: FleetStatus,
}

impl Uses {
    /// A batch job, an adapter or a compile cache has its lease too briefly to be seen. So a version that the `plan` would
    /// not keep also counts if it was asked for within the `grace`, or since it was retired.
    pub fn find(client: &Client, plan: &[Verdict], grace: Duration) -> Result<Self, Error> {
        let (everyone, mut uses) = (Targets::default(), Self::default());
        let doubted = Vec::from_iter(plan.iter().filter(|it| !it.fate.is_kept()).map(|it| &it.version));
        for versions in doubted.chunks(MAX_USES) {
            let fleet = ask(client, versions, grace)?;
            uses.versions.extend(fleet.nodes.iter().flat_map(|it| &it.history).flat_map(|it| &it.used));
            uses.add(fleet);
        }
        // In this order, since a load ends in a lease.
        uses.add(client.status(&everyone)?);
        let mut fleet = client.list_fleet(&everyone)?;
        for node in &fleet.nodes {
            if let Some(why) = &node.cannot_vouch {
                output::note(format_args!(
                    "{} cannot vouch for its pins and leases: {why}",
                    node.member.node
                ));
                fleet.silent.push(node.member.clone());
            }
        }
        uses.add(fleet);
        Ok(uses)
    }

    pub fn ensure_whole(&self, share: Share) -> anyhow::Result<()> {
        let whole = ensure_whole(&self.attendance, &Targets::default(), share);
        if self.attendance.silent.is_empty() {
            return whole;
        }
        whole.context(
            "every node must vouch for what it uses, unless it is forgotten or --at-least excuses it",
        )
    }

    fn add(&mut self, mut fleet: FleetStatus) {
        let wanted = fleet.rollouts.iter().map(|it| &it.model);
        self.versions.extend(wanted.chain(fleet.nodes.iter().flat_map(in_use)).map(|it| it.digest));

        // Readers outlive their agent, so one that is stopped is missed like any other, however long ago that was.
        let missed = [&mut self.attendance.silent, &mut fleet.silent, &mut fleet.stopped, &mut fleet.away];
        let missed: HashSet<_> = missed.into_iter().flat_map(std::mem::take).collect();
        fleet.nodes.retain(|it| !missed.contains(&it.member));
        let registry_error = self.attendance.registry_error.take().or(fleet.registry_error);
        self.attendance = FleetStatus { silent: Vec::from_iter(missed), registry_error, ..fleet };
    }
}

/// A node looks back from when it is asked, which is later than now. So an answer that was slow is asked for again, with
/// as much more.
fn ask(client: &Client, versions: &[&PublishedVersion], grace: Duration) -> Result<FleetStatus, Error> {
    let (began, mut slack) = (unix_seconds(), 0.0);
    loop {
        let now = unix_seconds();
        let seconds = |it: &PublishedVersion| {
            // A record has only the second in which it was retired.
            let retired = it.record.retired_unix_seconds.map_or(now, |it| it as f64 + 1.0);
            now - retired.min(began - grace.as_secs_f64()) + slack
        };
        let fleet = client.uses(&Vec::from_iter(versions.iter().map(|it| (it.model.digest, seconds(it)))))?;
        let took = unix_seconds() - now;
        if took <= slack + PROMPT_SECONDS {
            return Ok(fleet);
        }
        slack = took;
    }
}

fn in_use(node: &NodeStatus) -> impl Iterator<Item = &ModelRef> {
    let held = node.versions.iter().filter(|it| it.leased || it.pinned).map(|it| &it.model);
    held.chain(node.loads.iter().map(|it| &it.model)).chain(node.servers.iter().map(|it| &it.model))
}
