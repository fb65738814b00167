//! The immutable flag on a replica's files and folders, which stops even a container's root from changing them.
//!
//! It is set only from a replica's first reader to its last, so that an idle tier can be deleted like any other folder. The
//! kernel keeps it through a crash. `model/` gets it first and loses it last, and so tells the next agent.
//! A replica that holds only parts has it on its finished files, and on the folders of the parts that are leased.
//! The agent lifts it only from what it must change, so other readers' files keep it.

use std::{
    fs, io,
    os::fd::AsFd,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use chainload_gate::Gate;
use parking_lot::Mutex;
use rustix::fs::{IFlags, ioctl_getflags};

use super::{
    files::{is_beneath_own_folders, is_immutable, is_own, kind, open_for_reading, stat},
    model_dir::ModelDir,
    root::TierPath,
};
use crate::disk::threads::in_parallel;

/// A reader waits for the flags, which take a dozen system calls for each file.
const FILES_PER_THREAD: usize = 128;
const MOST_THREADS: usize = 8;

/// Of one replica. Whoever sets or clears it holds that replica's `checking`, unless the replica lacks chunks
/// or the agent is stopping.
pub(crate) struct Immutable {
    /// It has the privilege, if the agent lacks it.
    pub gate: Gate,
    state: Mutex<State>,
    /// Whether that is not `Clear`, for those who cannot wait for it.
    may_be_set: AtomicBool,
    /// It has been set on some file since [`Self::take_news`].
    has_news: AtomicBool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Clear,
    Partly,
    /// On no folder, and on at least so many files. None leaves `model/` until the flag is cleared.
    OnFiles(usize),
    /// `is_proven` once no file has been found changed or open for writing since.
    OnAll {
        is_proven: bool,
    },
}

impl Immutable {
    pub fn new(gate: Gate) -> Self {
        Self { gate, state: Mutex::new(State::Clear), may_be_set: false.into(), has_news: false.into() }
    }

    /// Finds what an earlier agent has set.
    pub fn adopt(&self, model: &ModelDir) {
        // Only a part's reader leaves it on the files of folders that are closed, and do not have it.
        let parts = model.part_paths();
        let is_closed = |folder| stat(&folder).is_ok_and(|it| it.st_mtime == chainload_paths::FOLDER_TIME);
        if model.tree.all_folders().any(|folder| is_immutable(&folder)) {
            *self.state.lock() = State::Partly;
        } else if parts.iter().any(is_immutable)
            || !(parts.is_empty() && model.tree.all_folders().all(is_closed))
                && model.held_files().any(|file| is_immutable(&file))
        {
            *self.state.lock() = State::OnFiles(0);
        }
        self.may_be_set.store(*self.state.lock() != State::Clear, SeqCst);
    }

    pub fn may_be_set(&self) -> bool {
        self.may_be_set.load(SeqCst)
    }

    /// Whether files may have become immutable since this was last asked.
    pub fn take_news(&self) -> bool {
        self.has_news.swap(false, SeqCst)
    }

    /// Never waits, and so may say no while it is being changed.
    pub fn is_clear(&self) -> bool {
        self.state.try_lock().is_some_and(|state| *state == State::Clear)
    }

    /// Whether every file that readers may have has it. Never waits either.
    pub fn covers(&self, model: &ModelDir) -> bool {
        let state = self.state.try_lock().map(|state| *state);
        state.is_some_and(|it| {
            matches!(it, State::OnAll { .. }) || it == State::OnFiles(shown_files(model).len())
        })
    }

    /// Whether all of it is as it was verified, and must stay so. The flag does not stop a writer that came before it.
    pub fn prove(&self, model: &ModelDir) -> bool {
        let State::OnAll { is_proven } = &mut *self.state.lock() else { return false };
        let check = |file| model.is_untouched(file).then_some(()).ok_or(io::ErrorKind::InvalidData.into());
        *is_proven = *is_proven || model.tree.is_closed() && for_each(&shown_files(model), check).is_ok();
        *is_proven
    }

    pub fn may_be_on_folders(&self) -> bool {
        matches!(*self.state.lock(), State::Partly | State::OnAll { .. })
    }

    /// Due before a file is begun. The finished ones stay immutable.
    pub fn allow_another_file(&self, model: &ModelDir) -> io::Result<()> {
        if self.may_be_on_folders() { self.lift(model, &[]) } else { Ok(()) }
    }

    /// On the files that readers may have by now, and on the folders too if that is all of them.
    pub fn set(&self, model: &ModelDir) -> io::Result<()> {
        self.gate.require_answers()?;
        let files = shown_files(model);
        let is_whole = files.len() == model.tracker.file_count() && model.is_complete();
        let mut guard = self.state.lock();
        let state = &mut *guard;
        if matches!(*state, State::Partly | State::OnAll { .. }) && !is_whole {
            self.flag_folders(model, false, |_| {})?;
        }
        let begun = if is_whole { State::Partly } else { State::OnFiles(0) };
        // What has had no answer may have been done.
        let mut note = |outcome: &io::Result<()>| {
            if outcome.as_ref().err().is_none_or(|error| error.kind() == io::ErrorKind::TimedOut) {
                *state = begun;
                self.may_be_set.store(true, SeqCst);
            }
        };
        if is_whole {
            self.flag_folders(model, true, &mut note)?;
        }
        let note = Mutex::new(note);
        for_each(&files, |file| {
            let outcome = self.flag_file(model, file, true);
            note.lock()(&outcome);
            outcome
        })?;
        *state = if is_whole { State::OnAll { is_proven: false } } else { State::OnFiles(files.len()) };
        self.has_news.store(true, SeqCst);
        Ok(())
    }

    /// Due before the agent changes these files, or the folders of `model/`.
    pub fn lift(&self, model: &ModelDir, files: &[usize]) -> io::Result<()> {
        self.lift_from(&mut self.state.lock(), model, files)
    }

    /// For a replica that has no readers.
    pub fn clear(&self, model: &ModelDir) -> io::Result<()> {
        let mut state = self.state.lock();
        if *state != State::Clear {
            self.lift_from(&mut state, model, &Vec::from_iter(0..model.tracker.file_count()))?;
            *state = State::Clear;
            self.may_be_set.store(false, SeqCst);
        }
        Ok(())
    }

    fn lift_from(&self, state: &mut State, model: &ModelDir, files: &[usize]) -> io::Result<()> {
        *state = match *state {
            State::Clear => return Ok(()),
            State::OnFiles(_) => State::OnFiles(0),
            State::Partly | State::OnAll { .. } => State::Partly,
        };
        self.gate.require_answers()?;
        files.iter().try_for_each(|&file| self.flag_file(model, file, false))?;
        self.flag_folders(model, false, |_| {})?;
        *state = State::OnFiles(0);
        Ok(())
    }

    /// An immutable file can neither gain a name nor lose one, so its flag is lifted for that moment.
    pub fn lifted(
        &self,
        model: &ModelDir,
        place: &TierPath,
        link: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut state = self.state.lock();
        if !is_immutable(place) {
            return link();
        }
        if *state == (State::OnAll { is_proven: true }) {
            // This moves the folder's change time, so its readers check their files at exit after all.
            let folder = open_for_reading(&model.path())?;
            model.tree.excuse_flagging(|| self.gate.set_immutable(folder.as_fd(), true))?;
            *state = State::OnAll { is_proven: false };
        }
        let linked = flag(&self.gate, place, false).and_then(|()| link());
        // It may be off now, or come off late. The sentinel then sets it again.
        if flag(&self.gate, place, true).is_err() || linked.is_err() {
            *state = match *state {
                State::Clear | State::OnFiles(_) => State::OnFiles(0),
                State::Partly | State::OnAll { .. } => State::Partly,
            };
            self.may_be_set.store(true, SeqCst);
        }
        self.has_news.store(true, SeqCst);
        linked
    }

    fn flag_file(&self, model: &ModelDir, file: usize, on: bool) -> io::Result<()> {
        let place = model.place(file);
        model.tracker.excuse_flagging(file, &place, || flag(&self.gate, &place, on))
    }

    fn flag_folders(&self, model: &ModelDir, on: bool, note: impl FnMut(&io::Result<()>)) -> io::Result<()> {
        let mut folders = Vec::from_iter(model.tree.all_folders());
        if !on {
            folders.reverse();
        }
        model
            .tree
            .excuse_flagging(|| folders.iter().map(|it| flag(&self.gate, it, on)).inspect(note).collect())
    }
}

fn for_each(files: &[usize], work: impl Fn(usize) -> io::Result<()> + Sync) -> io::Result<()> {
    in_parallel(files, (files.len() / FILES_PER_THREAD).min(MOST_THREADS), |&file, _| work(file))
}

fn shown_files(model: &ModelDir) -> Vec<usize> {
    (0..model.tracker.file_count()).filter(|&file| model.is_shown(file)).collect()
}

/// For a `model/` that has withstood its removal, and whose manifest may be unknown.
pub(crate) fn clear_all(gate: &Gate, place: &TierPath) -> io::Result<()> {
    if stat(place).is_ok_and(|found| kind(&found).is_dir() && is_own(&found)) {
        fs::read_dir(place)?.try_for_each(|entry| clear_all(gate, &place.join(entry?.file_name())))?;
    }
    if is_immutable(place) { flag(gate, place, false) } else { Ok(()) }
}

/// Of what [`clear_all`] would reach.
pub(crate) fn is_set_on_any(place: &TierPath) -> bool {
    let is_folder = stat(place).is_ok_and(|found| kind(&found).is_dir() && is_own(&found));
    is_immutable(place)
        || is_folder && place.names().unwrap_or_default().iter().any(|it| is_set_on_any(&place.join(it)))
}

/// What has gone, or is not ours, is left alone.
pub(super) fn flag(gate: &Gate, place: &TierPath, on: bool) -> io::Result<()> {
    let is_ours = stat(place).is_ok_and(|it| is_own(&it) && (kind(&it).is_file() || kind(&it).is_dir()));
    if !is_ours || !is_beneath_own_folders(place) {
        return Ok(());
    }
    let file = open_for_reading(place)?;
    let is_done = ioctl_getflags(&file)?.contains(IFlags::IMMUTABLE) == on;
    if is_done { Ok(()) } else { gate.set_immutable(file.as_fd(), on) }
}
