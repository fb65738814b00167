//! Space counts until it is really gone, even while the agent cannot open a folder to look.

use std::{env, fs, process::Command, sync::Arc};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::rig::*;
use crate::{ledger::backend::PendingRemoval, space::Space, tiers::removal::Removal, *};

/// The limit is the whole process's, so the test runs in one of its own. Returns whether this is that one.
fn is_isolated(test: &str) -> bool {
    if env::var_os("ISOLATED").is_some() {
        return true;
    }
    let mut child = Command::new(env::current_exe().unwrap());
    let output = child.args(["--exact", &format!("tests::descriptors::{test}")]).env("ISOLATED", "").output();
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
    fs::create_dir(&dir).unwrap();
    fs::write(dir.join("weights"), [1; 4 * CHUNK]).unwrap();
    let removal = Removal::new(vec![(Tier::Disk, dir)], None, Space::only(Tier::Disk, ONE), Arc::default());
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
