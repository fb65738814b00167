//! A command may end and leave a daemon, which has closed its lock and has no environment.

use rustix::process::{Pid, Signal, kill_process};

use super::*;

/// Reads what the test writes to `run`, and ends when that is closed.
const DAEMON: &str = "setsid -f env -i /bin/bash -c 'exec 100<&-; echo $$; read _'";

/// With the daemon's pid, once the command has ended.
fn leave_a_daemon(
    host: &Host,
    model: &str,
    script: &str,
) -> Result<(Background, std::process::ChildStdin, i32)> {
    let mut run = Background::start(&mut host.command(&["run", model, "--", "bash", "-c", script]))?;
    let (input, pid) = (run.0.stdin.take().unwrap(), run.lines().next().unwrap().parse()?);
    assert_eq!(run.exit_code()?, 0);
    Ok((run, input, pid))
}

fn is_leased(host: &Host, model: &str) -> Result<bool> {
    Ok(host.connect()?.ask("list", model)?["versions"][0]["leased"] == true)
}

#[test]
fn a_daemon_keeps_the_lease_through_a_restart_of_the_agent_and_ends_it() -> Result<()> {
    let host = Host::new()?.unprivileged()?;
    let (model, other) = (host.publish("a", &[2_000_000])?, host.publish("b", &[2_000_000])?);
    let agent = host.agent(&[])?;
    let (_run, _input, pid) = leave_a_daemon(&host, &model, DAEMON)?;
    let load_other = |flag| host.command(&["run", &other, flag, "--", "true"]);
    assert_eq!(load_other("--no-wait").output()?.status.code(), Some(75));
    drop(agent);

    let _agent = host.agent(&[])?;
    assert_eq!(host.connect()?.ask("evict", &model)?["kind"], "in_use");
    assert_eq!(host.connect()?.ask("list", &model)?["versions"][0]["holders"][0]["pid"], pid);
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL)?;
    succeeds(load_other("--timeout=30"))?;
    // One that leaves nothing has no lease from the moment that it ends.
    succeeds(host.command(&["run", &model, "--no-wait", "--", "true"]))?;
    assert_eq!(host.connect()?.ask("evict", &model)?["event"], "done");
    Ok(())
}

#[test]
fn a_tie_also_has_the_name_that_earlier_builds_read() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let _reader = host.reader(&model)?;
    // They take `tied-PID-START-host`, and nothing after it.
    let parts = |tie: &PathBuf| tie.file_name().unwrap().to_string_lossy().split('-').count();
    assert!(leases::names_of_ties(&host).iter().any(|tie| parts(tie) == 4));
    Ok(())
}

#[test]
fn leases_in_a_tier_that_the_agent_has_left_end_with_their_readers() -> Result<()> {
    let (host, accel) = (Host::new()?, ["--accel-dir", "home/accel", "--accel-size", "3MB"]);
    let (model, other) = (host.publish("a", &[2_000_000; 2])?, host.publish("b", &[2_000_000])?);
    let first = host.agent(&accel)?;
    let readers = (0..8).map(|_| host.reader(&model)).collect::<Result<Vec<_>>>()?;
    drop(first);
    let _agent = host.agent(&[&accel[..], &["--ram-dir", "home/elsewhere"]].concat())?;
    let run = || host.command(&["run", &other, "--tier", "accel", "--no-wait", "--", "true"]);
    assert_eq!(run().output()?.status.code(), Some(75));
    drop(readers);
    succeeds(run()).map(drop)
}

#[test]
fn a_child_can_give_up_the_lease() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let _daemon = leave_a_daemon(&host, &model, &format!("ulimit -Sx unlimited; {DAEMON}"))?;
    assert!(!is_leased(&host, &model)?);
    Ok(())
}

#[test]
fn a_copy_of_the_mark_is_no_lease_without_the_readers_user_and_groups() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    for (flags, counts) in [
        (format!("--reuid={STRANGER}"), false),
        (format!("--regid={STRANGER} --keep-groups"), false),
        (format!("--groups={STRANGER}"), false),
        (String::new(), true),
    ] {
        let script = "ulimit -x; read _";
        let mut run = Background::start(&mut host.command(&["run", &model, "--", "bash", "-c", script]))?;
        let copy =
            format!("ulimit -Sx {}; exec setpriv {flags} sh -c 'echo; read _'", run.lines().next().unwrap());
        let mut copier = Background::start(Command::new("bash").args(["-c", &copy]))?;
        copier.lines().next().unwrap();
        run.0.stdin.take();
        run.exit_code()?;
        assert_eq!(is_leased(&host, &model)?, counts, "{flags}");
    }
    Ok(())
}

#[test]
fn a_daemon_that_changes_its_user_keeps_the_lease() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let _daemon = leave_a_daemon(&host, &model, &format!("setpriv --reuid={STRANGER} {DAEMON}"))?;
    let is_leased = is_leased(&host, &model)?;
    chainload_abilities::known_bug("W11f", "it has no lease", || assert!(is_leased, "it has no lease"));
    Ok(())
}
