//! A pin is kept apart from any copy.

use std::{fs, os::unix::fs::symlink, process::Command};

use anyhow::{Result, ensure};
use chainload_lab::wait_until;
use chainload_model::Digest;
use rustix::mount::{UnmountFlags, mount_bind, unmount};

use super::{
    Host,
    volume::{Volume, keep_mounts_private},
};
use crate::local::{CHUNK, files_under};

pub(super) fn is_pinned(host: &Host, model: &str) -> bool {
    host.listed(model).is_some_and(|version| version.pinned)
}

#[test]
fn pin_unpin_and_evict_outlast_a_power_cut_that_comes_straight_after() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    let (model, mut agent) = (host.publish("m", &[CHUNK])?, host.boot(&[])?);
    host.stage(&model)?;
    for (command, pinned) in [("pin", Some(true)), ("unpin", Some(false)), ("evict", None)] {
        host.must(&[command, &model])?;
        volume.cut_power()?;
        host.power_off(agent)?;
        volume.restore_power()?;
        agent = host.boot(&[])?;
        assert_eq!(host.listed(&model).map(|version| version.pinned), pinned, "after {command}");
    }
    Ok(())
}

#[test]
fn a_pin_outlasts_every_copy_and_a_reboot_and_can_be_undone_without_one() -> Result<()> {
    let host = Host::new()?;
    let ([kept, undone], agent) =
        (["team/kept", "undone"].map(|it| host.publish(it, &[CHUNK])), host.boot(&[])?);
    let (kept, undone) = (kept?, undone?);
    for model in [&kept, &undone] {
        host.stage(model)?;
        host.must(&["pin", model])?;
    }
    host.power_off(agent)?;
    [&kept, &undone]
        .into_iter()
        .try_for_each(|model| anyhow::Ok(fs::remove_dir_all(host.disk_folder(model)?)?))?;

    let agent = host.boot(&[])?;
    assert!(is_pinned(&host, &kept) && host.must(&["ls"])?.contains("absent, pinned"));
    assert_eq!(host.ask(&["evict", &kept])?.status.code(), Some(76));
    host.must(&["unpin", &undone])?;
    drop(agent);
    let _agent = host.boot(&[])?;
    [&kept, &undone].into_iter().try_for_each(|model| host.load(model).map(drop))?;
    assert_eq!([&kept, &undone].map(|model| is_pinned(&host, model)), [true, false]);
    Ok(())
}

#[test]
fn with_its_state_in_memory_a_pin_outlasts_its_copy_and_says_that_a_reboot_ends_it() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.agent(&[])?);
    host.load(&model)?;
    for scope in [&[][..], &["--fleet"]] {
        let said = host.ask(&[&["pin", &model], scope].concat())?;
        assert!(said.status.success() && String::from_utf8(said.stderr)?.contains("reboot"));
    }
    drop(agent);
    files_under(&host.path("home/ram"))
        .iter()
        .filter(|it| it.ends_with("record"))
        .try_for_each(fs::remove_file)?;
    let _agent = host.agent(&[])?;
    assert!(is_pinned(&host, &model));
    Ok(())
}

#[test]
fn by_default_pin_refuses_just_where_a_reboot_would_lose_it() -> Result<()> {
    let (disk, scratch) = (tempfile::TempDir::new_in("/var/tmp")?, tempfile::TempDir::new_in("/tmp")?);
    let [disk, scratch] = [&disk, &scratch].map(|it| it.path().to_str().expect("it is ASCII"));
    for (flags, lasts) in [
        (&[][..], false),
        (&["--state-dir", scratch], false),
        (&["--disk-dir", &format!("{disk}/a"), "--disk-size=9MB"], false),
        (
            &[
                "--disk-dir",
                &format!("{disk}/b"),
                "--disk-size=9MB",
                "--state-dir",
                &format!("{disk}/b/state"),
            ],
            false,
        ),
        (&["--state-dir", disk], true),
    ] {
        if lasts && !chainload_abilities::has_a_disk() {
            continue;
        }
        let host = Host::new()?;
        let boot = || {
            let mut agent = host.command(&[&["agent"], flags].concat());
            agent.env_remove("CHAINLOAD_ALLOW_VOLATILE_PINS");
            host.start(agent, "home/socket")
        };
        let (model, agent) = (host.publish("m", &[CHUNK])?, boot()?);
        host.load(&model)?;
        if lasts {
            host.must(&["pin", &model])?;
            host.power_off(agent).and_then(|()| Ok(fs::remove_dir_all(host.path("home/socket.state"))?))?;
            assert!(boot().map(|_agent| is_pinned(&host, &model))?);
        } else {
            assert!(host.fails(&["pin", &model])?.contains("a reboot would lose"));
            assert!(!host.ask(&["pin", &model, "--fleet"])?.status.success() && !is_pinned(&host, &model));
        }
    }
    Ok(())
}

#[test]
fn a_pin_whose_write_hangs_or_whose_agent_dies_exits_with_74() -> Result<()> {
    for dies in [false, true] {
        let host = Host::new()?;
        let (model, agent) = (host.publish("m", &[CHUNK])?, host.agent(&[])?);
        host.load(&model)?;
        let (list, draft) =
            (host.path("home/socket.state/pins.json"), host.path("home/socket.state/pins.json.next"));
        wait_until("the load is noted", || {
            fs::read_to_string(&list).is_ok_and(|it| it.contains("obeyed")) && draft.exists()
        })?;
        // To open a pipe that nobody reads takes for ever.
        fs::remove_file(&draft)?;
        ensure!(Command::new("mkfifo").arg(draft).status()?.success());
        let mut pin = host.command(&["pin", &model]).spawn()?;
        let _agent = if dies {
            wait_until("it is under way", || is_pinned(&host, &model)).map(|()| drop(agent))?;
            None
        } else {
            Some(agent)
        };
        assert_eq!(pin.wait()?.code(), Some(74));
    }
    Ok(())
}

#[test]
fn with_default_flags_a_pin_outlasts_all_that_is_in_the_tiers() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.agent(&[])?);
    host.load(&model)?;
    host.must(&["pin", &model])?;
    host.power_off(agent)?;
    let _agent = host.agent(&[])?;
    assert!(is_pinned(&host, &model));
    Ok(())
}

/// Such a build marked every chunk with 1, synced or not, and kept a pin in the copy's folder.
#[test]
fn the_pins_and_copies_of_an_earlier_build_are_taken_up() -> Result<()> {
    let host = Host::new()?;
    let ([kept, undone], agent) =
        (["kept", "undone"].map(|it| host.publish(it, &[CHUNK; 3])), host.boot(&[])?);
    let (kept, undone) = (kept?, undone?);
    [&kept, &undone].into_iter().try_for_each(|model| host.stage(model))?;
    host.power_off(agent)?;
    for folder in [host.disk_folder(&kept)?, host.disk_folder(&undone)?] {
        fs::write(folder.join("marks"), [1; 3]).and_then(|()| fs::write(folder.join("pinned"), ""))?;
    }
    let is_newer = |path: &&std::path::PathBuf| {
        ["/folder.", "/pins-"].iter().any(|it| path.to_string_lossy().contains(it))
    };
    files_under(&host.path("disk")).iter().filter(is_newer).try_for_each(fs::remove_file)?;
    fs::remove_dir_all(host.path("home/socket.state"))?;

    let agent = host.boot_without_storage(&[])?;
    assert!(is_pinned(&host, &kept) && is_pinned(&host, &undone));
    wait_until("it is on disk", || host.listed(&undone).is_some_and(|it| it.is_whole()))?;
    host.must(&["unpin", &undone])?;
    host.power_off(agent)?;
    fs::remove_dir_all(host.disk_folder(&kept)?)?;
    let _agent = host.boot_without_storage(&[])?;
    assert_eq!([&kept, &undone].map(|model| is_pinned(&host, model)), [true, false]);
    host.load(&undone).map(drop)
}

/// A folder that can be mounted on `disk/`, for the test's thread and what that starts.
struct Plug<'a>(&'a Host);

impl<'a> Plug<'a> {
    fn mounted(host: &'a Host) -> Result<Option<Self>> {
        if !chainload_abilities::can_mount() {
            return Ok(None);
        }
        keep_mounts_private()?;
        let plug = Self(host);
        plug.mount().map(|()| Some(plug))
    }

    fn mount(&self) -> Result<()> {
        Ok(mount_bind(self.0.folder("device", 0o755)?, self.0.folder("disk", 0o755)?)?)
    }

    fn unmount(&self) -> Result<()> {
        Ok(unmount(self.0.path("disk"), UnmountFlags::DETACH)?)
    }
}

impl Drop for Plug<'_> {
    fn drop(&mut self) {
        _ = self.unmount();
    }
}

#[test]
fn evict_fails_until_a_late_disk_is_mounted_and_then_holds_on_both_sides_of_the_mount() -> Result<()> {
    let (host, flags) = (Host::new()?, ["--state-dir", "home/state"]);
    let Some(plug) = Plug::mounted(&host)? else { return Ok(()) };
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.boot(&flags)?);
    host.stage(&model)?;
    host.power_off(agent).and_then(|()| plug.unmount())?;

    let agent = host.boot(&flags)?;
    assert!(host.fails(&["evict", &model])?.contains("not mounted"));
    assert!(host.fails(&["evict", &model, "--dry-run"])?.contains("chainload forget"));
    host.stage(&model)?;
    plug.mount()?;
    host.must(&["evict", &model])?;
    host.power_off(agent)?;
    for _ in 0..2 {
        let _agent = host.boot(&flags)?;
        assert!(host.listed(&model).is_none());
        _ = plug.unmount();
    }
    Ok(())
}

#[test]
fn what_is_confirmed_while_the_disk_is_not_mounted_outlasts_the_mount() -> Result<()> {
    let host = Host::new()?;
    let Some(plug) = Plug::mounted(&host)? else { return Ok(()) };
    let (model, mut agent) = (host.publish("m", &[CHUNK])?, host.boot(&[])?);
    host.stage(&model)?;
    for (command, reboots) in [("pin", false), ("unpin", false), ("pin", true), ("unpin", true)] {
        host.power_off(agent).and_then(|()| plug.unmount())?;
        agent = host.boot(&[])?;
        host.load(&model)?;
        assert_eq!(is_pinned(&host, &model), command == "unpin");
        host.must(&[command, &model])?;
        assert!(command == "pin" || host.fails(&["evict", &model])?.contains("not mounted"));
        if reboots {
            agent = host.power_off(agent).and_then(|()| plug.mount()).and_then(|()| host.boot(&[]))?;
        } else {
            plug.mount()?;
        }
        host.stage(&model)?;
        assert_eq!(is_pinned(&host, &model), command == "pin");
    }
    plug.unmount()?;
    assert!(host.fails(&["evict", &model])?.contains("not mounted"));
    host.stage(&model)?;
    host.must(&["forget"])?;
    host.must(&["evict", &model]).map(drop)
}

#[test]
fn a_node_that_comes_back_with_a_wiped_or_old_disk_keeps_its_pins_and_needs_no_operator() -> Result<()> {
    for (is_old, reboots) in [(false, false), (false, true), (true, false), (true, true)] {
        let host = Host::new()?;
        let (model, agent) = (host.publish("m", &[CHUNK])?, host.boot(&[])?);
        ensure!(host.program(None, "cp").args(["-a", "disk", "old"]).status()?.success());
        host.stage(&model)?;
        host.must(&["pin", &model])?;
        if reboots {
            host.power_off(agent)?
        } else {
            drop(agent)
        }
        fs::remove_dir_all(host.path("disk"))?;
        if is_old {
            fs::rename(host.path("old"), host.path("disk"))?;
        }
        let _agent = host.boot(&[])?;
        host.load(&model)?;
        assert!(is_pinned(&host, &model));
        ["pin", "unpin", "evict"]
            .into_iter()
            .try_for_each(|command| host.must(&[command, &model]).map(drop))?;
    }
    Ok(())
}

#[test]
fn with_the_list_lost_loads_go_on_and_commands_fail() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("m", &[CHUNK])?, host.agent(&[])?);
    drop(agent);
    fs::remove_dir_all(host.path("home/socket.state"))?;
    let _agent = host.agent(&[])?;
    host.load(&model)?;
    for command in ["pin", "unpin", "evict"] {
        assert!(host.fails(&[command, &model])?.contains("it is missing"));
    }
    assert!(host.must(&["status"])?.contains("chainload forget"));
    host.must(&["forget"])?;
    host.must(&["evict", &model]).map(drop)
}

#[test]
fn a_home_folder_keeps_the_first_hosts_pins_even_once_it_is_read_only() -> Result<()> {
    let (host, home) = (Host::new()?, tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR"))?);
    symlink(host.folder("run", 0o755)?.join("trial.sock"), host.path("home/socket"))?;
    let boot = |name: &str, access: &str| {
        let script = format!(
            r#"hostname {name} && mount --bind -o {access} "$HOME" /mnt && HOME=/mnt &&
            mkdir -p net/eth0 && echo {name} >net/eth0/address && mount --bind net /sys/class/net && mount --bind run /run &&
            mount --rbind /var/lib /var/lib && mount -o remount,bind,ro /var/lib && exec "$0" agent"#
        );
        let mut agent = host.program(None, "unshare");
        agent
            .env("HOME", home.path())
            .env_remove("XDG_STATE_HOME")
            .env("CHAINLOAD_SOCKET", "/run/trial.sock");
        agent.args(["--mount", "--uts", "sh", "-c", &script, crate::BINARY]);
        host.start(agent, "home/socket")
    };
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let (model, mut agent) = (host.publish("m", &[CHUNK])?, boot("one", "rw")?);
    host.load(&model)?;
    host.must(&["pin", &model])?;
    for (name, access) in [("two", "rw"), ("one", "rw"), ("one", "ro")] {
        agent = host.power_off(agent).and_then(|()| boot(name, access))?;
        assert_eq!(is_pinned(&host, &model), name == "one", "on {name}, {access}");
        if name == "two" {
            host.load(&model)?;
            assert!(host.fails(&["unpin", &model])?.contains("belongs to node one"));
        }
    }
    assert!(host.fails(&["unpin", &model])?.contains("Read-only"));
    Ok(())
}

#[test]
fn no_flag_of_the_disk_tier_moves_the_list() -> Result<()> {
    let host = Host::new()?;
    let (model, mut agent) = (host.publish("m", &[CHUNK])?, host.boot(&[])?);
    host.load(&model)?;
    let changes: [&[&str]; 4] =
        [&["--disk-size", "0"], &[], &["--disk-dir", "disk/other"], &["--state-dir", "disk/cache/state"]];
    for (flags, command) in changes.into_iter().zip(["pin", "unpin"].repeat(2)) {
        host.must(&[command, &model])?;
        agent = host.power_off(agent).and_then(|()| host.boot(flags))?;
        host.load(&model)?;
        assert_eq!(is_pinned(&host, &model), command == "pin", "with {flags:?}");
    }
    host.must(&["pin", &model])?;
    host.power_off(agent)?;
    // The socket does move it, and the disk shows that.
    let _agent = host.start(host.disk_agent(&["--socket", "home/other"]), "home/other")?;
    assert!(host.fails(&["evict", &model, "--socket", "home/other"])?.contains("it is missing"));
    Ok(())
}

#[test]
fn a_prefetch_to_disk_begins_again_on_a_disk_that_is_mounted_meanwhile() -> Result<()> {
    let host = Host::new()?;
    let Some(plug) = Plug::mounted(&host)? else { return Ok(()) };
    plug.unmount()?;
    let (model, agent) = (host.publish("m", &[32 * CHUNK])?, host.boot(&["--max-storage-rate", "500kB"])?);
    std::thread::scope(|scope| {
        let prefetch = scope.spawn(|| host.stage(&model));
        wait_until("it has begun", || {
            host.listed(&model).is_some_and(|it| it.tiers.values().any(|&it| it > 0))
        })?;
        plug.mount()?;
        prefetch.join().expect("it does not panic")
    })?;
    host.power_off(agent)?;
    let _agent = host.boot_without_storage(&[])?;
    host.load(&model).map(drop)
}

/// The script beside the archive says what was done to each version.
#[test]
fn the_pins_notes_and_disk_copies_of_0_2_0_carry_over() -> Result<()> {
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/pins-0.2.0.tar.gz");
    let given = ["--state-dir", "home/state"];
    for (flags, state, reboots) in [
        (&[][..], "home/socket.state", true),
        (&given, "home/state", true),
        (&[], "home/socket.state", false),
    ] {
        let host = Host::new()?;
        ensure!(
            Command::new("tar")
                .args(["--no-same-owner", "-xzf", archive, "-C"])
                .arg(host.path(""))
                .status()?
                .success()
        );
        let socket = Digest::of(host.path("home/socket").as_os_str().as_encoded_bytes()).short();
        fs::rename(host.path("notes"), host.folder(state, 0o755)?.join(format!("unpins-{socket}")))?;
        if reboots {
            fs::rename(host.path("home/ram"), host.path("home/lost"))?;
        }
        let versions = fs::read_to_string(host.path("versions"))?;
        let mut expected =
            [Some(true), Some(false), Some(false), None, Some(true), (!reboots).then_some(true)];
        for _ in 0..2 {
            let agent = host.boot_without_storage(flags)?;
            assert_eq!(
                Vec::from_iter(versions.lines().map(|it| host.listed(it).map(|it| it.pinned))),
                expected
            );
            for model in
                versions.lines().filter(|it| !it.starts_with("evicted") && !it.starts_with("in-memory"))
            {
                let weights = host.must(&["run", model, "--", "cat", "{}/weights"])?;
                assert_eq!(Some(weights.trim()), model.split('@').next());
            }
            host.must(&["unpin", versions.lines().next().expect("there are six")])?;
            expected[0] = Some(false);
            host.power_off(agent)?;
        }
    }
    Ok(())
}

#[test]
fn no_evicted_copy_returns_from_beneath_the_mount() -> Result<()> {
    for restarts in [false, true] {
        let host = Host::new()?;
        let Some(plug) = Plug::mounted(&host)? else { return Ok(()) };
        let (model, mut agent) = (host.publish("m", &[CHUNK])?, host.boot(&[])?);
        plug.unmount()?;
        if restarts {
            agent = host.power_off(agent).and_then(|()| host.boot(&[]))?;
        }
        host.load(&model)?;
        host.stage(&model)?;
        plug.mount()?;
        host.stage(&model)?;
        host.must(&["evict", &model])?;
        host.power_off(agent).and_then(|()| plug.unmount())?;
        let _agent = host.boot(&[])?;
        assert!(host.listed(&model).is_none());
    }
    Ok(())
}

#[test]
fn a_pin_outlasts_turning_on_a_disk_that_is_yet_to_be_mounted() -> Result<()> {
    let host = Host::new()?;
    let Some(plug) = Plug::mounted(&host)? else { return Ok(()) };
    let model = host.publish("m", &[CHUNK])?;
    [&[][..], &["--disk-size", "0"]].into_iter().try_for_each(|flags| host.boot(flags).map(drop))?;
    plug.unmount()?;
    let agent = host.boot(&[])?;
    host.load(&model)?;
    host.must(&["pin", &model])?;
    host.power_off(agent).and_then(|()| plug.mount())?;
    let _agent = host.boot(&[])?;
    assert!(is_pinned(&host, &model));
    Ok(())
}
