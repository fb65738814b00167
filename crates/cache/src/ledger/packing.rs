//! Whether a set of versions fits in some room, and where each file goes. No I/O.
//!
//! This is a subset sum, so the search is bounded. It is exact for up to four versions and eleven files, and
//! beyond that starts from the largest files, tries equal ones together, and leaves hopeless branches early.

use std::{cmp::Reverse, iter};

use chainload_model::Tier::{Accel, Ram};

use crate::{
    ledger::layout::{Layout, Sizes},
    request::Placement,
    space::Space,
};

/// Of so many versions, every subset is tried.
const EXHAUSTIVE_VERSIONS: usize = 4;
/// And of more, if the subsets times the files come to no more than this.
const EXHAUSTIVE_WORK: usize = 1 << 12;
/// For the search, beyond two for each file. A tree of eleven files has fewer.
const SPARE_STEPS: usize = 1 << 13;

/// Why there is no layout.
#[derive(Clone, Copy, PartialEq, PartialOrd, Eq, Ord)]
enum Miss {
    NoWay,
    GaveUp,
}

/// A layout for each version, or `None`. Earlier versions have the first claim on the accelerator. None is spread if
/// each can lie in one tier.
pub(crate) fn pack(
    versions: &[&Sizes],
    placement: Placement,
    room: Space,
    may_spread: bool,
) -> Option<Vec<Layout>> {
    search(versions, placement, room, may_spread).ok()
}

/// Whether it is certain that they do not fit, even if they are spread.
pub(crate) fn rules_out(versions: &[&Sizes], placement: Placement, room: Space) -> bool {
    search(versions, placement, room, true) == Err(Miss::NoWay)
}

fn search(
    versions: &[&Sizes],
    placement: Placement,
    room: Space,
    may_spread: bool,
) -> Result<Vec<Layout>, Miss> {
    // With a tier that is off or full, there is nothing to choose.
    let only = match placement {
        Placement::Only(tier) => Some(tier),
        Placement::Memory => [(Accel, Ram), (Ram, Accel)].iter().find(|it| room[it.0] == 0).map(|it| it.1),
    };
    if let Some(tier) = only {
        let fits = versions.iter().map(|sizes| sizes.whole(tier)).sum::<Space>().fits_in(room);
        return fits.then(|| versions.iter().map(|sizes| sizes.all_in(tier)).collect()).ok_or(Miss::NoWay);
    }
    if is_plainly_too_much(versions, room) {
        return Err(Miss::NoWay);
    }
    let mut left = room;
    let take = |sizes: &&Sizes| {
        let fits = sizes.whole(Accel).fits_in(left);
        left = if fits { left - sizes.whole(Accel) } else { left };
        fits
    };
    let greedy: Vec<_> = versions.iter().map(take).collect();
    let files: usize = versions.iter().map(|sizes| sizes.file_count().max(1)).sum();
    let most = (EXHAUSTIVE_WORK / files.max(1)).max(1).ilog2() as usize;
    let mut miss = if versions.len() <= most.max(EXHAUSTIVE_VERSIONS) { Miss::NoWay } else { Miss::GaveUp };
    // Each try says which versions lie wholly in the accelerator.
    let tries = || iter::once(greedy.clone()).chain(subsets(versions.len(), most).filter(|it| *it != greedy));
    for is_whole in tries() {
        let homes =
            || versions.iter().zip(&is_whole).map(|(sizes, &is)| (sizes, if is { Accel } else { Ram }));
        if homes().map(|(sizes, tier)| sizes.whole(tier)).sum::<Space>().fits_in(room) {
            return Ok(homes().map(|(sizes, tier)| sizes.all_in(tier)).collect());
        }
    }
    for is_whole in tries().take_while(|_| may_spread) {
        let part =
            |wanted| versions.iter().zip(&is_whole).filter(move |&(_, &is)| is == wanted).map(|it| *it.0);
        let in_accel: Space = part(true).map(|sizes| sizes.whole(Accel)).sum();
        if !in_accel.fits_in(room) {
            continue;
        }
        match spread(&Vec::from_iter(part(false)), room - in_accel).map(Vec::into_iter) {
            Ok(mut others) => {
                let layout =
                    |(sizes, &is): (&&Sizes, _)| if is { Some(sizes.all_in(Accel)) } else { others.next() };
                return Ok(versions.iter().zip(&is_whole).filter_map(layout).collect());
            }
            Err(why) => miss = miss.max(why),
        }
    }
    Err(miss)
}

/// There are too many bytes, or too many files of some size or more. The second settles a model of equal shards.
fn is_plainly_too_much(versions: &[&Sizes], room: Space) -> bool {
    let least = |sizes: &Sizes, file| sizes.size(file, Accel).min(sizes.size(file, Ram));
    let mut files =
        Vec::from_iter(versions.iter().flat_map(|it| (0..it.file_count()).map(|file| least(it, file))));
    files.sort_unstable_by_key(|&size| Reverse(size));
    let places_for = |size| [Accel, Ram].iter().map(|&tier| u128::from(room[tier] / size)).sum::<u128>();
    room[Accel].saturating_add(room[Ram]) < files.iter().sum()
        || files.iter().zip(1..).any(|(&size, count)| size > 0 && places_for(size) < count)
}

/// Ways to choose among `count` things, from all to none, preferring the earlier. Of more than a few and than `most`,
/// only all and none: each way costs a search of every file, on the agent's one thread.
pub(crate) fn subsets(count: usize, most: usize) -> impl Iterator<Item = Vec<bool>> {
    let is_exhaustive = count <= most.max(EXHAUSTIVE_VERSIONS);
    let bit_of = move |at: usize| if is_exhaustive { count - 1 - at } else { 0 };
    let ways: usize = if is_exhaustive { 1 << count } else { 2 };
    (0..ways).rev().map(move |way| (0..count).map(|at| way >> bit_of(at) & 1 == 1).collect())
}

struct File {
    version: usize,
    index: usize,
    in_accel: Space,
    in_ram: Space,
}

impl File {
    /// What RAM is spared if it lies in the accelerator. A small file's link takes as much as the file would.
    fn relief(&self) -> u64 {
        self.in_ram[Ram].saturating_sub(self.in_accel[Ram])
    }

    fn rank(&self) -> impl Ord + use<> {
        (Reverse((self.in_ram[Ram], self.in_accel[Accel])), self.version)
    }
}

/// Running totals over files in order of rank, by which the search leaves a branch that cannot end well.
struct Totals {
    in_ram: Vec<u64>,
    in_accel: Vec<u64>,
    relief: Vec<u64>,
    /// The least by which a file takes more of the accelerator than it spares RAM.
    waste: u64,
}

impl Totals {
    fn of(files: &[File]) -> Self {
        let totals = |of: fn(&File) -> u64| {
            let sums = files.iter().scan(0, |sum, file| {
                *sum += of(file);
                Some(*sum)
            });
            Vec::from_iter(iter::once(0).chain(sums))
        };
        let movable = files.iter().filter(|file| file.relief() > 0);
        Self {
            in_ram: totals(|file| file.in_ram[Ram]),
            in_accel: totals(|file| if file.relief() > 0 { file.in_accel[Accel] } else { 0 }),
            relief: totals(File::relief),
            waste: movable.map(|file| file.in_accel[Accel] - file.relief()).min().unwrap_or(0),
        }
    }

    /// Whether RAM would do if all the files from `next` on could move.
    fn may_be_relieved(&self, next: usize, used: u64, room: u64) -> bool {
        let rest = |sums: &[u64]| sums[sums.len() - 1] - sums[next];
        used + rest(&self.in_ram) - rest(&self.relief) <= room
    }

    /// False only if the files from `next` on cannot fit. Enough of them must move, and so many must have room.
    fn may_fit(&self, next: usize, room: Space) -> bool {
        let total = |sums: &[u64]| sums[sums.len() - 1];
        let excess = (total(&self.in_ram) - self.in_ram[next]).saturating_sub(room[Ram]);
        let fewest = self.relief[next..].partition_point(|&sum| sum - self.relief[next] < excess);
        let movable_end = self.relief.partition_point(|&sum| sum < total(&self.relief));
        fewest == 0
            || next + fewest <= movable_end
                && total(&self.in_accel) - self.in_accel[movable_end - fewest] <= room[Accel]
                && excess + fewest as u64 * self.waste <= room[Accel]
    }
}

/// With their homes in RAM. A depth-first search, which puts as many files of each size in the accelerator as it can.
fn spread(versions: &[&Sizes], room: Space) -> Result<Vec<Layout>, Miss> {
    let files_of = |(version, &sizes): (usize, &&Sizes)| {
        let file = |index| File {
            version,
            index,
            in_accel: sizes.file(index, Ram, Accel),
            in_ram: sizes.file(index, Ram, Ram),
        };
        (0..sizes.file_count()).map(file).collect::<Vec<_>>()
    };
    let mut files: Vec<_> = versions.iter().enumerate().flat_map(files_of).collect();
    files.sort_by_key(File::rank);
    let (totals, groups) = (Totals::of(&files), Vec::from_iter(files.chunk_by(|a, b| a.rank() == b.rank())));
    // For each group placed so far: how many of it are in the accelerator, and what was used before it.
    let mut placed = Vec::new();
    let mut away_counts = vec![0; versions.len()];
    let mut used: Space = versions.iter().map(|sizes| sizes.bookkeeping(Ram)).sum();
    let (mut files_placed, mut most, mut steps) = (0, usize::MAX, 0..2 * files.len() + SPARE_STEPS);
    used.fits_in(room).then_some(()).ok_or(Miss::NoWay)?;
    while let Some(&group @ [file, ..]) = groups.get(placed.len()) {
        steps.next().ok_or(Miss::GaveUp)?;
        let is_first = away_counts[file.version] == 0;
        let first = if is_first { versions[file.version].away(Accel) } else { Space::default() };
        let places = if file.relief() > 0 { (room - used - first)[Accel] / file.in_accel[Accel] } else { 0 };
        let moved = group.len().min(most).min(places as usize);
        let times = |space: Space, count: usize| Space(space.0.map(|bytes| bytes * count as u64));
        let after = used
            + times(first, moved.min(1))
            + times(file.in_accel, moved)
            + times(file.in_ram, group.len() - moved);
        if after.fits_in(room) && totals.may_fit(files_placed + group.len(), room - after) {
            placed.push((moved, std::mem::replace(&mut used, after)));
            (files_placed, most) = (files_placed + group.len(), usize::MAX);
            away_counts[file.version] += moved;
        } else if moved > 0 && totals.may_be_relieved(files_placed + group.len(), after[Ram], room[Ram]) {
            most = moved - 1;
        } else {
            loop {
                let (moved, before) = placed.pop().ok_or(Miss::NoWay)?;
                let group = groups[placed.len()];
                away_counts[group[0].version] -= moved;
                files_placed -= group.len();
                if moved > 0 {
                    (used, most) = (before, moved - 1);
                    break;
                }
            }
        }
    }
    let mut tiers: Vec<_> = versions.iter().map(|sizes| vec![Ram; sizes.file_count()]).collect();
    let moved = groups.iter().zip(placed).flat_map(|(group, (moved, _))| &group[..moved]);
    moved.for_each(|file| tiers[file.version][file.index] = Accel);
    Ok(versions.iter().zip(tiers).map(|(sizes, tiers)| sizes.layout(Ram, tiers)).collect())
}
