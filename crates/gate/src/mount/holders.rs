//! Puts the gate's device in a reader's [`Ring`]. Each reader has its own, so none can let go for another.

use std::{
    fs, io,
    os::fd::AsFd,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use chainload_paths::{gate::GATED, ring::Ring};
use rustix::{
    process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open},
    thread::CapabilitySet,
};

use super::server::Server;

/// Each takes under a millisecond, unless its reader holds the ring's lock.
const MOST_AT_ONCE: usize = 64;
static AT_ONCE: AtomicUsize = AtomicUsize::new(0);

/// The descriptor may be anything, so another thread deals with it, and gives `answer` the attribute's value.
pub(super) fn serve(server: Arc<Server>, asker: u32, ring: i32, answer: impl FnOnce(&str) + Send + 'static) {
    if AT_ONCE.fetch_update(Relaxed, Relaxed, |it| (it < MOST_AT_ONCE).then_some(it + 1)).is_err() {
        return answer("the gate is busy");
    }
    let work = move || {
        let outcome = fill(&server, asker, ring);
        AT_ONCE.fetch_sub(1, Relaxed);
        answer(&outcome.map_or_else(|cause| cause.to_string(), |()| GATED.into()));
    };
    if thread::Builder::new().spawn(work).is_err() {
        AT_ONCE.fetch_sub(1, Relaxed);
    }
}

/// Why a gate that this process starts could not do that for every user.
pub(crate) fn require_rings() -> io::Result<()> {
    let ring = own_ring()?;
    ring.seal()?;
    ring.is_tight().then_some(()).ok_or_else(too_new)
}

/// The asker cannot end before it is answered, so its number is still its own.
fn fill(server: &Server, asker: u32, number: i32) -> io::Result<()> {
    own_ring()?;
    let status = fs::read(format!("/proc/{asker}/status")).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let field = |name| status.lines().find_map(|it| it.strip_prefix(name)).map(str::trim);
    let process = field("Tgid:").and_then(|it| Pid::from_raw(it.parse().ok()?));
    let process = process.ok_or_else(|| io::Error::other("run the gate in the host's pid namespace"))?;
    let ring = pidfd_open(process, PidfdFlags::empty())
        .and_then(|it| pidfd_getfd(it, number, PidfdGetfdFlags::empty()))
        .map_err(|cause| io::Error::other(format!("the gate needs CAP_SYS_PTRACE: {cause}")))?;
    let ring = Ring(ring);
    ring.seal()?;
    // Such a one could take the device from us anyway.
    let may_trace_us = || {
        let space = |of: &Path, kind| of.join("ns").join(kind).read_link().ok();
        let (theirs, ours) = (Path::new("/proc").join(asker.to_string()), Path::new("/proc/self"));
        let rights = field("CapEff:").and_then(|it| u64::from_str_radix(it, 16).ok()).unwrap_or(0);
        CapabilitySet::from_bits_retain(rights).contains(CapabilitySet::SYS_PTRACE)
            && ["user", "pid"]
                .iter()
                .all(|it| space(&theirs, it).is_some_and(|id| Some(id) == space(ours, it)))
    };
    if ring.is_tight() || may_trace_us() { ring.keep(server.gate.device.as_fd()) } else { Err(too_new()) }
}

fn own_ring() -> io::Result<Ring> {
    Ring::new().map_err(|cause| io::Error::other(format!("the gate cannot use io_uring: {cause}")))
}

fn too_new() -> io::Error {
    io::Error::other(
        "this kernel's io_uring is too new to be trusted with any user but root; upgrade Chainload",
    )
}
