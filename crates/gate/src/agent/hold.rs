//! An agent's hold on a running gate. It is made of locks, so it ends with the agent, and the next can take it up.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::{fd::OwnedFd, unix::fs::MetadataExt},
};

use rustix::{
    fs::{Mode, OFlags},
    io::Errno,
};

use crate::{
    Place,
    order::{ALIVE, ANY_FILE, BELL, KEPT},
};

/// While it lives the gate stays mounted. If it is merely dropped, the gate goes by the copy's leases.
pub struct Hold {
    place: Place,
    bell: File,
    kept: File,
}

impl Hold {
    /// `None` if no gate is running there. The error is `WouldBlock` while one is ending, or deciding whether to.
    /// With `is_whole`, it begins as after [`Self::allow_bypass`].
    pub fn take(place: &Place, is_whole: bool) -> io::Result<Option<Self>> {
        let open = |name| match open(place, name, OFlags::WRONLY) {
            Err(Errno::NOENT | Errno::NXIO) => Ok(None),
            opened => opened.map(|it| Some(File::from(it))),
        };
        let Some(bell) = open(BELL)? else { return Ok(None) };
        let kept = open(KEPT)?.ok_or(ErrorKind::WouldBlock)?;
        let hold = Self { place: place.clone(), bell, kept };
        hold.bell.try_lock_shared().and_then(|()| hold.kept.try_lock_shared())?;
        if is_whole {
            hold.bell.unlock()?;
        }
        hold.ring(ANY_FILE);
        Ok(hold.is_mounted().then_some(hold))
    }

    /// Whether a gate has been there and has not unmounted, be it dead or alive.
    pub fn has_a_trace(place: &Place) -> bool {
        place.file(BELL).exists()
    }

    /// Whether a process of a gate there is running.
    pub fn lives(place: &Place) -> bool {
        open(place, ALIVE, OFlags::RDONLY).and_then(|it| rustix::io::read(it, &mut [0])) == Err(Errno::AGAIN)
    }

    /// Dismisses any gate there, and has it look at once. Returns whether one of its processes still lives.
    pub fn hasten_end(place: &Place) -> bool {
        let lives = Self::lives(place);
        if lives {
            _ = fs::remove_file(place.file(KEPT));
            _ = open(place, BELL, OFlags::WRONLY)
                .and_then(|bell| rustix::io::write(bell, &0_u32.to_ne_bytes()));
        }
        lives
    }

    /// Whether the gate lives, and has not unmounted.
    pub fn is_mounted(&self) -> bool {
        self.ring(0) && self.bell.metadata().is_ok_and(|it| it.nlink() > 0)
    }

    /// Whether paths lead past the gate. They go on doing so for a moment after a hold has been taken.
    pub fn is_bypassed(&self) -> bool {
        self.place.is_bypassed()
    }

    /// A file has arrived, or has been withdrawn. Never blocks.
    pub fn announce(&self, file: usize) {
        self.ring(file as u32);
    }

    /// No file is late any more, so the gate may step aside if the copy has a directory of its own.
    pub fn allow_bypass(&self) {
        _ = self.bell.unlock();
        self.ring(ANY_FILE);
    }

    /// A pinned copy's gate stays, even with no agent and no lease.
    pub fn set_pinned(&self, is_pinned: bool) {
        _ = self.kept.set_len(is_pinned.into());
    }

    /// Nobody uses the copy, so the gate ends.
    pub fn dismiss(self) {
        _ = fs::remove_file(self.place.file(KEPT));
    }

    /// Returns whether anyone listens. A gate that misses this finds out within a second anyway.
    fn ring(&self, file: u32) -> bool {
        !(&self.bell).write(&file.to_ne_bytes()).is_err_and(|error| error.kind() == ErrorKind::BrokenPipe)
    }
}

fn open(place: &Place, name: &str, access: OFlags) -> rustix::io::Result<OwnedFd> {
    let flags = access | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    rustix::fs::open(place.file(name), flags, Mode::empty())
}

impl Drop for Hold {
    /// Closing would not do if a fork has just copied the descriptors.
    fn drop(&mut self) {
        _ = self.kept.unlock();
        self.allow_bypass();
    }
}
