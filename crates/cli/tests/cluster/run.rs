//! `chainload run`: what its command is given, and what it waits for.

use std::{
    fs,
    io::Write,
    os::unix::process::ExitStatusExt,
    process::{Command, Stdio},
};

use anyhow::Result;
use chainload_lab::{Cluster, Fault, Shape, Spec, Tiers, wait_until};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    BINARY, MODEL_BYTES, all_served, assert_read_once,
    cli::{Background, assert_fails, cached, command, json, one_node, printed, try_run},
    spec, under_way,
};

#[test]
fn the_directory_streams_and_exit_code_pass_through() -> Result<()> {
    let (cluster, model) = one_node()?;
    let script = r#"echo "$CHAINLOAD_MODEL_DIR"; echo "$0"; cat; echo complaint >&2; exit 42"#;
    let mut run =
        command(&cluster, 0, &["run", &model.reference, "--", "sh", "-c", script, "--model={}/x,{{}}"]);
    let mut child = run.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    child.stdin.take().unwrap().write_all(b"typed\n")?;
    let output = child.wait_with_output()?;
    let stdout = String::from_utf8(output.stdout)?;
    let dir = stdout.lines().next().unwrap();
    assert_eq!(stdout, format!("{dir}\n--model={dir}/x,{{}}\ntyped\n"));
    assert!(output.stderr.ends_with(b"complaint\n"));
    assert_eq!(output.status.code(), Some(42));
    model.check(dir.as_ref())
}

#[test]
fn cp_tar_and_find_see_the_files() -> Result<()> {
    let ((cluster, model), copies) = (one_node()?, tempfile::tempdir()?);
    let run = |words: &[&str]| -> Result<String> {
        let mut run = command(&cluster, 0, &[&["run", &model.reference, "--"], words].concat());
        let output = run.current_dir(copies.path()).output()?;
        assert!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    };
    run(&["cp", "-r", "{}", "a"])?;
    run(&["tar", "cf", "tar", "{}"])?;
    run(&["sh", "-c", "mkdir b && cp -a {} b; tar xf tar; chmod -R u+w ."])?;
    assert!(!run(&["find", "{}", "-type", "f"])?.is_empty());
    let path = run(&["echo", "{}"])?;
    let (path, digest) = (path.trim().trim_start_matches('/'), model.reference.split_once('@').unwrap().1);
    ["a", &format!("b/{digest}"), path].iter().try_for_each(|it| model.check(&copies.path().join(it)))
}

/// `run` cannot tell which program a variable will reach.
#[test]
fn tools_that_follow_no_link_see_the_files() -> Result<()> {
    let ((cluster, model), copies) = (one_node()?, tempfile::tempdir()?);
    let script = r#"cd $1; cp -r $0 a; cp -r $CHAINLOAD_MODEL_DIR b; chmod -R u+w .
        [ $(tar c $0 2>&- | wc -c) -gt 400000 ] && find $0 -type f | grep -q . && echo seen; exit 0"#;
    let mut run = command(&cluster, 0, &["run", &model.reference, "--", "sh", "-ec", script, "{}"]);
    let output = run.arg(copies.path()).output()?;
    assert!(output.status.success());
    chainload_abilities::known_bug("C110", "saw no files", || {
        assert_eq!(output.stdout, b"seen\n", "they saw no files");
        ["a", "b"].iter().for_each(|it| model.check(&copies.path().join(it)).unwrap());
    });
    Ok(())
}

/// Transformers, `rsync` and the key of a compile cache go by it.
#[test]
fn the_last_word_of_the_directory_is_the_digest() -> Result<()> {
    let (cluster, model) = one_node()?;
    let script = "echo ${0##*/} ${CHAINLOAD_MODEL_DIR##*/}";
    let output = command(&cluster, 0, &["run", &model.reference, "--", "sh", "-c", script, "{}"]).output()?;
    let digest = model.reference.split_once('@').unwrap().1;
    assert_eq!(String::from_utf8(output.stdout)?, format!("{digest} {digest}\n"));
    Ok(())
}

#[test]
fn signals_reach_the_command_and_its_death_by_one_shows() -> Result<()> {
    let (cluster, model) = one_node()?;
    let script = "trap 'echo caught' USR1; echo started; while :; do read _; done";
    let mut run =
        Background::start(&mut command(&cluster, 0, &["run", &model.reference, "--", "sh", "-c", script]))?;
    let (mut lines, pid) = (run.lines(), Pid::from_child(&run.0));
    assert_eq!(lines.next().as_deref(), Some("started"));
    kill_process(pid, Signal::USR1)?;
    run.0.stdin.as_ref().unwrap().write_all(b"\n")?;
    assert_eq!(lines.next().as_deref(), Some("caught"));
    // Rust programs ignore this one, and the command must not inherit that.
    kill_process(pid, Signal::PIPE)?;
    wait_until("it dies", || run.0.try_wait().unwrap().is_some())?;
    assert_eq!(run.0.wait()?.signal(), Some(Signal::PIPE.as_raw()));
    Ok(())
}

#[test]
fn a_command_that_cannot_start_gives_the_shells_codes() -> Result<()> {
    let (cluster, model) = one_node()?;
    assert_fails(&cluster.cli(0, &["run", &model.reference, "--", "no-such-engine"])?, 127, "no-such-engine");
    assert_fails(&cluster.cli(0, &["run", &model.reference, "--", "{}/part-00000.bin"])?, 126, "part-00000");
    Ok(())
}

#[test]
fn it_waits_on_one_thread_for_an_agent_that_is_not_up_yet() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    assert_fails(&try_run(&cluster, 0, &model.reference, &["--timeout", "50ms"])?, 124, "an agent at");
    let mut run = command(&cluster, 0, &["run", &model.reference, "--", "true"]);
    let (mut waiting, load) = (Background::start(&mut run)?, cluster.load(0, &model)?);
    wait_until("it says what it waits for", || load.stderr().contains("waiting for an agent"))?;
    assert_eq!(fs::read_dir(format!("/proc/{}/task", waiting.0.id()))?.count(), 1);
    cluster.start_agents([0])?;
    assert_eq!(waiting.exit_code()?, 0);
    load.served().map(drop)
}

#[test]
fn a_terminal_gets_a_bar_and_a_log_gets_plain_lines() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let model = cluster.publish("llama", Shape::of(MODEL_BYTES))?;
    let logged = cluster.load(0, &model)?;
    let mut terminal = Command::new("script");
    terminal.args(["-qec", &format!("'{BINARY}' run {} -- true", model.reference), "/dev/null"]);
    terminal.env("TERM", "xterm").env("CHAINLOAD_SOCKET", &cluster.nodes[0].socket);
    let screen = String::from_utf8(terminal.output()?.stdout)?;
    assert!(screen.contains('█') && screen.contains("ready in"), "{screen}");
    logged.served()?;
    let log = logged.stderr();
    assert!(log.contains("of 8.0 MB") && !log.contains(['\r', '\x1b']), "{log}");
    Ok(())
}

#[test]
fn loads_of_one_version_share_a_transfer_that_outlives_the_first_of_them() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let model = cluster.publish("llama", Shape::of(MODEL_BYTES))?;
    let first = cluster.load(0, &model)?;
    under_way(&cluster, 0, &model)?;
    let outage = cluster.strike(Fault::SlowStorage(0.1), &[0])?;
    let others = cluster.load_on([0, 0], &model)?;
    wait_until("all three wait", || {
        json(&cluster, 0, "status").unwrap()["nodes"][0]["loads"][0]["readers"] == 3
    })?;
    drop(first);
    outage.heal()?;
    all_served(&others)?;
    assert_read_once(&cluster, &model);
    Ok(())
}

#[test]
fn the_last_reader_to_leave_cancels_the_transfer() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let model = cluster.publish("llama", Shape::of(4 * MODEL_BYTES))?;
    let load = cluster.load(0, &model)?;
    wait_until("storage is read", || cluster.reads(&model).bytes() > 0)?;
    drop(load);
    // Evicting is refused for as long as anything is being loaded.
    wait_until("it can be evicted", || {
        cluster.cli(0, &["evict", &model.reference]).unwrap().status.success()
    })?;
    assert!(cluster.reads(&model).bytes() < model.bytes);
    Ok(())
}

#[test]
fn a_load_that_does_not_fit_is_refused_or_waits_as_it_asks() -> Result<()> {
    let tiers = Tiers { accel: 1_500_000, ram: 3_000_000, disk: 0 };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let publish = |name, bytes| cluster.publish(name, Shape { files: 20, ..Shape::of(bytes) });
    let (old, new, huge) =
        (publish("old", 3_000_000)?, publish("new", 3_000_000)?, publish("huge", 5_000_000)?);
    let reader = cluster.load(0, &old)?;
    reader.served()?;

    assert_fails(&try_run(&cluster, 0, &huge.reference, &[])?, 73, "can never fit");
    assert_fails(&try_run(&cluster, 0, &new.reference, &["--tier", "accel"])?, 73, "--accel-size");
    assert_fails(&try_run(&cluster, 0, &new.reference, &["--no-wait"])?, 75, "(leased)");
    assert_fails(&try_run(&cluster, 0, &new.reference, &["--timeout", "0.5"])?, 124, "timed out");
    assert_eq!(cluster.reads(&huge).bytes() + cluster.reads(&new).bytes(), 0);

    let queued = cluster.load(0, &new)?;
    wait_until("it names the obstacle", || queued.stderr().contains("held by old@"))?;
    reader.served()?;
    drop(reader);
    queued.served().map(drop)
}

#[test]
fn a_lease_lasts_as_long_as_the_command_even_across_an_agents_crash() -> Result<()> {
    let (cluster, model) = one_node()?;
    let evict = || cluster.cli(0, &["evict", &model.reference]);
    // As some launchers do, this one closes the descriptors that it inherits.
    let script = "exec 100<&-; echo started; read _";
    let mut run =
        Background::start(&mut command(&cluster, 0, &["run", &model.reference, "--", "bash", "-c", script]))?;
    assert_eq!(run.lines().next().as_deref(), Some("started"));
    cluster.strike(Fault::Crash, &[0])?.heal()?;
    assert_fails(&evict()?, 76, &format!("pid {}", run.0.id()));
    assert_eq!(cached(&cluster, 0, &model)["holders"][0]["pid"], run.0.id());
    drop(run);

    printed(&cluster, 0, &["pin", &model.reference])?;
    assert_fails(&evict()?, 76, "pinned");
    printed(&cluster, 0, &["unpin", &model.reference])?;
    assert!(evict()?.status.success());
    assert!(cached(&cluster, 0, &model).is_null());
    assert_fails(&evict()?, 66, "not cached");
    Ok(())
}
