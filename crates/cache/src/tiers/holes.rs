//! Takes back the pages that readers of ranges have put into a file's holes.
//!
//! On a tmpfs, even reading a hole through a mapping fills it, and the ledger counts only chunks.

use std::{collections::HashMap, io};

use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};

use super::{
    files::{open_existing, open_for_reading, own_file},
    mapping::HUGE_PAGE_BYTES,
    replica::Replica,
};

/// A chunk is charged for each huge page that it touches.
const PAGE_BYTES: u64 = HUGE_PAGE_BYTES as u64;

/// Of one replica: the blocks that each unfinished file had when its holes were last seen empty.
#[derive(Default)]
pub(crate) struct Holes(HashMap<usize, i64>);

impl Holes {
    pub fn may_be_mapped(replica: &Replica) -> bool {
        sparse_files(replica).next().is_some()
    }

    /// `checking` is held.
    pub fn empty(&mut self, replica: &Replica) {
        for file in sparse_files(replica) {
            let Some(found) = own_file(&replica.folders.in_filling(file)).filter(|it| it.st_nlink == 1)
            else {
                continue;
            };
            if self.0.get(&file) != Some(&found.st_blocks)
                && matches!(replica.unless_writing(file, || punch(replica, file)), Some(Ok(false)))
            {
                self.0.insert(file, found.st_blocks);
            }
        }
    }
}

fn sparse_files(replica: &Replica) -> impl Iterator<Item = usize> {
    let has_parts = !replica.is_complete() && replica.part_folders().nth(1).is_some();
    let files = replica.layout.files().take_while(move |_| has_parts);
    files.filter(|&file| replica.has_begun(file) && !replica.holds_file(file))
}

/// Returns whether any hole had pages. The file's watch hears of that, so its chunks are then hashed again.
fn punch(replica: &Replica, file: usize) -> io::Result<bool> {
    let (manifest, place, written) = (&replica.manifest, replica.folders.in_filling(file), replica.written());
    let (opened, end) = (open_for_reading(&place)?, manifest.files()[file].size.next_multiple_of(PAGE_BYTES));
    let chunks = written.range(manifest.chunks_of_file(file)).map(|id| manifest.chunk(id));
    let (mut from, mut had_pages) = (0, false);
    for (start, len) in chunks.map(|it| (it.offset, u64::from(it.len))).chain([(end, 0)]) {
        let to = start / PAGE_BYTES * PAGE_BYTES;
        if from < to && seek(&opened, SeekFrom::Data(from)).is_ok_and(|data| data < to) {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            had_pages = fallocate(open_existing(&place)?, flags, from, to - from).map(|()| true)?;
        }
        from = (start + len).next_multiple_of(PAGE_BYTES);
    }
    Ok(had_pages)
}
