//! Space in the three tiers, and the directory that an agent owns in each.

pub(crate) mod device;
pub(crate) mod extent;
pub(crate) mod record;
pub(crate) mod removal;
pub(crate) mod replica;
pub(crate) mod watchdog;

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io,
    ops::{Add, Index, IndexMut, Sub},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

pub use chainload_model::Tier;

use crate::{
    ledger::{contents::Contents, medium::Medium},
    tiers::{device::Device, replica::Replica, watchdog::Watchdog},
};

/// A tier that is `None`, or whose cap is 0, is off.
#[derive(Clone, Debug, Default)]
pub struct Config {
    pub accel: Option<TierConfig>,
    pub ram: Option<TierConfig>,
    pub disk: Option<TierConfig>,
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
}

/// A number of bytes in each tier. Subtraction stops at zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space(pub [u64; 3]);

impl Space {
    pub fn only(tier: Tier, bytes: u64) -> Self {
        let mut space = Self::default();
        space[tier] = bytes;
        space
    }

    pub fn fits_in(self, room: Self) -> bool {
        self - room == Self::default()
    }
}

impl Index<Tier> for Space {
    type Output = u64;

    fn index(&self, tier: Tier) -> &u64 {
        &self.0[tier as usize]
    }
}

impl IndexMut<Tier> for Space {
    fn index_mut(&mut self, tier: Tier) -> &mut u64 {
        &mut self.0[tier as usize]
    }
}

impl Add for Space {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(Tier::ALL.map(|tier| self[tier].saturating_add(other[tier])))
    }
}

impl Sub for Space {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(Tier::ALL.map(|tier| self[tier].saturating_sub(other[tier])))
    }
}

impl std::iter::Sum for Space {
    fn sum<I: Iterator<Item = Self>>(spaces: I) -> Self {
        spaces.fold(Self::default(), Add::add)
    }
}

/// The open tiers. Each stays locked against other agents for as long as this lives.
pub struct Tiers {
    roots: [Option<(PathBuf, File)>; 3],
    pub caps: Space,
    /// What a file's size is rounded up to: a page, a huge page or a disk block.
    pub granules: Space,
    pub accel: Arc<dyn Device>,
    pub(crate) watchdog: Arc<Watchdog>,
}

impl Tiers {
    pub(crate) fn open(
        config: Config,
        accel: Arc<dyn Device>,
        watchdog: Arc<Watchdog>,
    ) -> Result<Self, OpenError> {
        let granules = Space([rustix::param::page_size() as u64; 3]);
        let mut tiers = Self { roots: [None, None, None], caps: Space::default(), granules, accel, watchdog };
        for (tier, config) in Tier::ALL.into_iter().zip([config.accel, config.ram, config.disk]) {
            let Some(TierConfig { dir, cap_bytes }) = config.filter(|config| config.cap_bytes > 0) else {
                continue;
            };
            match tiers.open_one(tier, &root_in(&dir, tier)) {
                Ok(()) => tiers.caps[tier] = cap_bytes,
                Err(TryLockError::WouldBlock) => return Err(OpenError::InUse { tier, dir }),
                Err(TryLockError::Error(cause)) if tier == Tier::Disk && is_bad_disk(&cause) => {
                    tracing::warn!(dir = %dir.display(), %cause, "the disk tier is off");
                }
                Err(TryLockError::Error(cause)) => return Err(OpenError::Unwritable { tier, dir, cause }),
            }
        }
        Ok(tiers)
    }

    pub fn root(&self, tier: Tier) -> Option<&Path> {
        self.roots[tier as usize].as_ref().map(|(root, _)| root.as_path())
    }

    fn open_one(&mut self, tier: Tier, root: &Path) -> Result<(), TryLockError> {
        let lock = make_dirs(root).and_then(|()| open_own(root)).map_err(TryLockError::Error)?;
        lock.try_lock()?;
        match probe_granule(root) {
            Ok(granule) => self.granules[tier] = self.granules[tier].max(granule),
            // What a full tier already holds can still be served.
            Err(error) if is_bad_disk(&error) => tracing::warn!(%tier, %error, "the tier takes no writes"),
            Err(error) => return Err(TryLockError::Error(error)),
        }
        self.roots[tier as usize] = Some((root.canonicalize().map_err(TryLockError::Error)?, lock));
        Ok(())
    }
}

impl Medium for Tiers {
    type Replica = Replica;

    fn caps(&self) -> Space {
        self.caps
    }

    fn granules(&self) -> Space {
        self.granules
    }

    fn place(&self, contents: Contents, pinned: bool) -> Replica {
        Replica::new(contents, pinned, self)
    }
}

pub(crate) fn root_in(dir: &Path, tier: Tier) -> PathBuf {
    dir.join(format!("chainload-{tier}"))
}

/// Others may look, and only the agent's user may change anything.
pub(crate) fn make_dirs(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o755).create(path)
}

/// What a file really occupies.
pub(crate) fn occupied(metadata: &fs::Metadata) -> u64 {
    metadata.blocks() * 512
}

/// Under a shared directory such as `/dev/shm`, someone else may have made the folder first, with
/// chunks marked as verified that are not.
pub(crate) fn open_own(root: &Path) -> io::Result<File> {
    let found = fs::symlink_metadata(root)?;
    if !found.is_dir() || found.uid() != rustix::process::geteuid().as_raw() || found.mode() & 0o002 != 0 {
        let cause = format!("{} must be a plain folder that only this user can change", root.display());
        return Err(io::Error::other(cause));
    }
    File::open(root)
}

pub(crate) fn probe_granule(root: &Path) -> io::Result<u64> {
    let probe = root.join("probe");
    let granule = fs::write(&probe, [1]).and_then(|()| fs::metadata(&probe)).map(|found| occupied(&found));
    let removed = fs::remove_file(&probe);
    granule.and_then(|granule| removed.map(|()| granule))
}

/// Full or failing, as opposed to wrongly set up.
fn is_bad_disk(error: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(error), Some(Errno::NOSPC | Errno::DQUOT | Errno::IO))
}
