//! What one load asks for, and how it sees the ledger. No I/O.

use std::cmp::Reverse;

use chainload_model::{DifferenceName, Digest, ModelRef};

use crate::{
    Placement, Priority, Request,
    admission::item::Item,
    ledger::{
        Ledger,
        backend::TierBackend,
        entry::Purpose,
        need::Asker,
        plan::{Need, RoomPlan},
    },
    space::Space,
};

/// The most that is demoted for a reader that would take either memory tier: well under a second. Copying 640 GB first
/// would take longer than fetching it.
pub(crate) const READER_COPY_BUDGET_BYTES: u64 = 1 << 30;

pub(crate) struct Demand {
    /// Each version once, the largest first, since that gains most from the accelerator.
    pub items: Vec<Item>,
    /// For each request, its place in `items`.
    pub order: Vec<usize>,
    pub placement: Placement,
    pub priority: Priority,
    pub no_wait: bool,
    pub has_lease: bool,
}

impl Demand {
    /// The first request's terms hold for all.
    pub fn of(requests: &[Request], granules: Space) -> Self {
        let Request { placement, priority, no_wait, has_lease, .. } = requests[0];
        let key = |request: &Request| (Reverse(request.manifest.total_bytes()), request.manifest.digest());
        let mut distinct = Vec::from_iter(requests);
        distinct.sort_by_key(|request| key(request));
        distinct.dedup_by_key(|request| key(request));
        let order = requests.iter().map(|request| distinct.partition_point(|it| key(it) < key(request)));
        let items = distinct.iter().map(|request| Item::new(request, placement, granules));
        Self { items: items.collect(), order: order.collect(), placement, priority, no_wait, has_lease }
    }

    /// That of its first request.
    pub fn model(&self) -> &ModelRef {
        &self.items[self.order[0]].model
    }

    pub fn wants(&self, version: Digest) -> bool {
        self.items.iter().any(|it| it.model.digest == version)
    }

    pub fn is_plain_reader(&self) -> bool {
        (self.placement, self.priority) == (Placement::Memory, Priority::Reader)
    }

    pub fn asker<M: TierBackend>(&self, ledger: &Ledger<M>) -> Asker<'static> {
        let Item { model, sizes, .. } = &self.items[0];
        match self.priority {
            _ if DifferenceName::parse(&model.name).is_some() => Asker::Difference,
            Priority::Reader => Asker::Reader,
            Priority::Prefetch => {
                Asker::Prefetch(ledger.ranking.of_load(model.digest, self.placement, &sizes.part))
            }
        }
    }

    pub fn plan<M: TierBackend>(&self, ledger: &Ledger<M>, asker: Asker) -> RoomPlan {
        let mut plan = ledger.plan(self.placement, asker);
        if !matches!(asker, Asker::Difference) {
            let wanted = Vec::from_iter(self.items.iter().map(|it| it.model.digest));
            plan.used = plan.used - ledger.spare_unread(&wanted);
        }
        if self.is_plain_reader() {
            plan.copy_budget_bytes = if is_copying(ledger) { 0 } else { READER_COPY_BUDGET_BYTES };
        }
        plan
    }

    /// None of its versions is in memory, and they all fit in what is free of the tier that it would choose.
    pub fn has_free_room<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        let is_new = |it: &Item| {
            ledger.versions.get(&it.model.digest).is_none_or(|it| it.in_memory().next().is_none())
        };
        let best = self.placement.tiers().into_iter().find(|&tier| ledger.tiers.caps()[tier] > 0);
        let fits =
            |tier| self.items.iter().map(|it| it.sizes.whole(tier)).sum::<Space>().fits_in(ledger.free());
        !self.placement.is_disk() && self.items.iter().all(is_new) && best.is_some_and(fits)
    }

    pub fn needs<M: TierBackend>(&self, ledger: &Ledger<M>, plan: &RoomPlan) -> Vec<Need<'_>> {
        self.items.iter().map(|it| it.need(ledger, plan)).collect()
    }

    pub fn whole_bytes<'a>(&self, items: impl Iterator<Item = &'a Item>) -> u64 {
        let tier = self.placement.tiers()[0];
        items.map(|item| item.sizes.whole(tier)[tier]).sum()
    }
}

/// Between the memory tiers, or trimming, to make room.
pub(super) fn is_copying<M: TierBackend>(ledger: &Ledger<M>) -> bool {
    let mut in_memory = ledger.entries().filter(|(_, it)| !it.replica.is_on_disk());
    in_memory.any(|(_, it)| it.is_claimed_for(Purpose::Demotion) || it.is_shrinking())
}
