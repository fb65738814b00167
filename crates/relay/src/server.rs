//! Serving peers. Chunks go straight from the cache, which holds only verified ones; the state
//! machines are not involved.

use std::{io, sync::Arc};

use chainload_cache::Extent;
use chainload_model::{ChunkId, Digest, trial};
use chainload_wire::{Connection, Listener, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};

use crate::{
    Shared, lending,
    protocol::{Hello, MAX_MESSAGE_BYTES, step},
    session::{self, Input},
    threads,
};

/// Under a rate cap, small enough that every stream keeps hearing from us.
const CAPPED_PIECE_BYTES: usize = 32 << 10;
/// Frees what a peer that vanished without a word would hold for ever.
const ABANDONED: std::time::Duration = std::time::Duration::from_secs(300);

pub async fn serve(mut listener: Listener, shared: Arc<Shared>) {
    loop {
        tokio::spawn(answer(listener.accept().await, shared.clone()));
    }
}

async fn answer(mut connection: Connection, shared: Arc<Shared>) -> io::Result<()> {
    match step(frame::read(&mut connection, MAX_MESSAGE_BYTES)).await? {
        Hello::Control(version) => session::send(&shared, version, Input::Accepted(connection)),
        Hello::Chunks { version, is_bulk: false } => serve_chunks(connection, version, &shared).await?,
        Hello::Chunks { version, is_bulk: true } => {
            let detached = connection.detach()?;
            threads::spawn("send", move || async move {
                serve_chunks(detached.attach()?, version, &shared).await
            });
        }
        Hello::Manifest(version) => {
            let in_session = shared.sessions.lock().get(&version).and_then(|handle| handle.manifest.clone());
            if let Some(manifest) = in_session.or_else(|| shared.cache.manifest(version)) {
                let bytes = manifest.encode();
                let bytes = [&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat();
                unless_abandoned(shared.send_bytes(&mut connection, &bytes)).await?;
            }
        }
        Hello::Lend => loop {
            unless_abandoned(lending::lend(&mut connection, &shared)).await?;
        },
        Hello::Ask(question) => {
            if let Some(answerer) = shared.answerer.get() {
                unless_abandoned(frame::write(&mut connection, &answerer(question).await)).await?;
            }
        }
    }
    Ok(())
}

async fn unless_abandoned<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(ABANDONED, work).await?
}

async fn serve_chunks(connection: Connection, version: Digest, shared: &Shared) -> io::Result<()> {
    if let Some(name) = [None, Some("cubic"), Some("reno")][trial("congestion", 0)] {
        _ = nix::sys::socket::setsockopt(
            connection.tcp(),
            nix::sys::socket::sockopt::TcpCongestion,
            &name.into(),
        );
    }
    if let bytes @ 1.. = trial("send_buffer_kib", 0) << 10 {
        _ = nix::sys::socket::setsockopt(connection.tcp(), nix::sys::socket::sockopt::SndBuf, &bytes);
    }
    let mut connection = BufReader::with_capacity(256, connection);
    let mut last = None;
    loop {
        unless_abandoned(async {
            let chunk = next_request(&mut connection, &mut last).await?;
            last = shared.cache.chunk_in_memory(version, chunk);
            match &last {
                Some(extent) => send_extent(connection.get_mut(), extent, shared).await,
                None => send_from_disk(connection.get_mut(), version, chunk, shared).await,
            }
        })
        .await?;
    }
}

/// Meanwhile keeps the last chunk's file open, since the next is likely to be in it too.
async fn next_request(
    connection: &mut BufReader<Connection>,
    last: &mut Option<Extent>,
) -> io::Result<ChunkId> {
    let mut request = std::pin::pin!(connection.read_u32_le());
    if let Some(extent) = last {
        tokio::select! {
            biased;
            chunk = &mut request => return chunk,
            () = extent.evicted() => *last = None,
        }
    }
    request.await
}

async fn send_from_disk(
    connection: &mut Connection,
    version: Digest,
    chunk: ChunkId,
    shared: &Shared,
) -> io::Result<()> {
    let cache = shared.cache.clone();
    let chunk = tokio::task::spawn_blocking(move || cache.chunk_from_disk(version, chunk)).await?;
    shared.send_bytes(connection, chunk.ok_or(io::ErrorKind::NotFound)?.bytes()).await
}

async fn send_extent(connection: &mut Connection, extent: &Extent, shared: &Shared) -> io::Result<()> {
    let len = extent.len as usize;
    if trial("plain_sends", 0) == 1 {
        #[allow(unsafe_code, reason = "a trial of sending from a mapping")]
        // SAFETY: a verified chunk is never written again, and its file never shrinks.
        let map = unsafe {
            memmap2::MmapOptions::new().offset(extent.offset).len(len).populate().map(&*extent.file)
        }?;
        return shared.send_bytes(connection, &map).await;
    }
    for start in (0..len).step_by(shared.piece_bytes()) {
        let piece = shared.piece_bytes().min(len - start);
        shared.pay(piece).await;
        tokio::select! {
            biased;
            sent = connection.send_file(&extent.file, extent.offset + start as u64, piece) => sent?,
            () = extent.overdue() => return Err(io::ErrorKind::TimedOut.into()),
        }
    }
    Ok(())
}

impl Shared {
    pub(crate) async fn send_bytes(&self, connection: &mut Connection, bytes: &[u8]) -> io::Result<()> {
        for piece in bytes.chunks(self.piece_bytes()) {
            self.pay(piece.len()).await;
            connection.write_all(piece).await?;
        }
        connection.flush().await
    }

    fn piece_bytes(&self) -> usize {
        if self.config.max_send_rate.is_some() { CAPPED_PIECE_BYTES } else { usize::MAX }
    }

    async fn pay(&self, bytes: usize) {
        self.send_throttle.take(bytes).await;
        self.counters.add("sent_bytes", "", bytes as u64);
    }
}
