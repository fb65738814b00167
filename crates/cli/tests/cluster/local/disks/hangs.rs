//! A disk that hangs or is slow costs only the disk tier.

use std::{
    fs::{self, File},
    os::unix::net::UnixStream,
};

use anyhow::Result;
use chainload_lab::wait_until;
use rustix::process::{Pid, Signal, kill_process};

use super::{
    Host,
    volume::{Volume, keep_mounts_private},
};
use crate::{backends::DeadMount, cli::Background, local::CHUNK};

/// Whether a thread of it with this name waits in the kernel, deaf to signals, and not just for a moment.
fn is_stuck(agent: &Background, thread: &str) -> bool {
    (0..10).all(|_| {
        std::thread::sleep(std::time::Duration::from_millis(30));
        let threads = fs::read_dir(format!("/proc/{}/task", agent.0.id())).into_iter().flatten().flatten();
        let mut states = threads.flat_map(|it| fs::read_to_string(it.path().join("stat")));
        states.any(|state| state.contains(&format!("({thread}) D")))
    })
}

fn has_exited(agent: &Background) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", agent.0.id())).into_iter().flatten().flatten();
    let states = Vec::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("stat"))));
    states.iter().any(|it| it.contains(") Z")) && !states.iter().any(|it| it.contains("(lock)"))
}

fn replace_agent_on_a_frozen_disk(signal: Signal) -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let (model, flags) = (host.publish("m", &[CHUNK])?, ["--state-dir", "home/state"]);
    // Dropped after the thaw, since neither can end before it.
    let (first, mut second);
    first = host.boot(&flags)?;
    let _frozen = volume.freeze()?;
    host.load(&model)?;
    wait_until("its backup is stuck", || is_stuck(&first, "cache-backup"))?;
    kill_process(Pid::from_child(&first.0), signal)?;
    wait_until("all else of it has ended", || has_exited(&first))?;

    let log = File::options().append(true).open(host.path("log"))?;
    second = Background(host.disk_agent(&flags).stderr(log).spawn()?);
    let mut has_ended = || second.0.try_wait().is_ok_and(|status| status.is_some());
    wait_until("it serves or ends", || host.log().matches("INFO serving ").count() == 2 || has_ended())?;
    assert!(!has_ended() && UnixStream::connect(host.path("home/socket")).is_ok(), "{}", host.log());
    host.load(&model).map(drop)
}

#[test]
fn an_agent_that_is_stuck_on_its_disk_lets_its_successor_in() -> Result<()> {
    replace_agent_on_a_frozen_disk(Signal::TERM)
}

#[test]
fn an_agent_that_is_stuck_on_its_disk_lets_its_successor_in_even_if_it_is_killed() -> Result<()> {
    replace_agent_on_a_frozen_disk(Signal::KILL)
}

#[test]
fn the_successor_of_one_that_was_killed_does_without_its_ports_and_takes_over_its_waiting_reader()
-> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let (leased, queued) = (host.publish("m", &[30 * CHUNK])?, host.publish("queued", &[30 * CHUNK])?);
    // Dropped after the thaw, since neither can end before it.
    let (mut first, mut second);
    first = host.boot(&["--state-dir", "home/state"])?;
    // Its socket listens a moment earlier.
    wait_until("it says where it serves", || host.log().contains(" socket="))?;
    let log = host.log();
    let addr = log.split_whitespace().find_map(|word| word.strip_prefix("addr=")).expect("it is logged");
    let _frozen = volume.freeze()?;
    let holder = Background::start(&mut host.command(&["run", &leased, "--", "cat"]))?;
    wait_until("its backup is stuck", || is_stuck(&first, "cache-backup"))?;
    let mut reader = host.command(&["run", &queued, "--timeout", "100s", "--", "true"]);
    let mut reader = Background(reader.stderr(File::create(host.path("said"))?).spawn()?);
    wait_until("it is queued", || {
        fs::read_to_string(host.path("said")).is_ok_and(|it| it.contains("lease"))
    })?;
    first.0.kill()?;
    wait_until("all else of it has ended", || has_exited(&first))?;

    let mut agent =
        host.disk_agent(&["--state-dir", "home/state", "--listen", addr, "--metrics-listen", addr]);
    second = Background(agent.stderr(File::options().append(true).open(host.path("log"))?).spawn()?);
    let mut has_ended = || second.0.try_wait().is_ok_and(|status| status.is_some());
    wait_until("it serves or ends", || host.log().matches("INFO serving ").count() == 2 || has_ended())?;
    assert!(!has_ended(), "{}", host.log());
    drop(holder);
    assert_eq!(reader.exit_code()?, 0);
    Ok(())
}

#[test]
fn an_agent_serves_though_its_state_is_on_a_disk_that_hangs() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    keep_mounts_private()?;
    let host = Host::new()?;
    let model = host.publish("m", &[CHUNK])?;
    // Dropped after the mount, until when it may not be able to end.
    let _agent;
    let _mount = DeadMount::over(host.path("disk"))?;
    _agent = Background::start(&mut host.disk_agent(&[]))?;
    wait_until("it serves", || UnixStream::connect(host.path("home/socket")).is_ok())?;
    host.load(&model).map(drop)
}

#[test]
fn a_prefetch_that_lets_go_of_a_copy_that_hangs_does_not_stop_the_agent() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    keep_mounts_private()?;
    let host = Host::new()?;
    let (staged, other, agent) =
        (host.publish("m", &[CHUNK])?, host.publish("other", &[CHUNK])?, host.boot(&[])?);
    host.stage(&staged)?;
    let _mount = DeadMount::over(host.disk_folder(&staged)?)?;
    host.must(&["prefetch", &staged, "--tier", "disk", "--detach"])?;
    wait_until("it is stuck", || is_stuck(&agent, "watched"))?;
    host.must(&["prefetch", &staged, "--cancel"])?;
    host.load(&other).map(drop)
}

#[test]
fn the_agent_answers_while_a_prefetch_waits_for_a_write() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish("m", &[CHUNK])?;
    let _agent = host.boot_with_fault("write")?;
    let _prefetch = Background::start(&mut host.command(&["prefetch", &model, "--tier", "disk"]))?;
    wait_until("it is stuck", || host.log().contains("a call is stuck"))?;
    assert!(host.listed(&model).is_some());
    assert!(!host.log().contains("the disk tier hangs"), "it answered only once it had given up");
    Ok(())
}

#[test]
fn a_prefetch_that_is_queued_behind_a_backup_that_hangs_fails() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let (model, next) = (host.publish("m", &[10 * CHUNK])?, host.publish("next", &[10 * CHUNK])?);
    let agent = host.boot(&["--disk-size", "1MB", "--state-dir", "home/state"])?;
    let _frozen = volume.freeze()?;
    host.load(&model)?;
    wait_until("its backup is stuck", || is_stuck(&agent, "cache-backup"))?;
    assert!(
        host.fails(&["prefetch", &next, "--tier", "disk", "--timeout", "100s"])?.contains("the disk hangs")
    );
    Ok(())
}

#[test]
fn a_file_system_that_syncs_only_whole_files_is_not_taken_to_hang() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("m", &[10 * CHUNK])?, host.boot_with_fault("btrfs")?);
    host.stage(&model)
}

#[test]
fn reads_of_storage_that_keep_failing_do_not_keep_a_chunk_from_a_disk_that_has_come_back() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.boot(&[])?);
    host.stage(&model)?;
    host.power_off(agent)?;
    let _agent = host.boot_with_fault("outrun")?;
    host.must(&["run", &model, "--timeout", "90s", "--", "true"])?;
    assert!(host.log().contains("the disk tier hangs"), "{}", host.log());
    Ok(())
}

#[test]
fn a_hang_that_only_a_backup_has_met_is_reported() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let (model, _agent) = (host.publish("m", &[CHUNK])?, host.boot(&["--state-dir", "home/state"])?);
    let _frozen = volume.freeze()?;
    host.load(&model)?;
    wait_until("it says so", || host.log().contains("the disk tier hangs"))
}

#[test]
fn a_rollout_is_staged_once_a_disk_that_hung_at_the_start_is_back() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let model = host.publish("m", &[CHUNK])?;
    // Dropped after the thaw, since it cannot end before that.
    let _agent;
    let frozen = volume.freeze()?;
    _agent = host.boot(&["--state-dir", "home/state"])?;
    let said = host.fails(&["prefetch", &model, "--tier", "disk"])?;
    assert!(said.contains("the disk tier is off"), "{said}");
    drop(frozen);
    wait_until("it is staged", || host.must(&["status", "--json"]).is_ok_and(|it| it.contains(r#""staged""#)))
}

#[test]
fn so_is_one_whose_disk_hung_later() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let (first, model) = (host.publish("first", &[CHUNK])?, host.publish("m", &[10 * CHUNK])?);
    let _agent = host.boot(&["--state-dir", "home/state"])?;
    host.stage(&first)?;
    let frozen = volume.freeze()?;
    let said = host.fails(&["prefetch", &model, "--tier", "disk"])?;
    assert!(said.contains("the disk hangs"), "{said}");
    drop(frozen);
    wait_until("it is staged", || {
        host.must(&["status", "--json"])
            .is_ok_and(|it| it.contains(r#""staged""#) && !it.contains(r#""failed""#))
    })
}
