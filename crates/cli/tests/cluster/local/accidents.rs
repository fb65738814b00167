//! What root does to a version's folder by mistake does not have to be undone by hand.

use std::{
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use rustix::fs::{IFlags, ioctl_setflags};

use super::*;

/// Only one such version fits.
const SIZES: [usize; 2] = [2_000_000, 10];

/// A host whose agent has no capabilities, the agent, a version that it holds, and that one's real directory.
fn loaded() -> Result<Option<(Host, Background, String, PathBuf)>> {
    let Some(host) = Host::for_root()? else { return Ok(None) };
    let host = host.unprivileged()?;
    let (model, agent) = (host.publish("a", &SIZES)?, host.agent(&[])?);
    let dir = host.load(&model)?.canonicalize()?;
    Ok(Some((host, agent, model, dir)))
}

#[test]
fn a_spoilt_file_is_mended_though_the_marks_are_gone() -> Result<()> {
    let Some((host, _agent, model, dir)) = loaded()? else { return Ok(()) };
    fs::remove_file(dir.with_file_name("marks")).and_then(|()| fs::write(dir.join("1"), "spoilt"))?;
    host.load(&model).map(drop)
}

#[test]
fn a_folder_with_no_permissions_can_be_loaded_and_evicted() -> Result<()> {
    let Some((host, _agent, model, dir)) = loaded()? else { return Ok(()) };
    for next in [model, host.publish("b", &SIZES)?] {
        fs::set_permissions(dir.parent().unwrap(), Permissions::from_mode(0o000))?;
        host.load(&next)?;
    }
    Ok(())
}

#[test]
fn a_spoilt_file_that_cannot_be_changed_fails_only_one_load() -> Result<()> {
    for spoilt in ["short", "just right"] {
        let Some((host, _agent, model, dir)) = loaded()? else { return Ok(()) };
        fs::write(dir.join("1"), spoilt)?;
        // The file alone would be set aside, and fetched again.
        let both = [File::open(dir.join("1"))?, File::open(dir.join("../filling"))?];
        both.iter().try_for_each(|it| ioctl_setflags(it, IFlags::IMMUTABLE))?;
        let (first, second) = (host.load(&model), host.load(&model));
        both.iter().try_for_each(|it| ioctl_setflags(it, IFlags::empty()))?;
        assert!(first.is_err_and(|error| error.to_string().contains("not permitted")));
        second?;
    }
    Ok(())
}

#[test]
fn storage_is_not_blamed_for_what_root_writes_into_a_chunk_as_it_arrives() -> Result<()> {
    let host = Host::new()?;
    fs::write(host.folder("store/a", 0o755)?.join("0"), vec![7; 40_000_000])?;
    // Chunks of the usual size are received straight into their file.
    let model = succeeds(host.command(&["publish", "a", "--name", "a"]))?;
    let _agent = host.agent(&["--ram-size", "50MB"])?;
    let mut reader = Background(host.run(&model, "diff -r $0 store/a").spawn()?);
    let began = Instant::now();
    while reader.0.try_wait()?.is_none() && began.elapsed() < Duration::from_secs(2) {
        let roots = fs::read_dir(host.path("home/ram"))?.flatten();
        for copy in roots.flat_map(|root| fs::read_dir(root.path())).flatten().flatten() {
            let Ok(file) = File::options().write(true).open(copy.path().join("filling/0")) else { continue };
            (0..4000).for_each(|at| _ = file.write_all_at(b"other", at % 40 * 1_000_000));
        }
    }
    assert_eq!(reader.exit_code()?, 0, "{}", host.log());
    Ok(())
}
