//! The list of pins among other nodes, backups and earlier releases.

use std::fs;

use anyhow::Result;

use super::{Host, pins::is_pinned};
use crate::local::CHUNK;

const OWNER: &str = "home/socket.state/owner";

/// A clone, a container on the same host, or a machine that mounts the same folder.
#[test]
fn another_agent_in_a_state_folder_loads_but_neither_gets_nor_changes_its_pins() -> Result<()> {
    for (name, socket) in [("two", "home/socket"), ("one", "home/other")] {
        let (host, state) = (Host::new()?, "--state-dir=home/state");
        let (model, agent) = (host.publish("m", &[CHUNK])?, host.agent(&[state, "--node=one"])?);
        host.load(&model).and_then(|_| host.must(&["pin", &model]))?;
        host.power_off(agent)?;

        let other =
            host.start(host.command(&["agent", state, "--node", name, "--socket", socket]), socket)?;
        host.must(&["run", "--socket", socket, &model, "--", "true"])?;
        assert!(!host.must(&["ls", "--socket", socket])?.contains("pinned"));
        for command in [&["pin", &model][..], &["unpin", &model], &["evict", &model], &["forget"]] {
            assert!(host.fails(&[command, &["--socket", socket]].concat())?.contains("belongs to node one"));
        }
        assert!(host.must(&["status", "--socket", socket])?.contains("belongs to node one"));
        let _agent = host.power_off(other).and_then(|()| host.agent(&[state, "--node=one"]))?;
        assert!(is_pinned(&host, &model));
    }
    Ok(())
}

#[test]
fn a_renamed_node_is_handed_its_pins_and_a_former_name_brings_none_back() -> Result<()> {
    let host = Host::new()?;
    let (model, mut agent) = (host.publish("m", &[CHUNK])?, host.agent(&["--node", "one"])?);
    for (command, name) in [("pin", "two"), ("unpin", "one"), ("pin", "three"), ("unpin", "two")] {
        host.load(&model).and_then(|_| host.must(&[command, &model]))?;
        agent = host.power_off(agent).and_then(|()| host.agent(&["--node", name]))?;
        assert!(host.fails(&["forget"])?.contains(OWNER) && !is_pinned(&host, &model));
        fs::remove_file(host.path(OWNER))?;
        chainload_lab::wait_until("it owns the folder", || {
            host.must(&["evict", &model, "--fleet"]).is_ok() || is_pinned(&host, &model)
        })?;
        assert_eq!(is_pinned(&host, &model), command == "pin", "as {name}");
    }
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
    let (list, old) = (host.path("home/socket.state/pins.json"), host.path("home/old"));
    host.load(&model)?;
    fs::copy(&list, &old)?;
    host.must(&["pin", &model])?;
    drop(agent);
    host.shell("rm home/socket.state/spare-*.json disk/cache/state/spare-*.json")?;
    fs::rename(&list, host.path("home/away")).and_then(|()| fs::rename(old, &list))?;
    let _agent = host.boot(&[])?;
    for command in ["pin", "unpin", "evict"] {
        assert!(host.fails(&[command, &model])?.contains("chainload forget"));
    }
    fs::rename(host.path("home/away"), list)?;
    chainload_lab::wait_until("the pin is back", || is_pinned(&host, &model))?;
    host.must(&["unpin", &model])?;
    Ok(())
}

#[test]
fn the_pins_and_disk_copies_of_55530738_carry_over() -> Result<()> {
    check_carry_over("55530738")
}

#[test]
fn the_pins_and_disk_copies_of_0_3_0_carry_over() -> Result<()> {
    check_carry_over("0.3.0")
}

fn check_carry_over(release: &str) -> Result<()> {
    let (host, archive) =
        (Host::new()?, &format!("{}/tests/fixtures/pins-{release}.tar.gz", env!("CARGO_MANIFEST_DIR")));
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
    fs::remove_file(host.path(OWNER))?;
    let agent = host.boot(&["--node", "two"])?;
    host.must(&["unpin", &model]).and_then(|_| host.must(&["evict", &model]))?;
    host.power_off(agent)?;
    fs::remove_dir_all(host.path("disk")).and_then(|()| fs::rename(host.path("old"), host.path("disk")))?;
    fs::remove_file(host.path(OWNER))?;
    let _agent = host.boot(&["--node", "one"])?;
    assert!(host.listed(&model).is_none());
    Ok(())
}
