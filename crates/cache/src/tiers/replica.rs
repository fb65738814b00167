//! One copy of a version: its files, and which of its chunks are verified.
//!
//! Its folder in its home tier holds:
//!
//! - `record`: the manifest and the layout;
//! - `marks`: a byte for each chunk, set only after the chunk is verified and written;
//! - the version's other [names](super::names);
//! - in memory, the leases and `model/`, with the files that lie in that tier;
//! - in each memory tier, `filling/`: the files that are not whole and verified yet, and `opening/`;
//! - if a reader has started early, a note of that, and the files of its [`super::gate`];
//! - on disk, `data`: all the files end to end.
//!
//! Beside it lies [a folder](super::part_folder) for each part that readers have asked for.
//!
//! A killed agent loses only the chunks it had not marked. On disk, power loss and rot can falsify a mark, so every
//! chunk is verified on its way back. [`super::disk_copy`] knows which of them are durable.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::{self, File},
    io,
    ops::Deref,
    os::unix::fs::{DirBuilderExt, FileExt},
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
    leases::{FOLDER_MODE, Leases},
    ledger::{backend::StoredReplica, contents::Contents, layout::extent_list_bytes},
    space::Space,
    tiers::{
        disk_copy::DiskCopy,
        extent::{LINGER_TIMEOUT, OpenFiles},
        files::{is_own, kind, make_dirs, measure_whole, open_existing, open_for_writing, remove_tree, stat},
        folders::{Folders, MARKS},
        immutable::Immutable,
        model_dir::ModelDir,
        open::Tiers,
        part_folder::PartFolder,
        readers_view::{Flaw, find_plain_flaw},
        record::{RECORD, Record},
        removal::Removal,
        root::TierPath,
        stable_path::remove_link_to,
        tracking::Observed,
    },
};

/// Unfinished files kept open between chunks, for each replica being filled. Chunks come roughly in order.
const KEPT_REGIONS: usize = 128;
/// Exists from when a rotten chunk is found in memory until all the others have been checked.
pub(crate) const REVERIFYING: &str = "reverifying";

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
    /// Its memory's file system filled up, below the cap, and it has not been sealed since.
    ran_out: AtomicBool,
    /// The agent has been forbidden to write or mend it, as by `chattr +i`, and has not sealed it since.
    is_forbidden: AtomicBool,
    pub(crate) immutable: Immutable,
    pub(crate) open_files: Arc<OpenFiles>,
    links: Option<TierPath>,
    accel: Arc<dyn Device>,
    watchdog: Arc<Watchdog>,
    regions: Mutex<BTreeMap<usize, Arc<dyn Region>>>,
    /// Open while a replica in memory is being filled.
    marks: Mutex<Option<File>>,
    is_created: Mutex<bool>,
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
            rot_met: AtomicU32::new(0),
            suspects: Mutex::default(),
            unready: Mutex::default(),
            is_newly_adopted: AtomicBool::new(false),
            checking: Mutex::default(),
            turn: Arc::default(),
            ran_out: AtomicBool::new(false),
            is_forbidden: AtomicBool::new(false),
            immutable: Immutable::new(tiers.gate.clone()),
            open_files,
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

    /// While it has no claim. Returns whether the folder has gone.
    pub(crate) fn remove_folder(&self, folder: &PartFolder) -> bool {
        folder.remove().map(|()| self.part_folders.lock().retain(|it| it.part != folder.part)).is_ok()
    }

    pub(crate) fn holders(&self) -> Vec<crate::Holder> {
        let mut holders = Vec::from_iter(self.part_folders().flat_map(|it| it.leases().holders()));
        holders.sort_by_key(|holder| holder.pid);
        holders.dedup();
        holders
    }

    /// Makes the home folder, once, or on disk whenever it has gone. In memory the replica exists when its lease file does.
    pub fn create(&self) -> io::Result<()> {
        let mut is_created = self.is_created.lock();
        if *is_created {
            self.folders.all().filter(|_| !self.is_on_disk()).for_each(|dir| Leases(dir).unlock_folder());
            self.model_dir.tree.measure_set_aside();
            let Some(copy) = &self.on_disk else { return Ok(()) };
            copy.check()?;
            if self.home().try_exists()? {
                return Ok(());
            }
        }
        self.folders.renew_roots()?;
        self.home().require_fresh()?;
        for dir in self.folders.all() {
            fs::DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(dir)?;
        }
        for tier in self.layout.tiers().filter(|&tier| tier != self.layout.home) {
            Leases(self.folders.of(tier)).refer_to(self.home().shown_root())?;
        }
        crash::point("folder made");
        let marks = vec![0; self.manifest.chunk_count() as usize];
        open_for_writing(&self.home().join(MARKS))?.write_all_at(&marks, 0)?;
        crash::point("marks cleared");
        Record::of(self).write(&self.home().join(RECORD), self.layout.home)?;
        crash::point("record written");
        if !self.is_on_disk() {
            make_dirs(&self.model_dir.path())?;
            Leases(self.home()).begin()?;
        }
        *is_created = true;
        Ok(())
    }

    /// Takes up the folders that an earlier agent made in memory. Only a shortage is an error.
    pub fn adopt(&self, marks: &[u8], dirs: &[(Tier, TierPath)]) -> io::Result<()> {
        for (_, dir) in dirs.iter().filter(|(_, dir)| dir.file_name() != self.home().file_name()) {
            if PartFolder::read(dir, self)?.map(|part| self.folder_of(&part.into())).is_none() {
                Leases(dir).spoil("its folder no longer says which part it has");
                _ = remove_tree(dir);
            }
        }
        for (id, _) in (0..self.manifest.chunk_count()).zip(marks).filter(|&(_, &mark)| mark != 0) {
            self.set_held(id, true);
        }
        self.immutable.adopt(&self.model_dir);
        for file in self.model_dir.adopt() {
            self.manifest.chunks_of_file(file).for_each(|id| _ = self.forget(id));
        }
        if self.home().join(REVERIFYING).exists() {
            *self.suspects.lock() = self.held();
        }
        let begun = self.model_dir.find_begun();
        self.chunks.lock().begun = begun;
        self.part_folders().for_each(|folder| folder.gate.adopt());
        *self.is_created.lock() = true;
        Ok(())
    }

    /// The same on disk. Touches no file.
    pub(crate) fn adopt_on_disk(&self, marks: Option<&[u8]>, data_bytes: u64, occupied: u64) {
        self.on_disk.iter().for_each(|copy| copy.adopt(marks, data_bytes, occupied));
        *self.is_created.lock() = true;
    }

    /// Takes a whole file from another copy in the same tier. It is hashed before a reader gets it.
    pub(crate) fn take_file(&self, source: &Self, file: usize) -> io::Result<()> {
        let chunks = self.manifest.chunks_of_file(file);
        // First, since the next agent forgets the marks of a file that is not there.
        self.open_marks()?.write_all_at(&vec![1; chunks.len()], chunks.start.into())?;
        source.allow_changes();
        self.model_dir.take(&source.model_dir, file)?;
        _ = source.open_marks().and_then(|it| it.write_all_at(&vec![0; chunks.len()], chunks.start.into()));
        self.set_file_held(file, true);
        Ok(())
    }

    /// For a file that has been trimmed.
    fn discard(&self, file: usize) -> io::Result<()> {
        let chunks = self.manifest.chunks_of_file(file);
        self.regions.lock().remove(&file);
        self.open_marks()?.write_all_at(&vec![0; chunks.len()], chunks.start.into())?;
        crash::point("trimmed file unmarked");
        self.model_dir.discard(file)?;
        self.forget_writes(file);
        self.announce(file);
        Ok(())
    }

    pub(crate) fn is_safely_whole(&self) -> bool {
        self.safely_holds(&self.whole)
    }

    /// Durably, if it is on disk.
    pub(crate) fn safely_holds(&self, part: &Part) -> bool {
        self.holds_part(part) && self.on_disk.as_ref().is_none_or(|copy| copy.is_synced())
    }

    pub fn region(&self, file: usize) -> io::Result<Arc<dyn Region>> {
        let mut regions = self.regions.lock();
        if let Some(region) = regions.get(&file) {
            return Ok(region.clone());
        }
        if !self.is_on_disk() && stat(&self.folders.in_model(file)).is_ok_and(|it| kind(&it).is_file()) {
            self.tell_readers(file, Flaw::GivenAway);
            self.allow_changes();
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

    /// The same for all its files.
    pub(crate) fn unless_filling<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let regions = self.regions.lock();
        let is_idle = regions.is_empty() && self.chunks.lock().writing.is_empty();
        is_idle.then(work)
    }

    /// Ends the filling of a file that stays unfinished, unless a slot is at work on it.
    pub(crate) fn close_if_idle(&self, file: usize) {
        let mut regions = self.regions.lock();
        if self.chunks.lock().writing.range_cardinality(self.manifest.chunks_of_file(file)) == 0 {
            regions.remove(&file).into_iter().for_each(|region| self.model_dir.close_region(file, region));
        }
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

    /// Memory that is full would stay full if the load that filled it kept its chunks, and a file that cannot be
    /// written would fail every later load. So such a copy goes once nobody uses it.
    pub(crate) fn handle_write_error(&self, error: &io::Error) {
        use io::ErrorKind::{OutOfMemory, PermissionDenied, QuotaExceeded, StorageFull};
        match error.kind() {
            _ if self.is_on_disk() => {}
            StorageFull | QuotaExceeded | OutOfMemory => self.ran_out.store(true, Relaxed),
            PermissionDenied => self.is_forbidden.store(true, Relaxed),
            _ => {}
        }
    }

    /// It has been sealed whole.
    pub(crate) fn forget_write_errors(&self) {
        [&self.ran_out, &self.is_forbidden].into_iter().for_each(|it| it.store(false, Relaxed));
    }

    pub(crate) fn is_given_up(&self) -> bool {
        self.ran_out.load(Relaxed) && !self.is_complete() || self.is_forbidden.load(Relaxed)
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
        self.allow_changes();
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

    /// Readies a file to be hashed. That takes one of the wrong shape from its readers, so they are told.
    pub(crate) fn observe_afresh(&self, file: usize) -> io::Result<Option<Observed>> {
        let was_shown = self.holds_file(file) && self.folders.is_in_model(file);
        let look = || {
            if was_shown
                && let Ok(Some(flaw)) = find_plain_flaw(&self.manifest, file, &self.folders.in_model(file))
            {
                self.tell_readers(file, flaw);
            }
        };
        look();
        let observed = self.model_dir.observe_afresh(file);
        look();
        observed
    }

    /// Tells everyone who has a lease on the file now that they must not go on.
    pub(crate) fn tell_readers(&self, file: usize, flaw: Flaw) {
        self.tell(|part| part.uses(&self.manifest, file), file, flaw);
    }

    /// They have a chunk whether or not its file is whole.
    fn tell_readers_of_ranges(&self, id: ChunkId) {
        let file = self.manifest.chunk(id).file;
        let has_it = |part: &Part| part.chunks().contains(id) && part.place_of(file).is_none();
        self.tell(has_it, file, Flaw::Changed(id));
    }

    fn tell(&self, is_hit: impl Fn(&Part) -> bool, file: usize, flaw: Flaw) {
        let cause = format!("{} {flaw}", self.manifest.files()[file].path);
        let hit = self.part_folders().filter(|folder| is_hit(&folder.part));
        let readers: usize = hit.map(|folder| folder.leases().spoil(&cause)).sum();
        if readers > 0 {
            tracing::error!(model = %self.model().short(), readers, cause, "ending the readers of a spoilt copy");
        }
    }

    /// The same for a chunk that is about to be forgotten, if they may have had it.
    pub(crate) fn tell_readers_of_rot(&self, id: ChunkId) {
        self.flaw_for_readers(id).inspect(|&flaw| self.tell_readers(self.manifest.chunk(id).file, flaw));
    }

    /// If this fails, so does the change.
    pub(crate) fn allow_changes(&self) {
        _ = self.immutable.turn(&self.model_dir, false);
    }

    /// What readers would see of a chunk that is about to be forgotten. They keep a file that root has given away,
    /// and the sentinel hashes that.
    fn flaw_for_readers(&self, id: ChunkId) -> Option<Flaw> {
        let file = self.manifest.chunk(id).file;
        let may_have_had_it = || self.folders.is_in_model(file) || self.is_lost_since_last_agent(file);
        (self.holds_file(file) && may_have_had_it()).then_some(())?;
        let place = self.folders.in_model(file);
        let is_given_away = stat(&place).is_ok_and(|found| !is_own(&found));
        let plain = find_plain_flaw(&self.manifest, file, &place).ok().flatten();
        plain.or((!is_given_away).then_some(Flaw::Changed(id)))
    }

    fn is_lost_since_last_agent(&self, file: usize) -> bool {
        !*self.is_created.lock() && stat(&self.folders.in_filling(file)).is_err()
    }

    pub fn extent(&self, id: ChunkId) -> io::Result<Extent> {
        let chunk = self.manifest.chunk(id);
        self.folders.while_in_place(chunk.file, |path, start| {
            self.open_files.extent(&path, self.layout.tier_of(chunk.file), start + chunk.offset, chunk.len)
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

impl StoredReplica for Replica {
    type Removal = Removal;

    fn is_leased(&self) -> bool {
        self.part_folders().any(|folder| folder.leases().are_held())
    }

    fn parts(&self) -> Vec<Arc<Part>> {
        self.part_folders().skip(1).map(|folder| folder.part.clone()).collect()
    }

    fn is_leased_for(&self, part: &Part) -> bool {
        self.part_folders().any(|folder| *folder.part == *part && folder.leases().are_held())
    }

    fn lease_ids(&self) -> Vec<u64> {
        self.part_folders().flat_map(|folder| folder.leases().ids()).collect()
    }

    fn end_leases(&self) -> bool {
        self.is_on_disk()
            || !self.part_folders().skip(1).any(|it| it.leases().are_held()) && Leases(self.home()).end()
    }

    fn is_deleted(&self) -> bool {
        self.is_given_up() || self.home().is_stale() || !self.is_on_disk() && Leases(self.home()).have_ended()
    }

    fn is_in_doubt(&self) -> bool {
        self.on_disk.as_ref().is_some_and(|copy| !copy.unreadable().is_empty())
    }

    fn has_the_path(&self) -> bool {
        self.part_folders().next().is_some_and(|whole| whole.stable_path().leads_here())
    }

    fn measure(&self) -> Option<Space> {
        if let Some(copy) = &self.on_disk {
            let occupied = copy.occupied(!self.watchdog.is_hanging())?;
            // A disk may not count its list of extents until it has written them.
            let most = self.layout.space_for(&self.manifest, &self.held())[Tier::Disk].max(occupied);
            return Some(Space::only(Tier::Disk, most.min(occupied + extent_list_bytes(&self.manifest))));
        }
        let in_tier = |tier| Some(Space::only(tier, measure_whole(self.folders.of(tier))?));
        let found = self.folders.without_moves(|| self.layout.tiers().map(in_tier).sum::<Option<Space>>())?;
        let parts = self.parts().iter().map(|part| self.layout.folder_space(&self.manifest, part)).sum();
        Some(found + parts - self.model_dir.tree.space_set_aside())
    }

    fn set_aside(&self) -> Space {
        self.model_dir.tree.space_set_aside()
            + self.model_dir.orphans.space(|| self.lease_ids())
            + self.open_files.trimmed_space()
    }

    /// A file that withstands it stays charged, and is tried again a second later.
    fn unlink(self: Arc<Self>, files: Vec<usize>, busy: Arc<()>) {
        // No path may lead to a folder whose files have gone.
        for folder in
            self.part_folders().filter(|it| files.iter().any(|&file| it.part.uses(&self.manifest, file)))
        {
            remove_link_to(&folder.dir, folder.stable_path().links);
        }
        let unlink = move || {
            let (_busy, turn) = (busy, self.checking.lock());
            self.allow_changes();
            let outcome = files.into_iter().try_for_each(|file| self.discard(file));
            drop(turn);
            self.open_files.evict_unlinked();
            if let Err(error) = outcome {
                tracing::warn!(dir = ?self.home(), %error, "cannot evict a file");
                std::thread::sleep(LINGER_TIMEOUT);
            }
        };
        _ = std::thread::Builder::new().name("cache-unlink".into()).spawn(unlink);
    }

    fn close(&self) {
        self.is_restored.store(false, Relaxed);
        *self.marks.lock() = None;
        let regions = std::mem::take(&mut *self.regions.lock());
        regions.into_iter().for_each(|(file, region)| self.model_dir.close_region(file, region));
    }

    fn remove(&self, charge: Space) -> Removal {
        let dirs = self.layout.tiers().map(|tier| (tier, self.folders.of(tier).clone()));
        let dirs =
            dirs.chain(self.part_folders().skip(1).map(|it| (self.layout.home, it.dir.clone()))).collect();
        let links = self.links.clone().filter(|_| !self.is_on_disk());
        Removal::new(dirs, links, charge + self.set_aside(), self.open_files.clone())
            .through(&self.immutable.gate)
    }
}
