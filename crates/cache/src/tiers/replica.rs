//! One copy of a version: its files, and which of its chunks are verified.
//!
//! [`super::creation`] says what its folder holds.
//!
//! A killed agent loses only the chunks it had not marked. On disk, power loss and rot can falsify a mark, so every
//! chunk is verified on its way back. [`super::disk_copy`] knows which of them are durable.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    io,
    ops::Deref,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use chainload_model::{ChunkId, ChunkSet, Part};
use chainload_watchdog::Watchdog;
use parking_lot::Mutex;

use crate::{
    Device, Extent, Region, SharedMemory, Tier, crash,
    ledger::{backend::StoredReplica, contents::Contents},
    tiers::{
        disk_copy::DiskCopy,
        extent::OpenFiles,
        files::{kind, open_existing, open_for_writing, stat},
        folders::{Folders, MARKS},
        immutable::Immutable,
        model_dir::ModelDir,
        open::Tiers,
        part_folder::PartFolder,
        readers_view::Flaw,
        root::TierPath,
    },
};

/// Unfinished files kept open between chunks, for each replica being filled. Chunks come roughly in order.
const KEPT_REGIONS: usize = 128;
/// Exists from when a rotten chunk is found in memory until all the others have been checked.
pub(crate) const REVERIFYING: &str = "reverifying";
/// Exists in a copy in the accelerator while it may have files that it took from a spread one.
pub(crate) const RISING: &str = "rising";

pub struct Replica {
    contents: Arc<Contents>,
    pub(crate) folders: Arc<Folders>,
    pub(crate) model_dir: ModelDir,
    /// In memory: the whole version's, and then the others in the order in which they were last asked for.
    part_folders: Mutex<Vec<Arc<PartFolder>>>,
    /// Set if that is where it lies.
    pub(crate) on_disk: Option<Arc<DiskCopy>>,
    /// Held while copying from other replicas, so that whoever comes second finds the work done.
    pub copying: Mutex<()>,
    /// Its present load has copied what the node had for it.
    pub(crate) is_restored: AtomicBool,
    /// Its loads that may yet rebuild chunks from another version.
    pub(crate) rebuilders: AtomicU32,
    /// Rotten chunks that peers have asked for, since it was last checked whole.
    pub rot_met: AtomicU32,
    /// Chunks in memory that must be checked before another reader is given the replica.
    pub(crate) suspects: Mutex<ChunkSet>,
    /// Files that were not ready for readers when their last chunk landed. A thread runs while there are any.
    pub(crate) unready: Mutex<VecDeque<usize>>,
    /// An earlier agent left it in memory, and a thread has yet to hash it.
    pub(crate) is_newly_adopted: AtomicBool,
    /// Held while checking any of those, or sealing.
    pub(crate) checking: Mutex<()>,
    /// Awaited before taking a thread to ready it for readers, so that they take one between them.
    pub(crate) turn: Arc<tokio::sync::Mutex<()>>,
    /// When the latest look at all its files began, for a reader that was ending. Held during one.
    pub(crate) last_look: Arc<tokio::sync::Mutex<Option<std::time::Instant>>>,
    /// Its memory's file system filled up, below the cap, and it has not been sealed since.
    pub(super) ran_out: AtomicBool,
    /// The writes that have found it so.
    pub(crate) times_full: AtomicU32,
    /// The agent has been forbidden to write or mend it, as by `chattr +i`, and has not sealed it since.
    pub(super) is_forbidden: AtomicBool,
    pub(crate) immutable: Immutable,
    pub(crate) open_files: Arc<OpenFiles>,
    pub(super) still_open: Arc<super::still_open::StillOpen>,
    /// The last look for other processes that have its files open, if it found any.
    pub(super) last_opened: Mutex<Option<(std::time::Instant, crate::ledger::backend::Opened)>>,
    pub(super) links: Option<TierPath>,
    accel: Arc<dyn Device>,
    pub(super) watchdog: Arc<Watchdog>,
    regions: Mutex<BTreeMap<usize, Arc<dyn Region>>>,
    /// Open while a replica in memory is being filled.
    marks: Mutex<Option<File>>,
    pub(super) is_created: Mutex<bool>,
}

impl Replica {
    /// Touches no file. Every tier of the layout is on.
    pub fn new(contents: Contents, tiers: &Tiers) -> Self {
        let contents = Arc::new(contents);
        let folders = Arc::new(Folders::new(contents.clone(), tiers));
        let open_files = Arc::<OpenFiles>::default();
        let replica = Self {
            model_dir: ModelDir::new(contents.clone(), folders.clone(), tiers),
            part_folders: Mutex::default(),
            on_disk: contents
                .is_on_disk()
                .then(|| Arc::new(DiskCopy::new(contents.clone(), folders.clone(), open_files.clone()))),
            contents,
            folders,
            copying: Mutex::default(),
            is_restored: AtomicBool::new(false),
            rebuilders: AtomicU32::new(0),
            rot_met: AtomicU32::new(0),
            suspects: Mutex::default(),
            unready: Mutex::default(),
            is_newly_adopted: AtomicBool::new(false),
            checking: Mutex::default(),
            turn: Arc::default(),
            last_look: Arc::default(),
            ran_out: AtomicBool::new(false),
            times_full: AtomicU32::new(0),
            is_forbidden: AtomicBool::new(false),
            immutable: Immutable::new(tiers.gate.clone()),
            open_files,
            still_open: tiers.still_open.clone(),
            last_opened: Mutex::default(),
            links: tiers.links().cloned(),
            accel: tiers.accel.clone(),
            watchdog: tiers.watchdog.clone(),
            regions: Mutex::default(),
            marks: Mutex::default(),
            is_created: Mutex::new(false),
        };
        replica.folder_of(&replica.whole);
        replica
    }

    pub fn home(&self) -> &TierPath {
        self.folders.home()
    }

    /// Touches no file.
    pub(crate) fn folder_of(&self, part: &Arc<Part>) -> Arc<PartFolder> {
        let mut all = self.part_folders.lock();
        let folder = all.extract_if(.., |it| it.part == *part).next().unwrap_or_else(|| {
            let (gate, top) = (self.immutable.gate.clone(), self.links.clone());
            Arc::new(PartFolder::new(part.clone(), &self.contents, &self.folders, gate, top))
        });
        if !self.is_on_disk() {
            let at = if part.is_whole() { 0 } else { all.len() };
            all.insert(at, folder.clone());
        }
        folder
    }

    pub(crate) fn part_folders(&self) -> impl Iterator<Item = Arc<PartFolder>> + use<> {
        self.part_folders.lock().clone().into_iter()
    }

    /// While its part has no claim. Returns whether the folder has gone.
    /// Its hard links go first. That may need the gate, and is then left to a thread.
    pub(crate) fn remove_folder(self: &Arc<Self>, folder: &Arc<PartFolder>) -> bool {
        if let Some(links) = folder.links.as_ref().filter(|it| it.has_files() && it.give_up()) {
            match self.checking.try_lock().filter(|_| self.immutable.is_clear()) {
                Some(_turn) => links.empty(self),
                None => {
                    let (replica, folder) = (self.clone(), folder.clone());
                    let empty = move || {
                        let _turn = replica.checking.lock();
                        folder.links.iter().for_each(|links| links.empty(&replica));
                    };
                    if std::thread::Builder::new().name("cache-unlink".into()).spawn(empty).is_err() {
                        links.keep();
                    }
                }
            }
        }
        if folder.links.as_ref().is_some_and(|it| it.has_files()) {
            return false;
        }
        folder.remove().map(|()| self.part_folders.lock().retain(|it| it.part != folder.part)).is_ok()
    }

    pub(crate) fn holders(&self) -> Vec<crate::Holder> {
        let mut holders = Vec::from_iter(self.part_folders().flat_map(|it| it.leases().holders()));
        holders.sort_by_key(|holder| holder.pid);
        holders.dedup();
        holders
    }

    /// Takes a whole file from another copy in the same tier. It is hashed before a reader gets it.
    pub(crate) fn take_file(&self, source: &Self, file: usize) -> io::Result<()> {
        let chunks = self.manifest.chunks_of_file(file);
        if self.layout.home == Tier::Accel {
            open_for_writing(&self.home().join(RISING))?;
        }
        // First, since the next agent forgets the marks of a file that is not there.
        self.open_marks()?.write_all_at(&vec![1; chunks.len()], chunks.start.into())?;
        source.allow_changes(&[file])?;
        self.immutable.allow_another_file(&self.model_dir)?;
        self.model_dir.take(&source.model_dir, file)?;
        source.open_files.handle_departure(file);
        _ = source.open_marks().and_then(|it| it.write_all_at(&vec![0; chunks.len()], chunks.start.into()));
        self.set_file_held(file, true);
        Ok(())
    }

    /// For a file that has been trimmed.
    pub(super) fn discard(&self, file: usize) -> io::Result<()> {
        let chunks = self.manifest.chunks_of_file(file);
        self.regions.lock().remove(&file);
        self.open_marks()?.write_all_at(&vec![0; chunks.len()], chunks.start.into())?;
        crash::point("trimmed file unmarked");
        self.still_open.look_through(self.layout.tier_of(file), &self.folders.in_model(file));
        let outcome = self.model_dir.discard(file);
        // Even a failure may have taken its name.
        self.open_files.handle_departure(file);
        outcome?;
        self.forget_writes(file);
        self.announce(file);
        Ok(())
    }

    pub(crate) fn is_safely_whole(&self) -> bool {
        self.safely_holds(&self.whole)
    }

    /// Durably, if it is on disk.
    pub(crate) fn safely_holds(&self, part: &Part) -> bool {
        self.holds_part(part) && self.on_disk.as_ref().is_none_or(|copy| copy.has_synced(part.chunks()))
    }

    pub fn region(&self, file: usize) -> io::Result<Arc<dyn Region>> {
        let mut regions = self.regions.lock();
        if let Some(region) = regions.get(&file) {
            return Ok(region.clone());
        }
        if !self.is_on_disk() && stat(&self.folders.in_model(file)).is_ok_and(|it| kind(&it).is_file()) {
            self.tell_readers(file, Flaw::GivenAway);
            // A flag that nobody may clear is root's, and its folder is set aside. A gate may come back.
            self.allow_changes(&[file])
                .or_else(|it| if it.kind() == io::ErrorKind::PermissionDenied { Ok(()) } else { Err(it) })?;
        }
        _ = self.immutable.allow_another_file(&self.model_dir);
        let device = if self.layout.tier_of(file) == Tier::Accel { &*self.accel } else { &SharedMemory };
        let region = match self.model_dir.open_region(file, device) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let path = self.model_dir.place(file);
                tracing::warn!(?path, "a model's file may have been changed, so it is opened again");
                self.model_dir.open_region(file, device)
            }
            opened => opened,
        }?;
        if regions.len() >= KEPT_REGIONS {
            // One that is being written would be closed later, by its writer.
            let idle = regions.iter().find(|(_, it)| Arc::strong_count(it) == 1).map(|(&file, _)| file);
            if let Some((file, region)) = idle.and_then(|file| regions.remove_entry(&file)) {
                self.model_dir.close_region(file, region);
            }
        }
        regions.insert(file, region.clone());
        Ok(region)
    }

    /// Keeps writers from a file while `work` is done. `None` if it has some.
    pub(crate) fn unless_writing<T>(&self, file: usize, work: impl FnOnce() -> T) -> Option<T> {
        let regions = self.regions.lock();
        let slots = self.chunks.lock().writing.range_cardinality(self.manifest.chunks_of_file(file));
        (slots == 0 && !regions.contains_key(&file)).then(work)
    }

    /// Ends the filling of a file that stays unfinished, unless a slot is at work on it.
    pub(crate) fn close_if_idle(&self, file: usize) {
        let mut regions = self.regions.lock();
        if self.chunks.lock().writing.range_cardinality(self.manifest.chunks_of_file(file)) == 0 {
            regions.remove(&file).into_iter().for_each(|region| self.model_dir.close_region(file, region));
        }
    }

    pub(super) fn end_filling(&self) {
        self.is_restored.store(false, Relaxed);
        *self.marks.lock() = None;
        let regions = std::mem::take(&mut *self.regions.lock());
        regions.into_iter().for_each(|(file, region)| self.model_dir.close_region(file, region));
    }

    /// The chunk's bytes are verified and in place. Returns its file if that is now whole, yet not ready for readers.
    pub fn mark(&self, id: ChunkId) -> io::Result<Option<usize>> {
        if let Some(copy) = &self.on_disk {
            return copy.mark(id).map(|()| None);
        }
        let mut marks = self.marks.lock();
        match &mut *marks {
            Some(marks) => marks,
            closed => closed.insert(self.open_marks()?),
        }
        .write_all_at(&[1], id.into())?;
        crash::point("chunk marked");
        let file = self.manifest.chunk(id).file;
        let chunks = self.manifest.chunks_of_file(file);
        let ends_file = !self.is_on_disk()
            && self.chunks.lock().held.range_cardinality(chunks.clone()) + 1 == chunks.len() as u64;
        if !ends_file {
            self.set_held(id, true);
            return Ok(None);
        }
        drop(marks);
        // Unmapped outside both locks.
        let region = self.regions.lock().remove(&file);
        region.into_iter().for_each(|region| self.model_dir.close_region(file, region));
        let is_finished =
            self.model_dir.tracker.is_watched(file) && self.model_dir.finish(file).unwrap_or(false);
        self.set_held(id, true);
        self.announce(file);
        Ok((!is_finished).then_some(file))
    }

    /// Due whenever a file may have been finished, or ceased to be.
    pub(crate) fn announce(&self, file: usize) {
        for folder in self.part_folders().filter(|it| it.part.place_of(file).is_some()) {
            folder.gate.announce(file);
            folder.early.update(file, || self.is_ready(file));
        }
    }

    pub(crate) fn open_early(&self, PartFolder { part, gate, early, .. }: &PartFolder) -> io::Result<()> {
        // Placeholders are about to replace those.
        if self.is_leased() {
            let left = part.files().iter().filter(|&&file| self.model_dir.is_left_to_readers(file));
            left.for_each(|&file| self.tell_readers(file, Flaw::GivenAway));
        }
        self.model_dir.tree.open().and_then(|()| self.model_dir.list_missing(part))?;
        gate.open()?;
        // A short load may have ended meanwhile.
        if self.holds_part(part) {
            gate.allow_bypass();
        }
        early.open(part.files(), |file| self.is_ready(file))
    }

    fn is_ready(&self, file: usize) -> bool {
        self.holds_file(file) && self.model_dir.tracker.is_finished(file)
    }

    /// The ledger undoes a load that ran out of memory, and drops a copy that cannot be written unless it is pinned.
    pub(crate) fn handle_write_error(&self, error: &io::Error) {
        use io::ErrorKind::{OutOfMemory, PermissionDenied, QuotaExceeded, StorageFull};
        match error.kind() {
            _ if self.is_on_disk() => {}
            StorageFull | QuotaExceeded | OutOfMemory => {
                self.ran_out.store(true, Relaxed);
                self.times_full.fetch_add(u32::from(error.kind() == StorageFull), Relaxed);
            }
            PermissionDenied => self.is_forbidden.store(true, Relaxed),
            _ => {}
        }
    }

    pub(crate) fn handle_seal(&self) {
        [&self.ran_out, &self.is_forbidden].into_iter().for_each(|it| it.store(false, Relaxed));
    }

    /// Returns whether it was held. A mark that cannot be cleared only costs another failed check.
    pub fn forget(&self, id: ChunkId) -> bool {
        if let Some(copy) = &self.on_disk {
            return copy.forget(&ChunkSet::from_iter([id]));
        }
        let (file, flaw) = (self.manifest.chunk(id).file, self.flaw_for_readers(id));
        // First, so that no crash leaves them untold, and none finds the file missing and then succeeds.
        let tell = || {
            flaw.inspect(|&flaw| self.tell_readers(file, flaw));
            self.tell_readers_of_ranges(id);
        };
        tell();
        self.allow_mending(file);
        let _ = open_existing(&self.home().join(MARKS)).and_then(|marks| marks.write_all_at(&[0], id.into()));
        // If this fails, so does the load that would mend the file.
        _ = self.model_dir.withdraw(file);
        // It may be of a file that is no longer in its place.
        self.regions.lock().remove(&file);
        let was_held = self.set_held(id, false);
        self.announce(file);
        // Until now it could still be offered.
        tell();
        was_held
    }

    pub fn extent(&self, id: ChunkId) -> io::Result<Extent> {
        let chunk = self.manifest.chunk(id);
        self.folders.while_in_place(chunk.file, |path, start| {
            self.open_files.extent(&path, self.layout.tier_of(chunk.file), start, chunk)
        })
    }

    /// Root may have deleted them, and a missing mark only costs the next agent that chunk.
    fn open_marks(&self) -> io::Result<File> {
        let path = self.home().join(MARKS);
        match open_existing(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => open_for_writing(&path),
            opened => opened,
        }
    }
}

impl Deref for Replica {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.contents
    }
}
