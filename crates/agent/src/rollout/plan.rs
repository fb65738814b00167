//! What a node does about its rollouts: newest first, as many as fit, passing over any that has failed here.
//! No I/O, no clock, and no memory of earlier plans.
//!
//! The sums count only the room that newer rollouts hold now, so one that waits for a lease keeps no other out. They
//! leave out leases, pins and bookkeeping, so a rollout is refused only if it cannot fit whatever readers do.
//! The rest is the cache's to decide, which is told the plan's order, and never evicts against it.

#[cfg(test)]
mod tests;

use std::collections::HashMap;

use chainload_client::Tier;
use chainload_model::{ChunkSet, Digest, Manifest};

/// Rollouts that are being fetched, or wait for room. The rest cost nothing meanwhile.
const MAX_STAGING: usize = 128;

/// What a node knows of one of its rollouts.
#[derive(Clone, Copy, Debug)]
pub struct Want<'a> {
    pub digest: Digest,
    pub tier: Option<Tier>,
    /// As its tier stores it. Zero until its manifest has come.
    pub total_bytes: u64,
    /// Once its manifest has come.
    pub chunks: Option<(&'a Manifest, &'a ChunkSet)>,
    /// Its copy is there now.
    pub is_whole: bool,
    /// Its copy is being filled, in room that the cache has reserved.
    pub is_loading: bool,
    pub attempt: Attempt,
}

/// An agent stages each rollout only once, so it never fights a reader's eviction, or an operator's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attempt {
    Unfinished,
    Succeeded,
    Failed,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Caps {
    pub accel_bytes: u64,
    pub ram_bytes: u64,
    pub disk_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Stage,
    /// Until fewer are being staged.
    Queue,
    /// It is staged, and no older rollout may evict it.
    Keep,
    /// It does not fit beside the newer ones. This is the place of one of those.
    Yield(usize),
    /// It has failed, or its copy has gone since.
    PassOver,
}

/// A step for each, which depends on no older one.
pub fn plan(newest_first: &[Want], caps: Caps) -> Vec<Step> {
    let Caps { accel_bytes, ram_bytes, disk_bytes } = caps;
    let mut pools = [
        Pool::new(&[Some(Tier::Accel)], accel_bytes),
        Pool::new(&[Some(Tier::Ram)], ram_bytes),
        Pool::new(&[Some(Tier::Accel), Some(Tier::Ram), None], accel_bytes.saturating_add(ram_bytes)),
        Pool::new(&[Some(Tier::Disk)], disk_bytes),
    ];
    // One that is whole needs only a check, and does not queue behind those that may wait for long.
    let (mut checking, mut fetching) = (0, 0);
    let step = |(place, want): (usize, &Want)| {
        if want.attempt == Attempt::Failed || (want.attempt == Attempt::Succeeded && !want.is_whole) {
            return Step::PassOver;
        }
        let mut pools = Vec::from_iter(pools.iter_mut().filter(|pool| pool.tiers.contains(&want.tier)));
        // One that can never fit is tried all the same, for the cache to say why.
        if pools.iter().all(|pool| want.total_bytes <= pool.cap_bytes) {
            match pools.iter().find_map(|pool| pool.in_the_way_of(want)) {
                Some(newer) if !want.is_whole => return Step::Yield(newer),
                None if want.is_whole || want.is_loading => {
                    pools.iter_mut().for_each(|it| it.add(place, want))
                }
                _ => {}
            }
        }
        if want.attempt == Attempt::Succeeded {
            return Step::Keep;
        }
        let count = if want.is_whole { &mut checking } else { &mut fetching };
        *count += 1;
        if *count <= MAX_STAGING { Step::Stage } else { Step::Queue }
    };
    newest_first.iter().enumerate().map(step).collect()
}

/// For each declaration, in the file's order: a higher one that has yet to arrive, and may need its room.
///
/// Each comes with the most that its bookkeeping may take, and with what that usually takes. Too much costs a pin only
/// until the higher has arrived. But it could also hide a higher one that fits, so the sums are made with both.
pub fn in_the_way(declared: &[(Want, [u64; 2])], caps: Caps) -> Vec<Option<usize>> {
    let [most, usual] =
        [0, 1].map(|at| in_the_way_with(&Vec::from_iter(declared.iter().map(|it| (it.0, it.1[at]))), caps));
    most.into_iter().zip(usual).map(|(most, usual)| most.or(usual)).collect()
}

fn in_the_way_with(declared: &[(Want, u64)], caps: Caps) -> Vec<Option<usize>> {
    let as_if_loading = declared.iter().map(|&(want, slack)| {
        let cap_bytes = match want.tier {
            Some(Tier::Accel) => caps.accel_bytes,
            Some(Tier::Ram) => caps.ram_bytes,
            Some(Tier::Disk) => caps.disk_bytes,
            None => caps.accel_bytes.saturating_add(caps.ram_bytes),
        };
        let total_bytes = want.total_bytes.saturating_add(slack).min(cap_bytes).max(want.total_bytes);
        let attempt = if want.is_whole { Attempt::Unfinished } else { want.attempt };
        Want { total_bytes, attempt, is_whole: false, is_loading: true, ..want }
    });
    let steps = plan(&Vec::from_iter(as_if_loading), caps);
    let is_for_disk = |place: usize| declared[place].0.tier == Some(Tier::Disk);
    let awaited = |place: usize| {
        (0..place).find(|&it| {
            steps[it].is_in_plan() && !declared[it].0.is_whole && is_for_disk(it) == is_for_disk(place)
        })
    };
    let judge = |(place, step): (usize, &Step)| matches!(step, Step::Yield(_)).then(|| awaited(place))?;
    steps.iter().enumerate().map(judge).collect()
}

impl Step {
    pub fn is_in_plan(self) -> bool {
        matches!(self, Self::Stage | Self::Queue | Self::Keep)
    }
}

/// The room that the rollouts to these tiers have between them. Those of one version share their chunks.
struct Pool {
    tiers: &'static [Option<Tier>],
    cap_bytes: u64,
    used_bytes: u64,
    versions: HashMap<Digest, ChunkSet>,
    /// The size and the place of the largest.
    largest: (u64, usize),
}

impl Pool {
    fn new(tiers: &'static [Option<Tier>], cap_bytes: u64) -> Self {
        Self { tiers, cap_bytes, used_bytes: 0, versions: HashMap::new(), largest: (0, 0) }
    }

    fn in_the_way_of(&self, want: &Want) -> Option<usize> {
        (self.new_bytes(want) > self.cap_bytes - self.used_bytes).then_some(self.largest.1)
    }

    fn add(&mut self, place: usize, want: &Want) {
        let bytes @ 1.. = self.new_bytes(want) else { return };
        self.used_bytes += bytes;
        self.largest = self.largest.max((bytes, place));
        let counted = self.versions.entry(want.digest).or_default();
        want.chunks.inspect(|(_, chunks)| counted.add_all(chunks));
    }

    fn new_bytes(&self, want: &Want) -> u64 {
        let Some(counted) = self.versions.get(&want.digest) else { return want.total_bytes };
        // Their share of its size, which is not that of its chunks if it is coded.
        want.chunks.map_or(0, |(manifest, chunks)| {
            let [new, all] = [&chunks.without(counted), chunks].map(|it| u128::from(manifest.bytes_of(it)));
            (u128::from(want.total_bytes) * new / all.max(1)) as u64
        })
    }
}
