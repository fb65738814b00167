//! Copies of the list of pins that have gone separate ways.

use std::fs;

use anyhow::Result;

use super::{Host, pins::is_pinned};
use crate::local::CHUNK;

#[test]
fn what_each_copy_was_told_while_the_other_was_away_holds() -> Result<()> {
    let host = Host::new()?;
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|it| host.publish(it, &[CHUNK]));
    let (models, agent) = ([a?, b?, c?, d?], host.boot(&[])?);
    models.iter().try_for_each(|model| host.load(model).map(drop))?;
    models[..2].iter().try_for_each(|model| host.must(&["pin", model]).map(drop))?;
    drop(agent);
    let move_pin = |flags: &[&str], from: &str, to: &str| {
        let agent = host.boot(flags)?;
        host.must(&["unpin", from]).and_then(|_| host.must(&["pin", to]))?;
        // Or memory would show that the next agent's list is old, and that agent would refuse commands.
        host.power_off(agent)
    };
    move_pin(&["--disk-size", "0"], &models[0], &models[2])?;
    let (spare, away) = (host.path("home/socket.state"), host.path("home/away"));
    fs::rename(&spare, &away)?;
    move_pin(&[], &models[1], &models[3])?;
    fs::remove_dir_all(&spare).and_then(|()| fs::rename(&away, &spare))?;
    for _ in 0..2 {
        let _agent = host.boot(&[])?;
        assert_eq!(models.each_ref().map(|model| is_pinned(&host, model)), [false, false, true, true]);
    }
    Ok(())
}

#[test]
fn an_agent_that_gave_its_disk_to_another_no_longer_reaches_that_ones_pins() -> Result<()> {
    let (host, state) = (Host::new()?, ["--state-dir", "home/state"]);
    let giver = |flags: &[&str]| {
        let own = ["--socket", "home/other", "--ram-dir", "home/other-ram"];
        host.start(host.disk_agent(&[&state[..], &own, flags].concat()), "home/other")
    };
    let model = host.publish("m", &[CHUNK])?;
    drop(giver(&[])?);
    let agent = host.boot(&state)?;
    host.load(&model)?;
    host.must(&["pin", &model])?;
    drop(agent);

    let agent = giver(&["--disk-size", "0"])?;
    host.must(&["run", "--socket", "home/other", &model, "--", "true"])?;
    for command in ["pin", "unpin"].repeat(2) {
        host.must(&[command, &model, "--socket", "home/other"])?;
    }
    drop(agent);
    let _agent = host.boot(&state)?;
    assert!(is_pinned(&host, &model));
    Ok(())
}

#[test]
fn an_unpin_reaches_a_disk_of_0_2_0_that_comes_later() -> Result<()> {
    let host = Host::new()?;
    let (kept, undone) = (host.publish("kept", &[CHUNK])?, host.publish("undone", &[CHUNK])?);
    host.folder("disk", 0o755).and_then(|_| host.folder("disk/cache", 0o755))?;
    let tier = host.folder("disk/cache/chainload-disk", 0o700)?;
    for (name, digest) in [&kept, &undone].map(|it| it.split_once('@').expect("it is exact")) {
        fs::write(tier.join(format!("pin.{digest}.{name}")), "")?;
    }
    let agent = host.agent(&[])?;
    host.load(&undone)?;
    host.must(&["unpin", &undone])?;
    drop(agent);
    let _agent = host.boot(&[])?;
    assert_eq!([&kept, &undone].map(|model| is_pinned(&host, model)), [true, false]);
    Ok(())
}

#[test]
fn a_node_with_no_disk_keeps_its_pins_through_reboots_under_other_names_and_at_another_socket() -> Result<()>
{
    let host = Host::new()?;
    let (model, mut agent) = (host.publish("m", &[CHUNK])?, host.agent(&["--node", "one"])?);
    for (command, name) in [("pin", "two"), ("unpin", "one"), ("pin", "two")] {
        host.load(&model)?;
        host.must(&[command, &model])?;
        agent = host.power_off(agent).and_then(|()| host.agent(&["--node", name]))?;
        assert_eq!(is_pinned(&host, &model), command == "pin", "as {name}");
    }
    host.power_off(agent)?;
    let flags = ["--node", "two", "--socket", "home/other", "--disk-size", "0"];
    let _agent = host.start(host.disk_agent(&flags), "home/other")?;
    assert!(host.must(&["ls", "--socket", "home/other"])?.contains("pinned"));
    Ok(())
}

#[test]
fn a_second_agent_of_the_same_name_on_a_machine_inherits_nothing() -> Result<()> {
    let host = Host::new()?;
    let (model, _first) = (host.publish("m", &[CHUNK])?, host.agent(&[])?);
    host.load(&model)?;
    host.must(&["pin", &model])?;
    let flags = ["--socket", "home/other", "--ram-dir", "home/other-ram", "--disk-size", "0"];
    let _second = host.start(host.disk_agent(&flags), "home/other")?;
    assert!(!host.must(&["ls", "--socket", "home/other"])?.contains("pinned"));
    Ok(())
}

#[test]
fn machines_that_share_a_state_folder_and_a_socket_path_do_not_undo_each_others_pins() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let host = Host::new()?;
    let boot = |name: &str| {
        let script = r#"echo $1 >id && mount --bind id /etc/machine-id && exec "$0" agent --node $1 --state-dir home/state"#;
        let mut agent = host.program(None, "unshare");
        agent.args(["--mount", "sh", "-c", script, crate::BINARY, name]);
        host.start(agent, "home/socket")
    };
    let model = host.publish("m", &[CHUNK])?;
    for (name, was_pinned, command) in
        [("one", false, "pin"), ("two", false, "unpin"), ("one", true, "pin"), ("two", false, "pin")]
    {
        let agent = boot(name)?;
        host.load(&model)?;
        assert_eq!(is_pinned(&host, &model), was_pinned, "on {name}");
        host.must(&[command, &model])?;
        host.power_off(agent)?;
    }
    Ok(())
}

#[test]
fn containers_with_one_machine_id_and_one_state_folder_lose_no_pin() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    for card in ["none", "device"] {
        let host = Host::new()?;
        let boot = |name: &str| {
            let script = r#"hostname $1 && mkdir -p net/eth0/$2 && echo $1 >net/eth0/address &&
                mount --bind net /sys/class/net && exec "$0" agent --state-dir home/state"#;
            let mut agent = host.program(None, "unshare");
            agent.args(["--mount", "--uts", "sh", "-c", script, crate::BINARY, name, card]);
            host.start(agent, "home/socket")
        };
        // With no card, the second may as well be the first, made anew.
        let (model, inherits) = (host.publish("m", &[CHUNK])?, card == "none");
        for (name, was_pinned, command) in
            [("one", false, "pin"), ("two", inherits, "unpin"), ("one", true, "pin"), ("two", false, "pin")]
        {
            let agent = boot(name)?;
            host.load(&model)?;
            assert_eq!(is_pinned(&host, &model), was_pinned, "on {name}, with {card}");
            host.must(&[command, &model])?;
            host.power_off(agent)?;
        }
    }
    Ok(())
}

#[test]
fn a_disk_that_comes_back_old_brings_no_evicted_copy() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.boot(&[])?);
    host.stage(&model)?;
    assert!(host.program(None, "cp").args(["-a", "disk", "old"]).status()?.success());
    host.must(&["evict", &model])?;
    host.power_off(agent)?;
    fs::remove_dir_all(host.path("disk")).and_then(|()| fs::rename(host.path("old"), host.path("disk")))?;
    let _agent = host.boot(&[])?;
    assert!(host.listed(&model).is_none());
    Ok(())
}
