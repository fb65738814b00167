//! Several volumes, of one pod or of two.

use super::*;

const BRIEFLY: Duration = Duration::from_millis(300);
/// It holds two versions of [`LARGE`] bytes, or one and the rig's model, but not three.
const SMALL_TIER: &str = "--ram-size=1400KB";
const LARGE: usize = 540_000;

fn queue(node: &Kubelet, model: &str) {
    assert!(node.publish_within(model, BRIEFLY).is_err());
}

#[test]
fn a_second_volume_at_one_target_is_refused() -> Result<()> {
    let Some(node) = Kubelet::new(&[])? else { return Ok(()) };
    node.publish(&node.rig.model)?;
    let other = node.rig.host.publish("other", &[10])?;
    assert!(node.publish(&other).unwrap_err().to_string().contains("another volume"));
    node.publish(&node.rig.model)
}

#[test]
fn neither_a_new_plugin_nor_a_failure_ends_a_container_for_another_volume() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    // As in a pod, it sees no other volume.
    let start = |node: &Kubelet| -> Result<Shell> {
        let mut container = node.publish(&node.rig.model).and_then(|()| node.container("private"))?;
        let all = format!("grep -o '{}[^ ]*' /proc/mounts", node.rig.host.path("kubelet/pods").display());
        container.ask(&format!("{all} | xargs umount -lc && echo")).map(|_| container)
    };
    let mut engine = start(&node)?;
    succeeds(node.rig.host.command(&["run", &node.rig.model, "--only=config.json", "--", "true"]))?;
    node.turn_to('a', "settings")?;
    node.only = Some("config.json");
    let mut router = start(&node)?;
    node.replace_plugin().and_then(|()| node.publish(&node.rig.model))?;
    assert_eq!(engine.ask("echo alive")?, "alive");
    kill(&node.rig.gate()?)?;
    await_death(engine)?;
    wait_until("an event says why", || node.told().contains("ModelFailed"))?;
    assert_eq!(router.ask("wc -c <$M/config.json")?, "9");
    Ok(())
}

#[test]
fn a_volume_keeps_its_room_from_a_queued_pod_through_a_failure_and_a_reboot() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[SMALL_TIER])? else { return Ok(()) };
    let other = node.rig.host.publish("other", &[2 * LARGE])?;
    node.publish(&node.rig.model)?;
    let (gate, target) = (node.rig.gate()?, node.target());
    node.turn_to('b', "model")?;
    queue(&node, &other);
    kill(&gate)?;
    node.rig.let_the_weights_go()?;
    wait_until("one is mounted", || node.told().matches("ModelMounted").count() == 2)?;
    assert!(!node.target().exists(), "the queued pod has taken the room");

    (node.plugin, node.rig.agent) = (None, None);
    node.turn_to('a', "model")?;
    kill(&node.guards())?;
    while unmount(&target, UnmountFlags::DETACH).is_ok() {}
    let flags = rustix::mount::MountFlags::empty();
    rustix::mount::mount("empty", node.rig.host.path("home/ram"), "tmpfs", flags, c"mode=755")?;
    node.replace_plugin().and_then(|()| node.rig.start_agent())?;
    node.turn_to('b', "model")?;
    queue(&node, &other);
    node.turn_to('a', "model")?;
    node.publish(&node.rig.model)
}

#[test]
fn two_pods_that_each_have_one_of_two_volumes_start_in_turn() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[SMALL_TIER])? else { return Ok(()) };
    let [w, x, y, z] = ["w", "x", "y", "z"].map(|name| node.rig.host.publish(name, &[LARGE]).unwrap());
    node.publish(&w)?;
    node.turn_to('b', "model").and_then(|()| node.publish(&x))?;
    node.turn_to('b', "draft")?;
    queue(&node, &y);
    node.turn_to('a', "draft").and_then(|()| node.publish(&z))?;
    ["draft", "model"]
        .into_iter()
        .try_for_each(|it| node.turn_to('a', it).and_then(|()| node.unpublish()))?;
    node.turn_to('b', "draft").and_then(|()| node.publish(&y))?;
    node.turn_to('b', "model").and_then(|()| node.publish(&x))?;
    assert_eq!(node.container("private")?.ask("cat $M/* | wc -c")?, LARGE.to_string());
    Ok(())
}

#[test]
fn a_pod_that_a_pin_keeps_out_does_not_keep_another_from_room_that_comes_free() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[SMALL_TIER])? else { return Ok(()) };
    let sizes = [("p", LARGE), ("l", LARGE), ("s", 10), ("h", 2 * LARGE), ("w", LARGE)];
    let [pinned, leased, small, huge, wanted] =
        sizes.map(|(name, size)| node.rig.host.publish(name, &[size]).unwrap());
    node.rig.host.load(&pinned)?;
    succeeds(node.rig.host.command(&["pin", &pinned]))?;
    let mut reader = Shell::start(node.rig.host.command(&["run", &leased, "--", "sh"]))?;
    reader.ask("echo")?;
    node.publish(&small)?;
    node.turn_to('a', "draft")?;
    queue(&node, &huge);
    node.turn_to('b', "model")?;
    queue(&node, &wanted);
    wait_until("both have long been blocked", || node.told().contains("ModelWaiting"))?;
    reader.end()?;
    node.publish(&wanted)
}

#[test]
fn a_name_that_can_move_is_refused_unless_the_pod_is_a_whole_replica() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    succeeds(node.rig.host.command(&["tag", &node.rig.model, "prod"]))?;
    assert!(node.publish("m:prod").unwrap_err().to_string().contains("wholeReplica"));
    assert!(!node.target().exists());
    node.is_whole_replica = true;
    node.publish("m:prod").and_then(|()| node.rig.let_the_weights_go())?;
    assert_eq!(node.container("private")?.ask(SAME)?, "same");
    Ok(())
}

/// As in a namespace that is being deleted.
#[test]
fn an_event_that_is_forbidden_does_not_hold_up_another_pods() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    fs::write(node.rig.host.path("forbidden"), "")?;
    node.publish(&node.rig.model)?;
    node.turn_to('b', "model").and_then(|()| node.publish(&node.rig.model))?;
    wait_until("the second is posted", || node.told().contains(r#"-b""#))?;
    assert_eq!(node.told().matches("ModelMounted").count(), 2, "the first was tried again");
    Ok(())
}
