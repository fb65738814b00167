//! All of a file, mapped so that only its ranges can be read.
//!
//! `mlockall` reads every page that can be read. On a tmpfs that fills the holes, which nobody is charged for.

#![expect(unsafe_code, reason = "`memmap2` cannot make part of a mapping unreadable")]

use std::{
    cmp::Reverse,
    fs::File,
    io,
    ops::Range,
    ptr, slice,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use rustix::{
    io::Errno,
    mm::{Advice, MapFlags, MprotectFlags, ProtFlags, madvise, mmap, mprotect, munmap},
    param::page_size,
};

/// Each unreadable gap takes two of the 65,530 mappings that a process has by default, so this is a quarter of them.
const MOST_GAPS: usize = 8192;
static SPARE_GAPS: AtomicUsize = AtomicUsize::new(MOST_GAPS);

#[derive(Debug)]
pub(crate) struct Mapping {
    start: *mut u8,
    len: usize,
    /// Its share of [`SPARE_GAPS`].
    gaps: usize,
}

// SAFETY: it owns its mapping, which is only ever read.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// `ranges` are in order, and apart. If they have too many gaps, the narrowest stay readable.
    pub fn new(file: &File, ranges: &[(u64, u64)]) -> io::Result<Self> {
        let len = usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?;
        // SAFETY: the kernel chooses the place. Nothing is readable yet, since `MCL_FUTURE` would read it at once.
        let start =
            unsafe { mmap(ptr::null_mut(), len.max(1), ProtFlags::empty(), MapFlags::SHARED, file, 0) }?;
        let within = |offset: u64| offset.min(len as u64) as usize;
        let ranges =
            Vec::from_iter(ranges.iter().map(|it| within(it.0)..within(it.1)).filter(|it| !it.is_empty()));
        let pages = Vec::from_iter(ranges.into_iter().map(pages_of));
        let mut gaps =
            Vec::from_iter(pages.windows(2).map(|it| it[0].end..it[1].start).filter(|it| !it.is_empty()));
        let spare = SPARE_GAPS.fetch_update(Relaxed, Relaxed, |it| Some(it.saturating_sub(gaps.len())));
        gaps.sort_by_key(|it| Reverse(it.len()));
        gaps.truncate(spare.unwrap_or(0));
        gaps.sort_by_key(|it| it.start);
        let mapping = Self { start: start.cast(), len, gaps: gaps.len() };
        if let Some((first, last)) = pages.first().zip(pages.last()) {
            let starts = [first.start].into_iter().chain(gaps.iter().map(|it| it.end));
            let ends = gaps.iter().map(|it| it.start).chain([last.end.min(len)]);
            // A process that has run out of mappings can still have one.
            starts
                .zip(ends)
                .try_for_each(|(start, end)| mapping.open(start..end))
                .or_else(|_| mapping.open(0..len))?;
        }
        Ok(mapping)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Makes these bytes readable too.
    pub fn open(&self, range: Range<usize>) -> io::Result<()> {
        let (start, len) = self.pages(range);
        // SAFETY: the pages are of this mapping, and none loses a right.
        Ok(unsafe { mprotect(start.cast(), len, MprotectFlags::READ) }?)
    }

    /// Whether the file has lost any of these bytes, which must be readable. To touch one would be SIGBUS.
    pub fn is_cut_off(&self, range: Range<usize>) -> bool {
        let (start, len) = self.pages(range);
        // SAFETY: this advice changes no byte.
        unsafe { madvise(start.cast(), len, Advice::LinuxPopulateRead) == Err(Errno::FAULT) }
    }

    /// They must be of its ranges, or have been opened. To touch any other may be SIGSEGV.
    pub fn bytes(&self, range: Range<usize>) -> &[u8] {
        assert!(range.start <= range.end && range.end <= self.len);
        // SAFETY: bytes that a reader is given are never written or cut off again; eviction only unlinks their file.
        unsafe { slice::from_raw_parts(self.start.add(range.start), range.len()) }
    }

    fn pages(&self, range: Range<usize>) -> (*mut u8, usize) {
        assert!(range.start <= range.end && range.end <= self.len);
        let pages = pages_of(range);
        (self.start.wrapping_add(pages.start), pages.len())
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing borrows from it any more.
        _ = unsafe { munmap(self.start.cast(), self.len.max(1)) };
        SPARE_GAPS.fetch_add(self.gaps, Relaxed);
    }
}

fn pages_of(range: Range<usize>) -> Range<usize> {
    range.start - range.start % page_size()..range.end.next_multiple_of(page_size())
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, fs, sync::Mutex};

    use proptest::{collection::btree_set, prelude::*};

    use super::*;

    /// They share the gaps, if they share a process.
    static TURN: Mutex<()> = Mutex::new(());

    fn readable_pages(ranges: &[(u64, u64)], len: u64) -> BTreeSet<usize> {
        let (_turn, file) = (TURN.lock(), tempfile::tempfile().unwrap());
        file.set_len(len).unwrap();
        let mapping = Mapping::new(&file, ranges).unwrap();
        let ours = mapping.start.addr()..mapping.start.addr() + mapping.len;
        let pages = |line: &str| {
            let (start, end) = line.split_once(" r--s ")?.0.split_once('-')?;
            let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).unwrap());
            Some((start..end).step_by(page_size()).filter(|it| ours.contains(it)))
        };
        let maps = fs::read_to_string("/proc/self/maps").unwrap();
        maps.lines().filter_map(pages).flatten().map(|it| (it - ours.start) / page_size()).collect()
    }

    proptest! {
        #[test]
        fn just_the_pages_of_the_ranges_are_readable(edges in btree_set(0..60u64, 0..12), rest in 0..9u64) {
            let quarter = page_size() as u64 / 4;
            let edges = Vec::from_iter(edges);
            let ranges = Vec::from_iter(edges.chunks_exact(2).map(|it| (it[0] * quarter, it[1] * quarter)));
            let touched = edges.chunks_exact(2).flat_map(|it| it[0]..it[1]).map(|it| it as usize / 4);
            let len = (edges.last().unwrap_or(&0) + rest) * quarter;
            prop_assert_eq!(readable_pages(&ranges, len), BTreeSet::from_iter(touched));
        }
    }

    #[test]
    fn more_ranges_than_the_kernel_can_keep_apart_are_readable_and_their_gaps_are_not() {
        let (page, wide) = (page_size() as u64, 70_001..70_100);
        let wanted = BTreeSet::from_iter((0..80_000).step_by(2).filter(|it| !wide.contains(it)));
        let ranges = Vec::from_iter(wanted.iter().map(|&it| (it as u64 * page, it as u64 * page + 1)));
        let readable = readable_pages(&ranges, 80_000 * page);
        assert!(readable.is_superset(&wanted) && readable.range(wide).next().is_none());
        chainload_abilities::known_bug("D10d", "a hole is readable", || {
            assert!(readable == wanted, "a hole is readable")
        });
    }
}
