//! Tells the node what this agent holds and wants.

use std::{sync::Weak, time::SystemTime};

use chainload_chain::{Event, Inventory, Part, Want};
use chainload_model::ChunkSet;

use super::Session;
use crate::session::{restorer::Restorer, turns::Lack};

impl Session {
    /// Tells the node what the cache holds and what local loads want.
    pub(super) fn restock(&mut self) {
        let (cache, version) = (&self.context.cache, self.status.version);
        self.restorers.retain(|it| self.waiters.fills().any(|fill| it.is_for(fill)));
        // Before `have`, so that a chunk that lands meanwhile is in one or the other.
        let (mut restored_parts, mut restoring) = (ChunkSet::default(), ChunkSet::default());
        for fill in self.waiters.fills() {
            if !fill.part().is_subset(&restored_parts) && !self.restorers.iter().any(|it| it.is_for(fill)) {
                self.restorers.push(Restorer::start(fill, &self.inbox));
            }
            restored_parts.add_all(fill.part());
        }
        self.restorers.iter_mut().for_each(|it| restoring.add_all(&it.review()));
        self.manifest = self.manifest.take().or_else(|| cache.manifest(version));
        let mut part = Part::WHOLE;
        if let Some(manifest) = &self.manifest {
            let (wanted, missing) = self.waiters.chunks();
            if !self.waiters.fills.is_empty() {
                part = Part::new(&wanted, manifest.chunk_count());
            }
            self.have = cache.held(version);
            self.have.add_all(&wanted);
            self.have.remove_all(&missing);
            let bytes = |of| part.select(of).iter().map(|chunk| u64::from(manifest.chunk(chunk).len)).sum();
            self.status.total_bytes = bytes(ChunkSet::all(manifest.chunk_count()));
            self.status.held_bytes = bytes(self.have.clone());
            self.context
                .sessions
                .lock()
                .entry(version)
                .and_modify(|handle| handle.manifest = Some(manifest.clone()));
        }
        let lacks = self.waiters.lacks();
        self.turns.review(&lacks);
        if let Some(((served, oldest), manifest)) =
            self.waiters.served(&self.turns).zip(self.manifest.as_ref())
        {
            (part, self.model) = (Part::new(&served, manifest.chunk_count()), Some(oldest.clone()));
        }
        let want = self.waiters.want();
        self.status.loading = want != Want::Nothing;
        if !self.status.loading {
            self.inquiries.abort_all();
        }
        let parts = self.waiters.fills.iter().map(|(fill, name, _)| (name.clone(), fill.part().clone()));
        let sought =
            self.model.clone().filter(|_| want == Want::Manifest).map(|it| (it, ChunkSet::default()));
        let wanted = parts.chain(sought).collect();
        self.context.sessions.lock().entry(version).and_modify(|it| it.refusals.set_wanted(wanted));
        let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let is_on_disk = want != Want::Chunks && !self.have.is_empty() && !cache.is_in_memory(version);
        let first = self.choose_first(lacks);
        self.tell(Event::Inventory(Inventory {
            is_on_disk,
            manifest: self.manifest.clone(),
            have: self.have.clone(),
            restoring,
            want,
            part,
            parts: self.waiters.parts(&self.turns),
            first,
            wall_ms,
        }));
        self.publish_status();
    }

    /// What an early reader needs in order to start counts as one more waiter, and always goes first.
    fn choose_first(&mut self, mut lacks: Vec<Lack>) -> Option<ChunkSet> {
        self.queued.retain(|it| it.strong_count() > 0);
        let mut served = ChunkSet::default();
        lacks.iter().filter(|it| self.turns.serves(&it.chunks)).for_each(|it| served.add_all(&it.chunks));
        let queued = self.queued.iter().filter_map(Weak::upgrade).map(|it| it.common(&served));
        lacks.extend(queued.filter(|it| !it.is_empty()).map(|chunks| Lack { chunks, is_for_a_reader: true }));
        self.favoured = self.turns.first(&lacks);
        let is_in_order = self.context.in_order.lock().contains(&self.status.version);
        let Some(manifest) = self.manifest.as_ref().filter(|_| is_in_order) else {
            return self.favoured.clone();
        };
        let mut first = manifest.chunks_besides_weights();
        let chunks = first.common(&self.waiters.chunks().1);
        if self.favoured.is_some() && !chunks.is_empty() {
            lacks.push(Lack { chunks, is_for_a_reader: true });
            self.favoured = self.turns.first(&lacks);
        }
        self.favoured.iter().for_each(|it| first.add_all(it));
        Some(first)
    }
}
