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
    let listed =
        node.container_on(sub_path, "private").and_then(|mut it| it.ask("ls $M 2>/dev/null | wc -l"));
    assert!(listed.is_err(), "it found {listed:?} files");
    Ok(())
}

fn read_an_overridden_file(propagation: &str) -> Result<String> {
    let Some(node) = Kubelet::new(&[])? else { return Ok("0".into()) };
    node.publish(&node.rig.model)?;
    let (mut container, mut plain) = (node.container(propagation)?, node.container(propagation)?);
    container.ask("mount --bind $M/sub/empty $M/config.json && echo")?;
    node.rig.let_the_weights_go()?;
    wait_until("it has the real folder", || plain.ask("stat -fc %T $M").is_ok_and(|it| it == "tmpfs"))?;
    container.ask("wc -c <$M/config.json")
}

#[test]
fn a_file_that_is_mounted_over_another_stays_there() -> Result<()> {
    assert_eq!(read_an_overridden_file("private")?, "0");
    Ok(())
}

#[test]
fn a_file_that_is_mounted_over_another_stays_there_with_host_to_container() {
    if chainload_abilities::has_fuse() {
        let size = read_an_overridden_file("slave").unwrap();
        chainload_abilities::known_bug("V3a", "it is hidden", || assert_eq!(size, "0", "it is hidden"));
    }
}
