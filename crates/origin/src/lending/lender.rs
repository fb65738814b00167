//! The lender's end of an errand.

use std::{io, pin::pin, sync::Arc, time::Duration};

use chainload_cache::Cache;
use chainload_chain::{Event, Failure, Node};
use chainload_hop::{Content, Effort};
use chainload_model::{Chunk, ChunkId, Digest, MAX_CHUNKS, Manifest, ModelRef, VerifiedChunk};
use chainload_store::{Location, Store, StoreError, VersionRecord};
use chainload_traffic::{Count, Pacer};
use chainload_transport::{
    Tcp,
    allowance::{MAX_LENT_BYTES, Use},
    protocol::unless_abandoned,
};
use chainload_wire::{Connection, frame};
use tokio::{sync::Semaphore, time::timeout};

use crate::{
    attempt::Attempt,
    lending::{
        elsewhere,
        errand::{Errand, INQUIRY, MAX_FRAME_BYTES, Reply},
        host::Host,
        manifests::LentManifests,
        precheck::{PATIENCE, Precheck},
        sole_version::SoleVersion,
    },
    manifests::{manifest_from_storage, send_manifest},
    pack::{LentPacks, Pack},
    storage::Storage,
    trouble::StorageFault,
};

const STILL_READING: Duration = Duration::from_secs(1);

pub struct Lender {
    storage: Arc<Storage>,
    tcp: Arc<Tcp>,
    cache: Cache,
    /// Read for all borrowers, and not yet sent.
    pub bytes: Semaphore,
    manifests: Arc<LentManifests>,
    packs: LentPacks,
    precheck: Precheck,
    sole_version: SoleVersion,
}

/// What a connection knows of the version of its last errand, unless the store failed that.
struct Known {
    model: ModelRef,
    place: Location,
    places: Vec<Location>,
    manifest: Arc<Manifest>,
    pack: Option<Arc<Pack>>,
}

impl Lender {
    pub fn new(storage: Arc<Storage>, tcp: Arc<Tcp>, cache: Cache) -> Self {
        Self {
            bytes: Semaphore::new(2 * MAX_LENT_BYTES as usize),
            manifests: LentManifests::new(cache.clone(), storage.clone()).into(),
            packs: LentPacks::default(),
            precheck: Precheck::new(),
            sole_version: SoleVersion::default(),
            storage,
            tcp,
            cache,
        }
    }

    /// Runs a connection's errands, until it fails or ends.
    pub async fn serve(&self, connection: &mut Connection, host: &impl Host) -> io::Result<()> {
        let (mut last, mut is_inquiry, mut pacer) = (None, false, Pacer::default());
        let payer = self.tcp.serving.payer(connection)?;
        loop {
            payer.rest().await;
            // Boxed, or every connection's task would have room for it, several times over.
            let errand = Box::pin(lend(connection, &mut last, &mut is_inquiry, &mut pacer, self, host));
            payer.pay_for(unless_abandoned(errand)).await?;
        }
    }

    pub async fn serve_manifest(
        &self,
        connection: &mut Connection,
        model: ModelRef,
        host: &impl Host,
    ) -> io::Result<()> {
        let (storage, model) = (&self.storage, host.choose_name(model));
        let _turn = storage.caller.allowances.wait_for(connection, Use::LentManifests, 1).await?;
        match Box::pin(manifest_from_storage(&model, storage)).await {
            Ok(manifest) => send_manifest(connection, &manifest, &self.tcp.sender, storage).await?,
            Err(failure) => host.handle_failed(&model, failure),
        }
        Ok(())
    }
}

/// Reads nothing of the chunk. It reports its own failure, as it may outlast the errand.
async fn locate(
    model: ModelRef,
    id: ChunkId,
    storage: Arc<Storage>,
    host: impl Host,
) -> Option<Result<VersionRecord, Reply>> {
    match storage.store.record(&model).await {
        Err(error @ StoreError::UnknownVersion(_)) => {
            let is_typo = storage.store.has_version(model.digest).await;
            host.handle_failed(&model, Some(Failure::UnknownVersion(error.to_string())));
            // A borrower's word, be it a typo or a lie, must not pass for trouble with this node's storage.
            tracing::warn!(version = ?model.digest, "cannot lend: {error}");
            (!is_typo).then_some(Err(Reply::Unpublished))
        }
        Err(error) => {
            let attempt = Attempt { model: &model, chunk: id, stretch: None, storage: &storage };
            host.handle_failed(&model, attempt.failed(&error));
            None
        }
        Ok(record) => Some(Ok(record)),
    }
}

/// Runs one errand.
async fn lend(
    connection: &mut Connection,
    last: &mut Option<Known>,
    is_inquiry: &mut bool,
    pacer: &mut Pacer,
    lender: &Lender,
    host: &impl Host,
) -> io::Result<()> {
    let storage = &lender.storage;
    let Errand { model, id, takes_coding, is_background, is_patient, by } =
        frame::read(connection, MAX_FRAME_BYTES).await?;
    if let Some(number) = id.checked_sub(INQUIRY) {
        *is_inquiry = true;
        let refuses = host.refuses(&model, number.checked_sub(1));
        let reply = if refuses { refusal(storage, model.digest) } else { Reply::Read };
        return frame::write(connection, &reply).await;
    }
    let model = host.choose_name(model);
    if id >= MAX_CHUNKS {
        return Err(io::ErrorKind::InvalidData.into());
    }
    // No planner may know that we hold it.
    if is_patient && let Some(extent) = lender.cache.chunk_in_memory(model.digest, id) {
        let send = async {
            storage.retired.pass_on(model.digest, by, &storage.caller).await;
            let turn = pacer.admit(
                connection,
                (model.digest, extent.len, (!is_background).then_some(0)),
                &storage.traffic.background,
            )?;
            keep_waiting(connection, pin!(turn)).await?;
            storage.traffic.link.serve(model.digest, by, extent.len);
            frame::write(connection, &Reply::Read).await?;
            lender.tcp.sender.send_chunk(connection, Content::Cached(&extent), None).await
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
        // A no to an inquiry may fail a load, so lateness is no reason for one.
        let least = if *is_inquiry { Node::INQUIRY } else { PATIENCE };
        let check = locate(model.clone(), id, storage.clone(), host.clone());
        let record = lender.precheck.run(least, check).await.ok_or(Reply::Failed)??;
        storage.retired.handle_record(&model, &record);
        storage.retired.pass_on(model.digest, by, &storage.caller).await;
        // On a slow link it takes long to come. A borrower with another way to the chunk should take that meanwhile.
        let manifest = lender.manifests.get(&model, (from, by));
        let manifest =
            if is_patient { manifest.await } else { timeout(PATIENCE, manifest).await.ok().flatten() };
        let manifest = manifest.ok_or(Reply::Failed)?;
        let pack = record.is_packed().then(|| lender.packs.get(&storage.store, &manifest));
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
    let Some(_reading) = storage.traffic.departure.begin_read() else {
        // A refusal might fail its load, and we may be back in a moment.
        if is_patient {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        return frame::write(connection, &Reply::Failed).await;
    };
    // A lender fetches from no peer, so the age of this word goes no further.
    let turn = pacer.admit(
        connection,
        (model.digest, len, (!is_background).then_some(0)),
        &storage.traffic.background,
    )?;
    let allowance = storage.caller.allowances.of(connection, Use::LentBytes)?;
    let sole = lender.sole_version.enter(model.digest);
    let read = pin!(async {
        if sole.is_none() && !is_patient {
            return Err(None);
        }
        turn.await;
        let attempt = Attempt { model: &model, chunk: id, stretch: Some((file, chunk)), storage };
        let path = place.path_of(file);
        let size = len.min(MAX_LENT_BYTES);
        // Frozen borrowers may hold all the room for minutes. Nothing has been read yet, so refusing costs no second read.
        // At the borrower's own address it is usually held by its own errands, which are worth a longer wait.
        let store = is_patient.then_some(&storage.store);
        let own = wait_for_room(Node::PROOF, store, allowance.take(size)).await.ok_or(None)?;
        let room = (own, wait_for_room(PATIENCE, store, lender.bytes.acquire_many(size)).await.ok_or(None)?);
        let may_lend = || timeout(PATIENCE, host.may_lend(model.digest, id, by));
        if !is_patient && (may_lend().await != Ok(true) || host.is_loading(model.digest)) {
            return Err(None);
        }
        host.tell(model.digest, Event::Lent(id));
        let _lent = storage.traffic.link.lend(len);
        let read = match read_packed(pack.as_ref(), id, hash, &storage.store).await.transpose() {
            Some(packed) => packed.map(Ok),
            None => {
                // Where nothing has failed, a second read would break promise 5.
                let places = if is_patient { &places[..] } else { &[] };
                let read = elsewhere::read(&storage.store, &mut place, places, file, chunk).await;
                read.map(|it| VerifiedChunk::check(it, hash))
            }
        };
        let is_refused = read.is_err();
        let is_down = read.as_ref().is_err_and(|error| !error.is_permanent());
        let failed = |error| {
            if is_refused {
                host.tell(model.digest, Event::NotLent(id));
            }
            attempt.failed(&error)
        };
        let chunk = match read {
            Ok(Ok(chunk)) => chunk,
            Err(error) if is_down => return Err(failed(error)),
            bad => {
                let found = storage.store.read_elsewhere(&model, &place, file, (offset, len, hash)).await;
                let Some((other, bytes)) = found.map_err(failed)? else {
                    return Err(bad.map_or_else(failed, |_| Some(attempt.wrong_bytes(&path, offset))));
                };
                place = other;
                VerifiedChunk::check(bytes, hash).map_err(|_| None)?
            }
        };
        *last = Some(Known { model: model.clone(), place, places, manifest: manifest.clone(), pack });
        storage.troubles.handle_good_read();
        storage.traffic.counters.add(Count::LentBytes, len.into());
        Ok((chunk, room))
    });
    match keep_waiting(connection, read).await? {
        Ok((chunk, _room)) => {
            storage.traffic.link.serve(model.digest, by, len);
            frame::write(connection, if takes_coding { &Reply::ReadCoded } else { &Reply::Read }).await?;
            lender
                .tcp
                .sender
                .send_chunk(connection, Content::Read(chunk.bytes()), takes_coding.then_some(Effort::Full))
                .await
        }
        Err(failure) => {
            host.handle_failed(&model, failure);
            frame::write(connection, &refusal(storage, model.digest)).await
        }
    }
}

fn refusal(storage: &Storage, version: Digest) -> Reply {
    match storage.troubles.storage_for(version).map(|it| it.fault) {
        Some(StorageFault::Missing | StorageFault::WrongBytes) if !storage.store.is_unseen() => {
            Reply::BadSource
        }
        _ => Reply::Failed,
    }
}

/// A borrower with no other way to the chunk would take a refusal for our storage's. So it keeps its place in the queue
/// for as long as our `store` is giving bytes to those ahead of it.
async fn wait_for_room<T>(
    patience: Duration,
    store: Option<&Store>,
    room: impl Future<Output = T>,
) -> Option<T> {
    let (mut room, read) = (pin!(room), || store.map(Store::chunk_bytes_read));
    let (mut last, mut limit) = (read(), patience);
    loop {
        match timeout(limit, &mut room).await {
            Ok(room) => return Some(room),
            Err(_) if read() == last => return None,
            Err(_) => (last, limit) = (read(), Node::PROOF),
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
