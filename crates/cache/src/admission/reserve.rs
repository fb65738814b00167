//! Takes the room that a plan has found, for all of a load's versions at once. No I/O.

use crate::{
    admission::{demand::Demand, item::Item, real_room::check_real_room, step::Move},
    ledger::{Ledger, backend::TierBackend, credit::Credit, plan::Spot},
    queue::{Delay, MAKING_ROOM},
    space::Space,
};

/// A plan counts on space that is still being freed. So this waits until it is free, but for the part of
/// the largest need that can be had on credit.
pub(super) fn reserve<M: TierBackend>(
    demand: &Demand,
    ledger: &mut Ledger<M>,
    spots: Vec<Spot>,
) -> Result<Move, Delay> {
    let items = &demand.items;
    // Each one's layout, what it will be charged, and how much of that is new.
    let growth_of = |(spot, item): (&Spot, &Item)| match spot {
        Spot::New(layout) => Some((layout.clone(), [layout.space; 2])),
        Spot::Cached(id) => ledger.find(*id).map(|(_, entry)| {
            let growth = entry.growth(&item.sizes.part);
            (entry.replica.layout.clone(), [entry.charge + growth, growth])
        }),
    };
    let growths = spots.iter().zip(items).map(growth_of).collect::<Option<Vec<_>>>().ok_or(MAKING_ROOM)?;
    let (debtor, (layout, spaces @ [_, growth])) = growths
        .iter()
        .enumerate()
        .max_by_key(|(_, (_, [_, growth]))| growth.0.iter().sum::<u64>())
        .ok_or(MAKING_ROOM)?;
    let others = growths.iter().map(|&(_, [_, growth])| growth).sum::<Space>() - *growth;
    if let Some(error) = check_real_room(demand, ledger, others + *growth)? {
        return Ok(Move::Refuse(error));
    }
    others.fits_in(ledger.free()).then_some(()).ok_or(MAKING_ROOM)?;
    let free = ledger.free() - others;
    let credit = match growth.fits_in(free) {
        true => None,
        false => Some(
            Credit::offer(&items[debtor].sizes, layout, *spaces, free, ledger.freeing())
                .ok_or(MAKING_ROOM)?,
        ),
    };
    let mut spots = Vec::from_iter(spots.into_iter().enumerate());
    let (_, last) = spots.remove(debtor);
    let mut take = |item: usize, spot, credit| {
        let (Item { model, sizes, .. }, (_, [_, growth])) = (&items[item], &growths[item]);
        match spot {
            Spot::Cached(id) => ledger.regrow(id, &sizes.part, *growth, credit),
            Spot::New(layout) => ledger.reserve(&model.name, sizes, layout, credit).replica.id,
        }
    };
    let mut ids: Vec<_> = spots.into_iter().map(|(item, spot)| take(item, spot, None)).collect();
    ids.insert(debtor, take(debtor, last, credit));
    Ok(Move::Claim(ids))
}
