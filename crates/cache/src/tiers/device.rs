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
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rustix::{
    fs::{Timespec, Timestamps, UTIME_NOW, fstat, ftruncate, futimens},
    io::Errno,
};

use super::{
    mapping::{HUGE_PAGE_BYTES, Mapping},
    watcher::is_only_opener,
};

/// Up to here, a second copy costs less than mapping pages and zeroing them, as it stays in the CPU's cache.
const STAGED_BYTES: u64 = 512 << 10;
/// In one call, each of which interrupts every busy core under a lock of the whole machine's.
const COLLAPSED_BYTES: usize = 4 * HUGE_PAGE_BYTES;

pub trait Device: Send + Sync {
    /// Creates a private file, or reopens it with what it holds. It is then given another name. Reading
    /// that gives what was flushed, and unlinking it frees the memory once nobody maps it.
    fn allocate(&self, path: &Path, size: u64, chunk_bytes: u32) -> io::Result<Arc<dyn Region>>;
}

/// One file, open for writing.
pub trait Region: Send + Sync {
    fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>>;

    /// Whether the kernel reports its writes. If so, it must itself notice a cut, and then change the file's times.
    fn is_heard(&self) -> bool {
        false
    }

    /// Whether nobody else has the file open, and any cut from now on would be noticed.
    fn can_vouch(&self) -> bool {
        false
    }
}

/// Where one chunk is received.
pub trait Window: Send {
    /// As much of the chunk's place as is ready, from its start.
    fn bytes(&mut self) -> &mut [u8];

    /// Readies more, unless all is. A full device fails this or the flush, never a write to the bytes.
    fn grow(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Whether root can write to these bytes before they are hashed.
    fn is_exposed(&self) -> bool {
        false
    }

    /// Called once the bytes have matched their checksum.
    fn flush(&mut self) -> io::Result<()>;
}

/// Files in a tmpfs: host RAM, and the accelerator's stand-in.
///
/// Root can cut a file through `/proc` and give it its size back, which the kernel reports just as it does a write.
/// Writes through a mapping are not reported, so there the watch hears the cut. Elsewhere a [`Witness`] shows it.
pub struct SharedMemory;

struct SharedFile {
    file: File,
    size: usize,
    was_empty: bool,
    /// Its mount gives small pages, and the kernel may be able to make huge ones of them.
    should_collapse: AtomicBool,
    /// Unless it is a new file of small chunks, or no mapping can be had.
    map: Option<Arc<Mapping>>,
    /// Never overlap.
    lent: Mutex<Vec<Range<usize>>>,
    witness: Mutex<Witness>,
}

/// The place of the last byte so far that is not zero. A cut that loses anything loses that too.
type Witness = Option<u64>;

struct MappedWindow {
    region: Arc<SharedFile>,
    map: Arc<Mapping>,
    range: Range<usize>,
    /// The pages of `range` exist up to here.
    ready_to: usize,
    /// Huge ones have been asked for up to here.
    huge_to: usize,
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
    fn allocate(&self, path: &Path, size: u64, chunk_bytes: u32) -> io::Result<Arc<dyn Region>> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        let found = file.metadata()?;
        // The whole size at once, or `huge=within_size` would give small pages.
        if found.len() != size {
            file.set_len(size)?;
        }
        let (was_empty, is_small) = (found.len() == 0, size.min(chunk_bytes.into()) <= STAGED_BYTES);
        let map = match (!was_empty || !is_small).then(|| Mapping::new(&file, size as usize)).transpose() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => None,
            // Before Linux 5.14, pages cannot be readied.
            map => map?.filter(|map| map.populate(&(0..0)).is_ok()),
        };
        // Asked only now, since `huge=within_size` has none for an empty file.
        let has_small_pages = map.is_some() && file.metadata()?.blksize() < HUGE_PAGE_BYTES as u64;
        Ok(Arc::new(SharedFile {
            file,
            size: size as usize,
            was_empty,
            should_collapse: has_small_pages.into(),
            map: map.map(Arc::new),
            lent: Mutex::default(),
            witness: Mutex::default(),
        }))
    }
}

impl Region for SharedFile {
    fn is_heard(&self) -> bool {
        self.map.is_none()
    }

    fn can_vouch(&self) -> bool {
        (self.was_empty || !self.is_heard()) && is_only_opener(&self.file)
    }

    fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>> {
        let Some(map) = self.map.clone() else { return Ok(StagedWindow::open(self, offset, len)) };
        let range = offset as usize..offset as usize + len as usize;
        let mut lent = self.lent.lock();
        assert!(lent.iter().all(|other| other.end <= range.start || range.end <= other.start));
        lent.push(range.clone());
        drop(lent);
        Ok(Box::new(MappedWindow { region: self, map, ready_to: range.start, huge_to: 0, range }))
    }
}

impl Target for SharedFile {
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)?;
        let last = bytes.iter().rposition(|&byte| byte != 0).map(|at| offset + at as u64);
        let mut witness = self.witness.lock();
        let relieved = last.min(*witness);
        *witness = last.max(*witness);
        Ok(self.hear_out(relieved)?)
    }
}

impl Drop for SharedFile {
    fn drop(&mut self) {
        _ = self.hear_out(*self.witness.lock());
        _ = self.undo_cut();
    }
}

impl SharedFile {
    fn hear_out(&self, witness: Witness) -> rustix::io::Result<()> {
        let mut byte = [0];
        let is_lost =
            witness.is_some_and(|at| self.file.read_exact_at(&mut byte, at).is_err() || byte == [0]);
        if is_lost { self.fire_watch() } else { Ok(()) }
    }

    /// Gives it back its size, and returns whether root had changed that.
    fn undo_cut(&self) -> rustix::io::Result<bool> {
        let is_cut = fstat(&self.file)?.st_size != self.size as i64;
        if is_cut {
            self.fire_watch()?;
            ftruncate(&self.file, self.size as u64)?;
        }
        Ok(is_cut)
    }

    fn fire_watch(&self) -> rustix::io::Result<()> {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        futimens(&self.file, &Timestamps { last_access: now, last_modification: now })
    }

    /// Small pages cost twice the CPU to fill, and over ten times as much to free. If this fails, they will do.
    fn collapse(&self, map: &Mapping, range: Range<usize>) {
        if self.should_collapse.load(Relaxed)
            && map.collapse(range).is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock)
        {
            self.should_collapse.store(false, Relaxed);
        }
    }

    fn populate(&self, map: &Mapping, range: &Range<usize>) -> rustix::io::Result<()> {
        match map.populate(range) {
            Err(Errno::FAULT) if self.undo_cut()? => self.populate(map, range),
            Err(Errno::FAULT) => Err(Errno::NOSPC),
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
    #[allow(unsafe_code, reason = "see `Mapping::touch`")]
    fn grow(&mut self) -> io::Result<()> {
        let more = self.ready_to..(self.ready_to + 1).next_multiple_of(HUGE_PAGE_BYTES).min(self.range.end);
        if !more.is_empty() {
            if more.len() == HUGE_PAGE_BYTES && self.huge_to <= more.start {
                self.huge_to =
                    (more.start + COLLAPSED_BYTES).min(self.range.end - self.range.end % HUGE_PAGE_BYTES);
                self.region.collapse(&self.map, more.start..self.huge_to);
            }
            if more.len() == HUGE_PAGE_BYTES {
                // SAFETY: as in `bytes`, and these have yet to be written.
                unsafe { self.map.touch(&self.region.file, &more) };
            }
            self.region.populate(&self.map, &more)?;
            self.ready_to = more.end;
        }
        Ok(())
    }

    fn is_exposed(&self) -> bool {
        true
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
