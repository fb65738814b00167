//! A reader gets nothing that was spoilt while it waited for something else.

use std::{
    io,
    os::unix::{fs::FileExt, net::UnixListener},
    sync::mpsc,
    thread,
    time::Instant,
};

use super::*;

fn spoil(path: &Path) -> Result<()> {
    let attempt = || {
        make_mutable(path);
        fs::set_permissions(path, Permissions::from_mode(0o644))?;
        File::options().write(true).open(path)?.write_all_at(b"spoilt", 0)
    };
    // The agent sets the flag once, and may do so in between.
    Ok(attempt().or_else(|_| attempt())?)
}

/// Runs `a` with flags that make it wait for `b`, and spoils `a` meanwhile.
fn survives_a_wait(flags: impl Fn(&str) -> String) -> Result<()> {
    let host = Host::new()?;
    let (a, b) = (host.publish("a", &[CHUNK])?, host.publish("b", &[30 * CHUNK])?);
    let _agent = host.agent(&["--max-storage-rate", "700kB"])?;
    let (dir, flags) = (host.load_until_idle(&a)?, flags(&b));
    let command = ["--", "sh", "-c", "diff -r $0 store/a >&2 || ! test -e spoilt", "{}"];
    let args = [&["run", &a][..], &Vec::from_iter(flags.split(' ')), &command].concat();
    let mut reader = Background::start(&mut host.command(&args))?;
    let held = || host.connect().and_then(|mut line| line.ask("list", &b));
    wait_until("the other has begun", || held().unwrap()["versions"][1]["tiers"]["ram"].as_u64() > Some(0))?;
    spoil(&dir.join("0"))?;
    // On a crowded machine the command may have begun by now, and nothing can be asked of that.
    if held()?["versions"][1]["ready"] == false {
        fs::write(host.path("spoilt"), "")?;
    }
    assert_eq!(reader.exit_code()?, 0);
    Ok(())
}

#[test]
fn a_version_that_is_spoilt_while_its_companion_loads_is_mended_first() -> Result<()> {
    survives_a_wait(|b| format!("--with b={b}"))
}

#[test]
fn so_is_that_of_an_early_reader() -> Result<()> {
    survives_a_wait(|b| format!("--early --with b={b}"))
}

#[test]
fn so_is_one_that_is_spoilt_while_its_compile_cache_loads() -> Result<()> {
    survives_a_wait(|b| format!("--compile-cache {b} --compile-cache-dir copy --compile-cache-wait 30s"))
}

#[test]
fn so_is_a_compile_cache_that_is_spoilt_while_its_model_loads() -> Result<()> {
    // An immutable cache is not looked at again.
    let host = Host::new()?.unprivileged()?;
    let (cache, model) = (host.publish("a", &[CHUNK])?, host.publish("b", &[30 * CHUNK])?);
    let _agent = host.agent(&["--max-storage-rate", "700kB"])?;
    let dir = host.load_until_idle(&cache)?;
    let flags = ["run", &model, "--compile-cache", &cache, "--compile-cache-dir", "home/copy", "--", "true"];
    let mut reader = Background::start(&mut host.command(&flags))?;
    wait_until("the cache is served", || host.log().matches("load served").count() >= 2)?;
    spoil(&dir.join("0"))?;
    let was_in_time = host.connect()?.ask("list", &model)?["versions"][1]["ready"] == false;
    assert_eq!(reader.exit_code()?, 0);
    assert!(!was_in_time || fs::read(host.path("home/copy/0"))? == fs::read(host.path("store/a/0"))?);
    Ok(())
}

#[test]
fn those_looks_share_one_allowance_beyond_the_timeout() -> Result<()> {
    let host = Host::new()?;
    let (cache, model) = (host.publish("a", &[CHUNK])?, host.publish("b", &[CHUNK])?);
    let _agent = host.agent(&[])?;
    let dir = host.load(&cache).and_then(|_| host.load(&model))?;
    // Or else `run` would prove the model by itself.
    File::options().write(true).truncate(true).open(dir.canonicalize()?.with_file_name("record"))?;
    // Passes on the requests for the two versions, and answers no other.
    let (listener, agent) = (UnixListener::bind(host.path("between"))?, host.path("home/socket"));
    let (note, first_unanswered) = mpsc::channel();
    thread::spawn(move || {
        for caller in listener.incoming().flatten().take(2) {
            let agent = UnixStream::connect(&agent).unwrap();
            for (from, to) in [(&caller, &agent), (&agent, &caller)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut from, &mut to));
            }
        }
        _ = note.send((listener.accept(), Instant::now(), listener));
    });
    let flags = ["--compile-cache", &cache, "--compile-cache-dir", "copy", "--timeout", "1", "--", "true"];
    let mut run = host.command(&[&["run", &model][..], &flags].concat());
    assert_eq!(run.env("CHAINLOAD_SOCKET", host.path("between")).output()?.status.code(), Some(124));
    // It takes 5 s, and two allowances would take 10. A crowded machine may not get as far as either.
    assert!(first_unanswered.try_recv().ok().is_none_or(|(_, at, _)| at.elapsed().as_secs() < 9));
    Ok(())
}

#[test]
fn a_reader_that_waits_for_a_hash_is_not_told_that_it_waits_for_the_manifest() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[40 * CHUNK])?, host.agent(&[])?);
    let (file, mut line) = (File::open(host.load_until_idle(&model)?.join("0"))?, host.connect()?);
    let touch = || file.set_modified(std::time::SystemTime::now());
    touch()?;
    line.say("load", &model)?;
    let first_reply = thread::spawn(move || line.0.lines().next().unwrap());
    // It is hashed again and again, unless the agent wins the race, and makes it immutable.
    while !first_reply.is_finished() {
        match touch() {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => break,
            touched => touched?,
        }
    }
    let reply: Value = serde_json::from_str(&first_reply.join().unwrap()?)?;
    assert!(reply["event"] != "progress" || reply["waiting_for"] == "its files to be verified", "{reply}");
    Ok(())
}
