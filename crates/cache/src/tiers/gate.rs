//! A replica's gate: the mount in which it looks whole while its own `model/` is not the version.
//!
//! ```text
//! gates/DIGEST.ID/model                          in the mount, every file, and a late one waits
//! gates/DIGEST.ID/model -> ../../DIGEST.ID/model   beneath the mount, unless the replica is spread
//! ```
//!
//! So one path serves a reader with a gate and one without, and goes on working if the gate is cleared away.
//! The mount lies outside the replica's folder, so nothing that measures or removes that can wait on a gate.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use chainload_gate::{Gate, Hold, MODEL, Place, Plan, PlannedFile};
use chainload_model::Part;
use chainload_paths::gate::{GATES, device_of_folder};
use parking_lot::Mutex;

use super::{
    files::{kind, make_dirs, make_link, open_for_reading, remove_in_tier, set_mode, stat},
    folders::Folders,
    root::TierPath,
    watcher::is_only_opener,
};
use crate::{
    leases::{FOLDER_MODE, Leases},
    ledger::contents::Contents,
};

/// A gate ends or changes its mounts in milliseconds, unless it has been stopped.
const FOR_A_CHANGE: Duration = Duration::from_secs(5);
const BETWEEN_TRIES: Duration = Duration::from_millis(2);
const SILENT: &str = "the gate does not answer";

/// What a reader must know of a path that leads to a gate's mount point.
pub struct Gated {
    /// Otherwise the version is whole, and spread.
    pub is_arriving: bool,
    pub is_spread: bool,
    /// The FIFO that shows whether the gate lives, or why there is none.
    pub gate: Result<PathBuf, String>,
}

pub(crate) struct ReplicaGate {
    gate: Gate,
    contents: Arc<Contents>,
    folders: Arc<Folders>,
    /// What it shows, and that one's [folder](super::part_folder).
    part: Arc<Part>,
    dir: TierPath,
    /// Held while a gate is started or cleared away.
    changing: Mutex<()>,
    state: Mutex<State>,
    /// As of the last review.
    is_pinned: AtomicBool,
    /// Whether the last try to clear a dead gate away failed. That is logged once.
    is_stuck: AtomicBool,
}

enum State {
    Shut,
    Held(Hold),
    /// It has been stopped, and paths may lead past it. It may yet wake, or die.
    Silent(Hold),
    Failed(String),
    /// A gate has died, and is still mounted.
    Abandoned,
    /// The same, but nobody is left inside. Its cover stays for the readers, since a container may have no other path.
    Vacated,
}

impl ReplicaGate {
    /// Touches no file.
    pub fn new(
        gate: Gate,
        contents: Arc<Contents>,
        folders: Arc<Folders>,
        part: Arc<Part>,
        dir: TierPath,
    ) -> Self {
        Self {
            gate,
            contents,
            folders,
            part,
            dir,
            changing: Mutex::default(),
            state: Mutex::new(State::Shut),
            is_pinned: false.into(),
            is_stuck: false.into(),
        }
    }

    /// Whether only a gate can show it, since no hard link leads into another tier.
    pub fn is_spread(&self) -> bool {
        let layout = &self.contents.layout;
        layout.tiers().count() > 1
            && (self.part.is_whole()
                || self.part.files().iter().any(|&file| layout.tier_of(file) != layout.home))
    }

    /// Whether none has been asked for since the last ended.
    pub fn is_shut(&self) -> bool {
        matches!(*self.state.lock(), State::Shut | State::Abandoned | State::Vacated)
    }

    pub fn may_be_mounted(&self) -> bool {
        self.is_stuck.load(Relaxed) || Hold::has_a_trace(&self.place())
    }

    /// Takes hold of an earlier agent's gate.
    pub fn adopt(&self) {
        *self.state.lock() = match self.take_hold(self.contents.holds_part(&self.part)) {
            Ok(Some(hold)) => State::Held(hold),
            _ if Hold::has_a_trace(&self.place()) => State::Abandoned,
            _ => State::Shut,
        };
    }

    /// Blocks. Makes the mount point, and has a gate on it if one can be had. Only the first is an error.
    pub fn open(&self) -> io::Result<()> {
        let _changing = self.changing.lock();
        let hold = match self.take_hold(false).transpose() {
            Some(hold) => hold,
            None => {
                if Hold::has_a_trace(&self.place()) {
                    self.clear(true);
                }
                // The last mount point to go takes `gates/` with it, perhaps just now.
                self.make_mount_point().or_else(|_| self.make_mount_point())?;
                let ended = || io::Error::other("the gate ended at once");
                self.gate.show(self.plan()).and_then(|()| self.take_hold(false)?.ok_or_else(ended))
            }
        };
        let mut state = self.state.lock();
        if let (Err(cause), false) = (&hold, matches!(*state, State::Failed(_) | State::Silent(_))) {
            tracing::warn!(model = %self.contents.model().short(), %cause, "a version has no gate");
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
            State::Held(_) => Ok(self.place().sign_of_life()),
            State::Silent(_) => Err(SILENT.into()),
            State::Failed(cause) => Err(cause.clone()),
            State::Shut | State::Abandoned | State::Vacated => Err("the gate has ended".into()),
        };
        let is_spread = self.is_spread();
        Gated { is_arriving: !is_spread || !self.contents.holds_part(&self.part), is_spread, gate }
    }

    /// A file has come into `model/`, or has left it.
    pub fn announce(&self, file: usize) {
        if let (State::Held(hold), Some(file)) = (&*self.state.lock(), self.part.place_of(file)) {
            hold.announce(file);
        }
    }

    /// The replica is whole.
    pub fn allow_bypass(&self) {
        if let State::Held(hold) = &*self.state.lock() {
            hold.allow_bypass();
        }
    }

    /// Under the ledger's lock, so that no claim is made meanwhile. Ends a gate that nobody needs, and returns what
    /// [`Self::repair`] is to do.
    pub fn review(&self, is_in_use: impl FnOnce() -> bool, is_pinned: bool) -> Option<Repair> {
        // A server with no lease may use a pinned version by its path.
        let is_pinned = is_pinned && self.part.is_whole() && self.is_spread() && self.gate.is_available();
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
            State::Held(_) | State::Silent(_) | State::Abandoned if Hold::has_a_trace(&self.place()) => {
                Some(match is_pinned || is_in_use() {
                    true if self.is_spread() || !self.contents.holds_part(&self.part) => Repair::Open,
                    is_in_use => Repair::Clear { unmounts: !(is_in_use && self.place().is_bypassed()) },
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
        if self.is_spread() {
            Leases(&self.dir).spoil("its gate has died");
        }
        let failure = self.gate.end_stranded(self.place(), unmounts).err().map(tracing::field::display);
        let can_retry = self.gate.is_available() && device_of_folder(&self.place().mount_point()).is_some();
        if !self.is_stuck.swap(failure.is_some() && can_retry, Relaxed) || failure.is_none() {
            let model = self.contents.model().short();
            tracing::warn!(%model, failure, "a gate has died; ending whoever is still inside it");
        }
    }

    /// Unless the replica `is_whole`, paths lead through the gate when this returns.
    fn take_hold(&self, is_whole: bool) -> io::Result<Option<Hold>> {
        let hold = patiently(|| Hold::take(&self.place(), is_whole))?;
        patiently(|| match !is_whole && hold.as_ref().is_some_and(Hold::is_bypassed) {
            true => Err(io::ErrorKind::WouldBlock.into()),
            false => Ok(()),
        })?;
        Ok(hold)
    }

    fn make_mount_point(&self) -> io::Result<()> {
        let (gates, name) = (self.folders.home().root().join(GATES), self.place().name);
        make_dirs(&gates).and_then(|()| set_mode(&gates, FOLDER_MODE))?;
        make_dirs(&gates.join(&name))?;
        match self.is_spread() {
            true => Ok(()),
            false => make_link(&Path::new("../..").join(&name).join(MODEL), &gates.join(&name).join(MODEL)),
        }
    }

    fn place(&self) -> Place {
        place_of(&self.dir)
    }

    fn plan(&self) -> Plan {
        let Contents { manifest, layout, .. } = &*self.contents;
        let files = self.part.files().iter().map(|&at| (&manifest.files()[at], layout.tier_of(at))).map(
            |(file, tier)| PlannedFile {
                path: file.path.clone(),
                size: file.size,
                is_in_other_root: tier != layout.home,
            },
        );
        let other = layout.tiers().find(|&tier| tier != layout.home);
        let other_root = other.map(|tier| self.folders.of(tier).shown_root().into());
        Plan {
            place: self.place(),
            copy: place_of(self.folders.home()).name,
            other_root,
            files: files.collect(),
        }
    }
}

pub(crate) enum Repair {
    Open,
    Clear { unmounts: bool },
}

/// Fails while a gate is mounted there. A living one then does this itself, as soon as the replica has gone.
pub(crate) fn remove_mount_point(replica: &TierPath) {
    let gates = replica.root().join(GATES);
    let point = gates.join(place_of(replica).name);
    // This tells of a mount without asking its gate.
    if fs::remove_dir(&point).is_err_and(|error| error.kind() == io::ErrorKind::DirectoryNotEmpty) {
        _ = remove_in_tier(&point);
    }
    _ = fs::remove_dir(gates);
}

/// The replicas in this root that have gone, and have left their mount points.
pub(crate) fn left_behind(root: &TierPath) -> Vec<TierPath> {
    let replicas = root.join(GATES).names().unwrap_or_default().into_iter().map(|name| root.join(name));
    replicas.filter(|replica| replica.try_exists().is_ok_and(|exists| !exists)).collect()
}

/// Blocks, but not for long. Due before a folder's files are unlinked and counted as free, since a gate's binds and
/// descriptors would keep their memory. Fails while a stopped gate may keep any that is one of `doomed`, or beneath one.
pub(crate) fn see_off<'a>(
    gate: &Gate,
    folders: impl Iterator<Item = &'a TierPath>,
    mut doomed: impl Iterator<Item = TierPath>,
) -> io::Result<()> {
    let stopped = Vec::from_iter(folders.filter(|folder| !has_left(gate, folder)));
    match !stopped.is_empty() && (stopped.into_iter().any(has_binds) || doomed.any(|it| may_be_open(&it))) {
        true => Err(io::Error::other(
            "a stopped gate keeps its files; continue or kill the `model-gate` processes",
        )),
        false => Ok(()),
    }
}

pub(crate) fn may_have_a_gate(folder: &TierPath) -> bool {
    Hold::has_a_trace(&place_of(folder))
}

fn has_binds(folder: &TierPath) -> bool {
    let inside = format!("/{GATES}/{}/{MODEL}/", place_of(folder).name);
    fs::read("/proc/self/mountinfo").is_ok_and(|mounts| String::from_utf8_lossy(&mounts).contains(&inside))
}

fn may_be_open(place: &TierPath) -> bool {
    match stat(place) {
        Ok(found) if kind(&found).is_dir() => {
            !place.names().is_ok_and(|names| names.iter().all(|it| !may_be_open(&place.join(it))))
        }
        Ok(found) if kind(&found).is_file() && found.st_size > 0 => {
            !open_for_reading(place).is_ok_and(|it| is_only_opener(&it))
        }
        _ => false,
    }
}

/// Ends the folder's gate, if it can. One that has only unmounted itself has left too, and ends when its folder goes.
fn has_left(gate: &Gate, folder: &TierPath) -> bool {
    let place = place_of(folder);
    match Hold::has_a_trace(&place) {
        true if Hold::lives(&place) => _ = gate.clear(place.clone()),
        // A dead one keeps the files that were open in it until the last process has left it.
        true => {
            _ = gate.end_stranded(place.clone(), true);
            gate.await_searches();
        }
        false => {}
    }
    _ = patiently(|| if Hold::hasten_end(&place) { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) });
    !(Hold::has_a_trace(&place) && Hold::lives(&place))
}

/// Blocks.
pub(crate) fn clear_away(gate: &Gate, replica: &TierPath) {
    _ = gate.clear(place_of(replica));
    remove_mount_point(replica);
}

fn patiently<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    while began.elapsed() < FOR_A_CHANGE {
        match attempt() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => thread::sleep(BETWEEN_TRIES),
            outcome => return outcome,
        }
    }
    attempt().map_err(|_| io::Error::other(SILENT))
}

fn place_of(replica: &TierPath) -> Place {
    let name = replica.file_name().expect("a folder has a name").to_string_lossy().into_owned();
    Place { root: replica.shown_root().into(), name }
}
