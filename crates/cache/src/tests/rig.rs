//! Small models, a node's directories, and a stand-in for the relay.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    pin::Pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use chainload_model::{ChunkId, Digest, FileEntry, Manifest};
use tempfile::TempDir;

use crate::{
    ledger::version::Backup,
    tiers::files::{is_shortage, occupied, remove_tree},
    *,
};

pub const CHUNK: usize = 16 << 10;
/// Room for one [`Model::new`] with its bookkeeping, and less than one more of its files.
pub const ONE: u64 = 18 * CHUNK as u64;
pub const ACCEL: Placement = Placement::Only(Tier::Accel);

#[derive(Clone)]
pub struct Model {
    pub name: String,
    pub manifest: Arc<Manifest>,
    pub files: Vec<Vec<u8>>,
}

pub struct Reader {
    pub dir: PathBuf,
    pub fetched_chunks: u64,
    pub lease: File,
}

pub struct Node {
    pub memory: TempDir,
    pub disk: TempDir,
    pub caps: [u64; 3],
}

impl Model {
    /// Sixteen chunks in four files.
    pub fn new(name: &str) -> Self {
        Self::sized(name, &[4 * CHUNK; 4])
    }

    pub fn sized(name: &str, sizes: &[usize]) -> Self {
        let mut bytes = blake3::Hasher::new().update(name.as_bytes()).finalize_xof();
        let mut files: Vec<_> = sizes.iter().map(|&size| vec![0; size]).collect();
        files.iter_mut().for_each(|file| bytes.fill(file));
        Self::of(name, files)
    }

    pub fn of(name: &str, files: Vec<Vec<u8>>) -> Self {
        let entry = |(at, file): (usize, &Vec<u8>)| FileEntry {
            path: format!("part-{:04}/deep/{at:04}.bin", at / 3),
            size: file.len() as u64,
        };
        let entries = files.iter().enumerate().map(entry).collect();
        let hashes = files.iter().flat_map(|file| file.chunks(CHUNK)).map(Digest::of).collect();
        Self {
            name: name.into(),
            manifest: Arc::new(Manifest::new(CHUNK as u32, entries, hashes).unwrap()),
            files,
        }
    }

    pub fn digest(&self) -> Digest {
        self.manifest.digest()
    }

    pub fn whole(&self) -> Arc<chainload_model::Part> {
        chainload_model::Part::whole(&self.manifest).into()
    }

    pub fn chunk(&self, id: ChunkId) -> &[u8] {
        let chunk = self.manifest.chunk(id);
        &self.files[chunk.file][chunk.offset as usize..][..chunk.len as usize]
    }

    pub fn request(&self, placement: Placement) -> Request {
        let (name, manifest) = (self.name.clone(), self.manifest.clone());
        Request {
            name,
            manifest,
            placement,
            priority: Priority::Reader,
            no_wait: false,
            has_lease: false,
            part: None,
        }
    }

    pub async fn admit(&self, cache: &Cache) -> Arc<Fill> {
        cache.admit(self.request(Placement::Memory), |_| {}).await.unwrap()
    }

    pub fn write(&self, fill: &Fill, chunks: impl IntoIterator<Item = ChunkId>) {
        for id in chunks {
            let mut slot = wait_for(|| match fill.slot(id) {
                Err(SlotError::NoRoomYet) => None,
                opened => Some(opened.unwrap()),
            });
            for piece in self.chunk(id).chunks(5000) {
                slot.write(piece).unwrap();
            }
            slot.commit().unwrap();
        }
    }

    /// Finishes an admitted load, takes a lease and checks every byte.
    pub async fn finish(&self, fill: Arc<Fill>) -> Reader {
        fill.restore().await.unwrap();
        let missing = fill.missing();
        self.write(&fill, missing.iter());
        let dir = fill.seal().await.unwrap().unwrap();
        let offer = fill.offer_lease(Some(std::process::id())).unwrap();
        let lease = File::open(&offer.path).unwrap();
        lease.lock_shared().unwrap();
        self.check(&dir);
        Reader { dir, fetched_chunks: missing.len(), lease }
    }

    pub async fn load(&self, cache: &Cache) -> Reader {
        self.load_in(cache, Placement::Memory).await
    }

    pub async fn load_in(&self, cache: &Cache, placement: Placement) -> Reader {
        self.finish(cache.admit(self.request(placement), |_| {}).await.unwrap()).await
    }

    /// Where each file is listed, in `dir` or in its namesake in the other tier, which a gate would show as one.
    pub fn places(&self, dir: &Path) -> Vec<PathBuf> {
        let swap = |path: &Path, from, to| PathBuf::from(path.to_str().unwrap().replace(from, to));
        let home = fs::read_link(dir).map_or(dir.into(), |it| swap(&dir.with_file_name(it), "/gates/", "/"));
        let home = home.canonicalize().unwrap();
        let both = [swap(&home, "-accel/", "-ram/"), swap(&home, "-ram/", "-accel/")];
        let other = both.into_iter().find(|it| *it != home && it.exists());
        let listed = match &other {
            Some(other) => [files_under(&home), files_under(other)].concat(),
            None => files_under(dir),
        };
        assert_eq!(listed.len(), self.files.len());
        let place = |path: &String| match &other {
            Some(other) if listed.contains(&other.join(path)) => other.join(path),
            Some(_) => home.join(path),
            None => dir.join(path),
        };
        self.manifest.files().iter().map(|entry| place(&entry.path)).collect()
    }

    pub fn check(&self, dir: &Path) {
        for (path, bytes) in self.places(dir).into_iter().zip(&self.files) {
            assert!(fs::read(&path).unwrap() == *bytes, "{path:?} differs");
            assert!(fs::metadata(&path).unwrap().permissions().readonly());
        }
    }

    /// Whatever the cache would give a peer is right. Returns how many chunks that is.
    pub fn check_served(&self, cache: &Cache) -> usize {
        let served = |&id: &ChunkId| {
            let in_memory = cache.chunk_in_memory(self.digest(), id).inspect(|extent| {
                let mut bytes = vec![0; extent.len as usize];
                extent.file.read_exact_at(&mut bytes, extent.offset).unwrap();
                assert!(bytes == self.chunk(id));
            });
            let on_disk = cache.chunk_from_disk(self.digest(), id);
            on_disk.inspect(|chunk| assert!(chunk.bytes() == self.chunk(id))).is_some() || in_memory.is_some()
        };
        (0..self.manifest.chunk_count()).filter(served).count()
    }

    /// Without holders.
    pub fn status(&self, cache: &Cache) -> Option<VersionStatus> {
        cache.manage().versions().into_iter().find(|status| status.model.digest == self.digest())
    }

    pub fn tiers(&self, cache: &Cache) -> Vec<Tier> {
        self.status(cache).into_iter().flat_map(|status| status.tiers).map(|(tier, _)| tier).collect()
    }
}

impl Drop for Reader {
    /// Another test may be forking, and its child would hold a copy of the lock for a moment.
    fn drop(&mut self) {
        self.lease.unlock().unwrap();
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = remove_tree(self.memory.path());
    }
}

impl Node {
    pub fn new(caps: [u64; 3]) -> Self {
        Self { memory: TempDir::new_in("/dev/shm").unwrap(), disk: TempDir::new().unwrap(), caps }
    }

    pub fn config(&self) -> Config {
        config(self.memory.path(), self.disk.path(), self.caps)
    }

    pub fn open(&self) -> Cache {
        open(self.config())
    }

    pub fn root(&self, tier: Tier) -> PathBuf {
        if tier == Tier::Disk { &self.disk } else { &self.memory }.path().join(format!("chainload-{tier}"))
    }

    /// Of all that is in a tier's folder, apart from its stamp and its fence.
    pub fn names_in(&self, tier: Tier) -> Vec<String> {
        let names = fs::read_dir(self.root(tier)).into_iter().flatten().map(|it| it.unwrap().file_name());
        names
            .map(|it| it.into_string().unwrap())
            .filter(|it| !it.starts_with("folder.") && it != "probe" && it != "granule")
            .collect()
    }

    pub fn reboot(&self, cache: Cache) -> Cache {
        settle(&cache);
        drop(cache);
        [Tier::Accel, Tier::Ram].into_iter().for_each(|tier| drop(remove_tree(&self.root(tier))));
        self.open()
    }

    /// Each file counts once, though the cache's threads may move it to where the walk meets it again.
    pub fn occupied(&self, tier: Tier) -> u64 {
        fn seen<T>(result: io::Result<T>) -> Option<T> {
            result.inspect_err(|error| assert!(!is_shortage(error), "{error}")).ok()
        }
        let (mut folders, mut by_inode) = (vec![self.root(tier)], HashMap::new());
        while let Some(folder) = folders.pop() {
            for entry in seen(fs::read_dir(folder)).into_iter().flatten().filter_map(seen) {
                let Some(found) = seen(entry.metadata()) else { continue };
                folders.extend(found.is_dir().then(|| entry.path()));
                let bytes = by_inode.entry((found.dev(), found.ino())).or_default();
                *bytes = occupied(&found).max(*bytes);
            }
        }
        by_inode.values().sum()
    }

    /// What is really there is within what is charged, which is within the cap.
    pub fn check_ledger(&self, cache: &Cache) {
        let ledger = cache.ledger();
        for tier in Tier::ALL {
            let real = self.occupied(tier);
            let (charged, cap) = (ledger.used()[tier] + ledger.tiers.fences[tier], self.caps[tier as usize]);
            assert!(real <= charged && charged <= cap, "{tier}: {real} there, {charged} charged, cap {cap}");
        }
    }

    /// Evicts everything, after which nothing may be left but each folder's empty stamp and fence.
    pub fn check_nothing_leaked(&self, cache: &Cache) {
        let evict = |status: VersionStatus| {
            cache.manage().unpin(status.model.digest).unwrap();
            cache.manage().evict(status.model.digest).unwrap();
        };
        let is_in_memory = |status: &VersionStatus| status.tiers.iter().any(|&(tier, _)| tier != Tier::Disk);
        cache.manage().list().into_iter().filter(is_in_memory).for_each(evict);
        // Until the last backup has ended, one may displace a version that is only on disk, or leave it empty.
        settle(cache);
        cache.manage().list().into_iter().for_each(evict);
        wait_until(|| cache.manage().usage().iter().all(|usage| usage.used_bytes == 0));
        for tier in Tier::ALL {
            let fence_bytes = cache.ledger().tiers.fences[tier];
            assert_eq!((self.names_in(tier), self.occupied(tier)), (Vec::new(), fence_bytes), "in {tier}");
        }
    }
}

/// Waits for the threads of an earlier cache to let go.
pub fn open(config: Config) -> Cache {
    wait_for(|| match Cache::open(config.clone()) {
        Err(OpenError::InUse { .. }) => None,
        opened => Some(opened.unwrap()),
    })
}

pub fn config(memory: &Path, disk: &Path, caps: [u64; 3]) -> Config {
    let tier = |dir: &Path, cap_bytes| Some(TierConfig { dir: dir.into(), cap_bytes });
    Config {
        accel: tier(memory, caps[0]),
        ram: tier(memory, caps[1]),
        disk: tier(disk, caps[2]),
        can_spread: true,
        gate: Default::default(),
        pins: PinFiles::all_in(&disk.join("state")),
    }
}

pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Waits until the disk has caught up and evicted files are gone.
pub fn settle(cache: &Cache) {
    wait_until(|| {
        let mut ledger = cache.ledger();
        ledger.refresh();
        ledger.removals.is_empty()
            && ledger.versions.values().all(|version| version.backup != Backup::Running)
    });
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    wait_for(|| condition().then_some(()));
}

fn wait_for<T>(mut find: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(found) = find() {
            return found;
        }
        assert!(Instant::now() < deadline, "still waiting after a minute");
        std::thread::sleep(Duration::from_millis(2));
    }
}

pub type Admission = Pin<Box<dyn Future<Output = Result<Arc<Fill>, AdmitError>>>>;

/// Starts an admission that must not get in yet, and returns it with the first lasting reason.
pub async fn queue(cache: &Cache, request: Request) -> (Admission, WaitingFor) {
    let (cache, (tell, mut told)) = (cache.clone(), tokio::sync::mpsc::unbounded_channel());
    let on_wait =
        move |reason: &WaitingFor| drop((*reason != WaitingFor::Eviction).then(|| tell.send(reason.clone())));
    let mut admission: Admission = Box::pin(async move { cache.admit(request, on_wait).await });
    tokio::select! {
        _ = &mut admission => panic!("it did not have to wait"),
        reason = told.recv() => (admission, reason.unwrap()),
    }
}

pub async fn poll_once<T>(future: &mut (impl Future<Output = T> + Unpin)) -> Poll<T> {
    std::future::poll_fn(|context| Poll::Ready(Pin::new(&mut *future).poll(context))).await
}
