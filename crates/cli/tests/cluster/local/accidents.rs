//! What root does to a version's folder by mistake does not have to be undone by hand.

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
