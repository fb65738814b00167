//! The process that mounts a gate, and then only waits to replace its server.

#![expect(
    unsafe_code,
    reason = "the standard library cannot fork, close what it does not own, or name a peer's groups"
)]

use std::{
    fs::{self, File},
    io::{self, Read},
    os::{
        fd::{AsFd, AsRawFd},
        unix::net::UnixStream,
    },
    thread,
    time::{Duration, Instant},
};

use chainload_paths::gate::NAME;
use nix::{
    sys::{
        signal::SigSet,
        wait::{WaitPidFlag, WaitStatus, waitpid},
    },
    unistd::{ForkResult, Gid, fork, geteuid, setfsgid, setfsuid, setgroups},
};

use super::{
    copy::{MountPoint, TierCopy},
    inheritance::{Inheritance, IsLeased},
    notes::{Note, Notes},
    server, stranded,
};
use crate::order::{self, Order, peer_of};

/// A server that keeps dying sooner than this is given up, after [`MOST_SHORT_LIVES`] in a row.
const SHORT_LIFE: Duration = Duration::from_millis(100);
const MOST_SHORT_LIVES: u32 = 50;
/// Once no server is to come, calls go on waiting for this long, so that `run` can end its command before any fails.
const WARNING: Duration = Duration::from_secs(2);

pub(super) fn run(is_leased: IsLeased) {
    leave_the_parent();
    let Ok(line) = io::stdin().as_fd().try_clone_to_owned().map(UnixStream::from) else { return };
    match obey(&line, is_leased) {
        Ok(Some(gate)) => keep(gate, &line),
        outcome => order::answer(&line, &outcome),
    }
}

fn leave_the_parent() {
    _ = rustix::process::setsid();
    _ = rustix::thread::set_name(NAME);
    _ = SigSet::all().thread_unblock();
    let open = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let open = Vec::from_iter(open.filter_map(|it| it.file_name().to_str()?.parse::<i32>().ok()));
    // SAFETY: nothing here owns one. They are the agent's caller's, such as a lock that the next agent needs.
    open.into_iter().filter(|&it| it > 2).for_each(|it| _ = unsafe { libc::close(it) });
}

fn obey(line: &UnixStream, is_leased: IsLeased) -> io::Result<Option<Inheritance>> {
    let (order, (user, group)) = (order::receive(line)?, peer_of(line)?);
    let _intake = if matches!(order, Order::Show { .. }) { crate::intake::enter()? } else { None };
    let device = File::options().read(true).write(true).open("/dev/fuse");
    let device = device.map_err(|cause| io::Error::other(format!("cannot open /dev/fuse: {cause}")))?;
    // From here on, no path that the agent names leads to more than the agent could reach by itself.
    if user != geteuid().as_raw() {
        setgroups(&groups_of_peer(line)?).map_err(|_| io::Error::other("the gate lacks CAP_SETGID"))?;
    }
    setfsgid(group.into());
    setfsuid(user.into());
    if setfsuid(user.into()).as_raw() != user || setfsgid(group.into()).as_raw() != group {
        return Err(io::Error::other("the gate lacks CAP_SETUID or CAP_SETGID"));
    }
    match order {
        Order::Clear(place) => MountPoint::open(&place, user)?.unmount().map(|()| None),
        Order::EndStranded { place, unmounts } => {
            stranded::end(&MountPoint::open(&place, user)?, unmounts).map(|()| None)
        }
        Order::Show { plan, only_binds } => {
            let (notes, copy) = (Notes::new(plan.files.len())?, TierCopy::open(plan, user, group)?);
            let mounted = copy.point.unmount().and_then(|()| copy.point.mount(&device, group));
            let beneath = mounted.inspect_err(|_| copy.remove_bell())?;
            Ok(Some(Inheritance { device, copy, beneath, notes, only_binds, is_leased }))
        }
    }
}

/// Its supplementary ones, as the kernel saw them when it connected.
fn groups_of_peer(line: &UnixStream) -> io::Result<Vec<Gid>> {
    const NGROUPS_MAX: usize = 65_536;
    let mut groups: Vec<libc::gid_t> = vec![0; NGROUPS_MAX];
    let (mut bytes, start) = (size_of_val(&*groups) as libc::socklen_t, groups.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `bytes` bytes from `start`, which `groups` has.
    match unsafe {
        libc::getsockopt(line.as_raw_fd(), libc::SOL_SOCKET, libc::SO_PEERGROUPS, start, &mut bytes)
    } {
        0 => Ok(groups.into_iter().take(bytes as usize / size_of::<libc::gid_t>()).map(Gid::from).collect()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn keep(gate: Inheritance, line: &UnixStream) {
    let mut short_lives = 0;
    while short_lives < MOST_SHORT_LIVES {
        let born = Instant::now();
        // SAFETY: this process has one thread.
        match io::pipe().and_then(|ends| Ok((ends, unsafe { fork() }?))) {
            Ok((_ends, ForkResult::Child)) => server::run(gate, line),
            // A server cannot be reaped while its walker waits for the next, but it has closed its files.
            Ok(((mut ended, writer), ForkResult::Parent { child })) => {
                drop(writer);
                _ = ended.read_to_end(&mut Vec::new());
                if gate.notes.has(Note::Finished) {
                    _ = waitpid(child, None);
                    return;
                }
                while waitpid(None, Some(WaitPidFlag::WNOHANG)).is_ok_and(|it| it != WaitStatus::StillAlive) {
                }
            }
            Err(_) => thread::sleep(SHORT_LIFE / 2),
        }
        if !gate.notes.has(Note::KernelResends) {
            break;
        }
        short_lives = if born.elapsed() < SHORT_LIFE { short_lives + 1 } else { 0 };
    }
    drop(gate.copy);
    _ = line.shutdown(std::net::Shutdown::Both);
    thread::sleep(WARNING);
}
