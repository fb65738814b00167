//! Files that the agent has open for reading. An evicted one counts against its tier until it is closed,
//! so no descriptor is kept beyond its use.

use std::{
    collections::HashMap,
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{Arc, OnceLock, Weak},
    time::{Duration, Instant},
};

use chainload_model::Chunk;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::watch;

use crate::{
    Tier,
    space::Space,
    tiers::{
        files::{occupied, open_for_reading},
        mapping::ReadMapping,
        root::TierPath,
        unsynced::UnsyncedFile,
    },
};

/// A send from an evicted file ends within a chunk's time. One that takes longer is stuck on its peer.
pub(crate) const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// Where a verified chunk lies.
#[derive(Clone, Debug)]
pub struct Extent {
    /// Dropped first, since a mapping keeps the file's space too.
    mapping: Arc<LazyMapping>,
    pub file: Arc<File>,
    pub offset: u64,
    pub len: u32,
    evicted: watch::Receiver<Evicted>,
}

type LazyMapping = OnceLock<Option<ReadMapping>>;

/// Those of one replica.
#[derive(Default)]
pub(crate) struct OpenFiles {
    files: Mutex<HashMap<PathBuf, OpenFile>>,
    evicted: watch::Sender<Evicted>,
    visits: RwLock<()>,
    /// Filled only during a visit.
    pub unsynced: UnsyncedFile,
}

#[derive(Debug, Default)]
struct Evicted {
    all: bool,
    /// Those that were open when they left the replica, and what each occupies until it is closed.
    departed: Vec<(Weak<File>, Space)>,
}

struct OpenFile {
    /// Its place in the manifest. On disk, one file stands for all.
    index: usize,
    tier: Tier,
    file: Weak<File>,
    mapping: Weak<LazyMapping>,
    /// It may be open under the name that it was filled by, too.
    identity: (u64, u64),
    bytes: u64,
}

impl Extent {
    /// Its bytes, unless its file cannot be mapped. Only for a memory tier: a disk may fail or hang.
    pub fn mapped(&self) -> Option<&[u8]> {
        let mapping = self.mapping.get_or_init(|| ReadMapping::new(&self.file).ok()).as_ref()?;
        mapping.get(self.offset as usize..self.offset as usize + self.len as usize)
    }

    /// Ends when the file is evicted.
    pub async fn evicted(&self) {
        let is_ours = |(file, _): &(Weak<File>, _)| file.as_ptr() == Arc::as_ptr(&self.file);
        _ = self.evicted.clone().wait_for(|it| it.all || it.departed.iter().any(is_ours)).await;
    }

    /// Ends a little after the file is evicted. Whoever is still sending from it must then give up,
    /// or a frozen peer would hold this node's memory.
    pub async fn overdue(&self) {
        self.evicted().await;
        tokio::time::sleep(LINGER_TIMEOUT).await;
    }
}

impl OpenFiles {
    pub fn extent(&self, path: &TierPath, tier: Tier, start: u64, chunk: Chunk) -> io::Result<Extent> {
        let ((mapping, file), offset) = (self.open(path, chunk.file, tier)?, start + chunk.offset);
        Ok(Extent { mapping, file, offset, len: chunk.len, evicted: self.evicted.subscribe() })
    }

    pub fn announce_eviction(&self) {
        self.evicted.send_modify(|it| it.all = true);
    }

    /// Due once a file has left this replica, by a trim or for another replica, which does not know who has it open.
    /// Its senders are told to let go, and until they have, it is charged here.
    pub fn handle_departure(&self, index: usize) {
        let mut files = self.files.lock();
        let departed = files.extract_if(|_, it| it.index == index).filter_map(|(_, open)| {
            let bytes = open.file.upgrade()?.metadata().map_or(open.bytes, |it| occupied(&it));
            Some((open.file, Space::only(open.tier, bytes)))
        });
        self.evicted.send_modify(|it| {
            it.departed.retain(|(file, _)| file.strong_count() > 0);
            it.departed.extend(departed);
        });
    }

    /// Blocks until the senders of departed files have given up.
    pub fn await_senders(&self) {
        let began = Instant::now();
        while self.departed_space() != Space::default() && began.elapsed() < 2 * LINGER_TIMEOUT {
            std::thread::sleep(LINGER_TIMEOUT / 100);
        }
    }

    pub fn departed_space(&self) -> Space {
        self.evicted.borrow().departed.iter().filter(|(file, _)| file.strong_count() > 0).map(|it| it.1).sum()
    }

    /// For checking or mending files with no claim on them. Nothing is unlinked until the guard is
    /// dropped, so whoever holds it for long asks again as it goes. Fails if they have been evicted.
    pub fn visit(&self) -> io::Result<RwLockReadGuard<'_, ()>> {
        let visit = self.visits.read_recursive();
        if self.evicted.borrow().all { Err(io::Error::other("it has been evicted")) } else { Ok(visit) }
    }

    /// Blocks. Due between announcing the eviction and unlinking.
    pub fn await_visitors(&self) {
        drop(self.visits.write());
        drop(self.unsynced.take());
    }

    /// Whether the agent is checking or mending any, by descriptors of its own.
    pub fn is_visited(&self) -> bool {
        self.visits.is_locked()
    }

    /// The one descriptor by which the agent is sending from that file, if it is.
    pub fn in_use(&self, path: &TierPath) -> Option<Arc<File>> {
        self.files.try_lock()?.get(&**path)?.file.upgrade()
    }

    /// `None` while a file is being opened, which on a hanging disk may be for ever.
    pub fn space(&self) -> Option<Space> {
        let files = self.files.try_lock()?;
        let open = files.values().filter(|open| open.file.strong_count() > 0);
        let open: HashMap<_, _> = open.map(|it| (it.identity, Space::only(it.tier, it.bytes))).collect();
        Some(open.into_values().sum::<Space>() + self.departed_space())
    }

    fn open(&self, path: &TierPath, index: usize, tier: Tier) -> io::Result<(Arc<LazyMapping>, Arc<File>)> {
        // Under the lock, so that a file opened just before its unlinking is never missed.
        let mut files = self.files.lock();
        if let Some(open) = files.get_mut(&**path)
            && let Some(file) = open.file.upgrade()
        {
            let mapping = open.mapping.upgrade().unwrap_or_default();
            open.mapping = Arc::downgrade(&mapping);
            return Ok((mapping, file));
        }
        files.retain(|_, open| open.file.strong_count() > 0);
        let file = Arc::new(if tier == Tier::Disk { File::open(path)? } else { open_for_reading(path)? });
        // Its size too, because it may still be filling.
        let metadata = file.metadata()?;
        let bytes = metadata.len().next_multiple_of(4096).max(occupied(&metadata));
        let mapping = Arc::default();
        files.insert(
            path.to_path_buf(),
            OpenFile {
                file: Arc::downgrade(&file),
                mapping: Arc::downgrade(&mapping),
                index,
                identity: (metadata.dev(), metadata.ino()),
                tier,
                bytes,
            },
        );
        Ok((mapping, file))
    }
}
