//! Owners, modes and flags that keep the agent from its files, or readers from theirs.

use std::os::unix::fs::MetadataExt;

use super::*;

fn as_root(host: &Host, script: &str) -> Result<String> {
    let mut shell = host.program(None, "sh");
    shell.args(["-ec", script]);
    succeeds(shell)
}

#[test]
fn files_that_root_gives_away_count_against_the_cap_until_root_deletes_them() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let host = host.unprivileged()?;
    let model = host.publish("a", &[1_200_000, CHUNK])?;
    let mut agent = host.agent(&[])?;
    let dir = host.load(&model)?;
    let give_away = || as_root(&host, &format!("chown -R {STRANGER} {}/", dir.display()));
    give_away()?;
    host.load(&model)?;
    drop(agent);
    agent = host.agent(&[])?;
    let (_reader, _) = host.heedless_reader(&model)?;
    give_away()?;

    let refusal = String::from_utf8(host.run(&model, "true").output()?.stderr)?;
    let files = files_under(&host.path("home/ram"));
    let used: u64 = files.iter().flat_map(fs::symlink_metadata).map(|it| it.blocks() * 512).sum();
    assert!(used <= 3_000_000, "{used} bytes are in the tier");
    let named = refusal.split_whitespace().filter(|word| word.contains("/chainload-ram/"));
    let named = Vec::from_iter(named.map(|word| word.trim_end_matches([',', ';'])));
    assert!(!named.is_empty(), "{refusal}");
    named.into_iter().try_for_each(fs::remove_dir_all)?;
    host.load(&model).map(|_| drop(agent))
}

#[test]
fn an_agent_that_is_root_removes_what_was_given_away() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let model = host.publish("a", &[2_000_000])?;
    let _agent = host.agent(&[])?;
    for _ in 0..3 {
        as_root(&host, &format!("chown -R {STRANGER} {}/", host.load_until_idle(&model)?.display()))?;
    }
    let bytes: u64 = as_root(&host, "du -sB1 home/ram | cut -f1")?.parse()?;
    assert!(bytes <= 3_000_000, "{bytes} bytes are in the tier");
    Ok(())
}

#[test]
fn a_sound_version_that_is_made_immutable_is_served_and_stays_pinned() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    host.folder("store/a/sub", 0o755)?;
    let model = host.publish_as("a", &[("top", CHUNK), ("sub/one", 5), ("sub/empty", 0)])?;
    let agent = host.agent(&[])?;
    let dir = host.load(&model)?.canonicalize()?;
    succeeds(host.command(&["pin", &model]))?;
    let chattr = |flag| as_root(&host, &format!("chattr -R {flag} {}", dir.display()));
    // A tmpfs has had the flag since Linux 6.0, and a container's root may not set it.
    if chattr("+i").is_err() {
        return Ok(());
    }
    let loads = || -> Result<_> {
        host.load(&model)?;
        drop(agent);
        let _agent = host.agent(&[])?;
        host.load(&model)?;
        succeeds(host.command(&["ls"]))
    };
    let listed = loads();
    chattr("-i")?;
    assert!(listed?.contains("pinned"));
    Ok(())
}

#[test]
fn a_strict_umask_does_not_lock_readers_out_of_the_default_tier() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    let script = r#"exec 3<"$0"; mount -t tmpfs none /dev/shm; cd /dev/shm; mkdir store; umask 077
        /proc/self/fd/3 agent --store store --socket /dev/shm/socket --listen 127.0.0.1:0 --ram-size 1MB >&2 &
        until test -S socket; do kill -0 $!; sleep 0.02; done; kill $!; stat -c %a chainload"#;
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "sh", "-ec", script, BINARY]);
    assert_eq!(succeeds(shell)?, "755");
    Ok(())
}

#[test]
fn a_reader_keeps_the_files_that_it_has_given_away_through_a_scrub_and_a_restart() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let model = host.publish("a", &[CHUNK, 5, 0])?;
    let agent = host.agent(&["--scrub-every", "0.1"])?;
    let (_reader, dir) = host.heedless_reader(&model)?;
    // So that the gate which then shields the reader takes the test for a part of it.
    let _proof = File::open(dir.canonicalize()?.with_file_name("lease"))?;
    while_paused(&agent, &dir, || as_root(&host, &format!("chown -R {STRANGER} {}/", dir.display())))?;
    let compare = || as_root(&host, &format!("diff -r {}/ store/a", dir.display()));
    wait_until("the scrub meets them", || host.log().contains("have changed"))?;
    compare()?;
    drop(agent);
    let _agent = host.agent(&[])?;
    wait_until("it has looked", || host.log().contains("verified what an earlier agent left"))?;
    compare()?;
    host.load(&model).map(drop)
}

#[test]
fn a_file_that_is_spoilt_and_then_made_immutable_is_replaced_under_a_lease() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let model = host.publish("a", &[CHUNK, CHUNK])?;
    let _agent = host.agent(&[])?;
    let (_reader, dir) = host.heedless_reader(&model)?;
    let spoil = format!("cd {}; echo x | dd of=0 conv=notrunc; chattr +i 0", dir.display());
    if as_root(&host, &spoil).is_err() {
        return Ok(());
    }
    let loaded = host.load(&model);
    // Only to clear up. A lease's file may go in the meantime.
    as_root(&host, "find home/ram -type f -exec chattr -f -i {} + || true")?;
    loaded.map(drop)
}
