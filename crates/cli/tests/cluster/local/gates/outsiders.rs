//! A process that has the path but no lease, as a container of `docker run` does, enters only once the version is whole.
//! It is never signalled, and never shown only some of the files.

use super::{deaths::await_outcome, *};

/// It says `whole`, `absent`, or `refused` if it cannot enter at all.
fn outsider(rig: &Rig, path: &str) -> Result<Bystander> {
    let mut outsider = Bystander::after("true")?;
    let (truth, look) = (rig.host.path("store/m"), "test -f late.bin && cmp late.bin $1/late.bin");
    let script = format!("cd -P $0 2>&- || exec echo refused; {look} && echo whole || echo absent");
    outsider.0.begin(&format!("sh -c '{script}' {path} {truth:?}"))?;
    Ok(outsider)
}

#[test]
fn it_waits_for_the_whole_version_and_then_outlives_the_gate() -> Result<()> {
    for (kind, by) in KINDS.into_iter().flat_map(|it| [(it, "echo $M"), (it, "realpath $M")]) {
        let Some(mut rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate) = (rig.early()?, rig.gate()?);
        let mut container = Bystander::after("true")?;
        container.0.say(&format!("cd -P {}; echo in", shell.ask(by)?))?;
        await_outcome(container.0.run.0.id(), &rig.host.path("never"))?;
        assert_eq!(shell.ask("cmp $M/config.json $TRUTH/config.json; echo $?")?, "0", "it holds up a reader");
        assert!(container.0.lines.try_recv().is_err(), "{kind}: it has entered");
        rig.let_the_weights_go()?;
        assert_eq!((&*container.0.hear()?, &*container.0.ask("stat -fc %T .")?), ("in", "tmpfs"));
        rig.agent = None;
        kill(&gate)?;
        let same = format!("M=$PWD TRUTH={:?}; {SAME}", rig.host.path("store/m"));
        assert_eq!(container.0.ask(&same)?, "same", "{kind}");
    }
    Ok(())
}

/// It prints the names of the weights that it finds, and then whether the first is `read`, `absent` or `unreadable`.
fn globber(path: &str) -> Result<Bystander> {
    let mut outsider = Bystander::after("true")?;
    let script = "set -- $0/*.bin; echo ${1##*/}; \
        if said=$(cat $1 2>&1 >/dev/null); then echo read; \
        else case $said in *such*) echo absent;; *) echo unreadable;; esac; fi";
    outsider.0.begin(&format!("sh -c '{script}' {path}"))?;
    Ok(outsider)
}

#[test]
fn it_never_enters_though_all_our_processes_are_killed() -> Result<()> {
    for kind in KINDS {
        let Some(mut rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate) = (rig.early()?, rig.gate()?);
        let mut outsider = outsider(&rig, &shell.ask("echo $M")?)?;
        let ours = [shell.run.0.id(), shell.ask("echo $PPID")?.parse()?, shell.ask("echo $$")?.parse()?];
        ours.into_iter().chain(gate).try_for_each(|pid| signal(pid, Signal::STOP))?;
        rig.agent = None;
        // The last dies with its parent, so it goes first.
        ours.into_iter().rev().try_for_each(|pid| signal(pid, Signal::KILL))?;
        kill(&gate)?;
        assert_eq!(outsider.0.hear()?, "refused", "{kind}");
    }
    Ok(())
}

#[test]
fn its_glob_finds_the_weights_though_the_gate_is_killed_while_it_waits() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    let mut shell = rig.early()?;
    let mut outsider = globber(&shell.ask("echo $M")?)?;
    kill(&rig.gate()?)?;
    let found = outsider.0.hear()?;
    chainload_abilities::known_bug("C114", "no weights", || assert_eq!(found, "late.bin", "no weights"));
    Ok(())
}

#[test]
fn once_the_load_has_been_given_up_it_finds_the_weights_and_cannot_read_them() -> Result<()> {
    for kind in KINDS {
        let Some(rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate) = (rig.early()?, rig.gate()?);
        let path = shell.ask("echo $M")?;
        let mut outsider = globber(&path)?;
        shell.say("exit 3").and_then(|()| shell.end())?;
        assert_eq!([outsider.0.hear()?, outsider.0.hear()?], ["late.bin", "unreadable"], "{kind}");
        end(&gate)?;
        let error = fs::read(Path::new(&path).join("config.json")).err().and_then(|it| it.raw_os_error());
        assert_eq!(error, Some(nix::libc::ELOOP), "{kind}");
        assert_eq!(rig.early()?.ask("find $M/ -type f | wc -l")?, "4");
    }
    Ok(())
}

#[test]
fn it_enters_a_spread_version_once_that_is_whole() -> Result<()> {
    let Some(rig) = Rig::new(&SPREAD)? else { return Ok(()) };
    let mut shell = rig.early()?;
    let mut outsider = outsider(&rig, &shell.ask("echo $M")?)?;
    rig.let_the_weights_go()?;
    assert_eq!(outsider.0.hear()?, "whole");
    Ok(())
}

#[test]
fn and_keeps_its_files_if_that_gate_dies() -> Result<()> {
    let Some(rig) = Rig::new(&SPREAD)? else { return Ok(()) };
    rig.let_the_weights_go()?;
    let mut shell = rig.shell(&[], &[])?;
    let mut container = Bystander::after(&format!("cd -P {}", shell.ask("echo $M")?))?;
    kill(&rig.gate()?)?;
    assert_eq!(shell.run.exit_code()?, 1);
    let found = container.0.ask("echo *.bin")?;
    chainload_abilities::known_bug("C113", "no weights", || assert_eq!(found, "late.bin", "no weights"));
    Ok(())
}

#[test]
fn it_goes_on_waiting_when_the_gates_server_is_replaced_and_a_fatal_signal_ends_it() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    let mut shell = rig.early()?;
    let path = shell.ask("echo $M")?;
    let (mut patient, mut doomed) = (outsider(&rig, &path)?, outsider(&rig, &path)?);
    kill(&rig.gate()?[1..])?;
    assert_eq!(doomed.0.ask("kill $!; wait $! 2>&-; echo $?")?, "143");
    rig.let_the_weights_go()?;
    assert_eq!(patient.0.hear()?, "whole");
    Ok(())
}

#[test]
fn a_walk_of_the_tier_does_not_wait() -> Result<()> {
    let Some(rig) = Rig::new(&[])? else { return Ok(()) };
    let _shell = rig.early()?;
    Bystander::after(&format!("du -s {:?} >/dev/null", rig.host.path("home/ram"))).map(drop)
}

/// A reader has bound the folder where everybody sees it, as the kubelet does.
#[test]
fn a_dead_gate_ends_nobody_for_what_they_see_or_where_they_work() -> Result<()> {
    for (kind, has_agent) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let Some(mut rig) = Rig::new(&[kind])? else { return Ok(()) };
        let (mut shell, gate, volume) = (rig.early()?, rig.gate()?, rig.host.folder("volume", 0o755)?);
        assert_eq!(shell.ask("mount --bind $M volume && echo bound")?, "bound");
        let _working = Bystander::after(&format!("cd {volume:?}"))?;
        let mut sandbox = Bystander::after("true")?;
        sandbox.0.say("exec unshare --mount sh -c 'echo; exec sh'").and_then(|()| sandbox.0.hear())?;
        rustix::mount::unmount(&volume, rustix::mount::UnmountFlags::DETACH)?;
        rig.agent.take_if(|_| !has_agent);
        kill(&gate)?;
        assert_eq!(shell.run.exit_code()?, 1);
        if has_agent {
            wait_until("it is cleared away", || rig.host.log().contains("a gate has died"))?;
        }
    }
    Ok(())
}
