use std::fmt;

use chainload_client::{
    Refusal,
    status::{FleetStatus, Rollout, Staging},
};

use crate::units::time_left;

/// How far a rollout has come over all its targets.
#[derive(Default)]
pub struct Tally<'a> {
    pub nodes: usize,
    pub failures: Vec<&'a Refusal>,
    pub held_bytes: u64,
    /// Zero while no node is loading it.
    pub total_bytes: u64,
    pub staged: usize,
    silent: usize,
    /// Of the slowest node, if all that are loading are moving.
    seconds_left: Option<u64>,
    waiting_for: Option<String>,
}

impl<'a> Tally<'a> {
    pub fn of(rollout: &Rollout, fleet: &'a FleetStatus) -> Self {
        let silent = fleet.silent.iter().filter(|member| rollout.targets.include(member)).count();
        let (mut tally, mut model_bytes) = (Self { nodes: silent, silent, ..Self::default() }, 0);
        let mut times_left = Vec::new();
        for node in fleet.nodes.iter().filter(|node| rollout.targets.include(&node.member)) {
            tally.nodes += 1;
            let load = node.loads.iter().find(|load| load.model.digest == rollout.model.digest);
            match (node.staging(rollout), load) {
                (Some(Staging::Staged), _) => tally.staged += 1,
                (Some(Staging::Failed(refusal)), _) => tally.failures.push(refusal),
                (_, Some(load)) => {
                    tally.held_bytes += load.progress.held_bytes;
                    times_left.push(load.progress.seconds_left());
                    model_bytes = model_bytes.max(load.progress.total_bytes);
                    if let (None, Some(what)) = (&tally.waiting_for, &load.progress.waiting_for) {
                        tally.waiting_for = Some(format!("{} waits for {what}", node.member.node));
                    }
                }
                (_, None) => {}
            }
            if node.staging(rollout).is_none() && fleet.lapsed.contains(&node.member) {
                tally
                    .waiting_for
                    .get_or_insert_with(|| format!("{} cannot hear the registry", node.member.node));
            }
        }
        tally.seconds_left = times_left.into_iter().reduce(|a, b| Some(a?.max(b?))).flatten();
        tally.held_bytes += model_bytes * tally.staged as u64;
        tally.total_bytes = model_bytes * tally.nodes as u64;
        tally
    }

    /// How many have neither staged it nor failed to.
    pub fn pending(&self) -> usize {
        self.nodes - self.staged - self.failures.len()
    }
}

impl fmt::Display for Tally<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "staged on {} of {} nodes", self.staged, self.nodes)?;
        for (count, what) in [(self.failures.len(), "failed"), (self.silent, "not answering")] {
            if count > 0 {
                write!(f, ", {count} {what}")?;
            }
        }
        self.seconds_left.iter().try_for_each(|&left| write!(f, ", {}", time_left(left)))?;
        self.waiting_for.iter().try_for_each(|what| write!(f, "; {what}"))
    }
}
