//! The borrower's end of an errand.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_chain::{Node, Source, is_long_overdue};
use chainload_hop::Decoder;
use chainload_model::{ChunkId, MAX_CHUNKS, Manifest, ModelRef};
use chainload_traffic::Count;
use chainload_transport::{
    Job,
    allowance::{Share, Use},
    protocol::{Hello, patience, step},
};
use chainload_wire::{Connection, frame};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    lending::errand::{Errand, INQUIRY, MAX_FRAME_BYTES, Reply},
    manifests::fetch_manifest,
    storage::Storage,
};

const BETWEEN_INQUIRIES: Duration = Duration::from_secs(1);
const MAX_STALLS: u32 = 4;
/// Twice the reads that a load has in flight.
const MAX_IDLE: usize = 128;

/// Connections to lenders, between errands. The last to be used comes first.
#[derive(Default)]
pub struct Lenders(Mutex<VecDeque<(SocketAddr, Connection, Share)>>);

impl Lenders {
    pub async fn borrow(
        &self,
        lender: SocketAddr,
        model: &ModelRef,
        job: &mut Job,
        storage: &Arc<Storage>,
    ) -> io::Result<()> {
        let is_patient = storage.troubles.storage_for(model.digest).is_some();
        if !is_patient && storage.stalled_lenders.contains(lender) {
            return Err(io::Error::other("its last chunk never came"));
        }
        let (room, mut connection) = match self.take_idle(lender) {
            Some(idle) => idle,
            None => (storage.caller.room_for_stream(1)?, storage.caller.call(lender, &Hello::Lend).await?),
        };
        let takes_coding = storage.codings.is_on;
        let is_background = storage.traffic.background.contains(model.digest);
        let errand = Errand {
            model: model.clone(),
            id: job.id,
            takes_coding,
            is_background,
            is_patient,
            by: storage.caller.me,
        };
        step(frame::write(&mut connection, &errand)).await?;
        let began = Instant::now();
        // From here on the lender may have read the chunk, and the next try is a second read.
        let log_proof = |error: &io::Error| {
            let proof = format_args!("a read that {lender} made for this node has failed: {error}");
            tracing::info!(version = ?model.digest, chunks = 1, %proof, "this domain may read chunks from storage again");
        };
        loop {
            let silence = Node::PROOF.max(patience(began.elapsed()));
            let reply = timeout(silence, frame::read(&mut connection, MAX_FRAME_BYTES)).await;
            // A reply is lost with the chunk if they share a packet.
            let reply = reply.inspect_err(|_| storage.stalled_lenders.handle_stalled(lender));
            match reply.map_err(io::Error::from).flatten().inspect_err(log_proof)? {
                Reply::StillReading => continue,
                Reply::Read => receive(&mut connection, lender, job, (began, false), storage)
                    .await
                    .inspect_err(log_proof)?,
                Reply::ReadCoded => receive(&mut connection, lender, job, (began, true), storage)
                    .await
                    .inspect_err(log_proof)?,
                Reply::Failed => {}
                Reply::BadSource => storage.troubles.note_bad_elsewhere(model.digest),
                Reply::Unpublished => _ = tokio::spawn(report_lack(lender, model.clone(), storage.clone())),
            }
            // Idle connections must leave room for those that have work.
            if !storage.caller.allowances.is_half_used(storage.caller.me.ip(), Use::OwnStreams) {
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

async fn report_lack(lender: SocketAddr, model: ModelRef, storage: Arc<Storage>) {
    if storage.troubles.lacking_lender().is_none() && storage.store.has_version(model.digest).await {
        storage.troubles.note_lacking_lender(lender, &model);
    }
}

/// Many lenders share our link, and TCP can back off for seconds after losses there. To give up would
/// be to read the chunk twice, so a stall is waited out for as long as the lender takes calls. But if no byte
/// of the chunk has come in the time of twenty calls, no queue explains it: that path drops large packets.
async fn receive(
    connection: &mut Connection,
    lender: SocketAddr,
    job: &mut Job,
    (mut began, is_coded): (Instant, bool),
    storage: &Storage,
) -> io::Result<()> {
    let (mut reader, mut decoder, mut stalls) = (connection.split().0, Decoder::default(), 0);
    let (announced, mut quickest_call) = (Instant::now(), Duration::MAX);
    decoder.expect(job.chunk.len, is_coded);
    while let Err(error) = job.receive_patiently(began, &mut reader, &mut decoder).await {
        stalls += 1;
        if error.kind() != io::ErrorKind::TimedOut || stalls > MAX_STALLS {
            return Err(error);
        }
        let called = Instant::now();
        storage.caller.call(lender, &Hello::Lend).await?;
        // A queue holds up every call, and a busy processor only some.
        quickest_call = quickest_call.min(called.elapsed());
        if decoder.wire_bytes() == 0 {
            storage.stalled_lenders.handle_stalled(lender);
            if is_long_overdue(announced.elapsed(), quickest_call) {
                return Err(error);
            }
        }
        tracing::debug!(%lender, "a lent chunk has stalled, but its lender is there");
        began = Instant::now();
    }
    storage.stalled_lenders.handle_received(lender);
    storage.traffic.counters.add(Count::WireReceivedBytes, decoder.take_wire_bytes());
    decoder.finish(&reader)
}

/// An errand for a chunk that no version has. The lender learns the name, reads nothing, and hangs up.
pub async fn tell_name(lender: SocketAddr, model: ModelRef, storage: Arc<Storage>) -> io::Result<()> {
    let (_room, mut connection) =
        (storage.caller.room_for_stream(1)?, storage.caller.call(lender, &Hello::Lend).await?);
    let (takes_coding, is_background, is_patient) = Default::default();
    let errand =
        Errand { model, id: MAX_CHUNKS, takes_coding, is_background, is_patient, by: storage.caller.me };
    step(frame::write(&mut connection, &errand)).await
}

/// An error is no answer.
async fn can_read(
    peer: SocketAddr,
    model: &ModelRef,
    chunk: Option<ChunkId>,
    storage: &Storage,
) -> io::Result<bool> {
    let (_room, mut connection) =
        (storage.caller.room_for_stream(1)?, storage.caller.call(peer, &Hello::Lend).await?);
    for id in [INQUIRY + chunk.map_or(0, |it| it + 1)].into_iter().chain(chunk) {
        let by = storage.caller.me;
        let errand = Errand {
            model: model.clone(),
            id,
            takes_coding: false,
            is_background: false,
            is_patient: true,
            by,
        };
        frame::write(&mut connection, &errand).await?;
        loop {
            match timeout(Node::PROOF, frame::read(&mut connection, MAX_FRAME_BYTES)).await?? {
                Reply::StillReading => {}
                Reply::Read => break,
                Reply::BadSource => {
                    storage.troubles.note_bad_elsewhere(model.digest);
                    return Ok(false);
                }
                _ => return Ok(false),
            }
        }
    }
    Ok(true)
}

pub enum Answer {
    HasReadChunk,
    Manifest(Manifest),
}

/// `None` unless the peer gives the manifest, or has read the chunk. One that `has_supplied` us may only be restarting or
/// paused, so it is called for as long as the caller waits.
pub async fn inquire(
    peer: SocketAddr,
    model: ModelRef,
    chunk: Option<ChunkId>,
    has_supplied: bool,
    storage: &Storage,
) -> Option<Answer> {
    loop {
        match can_read(peer, &model, chunk, storage).await {
            Ok(true) => break,
            Err(_) if has_supplied => tokio::time::sleep(BETWEEN_INQUIRIES).await,
            _ => return None,
        }
    }
    if chunk.is_some() {
        return Some(Answer::HasReadChunk);
    }
    let manifest = match fetch_manifest(Source::Peer(peer), &model, storage).await {
        Ok(held) => held,
        Err(_) => fetch_manifest(Source::Lender(peer), &model, storage).await.ok()?,
    };
    Some(Answer::Manifest(manifest))
}
