//! An agent's start, settings and end.

use std::{
    fs,
    mem::MaybeUninit,
    os::unix::{
        fs::{MetadataExt, PermissionsExt},
        net::{UnixListener, UnixStream},
    },
    path::Path,
    process::Command,
};

use anyhow::Result;
use chainload_lab::{Cluster, Fault, Registry, Shape, Spec, wait_until};
use rustix::{
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
    process::{Pid, Signal, kill_process},
};

use crate::{
    BINARY, MODEL_BYTES,
    cli::{Background, assert_fails, one_node},
    spec, under_way,
};

/// An agent that needs no cluster, with its socket and its tier in `home`.
fn lone_agent(home: &Path) -> Command {
    let mut agent = Command::new(BINARY);
    agent.env_clear().current_dir(home).arg("agent");
    agent.envs([("CHAINLOAD_STORE", "."), ("CHAINLOAD_LISTEN", "127.0.0.1:0")]);
    agent.envs([("CHAINLOAD_SOCKET", "agent.sock"), ("CHAINLOAD_RAM_DIR", "ram")]);
    agent
}

fn serving(agent: &mut Command, home: &Path) -> Result<Background> {
    let mut agent = Background::start(agent)?;
    let has_ended = |agent: &mut Background| agent.0.try_wait().unwrap().is_some();
    wait_until("it answers", || {
        UnixStream::connect(home.join("agent.sock")).is_ok() || has_ended(&mut agent)
    })?;
    assert!(!has_ended(&mut agent));
    Ok(agent)
}

#[test]
fn it_serves_its_cache_over_a_stale_socket_with_everything_unreachable() -> Result<()> {
    let cluster = Cluster::start(Spec { registry: Registry::Etcd, ..Spec::new(BINARY, &[2]) })?;
    let model = cluster.publish("llama", Shape::of(500_000))?;
    cluster.load(0, &model)?.served()?;
    let _unplugged = cluster.strike(Fault::Unplug, &[0])?;
    let crash = cluster.strike(Fault::Crash, &[0])?;
    assert!(cluster.nodes[0].socket.exists());
    crash.heal()?;
    cluster.load(0, &model)?.served().map(drop)
}

/// A waiting `run` gives up when it is denied, so even a moment with other permissions would end it.
#[test]
fn the_socket_appears_with_its_permissions_already_set() -> Result<()> {
    let (home, watch) = (tempfile::tempdir()?, inotify::init(CreateFlags::NONBLOCK)?);
    let socket = home.path().join("agent.sock");
    inotify::add_watch(&watch, home.path(), WatchFlags::CREATE | WatchFlags::MOVED_TO | WatchFlags::ATTRIB)?;
    let _agent = Background::start(lone_agent(home.path()).args(["--socket-mode", "666"]))?;
    wait_until("it listens", || UnixStream::connect(&socket).is_ok())?;
    assert_eq!(fs::metadata(&socket)?.permissions().mode() & 0o777, 0o666);

    let mut buffer = [MaybeUninit::uninit(); 4096];
    let (mut events, mut seen) = (inotify::Reader::new(&watch, &mut buffer), Vec::new());
    while let Ok(event) = events.next() {
        seen.extend((event.file_name() == Some(c"agent.sock")).then(|| event.events()));
    }
    assert!(matches!(seen[..], [ReadFlags::CREATE | ReadFlags::MOVED_TO]), "the socket saw {seen:?}");
    Ok(())
}

#[test]
fn it_listens_on_the_longest_path_that_clients_can_use_despite_a_crash_while_starting() -> Result<()> {
    let home = tempfile::tempdir()?;
    let dir = home.path().join("d".repeat(107 - home.path().as_os_str().len() - "//agent.sock".len()));
    fs::create_dir(&dir)?;
    drop(UnixListener::bind(home.path().join("left"))?);
    fs::rename(home.path().join("left"), dir.join("agent.sock.new"))?;

    let too_long = lone_agent(home.path()).arg("--socket").arg(dir.join("agent.socks")).output()?;
    assert_fails(&too_long, 1, "choose another --socket");
    let _agent = Background::start(lone_agent(home.path()).arg("--socket").arg(dir.join("agent.sock")))?;
    wait_until("it listens", || UnixStream::connect(dir.join("agent.sock")).is_ok())
}

#[test]
fn a_second_agent_is_refused_and_disturbs_nothing() -> Result<()> {
    let (cluster, model) = one_node()?;
    let (reader, home) = (cluster.load(0, &model)?, tempfile::tempdir()?);
    reader.served()?;
    assert_fails(&cluster.agent_command(0).output()?, 1, "another agent is serving");
    let same_tier = lone_agent(home.path()).arg("--ram-dir").arg(&cluster.nodes[0].ram_dir).output()?;
    assert_fails(&same_tier, 1, "another agent is using");
    reader.served()?;
    cluster.load(0, &model)?.served().map(drop)
}

#[test]
fn a_second_agent_leaves_the_first_its_socket_even_if_the_lock_file_was_deleted() -> Result<()> {
    let home = tempfile::tempdir()?;
    let socket = home.path().join("only.sock");
    let _first = Background::start(lone_agent(home.path()).arg("--socket").arg(&socket))?;
    wait_until("it listens", || UnixStream::connect(&socket).is_ok())?;
    fs::remove_file(socket.with_added_extension("lock"))?;
    assert_fails(
        &lone_agent(home.path()).arg("--socket").arg(&socket).output()?,
        1,
        "another agent is using",
    );
    Ok(UnixStream::connect(&socket).map(drop)?)
}

#[test]
fn nor_does_the_first_remove_the_socket_of_a_second_that_has_taken_its_place() -> Result<()> {
    let home = tempfile::tempdir()?;
    let socket = home.path().join("agent.sock");
    let mut first = serving(&mut lone_agent(home.path()), home.path())?;
    let inode = || fs::metadata(&socket).map(|it| it.ino()).ok();
    let firsts = inode();
    fs::remove_file(socket.with_added_extension("lock"))?;
    let _second = Background::start(lone_agent(home.path()).args(["--ram-dir", "other"]))?;
    wait_until("the second listens", || inode() != firsts)?;
    kill_process(Pid::from_child(&first.0), Signal::TERM)?;
    assert_eq!(first.exit_code()?, 0);
    Ok(UnixStream::connect(&socket).map(drop)?)
}

#[test]
fn it_does_not_start_on_an_unwritable_tier_or_over_somebodys_file() -> Result<()> {
    let home = tempfile::tempdir()?;
    fs::write(home.path().join("notes"), "precious")?;
    assert_fails(&lone_agent(home.path()).args(["--ram-dir", "notes/ram"]).output()?, 1, "--ram-dir");
    assert_fails(&lone_agent(home.path()).args(["--socket", "notes"]).output()?, 1, "not a socket");
    assert_eq!(fs::read_to_string(home.path().join("notes"))?, "precious");
    Ok(())
}

#[test]
fn it_listens_beyond_loopback_only_with_a_secret_or_when_told_insecure() -> Result<()> {
    let home = tempfile::tempdir()?;
    fs::write(home.path().join("secret"), "hunter2")?;
    // No machine has this address, so an agent that is willing to listen gets as far as failing to.
    let listen =
        |flags: &[&str]| lone_agent(home.path()).args(["--listen", "192.0.2.1:7400"]).args(flags).output();
    assert_fails(&listen(&[])?, 1, "give --secret-file");
    assert_fails(&listen(&["--insecure"])?, 1, "cannot listen on 192.0.2.1");
    assert_fails(&listen(&["--secret-file", "secret"])?, 1, "cannot listen on 192.0.2.1");
    Ok(())
}

#[test]
fn flags_override_variables_which_override_the_config_file() -> Result<()> {
    let home = tempfile::tempdir()?;
    let settings = "store = '.'\nnode = 'file'\ndomain = 'file'\nram-size = '4MiB'\naccel-size = 1000\n\
        accel-dir = 'accel'\nstealing = false\ninsecure = true\nsocket-mode = 600\n";
    fs::write(home.path().join("agent.toml"), settings)?;
    let mut agent = lone_agent(home.path());
    agent
        .env_remove("CHAINLOAD_STORE")
        .envs([("CHAINLOAD_NODE", "variable"), ("CHAINLOAD_DOMAIN", "variable")]);
    let _agent = serving(agent.args(["--config", "agent.toml", "--node", "flag"]), home.path())?;
    let status = chainload_client::Client::new(home.path().join("agent.sock")).status(&Default::default())?;
    let node = &status.nodes[0];
    assert_eq!((&*node.member.node, &*node.member.domain), ("flag", "variable"));
    assert_eq!(node.tiers.iter().map(|tier| tier.cap_bytes).collect::<Vec<_>>(), [1000, 4 << 20]);

    fs::write(home.path().join("typo.toml"), "ram_size = 1")?;
    assert_fails(&lone_agent(home.path()).env("CHAINLOAD_CONFIG", "typo.toml").output()?, 1, "`ram_size`");
    Ok(())
}

#[test]
fn it_raises_its_limit_on_open_files() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
    let model = cluster.publish("llama", Shape { files: 300, ..Shape::of(500_000) })?;
    let mut limited = Command::new("sh");
    limited
        .args(["-c", r#"ulimit -Sn 16 && exec "$0" "$@""#, BINARY])
        .args(cluster.agent_command(0).get_args());
    let _agent = Background::start(limited.env_clear())?;
    cluster.load(0, &model)?.served().map(drop)
}

#[test]
fn sigterm_hands_leases_and_a_half_done_load_to_the_next_agent() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let (old, new) =
        (cluster.publish("old", Shape::of(100_000))?, cluster.publish("new", Shape::of(MODEL_BYTES))?);
    let (node, reader) = (&cluster.nodes[0], cluster.load(0, &old)?);
    reader.served()?;
    let waiting = cluster.load(0, &new)?;
    under_way(&cluster, 0, &new)?;
    wait_until("half has been read", || cluster.reads(&new).bytes() > new.bytes / 2)?;
    node.signal(Signal::TERM)?;
    wait_until("the agent ends", || node.exit_status().is_some())?;
    assert!(node.exit_status().unwrap().success() && !node.socket.exists());

    cluster.start_agents([0])?;
    waiting.served()?;
    assert!(cluster.reads(&new).repeated_bytes() < new.bytes / 4, "it began again from nothing");
    assert_fails(&cluster.cli(0, &["evict", &old.reference])?, 76, "leased");
    reader.served().map(drop)
}

#[test]
fn its_descriptor_table_has_room_for_every_bulk_stream_before_any_load() -> Result<()> {
    let home = tempfile::tempdir()?;
    let agent = serving(&mut lone_agent(home.path()), home.path())?;
    let status = fs::read_to_string(format!("/proc/{}/status", agent.0.id()))?;
    let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).expect("Linux reports it");
    assert!(size.trim().parse::<u32>()? >= 1024, "{size}");
    Ok(())
}
