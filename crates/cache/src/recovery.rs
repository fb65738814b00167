//! Takes up what an earlier agent left in the tiers. It reads no chunk, so it is quick at any size.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use chainload_model::{ChunkSet, Digest, Manifest};

use crate::{
    Tier,
    layout::Shape,
    ledger::Ledger,
    plan::Hold,
    record::{BOOT, Record},
    removal::{Removal, measure},
    replica::{MARKS, RECORD, Replica},
    tier::Space,
};

impl Ledger {
    pub fn recover(&mut self) {
        let mut found: BTreeMap<_, Vec<(Tier, PathBuf)>> = BTreeMap::new();
        for tier in Tier::ALL {
            let entries = self.tiers.root(tier).into_iter().flat_map(fs::read_dir).flatten().flatten();
            for entry in entries.filter(|entry| entry.path().is_dir()) {
                let Some((id, digest)) = entry.file_name().to_str().and_then(parse_name) else { continue };
                self.next_id = self.next_id.max(id.saturating_add(1));
                found.entry((id, digest)).or_default().push((tier, entry.path()));
            }
        }
        for ((id, _), dirs) in found {
            match dirs.iter().find_map(|(home, dir)| self.read_replica(id, *home, dir)) {
                Some((replica, held)) => {
                    let (pinned, digest) = (replica.adopt(held), replica.manifest.digest());
                    self.insert(replica, pinned);
                    self.policy.handle_use(&self.versions[&digest].model);
                }
                // Half made, half removed, or beyond our reading. A reader may still lease it.
                None => {
                    let space = dirs.iter().map(|(tier, dir)| Space::only(*tier, measure(dir))).sum();
                    let dirs = dirs.into_iter().map(|(_, dir)| dir).collect();
                    self.removals.push(Removal::new(dirs, space, Arc::default()));
                }
            }
        }
        self.refresh();
        self.shrink_to_caps();
    }

    fn read_replica(&self, id: u64, home: Tier, dir: &Path) -> Option<(Replica, ChunkSet)> {
        let record = Record::read(&dir.join(RECORD), home)?;
        let known = self.versions.get(&record.digest);
        let manifest = match known {
            Some(version) => version.manifest.clone(),
            None => Arc::new(Manifest::decode(&record.manifest, record.digest).ok()?),
        };
        let is_sound = record.files.len() == manifest.files().len()
            && record.files.iter().all(|&tier| self.tiers.root(tier).is_some())
            && self.find(id).is_none()
            && match home {
                Tier::Disk => known.is_none_or(|version| version.on_disk().is_none()),
                Tier::Accel | Tier::Ram => record.boot == *BOOT,
            };
        is_sound.then_some(())?;
        let layout = Shape::new(&manifest, self.tiers.granules).layout(home, record.files);
        let replica = Replica::new(id, &record.name, manifest.clone(), layout, &self.tiers);
        let marks = fs::read(dir.join(MARKS)).ok()?;
        let held: ChunkSet =
            (0..manifest.chunk_count()).zip(marks).filter(|&(_, mark)| mark != 0).map(|(id, _)| id).collect();
        let is_in_place = |file: usize| {
            held.range_cardinality(manifest.chunks_of_file(file)) == 0
                || fs::metadata(replica.locate(file).0)
                    .is_ok_and(|found| found.len() == manifest.files()[file].size)
        };
        let is_whole =
            replica.home() == dir && (home == Tier::Disk || (0..manifest.files().len()).all(is_in_place));
        is_whole.then_some((replica, held))
    }

    /// The caps may have been lowered. What is leased or pinned stays, even above them.
    fn shrink_to_caps(&mut self) {
        for on_disk in [false, true] {
            let plan = self.plan(on_disk, false);
            let mut excess = plan.used - plan.caps;
            for resident in plan.residents.iter().filter(|resident| resident.hold == Hold::Free) {
                if excess - resident.space != excess && self.evict(resident.id) {
                    excess = excess - resident.space;
                }
            }
        }
    }
}

/// A folder with any other name is not ours to remove.
fn parse_name(name: &str) -> Option<(u64, Digest)> {
    let (digest, id) = name.split_once('.')?;
    Some((id.parse().ok()?, digest.parse().ok()?))
}
