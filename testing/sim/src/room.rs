//! Promise 3, checked from outside the ledger: from what the kernel holds, and what the readers do.

use std::sync::Arc;

use chainload_cache::{
    AdmitError, Placement, Priority, Tier, WaitingFor,
    decisions::{Claim, Contents, POLL_INTERVAL, ReplicaId, Space},
};
use chainload_model::{ChunkSet, Manifest};

use crate::{
    HostId, Reader, Time, ms,
    tmpfs::{Folder, PAGE_BYTES, Replica},
    world::{Cache, Process, Stage, World},
};

/// Time enough to demote and unlink every other model.
const MAKING_ROOM: Time = ms(3000);

impl World<'_> {
    /// After everything that the agent does to its cache.
    pub fn check_memory(&mut self, host: HostId) {
        let cache = self.hosts[host].cache.as_mut().expect("it has memory to check");
        let harm = check_removals(cache).or_else(|| check_trims(cache)).or_else(|| check_caps(cache));
        if let Some(harm) = harm.or_else(|| check_queue(cache, &self.manifests, self.agenda.now)) {
            self.violate("promise 3", format!("host {host} {harm}"));
        }
    }

    pub fn check_lease(&mut self, host: HostId, id: ReplicaId, reader: Reader) {
        if !will_do(&self.cache(host).tmpfs.kernel().folders[&id].contents, reader) {
            self.violate(
                "promise 2",
                format!("host {host} gave folder {id}, unfinished or in the wrong tier"),
            );
        }
    }

    pub fn note_wait(&mut self, host: HostId, number: u64, reason: &WaitingFor) {
        let cache = self.hosts[host].cache.as_mut().expect("it has memory to check");
        let Process { model, reader, .. } = cache.processes[&number];
        let is_blocked = reader.no_wait && matches!(reason, WaitingFor::Space { .. });
        let lacks_room = is_blocked && !has_room(cache, &self.manifests[model], reader);
        if let Some(Process { stage: Stage::Queued(queued), .. }) = cache.processes.get_mut(&number) {
            queued.lacked_room = lacks_room;
        }
    }

    pub fn check_refusal(&mut self, host: HostId, number: u64, refusal: &AdmitError) {
        let cache = self.hosts[host].cache.as_ref().expect("it has memory to check");
        let Process { model, reader, ref stage, .. } = cache.processes[&number];
        let lacked_room = matches!(stage, Stage::Queued(queued) if queued.lacked_room)
            && !cache.fills.values().flatten().all(|claim| is_fetched(cache, claim));
        let manifest = &self.manifests[model];
        let is_right = match refusal {
            AdmitError::NeverFits { .. } => {
                let kernel = cache.tmpfs.kernel();
                let own = kernel
                    .folders
                    .values()
                    .filter(|it| it.has_lease_file && it.contents.manifest.digest() == manifest.digest());
                // No wait frees what its own pin keeps, beyond the part that it wants anyway.
                // The pin also keeps what a reader is loading just now.
                let pinned =
                    own.filter(|it| kernel.is_pinned(&it.contents)).map(|Folder { contents, .. }| {
                        let (claims, mut kept) = (filled(cache, Priority::Reader), contents.held());
                        claims
                            .filter(|it| it.0.id == contents.id)
                            .for_each(|it| kept.add_all(it.part().chunks()));
                        let others = kept.without(reader.part(manifest).chunks());
                        let chunks = others.iter().map(|id| manifest.chunk(id));
                        chunks
                            .map(|it| Space::only(contents.layout.tier_of(it.file), it.len.into()))
                            .sum::<Space>()
                    });
                !fits(manifest, reader, kernel.caps - pinned.sum())
            }
            AdmitError::WouldWait(_) => {
                reader.no_wait
                    && (lacked_room || queue(cache).len() > 1 || !has_room(cache, manifest, reader))
            }
            AdmitError::TooTight { .. } | AdmitError::NeedsGate { .. } | AdmitError::Io(_) => false,
        };
        if !is_right {
            self.violate("promise 3", format!("host {host} had room for model {model}, but said {refusal}"));
        }
    }
}

fn check_removals(cache: &Cache) -> Option<String> {
    let mut kernel = cache.tmpfs.kernel();
    std::mem::take(&mut kernel.removed).into_iter().find_map(|id| {
        let Folder { contents, leases, .. } = &kernel.folders[&id];
        let mut left = ChunkSet::default();
        kernel.siblings(contents).for_each(|other| left.add_all(&other.contents.held()));
        let why = if !leases.is_empty() {
            "leased"
        } else if filled(cache, Priority::Prefetch).any(|other| other.0.id == id) {
            "being filled"
        } else if kernel.is_pinned(contents) && !contents.held().is_subset(&left) {
            "pinned"
        } else {
            return None;
        };
        Some(format!("evicted folder {id}, which is {why}"))
    })
}

fn check_trims(cache: &Cache) -> Option<String> {
    let is_harmed = |it: &Folder| it.leases.iter().any(|(_, part)| !it.contents.holds_part(part));
    let id = *cache.tmpfs.kernel().folders.iter().find(|(_, folder)| is_harmed(folder))?.0;
    Some(format!("took leased files from folder {id}"))
}

/// What is there, and all that admitted loads may yet write, is within the caps.
fn check_caps(cache: &Cache) -> Option<String> {
    let kernel = cache.tmpfs.kernel();
    let due = |Folder { contents, bytes, .. }: &Folder| {
        if !filled(cache, Priority::Prefetch).any(|other| other.0.id == contents.id) {
            return *bytes;
        }
        let Contents { layout, manifest, .. } = contents;
        let (claims, mut chunks) = (filled(cache, Priority::Prefetch), contents.held());
        claims.filter(|it| it.0.id == contents.id).for_each(|it| chunks.add_all(it.part().chunks()));
        let chunks = chunks.iter().map(|id| manifest.chunk(id));
        chunks.map(|chunk| Space::only(layout.tier_of(chunk.file), chunk.len.into())).sum()
    };
    let (due, caps) = (kernel.folders.values().map(due).sum::<Space>(), kernel.caps);
    (!due.fits_in(caps)).then(|| format!("has given out {due:?}, with caps of {caps:?}"))
}

/// The first in the queue starts once it has room, and one that will not wait is answered.
fn check_queue(cache: &mut Cache, manifests: &[Arc<Manifest>], now: Time) -> Option<String> {
    let first = queue(cache).into_iter().min().map(|(.., number)| number)?;
    let Process { model, reader, .. } = cache.processes[&first];
    let (has_room, is_settled) = (has_room(cache, &manifests[model], reader), !has_stray_slots(cache));
    // An agent that was frozen has had no time.
    let elapsed = (now - cache.polled_at).min(POLL_INTERVAL);
    cache.processes.iter_mut().find_map(|(&number, process)| {
        let Stage::Queued(queued) = &mut process.stage else { return None };
        let is_owed = number == first && has_room || process.reader.no_wait && is_settled;
        queued.overdue = if is_owed { queued.overdue + elapsed } else { Time::ZERO };
        (queued.overdue > MAKING_ROOM).then(|| format!("neither starts nor refuses reader {number}"))
    })
}

/// For each queued load: its priority, its order of arrival and its own number.
fn queue(cache: &Cache) -> Vec<(Priority, u64, u64)> {
    let place = |(&number, process): (&u64, &Process)| match &process.stage {
        Stage::Queued(queued) => Some((process.reader.priority, queued.number, number)),
        _ => None,
    };
    cache.processes.iter().filter_map(place).collect()
}

/// Whether it is cached, or would fit if every version went that nobody is using. When in doubt, no.
fn has_room(cache: &Cache, manifest: &Manifest, reader: Reader) -> bool {
    let kernel = cache.tmpfs.kernel();
    let told = |process: &Process| if let Stage::Told(id, _) = process.stage { Some(id) } else { None };
    let is_kept = |folder: &Folder| {
        !folder.leases.is_empty()
            || kernel.is_pinned(&folder.contents)
            || cache.processes.values().filter_map(told).any(|id| id == folder.contents.id)
    };
    let is_filled =
        |of: &Manifest| filled(cache, reader.priority).any(|other| other.0.manifest.digest() == of.digest());
    let folders = || kernel.folders.values().filter(|folder| folder.has_lease_file);
    let in_use = folders().filter(|folder| is_kept(folder) || is_filled(&folder.contents.manifest));
    let room = kernel.caps - in_use.map(|folder| folder.contents.layout.space).sum();
    folders().any(|folder| {
        folder.contents.manifest.digest() == manifest.digest() && will_do(&folder.contents, reader)
    }) || fits(manifest, reader, room) && !is_filled(manifest) && !has_stray_slots(cache)
}

/// The folders that are being written, for loads of this priority or a higher one.
fn filled(cache: &Cache, priority: Priority) -> impl Iterator<Item = &Arc<Claim<Replica>>> {
    let loads = cache.processes.values().filter(move |process| process.reader.priority <= priority);
    let loads = loads.filter_map(|process| match &process.stage {
        Stage::Restoring(fill, _) | Stage::Fetching(fill) => Some(&fill.claim),
        _ => None,
    });
    let demotions = cache.demotions.iter().map(|(_, demotion)| &demotion.claim);
    let slots = cache.slots.values().filter(move |_| priority == Priority::Prefetch);
    loads.chain(demotions).chain(slots)
}

/// Chunks are still on their way to a load that has ended or given way.
fn has_stray_slots(cache: &Cache) -> bool {
    !cache.slots.values().all(|claim| is_fetched(cache, claim))
}

fn is_fetched(cache: &Cache, claim: &Arc<Claim<Replica>>) -> bool {
    let mut stages = cache.processes.values().map(|process| &process.stage);
    stages.any(|stage| matches!(stage, Stage::Fetching(fill) if Arc::ptr_eq(&fill.claim, claim)))
}

/// In one tier, with the allowance that `docs/concepts/tiers.md` asks for and three pages more.
fn fits(manifest: &Manifest, reader: Reader, room: Space) -> bool {
    let part = reader.part(manifest);
    let for_its_folder = if part.is_whole() { 0 } else { 2 * part.files().len() as u64 + 1 };
    let pages = manifest.files().len() as u64 + for_its_folder + 3;
    let bytes = part.bytes() + pages * PAGE_BYTES + 33 * u64::from(manifest.chunk_count());
    match reader.placement {
        Placement::Memory => bytes <= room[Tier::Accel].max(room[Tier::Ram]),
        Placement::Only(tier) => bytes <= room[tier],
    }
}

fn will_do(contents: &Contents, reader: Reader) -> bool {
    let part = reader.part(&contents.manifest);
    let is_in_accel = |id| contents.layout.tier_of(contents.manifest.chunk(id).file) == Tier::Accel;
    let is_accelerated =
        contents.layout.space[Tier::Ram] == 0 || part.bytes() > 0 && part.chunks().iter().all(is_in_accel);
    contents.holds_part(&part) && (reader.placement != Placement::Only(Tier::Accel) || is_accelerated)
}
