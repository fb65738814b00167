//! An upload or a pack in a directory store is no more open than its original.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::Path,
};

use super::ACL;

const OWNER_READS: u32 = 0o400;
const GROUP_READS: u32 = 0o040;
const OWNER: u32 = 0o600;
const OWNER_AND_GROUP: u32 = 0o660;
const ALL: u32 = 0o666;
const SETS_GROUP: u32 = 0o2000;

/// Who can get at a file, given the folders that lead to it.
#[derive(Clone, Copy)]
pub struct Access {
    mode: u32,
    group: u32,
}

impl Access {
    pub const PUBLIC: Self = Self { mode: ALL, group: 0 };
    pub const PRIVATE: Self = Self { mode: OWNER, group: 0 };

    /// As for `cp -r`, `top` counts, and the folders above it do not.
    pub fn of(top: &Path, file: &str) -> io::Result<Self> {
        Self::through(top, file.as_ref(), Path::new(file).ancestors())
    }

    /// For a copy that is under `top` too, and so is shielded by it alike. Links are followed, as they are by reads.
    pub fn below(top: &Path, file: &str) -> io::Result<Self> {
        let (top, real) = (top.canonicalize()?, top.join(file).canonicalize()?);
        let file = real.strip_prefix(&top).map_err(io::Error::other)?;
        Self::through(&top, file, file.ancestors().filter(|it| it.parent().is_some()))
    }

    fn through<'a>(top: &Path, file: &Path, steps: impl Iterator<Item = &'a Path>) -> io::Result<Self> {
        let own = fs::symlink_metadata(top.join(file))?;
        let (mut mode, group) = (own.mode() & ALL, own.gid());
        for step in steps.map(|it| top.join(it)) {
            let meta = fs::symlink_metadata(&step)?;
            let right = if meta.is_dir() { 0o1 } else { 0o4 };
            let (has_group, have_others) = (meta.mode() & right << 3 != 0, meta.mode() & right != 0);
            // With an ACL, the group's bits speak of those whom the list names.
            let is_plain = || rustix::fs::lgetxattr(&step, ACL, &mut [0u8; 0]).is_err();
            mode &= match (has_group, have_others) {
                (true, true) => ALL,
                (true, false) if meta.gid() == group && is_plain() => OWNER_AND_GROUP,
                _ => OWNER,
            };
        }
        Ok(Self { mode, group })
    }

    /// Who can read both files.
    pub fn and(self, other: Self) -> Self {
        match (self.is_public(), other.is_public()) {
            (_, true) => self,
            (true, false) => other,
            _ if self.group == other.group => Self { mode: self.mode & other.mode, ..self },
            _ => Self::PRIVATE,
        }
    }

    pub fn is_public(self) -> bool {
        self.mode & 0o004 != 0
    }

    /// The umask narrows it further. A group's right passes to another group only if the store's folder names that one.
    pub fn create(self, path: &Path) -> io::Result<File> {
        let folder = path.parent().expect("it is in the store");
        fs::create_dir_all(folder)?;
        let keeps_group = self.is_public()
            || folder.metadata()?.mode() & SETS_GROUP != 0
            || rustix::process::getegid().as_raw() == self.group;
        let mode = if keeps_group { self.mode } else { self.mode & OWNER };
        // An earlier try may have left it.
        _ = fs::remove_file(path);
        File::options().write(true).create_new(true).mode(mode | OWNER_READS).open(path)
    }

    /// For a copy of what the store itself keeps private. So neither the group nor the ACL of the copy's folder gains a right.
    pub fn create_in_same_store(self, path: &Path) -> io::Result<File> {
        if self.is_public() {
            return self.create(path);
        }
        let file = Self::PRIVATE.create(path)?;
        _ = rustix::fs::fremovexattr(&file, ACL);
        if self.mode & GROUP_READS != 0
            && rustix::fs::fgetxattr(&file, ACL, &mut [0u8; 0]).is_err()
            && fchown(&file, None, Some(self.group)).is_ok()
        {
            _ = file.set_permissions(Permissions::from_mode(OWNER | GROUP_READS));
        }
        Ok(file)
    }
}
