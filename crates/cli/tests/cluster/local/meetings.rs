//! Where two features meet: each of these once worked alone, and hung or failed beside the other.

use rustix::process::{Pid, Signal, kill_process};

use super::*;

fn version(host: &Host, model: &str) -> Value {
    let listed = host.connect().and_then(|mut line| line.ask("list", "")).unwrap();
    listed["versions"].as_array().unwrap().iter().find(|it| it["model"] == model).cloned().unwrap_or_default()
}

#[test]
fn a_compile_cache_lets_go_when_its_model_has_to_queue_again() -> Result<()> {
    let host = Host::new()?;
    let [a, b, kernels] = [("a", 1_800_000), ("b", 2_700_000), ("kernels", 400_000)]
        .map(|(name, size)| host.publish(name, &[size]).unwrap());
    let agent = host.agent(&[])?;
    host.load(&kernels)?;
    drop(agent);
    let agent = host.agent(&["--max-storage-rate", "10kB"])?;
    let flags = ["--compile-cache", &kernels, "--compile-cache-dir", "home/kernels"];
    let script = ["--", "diff", "-r", "home/kernels", "store/kernels"];
    let mut first = Background::start(&mut host.command(&[&["run", &a], &flags[..], &script].concat()))?;
    wait_until("the cache is leased", || version(&host, &kernels)["leased"] == true)?;
    wait_until("by its client", || version(&host, &kernels)["holders"][0]["pid"] == first.0.id())?;
    std::thread::sleep(std::time::Duration::from_millis(300));
    // So that the other is first with the next agent.
    kill_process(Pid::from_child(&first.0), Signal::STOP)?;
    drop(agent);
    let _agent = host.agent(&[])?;
    let mut second = Background::start(&mut host.run(&b, "true"))?;
    wait_until("it waits for the cache's space", || host.log().contains("held by kernels@"))?;
    kill_process(Pid::from_child(&first.0), Signal::CONT)?;
    assert_eq!((first.exit_code()?, second.exit_code()?), (0, 0));
    Ok(())
}

#[test]
fn an_early_reader_in_the_accelerator_gets_its_files_from_the_next_agent() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish_as("a", &[("w.bin", 2_000_000)])?;
    let start =
        |more: &[&str]| host.agent(&[&["--accel-dir", "home/accel", "--accel-size", "3MB"], more].concat());
    let agent = host.agent(&[])?;
    host.load(&model)?;
    drop(agent);
    // Copying up takes no time, so the copy in RAM is kept from the agent until the reader has started.
    fs::rename(host.path("home/ram"), host.path("home/hidden"))?;
    let agent = start(&["--ram-size", "0", "--max-storage-rate", "10kB"])?;
    let script =
        "cd $0; echo started; until [ -e w.bin ]; do sleep 0.05; done; cmp w.bin $OLDPWD/store/a/w.bin";
    let mut engine = Background::start(&mut host.early(&model, &["--tier", "accel"], script))?;
    engine.lines().next();
    drop(agent);
    _ = fs::remove_dir_all(host.path("home/ram"));
    fs::rename(host.path("home/hidden"), host.path("home/ram"))?;
    let _agent = start(&[])?;
    assert_eq!(engine.exit_code()?, 0);
    Ok(())
}

#[test]
fn a_prefetch_that_has_joined_a_cancelled_readers_load_still_yields() -> Result<()> {
    let host = Host::new()?;
    let [a, b] = ["a", "b"].map(|name| host.publish(name, &[2_000_000]).unwrap());
    let disk = ["--disk-dir", "home/disk", "--disk-size", "9MB"];
    let agent = host.agent(&disk)?;
    // With its manifest at hand, its reader goes straight to the queue.
    succeeds(host.command(&["prefetch", &b, "--tier", "disk"]))?;
    drop(agent);
    let _agent = host.agent(&[&disk[..], &["--max-storage-rate", "10kB"]].concat())?;
    let cancelled = Background::start(&mut host.run(&a, "true"))?;
    wait_until("it is fetching", || host.log().contains("fetching model=a@"))?;
    succeeds(host.command(&["prefetch", &a, "--detach"]))?;
    let has_joined = || succeeds(host.command(&["status", "--json"])).unwrap().contains(r#""running""#);
    wait_until("the prefetch has joined", has_joined)?;
    drop(cancelled);
    host.load(&b).map(drop)
}

#[test]
fn a_prefetch_that_a_job_keeps_evicting_rests_and_is_staged_once_that_has_ended() -> Result<()> {
    let host = Host::new()?;
    let (job, staged) = (host.publish("job", &[45 * CHUNK])?, host.publish("staged", &[45 * CHUNK])?);
    let _agent = host.agent(&["--max-storage-rate", "1MB"])?;
    host.load(&job)?;
    succeeds(host.command(&["prefetch", &staged, "--detach"]))?;
    let evictions = || host.log().matches("evicted model=job@").count();
    let is_resting = || host.log().contains("a prefetch rests");
    let is_staged = || version(&host, &staged)["ready"] == true;
    let has_ended = || host.log().contains(" staged model=staged@");
    for round in 1..=6 {
        wait_until("the prefetch takes the room", || evictions() >= round || is_resting() || has_ended())?;
        // It ended while the job was starting, and a rollout does not bring back what a reader has evicted.
        if has_ended() && !is_staged() {
            assert!(round > 1, "it has gone, though no job has run since it began");
            succeeds(host.command(&["prefetch", &staged]))?;
        }
        // A busy machine may let the prefetch finish first, and then nothing is left to thrash.
        if is_resting() || is_staged() {
            break;
        }
        assert!(round < 6, "they evict each other");
        host.load(&job)?;
    }
    wait_until("it is staged", is_staged)
}

#[test]
fn turning_the_accelerator_on_and_off_leaves_no_link_that_leads_nowhere() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish("a", &[CHUNK])?;
    let accel = ["--accel-dir", "home/accel", "--accel-size", "4096"];
    let links = || {
        let entries = walkdir::WalkDir::new(host.path("home")).max_depth(3).into_iter().flatten();
        entries.filter(|it| it.path_is_symlink()).count()
    };
    for (first, second) in [(&[][..], &accel[..]), (&accel, &[])] {
        let agent = host.agent(first)?;
        let dir = host.load(&model)?;
        drop(agent);
        let agent = host.agent(second)?;
        assert!(dir.join("0").exists(), "a reader from before would have lost its files");
        succeeds(host.command(&["evict", &model]))?;
        // The root of a tier that is off has to wait.
        drop(agent);
        if second.is_empty() {
            host.agent(first)?;
        }
        assert_eq!(links(), 0);
    }
    Ok(())
}

#[test]
fn loading_a_set_that_was_just_evicted_is_no_cause_for_a_warning() -> Result<()> {
    let host = Host::new()?;
    let (a, b) = (host.publish("a", &[16 * CHUNK])?, host.publish("b", &[16 * CHUNK])?);
    // So that their reads overlap.
    let _agent = host.agent(&["--max-storage-rate", "1MB"])?;
    for _ in 0..2 {
        succeeds(host.command(&["run", &a, "--with", &format!("draft={b}"), "--", "true"]))?;
        [&a, &b].into_iter().try_for_each(|it| succeeds(host.command(&["evict", it])).map(drop))?;
    }
    assert!(!host.log().contains("has read chunks from storage again"), "{}", host.log());
    Ok(())
}

#[test]
fn loading_a_version_that_was_just_evicted_is_no_cause_for_a_warning() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[16 * CHUNK])?, host.agent(&[])?);
    host.load(&model)?;
    succeeds(host.command(&["evict", &model]))?;
    host.load(&model)?;
    assert!(!host.log().contains("has read chunks from storage again"), "{}", host.log());
    Ok(())
}

/// The small files count as read, so for a second after the eviction only weights can be granted.
#[test]
fn an_early_start_straight_after_an_eviction_does_not_wait_for_weights() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish_as("a", &[("config.json", 10), ("w.bin", 40 * CHUNK)])?;
    let _agent = host.agent(&["--max-storage-rate", &(CHUNK / 2).to_string()])?;
    succeeds(host.early(&model, &[], "true"))?;
    wait_until("it is evicted", || succeeds(host.command(&["evict", &model])).is_ok())?;
    let mut reader =
        Background::start(&mut host.early(&model, &["--timeout", "60"], "echo; exec sleep 600"))?;
    reader.lines().next();
    let chunks = version(&host, &model)["tiers"]["ram"].as_u64().unwrap() / CHUNK as u64;
    assert!(chunks < 6, "a whole grant came first: {chunks} chunks");
    Ok(())
}
