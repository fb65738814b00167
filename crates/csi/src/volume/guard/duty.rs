//! The guard's own process. It never enters the gate, since it would then wait for itself.
//!
//! Its standard input is its line, its output the gate's device, and its error the gate's sign of life.

use std::{
    env, io,
    os::fd::AsFd,
    thread,
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
};

use crate::volume::{
    Record,
    containers::{Containers, GUARDS_NAME},
    target::Target,
};

pub const RECORD_VARIABLE: &str = "_CHAINLOAD_GUARD";
/// A container that was being made as the gate died may have copied its mount unseen.
const FOR_LATE_CONTAINERS: Duration = Duration::from_secs(1);

/// If this process was started as a guard, does that work and returns true.
pub fn serve_if_started_as_a_guard() -> bool {
    let record = env::var(RECORD_VARIABLE).ok().and_then(|it| serde_json::from_str(&it).ok());
    record.inspect(stand_guard).is_some()
}

fn stand_guard(Record { request, model, .. }: &Record) {
    _ = rustix::thread::set_name(GUARDS_NAME);
    let (line, alive) = (io::stdin(), io::stderr());
    let mut ends = [(line.as_fd(), PollFlags::IN), (alive.as_fd(), PollFlags::HUP)]
        .map(|(end, event)| PollFd::from_borrowed_fd(end, event));
    _ = retry_on_intr(|| poll(&mut ends, None));
    let Some(model) = model.as_ref().filter(|_| ends[1].revents().contains(PollFlags::HUP)) else { return };
    let (containers, target) =
        (Containers { pod: &request.pod, version: model.digest }, Target(&request.target));
    if !target.leads_into_a_gate(model.digest) {
        return containers.kill_those_in_the_gate();
    }
    let began = Instant::now();
    // The kill comes first, since the bar may reach them.
    containers.kill();
    while began.elapsed() < FOR_LATE_CONTAINERS || target.leads_into_a_gate(model.digest) {
        if target.leads_into_a_gate(model.digest) {
            _ = target.bar();
        }
        thread::sleep(FOR_LATE_CONTAINERS / 4);
        containers.kill();
    }
}
