//! Serving chunks. They go straight from the cache, which holds only verified ones; the state
//! machines are not involved.

use std::{io, net::SocketAddr, sync::Arc};

use chainload_cache::Extent;
use chainload_hop::{Content, congestion, threads};
use chainload_model::Digest;
use chainload_traffic::{Count, Pacer};
use chainload_wire::{Connection, Listener, reserve::check_room};
use tokio::io::{AsyncReadExt, BufReader};

use crate::{
    allowance::{MAX_DISK_BYTES, Share, Use},
    protocol::{Request, unless_abandoned},
    serving::Payer,
    tcp::Tcp,
};

/// The least that a read from disk counts for, since each takes two threads.
const MIN_DISK_BYTES: u32 = MAX_DISK_BYTES / 64;

impl Tcp {
    /// Due before its first connection.
    pub fn tune(listener: &Listener) {
        congestion::avoid_bbr(listener);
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
                .pay_for(serve_chunks(connection, (version, by), Some(payer), announce, &self))
                .await;
        };
        congestion::recover_quickly(&connection);
        connection.lengthen_stride();
        let detached = connection.detach()?;
        threads::spawn("send", move || async move {
            let _held = (open, thread);
            serve_chunks(detached.attach()?, (version, by), None, announce, &self).await
        });
        Ok(())
    }
}

/// A stream with a thread of its own has no `payer`.
async fn serve_chunks<F: Future<Output = bool>>(
    connection: Connection,
    (version, by): (Digest, SocketAddr),
    payer: Option<Payer<'_>>,
    announce: impl Fn() -> F,
    tcp: &Tcp,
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
            has_warned = has_warned || announce().await;
            last = tcp.cache.chunk_in_memory(version, request.chunk);
            let whole = || tcp.cache.manifest(version).map(|manifest| manifest.chunk_bytes());
            let len = last.as_ref().map(|extent| extent.len).or_else(whole).ok_or(io::ErrorKind::NotFound)?;
            pacer
                .admit(connection.get_ref(), (version, len, request.urgency), &tcp.traffic.background)?
                .await;
            match &last {
                Some(extent) => {
                    tcp.traffic.link.serve(version, by, extent.len);
                    send_extent(connection.get_mut(), version, extent, request, tcp).await
                }
                None => {
                    let allowance = tcp.caller.allowances.of(connection.get_ref(), Use::DiskBytes)?;
                    let _room = allowance.take(len.clamp(MIN_DISK_BYTES, MAX_DISK_BYTES)).await;
                    send_from_disk(connection.get_mut(), (version, by), request, tcp).await
                }
            }
            .inspect(|()| tcp.traffic.departure.note_sent(version, request.chunk))
            .inspect_err(|error| {
                // Its file may be gone or cut short. Until the cache knows, we go on offering what we cannot send.
                if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) {
                    tcp.cache.report_mismatch(version, request.chunk);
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
    tcp: &Tcp,
) -> io::Result<()> {
    let chunk = tcp.cache.read_from_disk(version, request.chunk).await.ok_or(io::ErrorKind::NotFound)?;
    tcp.traffic.link.note_disk_read();
    tcp.traffic.link.serve(version, by, chunk.bytes().len() as u32);
    tcp.sender.send_chunk(connection, Content::Read(chunk.bytes()), request.coding).await
}

async fn send_extent(
    connection: &mut Connection,
    version: Digest,
    extent: &Extent,
    request: Request,
    tcp: &Tcp,
) -> io::Result<()> {
    let kept = tcp.codings.kept().filter(|_| request.coding.is_some());
    let coding = kept.and_then(|kept| kept.take((version, request.chunk)));
    let coding = coding.filter(|coding| request.coding.is_some_and(|effort| coding.suits(effort)));
    let send = async {
        match &coding {
            Some(coding) => {
                tcp.traffic.counters.add(Count::ForwardedBytes, extent.len.into());
                tcp.sender.send_coding(connection, coding).await
            }
            None => tcp.sender.send_chunk(connection, Content::Cached(extent), request.coding).await,
        }
    };
    tokio::select! {
        biased;
        sent = send => sent,
        () = extent.overdue() => Err(io::ErrorKind::TimedOut.into()),
    }
}
