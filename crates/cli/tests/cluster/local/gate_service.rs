//! An agent with no privileges keeps its promises while `chainload gate` is down or frozen.

use rustix::process::{Pid, Signal, kill_process};

use super::*;

const FLAG: &str = "--gate-socket=gate.sock";

fn host() -> Result<Option<Host>> {
    chainload_abilities::has_fuse().then(|| Host::new()?.unprivileged()).transpose()
}

fn service(host: &Host) -> Result<Background> {
    host.start(host.command_as(None, &["gate", FLAG, "--user", &AGENT_USER.to_string()]), "gate.sock")
}

fn is_immutable(path: &Path) -> bool {
    let flags = File::open(path).and_then(|file| Ok(rustix::fs::ioctl_getflags(file)?));
    flags.is_ok_and(|flags| flags.contains(rustix::fs::IFlags::IMMUTABLE))
}

/// With its one file.
fn reader_of(host: &Host, model: &str, file: &str) -> Result<(Background, PathBuf)> {
    let run = ["run", model, "--only", file, "--", "sh", "-c", "echo $0; read _; exit 0", "{}"];
    let mut reader = Background::start(&mut host.command(&run))?;
    let file = Path::new(&reader.lines().next().expect("it starts")).join(file);
    Ok((reader, file))
}

fn finish(mut reader: Background) -> Result<i32> {
    reader.0.stdin.take();
    reader.exit_code()
}

/// A load is queued behind version `a`, or has tried to trim it.
fn has_asked_for_room(host: &Host) -> bool {
    ["held by a@", "cannot evict a file"].iter().any(|it| host.log().contains(it))
}

#[test]
fn a_trim_waits_for_the_service_and_takes_no_leased_file() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let (gate, _agent) = (service(&host)?, host.agent(&[FLAG])?);
    let (model, other) = (host.publish("a", &[5, 2_000_000, 5])?, host.publish("b", &[2_000_000])?);
    succeeds(host.command(&["run", &model, "--only", "0,1", "--", "true"]))?;
    let (reader, file) = reader_of(&host, &model, "0")?;
    let idle = files_under(&host.path("home/ram")).into_iter().find(|it| it.ends_with("model/1")).unwrap();
    wait_until("both are immutable", || is_immutable(&file) && is_immutable(&idle))?;
    drop(gate);
    let mut waiting = Background::start(&mut host.run(&other, "true"))?;
    wait_until("it has asked for room", || !file.exists() || has_asked_for_room(&host))?;
    assert!(file.exists() && idle.exists());
    let _gate = service(&host)?;
    assert_eq!(waiting.exit_code()?, 0);
    assert_eq!(fs::read(file)?, fs::read(host.path("store/a/0"))?);
    assert_eq!(finish(reader)?, 0);
    Ok(())
}

/// A version of 2 MB that has no reader, and whose flag nobody can clear. With one of its files.
fn stuck_version(host: &Host) -> Result<(Background, String, PathBuf)> {
    let (gate, agent, model) = (service(host)?, host.agent(&[FLAG])?, host.publish("a", &[2_000_000])?);
    let (reader, file) = reader_of(host, &model, "0")?;
    let file = file.canonicalize()?;
    wait_until("it is immutable", || is_immutable(&file))?;
    drop(gate);
    assert_eq!(finish(reader)?, 0);
    Ok((agent, model, file))
}

#[test]
fn evict_succeeds_only_once_the_bytes_have_gone() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let (_agent, model, file) = stuck_version(&host)?;
    let evict = || succeeds(host.command(&["evict", &model])).map_err(|error| error.to_string());
    wait_until("the lease has ended", || succeeds(host.command(&["evict", "--dry-run", &model])).is_ok())?;
    for _ in 0..2 {
        assert!(evict().is_err_and(|it| it.contains("its files have not all gone")));
    }
    let _gate = service(&host)?;
    assert!(evict().err().is_none_or(|it| it.contains("not cached")) && !file.exists());
    Ok(())
}

#[test]
fn a_second_part_is_immutable_before_its_reader_starts() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let (_gate, _agent, model) = (service(&host)?, host.agent(&[FLAG])?, host.publish("a", &[5, 5, 5])?);
    let (_first, file) = reader_of(&host, &model, "0")?;
    wait_until("it is immutable", || is_immutable(&file))?;
    let (_second, file) = reader_of(&host, &model, "1")?;
    assert!(is_immutable(&file));
    Ok(())
}

#[test]
fn a_frozen_service_is_known_to_be_so_and_is_used_again_once_it_wakes() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let (gate, _agent, model) = (service(&host)?, host.agent(&[FLAG])?, host.publish("a", &[5])?);
    kill_process(Pid::from_child(&gate.0), Signal::STOP)?;
    let doctor = || String::from_utf8(host.command(&["doctor"]).output().unwrap().stdout).unwrap();
    wait_until("the agent knows", || doctor().contains("does not answer; it may be stopped"))?;
    let readers = [reader_of(&host, &model, "0")?, reader_of(&host, &model, "0")?];
    kill_process(Pid::from_child(&gate.0), Signal::CONT)?;
    wait_until("it is immutable", || is_immutable(&readers[0].1))
}

#[test]
fn a_version_that_fits_one_tier_waits_for_that_while_the_service_is_down() -> Result<()> {
    assert_nothing_is_spread(&Host::new()?)
}

#[test]
fn a_version_that_fits_one_tier_waits_for_that_while_the_service_drains() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let _gate = service(&host)?;
    fs::remove_file(host.path("gate.sock.open"))?;
    assert_nothing_is_spread(&host)
}

fn assert_nothing_is_spread(host: &Host) -> Result<()> {
    let _agent = host.agent(&[FLAG, "--accel-dir=home/accel", "--accel-size=1400KB"])?;
    let (model, other) = (host.publish("a", &[600_000; 4])?, host.publish("b", &[1_500_000])?);
    let (reader, _) = reader_of(host, &other, "0")?;
    let refused = host.command(&["run", &model, "--no-wait", "--", "true"]).output()?;
    let said = String::from_utf8(refused.stderr)?;
    assert!(!refused.status.success() && said.contains("leased"), "{said}");
    finish(reader)?;
    host.load(&model).map(drop)
}

#[test]
fn a_victims_gate_has_ended_before_its_room_is_used_again() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    let host = Host::new()?;
    let tiers =
        "for it in home/accel home/ram; do mkdir $it; mount -t tmpfs -o size=3300K,mode=755 tier $it; done";
    let _agent = host.agent_after(tiers, &["--gate=binds", "--accel-dir=home/accel", "--accel-size=3MB"])?;
    let models = [host.publish("a", &[2_400_000; 2])?, host.publish("b", &[2_400_000; 2])?];
    for model in models.iter().cycle().take(12) {
        let reply = host.connect()?.ask("load", model)?;
        assert_eq!(reply["event"], "ready", "{reply}");
    }
    Ok(())
}

#[test]
fn a_gate_reaches_the_tiers_by_the_agents_groups() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    chown(host.folder("closed", 0o750)?, None, Some(STRANGER))?;
    chown(host.folder("closed/tiers", 0o755)?, Some(AGENT_USER), None)?;
    let (_gate, mut agent) = (service(&host)?, host.program(None, "sh"));
    let user = format!("--reuid={AGENT_USER} --regid={AGENT_USER} --groups={STRANGER}");
    let tiers = "--ram-dir=closed/tiers --accel-dir=closed/tiers --accel-size=3MB";
    agent.args(["-c", &format!("exec setpriv {user} /proc/self/fd/9 agent {FLAG} {tiers} 9<$0"), BINARY]);
    let _agent = host.start(agent, "home/socket")?;
    let model = host.publish("a", &[2_000_000; 2])?;
    succeeds(host.command_as(None, &["run", &model, "--", "diff", "-r", "{}/", "store/a"])).map(drop)
}

#[test]
fn a_link_with_a_tiers_name_is_not_followed_however_it_is_spelt() -> Result<()> {
    use chainload_gate::{Gate, Place, Plan};
    let Some(host) = host()? else { return Ok(()) };
    let _gate = service(&host)?;
    host.folder("other/x", 0o755).and(host.folder("other/gates/x", 0o755))?;
    std::os::unix::fs::symlink("other", host.path("chainload-x"))?;
    for root in ["chainload-x", "chainload-x/", "chainload-x/.", "chainload-x//./"] {
        let place = Place { root: host.path(root), name: "x".into() };
        let plan = Plan { place, copy: "x".into(), other_root: None, files: vec![] };
        assert!(Gate::at(host.path("gate.sock")).show(plan).is_err(), "{root}");
    }
    Ok(())
}

#[test]
fn a_load_that_only_an_unremovable_version_keeps_out_is_refused() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    drop(stuck_version(&host)?);
    let (_agent, other) = (host.agent(&["--gate=off"])?, host.publish("b", &[2_000_000])?);
    let said =
        String::from_utf8(host.command(&["run", &other, "--timeout=30", "--", "true"]).output()?.stderr)?;
    assert!(said.contains("chattr") && !said.contains("timed out"), "it waited: {said}");
    make_mutable(&host.path("home/ram"));
    wait_until("it loads", || host.load(&other).is_ok())
}

#[test]
fn so_is_one_after_an_evict_of_that_version_has_failed() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let model = stuck_version(&host)?.1;
    let (agent, other) = (host.agent(&["--gate=off"])?, host.publish("b", &[2_000_000])?);
    let evict = || succeeds(host.command(&["evict", &model])).unwrap_err().to_string();
    wait_until("its lease has ended", || evict().contains("its files have not all gone"))?;
    let assert_is_refused = || {
        let said = succeeds(host.run(&other, "true")).unwrap_err().to_string();
        assert!(said.contains("chattr") && !said.contains("timed out"), "it waited: {said}");
    };
    assert_is_refused();
    drop(agent);
    let _agent = host.agent(&["--gate=off"])?;
    assert_is_refused();
    make_mutable(&host.path("home/ram"));
    wait_until("it loads", || host.load(&other).is_ok())
}

#[test]
fn a_version_that_cannot_be_removed_while_the_service_is_down_is_not_evicted() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let ((_agent, model, _), other) = (stuck_version(&host)?, host.publish("b", &[2_000_000])?);
    assert!(succeeds(host.command(&["run", &other, "--no-wait", "--", "true"])).is_err());
    succeeds(host.command(&["run", &model, "--no-wait", "--", "true"]))?;
    let _gate = service(&host)?;
    host.load(&other).map(drop)
}

#[test]
fn nor_is_it_by_a_load_that_was_queued_when_the_service_died() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let (gate, _agent) = (service(&host)?, host.agent(&[FLAG])?);
    let (model, other) = (host.publish("a", &[2_000_000])?, host.publish("b", &[2_000_000])?);
    let (reader, file) = reader_of(&host, &model, "0")?;
    wait_until("it is immutable", || is_immutable(&file))?;
    let waiting = Background::start(&mut host.command(&["run", &other, "--timeout=300", "--", "true"]))?;
    wait_until("it has asked for room", || has_asked_for_room(&host))?;
    let before = host.log().len();
    drop(gate);
    assert_eq!(finish(reader)?, 0);
    let has_said = |words| host.log()[before..].contains(words);
    wait_until("it has seen the lease end", || has_said("evicted model=a") || has_said("(immutable"))?;
    assert!(!has_said("evicted model=a"), "{}", host.log());
    drop(waiting);
    succeeds(host.run(&model, "true")).map(drop)
}

#[test]
fn a_new_part_of_an_immutable_version_waits_for_the_service() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let (gate, _agent, model) = (service(&host)?, host.agent(&[FLAG])?, host.publish("a", &[5, 5])?);
    let folder = host.load(&model)?;
    let _first = reader_of(&host, &model, "0")?;
    wait_until("it is immutable", || is_immutable(&folder.join("1")))?;
    drop(gate);
    let look = ["run", &model, "--only=1", "--", "diff", "--no-dereference", "{}/1", "store/a/1"];
    let mut second = Background::start(&mut host.command(&look))?;
    wait_until("it has been tried", || {
        host.log().contains("a part waits") || second.0.try_wait().is_ok_and(|it| it.is_some())
    })?;
    let _gate = service(&host)?;
    assert_eq!(second.exit_code()?, 0);
    Ok(())
}

#[test]
fn a_trim_takes_no_file_that_it_cannot_free_while_the_service_is_down() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let (gate, _agent) = (service(&host)?, host.agent(&[FLAG])?);
    let (model, other) = (host.publish("a", &[5, 2_000_000])?, host.publish("b", &[2_000_000])?);
    let folder = host.load(&model)?;
    let _reader = reader_of(&host, &model, "0")?;
    wait_until("it is immutable", || is_immutable(&folder.join("1")))?;
    drop(gate);
    let mut waiting = Background::start(&mut host.command(&["run", &other, "--timeout=300", "--", "true"]))?;
    wait_until("it has asked for room", || has_asked_for_room(&host))?;
    // A load's last change of mind comes when it has waited 30 s for the service.
    std::thread::sleep(std::time::Duration::from_secs(35));
    assert!(!host.log().contains("cannot evict a file"), "it was trimmed in vain");
    succeeds(host.command(&["run", &model, "--no-wait", "--", "diff", "-r", "{}/", "store/a"]))?;
    let _gate = service(&host)?;
    assert_eq!(waiting.exit_code()?, 0);
    Ok(())
}

#[test]
fn a_part_that_only_unremovable_files_of_its_own_version_keep_out_is_refused() -> Result<()> {
    let Some(host) = host()? else { return Ok(()) };
    let (gate, agent, model) = (service(&host)?, host.agent(&[FLAG])?, host.publish("a", &[2_000_000; 2])?);
    let (reader, file) = reader_of(&host, &model, "0")?;
    wait_until("it is immutable", || is_immutable(&file))?;
    drop(gate);
    finish(reader)?;
    drop(agent);
    let _agent = host.agent(&["--gate=off"])?;
    let run = |file| succeeds(host.command(&["run", &model, "--only", file, "--", "true"]));
    let said = run("1").unwrap_err().to_string();
    assert!(said.contains("chattr") && !said.contains("timed out"), "it waited: {said}");
    run("0").map(drop)
}

#[test]
fn the_gate_of_trimmed_files_has_ended_before_their_room_is_used_again() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    let host = Host::new()?;
    let tiers =
        "for it in home/accel home/ram; do mkdir $it; mount -t tmpfs -o size=3300K,mode=755 tier $it; done";
    let _agent = host.agent_after(tiers, &["--gate=binds", "--accel-dir=home/accel", "--accel-size=3MB"])?;
    let (a, b) = (host.publish("a", &[2_400_000, 2_400_000, 5])?, host.publish("b", &[2_400_000; 2])?);
    host.connect()?.ask("load", &a)?;
    // The offer lasts as long as the line.
    let mut small = host.connect()?;
    small.send(json!({"protocol": 1, "op": "load", "model": a, "part": {"only": ["2"]}}))?;
    let reply =
        (&mut small.0).lines().map_while(Result::ok).find(|it| !it.contains(r#""progress""#)).unwrap();
    assert!(reply.contains(r#""ready""#), "{reply}");
    for model in [&a, &b].into_iter().cycle().take(12) {
        let reply = host.connect()?.ask("load", model)?;
        assert_eq!(reply["event"], "ready", "{reply}");
    }
    let log = host.log();
    assert!(log.contains("evicted files") && !log.contains("full below its cap"), "{log}");
    assert!(!log.contains("a gate has died"), "one that was ended on purpose was taken for dead: {log}");
    Ok(())
}

#[test]
fn a_reader_is_refused_in_the_end_if_the_service_stays_away() -> Result<()> {
    let play = |is_evicted: bool| {
        let Some(host) = host()? else { return Ok(()) };
        let ((_agent, model, _), other) = (stuck_version(&host)?, host.publish("b", &[2_000_000])?);
        let evict = || succeeds(host.command(&["evict", &model])).unwrap_err().to_string();
        wait_until("its lease has ended", || !is_evicted || evict().contains("its files have not all gone"))?;
        let said =
            succeeds(host.command(&["run", &other, "--timeout=120", "--", "true"])).unwrap_err().to_string();
        ensure!(said.contains("chattr") && !said.contains("timed out"), "it waited: {said}");
        Ok(())
    };
    let evicted = std::thread::spawn(move || play(true));
    play(false).and(evicted.join().unwrap())
}
