//! Neighbouring chunks that are read from storage together.

use std::{collections::BTreeMap, fs, sync::Arc};

use chainload_cache::{Placement, Priority, Request};
use chainload_chain::{Event, Outcome, Source};
use chainload_origin::Origin;
use chainload_store::Selection;
use tempfile::TempDir;
use tokio::sync::mpsc;

use super::relay_with_store;
use crate::input::{Input, new_job};

#[tokio::test]
async fn each_chunk_of_a_run_is_verified_by_itself() {
    let (dir, store) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let (file, mut bytes) =
        (store.path().join("m/a"), Vec::from_iter((0..4500u32).map(|it| (it % 251) as u8)));
    fs::create_dir(store.path().join("m")).unwrap();
    fs::write(&file, &bytes).unwrap();
    let relay = relay_with_store(dir.path(), store.path());
    let model = relay.storage.store.publish("m", "m", &Selection::default(), 1024, |_, _| {}).await.unwrap();
    let manifest = Arc::new(relay.storage.store.manifest(&model).await.unwrap());
    bytes[2 * 1024] ^= 1;
    fs::write(&file, &bytes).unwrap();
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

    let (inbox, mut ended) = mpsc::unbounded_channel();
    let job = |id| new_job(Source::Storage, id, manifest.chunk(id), fill.slot(id).unwrap(), inbox.clone());
    let mut origin = Origin::new(model, manifest.clone(), relay.storage.clone(), None);
    origin.read_together(Source::Storage, (0..5).map(|id| ("a".into(), job(id))).collect());
    drop(inbox);
    let mut outcomes = BTreeMap::new();
    while let Some(Input::Event(Event::Fetched(_, id, outcome))) = ended.recv().await {
        assert_eq!(fill.holds(id), outcome == Outcome::Landed);
        outcomes.insert(id, outcome);
    }
    assert!(matches!(outcomes.remove(&2), Some(Outcome::BadSource(_))));
    assert_eq!(Vec::from_iter(outcomes.into_values()), vec![Outcome::Landed; 4]);
}
