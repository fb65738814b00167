//! Reads a published version as an agent does, checks every chunk, and prints the rate.
//!
//!     cargo run --release --example read_speed -- STORE NAME@DIGEST READS_IN_FLIGHT

use std::{error::Error, time::Instant};

use chainload_model::{Digest, ModelRef};
use chainload_store::Store;
use futures::{StreamExt, TryStreamExt, stream};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, store, model, in_flight] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: read_speed STORE NAME@DIGEST READS_IN_FLIGHT".into());
    };
    let (store, model) = (Store::open(store)?, model.parse::<ModelRef>()?);
    let (manifest, folder) = (store.manifest(&model).await?, store.locate(&model).await?);
    let read = async |id| -> Result<(), Box<dyn Error>> {
        let chunk = manifest.chunk(id);
        let path = folder.path_of(&manifest.files()[chunk.file].path);
        let bytes = store.read(&path, chunk.offset, chunk.len).await?;
        let hash = tokio::task::spawn_blocking(move || Digest::of(&bytes)).await?;
        if hash == chunk.hash { Ok(()) } else { Err(format!("{path} has changed").into()) }
    };
    let started = Instant::now();
    stream::iter(0..manifest.chunk_count())
        .map(read)
        .buffer_unordered(in_flight.parse()?)
        .try_collect::<()>()
        .await?;
    println!("{:.2} GB/s", manifest.total_bytes() as f64 / 1e9 / started.elapsed().as_secs_f64());
    Ok(())
}
