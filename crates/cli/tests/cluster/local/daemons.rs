//! A command may end and leave a daemon, which has closed its lock and has no environment.

use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::supervisor::RUNS_PID;

const LOADERS: u32 = 61_031;
/// Reads what the test writes to `run`, and ends when that is closed.
const DAEMON: &str = "setsid -f env -i /bin/bash -c 'exec 100<&-; echo $$; read _'";
const AS_SU_DOES: &str = "ulimit -Sx unlimited -Sm unlimited";

/// In the background, once `run` has exited.
fn later(script: &str) -> String {
    format!(
        "exec 100<&-; run={RUNS_PID}; {{ while [ -e /proc/$run/exe ]; do sleep 0.1; done; {script}; }} <&0 &"
    )
}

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
fn a_daemon_keeps_the_lease_whatever_it_changes_and_however_it_is_started() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let (model, draft, _agent) = (host.publish("a", &[10])?, host.publish("b", &[11])?, host.agent(&[])?);
    let evict = || host.connect().and_then(|mut it| it.ask("evict", &model)).unwrap();
    for script in [
        format!("exec 100<&-; {BINARY} run {draft} -- {DAEMON}"),
        format!("ulimit -x 1024; {DAEMON}"),
        format!("ulimit -Sx unlimited; setpriv --reuid={STRANGER} {DAEMON}"),
        format!("{AS_SU_DOES}; {DAEMON}"),
        // These start only once `run` has gone.
        later(&format!("ulimit -x 1024; {DAEMON}")),
        later(&format!("{BINARY} run {draft} -- {DAEMON}")),
        later(&format!("{AS_SU_DOES}; {}", DAEMON.replace("env -i", ""))),
    ] {
        let daemon = leave_a_daemon(&host, &model, &script)?;
        std::thread::sleep(15 * chainload_client::BETWEEN_CHECKS);
        assert_eq!(evict()["kind"], "in_use", "{script}");
        drop(daemon);
        wait_until("the lease ends", || evict()["event"] == "done")?;
    }
    Ok(())
}

#[test]
fn a_daemon_that_sheds_every_sign_after_run_has_gone_keeps_the_lease() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let script = later(&format!("{AS_SU_DOES}; {}{DAEMON}", "env -i setsid -f ".repeat(20)));
    let (run, input, pid) = leave_a_daemon(&host, &model, &script)?;
    std::thread::sleep(15 * chainload_client::BETWEEN_CHECKS);
    assert_eq!(host.connect()?.ask("list", &model)?["versions"][0]["holders"][0]["pid"], pid);
    drop((run, input));
    wait_until("the lease ends", || !is_leased(&host, &model).unwrap())
}

#[test]
fn a_daemon_keeps_the_lease_when_runs_whole_group_is_killed() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let script = format!("{DAEMON}; exec sleep 600");
    let mut run = host.command(&["run", &model, "--", "bash", "-c", &script]);
    let mut run = Background::start(run.process_group(0))?;
    let (input, _pid) = (run.0.stdin.take(), run.lines().next().unwrap());
    rustix::process::kill_process_group(Pid::from_child(&run.0), Signal::KILL)?;
    run.0.wait()?;
    assert_eq!(host.connect()?.ask("evict", &model)?["kind"], "in_use");
    drop(input);
    wait_until("the lease ends", || !is_leased(&host, &model).unwrap())
}

#[test]
fn nothing_runs_on_without_its_keeper_while_run_is_there() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let script = format!("echo $PPID; {DAEMON}; exec sleep 600");
    let mut run = Background::start(&mut host.command(&["run", &model, "--", "bash", "-c", &script]))?;
    let (_input, mut lines) = (run.0.stdin.take(), run.lines());
    let (keeper, _daemon) = (lines.next().unwrap().parse()?, lines.next().unwrap());
    kill_process(Pid::from_raw(keeper).unwrap(), Signal::KILL)?;
    assert_eq!((run.exit_code()?, lines.next()), (1, None));
    assert!(!is_leased(&host, &model)?);
    Ok(())
}

#[test]
fn a_command_has_its_callers_limits_and_variables() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let (script, mut plain) = ("ulimit -a; env | grep -c ^_CHAINLOAD; true", host.program(None, "bash"));
    plain.args(["-c", script]);
    assert_eq!(succeeds(host.command(&["run", &model, "--", "bash", "-c", script]))?, succeeds(plain)?);
    Ok(())
}

#[test]
fn a_daemon_keeps_the_lease_where_there_is_no_proc() -> Result<()> {
    let Some(host) = Host::for_root()?.filter(|_| chainload_abilities::can_mount()) else { return Ok(()) };
    let (model, _agent, mut run) =
        (host.publish("a", &[10])?, host.agent(&[])?, host.program(None, "unshare"));
    let launcher = r#"mount -t tmpfs none /proc && exec "$0" run $1 -- bash -c "$2; exit 3""#;
    let mut run = Background::start(run.args(["--mount", "sh", "-c", launcher, BINARY, &model, DAEMON]))?;
    let (input, _pid) = (run.0.stdin.take(), run.lines().next().unwrap());
    assert_eq!((run.exit_code()?, is_leased(&host, &model)?), (3, true));
    drop(input);
    wait_until("the lease ends", || !is_leased(&host, &model).unwrap())
}

#[test]
fn a_server_with_no_sign_whose_run_is_killed_keeps_the_lease() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    // Its parent outlives the command.
    let script =
        format!("exec 100<&-; ( ({AS_SU_DOES}; exec env -i /bin/sh -c 'echo $PPID; read _'); true ); true");
    let mut run = Background::start(&mut host.command(&["run", &model, "--", "bash", "-c", &script]))?;
    let (input, parent) = (run.0.stdin.take(), run.lines().next().unwrap().parse()?);
    drop(run);
    // The answer waits until the keeper has decided to stay.
    assert_eq!(host.connect()?.ask("evict", &model)?["kind"], "in_use");
    std::thread::sleep(15 * chainload_client::BETWEEN_CHECKS);
    kill_process(Pid::from_raw(parent).unwrap(), Signal::KILL)?;
    std::thread::sleep(15 * chainload_client::BETWEEN_CHECKS);
    assert!(is_leased(&host, &model)?);
    drop(input);
    wait_until("the lease ends", || !is_leased(&host, &model).unwrap())
}

#[test]
fn a_daemon_that_changes_its_user_keeps_the_lease_even_out_of_the_agents_sight() -> Result<()> {
    let Some(host) = Host::for_root()?.filter(|_| chainload_abilities::can_mount()) else { return Ok(()) };
    let (model, mut agent) = (host.publish("a", &[10])?, host.program(None, "unshare"));
    agent.args([
        "--pid",
        "--kill-child",
        "--mount-proc",
        BINARY,
        "agent",
        "--socket-group",
        &LOADERS.to_string(),
    ]);
    let _agent = host.start(agent, "home/socket")?;
    for groups in
        [format!("--regid={LOADERS} --clear-groups"), format!("--regid={STRANGER} --groups={LOADERS}")]
    {
        let daemon = leave_a_daemon(&host, &model, &format!("setpriv --reuid={STRANGER} {groups} {DAEMON}"))?;
        std::thread::sleep(10 * chainload_client::BETWEEN_CHECKS);
        assert!(is_leased(&host, &model)?);
        drop(daemon);
        wait_until("the lease ends", || !is_leased(&host, &model).unwrap())?;
    }
    Ok(())
}

#[test]
fn what_the_command_of_a_killed_run_has_started_keeps_the_lease() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let script = format!("{DAEMON}; exec sleep 600");
    let mut run = Background::start(&mut host.command(&["run", &model, "--", "bash", "-c", &script]))?;
    let (input, pid) = (run.0.stdin.take(), run.lines().next().unwrap().parse::<u32>()?);
    drop(run);
    let holder =
        || host.connect().unwrap().ask("list", &model).unwrap()["versions"][0]["holders"][0]["pid"].take();
    wait_until("the daemon is named", || holder() == pid)?;
    std::thread::sleep(10 * chainload_client::BETWEEN_CHECKS);
    assert!(is_leased(&host, &model)?);
    drop(input);
    wait_until("the lease ends", || !is_leased(&host, &model).unwrap())
}

#[test]
fn only_the_command_keeps_a_descriptor_of_its_callers() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let script = r#"exec "$0" run $1 -- bash -c 'echo up >&7; exec 7>&-; read _' 7>&1 >/dev/null"#;
    let mut run = Background::start(host.program(None, "bash").args(["-c", script, BINARY, &model]))?;
    assert_eq!(Vec::from_iter(run.lines()), ["up"]);
    let holder = host.connect()?.ask("list", &model)?["versions"][0]["holders"][0].take();
    assert_eq!(holder, json!({"pid": run.0.id(), "command": "bash"}));
    Ok(())
}
