//! How bytes get into a memory tier. All mapping code is here.
//!
//! A real accelerator would implement [`Device`] over its own allocations, with a [`Window`] that is a
//! pinned staging buffer. Reservation, checksums, leases and eviction sit above and would not change.

use std::{
    fs::{File, OpenOptions},
    io,
    ops::Range,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use memmap2::{Advice, MmapRaw};
use parking_lot::Mutex;
use rustix::{fs::FallocateFlags, io::Errno};

pub trait Device: Send + Sync {
    /// Creates the file, or reopens it with what it holds. Reading `path` later gives what was
    /// flushed, and unlinking it frees the memory once nobody maps it.
    fn allocate(&self, path: &Path, size: u64) -> io::Result<Arc<dyn Region>>;
}

/// One file, open for writing.
pub trait Region: Send + Sync {
    /// Fails if the device is full, so that writing to the window cannot.
    fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>>;
}

/// Where one chunk is received.
pub trait Window: Send {
    fn bytes(&mut self) -> &mut [u8];

    /// Called once the bytes have matched their checksum.
    fn flush(&mut self) -> io::Result<()>;
}

/// Files in a tmpfs, written through a shared mapping: host RAM, and the accelerator's stand-in.
pub struct SharedMemory;

struct Mapping {
    map: MmapRaw,
    path: PathBuf,
    /// Never overlap.
    lent: Mutex<Vec<Range<usize>>>,
}

struct MappedWindow {
    mapping: Arc<Mapping>,
    range: Range<usize>,
}

impl Device for SharedMemory {
    fn allocate(&self, path: &Path, size: u64) -> io::Result<Arc<dyn Region>> {
        let file = open_for_writing(path)?;
        // The whole size at once, or `huge=within_size` would give small pages.
        file.set_len(size)?;
        Ok(Arc::new(Mapping { map: MmapRaw::map_raw(&file)?, path: path.into(), lent: Mutex::default() }))
    }
}

impl Region for Mapping {
    fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>> {
        let range = offset as usize..offset as usize + len as usize;
        assert!(range.end <= self.map.len(), "a window lies inside its file");
        self.populate(&range)?;
        let mut lent = self.lent.lock();
        assert!(lent.iter().all(|other| other.end <= range.start || range.end <= other.start));
        lent.push(range.clone());
        drop(lent);
        Ok(Box::new(MappedWindow { mapping: self, range }))
    }
}

impl Mapping {
    /// A page fault in a full tmpfs is a SIGBUS; asking for the pages first makes it an error.
    fn populate(&self, range: &Range<usize>) -> io::Result<()> {
        let Err(error) = self.map.advise_range(Advice::PopulateWrite, range.start, range.len()) else {
            return Ok(());
        };
        match Errno::from_io_error(&error) {
            Some(Errno::FAULT) => Err(Errno::NOSPC.into()),
            // Before Linux 5.14.
            Some(Errno::INVAL) => {
                let (file, flags) = (open_for_writing(&self.path)?, FallocateFlags::KEEP_SIZE);
                Ok(rustix::fs::fallocate(file, flags, range.start as u64, range.len() as u64)?)
            }
            _ => Err(error),
        }
    }
}

impl Window for MappedWindow {
    #[allow(unsafe_code, reason = "chunks are received straight into the file that readers will map")]
    fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: the range is inside the mapping, which `self` keeps alive, and its pages exist. No
        // other window of this mapping overlaps it, and the cache gives a chunk one writer and no
        // reader until it is committed. Only the agent's user can write the file, and it never shrinks.
        unsafe {
            std::slice::from_raw_parts_mut(
                self.mapping.map.as_mut_ptr().add(self.range.start),
                self.range.len(),
            )
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for MappedWindow {
    fn drop(&mut self) {
        self.mapping.lent.lock().retain(|range| *range != self.range);
    }
}

pub(crate) fn open_for_writing(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o644).open(path)
}
