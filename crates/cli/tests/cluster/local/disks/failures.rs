//! A disk that loses writes, files or sectors, or turns read-only.

use std::fs::{self, File};

use anyhow::Result;
use chainload_lab::wait_until;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::{Host, volume::Volume};
use crate::local::CHUNK;

const MODEL: [usize; 2] = [20 * CHUNK, 20 * CHUNK];

#[test]
fn marks_that_outran_their_data_in_a_power_cut_do_not_count_as_staged() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let (model, agent) = (host.publish("m", &MODEL)?, host.boot(&["--max-storage-rate", "200kB"])?);
    host.must(&["prefetch", &model, "--tier", "disk", "--detach"])?;
    let marks = || Ok::<_, anyhow::Error>(fs::read(host.disk_folder(&model)?.join("marks"))?);
    wait_until("some are marked", || {
        marks().is_ok_and(|marks| marks.iter().filter(|&&it| it > 0).count() > 2)
    })?;
    // The kernel writes files back in any order.
    for name in ["record", "marks"] {
        File::open(host.disk_folder(&model)?.join(name))?.sync_all()?;
    }
    // As long as it would be had its last chunk gone first.
    let data = host.disk_folder(&model)?.join("data");
    volume.cut_power()?;
    host.power_off(agent)?;
    volume.restore_power()?;
    File::options().append(true).create(true).open(data)?.set_len(40 * CHUNK as u64)?;

    let agent = host.boot(&[])?;
    host.stage(&model)?;
    host.power_off(agent)?;
    let _agent = host.boot_without_storage(&[])?;
    host.load(&model).map(drop)
}

#[test]
fn a_prefetch_that_is_repeated_after_a_failed_sync_writes_again() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let (model, agent) = (host.publish("m", &MODEL)?, host.boot(&[])?);
    volume.leave_room_for(10 * CHUNK as u64)?;
    host.fails(&["prefetch", &model, "--tier", "disk"])?;
    volume.leave_room_for(64 << 20)?;
    host.stage(&model)?;

    volume.cut_power()?;
    host.power_off(agent)?;
    volume.restore_power()?;
    let _agent = host.boot_without_storage(&[])?;
    host.load(&model).map(drop)
}

#[test]
fn a_copy_whose_data_was_deleted_is_staged_anew_with_or_without_a_restart() -> Result<()> {
    for restarts in [false, true] {
        let host = Host::new()?;
        let (model, mut agent) = (host.publish("m", &MODEL)?, host.boot(&[])?);
        host.stage(&model)?;
        fs::remove_file(host.disk_folder(&model)?.join("data"))?;
        if restarts {
            drop(agent);
            agent = host.boot(&[])?;
            assert!(!host.listed(&model).is_some_and(|version| version.is_whole()));
        }
        host.stage(&model)?;
        host.power_off(agent)?;
        let _agent = host.boot_without_storage(&[])?;
        host.load(&model)?;
    }
    Ok(())
}

#[test]
fn a_bad_sector_in_the_record_and_in_the_marks_costs_nothing() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &MODEL)?, host.boot(&[])?);
    host.stage(&model)?;
    host.power_off(agent)?;
    let _agent = host.boot_with_fault("sector")?;
    assert!(host.listed(&model).is_some(), "{}", host.log());
    wait_until("it is on disk", || host.listed(&model).is_some_and(|version| version.is_whole()))
}

#[test]
fn a_copy_that_cannot_be_read_is_kept_until_its_room_is_needed() -> Result<()> {
    let host = Host::new()?;
    let (model, other, flags) =
        (host.publish("m", &MODEL)?, host.publish("other", &MODEL)?, ["--disk-size", "4MB"]);
    let agent = host.boot(&flags)?;
    host.stage(&model)?;
    let (folder, sound) = (host.disk_folder(&model)?, host.path("record"));
    // Each read of a folder fails.
    let spoil =
        || fs::rename(folder.join("record"), &sound).and_then(|()| fs::create_dir(folder.join("record")));

    drop(agent);
    spoil()?;
    let agent = host.boot(&flags)?;
    assert!(host.log().contains("cannot read a copy's record"), "{}", host.log());
    drop(agent);
    fs::remove_dir(folder.join("record")).and_then(|()| fs::rename(&sound, folder.join("record")))?;
    let agent = host.boot(&flags)?;
    assert!(host.listed(&model).is_some_and(|version| version.is_whole()));

    drop(agent);
    spoil()?;
    let _agent = host.boot(&flags)?;
    host.stage(&other)?;
    assert!(!folder.join("data").exists());
    Ok(())
}

#[test]
fn a_spell_in_which_no_data_can_be_read_does_not_cost_the_copy() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[3 * CHUNK])?, host.boot(&[])?);
    host.stage(&model)?;
    host.power_off(agent)?;
    let (data, sound) = (host.disk_folder(&model)?.join("data"), host.path("data"));
    // Each read of a folder fails.
    fs::rename(&data, &sound).and_then(|()| fs::create_dir(&data))?;
    let agent = host.boot(&["--scrub-every", "1s"])?;
    wait_until("it has tried all", || host.log().matches("dropping a corrupt chunk").count() == 3)?;
    assert!(host.listed(&model).is_some_and(|version| !version.is_whole()));
    host.power_off(agent)?;

    fs::remove_dir(&data).and_then(|()| fs::rename(&sound, &data))?;
    let _agent = host.boot_without_storage(&[])?;
    host.load(&model).map(drop)
}

#[test]
fn a_load_that_has_only_its_disk_finishes_once_that_can_be_read_again() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[3 * CHUNK])?, host.boot(&[])?);
    host.stage(&model)?;
    host.power_off(agent)?;
    let (data, sound) = (host.disk_folder(&model)?.join("data"), host.path("data"));
    fs::rename(&data, &sound).and_then(|()| fs::create_dir(&data))?;
    let mut agent = host.disk_agent(&[]);
    // It refuses every call, so the load waits for it.
    agent.env("CHAINLOAD_STORE", "http://127.0.0.1:1");
    let _agent = host.start(agent, "home/socket")?;
    let mut run = host.command(&["run", &model, "--timeout", "60s", "--", "true"]).spawn()?;
    wait_until("it has tried all", || host.log().matches("dropping a corrupt chunk").count() == 3)?;
    renameat_with(CWD, &sound, CWD, &data, RenameFlags::EXCHANGE)?;
    assert!(run.wait()?.success(), "{}", host.log());
    Ok(())
}

#[test]
fn a_disk_that_failed_at_the_start_is_used_once_it_works() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let model = host.publish("m", &MODEL)?;
    volume.remount("ro")?;
    let agent = host.boot(&[])?;
    let is_off = || host.must(&["status"]).map(|it| it.contains("its disk tier is off")).ok();
    host.load(&model)?;
    assert_eq!(is_off(), Some(true));
    volume.remount("rw")?;
    wait_until("it is on", || is_off() == Some(false))?;
    host.stage(&model)?;
    host.power_off(agent)?;
    let _agent = host.boot_without_storage(&[])?;
    host.load(&model).map(drop)
}

#[test]
fn an_agent_starts_on_a_read_only_disk_and_serves_from_it() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let model = host.publish("m", &MODEL)?;
    volume.remount("ro")?;
    let agent = host.boot(&[])?;
    host.load(&model)?;
    assert!(host.must(&["status"])?.contains("its disk tier is off"));
    // It may have versions that this agent cannot see. The list of pins is elsewhere.
    ["pin", "unpin"].into_iter().try_for_each(|command| host.must(&[command, &model]).map(drop))?;
    for _ in 0..2 {
        assert!(host.fails(&["evict", &model])?.contains("may undo it"));
    }
    drop(agent);

    volume.remount("rw")?;
    let agent = host.boot(&[])?;
    host.stage(&model)?;
    host.power_off(agent)?;
    volume.remount("ro")?;
    let _agent = host.boot_without_storage(&[])?;
    host.load(&model).map(drop)
}

#[test]
fn a_read_only_disk_loses_no_copy_to_a_load_or_a_prefetch() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let [a, b, c] = ["a", "b", "c"].map(|name| host.publish(name, &MODEL));
    let (staged, other) = ([a?, b?], c?);
    let flags = ["--disk-size", "7MB", "--state-dir", "home/state"];
    let agent = host.boot(&flags)?;
    staged.iter().try_for_each(|model| host.stage(model))?;
    // No backup would even try to displace a copy that still counts as staged.
    drop(agent);
    for model in &staged {
        fs::remove_file(host.disk_folder(model)?.join("prefetched"))?;
    }
    let _agent = host.boot(&flags)?;
    let are_kept = || staged.iter().all(|model| host.listed(model).is_some_and(|it| it.is_whole()));
    volume.remount("ro")?;

    host.load(&other)?;
    wait_until("its backup has ended", || !are_kept() || host.log().contains("not kept on disk"))?;
    assert!(are_kept(), "{}", host.log());
    assert!(host.fails(&["prefetch", &other, "--tier", "disk", "--timeout", "60s"])?.contains("Read-only"));
    assert!(are_kept(), "{}", host.log());
    Ok(())
}

#[test]
fn evict_fails_for_as_long_as_the_disk_keeps_the_version() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let (model, agent) = (host.publish("m", &MODEL)?, host.boot(&["--state-dir", "home/state"])?);
    host.stage(&model)?;
    volume.remount("ro")?;
    for _ in 0..2 {
        assert!(host.fails(&["evict", &model])?.contains("Read-only"));
    }
    drop(agent);
    volume.remount("rw")?;
    let _agent = host.boot(&["--state-dir", "home/state"])?;
    host.must(&["evict", &model]).map(drop)
}

#[test]
fn of_two_copies_on_disk_the_next_agent_keeps_the_better_whichever_is_older() -> Result<()> {
    for is_older_better in [false, true] {
        let host = Host::new()?;
        let (model, agent) = (host.publish("m", &MODEL)?, host.boot(&[])?);
        host.stage(&model)?;
        drop(agent);
        let (older, sound) = (host.disk_folder(&model)?, host.path("record"));
        fs::rename(older.join("record"), &sound).and_then(|()| fs::create_dir(older.join("record")))?;
        let agent = host.boot(&[])?;
        host.stage(&model)?;
        host.power_off(agent)?;

        fs::remove_dir(older.join("record")).and_then(|()| fs::rename(&sound, older.join("record")))?;
        let folders = fs::read_dir(host.path("disk/cache/chainload-disk"))?.flatten().map(|it| it.path());
        let worse = Vec::from_iter(
            folders.filter(|it| it.join("data").exists() && (*it == older) != is_older_better),
        );
        File::options().write(true).open(worse[0].join("data"))?.set_len(CHUNK as u64)?;
        let _agent = host.boot_without_storage(&[])?;
        host.load(&model)?;
        wait_until("the other has gone", || !worse[0].exists())?;
    }
    Ok(())
}

#[test]
fn a_copy_that_was_synced_is_better_than_a_later_one_whose_marks_outran_its_data() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &MODEL)?, host.boot(&[])?);
    host.stage(&model)?;
    host.power_off(agent)?;
    let older = host.disk_folder(&model)?;
    let id: u64 = older.extension().unwrap_or_default().to_string_lossy().parse()?;
    let later = older.with_extension((id + 1).to_string());
    fs::create_dir(&later)?;
    fs::copy(older.join("record"), later.join("record"))?;
    fs::write(later.join("marks"), vec![1; fs::read(older.join("marks"))?.len()])?;
    File::create(later.join("data"))?.set_len(older.join("data").metadata()?.len())?;
    let _agent = host.boot_without_storage(&[])?;
    host.load(&model).map(drop)
}

#[test]
fn a_reader_that_waits_for_storage_is_served_from_a_disk_that_is_mounted_meanwhile() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &MODEL)?, host.boot(&[])?);
    host.stage(&model)?;
    host.power_off(agent)?;
    let (root, hidden) = (host.path("disk/cache/chainload-disk"), host.path("disk/cache/hidden"));
    fs::rename(&root, &hidden)?;
    let mut agent = host.disk_agent(&[]);
    agent.env("CHAINLOAD_STORE", "http://127.0.0.1:1");
    let _agent = host.start(agent, "home/socket")?;
    let mut reader = host.command(&["run", &model, "--timeout", "60s", "--", "true"]).spawn()?;
    wait_until("it waits", || host.must(&["status", "--json"]).is_ok_and(|it| it.contains(&model)))?;
    renameat_with(CWD, &hidden, CWD, &root, RenameFlags::EXCHANGE)?;
    assert!(reader.wait()?.success());
    Ok(())
}
