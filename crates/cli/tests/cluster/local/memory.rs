//! An agent whose tmpfs or memory limit leaves less room than its caps and buffers could take.

use std::{
    io::Read,
    net::{TcpListener, TcpStream},
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use super::*;

const SMALL_TMPFS: &str = "mkdir home/ram && mount -t tmpfs -o size=5000000,mode=755 ram home/ram";

#[test]
fn a_tmpfs_that_is_smaller_than_its_cap_takes_the_newest_version_and_keeps_a_pinned_one() -> Result<()> {
    let host = Host::new()?;
    let Some(_agent) = host.agent_after(SMALL_TMPFS, &["--ram-size", "100MB"])? else { return Ok(()) };
    let load = |name| -> Result<String> {
        let model = host.publish(name, &[2_000_000])?;
        let reply = host.connect()?.ask("load", &model)?;
        assert_eq!(reply["event"], "ready", "{reply}");
        Ok(model)
    };
    let pinned = load("pinned")?;
    host.must(&["pin", &pinned])?;
    let idle = load("idle")?;
    wait_until("it is idle", || host.listed(&idle).is_some_and(|it| !it.leased))?;
    let newest = load("newest")?;
    assert_eq!([pinned, idle, newest].map(|it| host.listed(&it).is_some()), [true, false, true]);
    Ok(())
}

#[test]
fn it_gives_up_the_next_idle_version_if_the_first_has_an_open_file() -> Result<()> {
    let (host, flags) = (Host::new()?, ["--ram-size", "100MB", "--reserved-memory", "20MB"]);
    let Some(agent) = host.agent_after(SMALL_TMPFS, &flags)? else { return Ok(()) };
    let [open, idle, new] = ["open", "idle", "new"].map(|it| host.publish(it, &[2_000_000]).unwrap());
    let mut held = None;
    for model in [&open, &idle, &new] {
        let reply = host.connect()?.ask("load", model)?;
        let path = reply["path"].as_str().unwrap_or_else(|| panic!("{reply}"));
        let folder = std::fs::read_link(format!("/proc/{}/root{path}", agent.0.id()))?;
        let file = Path::new(path).with_file_name(folder).join("0");
        held = held.or(Some(File::open(format!("/proc/{}/root{}", agent.0.id(), file.display()))?));
        wait_until("it is idle", || host.listed(model).is_some_and(|it| !it.leased))?;
    }
    assert_eq!([open, idle, new].map(|it| host.listed(&it).is_some()), [true, false, true]);
    drop(held);
    Ok(())
}

#[test]
fn it_gives_up_the_idle_files_of_the_version_that_is_loading() -> Result<()> {
    let host = Host::new()?;
    let Some(_agent) = host.agent_after(SMALL_TMPFS, &["--ram-size", "100MB"])? else { return Ok(()) };
    let model = host.publish("m", &[3_000_000, 3_000_000])?;
    let load = |file: &str| -> Result<Value> {
        let mut line = host.connect()?;
        line.send(json!({"protocol": 1, "op": "load", "model": model, "part": {"only": [file]}}))?;
        line.answer()
    };
    assert_eq!(load("0")?["event"], "ready");
    wait_until("it is idle", || host.listed(&model).is_some_and(|it| !it.leased))?;
    let reply = load("1")?;
    chainload_abilities::known_bug("D505", "No space left", || assert!(reply["event"] == "ready", "{reply}"));
    Ok(())
}

#[test]
fn an_evicted_file_that_is_still_open_holds_a_load_up_only_if_the_memory_limit_needs_that() -> Result<()> {
    for (limit, is_trim) in [("3750000", false), ("3750000", true), ("8MB", false)] {
        let host = Host::new()?;
        let (old, new) = (host.publish("old", &[2_000_000, 10])?, host.publish("new", &[2_000_001])?);
        let _agent = host.agent(&["--reserved-memory", limit])?;
        let held = File::open(host.load_until_idle(&old)?.join("0"))?;
        if is_trim {
            let mut reader = host.command(&["run", &old, "--only=1", "--", "sh", "-c", "echo; read _"]);
            let mut reader = Background(reader.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
            reader.0.stdout.as_mut().unwrap().read_exact(&mut [0])?;
            is_held_up_by(held, &host, &new)?;
        } else if limit == "8MB" {
            host.load(&new)?;
        } else {
            let refused = host.command(&["run", &new, "--no-wait", "--", "true"]).output()?;
            assert_eq!(refused.status.code(), Some(75), "{refused:?}");
            host.must(&["run", &old, "--no-wait", "--", "true"])?;
            is_held_up_by(held, &host, &new)?;
        }
    }
    Ok(())
}

/// The exit code of a load that would pass the limit beside so many evicted files, which are still open.
fn load_beside_evicted(files: usize, restarts: bool) -> Result<Option<i32>> {
    let (host, flags) = (Host::new()?, ["--reserved-memory", "3750000"]);
    let (old, new) =
        (host.publish("old", &vec![2_000_000 / files; files])?, host.publish("new", &[2_000_001])?);
    let mut agent = host.agent(&flags)?;
    let folder = host.load_until_idle(&old)?;
    let _held = Vec::from_iter((0..files).map(|it| File::open(folder.join(it.to_string())).unwrap()));
    host.must(&["evict", &old])?;
    if restarts {
        wait_until("the log names it", || host.log().contains("still open"))?;
        drop(agent);
        agent = host.agent(&flags)?;
    }
    let code = host.command(&["run", &new, "--no-wait", "--", "true"]).output()?.status.code();
    drop(agent);
    Ok(code)
}

#[test]
fn small_evicted_files_that_are_still_open_count_too() -> Result<()> {
    assert_eq!(load_beside_evicted(8, false)?, Some(75));
    Ok(())
}

#[test]
fn so_do_those_that_an_earlier_agent_evicted() -> Result<()> {
    let code = load_beside_evicted(1, true)?;
    chainload_abilities::known_bug("D403", "it passes the limit", || {
        assert_ne!(code, Some(0), "it passes the limit")
    });
    Ok(())
}

fn is_held_up_by(held: File, host: &Host, model: &str) -> Result<()> {
    let refused = host.command(&["run", model, "--timeout", "3", "--", "true"]).output()?;
    assert_eq!(refused.status.code(), Some(124), "{refused:?}");
    wait_until("the log names it", || host.log().contains("still open"))?;
    drop(held);
    host.load(model).map(drop)
}

#[test]
fn versions_that_go_to_disk_at_once_share_the_buffers_that_the_memory_limit_allows() -> Result<()> {
    let host = Host::new()?;
    let publish = |name: u8| {
        let name = format!("m{name}");
        fs::write(host.folder(&format!("store/{name}"), 0o755)?.join("weights"), name.repeat(2 << 20))?;
        host.must(&["publish", &name, "--name", &name])
    };
    let models = (0..6).map(publish).collect::<Result<Vec<_>>>()?;
    let (store, most_reads) = slow_store(&host)?;
    let tier = ["--disk-dir", "disk", "--disk-size", "100MB"];
    let _agent = host.agent(&[&["--store", &store, "--reserved-memory", "80MB"], &tier[..]].concat())?;
    let prefetch =
        |it: &String| Background::start(&mut host.command(&["prefetch", it.trim(), "--tier=disk"]));
    for mut prefetch in models.iter().map(prefetch).collect::<Result<Vec<_>>>()? {
        assert_eq!(prefetch.exit_code()?, 0);
    }
    assert!((1..=2).contains(&most_reads.load(SeqCst)), "{most_reads:?} chunks of 4 MiB, in 8 MB");
    Ok(())
}

/// Its URL, and the most reads of weights that it has had at once. Each takes half a second.
fn slow_store(host: &Host) -> Result<(String, Arc<AtomicU32>)> {
    let (listener, root) = (TcpListener::bind("127.0.0.1:0")?, host.path("store"));
    let [now, most] = [(); 2].map(|()| Arc::<AtomicU32>::default());
    let found = (format!("http://{}", listener.local_addr()?), most.clone());
    let answer = move |mut stream: TcpStream| -> Result<()> {
        let lines = BufReader::new(&stream).lines().map_while(Result::ok);
        let request = Vec::from_iter(lines.take_while(|it| !it.is_empty())).join(" ").replace("%40", "@");
        let path = request.split(' ').nth(1).unwrap_or("/");
        if path.ends_with("/weights") && request.starts_with("GET") {
            most.fetch_max(now.fetch_add(1, SeqCst) + 1, SeqCst);
            thread::sleep(Duration::from_millis(500));
            now.fetch_sub(1, SeqCst);
        }
        let (status, body) = match fs::read(root.join(&path[1..])) {
            Ok(body) if request.contains("bytes=") => {
                (format!("206 OK\r\nContent-Range: bytes 0-{}/{}", body.len() - 1, body.len()), body)
            }
            Ok(body) => ("200 OK".into(), body),
            Err(_) => ("404 Not Found".into(), Vec::new()),
        };
        write!(stream, "HTTP/1.1 {status}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n", body.len())?;
        Ok(stream.write_all(&body)?)
    };
    thread::spawn(move || {
        thread::scope(|it| listener.incoming().flatten().for_each(|stream| _ = it.spawn(|| answer(stream))))
    });
    Ok(found)
}
