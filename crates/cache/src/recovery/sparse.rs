//! Gives back the holes of copies on disk that a restore has filled, as plain `tar` does.
//!
//! A part has holes for the chunks that it lacks, and a coded chunk has one after it. Nothing ever reads those bytes.
//! Finding the second kind takes a small read for each chunk. A start is spared that if the copies fit, and a sample
//! of a copy's chunks has no coded one.

use std::{io, ops::Range, os::unix::fs::MetadataExt, sync::Arc};

use chainload_model::{ChunkId, Manifest};
use chainload_watchdog::Watchdog;

use super::restart::DiskFolder;
use crate::{
    disk::{DiskThread, SYNC_TIMEOUT},
    ledger::layout::DISK_ALIGN_BYTES,
    tiers::{
        coded::stored_len,
        disk_copy::{WRITTEN, punch_hole},
        files::{measure, open_existing, open_for_reading},
        folders::{DATA, starts_in_data},
        root::TierPath,
    },
};

/// In one call to the disk: 128 x two seeks of 10 ms = 2.6 s.
const CHUNKS_AT_ONCE: u32 = 128;

struct FilledCopy {
    data: TierPath,
    manifest: Manifest,
    marks: Vec<u8>,
    starts: Vec<u64>,
}

/// Blocks, but not on a disk that hangs.
pub(super) fn shrink_to(room_bytes: u64, folders: &mut [DiskFolder], watchdog: &Watchdog) {
    let lacks_room = folders.iter().map(|it| it.occupied).sum::<u64>() > room_bytes;
    let helper = &mut DiskThread::with_timeout(SYNC_TIMEOUT).thread;
    for folder in folders {
        let Some(copy) = FilledCopy::of(folder).map(Arc::new) else { continue };
        let sampled = copy.clone();
        let may_be_coded =
            lacks_room || matches!(watchdog.attempt(helper, move || sampled.seems_coded()), Ok(Ok(true)));
        if !may_be_coded && !copy.marks.contains(&0) {
            continue;
        }
        tracing::info!(dir = ?folder.dir, "making a restored copy sparse again");
        let (count, mut hole_start) = (copy.manifest.chunk_count(), 0);
        for first in (0..count).step_by(CHUNKS_AT_ONCE as usize) {
            let (copy, ids) = (copy.clone(), first..count.min(first + CHUNKS_AT_ONCE));
            let Ok(Ok(next)) = watchdog.attempt(helper, move || copy.punch(ids, hole_start, may_be_coded))
            else {
                break;
            };
            hole_start = next;
        }
        let dir = folder.dir.clone();
        if let Ok(Ok(occupied)) = watchdog.attempt(helper, move || measure(&dir)) {
            folder.occupied = occupied;
        }
    }
}

impl FilledCopy {
    /// `None` if it has holes, or is the very file that an agent has synced.
    fn of(folder: &DiskFolder) -> Option<Self> {
        let (record, marks) = (folder.record.as_ref().ok()?, folder.marks.clone()?);
        (folder.occupied >= folder.data_bytes && marks.iter().all(|&mark| mark <= WRITTEN)).then_some(())?;
        let manifest = Manifest::decode(&record.manifest, folder.digest).ok()?;
        Some(Self { data: folder.dir.join(DATA), starts: starts_in_data(&manifest), manifest, marks })
    }

    fn seems_coded(&self) -> io::Result<bool> {
        let reading = open_for_reading(&self.data)?;
        let held = Vec::from_iter((0..self.manifest.chunk_count()).zip(&self.marks).filter(|it| *it.1 != 0));
        for &(id, _) in held.iter().step_by(1 + held.len() / CHUNKS_AT_ONCE as usize) {
            let chunk = self.manifest.chunk(id);
            if stored_len(&reading, self.starts[chunk.file] + chunk.offset, chunk)? < chunk.len.into() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Frees all from `hole_start` to the end of these chunks that is not theirs. Returns where to go on.
    fn punch(&self, ids: Range<ChunkId>, mut hole_start: u64, may_be_coded: bool) -> io::Result<u64> {
        let reading = open_for_reading(&self.data)?;
        // Its other name may be the backup's.
        (reading.metadata()?.nlink() == 1).then_some(()).ok_or(io::ErrorKind::TooManyLinks)?;
        let writing = open_existing(&self.data)?;
        self.data.require_fresh()?;
        let punch = |from: u64, to: u64| {
            let (from, to) = (from.next_multiple_of(DISK_ALIGN_BYTES), to - to % DISK_ALIGN_BYTES);
            if from < to { punch_hole(&writing, from..to).map(|()| to) } else { Ok(from) }
        };
        let mut end = hole_start;
        for id in ids {
            let chunk = self.manifest.chunk(id);
            let start = self.starts[chunk.file] + chunk.offset;
            end = start + u64::from(chunk.len);
            if self.marks.get(id as usize) != Some(&0) {
                punch(hole_start, start)?;
                hole_start =
                    if may_be_coded { end.min(start + stored_len(&reading, start, chunk)?) } else { end };
            }
        }
        punch(hole_start, end)
    }
}
