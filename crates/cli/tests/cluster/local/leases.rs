//! A lease is alive until it is known to be dead.

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};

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

/// An agent that sees no process but its own.
fn agent_in_a_container(host: &Host) -> Result<Background> {
    let mut agent = host.program(None, "unshare");
    agent.args(["--pid", "--kill-child", "--mount-proc", BINARY, "agent"]);
    host.start(agent, "home/socket")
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
fn a_client_that_asks_for_its_whole_process_is_told_that_only_the_lock_counts() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent, mut line) = (host.publish("a", &[10])?, host.agent(&[])?, host.connect()?);
    assert_eq!(line.ask("load", &model)?["unseen"], true);
    line.send(json!({"protocol": 1, "op": "leased", "whole_process": true}))?;
    let mut reply = String::new();
    line.0.read_line(&mut reply)?;
    assert_eq!(serde_json::from_str::<Value>(&reply)?["event"], "done");
    wait_until("it is not leased", || {
        host.connect().unwrap().ask("evict", &model).unwrap()["event"] == "done"
    })
}

/// `run` is held up as it makes the keeper, which is after it has its lease.
#[test]
fn a_crash_between_a_lease_and_its_commands_start_loses_neither_the_model_nor_its_room() -> Result<()> {
    for victim in ["agent", "run"].into_iter().filter(|_| chainload_abilities::can_trace()) {
        let host = Host::new()?;
        let (model, agent, mut run) =
            (host.publish("a", &[10])?, host.agent(&[])?, host.program(None, "strace"));
        run.args([
            "-D",
            "-otrace",
            "-etrace=signalfd4",
            "-einject=signalfd4:signal=STOP",
            BINARY,
            "run",
            &model,
        ]);
        let mut run =
            Background::start(run.args(["--", "sh", "-c", "diff -r $0 store/a && touch ran", "{}"]))?;
        let trace = || fs::read_to_string(host.path("trace")).unwrap_or_default();
        wait_until("it has stopped", || trace().contains("stopped by SIGSTOP"))?;
        let evict = || host.connect().unwrap().ask("evict", &model).unwrap();
        let _agent = if victim == "agent" {
            drop(agent);
            let next = host.agent(&[])?;
            assert_eq!((&evict()["kind"], host.path("ran").exists()), (&json!("in_use"), false));
            kill_process(Pid::from_child(&run.0), Signal::CONT)?;
            assert_eq!(run.exit_code()?, 0);
            next
        } else {
            assert_eq!(evict()["kind"], "in_use");
            drop(run);
            agent
        };
        assert_eq!((&evict()["event"], host.path("ran").exists()), (&json!("done"), victim == "agent"));
    }
    Ok(())
}

#[test]
fn a_lease_of_runs_needs_nothing_of_the_agents_to_hold_and_end_through_its_move_into_a_container()
-> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let host = Host::new()?;
    let (model, agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let reader = host.reader(&model)?;
    drop(agent);
    let _agent = agent_in_a_container(&host)?;
    let evict = || host.connect().unwrap().ask("evict", &model).unwrap();
    assert_eq!(evict()["kind"], "in_use");
    drop(reader);
    wait_until("the lease ends", || evict()["event"] == "done")
}

/// A container whose agent has served a command that has closed its lock, and has then been killed.
fn reader_in_a_container(host: &Host, model: &str) -> Result<Background> {
    let script = r#""$0" agent &
        exec "$0" run $1 -- bash -c "exec 100<&-; while kill -9 $! ; do sleep 0.01; done; echo started; read _""#;
    let mut container = host.program(None, "unshare");
    container.args(["--pid", "--kill-child", "--mount-proc", "bash", "-c", script, BINARY, model]);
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
    let (container, _agent) = (reader_in_a_container(&host, &model)?, host.agent(&[])?);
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
    let (container, _agent) = (reader_in_a_container(&host, &model)?, agent_in_a_container(&host)?);
    let evict = || host.connect().unwrap().ask("evict", &model).unwrap();
    assert_eq!(evict()["kind"], "in_use");
    drop(container);
    wait_until("the lease ends", || evict()["event"] == "done")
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
