//! A moment in which the agent can start no thread, as at `TasksMax` or a pod's limit on processes.

use std::{thread::sleep, time::Duration};

use super::*;

#[test]
fn an_agent_that_can_start_no_thread_for_a_while_carries_on() -> Result<()> {
    // The limit does not bind root.
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let host = host.unprivileged()?;
    let (a, b, agent) =
        (host.publish("a", &[10])?, host.publish("b", &[10])?, host.agent(&["--scrub-every", "0"])?);
    let pid = agent.0.id().to_string();
    // Only its own user may lower the limit, where root lacks `CAP_SYS_RESOURCE`.
    let limit = |tasks: &str| {
        let mut prlimit = host.program(host.user, "prlimit");
        prlimit.args(["--pid", &pid, &format!("--nproc={tasks}:")]);
        succeeds(prlimit)
    };
    let most = rustix::process::getrlimit(rustix::process::Resource::Nproc).current;
    // The store has yet to start a thread in the first round, and the cache has something to list in the second.
    for model in [a, b] {
        // Longer than a thread used to stay idle.
        sleep(Duration::from_secs(3));
        limit("1")?;
        for args in [&["ls"][..], &["run", &model, "--timeout", "1", "--", "true"]] {
            host.command(args).output()?;
        }
        limit(&most.map_or("unlimited".into(), |most| most.to_string()))?;
        host.load(&model)?;
    }
    // A build for tests unwinds, where a release aborts.
    ensure!(!host.log().contains("panicked"), "{}", host.log());
    Ok(())
}

#[test]
fn hashing_makes_do_with_the_threads_that_it_can_get() -> Result<()> {
    let Some(mut host) = Host::for_root()? else { return Ok(()) };
    // The limit counts all of a user's threads, so this one is no other test's.
    host.user = Some(61_017);
    chown(host.path("home"), host.user, host.user)?;
    let model = host.publish("a", &[256 * CHUNK])?;
    let agent = host.agent(&["--ram-size", "20MB", "--scrub-every", "0"])?;
    let (dir, pid) = (host.load(&model)?, agent.0.id().to_string());
    let threads = || fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count);
    let mut prlimit = host.program(host.user, "prlimit");
    prlimit.args(["--pid", &pid, &format!("--nproc={}:", threads() + 1)]);
    succeeds(prlimit)?;
    File::open(dir.join("0"))?.set_modified(std::time::SystemTime::now())?;
    assert_eq!(host.connect()?.ask("load", &model)?["event"], "ready");
    Ok(())
}

#[test]
fn an_agent_that_can_start_no_thread_at_all_says_so() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let host = host.unprivileged()?;
    let mut agent = host.program(host.user, "prlimit");
    // The descriptor of the binary would be closed by the first exec.
    agent.args(["--nproc=1", "/proc/self/fd/0", "agent"]).stdin(host.binary.try_clone()?);
    crate::cli::assert_fails(&agent.output()?, 1, "cannot start a thread");
    Ok(())
}
