//! An upload or a pack in a directory store is no more open than its original.

use std::{
    collections::BTreeSet,
    fmt,
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Mode, OFlags},
    io::Errno,
};

use super::acl::{ACL, Acl, NFS4_ACL, attribute, left_out};

const OWNER_READS: u32 = 0o400;
const GROUP_READS: u32 = 0o040;
const ALL_READ: u32 = 0o044;
const OWNER: u32 = 0o600;
const OWNER_AND_GROUP: u32 = 0o660;
const ALL: u32 = 0o666;
const ENTERS: u32 = 0o111;
const SETS_GROUP: u32 = 0o2000;
const DEFAULT_ACL: &str = "system.posix_acl_default";

/// Who can get at a file, given the folders that lead to it.
#[derive(Clone, Copy, Debug)]
pub struct Access {
    mode: u32,
    group: u32,
    /// Some mounts show every file with one mode. A copy is refused if that is wider than this.
    widest: u32,
}

impl Access {
    pub const PUBLIC: Self = Self { mode: ALL, group: 0, widest: ALL };
    pub const PRIVATE: Self = Self { mode: OWNER, group: 0, widest: OWNER };

    /// For a file or a folder under `top`. The folders `above` that count too.
    pub fn of(top: &Path, file: &str, above: &[PathBuf]) -> io::Result<Self> {
        Self::through(top, file.as_ref(), Path::new(file).ancestors().chain(above.iter().map(AsRef::as_ref)))
    }

    /// For a copy that is under `top` too, and so is shielded by it alike. Links are followed, as they are by reads.
    pub fn below(top: &Path, file: &str) -> io::Result<Self> {
        let (top, real) = (top.canonicalize()?, top.join(file).canonicalize()?);
        let file = real.strip_prefix(&top).map_err(io::Error::other)?;
        Self::through(&top, file, file.ancestors().filter(|it| it.parent().is_some()))
    }

    fn through<'a>(top: &Path, file: &Path, steps: impl Iterator<Item = &'a Path>) -> io::Result<Self> {
        let own = fs::symlink_metadata(top.join(file))?;
        // Of a folder's own rights, only that to list it is left to tell.
        let (mut mode, group) =
            (if own.is_dir() { own.mode() & 0o444 | 0o333 } else { own.mode() & ALL }, own.gid());
        for step in steps.map(|it| top.join(it)) {
            let meta = fs::symlink_metadata(&step)?;
            let right = if meta.is_dir() { 0o1 } else { 0o4 };
            let (has_group, have_others) = (meta.mode() & right << 3 != 0, meta.mode() & right != 0);
            // With an ACL, the group's bits speak of those whom the list names.
            let is_plain = || rustix::fs::lgetxattr(&step, ACL, &mut [0u8; 0]).is_err();
            mode &= match (has_group, have_others) {
                (true, true) if acl_grants_all(&step, right) => ALL | ENTERS,
                (true, false) if meta.gid() == group && is_plain() => OWNER_AND_GROUP | 0o110,
                _ => OWNER | 0o100,
            };
        }
        Ok(Self { mode, group, widest: mode })
    }

    /// Who can read both files.
    pub fn and(self, other: Self) -> Self {
        match (self.is_public(), other.is_public()) {
            (_, true) => self,
            (true, false) => other,
            _ if self.group == other.group => {
                Self { mode: self.mode & other.mode, widest: self.widest & other.widest, ..self }
            }
            _ => Self::PRIVATE,
        }
    }

    /// On a mount that keeps no modes, a copy may be as open as `other`.
    pub fn or_at_most(self, other: Self) -> Self {
        Self { widest: other.widest, ..self }
    }

    pub fn is_public(self) -> bool {
        self.mode & 0o004 != 0
    }

    /// Whether a file with this mode, and no ACL, has readers that we lack.
    pub fn is_narrower_than(self, mode: u32) -> bool {
        !self.is_public() && mode & ALL_READ & !self.mode != 0
    }

    /// The umask narrows it further. A group's right passes to the group or the ACL of the store's folder only if the
    /// operator vouches for that folder.
    fn mode_at(self, path: &Path) -> io::Result<u32> {
        let folder = path.parent().expect("it is in the store");
        fs::create_dir_all(folder)?;
        let of_folder = folder.metadata().map(|it| (it.mode() & SETS_GROUP != 0).then_some(it.gid()))?;
        let is_same_group = of_folder.unwrap_or(rustix::process::getegid().as_raw()) == self.group;
        let has_no_acl = matches!(
            rustix::fs::getxattr(folder, DEFAULT_ACL, &mut [0u8; 0]),
            Err(Errno::NODATA | Errno::NOTSUP)
        );
        let is_vouched_for = self.widest == ALL && (is_same_group || of_folder.is_some());
        let is_for_all = self.is_public() || self.mode & 0o001 != 0;
        Ok(if is_for_all || is_same_group && has_no_acl || is_vouched_for {
            self.mode
        } else {
            self.mode & OWNER
        })
    }

    /// Takes from a file or a folder the rights of all who lack this access. Tells whether they had any.
    pub fn impose(self, path: &Path) -> io::Result<bool> {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
        let old = file.metadata()?;
        // With an ACL, the group's bits speak of those whom the list names.
        let is_same_group =
            old.gid() == self.group && rustix::fs::fgetxattr(&file, ACL, &mut [0u8; 0]).is_err();
        let may_all_enter = self.mode & 0o001 != 0;
        let lost = old.mode() & 0o077 & !(self.mode & if is_same_group || may_all_enter { 0o077 } else { 0 });
        if lost == 0 {
            return Ok(false);
        }
        file.set_permissions(Permissions::from_mode(old.mode() & !lost))?;
        super::replace::sync(Ok(&file)).map(|()| true)
    }

    /// Due before anything is put in it, since it shows their names and sizes.
    pub fn create_folder(self, path: &Path) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(self.mode_at(path)? | 0o700).create(path)
    }

    pub fn create(self, path: &Path) -> io::Result<File> {
        let mode = self.mode_at(path)?;
        // An earlier try may have left it.
        _ = fs::remove_file(path);
        let file = File::options().write(true).create_new(true).mode(mode | OWNER_READS).open(path)?;
        if file.metadata()?.mode() & ALL_READ & !self.widest != 0 {
            drop(file);
            _ = fs::remove_file(path);
            let cause = "it keeps no modes, so the copy would be more open than its original; once whoever may read \
                there may read this model, say so with --uploads-guarded, --packs-guarded or --manifests-guarded";
            return Err(io::Error::new(io::ErrorKind::Unsupported, cause));
        }
        Ok(file)
    }

    /// For a copy of what the store itself keeps private. So neither the group nor the ACL of the copy's folder gains a right.
    pub fn create_in_same_store(self, path: &Path) -> io::Result<File> {
        if self.is_public() {
            return self.create(path);
        }
        let file = Self::PRIVATE.or_at_most(self).create(path)?;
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

/// Receipts keep a hash of this.
impl fmt::Display for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:o} {}", self.mode & (ALL_READ | 0o011), self.group)
    }
}

/// Whether two files under `top` are open to the same people.
pub fn have_same_readers(top: &Path, files: [String; 2]) -> bool {
    let [one, other] = files.map(|file| {
        let (access, path) = (Access::below(top, &file).ok()?, top.join(file));
        let (meta, acl) = (path.metadata().ok()?, attribute(|room| rustix::fs::getxattr(&path, ACL, room)));
        let closely = (access.mode & ALL_READ, Acl::new(&meta, acl.as_deref()).readers());
        Some((!access.is_public()).then_some(closely))
    });
    one.is_some() && one == other
}

/// A file's mode. With an ACL, the group's bits speak of those whom that names, and are left out.
pub fn plain_mode(path: &Path) -> Option<u32> {
    let has_acl = rustix::fs::lgetxattr(path, ACL, &mut [0u8; 0]).is_ok();
    Some(fs::symlink_metadata(path).ok()?.mode() & if has_acl { !0o070 } else { !0 })
}

/// The folders above `source` that may shut out somebody who can reach the `store`, if that is a directory.
pub fn folders_above(source: &Path, store: Option<&Path>) -> Vec<PathBuf> {
    let store = store.and_then(|it| it.canonicalize().ok()).unwrap_or_default();
    source.ancestors().skip(1).filter(|it| !store.starts_with(it)).map(Into::into).collect()
}

/// Names in the ACL of `copy` the users and groups that can read all these `files`, as far as its mode leaves them out.
/// Describes those who may be able to read the files, and whom no ACL can name.
pub fn admit_readers(top: &Path, files: &[String], copy: &str) -> io::Result<Option<String>> {
    let acl_of = |path: &Path| {
        path.metadata()
            .map(|it| Acl::new(&it, attribute(|room| rustix::fs::getxattr(path, ACL, room)).as_deref()))
    };
    let (top, mut readers, mut doors) = (top.canonicalize()?, None, BTreeSet::new());
    for file in files {
        for (depth, step) in
            top.join(file).canonicalize()?.ancestors().take_while(|&it| it != top).enumerate()
        {
            let (acl, right) = (acl_of(step)?, if depth == 0 { 0o4 } else { 0o1 });
            let Some(only) = acl.only(right) else { continue };
            readers = Some(readers.map_or_else(|| only.clone(), |all| &all & &only));
            doors.insert(acl.at_most(right));
        }
    }
    let (copy, readers) = (top.join(copy), readers.unwrap_or_default());
    let present = acl_of(&copy)?;
    let missing = &readers - &present.readers();
    if !missing.is_empty() {
        let acl = acl_of(&copy)?.with(missing, &present);
        rustix::fs::lsetxattr(&copy, ACL, &acl, rustix::fs::XattrFlags::empty())?;
    }
    let admitted = &readers | &present.readers();
    Ok(present.only(0o4).and_then(|_| left_out(&doors, &admitted)))
}

/// Whether everyone whom the file's ACL names has this right, as is so if it has none.
fn acl_grants_all(path: &Path, right: u32) -> bool {
    let read = |name: &str| {
        let mut acl = vec![0; super::acl::MAX_BYTES];
        match rustix::fs::lgetxattr(path, name, &mut acl[..]) {
            Err(Errno::NODATA | Errno::NOTSUP) => Ok(Vec::new()),
            len => len.map(|len| acl[..len].to_vec()),
        }
    };
    // After a version, each entry has two bytes for its kind, two for its rights, and an id.
    read(ACL).is_ok_and(|acl| acl.iter().skip(4 + 2).step_by(8).all(|&rights| u32::from(rights) & right != 0))
        && read(NFS4_ACL).is_ok_and(|acl| acl.is_empty() || denies_reading(&acl) == Some(false))
}

/// RFC 7530, 6.2.1: a count, and for each entry its kind, its flags, its rights and a padded name.
fn denies_reading(nfs4_acl: &[u8]) -> Option<bool> {
    const DENY: u32 = 1;
    const READ_OR_ENTER: u32 = 0x21;
    let mut words = nfs4_acl.as_chunks().0.iter().map(|&word| u32::from_be_bytes(word));
    (0..words.next()?).try_fold(false, |denies, _| {
        let [kind, _, rights, name_bytes] = [words.next()?, words.next()?, words.next()?, words.next()?];
        words.by_ref().take(name_bytes.div_ceil(4) as usize).for_each(drop);
        Some(denies || kind == DENY && rights & READ_OR_ENTER != 0)
    })
}

#[test]
fn an_nfs4_acl_is_private_if_any_entry_denies_reading() {
    let acl = |kind, rights| [2, 0, 0, 1, 6, 7, 7, kind, 0, rights, 3, 7].map(u32::to_be_bytes).concat();
    assert_eq!(
        [(0, 1), (1, 2), (1, 1)].map(|(kind, rights)| denies_reading(&acl(kind, rights))),
        [false, false, true].map(Some)
    );
    assert_eq!(denies_reading(&acl(0, 1)[..32]), None);
}

#[test]
fn no_copy_stays_that_turns_out_more_open_than_it_may_be() {
    let folder = tempfile::tempdir().unwrap();
    let path = &folder.path().join("w");
    // A mount with no modes treats every request as one for a public file.
    let is_made = Access::PUBLIC.or_at_most(Access::PRIVATE).create(path).is_ok();
    assert_eq!(path.metadata().ok().map(|it| it.mode() & ALL_READ), is_made.then_some(0));
}
