//! When a rollout ends, by the time since the boot of the machine that started it. Nobody can set that clock,
//! and it outlasts the agent.

use std::{fs, sync::LazyLock, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// It lies among the rollout's own fields, where earlier builds pass it over.
const FIELD: &str = "deadline";

/// Names the clock that counts from our boot. A time namespace has one of its own.
static CLOCK: LazyLock<Option<String>> = LazyLock::new(|| {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{} {}", boot.trim(), fs::read_link("/proc/self/ns/time").unwrap_or_default().display()))
});

#[derive(Serialize, Deserialize)]
struct Deadline {
    clock: String,
    at: Duration,
}

/// Adds it beside the time of day at which the rollout ends.
pub fn stamp(mut rollout: Value, lifetime: Duration) -> Value {
    if let Some((fields, clock)) = rollout.as_object_mut().zip(CLOCK.clone())
        && fields.contains_key("expires_unix_seconds")
    {
        fields.insert(FIELD.into(), json!(Deadline { clock, at: since_boot().saturating_add(lifetime) }));
    }
    rollout
}

/// `None` on another machine, or after a reboot.
pub fn time_left(rollout: &Value) -> Option<Duration> {
    let Deadline { clock, at } = Deadline::deserialize(&rollout[FIELD]).ok()?;
    (Some(&clock) == CLOCK.as_ref()).then(|| at.saturating_sub(since_boot()))
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}
