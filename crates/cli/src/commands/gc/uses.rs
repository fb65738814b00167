//! Which versions the fleet uses.

use std::{
    collections::{BTreeSet, HashSet},
    time::Duration,
};

use chainload_client::{
    Client, Error,
    status::{FleetStatus, NodeStatus, Targets},
};
use chainload_model::{Digest, ModelRef};

#[derive(Default)]
pub struct Uses {
    pub versions: BTreeSet<Digest>,
    /// Of all the questions together. A node is silent if it missed any.
    pub attendance: FleetStatus,
}

impl Uses {
    /// A batch job, an adapter or a compile cache has its lease too briefly to be seen. So one of those that are `due` to
    /// be freed also counts if it was loaded `lately`.
    pub fn find(client: &Client, due: &[&ModelRef], lately: Duration) -> Result<Self, Error> {
        let (everyone, mut uses) = (Targets::default(), Self::default());
        for name in BTreeSet::from_iter(due.iter().map(|it| &it.name)) {
            let fleet = client.history(&everyone, Some(name.clone()))?;
            let loaded = BTreeSet::from_iter(fleet.nodes.iter().flat_map(|it| loaded(it, lately)));
            uses.versions.extend(due.iter().map(|it| it.digest).filter(|it| loaded.contains(it)));
            uses.add(fleet);
        }
        // In this order, since a load ends in a lease.
        uses.add(client.status(&everyone)?);
        uses.add(client.list_fleet(&everyone)?);
        Ok(uses)
    }

    fn add(&mut self, mut fleet: FleetStatus) {
        let wanted = fleet.rollouts.iter().map(|it| &it.model);
        self.versions.extend(wanted.chain(fleet.nodes.iter().flat_map(in_use)).map(|it| it.digest));

        // Readers outlive their agent, so one that is being restarted is missed like any other.
        let missed = [&mut self.attendance.silent, &mut fleet.silent, &mut fleet.stopped];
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

/// By the node's own clock.
fn loaded(node: &NodeStatus, lately: Duration) -> impl Iterator<Item = Digest> {
    node.history.iter().flat_map(move |history| {
        let since = history.now_unix_seconds - lately.as_secs_f64();
        history.loads.iter().filter(move |it| it.asked_unix_seconds > since).map(|it| it.model.digest)
    })
}
