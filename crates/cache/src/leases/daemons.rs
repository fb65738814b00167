//! What a reader has left running, found by its [mark](super::mark).
//!
//! Anybody can copy a mark. So it counts only on a process that has the reader's user and groups, or that may enter
//! the tier, and so could take a lease of its own.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use serde::{Deserialize, Serialize};

use super::{
    mark::{Mark, field, number_of, owner_in, status_of, unless_gone},
    process::start_time,
};

/// The processes that bear one mark, numbered as `/proc` numbers them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Daemons {
    pub mark: Mark,
    door: Door,
}

/// The group and the mode of a tier's root.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Door {
    group: u32,
    mode: u32,
}

impl Daemons {
    /// `folder` is the replica's.
    pub fn of(mark: Mark, folder: &Path) -> Self {
        let root = folder.parent().and_then(|root| fs::metadata(root).ok());
        Self { mark, door: root.map(|it| Door { group: it.gid(), mode: it.mode() }).unwrap_or_default() }
    }

    pub fn may_include(self, pid: u32) -> bool {
        let look = || {
            Ok(number_of(pid)? == Some(self.mark.number)
                && self.counts(&status_of(pid)?)
                && start_time(pid)?.is_some())
        };
        unless_gone(look()).unwrap_or(true)
    }

    /// By real groups only: anybody can stop a `sudo` while it is root.
    pub fn counts(self, status: &str) -> bool {
        let Door { group, mode } = self.door;
        let mut groups = field(status, "Gid:").take(1).chain(field(status, "Groups:"));
        let may_enter = mode & 0o001 != 0 || mode & 0o010 != 0 && groups.any(|it| it.parse() == Ok(group));
        may_enter || owner_in(status) == self.mark.owner
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn status((user, group, other): (u32, u32, u32), effective: u32) -> String {
        format!("Uid:\t{user}\t{effective}\nGid:\t{group}\t{effective}\nGroups:\t{other}\n")
    }

    proptest! {
        #[test]
        fn a_mark_counts_for_the_reader_and_for_whoever_may_load_and_for_nobody_else(
            reader in (0..3_u32, 0..3_u32, 0..3_u32),
            bearer in (0..3_u32, 0..3_u32, 0..3_u32),
            effective in 0..3_u32,
            group in 0..3_u32,
        ) {
            let mark = Mark { number: 1, owner: owner_in(&status(reader, 0)) };
            let counts = |mode| Daemons { mark, door: Door { group, mode } }.counts(&status(bearer, effective));
            prop_assert_eq!(counts(0o700), bearer == reader);
            prop_assert_eq!(counts(0o710), bearer == reader || bearer.1 == group || bearer.2 == group);
            prop_assert!(counts(0o711));
        }
    }
}
