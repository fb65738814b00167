//! One replica in the ledger: what it is charged, and who is working on it. No I/O.
//!
//! A replica is charged for the parts that it holds or that somebody waits for, and for no more of its version.
//! The whole version is one such part. So a replica widens by the very rule by which a cancelled load goes on.

use std::sync::{Arc, Weak};

use chainload_model::{ChunkId, ChunkSet, Part};

use crate::{
    Tier,
    ledger::{backend::StoredReplica, credit::Credit, layout::Sizes},
    space::Space,
};

/// For this long after a prefetch, its copy on disk is not spare. It is a rollout's default lifetime.
pub(crate) const STAGED_SECONDS: u64 = 24 * 3600;

pub(crate) struct Entry<R: StoredReplica> {
    pub replica: Arc<R>,
    /// No less than it occupies, with all that is writable, and with its parts' folders.
    pub charge: Space,
    /// Charged on top of that: [`StoredReplica::set_aside`], as it was last seen.
    pub set_aside: Space,
    /// Set while part of the charge is not free yet.
    pub credit: Option<Credit>,
    /// The chunks whose room is reserved. In memory, a part that is held stays so, that it may be mended.
    pub writable: ChunkSet,
    /// What it held before its latest loads began, and so keeps if they fail.
    pub held_before: ChunkSet,
    /// Those whose folders are charged. The first is the whole version.
    parts: Vec<Arc<Part>>,
    /// The charge has not been reviewed since the last claim.
    reserved: bool,
    /// Nor since a part's folder was removed.
    has_lost_a_folder: bool,
    /// What it would take in RAM. `None` if it has nothing in the accelerator, or a demotion has failed.
    pub demoted_bytes: Option<u64>,
    /// A demotion has begun since it was last asked for.
    pub is_demoted: bool,
    /// Counted down from [`STAGED_SECONDS`], if it is on disk.
    pub staged_seconds_left: u64,
    /// All that prefetches have asked for since that count last stood at zero.
    pub staged_part: Arc<Part>,
    /// Those that have ended stay until the charge has been reviewed.
    claims: Vec<(Purpose, Arc<Part>, Weak<Claim<R>>)>,
    opened: Weak<Opened<R>>,
    /// Set until trimmed files have gone, and the charge has been reviewed. With what was written before.
    trimming: Option<(Weak<()>, ChunkSet)>,
    /// How many have ended with every file still there.
    pub vain_trims: u64,
}

/// Keeps a replica, and the reservation of a part, in place. Only a claim's holder writes chunks.
pub struct Claim<R: StoredReplica>(
    pub Arc<R>,
    Arc<Part>,
    #[expect(dead_code, reason = "a guard")] Arc<Opened<R>>,
);

/// Shared by a replica's claims, so that the last of them closes it.
struct Opened<R: StoredReplica>(Arc<R>);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Reader,
    Prefetch,
    Demotion,
    Rise,
    Backup,
}

impl<R: StoredReplica> Drop for Opened<R> {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl<R: StoredReplica> Claim<R> {
    pub fn part(&self) -> &Arc<Part> {
        &self.1
    }

    pub fn missing(&self) -> ChunkSet {
        self.1.chunks().without(&self.0.chunks.lock().held)
    }

    pub fn is_complete(&self) -> bool {
        self.0.holds_part(&self.1)
    }
}

impl<R: StoredReplica> Entry<R> {
    /// Nothing of it is reserved or charged yet.
    pub fn new(replica: R) -> Self {
        Self {
            set_aside: replica.set_aside(),
            charge: Space::default(),
            credit: None,
            writable: ChunkSet::default(),
            held_before: replica.held(),
            parts: [vec![replica.whole.clone()], replica.parts()].concat(),
            reserved: true,
            has_lost_a_folder: false,
            demoted_bytes: (replica.layout.space[Tier::Accel] > 0).then_some(u64::MAX),
            is_demoted: false,
            staged_seconds_left: 0,
            staged_part: replica.whole.clone(),
            claims: Vec::new(),
            opened: Weak::new(),
            trimming: None,
            vain_trims: 0,
            replica: Arc::new(replica),
        }
    }

    /// The part of its charge that is not free yet, and that it has therefore not written.
    pub fn owed(&self) -> Space {
        self.credit.as_ref().map(|credit| credit.owed).unwrap_or_default()
    }

    /// Once nothing more will be written. A debt that ends unpaid takes its part of the charge with it.
    pub fn cancel_debt(&mut self) {
        (self.charge, self.credit) = (self.charge - self.owed(), None);
    }

    /// `growth` is what [`Self::growth`] gave.
    pub fn widen(&mut self, part: &Arc<Part>, growth: Space) {
        (self.charge, self.reserved) = (self.charge + growth, true);
        self.writable.add_all(part.chunks());
        if !self.parts.contains(part) {
            self.parts.push(part.clone());
        }
    }

    /// For a part that it [covers](Self::covers).
    pub fn claim(&mut self, purpose: Purpose, part: &Arc<Part>) -> Arc<Claim<R>> {
        (self.reserved, self.is_demoted) = (true, false);
        if !self.is_being_filled() && !self.replica.has_run_out() {
            self.held_before = self.replica.held();
        }
        if !self.replica.is_on_disk() {
            self.widen(part, self.new_folder(part));
        }
        if purpose == Purpose::Prefetch && self.replica.is_on_disk() {
            self.stage(part, STAGED_SECONDS);
        }
        let is_same = |it: &(Purpose, Arc<Part>, _)| (it.0, &it.1) == (purpose, part);
        self.claims.iter().find(|it| is_same(it)).and_then(|(.., claim)| claim.upgrade()).unwrap_or_else(
            || {
                self.claims.retain(|it| !is_same(it));
                let opened = self.opened.upgrade().unwrap_or_else(|| Arc::new(Opened(self.replica.clone())));
                self.opened = Arc::downgrade(&opened);
                let claim = Arc::new(Claim(self.replica.clone(), part.clone(), opened));
                self.claims.push((purpose, part.clone(), Arc::downgrade(&claim)));
                claim
            },
        )
    }

    /// What is staged already stays so for as long.
    pub fn stage(&mut self, part: &Part, seconds: u64) {
        let mut chunks = part.chunks().clone();
        if self.staged_seconds_left > 0 {
            chunks.add_all(self.staged_part.chunks());
        }
        if !chunks.is_empty() {
            self.staged_part = Part::of_chunks(&self.replica.manifest, chunks).into();
        }
        self.staged_seconds_left = self.staged_seconds_left.max(seconds);
    }

    pub fn claims(&self) -> impl Iterator<Item = (Purpose, &Arc<Part>)> {
        self.claims.iter().filter(|(.., claim)| claim.strong_count() > 0).map(|it| (it.0, &it.1))
    }

    pub fn is_claimed_for(&self, purpose: Purpose) -> bool {
        self.claims().any(|(it, _)| it == purpose)
    }

    pub fn is_claimed(&self) -> bool {
        self.claims().next().is_some() || self.trimming.is_some()
    }

    pub fn is_being_filled(&self) -> bool {
        self.claims().any(|(_, part)| !self.replica.holds_part(part))
    }

    /// A reader or a prefetch is waiting for chunks of it.
    pub fn is_loading(&self) -> bool {
        self.claims().any(|(purpose, part)| {
            matches!(purpose, Purpose::Reader | Purpose::Prefetch) && !self.replica.holds_part(part)
        })
    }

    pub fn is_leased(&self) -> bool {
        self.replica.is_leased()
    }

    /// A reader that started early waits for the rest. Its lease keeps its part's reservation.
    pub fn is_awaited(&self) -> bool {
        self.parts.iter().any(|part| self.awaits(part))
    }

    pub fn awaits(&self, part: &Part) -> bool {
        !self.replica.holds_part(part) && self.covers(part) && self.replica.is_leased_for(part)
    }

    pub fn leased_parts(&self) -> impl Iterator<Item = &Arc<Part>> {
        self.parts.iter().filter(|part| self.replica.is_leased_for(part))
    }

    /// Files are leaving it, and no load may widen it until they have.
    pub fn is_shrinking(&self) -> bool {
        self.is_claimed_for(Purpose::Rise) || self.trimming.is_some()
    }

    /// The parts that were asked for, and that it holds.
    pub fn ready_parts(&self) -> impl Iterator<Item = &Arc<Part>> {
        self.parts.iter().filter(|part| self.replica.holds_part(part))
    }

    pub fn is_ready(&self) -> bool {
        self.ready_parts().next().is_some()
    }

    /// What another copy would need, to take its place.
    pub fn sizes_of_a_copy(&self) -> Sizes {
        let (replica, files) = (&self.replica, self.ready_parts().flat_map(|part| part.files()).copied());
        let part = Arc::new(Part::new(&replica.manifest, files, replica.held()));
        Sizes::of(&replica.manifest, &part, replica.layout.granules)
    }

    pub fn may_write(&self, id: ChunkId) -> bool {
        self.writable.contains(id)
    }

    /// It holds the part, or has its room reserved.
    pub fn covers(&self, part: &Part) -> bool {
        self.replica.holds_part(part) || part.chunks().is_subset(&self.writable)
    }

    /// The space that it needs before it can give readers this part.
    pub fn growth(&self, part: &Part) -> Space {
        if self.covers(part) {
            return self.new_folder(part);
        }
        let (replica, mut writable) = (&self.replica, self.writable.clone());
        // Nothing says which blocks of a disk have been written in vain.
        writable.add_all(if replica.is_on_disk() { &replica.whole } else { part }.chunks());
        let rest = self.most_with(writable) - self.charge;
        let alone = || {
            replica
                .layout
                .space_for(&replica.manifest, &part.chunks().without(&replica.held()).without(&self.writable))
        };
        self.new_folder(part) + if part.is_whole() { rest } else { rest.least(alone()) }
    }

    /// The space that these parts keep if all else is trimmed, and what `part` would add to that.
    pub fn kept_by(&self, kept: &[&Part], part: &Part) -> [Space; 2] {
        let (replica, manifest, written) = (&self.replica, &self.replica.manifest, self.replica.written());
        let files = replica.layout.files().filter(|&file| kept.iter().any(|it| it.uses(manifest, file)));
        let mut chunks = ChunkSet::default();
        files.for_each(|file| _ = chunks.insert_range(manifest.chunks_of_file(file)));
        chunks = chunks.common(&written);
        kept.iter().for_each(|it| chunks.add_all(it.chunks()));
        let least = replica.layout.space_for(manifest, &chunks);
        chunks.add_all(part.chunks());
        let folders = kept.iter().filter(|&&it| it != part).map(|it| self.folder(it)).sum();
        [
            (least + folders).least(self.charge),
            replica.layout.space_for(manifest, &chunks) - least + self.folder(part),
        ]
    }

    pub fn new_folder(&self, part: &Part) -> Space {
        if self.parts.iter().any(|it| **it == *part) { Space::default() } else { self.folder(part) }
    }

    /// Those of the parts that nobody uses.
    pub fn idle_folders(&self) -> Space {
        let is_idle =
            |part: &&Arc<Part>| !self.claims().any(|it| it.1 == *part) && !self.replica.is_leased_for(part);
        self.parts.iter().skip(1).filter(is_idle).map(|it| self.folder(it)).sum()
    }

    fn folder(&self, part: &Part) -> Space {
        self.replica.layout.folder_space(&self.replica.manifest, part)
    }

    /// The most that it occupies once these chunks have been written too.
    pub fn most_with(&self, mut chunks: ChunkSet) -> Space {
        chunks.add_all(&self.replica.written());
        let folders = self.parts.iter().map(|part| self.folder(part)).sum();
        self.replica.layout.space_for(&self.replica.manifest, &chunks) + folders
    }

    /// It counts as claimed until this is dropped.
    pub fn begin_trim(&mut self) -> Arc<()> {
        let busy = Arc::new(());
        (self.trimming, self.reserved) = (Some((Arc::downgrade(&busy), self.replica.written())), true);
        busy
    }

    /// A part's folder has been removed.
    pub fn review_soon(&mut self) {
        self.has_lost_a_folder = true;
    }

    pub fn give_back_unused(&mut self) {
        self.set_aside = self.replica.set_aside();
        let trim = self.trimming.take_if(|(busy, _)| busy.strong_count() == 0);
        let has_shrunk = std::mem::take(&mut self.has_lost_a_folder) || trim.is_some();
        self.vain_trims +=
            u64::from(trim.is_some_and(|(_, before)| before.is_subset(&self.replica.written())));
        self.reserved |= has_shrunk;
        let is_as_claimed =
            self.replica.is_on_disk() || !has_shrunk && self.claims().count() == self.claims.len();
        let is_claimed = self.is_claimed();
        if !self.reserved || is_claimed && (is_as_claimed || self.credit.is_some()) {
            return;
        }
        self.claims.retain(|(.., claim)| claim.strong_count() > 0);
        let (folders, claimed) =
            (self.replica.parts(), Vec::from_iter(self.claims.iter().map(|it| it.1.clone())));
        self.parts.retain(|part| part.is_whole() || folders.contains(part) || claimed.contains(part));
        let awaited = Vec::from_iter(self.parts.iter().filter(|part| self.awaits(part)).chain(&claimed));
        let (is_awaited, mut writable) = (!awaited.is_empty(), ChunkSet::default());
        // By the same look at the leases that keeps its chunks writable, since another look may differ.
        if is_awaited && self.credit.is_some() {
            return;
        }
        let kept = self.ready_parts().chain(awaited).filter(|_| !self.replica.is_on_disk());
        kept.for_each(|part| writable.add_all(part.chunks()));
        let is_measured = self.replica.is_on_disk() || !is_awaited && !self.replica.is_complete();
        let most = if is_measured { self.replica.measure() } else { Some(self.most_with(writable.clone())) };
        let Some(most) = most else { return };
        self.cancel_debt();
        (self.charge, self.writable, self.reserved) = (self.charge.least(most), writable, is_awaited);
        self.demoted_bytes = self.demoted_bytes.map(|bytes| match self.is_ready() {
            true => self.sizes_of_a_copy().whole(Tier::Ram)[Tier::Ram],
            false => bytes,
        });
    }
}
