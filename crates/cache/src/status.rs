//! What the cache tells an operator.

use std::{fmt, io, path::PathBuf};

use chainload_model::ModelRef;
use serde::{Deserialize, Serialize};

use crate::{Tier, request::join};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionStatus {
    pub model: ModelRef,
    pub other_names: Vec<String>,
    /// 0 for a pin whose version has no copy here.
    pub total_bytes: u64,
    /// Verified bytes in each tier that has a place for this version, best first. They are all of it only if one
    /// copy has them all, and on disk only once they would survive a power cut.
    pub tiers: Vec<(Tier, u64)>,
    /// All of it is in memory, so a reader would start at once.
    pub ready: bool,
    /// If it is not, the bytes of the parts that are.
    pub part_bytes: u64,
    pub loading: bool,
    pub pinned: bool,
    /// Can be true with no `holders`: one in another pid namespace cannot be named, nor can an earlier build's lock.
    pub leased: bool,
    pub holders: Vec<Holder>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub pid: u32,
    pub command: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierUsage {
    pub tier: Tier,
    pub cap_bytes: u64,
    /// With reservations, rounding, bookkeeping, and evicted files that are not yet freed.
    pub used_bytes: u64,
}

/// Totals since the agent started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub evictions: u64,
    pub demotions: u64,
    /// Copied into memory from another tier or another version, instead of being fetched.
    pub restored_bytes: u64,
    pub rotten_chunks: u64,
    pub disk_errors: u64,
    /// Copies that the disk's file system had no room for. Those are no errors of the disk.
    #[serde(default)]
    pub disk_full: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum ManageError {
    #[error("it is not cached on this node")]
    NotCached,
    #[error("it is leased by {}; stop the reader first", holders(.0))]
    Leased(Vec<Holder>),
    #[error("it is being loaded; wait for the load, or cancel it")]
    Loading,
    #[error("it is pinned; unpin it first")]
    Pinned,
    #[error("it is declared with `pin = true`; `chainload apply` a file without that first")]
    Declared,
    #[error(
        "done for now, but the disk tier hangs, so a restart may undo it; repeat it once the disk answers"
    )]
    DiskHangs,
    #[error(
        "done for now, but the disk tier fails ({0}), so a restart may undo it; repeat it once that is repaired"
    )]
    DiskFails(String),
    #[error(
        "the disk tier in {0} is off or not mounted, and may still hold it; bring that back and repeat this, or run \
         `chainload forget` on that node if it has gone for good"
    )]
    DiskAway(String),
    #[error("cannot write the list of pins, {}: {}; repair that, or change --state-dir", .0.display(), .1)]
    StateFails(PathBuf, String),
    #[error(
        "cannot use the list of pins, {}: {}; nothing that it may pin is evicted until it is back, or until \
         `chainload forget` on that node gives it up",
        .0.display(), .1
    )]
    PinsUnknown(PathBuf, String),
    #[error(
        "the state folder belongs to {}; give this agent a --state-dir of its own, or, if it is that one under a new \
         name, delete {}",
        .1, .0.display()
    )]
    StateIsAnothers(PathBuf, String),
    #[error(
        "a reboot would lose the list of pins, {}, or leave it only under --disk-dir; give the agent a --state-dir on a \
         disk, outside any overlay and --disk-dir, or --allow-volatile-pins",
        .0.display()
    )]
    StateIsVolatile(PathBuf),
    #[error("it may or may not take effect, since {} was not safely written: {}; repeat it", .0.display(), .1)]
    OutcomeUnknown(PathBuf, String),
    #[error(
        "it has left memory, but the disk tier is slow or hangs, and is still writing it; evict it again later"
    )]
    StillOnDisk,
    #[error(
        "it is no longer served, but its files have not all gone; see the agent's log, start `chainload gate` if that \
         is down, and repeat this"
    )]
    FilesRemain,
    #[error("cannot record that in its tier: {0}")]
    Io(#[from] io::Error),
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.pid {
            0 => f.write_str(&self.command),
            pid => write!(f, "pid {pid} ({})", self.command),
        }
    }
}

fn holders(holders: &[Holder]) -> String {
    if holders.is_empty() {
        "a process that the agent cannot see".into()
    } else {
        join(holders, ", ", Holder::to_string)
    }
}
