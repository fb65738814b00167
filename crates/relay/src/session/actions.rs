//! Carries out what a session's node asks for.

use std::ops::Range;

use chainload_cache::SlotError;
use chainload_chain::{Action, Event, Failure, Node, Outcome, Reason, Source, Way};
use chainload_model::ChunkId;
use chainload_origin::{
    lending::borrower::{self, Answer},
    manifests::fetch_manifest,
};
use chainload_transport::Job;
use tokio::task::AbortHandle;

use super::Session;
use crate::{
    error::RelayError,
    input::{Input, new_job},
};

impl Session {
    pub(super) fn carry_out(&mut self, action: Action) {
        let (context, inbox, version) = (self.context.clone(), self.inbox.clone(), self.status.version);
        match action {
            // Where nobody here wants the version, we call only because a peer has told us to.
            Action::Open(conn, peer) => self.lines.open(conn, peer, self.sponsor()),
            Action::Send(conn, message) if !self.lines.send(conn, &message) => self.tell(Event::Closed(conn)),
            Action::Send(..) => {}
            Action::Close(conn) => self.lines.close(conn),
            Action::Request(request) => _ = context.index.send(Input::Request(version, request)),
            Action::Fetch(source, chunk) => self.fetch(source, chunk),
            Action::Read(run) => self.fetch_all(Source::Storage, run),
            Action::Abort(Source::Peer(peer)) => _ = self.pipes.remove(&peer),
            Action::Abort(source) => self.origin.iter().for_each(|origin| origin.abort(source)),
            Action::AbortRead(_, chunk) => self.origin.iter().for_each(|origin| origin.abort_read(chunk)),
            Action::FetchManifest(source) => {
                let Some(model) = self.model.clone() else { return };
                let fetch = tokio::spawn(async move {
                    let fetched = fetch_manifest(source, &model, &context.storage).await;
                    _ = inbox.send(fetched.map_or_else(
                        |why| Input::Event(Event::ManifestFailed(source, why)),
                        |manifest| context.admit(manifest),
                    ));
                });
                let fetches = &mut self.manifest_fetches[usize::from(source == Source::Storage)];
                fetches.push_back(fetch.abort_handle());
                let surplus = fetches.len().saturating_sub(source.manifest_fetches());
                fetches.drain(..surplus).for_each(|earlier| earlier.abort());
            }
            Action::Inquire { peer, chunk, has_supplied } => {
                let name = chunk.and_then(|it| self.waiters.name_for(it));
                let Some(model) = name.or(self.model.as_ref()).cloned() else { return };
                self.question = chunk;
                while self.inquiries.try_join_next().is_some() {}
                self.inquiries.spawn(async move {
                    let answer = borrower::inquire(peer, model, chunk, has_supplied, &context.storage);
                    let answer = tokio::time::timeout(Node::INQUIRY, answer);
                    _ = inbox.send(match answer.await.ok().flatten() {
                        Some(Answer::Manifest(manifest)) => context.admit(manifest),
                        other => Input::Event(Event::Inquired(peer, chunk, other.is_some())),
                    });
                });
            }
            Action::Lend(chunk, may_read) => _ = self.errands.remove(&chunk).map(|it| it.send(may_read)),
            Action::TellName(lender) => {
                let Some(model) = self.model.clone() else { return };
                let call = tokio::spawn(borrower::tell_name(lender, model, context.storage.clone()));
                if self.name_calls.len() == Node::NAME_CALLS {
                    self.name_calls.pop_front().inspect(AbortHandle::abort);
                }
                self.name_calls.push_back(call.abort_handle());
            }
            Action::Fail(Failure::UnknownVersion(why)) => {
                let why = context
                    .caller
                    .mismatches
                    .mention_peers(format!("{why}; this node's store is {}", context.storage.store));
                self.handle_input(Input::Fail(RelayError::UnknownVersion(why)));
            }
            Action::Fail(Failure::BadManifest(why)) => {
                self.handle_input(Input::Fail(denial_or(RelayError::BadManifest, why)))
            }
            Action::Fail(Failure::BadSource(chunk, why)) => self.fail_for(chunk, why),
            Action::Note(note) => context.traffic.counters.note(version, note),
        }
    }

    /// The node takes all waiters for one, so it may blame one chunk and have asked others for another.
    /// A waiter fails only if it wants both one that our storage has refused, and the one that nobody could give.
    fn fail_for(&mut self, blamed: ChunkId, why: Reason) {
        let is_lacked = |it: &ChunkId| !self.have.contains(*it) && self.waiters.fill_of(*it).is_some();
        let asked = self.question.take().filter(is_lacked).unwrap_or(blamed);
        self.waiters.fail_for([blamed, asked], &denial_or(RelayError::BadSource, why));
        let reason =
            self.context.sessions.lock().get(&self.status.version).and_then(|it| it.refusals.reason(asked));
        if let Some(why) = reason {
            self.waiters.fail_for([asked], &denial_or(RelayError::BadSource, why));
        }
        self.restock();
    }

    pub(super) fn fetch(&mut self, source: Source, id: ChunkId) {
        self.fetch_all(source, id..id + 1)
    }

    fn fetch_all(&mut self, source: Source, ids: Range<ChunkId>) {
        let mut reads = Vec::new();
        ids.for_each(|id| self.begin_fetch(source, id, &mut reads));
        if let Some(origin) = self.origin.as_mut().filter(|_| !reads.is_empty()) {
            origin.read_together(source, reads);
        }
    }

    /// One from storage is only added to the `reads`.
    fn begin_fetch(&mut self, source: Source, id: ChunkId, reads: &mut Vec<(String, Job)>) {
        let answer = |outcome| _ = self.inbox.send(Input::Event(Event::Fetched(source, id, outcome)));
        let (Some(fill), Some(_)) = (self.waiters.fill_of(id), &self.origin) else {
            return answer(Outcome::Failed);
        };
        let must_wait = !matches!(source, Source::Peer(_))
            && self.restorers.iter_mut().any(|it| it.is_for(fill) && it.has_head_start(id));
        let slot = match if must_wait { Err(SlotError::NoRoomYet) } else { fill.slot(id) } {
            Ok(slot) => slot,
            Err(SlotError::Present) => return answer(Outcome::Landed),
            Err(SlotError::Busy)
                if !fill.is_for_disk() && !fill.on_disk().contains(id) && !fill.holds(id) =>
            {
                return answer(Outcome::Failed);
            }
            // Our own disk is at work on it, or a victim has yet to be unlinked. Neither is the source's fault.
            Err(SlotError::Busy | SlotError::NoRoomYet) => {
                let inbox = self.inbox.clone();
                return drop(tokio::spawn(async move {
                    tokio::time::sleep(Node::TICK / 10).await;
                    inbox.send(Input::Refetch(source, id))
                }));
            }
        };
        let chunk = fill.manifest().chunk(id);
        tracing::trace!(chunk = id, ?source, "asked");
        let way = Way::of(source, |peer| self.directory.members.contains(&peer));
        self.context.traffic.link.begin_fetch(chunk.len, way);
        self.metered.insert(id, (chunk.len, way));
        let mut job = new_job(source, id, chunk, slot, self.inbox.clone());
        job.arrived = self.context.traffic.link.arrived.clone();
        if let Source::Peer(peer) = source {
            let pipe =
                self.pipes.entry(peer).or_insert_with(|| self.context.rdma.open(peer, self.status.version));
            pipe.fetch(job, self.node.is_contested(peer));
        } else {
            let file = fill.manifest().files()[chunk.file].path.clone();
            reads.push((file, job));
        }
    }
}

fn denial_or(bad_data: fn(String) -> RelayError, reason: Reason) -> RelayError {
    if reason.is_denial { RelayError::Denied(reason.text) } else { bad_data(reason.text) }
}
