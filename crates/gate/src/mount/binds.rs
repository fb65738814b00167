//! What stands in for passthrough: each file that has arrived is bind-mounted over its name in the gate.
//!
//! An `open` that was waiting is then told that its inode is stale. The kernel walks the path once more by itself,
//! and finds the real file. All this walks our own mount, and so is the [walker](super::walker)'s work.
//!
//! No bind outlasts its file's place in the tier. The kernel asks us about a file's name before each crossing of its bind.
//! If the tier no longer has what was bound, the name begins a new *life*, under another inode number, and the kernel
//! drops the old one's binds in every namespace. So a stopped gate makes a reader wait, and a dead one makes it fail.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io,
    os::unix::fs::{FileExt, MetadataExt},
};

use fuser::{Errno, FileHandle, FopenFlags};
use parking_lot::Mutex;
use rustix::mount::mount_bind;

use super::{
    copy::{TierCopy, beneath, detach, owned, path_of},
    inheritance::Inheritance,
    notes::Note,
    waiting::Open,
};
use crate::{Bind, MODEL, sparing_inner_mounts};

/// A namespace may have 100,000 mounts, and whatever lists them slows down long before that.
pub(super) const MOST_FILES: usize = 8192;

#[derive(Default)]
pub(super) struct Binds {
    /// Each thread that has been sent to look for a file's bind, with that file.
    sent: Mutex<HashSet<(u32, usize)>>,
    /// The life in which we last bound each file. It only spares us walks.
    bound: Mutex<HashMap<usize, u32>>,
    /// Held from a look at the tier until the notes agree with it, and never during a walk.
    noting: Mutex<()>,
}

impl Binds {
    /// For a file that has arrived, and has been [bound afresh](Self::renew).
    pub fn answer(&self, thread: u32, open: Open) {
        match self.sent.lock().insert((thread, open.file)) {
            true => open.reply.error(Errno::ESTALE),
            // It sees no bind, as in a sandbox with mounts of its own, and the kernel would not try a third time.
            false => open.reply.opened(FileHandle(0), FopenFlags::FOPEN_NOFLUSH),
        }
    }

    /// Somebody has opened the gate's own file, so its bind may have gone.
    pub fn renew(&self, gate: &Inheritance, file: usize) -> io::Result<()> {
        self.bound.lock().remove(&file);
        self.update(gate, file)
    }

    /// Due before the kernel is told what a file's name stands for.
    pub fn review(&self, gate: &Inheritance, file: usize) {
        self.look(gate, file);
    }

    /// Binds the file or unbinds it.
    pub fn update(&self, gate: &Inheritance, file: usize) -> io::Result<()> {
        let (copy, real) = (&gate.copy, self.look(gate, file));
        if !copy.has_bell() || self.bound.lock().get(&file) == real.as_ref().map(|(_, life)| life) {
            return Ok(());
        }
        // This walk makes the kernel drop an earlier life's bind.
        let name = copy.point.enter(&format!("{MODEL}/{}", copy.plan.files[file].path))?;
        self.bound.lock().remove(&file);
        let Some((real, life)) = real else { return Ok(()) };
        let shown = name.metadata()?;
        if shown.dev() != real.metadata()?.dev() && shown.ino() >> 32 == u64::from(life) {
            bind(copy, &real, name)?;
            self.bound.lock().insert(file, life);
        }
        Ok(())
    }

    /// The tier's file, and the only life to which it may be bound. A life ends once its file is seen to have gone.
    fn look(&self, gate: &Inheritance, file: usize) -> Option<(File, u32)> {
        let (_noting, real) = (self.noting.lock(), gate.copy.find(file));
        let (noted, inode) = (gate.notes.get(Note::Inode(file)), real.as_ref().map_or(0, |it| it.1.ino()));
        let mut life = gate.notes.life_and_backing(file).0;
        if inode != noted {
            life += u32::from(noted != 0);
            gate.notes.set_life_and_backing(file, life, 0);
            gate.notes.set(Note::Inode(file), inode);
        }
        real.map(|(handle, _)| (handle, life))
    }
}

/// For a reader that sees no bind. The kernel keeps these bytes as a second copy, while it has memory to spare.
pub(super) fn read(copy: &TierCopy, file: usize, offset: u64, most: u32) -> io::Result<Vec<u8>> {
    let (opened, found) = copy.open_file(file).ok_or(io::ErrorKind::NotFound)?;
    let mut bytes = vec![0; found.len().saturating_sub(offset).min(most.into()) as usize];
    opened.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

/// Puts the copy's own directory over the gate's, or takes it away. Passthrough does so too: to unmount the gate instead
/// would leave a reader's working directory, and the files that it has open, with no path.
pub(super) fn set_covered(copy: &TierCopy, is_covered: bool) -> io::Result<()> {
    let real = owned(beneath(&copy.home, MODEL)?, copy.point.user)?;
    let (shown, identity) =
        (copy.point.enter(MODEL)?, |it: &File| it.metadata().map(|it| (it.dev(), it.ino())));
    match (identity(&shown)? == identity(&real)?, is_covered) {
        (false, true) => sparing_inner_mounts(&copy.plan.place.name, || bind(copy, &real, shown)),
        (true, false) => detach(&copy.point.enter(".")?, MODEL),
        _ => Ok(()),
    }
}

fn bind(copy: &TierCopy, real: &File, name: File) -> io::Result<()> {
    let place = owned(name, copy.point.user)?;
    match Bind::of(&path_of(real)) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => {
            Ok(mount_bind(path_of(real), path_of(&place))?)
        }
        read_only => read_only?.attach(place),
    }
}
