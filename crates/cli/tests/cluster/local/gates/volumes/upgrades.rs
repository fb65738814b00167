//! Volumes under the agents and plug-ins of other builds.

use std::fs::File;

use super::*;

#[test]
#[ignore = "scripts/test-upgrade runs it with a release"]
fn a_volume_of_a_release_carries_over_under_its_container() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    let change_to = |node: &mut Kubelet, binary: &str| {
        (node.plugin, node.rig.agent, node.rig.host.binary) = (None, None, File::open(binary)?);
        node.rig.start_agent().and_then(|()| node.replace_plugin())
    };
    // Until 0.4.0 every volume started early, and none could say so.
    node.is_early = false;
    // No release starts on a tier that this build has had.
    node.rig.agent = None;
    fs::remove_dir_all(node.rig.host.path("home/ram"))?;
    change_to(&mut node, &std::env::var("CHAINLOAD_TEST_OLD_BINARY")?)?;
    succeeds(node.rig.host.command(&["tag", &node.rig.model, "prod"]))?;
    node.publish("m:prod")?;
    let mut container = node.container("private")?;
    change_to(&mut node, crate::BINARY)?;
    node.publish("m:prod")?;
    node.rig.let_the_weights_go()?;
    assert_eq!(container.ask(SAME)?, "same");
    wait_until("the load is over", || evict(&node).unwrap_err().to_string().contains("pod team/server"))?;
    assert_eq!(container.ask(SAME)?, "same");
    node.unpublish()?;
    wait_until("it is evicted", || evict(&node).is_ok())
}
