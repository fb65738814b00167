//! What the readers of one part are given: a folder with their leases, their `model/`, and their gate's files.
//!
//! For the whole version that is the replica's own folder, `DIGEST.ID`. Any other part has `DIGEST-KEY.ID` beside it,
//! whose `model/` has a link to each of the part's files. So parts share their bytes, and a reader's listing never
//! changes as the replica widens. Its file `part` tells the next agent which part that is.

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, FileExt},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Instant,
};

use chainload_model::{Digest, Part};
use parking_lot::Mutex;

use super::{
    early::Early,
    files::{self, open_for_writing, remove_tree, unless_shortage},
    folders::Folders,
    gate::{ReplicaGate, Shown, remove_mount_point},
    part_links::PartLinks,
    root::{TierPath, parse_replica_name},
    stable_path::{StablePath, View, remove_link_to},
};
use crate::{
    Offer, crash,
    leases::{FOLDER_MODE, Leases},
    ledger::contents::{Contents, ReplicaId},
};

const PART: &str = "part";

pub(crate) struct PartFolder {
    pub part: Arc<Part>,
    pub dir: TierPath,
    pub early: Early,
    pub gate: ReplicaGate,
    /// Unless it is the whole version's.
    pub links: Option<PartLinks>,
    /// When the last sealing began, if that found the part whole.
    pub sealed: Mutex<Option<Instant>>,
    /// As many as there were leases at the last sweep, so that an offer costs the same however many there are.
    offers_until_sweep: Mutex<usize>,
    /// Counts what may have begun a lease, from 1.
    beginnings: AtomicU64,
    /// That count, when a look last found no lease.
    idle_at: AtomicU64,
    /// The root of the first memory tier.
    top: Option<TierPath>,
}

impl PartFolder {
    /// Touches no file.
    pub fn new(
        part: Arc<Part>,
        contents: &Arc<Contents>,
        folders: &Arc<Folders>,
        gate: chainload_gate::Gate,
        top: Option<TierPath>,
    ) -> Self {
        let name = |key| format!("{}-{key}.{}", contents.manifest.digest(), contents.id);
        let dir =
            part.key().map_or_else(|| folders.home().clone(), |key| folders.home().root().join(name(key)));
        Self {
            early: Early::new(&dir),
            gate: Shown {
                contents: contents.clone(),
                folders: folders.clone(),
                part: part.clone(),
                dir: dir.clone(),
            }
            .through(gate),
            links: (!part.is_whole())
                .then(|| PartLinks::new(contents.clone(), folders.clone(), part.clone(), &dir)),
            sealed: Mutex::default(),
            offers_until_sweep: Mutex::default(),
            beginnings: 1.into(),
            idle_at: 0.into(),
            part,
            dir,
            top,
        }
    }

    /// The part whose folder an earlier agent made. Only a shortage is an error.
    pub fn read(dir: &TierPath, contents: &Contents) -> io::Result<Option<Part>> {
        let part = unless_shortage(files::read(&dir.join(PART)))?
            .and_then(|it| Part::decode(&contents.manifest, &it));
        let is_its_key =
            |key: String| dir.file_stem().is_some_and(|stem| stem.to_string_lossy().ends_with(&key));
        Ok(part.filter(|part| part.key().is_some_and(is_its_key)))
    }

    /// Makes it, or what root has deleted of it. The replica makes its own.
    pub fn create(&self) -> io::Result<()> {
        if self.part.is_whole() {
            return Ok(());
        }
        fs::DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(&self.dir)?;
        self.leases().unlock_folder();
        crash::point("part's folder made");
        open_for_writing(&self.dir.join(PART))?.write_all_at(&self.part.encode(), 0)?;
        self.leases().begin()
    }

    pub fn leases(&self) -> Leases<'_> {
        Leases(&self.dir)
    }

    /// Leases end unheard, but begin only by an offer or an inheritance. So an idle folder is looked into once.
    pub fn is_leased(&self) -> bool {
        let beginnings = self.beginnings.load(SeqCst);
        if self.idle_at.load(SeqCst) == beginnings {
            return false;
        }
        let is_leased = self.leases().are_held();
        if !is_leased && !self.leases().may_be_inherited() {
            self.idle_at.store(beginnings, SeqCst);
        }
        is_leased
    }

    /// Has the next question about its leases answered from its files.
    pub fn look_again(&self) {
        self.beginnings.fetch_add(1, SeqCst);
    }

    /// Under the ledger's lock, or a look at the leases under that lock might miss this one.
    pub fn offer_lease(&self, pid: Option<u32>) -> io::Result<Offer> {
        let mut offers = self.offers_until_sweep.lock();
        *offers = offers.checked_sub(1).map_or_else(|| self.leases().sweep(), Ok)?;
        self.leases().offer(&self.dir.shown(), pid).inspect(|_| self.look_again())
    }

    /// # Panics
    /// If there is no memory tier.
    pub fn stable_path(&self) -> StablePath<'_> {
        StablePath {
            links: self.top.as_ref().expect("a replica in memory has a tier there"),
            home: &self.dir,
        }
    }

    /// Points the stable path here. Returns false instead if that would take files away from a reader.
    pub fn show(&self, view: View) -> io::Result<bool> {
        let is_shown = self.stable_path().show(view, view == View::Early || self.gate.is_spread());
        self.look_again();
        let is_shown = is_shown?;
        if view == View::Whole {
            self.gate.allow_bypass();
        }
        Ok(is_shown)
    }

    /// For a part that has neither readers nor a gate. Its files stay.
    pub fn remove(&self) -> io::Result<()> {
        remove_link_to(&self.dir, self.stable_path().links);
        remove_mount_point(&self.dir);
        remove_tree(&self.dir)
    }
}

/// The replica that a folder in a memory tier belongs to, be it that one's own or a part's.
pub(crate) fn owner_of(name: &str) -> Option<(ReplicaId, Digest)> {
    let (stem, id) = name.split_once('.')?;
    parse_replica_name(&format!("{}.{id}", stem.split('-').next()?))
}
