//! Serving peers. Chunks go straight from the cache, which holds only verified ones; the state
//! machines are not involved.

use std::{io, net::SocketAddr, sync::Arc};

use chainload_cache::Extent;
use chainload_hop::{Content, congestion, threads};
use chainload_model::{Digest, Manifest};
use chainload_wire::{Connection, Listener, frame, reserve::check_room};
use tokio::io::{AsyncReadExt, BufReader};

use crate::{
    Count, Shared,
    background::Pacer,
    origin::{lending, names, retired},
    peers::{
        allowance::{MAX_DISK_BYTES, MAX_MANIFEST_BYTES, Share, Use, give_back_after},
        manifests::manifest_from_storage,
        protocol::{Hello, MAX_NAMES, Request, step},
        serving::Payer,
        shared_cap,
    },
    session::{self, control::Carrier, input::Input},
    trunk,
};

/// Frees what a peer that vanished without a word would hold for ever.
const ABANDONED: std::time::Duration = std::time::Duration::from_secs(300);
/// The least that a read from disk counts for, since each takes two threads.
const MIN_DISK_BYTES: u32 = MAX_DISK_BYTES / 64;

pub async fn serve(mut listener: Listener, shared: Arc<Shared>) {
    congestion::avoid_bbr(&listener);
    loop {
        tokio::spawn(answer(listener.accept().await, shared.clone()));
    }
}

async fn answer(mut connection: Connection, shared: Arc<Shared>) -> io::Result<()> {
    let peer = connection.tcp().peer_addr()?.ip();
    let open = shared.allowances.at(peer, Use::Connections).try_one()?;
    let (hello, room) = step(shared.allowances.messages(&connection)?.read(&mut connection)).await?;
    // Only a question may be of any length.
    let _room = matches!(hello, Hello::Ask(_)).then_some(room);
    match hello {
        Hello::Control(version) => session::accept(&shared, version, peer, Carrier::Own(connection), open)?,
        Hello::Trunk => Box::pin(trunk::serve(connection, shared)).await?,
        Hello::Index => _ = shared.index.send(Input::Accepted(peer, Carrier::Own(connection), open)),
        Hello::Reading => shared_cap::serve(&mut connection, &shared).await?,
        Hello::Chunks { version, by, is_bulk } => {
            let thread = shared.allowances.of(&connection, Use::Threads)?.try_one();
            let Some(thread) = thread.ok().filter(|_| is_bulk && check_room(connection.tcp()).is_ok()) else {
                let payer = Payer::of(&connection, &shared)?;
                return payer.pay_for(serve_chunks(connection, version, by, Some(payer), &shared)).await;
            };
            congestion::recover_quickly(&connection);
            connection.lengthen_stride();
            let detached = connection.detach()?;
            threads::spawn("send", move || async move {
                let _held = (open, thread);
                serve_chunks(detached.attach()?, version, by, None, &shared).await
            });
        }
        Hello::Manifest(version) => {
            let _turn = wait_for(&connection, Use::Manifests, 1, &shared).await?;
            let in_session = shared.sessions.lock().get(&version).and_then(|handle| handle.manifest.clone());
            if let Some(manifest) = in_session.or_else(|| shared.cache.manifest(version)) {
                send_manifest(&mut connection, &manifest, &shared).await?;
            }
        }
        Hello::LendManifest(model) => {
            let model = names::choose(model, &shared);
            let _turn = wait_for(&connection, Use::LentManifests, 1, &shared).await?;
            match Box::pin(manifest_from_storage(&model, &shared)).await {
                Ok(manifest) => send_manifest(&mut connection, &manifest, &shared).await?,
                Err(failure) => names::handle_failed(&model, failure, &shared),
            }
        }
        Hello::Name(model) => Box::pin(super::names::answer(&mut connection, &model, &shared)).await?,
        Hello::Rotten(version, chunk) => {
            tracing::warn!(
                version = version.short(),
                chunk,
                "a peer says that our chunk failed its checksum"
            );
            shared.cache.report_mismatch(version, chunk);
        }
        Hello::Retired { version, for_seconds } => {
            shared.retired.handle_word(version, std::time::Duration::from_secs(for_seconds.into()));
        }
        Hello::Lend => {
            let (mut last, mut pacer) = (None, Pacer::default());
            let payer = Payer::of(&connection, &shared)?;
            loop {
                payer.rest().await;
                // Boxed, or every connection's task would have room for it, several times over.
                let errand = Box::pin(lending::lend(&mut connection, &mut last, &mut pacer, &shared));
                payer.pay_for(unless_abandoned(errand)).await?;
            }
        }
        Hello::Ask(question) => {
            let _turn = shared.allowances.of(&connection, Use::Questions)?.take(1).await;
            if let Some(answerer) = shared.answerer.get() {
                let answer = answerer(question, connection.picked_up()).await;
                unless_abandoned(frame::write(&mut connection, &answer)).await?;
            }
        }
    }
    Ok(())
}

/// For as long as a caller waits for a manifest. One that has given up must not keep its place before the next.
async fn wait_for(connection: &Connection, what: Use, amount: u32, shared: &Shared) -> io::Result<Share> {
    let allowance = shared.allowances.of(connection, what)?;
    step(async { Ok(allowance.take(amount).await) }).await
}

async fn send_manifest(connection: &mut Connection, manifest: &Manifest, shared: &Shared) -> io::Result<()> {
    let paths = manifest.files().iter().map(|file| file.path.len()).sum::<usize>();
    let size = manifest.chunk_count() as usize * size_of::<Digest>() + paths + manifest.header_bytes();
    let room = wait_for(connection, Use::ManifestBytes, size.min(MAX_MANIFEST_BYTES as usize) as u32, shared)
        .await?;
    let mut bytes = manifest.encode();
    bytes.splice(..0, (bytes.len() as u32).to_le_bytes());
    let names = shared.names.of(manifest.digest()).into_iter().take(MAX_NAMES).map(|it| it.name);
    frame::encode(&Vec::from_iter(names), &mut bytes);
    let sent = unless_abandoned(shared.sender.send_bytes(connection, &bytes)).await;
    give_back_after(std::time::Duration::from_secs(1), room);
    sent
}

async fn unless_abandoned<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(ABANDONED, work).await?
}

/// A stream with a thread of its own has no `payer`.
async fn serve_chunks(
    connection: Connection,
    version: Digest,
    by: SocketAddr,
    payer: Option<Payer<'_>>,
    shared: &Arc<Shared>,
) -> io::Result<()> {
    let mut connection = BufReader::with_capacity(256, connection);
    let (mut last, mut pacer, mut has_warned) = (None, Pacer::default(), false);
    loop {
        unless_abandoned(async {
            let request = Request::from_bits(next_request(&mut connection, &mut last).await?);
            if let Some(payer) = payer.filter(|payer| payer.must_rest()) {
                // Or it would hold up an eviction.
                last = None;
                payer.rest().await;
            }
            has_warned = has_warned || retired::pass_on(version, by, shared).await;
            last = shared.cache.chunk_in_memory(version, request.chunk);
            let whole = || shared.cache.manifest(version).map(|manifest| manifest.chunk_bytes());
            let len = last.as_ref().map(|extent| extent.len).or_else(whole).ok_or(io::ErrorKind::NotFound)?;
            pacer.admit(connection.get_ref(), (version, len, request.urgency), &shared.background)?.await;
            match &last {
                Some(extent) => {
                    shared.link.serve(version, by, extent.len);
                    send_extent(connection.get_mut(), version, extent, request, shared).await
                }
                None => {
                    let allowance = shared.allowances.of(connection.get_ref(), Use::DiskBytes)?;
                    let _room = allowance.take(len.clamp(MIN_DISK_BYTES, MAX_DISK_BYTES)).await;
                    send_from_disk(connection.get_mut(), (version, by), request, shared).await
                }
            }
            .inspect(|()| shared.departure.note_sent(version, request.chunk))
            .inspect_err(|error| {
                // Its file may be gone or cut short. Until the cache knows, we go on offering what we cannot send.
                if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) {
                    shared.cache.report_mismatch(version, request.chunk);
                }
            })
        })
        .await?;
    }
}

/// Meanwhile keeps the last chunk's file open, since the next is likely to be in it too.
async fn next_request(connection: &mut BufReader<Connection>, last: &mut Option<Extent>) -> io::Result<u32> {
    let mut request = std::pin::pin!(connection.read_u32_le());
    if let Some(extent) = last {
        tokio::select! {
            biased;
            request = &mut request => return request,
            () = extent.evicted() => *last = None,
        }
    }
    request.await
}

async fn send_from_disk(
    connection: &mut Connection,
    (version, by): (Digest, SocketAddr),
    request: Request,
    shared: &Shared,
) -> io::Result<()> {
    let chunk = shared.cache.read_from_disk(version, request.chunk).await.ok_or(io::ErrorKind::NotFound)?;
    shared.link.note_disk_read();
    shared.link.serve(version, by, chunk.bytes().len() as u32);
    shared.sender.send_chunk(connection, Content::Read(chunk.bytes()), request.coding).await
}

async fn send_extent(
    connection: &mut Connection,
    version: Digest,
    extent: &Extent,
    request: Request,
    shared: &Shared,
) -> io::Result<()> {
    let kept = shared.kept.lock().upgrade().filter(|_| request.coding.is_some());
    let coding = kept.and_then(|kept| kept.take((version, request.chunk)));
    let coding = coding.filter(|coding| request.coding.is_some_and(|effort| coding.suits(effort)));
    let send = async {
        match &coding {
            Some(coding) => {
                shared.counters.add(Count::ForwardedBytes, extent.len.into());
                shared.sender.send_coding(connection, coding).await
            }
            None => shared.sender.send_chunk(connection, Content::Cached(extent), request.coding).await,
        }
    };
    tokio::select! {
        biased;
        sent = send => sent,
        () = extent.overdue() => Err(io::ErrorKind::TimedOut.into()),
    }
}

/// Each connection has one for as long as it is open, whatever it is for.
#[test]
fn the_task_of_a_connection_is_small() {
    fn bytes<F>(_: impl Fn(Connection, Arc<Shared>) -> F) -> usize {
        size_of::<F>()
    }
    assert!(bytes(answer) < 20_000, "{} bytes", bytes(answer));
}
