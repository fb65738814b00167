//! What each of a gate's servers gets from the keeper.

use std::{fs::File, path::Path};

use super::{copy::TierCopy, notes::Notes};

/// Whether a reader leases the copy in a folder.
pub(super) type IsLeased = fn(&Path) -> bool;

pub(super) struct Inheritance {
    pub device: File,
    pub copy: TierCopy,
    /// The folder that the mount hides.
    pub beneath: File,
    pub notes: Notes,
    pub only_binds: bool,
    pub is_leased: IsLeased,
}
