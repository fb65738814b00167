//! What a server's successor must know, in memory that outlives the server.

use std::{
    io, ptr, slice,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

/// Each note is a number, which is zero until it is set.
pub(super) struct Notes(&'static [AtomicU64]);

#[derive(Clone, Copy)]
pub(super) enum Note {
    /// Set last by the first server, if the kernel can repeat its requests to a successor.
    KernelResends,
    Passthrough,
    /// The kernel has learnt the name of the [entrance](super::entrance), so a call for that can wait.
    NameIsKept,
    /// The server has ended of its own accord, and needs no successor.
    Finished,
    /// A file's life and its backing, which change in one step.
    File(usize),
    /// The inode in the tier that the file stands for.
    Inode(usize),
}

impl Notes {
    #[expect(unsafe_code, reason = "the keeper's children share this memory")]
    pub fn new(files: usize) -> io::Result<Self> {
        let (count, access) = (Note::File(files).index(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping is new, aligned and zeroed. It is never unmapped, and is reached only through these atomics.
        unsafe {
            let start = mmap_anonymous(ptr::null_mut(), count * size_of::<u64>(), access, MapFlags::SHARED)?;
            Ok(Self(slice::from_raw_parts(start.cast(), count)))
        }
    }

    pub fn get(&self, note: Note) -> u64 {
        self.0[note.index()].load(SeqCst)
    }

    pub fn has(&self, note: Note) -> bool {
        self.get(note) != 0
    }

    pub fn set(&self, note: Note, value: u64) {
        self.0[note.index()].store(value, SeqCst);
    }

    /// The file's life, and its backing or zero.
    pub fn life_and_backing(&self, file: usize) -> (u32, u32) {
        let both = self.get(Note::File(file));
        ((both >> 32) as u32, both as u32)
    }

    pub fn set_life_and_backing(&self, file: usize, life: u32, id: u32) {
        self.set(Note::File(file), u64::from(life) << 32 | u64::from(id));
    }
}

impl Note {
    fn index(self) -> usize {
        match self {
            Self::KernelResends => 0,
            Self::Passthrough => 1,
            Self::NameIsKept => 2,
            Self::Finished => 3,
            Self::File(file) => 4 + 2 * file,
            Self::Inode(file) => 5 + 2 * file,
        }
    }
}
