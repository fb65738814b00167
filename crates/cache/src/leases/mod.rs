//! The kernel keeps leases, so they outlive the agent, hold through a freeze and end with the reader.
//!
//! A lease is a shared `flock`. Each reader locks a file of its own in the replica's folder. Nobody can list
//! that folder or guess the name, so nobody else can take the lock, or keep the reader from taking it.
//! The name ends with the process that asked, since to ask `/proc/locks` would hold up every lock on the machine.
//! Its file is empty, until the agent writes there why the reader must not go on.
//!
//! So a process has a lease by a descriptor, or by descending from a keeper of `run`'s, which has one.

pub(crate) mod closing;
pub(crate) mod weak;

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{DirEntryExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use chainload_paths::named_lease;
use chainload_process::{Process, keeper_locks};
use parking_lot::Mutex;

use crate::{Holder, crash, tiers::folders::MARKS};

/// Of a replica's folder. Readers pass through, but must not see the names of each other's leases.
pub(crate) const FOLDER_MODE: u32 = 0o711;
/// Exists for as long as the replica may be leased. Each reader's file has this name and a suffix.
const LEASE: &str = "lease";
/// Of a file that a process of an earlier release's agent locks for a reader, for as long as that lives.
const TIE_PREFIX: &str = "tied-";
/// With the name of another replica's folder, a link to that one's root. Its leases count for this one too.
const HEIR_PREFIX: &str = "heir-of-";
/// In a replica's folder in its other tier, a link to the root of the tier that has the leases.
pub(crate) const HOME_LINK: &str = "home";

/// The names of the files that our own [`Offer`]s have locked, which need not be tried.
/// Held while one is made or tried, since a try takes the lock for a moment.
static ON_OFFER: Mutex<BTreeSet<OsString>> = Mutex::new(BTreeSet::new());

/// The leases on the replica in a folder. They are offered, checked and ended under the ledger's lock.
#[derive(Clone, Copy)]
pub(crate) struct Leases<'a>(pub &'a Path);

/// A file for one reader to take a shared `flock` on. The agent holds one too, until this is dropped.
pub struct Offer {
    pub path: PathBuf,
    name: OsString,
    lock: File,
}

impl Leases<'_> {
    pub fn begin(self) -> io::Result<()> {
        File::options().append(true).create(true).mode(0o600).open(self.0.join(LEASE)).map(drop)
    }

    /// Undoes a `chmod` of the folder, after which its leases would count as alive for ever.
    pub fn unlock_folder(self) {
        if fs::symlink_metadata(self.0).is_ok_and(|it| it.is_dir() && it.mode() & FOLDER_MODE != FOLDER_MODE)
        {
            _ = fs::set_permissions(self.0, fs::Permissions::from_mode(FOLDER_MODE));
        }
    }

    pub fn have_ended(self) -> bool {
        self.0.join(LEASE).try_exists().is_ok_and(|found| !found)
    }

    /// Clears away those that have ended, and counts the rest.
    pub fn sweep(self) -> io::Result<usize> {
        Ok(self.live()?.count())
    }

    /// `shown` is the folder's path for the reader, and `pid` is its process, if we can see that.
    pub fn offer(self, shown: &Path, pid: Option<u32>) -> io::Result<Offer> {
        let reader = pid.and_then(|pid| Process::of(pid).ok());
        let reader = reader.map(|it| format!("-{it}")).unwrap_or_default();
        let name = OsString::from(format!("{LEASE}-{}{reader}", chainload_paths::unguessable()?));
        let mut on_offer = ON_OFFER.lock();
        let lock = File::options().write(true).create_new(true).mode(0o444).open(self.0.join(&name))?;
        lock.try_lock_shared()?;
        on_offer.insert(name.clone());
        Ok(Offer { path: shown.join(&name), name, lock })
    }

    pub fn are_held(self) -> bool {
        self.unlock_folder();
        self.are_held_here()
            || self
                .predecessors()
                .map_or_else(is_inconclusive, |all| all.iter().any(|it| Leases(it).are_held_here()))
    }

    /// Whether a lease on another folder would count for this one.
    pub fn may_be_inherited(self) -> bool {
        !self.predecessors().is_ok_and(|all| all.is_empty())
    }

    /// Those that may be alive. Zero stands for all that cannot be told apart.
    pub fn ids(self) -> Vec<u64> {
        let ids = Vec::from_iter(self.all_live());
        if ids.is_empty() && self.are_held() { vec![0] } else { ids }
    }

    /// Writes the cause to each reader's file, unless it has one. Returns how many that were.
    pub fn spoil(self, cause: &str) -> usize {
        let entries = self.folders().flat_map(fs::read_dir).flatten().flatten();
        let is_untold = |entry: &fs::DirEntry| {
            entry.metadata().is_ok_and(|it| it.is_file() && it.len() == 0 && it.nlink() == 1)
        };
        let files = entries.filter(|it| is_lock(it) && is_untold(it)).map(|it| it.path());
        let tell = |path: &PathBuf| -> io::Result<()> {
            fs::set_permissions(path, fs::Permissions::from_mode(0o644))?;
            let written =
                File::options().write(true).open(path).and_then(|it| it.write_all_at(cause.as_bytes(), 0));
            // A length needs neither room nor a descriptor.
            Ok(written.or_else(|_| nix::unistd::truncate(path, 1))?)
        };
        files.filter(|it| !it.ends_with(LEASE) && may_be_held(it) && tell(it).is_ok()).count()
    }

    /// From now on, whoever leases `other`, or a replica that it has inherited from, leases this one too.
    pub fn inherit(self, other: Leases) -> io::Result<()> {
        for predecessor in other.predecessors()?.iter().map(PathBuf::as_path).chain([other.0]) {
            let (Some(root), Some(name)) = (predecessor.parent(), predecessor.file_name()) else { continue };
            let link = self.0.join(format!("{HEIR_PREFIX}{}", name.display()));
            if self.0.file_name() != Some(name) && !link.is_symlink() && Leases(predecessor).are_held_here() {
                symlink(root, link)?;
            }
        }
        Ok(())
    }

    /// If nobody holds a lease, makes sure that nobody ever will.
    pub fn end(self) -> bool {
        let ended = !self.are_held() && (fs::remove_file(self.0.join(LEASE)).is_ok() || self.have_ended());
        crash::point("leases ended");
        ended
    }

    /// Says that the leases on this folder are on its namesake under `home_root`.
    pub fn refer_to(self, home_root: &Path) -> io::Result<()> {
        let link = self.0.join(HOME_LINK);
        if link.is_symlink() { Ok(()) } else { symlink(home_root, link) }
    }

    pub fn lie_elsewhere(self) -> bool {
        self.0.join(HOME_LINK).is_symlink()
    }

    /// The tier that has them may no longer be this agent's, or may be out of its sight.
    pub fn are_held_elsewhere(self) -> bool {
        self.unlock_folder();
        let name = self.0.file_name().expect("a replica's folder has a name");
        match fs::read_link(self.0.join(HOME_LINK)) {
            Ok(root) => {
                chainload_paths::resolve(&root).map_or(true, |root| Leases(&root.join(name)).are_held())
            }
            Err(error) => error.kind() != ErrorKind::NotFound,
        }
    }

    /// It needs no lock.
    pub fn holders(self) -> Vec<Holder> {
        let mut entries: Vec<_> = fs::read_dir(self.0).into_iter().flatten().flatten().collect();
        let mut named = BTreeSet::new();
        entries.retain(|entry| named_lease::holder(&entry.path()).map(|it| named.insert(it)).is_err());
        let mut holders = BTreeMap::new();
        for (entry, reader) in entries.iter().filter_map(|entry| Some((entry, locking_process(entry)?))) {
            if !reader.is_in_another_namespace()
                && !holders.contains_key(&reader.pid)
                && may_be_held(&entry.path())
            {
                holders.extend([reader.holder(keeper_locks::keeper(&entry.path()))]);
            }
        }
        let named = named.into_iter().map(|name| (0, name));
        named.chain(holders).map(|(pid, command)| Holder { pid, command }).collect()
    }

    /// This one, and those that it has inherited from.
    fn folders(self) -> impl Iterator<Item = PathBuf> {
        self.predecessors().unwrap_or_default().into_iter().chain([self.0.into()])
    }

    /// The ids of those that may be alive, as they are found.
    pub fn all_live(self) -> impl Iterator<Item = u64> {
        self.folders().flat_map(|folder| Leases(&folder).live()).flatten().map(|(id, _)| id)
    }

    fn are_held_here(self) -> bool {
        self.live().map_or_else(is_inconclusive, |live| {
            // It goes past those in doubt, so that one wait does for them all.
            let mut found = false;
            live.inspect(|_| found = true).any(|(_, is_in_doubt)| !is_in_doubt) || found
        })
    }

    fn predecessors(self) -> io::Result<Vec<PathBuf>> {
        // 0.3.0 linked to its parts in this way too, but a lease on a part is none on the whole.
        let is_own_part = |name: &str| name.contains('-') && self.0.join(MARKS).exists();
        let mut folders = Vec::new();
        for entry in fs::read_dir(self.0)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_string_lossy().strip_prefix(HEIR_PREFIX)
                && !is_own_part(name)
            {
                match chainload_paths::resolve(&fs::read_link(entry.path())?) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    root => folders.push(root?.join(name)),
                }
            }
        }
        Ok(folders)
    }

    /// The inode of each lease that may be alive, and whether it may be about to end. Removes the dead ones on its way.
    fn live(self) -> io::Result<impl Iterator<Item = (u64, bool)> + use<>> {
        let may_be_alive = |entry: &fs::DirEntry| {
            if !is_lock(entry) && !entry.file_name().to_string_lossy().starts_with(TIE_PREFIX) {
                return false;
            }
            let is_alive = may_be_held(&entry.path());
            if !is_alive && entry.file_name() != LEASE && !weak::move_if_weak(&entry.path()) {
                let _ = fs::remove_file(entry.path());
            }
            is_alive
        };
        let is_in_doubt = |entry: &fs::DirEntry| {
            locking_process(entry).is_some_and(|it| it.is_seen_to_have_ended()) && closing::note(entry.path())
        };
        let describe = move |entry| may_be_alive(&entry).then(|| (entry.ino(), is_in_doubt(&entry)));
        Ok(fs::read_dir(self.0)?.filter_map(move |it| it.map_or(Some((0, false)), describe)))
    }
}

impl Drop for Offer {
    fn drop(&mut self) {
        ON_OFFER.lock().remove(&self.name);
        // Closing would not do if a fork has just copied the descriptor.
        let _ = self.lock.unlock();
    }
}

/// Whether this is the path of a reader's lock.
pub fn is_lease(path: &Path) -> bool {
    let names = Vec::from_iter(path.iter().rev().take(3).map(|name| name.to_string_lossy()));
    matches!(&names[..], [file, _, root] if file.starts_with(LEASE) && root.starts_with("chainload-"))
}

fn is_inconclusive(error: io::Error) -> bool {
    error.kind() != ErrorKind::NotFound
}

fn is_lock(entry: &fs::DirEntry) -> bool {
    entry.file_name().to_string_lossy().starts_with(LEASE)
}

fn may_be_held(lease: &Path) -> bool {
    let on_offer = ON_OFFER.lock();
    lease.file_name().is_some_and(|name| on_offer.contains(name))
        || may_be_locked(lease)
        || named_lease::may_exist(lease)
}

fn may_be_locked(path: &Path) -> bool {
    // Root may have left a named pipe here.
    match File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path) {
        Ok(file) => file.try_lock().is_err() || file.unlock().is_err(),
        Err(error) => error.kind() != ErrorKind::NotFound,
    }
}

/// Who asked for this lease. A child may have inherited the lock since.
fn locking_process(entry: &fs::DirEntry) -> Option<Process> {
    let name = entry.file_name().into_string().ok()?;
    Process::parse(name.strip_prefix(TIE_PREFIX).or_else(|| name.strip_prefix(LEASE)?.splitn(3, '-').nth(2))?)
}
