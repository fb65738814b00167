//! One tiny model, for the targets that need a real one.

use std::{path::Path, sync::Arc};

use chainload_cache::{Cache, Config, Placement, Priority, Request, Tier, TierConfig};
use chainload_model::{Digest, FileEntry, Manifest, ModelRef};
use chainload_relay::RelayConfig;

pub const CHUNK_BYTES: usize = 4;
pub const FILES: [(&str, &[u8]); 3] = [
    ("a", b"Forty-eight bytes of weights, in twelve chunks. "),
    ("b/empty", b""),
    ("b/short", b"a short one"),
];

pub fn manifest() -> Arc<Manifest> {
    let files = FILES.map(|(path, bytes)| FileEntry { path: path.into(), size: bytes.len() as u64 });
    let hashes = chunks().map(Digest::of).collect();
    Arc::new(Manifest::new(CHUNK_BYTES as u32, files.into(), hashes).expect("the sample is sound"))
}

/// The one version in the relay's store. It is cached too, so the relay calls no borrower for its manifest.
pub fn lent_model() -> ModelRef {
    ModelRef { name: "m".into(), digest: manifest().digest() }
}

pub fn chunks() -> impl Iterator<Item = &'static [u8]> {
    FILES.iter().flat_map(|(_, bytes)| bytes.chunks(CHUNK_BYTES))
}

pub fn relay_config() -> RelayConfig {
    RelayConfig {
        max_send_rate: None,
        max_storage_rate: None,
        storage_readers: 32,
        stealing: true,
        coding: true,
        cross_domain: true,
        rdma: Vec::new(),
        card: None,
    }
}

pub fn tiers(root: &Path) -> Config {
    let [accel, ram, disk] =
        Tier::ALL.map(|tier| Some(TierConfig { dir: root.join(tier.name()), cap_bytes: 1 << 30 }));
    Config {
        accel,
        ram,
        disk,
        gate: Default::default(),
        can_spread: true,
        pins: chainload_cache::PinFiles::all_in(&root.join("state")),
    }
}

pub fn open_cache(root: &Path) -> Cache {
    Cache::open(tiers(root)).expect("the cache opens, whatever it finds")
}

/// Loads the sample and checks what a reader would see. Returns how many chunks had to be supplied.
pub async fn load(cache: &Cache, placement: Placement) -> u64 {
    let request = Request {
        name: "m".into(),
        manifest: manifest(),
        placement,
        priority: Priority::Reader,
        no_wait: true,
        has_lease: true,
        part: None,
    };
    let fill = cache.admit(request, |_| {}).await.expect("there is room");
    fill.restore().await.expect("damage costs chunks, not the load");
    let missing = fill.missing();
    for (id, bytes) in (0..).zip(chunks()).filter(|&(id, _)| missing.contains(id)) {
        let mut slot = fill.slot(id).expect("a missing chunk can be written");
        slot.write(bytes).expect("the tier takes it");
        slot.commit().expect("the chunk is right");
    }
    if let Some(sealed) = fill.seal().await.expect("the version is whole") {
        for (path, bytes) in FILES {
            assert_eq!(std::fs::read(sealed.join(path)).expect("the file is there"), bytes, "{path}");
        }
    }
    missing.len()
}
