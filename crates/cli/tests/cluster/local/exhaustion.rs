//! Nothing that runs out stays out until a restart, and a timeout holds whatever has run out.

use std::os::unix::net::UnixListener;

use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::cli::assert_fails;

#[test]
fn silent_clients_do_not_use_up_the_socket() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    host.load(&model)?;
    let mut silent = Vec::new();
    for _ in 0..520 {
        silent.push_mut(host.connect()?).say("load", &model)?;
    }
    // Sooner than the agent would give up on them anyway.
    succeeds(host.command(&["run", &model, "--timeout", "20", "--", "true"])).map(drop)
}

#[test]
fn what_cannot_be_removed_costs_only_its_own_space_and_is_tried_again() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let host = host.unprivileged()?;
    let (a, b) = (host.publish("a", &[2_000_000])?, host.publish("b", &[2_000_000])?);
    let _agent = host.agent(&[])?;
    let stray = host.load(&a)?.canonicalize()?.join("__pycache__");
    fs::create_dir(&stray).and_then(|()| fs::write(stray.join("x"), "x"))?;
    host.load(&b)?;
    chown(&stray, Some(AGENT_USER), None)?;
    wait_until("it is gone", || !stray.exists())
}

#[test]
fn a_file_system_smaller_than_its_cap_is_named_at_the_start_and_a_failed_load_leaves_it_empty() -> Result<()>
{
    let host = Host::new()?;
    let (large, small) = (host.publish("large", &[2_500_000])?, host.publish("small", &[500_000])?);
    let Some(_agent) = host.agent_after("mkdir home/ram && mount -t tmpfs -o size=1m ram home/ram", &[])?
    else {
        return Ok(());
    };
    assert_fails(&host.run(&large, "true").output()?, 1, "No space left");
    let reply = host.connect()?.ask("load", &small)?;
    assert_eq!(reply["event"], "ready", "{reply}");
    let log = host.log();
    let warning = log.lines().find(|line| line.contains("smaller than")).unwrap_or_default();
    assert!(["home/ram", "1048576", "3000000"].iter().all(|part| warning.contains(part)), "{log}");
    Ok(())
}

#[test]
fn a_disk_that_fills_up_below_its_cap_costs_no_load() -> Result<()> {
    let host = Host::new()?;
    let (model, disk) = (host.publish("a", &[2_500_000])?, host.folder("disk", 0o755)?);
    let flags = ["--disk-dir", disk.to_str().unwrap(), "--disk-size", "9MB"];
    let Some(_agent) = host.agent_after("mount -t tmpfs -o size=1m disk disk", &flags)? else {
        return Ok(());
    };
    host.load(&model)?;
    chainload_lab::wait_until("a write has failed", || host.log().contains("No space left"))?;
    host.load(&model).map(drop)
}

#[test]
fn a_memory_tier_on_a_disk_is_named_at_the_start() -> Result<()> {
    let (host, disk) = (Host::new()?, TempDir::new_in("/var/tmp")?);
    drop(host.agent(&[])?);
    assert!(!host.log().contains("not in memory"));
    let is_on_disk = rustix::fs::statfs(disk.path())?.f_type != rustix::fs::statfs("/dev/shm")?.f_type;
    drop(host.agent(&["--ram-dir", disk.path().to_str().unwrap()])?);
    assert_eq!(host.log().contains("not in memory"), is_on_disk);
    Ok(())
}

#[test]
fn empty_files_count_against_the_cap() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[0; 4000])?, host.agent(&[])?);
    assert_fails(&host.run(&model, "true").output()?, 73, "can never fit");
    Ok(())
}

#[test]
fn a_tier_that_is_deleted_under_the_agent_is_made_again() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    host.load_until_idle(&model)?;
    fs::remove_dir_all(host.path("home/ram"))?;
    host.load(&model).map(drop)
}

#[test]
fn a_timeout_holds_when_the_sockets_backlog_is_full() -> Result<()> {
    let host = Host::new()?;
    let (model, listener) = (host.publish("a", &[10])?, UnixListener::bind(host.path("home/socket"))?);
    rustix::net::listen(&listener, 0)?;
    let _first = host.connect()?;
    let mut run = host.run(&model, "true");
    assert_eq!(Background::start(run.env("CHAINLOAD_TIMEOUT", "0.2"))?.exit_code()?, 124);
    Ok(())
}

#[test]
fn a_prefetchs_timeout_holds_when_the_agent_is_frozen() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    kill_process(Pid::from_child(&agent.0), Signal::STOP)?;
    assert_eq!(
        Background::start(&mut host.command(&["prefetch", &model, "--timeout", "0.2"]))?.exit_code()?,
        124
    );
    Ok(())
}

#[test]
fn a_version_in_ram_is_served_from_there_if_the_accelerators_file_system_is_full() -> Result<()> {
    for early in [&[][..], &["--early"]] {
        let host = Host::new()?;
        let (model, agent) = (host.publish_as("a", &[("weights.bin", 2_000_000)])?, host.agent(&[])?);
        succeeds(host.run(&model, "true"))?;
        drop(agent);
        let mount = "mkdir home/accel && mount -t tmpfs -o size=1m accel home/accel";
        let flags = ["--accel-dir", "home/accel", "--accel-size", "10MB"];
        let Some(agent) = host.agent_after(mount, &flags)? else { return Ok(()) };
        let mut run = host.program(None, "nsenter");
        run.args(["--mount", "--wd", "--target", &agent.0.id().to_string(), BINARY, "run", &model]);
        run.args(early).args(["--timeout=60", "--", "sh", "-c"]);
        run.args(["until cmp $0/weights.bin store/a/weights.bin; do sleep 0.1; done", "{}"]);
        succeeds(run)?;
    }
    Ok(())
}

#[test]
fn a_load_waits_for_memory_that_the_kernel_gives_back_late() -> Result<()> {
    // The second leaves no page even for the next version's record.
    for is_brim_full in [false, true] {
        let host = Host::new()?;
        let (a, b) = (host.publish("a", &[2_000_000])?, host.publish("b", &[2_000_000])?);
        let mount = "mkdir home/ram && mount -t tmpfs -o size=3000000,mode=755 ram home/ram";
        let Some(agent) = host.agent_after(mount, &[])? else { return Ok(()) };
        assert_eq!(host.connect()?.ask("load", &a)?["event"], "ready");
        let tier = PathBuf::from(format!("/proc/{}/root{}", agent.0.id(), host.path("home/ram").display()));
        // As a reader has it whose lease has ended, but not yet its process.
        let weights = files_under(&tier).into_iter().find(|it| it.ends_with("model/0")).unwrap();
        let mut held = vec![File::open(weights)?];
        if is_brim_full {
            held.push_mut(tempfile::tempfile_in(&tier)?).write_all(&[1; 1 << 20]).unwrap_err();
        }
        let mut line = host.connect()?;
        let load = std::thread::spawn(move || line.ask("load", &b));
        wait_until("it has run out", || load.is_finished() || host.log().contains("full below its cap"))?;
        drop(held);
        let reply = load.join().unwrap()?;
        assert_eq!(reply["event"], "ready", "{reply}");
    }
    Ok(())
}
