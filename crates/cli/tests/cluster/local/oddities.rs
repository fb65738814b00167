//! Unusual names, variables and ways of being started.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::cli::assert_fails;

#[test]
fn as_process_1_a_waiting_run_ends_when_it_is_told_to() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish("a", &[10])?;
    for signal in [Signal::TERM, Signal::INT, Signal::HUP, Signal::QUIT] {
        let mut run = host.program(None, "unshare");
        run.args(["--map-current-user", "--pid", "--kill-child", "env", "--default-signal", BINARY]);
        run.args(["run", &model, "--", "true"]).stderr(File::create(host.path("log"))?);
        let mut outer = Background(run.spawn()?);
        wait_until("it waits", || host.log().contains("waiting for an agent"))?;
        let inner = fs::read_to_string(format!("/proc/{0}/task/{0}/children", outer.0.id()))?;
        kill_process(Pid::from_raw(inner.trim().parse()?).unwrap(), signal)?;
        assert_eq!(outer.exit_code()?, 128 + signal.as_raw());
    }
    Ok(())
}

#[test]
fn a_sigpipe_that_the_caller_ignores_stays_ignored() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish_as("a", &[("weights.bin", 30 * CHUNK)])?;
    let _agent = host.agent(&["--max-storage-rate=1MB"])?;
    for flag in ["--early", "--tier=ram"] {
        let mut run = host.program(None, "env");
        run.args(["--ignore-signal=PIPE", BINARY, "run", &model, flag, "--", "sh", "-c", "kill -PIPE $$"]);
        succeeds(run)?;
    }
    Ok(())
}

#[test]
fn an_early_run_follows_its_load_through_a_relative_socket_in_a_deep_folder() -> Result<()> {
    let host = Host::new()?;
    let (model, deep) = (host.publish_as("a", &[("weights.bin", 30 * CHUNK)])?, "d".repeat(120));
    std::os::unix::fs::symlink(host.folder(&deep, 0o755)?, host.path("short"))?;
    let mut agent = host.command(&["agent", "--max-storage-rate=1MB", "--socket=socket"]);
    agent.current_dir(host.path(&deep));
    let _agent = host.start(agent, "short/socket")?;
    let mut run =
        host.early(&model, &["--socket=socket"], "until [ -e $0/weights.bin ]; do sleep 0.01; done");
    run.current_dir(host.path(&deep));
    succeeds(run).map(drop)
}

#[test]
fn a_memory_tier_that_readers_could_not_be_told_of_is_refused() -> Result<()> {
    let host = Host::new()?;
    let latin = host.path("home").join(OsStr::from_bytes(b"caf\xe9"));
    fs::create_dir(&latin)?;
    std::os::unix::fs::symlink(&latin, host.path("link"))?;
    std::os::unix::fs::symlink(latin.join("new"), host.path("dangling"))?;
    for dir in [latin, host.path("link/ram"), host.path("dangling")] {
        let mut agent = host.command(&["agent", "--ram-dir"]);
        agent.arg(dir);
        assert!(host.start(agent, "home/socket").is_err());
    }
    assert!(host.log().contains("must be UTF-8"), "{}", host.log());
    Ok(())
}

#[test]
fn braces_are_replaced_in_a_word_that_is_not_utf8() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let said = host.command(&["run", &model, "--", "echo"]).arg(OsStr::from_bytes(b"\xe9{}")).output()?;
    assert_eq!(said.stdout, [b"\xe9", host.load(&model)?.as_os_str().as_bytes(), b"\n"].concat());
    Ok(())
}

#[test]
fn a_flag_that_names_nodes_beats_the_fleets_variable() -> Result<()> {
    let host = Host::new()?;
    let _agent = host.agent(&["--node", "here"])?;
    for value in ["false", "true"] {
        let ls = |node| host.command(&["ls", "--nodes", node]).env("CHAINLOAD_FLEET", value).output();
        assert_eq!([ls("here")?.status.code(), ls("elsewhere")?.status.code()], [Some(0), Some(1)]);
    }
    assert_fails(&host.command(&["ls", "--fleet", "--nodes", "here"]).output()?, 2, "--nodes");
    Ok(())
}

#[test]
fn a_config_file_that_names_another_is_refused() -> Result<()> {
    let host = Host::new()?;
    fs::write(host.path("agent.toml"), "config = 'other.toml'")?;
    assert!(host.agent(&["--config", "agent.toml"]).is_err());
    Ok(())
}

#[test]
fn the_quickstarts_agents_start_with_any_umask() -> Result<()> {
    let page = include_str!("../../../../../docs/start/quickstart.md");
    let (_, section) = page.split_once("## Start four agents").unwrap();
    let commands = section.split("```").nth(1).unwrap().trim_start_matches("sh");
    for umask in ["002", "000", "077"] {
        let host = Host::new()?;
        // The page's own ports may be taken.
        let commands = commands.replace("127.0.0.1:740$node", "127.0.0.1:0");
        let model = host.publish("a", &[10])?;
        let script = format!(
            r#"chainload() {{ exec "$0" "$@"; }}; trap 'kill $(jobs -p); wait' EXIT; umask {umask}; {commands}
            (chainload run {model} --socket 1.sock -- true) || {{ cat agent-1.log >&2; exit 1; }}"#
        );
        let mut page = host.program(None, "bash");
        page.args(["-c", &script, BINARY]);
        succeeds(page)?;
    }
    Ok(())
}

#[test]
fn a_place_from_another_version_gives_no_shifted_tensor() -> anyhow::Result<()> {
    let host = Host::new()?;
    let publish = |name: &str, width: usize| -> anyhow::Result<chainload_client::ModelRef> {
        let header = format!("{:width$}", r#"{"w":{"dtype":"U8","shape":[4],"data_offsets":[0,4]}}"#);
        let file = [&(width as u64).to_le_bytes(), header.as_bytes(), b"0123"].concat();
        std::fs::write(host.folder(&format!("store/{name}"), 0o755)?.join("model.safetensors"), file)?;
        Ok(host.publish_as(name, &[("notes.txt", 9)])?.parse()?)
    };
    let (first, second) = (publish("first", 64)?, publish("second", 72)?);
    let (_agent, client) = (host.agent(&[])?, chainload_client::Client::new(host.path("home/socket")));
    let places = client.tensors(&first, None)?;
    let lease = client.load(&second, &chainload_client::LoadOptions::default(), |_| {})?;
    assert!(lease.tensor(&places[0]).is_err(), "the tensor is shifted");
    assert_eq!(lease.tensor(&client.tensors(&second, None)?[0])?.bytes(), b"0123");
    Ok(())
}

#[test]
fn a_file_that_macos_left_hides_no_tensor() -> anyhow::Result<()> {
    let (host, header) = (Host::new()?, br#"{"w":{"dtype":"U8","shape":[4],"data_offsets":[0,4]}}"#);
    let file = [&(header.len() as u64).to_le_bytes()[..], header, b"0123"].concat();
    std::fs::write(host.folder("store/m", 0o755)?.join("model.safetensors"), file)?;
    let model = host.publish_as("m", &[("._model.safetensors", 4096)])?.parse()?;
    let (_agent, client) =
        (host.agent(&["--gate=off"])?, chainload_client::Client::new(host.path("home/socket")));
    assert_eq!(client.tensors(&model, None)?.len(), 1);
    let version = client.load_early(&model, &Default::default(), |_| {})?;
    assert_eq!(version.tensors(None)?.collect::<Result<Vec<_>, _>>()?.len(), 1);
    Ok(())
}

#[test]
fn a_part_that_only_the_readers_own_lease_keeps_out_is_refused() -> anyhow::Result<()> {
    use chainload_client::{Client, Error, LoadOptions, RefusalKind, Selection};
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[2_000_000; 2])?, host.agent(&[])?);
    let inner = [crate::BINARY, "run", &model, "--only=1", "--no-wait", "--", "true"];
    let nested = host.command(&[&["run", &model, "--only=0", "--"], &inner[..]].concat()).output()?;
    assert_eq!(nested.status.code(), Some(73));

    let (client, model) = (Client::new(host.path("home/socket")), model.parse()?);
    let load = |client: &Client, file: &str| {
        let part = Selection::files(vec![file.into()]);
        client.load(&model, &LoadOptions { part, no_wait: true, ..Default::default() }, |_| {})
    };
    let _first = load(&client, "0")?;
    assert!(matches!(load(&client, "1"), Err(Error::Refused(it)) if it.kind == RefusalKind::TooLarge));
    assert!(
        matches!(load(&client.for_others(), "1"), Err(Error::Refused(it)) if it.kind == RefusalKind::NoRoom)
    );
    Ok(())
}

#[test]
fn a_part_that_the_readers_own_leases_keep_out_only_together_is_refused() -> anyhow::Result<()> {
    use chainload_client::{Client, Error, LoadOptions, RefusalKind, Selection};
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[1_200_000; 3])?.parse()?, host.agent(&["--ram-size=3MB"])?);
    let load = |file: &str| {
        let options =
            LoadOptions { part: Selection::files(vec![file.into()]), no_wait: true, ..Default::default() };
        Client::new(host.path("home/socket")).load(&model, &options, |_| {})
    };
    let _leases = [load("0")?, load("1")?];
    assert!(matches!(load("2"), Err(Error::Refused(it)) if it.kind == RefusalKind::TooLarge));
    Ok(())
}

#[test]
fn a_part_whose_names_fit_no_variable_starts_early() -> anyhow::Result<()> {
    let host = Host::new()?;
    let files = Vec::from_iter((0..700).map(|number| (format!("{number:é>100}"), 0)));
    let (model, other) =
        (host.publish_as("a", &[&files[..], &[("more".into(), 1)]].concat())?, host.publish("b", &[1])?);
    let _agent = host.agent(&["--gate=off", "--ram-size=50MB"])?;
    let mut run = host.command(&["run", &model, "--early"]);
    run.args(files.iter().map(|it| format!("--only={}", it.0)));
    // The inner `run` reads what the outer has announced, and announces it again.
    let count = "import chainload; print(len(chainload.inherited()[1]._part['only']))";
    run.args(["--", crate::BINARY, "run", &other, "--early", "--", "python3", "-Bc", count]);
    run.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/src"));
    assert_eq!(super::succeeds(run)?, "700");
    Ok(())
}
