//! What other users may do on a node, and what strangers may do on the network.

use std::{
    fs::{self, File, Permissions},
    os::{
        fd::AsRawFd,
        unix::{fs::PermissionsExt, process::CommandExt},
    },
    path::Path,
    process::{Command, Output},
};

use anyhow::{Result, ensure};
use chainload_lab::{Cluster, Model, Shape, Spec, Tiers};

use crate::{BINARY, all_served, assert_read_once, cli::assert_fails};

const READERS: u32 = 61_001;
const STRANGERS: u32 = 61_002;

fn shared_node(flags: &[&str]) -> Result<Option<(Cluster, Model)>> {
    if !chainload_abilities::has_root() {
        return Ok(None);
    }
    let agent_args = flags.iter().map(ToString::to_string).collect();
    let tiers = Tiers { accel: 400_000, ram: 4_000_000, disk: 0 };
    let cluster = Cluster::start(Spec { agent_args, tiers, ..Spec::new(BINARY, &[1]) })?;
    fs::set_permissions(cluster.nodes[0].socket.parent().unwrap(), Permissions::from_mode(0o755))?;
    let model = cluster.publish("llama", Shape::of(1_000_000))?;
    Ok(Some((cluster, model)))
}

fn as_user_in(group: u32, cluster: &Cluster, args: &[&str]) -> Result<Output> {
    // The build's directory may be closed to that user.
    let binary = File::open(BINARY)?;
    let mut command = Command::new(format!("/proc/self/fd/{}", binary.as_raw_fd()));
    command.uid(61_000).gid(group).current_dir("/").env("CHAINLOAD_SOCKET", &cluster.nodes[0].socket);
    Ok(command.args(args).output()?)
}

#[test]
fn a_reader_as_another_user_can_read_everything_and_alter_nothing() -> Result<()> {
    let Some((cluster, model)) = shared_node(&["--socket-mode", "666"])? else { return Ok(()) };
    let vandal = r#"
        find -L "$0" -type f | xargs cat | wc -c
        for path in $(find -L "$0") $(find "$1" "$2"); do
            echo x >> "$path"; true > "$path"; chmod 777 "$path"; touch "$path/new"; mv "$path" "$path.moved"; rm -rf "$path"
        done 2> /dev/null"#;
    let (node, reader) = (&cluster.nodes[0], cluster.load(0, &model)?);
    reader.served()?;
    let tiers = [&node.accel_dir, &node.ram_dir].map(|dir| dir.to_str().unwrap());
    let args = ["run", &model.reference, "--", "sh", "-c", vandal, "{}", tiers[0], tiers[1]];
    let output = as_user_in(STRANGERS, &cluster, &args)?;
    assert_eq!(String::from_utf8(output.stdout)?.trim(), model.bytes.to_string());
    reader.served().map(drop)
}

#[test]
fn the_sockets_group_may_load_but_not_manage() -> Result<()> {
    let Some((cluster, model)) = shared_node(&["--socket-group", &READERS.to_string()])? else {
        return Ok(());
    };
    let run = ["run", &model.reference, "--", "true"];
    assert_fails(&as_user_in(STRANGERS, &cluster, &run)?, 77, "--socket-group");
    assert!(as_user_in(READERS, &cluster, &run)?.status.success());
    for action in ["pin", "unpin", "evict", "prefetch"] {
        assert_fails(&as_user_in(READERS, &cluster, &[action, &model.reference])?, 77, "--admin-group");
    }
    for action in ["pin", "unpin", "evict"] {
        let args = [action, &model.reference, "--fleet"];
        assert_fails(&as_user_in(READERS, &cluster, &args)?, 77, "--admin-group");
    }
    assert!(as_user_in(READERS, &cluster, &["ls", "--fleet"])?.status.success());
    Ok(())
}

#[test]
fn the_admin_group_may_evict() -> Result<()> {
    let flags = ["--socket-mode", "666", "--admin-group", &READERS.to_string()];
    let Some((cluster, model)) = shared_node(&flags)? else { return Ok(()) };
    assert!(as_user_in(STRANGERS, &cluster, &["run", &model.reference, "--", "true"])?.status.success());
    assert_fails(&as_user_in(STRANGERS, &cluster, &["evict", &model.reference])?, 77, "--admin-group");
    assert!(as_user_in(READERS, &cluster, &["evict", &model.reference])?.status.success());
    Ok(())
}

/// As an operator's own issuer would, by the rules in `docs/concepts/security.md`.
fn make_certificates(dir: &Path) -> Result<()> {
    let script = "set -e
        new='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365'
        $new -subj /CN=chainload-ca -keyout ca.key -out ca.pem
        $new -subj /CN=agent -keyout key.pem -out cert.pem -CA ca.pem -CAkey ca.key \
            -addext subjectAltName=DNS:chainload -addext basicConstraints=CA:FALSE";
    let output = Command::new("sh").args(["-c", script]).current_dir(dir).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[test]
fn agents_relay_under_mutual_tls_and_one_without_it_is_told_why_it_cannot() -> Result<()> {
    let keys = tempfile::tempdir()?;
    make_certificates(keys.path())?;
    let flag = |name| format!("--tls-{name}={}", keys.path().join(format!("{name}.pem")).display());
    let agent_args = ["ca", "cert", "key"].map(flag).into();
    let mut cluster = Cluster::without_agents(Spec { agent_args, ..Spec::new(BINARY, &[4]) })?;
    cluster.start_agents(0..3)?;
    let model = cluster.publish("llama", Shape::of(2_000_000))?;
    all_served(&cluster.load_on(0..3, &model)?)?;
    assert_read_once(&cluster, &model);

    cluster.spec.agent_args.clear();
    cluster.start_agents([3])?;
    cluster.load(3, &model)?.served()?;
    assert_eq!(cluster.reads(&model).bytes_by(3), model.bytes);
    assert!(cluster.nodes[3].log().contains("only the peer uses TLS"));
    Ok(())
}
