//! What a replica's gate shows, and its mount point in the tier. The mount itself is [`TendedGate`]'s.
//!
//! ```text
//! gates/DIGEST.ID/model                          in the mount, every file, and a late one waits
//! gates/DIGEST.ID/model -> ../../DIGEST.ID/model   beneath the mount, unless the replica is spread
//! ```
//!
//! So one path serves a reader with a gate and one without, and goes on working if the gate is cleared away.
//! The mount lies outside the replica's folder, so nothing that measures or removes that can wait on a gate.

use std::{fs, io, path::Path, sync::Arc};

use chainload_gate::{Gate, Hold, MODEL, Place, Plan, PlannedFile, Subject, TendedGate};
use chainload_model::Part;
use chainload_paths::gate::{GATES, device_of_folder};

use super::{
    files::{kind, make_dirs, make_link, open_for_reading, remove_in_tier, set_mode, stat},
    folders::Folders,
    root::TierPath,
    watcher::is_only_opener,
};
use crate::{
    leases::{FOLDER_MODE, Leases},
    ledger::contents::Contents,
};

pub(crate) type ReplicaGate = TendedGate<Shown>;

/// What it shows, and that one's [folder](super::part_folder).
pub(crate) struct Shown {
    pub contents: Arc<Contents>,
    pub folders: Arc<Folders>,
    pub part: Arc<Part>,
    pub dir: TierPath,
}

impl Shown {
    /// Touches no file.
    pub fn through(self, gate: Gate) -> ReplicaGate {
        TendedGate::new(gate, place_of(&self.dir), self)
    }
}

impl Subject for Shown {
    fn label(&self) -> String {
        self.contents.model().short().to_string()
    }

    fn place_of(&self, file: usize) -> Option<usize> {
        self.part.place_of(file)
    }

    fn is_a_part(&self) -> bool {
        !self.part.is_whole()
    }

    fn is_whole(&self) -> bool {
        self.contents.holds_part(&self.part)
    }

    fn spoil_leases(&self, cause: &str) {
        Leases(&self.dir).spoil(cause);
    }

    /// No hard link leads into another tier.
    fn is_spread(&self) -> bool {
        let layout = &self.contents.layout;
        layout.tiers().count() > 1
            && (self.part.is_whole()
                || self.part.files().iter().any(|&file| layout.tier_of(file) != layout.home))
    }

    fn make_mount_point(&self) -> io::Result<()> {
        let (gates, name) = (self.folders.home().root().join(GATES), place_of(&self.dir).name);
        make_dirs(&gates).and_then(|()| set_mode(&gates, FOLDER_MODE))?;
        make_dirs(&gates.join(&name))?;
        match self.is_spread() {
            true => Ok(()),
            false => make_link(&Path::new("../..").join(&name).join(MODEL), &gates.join(&name).join(MODEL)),
        }
    }

    fn close_mount_point(&self) {
        let point = self.dir.root().join(GATES).join(place_of(&self.dir).name);
        // A dead gate that is still there would hold the call up.
        if device_of_folder(&point).is_some_and(|it| Some(it) == device_of_folder(&self.dir)) {
            _ = make_link(MODEL.as_ref(), &point.join(MODEL));
        }
    }

    fn plan(&self) -> Plan {
        let Contents { manifest, layout, .. } = &*self.contents;
        let files = self.part.files().iter().map(|&at| (&manifest.files()[at], layout.tier_of(at))).map(
            |(file, tier)| PlannedFile {
                path: file.path.clone(),
                size: file.size,
                is_in_other_root: tier != layout.home,
            },
        );
        let other = layout.tiers().find(|&tier| tier != layout.home);
        let other_root = other.map(|tier| self.folders.of(tier).shown_root().into());
        Plan {
            place: place_of(&self.dir),
            copy: place_of(self.folders.home()).name,
            other_root,
            files: files.collect(),
        }
    }
}

/// Fails while a gate is mounted there. A living one then does this itself, as soon as the replica has gone.
pub(crate) fn remove_mount_point(replica: &TierPath) {
    let gates = replica.root().join(GATES);
    let point = gates.join(place_of(replica).name);
    // This tells of a mount without asking its gate.
    if fs::remove_dir(&point).is_err_and(|error| error.kind() == io::ErrorKind::DirectoryNotEmpty) {
        _ = remove_in_tier(&point);
    }
    _ = fs::remove_dir(gates);
}

/// The replicas in this root that have gone, and have left their mount points.
pub(crate) fn left_behind(root: &TierPath) -> Vec<TierPath> {
    let replicas = root.join(GATES).names().unwrap_or_default().into_iter().map(|name| root.join(name));
    replicas.filter(|replica| replica.try_exists().is_ok_and(|exists| !exists)).collect()
}

/// Blocks, but not for long. Due before a folder's files are unlinked and counted as free, since a gate's binds and
/// descriptors would keep their memory. Fails while a stopped gate may keep any that is one of `doomed`, or beneath one.
pub(crate) fn see_off<'a>(
    gate: &Gate,
    folders: impl Iterator<Item = &'a TierPath>,
    mut doomed: impl Iterator<Item = TierPath>,
) -> io::Result<()> {
    let stopped = Vec::from_iter(folders.map(place_of).filter(|place| !gate.see_off(place)));
    match !stopped.is_empty() && (stopped.iter().any(Place::has_binds) || doomed.any(|it| may_be_open(&it))) {
        true => Err(io::Error::other(
            "a stopped gate keeps its files; continue or kill the `model-gate` processes",
        )),
        false => Ok(()),
    }
}

pub(crate) fn may_have_a_gate(folder: &TierPath) -> bool {
    Hold::has_a_trace(&place_of(folder))
}

fn may_be_open(place: &TierPath) -> bool {
    match stat(place) {
        Ok(found) if kind(&found).is_dir() => {
            !place.names().is_ok_and(|names| names.iter().all(|it| !may_be_open(&place.join(it))))
        }
        Ok(found) if kind(&found).is_file() && found.st_size > 0 => {
            !open_for_reading(place).is_ok_and(|it| is_only_opener(&it))
        }
        _ => false,
    }
}

/// Blocks.
pub(crate) fn clear_away(gate: &Gate, replica: &TierPath) {
    _ = gate.clear(place_of(replica));
    remove_mount_point(replica);
}

fn place_of(replica: &TierPath) -> Place {
    let name = replica.shown().file_name().expect("a folder has a name").to_string_lossy().into_owned();
    Place { root: replica.shown_root().into(), name }
}
