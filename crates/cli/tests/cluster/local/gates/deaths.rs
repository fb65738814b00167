//! Whoever dies, a reader gets its files or fails aloud, and nothing stays behind.

use std::os::unix::fs::MetadataExt;

use super::*;

/// Within 2 s.
pub(super) fn happens_promptly(mut has_happened: impl FnMut() -> bool) -> bool {
    let limit = std::time::Instant::now() + 20 * chainload_client::BETWEEN_CHECKS;
    wait_until("it is due", || has_happened() || std::time::Instant::now() > limit).is_ok() && has_happened()
}

#[test]
fn a_reader_notices_nothing_when_the_gates_server_or_its_keeper_is_killed() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    let mut shell = rig.early()?;
    let waiter = shell.begin("exec 7<$M/config.json; cmp $M/late.bin $TRUTH/late.bin")?;
    let doomed = shell.begin("perl -e '$SIG{ALRM} = sub {}; open F, $ARGV[0]' $M/late.bin")?;
    signal(doomed, Signal::ALARM)?;
    for victim in [1, 1, 1, 0] {
        kill(&[rig.gate()?[victim]])?;
        assert_eq!(shell.ask("cmp $M/config.json $TRUTH/config.json && find $M/ -type f | wc -l")?, "4");
    }
    assert_eq!(shell.ask(&format!("kill {doomed}; wait {doomed} 2>/dev/null; echo $?"))?, "143");
    rig.let_the_weights_go()?;
    assert_eq!(shell.ask(&format!("wait {waiter} && {SAME}"))?, "same");
    assert_eq!(shell.end()?, 0);
    rig.leaves_no_mount()
}

#[test]
fn run_fails_if_the_whole_gate_is_killed_and_the_next_reader_gets_a_new_one() -> Result<()> {
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        let mut shell = rig.early()?;
        shell.begin("trap '' TERM; cat $M/late.bin >/dev/null 2>&1")?;
        shell.say("wait; exit 0")?;
        kill(&rig.gate()?)?;
        assert_eq!(shell.run.exit_code()?, 1);
        assert!(rig.notes().contains("has died"), "{}", rig.notes());
        let mut shell = rig.early()?;
        assert_eq!(shell.ask("stat -c %s $M/late.bin")?, (4 * CHUNK).to_string());
        kill(&rig.gate()?)?;
        assert_eq!(shell.run.exit_code()?, 1);
        rig.leaves_no_mount()?;
    }
    Ok(())
}

#[test]
fn run_fails_if_its_gate_is_unmounted_though_that_lives_on() -> Result<()> {
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate) = (rig.early()?, rig.gate()?);
        let _inside = (shell.join()?, fs::File::open(shell.ask("realpath $M/config.json")?)?).1;
        shell.say("umount -lc $(realpath $M/..); test -f $M/late.bin; exit 0")?;
        assert_eq!(shell.run.exit_code()?, 1);
        end(&gate)?;
        assert_eq!(rig.early()?.ask("find $M/ -type f | wc -l")?, "4");
    }
    Ok(())
}

#[test]
fn where_a_server_can_have_no_successor_the_command_is_ended_before_a_call_fails() -> Result<()> {
    let Some(rig) = Rig::new(&["--gate=binds"])? else { return Ok(()) };
    let mut shell = rig.early()?;
    shell.begin("{ trap '' TERM; true <$M/late.bin || touch absent; }")?;
    kill(&rig.gate()?[1..])?;
    assert_eq!(shell.run.exit_code()?, 1);
    assert!(!rig.host.path("absent").exists());
    Ok(())
}

/// Until a process that waited in a gate has left `mark`, waits on, or has been ended.
pub(super) fn await_outcome(waiter: u32, mark: &Path) -> Result<()> {
    wait_until("the call has failed, or waits on", || {
        let place = fs::read_to_string(format!("/proc/{waiter}/wchan")).unwrap_or_default();
        let has_ended = fs::read_link(format!("/proc/{waiter}/exe")).is_err();
        place.contains("fuse") || place.contains("request_wait_answer") || has_ended || mark.exists()
    })
}

/// `run` and its keeper are paused, which draws out the moment before they act.
fn does_a_call_fail_before_the_kill(rig: &Rig) -> Result<bool> {
    let mut shell = rig.early()?;
    let waiter = shell.begin("{ true <$M/late.bin || true >absent; }")?;
    assert_eq!(
        shell.ask("find /proc/$PPID/fd -lname /dev/fuse 2>/dev/null | wc -l")?,
        "0",
        "it passes for a gate"
    );
    let watchers = [shell.run.0.id(), shell.ask("echo $PPID")?.parse()?];
    watchers.into_iter().try_for_each(|pid| signal(pid, Signal::STOP))?;
    kill(&rig.gate()?)?;
    wait_until("the agent has noticed", || rig.host.log().contains("a gate has died"))?;
    await_outcome(waiter, &rig.host.path("absent"))?;
    watchers.into_iter().try_for_each(|pid| signal(pid, Signal::CONT))?;
    assert_eq!(shell.run.exit_code()?, 1);
    rig.leaves_no_mount().map(|()| rig.host.path("absent").exists())
}

#[test]
fn roots_run_kills_its_command_before_a_call_fails_in_a_dead_gate() -> Result<()> {
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])?.filter(|_| chainload_abilities::can_trace()) else {
            return Ok(());
        };
        assert!(!does_a_call_fail_before_the_kill(&rig)?, "{kind}");
    }
    Ok(())
}

/// A search would begin with the name of process 1, in whose place this `run` has a file that tells when it was read.
#[test]
fn roots_run_finds_its_gate_without_a_search() -> Result<()> {
    let Some(rig) = Rig::new(&[])?.filter(|_| chainload_abilities::can_trace()) else { return Ok(()) };
    let trap = r#"mkdir trap && mount -t tmpfs -o strictatime trap trap && echo init >trap/comm &&
        touch -a -d @1 trap/comm && mount --bind trap/comm /proc/1/comm && exec "$@""#;
    let around = ["unshare", "--mount", "--propagation=slave", "sh", "-c", trap, "sh"];
    // The first has the gate mounted, whether or not later mounts reach the second.
    let (_first, mut shell) = (rig.early()?, rig.shell(&around, &["--early"])?);
    assert_eq!(shell.ask("stat -c %X /proc/1/comm").with_context(|| rig.notes())?, "1");
    assert_ne!(shell.ask("cat /proc/1/comm >/dev/null; stat -c %X /proc/1/comm")?, "1");
    Ok(())
}

/// The keeper is the process that readers look for first.
#[test]
fn so_does_one_that_started_beside_a_half_dead_gate() -> Result<()> {
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        // It keeps the gate, and does not hold its device.
        let _lease = rust_readers::early_lease(&rig)?;
        let [keeper, server] = rig.gate()?;
        kill(&[keeper])?;
        let mut shell = rig.early()?;
        let waiter = shell.begin("{ true <$M/late.bin || true >absent; }")?;
        signal(shell.run.0.id(), Signal::STOP)?;
        kill(&[server])?;
        await_outcome(waiter, &rig.host.path("absent"))?;
        signal(shell.run.0.id(), Signal::CONT)?;
        assert_eq!((shell.run.exit_code()?, rig.host.path("absent").exists()), (1, false), "{kind}");
    }
    Ok(())
}

#[test]
fn once_the_version_is_whole_a_gates_death_ends_only_a_reader_that_has_stayed_inside() -> Result<()> {
    for (kind, stays) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate) = (rig.early()?, rig.gate()?);
        shell.ask(&format!("M=$(realpath $M); exec 7<$M/config.json; {stays} && cd $M; echo"))?;
        rig.let_the_weights_go()?;
        let is_bypassed = "stat -c %a $(echo $M | sed 's|/gates/|/|; s|model$|gate-alive|')";
        wait_until("paths lead past the gate", || shell.ask(is_bypassed).unwrap() != "444")?;
        kill(&gate)?;
        if stays {
            assert_eq!(shell.run.exit_code()?, 1);
        } else {
            assert_eq!(shell.ask(&format!("cmp - $TRUTH/config.json <&7 && {SAME}"))?, "same", "{kind}");
            assert_eq!(shell.end()?, 0);
        }
    }
    Ok(())
}

#[test]
fn a_daemon_is_ended_if_the_gate_of_its_spread_version_dies() -> Result<()> {
    let Some(rig) = Rig::new(&SPREAD)? else { return Ok(()) };
    rig.let_the_weights_go()?;
    let mut shell = rig.shell(&[], &[])?;
    shell.say(
        "{ trap '' TERM; echo up; while set -- $M/*.bin; [ -e $1 ]; do :; done; echo absent; } & exit",
    )?;
    assert_eq!((&*shell.hear()?, shell.run.exit_code()?), ("up", 0));
    kill(&rig.gate()?)?;
    assert_eq!(shell.lines.recv_timeout(Duration::from_secs(60)), Err(mpsc::RecvTimeoutError::Disconnected));
    Ok(())
}

#[test]
fn a_dead_gate_is_not_taken_for_bad_data_though_the_agent_notices_first() -> Result<()> {
    let Some(rig) = Rig::new(&SPREAD)? else { return Ok(()) };
    rig.let_the_weights_go()?;
    let mut shell = rig.shell(&[], &[])?;
    let lease = shell.ask("readlink /proc/self/fd/100")?;
    signal(shell.run.0.id(), Signal::STOP)?;
    kill(&rig.gate()?)?;
    wait_until("the agent has noticed", || fs::metadata(&lease).is_ok_and(|it| it.len() > 0))?;
    rig.host.load(&rig.model)?;
    signal(shell.run.0.id(), Signal::CONT)?;
    assert_eq!(shell.run.exit_code()?, 1, "{}", rig.notes());
    Ok(())
}

#[test]
fn run_fails_if_its_command_ends_before_the_gates_death_shows() -> Result<()> {
    let Some(rig) = Rig::new(&SPREAD)? else { return Ok(()) };
    rig.let_the_weights_go()?;
    let mut shell = rig.shell(&[], &[])?;
    shell.ask("cd -P $M; echo")?;
    let gate = rig.gate()?;
    gate.into_iter().try_for_each(|pid| signal(pid, Signal::STOP))?;
    // This cuts the gate off, and leaves it mounted, since it is busy.
    shell.say("umount -fc $(dirname $PWD); test -f late.bin; exit 0")?;
    let code = shell.run.exit_code();
    gate.into_iter().for_each(|pid| _ = signal(pid, Signal::CONT));
    assert_eq!(code?, 1, "{}", rig.notes());
    Ok(())
}

#[test]
fn a_gate_that_ends_before_a_slow_reader_has_its_lease_is_not_taken_for_a_whole_version() -> Result<()> {
    let Some(mut rig) = Rig::new(&[])? else { return Ok(()) };
    let (mut shell, gate) = (rig.early()?, rig.gate()?);
    let folder = shell.ask("realpath $M")?.replace("/gates/", "/");
    rig.agent = None;
    shell.end().and_then(|_| end(&gate))?;
    let fifo = Path::new(&folder).with_file_name("gate-alive").metadata()?;
    assert_eq!(fifo.mode() & 0o111, 0, "readers are told that they need no gate");
    Ok(())
}

#[test]
fn a_frozen_gate_holds_up_only_those_inside_it() -> Result<()> {
    let Some(mut rig) = Rig::new(&[])? else { return Ok(()) };
    let (mut inside, gate) = (rig.early()?, rig.gate()?);
    inside.begin("cmp $M/late.bin $TRUTH/late.bin")?;
    gate.into_iter().try_for_each(|pid| signal(pid, Signal::STOP))?;
    rig.agent = None;
    let next = rig.start_agent().and_then(|()| {
        let mut next = rig.shell(&[], &["--early"])?;
        wait_until("it says why it waits", || rig.notes().contains("the gate does not answer"))?;
        rig.let_the_weights_go().and_then(|()| next.ask(SAME))
    });
    gate.into_iter().try_for_each(|pid| signal(pid, Signal::CONT))?;
    assert_eq!((&*next?, &*inside.ask("wait $!; echo $?")?, inside.end()?), ("same", "0", 0));
    rig.leaves_no_mount()
}

#[test]
fn a_rust_readers_waits_keep_their_timeouts_beside_a_frozen_gate() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    let mut shell = rig.early()?;
    let [version]: [chainload_client::Arriving; 1] =
        serde_json::from_str(&shell.ask("printenv CHAINLOAD_ARRIVING")?)?;
    let (timeout, (tell, errors)) = (Some(Duration::from_millis(100)), mpsc::channel());
    let errors = rig.while_frozen(|| {
        thread::spawn(move || {
            let (file, header) = (version.wait_for("late.bin", timeout), version.header("late.bin", timeout));
            tell.send([file.err(), header.err(), version.files(timeout).err()]).is_ok()
        });
        Ok(errors.recv_timeout(Duration::from_secs(10))?)
    })?;
    assert!(
        errors.iter().all(|it| matches!(it, Some(chainload_client::Error::TimedOut { .. }))),
        "{errors:?}"
    );
    Ok(())
}

#[test]
fn a_waiting_reader_outlives_its_agent() -> Result<()> {
    for kind in KINDS {
        let Some(mut rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate) = (rig.early()?, rig.gate()?);
        shell.begin("cmp $M/late.bin $TRUTH/late.bin")?;
        rig.agent = None;
        assert_eq!(shell.ask("sleep 1.2; find $M/ -type f | wc -l")?, "4");
        rig.start_agent().and_then(|()| rig.let_the_weights_go())?;
        assert_eq!(shell.ask(&format!("wait $! && {SAME}"))?, "same");
        assert_eq!(shell.end()?, 0);
        rig.leaves_no_mount().and_then(|()| end(&gate))?;
    }
    Ok(())
}

#[test]
fn a_gate_with_no_agent_goes_with_its_last_reader_or_with_its_tier() -> Result<()> {
    for (kind, is_deleted) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let Some(mut rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate) = (rig.early()?, rig.gate()?);
        rig.agent = None;
        if is_deleted {
            shell.begin("cd $M; cat late.bin")?;
            Command::new("rm").arg("-rf").arg(rig.host.path("home/ram")).output()?;
        } else {
            shell.end()?;
        }
        rig.leaves_no_mount().and_then(|()| end(&gate))?;
    }
    Ok(())
}

#[test]
fn a_spread_version_that_is_pinned_keeps_its_path_with_no_lease_and_no_agent() -> Result<()> {
    let Some(mut rig) = Rig::new(&SPREAD)? else { return Ok(()) };
    rig.let_the_weights_go()?;
    let path = rig.host.load(&rig.model)?;
    rig.leaves_no_mount()?;
    super::super::succeeds(rig.host.command(&["pin", &rig.model]))?;
    rig.agent = None;
    thread::sleep(Duration::from_millis(2500));
    assert!(fs::read(path.join("late.bin"))? == fs::read(rig.host.path("store/m/late.bin"))?);
    Ok(())
}

#[test]
#[ignore = "the child of the test below"]
fn rust_reader() -> Result<()> {
    let (Ok(socket), Ok(model)) = (std::env::var("CHAINLOAD_SOCKET"), std::env::var("MODEL")) else {
        return Ok(());
    };
    let _version =
        chainload_client::Client::new(socket).load_early(&model.parse()?, &Default::default(), |_| {})?;
    println!("leased");
    Ok(std::io::stdin().read_line(&mut String::new()).map(drop)?)
}

#[test]
fn a_rust_reader_ends_when_its_gate_is_lost() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    // The child isolates its mounts as we do, so it sees only a gate that is there already.
    let _first = rig.early()?;
    let mut reader = rig.host.program(None, &std::env::current_exe()?.to_string_lossy());
    reader
        .args(["--exact", "local::gates::deaths::rust_reader", "--ignored", "--nocapture"])
        .env("MODEL", &rig.model);
    let mut reader = Shell::start(reader)?;
    while !reader.hear()?.ends_with("leased") {}
    kill(&rig.gate()?)?;
    assert_eq!(reader.run.exit_code()?, 1);
    Ok(())
}

#[test]
fn a_gate_that_ends_for_want_of_readers_is_not_taken_for_dead() -> Result<()> {
    let Some(rig) = Rig::new(&SPREAD)?.filter(|_| chainload_abilities::can_trace()) else { return Ok(()) };
    rig.let_the_weights_go()?;
    let mut shell = rig.shell(&[], &[])?;
    shell.ask("echo")?;
    let gate = rig.gate()?;
    // The unmount ends the thread that answers the kernel, and the one that made it is slow to go on.
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o/dev/null", "-etrace=umount2", "-einject=umount2:delay_exit=300000"]);
    let mut strace = Background(strace.arg(format!("-p{}", gate[1])).stderr(Stdio::piped()).spawn()?);
    let mut said = BufReader::new(strace.0.stderr.take().context("it was piped")?).lines();
    // It has attached, or else may trace only its children, which leaves the race to chance.
    said.next().context("strace said nothing")??;
    assert_eq!(shell.end()?, 0);
    end(&gate)?;
    rig.host.load(&rig.model)?;
    assert!(!rig.host.log().contains("a gate has died"), "{}", rig.host.log());
    Ok(())
}

#[test]
fn a_daemon_in_a_dead_gate_is_ended_while_there_is_no_agent() -> Result<()> {
    let Some(mut rig) = Rig::new(&[])? else { return Ok(()) };
    let (mut shell, gate) = (rig.early()?, rig.gate()?);
    let daemon = shell.ask("cd $M; sleep 300 >/dev/null 2>&1 & echo $!")?;
    rig.let_the_weights_go()?;
    assert_eq!(shell.end()?, 0);
    rig.agent = None;
    kill(&gate)?;
    assert!(happens_promptly(|| fs::read_link(format!("/proc/{daemon}/exe")).is_err()), "it lives on");
    Ok(())
}

/// The keeper is paused, which draws out the moment before it acts.
#[test]
fn a_daemon_is_killed_before_a_call_fails_in_a_dead_gate() -> Result<()> {
    for kind in KINDS {
        let Some(mut rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate) = (rig.early()?, rig.gate()?);
        let (keeper, absent) = (shell.ask("echo $PPID")?.parse()?, rig.host.path("absent"));
        let script = format!("while set -- *.bin; [ $1 = late.bin ]; do :; done; true >{absent:?}");
        let daemon = shell.ask(&format!("cd $M; setsid sh -c '{script}' >/dev/null & echo $!"))?.parse()?;
        rig.let_the_weights_go()?;
        assert_eq!(shell.end()?, 0);
        rig.agent = None;
        signal(keeper, Signal::STOP)?;
        let waited = kill(&gate).and_then(|()| await_outcome(daemon, &absent));
        signal(keeper, Signal::CONT).and(waited)?;
        wait_until("it has gone", || fs::read_link(format!("/proc/{daemon}/exe")).is_err())?;
        assert!(!absent.exists(), "{kind}");
    }
    Ok(())
}

#[test]
fn a_reader_that_works_in_its_whole_version_outlives_the_gate() -> Result<()> {
    let Some(mut rig) = Rig::new(&[])? else { return Ok(()) };
    let (mut shell, gate) = (rig.early()?, rig.gate()?);
    shell.ask("cd $M; echo")?;
    rig.let_the_weights_go()?;
    wait_until("it is whole", || shell.ask("stat -fc %T $M/").is_ok_and(|it| it == "tmpfs"))?;
    rig.agent = None;
    kill(&gate)?;
    let size = shell.ask("wc -c <late.bin").unwrap_or_default();
    let check = || assert_eq!(size, (4 * CHUNK).to_string(), "it has lost its files");
    chainload_abilities::known_bug("C9a", "it has lost its files", check);
    Ok(())
}

/// Under binds each arrival makes the server walk its own mount. Here that walk's call has been read, and not answered.
#[test]
fn a_gate_that_is_killed_while_it_waits_for_itself_is_seen_to_have_died() -> Result<()> {
    let Some(rig) = Rig::new(&["--gate=binds"])?.filter(|_| chainload_abilities::can_trace()) else {
        return Ok(());
    };
    let (mut shell, gate) = (rig.early()?, rig.gate()?);
    let threads = || fs::read_dir(format!("/proc/{}/task", gate[1])).unwrap().flatten().map(|it| it.path());
    let read = |thread: &Path, name| fs::read_to_string(thread.join(name)).unwrap_or_default();
    let answerer = threads().find(|it| read(it, "comm") == "fuser-0\n").context("no such thread")?;
    let mut strace = Command::new("strace");
    strace.args(["-o/dev/null", "-etrace=writev", "-einject=writev:delay_enter=100000000", "-p"]);
    let strace = strace.arg(answerer.file_name().context("no name")?).stderr(Stdio::piped()).spawn()?;
    let mut strace = Background(strace);
    let mut said = BufReader::new(strace.0.stderr.take().context("it was piped")?).lines();
    said.next().context("strace said nothing")??;
    rig.let_the_weights_go()?;
    let waits =
        |it: &Path| ["fuse", "request_wait_answer"].iter().any(|name| read(it, "wchan").contains(name));
    wait_until("it waits for itself", || {
        read(&answerer, "stat").contains(") t ") && threads().any(|it| it != answerer && waits(&it))
    })?;
    gate.into_iter().try_for_each(|pid| signal(pid, Signal::KILL))?;
    drop(strace);
    let code = shell.run.exit_code();
    // Or a failure would leave a process that nothing can kill.
    mounts(&rig.host)
        .iter()
        .for_each(|it| _ = rustix::mount::unmount(it, rustix::mount::UnmountFlags::FORCE));
    assert_eq!(code?, 1, "{}", rig.notes());
    Ok(())
}
