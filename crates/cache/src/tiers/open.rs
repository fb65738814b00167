//! Opens the three tiers: their caps, and the directory that an agent owns in each.

use std::{
    fs::{self, TryLockError},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use chainload_gate::Gate;
use chainload_model::Tier;
use chainload_watchdog::Watchdog;

use crate::{
    disk::threads::{DiskThread, hangs},
    ledger::layout::DISK_ALIGN_BYTES,
    space::Space,
    tiers::{
        device::Device,
        files::{is_shortage, occupied, open_for_writing},
        root::TierPath,
        still_open::StillOpen,
        watcher::FileWatcher,
    },
};

/// The kernel's numbers for tmpfs, ramfs and hugetlbfs.
const MEMORY_FILE_SYSTEMS: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6];

/// A tier that is `None`, or whose cap is 0, is off. So is a disk tier of one block or less.
#[derive(Clone, Debug)]
pub struct Config {
    pub accel: Option<TierConfig>,
    pub ram: Option<TierConfig>,
    pub disk: Option<TierConfig>,
    /// Whether a gate can show a version that lies in both memory tiers as one folder. If not, none is put there.
    pub can_spread: bool,
    /// Shows versions that are arriving, being mended or spread.
    pub gate: Gate,
    pub pins: PinFiles,
}

/// Absolute paths, whose folders are made if need be. They should outlast a reboot.
#[derive(Clone, Debug)]
pub struct PinFiles {
    pub list: PathBuf,
    /// Folders that keep a spare of it. Any of them may have the list of an earlier release or of other flags.
    pub other_places: Vec<PathBuf>,
    /// No place that lasts is apart from the disk tier's, whose restore would take the list back.
    pub is_only_in_a_tier: bool,
    /// Names this agent, which uses the list only if its folder is nobody else's.
    pub owner: String,
    /// Whether `pin` goes ahead though a reboot would lose the list.
    pub may_be_volatile: bool,
    /// Where 0.3.0 kept its spare list, and its list.
    pub old_lists: [PathBuf; 2],
    /// The folder in which 0.2.0 noted unpins and evictions. It is only read.
    pub old_notes: PathBuf,
}

impl Config {
    /// Every tier is off.
    pub fn with_state_in(dir: &Path) -> Self {
        Self {
            accel: None,
            ram: None,
            disk: None,
            can_spread: false,
            gate: Gate::default(),
            pins: PinFiles::all_in(dir),
        }
    }
}

impl PinFiles {
    pub fn all_in(dir: &Path) -> Self {
        Self {
            list: dir.join("pins.json"),
            other_places: Vec::new(),
            is_only_in_a_tier: false,
            owner: String::new(),
            may_be_volatile: true,
            old_lists: ["spare-pins-0-0-0.json", "pins-0-0-0.json"].map(|it| dir.join(it)),
            old_notes: dir.join("unpins"),
        }
    }
}

#[derive(Clone, Debug)]
pub struct TierConfig {
    /// The cache works in a folder of its own under this one, and touches nothing else there.
    pub dir: PathBuf,
    pub cap_bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another agent is using {dir} as its {tier} tier; stop it, or choose another --{tier}-dir")]
    InUse { tier: Tier, dir: PathBuf },
    #[error("cannot write to the {tier} tier in {dir}: {cause}; fix that, or choose another --{tier}-dir")]
    Unwritable { tier: Tier, dir: PathBuf, cause: io::Error },
    #[error("cannot see what the tiers hold: {0}; raise that limit")]
    Unreadable(io::Error),
}

/// The open tiers. Each stays locked against other agents for as long as this lives.
pub struct Tiers {
    roots: [Option<TierPath>; 3],
    /// What copies may take: each tier's cap, less its fence.
    pub caps: Space,
    /// What the fences against older releases take: a block each on most disks, and nothing in memory.
    pub(crate) fences: Space,
    /// What a file's size is rounded up to: a page, a huge page or a disk block.
    pub granules: Space,
    pub(crate) can_spread: bool,
    pub accel: Arc<dyn Device>,
    pub(crate) watchdog: Arc<Watchdog>,
    /// Why the disk tier is off, though it was asked for. It may hold versions and pins that we cannot see.
    pub(crate) disk_trouble: Option<String>,
    /// What its file system had for the disk tier, when a copy was last about to be written.
    pub(crate) disk_room: Option<u64>,
    pub(crate) disk_config: Option<TierConfig>,
    pub(crate) gate: Gate,
    /// As of the latest second.
    pub(crate) gate_answers: bool,
    pub(crate) watcher: Arc<FileWatcher>,
    pub(crate) still_open: Arc<StillOpen>,
}

impl Tiers {
    pub(crate) fn open(
        mut config: Config,
        accel: Arc<dyn Device>,
        slack_bytes: Option<u64>,
        watchdog: Arc<Watchdog>,
    ) -> Result<Self, OpenError> {
        // Its two fences alone would fill it.
        config.disk.take_if(|it| (1..=2 * DISK_ALIGN_BYTES).contains(&it.cap_bytes));
        let granules = Space([rustix::param::page_size() as u64; 3]);
        let mut tiers = Self {
            roots: [None, None, None],
            caps: Space::default(),
            fences: Space::default(),
            granules,
            can_spread: config.can_spread,
            accel,
            watchdog,
            disk_trouble: None,
            disk_room: None,
            disk_config: config.disk.clone(),
            gate_answers: !config.gate.is_a_service() || config.gate.trouble().is_none(),
            gate: config.gate,
            watcher: Arc::default(),
            still_open: StillOpen::new(slack_bytes).into(),
        };
        for (tier, config) in Tier::ALL.into_iter().zip([config.accel, config.ram, config.disk]) {
            let Some(TierConfig { dir, cap_bytes }) = config.filter(|config| config.cap_bytes > 0) else {
                continue;
            };
            match tiers.open_one(tier, &dir) {
                Ok((root, granule, fence_bytes)) => {
                    tiers.roots[tier as usize] = Some(root);
                    tiers.set_cap(tier, cap_bytes, fence_bytes);
                    tiers.granules[tier] = tiers.granules[tier].max(granule);
                }
                Err(TryLockError::WouldBlock) => return Err(OpenError::InUse { tier, dir }),
                Err(TryLockError::Error(cause)) if tier == Tier::Disk && is_failing(tier, &cause) => {
                    tiers.turn_disk_off(&cause);
                }
                Err(TryLockError::Error(cause)) => return Err(OpenError::Unwritable { tier, dir, cause }),
            }
        }
        tiers.check_memory();
        Ok(tiers)
    }

    /// A cap of 0 would mean that the tier is off.
    fn set_cap(&mut self, tier: Tier, cap_bytes: u64, fence_bytes: u64) {
        self.fences[tier] = fence_bytes.min(cap_bytes - 1);
        self.caps[tier] = cap_bytes - self.fences[tier];
    }

    /// Its root, what a file's size is rounded up to there, and what its fence takes.
    fn open_one(&self, tier: Tier, dir: &Path) -> Result<(TierPath, u64, u64), TryLockError> {
        let (dir, hung) = (dir.to_owned(), || TryLockError::Error(hangs()));
        let root = self.watch(tier, move || TierPath::open_root(&dir, tier)).ok_or_else(hung)??;
        let probed = root.clone();
        let probe = move || (probe_granule(&probed), probed.fence_bytes());
        let Some((granule, fence_bytes)) = self.watch(tier, probe) else {
            // Or the thread that is stuck would keep the next agent out.
            root.unlock_root();
            return Err(hung());
        };
        match granule {
            Ok(granule) => Ok((root, granule, fence_bytes)),
            // What a full or read-only tier already holds can still be served.
            Err(error) if is_failing(tier, &error) => {
                tracing::warn!(%tier, %error, "the tier takes no writes");
                Ok((root, 0, fence_bytes))
            }
            Err(error) => Err(TryLockError::Error(error)),
        }
    }

    /// `None` if the tier is the disk, and that hangs.
    fn watch<T: Send + 'static>(&self, tier: Tier, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        match tier {
            Tier::Disk => self.watchdog.attempt(&mut DiskThread::default().thread, call).ok(),
            Tier::Accel | Tier::Ram => Some(call()),
        }
    }

    pub fn root(&self, tier: Tier) -> Option<&TierPath> {
        self.roots[tier as usize].as_ref()
    }

    /// The disk's root has become this one, and has been read. Until then, all that is placed there is stale.
    pub(crate) fn move_disk_to(&mut self, root: TierPath, fence_bytes: u64) {
        self.roots[Tier::Disk as usize] = Some(root);
        self.disk_trouble = None;
        if let Some(config) = &self.disk_config {
            self.set_cap(Tier::Disk, config.cap_bytes, fence_bytes);
        }
    }

    /// A disk that was off now counts as replaced. It gets its cap once it has been read.
    pub(crate) fn offer_disk(&mut self, root: &TierPath, granule: u64) {
        self.roots[Tier::Disk as usize] = Some(root.as_stale());
        self.granules[Tier::Disk] = self.granules[Tier::Disk].max(granule);
    }

    /// Only before any replica has been placed there.
    pub(crate) fn turn_disk_off(&mut self, cause: &io::Error) {
        tracing::warn!(%cause, "the disk tier is off until it works");
        self.roots[Tier::Disk as usize].take().inspect(TierPath::unlock_root);
        (self.caps[Tier::Disk], self.disk_trouble) = (0, Some(cause.to_string()));
    }

    /// Where the versions' stable paths are.
    pub(crate) fn links(&self) -> Option<&TierPath> {
        Tier::MEMORY.into_iter().find_map(|tier| self.root(tier))
    }

    /// Such a tier works until it is slow or full, so the operator had better hear of it now.
    fn check_memory(&self) {
        let device = |tier| Some(fs::metadata(self.root(tier)?).ok()?.dev());
        for tier in Tier::MEMORY {
            let Some((root, found)) =
                self.root(tier).and_then(|it| Some((it, rustix::fs::statfs(&**it).ok()?)))
            else {
                continue;
            };
            let sharers = Tier::MEMORY.into_iter().filter(|&other| device(other) == device(tier));
            let cap_bytes: u64 = sharers.map(|tier| self.caps[tier]).sum();
            let (dir, size_bytes) = (root.shown_root().display(), found.f_blocks * found.f_bsize as u64);
            if !MEMORY_FILE_SYSTEMS.contains(&(found.f_type as u32)) {
                let advice = "this memory tier is not in memory, so it may be slow; put it on a tmpfs";
                tracing::warn!(%tier, %dir, size_bytes, cap_bytes, "{advice}");
            }
            // A tmpfs with no limit has no size.
            if (1..cap_bytes).contains(&size_bytes) {
                let advice =
                    "this tier's file system is smaller than the caps on it, so it holds less than they say";
                tracing::warn!(%tier, %dir, size_bytes, cap_bytes, "{advice}");
            }
        }
    }
}

impl Drop for Tiers {
    fn drop(&mut self) {
        self.roots.iter().flatten().for_each(TierPath::unlock_root);
    }
}

pub(crate) fn probe_granule(root: &TierPath) -> io::Result<u64> {
    let probe = root.join("one-byte");
    let granule = open_for_writing(&probe)
        .and_then(|mut it| it.write_all(&[1]).and_then(|()| it.metadata()))
        .map(|found| occupied(&found));
    let removed = fs::remove_file(&probe);
    granule.and_then(|granule| removed.map(|()| granule))
}

/// As opposed to wrongly set up. A disk has many ways to fail, and a wrong path or wrong permissions have few.
fn is_failing(tier: Tier, error: &io::Error) -> bool {
    use rustix::io::Errno;
    match Errno::from_io_error(error) {
        Some(Errno::NOSPC | Errno::DQUOT | Errno::IO) => true,
        Some(Errno::ACCESS | Errno::PERM | Errno::NOENT | Errno::NOTDIR | Errno::ISDIR | Errno::EXIST) => {
            false
        }
        Some(Errno::LOOP | Errno::NAMETOOLONG) => false,
        Some(_) => tier == Tier::Disk && !is_shortage(error),
        None => tier == Tier::Disk && error.kind() == io::ErrorKind::TimedOut,
    }
}
