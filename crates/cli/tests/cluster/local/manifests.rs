//! Manifests of a few kB that unpack to 32 MiB.

use chainload_model::{Digest, FileEntry, Manifest};

use super::*;

/// Puts a version of one byte in the store, whose header is as long as can be.
fn forge(host: &Host, file: &str, filler: &str) -> Result<String> {
    let files = vec![FileEntry { path: file.into(), size: 1 }];
    let header = filler.repeat(Manifest::MAX_HEADER_BYTES);
    store(host, Manifest::new(1024, files, vec![Digest::of(b"x")])?.with_headers(vec![Some(header)])?)
}

fn store(host: &Host, manifest: Manifest) -> Result<String> {
    fs::write(host.path(&format!("store/.chainload/manifests/{}", manifest.digest())), manifest.encode())?;
    // Its name needs a record, and that of the true `a` will do.
    let (records, model) = (host.path("store/.chainload/versions"), format!("a@{}", manifest.digest()));
    let is_record = |name: &str| name.starts_with("a@") && name.len() == model.len();
    let mut names = fs::read_dir(&records)?.flatten().map(|it| it.file_name());
    let record = names.find(|it| it.to_str().is_some_and(is_record)).expect("`a` is published");
    fs::copy(records.join(record), records.join(&model))?;
    Ok(model)
}

/// Returns the start of the answer, and leaves the rest unread.
fn describe(line: &mut Line, model: &str, file: &str) -> Result<String> {
    line.send(json!({"protocol": 1, "op": "describe", "model": model, "file": file}))?;
    loop {
        let mut start = [0; 16];
        std::io::Read::read_exact(&mut line.0, &mut start)?;
        if !start.starts_with(br#"{"event":"progr"#) {
            return Ok(String::from_utf8(start.into())?);
        }
        line.0.skip_until(b'\n')?;
    }
}

fn peak_megabytes(agent: &Background) -> Result<usize> {
    let status = fs::read_to_string(format!("/proc/{}/status", agent.0.id()))?;
    Ok(status.split_whitespace().skip_while(|&it| it != "VmHWM:").nth(1).unwrap().parse::<usize>()? >> 10)
}

#[test]
fn answers_that_are_never_read_take_little_memory() -> Result<()> {
    let host = Host::new()?;
    let (_, agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let (model, mut lines) = (forge(&host, "f", "\u{1}")?, Vec::new());
    for _ in 0..4 {
        ensure!(describe(lines.push_mut(host.connect()?), &model, "f")?.contains("file"));
    }
    let megabytes = peak_megabytes(&agent)?;
    ensure!(megabytes < 300, "{megabytes} MB");
    Ok(())
}

#[test]
fn the_manifests_of_waiting_loads_share_one_allowance_and_leave_room_for_smaller() -> Result<()> {
    let host = Host::new()?;
    let (sound, held) = (host.publish("a", &[10])?, host.publish("b", &[25_000_000])?);
    let _agent = host.agent(&["--ram-size=50MB"])?;
    let (_reader, mut lines) = (host.reader(&held)?, Vec::new());
    // Whether the load is queued with its manifest, and not for room for that.
    let is_queued = |line: &mut Line, model: &str| loop {
        let mut reply = String::new();
        ensure!(line.0.read_line(&mut reply)? > 0, "no answer about {model}");
        ensure!(reply.contains(r#""progress""#), "the load fails: {reply}");
        if reply.contains("fill their 1 GiB") {
            return Ok(false);
        } else if reply.contains("queued") {
            return Ok(true);
        }
    };
    let refused = loop {
        ensure!(lines.len() <= 32, "it keeps over 1 GiB of manifests");
        let model = forge(&host, &lines.len().to_string(), " ")?;
        let line = lines.push_mut(host.connect()?);
        line.say("load", &model)?;
        if !is_queued(line, &model)? {
            break model;
        }
        // A client that leaves its reports unread for 100 s is dropped, and its manifest with it.
        let mut reports = line.0.get_ref().try_clone()?;
        std::thread::spawn(move || std::io::copy(&mut reports, &mut std::io::sink()));
    };
    let mut last = lines.pop().unwrap();
    let impatient = host.command(&["run", &refused, "--no-wait", "--timeout=300", "--", "true"]).output()?;
    ensure!(
        impatient.status.code() == Some(75)
            && String::from_utf8(impatient.stderr)?.contains("fill their 1 GiB")
    );
    a_set_waits_while_small_loads_leave(&host, &refused, &sound)?;
    let ask = |model: &str, file: &str| describe(&mut host.connect()?, model, file);
    ensure!(ask(&sound, "0")?.contains("file"));
    let file = lines.len().to_string();
    lines.iter().for_each(|line| _ = line.0.get_ref().shutdown(std::net::Shutdown::Both));
    wait_until("it has its manifest", || is_queued(&mut last, &refused).unwrap())?;
    wait_until("there is room again", || ask(&refused, &file).is_ok_and(|it| it.contains("file")))
}

#[test]
fn the_manifests_of_waiting_loads_keep_within_the_memory_limit() -> Result<()> {
    let host = Host::new()?;
    let (_, held) = (host.publish("a", &[10])?, host.publish("b", &[25_000_000])?);
    let agent = host.agent(&["--ram-size=50MB", "--reserved-memory=200MB"])?;
    let (_reader, mut lines) = (host.reader(&held)?, Vec::new());
    for number in 0..8 {
        let line = lines.push_mut(host.connect()?);
        line.say("load", &forge(&host, &number.to_string(), " ")?)?;
        ensure!((&mut line.0).lines().map_while(Result::ok).any(|it| it.contains("queued")));
    }
    let megabytes = peak_megabytes(&agent)?;
    chainload_abilities::known_bug("D508", "it takes", || {
        assert!(megabytes < 200, "it takes {megabytes} MB")
    });
    Ok(())
}

/// A set tries again whenever it sees that another load has left, and looks once a second.
fn a_set_waits_while_small_loads_leave(host: &Host, first: &str, second: &str) -> Result<()> {
    let mut small = Vec::new();
    for number in 0..20 {
        let files = vec![FileEntry { path: number.to_string(), size: 30_000_000 }];
        let model = store(host, Manifest::new(32 << 20, files, vec![Digest::of(b"x")])?)?;
        small.push_mut(host.connect()?).say("load", &model)?;
    }
    let with = format!("--with=other={second}");
    let mut set = Background(host.command(&["run", first, &with, "--timeout=300", "--", "true"]).spawn()?);
    for _leaves in small {
        std::thread::sleep(std::time::Duration::from_millis(1500));
        ensure!(set.0.try_wait()?.is_none(), "the set has given up");
    }
    Ok(())
}
