//! One user's flood of rightful requests holds up nobody else's load.

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use super::*;

/// Returns once the agent has read them all.
fn crowd(host: &Host, size: usize, request: impl Fn(usize) -> Value) -> Result<Vec<Line>> {
    let mut lines = Vec::new();
    for at in 0..size {
        lines.push_mut(host.connect()?).send(request(at))?;
    }
    host.connect()?.ask("nonsense", "")?;
    Ok(lines)
}

fn count_threads(agent: &Background) -> Result<usize> {
    let threads = fs::read_dir(format!("/proc/{}/task", agent.0.id()))?.flatten();
    let names = threads.flat_map(|thread| fs::read_to_string(thread.path().join("comm")));
    Ok(names.filter(|name| name.starts_with("tokio")).count())
}

#[test]
fn wrong_names_do_not_keep_the_right_one_from_its_turn() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let typo = |at| json!({"protocol": 1, "op": "load", "model": model.replace("a@", &format!("typo{at}@"))});
    let mut crowd = crowd(&host, 300, typo)?;
    // One of them is at work by the first report.
    crowd[299].0.read_line(&mut String::new())?;
    host.load(&model).map(drop)
}

#[test]
fn loads_of_many_versions_do_not_take_all_the_descriptors() -> Result<()> {
    let host = Host::new()?;
    let (a, b, agent) = (host.publish("a", &[10])?, host.publish("b", &[10])?, host.agent(&[])?);
    let limit = Rlimit { current: Some(256), ..getrlimit(Resource::Nofile) };
    prlimit(Some(Pid::from_child(&agent.0)), Resource::Nofile, limit)?;
    host.load(&a)?;
    let mut lines = Vec::new();
    for _ in 0..6 {
        let line = lines.push_mut(host.connect()?);
        line.send(json!({"protocol": 1, "op": "load", "model": a, "with": vec![&a; 31]}))?;
        line.0.read_line(&mut String::new())?;
    }
    assert!(fs::read_dir(format!("/proc/{}/fd", agent.0.id()))?.count() < 128);
    succeeds(host.command(&["run", &b, "--timeout", "20", "--", "true"])).map(drop)
}

#[test]
fn readers_of_a_version_with_many_files_and_listings_take_a_thread_each() -> Result<()> {
    let host = Host::new()?;
    let (model, flags) = (host.publish("a", &[0; 4000])?, ["--ram-size", "20MB", "--scrub-every", "1000h"]);
    let first = host.agent(&flags)?;
    let _reader = host.reader(&model)?;
    drop(first);
    let agent = host.agent(&flags)?;
    let _crowd =
        crowd(&host, 200, |at| json!({"protocol": 1, "op": (["load", "list"][at % 2]), "model": model}))?;
    // Of 8. A thread that has just ended its work may not count as idle yet.
    assert!(count_threads(&agent)? < 8);
    Ok(())
}

#[test]
fn a_mistyped_digest_does_not_make_a_short_one_ambiguous() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let short = &model[..14];
    let _typo =
        crowd(&host, 1, |_| json!({"protocol": 1, "op": "load", "model": format!("{short}{:052}", 0)}))?;
    assert_eq!(host.connect()?.ask("resolve", short)?["model"], model);
    Ok(())
}

#[test]
fn made_up_digests_that_are_withdrawn_do_not_pile_up() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let began = std::time::Instant::now();
    host.load(&model)?;
    for round in 0..20 {
        let made_up = Vec::from_iter((0..32).map(|at| format!("a@{round:06}{at:06}{:052}", 0)));
        let mut line = host.connect()?;
        line.send(json!({"protocol": 1, "op": "load", "model": made_up[0], "with": made_up[1..]}))?;
        line.0.read_line(&mut String::new())?;
    }
    let searches =
        host.log().lines().filter(|it| it.contains("following a planner") && it.contains("domain")).count();
    let allowed = 128 + 32 + began.elapsed().as_millis() as usize / 100;
    assert!((32..=allowed).contains(&searches), "{searches} searches, and {allowed} allowed");
    host.load(&model).map(drop)
}

#[test]
fn a_client_that_keeps_talking_keeps_nobody_off_a_full_socket() -> Result<()> {
    let host = Host::new()?;
    let (a, b, agent) =
        (host.publish("a", &[2_000_000])?, host.publish("b", &[2_000_000])?, host.agent(&[])?);
    let limit = Rlimit { current: Some(256), ..getrlimit(Resource::Nofile) };
    prlimit(Some(Pid::from_child(&agent.0)), Resource::Nofile, limit)?;
    let (_reader, mut chatty) = (host.reader(&a)?, host.connect()?);
    std::thread::spawn(move || while chatty.ask("leased", "").is_ok() {});
    let mut queued = Vec::new();
    for _ in 1..256 / 4 {
        queued.push_mut(host.connect()?).say("load", &b)?;
    }
    queued[62].0.read_line(&mut String::new())?;
    // Nor may each of those that are ahead in the backlog cost a wait.
    let _ahead: Vec<_> = (0..400).map(|_| host.connect()).collect();
    host.load(&a).map(drop)
}

#[test]
fn early_loads_whose_readers_have_gone_do_not_pile_up() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish_as("a", &[("w.bin", 2_000_000)])?;
    let _agent = host.agent(&["--max-storage-rate", "10kB"])?;
    let mut engine = Background::start(&mut host.early(&model, &[], "echo started; read _"))?;
    engine.lines().next();
    for _ in 0..20 {
        succeeds(host.early(&model, &[], "true"))?;
    }
    let status: Value = serde_json::from_str(&succeeds(host.command(&["status", "--json"]))?)?;
    assert_eq!(status["nodes"][0]["loads"][0]["readers"], 1);
    Ok(())
}

#[test]
fn only_the_agents_user_can_lock_an_entry_of_the_registry() -> Result<()> {
    let host = Host::new()?;
    let _agent = host.agent(&["--registry-dir", "home/registry"])?;
    let entries = || files_under(&host.path("home/registry/members"));
    wait_until("it has joined", || entries().iter().any(|entry| entry.ends_with("0000000001")))?;
    assert!(entries().iter().flat_map(fs::metadata).all(|entry| entry.permissions().mode() & 0o077 == 0));
    Ok(())
}

/// A delay in each `flock` stands in for the readers of `/proc/locks`. Real ones would hold up all other tests too.
#[test]
fn a_user_who_holds_up_the_kernels_locks_does_not_hold_up_a_cached_load() -> Result<()> {
    if !chainload_abilities::can_trace() {
        return Ok(());
    }
    let host = Host::new()?;
    let (model, mut agent) = (host.publish("a", &[10])?, host.program(None, "strace"));
    agent.args(["-Df", "-o/dev/null", "--trace=flock", "--inject=flock:delay_enter=100ms", BINARY, "agent"]);
    let _agent = host.start(agent, "home/socket")?;
    host.load(&model)?;
    let began = std::time::Instant::now();
    assert_eq!(host.connect()?.ask("load", &model)?["event"], "ready");
    let took = began.elapsed();
    chainload_abilities::known_bug("S18", "held up", || assert!(took.as_millis() < 100, "it was held up"));
    Ok(())
}
