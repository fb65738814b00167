//! What `run --early` puts in its command's environment, so that a file that is late does not pass for one
//! that the model lacks.

use std::{
    env, fs, io,
    io::Write,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, SystemTime},
};

use chainload_client::{ARRIVING_VARIABLE, Arriving};
use chainload_model::Digest;

use crate::output;

const TEN_YEARS: Duration = Duration::from_secs(3650 * 86_400);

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
    let folder = home.join(&Digest::of(format!("{PYTHON_FILES:?}").as_bytes()).to_string()[..16]);
    for (name, text) in PYTHON_FILES {
        let path = folder.join(name);
        let parent = chainload_paths::make_dirs(path.parent().unwrap_or(&folder))?;
        let draft = parent.join(chainload_paths::unguessable()?);
        // With any umask, nobody else may open it for writing.
        let file = fs::File::options().write(true).create_new(true).mode(0o644).open(&draft);
        file.and_then(|mut file| file.write_all(text.as_bytes()))
            .and_then(|()| fs::set_permissions(&draft, fs::Permissions::from_mode(0o644)))
            .and_then(|()| fs::rename(&draft, path))
            .inspect_err(|_| _ = fs::remove_file(&draft))?;
        // Python would make it with the command's umask, and run what others put there.
        let compiled = chainload_paths::make_dirs(&parent.join("__pycache__"))?;
        for folder in [parent, compiled] {
            fs::set_permissions(folder, fs::Permissions::from_mode(0o755))?;
        }
    }
    keep_from_cleaners(&home)?;
    fs::set_permissions(home, fs::Permissions::from_mode(0o755))?;
    Ok(folder)
}

/// A server's `PYTHONPATH` names the folder for as long as it runs. If a cleaner of `/tmp` removed the folder, any
/// user could make it anew, with code of their own. Cleaners go by age, so it holds a file that is never old.
fn keep_from_cleaners(home: &Path) -> io::Result<()> {
    let file = fs::File::options().append(true).create(true).mode(0o600).open(home.join("keep"))?;
    let later = SystemTime::now() + TEN_YEARS;
    file.set_times(fs::FileTimes::new().set_accessed(later).set_modified(later))
}
