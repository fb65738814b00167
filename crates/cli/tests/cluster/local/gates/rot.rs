//! A file that the agent has withdrawn does not open again until it is right, whatever state its gate is in.

use std::{io, path::PathBuf};

use super::*;

/// A bare client of the socket, since our own end a reader whose file has rotted.
struct Reader {
    lease: fs::File,
    path: PathBuf,
    /// The same file in its tier.
    real: PathBuf,
}

impl Reader {
    /// Storage holds the weights back again afterwards.
    fn new(rig: &Rig) -> Result<Self> {
        rig.let_the_weights_go()?;
        let mut line = rig.host.connect()?;
        let ready = line.ask("load", &rig.model)?;
        let lease = fs::File::open(ready["lease"].as_str().context("no lease")?)?;
        lease.lock_shared()?;
        fs::remove_file(rig.host.path("let"))?;
        let folder = Path::new(ready["path"].as_str().context("no path")?);
        let home = folder.join("..").canonicalize()?;
        let in_tier = |root| rig.host.path(root).join(home.file_name().unwrap()).join("model/late.bin");
        let places = ["home/ram/chainload-ram", "home/accel/chainload-accel"].map(in_tier);
        let real = places.into_iter().find(|it| it.is_file()).context("no tier has it")?;
        Ok(Self { lease, path: folder.join("late.bin"), real })
    }

    fn rot(&self) -> Result<()> {
        wait_until("the file is written", || {
            _ = Command::new("chattr").args(["-f", "-i"]).arg(&self.real).status();
            fs::File::options().write(true).open(&self.real).and_then(|mut it| it.write_all(b"rot")).is_ok()
        })?;
        wait_until("it is withdrawn", || self.real.is_symlink())
    }
}

#[test]
fn a_file_that_is_withdrawn_behind_a_frozen_gate_waits_until_it_is_right() -> Result<()> {
    for kind in KINDS {
        let Some(rig) = Rig::new(&[&SPREAD[..], &[kind]].concat())? else { return Ok(()) };
        let (reader, truth) = (Reader::new(&rig)?, fs::read(rig.host.path("store/m/late.bin"))?);
        assert!(fs::read(&reader.path)? == truth);
        let (path, (tell, read)) = (reader.path.clone(), mpsc::channel());
        let has_opened = rig.while_frozen(|| {
            reader.rot()?;
            thread::spawn(move || tell.send(fs::read(path)));
            Ok(read.recv_timeout(Duration::from_millis(500)).is_ok())
        })?;
        assert!(!has_opened && reader.path.is_file(), "{kind}");
        rig.let_the_weights_go()?;
        assert!(read.recv()?? == truth, "{kind}");
    }
    Ok(())
}

#[test]
fn a_file_that_is_withdrawn_after_its_gate_has_died_does_not_open_inside_that() -> Result<()> {
    for kind in KINDS {
        let Some(mut rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate) = (rig.early()?, rig.gate()?);
        let gated = shell.ask("cat $M/config.json >/dev/null; realpath $M/config.json")?;
        // The test plays the agent's part, which would also clear the gate away.
        rig.agent = None;
        kill(&gate)?;
        fs::remove_file(gated.replace("/gates/", "/"))?;
        // The second is for a call that the gate's last thread has yet to take down with it.
        let deaths = [io::ErrorKind::NotConnected, io::ErrorKind::ConnectionAborted];
        let opened = fs::File::open(gated);
        assert!(opened.as_ref().is_err_and(|it| deaths.contains(&it.kind())), "{kind}: {opened:?}");
    }
    Ok(())
}

#[test]
fn a_frozen_gate_that_has_stepped_aside_does_not_keep_a_rotten_file_in_its_place() -> Result<()> {
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        let mut first = rig.early()?;
        let (gated, reader) = (first.ask("realpath $M")?, Reader::new(&rig)?);
        wait_until("paths lead past the gate", || {
            first.ask(&format!("stat -fc %T {gated}/")).unwrap() == "tmpfs"
        })?;
        // The answer to that look may be an old one, and the kernel then asks the gate again until that has renewed it.
        let look = || {
            Ok(Command::new("timeout")
                .args(["--signal=KILL", "2", "test", "-e"])
                .arg(&reader.path)
                .status()?)
        };
        wait_until("the kernel has ceased to ask it", || rig.while_frozen(look).unwrap().success())?;
        first.end()?;
        let paths = [reader.path.clone(), Path::new(&gated).join("late.bin")];
        let opens =
            rig.while_frozen(|| reader.rot().map(|()| paths.iter().any(|it| fs::File::open(it).is_ok())))?;
        assert!(!opens && io::read_to_string(&reader.lease)?.contains("late.bin"), "{kind}");
        rig.let_the_weights_go()?;
        for path in paths {
            wait_until("it is back", || fs::File::open(&path).is_ok())?;
            assert!(fs::read(path)? == fs::read(rig.host.path("store/m/late.bin"))?, "{kind}");
        }
    }
    Ok(())
}

#[test]
fn a_gate_that_was_given_up_as_frozen_is_cleared_away_once_it_has_died() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    let mut first = rig.early()?;
    let (gated, joined) = (first.ask("realpath $M")?, first.join()?);
    let mut inside = Background(Command::new("sleep").arg("600").current_dir(&gated).stdin(joined).spawn()?);
    let reader = Reader::new(&rig)?;
    wait_until("it has stepped aside", || first.ask(&format!("stat -fc %T {gated}/")).unwrap() == "tmpfs")?;
    first.end()?;
    rig.while_frozen(|| reader.rot().and_then(|()| kill(&rig.gate()?)))?;
    wait_until("whoever is inside has ended", || inside.0.try_wait().unwrap().is_some())?;
    drop(reader);
    rig.let_the_weights_go()?;
    rig.leaves_no_mount()
}

#[test]
fn a_file_that_root_has_given_away_and_written_does_not_open_until_it_is_right() -> Result<()> {
    for (kind, levels) in KINDS.into_iter().flat_map(|kind| [(kind, 1), (kind, 2)]) {
        let Some(rig) = for_root(&[&SPREAD[..], &[kind]].concat())? else { return Ok(()) };
        let reader = Reader::new(&rig)?;
        reader.real.ancestors().take(levels).try_for_each(give_away)?;
        reader.rot()?;
        assert!(io::read_to_string(&reader.lease)?.contains("late.bin was written"), "{kind}");
        let read = thread::spawn(move || fs::read(reader.path));
        thread::sleep(Duration::from_millis(500));
        assert!(!read.is_finished(), "{kind}");
        // Somebody must want the version meanwhile, or its gate ends for want of readers.
        let mut next = rig.host.connect()?;
        next.say("load", &rig.model)?;
        (&mut next.0)
            .lines()
            .map_while(Result::ok)
            .find(|it| it.contains("fetching"))
            .context("no progress")?;
        // The old file may count against the tier for as long as this lives, and there is no room for two.
        drop(reader.lease);
        rig.let_the_weights_go()?;
        rig.host.load(&rig.model)?;
        assert!(read.join().unwrap()? == fs::read(rig.host.path("store/m/late.bin"))?, "{kind}");
    }
    Ok(())
}

#[test]
fn a_written_file_is_withdrawn_though_nobody_has_a_lease() -> Result<()> {
    for is_given_away in [true, false] {
        let Some(rig) = for_root(&["--scrub-every", "0s"])? else { return Ok(()) };
        let Reader { lease, path, real } = Reader::new(&rig)?;
        drop(lease);
        if is_given_away {
            give_away(&real)?;
        }
        wait_until("root has written it", || fs::write(&real, "wrong").is_ok())?;
        wait_until("it is withdrawn", || fs::read(&path).is_err())?;
        rig.let_the_weights_go()?;
        rig.host.load(&rig.model)?;
        assert!(fs::read(&path)? == fs::read(rig.host.path("store/m/late.bin"))?);
    }
    Ok(())
}

#[test]
fn a_reader_is_told_before_an_early_load_replaces_a_file_that_root_has_given_away() -> Result<()> {
    let Some(rig) = for_root(&[])? else { return Ok(()) };
    let reader = Reader::new(&rig)?;
    give_away(&reader.real)?;
    // This one finds that out, and leaves the file until its first chunk has come.
    let _first = rig.shell(&[], &[])?;
    wait_until("it is fetched again", || rig.host.log().matches("INFO fetching").count() > 1)?;
    assert!(reader.real.exists());
    let mut early = rig.shell(&[], &["--early"])?;
    wait_until("it is replaced", || !reader.real.exists())?;
    assert!(io::read_to_string(&reader.lease)?.contains("late.bin is no longer the agent's"));
    rig.let_the_weights_go()?;
    assert_eq!((&*early.ask(SAME)?, early.end()?), ("same", 0));
    Ok(())
}

fn for_root(flags: &[&str]) -> Result<Option<Rig>> {
    if chainload_abilities::has_root() { Rig::new(flags) } else { Ok(None) }
}

fn give_away(file: &Path) -> Result<()> {
    wait_until("the file is given away", || {
        _ = Command::new("chattr").args(["-f", "-i"]).arg(file).status();
        std::os::unix::fs::chown(file, Some(12345), None).is_ok()
    })
}

#[test]
fn a_command_that_ends_while_its_weights_are_late_does_not_succeed_on_a_changed_file() -> Result<()> {
    for has_agent in [false, true] {
        let Some(mut rig) = Rig::new(&[])? else { return Ok(()) };
        let mut shell = rig.early()?;
        rig.agent.take_if(|_| !has_agent);
        shell.say("printf 123456789 1<>$(realpath $M | sed s,/gates/,/,)/config.json; exit 0")?;
        assert_eq!(shell.run.exit_code()?, 65, "{}", rig.notes());
    }
    Ok(())
}
