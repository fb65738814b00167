//! An experiment: passing on the coded bytes that came, in place of coding again. It does not check for
//! bloat, so it shows the most that forwarding could save. `CHAINLOAD_TRY=forward` turns it on, and
//! `CHAINLOAD_TRY=always` codes whether or not there is CPU to spare.

use std::{
    collections::VecDeque,
    sync::{Arc, LazyLock},
};

use chainload_model::{ChunkId, Digest};
use parking_lot::Mutex;

const KEPT_BYTES: usize = 256 << 20;

type Entry = ((Digest, ChunkId), Arc<Vec<u8>>);
static KEPT: Mutex<VecDeque<Entry>> = Mutex::new(VecDeque::new());

pub fn is_tried(name: &str) -> bool {
    static TRIED: LazyLock<String> = LazyLock::new(|| std::env::var("CHAINLOAD_TRY").unwrap_or_default());
    TRIED.contains(name)
}

/// Returns a buffer to use for the next chunk.
pub fn keep(key: (Digest, ChunkId), answer: Vec<u8>) -> Vec<u8> {
    let mut kept = KEPT.lock();
    kept.push_back((key, answer.into()));
    let is_full = kept.iter().map(|(_, answer)| answer.len()).sum::<usize>() > KEPT_BYTES;
    let oldest = kept.pop_front_if(|_| is_full);
    oldest.and_then(|(_, answer)| Arc::into_inner(answer)).unwrap_or_default()
}

pub fn find(key: (Digest, ChunkId)) -> Option<Arc<Vec<u8>>> {
    KEPT.lock().iter().find(|(other, _)| *other == key).map(|(_, answer)| answer.clone())
}
