//! One copy of a version: its files, and which of its chunks are verified.
//!
//! It has a folder `<digest>.<id>` in each tier that it uses. The one in its home tier holds:
//!
//! - `record`: the manifest and the layout;
//! - `marks`: a byte for each chunk, set only after the chunk is verified and written;
//! - in memory, `lease` and `model/`, where files in the other tier appear as links;
//! - on disk, `data`: all the files end to end.
//!
//! A killed agent loses only the chunks it had not marked. On disk the marks are hints, since power
//! loss and rot can falsify them: every chunk is verified on its way back.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io,
    ops::Deref,
    os::unix::fs::{FileExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicU32},
};

use chainload_model::{ChunkId, ChunkSet};
use parking_lot::Mutex;

use crate::{
    Device, Extent, Region, SharedMemory, Tier, crash,
    leases::Leases,
    ledger::{contents::Contents, layout::DISK_ALIGN_BYTES, medium::Stored},
    tiers::{
        Space, Tiers,
        device::open_for_writing,
        extent::OpenFiles,
        make_dirs,
        record::{BOOT, Record},
        removal::{Removal, measure},
        watchdog::Watchdog,
    },
};

/// Unfinished files kept open between chunks, for each replica being filled. Chunks come roughly in order.
const KEPT_REGIONS: usize = 128;
pub(crate) const RECORD: &str = "record";
pub(crate) const MARKS: &str = "marks";
pub(crate) const DATA: &str = "data";

/// Later replicas have higher ids.
pub type ReplicaId = u64;

pub struct Replica {
    contents: Contents,
    /// Held while copying from other replicas, so that whoever comes second finds the work done.
    pub copying: Mutex<()>,
    /// Rotten chunks that peers have asked for, since it was last checked whole.
    pub rot_met: AtomicU32,
    open_files: Arc<OpenFiles>,
    dirs: [Option<PathBuf>; 3],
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
    /// For each file: is it known to be read-only and in the model's directory?
    finished: Vec<bool>,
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
        let folder = Folder { created: false, pinned, finished: vec![false; layout.files.len()] };
        Self {
            contents,
            copying: Mutex::default(),
            rot_met: AtomicU32::new(0),
            open_files: Arc::default(),
            dirs,
            accel: tiers.accel.clone(),
            watchdog: tiers.watchdog.clone(),
            starts,
            regions: Mutex::default(),
            marks: Mutex::default(),
            folder: Mutex::new(folder),
        }
    }

    pub fn dirs(&self) -> Vec<PathBuf> {
        self.dirs.iter().flatten().cloned().collect()
    }

    pub fn home(&self) -> &Path {
        self.dir(self.layout.home)
    }

    pub fn model_dir(&self) -> PathBuf {
        self.home().join("model")
    }

    pub(crate) fn leases(&self) -> Option<Leases<'_>> {
        (!self.is_on_disk()).then(|| Leases(self.home()))
    }

    /// Where a file's bytes are, and at what offset they start.
    pub fn locate(&self, file: usize) -> (PathBuf, u64) {
        match self.layout.files[file] {
            Tier::Disk => (self.home().join(DATA), self.starts[file]),
            tier => (self.dir(tier).join("model").join(&self.manifest.files()[file].path), 0),
        }
    }

    /// Makes the home folder, once. In memory the replica exists when its lease file does.
    pub fn create(&self) -> io::Result<()> {
        let mut folder = self.folder.lock();
        if folder.created {
            return Ok(());
        }
        make_dirs(self.home())?;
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
            open_for_writing(&leases.file())?.set_permissions(Permissions::from_mode(0o444))?;
        }
        folder.created = true;
        Ok(())
    }

    /// Takes up a folder that an earlier agent made. Returns whether it was pinned.
    pub fn adopt(&self, held: ChunkSet) -> bool {
        for id in held.iter() {
            self.set_held(id, true);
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
        let size = self.manifest.files()[file].size;
        let region = with_parents(&self.locate(file).0, |path| device.allocate(path, size))?;
        if regions.len() == KEPT_REGIONS {
            regions.pop_first();
        }
        regions.insert(file, region.clone());
        Ok(region)
    }

    /// The chunk's bytes are verified and in place.
    pub fn mark(&self, id: ChunkId) -> io::Result<()> {
        match &mut *self.marks.lock() {
            Some(marks) => marks,
            closed => closed.insert(self.open_marks()?),
        }
        .write_all_at(&[1], id.into())?;
        crash::point("chunk marked");
        self.set_held(id, true);
        let file = self.manifest.chunk(id).file;
        if !self.is_on_disk() && self.chunks.lock().held.contains_range(self.manifest.chunks_of_file(file)) {
            let region = self.regions.lock().remove(&file);
            drop(region);
            // Spreads the work of sealing over the load. If this fails, sealing tries again and reports it.
            let finished = self.finish(file).is_ok();
            self.folder.lock().finished[file] = finished;
        }
        Ok(())
    }

    /// Returns whether it was held. A mark that cannot be cleared only costs another failed check.
    pub fn forget(&self, id: ChunkId) -> bool {
        let _ = self.open_marks().and_then(|marks| marks.write_all_at(&[0], id.into()));
        self.set_held(id, false)
    }

    pub fn extent(&self, id: ChunkId) -> io::Result<Extent> {
        let chunk = self.manifest.chunk(id);
        let (path, start) = self.locate(chunk.file);
        self.open_files.extent(path, self.layout.files[chunk.file], start + chunk.offset, chunk.len)
    }

    /// Completes the model's directory. Does nothing the second time.
    pub fn seal(&self) -> io::Result<()> {
        for (file, finished) in self.folder.lock().finished.iter_mut().enumerate().filter(|(_, done)| !**done)
        {
            self.finish(file)?;
            *finished = true;
        }
        Ok(())
    }

    /// Makes a disk replica survive power loss.
    pub fn sync(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.home())? {
            File::open(entry?.path())?.sync_all()?;
            crash::point("file synced");
        }
        self.home().ancestors().take(2).try_for_each(|dir| File::open(dir)?.sync_all())
    }

    fn dir(&self, tier: Tier) -> &Path {
        self.dirs[tier as usize].as_ref().expect("a layout uses only tiers that are on")
    }

    fn finish(&self, file: usize) -> io::Result<()> {
        let (entry, (path, _)) = (&self.manifest.files()[file], self.locate(file));
        if entry.size == 0 && !path.exists() {
            with_parents(&path, open_for_writing)?;
        }
        fs::set_permissions(&path, Permissions::from_mode(0o444))?;
        crash::point("file made read-only");
        if self.layout.files[file] == self.layout.home {
            return Ok(());
        }
        match with_parents(&self.model_dir().join(&entry.path), |link| symlink(&path, link)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            linked => linked,
        }
    }

    fn open_marks(&self) -> io::Result<File> {
        File::options().write(true).open(self.home().join(MARKS))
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

impl Stored for Replica {
    type Remains = Removal;

    fn is_leased(&self) -> bool {
        self.leases().is_some_and(Leases::are_held)
    }

    fn end_leases(&self) -> bool {
        self.leases().is_none_or(Leases::end)
    }

    fn is_deleted(&self) -> bool {
        self.leases().is_some_and(|leases| leases.file().try_exists().is_ok_and(|found| !found))
    }

    fn measure(&self) -> Option<Space> {
        let would_hang = self.is_on_disk() && self.watchdog.is_hanging();
        (!would_hang).then(|| Space(self.dirs.each_ref().map(|dir| dir.as_deref().map_or(0, measure))))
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
        Removal::new(self.dirs(), charge, self.open_files.clone())
    }
}

/// Makes the folders above `path` only if they turn out to be missing.
fn with_parents<T>(path: &Path, create: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
    match (create(path), path.parent()) {
        (Err(error), Some(parent)) if error.kind() == io::ErrorKind::NotFound => {
            make_dirs(parent).and_then(|()| create(path))
        }
        (result, _) => result,
    }
}
