//! A volume that does not ask to start early depends on no process of ours.

use super::{
    super::{Rig, gate_under},
    *,
};

fn plain_node(flags: &[&str]) -> Result<Option<Kubelet>> {
    let mut node = Kubelet::new(flags)?;
    node.iter_mut().for_each(|it| it.is_early = false);
    Ok(node)
}

#[test]
fn a_container_finds_every_file_though_all_our_processes_are_killed_as_soon_as_it_starts() -> Result<()> {
    for only in [None, Some("late.bin")] {
        let Some(mut node) = plain_node(&[])? else { return Ok(()) };
        node.only = only;
        // The weights come only if the container cannot start without them.
        if node.publish_within(&node.rig.model, Duration::from_secs(3)).is_err() {
            node.rig.let_the_weights_go().and_then(|()| node.publish(&node.rig.model))?;
        }
        let mut job = node.container("private")?;
        let keeper = gate_under(node.rig.agent.as_ref().unwrap().0.id());
        let gate = Vec::from_iter(keeper.into_iter().chain(keeper.and_then(gate_under)));
        (node.plugin, node.rig.agent) = (None, None);
        kill(&node.guards())?;
        wait_until("the guard has ended", || node.guards().is_empty())?;
        kill(&gate)?;
        for container in [&mut job, &mut node.container("private")?] {
            assert_eq!(container.ask("ls $M | grep -c late.bin")?, "1");
            assert_eq!(container.ask("cmp $M/late.bin $TRUTH/late.bin && echo same")?, "same");
        }
    }
    Ok(())
}

#[test]
fn it_stays_out_of_the_gate_of_an_early_neighbour() -> Result<()> {
    let Some(node) = plain_node(&[])? else { return Ok(()) };
    let _neighbour = node.rig.early()?;
    assert!(node.publish_within(&node.rig.model, Duration::from_secs(1)).is_err(), "it started early");
    node.rig.let_the_weights_go().and_then(|()| node.publish(&node.rig.model))?;
    assert_eq!(node.container("private")?.ask("findmnt -no FSTYPE $M")?, "tmpfs");
    Ok(())
}

#[test]
fn a_version_that_only_a_gate_can_show_is_refused() -> Result<()> {
    let Some(node) = plain_node(&SPREAD)? else { return Ok(()) };
    node.rig.let_the_weights_go()?;
    assert!(node.publish(&node.rig.model).unwrap_err().to_string().contains("two tiers"));
    assert!(!node.target().exists());
    Ok(())
}

#[test]
fn a_version_that_was_spread_is_mounted_once_one_tier_has_room() -> Result<()> {
    let tiers = ["--accel-dir=home/accel", "--accel-size=800KB", "--ram-size=800KB"];
    let Some(node) = plain_node(&tiers)? else { return Ok(()) };
    let Rig { host, model, .. } = &node.rig;
    node.rig.let_the_weights_go()?;
    let (others, mut leases) = ([host.publish("a", &[400_000])?, host.publish("b", &[400_000])?], Vec::new());
    for other in &others {
        leases.push(host.connect()?);
        assert_eq!(leases.last_mut().unwrap().ask("load", other)?["event"], "ready");
    }
    assert!(node.publish(model).unwrap_err().to_string().contains("two tiers"));
    drop(leases);
    for other in &others {
        wait_until("it is evicted", || succeeds(host.command(&["evict", other])).is_ok())?;
    }
    chainload_abilities::known_bug("D44", "two tiers", || node.publish(model).unwrap());
    wait_until("it is evicted", || evict(&node).is_ok())?;
    node.publish(model)?;
    assert_eq!(node.container("private")?.ask(SAME)?, "same");
    Ok(())
}
