//! Every replica, what it is charged, and who is using it. All of this is under the cache's one lock,
//! which is never held while bytes are copied, hashed or freed. No I/O: that is the [`TierBackend`]'s.

pub(crate) mod backend;
mod candidates;
pub(crate) mod contents;
pub(crate) mod credit;
pub(crate) mod entry;
pub(crate) mod layout;
pub(crate) mod need;
pub(crate) mod packing;
pub(crate) mod plan;
pub(crate) mod ranking;
pub(crate) mod rise;
pub(crate) mod trim;
mod unread;
pub(crate) mod version;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use chainload_model::{ChunkId, ChunkSet, DifferenceName, Digest, ModelRef, Part};
use tokio::sync::{broadcast, watch};

use crate::{
    Counters, Obstacle, Placement, Tier,
    ledger::{
        backend::{PendingRemoval, StoredReplica, TierBackend, Withheld},
        contents::{Contents, ReplicaId},
        credit::Credit,
        entry::{Claim, Entry, Purpose},
        layout::{Layout, Sizes},
        need::Asker,
        plan::Hold,
        version::{Backup, Version, held_by},
    },
    policy::Policy,
    queue::Queue,
    space::Space,
};

/// Losses not yet heard. A receiver that lags is told so, and should look at every version again.
const LOSS_BACKLOG: usize = 64;

pub struct Ledger<M: TierBackend> {
    pub(crate) tiers: M,
    pub(crate) versions: BTreeMap<Digest, Version<M::Replica>>,
    pub(crate) removals: Vec<<M::Replica as StoredReplica>::Removal>,
    /// Copies that a later agent may be able to use: those on disk that could not be read at start, and those in
    /// memory that have a part in a tier that is off. They are charged, and their removal has not begun.
    pub(crate) unread: Vec<(Digest, <M::Replica as StoredReplica>::Removal)>,
    /// As of the last look at the removals.
    withheld: Withheld,
    /// Whether or not their versions have a replica.
    pub(crate) pins: BTreeMap<Digest, ModelRef>,
    /// Those of them that only a declaration has asked for. They keep just the declared parts.
    pub(crate) declared_pins: BTreeSet<Digest>,
    /// For each tier, whether a list that is lost may pin its copies.
    pub(crate) pins_unknown: [bool; 3],
    pub(crate) queue: Queue,
    pub(crate) policy: Box<dyn Policy>,
    pub(crate) ranking: ranking::Ranking,
    pub(crate) counters: Counters,
    pub(crate) losses: broadcast::Sender<Digest>,
    pub(crate) next_id: ReplicaId,
}

/// A copy to make, from the accelerator to RAM. Drop it when that has ended, and refresh the ledger.
pub struct Demotion<R: StoredReplica> {
    pub source: Arc<R>,
    pub claim: Arc<Claim<R>>,
}

pub(crate) type Found<'a, R> = (&'a Version<R>, &'a Entry<R>);

impl<M: TierBackend> Ledger<M> {
    /// No earlier agent has given a replica `first_id` or a higher one.
    pub fn new(tiers: M, policy: Box<dyn Policy>, first_id: ReplicaId) -> Self {
        Self {
            tiers,
            versions: BTreeMap::new(),
            removals: Vec::new(),
            unread: Vec::new(),
            withheld: Withheld::default(),
            pins: BTreeMap::new(),
            declared_pins: BTreeSet::new(),
            pins_unknown: [false; 3],
            queue: Queue::default(),
            policy,
            ranking: Default::default(),
            counters: Counters::default(),
            losses: broadcast::Sender::new(LOSS_BACKLOG),
            next_id: first_id,
        }
    }

    /// Takes up what an earlier agent left: replicas, oldest first, and removals and pins.
    pub fn take_up(
        &mut self,
        replicas: Vec<M::Replica>,
        removals: Vec<<M::Replica as StoredReplica>::Removal>,
        pins: Vec<ModelRef>,
    ) {
        pins.into_iter().for_each(|model| self.add_pin(model));
        for replica in replicas {
            let digest = replica.manifest.digest();
            // Until it has been looked at, just below.
            let (whole, entry) = (replica.whole.clone(), self.insert(replica));
            entry.widen(&whole, entry.most_with(whole.chunks().clone()));
            self.policy.handle_use(&self.versions[&digest].model);
        }
        self.removals.extend(removals);
        self.refresh();
        self.give_up_unread_in(self.charged() - self.imminent() - self.tiers.caps(), &[]);
        self.shrink_to_caps();
        self.resume_debts();
    }

    /// Debts are not stored: unfinished loads owe whatever their victims still keep above a cap.
    fn resume_debts(&mut self) {
        let caps = self.tiers.caps();
        let (now, lasting) = (self.used() - caps, self.charged() - self.imminent() - caps);
        // Where leases keep a tier above a lowered cap, a debt would never be paid.
        let payable = Tier::MEMORY.into_iter().filter(|&tier| lasting[tier] == 0);
        let mut excess: Space = payable.map(|tier| Space::only(tier, now[tier])).sum();
        for entry in self.versions.values_mut().flat_map(|version| &mut version.entries) {
            if entry.credit.is_none() {
                let unwritten = entry.writable.without(&entry.replica.written());
                let charges = [entry.charge, entry.most_with(ChunkSet::default())];
                entry.credit = Credit::resume(&entry.replica, &unwritten, charges, excess);
                excess = excess - entry.owed();
            }
        }
    }

    /// A version's chunks in any tier, partial loads included. `None` if it has no replica.
    pub fn held(&self, digest: Digest) -> Option<ChunkSet> {
        self.versions.get(&digest).map(|version| held_by(version.entries.iter()))
    }

    pub(crate) fn note_name(&mut self, model: &ModelRef) {
        self.versions
            .get_mut(&model.digest)
            .into_iter()
            .for_each(|version| _ = version.names.insert(model.name.clone()));
    }

    /// Returns the version, for the list of pins. `None` if it has neither a replica nor a pin.
    pub fn set_pinned(&mut self, digest: Digest, pinned: bool) -> Option<ModelRef> {
        let cached = self.versions.get_mut(&digest).map(|version| {
            version.pinned = pinned;
            version.model.clone()
        });
        let model = self.pins.remove(&digest).or(cached)?;
        if pinned {
            self.pins.insert(digest, model.clone());
        }
        Some(model)
    }

    pub(crate) fn add_pin(&mut self, model: ModelRef) {
        self.versions.entry(model.digest).and_modify(|version| version.pinned = true);
        self.pins.entry(model.digest).or_insert(model);
    }

    /// Of a copy that takes this space.
    pub(crate) fn may_be_pinned(&self, digest: Digest, space: Space) -> bool {
        self.pins.contains_key(&digest)
            || Tier::ALL.iter().any(|&it| space[it] > 0 && self.pins_unknown[it as usize])
    }

    /// The pinned versions that have no replica.
    pub(crate) fn absent_pins(&self) -> impl Iterator<Item = &ModelRef> {
        self.pins.values().filter(|model| !self.versions.contains_key(&model.digest))
    }

    /// Beside its base, each of these is as good as the version.
    pub(crate) fn differences_of(&self, digest: Digest) -> Vec<Digest> {
        let leads_to_it = |name: &String| DifferenceName::parse(name).is_some_and(|it| it.of == digest);
        let found =
            self.versions.values().filter(|it| it.is_difference() && it.names.iter().any(leads_to_it));
        found.map(|it| it.model.digest).collect()
    }

    /// Evicts a version from every tier. Returns false if it is still being copied down: ask again.
    pub fn evict_version(&mut self, digest: Digest) -> Result<bool, Obstacle> {
        let Some(version) = self.versions.get(&digest) else {
            return if self.pins.contains_key(&digest) { Err(Obstacle::Pinned) } else { Ok(true) };
        };
        // The end of a copy down is waited for.
        let is_loading =
            |entry: &Entry<_>| entry.claims().any(|it| !matches!(it.0, Purpose::Demotion | Purpose::Backup));
        let is_read = |it: &Entry<M::Replica>| {
            it.is_leased() || it.replica.opened(true).is_some_and(|it| it.is_released)
        };
        if version.in_memory().any(is_read) {
            return Err(Obstacle::Leased);
        } else if version.pinned {
            return Err(Obstacle::Pinned);
        } else if version.entries.iter().any(is_loading) {
            return Err(Obstacle::Loading);
        }
        // Memory goes first, which ends any copying down. What was being copied to goes next time round.
        for replica in version.replicas() {
            self.evict(replica.id, Asker::Operator);
        }
        Ok(!self.versions.contains_key(&digest))
    }

    /// The same, and its differences too. One that another version's load is using goes once that has done with it.
    pub(crate) fn evict_with_differences(&mut self, digest: Digest) -> Result<bool, Obstacle> {
        let mut are_gone = self.evict_version(digest)?;
        for difference in self.differences_of(digest) {
            match self.evict_version(difference) {
                Ok(has_gone) => are_gone &= has_gone,
                Err(_) => _ = self.versions.entry(difference).and_modify(|it| it.goes_once_idle = true),
            }
        }
        Ok(are_gone)
    }

    /// Leases or pins may have kept the copies above a cap that was lowered. Due every second.
    pub(crate) fn keep_to_caps(&mut self) {
        if !self.entries().map(|(_, it)| it.charge).sum::<Space>().fits_in(self.tiers.caps()) {
            self.shrink_to_caps();
        }
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = Found<'_, M::Replica>> {
        self.versions.values().flat_map(|version| version.entries.iter().map(move |entry| (version, entry)))
    }

    pub(crate) fn find(&self, id: ReplicaId) -> Option<Found<'_, M::Replica>> {
        self.entries().find(|(_, entry)| entry.replica.id == id)
    }

    pub(crate) fn entry_mut(&mut self, id: ReplicaId) -> Option<&mut Entry<M::Replica>> {
        self.versions
            .values_mut()
            .flat_map(|version| &mut version.entries)
            .find(|entry| entry.replica.id == id)
    }

    /// No less than what the tiers really hold.
    pub(crate) fn used(&self) -> Space {
        self.charged() - self.entries().map(|(_, entry)| entry.owed()).sum()
    }

    /// With what a load on credit has yet to get.
    fn charged(&self) -> Space {
        self.entries()
            .map(|(_, entry)| entry.charge + entry.set_aside)
            .chain(self.removals.iter().map(PendingRemoval::space))
            .chain(self.unread.iter().map(|(_, removal)| removal.space()))
            .chain([self.withheld.all])
            .sum()
    }

    pub(crate) fn free(&self) -> Space {
        self.tiers.caps() - self.charged()
    }

    /// What is about to be freed.
    pub(crate) fn imminent(&self) -> Space {
        let removals = self.removals.iter().filter(|removal| removal.is_imminent());
        removals.map(PendingRemoval::space).sum::<Space>() + (self.withheld.all - self.withheld.lasting)
    }

    /// What is coming free, file by file, just now.
    pub(crate) fn freeing(&self) -> Space {
        self.removals.iter().filter(|removal| removal.is_under_way()).map(PendingRemoval::space).sum()
    }

    /// Whether filling the replica would pass a cap, because of what it has had to set aside.
    pub(crate) fn is_crowded_out(&mut self, id: ReplicaId) -> bool {
        let Some(entry) = self.entry_mut(id) else { return false };
        entry.set_aside = entry.replica.set_aside();
        let set_aside = entry.set_aside;
        set_aside != Space::default() && {
            self.collect_freed();
            (self.used() - self.tiers.caps()).least(set_aside) != Space::default()
        }
    }

    /// Whether a chunk may be written now.
    pub(crate) fn draw(&mut self, replica: &Contents, id: ChunkId) -> bool {
        if self.is_crowded_out(replica.id) {
            self.shrink_to_caps();
            if self.imminent() != Space::default() {
                return false;
            }
        }
        replica.chunks.lock().begun.insert(id);
        match self.find(replica.id) {
            // A copy on disk was whole when it was claimed, and has rotted since. Its prefetch must ask again.
            Some((version, entry)) if !entry.may_write(id) => {
                version.preempt.send_replace(());
                return false;
            }
            Some((_, entry)) if entry.credit.is_some() => self.collect_freed(),
            _ => return true,
        }
        let page_bytes = self.tiers.huge_page_bytes();
        let credit = self.entry_mut(replica.id).and_then(|entry| entry.credit.as_mut());
        let may_write = credit.is_none_or(|credit| credit.draw(replica, id, page_bytes));
        // A victim that cannot be removed after all is made up for by others.
        if !may_write && !(self.charged() - self.imminent()).fits_in(self.tiers.caps()) {
            self.shrink_to_caps();
        }
        may_write
    }

    /// Reserves a new replica at the size of a part. Its folder is made later, outside the lock.
    pub(crate) fn reserve(
        &mut self,
        name: &str,
        Sizes { manifest, part, .. }: &Sizes,
        layout: Layout,
        credit: Option<Credit>,
    ) -> &mut Entry<M::Replica> {
        let owed = credit.as_ref().map(|credit| credit.owed).unwrap_or_default();
        assert!((layout.space - owed).fits_in(self.free()), "a reservation fits under the caps");
        let space = layout.space;
        let contents = Contents::new(self.next_id, name, manifest.clone(), layout.widest(manifest));
        let entry = self.insert(self.tiers.place(contents));
        entry.widen(part, space);
        entry.credit = credit;
        entry
    }

    /// Charges a replica for its [`Entry::growth`].
    pub(crate) fn regrow(
        &mut self,
        id: ReplicaId,
        part: &Arc<Part>,
        growth: Space,
        credit: Option<Credit>,
    ) -> ReplicaId {
        let entry = self.entry_mut(id).expect("found under the same lock");
        entry.widen(part, growth);
        if let Some(mut credit) = credit {
            // It may be in debt in its other tier.
            credit.owed = credit.owed + entry.owed();
            entry.credit = Some(credit);
        }
        id
    }

    /// Reserves a copy in RAM of an accelerator replica, if the space there is free by now.
    pub(crate) fn reserve_demotion(&mut self, id: ReplicaId) -> Option<Demotion<M::Replica>> {
        let (source, sizes) = self.find(id).map(|(_, it)| (it.replica.clone(), it.sizes_of_a_copy()))?;
        let layout = sizes.all_in(Tier::Ram);
        if !layout.space.fits_in(self.free()) {
            return None;
        }
        // Tried once: if it fails, the replica is evicted like any other.
        let entry = self.entry_mut(id)?;
        (entry.demoted_bytes, entry.is_demoted) = (None, true);
        let claim = self.reserve(&source.name, &sizes, layout, None).claim(Purpose::Demotion, &sizes.part);
        Some(Demotion { source, claim })
    }

    fn insert(&mut self, replica: M::Replica) -> &mut Entry<M::Replica> {
        self.next_id = self.next_id.max(replica.id + 1);
        let manifest = &replica.manifest;
        let version = self.versions.entry(manifest.digest()).or_insert_with(|| Version {
            model: replica.model(),
            names: BTreeSet::new(),
            goes_once_idle: false,
            manifest: manifest.clone(),
            entries: Vec::new(),
            pinned: self.pins.contains_key(&manifest.digest()),
            backup: Backup::Idle,
            chosen_for_disk: None,
            preempt: watch::Sender::new(()),
        });
        version.names.extend(replica.other_names.lock().iter().chain([&replica.name]).cloned());
        version.entries.push_mut(Entry::new(replica))
    }

    /// As [`Self::remove`], for a replica that was of use.
    pub(crate) fn evict(&mut self, id: ReplicaId, asker: Asker) -> bool {
        let found = self.find(id).filter(|&it| self.may_take(it, asker, |_| true));
        let Some(replica) = found.map(|(_, entry)| entry.replica.clone()) else { return false };
        let removed = self.remove(id);
        if removed {
            self.counters.evictions += 1;
            tracing::info!(model = %replica.model().short(), tier = %replica.layout.home, "evicted");
        }
        removed
    }

    /// Removes a replica, unless it is claimed or leased: this is the last word on promise 3.
    fn remove(&mut self, id: ReplicaId) -> bool {
        let Some((version, entry)) = self.find(id).filter(|(_, entry)| !entry.is_claimed()) else {
            return false;
        };
        if !entry.replica.end_leases() {
            if entry.is_leased() {
                return false;
            }
            // Its removal goes on trying, and keeps its space meanwhile, so another victim is chosen.
            tracing::warn!(model = %version.model.short(), "cannot remove an evicted version yet: its folder cannot be changed");
        }
        self.begin_removal(id);
        true
    }

    /// Stops offering an unclaimed replica. Its files go once it has no leases.
    fn begin_removal(&mut self, id: ReplicaId) {
        let Some(digest) = self.find(id).map(|(version, _)| version.model.digest) else { return };
        let entries = &mut self.versions.get_mut(&digest).expect("just found").entries;
        let mut entry = entries.extract_if(.., |entry| entry.replica.id == id).next().expect("just found");
        if !entry.replica.held().is_subset(&held_by(entries.iter())) {
            let _ = self.losses.send(digest);
        }
        // A load that fails must not give back what it has copied from here.
        for other in entries.iter_mut().filter(|_| !entry.replica.is_on_disk()) {
            other.held_before.add_all(&entry.replica.held().common(&other.replica.held()));
        }
        if entries.is_empty() {
            self.versions.remove(&digest);
        }
        entry.cancel_debt();
        let mut removal = entry.replica.remove(entry.charge);
        removal.poll();
        self.removals.push(removal);
        self.withheld = self.tiers.withheld();
    }

    /// Catches up with claims, leases and removals that have ended.
    pub fn refresh(&mut self) {
        self.refresh_for(|_| true);
    }

    /// The same, but it looks whether a replica has been deleted only if its version `matters`.
    pub(crate) fn refresh_for(&mut self, matters: impl Fn(Digest) -> bool) {
        self.versions.values_mut().flat_map(|version| &mut version.entries).for_each(Entry::give_back_unused);
        // One at a time, since each decision rests on the replicas that remain.
        let all =
            Vec::from_iter(self.entries().map(|(version, entry)| (version.model.digest, entry.replica.id)));
        for (digest, id) in all {
            let Some(version) = self.versions.get(&digest) else { continue };
            let Some(entry) = version.entries.iter().find(|it| it.replica.id == id) else { continue };
            let is_deleted = matters(digest) && !entry.is_claimed() && entry.replica.is_deleted();
            if is_deleted || self.is_useless((version, entry)) {
                self.remove(id);
            } else if entry.replica.has_run_out() && !entry.is_being_filled() && !entry.is_shrinking() {
                self.undo_failed_load(id);
            }
        }
        self.collect_freed();
    }

    /// Moves removals on, and pays off what they have freed.
    fn collect_freed(&mut self) {
        self.removals.retain_mut(PendingRemoval::poll);
        // In this order, so that a file that has just been unlinked is counted at least once.
        self.withheld = self.tiers.withheld();
        let excess = self.charged() - self.tiers.caps();
        for entry in self.versions.values_mut().flat_map(|version| &mut version.entries) {
            entry.credit.take_if(|credit| {
                credit.owed = credit.owed.least(excess);
                credit.owed == Space::default()
            });
        }
    }

    /// The caps may have been lowered. What is leased or pinned stays, even above them.
    fn shrink_to_caps(&mut self) {
        for placement in [Placement::Memory, Placement::Only(Tier::Disk)] {
            let plan = self.plan(placement, Asker::Reader);
            let mut excess = plan.used - plan.caps;
            for candidate in plan.candidates.iter().filter(|candidate| candidate.hold == Hold::Free) {
                if excess - candidate.space != excess && self.evict(candidate.id, Asker::Reader) {
                    excess = excess - candidate.space;
                }
            }
        }
    }
}
