//! Passthrough, from Linux 6.9: an `open` is answered with the tier's own file, which the kernel then uses directly.
//!
//! The kernel wants one *backing* for all who have an inode open. So if the agent has replaced a file that somebody
//! still has, the file begins a new *life*, under another inode number.

use std::{collections::HashMap, fs::File, io, os::unix::fs::MetadataExt};

use fuser::{BackingId, Errno, FileHandle, FopenFlags, ReplyOpen};
use parking_lot::Mutex;

use super::{copy::path_of, inheritance::Inheritance, notes::Note, waiting::Open};

/// A backing keeps its file's memory, so it goes with its last user.
#[derive(Default)]
pub(super) struct Backings(Mutex<HashMap<usize, Backing>>);

struct Backing {
    id: BackingId,
    /// `None` if an earlier server made it, whose count is lost. It then stays until the gate ends.
    users: Option<u64>,
}

impl Backings {
    /// Gives the call back if it must go on waiting.
    pub fn answer(&self, gate: &Inheritance, open: Open) -> Option<Open> {
        let mut all = self.0.lock();
        let Some((handle, found)) = gate.copy.open_file(open.file) else { return Some(open) };
        let (mut life, id) = gate.notes.life_and_backing(open.file);
        if id != 0 && gate.notes.get(Note::Inode(open.file)) != found.ino() {
            life += 1;
            gate.notes.set_life_and_backing(open.file, life, 0);
            all.remove(&open.file);
        }
        if open.life != life {
            // The kernel looks the name up again by itself.
            open.reply.error(Errno::ESTALE);
            return None;
        }
        let backing = match all.remove(&open.file) {
            Some(backing) => Ok(backing),
            None if id != 0 => Ok(Backing { id: wrap(&open.reply, id), users: None }),
            None => register(gate, &open, &handle, found.ino()),
        };
        let Ok(backing) = backing else { return Some(open) };
        open.reply.opened_passthrough(FileHandle(0), FopenFlags::FOPEN_NOFLUSH, &backing.id);
        all.insert(open.file, Backing { users: backing.users.map(|users| users + 1), ..backing });
        None
    }

    pub fn release(&self, gate: &Inheritance, file: usize, life: u32) {
        let mut all = self.0.lock();
        if let Some(Backing { users: Some(users), .. }) = all.get_mut(&file)
            && life == gate.notes.life_and_backing(file).0
        {
            *users = users.saturating_sub(1);
            if *users == 0 {
                gate.notes.set_life_and_backing(file, life, 0);
                all.remove(&file);
            }
        }
    }
}

/// The kernel may offer passthrough and still refuse it, as in a user namespace, or for a tier on an overlay.
pub(super) fn are_allowed(gate: &Inheritance) -> bool {
    // Opened again, since the kernel keeps it, and must not keep our locks.
    File::open(path_of(&gate.copy.kept)).and_then(|file| BackingId::create_raw(&gate.device, file)).is_ok()
}

fn register(gate: &Inheritance, open: &Open, handle: &File, inode: u64) -> io::Result<Backing> {
    let id = BackingId::create_raw(&gate.device, handle)?;
    let backing = Backing { id: wrap(&open.reply, id), users: Some(0) };
    gate.notes.set(Note::Inode(open.file), inode);
    gate.notes.set_life_and_backing(open.file, open.life, id);
    Ok(backing)
}

#[expect(unsafe_code, reason = "a successor has only the number")]
fn wrap(reply: &ReplyOpen, id: u32) -> BackingId {
    // SAFETY: the number is open on this device, since it leaves the notes before it is closed, and is wrapped once.
    unsafe { reply.wrap_backing(id) }
}
