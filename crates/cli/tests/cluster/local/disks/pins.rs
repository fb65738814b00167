//! A pin is kept apart from any copy.

use std::fs;

use anyhow::Result;

use super::{Host, volume::Volume};
use crate::local::{CHUNK, files_under};

fn is_pinned(host: &Host, model: &str) -> bool {
    host.listed(model).is_some_and(|version| version.pinned)
}

#[test]
fn pin_unpin_and_evict_outlast_a_power_cut_that_comes_straight_after() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let (model, mut agent) = (host.publish("m", &[CHUNK])?, host.boot(&[])?);
    host.stage(&model)?;
    for (command, pinned) in [("pin", Some(true)), ("unpin", Some(false)), ("evict", None)] {
        host.must(&[command, &model])?;
        volume.cut_power()?;
        host.power_off(agent)?;
        volume.restore_power()?;
        agent = host.boot(&[])?;
        assert_eq!(host.listed(&model).map(|version| version.pinned), pinned, "after {command}");
    }
    Ok(())
}

#[test]
fn a_pin_outlasts_every_copy_and_a_reboot_and_can_be_undone_without_one() -> Result<()> {
    let host = Host::new()?;
    let ([kept, undone], agent) =
        (["team/kept", "undone"].map(|it| host.publish(it, &[CHUNK])), host.boot(&[])?);
    let (kept, undone) = (kept?, undone?);
    for model in [&kept, &undone] {
        host.stage(model)?;
        host.must(&["pin", model])?;
    }
    host.power_off(agent)?;
    [&kept, &undone]
        .into_iter()
        .try_for_each(|model| anyhow::Ok(fs::remove_dir_all(host.disk_folder(model)?)?))?;

    let agent = host.boot(&[])?;
    assert!(is_pinned(&host, &kept) && host.must(&["ls"])?.contains("absent, pinned"));
    assert_eq!(host.ask(&["evict", &kept])?.status.code(), Some(76));
    host.must(&["unpin", &undone])?;
    drop(agent);
    let _agent = host.boot(&[])?;
    [&kept, &undone].into_iter().try_for_each(|model| host.load(model).map(drop))?;
    assert_eq!([&kept, &undone].map(|model| is_pinned(&host, model)), [true, false]);
    Ok(())
}

#[test]
fn with_no_disk_tier_a_pin_outlasts_its_copy_and_says_that_a_reboot_ends_it() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.agent(&[])?);
    host.load(&model)?;
    for scope in [&[][..], &["--fleet"]] {
        let said = host.ask(&[&["pin", &model], scope].concat())?;
        assert!(said.status.success() && String::from_utf8(said.stderr)?.contains("reboot"));
    }
    drop(agent);
    files_under(&host.path("home/ram"))
        .iter()
        .filter(|it| it.ends_with("record"))
        .try_for_each(fs::remove_file)?;
    let _agent = host.agent(&[])?;
    assert!(is_pinned(&host, &model));
    Ok(())
}

#[test]
fn a_pin_outlasts_a_cleaner_of_memory_and_then_a_restart() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.agent(&[])?);
    host.load(&model)?;
    host.must(&["pin", &model])?;
    let root = host.path("home/ram/chainload-ram");
    let pins = || {
        let paths = fs::read_dir(&root).into_iter().flatten().flatten();
        Vec::from_iter(
            paths.filter(|it| it.file_name().to_string_lossy().starts_with("pin.")).map(|it| it.path()),
        )
    };
    pins().iter().try_for_each(fs::remove_file)?;
    chainload_lab::wait_until("it is back", || !pins().is_empty())?;
    drop(agent);
    let _agent = host.agent(&[])?;
    assert!(is_pinned(&host, &model));
    Ok(())
}

/// Such a build marked every chunk with 1, synced or not, and kept a pin in the copy's folder.
#[test]
fn the_pins_and_copies_of_an_earlier_build_are_taken_up() -> Result<()> {
    let host = Host::new()?;
    let ([kept, undone], agent) =
        (["kept", "undone"].map(|it| host.publish(it, &[CHUNK; 3])), host.boot(&[])?);
    let (kept, undone) = (kept?, undone?);
    [&kept, &undone].into_iter().try_for_each(|model| host.stage(model))?;
    host.power_off(agent)?;
    for folder in [host.disk_folder(&kept)?, host.disk_folder(&undone)?] {
        fs::write(folder.join("marks"), [1; 3]).and_then(|()| fs::write(folder.join("pinned"), ""))?;
    }

    let agent = host.boot_without_storage(&[])?;
    assert!(is_pinned(&host, &kept) && is_pinned(&host, &undone));
    chainload_lab::wait_until("it is on disk", || host.listed(&undone).is_some_and(|it| it.is_whole()))?;
    host.must(&["unpin", &undone])?;
    host.power_off(agent)?;
    fs::remove_dir_all(host.disk_folder(&kept)?)?;
    let _agent = host.boot_without_storage(&[])?;
    assert_eq!([&kept, &undone].map(|model| is_pinned(&host, model)), [true, false]);
    host.load(&undone).map(drop)
}

/// After a rollback, such a build looks only in the folders.
#[test]
fn a_pin_is_also_kept_where_an_earlier_build_looks_for_it() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("m", &[CHUNK])?, host.boot(&[])?);
    let pinned_folders = || {
        let files = ["home/ram", "disk"].into_iter().flat_map(|tier| files_under(&host.path(tier)));
        files.filter(|it| it.ends_with("pinned")).count()
    };
    host.stage(&model)?;
    host.must(&["pin", &model])?;
    assert_eq!(pinned_folders(), 1);
    host.load(&model)?;
    assert_eq!(pinned_folders(), 2, "a later copy has it too");
    host.must(&["unpin", &model])?;
    assert_eq!(pinned_folders(), 0);
    Ok(())
}
