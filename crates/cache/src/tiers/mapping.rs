//! A mapping of a file in memory, and the readying of its pages.

#![allow(unsafe_code, reason = "no library maps a file at a huge page's boundary, or collapses its pages")]

use std::{
    ffi::c_void,
    fs::File,
    io,
    ops::Range,
    ptr,
    sync::atomic::{Ordering::SeqCst, compiler_fence},
};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous, munmap};

use super::bus_error::Guard;

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Since Linux 6.1.
const MADV_COLLAPSE: libc::c_int = 25;

/// Starts at a huge page's boundary, which the kernel sees to only on a mount that has huge pages.
#[derive(Debug)]
pub(super) struct Mapping {
    /// A huge page longer than the file, which is mapped inside it.
    reserved: *mut c_void,
    len: usize,
    guard: Option<Guard>,
}

// SAFETY: it is only a range of addresses. Whoever reads or writes there answers for that.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Fails with `WouldBlock` if the agent has too many.
    pub fn new(file: &File, len: usize) -> io::Result<Self> {
        Self::with_access(file, len, ProtFlags::READ | ProtFlags::WRITE)
    }

    fn with_access(file: &File, len: usize, access: ProtFlags) -> io::Result<Self> {
        // SAFETY: the kernel chooses addresses that nothing else uses.
        let reserved = unsafe {
            mmap_anonymous(ptr::null_mut(), len + HUGE_PAGE_BYTES, ProtFlags::empty(), MapFlags::PRIVATE)
        }?;
        let mut mapping = Self { reserved, len, guard: None };
        // SAFETY: this replaces only a part of what has just been reserved.
        unsafe {
            mmap(mapping.at(&(0..len)).cast(), len, access, MapFlags::SHARED | MapFlags::FIXED, file, 0)
        }?;
        let start = mapping.at(&(0..len)).addr();
        mapping.guard = Some(Guard::new(start..start + len.next_multiple_of(rustix::param::page_size()))?);
        Ok(mapping)
    }

    /// Where a range of the file begins.
    pub fn at(&self, range: &Range<usize>) -> *mut u8 {
        assert!(range.start <= range.end && range.end <= self.len, "a range lies inside its file");
        self.reserved.cast::<u8>().map_addr(|start| start.next_multiple_of(HUGE_PAGE_BYTES) + range.start)
    }

    /// Gives the range its pages. In a full tmpfs this is an error, where a write would be a SIGBUS.
    pub fn populate(&self, range: &Range<usize>) -> rustix::io::Result<()> {
        let range = range.start - range.start % rustix::param::page_size()..range.end;
        // SAFETY: the range is mapped, and this changes none of its bytes.
        unsafe { madvise(self.at(&range).cast(), range.len(), Advice::LinuxPopulateWrite) }
    }

    /// Has the kernel find and zero the page that begins the range, as [`Self::populate`] would, but without its lock of the whole address space.
    /// One thread that starts, or one file that is mapped, would wait for all who hold that, and all others for it.
    ///
    /// # Safety
    /// Nobody else uses the range, and its bytes may be lost.
    pub unsafe fn touch(&self, file: &File, range: &Range<usize>) {
        let (page, page_bytes) = (self.at(range), rustix::param::page_size());
        assert!(
            range.start.is_multiple_of(page_bytes) && range.len() >= page_bytes,
            "the page is the caller's"
        );
        // SAFETY: it is mapped, and if the tmpfs is full or the file cut, `bus_error` puts another page there.
        unsafe { page.write_volatile(0) };
        compiler_fence(SeqCst);
        if self.guard.as_ref().is_some_and(Guard::has_fired) {
            let (access, kind) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
            // SAFETY: this puts back what was mapped there.
            unsafe { mmap(page.cast(), page_bytes, access, kind, file, range.start as u64) }
                .expect("a page of a mapped file can be mapped again");
        }
    }

    /// Makes huge pages of the range, whose ends are multiples of one, whatever the mount would give.
    pub fn collapse(&self, range: Range<usize>) -> io::Result<()> {
        // The kernel leaves alone a stretch that has no page at all.
        range.clone().step_by(HUGE_PAGE_BYTES).try_for_each(|start| self.populate(&(start..start + 1)))?;
        // SAFETY: the range is mapped, and this changes none of its bytes.
        match unsafe { libc::madvise(self.at(&range).cast(), range.len(), MADV_COLLAPSE) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// A whole file, for sending its verified chunks without copying them.
#[derive(Debug)]
pub(super) struct ReadMapping(Mapping);

impl ReadMapping {
    pub fn new(file: &File) -> io::Result<Self> {
        Mapping::with_access(file, file.metadata()?.len() as usize, ProtFlags::READ).map(Self)
    }

    /// `None` once root is known to have cut the file.
    pub fn get(&self, range: Range<usize>) -> Option<&[u8]> {
        let is_sound = range.end <= self.0.len && !self.0.guard.as_ref()?.has_fired();
        // SAFETY: the range is mapped for as long as `self` lives, and if the file is cut, `bus_error` puts other pages there.
        // A held chunk is written only by root, or to mend it. Whoever is sent it then finds that it fails its checksum.
        is_sound.then(|| unsafe { std::slice::from_raw_parts(self.0.at(&range), range.len()) })
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        self.guard = None;
        // SAFETY: these addresses are ours, and whoever uses them keeps `self` alive.
        _ = unsafe { munmap(self.reserved, self.len + HUGE_PAGE_BYTES) };
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use super::*;

    fn mapped(len: usize) -> (File, Mapping) {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        file.set_len(len as u64).unwrap();
        let mapping = Mapping::new(&file, len).unwrap();
        (file, mapping)
    }

    #[test]
    fn collapsing_keeps_the_bytes_and_takes_one_huge_page_at_most() {
        let (file, mapping) = mapped(3 * HUGE_PAGE_BYTES + 1);
        assert_eq!(mapping.at(&(0..0)).addr() % HUGE_PAGE_BYTES, 0);
        let (at, mut found) = (HUGE_PAGE_BYTES as u64 + 10_000, [0; 4]);
        file.write_all_at(b"kept", at).unwrap();
        let is_huge = mapping.collapse(HUGE_PAGE_BYTES..2 * HUGE_PAGE_BYTES).is_ok();
        file.read_exact_at(&mut found, at).unwrap();
        assert_eq!(&found, b"kept");
        let occupied = file.metadata().unwrap().blocks() as usize * 512;
        assert!(occupied <= HUGE_PAGE_BYTES && (!is_huge || occupied == HUGE_PAGE_BYTES));
    }

    #[test]
    fn a_mapping_that_has_met_a_cut_is_not_read_again_though_the_file_is_mended() {
        let (file, _) = mapped(8192);
        file.write_all_at(b"kept", 5000).unwrap();
        let mapping = ReadMapping::new(&file).unwrap();
        assert_eq!((mapping.get(5000..5004), mapping.get(0..8193)), (Some(&b"kept"[..]), None));
        file.set_len(0).unwrap();
        assert_eq!(mapping.get(5000..5004), Some(&[0; 4][..]));
        file.write_all_at(b"kept", 5000).unwrap();
        assert_eq!(mapping.get(5000..5004), None);
    }

    #[test]
    fn a_touch_that_gets_no_page_leaves_the_file_mapped() {
        let (file, mapping) = mapped(2 * HUGE_PAGE_BYTES);
        let (second, mut found) = (HUGE_PAGE_BYTES..2 * HUGE_PAGE_BYTES, [0]);
        file.set_len(0).unwrap();
        // SAFETY: nobody else has the file.
        unsafe { mapping.touch(&file, &second) };
        assert!(mapping.populate(&(second.start..second.start + 1)).is_err());
        file.set_len(second.end as u64).unwrap();
        mapping.populate(&second).unwrap();
        // SAFETY: that page has just been readied.
        unsafe { mapping.at(&second).write_volatile(7) };
        file.read_exact_at(&mut found, second.start as u64).unwrap();
        assert_eq!(found, [7]);
    }

    #[test]
    fn a_page_that_cannot_be_had_is_an_error_and_not_a_signal() {
        let (file, mapping) = mapped(HUGE_PAGE_BYTES);
        file.set_len(0).unwrap();
        assert!(mapping.populate(&(1..10)).is_err() && mapping.collapse(0..HUGE_PAGE_BYTES).is_err());
    }
}
