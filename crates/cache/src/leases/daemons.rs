//! What a reader has left running, found by its [mark](super::mark).
//!
//! Anybody can copy a mark. So it counts only on a process that has the reader's user and groups, or that may enter
//! the tier, and so could take a lease of its own.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

use rustix::process::{Signal, pidfd_send_signal};

use super::{
    mark::{self, Mark, field, number_of, owner_in, status_of, unless_gone},
    process::start_time,
};

/// The processes that bear one mark, numbered as `/proc` numbers them.
#[derive(Clone, Copy)]
pub struct Daemons {
    mark: Mark,
    door: Door,
}

/// The group and the mode of a tier's root.
#[derive(Clone, Copy, Default)]
struct Door {
    group: u32,
    mode: u32,
}

impl Daemons {
    /// Those with this process's mark, if it has one. `lease` is the path of its lease's file.
    pub fn like_us(lease: &Path) -> Option<Self> {
        Some(Self::of(Mark::on(our_pid()?)?, lease.parent()?))
    }

    /// `folder` is the replica's.
    pub(super) fn of(mark: Mark, folder: &Path) -> Self {
        let root = folder.parent().and_then(|root| fs::metadata(root).ok());
        Self { mark, door: root.map(|it| Door { group: it.gid(), mode: it.mode() }).unwrap_or_default() }
    }

    /// Looks at every process but this one.
    pub fn list(self) -> io::Result<Vec<u32>> {
        let (us, mut found) = (our_pid(), Vec::new());
        mark::each_marked(|pid, number| {
            if number == self.mark.number && Some(pid) != us && self.may_include(pid) {
                found.push(pid);
            }
        })?;
        Ok(found)
    }

    pub fn may_include(self, pid: u32) -> bool {
        let look = || {
            Ok(number_of(pid)? == Some(self.mark.number)
                && self.counts(&status_of(pid)?)
                && start_time(pid)?.is_some())
        };
        unless_gone(look()).unwrap_or(true)
    }

    pub fn signal(self, signal: Signal) {
        for pid in self.list().unwrap_or_default() {
            // An open folder stays with its process, so a pid that has been reused meanwhile is left alone.
            if let Ok(folder) = File::open(format!("/proc/{pid}"))
                && number_of(pid).is_ok_and(|it| it == Some(self.mark.number))
            {
                _ = pidfd_send_signal(folder, signal);
            }
        }
    }

    /// By real groups only: anybody can stop a `sudo` while it is root.
    fn counts(self, status: &str) -> bool {
        let Door { group, mode } = self.door;
        let mut groups = field(status, "Gid:").take(1).chain(field(status, "Groups:"));
        let may_enter = mode & 0o001 != 0 || mode & 0o010 != 0 && groups.any(|it| it.parse() == Ok(group));
        may_enter || owner_in(status) == self.mark.owner
    }
}

fn our_pid() -> Option<u32> {
    fs::read_link("/proc/self").ok()?.to_str()?.parse().ok()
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
