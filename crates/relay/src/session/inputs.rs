//! What a session hears, as events for its node.

use std::collections::hash_map::Entry;

use chainload_chain::{Event, Outcome, Source};
use chainload_model::ChunkId;
use chainload_origin::Origin;
use chainload_registry::View;
use chainload_traffic::{Count, Supplier};
use tokio::task::AbortHandle;

use super::Session;
use crate::{input::Input, session::preemption::Preemption};

impl Session {
    pub(super) fn handle_input(&mut self, input: Input) {
        match input {
            Input::Event(mut event) => {
                let now = self.began.elapsed();
                match event {
                    Event::Fetched(_, chunk, Outcome::Landed) => self.turns.handle_landed(chunk, now),
                    Event::Fetched(Source::Storage, chunk, Outcome::Failed) => {
                        self.turns.handle_failed(chunk, now)
                    }
                    // Lenders are then our only way to storage.
                    Event::Fetched(Source::Lender(_), chunk, Outcome::Failed)
                        if self.context.storage.troubles.storage_for(self.status.version).is_some() =>
                    {
                        self.turns.handle_failed(chunk, now)
                    }
                    _ => {}
                }
                if let Event::Fetched(Source::Storage, chunk, outcome @ Outcome::BadSource(_)) = &mut event
                    && !(self.waiters.fill_of(*chunk).is_some()
                        && self.origin.iter().any(|it| it.has_refused(*chunk)))
                {
                    *outcome = Outcome::Failed;
                }
                if let Event::Fetched(.., Outcome::BadSource(failure))
                | Event::ManifestFailed(_, Some(failure)) = &event
                    && let Some(model) = &self.model
                    && let Some(handle) = self.context.sessions.lock().get_mut(&self.status.version)
                {
                    handle.refusals.note(model, failure);
                }
                if let Event::Fetched(_, chunk, outcome) = &event
                    && let Some((len, way)) = self.metered.remove(chunk)
                {
                    self.context.traffic.link.end_fetch(len, way, *outcome == Outcome::Landed);
                }
                match event {
                    Event::Fetched(source, chunk, Outcome::Landed) => self.count(source, chunk),
                    Event::Fetched(Source::Peer(peer) | Source::Lender(peer), chunk, Outcome::Corrupt) => {
                        self.context.caller.tell_of_rot(peer, self.status.version, chunk);
                    }
                    _ => {}
                }
                // The cache may have found the chunk's file changed, and dropped it, before we heard that it had landed.
                let is_lost = matches!(event, Event::Fetched(_, chunk, Outcome::Landed)
                    if self.waiters.fill_of(chunk).is_some_and(|fill| !fill.holds(chunk)));
                self.tell(event);
                if !is_lost {
                    return;
                }
            }
            Input::Heard(heard) => return self.lines.hearing.push(heard),
            Input::Accepted(peer, carrier, share) => {
                self.caller.get_or_insert(peer);
                return self.lines.accept(self.node.accept(self.began.elapsed()), peer, carrier, share);
            }
            Input::Seek(model, reply) => {
                self.model = Some(model);
                self.waiters.seekers.push(reply);
            }
            Input::Fill(model, fill, reply) => {
                self.context.storage.troubles.confirm(model.digest);
                self.context.storage.troubles.handle_new_load(model.digest);
                self.origin = Some(Origin::new(
                    model.clone(),
                    fill.manifest().clone(),
                    self.context.storage.clone(),
                    self.origin.take(),
                ));
                self.preemption = Preemption::of(&fill);
                self.manifest = Some(fill.manifest().clone());
                self.waiters.fills.push((fill, model, reply));
            }
            Input::Manifest(manifest) => {
                self.manifest_fetches.iter().flatten().for_each(AbortHandle::abort);
                self.inquiries.abort_all();
                self.manifest.get_or_insert(manifest);
            }
            Input::Restored(chunk) => return self.handle_restored(chunk),
            Input::Refetch(source, chunk) => return self.fetch(source, chunk),
            // A mate has its grant already.
            Input::Errand(_, by, reply) if self.directory.members.contains(&by) => {
                _ = reply.send(true);
                return;
            }
            Input::Errand(chunk, _, reply) => {
                self.errands.retain(|_, it| !it.is_closed());
                if let Entry::Vacant(place) = self.errands.entry(chunk) {
                    place.insert(reply);
                    self.tell(Event::Errand(chunk));
                }
                return;
            }
            Input::Fail(error) => self.waiters.fail(&error),
            Input::Queued(part) => self.queued.push(part),
            Input::Restock => {}
            Input::Involved(..) | Input::Request(..) => unreachable!("that is for the index"),
        }
        self.restock();
    }

    pub(super) fn handle_view(&mut self, view: Option<&View>) {
        let Some(view) = view else { return };
        self.directory = self.context.membership.directory_of(view);
        self.tell(Event::Directory(self.directory.clone()));
        self.context.membership.mates.lock().handle_members(self.directory.members.iter().copied());
        let former = self.context.membership.mates.lock().former();
        self.tell(Event::FormerMates(former));
    }

    fn count(&mut self, source: Source, chunk: ChunkId) {
        let bytes = self.manifest.as_ref().map_or(0, |manifest| manifest.chunk(chunk).len.into());
        tracing::trace!(chunk, ?source, "landed");
        let status = &mut self.status;
        if self.have.insert(chunk) {
            status.held_bytes += bytes;
        }
        let (supplier, total) = match source {
            Source::Peer(peer) if self.directory.members.contains(&peer) => {
                (Supplier::Domain, &mut status.bytes_from_domain)
            }
            Source::Peer(_) => (Supplier::Fleet, &mut status.bytes_from_fleet),
            Source::Storage | Source::Lender(_) => (Supplier::Storage, &mut status.bytes_from_storage),
        };
        *total += bytes;
        self.context.traffic.counters.add(Count::ReceivedBytes(supplier), bytes);
    }
}
