//! A volume with the attribute `only`.

use super::*;

const LISTING: &str = "cd $M && find . ! -type d | sort | xargs; cd /";

#[test]
fn a_part_starts_early_shows_only_its_files_and_outlives_the_plugin_and_its_gate() -> Result<()> {
    for propagation in ["private", "slave"] {
        let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
        node.only = Some("late.*,config.json");
        node.publish(&node.rig.model)?;
        let mut container = node.container(propagation)?;
        // A pod sees no tier, so a link into one would lead nowhere.
        container.ask(&format!("mount -t tmpfs none {} && echo", node.rig.host.path("home").display()))?;
        assert_eq!(container.ask(LISTING)?, "./config.json ./late.bin");
        let (waiter, gate) = (container.begin("cmp $M/late.bin $TRUTH/late.bin")?, node.rig.gate()?);
        node.plugin = None;
        node.rig.let_the_weights_go()?;
        wait_until("the gate has stepped aside", || has_stepped_aside(gate[0]))?;
        let same = "cmp $M/late.bin $TRUTH/late.bin && echo same";
        assert_eq!(container.ask(&format!("wait {waiter} && {same}"))?, "same");

        node.replace_plugin()?;
        wait_until("it has the real files", || {
            container.ask("stat -fc %T $M").is_ok_and(|it| it == "tmpfs")
        })?;
        kill(&gate)?;
        wait_until("the guard has let the gate go", || node.guards_of_gates().is_empty())?;
        assert_eq!([container.ask(LISTING)?, container.ask(same)?], ["./config.json ./late.bin", "same"]);
        assert_eq!(container.ask("findmnt -Rlno VFS-OPTIONS $M | cut -c-2 | sort -u | xargs")?, "ro");
        assert!(evict(&node).unwrap_err().to_string().contains("pod team/server"));
        node.unpublish().and_then(|()| evict(&node))?;
        assert!(!node.told().contains("ModelFailed"));
    }
    Ok(())
}

#[test]
fn no_job_goes_on_in_a_part_whose_gate_and_plugin_are_killed() -> Result<()> {
    let Some(mut node) = Kubelet::new(&[])? else { return Ok(()) };
    node.only = Some("late.bin");
    assert_no_job_goes_on(node, |node| {
        node.plugin = None;
        Ok(())
    })
}

#[test]
fn a_part_names_a_pattern_that_matches_nothing_and_without_passthrough_waits_for_its_files() -> Result<()> {
    let Some(mut node) = Kubelet::new(&["--gate=binds"])? else { return Ok(()) };
    node.only = Some("*.gguf");
    assert!(node.publish(&node.rig.model).unwrap_err().to_string().contains("*.gguf"));
    node.only = Some("late.bin");
    node.unpublish()?;
    wait_until("it says why it waits", || {
        assert!(node.publish_within(&node.rig.model, Duration::from_millis(300)).is_err());
        node.told().contains("Linux 6.9")
    })?;
    node.rig.let_the_weights_go()?;
    node.publish(&node.rig.model)?;
    assert_eq!(
        node.container("private")?.ask(&format!("cmp $M/late.bin $TRUTH/late.bin && {LISTING}"))?,
        "./late.bin"
    );
    Ok(())
}
