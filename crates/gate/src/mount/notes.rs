//! What a server's successor must know, in memory that outlives the server.

use std::{fs::File, io, os::unix::fs::FileExt};

use rustix::fs::{MemfdFlags, memfd_create};

/// Each note is a number, which is zero until it is set.
pub(super) struct Notes(File);

#[derive(Clone, Copy)]
pub(super) enum Note {
    /// Set last by the first server, if the kernel can repeat its requests to a successor.
    KernelResends,
    Passthrough,
    /// A file's life and its backing, which change in one step.
    File(usize),
    /// The inode in the tier that the file stands for.
    Inode(usize),
}

impl Notes {
    pub fn new() -> io::Result<Self> {
        Ok(Self(memfd_create("notes", MemfdFlags::CLOEXEC)?.into()))
    }

    pub fn get(&self, note: Note) -> u64 {
        let mut bytes = [0; 8];
        self.0.read_exact_at(&mut bytes, note.offset()).map_or(0, |()| u64::from_ne_bytes(bytes))
    }

    pub fn has(&self, note: Note) -> bool {
        self.get(note) != 0
    }

    pub fn set(&self, note: Note, value: u64) -> io::Result<()> {
        self.0.write_all_at(&value.to_ne_bytes(), note.offset())
    }

    /// The file's life, and its backing or zero.
    pub fn life_and_backing(&self, file: usize) -> (u32, u32) {
        let both = self.get(Note::File(file));
        ((both >> 32) as u32, both as u32)
    }

    pub fn set_life_and_backing(&self, file: usize, life: u32, id: u32) -> io::Result<()> {
        self.set(Note::File(file), u64::from(life) << 32 | u64::from(id))
    }
}

impl Note {
    fn offset(self) -> u64 {
        8 * match self {
            Self::KernelResends => 0,
            Self::Passthrough => 1,
            Self::File(file) => 2 + 2 * file as u64,
            Self::Inode(file) => 3 + 2 * file as u64,
        }
    }
}
