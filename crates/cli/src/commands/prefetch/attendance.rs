//! Which live targets a waiting `prefetch` gives up on.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use chainload_client::status::{FleetStatus, Member, Rollout};

/// Long enough for an agent to get through a stall, or to reach its registry again.
const GRACE: Duration = Duration::from_secs(60);

/// Since when each has been silent, or deaf to the rollout.
#[derive(Default)]
pub struct Attendance(HashMap<Member, Instant>);

impl Attendance {
    /// Returns the names of those that are not worth waiting for any longer.
    pub fn take(&mut self, fleet: &FleetStatus, rollout: &Rollout, now: Instant) -> Vec<String> {
        let deaf = fleet.nodes.iter().filter(|it| it.staging(rollout).is_none()).map(|it| &it.member);
        // Nobody is blamed while the registry is in trouble.
        let unheard = deaf.chain(&fleet.silent).filter(|_| fleet.registry_error.is_none());
        self.0 = unheard.map(|it| (it.clone(), *self.0.get(it).unwrap_or(&now))).collect();
        let mut lost =
            Vec::from_iter(self.0.iter().filter(|it| now >= *it.1 + GRACE).map(|it| it.0.node.clone()));
        lost.sort();
        lost
    }
}

#[test]
fn only_a_registered_target_that_stays_silent_beside_a_sound_registry_is_given_up() {
    let member = |node| {
        serde_json::from_value(serde_json::json!({"node": node, "domain": "d", "addr": "127.0.0.1:1"}))
            .unwrap()
    };
    let rollout = serde_json::json!({"id": "id", "model": format!("m@{:064}", 0), "targets": {}, "expires_unix_seconds": 1});
    let (rollout, mut it, now) =
        (serde_json::from_value(rollout).unwrap(), Attendance::default(), Instant::now());
    let mut poll = |graces, is_in_doubt: bool| {
        let (silent, stopped, registry_error) =
            (vec![member("a")], vec![member("b")], is_in_doubt.then(String::new));
        it.take(
            &FleetStatus { silent, stopped, registry_error, ..Default::default() },
            &rollout,
            now + GRACE * graces,
        )
        .join(",")
    };
    assert_eq!([poll(0, false), poll(1, true), poll(2, false), poll(3, false)], ["", "", "", "a"]);
}
