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
    let steps = [
        ("pin", "two", true),
        ("unpin", "one", false),
        ("pin", "two", true),
        ("unpin", "three", false),
        ("pin", "two", true),
    ];
    for (command, name, stays_pinned) in steps {
        host.load(&model)?;
        host.must(&[command, &model])?;
        agent = host.power_off(agent).and_then(|()| host.agent(&["--node", name]))?;
        assert_eq!(is_pinned(&host, &model), stays_pinned, "as {name}");
    }
    host.power_off(agent)?;
    let flags = ["--node", "two", "--socket", "home/other", "--disk-size", "0"];
    let _agent = host.start(host.disk_agent(&flags), "home/other")?;
    assert!(host.must(&["ls", "--socket", "home/other"])?.contains("pinned"));
    Ok(())
}

#[test]
fn a_host_that_gets_its_former_name_back_keeps_what_it_was_told_under_the_other() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let host = Host::new()?;
    let boot = |name: &str| {
        let script = r#"hostname $1 && mkdir -p net/eth0/device && echo card >net/eth0/address &&
            mount --bind net /sys/class/net && exec "$0" agent"#;
        let mut agent = host.program(None, "unshare");
        agent.args(["--mount", "--uts", "sh", "-c", script, crate::BINARY, name]);
        host.start(agent, "home/socket")
    };
    let model = host.publish("m", &[CHUNK])?;
    for (name, command) in [("one", "pin"), ("two", "unpin"), ("one", "pin"), ("two", "unpin")] {
        let agent = boot(name)?;
        host.load(&model)?;
        assert_eq!(is_pinned(&host, &model), command == "unpin", "as {name}");
        host.must(&[command, &model])?;
        host.power_off(agent)?;
    }
    Ok(())
}

/// As two containers on the host's network do, with tiers of their own at one path.
#[test]
fn agents_that_differ_only_in_name_and_keep_their_own_tiers_do_not_undo_each_others_pins() -> Result<()> {
    let host = Host::new()?;
    let (model, ram) = (host.publish("m", &[CHUNK])?, host.path("home/ram"));
    for (name, command) in [("one", "pin"), ("two", "unpin")] {
        let agent = host.agent(&["--node", name])?;
        host.load(&model).and_then(|_| host.must(&[command, &model]))?;
        drop(agent);
        fs::rename(&ram, host.path(name))?;
    }
    fs::rename(host.path("one"), &ram)?;
    let _agent = host.agent(&["--node", "one"])?;
    assert!(is_pinned(&host, &model));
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

#[test]
fn no_backup_brings_an_evicted_copy_however_it_is_restored_and_though_evict_found_none() -> Result<()> {
    for (restore, restarts) in [("mv disk gone && mv old disk", false), ("cp -anT old disk", true)] {
        let host = Host::new()?;
        let (model, other) = (host.publish("m", &[CHUNK])?, host.publish("other", &[CHUNK])?);
        let shell = |script| assert!(host.program(None, "sh").args(["-c", script]).status().is_ok());
        let agent = host.boot(&[])?;
        [&model, &other].into_iter().try_for_each(|it| host.stage(it))?;
        host.power_off(agent)?;
        shell("cp -a disk old");
        [&model, &other]
            .into_iter()
            .try_for_each(|it| anyhow::Ok(fs::remove_dir_all(host.disk_folder(it)?)?))?;
        let agent = host.boot(&[])?;
        host.must(&["evict", &model, "--fleet"])?;
        let agent = (!restarts).then_some(agent);
        shell(restore);
        let _agent = agent.map_or_else(|| host.boot(&[]), Ok)?;
        chainload_lab::wait_until("the backup is taken up", || host.listed(&other).is_some())?;
        assert!(host.listed(&model).is_none(), "{restore}");
    }
    Ok(())
}

/// The first is the manual's procedure. The others keep neither modes nor dates, as a copy through a bucket does not.
#[test]
fn a_restored_node_keeps_every_later_command_whatever_the_backup_keeps_of_its_files() -> Result<()> {
    let bare = "mkdir old && tar -xmf backup -C old && find old -type f -exec chmod 644 {} +";
    for restore in [
        "rm -rf disk && tar -xf backup".to_owned(),
        format!("{bare} && rm -rf disk && mv old/disk disk"),
        format!("{bare} && cp -rfT old/disk disk"),
        format!("{bare} && rm -rf disk old/disk/cache/chainload-disk/folder.* && mv old/disk disk"),
    ] {
        let host = Host::new()?;
        let shell =
            |script| assert!(host.program(None, "sh").args(["-c", script]).status().unwrap().success());
        let [gone, kept, later] = ["gone", "kept", "later"].map(|it| host.publish(it, &[CHUNK]).unwrap());
        let agent = host.boot(&[])?;
        [&gone, &kept, &later].into_iter().try_for_each(|it| host.stage(it))?;
        host.must(&["pin", &gone]).and_then(|_| host.must(&["pin", &kept]))?;
        // With 1, it says that a folder changed meanwhile.
        shell("tar -cf backup disk || [ $? = 1 ]");
        for command in [["unpin", &gone], ["evict", &gone], ["pin", &later]] {
            host.must(&command)?;
        }
        host.power_off(agent)?;
        shell(&restore);
        let _agent = host.boot_without_storage(&[])?;
        let pins = [&gone, &kept, &later].map(|it| host.listed(it).map(|it| it.pinned));
        assert_eq!(pins, [None, Some(true), Some(true)], "{restore}");
        host.load(&kept)?;
    }
    Ok(())
}

#[test]
fn a_neighbours_disk_brings_neither_its_unpins_nor_its_evictions() -> Result<()> {
    let host = Host::new()?;
    let (pinned, cached) = (host.publish("pinned", &[CHUNK])?, host.publish("cached", &[CHUNK])?);
    let agent = host.boot(&[])?;
    [&pinned, &cached].into_iter().try_for_each(|model| host.load(model).map(drop))?;
    host.must(&["pin", &pinned])?;
    drop(agent);
    fs::remove_dir_all(host.path("disk"))?;
    let flags = ["--node", "neighbour", "--socket", "home/other", "--ram-dir", "home/other-ram"];
    let neighbour = host.start(host.disk_agent(&flags), "home/other")?;
    for (command, model) in [("unpin", &pinned), ("evict", &cached)] {
        host.must(&["run", "--socket", "home/other", model, "--", "true"])?;
        chainload_lab::wait_until("it obeys", || {
            host.must(&[command, model, "--socket", "home/other"]).is_ok()
        })?;
    }
    drop(neighbour);
    let _agent = host.boot(&[])?;
    assert!(is_pinned(&host, &pinned) && host.listed(&cached).is_some());
    host.must(&["unpin", &pinned]).map(drop)
}

#[test]
fn a_machine_with_a_new_name_and_card_keeps_its_pins_or_says_that_it_cannot_tell() -> Result<()> {
    for flags in ["", "--state-dir home/state"].into_iter().filter(|_| chainload_abilities::can_mount()) {
        let host = Host::new()?;
        let boot = |name: &str| {
            let script = r#"mkdir -p net/eth0/device && echo $1 >net/eth0/address &&
                mount --bind net /sys/class/net && exec "$0" agent --node $1 $2"#;
            let mut agent = host.program(None, "unshare");
            agent.args(["--mount", "sh", "-c", script, crate::BINARY, name, flags]);
            host.start(agent, "home/socket")
        };
        let (model, agent) = (host.publish("m", &[CHUNK])?, boot("one")?);
        host.load(&model)?;
        host.must(&["pin", &model])?;
        let _agent = host.power_off(agent).and_then(|()| boot("two"))?;
        let says_so = host.must(&["status"])?.contains("began with no pins");
        assert_eq!((is_pinned(&host, &model), says_so), (flags.is_empty(), !flags.is_empty()));
    }
    Ok(())
}

#[test]
fn old_commands_spare_what_is_newer_in_a_folder_with_no_stamp() -> Result<()> {
    let host = Host::new()?;
    let (pinned, cached) = (host.publish("pinned", &[CHUNK])?, host.publish("cached", &[CHUNK])?);
    let agent = host.agent(&[])?;
    host.must(&["unpin", &pinned, "--fleet"]).and_then(|_| host.must(&["evict", &cached, "--fleet"]))?;
    let agent = host.power_off(agent).and_then(|()| host.agent(&[]))?;
    host.load(&cached)?;
    drop(agent);
    let tier = host.path("home/ram/chainload-ram");
    let stamps =
        fs::read_dir(&tier)?.flatten().filter(|it| it.file_name().to_string_lossy().starts_with("folder."));
    stamps.map(|it| it.path()).try_for_each(fs::remove_file)?;
    fs::write(tier.join(format!("pin.{}.pinned", &pinned["pinned@".len()..])), "")?;
    let _agent = host.agent(&[])?;
    assert!(is_pinned(&host, &pinned) && host.listed(&cached).is_some());
    Ok(())
}

#[test]
fn commands_are_refused_and_change_nothing_while_only_an_old_copy_of_the_list_is_at_hand() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.boot(&[])?);
    host.load(&model)?;
    drop(agent);
    host.boot(&["--disk-size", "0"]).and_then(|_agent| host.must(&["pin", &model]))?;
    fs::rename(host.path("home/socket.state"), host.path("home/away"))?;
    let _agent = host.boot(&[])?;
    for command in ["pin", "unpin", "evict"] {
        assert!(host.fails(&[command, &model])?.contains("chainload forget"));
    }
    _ = fs::remove_dir_all(host.path("home/socket.state"));
    fs::rename(host.path("home/away"), host.path("home/socket.state"))?;
    chainload_lab::wait_until("the pin is back", || is_pinned(&host, &model))?;
    host.must(&["unpin", &model])?;
    Ok(())
}

#[test]
fn the_pins_and_disk_copies_of_55530738_carry_over() -> Result<()> {
    let (host, archive) =
        (Host::new()?, concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/pins-55530738.tar.gz"));
    assert!(host.program(None, "tar").args(["--no-same-owner", "-xzf", archive]).status()?.success());
    let (versions, _agent) = (fs::read_to_string(host.path("versions"))?, host.boot_without_storage(&[])?);
    let pins = Vec::from_iter(versions.lines().map(|it| host.listed(it).map(|it| it.pinned)));
    assert_eq!(pins, [Some(true), Some(false), None]);
    for model in versions.lines().take(2) {
        let weights = host.must(&["run", model, "--", "cat", "{}/weights"])?;
        assert_eq!(Some(weights.trim()), model.split('@').next());
        host.must(&["unpin", model])?;
    }
    Ok(())
}

#[test]
fn a_former_name_with_a_backup_of_the_disk_undoes_no_later_command() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.boot(&["--node", "one"])?);
    host.stage(&model).and_then(|_| host.must(&["pin", &model]))?;
    drop(agent);
    assert!(host.program(None, "cp").args(["-a", "disk", "old"]).status()?.success());
    let agent = host.boot(&["--node", "two"])?;
    host.must(&["unpin", &model]).and_then(|_| host.must(&["evict", &model]))?;
    host.power_off(agent)?;
    fs::remove_dir_all(host.path("disk")).and_then(|()| fs::rename(host.path("old"), host.path("disk")))?;
    let _agent = host.boot(&["--node", "one"])?;
    assert!(host.listed(&model).is_none());
    Ok(())
}
