//! How bytes get into a memory tier.
//!
//! A real accelerator would implement [`Device`] over its own allocations, with a [`Window`] that is a
//! pinned staging buffer. Reservation, checksums, leases and eviction sit above and would not change.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, Timespec, Timestamps, UTIME_NOW, fstat, ftruncate, futimens},
    io::Errno,
};

use super::mapping::{HUGE_PAGE_BYTES, Mapping};

/// Up to here, a second copy costs less than mapping pages and zeroing them, as it stays in the CPU's cache.
const STAGED_BYTES: u32 = 512 << 10;

pub trait Device: Send + Sync {
    /// Creates a private file, or reopens it with what it holds. It is then given another name. Reading
    /// that gives what was flushed, and unlinking it frees the memory once nobody maps it.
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
    file: File,
    size: usize,
    /// Its mount gives small pages, and the kernel may be able to make huge ones of them.
    should_collapse: AtomicBool,
    /// Made for the first large chunk.
    map: OnceLock<Arc<Mapping>>,
    /// Never overlap.
    lent: Mutex<Vec<Range<usize>>>,
}

struct MappedWindow {
    region: Arc<SharedFile>,
    map: Arc<Mapping>,
    range: Range<usize>,
    /// The pages of `range` exist up to here.
    ready_to: usize,
}

/// Gathers a chunk in a buffer, and writes it to its file once it is verified.
struct StagedWindow<T> {
    bytes: Vec<u8>,
    target: Arc<T>,
    offset: u64,
}

trait Target: Send + Sync + 'static {
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

/// A file that readers may have mapped, and that must therefore never show them unverified bytes.
pub(crate) struct ExposedFile(pub File);

impl Target for ExposedFile {
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }
}

impl Region for ExposedFile {
    fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>> {
        Ok(StagedWindow::open(self, offset, len))
    }
}

impl Device for SharedMemory {
    fn allocate(&self, path: &Path, size: u64) -> io::Result<Arc<dyn Region>> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        // The whole size at once, or `huge=within_size` would give small pages.
        file.set_len(size)?;
        let should_collapse = (file.metadata()?.blksize() < HUGE_PAGE_BYTES as u64).into();
        Ok(Arc::new(SharedFile {
            file,
            size: size as usize,
            should_collapse,
            map: OnceLock::new(),
            lent: Mutex::default(),
        }))
    }
}

impl Region for SharedFile {
    fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>> {
        if len <= STAGED_BYTES {
            return Ok(StagedWindow::open(self, offset, len));
        }
        let map = match self.map() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return Ok(StagedWindow::open(self, offset, len));
            }
            map => map?,
        };
        let range = offset as usize..offset as usize + len as usize;
        let mut lent = self.lent.lock();
        assert!(lent.iter().all(|other| other.end <= range.start || range.end <= other.start));
        lent.push(range.clone());
        drop(lent);
        Ok(Box::new(MappedWindow { region: self, map, ready_to: range.start, range }))
    }
}

impl Target for SharedFile {
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.undo_cut()?;
        self.file.write_all_at(bytes, offset)
    }
}

impl Drop for SharedFile {
    fn drop(&mut self) {
        _ = self.undo_cut();
    }
}

impl SharedFile {
    /// Gives it back its size, and returns whether root had changed that. A `truncate` through `/proc` is heard
    /// by no watch, as if it were one of our own writes. So this changes the times, which is heard.
    fn undo_cut(&self) -> rustix::io::Result<bool> {
        let is_cut = fstat(&self.file)?.st_size != self.size as i64;
        if is_cut {
            let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
            futimens(&self.file, &Timestamps { last_access: now, last_modification: now })?;
            ftruncate(&self.file, self.size as u64)?;
        }
        Ok(is_cut)
    }

    fn map(&self) -> io::Result<Arc<Mapping>> {
        if let Some(map) = self.map.get() {
            return Ok(map.clone());
        }
        let map = Mapping::new(&self.file, self.size)?;
        Ok(self.map.get_or_init(|| map.into()).clone())
    }

    /// Small pages cost twice the CPU to fill, and over ten times as much to free. If this fails, they will do.
    fn collapse(&self, map: &Mapping, start: usize) {
        if self.should_collapse.load(Relaxed)
            && map.collapse(start).is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock)
        {
            self.should_collapse.store(false, Relaxed);
        }
    }

    fn populate(&self, map: &Mapping, range: &Range<usize>) -> rustix::io::Result<()> {
        match map.populate(range) {
            Err(Errno::FAULT) if self.undo_cut()? => self.populate(map, range),
            Err(Errno::FAULT) => Err(Errno::NOSPC),
            // Only before Linux 5.14, since some kernels zero the pages here, under the file's lock.
            Err(Errno::INVAL) => rustix::fs::fallocate(
                &self.file,
                FallocateFlags::KEEP_SIZE,
                range.start as u64,
                range.len() as u64,
            ),
            outcome => outcome,
        }
    }
}

impl Window for MappedWindow {
    #[allow(unsafe_code, reason = "chunks are received straight into the file that readers will map")]
    fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: these bytes are in the mapping, which `self` keeps alive, and their pages exist. No
        // other window of this mapping overlaps it, and the cache gives a chunk one writer and no
        // reader until it is committed. Only root and the agent's user can write the file, and if they cut it
        // short, `bus_error` puts other pages here.
        unsafe { std::slice::from_raw_parts_mut(self.map.at(&self.range), self.ready_to - self.range.start) }
    }

    /// A huge page at a time, so that the CPU still has it cached, from zeroing it, when it is filled.
    fn grow(&mut self) -> io::Result<()> {
        let more = self.ready_to..(self.ready_to + 1).next_multiple_of(HUGE_PAGE_BYTES).min(self.range.end);
        if !more.is_empty() {
            if more.len() == HUGE_PAGE_BYTES {
                self.region.collapse(&self.map, more.start);
            }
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

impl<T: Target> StagedWindow<T> {
    fn open(target: Arc<T>, offset: u64, len: u32) -> Box<dyn Window> {
        Box::new(Self { bytes: vec![0; len as usize], target, offset })
    }
}

impl<T: Target> Window for StagedWindow<T> {
    fn bytes(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    fn flush(&mut self) -> io::Result<()> {
        self.target.write(&self.bytes, self.offset)
    }
}
