//! Containers that mount only some of a volume, or mount something inside it.

use super::*;

#[test]
fn the_kubelet_can_unmount_a_sub_path_that_started_early() -> Result<()> {
    let Some(node) = Kubelet::new(&["--gate=binds"])? else { return Ok(()) };
    node.publish(&node.rig.model)?;
    let sub_path = node.bind("sub")?;
    let mut container = node.container_on(sub_path.clone(), "slave")?;
    node.rig.let_the_weights_go()?;
    assert_eq!(container.ask("diff -r $M $TRUTH/sub && echo same")?, "same");
    container.end()?;
    wait_until("a plain umount works", || unmount(&sub_path, UnmountFlags::empty()).is_ok())
}

#[test]
fn a_container_that_starts_late_on_a_sub_path_of_a_dead_gate_gets_no_answer() -> Result<()> {
    let Some(node) = Kubelet::new(&[])? else { return Ok(()) };
    node.publish(&node.rig.model)?;
    let sub_path = node.bind("sub")?;
    kill(&node.rig.gate()?)?;
    node.rig.let_the_weights_go()?;
    wait_until("it is mounted again", || node.told().matches("ModelMounted").count() == 2)?;
    if let Ok(mut container) = node.container_on(sub_path, "private") {
        let listed = container.ask("ls $M 2>/dev/null | wc -l");
        assert!(listed.is_err(), "it found {listed:?} files");
        await_death(container)?;
    }
    Ok(())
}

fn read_an_overridden_file(kind: &str, propagation: &str) -> Result<String> {
    let Some(node) = Kubelet::new(&[kind])? else { return Ok("0".into()) };
    node.publish(&node.rig.model)?;
    let (mut container, mut plain) = (node.container(propagation)?, node.container(propagation)?);
    container.ask("mount --bind $M/sub/empty $M/config.json && echo")?;
    node.rig.let_the_weights_go()?;
    wait_until("it has the real folder", || plain.ask("stat -fc %T $M").is_ok_and(|it| it == "tmpfs"))?;
    assert_eq!(container.ask("cmp $M/late.bin $TRUTH/late.bin && echo same")?, "same");
    container.ask("wc -c <$M/config.json")
}

#[test]
fn a_file_that_is_mounted_over_another_stays_there() -> Result<()> {
    assert_eq!(read_an_overridden_file(KINDS[0], "private")?, "0");
    Ok(())
}

#[test]
fn a_file_that_is_mounted_over_another_stays_there_with_host_to_container() -> Result<()> {
    for kind in KINDS {
        assert_eq!(read_an_overridden_file(kind, "slave")?, "0", "{kind}");
    }
    Ok(())
}
