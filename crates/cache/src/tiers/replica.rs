//! One copy of a version: its files, and which of its chunks are verified.
//!
//! It has a folder `<digest>.<id>` in each tier that it uses. The one in its home tier holds:
//!
//! - `record`: the manifest and the layout;
//! - `marks`: a byte for each chunk, set only after the chunk is verified and written, and then the
//!   fingerprints of [`super::tracking`];
//! - in memory, the leases and `model/`, where files in the other tier appear as links;
//! - if a reader has started early, the links of [`super::early`];
//! - on disk, `data`: all the files end to end.
//!
//! A killed agent loses only the chunks it had not marked. On disk the marks are hints, since power
//! loss and rot can falsify them: every chunk is verified on its way back.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Deref,
    os::unix::fs::{DirBuilderExt, FileExt},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Instant,
};

use chainload_model::{ChunkId, ChunkSet};
use chainload_watchdog::Watchdog;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    Device, Extent, Region, SharedMemory, Tier, crash,
    leases::Leases,
    ledger::{
        backend::StoredReplica,
        contents::Contents,
        layout::{DISK_ALIGN_BYTES, extent_list_bytes},
        links::MODEL,
    },
    space::Space,
    tiers::{
        Tiers,
        early::Arrivals,
        extent::OpenFiles,
        files::{make_dirs, measure_whole, open_existing, open_for_writing, own_file},
        model_dir::SCRATCH,
        record::{BOOT, RECORD, Record},
        removal::Removal,
        root::TierPath,
        tracking::Tracker,
    },
};

/// Unfinished files kept open between chunks, for each replica being filled. Chunks come roughly in order.
const KEPT_REGIONS: usize = 128;
pub(crate) const MARKS: &str = "marks";
/// Exists from when a rotten chunk is found in memory until all the others have been checked.
pub(crate) const REVERIFYING: &str = "reverifying";
pub(crate) const DATA: &str = "data";

pub struct Replica {
    contents: Contents,
    /// Held while copying from other replicas, so that whoever comes second finds the work done.
    pub copying: Mutex<()>,
    /// Rotten chunks that peers have asked for, since it was last checked whole.
    pub rot_met: AtomicU32,
    /// Chunks in memory that must be checked before another reader is given the replica.
    pub(crate) suspects: Mutex<ChunkSet>,
    /// Held while checking them, or sealing.
    pub(crate) checking: Mutex<()>,
    /// Awaited before taking a thread to ready it for readers, so that they take one between them. Says when
    /// the last sealing began.
    pub(crate) turn: Arc<tokio::sync::Mutex<Option<Instant>>>,
    /// As many as there were leases at the last sweep, so that an offer costs the same however many there are.
    pub(crate) offers_until_sweep: Mutex<usize>,
    /// Its memory's file system filled up, below the cap.
    ran_out: AtomicBool,
    pub(crate) arrivals: watch::Sender<Arrivals>,
    pub(crate) tracker: Tracker,
    /// The fingerprint of the model's folders, as they were last sealed.
    pub(super) closed_folders: Mutex<Option<u64>>,
    open_files: Arc<OpenFiles>,
    links: Option<TierPath>,
    dirs: [Option<TierPath>; 3],
    accel: Arc<dyn Device>,
    watchdog: Arc<Watchdog>,
    /// On disk, where each file starts in `data`.
    starts: Vec<u64>,
    regions: Mutex<BTreeMap<usize, Arc<dyn Region>>>,
    /// Open while the replica is being filled.
    marks: Mutex<Option<File>>,
    folder: Mutex<Folder>,
}

struct Folder {
    created: bool,
    pinned: bool,
}

impl Replica {
    /// Touches no file. Every tier of the layout is on.
    pub fn new(contents: Contents, pinned: bool, tiers: &Tiers) -> Self {
        let Contents { id, manifest, layout, .. } = &contents;
        let mut dirs = [None, None, None];
        for tier in layout.tiers() {
            dirs[tier as usize] =
                tiers.root(tier).map(|root| root.join(format!("{}.{id}", manifest.digest())));
        }
        let sizes = manifest.files().iter().map(|file| file.size.next_multiple_of(DISK_ALIGN_BYTES));
        let starts = sizes.scan(0, |end, size| Some(std::mem::replace(end, *end + size))).collect();
        let folder = Folder { created: false, pinned };
        let marks = dirs[layout.home as usize].as_ref().expect("its tier is on").join(MARKS);
        let tracker =
            Tracker::new(tiers.watcher.clone(), layout.files.len(), marks, manifest.chunk_count().into());
        Self {
            contents,
            tracker,
            closed_folders: Mutex::default(),
            copying: Mutex::default(),
            rot_met: AtomicU32::new(0),
            suspects: Mutex::default(),
            checking: Mutex::default(),
            turn: Arc::default(),
            offers_until_sweep: Mutex::default(),
            ran_out: AtomicBool::new(false),
            arrivals: watch::Sender::default(),
            open_files: Arc::default(),
            links: tiers.links().cloned(),
            dirs,
            accel: tiers.accel.clone(),
            watchdog: tiers.watchdog.clone(),
            starts,
            regions: Mutex::default(),
            marks: Mutex::default(),
            folder: Mutex::new(folder),
        }
    }

    pub fn home(&self) -> &TierPath {
        self.dir(self.layout.home)
    }

    pub fn model_dir(&self) -> TierPath {
        self.home().join(MODEL)
    }

    pub(crate) fn leases(&self) -> Option<Leases<'_>> {
        (!self.is_on_disk()).then(|| Leases(self.home()))
    }

    /// Where a file's bytes are, and at what offset they start.
    pub fn locate(&self, file: usize) -> (TierPath, u64) {
        match self.layout.files[file] {
            Tier::Disk => (self.home().join(DATA), self.starts[file]),
            tier => (self.dir(tier).join(MODEL).join(&self.manifest.files()[file].path), 0),
        }
    }

    /// Makes the home folder, once. In memory the replica exists when its lease file does.
    pub fn create(&self) -> io::Result<()> {
        let mut folder = self.folder.lock();
        if folder.created {
            return Ok(());
        }
        for dir in self.dirs.iter().flatten() {
            dir.renew_root()?;
            // Readers pass through, but must not see the names of each other's leases.
            fs::DirBuilder::new().recursive(true).mode(0o711).create(dir)?;
        }
        for tier in self.layout.tiers().filter(|&tier| tier != self.layout.home) {
            Leases(self.dir(tier)).refer_to(self.home().shown_root())?;
        }
        crash::point("folder made");
        let marks = vec![0; self.manifest.chunk_count() as usize];
        open_for_writing(&self.home().join(MARKS))?.write_all_at(&marks, 0)?;
        crash::point("marks cleared");
        let (name, boot, files) = (self.name.clone(), BOOT.clone(), self.layout.files.clone());
        let record =
            Record { name, boot, files, digest: self.manifest.digest(), manifest: self.manifest.encode() };
        record.write(&self.home().join(RECORD), self.layout.home)?;
        crash::point("record written");
        self.write_pin(folder.pinned)?;
        if let Some(leases) = self.leases() {
            make_dirs(&self.model_dir())?;
            leases.begin()?;
        }
        folder.created = true;
        Ok(())
    }

    /// Takes up a folder that an earlier agent made. Returns whether it was pinned.
    pub fn adopt(&self, marks: &[u8]) -> bool {
        for (id, _) in (0..self.manifest.chunk_count()).zip(marks).filter(|&(_, &mark)| mark != 0) {
            self.set_held(id, true);
        }
        if !self.is_on_disk() {
            self.dirs.iter().flatten().for_each(|dir| _ = fs::remove_file(dir.join(SCRATCH)));
            for file in (0..self.layout.files.len()).filter(|&file| self.has_begun(file)) {
                let place = self.locate(file).0;
                self.tracker.adopt(file, &place, marks);
                if own_file(&place).is_none_or(|found| found.len() < self.manifest.files()[file].size) {
                    self.manifest.chunks_of_file(file).for_each(|id| _ = self.forget(id));
                }
            }
        }
        if self.home().join(REVERIFYING).exists() {
            *self.suspects.lock() = self.held();
        }
        let mut folder = self.folder.lock();
        (folder.created, folder.pinned) = (true, self.home().join("pinned").exists());
        folder.pinned
    }

    pub fn set_pinned(&self, pinned: bool) -> io::Result<()> {
        let mut folder = self.folder.lock();
        folder.pinned = pinned;
        match folder.created.then(|| self.write_pin(pinned)) {
            // Unless it is being removed meanwhile.
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    pub fn region(&self, file: usize) -> io::Result<Arc<dyn Region>> {
        let mut regions = self.regions.lock();
        if let Some(region) = regions.get(&file) {
            return Ok(region.clone());
        }
        let device = if self.layout.files[file] == Tier::Accel { &*self.accel } else { &SharedMemory };
        let region = self.open_region(file, device)?;
        if regions.len() == KEPT_REGIONS {
            regions.pop_first();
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

    /// The chunk's bytes are verified and in place.
    pub fn mark(&self, id: ChunkId) -> io::Result<()> {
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
            return Ok(());
        }
        drop(marks);
        // Unmapped outside both locks.
        let region = self.regions.lock().remove(&file);
        drop(region);
        // Sealing hashes and finishes any file that is not finished here, such as one that was mended.
        if self.tracker.is_intact(file, &self.locate(file).0) {
            let _ = self.finish(file);
        }
        self.set_held(id, true);
        // If this fails, the file opens once the version is whole.
        let _ = self.update_gate(file);
        Ok(())
    }

    /// Memory that is full would stay full if the load that filled it kept its chunks.
    pub(crate) fn handle_write_error(&self, error: &io::Error) {
        use io::ErrorKind::{OutOfMemory, QuotaExceeded, StorageFull};
        if !self.is_on_disk() && matches!(error.kind(), StorageFull | QuotaExceeded | OutOfMemory) {
            self.ran_out.store(true, Relaxed);
        }
    }

    pub(crate) fn has_run_out(&self) -> bool {
        self.ran_out.load(Relaxed) && !self.is_complete()
    }

    /// Returns whether it was held. A mark that cannot be cleared only costs another failed check.
    pub fn forget(&self, id: ChunkId) -> bool {
        let _ = self.open_marks().and_then(|marks| marks.write_all_at(&[0], id.into()));
        let file = self.manifest.chunk(id).file;
        self.tracker.abandon(file);
        // It may be of a file that is no longer in its place.
        self.regions.lock().remove(&file);
        let was_held = self.set_held(id, false);
        let _ = self.update_gate(file);
        was_held
    }

    pub fn extent(&self, id: ChunkId) -> io::Result<Extent> {
        let chunk = self.manifest.chunk(id);
        let (path, start) = self.locate(chunk.file);
        self.open_files.extent(
            path.to_path_buf(),
            self.layout.files[chunk.file],
            start + chunk.offset,
            chunk.len,
        )
    }

    /// Makes a disk replica survive power loss.
    pub fn sync(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.home())? {
            File::open(entry?.path())?.sync_all()?;
            crash::point("file synced");
        }
        self.home().ancestors().take(2).try_for_each(|dir| File::open(dir)?.sync_all())
    }

    pub(crate) fn dir(&self, tier: Tier) -> &TierPath {
        self.dirs[tier as usize].as_ref().expect("a layout uses only tiers that are on")
    }

    pub(crate) fn links(&self) -> &TierPath {
        self.links.as_ref().expect("a replica in memory has a tier there")
    }

    fn open_marks(&self) -> io::Result<File> {
        open_existing(&self.home().join(MARKS))
    }

    fn write_pin(&self, pinned: bool) -> io::Result<()> {
        let path = self.home().join("pinned");
        match pinned {
            true => open_for_writing(&path).map(drop),
            false if path.exists() => fs::remove_file(path),
            false => Ok(()),
        }
    }
}

impl Deref for Replica {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.contents
    }
}

impl StoredReplica for Replica {
    type Removal = Removal;

    fn is_leased(&self) -> bool {
        self.leases().is_some_and(Leases::are_held)
    }

    fn end_leases(&self) -> bool {
        self.leases().is_none_or(Leases::end)
    }

    fn is_deleted(&self) -> bool {
        self.has_run_out() || self.leases().is_some_and(Leases::have_ended)
    }

    fn measure(&self) -> Option<Space> {
        if self.is_on_disk() && self.watchdog.is_hanging() {
            return None;
        }
        // A disk may not count its list of extents until it has written them.
        let unseen = if self.is_on_disk() { extent_list_bytes(&self.manifest) } else { 0 };
        self.layout.tiers().map(|tier| Some(Space::only(tier, measure_whole(self.dir(tier))? + unseen))).sum()
    }

    fn close(&self) {
        // A write to a hanging disk may never let go of them.
        if let Some(mut marks) = self.marks.try_lock() {
            *marks = None;
        }
        let regions = std::mem::take(&mut *self.regions.lock());
        drop(regions);
    }

    fn remove(&self, charge: Space) -> Removal {
        let dirs = self.layout.tiers().map(|tier| (tier, self.dir(tier).clone())).collect();
        Removal::new(dirs, self.links.clone(), charge, self.open_files.clone())
    }
}
