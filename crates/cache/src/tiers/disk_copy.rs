//! What is known of a replica on disk beyond which chunks it holds: which of them would survive a power cut.
//!
//! A chunk's mark says [`WRITTEN`] at first, and [`SYNCED`] only once its bytes have been. A written chunk is good
//! for a restore, which verifies it anyway. But nothing is confirmed on its word, and one that an earlier agent
//! wrote is *in doubt* until it has been read back from the device. So is one whose file was not [kept open](super::unsynced).
//!
//! A copy whose path is [stale](TierPath::is_stale) confirms nothing, and changes no file.
//!
//! Methods that say that they block may do so for ever. The rest take only a lock that is never held for I/O.

use std::{
    fs::File,
    io::{self, ErrorKind},
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

use chainload_model::{ChunkId, ChunkSet};
use parking_lot::Mutex;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use crate::{
    Tier, crash,
    ledger::{contents::Contents, layout::DISK_ALIGN_BYTES},
    tiers::{
        coded::stored_len,
        extent::OpenFiles,
        files::{
            self, is_shortage, kind, measure_whole, open_existing, open_for_reading, open_for_writing, stat,
        },
        folders::{DATA, EMPTY_PART, Folders, MARKS},
        record::{RECORD, Record},
        root::TierPath,
        withdrawal::withdraw,
    },
};

pub(crate) const WRITTEN: u8 = 1;
const SYNCED: u8 = 2;
/// Its files have no pages of their own, so a range of one cannot be written out.
const OVERLAY_FILE_SYSTEM: u32 = 0x794c_7630;

pub(crate) struct DiskCopy {
    contents: Arc<Contents>,
    folders: Arc<Folders>,
    open_files: Arc<OpenFiles>,
    state: Mutex<State>,
    /// Held while marks are written, so that they never say more than `state` does.
    marking: Mutex<()>,
    /// Held for the whole of a sync. Linux reports a lost write once, so two could not both trust their answers.
    pub syncing: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// An unreadable chunk stays in it, until it is written anew or found rotten.
    synced: ChunkSet,
    /// Those that the sync under way covers.
    batch: ChunkSet,
    /// Their write may have been lost, with the error told to someone else.
    in_doubt: ChunkSet,
    /// Not held, since reading them failed. The error may pass, so they are tried again, also by the next agent.
    unreadable: ChunkSet,
    /// The last sync failed, so the same may have happened to the record or the marks.
    has_failed: bool,
    /// No later agent could use the copy, until a sync has written its record again.
    lacks_record: bool,
    /// See [`EMPTY_PART`].
    has_empty_part: bool,
    /// Goes up with each write, and with each step of a sync.
    steps: u64,
    /// What the folder occupies, unless it has been written since.
    occupied: Option<u64>,
    is_being_measured: bool,
}

impl DiskCopy {
    pub fn new(contents: Arc<Contents>, folders: Arc<Folders>, open_files: Arc<OpenFiles>) -> Self {
        let (state, marking, syncing) = Default::default();
        Self { contents, folders, open_files, state, marking, syncing }
    }

    /// Takes up what an earlier agent left. With no marks, any chunk that `data` reaches may be there.
    pub fn adopt(&self, marks: Option<&[u8]>, data_bytes: u64, occupied: u64) {
        let mut state = self.state.lock();
        state.occupied = Some(occupied);
        for id in (0..self.contents.manifest.chunk_count()).filter(|&id| self.start_of(id) < data_bytes) {
            match marks.and_then(|marks| marks.get(id as usize).copied()).unwrap_or(WRITTEN) {
                0 => continue,
                SYNCED => state.synced.insert(id),
                _ => state.in_doubt.insert(id),
            };
            self.contents.set_held(id, true);
        }
    }

    /// Blocks. The next sync makes it last.
    pub fn stage_empty_part(&self) -> io::Result<()> {
        self.open_fresh(|| open_for_writing(&self.path(EMPTY_PART))).map(|_| self.note_empty_part())
    }

    pub fn note_empty_part(&self) {
        self.state.lock().has_empty_part = true;
    }

    pub fn has_empty_part(&self) -> bool {
        self.state.lock().has_empty_part
    }

    /// All that it holds would survive a power cut.
    pub fn is_synced(&self) -> bool {
        self.has_synced(&self.contents.held())
    }

    /// These would, whatever is being written beside them.
    pub fn has_synced(&self, ids: &ChunkSet) -> bool {
        let state = self.state.lock();
        ids.is_subset(&state.synced) && !state.lacks_record && !self.folders.home().is_stale()
    }

    pub fn steps(&self) -> u64 {
        self.state.lock().steps
    }

    /// What the folder occupies. If that is not known, a thread finds out for a later call, if it `may_look`.
    pub fn occupied(self: &Arc<Self>, may_look: bool) -> Option<u64> {
        let mut state = self.state.lock();
        if may_look && state.occupied.is_none() && !state.is_being_measured {
            let copy = self.clone();
            let measure = move || {
                copy.measure();
                copy.state.lock().is_being_measured = false;
            };
            state.is_being_measured =
                thread::Builder::new().name("cache-measure".into()).spawn(measure).is_ok();
        }
        state.occupied
    }

    /// Blocks. Puts a verified chunk in its place, as it is or coded.
    pub fn write(&self, id: ChunkId, bytes: &[u8]) -> io::Result<()> {
        self.handle_write();
        self.state.lock().synced.remove(id);
        let (had_chunks, path) = (!self.contents.chunks.lock().held.is_empty(), self.path(DATA));
        // A new file would have holes where the marks say that chunks are.
        let data = match self.open_fresh(|| if had_chunks { open_existing(&path) } else { self.make_data() })
        {
            Err(error) if error.kind() == ErrorKind::NotFound => self.check_data().and(Err(error)),
            opened => opened,
        };
        let written = data.map(Arc::new).and_then(|data| {
            data.write_all_at(bytes, self.start_of(id))?;
            if !self.open_files.visit().is_ok_and(|_visit| self.open_files.unsynced.keep(&data)) {
                self.state.lock().in_doubt.insert(id);
            }
            Ok(())
        });
        self.handle_write();
        written
    }

    /// At its full length, since XFS gives a file that grows as much again in reserve, which would pass the cap.
    fn make_data(&self) -> io::Result<File> {
        let data = open_for_writing(&self.path(DATA))?;
        let len = self.contents.manifest.chunk_count().checked_sub(1).map_or(0, |last| self.end_of(last));
        // Only the writes must work.
        _ = data.set_len(len);
        Ok(data)
    }

    /// Blocks. The chunk has been written.
    pub fn mark(&self, id: ChunkId) -> io::Result<()> {
        let _marking = self.marking.lock();
        self.open_marks()?.write_all_at(&[WRITTEN], id.into())?;
        crash::point("chunk marked");
        self.state.lock().unreadable.remove(id);
        self.contents.set_held(id, true);
        Ok(())
    }

    /// Blocks. Returns whether any was held. A mark that cannot be cleared only costs another failed check.
    pub fn forget(&self, ids: &ChunkSet) -> bool {
        self.cease_to_hold(ids, 0, |state| {
            state.synced.remove_all(ids);
            state.unreadable.remove_all(ids);
        })
    }

    /// Blocks. Frees files that have been trimmed, once no power cut could bring back their marks.
    pub fn discard(&self, files: &[usize]) -> io::Result<()> {
        let of_files = || files.iter().map(|&file| self.contents.manifest.chunks_of_file(file));
        self.forget(&of_files().flatten().collect());
        // Another name may be a backup's, and opening such a file would unlink it.
        for name in [MARKS, DATA] {
            (self.path(name).symlink_metadata()?.nlink() == 1)
                .then_some(())
                .ok_or(ErrorKind::TooManyLinks)?;
        }
        let (_turn, marks) = (self.syncing.lock(), self.open_fresh(|| open_existing(&self.path(MARKS)))?);
        let were_vouching = changed_at(&self.path(DATA))? == marks.metadata()?.modified()?;
        of_files().try_for_each(|ids| marks.write_all_at(&vec![0; ids.len()], ids.start.into()))?;
        marks.sync_all()?;
        let data = self.open_fresh(|| open_existing(&self.path(DATA)))?;
        let freed = of_files().try_for_each(|ids| {
            let end = self.end_of(ids.end - 1).next_multiple_of(DISK_ALIGN_BYTES);
            punch_hole(&data, self.start_of(ids.start)..end)
        });
        if were_vouching {
            _ = changed_at(&self.path(DATA)).and_then(|time| marks.set_modified(time));
        }
        self.handle_write();
        self.measure();
        freed
    }

    /// Blocks. As [`Self::forget`], for a chunk that gave an error, and so may yet be there.
    pub fn put_off(&self, id: ChunkId) -> bool {
        self.cease_to_hold(&ChunkSet::from_iter([id]), WRITTEN, |state| _ = state.unreadable.insert(id))
    }

    pub fn unreadable(&self) -> ChunkSet {
        self.state.lock().unreadable.clone()
    }

    /// Blocks. An unreadable chunk has been read after all, and was right. Returns whether it is held for that.
    pub fn take_back(&self, id: ChunkId) -> bool {
        let _marking = self.marking.lock();
        let mut state = self.state.lock();
        if !state.unreadable.contains(id) || !self.contents.hold_unless_writing(id) {
            return false;
        }
        state.unreadable.remove(id);
        if !state.synced.contains(id) {
            state.in_doubt.insert(id);
        }
        true
    }

    fn cease_to_hold(&self, ids: &ChunkSet, mark: u8, note: impl FnOnce(&mut State)) -> bool {
        let _marking = self.marking.lock();
        let mut state = self.state.lock();
        let were_held = Vec::from_iter(ids.iter().filter(|&id| self.contents.set_held(id, false)));
        state.batch.remove_all(ids);
        state.in_doubt.remove_all(ids);
        note(&mut state);
        drop(state);
        if !were_held.is_empty()
            && let Ok(marks) = self.open_fresh(|| open_existing(&self.path(MARKS)))
        {
            _ = were_held.iter().try_for_each(|&id| marks.write_all_at(&[mark], id.into()));
        }
        !were_held.is_empty()
    }

    /// Blocks. Looks at the copy as the next agent would find it, and stops counting on what that would miss.
    pub fn check(&self) -> io::Result<()> {
        self.folders.renew_roots()?;
        self.folders.home().require_fresh().inspect_err(|_| _ = self.forget(&self.contents.held()))?;
        self.check_data()?;
        self.check_marks();
        let cause = match Record::read(&self.path(RECORD), Tier::Disk) {
            Ok(record) if record.digest == self.contents.manifest.digest() => return Ok(()),
            Ok(_) => ErrorKind::InvalidData.into(),
            Err(error) if is_shortage(&error) => return Err(error),
            Err(error) => error,
        };
        let is_news = !std::mem::replace(&mut self.state.lock().lacks_record, true);
        if is_news && !self.contents.held().is_empty() && self.open_files.visit().is_ok() {
            let model = self.contents.model().short();
            tracing::warn!(%model, %cause, "its record on disk is unusable, and is written again");
        }
        Ok(())
    }

    /// Blocks. Or the page cache would answer for the disk.
    pub fn uncache_record(&self) {
        _ = open_for_reading(&self.path(RECORD)).map(|file| fadvise(&file, 0, None, Advice::DontNeed));
    }

    /// Blocks. Forgets what has been deleted from under us, or cut off.
    fn check_data(&self) -> io::Result<()> {
        self.check_kept_data();
        let (held, data_bytes) = (self.contents.held(), data_bytes(self.folders.home())?);
        let gone: ChunkSet = held.iter().filter(|&id| self.ends_after(id, data_bytes)).collect();
        if !gone.is_empty() {
            let model = self.contents.model().short();
            tracing::warn!(%model, chunks = gone.len(), "its data on disk has been deleted or cut short");
            self.lose(|| gone);
        }
        Ok(())
    }

    /// Blocks. A sync of a file that has lost its place would say nothing of the one that has it.
    fn check_kept_data(&self) {
        let Some(kept) = self.open_files.unsynced.get() else { return };
        let both = kept.metadata().ok().zip(self.path(DATA).metadata().ok());
        if both.is_none_or(|(kept, found)| (kept.dev(), kept.ino()) != (found.dev(), found.ino())) {
            self.open_files.unsynced.take();
            let mut state = self.state.lock();
            let chunks = self.contents.chunks.lock();
            let unsynced = chunks.held.without(&state.synced);
            [&unsynced, &chunks.writing].into_iter().for_each(|ids| state.in_doubt.add_all(ids));
        }
    }

    /// Blocks. A chunk that has lost its mark may have lost its bytes too, as when an earlier copy is put back.
    fn check_marks(&self) {
        let (held, path) = (self.contents.held(), self.path(MARKS));
        let plain = stat(&path).ok().filter(|found| kind(found).is_file());
        let Some(Ok(marks)) = plain.map(|_| files::read(&path)) else { return };
        let unmarked: ChunkSet = held.iter().filter(|&id| marks.get(id as usize) == Some(&0)).collect();
        let mut state = self.state.lock();
        state.synced.remove_all(&unmarked);
        state.batch.remove_all(&unmarked);
        state.in_doubt.add_all(&unmarked);
    }

    /// Blocks. A coded chunk may end the file early. An error is left for a read to judge.
    fn ends_after(&self, id: ChunkId, data_bytes: u64) -> bool {
        let (chunk, start) = (self.contents.manifest.chunk(id), self.start_of(id));
        let stored = || stored_len(&open_for_reading(&self.path(DATA))?, start, chunk);
        let passes = |len: u64| start + len > data_bytes;
        start >= data_bytes || passes(chunk.len.into()) && stored().is_ok_and(passes)
    }

    /// The first step of a sync. Returns the bytes of `data` that it must cover, and the chunks to be read back.
    pub fn begin_sync(&self) -> (std::ops::Range<u64>, ChunkSet) {
        let mut state = self.state.lock();
        state.batch = self.contents.held().without(&state.synced);
        let end_of = |id| self.end_of(id);
        let range = state.batch.min().map_or(0, |id| self.start_of(id))..state.batch.max().map_or(0, end_of);
        (range, state.batch.common(&state.in_doubt))
    }

    /// Blocks. Sends a part of `data` to the device. Returns false if the file system cannot do that.
    pub fn write_out(&self, start: u64, len: u64) -> io::Result<bool> {
        self.flush_with(self.open_files.unsynced.get(), |data| write_out(data, start, len))
    }

    /// Blocks.
    pub fn sync_data(&self) -> io::Result<()> {
        self.flush_with(self.open_files.unsynced.take(), File::sync_all)
    }

    /// The chunk has been read back from the device, and was right.
    pub fn handle_proof(&self, id: ChunkId) {
        let mut state = self.state.lock();
        state.in_doubt.remove(id);
        state.steps += 1;
    }

    /// Blocks. The last step: what leads to the data, and then the marks that vouch for it.
    pub fn end_sync(&self) -> io::Result<()> {
        let (home, mut state) = (self.folders.home(), self.state.lock());
        let rewrites_record = std::mem::replace(&mut state.has_failed, true) || state.lacks_record;
        drop(state);
        if rewrites_record {
            self.rewrite_record()?;
        }
        open_for_reading(&self.path(RECORD))?.sync_all()?;
        crash::point("file synced");
        File::open(home)?.sync_all()?;
        home.sync_root()?;
        let marking = self.marking.lock();
        let (held, mut state) = (self.contents.held(), self.state.lock());
        let State { batch, in_doubt, synced, unreadable, .. } = &mut *state;
        batch.remove_all(in_doubt);
        let mark = |id| {
            if held.contains(id) && (batch.contains(id) || synced.contains(id)) {
                SYNCED
            } else {
                WRITTEN * u8::from(held.contains(id) || unreadable.contains(id))
            }
        };
        let marks = Vec::from_iter((0..self.contents.manifest.chunk_count()).map(mark));
        drop(state);
        let file = self.open_marks()?;
        file.write_all_at(&marks, 0)?;
        // For `marks_of`. A failure only makes the next agent read the copy through.
        _ = changed_at(&self.path(DATA)).and_then(|time| file.set_modified(time));
        drop(marking);
        file.sync_all()?;
        self.measure();
        let mut state = self.state.lock();
        let batch = std::mem::take(&mut state.batch);
        state.synced.add_all(&batch);
        state.has_failed = false;
        state.lacks_record &= !rewrites_record;
        Ok(())
    }

    /// An evicted copy must stay without one, even if it is evicted meanwhile.
    fn rewrite_record(&self) -> io::Result<()> {
        let _visit = self.open_files.visit()?;
        self.folders.home().require_fresh()?;
        Record::of(&self.contents).write(&self.path(RECORD), Tier::Disk)?;
        self.open_files.visit().map(drop).inspect_err(|_| _ = withdraw(self.folders.home()))
    }

    /// A failure does not say which bytes were lost, and the next try would pass without writing them.
    pub fn flush_with<T>(
        &self,
        kept: Option<Arc<File>>,
        flush: impl FnOnce(&File) -> io::Result<T>,
    ) -> io::Result<T> {
        // The open file keeps its room, so an eviction must not count that as free until it is closed.
        let _visit = self.open_files.visit()?;
        let data = kept.map_or_else(|| open_for_reading(&self.path(DATA)).map(Arc::new), Ok)?;
        let flushed = flush(&data);
        if flushed.is_err() {
            self.open_files.unsynced.take();
            self.lose(|| self.contents.held().without(&self.state.lock().synced));
        }
        self.state.lock().steps += 1;
        flushed
    }

    /// What is being written just now may be hit too, and is marked later.
    fn lose(&self, lost: impl FnOnce() -> ChunkSet) {
        let writing = self.contents.chunks.lock().writing.clone();
        self.forget(&lost());
        self.state.lock().in_doubt.add_all(&writing);
    }

    fn measure(&self) {
        let (steps, occupied) = (self.steps(), measure_whole(self.folders.home()));
        let mut state = self.state.lock();
        if state.steps == steps {
            state.occupied = occupied;
        }
    }

    fn handle_write(&self) {
        let mut state = self.state.lock();
        (state.steps, state.occupied) = (state.steps + 1, None);
    }

    /// Root may have deleted them.
    fn open_marks(&self) -> io::Result<File> {
        self.open_fresh(|| match open_existing(&self.path(MARKS)) {
            Err(error) if error.kind() == ErrorKind::NotFound => open_for_writing(&self.path(MARKS)),
            opened => opened,
        })
    }

    /// The file is this copy's, and not a namesake's in another root.
    fn open_fresh(&self, open: impl FnOnce() -> io::Result<File>) -> io::Result<File> {
        let home = self.folders.home();
        let file = home.require_fresh().and_then(|()| open())?;
        home.require_fresh().map(|()| file)
    }

    fn start_of(&self, id: ChunkId) -> u64 {
        let chunk = self.contents.manifest.chunk(id);
        self.folders.start_in_data(chunk.file) + chunk.offset
    }

    fn end_of(&self, id: ChunkId) -> u64 {
        self.start_of(id) + u64::from(self.contents.manifest.chunk(id).len)
    }

    fn path(&self, name: &str) -> TierPath {
        self.folders.home().join(name)
    }
}

/// Blocks. Marks vouch only for the very file that was synced, whose time of change they then bear. Beside any other, as in a
/// backup that may have read the two at different times, each chunk is in doubt.
pub(crate) fn marks_of(folder: &TierPath) -> io::Result<Vec<u8>> {
    let (path, data) = (folder.join(MARKS), folder.join(DATA));
    let mut marks = files::read(&path)?;
    if changed_at(&data).ok() != Some(path.symlink_metadata()?.modified()?) {
        marks.iter_mut().for_each(|mark| *mark = (*mark).min(WRITTEN));
    }
    Ok(marks)
}

/// Blocks.
pub(crate) fn punch_hole(file: &File, range: std::ops::Range<u64>) -> io::Result<()> {
    Ok(fallocate(
        file,
        FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
        range.start,
        range.end - range.start,
    )?)
}

/// No copy of a file can be given this time.
fn changed_at(path: &TierPath) -> io::Result<SystemTime> {
    let found = path.symlink_metadata()?;
    Ok(SystemTime::UNIX_EPOCH + Duration::new(found.ctime().max(0) as u64, found.ctime_nsec() as u32))
}

/// Blocks. No chunk starts past this. What is not a plain file is left for a read to judge.
pub(crate) fn data_bytes(folder: &TierPath) -> io::Result<u64> {
    match stat(&folder.join(DATA)) {
        Ok(found) if kind(&found).is_file() => Ok(found.st_size as u64),
        Ok(_) => Ok(u64::MAX),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        Err(error) => Err(error),
    }
}

/// Not `msync`, which btrfs takes to mean the whole file.
#[allow(unsafe_code, reason = "rustix lacks this call")]
pub(crate) fn write_out(file: &File, start: u64, len: u64) -> io::Result<bool> {
    if rustix::fs::fstatfs(file).is_ok_and(|found| found.f_type as u32 == OVERLAY_FILE_SYSTEM) {
        return Ok(false);
    }
    let flags =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes no pointer, and the descriptor is open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), start as _, len as _, flags) } == 0 {
        return Ok(true);
    }
    let error = io::Error::last_os_error();
    let is_unsupported =
        matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EINVAL | libc::EOPNOTSUPP | libc::EPERM));
    if is_unsupported { Ok(false) } else { Err(error) }
}
