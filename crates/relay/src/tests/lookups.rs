//! Reads that wait for their version's record, from a store that is failing.

use std::{cell::Cell, sync::Arc};

use chainload_cache::{Placement, Priority, Request};
use chainload_chain::Source;
use chainload_model::{Digest, FileEntry, Manifest, ModelRef};
use chainload_origin::Origin;
use tempfile::TempDir;
use tokio::{net::TcpListener, sync::mpsc};

use super::relay_with_store;
use crate::input::new_job;

const READS: u32 = 64;

#[tokio::test]
async fn reads_that_wait_for_a_lookup_fail_with_it_and_not_one_by_one() {
    let (dir, store) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let relay = relay_with_store(dir.path(), format!("http://{}", store.local_addr().unwrap()).as_ref());
    let files = vec![FileEntry { path: "a".into(), size: u64::from(READS) * 1024 }];
    let hashes = (0..READS).map(|it| Digest::of(&it.to_le_bytes())).collect();
    let manifest = Arc::new(Manifest::new(1024, files, hashes).unwrap());
    let request = Request {
        name: "m".into(),
        manifest: manifest.clone(),
        placement: Placement::Memory,
        priority: Priority::Reader,
        no_wait: true,
        has_lease: false,
        part: None,
    };
    let fill = relay.cache.admit(request, |_| {}).await.unwrap();

    let model = ModelRef { name: "m".into(), digest: Digest::of(b"m") };
    let mut origin = Origin::new(model, manifest.clone(), relay.storage.clone(), None);
    let (inbox, mut ended) = mpsc::unbounded_channel();
    for id in 0..READS {
        let job = new_job(Source::Storage, id, manifest.chunk(id), fill.slot(id).unwrap(), inbox.clone());
        origin.read(Source::Storage, "a".into(), job);
    }
    drop(inbox);
    let calls = Cell::new(0);
    let hang_up = async {
        while store.accept().await.is_ok() {
            calls.set(calls.get() + 1);
        }
    };
    tokio::select! {
        () = async { while ended.recv().await.is_some() {} } => {}
        () = hang_up => {}
    }
    assert!((1..READS / 4).contains(&calls.get()), "{calls:?}");
}
