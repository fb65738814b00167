//! Times promotion from a cold disk to RAM, and from there to the accelerator, and checks every byte.
//!
//! `cargo run --release -p chainload-cache --example promotion -- MEMORY_DIR DISK_DIR GIGABYTES`

use std::{env, error::Error, fs, io::Read, path::Path, sync::Arc, time::Instant};

use chainload_cache::{Cache, Config, Placement, Priority, Request, Tier, TierConfig};
use chainload_model::{ChunkId, Digest, FileEntry, Manifest};
use rustix::fs::{Advice, fadvise};
use tempfile::TempDir;

const CHUNK_BYTES: usize = 4 << 20;
const CHUNKS_PER_FILE: u32 = 128;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, memory, disk, gigabytes] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("give a memory directory, a disk directory and a size in gigabytes".into());
    };
    let (memory, disk, files) =
        (TempDir::new_in(memory)?, TempDir::new_in(disk)?, gigabytes.parse::<u32>()? * 2);
    let size = u64::from(CHUNKS_PER_FILE) * CHUNK_BYTES as u64;
    let entries = (0..files).map(|file| FileEntry { path: format!("{file:05}"), size }).collect();
    let hashes = (0..files * CHUNKS_PER_FILE).map(|id| Digest::of(&chunk(id))).collect();
    let manifest = Arc::new(Manifest::new(CHUNK_BYTES as u32, entries, hashes)?);
    let request = |placement| Request {
        name: "promotion".into(),
        manifest: manifest.clone(),
        placement,
        priority: Priority::Reader,
        no_wait: true,
        has_lease: false,
        part: None,
    };
    let tier = |dir: &Path| Some(TierConfig { dir: dir.into(), cap_bytes: 2 * manifest.total_bytes() });
    let cache = Cache::open(Config {
        can_spread: true,
        gate: Default::default(),
        pins: chainload_cache::PinFiles::all_in(memory.path()),
        accel: tier(memory.path()),
        ram: tier(memory.path()),
        disk: tier(disk.path()),
    })?;

    let fill = cache.admit(request(Placement::Only(Tier::Disk)), |_| {}).await?;
    for id in 0..manifest.chunk_count() {
        let mut slot = fill.slot(id)?;
        slot.write(&chunk(id))?;
        slot.commit()?;
    }
    fill.seal().await?;
    let folder = fs::read_dir(disk.path().join("chainload-disk"))?.next().ok_or("no replica")??;
    let data = fs::File::open(folder.path().join("data"))?;

    for _ in 0..3 {
        fadvise(&data, 0, None, Advice::DontNeed)?;
        for tier in [Tier::Ram, Tier::Accel] {
            let started = Instant::now();
            let fill = cache.admit(request(Placement::Only(tier)), |_| {}).await?;
            let bytes = fill.restore().await?;
            let sealed = fill.seal().await?.ok_or("not in memory")?;
            println!(
                "{bytes} bytes to {tier} at {:.2} GB/s",
                bytes as f64 / started.elapsed().as_secs_f64() / 1e9
            );
            check(&sealed, &manifest)?;
            if tier == Tier::Accel {
                // The cache drops a replica that can no longer be leased.
                fs::remove_file(sealed.with_file_name("lease"))?;
            }
        }
    }
    Ok(())
}

fn chunk(id: ChunkId) -> Vec<u8> {
    let mut bytes = vec![0; CHUNK_BYTES];
    blake3::Hasher::new().update(&id.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn check(dir: &Path, manifest: &Manifest) -> Result<(), Box<dyn Error>> {
    let mut bytes = vec![0; CHUNK_BYTES];
    for (at, entry) in manifest.files().iter().enumerate() {
        let mut file = fs::File::open(dir.join(&entry.path))?;
        for id in manifest.chunks_of_file(at) {
            file.read_exact(&mut bytes)?;
            assert!(bytes == chunk(id), "chunk {id} is wrong");
        }
    }
    Ok(())
}
