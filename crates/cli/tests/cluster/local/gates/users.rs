//! Agents and readers that are not root, readers in containers, and no gate at all.

use std::os::{
    fd::AsFd,
    unix::fs::{MetadataExt, chown},
};

use chainload_client::{Client, LoadOptions};
use chainload_gate::{Gate, Place, Plan};
use rustix::mount::{MountPropagationFlags, mount_change};

use super::{
    super::{AGENT_USER, STRANGER},
    *,
};

pub(super) const AS_A_STRANGER: [&str; 5] =
    ["setpriv", "--reuid=61004", "--regid=61004", "--clear-groups", "--no-new-privs"];

/// To go before a command. `action` is what its seccomp filter does to io_uring: `allow`, `refuse` or `kill`.
fn filtered(action: &'static str) -> [&'static str; 4] {
    ["python3", "-c", include_str!("forbid.py"), action]
}

fn service(host: &Host, user: u32) -> Result<Background> {
    service_under(&[], host, user)
}

/// `chainload gate`, with only the capabilities that the unit and the chart give it.
fn service_under(around: &[&str], host: &Host, user: u32) -> Result<Background> {
    let mut gate = host.program(None, "env");
    gate.args(around).arg("setpriv");
    gate.arg("--bounding-set=-all,+sys_admin,+setuid,+setgid,+linux_immutable,+fowner,+sys_ptrace,+kill");
    gate.args([crate::BINARY, "gate", "--gate-socket=gate.sock", "--user", &user.to_string()]);
    host.start(gate, "gate.sock")
}

fn waits_for_the_whole_version(rig: &Rig, around: &[&str], cause: &str) -> Result<()> {
    let mut shell = rig.shell(around, &["--early"])?;
    shell.say(&format!("test -e let && {SAME} || echo too soon"))?;
    wait_until("it says why", || rig.notes().contains(cause)).with_context(|| rig.notes())?;
    rig.let_the_weights_go()?;
    assert_eq!(shell.hear()?, "same");
    assert_eq!((&*shell.ask("stat -fc %T $M/")?, shell.end()?), ("tmpfs", 0), "its path leads into the gate");
    Ok(())
}

fn early_as_a_stranger(rig: &Rig) -> Result<Shell> {
    let mut shell = rig.early()?;
    shell.say(&format!("exec {} sh -c 'id -u; exec sh'", AS_A_STRANGER.join(" ")))?;
    assert_eq!(shell.hear()?, STRANGER.to_string());
    Ok(shell)
}

#[test]
fn other_users_and_containers_start_early_and_get_a_spread_version() -> Result<()> {
    let container = ["unshare", "--pid", "--kill-child", "--mount-proc", "--propagation=slave"];
    let confined = [&container[..], &filtered("allow"), &AS_A_STRANGER].concat();
    for (around, tiers) in
        [&AS_A_STRANGER[..], &confined].into_iter().flat_map(|it| [(it, &[][..]), (it, &SPREAD)])
    {
        let Some(rig) = Rig::new(&[tiers, &["--socket-mode=666", "--gate-socket=gate.sock"]].concat())?
        else {
            return Ok(());
        };
        mount_change("/dev/shm", MountPropagationFlags::SHARED)?;
        let _service = service(&rig.host, 0)?;
        let mut shell = rig.shell(around, &["--early"])?;
        assert_eq!(shell.ask("id -u").with_context(|| rig.notes())?, STRANGER.to_string());
        rig.let_the_weights_go()?;
        assert_eq!((&*shell.ask(SAME)?, shell.end()?), ("same", 0));
        assert_eq!(rig.shell(around, &[])?.ask(SAME).with_context(|| rig.notes())?, "same");
    }
    Ok(())
}

#[test]
fn a_run_with_no_io_uring_says_so_and_waits_for_the_whole_version() -> Result<()> {
    for action in ["refuse", "kill"] {
        let Some(rig) = Rig::new(&[])? else { return Ok(()) };
        waits_for_the_whole_version(&rig, &filtered(action), "late files would look absent")?;
    }
    Ok(())
}

#[test]
fn one_that_cannot_hold_it_is_refused_a_spread_version() -> Result<()> {
    let Some(rig) = Rig::new(&[&SPREAD[..], &["--socket-mode=666"]].concat())? else { return Ok(()) };
    rig.let_the_weights_go()?;
    for flags in [&[][..], &["--early"]] {
        assert_eq!(rig.shell(&filtered("refuse"), flags)?.end()?, 1);
        assert!(rig.notes().contains("raise --ram-size"), "{}", rig.notes());
    }
    assert_eq!(early_as_a_stranger(&rig)?.ask(SAME)?, "same");
    Ok(())
}

#[test]
fn a_gate_with_no_io_uring_shows_in_doctor_and_roots_rust_reader_still_starts_early() -> Result<()> {
    for action in ["allow", "refuse", "kill"] {
        let Some(rig) = Rig::new(&["--gate-socket=gate.sock"])? else { return Ok(()) };
        let _service = service_under(&filtered(action), &rig.host, 0)?;
        let report = String::from_utf8(rig.host.command(&["doctor"]).output()?.stdout)?;
        assert_eq!(report.contains("io_uring"), action != "allow", "{report}");
        if action != "allow" {
            let _early = rust_readers::early_lease(&rig)?;
            waits_for_the_whole_version(&rig, &[], "the gate cannot use io_uring")?;
        }
    }
    Ok(())
}

/// It starts early since the gate is in its container too.
#[test]
fn as_process_1_run_ends_all_that_its_command_started_at_the_timeout() -> Result<()> {
    let Some(rig) = Rig::new(&["--gate-socket=gate.sock"])? else { return Ok(()) };
    let with_a_gate = r#""$1" gate --gate-socket=gate.sock --user=0 >/dev/null &
        until [ -S gate.sock ]; do sleep 0.01; done; exec "$@""#;
    let container = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c", with_a_gate, "sh"];
    let mut shell = rig.shell(&container, &["--early", "--timeout=5"])?;
    assert_eq!(
        shell.ask(&format!("echo {}", crate::supervisor::RUNS_PID)).with_context(|| rig.notes())?,
        "1"
    );
    shell.say(r#"bash -c 'trap "echo worker told; exit" TERM; sleep 100 & wait' & wait"#)?;
    assert_eq!((&*shell.hear()?, shell.run.exit_code()?), ("worker told", 124));
    Ok(())
}

#[test]
fn an_agent_with_no_privileges_gives_a_third_user_an_early_start_under_roots_run() -> Result<()> {
    for kind in KINDS.into_iter().filter(|_| chainload_abilities::has_fuse()) {
        let rig =
            Rig::on(Host::new()?.unprivileged()?, &[kind, "--gate-socket=gate.sock", "--socket-mode=666"])?;
        let service = service(&rig.host, AGENT_USER)?;
        let mut shell = early_as_a_stranger(&rig)?;
        shell.begin("cmp $M/late.bin $TRUTH/late.bin").with_context(|| rig.notes())?;
        drop(service);
        rig.let_the_weights_go()?;
        assert_eq!(shell.ask(&format!("wait $! && {SAME}"))?, "same");
        assert_eq!(shell.end()?, 0);
        rig.leaves_no_mount()?;
    }
    Ok(())
}

#[test]
fn with_no_gate_run_says_why_and_waits_for_the_whole_version() -> Result<()> {
    let cases = [
        ("--gate=auto", "the agent may not mount"),
        ("--gate=off", "--gate off"),
        ("--gate-socket=absent", "no `chainload gate` answers"),
        ("--gate-socket=gate.sock", "has --user 61004"),
    ];
    for (flag, cause) in cases.into_iter().filter(|_| chainload_abilities::has_fuse()) {
        let rig = Rig::on(Host::new()?.unprivileged()?, &[flag])?;
        let _service = service(&rig.host, STRANGER)?;
        waits_for_the_whole_version(&rig, &[], cause)?;
        if flag.ends_with("absent") {
            assert!(String::from_utf8(rig.host.command(&["doctor"]).output()?.stdout)?.contains(cause));
        }
    }
    Ok(())
}

#[test]
fn a_reader_that_asks_for_each_file_needs_no_gate() -> Result<()> {
    let rig = Rig::on(Host::new()?, &["--gate=off"])?;
    let client = Client::new(rig.host.path("home/socket"));
    let version = client.load_early(&rig.model.parse()?, &LoadOptions::default(), |_| {})?;
    let mut files = version.files(None)?;
    assert_eq!(files.by_ref().take(2).collect::<Result<Vec<_>, _>>()?, ["config.json", "sub/empty"]);
    assert!(!version.is_whole());
    rig.let_the_weights_go()?;
    for file in [files.next(), files.next()] {
        let file = file.context("too few files")??;
        assert!(fs::read(version.path().join(&file))? == fs::read(rig.host.path("store/m").join(file))?);
    }
    assert_eq!(version.path(), rig.host.load(&rig.model)?);
    Ok(())
}

#[test]
fn a_container_starts_early_only_if_the_gates_mounts_reach_it() -> Result<()> {
    let container = |propagation| ["unshare", "--mount", propagation];
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        mount_change("/dev/shm", MountPropagationFlags::SHARED)?;
        let mut shell = rig.shell(&container("--propagation=slave"), &["--early"])?;
        assert_eq!(shell.ask("cmp $M/late.bin $TRUTH/late.bin & find $M/ -type f | wc -l")?, "4");
        // This one is born with a copy of the mount, which is enough for passthrough.
        match kind {
            "--gate=binds" => {
                waits_for_the_whole_version(&rig, &container("--propagation=private"), "do not reach")?
            }
            _ => {
                let mut other = rig.shell(&container("--propagation=private"), &["--early"])?;
                other.ask("echo").and_then(|_| rig.let_the_weights_go())?;
                assert_eq!(other.ask(SAME)?, "same");
            }
        }
        assert_eq!(shell.ask(&format!("wait $! && {SAME}"))?, "same");

        let rig = Rig::on(Host::new()?, &[kind])?;
        waits_for_the_whole_version(&rig, &container("--propagation=private"), "is not visible here")?;
    }
    let rig = Rig::on(Host::new()?, &SPREAD)?;
    rig.let_the_weights_go()?;
    assert_eq!(rig.shell(&container("--propagation=private"), &[])?.end()?, 1);
    assert!(rig.notes().contains("HostToContainer"), "{}", rig.notes());
    Ok(())
}

#[test]
fn a_dead_gate_ends_the_daemons_and_sandboxes_inside_it_and_nobody_else() -> Result<()> {
    for kind in KINDS.into_iter().filter(|_| chainload_abilities::has_fuse()) {
        let rig =
            Rig::on(Host::new()?.unprivileged()?, &[kind, "--gate-socket=gate.sock", "--socket-mode=666"])?;
        mount_change("/dev/shm", MountPropagationFlags::SHARED)?;
        rig.host.folder("volume", 0o755)?;
        let pod = service(&rig.host, AGENT_USER)?;
        let mut server = rig.early()?;
        let folder = server.ask("M=$(realpath $M); exec 7<$M/config.json; echo $M")?;
        let daemon = |first: &str| -> Result<Shell> {
            let mut shell = early_as_a_stranger(&rig)?;
            shell.say(&format!("{first}; exec 6<&0; setsid sh <&6 & exit")).map(|()| shell)
        };
        // Each is a reader by a descriptor, and no descendant of any `run`.
        let fifo = Path::new(&folder.replace("/gates/", "/")).with_file_name("gate-alive");
        let container = |propagation: &str| -> Result<Shell> {
            let mut shell = rig.host.program(None, "unshare");
            shell.args(["--mount", propagation, "sh"]).env("TRUTH", rig.host.path("store/m"));
            let mut shell = Shell::start(shell)?;
            assert_eq!(
                shell.ask(&format!("M=volume; exec 8<{fifo:?}; mount --bind {folder} $M && echo given"))?,
                "given"
            );
            Ok(shell)
        };
        let mut daemons = [daemon("cd $M; echo")?, daemon("exec 7<$M; echo")?, daemon("echo")?];
        daemons.iter_mut().try_for_each(|it| it.hear().map(drop))?;
        let (private, covered) = (container("--propagation=private")?, container("--propagation=slave")?);
        rig.let_the_weights_go()?;
        for daemon in &mut daemons {
            // `exit_code` would close the daemon's input.
            wait_until("`run` succeeds", || matches!(daemon.run.0.try_wait(), Ok(Some(it)) if it.success()))?;
            assert_eq!(daemon.ask(SAME)?, "same");
        }
        wait_until("paths lead past the gate", || fifo.metadata().is_ok_and(|it| it.mode() & 0o100 != 0))?;

        let keeper = gate_under(pod.0.id()).context("no keeper")?;
        let gate = [keeper, gate_under(keeper).context("no server")?];
        drop(pod);
        kill(&gate)?;
        // The agent's first try finds no `chainload gate`.
        thread::sleep(Duration::from_millis(1500));
        let _pod = service(&rig.host, AGENT_USER)?;
        let [working, holding, outside] = daemons;
        for mut inside in [working, holding, private] {
            let end = inside.lines.recv_timeout(Duration::from_secs(20));
            let look = "test -f late.bin || test -f volume/late.bin; echo $?";
            assert_eq!(end, Err(mpsc::RecvTimeoutError::Disconnected), "{kind}: {:?}", inside.ask(look));
        }
        assert_eq!(server.ask("cmp - $TRUTH/config.json <&7; echo $?")?, "0");
        let mut unharmed = [rig.early()?, outside, covered, server];
        for shell in &mut unharmed {
            assert_eq!(shell.ask(SAME)?, "same", "{kind}");
        }
        drop(unharmed);
        rig.leaves_no_mount()?;
    }
    Ok(())
}

#[test]
fn with_no_agent_run_still_ends_a_sandbox_that_was_given_the_folder_of_a_dead_gate() -> Result<()> {
    let Some(mut rig) = Rig::new(&[])? else { return Ok(()) };
    let (mut shell, gate) = (rig.early()?, rig.gate()?);
    let fifo = Path::new(&shell.ask("realpath $M")?.replace("/gates/", "/")).with_file_name("gate-alive");
    let sandbox = "mkdir volume; unshare --mount sh -c 'mount --bind $M volume && echo given && read _'";
    assert_eq!(shell.ask(sandbox)?, "given");
    rig.let_the_weights_go()?;
    wait_until("paths lead past the gate", || fifo.metadata().is_ok_and(|it| it.mode() & 0o100 != 0))?;
    rig.agent = None;
    kill(&gate)?;
    assert_eq!(shell.run.exit_code()?, 1);
    Ok(())
}

#[test]
fn the_service_touches_only_what_is_its_callers_own() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    let host = Host::new()?;
    let (_service, gate) = (service(&host, AGENT_USER)?, Gate::at(host.path("gate.sock")));
    let show = |root: &str, name: &str| {
        gate.show(Plan {
            place: Place { root: host.path(root), name: name.into() },
            copy: name.into(),
            other_root: None,
            files: vec![],
        })
    };
    for folder in ["own", "link", "theirs", "gates/own", "gates/theirs"] {
        host.folder(&format!("chainload-ram/{folder}"), 0o755)?;
    }
    std::os::unix::fs::symlink(host.path("store"), host.path("chainload-ram/gates/link"))?;
    chown(host.path("chainload-ram/gates/theirs"), Some(STRANGER), None)?;
    assert!(show("store", "own").is_err());
    assert!(["link", "theirs", "../store"].iter().all(|name| show("chainload-ram", name).is_err()));
    assert_eq!(mounts(&host), [""; 0]);
    show("chainload-ram", "own")?;
    assert_eq!(mounts(&host).len(), 1);

    let theirs = fs::File::open(host.path("chainload-ram/gates/theirs"))?;
    assert!(gate.set_immutable(theirs.as_fd(), true).is_err());
    let own = fs::File::create(host.path("own"))?;
    gate.set_immutable(own.as_fd(), true)?;
    let is_guarded = fs::remove_file(host.path("own")).is_err();
    gate.set_immutable(own.as_fd(), false)?;
    assert!(is_guarded && fs::remove_file(host.path("own")).is_ok());
    Ok(())
}

#[test]
fn the_service_keeps_root_from_an_unprivileged_agents_readers_and_lets_it_evict() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    let host = Host::new()?.unprivileged()?;
    let (_service, _agent) = (service(&host, AGENT_USER)?, host.agent(&["--gate-socket=gate.sock"])?);
    let (model, other) = (host.publish("a", &[2_000_000])?, host.publish("b", &[2_000_000])?);
    let readers = [host.reader(&model)?, host.reader(&model)?];
    let file = readers[0].1.join("0").canonicalize()?;
    assert!(std::fs::write(&file, "tuned").is_err() && std::fs::remove_file(&file).is_err());
    drop(readers);
    host.load(&other)?;
    assert!(!file.exists());
    Ok(())
}

#[test]
fn a_dead_gate_that_nobody_can_clear_away_makes_the_next_reader_wait_for_the_whole_version() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    let rig = Rig::on(Host::new()?.unprivileged()?, &["--gate-socket=gate.sock"])?;
    let (pod, mut first) = (service(&rig.host, AGENT_USER)?, rig.early()?);
    let keeper = gate_under(pod.0.id()).context("no keeper")?;
    let gate = [keeper, gate_under(keeper).context("no server")?];
    drop(pod);
    kill(&gate)?;
    assert_eq!(first.run.exit_code()?, 1);
    waits_for_the_whole_version(&rig, &[], "the gate has ended")?;
    let _pod = service(&rig.host, AGENT_USER)?;
    rig.leaves_no_mount()
}
