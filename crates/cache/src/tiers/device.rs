//! How bytes get into a memory tier. All mapping code is here.
//!
//! A real accelerator would implement [`Device`] over its own allocations, with a [`Window`] that is a
//! pinned staging buffer. Reservation, checksums, leases and eviction sit above and would not change.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, OnceLock},
};

use memmap2::{Advice, MmapRaw};
use parking_lot::Mutex;
use rustix::{fs::FallocateFlags, io::Errno};

use super::files::open_for_writing;

/// Up to here, a second copy costs less than mapping pages and zeroing them, as it stays in the CPU's cache.
const STAGED_BYTES: u32 = 512 << 10;

/// Pages are zeroed this much at a time, so that the CPU still has them cached when they are filled.
const HUGE_PAGE_BYTES: usize = 2 << 20;

pub trait Device: Send + Sync {
    /// Creates the file, or reopens it with what it holds. Reading `path` later gives what was
    /// flushed, and unlinking it frees the memory once nobody maps it.
    fn allocate(&self, path: &Path, size: u64) -> io::Result<Arc<dyn Region>>;
}

/// One file, open for writing.
pub trait Region: Send + Sync {
    fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>>;
}

/// Where one chunk is received.
pub trait Window: Send {
    /// As much of the chunk's place as is ready, from its start.
    fn bytes(&mut self) -> &mut [u8];

    /// Readies more, unless all is. A full device fails this or the flush, never a write to the bytes.
    fn grow(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Called once the bytes have matched their checksum.
    fn flush(&mut self) -> io::Result<()>;
}

/// Files in a tmpfs, where large chunks are written through a mapping: host RAM, and the accelerator's stand-in.
pub struct SharedMemory;

struct SharedFile {
    file: Arc<File>,
    /// Made for the first large chunk.
    map: OnceLock<Arc<MmapRaw>>,
    /// Never overlap.
    lent: Mutex<Vec<Range<usize>>>,
}

struct MappedWindow {
    region: Arc<SharedFile>,
    map: Arc<MmapRaw>,
    range: Range<usize>,
    /// The pages of `range` exist up to here.
    ready_to: usize,
}

/// Gathers a chunk in a buffer, and writes it to its file once it is verified.
pub(crate) struct StagedWindow {
    bytes: Vec<u8>,
    file: Arc<File>,
    offset: u64,
}

/// A file that readers may have mapped, and that must therefore never show them unverified bytes.
pub(crate) struct ExposedFile(pub Arc<File>);

impl Region for ExposedFile {
    fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>> {
        Ok(StagedWindow::open(self.0.clone(), offset, len))
    }
}

impl Device for SharedMemory {
    fn allocate(&self, path: &Path, size: u64) -> io::Result<Arc<dyn Region>> {
        let file = open_for_writing(path)?;
        // The whole size at once, or `huge=within_size` would give small pages.
        file.set_len(size)?;
        Ok(Arc::new(SharedFile { file: file.into(), map: OnceLock::new(), lent: Mutex::default() }))
    }
}

impl Region for SharedFile {
    fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>> {
        if len <= STAGED_BYTES {
            return Ok(StagedWindow::open(self.file.clone(), offset, len));
        }
        let map = self.map()?;
        let range = offset as usize..offset as usize + len as usize;
        assert!(range.end <= map.len(), "a window lies inside its file");
        let mut lent = self.lent.lock();
        assert!(lent.iter().all(|other| other.end <= range.start || range.end <= other.start));
        lent.push(range.clone());
        drop(lent);
        Ok(Box::new(MappedWindow { region: self, map, ready_to: range.start, range }))
    }
}

impl SharedFile {
    fn map(&self) -> io::Result<Arc<MmapRaw>> {
        if let Some(map) = self.map.get() {
            return Ok(map.clone());
        }
        let map = MmapRaw::map_raw(&*self.file)?;
        Ok(self.map.get_or_init(|| map.into()).clone())
    }

    /// A page fault in a full tmpfs is a SIGBUS; asking for the pages first makes it an error.
    fn populate(&self, map: &MmapRaw, range: &Range<usize>) -> io::Result<()> {
        let Err(error) = map.advise_range(Advice::PopulateWrite, range.start, range.len()) else {
            return Ok(());
        };
        match Errno::from_io_error(&error) {
            Some(Errno::FAULT) => Err(Errno::NOSPC.into()),
            // Before Linux 5.14.
            Some(Errno::INVAL) => Ok(rustix::fs::fallocate(
                &self.file,
                FallocateFlags::KEEP_SIZE,
                range.start as u64,
                range.len() as u64,
            )?),
            _ => Err(error),
        }
    }
}

impl MappedWindow {
    /// Has a huge page zeroed by a plain fault. Populating does it under the lock of the whole address
    /// space, where one thread that starts or unmaps a file would wait for every writer, and they for it.
    #[allow(unsafe_code, reason = "no call faults a page in without that lock")]
    fn touch_next_page(&mut self) {
        assert!(self.ready_to < self.range.end);
        // If this fails, populating says why.
        if rustix::fs::fallocate(&self.region.file, FallocateFlags::KEEP_SIZE, self.ready_to as u64, 1)
            .is_ok()
        {
            // SAFETY: the byte is in this window, so as in `bytes`, and its page has just been allocated.
            unsafe { self.map.as_mut_ptr().add(self.ready_to).write_volatile(0) };
        }
    }
}

impl Window for MappedWindow {
    #[allow(unsafe_code, reason = "chunks are received straight into the file that readers will map")]
    fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: these bytes are in the mapping, which `self` keeps alive, and their pages exist. No
        // other window of this mapping overlaps it, and the cache gives a chunk one writer and no
        // reader until it is committed. Only the agent's user can write the file, and it never shrinks.
        unsafe {
            std::slice::from_raw_parts_mut(
                self.map.as_mut_ptr().add(self.range.start),
                self.ready_to - self.range.start,
            )
        }
    }

    fn grow(&mut self) -> io::Result<()> {
        let more = self.ready_to..(self.ready_to + 1).next_multiple_of(HUGE_PAGE_BYTES).min(self.range.end);
        if !more.is_empty() {
            self.touch_next_page();
            self.region.populate(&self.map, &more)?;
            self.ready_to = more.end;
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for MappedWindow {
    fn drop(&mut self) {
        self.region.lent.lock().retain(|range| *range != self.range);
    }
}

impl StagedWindow {
    pub fn open(file: Arc<File>, offset: u64, len: u32) -> Box<dyn Window> {
        Box::new(Self { bytes: vec![0; len as usize], file, offset })
    }
}

impl Window for StagedWindow {
    fn bytes(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.bytes, self.offset)
    }
}
