//! Takes up what an earlier agent left in the tiers. It reads no chunk, so it is quick at any size.
//!
//! What is on disk is looked at through the watchdog, and nothing there is removed for failing to be read.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::Arc,
    time::SystemTime,
};

use chainload_model::{Digest, Manifest, ModelRef};

use crate::{
    Tier,
    disk::{DiskThread, SYNC_TIMEOUT, hangs},
    leases::{Leases, untie},
    ledger::{
        backend::StoredReplica,
        contents::{Contents, ReplicaId},
        layout::Sizes,
        version::STAGED_SECONDS,
    },
    load::rise::resume_rises,
    manage::withdraw,
    shared::Ledger,
    space::Space,
    tiers::{
        disk_copy::data_bytes,
        files::{self, is_shortage, measure, unless_shortage},
        names,
        open::Tiers,
        pins::{self, OLD_PIN, OldUnpin},
        record::{BOOT, RECORD, Record},
        removal::Removal,
        replica::{MARKS, PREFETCHED, Replica},
        root::{TierPath, parse_replica_name},
        stable_path::remove_dead_links,
    },
};

/// For an earlier build's pin whose record cannot be read.
const NO_NAME: &str = "unknown";
const PART_IS_OFF: &str = "a part is in a tier that is off";

/// What has been taken up so far.
#[derive(Default)]
pub(super) struct Found {
    replicas: Vec<Replica>,
    removals: Vec<Removal>,
    staged: Vec<(ReplicaId, u64)>,
    /// With the tiers that have each.
    pins: BTreeMap<Digest, (Option<String>, Vec<Tier>)>,
}

/// All that is needed of a replica's folder on disk.
pub(super) struct DiskFolder {
    pub id: ReplicaId,
    pub digest: Digest,
    dir: TierPath,
    record: io::Result<Record>,
    marks: Option<Vec<u8>>,
    data_bytes: u64,
    occupied: u64,
    other_names: Vec<String>,
    pub has_old_pin: bool,
    staged_seconds_left: u64,
}

/// Returns the versions that earlier agents pinned, also those unpinned since: a tier that is off may have their pins.
/// Fails if it is short of descriptors or memory, since what it cannot see it cannot charge.
pub(crate) fn recover(ledger: &mut Ledger) -> io::Result<Vec<Digest>> {
    let (mut found, mut once_pinned) = (Found::default(), Vec::new());
    finish_evictions(&ledger.tiers);
    match look_at_disk(&ledger.tiers) {
        Ok((names, folders)) => {
            found.note_pins(Tier::Disk, &names);
            folders.into_iter().for_each(|folder| found.take_from_disk(ledger, folder));
        }
        Err(error) if is_shortage(&error) => return Err(error),
        Err(cause) => ledger.tiers.turn_disk_off(&cause),
    }
    let mut in_memory: BTreeMap<_, Vec<(Tier, TierPath)>> = BTreeMap::new();
    for tier in Tier::MEMORY {
        let Some(root) = ledger.tiers.root(tier) else { continue };
        remove_dead_links(root);
        let names = unless_shortage(root.names())?.unwrap_or_default();
        found.note_pins(tier, &names);
        once_pinned.extend(names.iter().filter_map(|name| pins::parse_unpin(name)));
        for (key, dir) in replica_folders(root, &names).filter(|(_, dir)| is_folder(dir)) {
            ledger.next_id = ledger.next_id.max(key.0.saturating_add(1));
            in_memory.entry(key).or_default().push((tier, dir));
        }
    }
    for ((id, digest), dirs) in in_memory {
        found.take_from_memory(ledger, id, digest, dirs)?;
    }
    // An unfinished replica that cannot be looked into would be taken for an early reader's, and given room.
    for replica in found.replicas.iter().filter(|replica| !replica.is_complete() && !replica.is_on_disk()) {
        replica.layout.tiers().try_for_each(|tier| measure(replica.folders.of(tier)).map(drop))?;
    }
    for replica in found.replicas.iter().filter(|replica| replica.held().is_empty() && !replica.is_complete())
    {
        tracing::info!(dir = ?replica.home(), "removing a copy that has no chunks, unless it is leased");
    }
    if !found.pins.is_empty() {
        let noted = BTreeMap::from_iter(ledger.tiers.unpins.times(found.pins.keys().copied().collect()));
        found.pins.retain(|&digest, (_, has_it)| {
            let (by_old_build, is_sure) = old_unpin(&ledger.tiers, digest);
            if by_old_build.is_some() {
                // If the pin stays, it is written anew, which wipes that sign.
                has_it.clear();
            }
            !finish_unpin(
                &ledger.tiers,
                digest,
                noted.get(&digest).copied().max(by_old_build.filter(|_| is_sure)),
            )
        });
    }
    let pins = found.spread_pins(ledger);
    untie::settle(|| found.replicas.iter().filter_map(Replica::leases).for_each(Leases::untie_the_dead));
    resume_rises(&found.replicas);
    found.hand_over(ledger, pins);
    once_pinned.extend(ledger.pins.keys());
    Ok(once_pinned)
}

impl Found {
    /// On disk, those that have an earlier build's pin.
    pub fn pinned_copies(&self) -> impl Iterator<Item = ModelRef> {
        self.replicas.iter().map(|it| it.model()).filter(|model| self.pins.contains_key(&model.digest))
    }

    pub fn hand_over(mut self, ledger: &mut Ledger, pins: Vec<ModelRef>) {
        self.replicas.sort_by_key(|replica| replica.id);
        ledger.take_up(self.replicas, self.removals, pins);
        for (id, seconds_left) in self.staged {
            ledger.entry_mut(id).into_iter().for_each(|entry| entry.staged_seconds_left = seconds_left);
        }
    }

    fn note_pins(&mut self, tier: Tier, names: &[String]) {
        for ModelRef { name, digest } in names.iter().filter_map(|name| pins::parse(name)) {
            let (known_as, tiers) = self.pins.entry(digest).or_default();
            *known_as = Some(name);
            tiers.push(tier);
        }
    }

    pub fn take_from_disk(&mut self, ledger: &mut Ledger, folder: DiskFolder) {
        let removal = folder.removal();
        let DiskFolder {
            id,
            digest,
            dir,
            record,
            marks,
            data_bytes,
            occupied,
            other_names,
            has_old_pin,
            staged_seconds_left,
        } = folder;
        self.staged.push((id, staged_seconds_left));
        ledger.next_id = ledger.next_id.max(id.saturating_add(1));
        if has_old_pin {
            self.pins.entry(digest).or_default();
        }
        match record.and_then(|record| self.rebuild(&ledger.tiers, id, Tier::Disk, &dir, record)) {
            Ok(replica) => {
                *replica.other_names.lock() = other_names;
                replica.adopt_on_disk(marks.as_deref(), data_bytes, occupied);
                self.replicas.push(replica);
                self.keep_one_on_disk(digest);
            }
            Err(cause) if is_certain(&cause) => {
                tracing::warn!(?dir, %cause, "removing a copy that has no usable record");
                self.removals.push(removal);
            }
            Err(cause) => {
                let plan = "keeping it for the next start, unless its room is needed and it is not pinned";
                tracing::warn!(?dir, %cause, "cannot read a copy's record; {plan}");
                ledger.counters.disk_errors += 1;
                ledger.unread.push((digest, removal));
            }
        }
    }

    /// A version is written anew beside a copy that could not be read, or not be removed. Of the two, the one that is
    /// known to be whole stays, or else the one with more chunks, or else the later.
    fn keep_one_on_disk(&mut self, digest: Digest) {
        let twins = || self.replicas.iter().enumerate().filter(|(_, it)| it.manifest.digest() == digest);
        if let Some((at, _)) = twins().min_by_key(|(_, it)| (it.is_safely_whole(), it.held().len(), it.id))
            && twins().count() > 1
        {
            let worse = self.replicas.remove(at);
            tracing::warn!(dir = ?worse.home(), "removing a copy that repeats another");
            self.removals.push(worse.remove(worse.measure().unwrap_or(worse.layout.space)));
        }
    }

    fn take_from_memory(
        &mut self,
        ledger: &mut Ledger,
        id: ReplicaId,
        digest: Digest,
        dirs: Vec<(Tier, TierPath)>,
    ) -> io::Result<()> {
        let tiers = &ledger.tiers;
        if dirs.iter().any(|(_, dir)| dir.join(OLD_PIN).exists()) {
            self.pins.entry(digest).or_default();
        }
        let mut causes = Vec::new();
        for (home, dir) in &dirs {
            let read = Record::read(&dir.join(RECORD), *home).and_then(|record| {
                Ok((self.rebuild(tiers, id, *home, dir, record)?, files::read(&dir.join(MARKS))?))
            });
            match read {
                Ok((replica, marks)) => {
                    *replica.other_names.lock() = names::read(dir);
                    replica.adopt(&marks);
                    self.replicas.push(replica);
                    return Ok(());
                }
                Err(error) if is_shortage(&error) => return Err(error),
                Err(error) => causes.push(error.to_string()),
            }
        }
        // Half made, half removed, or beyond our reading. A reader may still lease it.
        let space =
            dirs.iter().map(|(tier, dir)| Ok(Space::only(*tier, measure(dir)?))).sum::<io::Result<_>>()?;
        if dirs.iter().any(|(_, dir)| Leases(dir).are_held_elsewhere()) {
            tracing::warn!(
                ?dirs,
                "kept while readers may hold it through the tier that `home` in it links to"
            );
        }
        let is_a_part = causes.iter().any(|cause| cause == PART_IS_OFF)
            || Tier::MEMORY.into_iter().any(|tier| tiers.root(tier).is_none())
                && dirs.iter().any(|(_, dir)| Leases(dir).lie_elsewhere());
        let removal = Removal::new(dirs.clone(), tiers.links().cloned(), space, Arc::default());
        if is_a_part {
            tracing::warn!(
                ?dirs,
                "the rest of a copy is in a tier that is off; keeping it unless its room is needed"
            );
            ledger.unread.push((digest, removal));
        } else {
            tracing::warn!(
                ?dirs,
                ?causes,
                "removing a copy that has no usable record, once it has no readers"
            );
            self.removals.push(removal);
        }
        Ok(())
    }

    fn rebuild(
        &self,
        tiers: &Tiers,
        id: ReplicaId,
        home: Tier,
        dir: &TierPath,
        record: Record,
    ) -> io::Result<Replica> {
        let unusable = |why: &str| io::Error::new(ErrorKind::InvalidData, why);
        let ensure = |holds: bool, why| if holds { Ok(()) } else { Err(unusable(why)) };
        let manifest = match self.replicas.iter().find(|other| other.manifest.digest() == record.digest) {
            Some(sibling) => sibling.manifest.clone(),
            None => Manifest::decode(&record.manifest, record.digest)
                .map(Arc::new)
                .map_err(|_| unusable("its manifest is not valid"))?,
        };
        let is_on_disk = home == Tier::Disk;
        let fits_manifest = record.files.len() == manifest.files().len()
            && record.files.iter().all(|&tier| (tier == Tier::Disk) == is_on_disk);
        ensure(fits_manifest, "it does not fit its manifest")?;
        ensure(self.replicas.iter().all(|other| other.id != id), "it repeats another")?;
        ensure(is_on_disk || record.boot == *BOOT, "it is from before the last boot")?;
        ensure(record.files.iter().all(|&tier| tiers.root(tier).is_some()), PART_IS_OFF)?;
        let layout = Sizes::new(&manifest, tiers.granules).layout(home, record.files);
        let replica = Replica::new(Contents::new(id, &record.name, manifest, layout), tiers);
        ensure(replica.home().shown() == dir.shown(), "it is of another version").map(|()| replica)
    }

    /// Gives each pin to the tiers that lack it, before any folder that has an earlier build's can be removed.
    fn spread_pins(&self, ledger: &mut Ledger) -> Vec<ModelRef> {
        let Ledger { tiers, pinned_at, .. } = ledger;
        let spread = |(&digest, (name, has_it)): (&Digest, &(Option<String>, Vec<Tier>))| {
            let time = |tier| in_root(tiers, tier, move |root| pins::time(root, digest))?.ok()?;
            let at = Tier::ALL.into_iter().filter_map(time).max();
            pinned_at.extend(at.map(|at| (digest, at)));
            let replica = self.replicas.iter().find(|replica| replica.manifest.digest() == digest);
            let name = name.as_deref().or(replica.map(|replica| &*replica.name)).unwrap_or(NO_NAME);
            let model = ModelRef { name: name.to_owned(), digest };
            // Only the disk's time outlasts a reboot.
            let lacks_it = |&tier: &Tier| !has_it.contains(&tier) || tier == Tier::Disk && time(tier) < at;
            for tier in Tier::ALL.into_iter().filter(lacks_it) {
                let pin = model.clone();
                if let Some(Err(error)) = in_root(tiers, tier, move |root| pins::write(root, &pin, at)) {
                    tracing::warn!(model = %model.short(), %tier, %error, "cannot keep a pin in this tier");
                }
            }
            model
        };
        self.pins.iter().map(spread).collect()
    }
}

/// Withdraws the copies that were evicted while their tier was off. A replica's id is about its agent's start, in
/// microseconds, so a note that outstays this spares the later ones.
fn finish_evictions(tiers: &Tiers) {
    let on = Tier::ALL.into_iter().filter(|&tier| tiers.root(tier).is_some());
    for (tier, digest, at) in tiers.unpins.evictions_from(on.collect()) {
        let later_ids = at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        let finish =
            move |root: &_| Ok(!was_wanted_since(root, digest, at)? && withdraw(root, digest, later_ids)?);
        let Some(Ok(was_there)) = in_root(tiers, tier, finish) else { continue };
        if was_there {
            tracing::info!(version = digest.short(), %tier, "it was evicted while this tier was off");
        }
        _ = tiers.unpins.of_evictions_from(tier).record(digest, None);
    }
}

/// Pinned or staged, by an agent that did not read the note.
fn was_wanted_since(root: &TierPath, digest: Digest, since: SystemTime) -> io::Result<bool> {
    for (_, dir) in replica_folders(root, &root.names()?).filter(|((_, of), _)| *of == digest) {
        match dir.join(PREFETCHED).symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Ok(note) if note.modified()? <= since => {}
            note => return note.map(|_| true),
        }
    }
    pins::was_pinned_since(root, digest, since)
}

/// When an earlier build unpinned it, if some copy shows that; and whether no other leaves a doubt.
fn old_unpin(tiers: &Tiers, digest: Digest) -> (Option<SystemTime>, bool) {
    let look = |tier| in_root(tiers, tier, move |root| pins::old_unpins(root, digest));
    let signs = Tier::ALL.into_iter().filter_map(look).flat_map(|it| it.unwrap_or(vec![OldUnpin::Refuted]));
    signs.fold((None, true), |(latest, is_sure), sign| match sign {
        OldUnpin::NoLaterThan(time) => (latest.max(Some(time)), is_sure),
        OldUnpin::Refuted => (latest, false),
    })
}

/// Removes the pins that an `unpin` did not reach, unless any may be later than it. Returns whether it is unpinned.
fn finish_unpin(tiers: &Tiers, digest: Digest, noted: Option<SystemTime>) -> bool {
    let unpins = Tier::MEMORY.into_iter().filter_map(|tier| pins::unpinned_at(tiers.root(tier)?, digest));
    let Some(unpinned) = unpins.chain(noted).max() else { return false };
    let look = |tier| in_root(tiers, tier, move |root| pins::was_pinned_since(root, digest, unpinned));
    if Tier::ALL.into_iter().filter_map(look).any(|is_later| is_later.unwrap_or(true)) {
        return false;
    }
    tracing::info!(version = digest.short(), "removing what is left of a pin that was undone");
    for tier in Tier::ALL {
        if let Some(Err(error)) = in_root(tiers, tier, move |root| pins::remove(root, digest)) {
            tracing::warn!(version = digest.short(), %tier, %error, "cannot remove a pin that was undone");
        }
    }
    true
}

/// `None` if the tier is off.
fn in_root<T: Send + 'static>(
    tiers: &Tiers,
    tier: Tier,
    call: impl FnOnce(&TierPath) -> io::Result<T> + Send + 'static,
) -> Option<io::Result<T>> {
    let (root, mut helper) = (tiers.root(tier)?.clone(), DiskThread::with_timeout(SYNC_TIMEOUT).thread);
    Some(match tier {
        Tier::Disk => {
            tiers.watchdog.attempt(&mut helper, move || call(&root)).unwrap_or_else(|_| Err(hangs()))
        }
        Tier::Accel | Tier::Ram => call(&root),
    })
}

/// The names in its root, and its replicas' folders in order of age.
fn look_at_disk(tiers: &Tiers) -> io::Result<(Vec<String>, Vec<DiskFolder>)> {
    let Some(root) = tiers.root(Tier::Disk) else { return Ok(Default::default()) };
    let (listed, mut helper) = (root.clone(), DiskThread::default().thread);
    let list = move || twice(|| listed.names());
    let names = tiers.watchdog.attempt(&mut helper, list).map_err(|_| hangs())??;
    let mut folders = Vec::new();
    for ((id, digest), dir) in replica_folders(root, &names) {
        let look = move || DiskFolder::look_at(id, digest, dir);
        folders.extend(tiers.watchdog.attempt(&mut helper, look).map_err(|_| hangs())??);
    }
    folders.sort_by_key(|folder| folder.id);
    Ok((names, folders))
}

impl DiskFolder {
    /// It begins once it is polled.
    pub fn removal(&self) -> Removal {
        let space = Space::only(Tier::Disk, self.occupied);
        Removal::new(vec![(Tier::Disk, self.dir.clone())], None, space, Arc::default())
    }

    /// Blocks. `None` if it is no folder. Only a shortage is an error.
    pub fn look_at(id: ReplicaId, digest: Digest, dir: TierPath) -> io::Result<Option<Self>> {
        if !is_folder(&dir) {
            return Ok(None);
        }
        let record = match twice(|| Record::read(&dir.join(RECORD), Tier::Disk)) {
            Err(error) if is_shortage(&error) => return Err(error),
            record => record,
        };
        let marks = unless_shortage(twice(|| files::read(&dir.join(MARKS))))?;
        let data_bytes = unless_shortage(data_bytes(&dir))?.unwrap_or(u64::MAX);
        let (occupied, has_old_pin) = (measure(&dir)?, twice(|| files::stat(&dir.join(OLD_PIN))).is_ok());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let staged_seconds_left = files::stat(&dir.join(PREFETCHED))
            .map_or(0, |note| STAGED_SECONDS.saturating_sub(now.saturating_sub(note.st_mtime as u64)));
        let other_names = names::read(&dir);
        Ok(Some(Self {
            id,
            digest,
            dir,
            record,
            marks,
            data_bytes,
            occupied,
            other_names,
            has_old_pin,
            staged_seconds_left,
        }))
    }
}

/// Anything with another name is not ours to remove.
pub(super) fn replica_folders(
    root: &TierPath,
    names: &[String],
) -> impl Iterator<Item = ((ReplicaId, Digest), TierPath)> {
    names.iter().filter_map(|name| Some((parse_replica_name(name)?, root.join(name))))
}

/// Unless it is known to be something else.
fn is_folder(path: &TierPath) -> bool {
    !files::stat(path).is_ok_and(|found| !files::kind(&found).is_dir())
}

/// Whether an error says what is there, and not just that it could not be read this time.
fn is_certain(error: &io::Error) -> bool {
    error.raw_os_error().is_none() || error.kind() == ErrorKind::NotFound
}

fn twice<T>(read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    read().or_else(|error| if is_certain(&error) { Err(error) } else { read() })
}
