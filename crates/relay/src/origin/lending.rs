//! An idle agent lends its link to storage: it reads a chunk, verifies it, passes it on and forgets
//! it. It needs no manifest and no room in any tier, and nothing from the borrower's view of storage.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_chain::{Event, Failure, Node};
use chainload_model::{ChunkId, Digest, MAX_CHUNKS, Manifest, ModelRef, VerifiedChunk};
use chainload_store::{Location, StoreError};
use chainload_wire::{Connection, frame};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Count, Shared,
    background::Pacer,
    coding::{self, Content, Decoder},
    origin::{names, precheck::PATIENCE, storage::Attempt},
    peers::{
        alarm::Alarm,
        allowance::{Share, Use},
        protocol::{Hello, patience, step},
    },
    session::{self, input::Input, job::Job},
};

/// What lending may hold for one borrower, but for a single larger chunk: eight of the default size. All together
/// may have twice that, so one that does not read stops no other.
pub const BUFFER_BYTES: u32 = 32 << 20;
const MAX_FRAME_BYTES: usize = 16 << 10;
const STILL_READING: Duration = Duration::from_secs(1);
const MAX_STALLS: u32 = 4;
/// Twice the reads that a load has in flight.
const MAX_IDLE: usize = 128;

#[derive(Serialize, Deserialize)]
struct Errand {
    model: ModelRef,
    file: String,
    id: ChunkId,
    offset: u64,
    len: u32,
    hash: Digest,
    takes_coding: bool,
    is_background: bool,
    by: SocketAddr,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    StillReading,
    /// The bytes follow, bare.
    Read,
    Failed,
    /// They follow as `coding` says.
    ReadCoded,
}

/// Connections to lenders, between errands. The last to be used comes first.
#[derive(Default)]
pub struct Lenders(Mutex<VecDeque<(SocketAddr, Connection, Share)>>);

impl Lenders {
    pub async fn borrow(
        &self,
        lender: SocketAddr,
        model: &ModelRef,
        file: String,
        job: &mut Job,
        shared: &Shared,
    ) -> io::Result<()> {
        let (room, mut connection) = match self.take_idle(lender) {
            Some(idle) => idle,
            None => (shared.room_for_stream(1)?, shared.call(lender, &Hello::Lend).await?),
        };
        let (offset, len, hash) = (job.chunk.offset, job.chunk.len, job.chunk.hash);
        let takes_coding = shared.config.coding && coding::may_decode(len as usize);
        let is_background = shared.background.contains(model.digest);
        let errand = Errand {
            model: model.clone(),
            file,
            id: job.id,
            offset,
            len,
            hash,
            takes_coding,
            is_background,
            by: shared.me,
        };
        step(frame::write(&mut connection, &errand)).await?;
        let began = Instant::now();
        loop {
            let silence = Node::PROOF.max(patience(began.elapsed()));
            match timeout(silence, frame::read(&mut connection, MAX_FRAME_BYTES)).await?? {
                Reply::StillReading => continue,
                Reply::Read => receive(&mut connection, lender, job, (began, false), shared).await?,
                Reply::ReadCoded => receive(&mut connection, lender, job, (began, true), shared).await?,
                Reply::Failed => {}
            }
            // Idle connections must leave room for those that have work.
            if !shared.allowances.is_half_used(shared.me.ip(), Use::OwnStreams) {
                let mut idle = self.0.lock();
                idle.push_front((lender, connection, room));
                idle.truncate(MAX_IDLE);
            }
            return Ok(());
        }
    }

    fn take_idle(&self, lender: SocketAddr) -> Option<(Share, Connection)> {
        let mut idle = self.0.lock();
        let place = idle.iter().position(|(other, ..)| *other == lender)?;
        idle.remove(place).map(|(_, connection, room)| (room, connection))
    }
}

/// Many lenders share our link, and TCP can back off for seconds after losses there. To give up would
/// be to read the chunk twice, so a stall is waited out for as long as the lender takes calls.
async fn receive(
    connection: &mut Connection,
    lender: SocketAddr,
    job: &mut Job,
    (mut began, is_coded): (Instant, bool),
    shared: &Shared,
) -> io::Result<()> {
    let (mut decoder, mut stalls) = (Decoder::new(Alarm::new(connection)?), 0);
    decoder.expect(job.chunk.len, is_coded);
    while let Err(error) = job.receive_patiently(began, connection, &mut decoder).await {
        stalls += 1;
        if error.kind() != io::ErrorKind::TimedOut || stalls > MAX_STALLS {
            return Err(error);
        }
        shared.call(lender, &Hello::Lend).await?;
        tracing::debug!(%lender, "a lent chunk has stalled, but its lender is there");
        began = Instant::now();
    }
    shared.counters.add(Count::WireReceivedBytes, decoder.take_wire_bytes());
    decoder.alarm.set(1)
}

/// An errand for a chunk that no version has. The lender learns the name, reads nothing, and hangs up.
pub async fn tell_name(lender: SocketAddr, model: ModelRef, shared: Arc<Shared>) -> io::Result<()> {
    let (_room, mut connection) = (shared.room_for_stream(1)?, shared.call(lender, &Hello::Lend).await?);
    let (file, offset, len, takes_coding, is_background) = Default::default();
    let (id, hash, by) = (MAX_CHUNKS, model.digest, shared.me);
    let errand = Errand { model, file, id, offset, len, hash, takes_coding, is_background, by };
    step(frame::write(&mut connection, &errand)).await
}

/// Reads nothing of the chunk. It reports its own failure, as it may outlast the errand.
async fn locate(model: ModelRef, id: ChunkId, shared: Arc<Shared>) -> Option<Location> {
    let found = shared.store.locate(&model).await;
    let attempt = Attempt { version: model.digest, chunk: id, shared: &shared };
    match &found {
        Err(error @ StoreError::UnknownVersion(_)) => {
            names::handle_failed(&model, Some(Failure::UnknownVersion(error.to_string())), &shared);
            // Every idle node is asked, so a borrower's typo must not pass for trouble with their storage.
            if shared.store.has_version(model.digest).await {
                tracing::warn!(version = ?model.digest, "cannot lend under this name: {error}");
            } else {
                attempt.failed(error);
            }
        }
        Err(error) => names::handle_failed(&model, attempt.failed(error), &shared),
        Ok(_) => {}
    }
    found.ok()
}

/// Runs one errand. `folder` remembers where the last one's version lies, unless the store failed it.
pub async fn lend(
    connection: &mut Connection,
    folder: &mut Option<(ModelRef, Location)>,
    pacer: &mut Pacer,
    shared: &Arc<Shared>,
) -> io::Result<()> {
    let Errand { model, file, id, offset, len, hash, takes_coding, is_background, by } =
        frame::read(connection, MAX_FRAME_BYTES).await?;
    let model = names::choose(model, shared);
    if len > Manifest::MAX_CHUNK_BYTES || id >= MAX_CHUNKS {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let Some(_reading) = shared.departure.begin_read() else {
        return frame::write(connection, &Reply::Failed).await;
    };
    // A lender fetches from no peer, so the age of this word goes no further.
    let turn =
        pacer.admit(connection, (model.digest, len, (!is_background).then_some(0)), &shared.background)?;
    let allowance = shared.allowances.of(connection, Use::LentBytes)?;
    let mut read = std::pin::pin!(async {
        turn.await;
        let attempt = Attempt { version: model.digest, chunk: id, shared };
        let known = match folder.take().filter(|(known, _)| *known == model) {
            Some(known) => known,
            None => {
                let check = locate(model.clone(), id, shared.clone());
                (model.clone(), shared.precheck.run(check).await.ok_or(None)?)
            }
        };
        let path = known.1.path_of(&file);
        let size = len.min(BUFFER_BYTES);
        // Frozen borrowers may hold all the room for minutes. Nothing has been read yet, so refusing costs no second read.
        // At the borrower's own address it is usually held by its own errands, which are worth a longer wait.
        let own = timeout(Node::PROOF, allowance.take(size)).await.map_err(|_| None)?;
        let room = (own, timeout(PATIENCE, shared.lending_bytes.acquire_many(size)).await.map_err(|_| None)?);
        if session::is_loading(shared, model.digest) {
            return Err(None);
        }
        session::send(shared, model.digest, Input::Event(Event::Lent(id)));
        let (model, mut place) = known;
        let _lent = shared.link.lend(len);
        let read = shared.store.read(&path, offset, len).await;
        let is_refused = read.is_err();
        let is_down = read.as_ref().is_err_and(|error| !error.is_permanent());
        let failed = |error| {
            if is_refused {
                session::send(shared, attempt.version, Input::Event(Event::NotLent(id)));
            }
            attempt.failed(&error)
        };
        let chunk = match read.map(|it| VerifiedChunk::check(it, hash)) {
            Ok(Ok(chunk)) => chunk,
            Err(error) if is_down => return Err(failed(error)),
            bad => {
                let found = shared.store.read_elsewhere(&model, &place, &file, (offset, len, hash)).await;
                let Some((other, bytes)) = found.map_err(failed)? else {
                    return Err(bad.map_or_else(failed, |_| Some(attempt.wrong_bytes(&path, offset))));
                };
                place = other;
                VerifiedChunk::check(bytes, hash).map_err(|_| None)?
            }
        };
        *folder = Some((model, place));
        shared.troubles.handle_good_read();
        shared.counters.add(Count::LentBytes, len.into());
        Ok((chunk, room))
    });
    loop {
        let reply = match timeout(STILL_READING, &mut read).await {
            Ok(Ok((chunk, _room))) => {
                shared.link.serve(model.digest, by, len);
                frame::write(connection, if takes_coding { &Reply::ReadCoded } else { &Reply::Read }).await?;
                return shared
                    .sender
                    .send_chunk(connection, Content::Read(chunk.bytes()), takes_coding)
                    .await;
            }
            Ok(Err(failure)) => {
                names::handle_failed(&model, failure, shared);
                Reply::Failed
            }
            Err(_) => Reply::StillReading,
        };
        frame::write(connection, &reply).await?;
        if !matches!(reply, Reply::StillReading) {
            return Ok(());
        }
    }
}
