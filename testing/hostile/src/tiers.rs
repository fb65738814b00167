//! A restart on tiers whose records, marks and disk data have been replaced. Whatever is in them,
//! the cache opens, and a load ends with the right bytes.

use std::{fs, path::PathBuf, sync::LazyLock};

use chainload_cache::{Placement, Tier};
use chainload_model::Digest;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::{Target, runtime, sample};

pub const TIERS: Target = Target { name: "tiers", seeds, run };

#[derive(Serialize, Deserialize)]
struct Damage {
    file: u8,
    /// Take the contents for this many copies of a record, and give each a good checksum.
    sealed_copies: u8,
    contents: Vec<u8>,
}

/// The files of a cache that holds the sample in memory and on disk.
static SOUND: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let root = TempDir::new().expect("a temporary directory");
    runtime().block_on(async {
        let cache = sample::open_cache(root.path());
        sample::load(&cache, Placement::Only(Tier::Disk)).await;
        sample::load(&cache, Placement::Only(Tier::Ram)).await;
    });
    let entries = walkdir::WalkDir::new(&root).sort_by_file_name().into_iter().flatten();
    let read = |entry: walkdir::DirEntry| {
        Some((entry.path().strip_prefix(&root).ok()?.into(), fs::read(entry.path()).ok()?))
    };
    entries.filter_map(read).collect()
});

/// Model files in memory are left alone: they were verified, and memory does not rot.
fn damageable() -> Vec<&'static (PathBuf, Vec<u8>)> {
    SOUND
        .iter()
        .filter(|(path, _)| ["record", "marks", "data"].iter().any(|name| path.ends_with(name)))
        .collect()
}

fn run(bytes: &[u8]) -> bool {
    let Ok(damages) = postcard::from_bytes::<Vec<Damage>>(bytes) else { return false };
    let (root, files) = (TempDir::new().expect("a temporary directory"), damageable());
    for (path, contents) in &*SOUND {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().expect("a folder"))
            .and_then(|()| fs::write(path, contents))
            .expect("room");
    }
    for Damage { file, sealed_copies, mut contents } in damages {
        let copy_bytes = contents.len().checked_div(sealed_copies.into()).unwrap_or(0).max(1);
        for (body, checksum) in contents.chunks_mut(copy_bytes).filter_map(<[u8]>::split_last_chunk_mut) {
            *checksum = Digest::of(body).0;
        }
        fs::write(root.path().join(&files[usize::from(file) % files.len()].0), contents).expect("room");
    }
    runtime().block_on(async {
        let (cache, version) = (sample::open_cache(root.path()), sample::manifest().digest());
        let (listed, _) = (cache.manage().list(), cache.manage().usage());
        for (id, right) in (0..).zip(sample::chunks()) {
            assert!(cache.chunk_from_disk(version, id).is_none_or(|chunk| chunk.bytes() == right));
        }
        sample::load(&cache, Placement::Memory).await == 0 && listed.len() == 1
    })
}

/// Each file replaced by itself; and so again with the copy in memory lost, as after a reboot.
fn seeds() -> Vec<Vec<u8>> {
    let files = damageable();
    let in_memory = files.iter().position(|(path, _)| path.starts_with("ram") && path.ends_with("record"));
    let reboot =
        || Damage { file: in_memory.expect("a record") as u8, sealed_copies: 0, contents: Vec::new() };
    let same = |file: usize| {
        let (path, contents) = files[file];
        let sealed_copies = u8::from(path.ends_with("record")) * (1 + u8::from(path.starts_with("disk")));
        Damage { file: file as u8, sealed_copies, contents: contents.clone() }
    };
    let seeds = (0..files.len()).flat_map(|file| [vec![same(file)], vec![reboot(), same(file)]]);
    seeds.map(|damages| postcard::to_stdvec(&damages).expect("a Vec takes any length")).collect()
}
