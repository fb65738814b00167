//! Runs one script in a child process, again and again, with a SIGKILL one step later each time.

use std::{
    collections::HashSet,
    env,
    os::unix::process::ExitStatusExt,
    path::Path,
    process::Command,
    sync::{
        LazyLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use rustix::process::{Signal, getpid, kill_process};

use super::rig::*;
use crate::*;

/// The accelerator holds the leased model and a small one, and RAM another small one.
const CAPS: [u64; 3] = [4 * CHUNK as u64, 3 * CHUNK as u64, 4 * ONE];

pub(crate) fn point(step: &'static str) {
    static FATAL: LazyLock<Option<usize>> = LazyLock::new(|| env::var("KILL_AT").ok()?.parse().ok());
    static PASSED: AtomicUsize = AtomicUsize::new(0);
    let Some(fatal) = *FATAL else { return };
    let passed = PASSED.fetch_add(1, Ordering::Relaxed);
    if passed == fatal {
        println!("killed after: {step}");
        kill_process(getpid(), Signal::KILL).unwrap();
    } else if passed > fatal {
        // Another thread is about to kill us. The script must not end first, as if it had no more steps.
        std::thread::sleep(std::time::Duration::MAX);
    }
}

fn models() -> [Model; 3] {
    let small = |name| Model::sized(name, &[CHUNK + 9, 0]);
    [small("a"), small("b"), Model::sized("spread", &[2 * CHUNK, 2 * CHUNK])]
}

/// Writes, seals, demotes, evicts, spreads, and promotes from disk.
#[tokio::test]
#[ignore = "the child of the test below"]
async fn script() {
    let Some(cache) = childs_cache() else { return };
    let [a, b, spread] = models();
    for model in [&a, &b, &spread, &a] {
        model.load(&cache).await;
        println!("loaded: {}", model.name);
        settle(&cache);
    }
    assert!(cache.manage().counters().demotions > 0);
    println!("evicting: b");
    cache.manage().evict(b.digest()).unwrap();
    settle(&cache);
}

#[tokio::test]
async fn a_kill_at_any_step_loses_no_loaded_version_and_leaks_nothing() {
    let (leased, mut steps) = (Model::sized("leased", &[CHUNK]), HashSet::new());
    for kill_at in 0.. {
        let node = node(CAPS);
        let reader = leased.load(&node.open()).await;
        settle(&node.open());
        let Some(said) = run_and_kill(&node, "tests::crashes::script", kill_at) else { break };
        let step = said.split("killed after: ").nth(1).unwrap().lines().next().unwrap();
        println!("{kill_at}: {step}");
        steps.insert(step.to_owned());

        let cache = node.open();
        node.check_ledger(&cache);
        leased.check(&reader.dir);
        for model in models() {
            let said_of_it = |what| said.contains(&format!("{what}: {}\n", model.name));
            let served = model.check_served(&cache);
            if said_of_it("loaded") && !said_of_it("evicting") {
                assert_eq!(served, model.manifest.chunk_count() as usize, "{} lost chunks", model.name);
            }
        }
        for model in models() {
            model.load(&cache).await;
            node.check_ledger(&cache);
        }
        drop(reader);
        node.check_nothing_leaked(&cache);
    }
    assert_eq!(steps.len(), 10, "every kind of step was tried: {steps:?}");
}

pub(super) fn node(caps: [u64; 3]) -> Node {
    // A disk in memory, since a kill spares the page cache anyway, and syncs would make this slow.
    let mut node = Node::new(caps);
    node.disk = tempfile::TempDir::new_in("/dev/shm").unwrap();
    node
}

pub(super) fn childs_cache() -> Option<Cache> {
    let (memory, disk) = (env::var("MEMORY").ok()?, env::var("DISK").ok()?);
    let caps = Tier::ALL.map(|tier| env::var(format!("CAP_{tier}")).unwrap().parse().unwrap());
    Some(Cache::open(config(Path::new(&memory), Path::new(&disk), caps)).unwrap())
}

/// What the script printed, unless it had too few steps to be killed.
pub(super) fn run_and_kill(node: &Node, script: &str, kill_at: usize) -> Option<String> {
    // Another test's fork can keep our lock on the tiers for a moment.
    wait_until(|| {
        Tier::ALL.iter().all(|&tier| node.caps[tier as usize] == 0 || is_unlocked(&node.root(tier)))
    });
    let child = Command::new(env::current_exe().unwrap())
        .args(["--exact", script, "--ignored", "--nocapture"])
        .envs([("MEMORY", node.memory.path()), ("DISK", node.disk.path())])
        .envs(Tier::ALL.map(|tier| (format!("CAP_{tier}"), node.caps[tier as usize].to_string())))
        .env("KILL_AT", kill_at.to_string())
        .output()
        .unwrap();
    if child.status.success() {
        return None;
    }
    let said = String::from_utf8_lossy(&child.stdout);
    assert_eq!(child.status.signal(), Some(9), "{said}{}", String::from_utf8_lossy(&child.stderr));
    Some(said.into())
}

pub(super) fn is_unlocked(dir: &Path) -> bool {
    let dir = std::fs::File::open(dir).unwrap();
    dir.try_lock().is_ok() && dir.unlock().is_ok()
}
