//! The targets that a waiting `prefetch` has seen. One that drops out still counts.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use chainload_client::status::{FleetStatus, Member, Rollout};

/// Long enough for an agent to be restarted or upgraded.
const GRACE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Attendance {
    /// With since when each has been away: gone, silent, or deaf to the rollout.
    seen: HashMap<Member, Option<Instant>>,
    /// Those that have been listed as running. Any other leaves the list only by being forgotten.
    ran: HashSet<Member>,
}

impl Attendance {
    /// Adds the targets that are absent, or that `fleet` no longer lists, to its silent ones.
    pub fn take(&mut self, fleet: &mut FleetStatus, rollout: &Rollout, now: Instant) {
        self.ran.extend(fleet.nodes.iter().map(|node| &node.member).chain(&fleet.silent).cloned());
        fleet.silent.extend(fleet.stopped.drain(..).chain(fleet.away.drain(..)));
        let answered = fleet.nodes.iter().map(|node| (&node.member, node.staging(rollout).is_none()));
        let silent = fleet.silent.iter().map(|member| (member, true));
        let listed: HashMap<_, _> = answered.chain(silent).collect();
        self.seen.retain(|it, _| {
            listed.contains_key(it) || self.ran.contains(it) || fleet.registry_error.is_some()
        });

        // An agent may come back at another address.
        let new = listed.keys().filter(|member| !self.seen.contains_key(member));
        let new: HashSet<_> = new.map(|member| (&member.domain, &member.node)).collect();
        self.seen.retain(|old, _| listed.contains_key(old) || !new.contains(&(&old.domain, &old.node)));
        listed.keys().for_each(|&member| _ = self.seen.entry(member.clone()).or_default());

        for (member, since) in &mut self.seen {
            // Nobody is blamed while the registry is in trouble.
            let is_away = listed.get(member) != Some(&false) && fleet.registry_error.is_none();
            *since = is_away.then(|| since.unwrap_or(now));
        }
        let gone: Vec<_> = self.seen.keys().filter(|member| !listed.contains_key(member)).cloned().collect();
        fleet.silent.extend(gone);
    }

    /// The names of those that are not worth waiting for any longer.
    pub fn lost(&self, now: Instant) -> Vec<&str> {
        let lost = self.seen.iter().filter(|(_, since)| since.is_some_and(|since| now >= since + GRACE));
        let mut names: Vec<_> = lost.map(|(member, _)| &*member.node).collect();
        names.sort();
        names
    }
}

#[cfg(test)]
mod tests {
    use chainload_client::status::{Sources, Targets};

    use super::*;

    fn member(node: &str, port: u16) -> Member {
        Member {
            node: node.into(),
            domain: "rack".into(),
            addr: ([127, 0, 0, 1], port).into(),
            labels: Default::default(),
        }
    }

    /// Shows it a fleet whose members are all staging the rollout, and returns how many count and who is lost.
    fn poll(attendance: &mut Attendance, now: Instant, members: &[Member], doubt: bool) -> (usize, String) {
        let node = |member| {
            serde_json::json!({
                "member": member, "tiers": [], "loads": [], "received": Sources::default(), "wire_bytes": 0,
                "staging": [["id", "running"]], "refusals": [],
            })
        };
        let nodes = serde_json::from_value(members.iter().map(node).collect()).unwrap();
        let registry_error = doubt.then(String::new);
        show(attendance, now, FleetStatus { nodes, registry_error, ..FleetStatus::default() })
    }

    fn show(attendance: &mut Attendance, now: Instant, mut fleet: FleetStatus) -> (usize, String) {
        let model = format!("m@{}", "0".repeat(64)).parse().unwrap();
        let targets = Targets::default();
        let rollout = Rollout {
            id: "id".into(),
            model,
            tier: None,
            targets,
            expires_unix_seconds: 0,
            previous: None,
            only: Vec::new(),
            previous_only: Vec::new(),
            number: 1,
        };
        attendance.take(&mut fleet, &rollout, now);
        (fleet.nodes.len() + fleet.silent.len(), attendance.lost(now).join(","))
    }

    #[test]
    fn a_target_that_stays_away_is_named_but_not_one_that_comes_back_at_another_address() {
        let (mut it, now) = (Attendance::default(), Instant::now());
        poll(&mut it, now, &[member("a", 1), member("b", 2), member("c", 3)], false);
        assert_eq!(poll(&mut it, now, &[member("a", 1)], false), (3, "".into()));
        assert_eq!(poll(&mut it, now + GRACE, &[member("a", 1), member("b", 4)], false), (3, "c".into()));
    }

    #[test]
    fn a_target_that_is_stopped_or_long_away_counts_and_is_blamed_after_the_wait() {
        let (mut it, now) = (Attendance::default(), Instant::now());
        let fleet = || FleetStatus {
            stopped: vec![member("a", 1)],
            away: vec![member("b", 2)],
            ..FleetStatus::default()
        };
        assert_eq!(show(&mut it, now, fleet()), (2, "".into()));
        assert_eq!(show(&mut it, now + GRACE, fleet()), (2, "a,b".into()));
        assert_eq!(show(&mut it, now + GRACE, FleetStatus::default()), (0, "".into()), "they are forgotten");
    }

    #[test]
    fn time_without_the_registry_counts_against_nobody() {
        let (mut it, now) = (Attendance::default(), Instant::now());
        poll(&mut it, now, &[member("a", 1)], false);
        poll(&mut it, now, &[], true);
        assert_eq!(poll(&mut it, now + GRACE, &[], false), (1, "".into()));
        assert_eq!(poll(&mut it, now + GRACE * 2, &[], false), (1, "a".into()));
    }

    #[test]
    fn a_registered_target_that_keeps_refusing_is_not_waited_for() {
        let (mut it, now, target) = (Attendance::default(), Instant::now(), member("a", 1));
        let fleet = || FleetStatus {
            silent: vec![target.clone()],
            refusals: vec![(target.addr, "it has another cluster secret".into())],
            ..FleetStatus::default()
        };
        show(&mut it, now, fleet());
        assert_eq!(show(&mut it, now + GRACE / 2, fleet()), (1, "".into()));
        assert_eq!(show(&mut it, now + GRACE, fleet()), (1, "a".into()));
    }
}
