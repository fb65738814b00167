//! Plays one round: clients come and go while faults strike.

use std::time::{Duration, Instant};

use super::{
    draw::Client,
    record::{Got, Request, Sight},
};
use crate::{Blow, Cluster, Fault, Load, Model, Outcome, PATIENCE, Planned, schedule::Schedule};

const TICK: Duration = Duration::from_millis(10);

/// A client that has asked and not yet left.
struct Visit<'c> {
    client: Client,
    load: Load<'c>,
    asked_at: Duration,
    /// When it was served, and what it saw.
    served: Option<(Duration, Sight)>,
}

/// Faults with no end of their own stay until every load that promise 4 covers has ended.
pub fn play(
    cluster: &Cluster,
    versions: &[Model],
    mut clients: Vec<Client>,
    faults: Vec<Planned>,
) -> anyhow::Result<(Vec<Request>, Vec<Blow>)> {
    let (mut schedule, start) = (Schedule::new(cluster, faults), Instant::now());
    let (mut visits, mut requests, mut deadline) = (Vec::new(), Vec::new(), PATIENCE);
    loop {
        let now = start.elapsed();
        schedule.advance(now, &versions[versions.len() - 1])?;
        cluster.check_agents()?;
        for client in clients.extract_if(.., |client| client.at <= now) {
            let load = cluster.load(client.node, &versions[client.version])?;
            visits.push(Visit { client, load, asked_at: now, served: None });
        }
        let is_excused = |visit: &Visit<'_>| {
            use Fault::*;
            schedule
                .faults_on(visit.client.node)
                .any(|fault| matches!(fault, Freeze | Crash | Reboot | Wipe | Unplug))
        };
        visits.retain_mut(|visit| {
            let is_overdue = now > deadline && !is_excused(visit);
            let request = visit.advance(now, is_overdue).map(|got| visit.request(now, got));
            let stays = request.is_none();
            requests.extend(request);
            stays
        });
        if clients.is_empty() && schedule.has_run_out() && visits.iter().all(is_excused) {
            schedule.relent(now)?;
            if visits.is_empty() {
                return Ok((requests, schedule.blows));
            }
            deadline = now + PATIENCE;
        }
        std::thread::sleep(TICK);
    }
}

impl Visit<'_> {
    /// What it got, once it is time to leave.
    fn advance(&mut self, now: Duration, is_overdue: bool) -> Option<Got> {
        if self.load.was_killed() {
            return Some(
                self.served.take().map_or(Got::Cancelled, |(_, first)| Got::Model { first, last: None }),
            );
        }
        match self.load.outcome() {
            Some(Outcome::Served { dir, .. }) => {
                let (at, first) = self.served.get_or_insert_with(|| (now, Sight::of(&dir)));
                let is_done = now >= *at + self.client.holds_for;
                is_done.then(|| Got::Model { first: first.clone(), last: Some(Sight::of(&dir)) })
            }
            Some(Outcome::Refused { .. }) => Some(Got::Error(self.load.stderr())),
            None if self.client.gives_up_after.is_some_and(|after| now >= self.asked_at + after) => {
                Some(Got::Cancelled)
            }
            None => is_overdue.then(|| Got::Nothing(self.load.stderr())),
        }
    }

    fn request(&self, now: Duration, got: Got) -> Request {
        let (node, version) = (self.client.node, self.load.model.reference.clone());
        Request { node, version, asked_at: self.asked_at.as_secs_f64(), ended_at: now.as_secs_f64(), got }
    }
}
