//! `chainload csi`, with a real agent and real mounts. `scripts/test-kubernetes` tries it on a real kubelet.

mod defaults;
mod kubelet;
mod neighbours;
mod parts;
mod sub_paths;
mod upgrades;
mod views;

use std::{fs, os::unix::fs::MetadataExt, time::Duration};

use anyhow::Result;
use chainload_gate::ALIVE;
use chainload_lab::wait_until;
use chainload_paths::gate::BYPASSED;
use rustix::mount::{UnmountFlags, unmount};

use self::kubelet::Kubelet;
use super::{
    super::{succeeds, while_paused},
    KINDS, SAME, SPREAD, Shell, Signal,
    deaths::await_outcome,
    kill, signal,
};

fn evict(node: &Kubelet) -> Result<String> {
    succeeds(node.rig.host.command(&["evict", &node.rig.model]))
}

fn await_death(mut container: Shell) -> Result<()> {
    wait_until("the container is killed", || container.run.0.try_wait().is_ok_and(|it| it.is_some()))
}

pub(super) fn has_stepped_aside(keeper: u32) -> bool {
    let open = fs::read_dir(format!("/proc/{keeper}/fd")).unwrap().flatten().map(|it| it.path());
    let mut signs = open.filter(|it| it.read_link().is_ok_and(|it| it.ends_with(ALIVE)));
    signs.any(|it| it.metadata().is_ok_and(|it| it.mode() & BYPASSED != 0))
}

fn assert_recovers(node: &Kubelet) -> Result<()> {
    wait_until("it is mounted again", || node.told().matches("ModelMounted").count() == 2)?;
    assert_eq!(node.container("private")?.ask(SAME)?, "same");
    node.unpublish().and_then(|()| evict(node)).map(drop)
}

#[test]
fn a_volume_outlives_the_plugin_and_the_agent_in_mid_load_and_then_its_gate() -> Result<()> {
    for (kind, propagation) in KINDS.into_iter().flat_map(|kind| [(kind, "private"), (kind, "slave")]) {
        let Some(mut node) = Kubelet::new(&[kind])? else { return Ok(()) };
        node.publish(&node.rig.model)?;
        let mut container = node.container(propagation)?;
        let waiter = container.begin("cmp $M/late.bin $TRUTH/late.bin")?;
        node.rig.agent = None;
        node.replace_plugin()?;
        node.publish(&node.rig.model)?;
        node.rig.start_agent()?;
        node.rig.let_the_weights_go()?;
        assert_eq!(container.ask(&format!("wait {waiter} && {SAME}"))?, "same", "{kind} {propagation}");
        wait_until("it has the real folder", || {
            container.ask("stat -fc %T $M").is_ok_and(|it| it == "tmpfs")
        })?;
        assert_eq!(container.ask("findmnt -Rlno VFS-OPTIONS $M | cut -c-2 | sort -u | xargs")?, "ro");
        wait_until("the node is labelled", || node.told().contains(r#""model.chainload/m":"memory""#))?;

        node.plugin = None;
        assert!(evict(&node).unwrap_err().to_string().contains("pod team/server"));
        node.replace_plugin()?;
        node.unpublish().and_then(|()| node.unpublish())?;
        evict(&node)?;
        assert!(!node.target().exists() && !node.told().contains("ModelFailed"));
        assert_eq!(fs::read_dir(node.rig.host.path("kubelet/plugins/chainload"))?.count(), 0);
    }
    Ok(())
}

#[test]
fn no_container_runs_from_a_failed_load_until_the_version_is_whole() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    let weights = node.rig.host.path("store/m/late.bin");
    let right = fs::read(&weights)?;
    node.publish(&node.rig.model)?;
    let container = node.container("private")?;
    fs::remove_file(&weights)?;
    node.rig.let_the_weights_go()?;
    await_death(container)?;
    wait_until("an event says why", || {
        node.told().contains("ModelFailed") && node.told().contains("late.bin")
    })?;
    node.replace_plugin()?;
    assert!(node.container("private").is_err() && node.publish(&node.rig.model).is_err());
    fs::write(weights, right)?;
    assert_recovers(&node)
}

#[test]
fn the_death_of_a_gate_that_is_needed_ends_its_containers_even_if_the_plugin_was_away() -> Result<()> {
    for is_spread in [false, true] {
        let Some(mut node) = Kubelet::new(if is_spread { &SPREAD } else { &[] })? else { return Ok(()) };
        node.publish(&node.rig.model)?;
        let mut container = node.container("private")?;
        wait_until("it has told of the mount", || node.told().contains("ModelMounted"))?;
        if is_spread {
            node.rig.let_the_weights_go()?;
            assert_eq!(container.ask(SAME)?, "same");
        }
        node.plugin = None;
        kill(&node.rig.gate()?)?;
        wait_until("the guard has barred the volume", || node.is_barred())?;
        node.replace_plugin()?;
        await_death(container)?;
        node.rig.let_the_weights_go()?;
        assert_recovers(&node)?;
        assert!(node.told().contains("gate has died"));
    }
    Ok(())
}

/// Kills the gate under a job that waits for a file. `meanwhile` comes just before.
fn assert_no_job_goes_on(mut node: Kubelet, meanwhile: fn(&mut Kubelet) -> Result<()>) -> Result<()> {
    node.publish(&node.rig.model)?;
    let (mut job, went_on) = (node.container("private")?, node.rig.host.path("went-on"));
    job.begin(&format!("sh -c 'true <$M/late.bin; : >{}'", went_on.display()))?;
    let gate = node.rig.gate()?;
    // It would end them too, a moment later.
    node.rig.agent = None;
    meanwhile(&mut node)?;
    kill(&gate)?;
    wait_until("the job ends", || went_on.exists() || job.run.0.try_wait().is_ok_and(|it| it.is_some()))?;
    assert!(!went_on.exists(), "it went on without the file");
    wait_until("the guard has let the gate go", || node.guards_of_gates().is_empty())?;
    assert!(node.container("private").is_err(), "the next container started in a dead gate");
    Ok(())
}

#[test]
fn no_call_fails_in_a_container_whose_gate_is_killed_in_mid_load() -> Result<()> {
    for kind in KINDS {
        let Some(node) = Kubelet::new(&[kind])? else { return Ok(()) };
        assert_no_job_goes_on(node, |node| {
            node.replace_plugin().and_then(|()| node.publish(&node.rig.model))
        })?;
    }
    Ok(())
}

#[test]
fn no_call_fails_in_a_container_whose_gate_and_plugin_are_both_killed() -> Result<()> {
    for kind in KINDS {
        let Some(node) = Kubelet::new(&[kind])? else { return Ok(()) };
        assert_no_job_goes_on(node, |node| {
            node.plugin = None;
            Ok(())
        })?;
    }
    Ok(())
}

/// The plug-in is paused, or it would replace the guard.
#[test]
fn no_call_fails_in_a_container_whose_gate_and_guard_are_both_killed() -> Result<()> {
    for (kind, is_successor) in KINDS.into_iter().zip([true, false]) {
        let Some(mut node) = Kubelet::new(&[kind])? else { return Ok(()) };
        node.publish(&node.rig.model)?;
        if is_successor {
            node.replace_plugin().and_then(|()| node.publish(&node.rig.model))?;
        }
        let (mut job, went_on) = (node.container("private")?, node.rig.host.path("went-on"));
        let waiter = job.begin(&format!("sh -c 'true <$M/late.bin; : >{}'", went_on.display()))?;
        let (gate, plugin) = (node.rig.gate()?, node.plugin.as_ref().unwrap().0.id());
        node.rig.agent = None;
        signal(plugin, Signal::STOP).and_then(|()| kill(&node.guards()))?;
        wait_until("the guard has ended", || node.guards().is_empty())?;
        kill(&gate).and_then(|()| await_outcome(waiter, &went_on))?;
        signal(plugin, Signal::CONT).and_then(|()| await_death(job))?;
        assert!(!went_on.exists(), "it went on without the file");
    }
    Ok(())
}

#[test]
fn no_call_fails_in_a_container_whose_gate_guard_and_plugin_are_all_killed() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    node.publish(&node.rig.model)?;
    let (mut job, gate, went_on) =
        (node.container("private")?, node.rig.gate()?, node.rig.host.path("went-on"));
    let waiter = job.begin(&format!("sh -c 'true <$M/late.bin; : >{}' 2>&-", went_on.display()))?;
    (node.plugin, node.rig.agent) = (None, None);
    kill(&node.guards())?;
    wait_until("the guard has ended", || node.guards().is_empty())?;
    kill(&gate).and_then(|()| await_outcome(waiter, &went_on))?;
    chainload_abilities::known_bug("V100", "it went on", || assert!(!went_on.exists(), "it went on"));
    Ok(())
}

#[test]
fn no_process_of_a_container_that_keeps_forking_outlives_another_to_answer_for_it() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    node.publish(&node.rig.model)?;
    let (mut job, gate) = (node.container("private")?, node.rig.gate()?);
    (node.plugin, node.rig.agent) = (None, None);
    job.ask("for n in $(seq 150); do cat $M/late.bin | wc -c & sleep 0.002; done & echo")?;
    kill(&gate)?;
    let heard = job.hear();
    assert!(heard.is_err(), "it found {heard:?} bytes");
    await_death(job)
}

#[test]
fn a_guard_that_is_killed_is_replaced() -> Result<()> {
    let Some(node) = Kubelet::new(&[])? else { return Ok(()) };
    assert_no_job_goes_on(node, |node| {
        let first = node.guards();
        kill(&first)?;
        wait_until("the pod has another", || node.guards().iter().any(|it| !first.contains(it)))?;
        node.plugin = None;
        Ok(())
    })
}

#[test]
fn no_gate_is_shown_to_a_pod_that_cannot_have_a_guard_and_the_guard_ends_with_the_volume() -> Result<()> {
    let Some(node) = Kubelet::new(&[])? else { return Ok(()) };
    fs::remove_dir(node.cgroup())?;
    assert!(node.publish(&node.rig.model).unwrap_err().to_string().contains("--cgroup-dir"));
    assert!(!node.target().exists());
    fs::create_dir(node.cgroup())?;
    node.publish(&node.rig.model)?;
    assert_eq!(node.guards().len(), 1);
    node.unpublish()?;
    wait_until("the guard has ended", || node.guards().is_empty())
}

#[test]
fn one_that_works_in_a_covered_gate_is_ended_with_it_while_the_plugin_and_the_agent_are_down() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    node.publish(&node.rig.model)?;
    let (mut inside, mut outside) = (node.container("slave")?, node.container("slave")?);
    inside.ask("cd $M && echo")?;
    let gate = node.rig.gate()?;
    node.rig.let_the_weights_go()?;
    wait_until("the gate has stepped aside", || has_stepped_aside(gate[0]))?;
    (node.plugin, node.rig.agent) = (None, None);
    kill(&gate)?;
    await_death(inside)?;
    wait_until("the guard has let the gate go", || node.guards_of_gates().is_empty())?;
    assert_eq!(outside.ask(SAME)?, "same");
    Ok(())
}

#[test]
fn a_container_ends_whole_if_one_of_its_processes_works_in_a_dead_gate() -> Result<()> {
    let Some(node) = Kubelet::new(&[])? else { return Ok(()) };
    node.publish(&node.rig.model)?;
    let (mut job, gate) = (node.container("slave")?, node.rig.gate()?);
    job.ask("(cd $M && echo >&2 && exec sleep 600) | wc -l")?;
    node.rig.let_the_weights_go()?;
    wait_until("the gate has stepped aside", || has_stepped_aside(gate[0]))?;
    kill(&gate)?;
    let heard = job.hear();
    assert!(heard.is_err(), "it found {heard:?} files");
    await_death(job)
}

#[test]
fn a_container_that_was_left_in_a_dead_gate_is_ended_though_the_version_is_whole() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    node.publish(&node.rig.model)?;
    let (mut left, mut covered) = (node.container("private")?, node.container("slave")?);
    let gate = node.rig.gate()?;
    node.plugin = None;
    node.rig.let_the_weights_go()?;
    wait_until("the gate has stepped aside", || has_stepped_aside(gate[0]))?;
    node.rig.agent = None;
    kill(&node.guards())?;
    wait_until("the guard has ended", || node.guards().is_empty())?;
    kill(&gate)?;
    assert_eq!(left.ask("ls $M >/dev/null 2>&1 && cat $M/late.bin >/dev/null 2>&1")?, "failed");
    node.replace_plugin()?;
    await_death(left)?;
    assert_eq!(covered.ask(SAME)?, "same");
    Ok(())
}

#[test]
fn a_file_that_is_spoilt_under_a_container_ends_it_and_nobody_outside_its_pod() -> Result<()> {
    let Some(node) = Kubelet::new(&[])? else { return Ok(()) };
    node.rig.let_the_weights_go()?;
    let (folder, agent) = (node.rig.host.load(&node.rig.model)?, node.rig.agent.as_ref().unwrap());
    node.publish(&node.rig.model)?;
    let (container, mut neighbour) = (node.container("private")?, node.container("private")?);
    fs::write(node.rig.host.path("cgroups/cgroup.procs"), neighbour.run.0.id().to_string())?;
    while_paused(agent, &folder, || Ok(fs::write(folder.join("config.json"), "123456789")?))?;
    await_death(container)?;
    assert_recovers(&node)?;
    assert_eq!(neighbour.ask("echo alive")?, "alive");
    Ok(())
}

#[test]
fn a_spoilt_file_ends_its_container_while_the_plugin_is_away() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    node.rig.let_the_weights_go()?;
    let folder = node.rig.host.load(&node.rig.model)?;
    node.publish(&node.rig.model)?;
    let container = node.container("private")?;
    node.plugin = None;
    let spoil = || Ok(fs::write(folder.join("config.json"), "123456789")?);
    while_paused(node.rig.agent.as_ref().unwrap(), &folder, spoil)?;
    await_death(container)?;
    wait_until("no other can start", || node.is_barred())
}

#[test]
fn with_no_gate_the_load_outlives_the_call_and_the_volume_waits_for_all_of_it() -> Result<()> {
    let Some(node) = Kubelet::new(&["--gate=off"])? else { return Ok(()) };
    wait_until("it says why it waits", || {
        assert!(node.publish_within(&node.rig.model, Duration::from_millis(300)).is_err());
        node.told().contains("--gate off")
    })?;
    assert!(!node.target().exists());
    node.rig.let_the_weights_go()?;
    wait_until("it is mounted", || node.told().contains("ModelMounted"))?;
    node.publish(&node.rig.model)?;
    assert_eq!(node.container("private")?.ask(SAME)?, "same");
    Ok(())
}

#[test]
fn a_tag_is_resolved_once_for_a_pod_and_a_forgotten_pod_loses_its_lease() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    let lose_the_mounts = |node: &Kubelet| while unmount(node.target(), UnmountFlags::DETACH).is_ok() {};
    node.rig.let_the_weights_go()?;
    node.is_whole_replica = true;
    assert!(node.publish("m:prod").unwrap_err().to_string().contains("m:prod"));
    succeeds(node.rig.host.command(&["tag", &node.rig.model, "prod"]))?;
    node.publish("m:prod")?;

    fs::write(node.rig.host.folder("store/next", 0o755)?.join("file"), "other")?;
    let next = succeeds(node.rig.host.command(&["publish", "next", "--name=m"]))?;
    succeeds(node.rig.host.command(&["tag", &next, "prod"]))?;
    node.plugin = None;
    lose_the_mounts(&node);
    node.replace_plugin()?;
    // As in a pod that 0.3.0 admitted.
    node.is_whole_replica = false;
    node.publish("m:prod")?;
    assert_eq!(node.container("private")?.ask(SAME)?, "same");

    node.plugin = None;
    lose_the_mounts(&node);
    fs::remove_dir_all(node.rig.host.path("kubelet/pods"))?;
    node.replace_plugin()?;
    wait_until("its lease has ended", || evict(&node).is_ok())
}

#[test]
fn a_target_whose_record_is_lost_is_removed_all_the_same() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    node.publish(&node.rig.model)?;
    node.plugin = None;
    fs::remove_dir_all(node.rig.host.path("kubelet/plugins"))?;
    node.replace_plugin().and_then(|()| node.unpublish())?;
    assert!(!node.target().exists());
    node.unpublish()
}

#[test]
fn a_claim_that_its_pod_does_not_call_read_only_mounts_and_cannot_be_changed() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    (node.is_as_under_kserve, node.only) = (true, Some("late.bin"));
    assert!(node.publish(&node.rig.model).unwrap_err().to_string().contains("readOnly"));
    node.only = None;
    assert!(node.publish_within(&node.rig.model, Duration::from_secs(1)).is_err(), "it started early");
    node.rig.let_the_weights_go().and_then(|()| node.publish(&node.rig.model))?;
    let mut container = node.container("private")?;
    assert_eq!(container.ask("mount -o remount,bind,rw $M; echo $?")?, "0");
    let changes = "touch $M/late.bin || touch $M/new || touch $M/sub/new || rm -f $M/config.json";
    assert_eq!(container.ask(&format!("({changes}) 2>/dev/null || echo refused"))?, "refused");
    assert_eq!(container.ask(SAME)?, "same");
    Ok(())
}

#[test]
fn such_a_claim_is_refused_where_nothing_is_immutable() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    (node.is_as_under_kserve, node.rig.agent) = (true, None);
    let mut agent = node.rig.host.program(None, "setpriv");
    agent.args(["--bounding-set=-linux_immutable", crate::BINARY, "agent"]).args(&node.rig.flags);
    node.rig.agent = Some(node.rig.host.start(agent, "home/socket")?);
    node.rig.let_the_weights_go()?;
    assert!(node.publish(&node.rig.model).unwrap_err().to_string().contains("immutable"));
    assert!(!node.target().exists());
    Ok(())
}
