//! Space counts until it is really gone, even while the agent cannot open a folder to look.

use std::{env, fs, process::Command, sync::Arc, time::Duration};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::rig::*;
use crate::{ledger::backend::PendingRemoval, space::Space, tiers::removal::Removal, *};

/// The limit is the whole process's, so the test runs in one of its own. Returns whether this is that one.
fn is_isolated(test: &str) -> bool {
    is_isolated_by(&["env"], &format!("descriptors::{test}"))
}

/// The same for a test of any module, which `wrapper` starts.
pub(super) fn is_isolated_by(wrapper: &[&str], test: &str) -> bool {
    if env::var_os("ISOLATED").is_some() {
        return true;
    }
    let mut child = Command::new(wrapper[0]);
    child.args(&wrapper[1..]).arg(env::current_exe().unwrap());
    let output = child.args(["--exact", &format!("tests::{test}")]).env("ISOLATED", "").output();
    let said = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(said.contains("ok. 1 passed"), "{said}");
    false
}

fn with_descriptors(most: u64, work: impl FnOnce()) {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(most), ..limit }).unwrap();
    work();
    setrlimit(Resource::Nofile, limit).unwrap();
}

#[test]
fn a_failed_removal_keeps_its_charge() {
    if !is_isolated("a_failed_removal_keeps_its_charge") {
        return;
    }
    let node = Node::new([0, 0, ONE]);
    let cache = node.open();
    let dir = cache.ledger().tiers.root(Tier::Disk).unwrap().join("victim");
    fs::create_dir(dir.shown()).unwrap();
    fs::write(dir.shown().join("weights"), [1; 4 * CHUNK]).unwrap();
    let all = cache.ledger().tiers.caps;
    let removal = Removal::new(vec![(Tier::Disk, dir)], None, all, Arc::default());
    cache.ledger().removals.push(removal);
    with_descriptors(0, || {
        wait_until(|| {
            cache.tidy();
            !cache.ledger().removals[0].is_imminent()
        });
    });
    node.check_ledger(&cache);
    wait_until(|| {
        cache.tidy();
        cache.ledger().used() == Space::default()
    });
}

#[tokio::test]
async fn an_abandoned_load_keeps_its_charge() {
    if !is_isolated("an_abandoned_load_keeps_its_charge") {
        return;
    }
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    model.write(&fill, 0..8);
    with_descriptors(0, || drop(fill));
    // Some of these are enough to see that it has no lease, and too few to walk its folders.
    for most in 0..64 {
        with_descriptors(most, || cache.tidy());
        node.check_ledger(&cache);
    }
    assert!(cache.ledger().used()[Tier::Ram] < 12 * CHUNK as u64, "what it never filled is given back");
}

/// Any step may fail.
async fn try_to_load(cache: &Cache, model: &Model, chunks: usize) -> Option<()> {
    let admission = cache.admit(model.request(Placement::Memory), |_| {});
    let fill = tokio::time::timeout(Duration::from_millis(40), admission).await.ok()?.ok()?;
    for id in fill.missing().iter().take(chunks) {
        let mut slot = fill.slot(id).ok()?;
        slot.write(model.chunk(id)).ok()?;
        slot.commit().ok()?;
    }
    fill.seal().await.ok().map(drop)
}

#[tokio::test]
async fn no_history_of_loads_and_restarts_with_few_descriptors_passes_a_cap() {
    if !is_isolated("no_history_of_loads_and_restarts_with_few_descriptors_passes_a_cap") {
        return;
    }
    let (mut node, models) = (Node::new([ONE / 2, 2 * ONE, 2 * ONE]), ["a", "b", "c", "d"].map(Model::new));
    node.disk = tempfile::TempDir::new_in("/dev/shm").unwrap();
    let (mut cache, mut random) = (Some(node.open()), fastrand::Rng::with_seed(1));
    let limit = getrlimit(Resource::Nofile);
    for _ in 0..200 {
        if cache.is_some() && random.u8(..8) == 0 {
            settle(&cache.take().unwrap());
        }
        let open_now = fs::read_dir("/proc/self/fd").unwrap().count() as u64;
        let most = Some([3, open_now + random.u64(..8), open_now + random.u64(..8), 1024][random.usize(..4)]);
        setrlimit(Resource::Nofile, Rlimit { current: most, ..limit }).unwrap();
        match &cache {
            Some(cache) => _ = try_to_load(cache, &models[random.usize(..4)], random.usize(..32)).await,
            None => cache = Cache::open(node.config()).ok(),
        }
        setrlimit(Resource::Nofile, limit).unwrap();
        cache.iter().for_each(|cache| node.check_ledger(cache));
    }
    node.check_nothing_leaked(&cache.unwrap_or_else(|| node.open()));
}

#[tokio::test]
async fn a_file_that_cannot_be_watched_or_looked_at_reaches_early_readers_without_waiting_for_the_others() {
    if !is_isolated(
        "a_file_that_cannot_be_watched_or_looked_at_reaches_early_readers_without_waiting_for_the_others",
    ) {
        return;
    }
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let fill = model.admit(&node.open()).await;
    let arrivals = fill.open_early().await.unwrap();
    // Room for the file, and none for inotify.
    let free = std::os::fd::AsRawFd::as_raw_fd(&fs::File::open("/").unwrap()) as u64;
    with_descriptors(free + 1, || drop(fill.slot(0).unwrap().spare().unwrap().to_vec()));
    model.write(&fill, 0..7);
    with_descriptors(0, || {
        model.write(&fill, [7]);
        std::thread::sleep(Duration::from_millis(100));
    });
    wait_until(|| *arrivals.borrow() == Some([0, 1].into()));
}
