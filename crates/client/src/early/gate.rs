//! A reader's side of the gate: whether it has one, whether a file is still late, and whether the gate has died.

use std::{
    fs::{self, File},
    io::Read,
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use chainload_paths::gate::{
    AWAITED_ATTRIBUTE, BYPASSED, Device, GATED, GATES, LATE_ATTRIBUTE, UNUSED, VERDICT_ATTRIBUTE,
    device_of_folder, is_inside, mark, thread_name,
};
use chainload_paths::{
    ending::{Stopped, is_our_descendant},
    without_name,
};
use nix::sys::signal::SigSet;
use rustix::{
    fs::{Mode, OFlags, getxattr},
    io::Errno,
};
use serde::{Deserialize, Serialize};

use super::{
    device::{HeldDevice, SealedDevice, copy_device, may_copy_device},
    sealed,
};
use crate::{Error, Progress, Stage, protocol::Showing};

/// A gate answers in microseconds, unless it has been stopped.
const PATIENCE: Duration = Duration::from_secs(5);
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
const UNSEEN: &str =
    "the gate's mount is not visible here; mount the tier with HostToContainer (rslave) propagation";
pub(super) const SILENT: &str = "the gate does not answer";

/// How this process sees a version's directory.
#[derive(Debug)]
pub(crate) enum Sight {
    /// It is an ordinary directory, and whole.
    Plain,
    Gated(Arc<Watch>),
    /// Late files fail to open, for this reason.
    Ungated(String),
    /// A gate is in the way that cannot serve us.
    Barred(String),
}

#[derive(Debug)]
pub(crate) struct Watch {
    pub sign_of_life: File,
    place: Place,
    is_lost: OnceLock<bool>,
    /// Whether this process can hold its device, or why not. A reader is let in by the first answer.
    holding: OnceLock<Result<(), String>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Place {
    fifo: PathBuf,
    /// The mount's.
    device: (u32, u32),
}

impl Sight {
    pub fn of(path: &Path, showing: &Showing) -> Result<Self, Error> {
        let sight = Self::look(path, showing);
        match sight.why_no_gate() {
            Some(cause) if showing.spread => Err(Error::NoGate(cause.into())),
            _ => Ok(sight),
        }
    }

    fn look(path: &Path, showing: &Showing) -> Self {
        let fifo = match (&showing.gate, &showing.no_gate) {
            (Some(fifo), _) => fifo,
            (None, Some(cause)) => return Self::Ungated(cause.clone()),
            (None, None) if fs::read_link(path).is_ok_and(|it| it.ends_with("early")) => {
                return Self::Ungated("the agent is older than 0.3.0, and has no gate".into());
            }
            (None, None) => return Self::Plain,
        };
        let sign_of_life = match listen_to(fifo) {
            Ok(opened) => opened,
            Err(cause) => return Self::Barred(format!("cannot watch the gate: {cause}")),
        };
        // The mount itself is asked, since `path` moves on as soon as the version is whole.
        let mount_point = mount_point_beside(fifo);
        let path = mount_point.clone();
        let found = ask(move || (attribute(&path, VERDICT_ATTRIBUTE), device_of_folder(&path)));
        let is_bypassed = sign_of_life.metadata().is_ok_and(|it| it.mode() & BYPASSED != 0);
        match found {
            _ if is_bypassed && !showing.spread => Self::Plain,
            _ if has_no_writer(&sign_of_life) => Self::Barred("the gate has ended".into()),
            Some((Ok(verdict), Some(device))) if verdict == GATED => {
                let place = Place { fifo: fifo.clone(), device };
                Self::Gated(Arc::new(Watch {
                    sign_of_life,
                    place,
                    is_lost: OnceLock::new(),
                    holding: OnceLock::new(),
                }))
            }
            Some((Ok(cause), _)) if cause != GATED => Self::Barred(cause),
            Some((Err(Errno::NODATA | Errno::NOTSUP | Errno::NOENT), _)) => Self::Ungated(UNSEEN.into()),
            Some((Err(cause), _)) => Self::Barred(format!("the gate has failed: {cause}")),
            _ => Self::Barred(SILENT.into()),
        }
    }

    /// Why a reader must not go through the gate. One that `has_heirs` hands its lease down to other processes.
    pub fn why_barred(&self, has_heirs: bool) -> Option<&str> {
        match self {
            Self::Gated(watch) => watch.why_unheld(has_heirs),
            Self::Barred(cause) => Some(cause),
            _ => None,
        }
    }

    pub fn why_no_gate(&self) -> Option<&str> {
        match self {
            Self::Plain | Self::Gated(_) => None,
            Self::Ungated(cause) | Self::Barred(cause) => Some(cause),
        }
    }
}

impl Watch {
    pub fn resume(place: Place) -> Option<Self> {
        Some(Self {
            sign_of_life: listen_to(&place.fifo).ok()?,
            place,
            is_lost: OnceLock::new(),
            holding: OnceLock::new(),
        })
    }

    /// `None` once it has gone and harmed nobody. Another gate may have its place by now.
    pub fn place(&self) -> Option<Place> {
        (self.is_lost.get() != Some(&false)).then(|| self.place.clone())
    }

    /// Whether this process, or one that it has started, waits in this gate. One that is older, or stopped, does not say.
    pub fn may_be_awaited(&self) -> bool {
        let may_wait = |name: String| {
            let (mount_point, mut value) = (mount_point_beside(&self.place.fifo), [0]);
            let attribute = format!("{AWAITED_ATTRIBUTE}{name}");
            ask(move || getxattr(&mount_point, attribute, &mut value).map(|_| value)) != Some(Ok(*b"0"))
        };
        any_waiter(|thread| thread_name(thread).is_some_and(may_wait))
    }

    fn why_unheld(&self, has_heirs: bool) -> Option<&str> {
        let try_it = || match !has_heirs && may_copy_device() && copy_device(&self.sign_of_life).is_some() {
            true => Ok(()),
            false => self.seal().map(drop),
        };
        self.holding.get_or_init(try_it).as_ref().err().map(String::as_str)
    }

    fn seal(&self) -> Result<OwnedFd, String> {
        let explain = |it| format!("if the gate were killed, late files would look absent, since {it}");
        sealed::obtain(self.mount().0).map(|it| it.0).map_err(explain)
    }

    /// It fails if the reader was let in on the strength of that, and still needs it.
    pub fn sealed_device(&self) -> Result<Option<SealedDevice>, Error> {
        match self.seal() {
            Err(cause) if self.holding.get() == Some(&Ok(())) && !self.has_died() && !self.is_bypassed() => {
                Err(Error::NoGate(cause))
            }
            outcome => Ok(outcome.ok().map(Into::into)),
        }
    }

    /// With its [`mark`], in case this process is stopped when the gate dies.
    pub fn hold(&self) -> Option<(HeldDevice, Option<OwnedFd>)> {
        let held = match may_copy_device().then(|| HeldDevice::of(self.place.fifo.clone())).flatten() {
            Some(held) => Ok(held),
            None => {
                self.seal().and_then(|it| HeldDevice::new(it).ok_or("no thread can hold the gate".into()))
            }
        };
        _ = self.holding.set(held.as_ref().map(drop).map_err(String::clone));
        Some((held.ok()?, mark(&self.sign_of_life).ok()))
    }

    pub fn has_died(&self) -> bool {
        has_no_writer(&self.sign_of_life)
    }

    /// For a holder of a dead gate's device, which is about to let go of it.
    pub fn end_descendants_inside(&self) {
        let ((point, device), us) = (self.mount(), Path::new("/proc/self"));
        // A later gate unlinks this sign of life, and may get the same number.
        let is_latest = self.sign_of_life.metadata().is_ok_and(|it| it.nlink() > 0);
        if is_latest
            && device_of_folder(&point) == Some(device)
            && any_from(us, &|it| it != us && is_inside(it, device))
        {
            _ = Stopped::default().add_all(|it| is_our_descendant(it) && is_inside(it, device));
        }
    }

    pub fn mount(&self) -> (PathBuf, Device) {
        (mount_point_beside(&self.place.fifo), self.place.device)
    }

    pub fn is_bypassed(&self) -> bool {
        self.mode() & BYPASSED != 0
    }

    fn mode(&self) -> u32 {
        self.sign_of_life.metadata().map_or(0, |it| it.mode())
    }

    /// Once paths lead past the gate, its death matters only to one who has stayed inside it.
    pub fn is_lost(&self) -> bool {
        let Place { ref fifo, device } = self.place;
        let judge = || {
            !self.is_bypassed()
                || self.mode() & UNUSED == 0 && any_from(Path::new("/proc/self"), &|it| is_inside(it, device))
        };
        // One that has been unmounted lives on for as long as a file is open.
        let has_gone = self.is_lost.get().is_some()
            || has_no_writer(&self.sign_of_life)
            || device_of_folder(&mount_point_beside(fifo)) != Some(device) && !self.is_bypassed();
        has_gone && *self.is_lost.get_or_init(judge)
    }
}

pub(super) fn listen_to(fifo: &Path) -> Result<File, Errno> {
    rustix::fs::open(fifo, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).map(File::from)
}

fn has_no_writer(mut fifo: &File) -> bool {
    matches!(fifo.read(&mut [0]), Ok(0))
}

/// The FIFO is in a copy's folder, and the mount point has that folder's name.
fn mount_point_beside(fifo: &Path) -> PathBuf {
    let home = fifo.parent().unwrap_or(fifo);
    home.with_file_name(GATES).join(home.file_name().unwrap_or_default())
}

/// Whether a file of a leased version opens at once, with a gate or without.
pub(crate) fn has_arrived(path: &Path) -> bool {
    // In this order, since a gate may go in between, and then only if the file is there or no longer seems to be.
    matches!(getxattr(path, LATE_ATTRIBUTE, &mut [0u8; 8]), Err(Errno::NODATA | Errno::NOTSUP))
        && path.is_file()
}

/// Whether a gate would make an open of this file wait.
pub(crate) fn is_late(path: &Path) -> bool {
    getxattr(path, LATE_ATTRIBUTE, &mut [0u8; 8]).is_ok()
}

/// Looks at a version's directory, and asks a gate only if no tier has all of it.
pub(crate) fn look_at<T: Default + Send + 'static>(
    path: &Path,
    is_in_one_tier: bool,
    look: fn(&Path) -> T,
) -> T {
    let Some(target) = target_in_a_gate(path) else {
        return look(path);
    };
    if is_in_one_tier {
        return look(
            &without_name(path)
                .with_file_name(PathBuf::from_iter(target.iter().filter(|&name| name != GATES))),
        );
    }
    let path = path.to_owned();
    ask(move || look(&path)).unwrap_or_default()
}

pub(crate) fn target_in_a_gate(path: &Path) -> Option<PathBuf> {
    fs::read_link(without_name(path)).ok().filter(|it| it.iter().any(|name| name == GATES))
}

pub(super) fn attribute(path: &Path, name: &str) -> Result<String, Errno> {
    let mut text = [0; 512];
    getxattr(path, name, &mut text).map(|len| String::from_utf8_lossy(&text[..len]).into_owned())
}

pub(super) fn ask<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    ask_within(PATIENCE, call)
}

/// For a wait that has this much time left, if it has a limit.
pub(crate) fn in_time<T: Send + 'static>(
    left: Option<Duration>,
    call: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    let Some(left) = left else { return Ok(call()) };
    ask_within(left.max(LEAST_PATIENCE), call).ok_or_else(|| {
        let waiting_for = Some("a gate that does not answer".into());
        Error::TimedOut { last: Progress { stage: Stage::Connecting, waiting_for, ..Progress::default() } }
    })
}

/// Gives up on a gate that has been stopped. The thread that is left waiting takes none of the process's signals.
fn ask_within<T: Send + 'static>(limit: Duration, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    chainload_watchdog::within(limit, || {
        _ = SigSet::all().thread_block();
        call()
    })
}

/// Whether a thread of this process, or of one that it has started, may wait in a file system such as the gate.
pub(crate) fn has_a_waiter() -> bool {
    any_waiter(|_| true)
}

fn any_waiter(holds: impl Fn(&Path) -> bool) -> bool {
    any_from(Path::new("/proc/self"), &|process| threads(process).any(|it| may_be_in_fuse(&it) && holds(&it)))
}

/// Some kernels, such as Debian's 5.10, do not name the place where a thread sleeps.
fn may_be_in_fuse(thread: &Path) -> bool {
    let read = |name| String::from_utf8_lossy(&fs::read(thread.join(name)).unwrap_or_default()).into_owned();
    let place = read("wchan");
    if place.bytes().all(|it| it.is_ascii_digit()) {
        return read("stat").rsplit_once(") ").is_some_and(|it| it.1.starts_with(['S', 'D']));
    }
    place == "request_wait_answer" || place.contains("fuse") && !place.contains("fuse_dev")
}

/// Whether it holds for a process, or for one that it has started.
fn any_from(process: &Path, holds: &dyn Fn(&Path) -> bool) -> bool {
    holds(process)
        || String::from_iter(threads(process).filter_map(|it| fs::read_to_string(it.join("children")).ok()))
            .split_whitespace()
            .any(|child| any_from(&Path::new("/proc").join(child), holds))
}

fn threads(process: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(process.join("task")).into_iter().flatten().flatten().map(|it| it.path())
}

#[test]
fn a_sleeping_thread_may_be_in_a_gate_unless_the_kernel_names_another_place() {
    let thread = tempfile::tempdir().unwrap();
    let cases = [("request_wait_answer", 'S'), ("0", 'S'), ("0", 'D'), ("0", 'R'), ("do_select", 'S')];
    let verdicts = cases.map(|(place, state)| {
        fs::write(thread.path().join("wchan"), place).unwrap();
        fs::write(thread.path().join("stat"), format!("7 (a) S) {state} 1")).unwrap();
        may_be_in_fuse(thread.path())
    });
    assert_eq!(verdicts, [true, true, true, false, false]);
}
