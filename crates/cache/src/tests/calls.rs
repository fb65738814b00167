//! What a file costs in system calls. A restart of 400 servers on one machine is short of CPU, and there a
//! few more for each file have cost the 90 s (P18). Before raising a bound, time `scripts/reproduce`'s `fp8`.

use std::{collections::BTreeMap, env, fs, path::Path, process::Command};

use chainload_model::{FileEntry, Manifest};

use super::rig::*;
use crate::*;

/// Up to 256, each keeps its watch.
const FILES: usize = 320;
const CAPS: [u64; 3] = [(4 * FILES * CHUNK) as u64, 0, 0];
/// From an early start to the seal, for a file of two chunks.
const MOST_FOR_A_FILE: usize = 80;

#[tokio::test]
#[ignore = "the child of the test below"]
async fn script() {
    let Ok(memory) = env::var("MEMORY") else { return };
    let cache = Cache::open(config(Path::new(&memory), Path::new(&memory), CAPS)).unwrap();
    let mut model = Model::sized("calls", &[CHUNK + 1; FILES]);
    let entry = |file| FileEntry { path: format!("{file:04}.safetensors"), size: CHUNK as u64 + 1 };
    let hashes = (0..model.manifest.chunk_count()).map(|id| model.manifest.chunk(id).hash).collect();
    model.manifest = Manifest::new(CHUNK as u32, (0..FILES).map(entry).collect(), hashes).unwrap().into();
    let fill = model.admit(&cache).await;
    // As for `run --early`, which has a last look.
    for _ in 0..2 {
        fill.open_early().await.unwrap();
    }
    model.write(&fill, fill.missing().iter());
    fill.seal().await.unwrap();
}

/// The names of its calls on files, in order. Not those of the watcher's thread, which goes by the clock.
fn calls_of_a_load() -> Vec<String> {
    let node = Node::new(CAPS);
    let trace = node.disk.path().join("trace");
    let child = Command::new("strace")
        .args(["--follow-forks", "--trace=%file,%desc,prctl", "--output"])
        .args([&trace, &env::current_exe().unwrap()])
        .args(["--exact", "tests::calls::script", "--ignored"])
        .env("MEMORY", node.memory.path())
        .output()
        .unwrap();
    assert!(child.status.success(), "{child:?}");
    let trace = fs::read_to_string(trace).unwrap();
    let lines = Vec::from_iter(trace.lines().filter_map(|line| line.split_once(' ')));
    let watcher = lines.iter().find(|(_, call)| call.contains("\"cache-watch\"")).map_or("", |it| it.0);
    // A debug build checks each descriptor that it closes.
    let counted = lines.iter().filter(|&&(thread, call)| thread != watcher && !call.contains("F_GETFD"));
    let names = counted.filter_map(|(_, call)| Some(call.trim_start().split_once('(')?.0));
    // What comes before the first placeholder depends on the machine, and not on the files.
    names
        .skip_while(|&name| name != "symlinkat")
        .filter(|name| !name.contains(' '))
        .map(str::to_owned)
        .collect()
}

#[test]
fn a_file_takes_a_bounded_number_of_calls_and_gives_its_watch_back_with_many_others() {
    if !chainload_abilities::can_trace() {
        return;
    }
    let (calls, mut counts) = (calls_of_a_load(), BTreeMap::<_, usize>::new());
    calls.iter().for_each(|name| *counts.entry(name).or_default() += 1);
    let for_a_file = calls.len().div_ceil(FILES);
    assert!(
        for_a_file <= MOST_FOR_A_FILE,
        "{for_a_file} calls a file; {} for {FILES}: {counts:?}",
        calls.len()
    );
    let rows = calls.chunk_by(|one, next| one == next).filter(|row| row[0] == "inotify_rm_watch").count();
    assert!((1..=FILES / 32).contains(&rows), "watches were given back at {rows} times");
}
