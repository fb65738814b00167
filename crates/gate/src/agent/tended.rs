//! Keeps a gate on one copy for as long as that needs it: starts it, replaces it if it dies, and ends it.
//!
//! It keeps nothing on disk. The next agent [adopts](TendedGate::adopt) what it finds.

use std::{
    io,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use chainload_paths::gate::device_of_folder;
use parking_lot::Mutex;

use super::{Gate, Hold};
use crate::{Place, Plan};

/// A gate ends or changes its mounts in milliseconds, unless it has been stopped.
const FOR_A_CHANGE: Duration = Duration::from_secs(5);
const BETWEEN_TRIES: Duration = Duration::from_millis(2);
const SILENT: &str = "the gate does not answer";

pub struct TendedGate<S> {
    subject: S,
    gate: Gate,
    place: Place,
    /// Held while a gate is started or cleared away.
    changing: Mutex<()>,
    state: Mutex<State>,
    /// As of the last review.
    is_pinned: AtomicBool,
    /// Whether the last try to clear a dead gate away failed. That is logged once.
    is_stuck: AtomicBool,
    /// It was whole and idle at the last look, and has not been opened since.
    was_at_rest: AtomicBool,
}

/// The copy of a version, or of a part, that a gate shows.
pub trait Subject {
    /// For the log.
    fn label(&self) -> String;
    fn plan(&self) -> Plan;
    /// A file's place in the plan, by its number in the version.
    fn place_of(&self, file: usize) -> Option<usize>;
    fn is_a_part(&self) -> bool;
    /// Whether every file of the plan has arrived.
    fn is_whole(&self) -> bool;
    /// Whether only a gate can show it.
    fn is_spread(&self) -> bool;
    fn make_mount_point(&self) -> io::Result<()>;
    /// Once no gate is mounted there. Paths through the mount point then give ELOOP.
    fn close_mount_point(&self);
    fn spoil_leases(&self, cause: &str);
}

/// What a reader must know of a path that leads to a gate's mount point.
pub struct Gated {
    /// Otherwise the version is whole, and spread.
    pub is_arriving: bool,
    pub is_spread: bool,
    /// The FIFO that shows whether the gate lives, or why there is none.
    pub gate: Result<PathBuf, String>,
}

pub enum Repair {
    Open,
    Clear { unmounts: bool },
}

enum State {
    Shut,
    Held(Hold),
    /// It has been stopped, and paths may lead past it. It may yet wake, or die.
    Silent(Hold),
    Failed(String),
    /// A gate has died, and cannot be cleared away yet.
    InTheWay,
    /// A gate has died, and is still mounted.
    Abandoned,
    /// The same, but nobody is left inside. Its cover stays for the readers, since a container may have no other path.
    Vacated,
}

impl<S: Subject> TendedGate<S> {
    /// Touches no file.
    pub fn new(gate: Gate, place: Place, subject: S) -> Self {
        let (changing, is_pinned, is_stuck, was_at_rest) = Default::default();
        Self {
            subject,
            gate,
            place,
            changing,
            state: Mutex::new(State::Shut),
            is_pinned,
            is_stuck,
            was_at_rest,
        }
    }

    pub fn is_spread(&self) -> bool {
        self.subject.is_spread()
    }

    /// Whether none has been asked for since the last ended.
    pub fn is_shut(&self) -> bool {
        matches!(*self.state.lock(), State::Shut | State::Abandoned | State::Vacated)
    }

    pub fn may_be_mounted(&self) -> bool {
        self.is_stuck.load(Relaxed) || Hold::has_a_trace(&self.place)
    }

    /// Takes hold of an earlier agent's gate.
    pub fn adopt(&self) {
        *self.state.lock() = match self.take_hold(self.subject.is_whole()) {
            Ok(Some(hold)) => State::Held(hold),
            _ if Hold::has_a_trace(&self.place) => State::Abandoned,
            _ => State::Shut,
        };
    }

    /// Blocks. Makes the mount point, and has a gate on it if one can be had. Only the first is an error.
    pub fn open(&self) -> io::Result<()> {
        let _changing = self.changing.lock();
        self.was_at_rest.store(false, Relaxed);
        let hold = match self.take_hold(false).transpose() {
            Some(hold) => hold,
            None => {
                if Hold::has_a_trace(&self.place) {
                    self.clear(true);
                    // Its link cannot be made in a dead gate, and the call would wait for as long as anyone has the device.
                    if !self.subject.is_spread() && self.is_dead_gate_in_the_way() {
                        *self.state.lock() = State::InTheWay;
                        return Ok(());
                    }
                }
                // The last mount point to go takes `gates/` with it, perhaps just now.
                self.subject.make_mount_point().or_else(|_| self.subject.make_mount_point())?;
                let ended = || io::Error::other("the gate ended at once");
                self.gate.show(self.subject.plan()).and_then(|()| self.take_hold(false)?.ok_or_else(ended))
            }
        };
        let mut state = self.state.lock();
        if let (Err(cause), false) = (&hold, matches!(*state, State::Failed(_) | State::Silent(_))) {
            tracing::warn!(model = %self.subject.label(), %cause, "a version has no gate");
        }
        self.is_stuck.fetch_and(hold.is_err(), Relaxed);
        let hold = hold.inspect(|hold| hold.set_pinned(self.is_pinned.load(Relaxed)));
        *state = match (hold, std::mem::replace(&mut *state, State::Shut)) {
            (Ok(hold), _) => State::Held(hold),
            (Err(_), State::Held(hold) | State::Silent(hold)) if hold.is_mounted() => State::Silent(hold),
            (Err(cause), _) => State::Failed(cause.to_string()),
        };
        Ok(())
    }

    pub fn describe(&self) -> Gated {
        let gate = match &*self.state.lock() {
            State::Held(_) => Ok(self.place.sign_of_life()),
            // A reader that sees it dead keeps off its path, and waits for the whole version.
            State::InTheWay if !self.place.is_bypassed() => Ok(self.place.sign_of_life()),
            State::Silent(_) => Err(SILENT.into()),
            State::Failed(cause) => Err(cause.clone()),
            State::Shut | State::InTheWay | State::Abandoned | State::Vacated => {
                Err("the gate has ended".into())
            }
        };
        let is_spread = self.subject.is_spread();
        Gated { is_arriving: !is_spread || !self.subject.is_whole(), is_spread, gate }
    }

    /// A file has come into `model/`, or has left it.
    pub fn announce(&self, file: usize) {
        if let (State::Held(hold), Some(file)) = (&*self.state.lock(), self.subject.place_of(file)) {
            hold.announce(file);
        }
    }

    /// The copy is whole.
    pub fn allow_bypass(&self) {
        if let State::Held(hold) = &*self.state.lock() {
            hold.allow_bypass();
        }
    }

    /// For a copy that has become whole with no reader to be shown it, since outsiders wait for that. It takes two looks,
    /// because a gate is opened just before a file is withdrawn.
    pub fn bypass_if_at_rest(&self, is_idle: bool) {
        let is_held = matches!(*self.state.lock(), State::Held(_));
        let is_at_rest = is_held && is_idle && !self.subject.is_spread() && self.subject.is_whole();
        if self.was_at_rest.swap(is_at_rest, Relaxed) && is_at_rest && !self.place.is_bypassed() {
            self.allow_bypass();
        }
    }

    /// No claim may be made meanwhile. Ends a gate that nobody needs, and returns what
    /// [`Self::repair`] is to do.
    pub fn review(&self, is_in_use: impl FnOnce() -> bool, is_pinned: bool) -> Option<Repair> {
        // A server with no lease may use a pinned version by its path.
        let is_pinned =
            is_pinned && !self.subject.is_a_part() && self.subject.is_spread() && self.gate.is_available();
        let mut state = self.state.lock();
        self.is_pinned.store(is_pinned, Relaxed);
        match std::mem::replace(&mut *state, State::Shut) {
            State::Held(hold) if hold.is_mounted() => {
                hold.set_pinned(is_pinned);
                if is_pinned || is_in_use() {
                    *state = State::Held(hold)
                } else {
                    hold.dismiss()
                }
                None
            }
            State::Silent(hold) if hold.is_mounted() => {
                if is_pinned || is_in_use() {
                    *state = State::Silent(hold)
                } else {
                    hold.dismiss()
                }
                is_pinned.then_some(Repair::Open)
            }
            State::Held(_) | State::Silent(_) | State::Abandoned if Hold::has_a_trace(&self.place) => {
                Some(match is_pinned || is_in_use() {
                    true if self.subject.is_spread() || !self.subject.is_whole() => Repair::Open,
                    is_in_use => Repair::Clear { unmounts: !(is_in_use && self.place.is_bypassed()) },
                })
            }
            State::Vacated => {
                if is_in_use() {
                    *state = State::Vacated;
                    return None;
                }
                Some(Repair::Clear { unmounts: true })
            }
            State::Held(_) | State::Silent(_) | State::Abandoned => None,
            other => {
                *state = other;
                let is_stuck = self.is_stuck.load(Relaxed);
                is_pinned.then_some(Repair::Open).or(is_stuck.then_some(Repair::Clear { unmounts: true }))
            }
        }
    }

    /// Blocks.
    pub fn repair(&self, repair: Repair) {
        match repair {
            Repair::Open => _ = self.open(),
            Repair::Clear { unmounts } => {
                let _changing = self.changing.lock();
                if matches!(self.take_hold(true), Ok(None)) {
                    self.clear(unmounts);
                    // Whoever still has the path must get an error, rather than some of the files.
                    if unmounts && !self.subject.is_whole() && matches!(*self.state.lock(), State::Shut) {
                        self.subject.close_mount_point();
                    }
                    if !unmounts {
                        let is_stuck = self.is_stuck.load(Relaxed);
                        *self.state.lock() = if is_stuck { State::Abandoned } else { State::Vacated };
                    }
                }
            }
        }
    }

    /// A failure is tried again at the next review, since `chainload gate` may have died along with this gate.
    fn clear(&self, unmounts: bool) {
        // All its readers were in that gate, and a daemon that `run` has left watches only its lease.
        if self.subject.is_spread() {
            self.subject.spoil_leases("its gate has died");
        }
        let failure = self.gate.end_stranded(self.place.clone(), unmounts).err().map(tracing::field::display);
        let can_retry = self.gate.is_available() && device_of_folder(&self.place.mount_point()).is_some();
        if !self.is_stuck.swap(failure.is_some() && can_retry, Relaxed) || failure.is_none() {
            let model = self.subject.label();
            tracing::warn!(%model, failure, "a gate has died; ending the readers that are still inside it");
        }
    }

    pub fn is_dead_gate_in_the_way(&self) -> bool {
        let point = self.place.mount_point();
        self.is_stuck.load(Relaxed) && device_of_folder(&point) != point.parent().and_then(device_of_folder)
    }

    /// Unless the copy `is_whole`, paths lead through the gate when this returns.
    fn take_hold(&self, is_whole: bool) -> io::Result<Option<Hold>> {
        let hold = patiently(|| Hold::take(&self.place, is_whole))?;
        patiently(|| match !is_whole && hold.as_ref().is_some_and(Hold::is_bypassed) {
            true => Err(io::ErrorKind::WouldBlock.into()),
            false => Ok(()),
        })?;
        Ok(hold)
    }
}

pub(super) fn patiently<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    while began.elapsed() < FOR_A_CHANGE {
        match attempt() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => thread::sleep(BETWEEN_TRIES),
            outcome => return outcome,
        }
    }
    attempt().map_err(|_| io::Error::other(SILENT))
}
