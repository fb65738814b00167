//! Root writes into a large chunk after it has been received, and before it is hashed.

use std::{io, os::unix::fs::FileExt, path::Path, sync::Arc};

use chainload_model::{Digest, Manifest};

use super::{
    rig::*,
    tampering::{first_file, writable},
};
use crate::*;

/// Its windows show the cache other bytes than it has put there.
struct Scribbled<T>(T);

impl Device for Scribbled<()> {
    fn allocate(&self, path: &Path, size: u64, chunk_bytes: u32) -> io::Result<Arc<dyn Region>> {
        Ok(Arc::new(Scribbled(SharedMemory.allocate(path, size, chunk_bytes)?)))
    }
}

impl Region for Scribbled<Arc<dyn Region>> {
    fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>> {
        Ok(Box::new(Scribbled(self.0.clone().window(offset, len)?)))
    }
}

impl Window for Scribbled<Box<dyn Window>> {
    fn bytes(&mut self) -> &mut [u8] {
        self.0.bytes()[..5].copy_from_slice(b"other");
        self.0.bytes()
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

#[tokio::test]
async fn the_disk_keeps_the_chunk_that_it_gave() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    drop(node.reboot(cache));
    let parts = Parts { accel: Arc::new(Scribbled(())), ..Parts::default() };
    let fill = model.admit(&Cache::open_with(node.config(), parts).unwrap()).await;
    assert_eq!(fill.restore().await.unwrap(), 0);
    assert_eq!(fill.on_disk().len(), 16);
    fill.race(|_| panic!("it has landed")).await.unwrap();
    assert_eq!(fill.on_disk().len(), 16);
}

#[tokio::test]
async fn a_second_try_is_out_of_roots_reach_until_it_is_verified() {
    let (node, mut model) = (Node::new([0, 4 << 20, 0]), Model::sized("a", &[1 << 20]));
    let (files, hash) = (model.manifest.files().to_vec(), Digest::of(&model.files[0]));
    model.manifest = Manifest::new(1 << 20, files, vec![hash]).unwrap().into();
    let fill = model.admit(&node.open()).await;
    let mut slot = fill.slot(0).unwrap();
    for is_first in [true, false] {
        slot.spare().unwrap().copy_from_slice(&model.files[0]);
        writable(&first_file(&node)).write_all_at(b"other", 0).unwrap();
        assert!(!slot.begin_again_if_wrong());
        slot.advance(1 << 20).unwrap();
        assert_eq!((slot.is_exposed(), slot.begin_again_if_wrong()), (is_first, is_first));
    }
    slot.commit().unwrap();
    model.check(&fill.seal().await.unwrap().unwrap());
}
