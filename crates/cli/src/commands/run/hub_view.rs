//! A Hugging Face cache for one command, in which our copy is one commit of its repository.
//!
//! The view is a folder of absolute links: to our files, and to all else in the user's cache. The hub's client makes only
//! relative ones. It stays online, and asks the hub which commit a branch is at, so another commit never gets our files.
//! What it downloads or saves in the view moves to the user's cache when the view is closed: by the keeper, or after a kill by the
//! next `run`. A view is in use while its folder is locked.

use std::{
    collections::BTreeSet,
    env,
    fs::{self, File},
    io,
    os::unix::fs::symlink,
    path::{Path, PathBuf, absolute},
};

use chainload_client::Lease;
use serde::{Deserialize, Serialize};

use crate::locked_folder::{self, entries};

/// The file in a view that has its [`Contents`], and the folder of the user's branches that ours hide.
const CONTENTS: &str = ".chainload";
/// The kernel's numbers for ext4, XFS, Btrfs, ZFS, F2FS and overlays, which no two machines mount at once.
const OWN_DISKS: [u32; 6] = [0xEF53, 0x5846_5342, 0x9123_683E, 0x2FC1_2FC1, 0xF2F5_2010, 0x794C_7630];

pub struct HubView {
    pub path: PathBuf,
    pub lock: File,
}

pub struct Snapshot<'a> {
    pub repo: &'a str,
    pub revision: &'a str,
    pub commit: &'a str,
    pub lease: &'a Lease,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    cache: PathBuf,
    our_commits: Vec<String>,
}

impl HubView {
    pub fn open(snapshots: &[Snapshot]) -> io::Result<Self> {
        let cache = users_cache()?;
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let make_in = |parent: &Path| {
            // Machines may share a cache, and cannot see each other's locks. So a view is named for its boot, unless it
            // is on the machine's own disk, where all who close such views see the same locks.
            let prefix =
                format!(".chainload-{}-", if is_on_own_disk(parent) { "local" } else { boot.trim() });
            let is_a_view = |path: &PathBuf| name_of(path).starts_with(&prefix);
            for view in entries(parent).filter(is_a_view) {
                locked_folder::take_if_unused(&view).into_iter().for_each(|_lock| close(&view));
            }
            locked_folder::share(|| {
                let path = parent.join(prefix.clone() + &chainload_paths::unguessable()?);
                fs::create_dir_all(&path).map(|()| path)
            })
        };
        let (path, lock) = make_in(&cache).or_else(|_| make_in(&env::temp_dir()))?;
        let filled = fill(&path, cache, snapshots);
        filled.inspect_err(|_| _ = fs::remove_dir_all(&path)).map(|()| Self { path, lock })
    }

    pub fn variables(&self) -> [(&str, &Path); 2] {
        // Links to blobs that repositories share would lead nowhere from the view.
        [("HF_HUB_CACHE", &self.path), ("HF_HUB_DISABLE_SHARED_BLOBS", Path::new("1"))]
    }
}

/// Due once nothing uses it.
pub fn close(view: &Path) {
    let contents = fs::read(view.join(CONTENTS)).ok().and_then(|it| serde_json::from_slice(&it).ok());
    if let Some(Contents { cache, our_commits }) = contents {
        let mut files = files_in(view);
        files.retain(|file| is_for_the_user(view, file, &our_commits));
        // Each comes after what it names: blobs, then snapshots, then branches.
        files.sort_by_key(|file| (is_in(view, file, "refs"), file.is_symlink()));
        for file in files {
            let (place, date) =
                (cache.join(below(view, &file)), |it: &Path| it.symlink_metadata()?.modified());
            // Another program may have moved that branch meanwhile, or still be writing that file.
            if date(&place).ok() <= date(&file).ok() {
                _ = in_a_folder(&place, |place| fs::rename(&file, place));
            }
        }
    }
    _ = fs::remove_dir_all(view);
}

/// Whether the command has made it, and it makes sense without our copy.
fn is_for_the_user(view: &Path, file: &Path, our_commits: &[String]) -> bool {
    let names = Vec::from_iter(below(view, file).iter().map(|it| it.to_string_lossy()));
    let is_ours = |name: &str| our_commits.iter().any(|it| name.starts_with(it));
    let is_new = |commit: &str| {
        !is_ours(commit) && is_own_folder(&view.join(&*names[0]).join("snapshots").join(commit))
    };
    if names[0] == ".locks" || names.iter().any(|it| it.starts_with(CONTENTS)) {
        false
    } else if is_in(view, file, "refs") {
        fs::read_to_string(file).is_ok_and(|it| is_new(&it))
    } else if names.iter().any(|it| is_ours(it)) {
        is_in(view, file, "snapshots") && !file.is_symlink()
    } else {
        !fs::read_link(file).is_ok_and(|it| it.is_absolute())
    }
}

/// In that folder of a repository.
fn is_in(view: &Path, file: &Path, folder: &str) -> bool {
    let names = Vec::from_iter(below(view, file));
    matches!(names[..], [repo, name, _, ..] if name == folder && repo.to_string_lossy().contains("--"))
}

fn fill(view: &Path, cache: PathBuf, snapshots: &[Snapshot]) -> io::Result<()> {
    let folder_of = |snapshot: &Snapshot| format!("models--{}", snapshot.repo.replace('/', "--"));
    for snapshot in snapshots {
        let repo = view.join(folder_of(snapshot));
        let folder = repo.join("snapshots").join(snapshot.commit);
        for file in snapshot.lease.files() {
            match in_a_folder(&folder.join(file), |link| symlink(snapshot.lease.path().join(file), link)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                linked => linked?,
            }
        }
        if snapshot.revision != snapshot.commit {
            in_a_folder(&repo.join("refs").join(snapshot.revision), |it| fs::write(it, snapshot.commit))?;
        }
    }
    for name in BTreeSet::from_iter(snapshots.iter().map(folder_of)) {
        // Copies, or the client could point the user's own branch at a commit that only the view has.
        let (theirs, ours) = (cache.join(&name).join("refs"), view.join(&name).join("refs"));
        fs::create_dir_all(&ours)?;
        for file in files_in(&theirs) {
            let branch = below(&theirs, &file);
            // Where ours has its name, their commit needs another, or `hf cache prune` would delete it.
            let folder = if ours.join(branch).exists() { ours.join(CONTENTS) } else { ours.clone() };
            _ = in_a_folder(&folder.join(branch), |it| fs::write(it, fs::read(&file)?));
        }
        // A download into one of their snapshots is a link to their blobs.
        if cache.join(&name).join("snapshots").is_dir() {
            _ = fs::create_dir(cache.join(&name).join("blobs"));
        }
    }
    link_the_rest(&cache, view)?;
    let our_commits = snapshots.iter().map(|it| it.commit.to_owned()).collect();
    fs::write(view.join(CONTENTS), serde_json::to_vec(&Contents { cache, our_commits })?)
}

fn link_the_rest(theirs: &Path, ours: &Path) -> io::Result<()> {
    for entry in entries(theirs).filter(|it| !name_of(it).starts_with(CONTENTS)) {
        let link = ours.join(below(theirs, &entry));
        match symlink(&entry, &link) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            Err(_) if is_own_folder(&link) => link_the_rest(&entry, &link)?,
            _ => {}
        }
    }
    Ok(())
}

/// Where `huggingface_hub` has it.
fn users_cache() -> io::Result<PathBuf> {
    let places = [
        ("HF_HUB_CACHE", ""),
        ("HUGGINGFACE_HUB_CACHE", ""),
        ("HF_HOME", "hub"),
        ("XDG_CACHE_HOME", "huggingface/hub"),
    ];
    let named =
        places.iter().find_map(|(name, below)| Some(chainload_store::path_in_variable(name)?.join(below)));
    let usual = || Some(env::home_dir()?.join(".cache/huggingface/hub"));
    absolute(named.or_else(usual).ok_or_else(|| io::Error::other("HOME is not set"))?)
}

fn is_on_own_disk(folder: &Path) -> bool {
    let found = folder.ancestors().find_map(|it| rustix::fs::statfs(it).ok());
    found.is_some_and(|it| OWN_DISKS.contains(&(it.f_type as u32)))
}

/// It follows no link.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    entries(folder).flat_map(|it| if is_own_folder(&it) { files_in(&it) } else { vec![it] }).collect()
}

fn in_a_folder(path: &Path, make: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
    make(path).or_else(|_| path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| make(path)))
}

fn is_own_folder(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_dir())
}

fn below<'a>(folder: &Path, path: &'a Path) -> &'a Path {
    path.strip_prefix(folder).expect("it was found there")
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}
