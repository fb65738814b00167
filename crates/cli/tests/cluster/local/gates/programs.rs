//! A reader's folder is the version, to any program.

use super::*;

const LIST: &str = r"find . ! -type d -printf '%y %s %p\n' | sort | cksum";

#[test]
fn a_late_file_is_listed_at_its_size_and_opens_once_it_is_there_by_every_path() -> Result<()> {
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate) = (rig.early()?, rig.gate()?);
        assert_eq!(shell.ask(&format!("cd $TRUTH; {LIST}"))?, shell.ask(&format!("cd $M; {LIST}"))?);
        assert_eq!(
            shell.ask(
                "test -f late.bin -a -r late.bin -a -s late.bin -a ! -x late.bin -a ! -e other && echo yes"
            )?,
            "yes"
        );
        assert!(shell.ask("R=$(realpath .); touch new; true")?.contains("Read-only"));
        shell.begin("cmp late.bin $TRUTH/late.bin")?;
        rig.let_the_weights_go()?;
        assert_eq!(shell.ask("wait $!; echo $?")?, "0");
        wait_until("paths lead past the gate", || shell.ask("stat -fc %T $R/").unwrap() == "tmpfs")?;
        for folder in ["$M", "$R", "."] {
            assert_eq!(shell.ask(&format!("(M={folder}; {SAME})"))?, "same", "{kind} {folder}");
        }
        assert_eq!(shell.end()?, 0);
        rig.leaves_no_mount().and_then(|()| end(&gate))?;
    }
    Ok(())
}

#[test]
fn a_copy_or_an_archive_that_is_begun_early_is_whole() -> Result<()> {
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        let mut shell = rig.early()?;
        // Under binds the flag of a complete version may move a file's ctime while `tar` reads it, which is C1b. It then exits with 1.
        let (quiet, worst) = if kind == "--gate=binds" { ("--warning=no-file-changed", 1) } else { ("", 0) };
        let cp = shell.begin("cp -a $M/. copy 2>complaints")?;
        let tar = shell.begin(&format!("tar {quiet} -C $M -Scf tar ."))?;
        rig.let_the_weights_go()?;
        assert_eq!(
            shell.ask(&format!(
                "wait {tar}; test $? -le {worst} && mkdir x && tar -C x -xf tar && M=x && {SAME}"
            ))?,
            "same",
            "{kind}"
        );
        // Under binds `cp` sees that a file was replaced, and says so. Otherwise that is C301, which the next test shows.
        match &*shell.ask(&format!("wait {cp} && M=copy && {SAME}"))? {
            "failed" if kind == "--gate=binds" => {}
            "failed" => assert_eq!(
                shell.ask("sed 's/.*, as it //' complaints | sort -u | xargs")?,
                "was replaced while being copied"
            ),
            verdict => assert_eq!(verdict, "same"),
        }
        assert_eq!(shell.ask("diff -rq copy x | grep -vc '^Only in x'")?, "0", "{kind}");
    }
    Ok(())
}

#[test]
fn a_file_is_the_same_one_once_its_gate_has_stepped_aside() -> Result<()> {
    let Some(rig) = Rig::new(&["--gate=auto"])? else { return Ok(()) };
    let (mut shell, identity) = (rig.early()?, "stat -c %d:%i $M/late.bin");
    let before = shell.ask(identity)?;
    rig.let_the_weights_go()?;
    wait_until("paths lead past the gate", || shell.ask("stat -fc %T $M/").unwrap() == "tmpfs")?;
    let after = shell.ask(identity)?;
    chainload_abilities::known_bug("C301", "it was replaced", || {
        assert_eq!(before, after, "it was replaced")
    });
    Ok(())
}

#[test]
fn a_spread_version_is_one_folder_of_plain_files_whatever_their_paths() -> Result<()> {
    for (kind, flags) in KINDS.into_iter().flat_map(|kind| [(kind, &[][..]), (kind, &["--early"])]) {
        let Some(rig) = Rig::new(&[&SPREAD[..], &[kind]].concat())? else { return Ok(()) };
        rig.let_the_weights_go()?;
        // The second reader comes after the first one's gate has gone.
        for _ in 0..2 {
            let mut shell = rig.shell(&[], flags)?;
            assert_eq!(shell.ask(&format!("M=$(dirname $(realpath $M/late.bin)); {SAME}"))?, "same");
            assert_eq!(shell.ask(&format!("rm -rf copy; cp -a $M/. copy && M=copy && {SAME}"))?, "same");
            assert_eq!((mounts(&rig.host).len(), shell.end()?), (1, 0));
            rig.leaves_no_mount()?;
        }
        wait_until("it is evicted", || {
            super::super::succeeds(rig.host.command(&["evict", &rig.model])).is_ok()
        })?;
        wait_until("nothing is left", || !rig.host.path("home/accel/chainload-accel/gates").exists())?;
    }
    Ok(())
}

#[test]
#[expect(unsafe_code, reason = "mapping a file")]
fn a_mapping_is_the_tiers_own_pages() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    let mut shell = rig.early()?;
    let (gated, _joined) = (shell.ask("realpath $M/config.json")?, shell.join()?);
    // SAFETY: the bytes are only compared.
    let mapping = unsafe { memmap2::Mmap::map(&fs::File::open(&gated)?)? };
    assert!(gated.contains("/gates/"));
    rig.gate()?.into_iter().try_for_each(|pid| signal(pid, Signal::STOP))?;
    let written = fs::File::options().write(true).open(gated.replace("/gates/", "/"))?.write_all(b"tier");
    let seen = mapping[..4].to_vec();
    kill(&rig.gate()?).and(Ok(written?))?;
    assert_eq!(seen, b"tier");
    Ok(())
}

#[test]
fn only_a_signal_that_kills_ends_a_wait() -> Result<()> {
    // Perl's handlers do not restart a call, and it does not try again by itself.
    let ticking =
        r#"perl -e '$SIG{ALRM} = sub {}; $SIG{QUIT} = "DEFAULT"; exit !open F, $ARGV[0]' $M/late.bin"#;
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        let mut shell = rig.early()?;
        let survivor = shell.begin(&format!("ulimit -c 0; {ticking}"))?;
        for fatal in [Signal::TERM, Signal::KILL, Signal::QUIT] {
            for has_ticked in [false, true] {
                let victim = shell.begin(ticking)?;
                signal(if has_ticked { victim } else { survivor }, Signal::ALARM)?;
                signal(victim, fatal)?;
                assert_eq!(shell.ask("wait $! 2>/dev/null; echo $?")?, (128 + fatal.as_raw()).to_string());
            }
        }
        rig.let_the_weights_go()?;
        assert_eq!(shell.ask(&format!("wait {survivor}; echo $?"))?, "0");
    }
    Ok(())
}

#[test]
fn a_file_that_is_being_mended_is_still_there_and_opens_once_it_is_right() -> Result<()> {
    for (kind, began_early) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let Some(rig) = Rig::new(&[kind, "--scrub-every=1s"])? else { return Ok(()) };
        let first = began_early.then(|| rig.early()).transpose()?;
        rig.let_the_weights_go()?;
        // A bare client, since our own end a reader whose file has rotted.
        let mut line = rig.host.connect()?;
        let ready = line.ask("load", &rig.model)?;
        let lease = fs::File::open(ready["lease"].as_str().context("no lease")?)?;
        lease.lock_shared()?;
        drop(line);
        first.map(Shell::end).transpose()?;
        let path = Path::new(ready["path"].as_str().context("no path")?).join("late.bin");
        let real = path.canonicalize()?;
        fs::remove_file(rig.host.path("let"))?;
        Command::new("chattr").args(["-f", "-i"]).arg(&real).status()?;
        fs::File::options().write(true).open(&real)?.write_all(b"rotten")?;
        wait_until("it is withdrawn", || real.is_symlink())?;
        assert!(path.is_file(), "{kind}");
        assert_ne!(fs::File::open(&real).unwrap_err().kind(), std::io::ErrorKind::NotFound);
        let reader = thread::spawn(move || fs::read(path));
        rig.let_the_weights_go()?;
        assert!(reader.join().unwrap()? == fs::read(rig.host.path("store/m/late.bin"))?);
    }
    Ok(())
}

#[test]
fn a_file_that_the_agent_has_replaced_opens_beside_the_old_one() -> Result<()> {
    for kind in KINDS {
        let Some(mut rig) = Rig::new(&[kind])? else { return Ok(()) };
        let mut shell = rig.early()?;
        let (gated, _joined) = (shell.ask("realpath $M/config.json")?, shell.join()?);
        let (_old, real) = (fs::File::open(&gated)?, gated.replace("/gates/", "/"));
        // The test plays the agent's part, with bytes that tell the two apart.
        rig.agent = None;
        fs::remove_file(&real).and_then(|()| fs::write(&real, "123456789"))?;
        fs::write(Path::new(&real).with_file_name("../gate-bell"), [0; 4])?;
        wait_until("the new one opens", || fs::read(&gated).unwrap() == b"123456789")?;
    }
    Ok(())
}

#[test]
fn a_working_directory_and_an_open_file_keep_their_paths_once_the_version_is_whole() -> Result<()> {
    for kind in KINDS {
        let Some(mut rig) = Rig::new(&[kind])? else { return Ok(()) };
        let mut shell = rig.early()?;
        shell.ask("cd -P $M; R=$PWD; exec 7<config.json; echo")?;
        rig.let_the_weights_go()?;
        wait_until("paths lead past the gate", || shell.ask("stat -fc %T $R/").unwrap() == "tmpfs")?;
        let by_paths = format!("cmp $(readlink /proc/$$/fd/7) config.json && M=$(env pwd -P) && {SAME}");
        assert_eq!(shell.ask(&by_paths)?, "same", "{kind}");
        shell.ask("cd $R; echo")?;
        rig.agent = None;
        rig.start_agent().and_then(|()| rig.host.load(&rig.model))?;
        assert_eq!((&*shell.ask(&by_paths)?, shell.end()?), ("same", 0), "{kind}");
        rig.leaves_no_mount()?;
    }
    Ok(())
}

#[test]
fn a_sandbox_that_the_command_starts_gets_its_late_files() -> Result<()> {
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        let mut shell = rig.early()?;
        let inside = "mount --rbind $M box && exec diff -r box $TRUTH";
        shell.begin(&format!("mkdir box; unshare --mount --propagation=private sh -c '{inside}'"))?;
        rig.let_the_weights_go()?;
        assert_eq!(shell.ask("wait $!; echo $?")?, "0", "{kind}");
    }
    Ok(())
}

#[test]
fn a_frozen_gate_does_not_hold_up_the_exit_of_run() -> Result<()> {
    let Some(rig) = Rig::new(&SPREAD)? else { return Ok(()) };
    rig.let_the_weights_go()?;
    let mut shell = rig.shell(&[], &[])?;
    assert_eq!(shell.ask(SAME)?, "same");
    assert_eq!(rig.while_frozen(|| shell.end())?, 0, "{}", rig.notes());
    Ok(())
}
