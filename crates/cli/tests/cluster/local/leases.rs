//! A lease is alive until it is known to be dead.

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use super::*;

#[test]
fn a_lease_holds_however_few_descriptors_the_agent_has_left() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let (_reader, dir) = host.reader(&model)?;
    let (mut line, maximum) = (host.connect()?, getrlimit(Resource::Nofile).maximum);
    line.ask("list", &model)?;
    for limit in 0..64 {
        prlimit(Some(Pid::from_child(&agent.0)), Resource::Nofile, Rlimit { current: Some(limit), maximum })?;
        assert_eq!(line.ask("evict", &model)?["kind"], "in_use", "with {limit} descriptors");
    }
    assert!(dir.join("0").exists());
    Ok(())
}

#[test]
fn a_leased_version_in_both_tiers_stays_whole_when_the_agent_restarts_without_one() -> Result<()> {
    for moved in [["--ram-dir", "home/elsewhere"], ["--ram-size", "0"]] {
        let host = Host::new()?;
        let (model, accel) =
            (host.publish("a", &[2_000_000; 2])?, ["--accel-dir", "home/accel", "--accel-size", "3MB"]);
        let (other, agent) = (host.publish("b", &[2_000_000])?, host.agent(&accel)?);
        let (reader, dir) = host.reader(&model)?;
        drop(agent);

        let _agent = host.agent(&[&accel[..], &moved].concat())?;
        let run = |flag| host.command(&["run", &other, "--tier", "accel", flag, "--", "true"]);
        assert_eq!(run("--no-wait").output()?.status.code(), Some(75));
        assert!(Command::new("diff").arg("-r").arg(dir).arg(host.path("store/a")).status()?.success());
        drop(reader);
        succeeds(run("--timeout=30"))?;
    }
    Ok(())
}

/// A client of the socket that has only its tie for a lease. With `daemon` it does what a `run` of 0.2.0 does, whose
/// command leaves one.
const TIED: &str = r#"
import json, os, resource, socket, sys
if "daemon" in sys.argv:
    resource.setrlimit(10, ((1 << 62) + (7 << 22) + os.getpid(), -1))
with socket.socket(socket.AF_UNIX) as agent:
    agent.connect(os.environ["CHAINLOAD_SOCKET"])
    with agent.makefile("rw") as line:
        for op in "load", "leased":
            print(json.dumps(dict(protocol=1, op=op, model=sys.argv[1], whole_process=True)), file=line, flush=True)
            while json.loads(line.readline())["event"] == "progress":
                pass
if "daemon" not in sys.argv or not os.fork():
    print(flush=True)
    sys.stdin.read()"#;

pub(super) fn tied_reader(host: &Host, words: &[&str]) -> Result<Background> {
    let mut reader = Background::start(host.program(None, "python3").args(["-c", TIED]).args(words))?;
    ensure!(reader.lines().next().is_some(), "no reader started: {}", host.log());
    Ok(reader)
}

/// An agent that sees no process but its own.
fn agent_in_a_container(host: &Host) -> Result<Background> {
    let mut agent = host.program(None, "unshare");
    agent.args(["--pid", "--kill-child", "--mount-proc", BINARY, "agent"]);
    host.start(agent, "home/socket")
}

fn ties(host: &Host) -> Vec<PathBuf> {
    let mut files = files_under(&host.path("home/ram"));
    files.retain(|file| file.file_name().is_some_and(|name| name.to_string_lossy().starts_with("tied-")));
    files
}

#[test]
fn a_command_that_closes_its_lock_keeps_its_lease_where_the_agent_cannot_see_it() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, agent_in_a_container(&host)?);
    let script = "exec 100<&-; echo started; read _; exit 7";
    let mut run = Background::start(&mut host.command(&["run", &model, "--", "bash", "-c", script]))?;
    run.lines().next();
    assert_eq!(host.connect()?.ask("evict", &model)?["kind"], "in_use");
    run.0.stdin.take();
    assert_eq!(run.exit_code()?, 7);
    assert_eq!(host.connect()?.ask("evict", &model)?["event"], "done");
    Ok(())
}

#[test]
fn a_dead_readers_tie_is_not_left_for_an_agent_that_could_not_judge_it() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let (living, dying) = (tied_reader(&host, &[&model])?, tied_reader(&host, &[&model])?);
    assert_eq!(ties(&host).len(), 2);
    drop(dying);
    wait_until("one tie is left", || ties(&host).len() == 1)?;
    drop(living);
    wait_until("none is left", || ties(&host).is_empty())
}

/// A reader, and the agent in a container that has replaced the one on the machine that served it.
fn after_a_move_into_a_container(host: &Host, model: &str, kills_keeper: bool) -> Result<[Background; 2]> {
    let agent = host.agent(&[])?;
    let reader = tied_reader(host, &[model])?;
    if kills_keeper {
        let mut kill = host.program(None, "pkill");
        kill.args(["-x", "-P", &agent.0.id().to_string(), "tie-keeper"]);
        succeeds(kill)?;
        wait_until("the keeper has gone", || fs::File::open(&ties(host)[0]).unwrap().try_lock().is_ok())?;
    }
    drop(agent);
    // As an agent on the machine itself names it, wherever this test runs.
    for tie in ties(host) {
        let mut parts = Vec::from_iter(tie.file_name().unwrap().to_str().unwrap().split('-'));
        parts[3] = "host";
        fs::rename(&tie, tie.with_file_name(parts.join("-")))?;
    }
    Ok([reader, agent_in_a_container(host)?])
}

#[test]
fn a_lease_ends_with_a_reader_that_outlives_the_agents_move_into_a_container() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let host = Host::new()?;
    let model = host.publish("a", &[10])?;
    let [reader, _agent] = after_a_move_into_a_container(&host, &model, false)?;
    let evict = || host.connect().unwrap().ask("evict", &model).unwrap();
    assert_eq!(evict()["kind"], "in_use");
    drop(reader);
    wait_until("the lease ends", || evict()["event"] == "done")
}

#[test]
fn a_lease_of_runs_needs_nothing_of_the_agents_to_hold_and_end_through_such_a_move() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let host = Host::new()?;
    let (model, agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let reader = host.reader(&model)?;
    let keepers =
        Command::new("pgrep").args(["-x", "-P", &agent.0.id().to_string(), "tie-keeper"]).output()?;
    assert!(keepers.stdout.is_empty() && ties(&host).is_empty());
    drop(agent);
    let _agent = agent_in_a_container(&host)?;
    let evict = || host.connect().unwrap().ask("evict", &model).unwrap();
    assert_eq!(evict()["kind"], "in_use");
    drop(reader);
    wait_until("the lease ends", || evict()["event"] == "done")
}

#[test]
fn a_tie_that_nobody_can_judge_holds_until_the_operator_deletes_it() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let host = Host::new()?;
    let model = host.publish("a", &[10])?;
    let [reader, _agent] = after_a_move_into_a_container(&host, &model, true)?;
    let evict = || host.connect().unwrap().ask("evict", &model).unwrap();
    assert!(evict()["message"].as_str().unwrap().contains("if it has ended, delete tied-"));
    drop(reader);
    chainload_abilities::known_bug("H23b", "a dead reader holds its model", || {
        assert_eq!(evict()["event"], "done", "a dead reader holds its model");
    });
    ties(&host).into_iter().try_for_each(fs::remove_file)?;
    assert_eq!(evict()["event"], "done");
    Ok(())
}

/// As before Linux 5.9, if filters are to be had.
#[allow(unsafe_code, reason = "there is no safe form of these calls")]
fn without_close_range(command: &mut Command) {
    use nix::libc::*;
    let step = |code: u32, jf, k| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut steps = [
        step(BPF_LD | BPF_W | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, 1, SYS_close_range as u32),
        step(BPF_RET, 0, SECCOMP_RET_ERRNO | ENOSYS as u32),
        step(BPF_RET, 0, SECCOMP_RET_ALLOW),
    ];
    // SAFETY: it allocates nothing, and the filter outlives the call.
    unsafe {
        std::os::unix::process::CommandExt::pre_exec(command, move || {
            let filter = sock_fprog { len: 4, filter: steps.as_mut_ptr() };
            prctl(PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64);
            prctl(PR_SET_SECCOMP, c_ulong::from(SECCOMP_MODE_FILTER), &raw const filter);
            Ok(())
        });
    }
}

#[test]
fn a_keeper_holds_nothing_of_the_agents_and_ends_with_its_last_reader() -> Result<()> {
    let host = Host::new()?;
    let (model, mut agent) = (host.publish("a", &[10])?, host.program(None, "flock"));
    agent.args(["--no-fork", "home/lock", BINARY, "agent"]);
    without_close_range(&mut agent);
    let agent = host.start(agent, "home/socket")?;
    let reader = tied_reader(&host, &[&model])?;
    let keeper = Command::new("pgrep").args(["-P", &agent.0.id().to_string()]).output()?.stdout;
    let program = format!("/proc/{}/exe", String::from_utf8(keeper)?.trim());
    drop(agent);
    wait_until("the lock is free", || fs::File::open(host.path("home/lock")).unwrap().try_lock().is_ok())?;
    assert!(fs::read_link(&program).is_ok());
    drop(reader);
    wait_until("the keeper has gone", || fs::read_link(&program).is_err())
}

const KILL_KEEPER: &str = "while pkill -x tie-keeper; do sleep 0.01; done";

/// A container whose agent has served a command that has closed its lock, and has then been killed.
/// The command runs `meanwhile` before it says that it has started.
fn reader_in_a_container(host: &Host, model: &str, meanwhile: &str) -> Result<Background> {
    let script = r#""$0" agent &
        exec "$0" run $1 -- bash -c "exec 100<&-; while kill -9 $! ; do sleep 0.01; done; $2; echo started; read _""#;
    let mut container = host.program(None, "unshare");
    container.args(["--pid", "--kill-child", "--mount-proc", "bash", "-c", script, BINARY, model, meanwhile]);
    let mut container = Background::start(&mut container)?;
    container.lines().next();
    Ok(container)
}

#[test]
fn a_lease_outlasts_the_agents_move_out_of_its_readers_container() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let host = Host::new()?;
    let model = host.publish("a", &[10])?;
    let (container, _agent) = (reader_in_a_container(&host, &model, KILL_KEEPER)?, host.agent(&[])?);
    let evict = || host.connect().unwrap().ask("evict", &model).unwrap();
    assert_eq!(evict()["kind"], "in_use");
    drop(container);
    wait_until("the lease ends", || evict()["event"] == "done")
}

#[test]
fn a_lease_outlasts_the_agents_move_from_its_readers_container_to_another() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let host = Host::new()?;
    let model = host.publish("a", &[10])?;
    let (container, _agent) = (reader_in_a_container(&host, &model, "true")?, agent_in_a_container(&host)?);
    let evict = || host.connect().unwrap().ask("evict", &model).unwrap();
    assert_eq!(evict()["kind"], "in_use");
    drop(container);
    wait_until("the lease ends", || evict()["event"] == "done")
}

#[test]
fn a_lease_outlasts_such_a_move_although_its_keeper_was_killed() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let host = Host::new()?;
    let model = host.publish("a", &[10])?;
    let _both = (reader_in_a_container(&host, &model, KILL_KEEPER)?, agent_in_a_container(&host)?);
    let answer = host.connect()?.ask("evict", &model)?;
    assert_eq!(answer["kind"], "in_use");
    Ok(())
}

#[test]
fn a_reader_that_has_only_its_lock_is_named_by_this_agent_and_the_next() -> Result<()> {
    let host = Host::new()?.unprivileged()?;
    let (model, agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let mut line = host.connect()?;
    let lease = File::open(line.ask("load", &model)?["lease"].as_str().unwrap())?;
    lease.lock_shared()?;
    line.ask("leased", &model)?;
    let holder =
        || anyhow::Ok(host.connect()?.ask("list", &model)?["versions"][0]["holders"][0]["pid"].take());
    assert_eq!(holder()?, std::process::id());
    drop(agent);
    let _agent = host.agent(&[])?;
    assert_eq!(holder()?, std::process::id());
    Ok(())
}
