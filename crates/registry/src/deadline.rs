//! When a rollout ends, by the time since the boot of the machine that started it. Nobody can set that clock,
//! and it outlasts the agent.

use std::{fs, sync::LazyLock, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// It lies among the rollout's own fields, where earlier builds pass it over.
const FIELD: &str = "deadline";

/// Names the clock that counts from our boot. A time namespace may shift it.
static CLOCK: LazyLock<Option<String>> = LazyLock::new(|| {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let offsets = fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    let shift = offsets.lines().nth(1).unwrap_or_default().split_whitespace().skip(1);
    Some(Vec::from_iter([boot.trim()].into_iter().chain(shift)).join(" "))
});

#[derive(Serialize, Deserialize)]
struct Deadline {
    clock: String,
    at: Duration,
    #[serde(default)]
    node: String,
}

/// Adds it beside the time of day at which the rollout ends.
pub fn stamp(mut rollout: Value, lifetime: Duration, node: &str) -> Value {
    if let Some((fields, clock)) = rollout.as_object_mut().zip(CLOCK.clone())
        && fields.contains_key("expires_unix_seconds")
    {
        fields.insert(
            FIELD.into(),
            json!(Deadline { clock, at: since_boot().saturating_add(lifetime), node: node.into() }),
        );
    }
    rollout
}

/// `None` on another machine, or after a reboot.
pub fn time_left(rollout: &Value) -> Option<Duration> {
    let Deadline { clock, at, .. } = Deadline::deserialize(&rollout[FIELD]).ok()?;
    (Some(&clock) == CLOCK.as_ref()).then(|| at.saturating_sub(since_boot()))
}

pub fn is_by(rollout: &Value, node: &str) -> bool {
    rollout[FIELD]["node"] == node
}

/// By the machine's own oscillator, with a margin for its error. A time service that is catching up makes the
/// other clocks run up to a twelfth fast.
pub async fn sleep_at_least(time: Duration) {
    let end = read(ClockId::MonotonicRaw).saturating_add(time).saturating_add(time / 1000);
    while let Some(left) = end.checked_sub(read(ClockId::MonotonicRaw)) {
        tokio::time::sleep(left).await;
    }
}

fn since_boot() -> Duration {
    read(ClockId::Boottime)
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}
