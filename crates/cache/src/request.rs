//! What a load asks of the cache, and the reasons it may have to wait or be refused.

use std::{fmt, io, sync::Arc};

use chainload_model::{Manifest, ModelRef, Part};
use serde::{Deserialize, Serialize};

use crate::Tier;

#[derive(Clone, Debug)]
pub struct Request {
    /// For listings, and to tell that one version replaces another.
    pub name: String,
    pub manifest: Arc<Manifest>,
    /// `None` for the whole version.
    pub part: Option<Arc<Part>>,
    pub placement: Placement,
    pub priority: Priority,
    /// Refuse rather than wait for other loads and leases. Eviction and demotion are still waited for.
    pub no_wait: bool,
    /// No drain holds it back, since the lease that it has would keep that drain from working.
    /// Nor does it wait for the end of leases on its versions that must be its own.
    pub has_lease: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// The best memory tier with room, or both.
    Memory,
    /// `Only(Ram)` is content with a version that is already in the accelerator.
    Only(Tier),
}

/// Readers go ahead of prefetches, and take their space if they need it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Reader,
    Prefetch,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WaitingFor {
    /// This many loads came first and also need space.
    Turn { ahead: usize, first: ModelRef },
    /// These versions occupy the space and cannot be evicted.
    Space { needed_bytes: u64, held_by: Vec<(ModelRef, Obstacle)> },
    /// It is cached, but gives an earlier load this long to get the space.
    Drain { seconds: u64, first: ModelRef },
    /// The same version is being loaded into another tier.
    OtherLoad,
    /// Space is being made: versions are moving down a tier, or being unlinked.
    Eviction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    Leased,
    Loading,
    Pinned,
    /// Only to the prefetch of an earlier rollout.
    Staged,
    /// The list of pins is lost, and may name it.
    PinsUnknown,
    /// Nobody can clear its flag just now.
    Immutable,
}

#[derive(Debug, thiserror::Error)]
pub enum AdmitError {
    #[error(
        "it {} fit: it needs {} (its largest file is {}), and the caps are {}; {}raise {}",
        if .own.is_some() { "does not" } else { "can never" },
        size(*.needed_bytes), size(*.largest_file_bytes),
        join(.caps, " and ", |(tier, cap)| format!("{} of {tier}", size(*cap))),
        match .own {
            Some(Obstacle::Pinned) => "that counts what its own pin keeps, so `chainload unpin` it for this load, or ",
            Some(_) => "that counts what this reader has leased of it, so release that first, or ",
            None => "",
        },
        join(.caps, " or ", |(tier, _)| format!("--{tier}-size")),
    )]
    NeverFits { needed_bytes: u64, largest_file_bytes: u64, caps: Vec<(Tier, u64)>, own: Option<Obstacle> },
    #[error(
        "its {} would only just fit the two memory tiers, if at all, and no way was found to share its files between \
         them; raise --ram-size by its largest file, {}",
        size(*.needed_bytes), size(*.largest_file_bytes),
    )]
    TooTight { needed_bytes: u64, largest_file_bytes: u64 },
    #[error(
        "it can never fit: it needs {}, and would have to be spread over {} of accel and {} of ram, but this node has no \
         gate to show a spread version as one folder; raise --ram-size, or run `chainload gate`",
        size(*.needed_bytes), size(*.accel_bytes), size(*.ram_bytes),
    )]
    NeedsGate { needed_bytes: u64, accel_bytes: u64, ram_bytes: u64 },
    #[error("it would have to wait for {0}")]
    WouldWait(WaitingFor),
    #[error("cannot write to its tier: {0}")]
    Io(#[from] io::Error),
}

impl Request {
    pub(crate) fn model(&self) -> ModelRef {
        ModelRef { name: self.name.clone(), digest: self.manifest.digest() }
    }
}

impl Placement {
    pub(crate) fn tiers(self) -> Vec<Tier> {
        match self {
            Self::Memory => vec![Tier::Accel, Tier::Ram],
            Self::Only(tier) => vec![tier],
        }
    }

    pub(crate) fn is_disk(self) -> bool {
        self == Self::Only(Tier::Disk)
    }
}

/// Completes "waiting for ...".
impl fmt::Display for WaitingFor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Turn { ahead: 1, first } => write!(f, "space, behind 1 earlier load, of {}", first.short()),
            Self::Turn { ahead, first } => {
                write!(f, "space, behind {ahead} earlier loads, the first of {}", first.short())
            }
            Self::Space { needed_bytes, held_by } if held_by.is_empty() => {
                write!(
                    f,
                    "{} of space, held by evicted files that are still open or cannot be removed",
                    size(*needed_bytes)
                )
            }
            Self::Space { needed_bytes, held_by } => {
                let describe = |(model, obstacle): &(ModelRef, Obstacle)| {
                    let why = match obstacle {
                        Obstacle::Leased => "leased",
                        Obstacle::Loading => "loading",
                        Obstacle::Pinned => "pinned",
                        Obstacle::Immutable => "immutable until `chainload gate` answers",
                        Obstacle::Staged => "staged by a later rollout",
                        Obstacle::PinsUnknown => "perhaps in a lost list of pins; see `chainload forget`",
                    };
                    format!("{}@{} ({why})", model.name, model.digest.short())
                };
                write!(f, "{} of space, held by {}", size(*needed_bytes), join(held_by, ", ", describe))
            }
            Self::Drain { seconds, first } => {
                write!(f, "up to {seconds} s, so that an earlier load, of {}, may get space", first.short())
            }
            Self::OtherLoad => write!(f, "a load of the same version into another tier"),
            Self::Eviction => write!(f, "unleased versions to be demoted or evicted"),
        }
    }
}

pub(crate) fn join<T>(items: &[T], between: &str, describe: impl Fn(&T) -> String) -> String {
    items.iter().map(describe).collect::<Vec<_>>().join(between)
}

fn size(bytes: u64) -> String {
    let units = [(1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")];
    match units.into_iter().find(|(unit, _)| bytes as f64 >= *unit) {
        Some((unit, name)) => format!("{:.1} {name}", bytes as f64 / unit),
        None => format!("{bytes} B"),
    }
}
