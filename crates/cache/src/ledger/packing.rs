//! Whether a set of versions fits in some room, and where each goes. No I/O.
//!
//! The accelerator takes each version that fits, and RAM the rest. If RAM is then too small, what is left of the
//! accelerator takes their files in the same way, the largest first. That wastes less than one file. Only in a tighter
//! room are other choices tried, and all of them if there are few.

use std::cmp::Reverse;

use chainload_model::Tier::{self, Accel, Ram};

use crate::{
    ledger::layout::{Layout, Sizes},
    request::Placement,
    space::Space,
};

/// Tries times files, since this runs under the cache's lock. It is enough for every way to share out thirteen files.
const MOST_WORK: usize = 1 << 17;

/// A layout for each version, or `None`. Earlier versions have the first claim on the accelerator. None is spread if
/// each can lie in one tier.
pub(crate) fn pack(
    versions: &[&Sizes],
    placement: Placement,
    room: Space,
    may_spread: bool,
) -> Option<Vec<Layout>> {
    let whole = |tiers: Vec<_>| {
        let placed = || versions.iter().zip(&tiers);
        let fits = placed().map(|(sizes, &tier)| sizes.whole(tier)).sum::<Space>().fits_in(room);
        fits.then(|| placed().map(|(sizes, &tier)| sizes.all_in(tier)).collect())
    };
    match placement {
        Placement::Only(tier) => return whole(vec![tier; versions.len()]),
        Placement::Memory if room[Accel] == 0 => return whole(vec![Ram; versions.len()]),
        Placement::Memory if room[Ram] == 0 => return whole(vec![Accel; versions.len()]),
        Placement::Memory => {}
    }
    if room[Accel].saturating_add(room[Ram]) < versions.iter().map(|it| it.total_bytes()).sum() {
        return None;
    }
    let in_accel = Vec::from_iter(versions.iter().map(|it| it.whole(Accel)[Accel]));
    let most_tries = 1 + MOST_WORK / versions.iter().map(|it| 1 + it.file_count()).sum::<usize>().max(1);
    let homes = || ways_to_fill(in_accel.clone(), room[Accel]).take(most_tries);
    homes().find_map(whole).or_else(|| {
        let spread =
            homes().take_while(|_| may_spread).flat_map(|homes| ways_to_spread(versions, homes, room));
        spread.take(most_tries).find(|all| all.iter().map(|it| it.space).sum::<Space>().fits_in(room))
    })
}

/// Each version whose home is RAM may have a second part, in what the others leave of the accelerator.
fn ways_to_spread(versions: &[&Sizes], homes: Vec<Tier>, room: Space) -> impl Iterator<Item = Vec<Layout>> {
    let (mut room, mut files) = (room, Vec::new());
    for (version, (sizes, &home)) in versions.iter().zip(&homes).enumerate() {
        room = room - sizes.whole(home);
        let spares_ram =
            |&file: &usize| home == Ram && sizes.file(file, Ram, Accel)[Ram] < sizes.size(file, Ram);
        files.extend(
            (0..sizes.file_count()).filter(spares_ram).map(|file| (sizes.size(file, Accel), version, file)),
        );
    }
    files.sort_by_key(|&(bytes, ..)| Reverse(bytes));
    let room = (room - versions[0].away(Accel))[Accel];
    ways_to_fill(files.iter().map(|it| it.0).collect(), room).map(move |chosen| {
        let mut tiers =
            Vec::from_iter(versions.iter().zip(&homes).map(|(it, &home)| vec![home; it.file_count()]));
        files.iter().zip(chosen).for_each(|(&(_, version, file), tier)| tiers[version][file] = tier);
        versions
            .iter()
            .zip(&homes)
            .zip(tiers)
            .map(|((sizes, &home), tiers)| sizes.layout(home, tiers))
            .collect()
    })
}

/// A tier for each thing. In the first way the accelerator takes each that it has room for. The others pass some over.
fn ways_to_fill(sizes: Vec<u64>, room: u64) -> impl Iterator<Item = Vec<Tier>> {
    (0..1u64 << sizes.len().min(32)).map(move |passed_over| {
        let mut left = room;
        let place =
            |(at, &size)| match left.checked_sub(size).filter(|_| passed_over.unbounded_shr(at) & 1 == 0) {
                Some(rest) => {
                    left = rest;
                    Accel
                }
                None => Ram,
            };
        (0..).zip(&sizes).map(place).collect()
    })
}
