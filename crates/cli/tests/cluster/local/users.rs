//! What other users, and clumsy readers, cannot do.

use std::net::TcpListener;

use super::*;
use crate::cli::assert_fails;

#[test]
fn a_tier_or_socket_under_a_folder_that_another_user_could_replace_is_refused() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    chown(host.folder("theirs", 0o755)?, Some(STRANGER), None)?;
    host.folder("open", 0o777)?;
    for (flag, path) in
        [("--ram-dir", "theirs/a/ram"), ("--ram-dir", "open/ram"), ("--socket", "theirs/socket")]
    {
        // An agent that gets as far as this address has accepted the path.
        let agent =
            host.command(&["agent", flag, path, "--insecure", "--listen", "192.0.2.1:7400"]).output()?;
        assert_fails(&agent, 1, "another user could replace");
    }
    host.folder("sticky", 0o1777)?;
    host.agent(&["--ram-dir", "sticky/ram"]).map(drop)
}

#[test]
fn a_state_folder_that_another_user_made_is_not_written() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    chown(host.folder("home/socket.state", 0o755)?, Some(STRANGER), None)?;
    let _agent = host.agent(&[])?;
    assert!(host.log().contains("peers will not be remembered"), "{}", host.log());
    Ok(())
}

#[test]
fn a_registry_folder_that_another_user_could_fill_with_links_is_refused() -> Result<()> {
    let host = Host::new()?;
    host.folder("registry", 0o1777)?;
    assert!(host.agent(&["--registry-dir", "registry"]).is_err());
    assert!(host.log().contains("other users can write there"), "{}", host.log());
    Ok(())
}

#[test]
fn another_user_cannot_stop_the_restart_by_taking_a_port_but_our_own_clash_is_an_error() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let ours = TcpListener::bind("127.0.0.1:0")?;
    let addr = ours.local_addr()?.to_string();
    assert!(host.agent(&["--listen", &addr]).is_err());
    // A socket's owner is that of its inode.
    std::os::unix::fs::fchown(&ours, Some(STRANGER), None)?;
    // Root has that port at another address too, which is no clash.
    let _elsewhere = TcpListener::bind(("127.0.0.77", ours.local_addr()?.port()));
    let _agent = host.agent(&["--listen", &addr, "--metrics-listen", &addr])?;
    host.load(&host.publish("a", &[10])?)?;
    drop(ours);
    wait_until("it has the metrics' port", || std::net::TcpStream::connect(&addr).is_ok())
}

#[test]
fn another_user_cannot_stop_the_restart_beside_a_listener_of_roots_for_ipv6_only() -> Result<()> {
    use rustix::net::{AddressFamily, SocketType, bind, listen, socket, sockopt::set_ipv6_v6only};
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let taken = TcpListener::bind("127.0.0.1:0")?;
    std::os::unix::fs::fchown(&taken, Some(STRANGER), None)?;
    let addr = taken.local_addr()?;
    // Without IPv6, or if somebody has that port already, there is no such listener.
    let _roots = socket(AddressFamily::INET6, SocketType::STREAM, None).and_then(|roots| {
        set_ipv6_v6only(&roots, true)?;
        bind(&roots, &std::net::SocketAddr::from(([0; 16], addr.port())))?;
        listen(&roots, 1).map(|()| roots)
    });
    host.agent(&["--listen", &addr.to_string(), "--metrics-listen", &addr.to_string()]).map(drop)
}

#[test]
#[allow(unsafe_code, reason = "no safe call leaves a network namespace")]
fn another_user_cannot_stop_the_restart_by_taking_every_port() -> Result<()> {
    if !chainload_abilities::can_mount() {
        return Ok(());
    }
    // SAFETY: this unshares no descriptors. A thread of its own keeps the namespace from other tests.
    let alone = || unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNET) };
    let trial = move || {
        let (host, ()) = (Host::new()?, alone()?);
        let mut set_up = host.program(None, "sh");
        set_up.args(["-c", "ip link set lo up && echo 40000 40001 >/proc/sys/net/ipv4/ip_local_port_range"]);
        succeeds(set_up)?;
        let take = |port: u16| {
            let taken = TcpListener::bind(("127.0.0.1", port))?;
            std::os::unix::fs::fchown(&taken, Some(STRANGER), None).map(|()| taken)
        };
        let taken = [take(7400)?, take(40000)?, take(40001)?];
        let _agent = host.agent(&["--listen", "127.0.0.1:7400"])?;
        host.load(&host.publish("a", &[10])?)?;
        drop(taken);
        wait_until("it has its port", || std::net::TcpStream::connect("127.0.0.1:7400").is_ok())
    };
    std::thread::spawn(trial).join().expect("it does not panic")
}

#[test]
fn a_client_does_not_believe_another_user_in_a_shared_folder_unless_told_to() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let host = host.unprivileged()?;
    let (model, run) = (host.publish("a", &[10])?, |model, socket| {
        host.command_as(None, &["run", model, "--socket", socket, "--", "true"])
    });
    let given = host.agent(&[])?;
    succeeds(run(&model, "home/socket"))?;
    drop(given);

    host.folder("tmp", 0o1777)?;
    let _taken = host.start(host.command(&["agent", "--socket", "tmp/socket"]), "tmp/socket")?;
    let mut reader = run(&model, "tmp/socket");
    assert_fails(&reader.output()?, 77, "need not be the agent");
    reader.env("CHAINLOAD_AGENT_UID", AGENT_USER.to_string());
    succeeds(reader).map(drop)
}

#[test]
fn a_user_who_may_not_load_cannot_read_the_tiers() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let _agent = host.agent(&[])?;
    let dir = host.load(&host.publish("a", &[10])?)?;
    assert_fails(&host.program(Some(STRANGER), "cat").arg(dir.join("0")).output()?, 1, "denied");
    Ok(())
}

#[test]
fn bytes_that_fail_their_checksum_are_left_where_nobody_else_can_read_them() -> Result<()> {
    let host = Host::new()?;
    fs::write(host.folder("store/a", 0o755)?.join("0"), vec![0; 1 << 20])?;
    let model = succeeds(host.command(&["publish", "a", "--name", "a", "--chunk-size", "1MiB"]))?;
    fs::write(host.path("store/a/0"), vec![7; 1 << 20])?;
    let _agent = host.agent(&["--socket-mode", "666"])?;
    assert_eq!(host.run(&model, "true").output()?.status.code(), Some(65));
    for file in files_under(&host.path("home/ram")) {
        let is_public = fs::metadata(&file).is_ok_and(|found| found.permissions().mode() & 0o044 != 0);
        assert!(!(is_public && fs::read(&file).unwrap_or_default().starts_with(&[7; 8])), "{file:?}");
    }
    Ok(())
}

#[test]
fn another_users_agent_gets_nothing_over_loopback_but_the_same_users_does() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let model = host.publish("a", &[10])?;
    chown(host.folder("thief", 0o755)?, Some(STRANGER), None)?;
    let agent = |user, name: &str, registry| {
        // Each has a `/dev/shm` of its own, in which the host's folder is at the same path.
        let script = format!(
            r#"mount -t tmpfs shm /dev/shm && mkdir $PWD && mount -c --bind . $PWD && cd $PWD &&
            mkdir -p shm-{user} /dev/shm/chainload && chown {user} shm-{user} && mount --bind shm-{user} /dev/shm/chainload &&
            exec 9<"$0" && exec setpriv --reuid {user} /proc/self/fd/9 agent "$@""#
        );
        let (socket, ram) = (format!("{name}/socket"), format!("{name}/ram"));
        let mut agent = host.program(None, "unshare");
        agent.args(["--mount", "sh", "-c", &script, BINARY, "--node", name, "--registry-dir", registry]);
        agent.args(["--socket", &socket, "--ram-dir", &ram]);
        let agent = host.start(agent, &socket)?;
        wait_until("it sees the holder", || {
            // It fails if the holder refuses to answer, but lists it all the same.
            let status = host.command(&["status", "--json", "--socket", &socket]).output();
            status.is_ok_and(|status| String::from_utf8_lossy(&status.stdout).contains("\"home\""))
        })?;
        anyhow::Ok(agent)
    };
    if host.agent_after("true", &[])?.is_none() {
        return Ok(());
    }
    let _holder = agent(0, "home", "registry")?;
    host.load(&model)?;
    fs::rename(host.path("store/a"), host.path("store/gone"))?;
    let run = |socket| host.command(&["run", &model, "--socket", socket, "--timeout", "10", "--", "true"]);
    // The thief lists the holder in a registry of its own, where an entry lives while it is locked.
    let forge = format!("cp -r registry thief/ && chown -R {STRANGER} thief");
    assert!(host.program(None, "sh").args(["-c", &forge]).status()?.success());
    let entries = files_under(&host.path("thief")).iter().map(File::open).collect::<Result<Vec<_>, _>>()?;
    entries.iter().try_for_each(File::lock)?;
    let _thief = agent(STRANGER, "thief", "thief/registry")?;
    assert!(succeeds(run("thief/socket")).is_err());
    let _friend = agent(0, "friend", "registry")?;
    succeeds(run("friend/socket")).map(drop)
}

#[test]
fn another_user_finds_nothing_to_lock_that_holds_up_a_load_or_an_eviction() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let (a, b) = (host.publish("a", &[2_000_000])?, host.publish("b", &[2_000_000])?);
    let _agent = host.agent(&["--socket-mode", "666"])?;
    let dir = host.load(&a)?;
    let home = dir.canonicalize()?.parent().unwrap().to_owned();
    let lock = |path: &Path| -> Result<_> {
        let mut flock = host.program(Some(STRANGER), "sh");
        let mut flock = Background::start(
            flock.args(["-c", "exec 9<$0 && flock -x 9 && echo && exec sleep 600"]).arg(path),
        )?;
        flock.lines().next();
        Ok(flock)
    };
    let listed = host.program(Some(STRANGER), "find").arg(&home).args(["-name", "lease*"]).output()?.stdout;
    assert_eq!(String::from_utf8(listed)?, "");
    let _locks = [lock(&home.join("lease"))?, lock(&home)?];
    host.load(&a)?;
    host.load(&b)?;
    Ok(())
}

#[test]
fn another_user_cannot_stop_the_restart_by_locking_the_tier() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    drop(host.agent(&["--socket-mode", "666"])?);
    let mut flock = host.program(Some(STRANGER), "sh");
    flock.args(["-c", "exec 9<home/ram/chainload-ram && flock 9 && echo && exec sleep 600"]);
    let mut flock = Background::start(&mut flock)?;
    flock.lines().next();
    host.agent(&[]).map(drop)
}

#[test]
fn a_reader_that_locks_its_lease_exclusively_holds_up_no_other() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let mut line = host.connect()?;
    let lease = File::open(line.ask("load", &model)?["lease"].as_str().unwrap())?;
    line.ask("leased", &model)?;
    lease.lock()?;
    assert_eq!(Background::start(&mut host.run(&model, "true"))?.exit_code()?, 0);
    Ok(())
}

const CLUMSY: &str =
    "cd $0; sed -i s/a/b/ 0; rm -f 1; echo more >> 2; mkdir __pycache__; touch __pycache__/x 3 4; true";

#[test]
fn a_reader_with_the_agents_own_user_cannot_alter_the_model() -> Result<()> {
    let host = Host::new()?.unprivileged()?;
    let (model, _agent) = (host.publish("a", &[CHUNK; 4])?, host.agent(&[])?);
    succeeds(host.run(&model, &format!("({CLUMSY}); diff -r $0 store/a"))).map(drop)
}

#[test]
fn an_early_start_needs_no_privileges_and_its_directory_cannot_be_altered_either() -> Result<()> {
    let host = Host::new()?.unprivileged()?;
    fs::write(host.folder("store/a", 0o755)?.join("weights.bin"), vec![7; 30 * CHUNK])?;
    let (model, _agent) = (host.publish("a", &[CHUNK; 4])?, host.agent(&["--max-storage-rate=1MB"])?);
    let script = format!("({CLUMSY}); until [ -e $0/weights.bin ]; do sleep 0.01; done; diff -r $0 store/a");
    succeeds(host.command(&["run", &model, "--early", "--", "sh", "-c", &script, "{}"])).map(drop)
}

#[test]
fn what_even_root_alters_is_put_right_for_the_next_reader_while_another_has_its_lease() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let model = host.publish("a", &[CHUNK * 6; 4])?;
    for tiers in [&[][..], &["--accel-dir", "home/accel", "--accel-size", "1MB", "--ram-size", "1MB"]] {
        let agent = host.agent(tiers)?;
        let (reader, dir) = host.heedless_reader(&model)?;
        let mut clumsy = host.program(None, "sh");
        clumsy.args(["-c", CLUMSY]).arg(&dir);
        while_paused(&agent, &dir, || succeeds(clumsy))?;
        assert_eq!(host.load(&model)?, dir);
        drop(reader);
        wait_until("its command has died too", || {
            succeeds(host.command(&["evict", "--dry-run", &model])).is_ok()
        })?;
        succeeds(host.command(&["evict", &model]))?;
    }
    Ok(())
}

#[test]
fn what_root_leaves_that_an_unprivileged_agent_cannot_remove_is_not_shown_to_the_next_reader() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let host = host.unprivileged()?;
    let (model, _agent) = (host.publish("a", &[CHUNK; 4])?, host.agent(&[])?);
    let (_reader, dir) = host.heedless_reader(&model)?;
    let mut clumsy = host.program(None, "sh");
    clumsy.args(["-c", CLUMSY]).arg(&dir);
    succeeds(clumsy)?;
    fs::write(dir.join("1"), "root's own")?;
    host.load(&model).map(drop)
}

#[test]
fn one_readers_wrong_name_does_not_fail_anothers_load() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish("a", &[10])?;
    let store = TcpListener::bind("127.0.0.1:0")?;
    let _agent = host.agent(&["--store", &format!("http://{}", store.local_addr()?)])?;
    let (mut right, mut wrong) = (host.connect()?, host.connect()?);
    for (line, model) in [(&mut wrong, model.replace("a@", "typo@")), (&mut right, model)] {
        line.say("load", &model)?;
        line.0.read_line(&mut String::new())?;
    }

    // Only now that both are waiting does the store answer.
    let root = host.path("store");
    std::thread::spawn(move || store.incoming().flatten().for_each(|stream| _ = serve_file(stream, &root)));
    let outcome = |line: Line| line.0.lines().map_while(Result::ok).find(|reply| !reply.contains("progress"));
    let reply = outcome(right).unwrap_or_default();
    assert!(reply.contains("ready"), "{reply}");
    Ok(())
}

/// The whole file, whatever range was asked for.
fn serve_file(mut stream: std::net::TcpStream, root: &Path) -> Result<()> {
    let head: Vec<_> =
        BufReader::new(&stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
    let path = head.first().and_then(|line| line.split(' ').nth(1)).unwrap_or("/").replace("%40", "@");
    let (status, body) = match fs::read(root.join(&path[1..])) {
        Ok(body) if head.iter().any(|line| line.starts_with("range")) => {
            (format!("206 Part\r\ncontent-range: bytes 0-{}/{}", body.len() - 1, body.len()), body)
        }
        Ok(body) => ("200 OK".into(), body),
        Err(_) => ("404 Not Found".into(), Vec::new()),
    };
    write!(stream, "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len())?;
    Ok(stream.write_all(&body)?)
}
