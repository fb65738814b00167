use super::item::Item;
use crate::{
    Placement, Request,
    ledger::{Ledger, backend::TierBackend, need::Asker, plan::Step},
};

/// What would become of a reader's load, once all leases had ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outlook {
    Fits,
    WaitsForUnpin,
    NeverFits,
}

impl Outlook {
    pub(crate) fn of<M: TierBackend>(ledger: &Ledger<M>, request: &Request) -> Self {
        let (item, plan) = (
            Item::new(request, request.placement, ledger.tiers.granules()),
            ledger.plan(Placement::Memory, Asker::Reader),
        );
        let needs = [item.need(ledger, &plan)];
        match plan.wait_for(&needs, request.placement) {
            _ if item.reserved(ledger).is_some() => Self::Fits,
            _ if !plan.could_ever_fit(&needs, request.placement) => Self::NeverFits,
            Some(Step::Wait { on_pins: true }) => Self::WaitsForUnpin,
            _ => Self::Fits,
        }
    }
}
