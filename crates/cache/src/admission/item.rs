//! One version of a load, and what the node already has of it.

use std::sync::Arc;

use chainload_model::{ModelRef, Part};

use crate::{
    Placement, Priority, Request, Tier, WaitingFor,
    ledger::{
        Ledger,
        backend::TierBackend,
        entry::{Entry, Purpose},
        layout::Sizes,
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
        let held = held.reduce(|first, next| if first.covers(&self.sizes.part) { first } else { next });
        let [cached, held] =
            [cached, held].map(|it| it.map(|entry| (entry.replica.id, entry.growth(&self.sizes.part))));
        Need { sizes: &self.sizes, cached, held }
    }

    /// For a reader that has a lease on this already: the space which that keeps, and the need beside it.
    /// If two copies are leased, either may be another's, and so neither counts.
    pub fn beside_own_lease<M: TierBackend>(&self, ledger: &Ledger<M>) -> (Space, Need<'_>) {
        let need = Need { sizes: &self.sizes, cached: None, held: None };
        let leased =
            self.entries(ledger).filter_map(|it| Some((it.replica.id, it.kept_within(&self.sizes.part)?)));
        let [(id, [kept, growth])] = Vec::from_iter(leased)[..] else { return (Space::default(), need) };
        let held = self.suitable(ledger).any(|it| it.replica.id == id).then_some((id, growth));
        (kept, Need { held, ..need })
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
        // No copy in the accelerator is any use to the readers of one in RAM that has lost files.
        let wants_ram = self.placement == Placement::Only(Tier::Ram);
        let lacking = awaited().find(|it| wants_ram && it.replica.layout.home == Tier::Ram);
        match self.whole(ledger) {
            Some(whole) if whole.replica.layout.home != Tier::Accel => Some(whole),
            whole => lacking.or(whole).or(loading).or_else(|| awaited().next()),
        }
    }

    /// The replica that another load is filling, if it would do once it had room for this part too.
    pub fn widened<'l, M: TierBackend>(&self, ledger: &'l Ledger<M>) -> Option<&'l Entry<M::Replica>> {
        self.suitable(ledger).find(|entry| entry.is_loading())
    }

    pub fn is_pinned<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        ledger.versions.get(&self.model.digest).is_some_and(|version| version.pinned)
    }

    pub fn is_shrinking<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.entries(ledger).any(Entry::is_shrinking)
    }

    pub fn is_only_prefetched<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.whole(ledger).is_none()
            && self.suitable(ledger).any(|it| it.is_loading() && !it.is_claimed_for(Purpose::Reader))
    }

    pub fn is_loading<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.entries(ledger).any(Entry::is_loading)
    }

    pub fn is_loading_to_disk<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.entries(ledger).any(|entry| entry.replica.is_on_disk() && entry.is_loading())
    }

    /// A version is loaded into one place at a time. A prefetch is asked to give way to a reader.
    pub fn check_other_load<M: TierBackend>(
        &self,
        ledger: &Ledger<M>,
        priority: Priority,
    ) -> Result<(), Delay> {
        match self
            .entries(ledger)
            .find(|entry| entry.is_loading())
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
    ) -> impl Iterator<Item = &'l Entry<M::Replica>> {
        self.entries(ledger).filter(|entry| {
            let layout = &entry.replica.layout;
            layout.satisfies(self.placement) && (ledger.tiers.can_spread() || layout.tiers().count() == 1)
        })
    }

    fn entries<'l, M: TierBackend>(
        &self,
        ledger: &'l Ledger<M>,
    ) -> impl Iterator<Item = &'l Entry<M::Replica>> {
        ledger.versions.get(&self.model.digest).into_iter().flat_map(|version| &version.entries)
    }
}
