//! The immutable flag on a replica's files and folders, which stops even a container's root from changing them.
//!
//! It is set only [while it is needed](is_wanted), so that an idle tier can be deleted like any other folder. The
//! kernel keeps it through a crash. `model/` gets it first and loses it last, and so tells the next agent.
//! A replica that holds only parts has it on its finished files alone, since its folders are no reader's.

use std::{fs, io, os::fd::AsFd, time::Instant};

use chainload_gate::Gate;
use parking_lot::Mutex;
use rustix::fs::{IFlags, ioctl_getflags};

use super::{
    files::{is_beneath_own_folders, is_own, is_stamped, kind, open_for_reading, stat},
    model_dir::ModelDir,
    root::TierPath,
};

/// A gate that has been stopped takes seconds to give up on, and readers wait meanwhile.
const RESTS_PER_FAILURE: u32 = 20;

/// Of one replica. Whoever sets or clears it holds that replica's `checking`, unless the replica lacks chunks.
pub(crate) struct Immutable {
    /// It has the privilege, if the agent lacks it.
    pub gate: Gate,
    state: Mutex<State>,
    /// No sooner than this is it set again after a failure.
    next_try: Mutex<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Clear,
    Partly,
    OnSomeFiles,
    OnFiles,
    OnAll,
}

/// From the leases of now and of a second ago. One brief reader has nobody to be protected from, and is spared the
/// cost. `None` leaves the flag as it is.
pub(crate) fn is_wanted(leases: &[u64], earlier: &[u64]) -> Option<bool> {
    match leases {
        [] => Some(false),
        [only] if !earlier.contains(only) => None,
        _ => Some(true),
    }
}

impl Immutable {
    pub fn new(gate: Gate) -> Self {
        Self { gate, state: Mutex::new(State::Clear), next_try: Mutex::new(Instant::now()) }
    }

    /// Finds what an earlier agent has set.
    pub fn adopt(&self, model: &ModelDir) {
        // It is cleared before they are closed.
        let is_closed = |folder| stat(&folder).is_ok_and(|it| is_stamped(&it));
        if model.tree.all_folders().any(|folder| is_set(&folder)) {
            *self.state.lock() = State::Partly;
        } else if !model.tree.all_folders().all(is_closed) && model.held_files().any(|file| is_set(&file)) {
            *self.state.lock() = State::OnSomeFiles;
        }
    }

    /// Never waits, and so may say no while it is being changed.
    pub fn is(&self, on: bool) -> bool {
        self.state.try_lock().is_some_and(|state| state.is(on))
    }

    pub fn may_be_on_folders(&self) -> bool {
        matches!(*self.state.lock(), State::Partly | State::OnAll)
    }

    /// Due before a file is begun. The finished ones stay immutable, unless the folders are too.
    pub fn allow_another_file(&self, model: &ModelDir) -> io::Result<()> {
        if let state @ (State::OnSomeFiles | State::OnFiles) = &mut *self.state.lock() {
            *state = State::OnSomeFiles;
            return Ok(());
        }
        self.turn(model, false)
    }

    /// It must be cleared before the agent changes anything else in `model/`.
    pub fn turn(&self, model: &ModelDir, on: bool) -> io::Result<()> {
        let began = Instant::now();
        if on && began < *self.next_try.lock() {
            return Ok(());
        }
        let rest = |_: &_| *self.next_try.lock() = began + RESTS_PER_FAILURE * began.elapsed();
        self.flag_all(model, on).inspect_err(rest)
    }

    /// An immutable file can neither gain a name nor lose one, so its flag is lifted for that moment.
    pub fn lifted(&self, place: &TierPath, link: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut state = self.state.lock();
        if !is_set(place) {
            return link();
        }
        let linked = flag(&self.gate, place, false).and_then(|()| link());
        linked.and(flag(&self.gate, place, true).inspect_err(|_| *state = State::Partly))
    }

    fn flag_all(&self, model: &ModelDir, on: bool) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.is(on) {
            return Ok(());
        }
        let goal = match on {
            true if model.is_complete() => State::OnAll,
            true => State::OnFiles,
            false => State::Clear,
        };
        let folders = Vec::from_iter(model.tree.all_folders());
        let files = |on_each: &mut dyn FnMut()| {
            (0..model.tracker.file_count()).filter(|&file| !on || model.is_in_model(file)).try_for_each(
                |file| {
                    let place = model.place(file);
                    model
                        .tracker
                        .excuse_flagging(file, &place, || flag(&self.gate, &place, on))
                        .map(|()| on_each())
                },
            )
        };
        if goal == State::OnFiles {
            files(&mut || *state = State::OnSomeFiles)?;
        } else if on {
            let set = |folder| flag(&self.gate, folder, true).map(|()| *state = State::Partly);
            model.tree.excuse_flagging(|| folders.iter().try_for_each(set))?;
            files(&mut || {})?;
        } else {
            *state = State::Partly;
            files(&mut || {})?;
            model.tree.excuse_flagging(|| {
                folders.iter().rev().try_for_each(|folder| flag(&self.gate, folder, false))
            })?;
        }
        *state = goal;
        Ok(())
    }
}

impl State {
    fn is(self, on: bool) -> bool {
        self != Self::Partly && on == (self != Self::Clear)
    }
}

/// For a `model/` that has withstood its removal, and whose manifest may be unknown.
pub(crate) fn clear_all(gate: &Gate, place: &TierPath) -> io::Result<()> {
    if stat(place).is_ok_and(|found| kind(&found).is_dir() && is_own(&found)) {
        fs::read_dir(place)?.try_for_each(|entry| clear_all(gate, &place.join(entry?.file_name())))?;
    }
    if is_set(place) { flag(gate, place, false) } else { Ok(()) }
}

fn is_set(place: &TierPath) -> bool {
    open_for_reading(place).is_ok_and(|it| ioctl_getflags(it).is_ok_and(|it| it.contains(IFlags::IMMUTABLE)))
}

/// What has gone, or is not ours, is left alone.
fn flag(gate: &Gate, place: &TierPath, on: bool) -> io::Result<()> {
    let is_ours = stat(place).is_ok_and(|it| is_own(&it) && (kind(&it).is_file() || kind(&it).is_dir()));
    if !is_ours || !is_beneath_own_folders(place) {
        return Ok(());
    }
    let file = open_for_reading(place)?;
    let is_done = ioctl_getflags(&file)?.contains(IFlags::IMMUTABLE) == on;
    if is_done { Ok(()) } else { gate.set_immutable(file.as_fd(), on) }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::subsequence};

    use super::*;

    proptest! {
        #[test]
        fn the_flag_is_on_while_readers_share_or_last_and_never_goes_from_under_one(
            history in vec(subsequence(vec![1_u64, 2, 3], 0..=3), 1..20),
        ) {
            let (mut is_on, mut earlier) = (false, Vec::new());
            for leases in history {
                let is_needed = leases.len() > 1 || leases.iter().any(|it| earlier.contains(it));
                let expected = is_needed || is_on && !leases.is_empty();
                is_on = is_wanted(&leases, &earlier).unwrap_or(is_on);
                prop_assert_eq!(is_on, expected);
                earlier = leases;
            }
        }
    }
}
