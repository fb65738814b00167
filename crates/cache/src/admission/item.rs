//! One version of a load, and what the node already has of it.

use std::{cmp::Reverse, sync::Arc};

use chainload_model::{ModelRef, Part};

use crate::{
    Placement, Priority, Request, Tier, WaitingFor,
    ledger::{
        Ledger,
        backend::{StoredReplica, TierBackend},
        contents::ReplicaId,
        entry::{Entry, Purpose},
        layout::Sizes,
        need::{Keep, Reason},
        plan::{Need, RoomPlan},
    },
    queue::{Delay, MAKING_ROOM, WaitKind},
    space::Space,
};

pub(crate) struct Item {
    pub model: ModelRef,
    pub sizes: Sizes,
    placement: Placement,
}

/// Two that are equal can share one copy.
impl PartialEq for Item {
    fn eq(&self, other: &Self) -> bool {
        self.model.digest == other.model.digest && self.sizes.part == other.sizes.part
    }
}

impl Item {
    pub fn new(request: &Request, placement: Placement, granules: Space) -> Self {
        let part = request.part.clone().unwrap_or_else(|| Arc::new(Part::whole(&request.manifest)));
        Self { model: request.model(), sizes: Sizes::of(&request.manifest, &part, granules), placement }
    }

    pub fn need<M: TierBackend>(&self, ledger: &Ledger<M>, plan: &RoomPlan) -> Need<'_> {
        // Of two unfinished copies, the later was taking the place of the earlier.
        let cached =
            self.reserved(ledger).or_else(|| self.widened(ledger)).or_else(|| self.suitable(ledger).last());
        let held = self.suitable(ledger).filter(|entry| !plan.may_evict(entry.replica.id));
        let room = plan.caps - held.clone().map(|it| it.charge).sum();
        let held = held.min_by_key(|it| {
            (!it.covers(&self.sizes.part), !it.growth(&self.sizes.part).fits_in(room), Reverse(it.replica.id))
        });
        let [cached, held] =
            [cached, held].map(|it| it.map(|entry| (entry.replica.id, entry.growth(&self.sizes.part))));
        Need { sizes: &self.sizes, cached, held }
    }

    /// The space of its own version that no wait would free, and the need beside it. That is what a pin keeps, and
    /// the leases that `is_own` picks from those on each part.
    pub fn beside_its_own<M: TierBackend>(
        &self,
        ledger: &Ledger<M>,
        is_own: impl Fn(&Entry<M::Replica>, &Part) -> bool,
    ) -> (Space, Need<'_>) {
        let (mut kept, mut held) = (Space::default(), Vec::new());
        for entry in self.entries(ledger).filter(|it| it.replica.is_on_disk() == self.placement.is_disk()) {
            let (version, part) = (&ledger.versions[&self.model.digest], &self.sizes.part);
            let keeps = ledger.keeps((version, entry));
            let own = keeps.iter().filter(|it| it.reason == Reason::Leased && is_own(entry, &it.part));
            let mut own = Vec::from_iter(own.map(|it| &*it.part));
            let pins = keeps.iter().filter(|it| version.pinned && it.reason == Reason::Pinned);
            let held_of = |it: &Keep| it.part.chunks().common(&entry.replica.held());
            let pinned = Vec::from_iter(pins.map(|it| Part::of_chunks(&version.manifest, held_of(it))));
            let is_pinned = |it: &&Arc<Part>| pinned.iter().any(|all| it.chunks().is_subset(all.chunks()));
            own.extend(&pinned);
            own.extend(entry.ready_parts().filter(is_pinned).last().map(|it| &**it));
            if !own.is_empty() {
                let [space, growth] = entry.kept_by(&own, part);
                kept = kept + space;
                held.extend(entry.replica.serves(part, self.placement).then_some((entry.replica.id, growth)));
            }
        }
        let held = held.into_iter().min_by_key(|&(_, growth)| cost(growth, ledger.tiers.caps() - kept));
        (kept, Need { sizes: &self.sizes, cached: None, held })
    }

    /// For a reader that only says that it has a lease on this version: whether this one must be that. If two copies
    /// are leased, either may be another's.
    pub fn must_be_own<M: TierBackend>(
        &self,
        ledger: &Ledger<M>,
        entry: &Entry<M::Replica>,
        part: &Part,
    ) -> bool {
        self.entries(ledger).filter(|it| it.is_leased()).count() == 1
            && (part.chunks().is_subset(self.sizes.part.chunks())
                || entry.leased_parts().count() == 1
                || entry.replica.has_one_reader())
    }

    /// The best replica that would do, and holds the part.
    pub fn whole<'l, M: TierBackend>(&self, ledger: &'l Ledger<M>) -> Option<&'l Entry<M::Replica>> {
        self.covering(ledger)
            .filter(|it| it.replica.holds_part(&self.sizes.part))
            .min_by_key(|it| it.replica.layout.home)
    }

    /// A replica that would do, and that needs no more space. An early reader's counts, since those ahead in the
    /// queue may be waiting for that reader.
    pub fn reserved<'l, M: TierBackend>(&self, ledger: &'l Ledger<M>) -> Option<&'l Entry<M::Replica>> {
        let loading = self.covering(ledger).find(|entry| entry.is_loading());
        let awaited = || self.covering(ledger).filter(|entry| entry.is_awaited());
        // No other copy is any use to the readers of one in RAM that lacks files.
        let wants_ram = self.placement == Placement::Only(Tier::Ram);
        let lacking = awaited()
            .find(|it| wants_ram && it.replica.layout.home == Tier::Ram && it.awaits(&self.sizes.part));
        lacking.or_else(|| self.whole(ledger)).or(loading).or_else(|| awaited().next())
    }

    /// The replica that another load is filling, if it would do once it had room for this part too.
    /// Of two, the one that is fetching some of it.
    pub fn widened<'l, M: TierBackend>(&self, ledger: &'l Ledger<M>) -> Option<&'l Entry<M::Replica>> {
        self.suitable(ledger).filter(|entry| entry.is_loading()).min_by_key(|it| !self.is_fetched_by(it))
    }

    pub fn outgrows<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.suitable(ledger).any(|it| !it.growth(&self.sizes.part).fits_in(ledger.free()))
    }

    pub fn is_pinned<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        ledger.versions.get(&self.model.digest).is_some_and(|version| version.pinned)
    }

    pub fn is_shrinking<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.entries(ledger)
            .any(|it| it.is_shrinking() && (self.placement.is_disk() || !it.replica.is_on_disk()))
    }

    /// Its files pass from one copy to another, and back if that fails. No reader may have either meanwhile.
    pub fn is_rising<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.entries(ledger).any(|entry| entry.is_claimed_for(Purpose::Rise))
    }

    /// A reader of another part, in the same copy, does not make this one a reader's.
    pub fn is_only_prefetched<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        let goes_beyond_readers = |entry: &Entry<M::Replica>| {
            let mut lacking = self.sizes.part.chunks().without(&entry.replica.held());
            entry
                .claims()
                .filter(|it| it.0 == Purpose::Reader)
                .for_each(|it| lacking.remove_all(it.1.chunks()));
            !lacking.is_empty()
        };
        self.whole(ledger).is_none()
            && (self.suitable(ledger).any(|it| it.is_loading() && !it.is_claimed_for(Purpose::Reader))
                || self.covering(ledger).any(|it| it.is_loading() && goes_beyond_readers(it)))
    }

    pub fn is_loading<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.entries(ledger).any(Entry::is_loading)
    }

    pub fn is_loading_to_disk<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.entries(ledger).any(|entry| entry.replica.is_on_disk() && entry.is_loading())
    }

    /// Whether all of the version's loads are into memory, and none is fetching any of this part.
    pub fn is_apart_from_other_loads<M: TierBackend>(
        &self,
        ledger: &Ledger<M>,
        own: Option<ReplicaId>,
    ) -> bool {
        !self.placement.is_disk()
            && self.other_loads(ledger, own).all(|it| !it.replica.is_on_disk() && !self.is_fetched_by(it))
    }

    /// A chunk is loaded into one place at a time. A prefetch is asked to give way to a reader.
    pub fn check_other_load<M: TierBackend>(
        &self,
        ledger: &Ledger<M>,
        priority: Priority,
        own: Option<ReplicaId>,
    ) -> Result<(), Delay> {
        match self
            .other_loads(ledger, own)
            .min_by_key(|it| !self.is_fetched_by(it))
            .filter(|_| self.reserved(ledger).is_none())
        {
            None => Ok(()),
            Some(other) if priority == Priority::Reader && !other.is_claimed_for(Purpose::Reader) => {
                ledger.versions[&self.model.digest].preempt.send_replace(());
                Err(MAKING_ROOM)
            }
            Some(_) => Err((WaitingFor::OtherLoad, WaitKind::Aside)),
        }
    }

    /// The copies that are being loaded, but for the one that this load is to use.
    fn other_loads<'l, M: TierBackend>(
        &self,
        ledger: &'l Ledger<M>,
        own: Option<ReplicaId>,
    ) -> impl Iterator<Item = &'l Entry<M::Replica>> {
        self.entries(ledger).filter(move |it| it.is_loading() && Some(it.replica.id) != own)
    }

    fn is_fetched_by<R: StoredReplica>(&self, entry: &Entry<R>) -> bool {
        entry.writable.without(&entry.replica.held()).meets(self.sizes.part.chunks())
    }

    /// A part's folder is so small that it takes free space out of turn.
    fn covering<'l, M: TierBackend>(
        &self,
        ledger: &'l Ledger<M>,
    ) -> impl Iterator<Item = &'l Entry<M::Replica>> {
        let (part, is_free) =
            (&self.sizes.part, |it: Space| it == Space::default() || it.fits_in(ledger.free()));
        self.suitable(ledger).filter(move |entry| entry.covers(part) && is_free(entry.new_folder(part)))
    }

    fn suitable<'l, M: TierBackend>(
        &self,
        ledger: &'l Ledger<M>,
    ) -> impl Iterator<Item = &'l Entry<M::Replica>> + Clone {
        self.entries(ledger).filter(|entry| {
            let layout = &entry.replica.layout;
            entry.replica.serves(&self.sizes.part, self.placement)
                && (ledger.tiers.can_spread() || layout.tiers().count() == 1)
        })
    }

    fn entries<'l, M: TierBackend>(
        &self,
        ledger: &'l Ledger<M>,
    ) -> impl Iterator<Item = &'l Entry<M::Replica>> + Clone {
        ledger.versions.get(&self.model.digest).into_iter().flat_map(|version| &version.entries)
    }
}

/// Any growth that fits is better than one that does not.
fn cost(growth: Space, room: Space) -> (bool, u64) {
    (!growth.fits_in(room), growth.0.iter().sum())
}
