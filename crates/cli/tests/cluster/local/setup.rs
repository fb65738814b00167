//! What an agent makes of a set-up that would cost its peers in a reboot, or give its secret away.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt},
};

use anyhow::Result;
use chainload_client::doctor::Diagnosis;
use chainload_lab::wait_until;
use tempfile::TempDir;

use super::{Host, files_under};

const ETCD: &str = "--etcd=http://127.0.0.1:1";

fn doctor_warns(host: &Host, check: &str) -> Result<bool> {
    let diagnosis: Diagnosis = serde_json::from_slice(&host.command(&["doctor", "--json"]).output()?.stdout)?;
    Ok(diagnosis.findings.iter().any(|it| it.check == check))
}

/// The host's socket is in memory, as `/run` is.
#[test]
fn with_default_flags_peers_are_remembered_on_a_disk() -> Result<()> {
    let (host, disk) = (Host::new()?, TempDir::new_in(env!("CARGO_TARGET_TMPDIR"))?);
    let mount =
        format!("mkdir -p /var/lib/chainload && mount --bind {} /var/lib/chainload", disk.path().display());
    let Some(_agent) = host.agent_after(&mount, &[ETCD])? else { return Ok(()) };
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
