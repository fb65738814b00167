//! Users who pass for others, and what one user can learn from another or make it do.

use std::os::unix::fs::{lchown, symlink};

use super::*;
use crate::cli::assert_fails;

#[test]
fn in_a_user_namespace_an_unmapped_user_is_not_believed_in_a_shared_folder_unless_named() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let host = host.unprivileged()?;
    let model = host.publish("a", &[10])?;
    host.folder("tmp", 0o1777)?;
    let agent = host.command(&["agent", "--socket", "tmp/socket", "--socket-mode", "666"]);
    let _taken = host.start(agent, "tmp/socket")?;
    // The client's own user is mapped, or has the same number as everybody else.
    for mapping in ["--map-current-user", "--user"] {
        let mut run = host.program(Some(STRANGER), "unshare");
        run.stdin(File::open(BINARY)?);
        run.args([mapping, "/proc/self/fd/0", "run", &model, "--socket", "tmp/socket", "--", "true"]);
        assert_fails(&run.output()?, 77, "need not be the agent");
        run.env("CHAINLOAD_AGENT_UID", fs::read_to_string("/proc/sys/kernel/overflowuid")?.trim());
        succeeds(run)?;
    }
    Ok(())
}

#[test]
fn a_mode_that_a_config_file_has_turned_into_decimal_is_refused() -> Result<()> {
    let host = Host::new()?;
    for mode in ["0o660", "0o640", "0o644", "0o770", "0o777", "60"] {
        fs::write(host.path("agent.toml"), format!("socket-mode = {mode}"))?;
        assert!(host.agent(&["--config", "agent.toml"]).is_err(), "{mode}");
    }
    assert!(host.log().contains("put it in quotes"), "{}", host.log());
    for mode in ["660", "'0660'"] {
        fs::write(host.path("agent.toml"), format!("socket-mode = {mode}"))?;
        _ = fs::remove_file(host.path("home/socket"));
        let _agent = host.agent(&["--config", "agent.toml"])?;
        assert_eq!(fs::metadata(host.path("home/socket"))?.permissions().mode() & 0o777, 0o660);
    }
    Ok(())
}

#[test]
fn nobody_learns_a_readers_arguments() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let mut reader = Background::start(host.run(&model, "echo; read _").arg("--api-key=secret"))?;
    reader.lines().next();
    assert_eq!(host.connect()?.ask("list", &model)?["versions"][0]["holders"][0]["command"], "sh");
    assert!(!host.connect()?.ask("evict", &model)?.to_string().contains("secret"));
    Ok(())
}

#[test]
fn a_compile_cache_follows_no_link_that_another_user_could_have_made() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    host.folder("store/kernels/graphs", 0o755)?;
    let (model, cache) = (host.publish("a", &[10])?, host.publish_as("kernels", &[("graphs/key", 10)])?);
    let (_agent, private) = (host.agent(&[])?, host.folder("private", 0o700)?);
    let run = |place| {
        let flags = ["--compile-cache", &cache, "--compile-cache-wait=30", "--compile-cache-dir", place];
        succeeds(host.command(&[&["run", &model], &flags[..], &["--", "true"]].concat()))
    };
    chown(host.folder("theirs", 0o755)?, Some(STRANGER), None)?;
    host.folder("sticky", 0o1777)?;
    for (link, place) in [("theirs/graphs", "theirs"), ("theirs/a", "theirs/a/b"), ("sticky/a", "sticky/a")] {
        symlink(&private, host.path(link))?;
        lchown(host.path(link), Some(STRANGER), None)?;
        run(place)?;
        assert_eq!(fs::read_dir(&private)?.count(), 0, "through {link}");
        fs::remove_file(host.path(link))?;
        assert_eq!(fs::read_dir(host.path("theirs"))?.count(), 0, "a draft is left");
    }
    // Our own link will do, and so will their folder, or one that is open to all, as a pod's volume is.
    symlink("theirs", host.path("ours"))?;
    host.folder("open", 0o777)?;
    for place in ["ours", "open"] {
        run(place)?;
        assert!(host.path(place).join("graphs/key").exists());
    }
    Ok(())
}
