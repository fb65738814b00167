//! A Rust reader whose model goes wrong is told, or ended.

use chainload_client::{Client, Error, Lease, LoadOptions, RefusalKind};

use super::*;

#[test]
#[ignore = "the child of the tests below"]
fn reader() -> Result<()> {
    let [Ok(socket), Ok(model), Ok(habit)] = ["CHAINLOAD_SOCKET", "MODEL", "HABIT"].map(std::env::var) else {
        return Ok(());
    };
    if habit == "is a stranger" {
        nix::unistd::setuid(super::super::STRANGER.into())?;
    }
    let version = Client::new(socket).load_early(&model.parse()?, &Default::default(), |_| {})?;
    let _lock = (habit == "locks its log").then(|| std::io::stderr().lock());
    let (_unread, mut log) = std::io::pipe()?;
    if habit == "fills its log" {
        rustix::io::ioctl_fionbio(&log, true)?;
        while log.write_all(b".").is_ok() {}
        rustix::io::ioctl_fionbio(&log, false)?;
        rustix::stdio::dup2_stderr(&log)?;
    }
    println!("leased");
    if habit == "does without" || habit == "is a stranger" {
        println!("{}", rustix::thread::gettid().as_raw_nonzero());
        return Ok(fs::read(version.path().join("late.bin"))
            .map(drop)
            .or_else(|_| fs::write("absent", ""))?);
    }
    if habit == "has a child inside" {
        let script = "echo inside; while set -- *.bin; [ $1 = late.bin ]; do :; done; echo absent";
        Command::new("sh").args(["-c", script]).current_dir(version.path()).status()?;
    }
    if habit == "reads by path" {
        return Ok(fs::read(version.path().join("late.bin")).map(drop)?);
    }
    Ok(std::io::stdin().read_line(&mut String::new()).map(drop)?)
}

/// The child isolates its mounts as we do, so it sees only a gate that is there already.
fn start_reader(rig: &Rig, habit: &str) -> Result<Shell> {
    let mut reader = rig.host.program(None, &std::env::current_exe()?.to_string_lossy());
    reader.args(["--exact", "local::gates::rust_readers::reader", "--ignored", "--nocapture"]);
    reader.env("MODEL", &rig.model).env("HABIT", habit);
    let mut reader = Shell::start(reader)?;
    while !reader.hear()?.ends_with("leased") {}
    Ok(reader)
}

pub(super) fn early_lease(rig: &Rig) -> Result<Lease> {
    let client = Client::new(rig.host.path("home/socket")).checking_itself();
    Ok(client.load(&rig.model.parse()?, &LoadOptions { early: true, ..Default::default() }, |_| {})?)
}

/// What `Lease::read` says once the source has proved bad.
fn fail_the_load(rig: &Rig, lease: Lease) -> Result<Error> {
    let (report, outcome) = mpsc::channel();
    thread::spawn(move || _ = report.send(lease.read("late.bin", 0..4).err()));
    let source = rig.host.path("store/m/late.bin");
    fs::write(&source, Vec::from_iter(fs::read(&source)?.iter().map(|byte| !byte)))?;
    rig.let_the_weights_go()?;
    outcome.recv_timeout(Duration::from_secs(100))?.context("it was read")
}

#[test]
fn a_log_that_is_held_does_not_keep_a_reader_alive() -> Result<()> {
    for habit in ["locks its log", "fills its log"] {
        let Some(mut rig) = Rig::new(&[])? else { return Ok(()) };
        let _first = rig.early()?;
        let (mut reader, gate) = (start_reader(&rig, habit)?, rig.gate()?);
        // So that only the reader can end itself.
        rig.agent = None;
        kill(&gate)?;
        assert_eq!(reader.run.exit_code()?, 1, "it {habit}");
    }
    Ok(())
}

#[test]
fn a_reader_ends_before_its_call_fails_in_a_dead_gate() -> Result<()> {
    let Some(mut rig) = Rig::new(&[])? else { return Ok(()) };
    let _lease = early_lease(&rig)?;
    let (mut reader, gate) = (start_reader(&rig, "does without")?, rig.gate()?);
    deaths::await_outcome(reader.hear()?.parse()?, &rig.host.path("absent"))?;
    rig.agent = None;
    kill(&gate)?;
    assert_eq!((reader.run.exit_code()?, rig.host.path("absent").exists()), (1, false));
    Ok(())
}

#[test]
fn with_no_agent_it_ends_a_child_that_is_inside_and_nobody_else() -> Result<()> {
    let Some(mut rig) = Rig::new(&[])? else { return Ok(()) };
    let lease = early_lease(&rig)?;
    let (mut reader, gate) = (start_reader(&rig, "has a child inside")?, rig.gate()?);
    let _stranger = Bystander::after(&format!("cd {}", lease.path().display()))?;
    assert_eq!(reader.hear()?, "inside");
    rig.agent = None;
    kill(&gate)?;
    assert_eq!(reader.lines.recv_timeout(Duration::from_secs(60)), Err(mpsc::RecvTimeoutError::Disconnected));
    Ok(())
}

#[test]
fn a_read_of_a_late_file_fails_with_its_load() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    let error = fail_the_load(&rig, early_lease(&rig)?)?;
    assert!(matches!(&error, Error::Refused(it) if it.kind == RefusalKind::BadSource), "{error:?}");
    Ok(())
}

#[test]
fn a_waiting_reader_that_storage_denies_exits_as_run_does() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    let (mut shell, mut reader) = (rig.early()?, start_reader(&rig, "reads by path")?);
    fs::write(rig.host.path("denied"), "")?;
    rig.let_the_weights_go()?;
    assert_eq!((shell.run.exit_code()?, reader.run.exit_code()?), (77, 77), "{}", rig.notes());
    Ok(())
}

#[test]
fn a_reader_that_waits_in_the_gate_does_not_outlive_a_failed_load() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    let (lease, mut reader) = (early_lease(&rig)?, start_reader(&rig, "reads by path")?);
    fail_the_load(&rig, lease)?;
    assert!(deaths::happens_promptly(|| matches!(reader.run.0.try_wait(), Ok(Some(_)))), "it waits on");
    assert_eq!(reader.run.exit_code()?, 65);
    Ok(())
}

#[test]
fn one_that_is_not_root_ends_before_its_call_fails_also_if_it_is_paused() -> Result<()> {
    for is_paused in [false, true] {
        let Some(mut rig) = Rig::new(&["--socket-mode=666"])? else { return Ok(()) };
        let _lease = early_lease(&rig)?;
        let (mut reader, gate) = (start_reader(&rig, "is a stranger")?, rig.gate()?);
        let thread = reader.hear()?.parse()?;
        deaths::await_outcome(thread, &rig.host.path("absent"))?;
        match is_paused {
            true => stop_each_thread(reader.run.0.id(), thread)?,
            false => rig.agent = None,
        }
        kill(&gate)?;
        wait_until("it has ended", || matches!(reader.run.0.try_wait(), Ok(Some(_))))?;
        assert_eq!(reader.run.0.wait()?.code(), (!is_paused).then_some(1));
    }
    Ok(())
}

/// The one that `waits` in the gate stops only once it has left.
fn stop_each_thread(pid: u32, waits: u32) -> Result<()> {
    signal(pid, Signal::STOP)?;
    let is_still = |it: fs::DirEntry| {
        it.file_name() == *waits.to_string()
            || fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") T "))
    };
    wait_until("it stops", || fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().all(is_still))
}
