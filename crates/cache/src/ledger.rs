//! Every replica, what it is charged, and who is using it. All of this is under the cache's one lock,
//! which is never held while bytes are copied, hashed or freed.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use chainload_model::{ChunkSet, Digest, Manifest, ModelRef};
use tokio::sync::{broadcast, watch};

use crate::{
    Counters, Obstacle, Tier,
    admission::Queue,
    backup::Backup,
    layout::{Layout, Shape},
    plan::{Hold, Plan, Resident},
    policy::Policy,
    removal::{Removal, measure},
    replica::{Replica, ReplicaId},
    tier::{Space, Tiers},
};

pub(crate) struct Ledger {
    pub tiers: Tiers,
    pub versions: HashMap<Digest, Version>,
    pub removals: Vec<Removal>,
    pub queue: Queue,
    pub policy: Box<dyn Policy>,
    pub counters: Counters,
    pub losses: broadcast::Sender<Digest>,
    pub next_id: ReplicaId,
}

/// Always has a replica: at most one on disk, and more than one in memory only while it moves.
pub(crate) struct Version {
    pub model: ModelRef,
    pub manifest: Arc<Manifest>,
    pub entries: Vec<Entry>,
    pub pinned: bool,
    pub backup: Backup,
    /// Tells its prefetches to let go.
    pub preempt: watch::Sender<()>,
}

pub(crate) struct Entry {
    pub replica: Arc<Replica>,
    /// The whole layout while it is claimed or complete; otherwise what it really occupies.
    pub charge: Space,
    /// The charge has not been reviewed since the last claim.
    pub reserved: bool,
    /// What it would take in RAM. `None` if it has no part in the accelerator, or a demotion has failed.
    pub demoted_bytes: Option<u64>,
    claims: [Weak<Claim>; 4],
}

/// Keeps a replica, and its whole reservation, in place. Only a claim's holder writes chunks.
pub(crate) struct Claim(pub Arc<Replica>);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Reader,
    Prefetch,
    Demotion,
    Backup,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Entry {
    pub fn claim(&mut self, purpose: Purpose) -> Arc<Claim> {
        (self.charge, self.reserved) = (self.replica.layout.space, true);
        let claim = self.claims[purpose as usize].upgrade();
        let claim = claim.unwrap_or_else(|| Arc::new(Claim(self.replica.clone())));
        self.claims[purpose as usize] = Arc::downgrade(&claim);
        claim
    }

    pub fn is_claimed_for(&self, purpose: Purpose) -> bool {
        self.claims[purpose as usize].strong_count() > 0
    }

    pub fn is_claimed(&self) -> bool {
        self.claims.iter().any(|claim| claim.strong_count() > 0)
    }

    /// A reader or a prefetch is waiting for chunks of it.
    pub fn is_loading(&self) -> bool {
        (self.is_claimed_for(Purpose::Reader) || self.is_claimed_for(Purpose::Prefetch))
            && !self.replica.is_complete()
    }

    pub fn is_leased(&self) -> bool {
        self.replica.leases().is_some_and(|leases| leases.are_held())
    }

    /// The space it lacks for a claim.
    pub fn growth(&self) -> Space {
        self.replica.layout.space - self.charge
    }

    fn give_back_unused(&mut self) {
        if !self.reserved || self.is_claimed() {
            return;
        }
        self.reserved = false;
        if !self.replica.is_complete() {
            for (tier, dir) in self.replica.layout.tiers().zip(self.replica.dirs()) {
                self.charge[tier] = self.charge[tier].min(measure(&dir));
            }
        }
    }
}

impl Version {
    pub fn in_memory(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| !entry.replica.is_on_disk())
    }

    pub fn on_disk(&self) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.replica.is_on_disk())
    }

    pub fn hold(&self, entry: &Entry) -> Hold {
        // A replica that is being filled copies from the others.
        let draws_on_it = |other: &&Entry| {
            other.replica.id == entry.replica.id
                || !(other.replica.is_on_disk() || other.replica.is_complete())
        };
        let used_for =
            |purpose| self.entries.iter().filter(draws_on_it).any(|other| other.is_claimed_for(purpose));
        if self.pinned {
            Hold::Kept(Obstacle::Pinned)
        } else if entry.is_leased() {
            Hold::Kept(Obstacle::Leased)
        } else if [Purpose::Reader, Purpose::Demotion, Purpose::Backup].into_iter().any(used_for) {
            Hold::Kept(Obstacle::Loading)
        } else if used_for(Purpose::Prefetch) {
            Hold::Prefetch
        } else {
            Hold::Free
        }
    }

    /// It has no chunks, or someone has deleted it, or a promotion or demotion has left it behind.
    fn is_useless(&self, entry: &Entry) -> bool {
        let (replica, held) = (&entry.replica, entry.replica.held());
        let covers_it = |other: &Entry| {
            let theirs = other.replica.held();
            held.is_subset(&theirs) && (other.replica.id > replica.id || held.len() < theirs.len())
        };
        !entry.is_claimed()
            && (held.is_empty() && !replica.is_complete()
                || replica
                    .leases()
                    .is_some_and(|leases| leases.file().try_exists().is_ok_and(|found| !found))
                || !replica.is_on_disk() && self.in_memory().any(covers_it))
    }
}

impl Ledger {
    pub fn entries(&self) -> impl Iterator<Item = (&Version, &Entry)> {
        self.versions.values().flat_map(|version| version.entries.iter().map(move |entry| (version, entry)))
    }

    pub fn find(&self, id: ReplicaId) -> Option<(&Version, &Entry)> {
        self.entries().find(|(_, entry)| entry.replica.id == id)
    }

    pub fn entry_mut(&mut self, id: ReplicaId) -> Option<&mut Entry> {
        self.versions
            .values_mut()
            .flat_map(|version| &mut version.entries)
            .find(|entry| entry.replica.id == id)
    }

    pub fn used(&self) -> Space {
        self.entries().map(|(_, entry)| entry.charge).chain(self.removals.iter().map(Removal::space)).sum()
    }

    pub fn free(&self) -> Space {
        self.tiers.caps - self.used()
    }

    /// Books a new replica at its whole size. Its folder is made later, outside the lock.
    pub fn reserve(&mut self, name: &str, manifest: &Arc<Manifest>, layout: Layout) -> &mut Entry {
        assert!(layout.space.fits_in(self.free()), "a reservation fits under the caps");
        let replica = Replica::new(self.next_id, name, manifest.clone(), layout, &self.tiers);
        let pinned = self.versions.get(&manifest.digest()).is_some_and(|version| version.pinned);
        replica.set_pinned(pinned).expect("it has no folder to write to yet");
        self.insert(replica, pinned)
    }

    pub fn insert(&mut self, replica: Replica, pinned: bool) -> &mut Entry {
        self.next_id = self.next_id.max(replica.id + 1);
        let (manifest, charge) = (&replica.manifest, replica.layout.space);
        let in_ram = || Shape::new(manifest, self.tiers.granules).whole(Tier::Ram)[Tier::Ram];
        let demoted_bytes = (charge[Tier::Accel] > 0).then(in_ram);
        let version = self.versions.entry(manifest.digest()).or_insert_with(|| Version {
            model: replica.model(),
            manifest: manifest.clone(),
            entries: Vec::new(),
            pinned,
            backup: Backup::Idle,
            preempt: watch::Sender::new(()),
        });
        version.pinned |= pinned;
        let replica = Arc::new(replica);
        version.entries.push_mut(Entry {
            replica,
            charge,
            reserved: true,
            demoted_bytes,
            claims: Default::default(),
        })
    }

    /// As [`Self::remove`], for a replica that was of use.
    pub fn evict(&mut self, id: ReplicaId) -> bool {
        let Some(replica) = self.find(id).map(|(_, entry)| entry.replica.clone()) else { return false };
        let removed = self.remove(id);
        if removed {
            self.counters.evictions += 1;
            tracing::info!(model = %replica.model().short(), tier = %replica.layout.home, "evicted");
        }
        removed
    }

    /// Removes a replica, unless it is claimed or leased: this is the last word on promise 3.
    fn remove(&mut self, id: ReplicaId) -> bool {
        let is_unused =
            |entry: &Entry| !entry.is_claimed() && entry.replica.leases().is_none_or(|leases| leases.end());
        let unused = self.find(id).is_some_and(|(_, entry)| is_unused(entry));
        if unused {
            self.withdraw(id);
        }
        unused
    }

    /// Stops offering an unclaimed replica. Its files go once it has no leases.
    pub fn withdraw(&mut self, id: ReplicaId) {
        let Some(digest) = self.find(id).map(|(version, _)| version.model.digest) else { return };
        let entries = &mut self.versions.get_mut(&digest).expect("just found").entries;
        let entry = entries.extract_if(.., |entry| entry.replica.id == id).next().expect("just found");
        if !entry.replica.held().is_subset(&held_by(entries.iter())) {
            let _ = self.losses.send(digest);
        }
        if entries.is_empty() {
            self.versions.remove(&digest);
        }
        let mut removal = Removal::new(entry.replica.dirs(), entry.charge, entry.replica.open_files.clone());
        removal.poll();
        self.removals.push(removal);
    }

    /// Catches up with claims, leases and removals that have ended.
    pub fn refresh(&mut self) {
        self.versions.values_mut().flat_map(|version| &mut version.entries).for_each(Entry::give_back_unused);
        // One at a time, since each verdict rests on the replicas that remain.
        for id in self.entries().map(|(_, entry)| entry.replica.id).collect::<Vec<_>>() {
            if self.find(id).is_some_and(|(version, entry)| version.is_useless(entry)) {
                self.remove(id);
            }
        }
        self.removals.retain_mut(Removal::poll);
    }

    /// The state of either the disk or the memory tiers, for the planner.
    pub fn plan(&self, on_disk: bool, may_preempt: bool) -> Plan {
        let mut entries: Vec<_> =
            self.entries().filter(|(_, entry)| entry.replica.is_on_disk() == on_disk).collect();
        entries.sort_by_cached_key(|(version, entry)| {
            let digest = version.model.digest;
            // After a reboot, the versions that had readers are the ones wanted from disk.
            let is_wanted = self.queue.wants(digest) || on_disk && version.in_memory().any(Entry::is_leased);
            (is_wanted, self.policy.worth(digest), entry.replica.id)
        });
        let resident = |(version, entry): (&Version, &Entry)| Resident {
            id: entry.replica.id,
            space: entry.charge,
            hold: version.hold(entry),
            demoted_bytes: entry
                .demoted_bytes
                .filter(|_| entry.replica.is_complete() && version.in_memory().count() == 1),
        };
        let imminent = self.removals.iter().filter(|removal| removal.is_imminent()).map(Removal::space).sum();
        let residents = entries.into_iter().map(resident).collect();
        Plan {
            caps: self.tiers.caps,
            used: self.used() - imminent,
            residents,
            may_preempt,
            copy_budget_bytes: u64::MAX,
        }
    }
}

pub(crate) fn held_by<'a>(entries: impl Iterator<Item = &'a Entry>) -> ChunkSet {
    let mut held = ChunkSet::default();
    entries.for_each(|entry| held.add_all(&entry.replica.chunks.lock().held));
    held
}
