//! What `run --early` puts in its command's environment, so that a file that is late does not pass for one
//! that the model lacks.

use std::{
    env, fs, io,
    io::Write,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, SystemTime},
};

use chainload_client::{ARRIVING_VARIABLE, Arriving};
use chainload_model::Digest;
use rustix::process::geteuid;

use crate::output;

const TEN_YEARS: Duration = Duration::from_secs(3650 * 86_400);
/// An older file is written again, so that a cleaner does not take it while the command starts.
const FRESH: Duration = Duration::from_secs(600);

macro_rules! from_package {
    ($name:literal) => {
        (
            concat!("_chainload/", $name),
            include_str!(concat!("../../../../../../python/src/chainload/", $name)),
        )
    };
}

/// `chainload._patience` and what it imports, under a name that hides no installed package. Python begins with
/// `sitecustomize.py`, so that is written last.
const PYTHON_FILES: &[(&str, &str)] = &[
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
];

/// Names our versions, and after them those of any `run --early` that we are nested in.
pub fn announce(command: &mut Command, ours: &[Arriving]) -> io::Result<()> {
    let outer = Arriving::inherited().unwrap_or_default();
    let outer = outer.iter().filter(|it| ours.iter().all(|own| own.path() != it.path()));
    command.env(ARRIVING_VARIABLE, serde_json::to_string(&ours.iter().chain(outer).collect::<Vec<_>>())?);
    Ok(())
}

/// Writes the code that reaches a Python without our package. If it cannot, starting early is not safe.
pub fn python_folder() -> Option<PathBuf> {
    // Only root can write to `/run`, so there nobody else can make the folder anew if it is ever deleted.
    let places = ["/run".into(), "/tmp".into(), "/dev/shm".into(), env::temp_dir()];
    let mut usable = places.iter().filter(|place| env::join_paths([place]).is_ok());
    let folder = usable.find_map(|place| write_python_files(place).ok());
    if folder.is_none() {
        output::note(format_args!(
            "warning: waiting for all the weights, since --early needs to write to /tmp, /dev/shm or $TMPDIR"
        ));
    }
    folder
}

pub fn make_python_wait(command: &mut Command, folder: PathBuf) {
    // An empty PYTHONPATH is none, but an empty entry would be the working directory.
    let given = env::var_os("PYTHONPATH").filter(|it| !it.is_empty());
    let others = given.iter().flat_map(env::split_paths).filter(|it| *it != folder);
    if let Ok(path) = env::join_paths([folder.clone()].into_iter().chain(others)) {
        command.env("PYTHONPATH", path);
    }
}

/// Into a folder that no other user can change, and that all can read, since the command may change its user.
/// It is named for its contents and shared by this user's runs, so none of them has to remove it.
fn write_python_files(place: &Path) -> io::Result<PathBuf> {
    let home = chainload_paths::own_folder_in(place, "chainload-python")?;
    let contents = Digest::of(format!("{PYTHON_FILES:?}").as_bytes()).to_string();
    let folder = secret_folder_in(&home.join(&contents[..20]))?;
    for (name, text) in PYTHON_FILES {
        let path = folder.join(name);
        let parent = chainload_paths::make_dirs(path.parent().unwrap_or(&folder))?;
        if !is_fresh(&path, text) {
            replace(&path, text)?;
        }
        // Python would make it with the command's umask, and run what others put there.
        let compiled = chainload_paths::make_dirs(&parent.join("__pycache__"))?;
        for folder in [parent, compiled] {
            open_to_all(&folder)?;
        }
    }
    keep_from_cleaners(&home)?;
    open_to_all(&home)?;
    Ok(folder)
}

/// Whether another run has just written it. Writing it again would wait for the disk, and have Python compile it again.
fn is_fresh(path: &Path, text: &str) -> bool {
    let is_in_order = |found: fs::Metadata| {
        let age = found.modified().ok().and_then(|at| at.elapsed().ok());
        let is_ours = found.is_file() && found.uid() == geteuid().as_raw() && found.nlink() == 1;
        is_ours && found.mode() & 0o7777 == 0o644 && age.is_some_and(|age| age < FRESH)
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

/// Others may pass through `cover`, but at no time list or watch it. So if all of it is ever deleted, they do not
/// know which folder to make for a server that still runs.
fn secret_folder_in(cover: &Path) -> io::Result<PathBuf> {
    fs::DirBuilder::new().recursive(true).mode(0o711).create(cover)?;
    fs::set_permissions(chainload_paths::resolve(cover)?, fs::Permissions::from_mode(0o711))?;
    let earlier = fs::read_dir(cover)?.flatten().map(|entry| entry.path()).min();
    earlier.map_or_else(|| Ok(cover.join(chainload_paths::unguessable()?)), Ok)
}

/// A server's `PYTHONPATH` names the folder for as long as it runs. If a cleaner of `/tmp` removed the folder, any
/// user could make it anew, with code of their own. Cleaners go by age, so it holds a file that is never old.
fn keep_from_cleaners(home: &Path) -> io::Result<()> {
    let file = fs::File::options().append(true).create(true).mode(0o600).open(home.join("keep"))?;
    let later = SystemTime::now() + TEN_YEARS;
    file.set_times(fs::FileTimes::new().set_accessed(later).set_modified(later))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_run_writes_only_the_files_that_are_wrong_or_old() {
        let place = tempfile::tempdir().unwrap();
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
