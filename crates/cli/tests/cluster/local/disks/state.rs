//! What a node has confirmed is one state, which outlasts the loss of any one place.

use std::fs;

use anyhow::{Result, ensure};
use chainload_lab::wait_until;
use chainload_model::Digest;
use serde_json::Value;

use super::{Host, pins::is_pinned, volume::keep_mounts_private};
use crate::{cli::Background, local::CHUNK};

const STATE: &str = "--state-dir=home/state";
const MEMBER: [&str; 3] = [STATE, "--registry-dir=home/registry", "--secret-file=home/secret"];

impl Host {
    pub(super) fn shell(&self, script: &str) -> Result<()> {
        ensure!(self.program(None, "sh").args(["-c", script]).status()?.success(), "{script}");
        Ok(())
    }

    fn declare(&self, model: &str) -> Result<()> {
        fs::write(self.path("models.toml"), format!("[[models]]\nmodel = '{model}'\npin = true"))?;
        self.must(&["apply", "models.toml", "--timeout=100"]).map(drop)
    }

    /// Puts the state folder that is `away` in the place of the one that this agent has.
    fn mount_state(&self, pid: u32) -> Result<()> {
        self.shell(&format!(
            "kill -STOP {pid} && mv home/state beneath && mv away home/state && kill -CONT {pid}"
        ))
    }

    fn await_pin(&self, model: &str) -> Result<()> {
        wait_until("it is staged and pinned", || self.listed(model).is_some_and(|it| it.pinned && it.ready))
    }
}

#[test]
fn pins_unpins_and_declarations_outlast_the_loss_or_restore_of_either_folder() -> Result<()> {
    for harm in [
        "rm -r home/state",
        "rm -r home/state && mv old/state home",
        "rm -rf disk",
        "rm -rf disk && mv old/disk .",
        "rm -rf disk && echo >>home/state/pins.json",
        "rm -rf disk && mv home/state/pins.json old && rm -r home/state/* && mv old/pins.json home/state",
    ] {
        let host = Host::new()?;
        let [kept, undone, declared] = ["a", "b", "c"].map(|it| host.publish(it, &[CHUNK]).unwrap());
        let agent = host.boot(&[STATE])?;
        [&kept, &undone].into_iter().try_for_each(|it| host.load(it).map(drop))?;
        host.must(&["pin", &undone])?;
        drop(agent);
        host.shell("mkdir old && cp -a disk home/state old")?;
        let agent = host.boot(&[STATE])?;
        host.must(&["pin", &kept]).and_then(|_| host.must(&["unpin", &undone]))?;
        host.declare(&declared)?;
        host.power_off(agent).and_then(|()| host.shell(harm))?;
        let _agent = host.boot(&[STATE])?;
        assert_eq!([&kept, &undone].map(|it| is_pinned(&host, it)), [true, false], "{harm}");
        host.await_pin(&declared)?;
        host.must(&["unpin", &kept])?;
    }
    Ok(())
}

#[test]
fn an_agent_with_no_registry_confirms_no_rollout_that_it_cannot_keep() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("m", &[CHUNK])?, host.agent(&[STATE])?);
    host.shell("rm home/state/pins.json.next && mkdir home/state/pins.json.next")?;
    assert!(host.fails(&["prefetch", &model])?.contains("cannot write"));
    assert!(!host.must(&["status"])?.contains("m@"));
    Ok(())
}

#[test]
fn pin_is_refused_on_an_overlay_and_through_a_link_to_tmp() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    keep_mounts_private()?;
    let (host, scratch) = (Host::new()?, tempfile::TempDir::new_in("/tmp")?);
    let (model, lasting) = (host.publish("m", &[CHUNK])?, tempfile::TempDir::new_in("/var/tmp")?);
    let [root, link] = ["root", "link"].map(|it| lasting.path().join(it));
    std::os::unix::fs::symlink(scratch.path(), &link).and_then(|()| fs::create_dir(&root))?;
    host.shell(&format!(
        "mkdir lower upper work && mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work root {}",
        root.display()
    ))?;
    for folder in [&root, &link] {
        let mut agent = host.command(&["agent", &format!("--state-dir={}/state", folder.display())]);
        agent.env_remove("CHAINLOAD_ALLOW_VOLATILE_PINS");
        let agent = host.start(agent, "home/socket")?;
        host.load(&model)?;
        assert!(host.fails(&["pin", &model])?.contains("a reboot would lose"), "{folder:?}");
        host.power_off(agent)?;
    }
    host.shell(&format!("umount {}", root.display()))
}

/// It had no spares and no notes, and with default flags in a container it kept everything under `--disk-dir`.
#[test]
fn what_0_4_0_kept_under_the_disk_tier_is_moved_under_a_live_reader() -> Result<()> {
    let host = Host::new()?;
    fs::write(host.path("secret"), "a secret, which is quite long enough for a fleet")?;
    host.shell("chmod 600 secret")?;
    let flags = ["--registry-dir=home/registry", "--secret-file=secret"];
    let [kept, declared] = ["a", "b"].map(|it| host.publish(it, &[CHUNK]).unwrap());
    let agent = host.boot(&flags)?;
    host.load(&kept)?;
    host.must(&["unpin", &kept, "--fleet"]).and_then(|_| host.must(&["pin", &kept]))?;
    host.declare(&declared)?;
    let _reader = crate::cli::Background::start(&mut host.command(&["run", &kept, "--", "sleep", "600"]))?;
    wait_until("it is leased", || host.listed(&kept).is_some_and(|it| it.leased))?;
    drop(agent);

    let text = fs::read_to_string(host.path("home/socket.state/pins.json"))?;
    let mut list: serde_json::Map<String, Value> = serde_json::from_str(text.lines().nth(1).unwrap())?;
    let (notes, _) = (list.remove("notes").unwrap(), list.remove("number"));
    host.shell("mv home/socket.state/owner disk/cache/state && rm -r home/socket.state home/registry disk/cache/state/spare-*")?;
    let json = serde_json::to_string(&list)?;
    fs::write(
        host.path("disk/cache/state/pins.json"),
        format!("\"{}\"\n{json}", Digest::of(json.as_bytes())),
    )?;
    for name in ["record", "obeyed"] {
        fs::write(host.path("disk/cache/state").join(name), notes[name].as_str().unwrap())?;
    }

    let agent = host.boot(&flags)?;
    wait_until("the record is put back", || {
        host.ask(&["status"]).is_ok_and(|it| String::from_utf8_lossy(&it.stdout).contains("staged on 1 of 1"))
    })?;
    assert!(host.listed(&kept).is_some_and(|it| it.pinned && it.leased));
    drop((agent, _reader));
    host.shell("rm -rf disk home/registry")?;
    let _agent = host.boot(&flags)?;
    wait_until("it is declared", || {
        host.ask(&["status"]).is_ok_and(|it| String::from_utf8_lossy(&it.stdout).contains("staged on 1 of 1"))
    })?;
    assert!(is_pinned(&host, &kept) && is_pinned(&host, &declared));
    Ok(())
}

#[test]
fn a_disk_that_is_restored_after_forget_gives_up_what_was_evicted_and_fails_no_command() -> Result<()> {
    let host = Host::new()?;
    let ([kept, gone], agent) = (["a", "b"].map(|it| host.publish(it, &[CHUNK]).unwrap()), host.boot(&[])?);
    [&kept, &gone].into_iter().try_for_each(|it| host.stage(it))?;
    host.must(&["pin", &kept])?;
    host.power_off(agent).and_then(|()| host.shell("mv disk old"))?;
    let agent = host.agent(&[])?;
    host.must(&["forget"]).and_then(|_| host.must(&["evict", &gone, "--fleet"]))?;
    host.power_off(agent).and_then(|()| host.shell("rm -rf disk && mv old disk"))?;
    let _agent = host.boot(&[])?;
    assert!(host.listed(&gone).is_none() && is_pinned(&host, &kept));
    host.must(&["unpin", &kept]).map(drop)
}

#[test]
fn a_state_folder_that_is_mounted_late_keeps_its_pins_and_gains_those_from_meanwhile() -> Result<()> {
    let host = Host::new()?;
    let ([early, late, other], agent) =
        (["a", "b", "c"].map(|it| host.publish(it, &[CHUNK]).unwrap()), host.agent(&[STATE])?);
    host.load(&early).and_then(|_| host.must(&["pin", &early]))?;
    host.power_off(agent).and_then(|()| host.shell("rm -rf home/socket.state && mv home/state away"))?;
    let agent = host.agent(&[STATE])?;
    host.must(&["evict", &other, "--fleet"])?;
    host.load(&late).and_then(|_| host.must(&["pin", &late]))?;
    host.mount_state(agent.0.id())?;
    wait_until("it is back", || is_pinned(&host, &early) && host.must(&["pin", &late]).is_ok())?;
    let _agent = host.power_off(agent).and_then(|()| host.agent(&[STATE]))?;
    assert!(is_pinned(&host, &early) && is_pinned(&host, &late));
    Ok(())
}

#[test]
fn a_restart_before_a_late_mount_loses_no_pin_and_fails_no_command() -> Result<()> {
    let host = Host::new()?;
    let ([early, late], agent) =
        (["a", "b"].map(|it| host.publish(it, &[CHUNK]).unwrap()), host.agent(&[STATE])?);
    host.load(&early).and_then(|_| host.must(&["pin", &early]))?;
    host.power_off(agent).and_then(|()| host.shell("rm -rf home/socket.state && mv home/state away"))?;
    let agent = host.agent(&[STATE])?;
    host.load(&late).and_then(|_| host.must(&["pin", &late]))?;
    drop(agent);
    let agent = host.agent(&[STATE])?;
    host.mount_state(agent.0.id())?;
    wait_until("it is back", || is_pinned(&host, &early))?;
    host.must(&["pin", &early])?;
    let _agent = host.power_off(agent).and_then(|()| host.agent(&[STATE]))?;
    assert!(is_pinned(&host, &early) && is_pinned(&host, &late));
    Ok(())
}

#[test]
fn an_unpin_from_before_a_late_mount_stands() -> Result<()> {
    let host = Host::new()?;
    let ([kept, freed], agent) =
        (["a", "b"].map(|it| host.publish(it, &[CHUNK]).unwrap()), host.agent(&[STATE])?);
    for model in [&kept, &freed] {
        host.load(model).and_then(|_| host.must(&["pin", model]))?;
    }
    host.power_off(agent).and_then(|()| host.shell("rm -rf home/socket.state && mv home/state away"))?;
    let agent = host.agent(&[STATE])?;
    host.load(&freed).and_then(|_| host.must(&["unpin", &freed]))?;
    host.mount_state(agent.0.id())?;
    wait_until("it is back", || is_pinned(&host, &kept))?;
    assert!(!is_pinned(&host, &freed), "pinned again");
    let _agent = host.power_off(agent).and_then(|()| host.agent(&[STATE]))?;
    assert!(is_pinned(&host, &kept) && !is_pinned(&host, &freed));
    Ok(())
}

fn has_stored_pin(host: &Host, model: &str) -> bool {
    let stored = fs::read_to_string(host.path("home/state/pins.json")).unwrap();
    let list: Value = serde_json::from_str(stored.lines().nth(1).unwrap()).unwrap();
    list["commands"][model.split_once('@').unwrap().1][1].is_string()
}

/// With a pin, and a registry.
fn member() -> Result<(Host, String, Background)> {
    let host = Host::new()?;
    host.shell(
        "mkdir home/registry && head -c 32 /dev/urandom | base64 > home/secret && chmod 600 home/secret",
    )?;
    let (model, agent) = (host.publish("a", &[CHUNK])?, host.agent(&MEMBER)?);
    host.load(&model).and_then(|_| host.must(&["pin", &model]))?;
    host.must(&["status"])?;
    Ok((host, model, agent))
}

#[test]
fn a_fleets_unpin_from_before_a_late_mount_stands() -> Result<()> {
    let (host, model, agent) = member()?;
    let kept = host.publish("b", &[CHUNK])?;
    host.power_off(agent).and_then(|()| host.shell("rm -rf home/socket.state && mv home/state away"))?;
    let agent = host.agent(&MEMBER)?;
    host.load(&model).and_then(|_| host.load(&kept)).and_then(|_| host.must(&["pin", &kept]))?;
    wait_until("it is unpinned", || host.must(&["unpin", &model, "--fleet"]).is_ok())?;
    // Until nothing else is left to make it look at the record.
    std::thread::sleep(std::time::Duration::from_secs(2));
    host.mount_state(agent.0.id())?;
    wait_until("it is back", || has_stored_pin(&host, &kept))?;
    wait_until("it is unpinned again", || !has_stored_pin(&host, &model))
}

#[test]
fn a_late_mount_brings_back_no_pin_whose_end_the_registry_has_missed() -> Result<()> {
    let (host, model, agent) = member()?;
    wait_until("it is copied", || host.shell("grep -qr local/ home/registry/record").is_ok())?;
    host.shell("cp -r home/registry/record backup").and_then(|()| host.must(&["unpin", &model]))?;
    host.power_off(agent).and_then(|()| host.shell("rm -rf home/socket.state && mv home/state away"))?;
    host.shell("rm -r home/registry/record && mv backup home/registry/record")?;
    let agent = host.agent(&MEMBER)?;
    wait_until("it has the registry's copy", || is_pinned(&host, &model))?;
    let before = fs::read(host.path("away/pins.json"))?;
    host.mount_state(agent.0.id())?;
    wait_until("it is back", || fs::read(host.path("home/state/pins.json")).is_ok_and(|it| it != before))?;
    assert!(!has_stored_pin(&host, &model), "pinned again");
    wait_until("it is not listed as pinned", || !is_pinned(&host, &model))
}

/// Whether it has the pin that was ended after the rebuild, and the one that was given.
fn restored_from_before_a_rebuild(flags: &[&str]) -> Result<[bool; 2]> {
    let host = Host::new()?;
    let ([ended, later], agent) =
        (["a", "b"].map(|it| host.publish(it, &[CHUNK]).unwrap()), host.agent(flags)?);
    host.load(&ended).and_then(|_| host.must(&["pin", &ended]))?;
    host.power_off(agent)
        .and_then(|()| host.shell("rm -rf disk home/socket.state && mv home/state backup"))?;
    let agent = host.agent(flags)?;
    [&ended, &later].into_iter().try_for_each(|it| host.load(it).map(drop))?;
    host.must(&["pin", &later]).and_then(|_| host.must(&["unpin", &ended]))?;
    host.power_off(agent).and_then(|()| host.shell("rm -r home/state && mv backup home/state"))?;
    let _agent = host.agent(flags)?;
    host.must(&["status"]).map(|_| [&ended, &later].map(|it| is_pinned(&host, it)))
}

#[test]
fn a_backup_from_before_a_rebuild_undoes_no_later_command() -> Result<()> {
    for flags in [&[STATE][..], &[STATE, "--disk-dir=disk", "--disk-size=64MB"]] {
        assert_eq!(restored_from_before_a_rebuild(flags)?, [false, true], "{flags:?}");
    }
    Ok(())
}

#[test]
fn a_disk_from_before_a_rebuild_brings_back_no_earlier_declaration() -> Result<()> {
    let host = Host::new()?;
    let ([earlier, later], agent) =
        (["a", "b"].map(|it| host.publish(it, &[CHUNK]).unwrap()), host.boot(&[STATE])?);
    host.declare(&earlier).and_then(|()| host.power_off(agent))?;
    host.shell("rm -rf home/socket.state home/state && mv disk backup")?;
    let agent = host.boot(&[STATE])?;
    host.declare(&later).and_then(|()| host.power_off(agent))?;
    host.shell("rm -rf disk && mv backup disk")?;
    let _agent = host.boot(&[STATE])?;
    let is_staged = |it: &String| host.listed(it).is_some_and(|it| it.ready && it.pinned);
    wait_until("one is staged", || is_staged(&earlier) || is_staged(&later))?;
    chainload_abilities::known_bug("F505", "it is back", || assert!(!is_staged(&earlier), "it is back"));
    Ok(())
}

#[test]
fn a_pin_from_before_a_node_had_a_registry_outlasts_the_loss_of_all_its_folders() -> Result<()> {
    let host = Host::new()?;
    host.shell(
        "mkdir home/registry && head -c 32 /dev/urandom | base64 > home/secret && chmod 600 home/secret",
    )?;
    let (model, agent) = (host.publish("a", &[CHUNK])?, host.agent(&[STATE])?);
    host.load(&model).and_then(|_| host.must(&["pin", &model]))?;
    let agent = host.power_off(agent).and_then(|()| host.agent(&MEMBER))?;
    wait_until("it is copied", || host.shell("grep -qrs local/ home/registry/record").is_ok())?;
    host.power_off(agent).and_then(|()| host.shell("rm -rf home/socket.state home/state"))?;
    let _agent = host.agent(&MEMBER)?;
    wait_until("it is back", || is_pinned(&host, &model))
}

#[test]
fn a_second_late_mount_brings_back_no_pin_from_the_first() -> Result<()> {
    let host = Host::new()?;
    let ([kept, freed], agent) =
        (["a", "b"].map(|it| host.publish(it, &[CHUNK]).unwrap()), host.agent(&[STATE])?);
    host.load(&kept).and_then(|_| host.must(&["pin", &kept]))?;
    host.power_off(agent).and_then(|()| host.shell("rm -rf home/socket.state && mv home/state away"))?;
    let agent = host.agent(&[STATE])?;
    host.load(&freed).and_then(|_| host.must(&["pin", &freed]))?;
    host.mount_state(agent.0.id())?;
    wait_until("it is back", || is_pinned(&host, &kept) && host.must(&["unpin", &freed]).is_ok())?;
    host.power_off(agent).and_then(|()| {
        host.shell("rm -rf home/socket.state && mv home/state away && mv beneath home/state")
    })?;
    let agent = host.agent(&[STATE])?;
    host.mount_state(agent.0.id())?;
    wait_until("it is back again", || is_pinned(&host, &kept))?;
    assert!(!is_pinned(&host, &freed), "pinned again");
    let _agent = host.power_off(agent).and_then(|()| host.agent(&[STATE]))?;
    assert!(is_pinned(&host, &kept) && !is_pinned(&host, &freed));
    Ok(())
}

#[test]
fn a_renamed_node_that_has_only_its_disk_is_handed_the_spare() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.boot(&["--node=one"])?);
    host.load(&model).and_then(|_| host.must(&["pin", &model]))?;
    host.power_off(agent).and_then(|()| host.shell("rm -r home/socket.state"))?;
    let _agent = host.boot(&["--node=two"])?;
    assert!(host.fails(&["unpin", &model])?.contains("disk/cache/state/owner") && !is_pinned(&host, &model));
    host.shell("rm disk/cache/state/owner")?;
    wait_until("it is handed on", || is_pinned(&host, &model))?;
    host.must(&["unpin", &model]).map(drop)
}

#[test]
fn a_restart_does_not_bring_back_the_rollout_of_a_version_that_was_evicted_here() -> Result<()> {
    let host = Host::new()?;
    let ([evicted, other], agent) =
        (["a", "b"].map(|it| host.publish(it, &[CHUNK]).unwrap()), host.agent(&[])?);
    [&other, &evicted].into_iter().try_for_each(|it| host.must(&["prefetch", it]).map(drop))?;
    host.must(&["evict", &evicted])?;
    let _agent = host.power_off(agent).and_then(|()| host.agent(&[]))?;
    wait_until("the other is staged", || host.listed(&other).is_some_and(|it| it.ready))?;
    assert!(host.must(&["status"])?.contains("withdrawn") && host.listed(&evicted).is_none());
    host.must(&["prefetch", &evicted]).map(drop)
}

#[test]
fn loads_do_not_use_up_the_room_that_a_full_disk_keeps_for_unpin() -> Result<()> {
    let host = Host::new()?;
    let (pinned, script) = (
        host.publish("m", &[10])?,
        "mkdir home/state && mount -t tmpfs -o size=1m,mode=700 state home/state",
    );
    let Some(agent) = host.agent_after(script, &[STATE, "--allow-volatile-pins"])? else { return Ok(()) };
    host.load(&pinned)?;
    host.must(&["pin", &pinned])?;
    let filler = format!("/proc/{}/cwd/home/state/filler", agent.0.id());
    let fill = || host.shell(&format!("! cat /dev/zero 2>/dev/null >>{filler}"));
    fill()?;
    // There is room for the list to grow by a block, but not for its reserve to follow.
    host.shell(&format!("truncate -s -4096 {filler}"))?;
    for number in 0..22 {
        host.load(&host.publish(&format!("adapter-{number}"), &[10 + number])?)?;
    }
    // It writes the list, if it can.
    host.command(&["pin", &pinned]).output()?;
    fill()?;
    host.must(&["unpin", &pinned]).map(drop)
}
