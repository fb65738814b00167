//! A command may end and leave a daemon, which has closed its lock and has no environment.

use rustix::process::{Pid, Signal, kill_process};

use super::*;

const LOADERS: u32 = 61_031;
/// Reads what the test writes to `run`, and ends when that is closed.
const DAEMON: &str = "setsid -f env -i /bin/bash -c 'exec 100<&-; echo $$; read _'";
const AS_SU_DOES: &str = "ulimit -Sx unlimited -Sm unlimited";

/// In the background, once `run` has exited.
fn later(script: &str) -> String {
    format!("exec 100<&-; {{ while [ -e /proc/$PPID/exe ]; do sleep 0.1; done; {script}; }} <&0 &")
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
fn a_daemon_that_a_run_of_0_2_0_has_left_keeps_the_lease() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let mut run = leases::tied_reader(&host, &[&model, "daemon"])?;
    let input = run.0.stdin.take();
    assert_eq!(run.exit_code()?, 0);
    assert!(is_leased(&host, &model)?);
    drop(input);
    wait_until("the lease ends", || !is_leased(&host, &model).unwrap())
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
fn a_daemon_that_has_lost_the_mark_keeps_the_lease() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let (model, draft, _agent) = (host.publish("a", &[10])?, host.publish("b", &[11])?, host.agent(&[])?);
    let evict = || host.connect().and_then(|mut it| it.ask("evict", &model)).unwrap();
    for script in [
        format!("exec 100<&-; {BINARY} run {draft} -- {DAEMON}"),
        format!("ulimit -x 1024; {DAEMON}"),
        format!("ulimit -Sx unlimited; setpriv --reuid={STRANGER} {DAEMON}"),
        format!("{AS_SU_DOES}; {DAEMON}"),
        // These lose their signs, and their parents, only once `run` has gone.
        later(&format!("ulimit -x 1024; {DAEMON}")),
        later(&format!("env -u _CHAINLOAD_READERS {BINARY} run {draft} -- {DAEMON}")),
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
    // Several times over, since the keeper may happen to look during one.
    let script = later(&format!("{AS_SU_DOES}; {}{DAEMON}", "env -i setsid -f ".repeat(20)));
    let _daemon = leave_a_daemon(&host, &model, &script)?;
    let has_ended = wait_until("the lease ends", || !is_leased(&host, &model).unwrap()).is_ok();
    chainload_abilities::known_bug("C2a", "no lease", || assert!(!has_ended, "no lease"));
    Ok(())
}

#[test]
fn a_server_with_no_sign_whose_run_is_killed_keeps_the_lease() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    // Its parent has the signs, and outlives the command.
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
fn a_child_that_has_given_up_the_lease_does_not_regain_it_by_another_run() -> Result<()> {
    let host = Host::new()?;
    let (model, next, _agent) = (host.publish("a", &[10])?, host.publish("b", &[11])?, host.agent(&[])?);
    let script = format!("exec 100<&-; ulimit -Sx unlimited; {BINARY} run {next} -- {DAEMON}");
    let _daemon = leave_a_daemon(&host, &model, &script)?;
    assert_eq!(host.connect()?.ask("evict", &model)?["event"], "done");
    assert_eq!(host.connect()?.ask("evict", &next)?["kind"], "in_use");
    Ok(())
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
fn a_child_can_give_up_the_lease_under_a_hard_limit_on_memory() -> Result<()> {
    let host = Host::new()?;
    let (model, next, _agent) = (host.publish("a", &[10])?, host.publish("b", &[11])?, host.agent(&[])?);
    for (script, keeps) in [
        (format!("ulimit -Sx unlimited; {DAEMON}"), false),
        (format!("exec 100<&-; ulimit -Sx unlimited; {BINARY} run {next} -- {DAEMON}"), false),
        (format!("ulimit -Sx unlimited -Sm hard; {DAEMON}"), true),
        (format!("exec 100<&-; {BINARY} run {next} -- {DAEMON}"), true),
        (format!("exec 100<&-; env -u _CHAINLOAD_READERS {BINARY} run {next} -- {DAEMON}"), true),
        (DAEMON.into(), true),
    ] {
        let mut run = host.program(None, "bash");
        run.args(["-c", r#"ulimit -m 10000000; exec "$0" run $1 -- bash -c "$2""#, BINARY, &model, &script]);
        let mut run = Background::start(&mut run)?;
        let input = run.0.stdin.take();
        run.lines().next().unwrap();
        assert_eq!(run.exit_code()?, 0);
        assert_eq!(is_leased(&host, &model)?, keeps, "{script}");
        drop(input);
        wait_until("the lease ends", || !is_leased(&host, &model).unwrap())?;
    }
    Ok(())
}

#[test]
fn a_copy_of_the_mark_is_no_lease_for_one_who_may_not_load() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&["--socket-group", &LOADERS.to_string()])?);
    for (flags, counts) in [
        (format!("--reuid={STRANGER}"), false),
        (format!("--regid={STRANGER} --keep-groups"), false),
        (format!("--groups={STRANGER}"), false),
        (format!("--reuid={STRANGER} --egid={LOADERS} --keep-groups"), false),
        (String::new(), true),
    ] {
        // It leaves a process with no lease, or `run` would not look for any.
        let script = "ulimit -x; exec 100<&-; ulimit -Sx unlimited; sleep 5 & read _";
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
