//! What an agent makes of a set-up that would cost its peers in a reboot, or give its secret away.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
};

use anyhow::Result;
use chainload_client::doctor::Diagnosis;
use chainload_lab::wait_until;
use rustix::{
    fs::XattrFlags,
    io::Errno,
    process::{Pid, Signal, kill_process},
};
use tempfile::TempDir;

use super::{Host, files_under};

const ETCD: &str = "--etcd=http://127.0.0.1:1";

fn doctor_warns(host: &Host, check: &str) -> Result<bool> {
    let diagnosis: Diagnosis = serde_json::from_slice(&host.command(&["doctor", "--json"]).output()?.stdout)?;
    Ok(diagnosis.findings.iter().any(|it| it.check == check))
}

/// The host's own socket leads to the default one, in the agent's own `/run`.
#[test]
fn with_default_flags_peers_are_remembered_on_a_disk() -> Result<()> {
    let (host, disk) = (Host::new()?, TempDir::new_in(env!("CARGO_TARGET_TMPDIR"))?);
    symlink(host.folder("run", 0o755)?.join("chainload/agent.sock"), host.path("home/socket"))?;
    let script = format!(
        "mkdir -p /var/lib/chainload && mount --bind {} /var/lib/chainload && mount --bind run /run && \
         unset CHAINLOAD_SOCKET",
        disk.path().display()
    );
    let Some(_agent) = host.agent_after(&script, &[ETCD])? else { return Ok(()) };
    wait_until("its view is on the disk", || {
        files_under(disk.path()).iter().any(|it| it.ends_with("peers"))
    })?;
    assert!(!doctor_warns(&host, "state")?);
    Ok(())
}

#[test]
fn an_agent_that_will_forget_its_peers_says_so() -> Result<()> {
    let host = Host::new()?;
    let _agent = host.agent(&[ETCD, "--state-dir=home/state"])?;
    wait_until("it warns", || host.log().contains("will not be remembered through a reboot"))?;
    assert!(doctor_warns(&host, "state")?);
    Ok(())
}

#[test]
fn an_agent_whose_socket_is_in_a_scratch_folder_keeps_its_peers_there_and_warns() -> Result<()> {
    for scratch in ["/tmp", "/dev/shm"] {
        let (host, folder) = (Host::new()?, TempDir::new_in(scratch)?);
        let socket = folder.path().join("socket").display().to_string();
        let _agent = host.start(host.command(&["agent", ETCD, "--socket", &socket]), &socket)?;
        wait_until("it warns", || host.log().contains(&format!("{socket}.state does not last")))?;
    }
    Ok(())
}

#[test]
fn an_agent_warns_of_a_secret_that_its_readers_can_read() -> Result<()> {
    let host = Host::new()?;
    let secret = host.folder("etc", 0o755)?.join("secret");
    fs::write(&secret, "a secret that is long enough for a fleet")?;
    fs::set_permissions(&secret, Permissions::from_mode(0o640))?;
    let group = format!("--socket-group={}", fs::metadata(&secret)?.gid());
    let _agent = host.agent(&["--secret-file=etc/secret", &group])?;
    wait_until("it warns", || host.log().contains("users who may only load can read etc/secret"))?;
    for (folder_mode, mode, is_exposed) in
        [(0o755, 0o604, true), (0o755, 0o400, false), (0o700, 0o644, false)]
    {
        host.folder("etc", folder_mode)?;
        fs::set_permissions(&secret, Permissions::from_mode(mode))?;
        assert_eq!(doctor_warns(&host, "private files")?, is_exposed, "{folder_mode:o} and {mode:o}");
    }
    Ok(())
}

#[test]
fn an_agent_whose_socket_is_open_to_all_warns_of_a_secret_for_its_group_or_another_user() -> Result<()> {
    let host = Host::new()?;
    let secret = host.folder("etc", 0o755)?.join("secret");
    fs::write(&secret, "a secret that is long enough for a fleet")?;
    let group = format!("--socket-group={}", fs::metadata(&secret)?.gid());
    let _agent = host.agent(&["--secret-file=etc/secret", "--socket-mode=666", &group])?;
    for (mode, is_exposed) in [(0o640, true), (0o600, false)] {
        fs::set_permissions(&secret, Permissions::from_mode(mode))?;
        assert_eq!(doctor_warns(&host, "private files")?, is_exposed, "{mode:o}");
    }
    if chainload_abilities::has_root() {
        std::os::unix::fs::chown(&secret, Some(4001), None)?;
        assert!(doctor_warns(&host, "private files")?, "another user owns it");
    }
    Ok(())
}

#[test]
fn a_reload_warns_of_a_secret_that_an_acl_has_opened() -> Result<()> {
    let host = Host::new()?;
    let secret = host.folder("etc", 0o755)?.join("secret");
    fs::write(&secret, "a secret that is long enough for a fleet")?;
    fs::set_permissions(&secret, Permissions::from_mode(0o600))?;
    let group = fs::metadata(&secret)?.gid();
    let agent = host.agent(&["--secret-file=etc/secret", &format!("--socket-group={group}")])?;
    // As `setfacl -m g:GROUP:r` writes it: the owner, the file's group, the named one, the mask, and others.
    let let_read = |group: u32| {
        let entries = [(0x01, 6, 0), (0x04, 0, 0), (0x08, 4, group), (0x10, 4, 0), (0x20, 0, 0)];
        let words =
            entries.into_iter().flat_map(|(tag, rights, id): (u32, u32, u32)| [tag | rights << 16, id]);
        let acl: Vec<_> = [2].into_iter().chain(words).flat_map(u32::to_le_bytes).collect();
        rustix::fs::setxattr(&secret, "system.posix_acl_access", &acl, XattrFlags::empty())
    };
    match let_read(group + 1) {
        // Nor can an ACL open the file here, so the mode does.
        Err(Errno::OPNOTSUPP | Errno::INVAL) => fs::set_permissions(&secret, Permissions::from_mode(0o640))?,
        set => {
            set?;
            assert!(
                !doctor_warns(&host, "private files")?,
                "its mode says 640, but only another group may read"
            );
            let_read(group)?;
        }
    }
    kill_process(Pid::from_child(&agent.0), Signal::HUP)?;
    wait_until("it warns", || host.log().contains("users who may only load can read etc/secret"))
}
