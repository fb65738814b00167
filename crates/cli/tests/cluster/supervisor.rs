//! `run --early` beside its command: what passes through it, and what it ends when the load fails.

use std::{
    fs,
    io::{self, Write},
    os::unix::{fs::FileExt, process::ExitStatusExt},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::Result;
use chainload_lab::{Cluster, Fault, Model, Shape, wait_until};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    BINARY, MODEL_BYTES,
    cli::{Background, cached},
    early::knows,
    spec,
};

/// A node that has a model's manifest and little else.
fn started() -> Result<(Cluster, Model)> {
    let cluster = Cluster::start(spec(&[1]))?;
    let model = cluster.publish("llama", Shape::of(MODEL_BYTES))?;
    knows(&cluster, &model)?;
    Ok((cluster, model))
}

/// `launcher` is a script that ends by running its arguments.
fn early(
    cluster: &Cluster,
    model: &Model,
    launcher: &str,
    timeout: &str,
    script: &str,
) -> Result<Background> {
    let mut run = Command::new("bash");
    run.args(["-c", launcher, "launcher", BINARY, "run", &model.reference, "--early", "--timeout", timeout]);
    Background::start(
        run.args(["--", "bash", "-c", script])
            .env_remove("HOME")
            .env("CHAINLOAD_SOCKET", &cluster.nodes[0].socket),
    )
}

/// For a command's script. Its parent is the keeper.
pub const RUNS_PID: &str = "$(cut -d' ' -f4 /proc/$PPID/stat)";
const PLAINLY: &str = r#"exec "$@""#;

/// An open file of /proc stays with its process, whose number a busy machine gives to another within seconds.
struct Process {
    pid: Pid,
    stat: Option<fs::File>,
}

impl Process {
    fn numbered(pid: &str) -> Self {
        let stat = fs::File::open(format!("/proc/{pid}/stat")).ok();
        Self { pid: pid.parse().ok().and_then(Pid::from_raw).expect(pid), stat }
    }

    fn is_alive(&self) -> bool {
        let mut stat = [0; 128];
        self.stat.as_ref().is_some_and(|file| file.read_at(&mut stat, 0).is_ok())
            && !String::from_utf8_lossy(&stat).contains(") Z ")
    }
}

#[test]
fn a_failed_load_ends_all_that_the_command_started_and_nothing_else() -> Result<()> {
    let (cluster, model) = started()?;
    let _outage = cluster.strike(Fault::NoStorage, &[])?;
    // The command says that all is well. It leaves a deaf orphan in another session, and a polite worker.
    let script = r#"
        (setsid bash -c 'trap "" TERM; echo $$; exec sleep 100' &)
        bash -c 'trap "echo worker told; exit" TERM; echo $$; sleep 100 & wait' &
        trap 'exit 0' TERM; sleep 100 & wait"#;
    let began = Instant::now();
    let mut run = early(&cluster, &model, r#"sleep 100 >/dev/null & echo $!; exec "$@""#, "5", script)?;
    let mut lines = run.lines();
    let [bystander, one, other] = [(); 3].map(|()| Process::numbered(&lines.next().unwrap()));
    assert_eq!(run.exit_code()?, 124);
    assert!(began.elapsed() >= Duration::from_secs(15), "SIGKILL came before its time");
    assert_eq!([&one, &other, &bystander].map(Process::is_alive), [false, false, true]);
    assert_eq!(lines.collect::<Vec<_>>(), ["worker told"]);
    Ok(kill_process(bystander.pid, Signal::KILL)?)
}

#[test]
fn a_daemon_is_watched_until_its_weights_are_there_or_run_is_told_to_end() -> Result<()> {
    let (cluster, model) = started()?;
    let outage = cluster.strike(Fault::NoStorage, &[])?;
    let start = |timeout| {
        let mut run = early(&cluster, &model, PLAINLY, timeout, "sleep 100 & echo $! $$")?;
        let line = run.lines().next().unwrap();
        let (daemon, command) = line.split_once(' ').unwrap();
        let [daemon, command] = [daemon, command].map(Process::numbered);
        wait_until("the command has ended", || !command.is_alive())?;
        anyhow::Ok((run, daemon))
    };
    let (mut run, daemon) = start("5")?;
    assert_eq!((run.exit_code()?, daemon.is_alive()), (124, false));

    let (mut told, mut served) = (start("600")?, start("600")?);
    kill_process(Pid::from_child(&told.0.0), Signal::TERM)?;
    wait_until("it ends", || told.0.0.try_wait().unwrap().is_some())?;
    assert_eq!((told.0.0.wait()?.signal(), told.1.is_alive()), (Some(Signal::TERM.as_raw()), false));
    outage.heal()?;
    assert_eq!((served.0.exit_code()?, served.1.is_alive()), (0, true));
    Ok(kill_process(served.1.pid, Signal::KILL)?)
}

#[test]
fn a_command_that_fails_before_its_weights_leaves_nothing_behind() -> Result<()> {
    let (cluster, model) = started()?;
    let _outage = cluster.strike(Fault::NoStorage, &[])?;
    let mut run = early(&cluster, &model, PLAINLY, "600", "setsid sleep 100 & echo $!; exit 3")?;
    let daemon = Process::numbered(&run.lines().next().unwrap());
    assert_eq!((run.exit_code()?, daemon.is_alive()), (3, false));
    Ok(())
}

#[test]
fn a_signal_that_the_caller_ignores_does_not_end_the_watch_on_a_daemon() -> Result<()> {
    let (cluster, model) = started()?;
    let _outage = cluster.strike(Fault::NoStorage, &[])?;
    let launcher = r#"exec env --ignore-signal=HUP "$@""#;
    let mut run =
        early(&cluster, &model, launcher, "5", &format!("sleep 100 & echo $!; kill -HUP {RUNS_PID}"))?;
    let daemon = Process::numbered(&run.lines().next().unwrap());
    assert_eq!((run.exit_code()?, daemon.is_alive()), (124, false));
    Ok(())
}

#[test]
fn a_log_that_nobody_reads_does_not_keep_the_command_running() -> Result<()> {
    let (cluster, model) = started()?;
    let _outage = cluster.strike(Fault::NoStorage, &[])?;
    let mut run = early(&cluster, &model, r#"exec "$@" 2>&1"#, "5", "exec yes >&2")?;
    assert_eq!(run.exit_code()?, 124);
    Ok(())
}

#[test]
fn streams_signals_and_the_commands_end_pass_through() -> Result<()> {
    let (cluster, model) = started()?;
    let _outage = cluster.strike(Fault::NoStorage, &[])?;
    let script =
        "trap 'echo caught' USR1; cut -d' ' -f5 /proc/$$/stat; while :; do read -t 0.1 n && exit $n; done";
    let start = |launcher| {
        let mut run = early(&cluster, &model, launcher, "600", script)?;
        let mut lines = run.lines();
        assert_eq!(lines.next(), Some(rustix::process::getpgrp().as_raw_pid().to_string()));
        anyhow::Ok((Pid::from_child(&run.0), run, lines))
    };
    let (pid, mut run, mut lines) = start(r#"exec env --ignore-signal=CHLD "$@""#)?;
    // A third has asked the gate for its verdict, and may have yet to end.
    let threads = || fs::read_dir(format!("/proc/{}/task", run.0.id())).unwrap().count();
    wait_until("it follows the load with one more thread", || threads() == 2)?;
    kill_process(pid, Signal::USR1)?;
    assert_eq!(lines.next().as_deref(), Some("caught"));
    run.0.stdin.as_ref().unwrap().write_all(b"42\n")?;
    assert_eq!(run.exit_code()?, 42);

    for signal in [Signal::TERM, Signal::PIPE, Signal::KILL] {
        let (pid, mut run, mut lines) = start(PLAINLY)?;
        kill_process(pid, signal)?;
        let ended = std::thread::spawn(move || lines.next());
        wait_until("the command ends", || ended.is_finished())?;
        assert_eq!(run.0.wait()?.signal(), Some(signal.as_raw()));
    }
    Ok(())
}

#[test]
fn a_pause_past_the_timeout_stops_nobody_whose_weights_came() -> Result<()> {
    let (cluster, model) = started()?;
    let outage = cluster.strike(Fault::NoStorage, &[])?;
    let mut run = early(&cluster, &model, PLAINLY, "5", "echo started; read _")?;
    assert_eq!(run.lines().next().as_deref(), Some("started"));
    let (pid, paused) = (Pid::from_child(&run.0), Instant::now());
    let threads =
        |run: &Background| io::Result::Ok(fs::read_dir(format!("/proc/{}/task", run.0.id()))?.count());
    wait_until("it follows the load", || threads(&run).unwrap() == 2)?;
    std::thread::sleep(Duration::from_millis(500));
    kill_process(pid, Signal::STOP)?;
    outage.heal()?;
    wait_until("it is whole, and the time is up", || {
        cached(&cluster, 0, &model)["ready"] == true && paused.elapsed() > Duration::from_secs(6)
    })?;
    kill_process(pid, Signal::CONT)?;
    wait_until("it has seen the weights", || threads(&run).unwrap() == 1)?;
    run.0.stdin.as_ref().unwrap().write_all(b"\n")?;
    assert_eq!(run.exit_code()?, 0);
    Ok(())
}
