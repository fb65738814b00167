//! The process that serves a gate. One thread answers the kernel. Another follows the tier: it ends waits, and takes
//! the gate away once that is not needed.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read, Write},
    os::{
        fd::{AsFd, AsRawFd},
        unix::{
            fs::MetadataExt,
            net::{UnixDatagram, UnixStream},
        },
    },
    process,
    sync::{Arc, Once},
    thread,
    time::{Duration, Instant},
};

use chainload_paths::gate::{BYPASSED, GATED, UNUSED, thread_name};
use fuser::{Config, Errno, Generation, InitFlags, RequestId, Session, SessionACL};
use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, poll},
    fs::{AtFlags, symlinkat, unlinkat},
};

use super::{
    backings::{self, Backings},
    binds::{self, Binds},
    copy::{TierCopy, path_of},
    entrance::{self, Entrance},
    filesystem::{FOR_EVER, Filesystem},
    inheritance::Inheritance,
    notes::Note,
    reader::sees_new_mounts,
    waiting::{Call, Waiting, Wish},
    walker::Walker,
};
use crate::order::{self, ANY_FILE, MODEL};

/// The bell tells of most things. This is for the end of a lease or of the agent, and for a deleted tier.
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
/// While a reader waits for something that no bell will tell of.
const BETWEEN_QUICK_LOOKS: Duration = Duration::from_millis(20);
/// A new gate gives its agent this long to take hold of it.
const FOR_THE_AGENT: Duration = Duration::from_secs(2);

pub(super) struct Server {
    pub gate: Inheritance,
    pub backings: Backings,
    binds: Binds,
    pub entrance: Entrance,
    pub walker: Walker,
    pub kernel_resends: Once,
    waiting: Waiting,
    /// Held from our own unmount until the bell has gone. A bell that is left behind tells the agent of a death.
    ending: Mutex<()>,
}

/// Exits once nothing is left of the mount. The first server tells `line` whether the gate is up.
pub(super) fn run(gate: Inheritance, line: &UnixStream) -> ! {
    let (backings, binds, walker, waiting, ending) = Default::default();
    let (entrance, kernel_resends) = (Entrance::new(&gate.copy), Once::new());
    let server =
        Arc::new(Server { gate, backings, binds, entrance, walker, waiting, ending, kernel_resends });
    let is_first = !server.gate.notes.has(Note::KernelResends);
    let session = if is_first { begin(&server) } else { resume(&server) }.and_then(|session| {
        Walker::start(&server)?;
        let server = server.clone();
        thread::Builder::new().spawn(move || server.follow_the_tier()).map(|_| session)
    });
    if is_first {
        if session.is_err() {
            server.end();
        }
        order::answer(line, &session);
    }
    let outcome = session.and_then(Session::run);
    let (_ending, copy) = (server.ending.lock(), &server.gate.copy);
    if outcome.is_err() {
        process::exit(1);
    }
    // Otherwise any reader that is left has lost it.
    if copy.has_declared(BYPASSED) {
        copy.declare(BYPASSED | UNUSED);
        if copy.has_bell() {
            copy.remove_bell();
        }
    }
    copy.leave();
    if copy.is_deleted() {
        copy.point.remove();
    }
    server.finish()
}

fn begin(server: &Arc<Server>) -> io::Result<Session<Filesystem>> {
    let (gate, filesystem) = (&server.gate, Filesystem::new(server.clone()));
    let session =
        Session::from_fd(filesystem, gate.device.try_clone()?.into(), SessionACL::All, Config::default())?;
    gate.notes.set(Note::Passthrough, backings::are_allowed(gate).into());
    if server.binds() && gate.copy.plan.files.len() > binds::MOST_FILES {
        let most = binds::MOST_FILES;
        return Err(io::Error::other(format!("a gate for over {most} files needs Linux 6.9's passthrough")));
    }
    gate.notes.set(Note::KernelResends, server.kernel_resends.is_completed().into());
    Ok(session)
}

/// The kernel greets a mount only once, and `fuser` serves none that has not greeted it. So a successor greets itself
/// over a socket, and then puts the device in the socket's place.
#[expect(unsafe_code, reason = "the session owns the descriptor that is replaced")]
fn resume(server: &Arc<Server>) -> io::Result<Session<Filesystem>> {
    const INIT: u32 = 26;
    let flags = (InitFlags::FUSE_INIT_EXT | InitFlags::FUSE_PASSTHROUGH | InitFlags::FUSE_HAS_RESEND).bits();
    // A `fuse_in_header` of ten words, and a `fuse_init_in` of protocol 7.40.
    let mut words = [0; 26];
    words[..3].copy_from_slice(&[4 * 26, INIT, 1]);
    words[10..15].copy_from_slice(&[7, 40, 4096, flags as u32, (flags >> 32) as u32]);
    let (kernel, ours) = UnixDatagram::pair()?;
    kernel.send(words.map(u32::to_ne_bytes).as_flattened())?;
    let session =
        Session::from_fd(Filesystem::new(server.clone()), ours.into(), SessionACL::All, Config::default())?;
    // SAFETY: both are open, and the session's number stays open and its own.
    if unsafe { libc::dup2(server.gate.device.as_raw_fd(), session.as_fd().as_raw_fd()) } < 0 {
        return Err(io::Error::last_os_error());
    }
    session.notifier().resend().map(|()| session)
}

impl Server {
    pub fn handle(&self, call: Call) {
        let file = if let Wish::Open(open) = &call.wish { Some(open.file as u32) } else { None };
        // A bind takes a walk, which this thread would have to answer.
        if let Some(call) = if self.binds() && file.is_some() { Some(call) } else { self.answer(call, false) }
        {
            self.waiting.add(call);
            self.ring(file.unwrap_or(0));
        }
    }

    pub fn handle_lookup(&self, file: usize) {
        if self.binds() {
            self.binds.review(&self.gate, file);
        }
    }

    pub fn handle_signal(&self, id: RequestId) {
        self.waiting.handle_signal(id);
        self.ring(0);
    }

    /// Whether a thread may rely on the gate, or why not.
    pub fn verdict(&self, thread: u32) -> &'static str {
        let copy = &self.gate.copy;
        let mounts = |of: &str| {
            String::from_utf8_lossy(&fs::read(format!("/proc/{of}/mountinfo")).unwrap_or_default())
                .into_owned()
        };
        let may_wait = || (0..copy.plan.files.len()).any(|file| copy.find(file).is_none());
        if File::open(format!("/proc/{thread}/status")).is_err() && (self.binds() || may_wait()) {
            "the gate cannot see this process; run the gate in the host's pid namespace"
        } else if self.binds()
            && !sees_new_mounts(&mounts(&thread.to_string()), &mounts("self"), &copy.plan.place.name)
        {
            "the gate's new mounts do not reach this process; mount the tier with HostToContainer (rslave) propagation"
        } else {
            GATED
        }
    }

    /// A waiter that we cannot see may be any thread.
    pub fn may_be_awaited_by(&self, name: &str) -> bool {
        let name_of = |thread| thread_name(format!("/proc/{thread}").as_ref());
        self.waiting.threads().into_iter().any(|thread| name_of(thread).is_none_or(|it| it == name))
    }

    pub fn binds(&self) -> bool {
        !self.gate.notes.has(Note::Passthrough)
    }

    fn ring(&self, file: u32) {
        _ = (&self.gate.copy.bell).write(&file.to_ne_bytes());
    }

    fn follow_the_tier(&self) {
        let (copy, born) = (&self.gate.copy, Instant::now());
        let (mut named, mut has_rung) = (BTreeSet::from([ANY_FILE]), false);
        _ = entrance::keep_name(self, !self.entrance.is_open());
        while !copy.is_deleted() {
            // Somebody else has unmounted it. The agent starts another once this one has ended.
            if copy.has_bell() && !copy.point.is_mounted() {
                let _ending = self.ending.lock();
                copy.leave();
                self.finish();
            }
            self.update_binds(named.clone());
            self.review_entrance(!named.is_empty());
            self.waiting.review(|call| self.answer(call, true));
            if copy.has_bell() && (has_rung || born.elapsed() > FOR_THE_AGENT) {
                self.review_need();
            }
            // With passthrough, a file that nobody waits for needs nothing done. So arrivals are heard in batches.
            if !named.is_empty() && !named.contains(&ANY_FILE) && !self.binds() {
                self.waiting.rest_while_empty(BETWEEN_LOOKS);
            }
            named = self.listen();
            has_rung |= named.contains(&ANY_FILE);
        }
        copy.point.remove();
        self.finish();
    }

    fn finish(&self) -> ! {
        self.gate.notes.set(Note::Finished, 1);
        process::exit(0)
    }

    /// Gives the call back if it must go on waiting.
    fn answer(&self, Call { id, thread, wish }: Call, may_wait: bool) -> Option<Call> {
        let copy = &self.gate.copy;
        let wish = match wish {
            Wish::Open(open) if !self.binds() => Wish::Open(self.backings.answer(&self.gate, open)?),
            Wish::Open(open) if copy.find(open.file).is_some() => {
                _ = self.walker.run(move |it, _| it.binds.renew(&it.gate, open.file));
                self.binds.answer(thread, open);
                return None;
            }
            // Once the gate has ended, an outsider too. To a glob, an error would mean that there are no files.
            Wish::Enter(found, reply)
                if self.walker.is(thread)
                    || !copy.has_bell()
                    || self.entrance.admits(copy, thread, may_wait) =>
            {
                let lifetime = if self.entrance.is_open() { FOR_EVER } else { Duration::ZERO };
                reply.entry_with_ttls(&FOR_EVER, &lifetime, &found, Generation(0));
                return None;
            }
            unmet => unmet,
        };
        let call = Call { id, thread, wish };
        match call.wish {
            // The gate has ended, so nobody leases or loads the copy.
            Wish::Open(_) if !copy.has_bell() => call.fail(Errno::EIO),
            // The gate is microseconds old. No other error leaves the name in its place.
            Wish::Enter(..) if !self.gate.notes.has(Note::NameIsKept) => call.fail(Errno::EINTR),
            _ => return Some(call),
        }
        None
    }

    fn update_binds(&self, named: BTreeSet<u32>) {
        if self.binds() && !named.is_empty() {
            _ = self.walker.run(move |Server { gate, binds, .. }, _| {
                let is_due = |&file: &usize| named.contains(&ANY_FILE) || named.contains(&(file as u32));
                (0..gate.copy.plan.files.len()).filter(is_due).for_each(|file| _ = binds.update(gate, file));
                Ok(())
            });
        }
    }

    /// Waits for the bell or for the next look, and returns the files that were named.
    fn listen(&self) -> BTreeSet<u32> {
        let (mut bell, mut bytes) = (&self.gate.copy.bell, [0; 4096]);
        let is_awaited = self.waiting.has_signals() || !self.waiting.is_empty() && !self.gate.copy.has_bell();
        let pause = if is_awaited { BETWEEN_QUICK_LOOKS } else { BETWEEN_LOOKS };
        _ = poll(&mut [PollFd::new(bell, PollFlags::IN)], pause.try_into().ok().as_ref());
        let count = bell.read(&mut bytes).unwrap_or(0);
        bytes[..count].as_chunks().0.iter().copied().map(u32::from_ne_bytes).collect()
    }

    /// It decides under the lock that an agent's hold begins with, so no agent takes hold of a gate that is ending.
    fn review_need(&self) {
        let copy = &self.gate.copy;
        let is_free = copy.bell.try_lock().is_ok();
        let is_covered = copy.has_declared(BYPASSED);
        let is_spare = is_free && (is_covered || copy.needs_no_gate());
        if is_free && !self.is_in_use() {
            self.end();
        } else if is_spare != is_covered && self.set_covered(is_spare).is_ok() {
            copy.declare(if is_spare { BYPASSED } else { 0 });
            self.ring(0);
        }
        _ = copy.bell.unlock();
    }

    /// The entrance is open only while it is covered.
    fn set_covered(&self, is_covered: bool) -> io::Result<()> {
        let cover = |is_on| self.walker.run(move |it, _| binds::set_covered(&it.gate.copy, is_on));
        entrance::set_open(self, false)?;
        cover(false).and_then(|()| entrance::keep_name(self, true))?;
        self.update_binds([ANY_FILE].into());
        cover(is_covered)?;
        entrance::set_open(self, is_covered).and_then(|()| entrance::keep_name(self, !is_covered))
    }

    /// A spread version is never covered, so its entrance is open while it is whole.
    fn review_entrance(&self, has_news: bool) {
        let (copy, was_open) = (&self.gate.copy, self.entrance.is_open());
        self.entrance.forget_threads();
        if !copy.has_bell() {
            return;
        }
        let is_open = was_open && !has_news || copy.has_declared(BYPASSED) || copy.is_whole_and_spread();
        if is_open != was_open {
            _ = entrance::keep_name(self, !is_open);
        }
        // Again and again, since a slow reader may bring the kernel an answer from before it was opened.
        if is_open || was_open {
            _ = entrance::set_open(self, is_open);
        }
    }

    fn is_in_use(&self) -> bool {
        let TierCopy { kept, home, .. } = &self.gate.copy;
        let has_agent = kept.try_lock().is_err() || kept.unlock().is_err();
        let Ok(found) = kept.metadata() else { return true };
        found.nlink() > 0 && (has_agent || found.len() > 0 || (self.gate.is_leased)(&path_of(home).join(".")))
    }

    fn end(&self) {
        let (_ending, copy) = (self.ending.lock(), &self.gate.copy);
        // Whoever still has the path must get ELOOP, rather than some of the files.
        if !copy.needs_no_gate() {
            let beneath = &self.gate.beneath;
            _ = unlinkat(beneath, MODEL, AtFlags::empty()).and_then(|()| symlinkat(MODEL, beneath, MODEL));
        }
        if copy.point.unmount().is_ok() {
            copy.remove_bell();
            _ = entrance::keep_name(self, false);
        }
    }
}
