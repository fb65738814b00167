//! Takes up what an earlier agent left in the tiers. It reads no chunk, so it is quick at any size.
//!
//! What is on disk is looked at through the watchdog, and nothing there is removed for failing to be read.

use std::{
    collections::BTreeMap,
    collections::BTreeSet,
    io::{self, ErrorKind},
    sync::Arc,
};

use chainload_model::{Digest, Manifest};

use crate::{
    Tier,
    disk::{DiskThread, SYNC_TIMEOUT, hangs},
    leases::Leases,
    ledger::{
        backend::StoredReplica,
        contents::{Contents, ReplicaId},
        layout::Sizes,
    },
    load::rise::resume_rises,
    pins::Pins,
    shared::Ledger,
    space::Space,
    tiers::{
        disk_copy::{data_bytes, marks_of},
        files::{self, is_shortage, measure, unless_shortage},
        folders::{EMPTY_PART, MARKS},
        names,
        open::Tiers,
        part_folder::owner_of,
        record::{BOOT, RECORD, RECORD_OF_PARTS, Record},
        removal::Removal,
        replica::Replica,
        root::{TierPath, replica_folders},
        stable_path::remove_dead_links,
        staged::Staged,
    },
};

const PART_IS_OFF: &str = "a part is in a tier that is off";

/// What has been taken up so far.
#[derive(Default)]
pub(super) struct Found {
    replicas: Vec<Replica>,
    removals: Vec<Removal>,
    staged: Vec<(ReplicaId, Staged)>,
}

/// All that is needed of a replica's folder on disk.
pub(super) struct DiskFolder {
    pub id: ReplicaId,
    pub digest: Digest,
    pub dir: TierPath,
    pub record: io::Result<Record>,
    pub marks: Option<Vec<u8>>,
    pub data_bytes: u64,
    pub occupied: u64,
    other_names: BTreeSet<String>,
    staged: Staged,
    has_empty_part: bool,
}

/// Fails if it is short of descriptors or memory, since what it cannot see it cannot charge.
pub(crate) fn recover(ledger: &mut Ledger, pins: &Arc<Pins>) -> io::Result<()> {
    let mut found = Found::default();
    match consult_list(&ledger.tiers, pins)?.and_then(|()| look_at_disk(&ledger.tiers)) {
        Ok(folders) => folders.into_iter().for_each(|folder| found.take_from_disk(ledger, folder)),
        Err(error) if is_shortage(&error) => return Err(error),
        Err(cause) => ledger.tiers.turn_disk_off(&cause),
    }
    let mut in_memory: BTreeMap<_, Vec<(Tier, TierPath)>> = BTreeMap::new();
    for tier in Tier::MEMORY {
        let Some(root) = ledger.tiers.root(tier) else { continue };
        remove_dead_links(root);
        let names = unless_shortage(root.names())?.unwrap_or_default();
        let folders = names.iter().filter_map(|name| Some((owner_of(name)?, root.join(name))));
        for (key, dir) in folders.filter(|(_, dir)| is_folder(dir)) {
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
    for replica in
        found.replicas.iter().filter(|it| it.held().is_empty() && !it.is_complete() && !it.has_empty_part())
    {
        tracing::info!(dir = ?replica.home(), "removing a copy that has no chunks, unless it is leased");
    }
    resume_rises(&found.replicas);
    pins.hold_in(ledger);
    found.hand_over(ledger);
    Ok(())
}

/// Brings each tier's folder up to date with the list of pins. The inner result is the disk's.
fn consult_list(tiers: &Tiers, pins: &Arc<Pins>) -> io::Result<io::Result<()>> {
    let memory = || Tier::MEMORY.into_iter().filter_map(|tier| Some((tier, tiers.root(tier)?)));
    let on_disk = |step: fn(&Pins, Tier, &TierPath) -> io::Result<()>| {
        let (Some(root), pins) = (tiers.root(Tier::Disk).cloned(), pins.clone()) else { return Ok(()) };
        let helper = &mut DiskThread::with_timeout(SYNC_TIMEOUT).thread;
        tiers
            .watchdog
            .attempt(helper, move || twice(|| step(&pins, Tier::Disk, &root)))
            .map_err(|_| hangs())?
    };
    memory().try_for_each(|(tier, root)| unless_shortage(pins.look(tier, root)).map(drop))?;
    let looked = on_disk(Pins::look);
    if let Err(crate::pins::Trouble::Fails(_, Some(number))) = pins.settle() {
        unless_shortage::<()>(Err(io::Error::from_raw_os_error(number)))?;
    }
    memory().try_for_each(|(tier, root)| unless_shortage(pins.catch_up(tier, root)).map(drop))?;
    Ok(looked.and_then(|()| on_disk(Pins::catch_up)))
}

impl Found {
    pub fn hand_over(mut self, ledger: &mut Ledger) {
        self.replicas.sort_by_key(|replica| replica.id);
        ledger.take_up(self.replicas, self.removals, Vec::new());
        for (id, staged) in self.staged.into_iter().filter(|it| it.1.seconds_left > 0) {
            if let Some(entry) = ledger.entry_mut(id) {
                entry.stage(&staged.part(&entry.replica.manifest), staged.seconds_left);
            }
        }
    }

    pub fn take_from_disk(&mut self, ledger: &mut Ledger, folder: DiskFolder) {
        let (removal, is_kept) = (folder.removal(), folder.lacks_only_its_record());
        let DiskFolder { id, digest, dir, record, .. } = folder;
        self.staged.push((id, folder.staged));
        ledger.next_id = ledger.next_id.max(id.saturating_add(1));
        match record.and_then(|record| self.rebuild(&ledger.tiers, id, Tier::Disk, &dir, record)) {
            Ok(replica) => {
                *replica.other_names.lock() = folder.other_names;
                replica.adopt_on_disk(folder.marks.as_deref(), folder.data_bytes, folder.occupied);
                replica.on_disk.iter().filter(|_| folder.has_empty_part).for_each(|it| it.note_empty_part());
                self.replicas.push(replica);
                self.keep_one_on_disk(digest);
            }
            Err(cause) if is_kept => {
                let plan = "keeping it until its version is asked for, unless its room is needed and it is not pinned";
                tracing::warn!(?dir, %cause, "a copy has no usable record; {plan}");
                ledger.unread.push((digest, removal));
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
        let mut causes = Vec::new();
        for (home, dir) in &dirs {
            let record = |name| Record::read(&dir.join(name), *home);
            let read = record(RECORD_OF_PARTS)
                .or_else(|it| if is_shortage(&it) { Err(it) } else { record(RECORD) })
                .and_then(|record| {
                    Ok((self.rebuild(tiers, id, *home, dir, record)?, files::read(&dir.join(MARKS))?))
                });
            match read {
                Ok((replica, marks)) => {
                    *replica.other_names.lock() = names::read(dir);
                    replica.adopt(&marks, &dirs)?;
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
        let removal = Removal::new(dirs.clone(), tiers.links().cloned(), space, Arc::default())
            .through(&tiers.gate, &tiers.still_open);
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
}

/// Its replicas' folders, in order of age.
fn look_at_disk(tiers: &Tiers) -> io::Result<Vec<DiskFolder>> {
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
    super::sparse::shrink_to(tiers.caps[Tier::Disk], &mut folders, &tiers.watchdog);
    Ok(folders)
}

impl DiskFolder {
    /// A copy that is withdrawn loses its marks too.
    pub fn lacks_only_its_record(&self) -> bool {
        let has_chunks = self.data_bytes > 0 && self.marks.iter().flatten().any(|&mark| mark != 0);
        has_chunks && self.record.as_ref().is_err_and(is_certain)
    }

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
        Ok(Some(Self {
            marks: unless_shortage(twice(|| marks_of(&dir)))?,
            data_bytes: unless_shortage(data_bytes(&dir))?.unwrap_or(u64::MAX),
            occupied: measure(&dir)?,
            other_names: names::read(&dir),
            staged: Staged::read(&dir),
            has_empty_part: !files::stat(&dir.join(EMPTY_PART)).is_err_and(|it| is_certain(&it)),
            id,
            digest,
            dir,
            record,
        }))
    }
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
