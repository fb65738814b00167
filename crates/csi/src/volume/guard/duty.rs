//! The guard's own process. It never enters the gate, since it would then wait for itself.
//!
//! Its standard input is its line. If the volume has a gate, its output is the gate's device, and its error the gate's
//! sign of life.

use std::{
    env,
    fs::File,
    io,
    os::fd::{AsFd, BorrowedFd},
    thread,
    time::{Duration, Instant},
};

use chainload_client::{BETWEEN_CHECKS, why_spoilt};
use chainload_paths::gate::Device;
use rustix::{
    event::{PollFd, PollFlags, poll},
    stdio::{dup2_stdin, dup2_stdout},
};

use crate::volume::{Record, containers::GUARDS_NAME, target::Target};

pub const RECORD_VARIABLE: &str = "_CHAINLOAD_GUARD";
/// A container that was being made as the gate died may have copied its mount unseen.
pub const FOR_LATE_CONTAINERS: Duration = Duration::from_secs(1);
/// The kubelet gives a runtime two minutes to start a container on a `subPath` that it has bound.
const FOR_A_RUNTIME: Duration = Duration::from_secs(150);

/// If this process was started as a guard, does that work and returns true.
pub fn serve_if_started_as_a_guard() -> bool {
    let record = env::var(RECORD_VARIABLE).ok().and_then(|it| serde_json::from_str(&it).ok());
    record.inspect(stand_guard).is_some()
}

fn stand_guard((record, gate): &(Record, Option<Device>)) {
    let (containers, target) = (record.containers(), Target(&record.request.target));
    let (Ok(null), Some(Ok(lease))) = (File::open("/dev/null"), record.lease.as_ref().map(File::open)) else {
        return;
    };
    // This tells the plug-in that the guard is in place.
    _ = rustix::thread::set_name(GUARDS_NAME);
    let has_sub_paths =
        || record.request.pods_folder().is_some_and(|it| target.has_sub_paths(it, record.folder()));
    let (mut gate, mut died, mut has_failed, mut is_dismissed) = (*gate, None::<Instant>, false, false);
    loop {
        let (line, alive) = (io::stdin(), io::stderr());
        let [is_called, has_died] = listen([
            (!is_dismissed).then(|| line.as_fd()),
            gate.filter(|_| died.is_none()).map(|_| alive.as_fd()),
        ]);
        if has_died {
            died = Some(Instant::now());
            has_failed |= gate.is_some_and(|it| target.leads_into(it));
        }
        if is_called || !is_dismissed && record.request.is_forgotten() {
            is_dismissed = true;
            _ = dup2_stdin(&null);
        }
        has_failed = !is_dismissed && (has_failed || why_spoilt(&lease).is_some());
        if has_failed {
            // The kill comes first, since the bar may reach them.
            containers.kill();
            if target.is_mounted() && !target.is_barred() {
                _ = target.bar();
            }
        }
        match gate.zip(died) {
            Some((dead, died)) => {
                containers.kill_those_in(dead);
                has_failed |= target.leads_into(dead);
                if died.elapsed() > if has_sub_paths() { FOR_A_RUNTIME } else { FOR_LATE_CONTAINERS } {
                    (gate, _) = (None, dup2_stdout(&null));
                }
            }
            None if is_dismissed => return,
            None if has_failed => thread::sleep(BETWEEN_CHECKS),
            None => {}
        }
    }
}

/// Waits a moment for news on either, and tells which have some.
fn listen(ends: [Option<BorrowedFd>; 2]) -> [bool; 2] {
    let mut open = Vec::from_iter(ends.iter().flatten().map(|end| PollFd::new(end, PollFlags::IN)));
    _ = poll(&mut open, BETWEEN_CHECKS.try_into().ok().as_ref());
    let mut news = open.iter().map(|it| !it.revents().is_empty());
    ends.map(|end| end.is_some() && news.next() == Some(true))
}
