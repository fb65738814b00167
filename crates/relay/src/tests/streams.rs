//! Which streams are opened. A planner may name any number of upstreams and lenders in turn, and each is called.

use std::{sync::Arc, time::Duration};

use chainload_cache::{Placement, Priority, Request};
use chainload_chain::{Event, Outcome, Source};
use chainload_model::{Digest, FileEntry, Manifest, ModelRef};
use chainload_origin::lending::{Reply, borrower::Lenders};
use chainload_transport::{Sign, allowance::Use};
use chainload_wire::frame;
use tempfile::TempDir;
use tokio::{sync::mpsc, time::timeout};

use super::{coding::weights, listener, relay};
use crate::{
    Hello,
    input::{Input, new_job},
};

#[tokio::test]
async fn no_call_about_chunks_is_made_once_all_have_used_up_their_allowance() {
    let (dir, mut peer, version) = (TempDir::new().unwrap(), listener(), Digest::of(b"m"));
    let (relay, addr) = (relay(dir.path()), peer.local_addr());
    let files = vec![FileEntry { path: "a".into(), size: 1 }];
    let manifest = Arc::new(Manifest::new(1024, files, vec![Digest::of(b"a")]).unwrap());
    let chunk = manifest.chunk(0);
    let fill = relay.cache.admit(request(manifest), |_| {}).await.unwrap();
    let job = || new_job(Source::Peer(addr), 0, chunk, fill.slot(0).unwrap(), mpsc::unbounded_channel().0);
    let (model, mut pipe) = (ModelRef { name: "m".into(), digest: version }, relay.tcp.open(addr, version));

    let mut all = relay.allowances.at(relay.me.ip(), Use::OwnStreams).try_take_up_to(|| usize::MAX).unwrap();
    let refusal = Lenders::default().borrow(addr, &model, &mut job(), &relay.storage).await.unwrap_err();
    assert_eq!(refusal.kind(), std::io::ErrorKind::QuotaExceeded);
    pipe.fetch(job(), false);
    relay.storage.caller.tell_of_rot(addr, version, 0);
    assert!(timeout(Duration::from_millis(300), peer.accept()).await.is_err());
    let stopped = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let tell = |sign| assert_eq!(sign, Sign::Reached, "it has called a second time");
    relay.call_and_watch(stopped.local_addr().unwrap(), &Hello::Lend, tell).await.unwrap_err();

    // The last of the room is not kept for an idle lender.
    drop(all.split(1));
    let (lenders, mut errand) = (Lenders::default(), job());
    let decline = async {
        let mut line = peer.accept().await;
        frame::write(&mut line, &Reply::Failed).await.map(|()| line)
    };
    tokio::try_join!(lenders.borrow(addr, &model, &mut errand, &relay.storage), decline).unwrap();
    drop((errand, relay.room_for_stream(1).unwrap()));

    drop(all);
    pipe.fetch(job(), false);
    peer.accept().await;
}

#[tokio::test]
async fn many_small_chunks_get_a_bulk_stream_where_they_land_and_are_not_kept() {
    const CHUNKS: usize = 300;
    let (dirs, raw) = ([(); 2].map(|()| TempDir::new().unwrap()), weights(CHUNKS << 10));
    let files = vec![FileEntry { path: "a".into(), size: raw.len() as u64 }];
    let manifest = Arc::new(Manifest::new(1024, files, raw.chunks(1024).map(Digest::of).collect()).unwrap());
    let [holder, loader] = dirs.each_ref().map(|dir| relay(dir.path()));
    let held = holder.cache.admit(request(manifest.clone()), |_| {}).await.unwrap();
    for (id, bytes) in (0..).zip(raw.chunks(1024)) {
        let mut slot = held.slot(id).unwrap();
        slot.write(bytes).unwrap();
        slot.commit().unwrap();
    }
    let fill = loader.cache.admit(request(manifest.clone()), |_| {}).await.unwrap();
    let (version, (inbox, mut inputs)) = (manifest.digest(), mpsc::unbounded_channel());
    let mut pipe = loader.tcp.open(holder.me, version);
    // Only a bulk stream has codings. A stream that keeps up gets none, however much it carries in all.
    for (ids, is_bulk) in [(0..50, false), (50..100, false), (100..CHUNKS as u32, true)] {
        for id in ids.clone() {
            let slot = fill.slot(id).unwrap();
            pipe.fetch(new_job(Source::Peer(holder.me), id, manifest.chunk(id), slot, inbox.clone()), false);
        }
        for _ in ids {
            assert!(matches!(inputs.recv().await, Some(Input::Event(Event::Fetched(.., Outcome::Landed)))));
        }
        assert_eq!(loader.tcp.codings.kept().is_some(), is_bulk);
    }
    // Asking for one that had been noted would make the next worth keeping.
    let kept = loader.tcp.codings.keep();
    kept.take((version, CHUNKS as u32 - 1));
    assert!(kept.room_for(1024).is_none());
}

fn request(manifest: Arc<Manifest>) -> Request {
    let (placement, priority) = (Placement::Memory, Priority::Reader);
    Request { name: "m".into(), manifest, placement, priority, no_wait: true, has_lease: false, part: None }
}
