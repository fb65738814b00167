//! The folder of code that makes a Python wait for late files, even if it lacks our package.
//!
//! A server's `PYTHONPATH` names it for as long as that runs, and may be passed to other machines. So it must be
//! a name that no other user can take, even once the folder has gone.

use std::{
    env, fs, io,
    io::Write,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt},
    },
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use chainload_model::Digest;
use rustix::{
    io::fcntl_dupfd_cloexec,
    process::{Resource, geteuid, getrlimit},
    thread::{CapabilitySet, capabilities},
};

use crate::{output, signals};

/// An older file in a shared folder is written again, so that a cleaner does not take it while the command starts.
const FRESH: Duration = Duration::from_secs(600);
/// A home may be on a mount that hangs. It gets this long, or half of the time that is left.
const FOR_THE_HOME: Duration = Duration::from_secs(5);
/// Few programs get this far, so a later process of this user's that has our pid has nothing there.
const RARE_DESCRIPTOR: u64 = 900;

macro_rules! from_package {
    ($name:literal) => {
        (
            concat!("_chainload/", $name),
            include_str!(concat!("../../../../../../python/src/chainload/", $name)),
        )
    };
}

/// `chainload._patience` and what it imports, under a name that hides no installed package. Python begins with
/// the last two, so they are written last.
const PYTHON_FILES: &[(&str, &str)] = &[
    // As a file, it keeps Python from caching those two. A copy that was cut short would stop every later Python.
    ("__pycache__", ""),
    ("_chainload/__init__.py", ""),
    from_package!("_agent.py"),
    from_package!("_connection.py"),
    from_package!("_errors.py"),
    from_package!("_paths.py"),
    from_package!("_progress.py"),
    from_package!("_version.py"),
    from_package!("_patience/__init__.py"),
    from_package!("_patience/awaited.py"),
    from_package!("_patience/stand_ins.py"),
    ("sitecustomize.py", include_str!("sitecustomize.py")),
    ("encodings.py", include_str!("encodings.py")),
];

pub struct PythonFolder {
    path: PathBuf,
    /// What `path` leads through, if the folder's own name is in a shared place.
    _open: Option<OwnedFd>,
}

impl PythonFolder {
    /// If there is no place for it, starting early is not safe.
    pub fn write(time_left: Option<Duration>) -> Option<Self> {
        let cache = env::var_os("HOME").map(|home| Path::new(&home).join(".cache"));
        // Root's command may change its user, and must still reach it. `/dev` is writable in a read-only container.
        let places: Vec<PathBuf> = if powers().contains(CapabilitySet::SETUID) {
            vec!["/run".into(), "/dev".into()]
        } else {
            cache.clone().into_iter().chain(["/tmp".into(), "/dev/shm".into(), env::temp_dir()]).collect()
        };
        let patience = time_left.map_or(FOR_THE_HOME, |left| FOR_THE_HOME.min(left / 2));
        let folder = places.iter().filter(|it| it.is_absolute()).find_map(|place| match cache.clone() {
            Some(cache) if cache == *place => {
                signals::deaf_within(patience, patience, move |_| Self::write_in(&cache))?.ok()
            }
            _ => Self::write_in(place).ok(),
        });
        if folder.is_none() {
            let more = if powers().is_empty() { "" } else { ", and one that other users cannot write to" };
            output::note(format_args!(
                "warning: waiting for all the weights, since --early needs to write to one of {places:?}{more}"
            ));
        }
        folder
    }

    /// This must live for as long as the weights are arriving.
    pub fn put_on_path(&self, command: &mut Command) {
        // An empty PYTHONPATH is none, but an empty entry would be the working directory.
        let given = env::var_os("PYTHONPATH").filter(|it| !it.is_empty());
        let others = given.iter().flat_map(env::split_paths).filter(|it| *it != self.path);
        if let Ok(path) = env::join_paths([self.path.clone()].into_iter().chain(others)) {
            command.env("PYTHONPATH", path);
        }
    }

    fn write_in(place: &Path) -> io::Result<Self> {
        let path = write_python_files(place)?;
        if !is_in_a_shared_place(&path) && env::join_paths([&path]).is_ok() {
            return Ok(Self { path, _open: None });
        }
        // The kernel lets only root, and the user that a process runs as, through its descriptors. So if a
        // stranger has our pid later, this leads nowhere. Nor would it for a command with fewer capabilities than ours.
        let descriptors = fs::canonicalize("/proc/self/fd")?;
        if !powers().is_empty() || fs::metadata(&descriptors)?.uid() != geteuid().as_raw() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let folder = fs::File::open(path)?;
        let highest = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).saturating_sub(1);
        let open = fcntl_dupfd_cloexec(folder, RARE_DESCRIPTOR.min(highest) as i32)?;
        Ok(Self { path: descriptors.join(open.as_raw_fd().to_string()), _open: Some(open) })
    }
}

/// Root counts as having them all.
fn powers() -> CapabilitySet {
    let found = capabilities(None).ok().filter(|_| !geteuid().is_root());
    found.map_or(CapabilitySet::all(), |it| it.permitted)
}

/// Into a folder that no other user can change, and that all can read, since the command may change its user.
/// It is named for its contents and shared by this user's runs, so none of them has to remove it.
fn write_python_files(place: &Path) -> io::Result<PathBuf> {
    let home = chainload_paths::own_folder_in(&chainload_paths::make_dirs(place)?, "chainload-python")?;
    let contents = Digest::of(format!("{PYTHON_FILES:?}").as_bytes()).to_string();
    let (folder, may_be_cleaned) = (home.join(&contents[..20]), is_in_a_shared_place(&home));
    for (name, text) in PYTHON_FILES {
        let path = folder.join(name);
        let parent = chainload_paths::make_dirs(path.parent().unwrap_or(&folder))?;
        if !is_fresh(&path, text, may_be_cleaned) {
            replace(&path, text)?;
        }
        open_to_all(&parent)?;
        if name.contains('/') {
            // Python would make it with the command's umask, and run what others put there.
            open_to_all(&chainload_paths::make_dirs(&parent.join("__pycache__"))?)?;
        }
    }
    open_to_all(&home)?;
    Ok(folder)
}

fn is_in_a_shared_place(path: &Path) -> bool {
    path.ancestors().any(|folder| fs::metadata(folder).map_or(true, |it| chainload_paths::is_shared(&it)))
}

/// Whether another run has written it. Writing it again would wait for the disk, and have Python compile it again.
fn is_fresh(path: &Path, text: &str, may_be_cleaned: bool) -> bool {
    let is_in_order = |found: fs::Metadata| {
        let age = found.modified().ok().and_then(|at| at.elapsed().ok());
        let is_ours = found.is_file() && found.uid() == geteuid().as_raw() && found.nlink() == 1;
        is_ours && found.mode() & 0o7777 == 0o644 && (!may_be_cleaned || age.is_some_and(|age| age < FRESH))
    };
    fs::symlink_metadata(path).is_ok_and(is_in_order) && fs::read(path).is_ok_and(|it| it == text.as_bytes())
}

fn replace(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_file_name(chainload_paths::unguessable()?);
    // With any umask, nobody else may open it for writing.
    let file = fs::File::options().write(true).create_new(true).mode(0o644).open(&draft);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .and_then(|()| fs::set_permissions(&draft, fs::Permissions::from_mode(0o644)))
        .and_then(|()| fs::rename(&draft, path))
        .inspect_err(|_| _ = fs::remove_file(&draft))
}

fn open_to_all(folder: &Path) -> io::Result<()> {
    match fs::metadata(folder)?.mode() & 0o7777 {
        0o755 => Ok(()),
        _ => fs::set_permissions(folder, fs::Permissions::from_mode(0o755)),
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_second_run_writes_only_the_files_that_are_wrong_or_old() {
        let place = tempfile::tempdir().unwrap();
        fs::set_permissions(&place, fs::Permissions::from_mode(0o1777)).unwrap();
        let path = write_python_files(place.path()).unwrap().join("sitecustomize.py");
        let is_written_after = |harm: &dyn Fn(&fs::File) -> io::Result<()>| {
            let file = fs::File::options().write(true).open(&path).unwrap();
            harm(&file).and_then(|()| write_python_files(place.path())).unwrap();
            file.metadata().unwrap().nlink() == 0
        };
        assert!(!is_written_after(&|_| Ok(())));
        assert!(is_written_after(&|mut file| file.write_all(b"\0")));
        assert!(is_written_after(&|file| file.set_permissions(fs::Permissions::from_mode(0o666))));
        assert!(is_written_after(&|file| file.set_modified(SystemTime::now() - FRESH)));
    }
}
