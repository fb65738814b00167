//! An idle agent lends its link to storage: it reads a chunk, verifies it, passes it on and forgets
//! it. It needs no room in any tier, and nothing from the borrower's view of storage. An errand names only a version
//! and a chunk's number, so it can reach nothing that was not published.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_chain::{Event, Failure, Node, Source};
use chainload_hop::{Content, Decoder, Effort};
use chainload_model::{Chunk, ChunkId, Digest, MAX_CHUNKS, Manifest, ModelRef, VerifiedChunk};
use chainload_store::{Location, Store, StoreError, VersionRecord};
use chainload_wire::{Connection, frame};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Count, Shared,
    background::Pacer,
    origin::{elsewhere, names, pack::Pack, precheck::PATIENCE, storage::Attempt},
    peers::{
        allowance::{Share, Use},
        manifests::fetch_manifest,
        protocol::{Hello, patience, step},
    },
    session::{self, input::Input, job::Job},
};

/// What lending may hold for one borrower, but for a single larger chunk: eight of the default size. All together
/// may have twice that, so one that does not read stops no other.
pub const BUFFER_BYTES: u32 = 32 << 20;
const MAX_FRAME_BYTES: usize = 16 << 10;
const STILL_READING: Duration = Duration::from_secs(1);
const BETWEEN_INQUIRIES: Duration = Duration::from_secs(1);
const MAX_STALLS: u32 = 4;
/// Twice the reads that a load has in flight.
const MAX_IDLE: usize = 128;
/// An errand's number, to ask only whether the lender [would refuse](session::Handle::refusals) the manifest. Those after it
/// ask that of each chunk.
const INQUIRY: ChunkId = MAX_CHUNKS + 1;

#[derive(Serialize, Deserialize)]
struct Errand {
    model: ModelRef,
    id: ChunkId,
    takes_coding: bool,
    is_background: bool,
    /// The borrower's own storage is failing it, so it would rather wait for the lender to get ready than be refused.
    is_patient: bool,
    by: SocketAddr,
}

/// What a connection knows of the version of its last errand, unless the store failed that.
pub struct Known {
    model: ModelRef,
    place: Location,
    places: Vec<Location>,
    manifest: Arc<Manifest>,
    pack: Option<Arc<Pack>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    StillReading,
    /// The bytes follow, bare.
    Read,
    Failed,
    /// They follow as `coding` says.
    ReadCoded,
    /// The lender's store has no such version. Only the borrower can know whether it should.
    Unpublished,
}

/// Connections to lenders, between errands. The last to be used comes first.
#[derive(Default)]
pub struct Lenders(Mutex<VecDeque<(SocketAddr, Connection, Share)>>);

impl Lenders {
    pub async fn borrow(
        &self,
        lender: SocketAddr,
        model: &ModelRef,
        job: &mut Job,
        shared: &Arc<Shared>,
    ) -> io::Result<()> {
        let (room, mut connection) = match self.take_idle(lender) {
            Some(idle) => idle,
            None => (shared.room_for_stream(1)?, shared.call(lender, &Hello::Lend).await?),
        };
        let takes_coding = shared.config.coding;
        let is_background = shared.background.contains(model.digest);
        let is_patient = shared.troubles.storage_for(model.digest).is_some();
        let errand = Errand {
            model: model.clone(),
            id: job.id,
            takes_coding,
            is_background,
            is_patient,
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
                Reply::Unpublished => _ = tokio::spawn(report_lack(lender, model.clone(), shared.clone())),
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

async fn report_lack(lender: SocketAddr, model: ModelRef, shared: Arc<Shared>) {
    if shared.troubles.lacking_lender().is_none() && shared.store.has_version(model.digest).await {
        shared.troubles.note_lacking_lender(lender, &model);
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
    let (mut reader, mut decoder, mut stalls) = (connection.split().0, Decoder::default(), 0);
    decoder.expect(job.chunk.len, is_coded);
    while let Err(error) = job.receive_patiently(began, &mut reader, &mut decoder).await {
        stalls += 1;
        if error.kind() != io::ErrorKind::TimedOut || stalls > MAX_STALLS {
            return Err(error);
        }
        shared.call(lender, &Hello::Lend).await?;
        tracing::debug!(%lender, "a lent chunk has stalled, but its lender is there");
        began = Instant::now();
    }
    shared.counters.add(Count::WireReceivedBytes, decoder.take_wire_bytes());
    decoder.finish(&reader)
}

/// An errand for a chunk that no version has. The lender learns the name, reads nothing, and hangs up.
pub async fn tell_name(lender: SocketAddr, model: ModelRef, shared: Arc<Shared>) -> io::Result<()> {
    let (_room, mut connection) = (shared.room_for_stream(1)?, shared.call(lender, &Hello::Lend).await?);
    let (takes_coding, is_background, is_patient) = Default::default();
    let errand = Errand { model, id: MAX_CHUNKS, takes_coding, is_background, is_patient, by: shared.me };
    step(frame::write(&mut connection, &errand)).await
}

/// An error is no answer.
async fn can_read(
    peer: SocketAddr,
    model: &ModelRef,
    chunk: Option<ChunkId>,
    shared: &Shared,
) -> io::Result<bool> {
    let (_room, mut connection) = (shared.room_for_stream(1)?, shared.call(peer, &Hello::Lend).await?);
    for id in [INQUIRY + chunk.map_or(0, |it| it + 1)].into_iter().chain(chunk) {
        let (model, by) = (model.clone(), shared.me);
        let errand = Errand { model, id, takes_coding: false, is_background: false, is_patient: true, by };
        frame::write(&mut connection, &errand).await?;
        loop {
            match timeout(Node::PROOF, frame::read(&mut connection, MAX_FRAME_BYTES)).await?? {
                Reply::StillReading => {}
                Reply::Read => break,
                _ => return Ok(false),
            }
        }
    }
    Ok(true)
}

/// `None` unless the peer gives the manifest, or has read the chunk. One that `has_supplied` us may only be restarting or
/// paused, so it is called for as long as the caller waits.
pub async fn inquire(
    peer: SocketAddr,
    model: ModelRef,
    chunk: Option<ChunkId>,
    has_supplied: bool,
    shared: &Shared,
) -> Option<Input> {
    loop {
        match can_read(peer, &model, chunk, shared).await {
            Ok(true) => break,
            Err(_) if has_supplied => tokio::time::sleep(BETWEEN_INQUIRIES).await,
            _ => return None,
        }
    }
    if chunk.is_some() {
        return Some(Input::Event(Event::Inquired(peer, chunk, true)));
    }
    let manifest = match fetch_manifest(Source::Peer(peer), &model, shared).await {
        Ok(held) => held,
        Err(_) => fetch_manifest(Source::Lender(peer), &model, shared).await.ok()?,
    };
    Some(shared.loose.admit(manifest, &shared.cache).map_or_else(Input::Fail, Input::Manifest))
}

/// Reads nothing of the chunk. It reports its own failure, as it may outlast the errand.
async fn locate(model: ModelRef, id: ChunkId, shared: Arc<Shared>) -> Option<Result<VersionRecord, Reply>> {
    match shared.store.record(&model).await {
        Err(error @ StoreError::UnknownVersion(_)) => {
            let is_typo = shared.store.has_version(model.digest).await;
            names::handle_failed(&model, Some(Failure::UnknownVersion(error.to_string())), &shared);
            // A borrower's word, be it a typo or a lie, must not pass for trouble with this node's storage.
            tracing::warn!(version = ?model.digest, "cannot lend: {error}");
            (!is_typo).then_some(Err(Reply::Unpublished))
        }
        Err(error) => {
            let attempt = Attempt { model: &model, chunk: id, stretch: None, shared: &shared };
            names::handle_failed(&model, attempt.failed(&error), &shared);
            None
        }
        Ok(record) => Some(Ok(record)),
    }
}

/// Runs one errand.
pub async fn lend(
    connection: &mut Connection,
    last: &mut Option<Known>,
    pacer: &mut Pacer,
    shared: &Arc<Shared>,
) -> io::Result<()> {
    let Errand { model, id, takes_coding, is_background, is_patient, by } =
        frame::read(connection, MAX_FRAME_BYTES).await?;
    if let Some(number) = id.checked_sub(INQUIRY) {
        let refuses = |it: &session::Handle| it.refusals.refuses(&model, number.checked_sub(1));
        let refuses = shared.sessions.lock().get(&model.digest).is_some_and(refuses);
        return frame::write(connection, if refuses { &Reply::Failed } else { &Reply::Read }).await;
    }
    let model = names::choose(model, shared);
    if id >= MAX_CHUNKS {
        return Err(io::ErrorKind::InvalidData.into());
    }
    // No planner may know that we hold it.
    if is_patient && let Some(extent) = shared.cache.chunk_in_memory(model.digest, id) {
        let send = async {
            super::retired::pass_on(model.digest, by, shared).await;
            let turn = pacer.admit(
                connection,
                (model.digest, extent.len, (!is_background).then_some(0)),
                &shared.background,
            )?;
            keep_waiting(connection, pin!(turn)).await?;
            shared.link.serve(model.digest, by, extent.len);
            frame::write(connection, &Reply::Read).await?;
            shared.sender.send_chunk(connection, Content::Cached(&extent), None).await
        };
        return tokio::select! {
            biased;
            sent = send => sent,
            () = extent.overdue() => Err(io::ErrorKind::TimedOut.into()),
        };
    }
    let from = connection.tcp().peer_addr()?.ip();
    let get_ready = async {
        if let Some(known) = last.take().filter(|known| known.model == model) {
            return Ok(known);
        }
        let record =
            shared.precheck.run(locate(model.clone(), id, shared.clone())).await.ok_or(Reply::Failed)??;
        shared.retired.handle_record(&model, &record);
        super::retired::pass_on(model.digest, by, shared).await;
        // On a slow link it takes long to come. A borrower with another way to the chunk should take that meanwhile.
        let manifest = shared.lent_manifests.get(&model, (from, by), shared);
        let manifest =
            if is_patient { manifest.await } else { timeout(PATIENCE, manifest).await.ok().flatten() };
        let manifest = manifest.ok_or(Reply::Failed)?;
        let pack = record.is_packed().then(|| shared.lent_packs.get(&shared.store, &manifest));
        let places = record.places().cloned().collect();
        Ok(Known { model: model.clone(), place: record.location, places, manifest, pack })
    };
    let Known { mut place, places, manifest, pack, .. } =
        match keep_waiting(connection, pin!(get_ready)).await? {
            Ok(known) if id < known.manifest.chunk_count() => known,
            other => return frame::write(connection, &other.err().unwrap_or(Reply::Failed)).await,
        };
    let chunk @ Chunk { file, offset, len, hash } = manifest.chunk(id);
    let file = &manifest.files()[file].path;
    let Some(_reading) = shared.departure.begin_read() else {
        // A refusal might fail its load, and we may be back in a moment.
        if is_patient {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        return frame::write(connection, &Reply::Failed).await;
    };
    // A lender fetches from no peer, so the age of this word goes no further.
    let turn =
        pacer.admit(connection, (model.digest, len, (!is_background).then_some(0)), &shared.background)?;
    let allowance = shared.allowances.of(connection, Use::LentBytes)?;
    let read = pin!(async {
        turn.await;
        let attempt = Attempt { model: &model, chunk: id, stretch: Some((file, chunk)), shared };
        let path = place.path_of(file);
        let size = len.min(BUFFER_BYTES);
        // Frozen borrowers may hold all the room for minutes. Nothing has been read yet, so refusing costs no second read.
        // At the borrower's own address it is usually held by its own errands, which are worth a longer wait.
        let own = timeout(Node::PROOF, allowance.take(size)).await.map_err(|_| None)?;
        let room = (own, timeout(PATIENCE, shared.lending_bytes.acquire_many(size)).await.map_err(|_| None)?);
        if !is_patient && session::is_loading(shared, model.digest) {
            return Err(None);
        }
        session::send(shared, model.digest, Input::Event(Event::Lent(id)));
        let _lent = shared.link.lend(len);
        let read = match read_packed(pack.as_ref(), id, hash, &shared.store).await.transpose() {
            Some(packed) => packed.map(Ok),
            None => {
                // Where nothing has failed, a second read would break promise 5.
                let places = if is_patient { &places[..] } else { &[] };
                let read = elsewhere::read(&shared.store, &mut place, places, file, chunk).await;
                read.map(|it| VerifiedChunk::check(it, hash))
            }
        };
        let is_refused = read.is_err();
        let is_down = read.as_ref().is_err_and(|error| !error.is_permanent());
        let failed = |error| {
            if is_refused {
                session::send(shared, model.digest, Input::Event(Event::NotLent(id)));
            }
            attempt.failed(&error)
        };
        let chunk = match read {
            Ok(Ok(chunk)) => chunk,
            Err(error) if is_down => return Err(failed(error)),
            bad => {
                let found = shared.store.read_elsewhere(&model, &place, file, (offset, len, hash)).await;
                let Some((other, bytes)) = found.map_err(failed)? else {
                    return Err(bad.map_or_else(failed, |_| Some(attempt.wrong_bytes(&path, offset))));
                };
                place = other;
                VerifiedChunk::check(bytes, hash).map_err(|_| None)?
            }
        };
        *last = Some(Known { model: model.clone(), place, places, manifest: manifest.clone(), pack });
        shared.troubles.handle_good_read();
        shared.counters.add(Count::LentBytes, len.into());
        Ok((chunk, room))
    });
    match keep_waiting(connection, read).await? {
        Ok((chunk, _room)) => {
            shared.link.serve(model.digest, by, len);
            frame::write(connection, if takes_coding { &Reply::ReadCoded } else { &Reply::Read }).await?;
            shared
                .sender
                .send_chunk(connection, Content::Read(chunk.bytes()), takes_coding.then_some(Effort::Full))
                .await
        }
        Err(failure) => {
            names::handle_failed(&model, failure, shared);
            frame::write(connection, &Reply::Failed).await
        }
    }
}

/// `None` if the chunk is to be read from its file.
async fn read_packed(
    pack: Option<&Arc<Pack>>,
    id: ChunkId,
    hash: Digest,
    store: &Store,
) -> Result<Option<VerifiedChunk>, StoreError> {
    let Some(pack) = pack else { return Ok(None) };
    let Some(read) = pack.begin(id).await else { return Ok(None) };
    let room = Vec::with_capacity(read.stretch.unpacks_to.unwrap_or_default() as usize);
    let (bytes, outcome) = store.read_into(&read.stretch, room).await;
    let wrong = |_| StoreError::Changed(read.stretch.path.clone());
    let outcome = outcome.and_then(|()| VerifiedChunk::check(bytes, hash).map_err(wrong));
    let outcome = read.end(outcome, store).await;
    if !matches!(outcome, Ok(Some(_))) {
        pack.clone().linger();
    }
    outcome
}

/// Tells the borrower that we are still there, until the work is done.
async fn keep_waiting<T>(
    connection: &mut Connection,
    mut work: impl Future<Output = T> + Unpin,
) -> io::Result<T> {
    loop {
        match timeout(STILL_READING, &mut work).await {
            Ok(done) => return Ok(done),
            Err(_) => frame::write(connection, &Reply::StillReading).await?,
        }
    }
}
