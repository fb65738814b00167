//! Fakes a cached version of 640 GB in 1,200 files, so that a warm `run` can be timed on a small machine.
//! The files are sparse, and the manifest says, truly, that they are all zeros.
//!
//! `cargo run --release -p chainload-cache --example true_size -- RAM_DIR` prints its `NAME@DIGEST`.

use std::{env, error::Error, fs, sync::Arc, time::Instant};

use chainload_cache::{Cache, Config, Placement, Priority, Request, TierConfig};
use chainload_model::{Digest, FileEntry, Manifest};

const FILES: usize = 1200;
const FILE_BYTES: usize = 533_333_334;
const CHUNK_BYTES: usize = 4 << 20;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let dir = env::args().nth(1).ok_or("give an empty directory for the RAM tier")?;
    let mut hashes = vec![Digest::of(&vec![0; CHUNK_BYTES]); FILE_BYTES / CHUNK_BYTES];
    hashes.push(Digest::of(&vec![0; FILE_BYTES % CHUNK_BYTES]));
    let files = (0..FILES).map(|file| FileEntry { path: format!("{file:04}.bin"), size: FILE_BYTES as u64 });
    let manifest = Arc::new(Manifest::new(CHUNK_BYTES as u32, files.collect(), hashes.repeat(FILES))?);

    let ram = Some(TierConfig { dir: (&dir).into(), cap_bytes: 700_000_000_000 });
    let cache = Cache::open(Config { ram, ..Config::with_state_in(dir.as_ref()) })?;
    let (name, placement, priority) = ("zeros".into(), Placement::Memory, Priority::Reader);
    let started = Instant::now();
    let _fill = cache
        .admit(
            Request {
                name,
                manifest: manifest.clone(),
                placement,
                priority,
                no_wait: true,
                has_lease: false,
                part: None,
            },
            |_| {},
        )
        .await?;
    eprintln!("reserved {} chunks in {:.1?}", manifest.chunk_count(), started.elapsed());

    let replica = fs::read_dir(format!("{dir}/chainload-ram"))?.next().ok_or("no replica")??.path();
    for file in manifest.files() {
        fs::File::create(replica.join("model").join(&file.path))?.set_len(file.size)?;
    }
    fs::write(replica.join("marks"), vec![1; manifest.chunk_count() as usize])?;
    println!("zeros@{}", manifest.digest());
    Ok(())
}
