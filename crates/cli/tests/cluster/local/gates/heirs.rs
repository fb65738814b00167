//! What a command has started keeps its lease when `run` and its keeper are killed, so it must keep the gate's device too.

use super::{deaths::await_outcome, users::AS_A_STRANGER, *};

/// A worker that waits for a late file, and one that keeps listing it. Returns `run`, its keeper and those two.
fn start_workers(shell: &mut Shell) -> Result<[u32; 4]> {
    let waiter = shell.begin("{ true <$M/late.bin || true >absent; }")?;
    let asker =
        shell.ask("{ while set -- $M/*.bin; [ -e $1 ]; do :; done; true >absent; } & echo $!")?.parse()?;
    Ok([shell.run.0.id(), shell.ask("echo $PPID")?.parse()?, waiter, asker])
}

fn open_to_all(kind: &str) -> Result<Option<Rig>> {
    let rig = Rig::new(&[kind, "--socket-mode=666"])?.filter(|_| chainload_abilities::can_trace());
    rig.map(|rig| rig.host.folder("open", 0o777).map(|_| rig)).transpose()
}

/// It works in a folder that any user can write to.
fn early_as(user: &[&str], rig: &Rig) -> Result<Shell> {
    let mut shell = rig.shell(user, &["--early"])?;
    assert_eq!(shell.ask("cd open && test -w . && echo up").with_context(|| rig.notes())?, "up");
    Ok(shell)
}

fn are_gone(pids: &[u32]) -> Result<()> {
    let has_files = |pid| fs::read_dir(format!("/proc/{pid}/fd")).is_ok_and(|mut it| it.next().is_some());
    wait_until("they have gone", || !pids.iter().any(has_files))
}

/// It has gone, or SIGKILL is pending for it.
fn is_killed(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let pending =
        status.lines().find_map(|it| u64::from_str_radix(it.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    pending.is_none_or(|mask| mask & 1 << (Signal::KILL.as_raw() - 1) != 0)
}

#[test]
fn no_call_fails_though_the_gate_run_its_keeper_and_the_agent_are_all_killed() -> Result<()> {
    for (kind, user) in KINDS.into_iter().flat_map(|it| [(it, &[][..]), (it, &AS_A_STRANGER)]) {
        let Some(mut rig) = open_to_all(kind)? else { return Ok(()) };
        let (mut shell, gate, absent) = (early_as(user, &rig)?, rig.gate()?, rig.host.path("open/absent"));
        let [run, keeper, waiter, asker] = start_workers(&mut shell)?;
        rig.agent = None;
        signal(run, Signal::STOP)?;
        [keeper, run].into_iter().try_for_each(|pid| signal(pid, Signal::KILL))?;
        are_gone(&[keeper, run]).and_then(|()| kill(&gate))?;
        [waiter, asker].into_iter().try_for_each(|pid| await_outcome(pid, &absent))?;
        rig.start_agent().and_then(|()| are_gone(&[waiter, asker]))?;
        assert!(!absent.exists(), "{kind}");
        rig.leaves_no_mount()?;
    }
    Ok(())
}

#[test]
fn run_ends_them_with_no_agent_if_its_keeper_dies_with_the_gate() -> Result<()> {
    let Some(mut rig) = Rig::new(&[])?.filter(|_| chainload_abilities::can_trace()) else { return Ok(()) };
    let (mut shell, gate, absent) = (rig.early()?, rig.gate()?, rig.host.path("absent"));
    let [run, keeper, waiter, asker] = start_workers(&mut shell)?;
    rig.agent = None;
    signal(run, Signal::STOP).and_then(|()| signal(keeper, Signal::KILL))?;
    are_gone(&[keeper]).and_then(|()| kill(&gate))?;
    [waiter, asker].into_iter().try_for_each(|pid| await_outcome(pid, &absent))?;
    signal(run, Signal::CONT).and_then(|()| are_gone(&[waiter, asker]))?;
    assert_eq!((shell.run.exit_code()?, absent.exists()), (1, false));
    Ok(())
}

/// Beneath the mount lie only the files that have arrived.
#[test]
fn the_agent_ends_them_before_it_unmounts_a_dead_gate_whose_holders_are_stopped() -> Result<()> {
    let Some(rig) = Rig::new(&[])?.filter(|_| chainload_abilities::can_trace()) else { return Ok(()) };
    let mut shell = rig.early()?;
    let [run, keeper, ..] = start_workers(&mut shell)?;
    let idler = shell.ask("sleep 300 & echo $!")?;
    [run, keeper].into_iter().try_for_each(|pid| signal(pid, Signal::STOP))?;
    kill(&rig.gate()?)?;
    let noticed = wait_until("the agent has noticed", || rig.host.log().contains("a gate has died"));
    let lives = fs::read_link(format!("/proc/{idler}/exe")).is_ok();
    [run, keeper].into_iter().try_for_each(|pid| signal(pid, Signal::CONT)).and(noticed)?;
    assert_eq!((lives, shell.run.exit_code()?, rig.host.path("absent").exists()), (false, 1, false));
    Ok(())
}

/// The process that the agent has started to clear a dead gate, unless that has ended before it was seen.
fn await_clearer(rig: &Rig) -> Result<Option<u32>> {
    let (agent, mut clearer) = (rig.agent.as_ref().context("no agent")?.0.id(), None);
    wait_until("the agent clears the gate", || {
        clearer = gate_under(agent).filter(|_| !rig.host.log().contains("a gate has died"));
        clearer.is_some() || rig.host.log().contains("a gate has died")
    })?;
    Ok(clearer)
}

/// That process has the gate's root open, as one inside has. The keeper is paused until it is there.
#[test]
fn a_keeper_spares_the_process_that_clears_a_dead_gate() -> Result<()> {
    let Some(rig) = Rig::new(&[])?.filter(|_| chainload_abilities::can_trace()) else { return Ok(()) };
    let (mut shell, gate) = (rig.early()?, rig.gate()?);
    let watchers = [shell.run.0.id(), shell.ask("echo $PPID")?.parse()?];
    watchers.into_iter().try_for_each(|pid| signal(pid, Signal::STOP))?;
    let seen = kill(&gate).and_then(|()| await_clearer(&rig));
    watchers.into_iter().for_each(|pid| _ = signal(pid, Signal::CONT));
    seen.and_then(|_| wait_until("it has ended", || rig.host.log().contains("a gate has died")))?;
    assert!(!rig.host.log().contains("failure="), "{}", rig.host.log());
    rig.leaves_no_mount()
}

#[test]
fn a_dead_gate_is_cleared_though_another_user_keeps_its_device() -> Result<()> {
    clear_beside_a_holder(|_| Ok(()))
}

#[test]
fn a_held_gate_is_cleared_though_the_first_process_that_tries_is_killed() -> Result<()> {
    clear_beside_a_holder(|rig| await_clearer(rig).map(|it| _ = it.map(|pid| signal(pid, Signal::KILL))))
}

/// The holder has closed the mark by which the agent would find it, and nobody is left to let go for it.
fn clear_beside_a_holder(after_the_death: impl FnOnce(&Rig) -> Result<()>) -> Result<()> {
    let Some(rig) = open_to_all(KINDS[0])? else { return Ok(()) };
    let (mut holder, mut shell) = (early_as(&AS_A_STRANGER, &rig)?, early_as(&[], &rig)?);
    let helpers = [holder.run.0.id(), holder.ask("echo $PPID")?.parse()?];
    let idler: u32 = holder
        .ask("bash -c 'exec 101<&-; echo $$; exec sleep 300' >pid & until grep . pid; do :; done 2>&-")?
        .parse()?;
    signal(helpers[0], Signal::STOP)?;
    helpers.into_iter().rev().try_for_each(|pid| signal(pid, Signal::KILL))?;
    let [.., waiter, asker] = start_workers(&mut shell)?;
    let cleared =
        kill(&rig.gate()?).and_then(|()| after_the_death(&rig)).and_then(|()| are_gone(&[waiter, asker]));
    signal(idler, Signal::KILL).and(cleared)?;
    assert_eq!((shell.run.exit_code()?, rig.host.path("open/absent").exists()), (1, false));
    rig.leaves_no_mount()
}

#[test]
fn a_reader_that_lets_go_of_the_device_does_so_for_nobody_else() -> Result<()> {
    let Some(mut rig) = open_to_all(KINDS[0])? else { return Ok(()) };
    let (mut other, mut shell, gate) = (early_as(&[], &rig)?, early_as(&AS_A_STRANGER, &rig)?, rig.gate()?);
    let ([run, keeper, waiter, asker], absent) = (start_workers(&mut shell)?, rig.host.path("open/absent"));
    rig.agent = None;
    [run, keeper].into_iter().try_for_each(|pid| signal(pid, Signal::STOP))?;
    let waited =
        kill(&gate).and_then(|()| other.run.exit_code()).and_then(|_| await_outcome(waiter, &absent));
    [run, keeper].into_iter().try_for_each(|pid| signal(pid, Signal::CONT)).and(waited)?;
    wait_until("both are killed, with no agent", || [waiter, asker].into_iter().all(is_killed))?;
    assert_eq!(shell.run.exit_code()?, 1);
    rig.start_agent().and_then(|()| are_gone(&[waiter, asker]))?;
    assert!(!absent.exists());
    Ok(())
}

/// As one is that `sudo` has started.
#[test]
fn a_descendant_that_run_may_not_kill_waits_in_a_dead_gate_until_an_agent_does() -> Result<()> {
    for (is_whole, has_agent) in [(false, false), (false, true), (true, false), (true, true)] {
        let Some(mut rig) = open_to_all(KINDS[0])? else { return Ok(()) };
        let may_become_root =
            [&AS_A_STRANGER[..4], &["--inh-caps=+setuid", "--ambient-caps=+setuid"]].concat();
        let (mut shell, gate) = (early_as(&may_become_root, &rig)?, rig.gate()?);
        let (keeper, absent) = (shell.ask("echo $PPID")?.parse()?, rig.host.path("absent"));
        let script = format!("echo $$; while set -- *.bin; [ $1 = late.bin ]; do :; done; true >{absent:?}");
        let as_root = "exec 100<&- 101<&- 102<&-; cd $M; exec setpriv --reuid=0 sh -c \"$0\"";
        shell.say(&format!("bash -c '{as_root}' '{script}' &"))?;
        let roots = shell.hear()?.parse()?;
        if is_whole {
            rig.let_the_weights_go()?;
            wait_until("the gate has stepped aside", || volumes::has_stepped_aside(gate[0]))?;
        }
        rig.agent.take_if(|_| !has_agent);
        kill(&gate)?;
        if is_whole {
            assert_eq!((&*shell.ask(SAME)?, shell.end()?), ("same", 0));
        } else {
            assert_eq!(shell.run.exit_code()?, 1);
        }
        if !has_agent {
            await_outcome(roots, &absent).and_then(|()| rig.start_agent())?;
        }
        are_gone(&[roots, keeper])?;
        assert!(!absent.exists(), "whole: {is_whole}, with an agent: {has_agent}");
        rig.leaves_no_mount()?;
    }
    Ok(())
}

#[test]
fn another_users_readers_die_with_their_gate_though_there_is_no_agent() -> Result<()> {
    let Some(mut rig) = open_to_all(KINDS[0])? else { return Ok(()) };
    let (mut shell, gate) = (early_as(&AS_A_STRANGER, &rig)?, rig.gate()?);
    let all = start_workers(&mut shell)?;
    rig.agent = None;
    kill(&gate)?;
    assert_eq!(shell.run.exit_code()?, 1);
    are_gone(&all)?;
    assert!(!rig.host.path("open/absent").exists());
    Ok(())
}

/// As Python's `subprocess` starts one.
#[test]
fn the_agent_ends_a_worker_that_has_lost_its_ancestors_and_has_no_descriptor() -> Result<()> {
    let Some(rig) = Rig::new(&[])?.filter(|_| chainload_abilities::can_trace()) else { return Ok(()) };
    let (mut shell, gate) = (rig.early()?, rig.gate()?);
    let helpers = [shell.run.0.id(), shell.ask("echo $PPID")?.parse()?];
    shell.say("bash -c 'exec 100<&- 101<&- 102<&-; cd $M; echo $$; exec sleep 300' &")?;
    let worker = shell.hear()?.parse()?;
    signal(helpers[0], Signal::STOP)?;
    helpers.into_iter().rev().try_for_each(|pid| signal(pid, Signal::KILL))?;
    are_gone(&helpers).and_then(|()| kill(&gate))?;
    are_gone(&[worker]).inspect_err(|_| _ = signal(worker, Signal::KILL))
}
