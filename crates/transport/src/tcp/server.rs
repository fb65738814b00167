//! Serving chunks. They go straight from the cache, which holds only verified ones; the state
//! machines are not involved.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use chainload_cache::Extent;
use chainload_hop::{Answered, Content, congestion, threads};
use chainload_model::Digest;
use chainload_traffic::{Count, Pacer};
use chainload_wire::{Connection, Listener, reserve::check_room};

use crate::{
    allowance::{MAX_DISK_BYTES, Share, Use},
    links::numa,
    protocol::{PARCEL_BYTES, Request, unless_abandoned},
    serving::Payer,
    tcp::{Tcp, requests::Requests},
};

/// The least that a read from disk counts for, since each takes two threads.
const MIN_DISK_BYTES: u32 = MAX_DISK_BYTES / 64;

impl Tcp {
    /// Due before its first connection.
    pub fn tune(listener: &Listener) {
        congestion::avoid_bbr(listener);
        listener.share_congestion_control();
    }

    /// Answers a [`Hello::Chunks`](crate::protocol::Hello::Chunks), and holds `open` until the stream ends.
    /// `announce` runs before each chunk, until it says that it had something to tell the peer.
    pub async fn serve<F: Future<Output = bool>>(
        self: Arc<Self>,
        mut connection: Connection,
        (version, by, is_bulk): (Digest, SocketAddr, bool),
        open: Share,
        announce: impl Fn() -> F + Send + Sync + 'static,
    ) -> io::Result<()> {
        let thread = self.caller.allowances.of(&connection, Use::Threads)?.try_one();
        let Some(thread) = thread.ok().filter(|_| is_bulk && check_room(connection.tcp()).is_ok()) else {
            let payer = self.serving.payer(&connection)?;
            return payer
                .pay_for(serve_chunks(connection, (version, by, is_bulk), Some(payer), announce, &self))
                .await;
        };
        congestion::recover_quickly(&connection);
        connection.lengthen_stride();
        let detached = connection.detach()?;
        threads::spawn("send", move || async move {
            let _held = (open, thread);
            serve_chunks(detached.attach()?, (version, by, is_bulk), None, announce, &self).await
        });
        Ok(())
    }
}

/// A stream with a thread of its own has no `payer`.
async fn serve_chunks<F: Future<Output = bool>>(
    mut connection: Connection,
    (version, by, is_bulk): (Digest, SocketAddr, bool),
    payer: Option<Payer<'_>>,
    announce: impl Fn() -> F,
    tcp: &Tcp,
) -> io::Result<()> {
    let (mut requests, has_parcels) = (Requests::default(), is_bulk && connection.is_encrypted());
    let card = tcp.caller.dialer.cards().at(connection.tcp().local_addr()?);
    card.filter(|_| payer.is_none()).inspect(|card| numa::move_beside(card));
    let (mut last, mut pacer, mut has_warned) = (None, Pacer::default(), false);
    loop {
        unless_abandoned(async {
            let request = next_request(requests.next(&mut connection), &mut last).await?;
            if let Some(payer) = payer.filter(|payer| payer.must_rest()) {
                // Or it would hold up an eviction.
                last = None;
                payer.rest().await;
            }
            has_warned = has_warned || announce().await;
            last = tcp.cache.chunk_in_memory(version, request.chunk);
            let listed = || {
                let manifest = tcp.cache.manifest(version).filter(|it| request.chunk < it.chunk_count())?;
                Some(manifest.chunk(request.chunk).len)
            };
            let len =
                last.as_ref().map(|extent| extent.len).or_else(listed).ok_or(io::ErrorKind::NotFound)?;
            let is_parcel = has_parcels && len >= PARCEL_BYTES;
            pacer.admit(&connection, (version, len, request.urgency), &tcp.traffic.background)?.await;
            let answered = match &last {
                Some(extent) => {
                    tcp.traffic.link.serve(version, by, extent.len);
                    send_extent((&mut connection, is_parcel), version, extent, request, tcp).await
                }
                None => {
                    let allowance = tcp.caller.allowances.of(&connection, Use::DiskBytes)?;
                    let _room = allowance.take(len.clamp(MIN_DISK_BYTES, MAX_DISK_BYTES)).await;
                    send_from_disk((&mut connection, is_parcel), (version, by), request, tcp).await
                }
            }
            .inspect(|_| tcp.traffic.departure.note_sent(version, request.chunk))
            .inspect_err(|error| {
                // Its file may be gone or cut short. Until the cache knows, we go on offering what we cannot send.
                if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) {
                    tcp.cache.report_mismatch(version, request.chunk);
                }
            })?;
            card.inspect(|card| _ = card.sent_bytes.fetch_add(len.into(), Relaxed));
            if !matches!(answered, Answered::Afresh) {
                tcp.traffic.counters.add(Count::ForwardedBytes, len.into());
            }
            if is_parcel {
                requests.handle_parcel(if let Answered::Lent(coding) = answered {
                    Some(coding)
                } else {
                    None
                });
            }
            Ok(())
        })
        .await?;
    }
}

/// Meanwhile keeps the last chunk's file open, since the next is likely to be in it too.
async fn next_request<T>(request: impl Future<Output = T>, last: &mut Option<Extent>) -> T {
    let mut request = std::pin::pin!(request);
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
    stream: (&mut Connection, bool),
    (version, by): (Digest, SocketAddr),
    request: Request,
    tcp: &Tcp,
) -> io::Result<Answered> {
    let chunk = tcp.cache.read_from_disk(version, request.chunk).await.ok_or(io::ErrorKind::NotFound)?;
    tcp.traffic.link.note_disk_read();
    tcp.traffic.link.serve(version, by, chunk.bytes().len() as u32);
    tcp.sender.answer(stream, Content::Read(chunk.bytes()), request.coding, None).await
}

async fn send_extent(
    stream: (&mut Connection, bool),
    version: Digest,
    extent: &Extent,
    request: Request,
    tcp: &Tcp,
) -> io::Result<Answered> {
    let kept = tcp.codings.kept().and_then(|kept| kept.take((version, request.chunk)));
    let send = tcp.sender.answer(stream, Content::Cached(extent), request.coding, kept);
    tokio::select! {
        biased;
        sent = send => sent,
        () = extent.overdue() => Err(io::ErrorKind::TimedOut.into()),
    }
}
