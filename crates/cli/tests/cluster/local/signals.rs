//! Each signal reaches an early command once, however it is sent, and its lease lasts as long as it does.

use std::os::unix::process::ExitStatusExt;

use chainload_abilities::known_bug;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use super::*;
use crate::supervisor::RUNS_PID;

/// Says which signals it gets, and ends at the last. They are real-time ones, so two never merge into one.
const COUNTER: &str = "
import os, signal
first = signal.SIGRTMIN
signal.pthread_sigmask(signal.SIG_BLOCK, [first, first + 1])
print(os.getpid(), flush=True)
while signal.sigwait([first, first + 1]) == first:
    print('got', flush=True)";

/// As `killall` does with a path, but only within the group.
const BY_PROGRAM: &str =
    "kill -RTMIN $(for p in $(pgrep -g $0); do [ /proc/$p/exe -ef /proc/$0/exe ] && echo $p; done)";

/// An agent that would take a minute and more for this model.
fn slow(host: &Host) -> Result<(String, Background)> {
    let model = host.publish_as("a", &[("weights.bin", 40 * CHUNK)])?;
    Ok((model, host.agent(&["--max-storage-rate=10kB", "--socket-mode=666", "--ram-size=8MB"])?))
}

fn early(host: &Host, model: &str, words: &[&str]) -> Command {
    let mut run = host.command(&[&["run", model, "--early", "--timeout=600", "--"], words].concat());
    run.process_group(0);
    run
}

fn state(pid: &str) -> Option<char> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit(") ").next()?.chars().next().filter(|&state| state != 'Z')
}

fn has_word(pid: u32, word: &str) -> bool {
    fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.split('\0').any(|it| it == word))
}

#[test]
fn a_signal_arrives_once_whether_it_is_sent_to_run_to_its_group_or_by_name() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = slow(&host)?;
    // The second leaves the group, as `timeout` does.
    for prelude in ["", "import os; os.setpgid(0, 0)"] {
        for send in
            ["kill -RTMIN $0", "kill -RTMIN -- -$0", "pkill -RTMIN -g $0 -x $(cat /proc/$0/comm)", BY_PROGRAM]
        {
            let script = format!("{prelude}{COUNTER}");
            let mut run = Background::start(&mut early(&host, &model, &["python3", "-c", &script]))?;
            let mut lines = run.lines();
            lines.next();
            let mut sender = host.program(None, "bash");
            sender.args(["-c", &format!("{send} && {send} && kill -RTMIN+1 $0"), &run.0.id().to_string()]);
            succeeds(sender)?;
            assert_eq!(lines.count(), 2, "{send}, after `{prelude}`");
        }
    }
    Ok(())
}

#[test]
fn a_signal_that_is_sent_by_the_commands_words_arrives_once() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = slow(&host)?;
    let mut run = Background::start(&mut early(&host, &model, &["python3", "-c", COUNTER, "{}", "serve"]))?;
    let (mut lines, mut sender) = (run.lines(), host.program(None, "bash"));
    lines.next();
    wait_until("run has dropped them", || !has_word(run.0.id(), "serve"))?;
    let send = r#"pkill -RTMIN -g $0 -f 'python3|serve' && pkill -RTMIN+1 -g $0 -f "run $1 --early""#;
    sender.args(["-c", send, &run.0.id().to_string(), &model]);
    succeeds(sender)?;
    assert_eq!(lines.count(), 1);
    Ok(())
}

#[test]
fn the_commands_words_find_run_until_they_can_find_the_command() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = slow(&host)?;
    for _ in 0..5 {
        let mut run = Background::start(&mut early(&host, &model, &["/bin/sh", "-c", "read _", "serve"]))?;
        let pid = run.0.id();
        // Without a pause, since the gap was a few milliseconds.
        while !has_word(pid, "--early") || has_word(pid, "serve") {
            assert_eq!(run.0.try_wait()?, None);
        }
        let children_of = |pid: &str| fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
        let children =
            String::from_iter(children_of(&pid.to_string())?.split_whitespace().flat_map(children_of));
        let shell = fs::canonicalize("/bin/sh")?;
        let is_shell = |pid| fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|it| it == shell);
        assert!(children.split_whitespace().any(is_shell), "no process has the words");
    }
    Ok(())
}

#[test]
fn a_signal_that_is_sent_to_run_and_to_its_command_arrives_once() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = slow(&host)?;
    let mut run = Background::start(&mut early(&host, &model, &["python3", "-c", COUNTER]))?;
    let mut lines = run.lines();
    let (command, mut sender) = (lines.next().unwrap(), host.program(None, "bash"));
    sender.args(["-c", "kill -RTMIN $0 $1 && kill -RTMIN+1 $0", &run.0.id().to_string(), &command]);
    succeeds(sender)?;
    chainload_abilities::known_bug("H26a", "it arrived 2 times", || {
        let count = lines.count();
        assert_eq!(count, 1, "it arrived {count} times");
    });
    Ok(())
}

#[test]
fn ctrl_c_reaches_a_command_that_has_a_group_of_its_own() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = slow(&host)?;
    // Not a shell, which puts off a SIGINT that comes just as it starts its next command.
    let up = host.path("up");
    fs::write(&up, "up\n")?;
    let run = format!("'{BINARY}' run {model} --early --timeout=600 -- timeout 600 tail -f {up:?}");
    let mut terminal = host.program(None, "script");
    let mut terminal =
        Background::start(terminal.args(["-qec", &format!("exec env --default-signal {run}"), "/dev/null"]))?;
    let mut lines = terminal.lines();
    lines.find(|line| line.trim_end().ends_with("up"));
    terminal.0.stdin.as_ref().unwrap().write_all(b"\x03")?;
    assert_eq!(terminal.exit_code()?, 130);
    Ok(())
}

#[test]
fn a_job_stops_and_goes_on_with_a_command_that_has_a_group_of_its_own() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = slow(&host)?;
    let script = format!(
        "import os, signal; os.setpgid(0, 0); signal.signal(signal.SIGTSTP, signal.SIG_DFL){COUNTER}"
    );
    let mut run = Background::start(&mut early(&host, &model, &["python3", "-c", &script]))?;
    let command = run.lines().next().unwrap();
    kill_process_group(Pid::from_child(&run.0), Signal::TSTP)?;
    wait_until("it stops", || state(&command) == Some('T'))?;
    kill_process_group(Pid::from_child(&run.0), Signal::CONT)?;
    wait_until("it goes on", || state(&command) == Some('S'))
}

#[test]
fn a_late_compile_cache_takes_no_signal_from_the_command() -> Result<()> {
    let host = Host::new()?;
    let (cache, (model, _agent)) = (host.publish("k", &[40 * CHUNK])?, slow(&host)?);
    let flags = ["--compile-cache", &cache, "--compile-cache-wait=300ms", "--timeout=600"];
    // At once, while the thread that gave up on the cache is still there.
    let script = &format!("trap 'exit 42' TERM; kill {RUNS_PID}; while :; do sleep 0.1; done");
    let mut run = Background::start(&mut host.early(&model, &flags, script))?;
    assert_eq!(run.exit_code()?, 42);
    Ok(())
}

#[test]
fn a_command_that_has_changed_its_user_and_its_session_dies_with_run() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let (model, _agent) = slow(&host)?;
    let user = format!("--reuid={STRANGER}");
    for kill in [kill_process, kill_process_group] {
        let words = ["setsid", "setpriv", &user, "sh", "-c", "echo $$; exec sleep 100"];
        let mut run = Background::start(&mut early(&host, &model, &words))?;
        let command = run.lines().next().unwrap();
        kill(Pid::from_child(&run.0), Signal::KILL)?;
        assert_eq!(run.0.wait()?.signal(), Some(Signal::KILL.as_raw()));
        wait_until("the command has gone", || state(&command).is_none())?;
    }
    Ok(())
}

#[test]
fn a_command_that_run_may_not_kill_keeps_its_lease() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let (model, _agent) = slow(&host)?;
    let script = "exec 100<&-; echo $$; read _";
    let mut run = host.program(None, "setpriv");
    run.args(["--bounding-set=-kill", BINARY, "run", &model, "--early", "--timeout=600", "--", "setpriv"]);
    let mut run = Background::start(run.arg(format!("--reuid={STRANGER}")).args(["bash", "-c", script]))?;
    let (command, input) = (run.lines().next().unwrap(), run.0.stdin.take());
    drop(run);
    let is_leased = || host.connect().unwrap().ask("list", &model).unwrap()["versions"][0]["leased"] == true;
    assert!(state(&command).is_some() && is_leased());
    drop(input);
    wait_until("the lease ends", || !is_leased())
}

#[test]
fn sigtstp_and_sigcont_to_a_plain_run_alone_reach_its_command() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let mut run = host.program(None, "env");
    run.args(["--default-signal", BINARY, "run", &model, "--", "sh", "-c", "echo $$; read _"]);
    let mut run = Background::start(run.process_group(0))?;
    let both = [run.lines().next().unwrap(), run.0.id().to_string()];
    kill_process(Pid::from_child(&run.0), Signal::TSTP)?;
    wait_until("both stop", || both.iter().all(|pid| state(pid) == Some('T')))?;
    kill_process(Pid::from_child(&run.0), Signal::CONT)?;
    wait_until("both go on", || both.iter().all(|pid| state(pid) == Some('S')))
}

#[test]
fn run_goes_on_watching_a_command_that_sigtstp_does_not_stop() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let (mut run, script) =
        (host.program(None, "env"), "trap 'exit 3' TSTP; echo; while :; do read -t 0.1; done");
    run.args(["--default-signal", BINARY, "run", &model, "--", "bash", "-c", script]);
    let mut run = Background::start(run.process_group(0))?;
    run.lines().next();
    kill_process_group(Pid::from_child(&run.0), Signal::TSTP)?;
    assert_eq!(run.exit_code()?, 3);
    Ok(())
}

/// As under `docker run -t` or `ssh -t`, where no shell could resume it.
#[test]
fn sigtstp_stops_no_command_whose_run_leads_its_session() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent, mut run) =
        (host.publish("a", &[10])?, host.agent(&[])?, host.program(None, "setsid"));
    run.args(["env", "--default-signal", BINARY, "run", &model, "--", "sh", "-c", "kill -TSTP $$; exit 3"]);
    assert_eq!(Background::start(&mut run)?.exit_code()?, 3);
    Ok(())
}

/// The kernel wakes a group's stopped members when it *becomes* orphaned, which this one must not do again.
#[test]
fn a_run_in_a_job_whose_shell_has_gone_wakes_nobody() -> Result<()> {
    assert_eq!(state_of_a_stopped_neighbour("before")?, "T");
    Ok(())
}

#[test]
fn nor_does_one_whose_shell_goes_while_it_runs() -> Result<()> {
    let state = state_of_a_stopped_neighbour("meanwhile")?;
    known_bug("H47", "was woken", || assert_eq!(state, "T", "it was woken"));
    Ok(())
}

fn state_of_a_stopped_neighbour(when_the_shell_goes: &str) -> Result<String> {
    const JOB: &str = "
import os, signal, subprocess, sys, time
shell = os.getpid()
if os.fork():
    signal.pause()
os.setpgrp()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
def end_shell(when):
    if when == sys.argv[1]:
        os.kill(shell, signal.SIGKILL)
        while os.getppid() == shell:
            time.sleep(0.01)
end_shell('before')
run = subprocess.Popen(sys.argv[2:], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
run.stdout.readline()
end_shell('meanwhile')
paused = subprocess.Popen(['sleep', '600'])
paused.send_signal(signal.SIGSTOP)
os.waitpid(paused.pid, os.WUNTRACED)
run.communicate()
state = open(f'/proc/{paused.pid}/stat').read().split()[2]
paused.kill()
print(state)";
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let mut shell = host.program(None, "setsid");
    shell.args(["env", "--default-signal", "python3", "-c", JOB, when_the_shell_goes, BINARY, "run", &model]);
    shell.args(["--", "sh", "-c", "echo; cat"]);
    Ok(Background::start(&mut shell)?.lines().next().expect("the job prints the state"))
}

/// The kernel sends SIGHUP and SIGCONT to a stopped job that no shell can resume.
#[test]
fn a_stopped_job_ends_with_its_shell() -> Result<()> {
    const SHELL: &str = "
import os, signal, subprocess, sys
job = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, text=True, preexec_fn=os.setpgrp)
print(job.stdout.readline(), end='')
os.killpg(job.pid, signal.SIGTSTP)
assert os.WIFSTOPPED(os.waitpid(job.pid, os.WUNTRACED)[1])";
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    // `timeout` makes a group of its own.
    for launcher in [&[][..], &["timeout", "600"]] {
        let mut shell = host.program(None, "setsid");
        shell.args(["env", "--default-signal", "python3", "-c", SHELL, BINARY, "run", &model, "--"]);
        shell.args(launcher).args(["sh", "-c", "echo $$; exec sleep 600"]);
        let mut shell = Background::start(&mut shell)?;
        let command = shell.lines().next().unwrap();
        assert_eq!(shell.exit_code()?, 0);
        wait_until("the command has gone", || state(&command).is_none())?;
        wait_until("the lease ends", || {
            host.connect().unwrap().ask("list", &model).unwrap()["versions"][0]["leased"] == false
        })?;
    }
    Ok(())
}
