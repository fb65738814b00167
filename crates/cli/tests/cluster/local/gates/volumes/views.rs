//! Every view of a reader's folder has the right files: for each kind of version, start and gate.

use anyhow::Context;

use super::*;

/// Each leaves a view of the folder `$M/sub` at `$V`, which is empty at first.
const VIEWS: [&str; 7] = [
    "cp -a $M/sub/. $V",
    "tar $EXCUSED -cC $M/sub . | tar -xC $V",
    "cd $M/sub && find . -type f | xargs cp --parents -t $V",
    "mount --bind $M/sub $V",
    "mount --rbind $M/sub $V",
    "mkdir $V.all && mount --bind $M/ $V.all && cp -a $V.all/sub/. $V",
    "mount --rbind $M/sub $V && mount --bind $TRUTH/sub/empty $V/empty",
];
/// Flags, and a part. The last part has a file in each tier.
const VERSIONS: [(&[&str], Option<&str>); 4] =
    [(&[], None), (&[], Some("sub/*")), (&SPREAD, None), (&SPREAD, Some("sub/*,late.bin"))];

/// They are begun while the weights may be late, and again once those are there. Only where late files arrive as mounts
/// may `cp` fail aloud if one lands on a file that it has listed, and `tar` if the immutable flag moves a ctime, which is C1b.
fn assert_views_are_right(node: &Kubelet, shell: &mut Shell, case: &str, has_late_binds: bool) -> Result<()> {
    for round in 0..2 {
        let is_excused = has_late_binds && round == 0;
        let excused = if is_excused { "--warning=no-file-changed" } else { "" };
        let folder = |at| node.rig.host.path(&format!("view-{round}-{at}")).display().to_string();
        for (at, view) in VIEWS.iter().enumerate() {
            let look = format!("mkdir $V && {view} && diff -r --no-dereference $V $TRUTH/sub && echo same");
            shell.say(&format!(
                "EXCUSED={excused} V={0} unshare -m --propagation slave sh -c '{look}' >{0}.said 2>&1 &",
                folder(at)
            ))?;
        }
        node.rig.let_the_weights_go()?;
        for (at, view) in VIEWS.iter().enumerate() {
            let said = shell.ask(&format!("wait; head -1 {}.said", folder(at)))?;
            assert!(
                said == "same" || is_excused && said.ends_with("replaced while being copied"),
                "{case}: {view}: {said}"
            );
        }
        let is_spread = node.rig.flags.iter().any(|it| it == SPREAD[0]);
        wait_until("no path leads through a gate", || {
            is_spread || shell.ask("stat -fc %T $M/").is_ok_and(|it| it == "tmpfs")
        })?;
    }
    Ok(())
}

fn cross(kind: &str, start: fn(&Kubelet, bool) -> Result<Shell>) -> Result<()> {
    for ((flags, only), is_early) in VERSIONS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let Some(mut node) = Kubelet::new(&[flags, &[kind]].concat())? else { return Ok(()) };
        node.only = only;
        if !is_early || kind == "--gate=off" || kind == "--gate=binds" && only.is_some() {
            node.rig.let_the_weights_go()?;
        }
        let case = format!("{kind} {flags:?} {only:?}, early: {is_early}");
        let has_late_binds = is_early && kind == "--gate=binds";
        match start(&node, is_early) {
            started if kind == "--gate=off" && !flags.is_empty() => assert!(started.is_err(), "{case}"),
            started => {
                assert_views_are_right(&node, &mut started.context(case.clone())?, &case, has_late_binds)?
            }
        }
    }
    Ok(())
}

fn under_run(node: &Kubelet, is_early: bool) -> Result<Shell> {
    let only = node.only.map(|it| format!("--only={it}"));
    let flags = Vec::from_iter(only.as_deref().into_iter().chain(is_early.then_some("--early")));
    let mut shell = node.rig.shell(&[], &flags)?;
    shell.ask("echo").with_context(|| node.rig.notes()).map(|_| shell)
}

fn in_a_pod(node: &Kubelet, is_early: bool) -> Result<Shell> {
    if !is_early {
        under_run(node, false)?.end()?;
    }
    node.publish(&node.rig.model).and_then(|()| node.container("slave"))
}

#[test]
fn with_passthrough() -> Result<()> {
    cross("--gate=auto", under_run).and_then(|()| cross("--gate=auto", in_a_pod))
}

#[test]
fn with_binds() -> Result<()> {
    cross("--gate=binds", under_run).and_then(|()| cross("--gate=binds", in_a_pod))
}

#[test]
fn with_no_gate() -> Result<()> {
    cross("--gate=off", under_run).and_then(|()| cross("--gate=off", in_a_pod))
}

#[test]
fn a_file_has_one_date_in_the_gate_and_after_it() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    let date = chainload_paths::file_time(node.rig.model.rsplit_once('@').unwrap().1).to_string();
    let whole = under_run(&node, true)?;
    node.only = Some("late.bin");
    let mut shells = [whole, under_run(&node, true)?];
    for _ in ["late", "arrived"] {
        for shell in &mut shells {
            assert_eq!(shell.ask("stat -Lc %Y $M/late.bin")?, date);
        }
        node.rig.let_the_weights_go()?;
        wait_until("it is whole", || shells[0].ask("stat -fc %T $M/").is_ok_and(|it| it == "tmpfs"))?;
    }
    Ok(())
}

#[test]
fn an_early_reader_never_has_a_file_that_it_can_write() -> Result<()> {
    for kind in ["--gate=auto", "--gate=binds"] {
        let Some(node) = Kubelet::new(&[kind])? else { return Ok(()) };
        let mut shell = under_run(&node, true)?;
        let is_past_the_gate = "[ $(stat -fc %T $M/) = tmpfs ]";
        shell.say(&format!(
            "until {is_past_the_gate}; do :; done; (: >>$M/config.json) 2>/dev/null && echo can || echo cannot"
        ))?;
        node.rig.let_the_weights_go()?;
        assert_eq!(shell.hear()?, "cannot", "{kind}");
    }
    Ok(())
}

/// Up to 1.34, `tar` fails if that moves while it reads.
#[test]
fn a_second_reader_leaves_the_ctime_of_the_firsts_files_alone() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    node.rig.let_the_weights_go()?;
    node.only = Some("late.bin");
    let (mut first, look) = (under_run(&node, false)?, "stat -c %z $M/late.bin");
    let before = first.ask(look)?;
    node.only = Some("late.bin,config.json");
    let _second = under_run(&node, false)?;
    let moved = wait_until("it moves", || first.ask(look).is_ok_and(|it| it != before));
    chainload_abilities::known_bug("C1b", "it has moved", || assert!(moved.is_err(), "it has moved"));
    Ok(())
}

#[test]
fn a_part_of_an_immutable_version_has_its_files_and_leaves_them_immutable() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    node.rig.let_the_weights_go()?;
    let (mut whole, flag) = (under_run(&node, false)?, "lsattr -l $M/late.bin | grep -o Immutable");
    wait_until("it is immutable", || whole.ask(flag).is_ok_and(|it| it == "Immutable"))?;
    node.only = Some("sub/*,late.bin");
    let mut part = under_run(&node, false)?;
    assert_views_are_right(&node, &mut part, "a part", false)?;
    assert_eq!(part.ask(flag)?, "Immutable");
    assert_eq!([part.end()?, whole.end()?], [0, 0]);
    wait_until("it is evicted", || evict(&node).is_ok())
}
