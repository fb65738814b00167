//! Whatever root does to a tier's files, at any stage, the next reader gets the version and nothing else is written.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt, symlink},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use rustix::fs::{CWD, Mode, mkfifoat};
use tempfile::TempDir;

use super::rig::*;
use crate::{tiers::files::set_mode, *};

/// Gets a file of the model, and a folder outside the tier that holds one of the same name and size.
type Tamper = fn(&Path, &Path);

const TAMPERS: [(&str, Tamper); 11] = [
    ("deleted", |file, _| fs::remove_file(file).unwrap()),
    ("truncated", |file, _| writable(file).set_len(5).unwrap()),
    ("emptied and regrown", |file, _| {
        [0, 4 * CHUNK as u64].map(|len| writable(file).set_len(len).unwrap())[0]
    }),
    ("written through a mapping", |file, _| flip(&mut map(file))),
    ("written, with its time set back", |file, _| {
        let (time, opened) = (file.metadata().unwrap().modified().unwrap(), writable(file));
        opened.write_all_at(b"other", 0).and_then(|()| opened.set_modified(time)).unwrap();
    }),
    ("replaced by a lookalike", |file, outside| {
        let (found, copy) = (file.metadata().unwrap(), outside.join("copy"));
        fs::write(&copy, vec![7; found.len() as usize]).unwrap();
        File::open(&copy).unwrap().set_modified(found.modified().unwrap()).unwrap();
        set_mode(&copy, found.mode()).and_then(|()| fs::rename(&copy, file)).unwrap();
    }),
    ("swapped for a link", |file, outside| {
        fs::remove_file(file).and_then(|()| symlink(outside.join("0000.bin"), file)).unwrap();
    }),
    ("swapped for a hard link", |file, outside| {
        fs::remove_file(file).and_then(|()| fs::hard_link(outside.join("0000.bin"), file)).unwrap();
    }),
    ("written through a hard link", |file, outside| {
        let other = outside.join("other");
        fs::hard_link(file, &other).unwrap();
        flip(&mut map(&other));
        fs::remove_file(other).unwrap();
    }),
    ("swapped for a pipe", |file, _| {
        fs::remove_file(file).map(|()| mkfifoat(CWD, file, Mode::RWXU).unwrap()).unwrap()
    }),
    ("its folder swapped for a link", |file, outside| {
        let folder = file.parent().unwrap();
        fs::remove_dir_all(folder).and_then(|()| symlink(outside, folder)).unwrap();
    }),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    DuringTheLoad,
    BetweenLoads,
    Sealed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Then {
    Load,
    Scrub,
    Restart,
}

pub fn writable(file: &Path) -> File {
    let mode = file.metadata().unwrap().mode();
    // Root needs no change of mode, which would give it away.
    File::options().read(true).write(true).open(file).unwrap_or_else(|_| {
        set_mode(file, 0o644).unwrap();
        let opened = writable(file);
        set_mode(file, mode).map(|()| opened).unwrap()
    })
}

#[allow(unsafe_code, reason = "this is what the cache must notice")]
pub fn map(file: &Path) -> memmap2::MmapMut {
    // SAFETY: nothing else touches these bytes while `flip` does.
    unsafe { memmap2::MmapMut::map_mut(&writable(file)) }.unwrap()
}

/// Reads first, after which a write changes none of the file's times.
pub fn flip(bytes: &mut [u8]) {
    bytes[0] = !std::hint::black_box(bytes[0]);
}

pub fn first_file(node: &Node) -> PathBuf {
    let is_it =
        |path: &PathBuf| (path.ends_with("0000.bin") || path.ends_with("filling/0")) && !path.is_symlink();
    let roots = Tier::MEMORY.into_iter().map(|tier| node.root(tier)).filter(|root| root.exists());
    let file = roots.flat_map(|root| files_under(&root)).find(is_it).unwrap().canonicalize().unwrap();
    // So that a user who is not root can play root's part.
    file.ancestors().skip(1).take(2).for_each(|folder| set_mode(folder, 0o755).unwrap());
    file
}

/// The way to a file that is being filled, through `/proc`.
pub fn own_descriptor(file: &Path) -> PathBuf {
    let inode = file.metadata().map(|it| (it.dev(), it.ino())).unwrap();
    let mut descriptors = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    descriptors.find(|path| path.metadata().is_ok_and(|it| (it.dev(), it.ino()) == inode)).unwrap()
}

/// Fetches again what sealing finds missing, as the agent does.
pub async fn complete(model: &Model, fill: Arc<Fill>) -> Reader {
    for _ in 0..3 {
        fill.restore().await.unwrap();
        model.write(&fill, fill.missing().iter());
        if !matches!(fill.seal().await, Err(SealError::Incomplete)) {
            break;
        }
    }
    model.finish(fill).await
}

async fn survives(caps: [u64; 3], tamper: Tamper, stage: Stage, then: Then) {
    let (node, model, outside) = (Node::new(caps), Model::new("a"), TempDir::new_in("/dev/shm").unwrap());
    let theirs = outside.path().join("0000.bin");
    fs::write(&theirs, [9; 4 * CHUNK]).unwrap();
    let look = || (fs::read(&theirs).unwrap(), theirs.metadata().map(|it| (it.mode(), it.mtime())).unwrap());
    let (before, mut cache) = (look(), node.open());
    let fill = model.admit(&cache).await;
    model.write(&fill, 0..2);
    if stage == Stage::Sealed {
        model.finish(fill.clone()).await;
    }
    let fill = (stage == Stage::DuringTheLoad).then_some(fill);
    tamper(&first_file(&node), outside.path());
    match then {
        Then::Load => fill.iter().for_each(|fill| model.write(fill, 2..4)),
        Then::Scrub => _ = cache.scrubber(Duration::from_secs(1)).step(),
        Then::Restart => {
            drop(fill);
            drop(cache);
            cache = node.open();
        }
    }
    complete(&model, model.admit(&cache).await).await;
    assert_eq!(model.check_served(&cache), 16);
    assert!(look() == before && files_under(outside.path()).len() == 1, "it wrote outside the tier");
    node.check_ledger(&cache);
}

async fn survives_all() {
    let spread = [ONE / 2, ONE, 0];
    for (caps, (name, tamper)) in
        [[0, ONE, 0], spread].into_iter().flat_map(|caps| TAMPERS.map(|it| (caps, it)))
    {
        for stage in [Stage::DuringTheLoad, Stage::BetweenLoads, Stage::Sealed] {
            for then in [Then::Load, Then::Scrub, Then::Restart] {
                println!("{caps:?}: {name}, {stage:?}, then {then:?}");
                survives(caps, tamper, stage, then).await;
            }
        }
    }
}

#[tokio::test]
async fn nothing_that_is_done_to_a_file_reaches_the_next_reader_or_leaves_the_tier() {
    survives_all().await;
}

#[tokio::test]
async fn nor_if_the_agent_has_no_capabilities() {
    use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
    // This thread's, and so those of all that it starts.
    let none = CapabilitySet::empty();
    set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none }).unwrap();
    survives_all().await;
}

#[tokio::test]
async fn a_mapping_that_is_still_open_is_noticed_for_every_reader_and_by_the_next_agent() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let mut cache = node.open();
    let _reader = model.load(&cache).await;
    let mut bytes = map(&first_file(&node));
    for round in 0..4 {
        flip(&mut bytes);
        if round % 2 == 1 {
            drop(cache);
            cache = node.open();
        }
        complete(&model, model.admit(&cache).await).await;
    }
}

#[tokio::test]
async fn an_untouched_version_is_not_hashed_again_and_by_the_next_agent_only_once() {
    let (node, model) = (Node::new([ONE / 2, ONE, 0]), Model::new("a"));
    let are_untouched = |cache: &Cache| {
        let replica = cache.ledger().versions[&model.digest()].replicas().remove(0);
        (0..4).all(|file| replica.model_dir.is_untouched(file))
    };
    let cache = node.open();
    let fill = model.admit(&cache).await;
    model.write(&fill, (0..16).rev());
    assert!(are_untouched(&cache), "its own writes do not count");
    model.finish(fill).await;
    drop(cache);
    let cache = node.open();
    wait_until(|| are_untouched(&cache));
}

#[tokio::test]
async fn the_disk_tier_writes_through_no_link() {
    for (name, is_hard) in [("data", false), ("data", true), ("marks", false), ("marks", true)] {
        let (node, model) = (Node::new([0, 0, 2 * ONE]), Model::new("a"));
        let (cache, theirs) = (node.open(), node.disk.path().join("theirs"));
        let admit = || cache.admit(model.request(Placement::Only(Tier::Disk)), |_| {});
        model.write(&admit().await.unwrap(), [0]);
        let file = files_under(&node.root(Tier::Disk)).into_iter().find(|it| it.ends_with(name)).unwrap();
        fs::write(&theirs, "theirs").and_then(|()| fs::remove_file(&file)).unwrap();
        if is_hard { fs::hard_link(&theirs, &file) } else { symlink(&theirs, &file) }.unwrap();
        let mut slot = admit().await.unwrap().slot(1).unwrap();
        _ = slot.write(model.chunk(1)).map(|()| slot.commit());
        assert_eq!(fs::read(&theirs).unwrap(), b"theirs", "{name}");
    }
}

#[tokio::test]
async fn a_child_that_the_agent_is_starting_does_not_keep_a_file_from_early_readers() {
    let (node, model) = (Node::new([0, 8 << 20, 0]), Model::sized("a", &[9; 300]));
    let fill = model.admit(&node.open()).await;
    let arrivals = fill.open_early().await.unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| model.write(&fill, 0..300));
        while !writer.is_finished() {
            std::process::Command::new("true").status().unwrap();
        }
    });
    assert_eq!(arrivals.borrow().as_ref().unwrap().len(), 300);
}

#[tokio::test]
async fn a_file_that_is_changed_while_it_fills_is_mended_and_shown_without_waiting_for_the_others() {
    for (name, tamper) in TAMPERS {
        let (node, model) = (Node::new([0, 2 * ONE, 0]), Model::new("a"));
        let outside = TempDir::new_in("/dev/shm").unwrap();
        fs::write(outside.path().join("0000.bin"), [9; 4 * CHUNK]).unwrap();
        let fill = model.admit(&node.open()).await;
        fill.open_early().await.and_then(|_| fill.show(View::Early)).unwrap();
        model.write(&fill, 0..2);
        tamper(&first_file(&node), outside.path());
        println!("{name}");
        let shown = fill.stable_path().join(&model.manifest.files()[0].path);
        wait_until(|| {
            model.write(&fill, fill.missing().range(0..4));
            fs::read(&shown).inspect(|bytes| assert!(*bytes == model.files[0], "{name}")).is_ok()
        });
    }
}

#[tokio::test]
async fn a_writer_whose_end_nobody_will_report_is_not_forgotten_after_one_hash() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let (cache, other_name) = (node.open(), node.memory.path().join("other"));
    model.load(&cache).await;
    fs::hard_link(first_file(&node), &other_name).unwrap();
    let mut bytes = map(&other_name);
    fs::remove_file(other_name).unwrap();
    std::hint::black_box(bytes[0]);
    model.load(&cache).await;
    flip(&mut bytes);
    drop(bytes);
    complete(&model, model.admit(&cache).await).await;
}
