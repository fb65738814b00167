//! Asks the kernel which of a replica's files other processes have open or mapped, before any is evicted.
//!
//! That matters under a weak lease, and where their pages would go on counting against the memory limit. To ask costs six
//! system calls for each file, so only victims are asked, and those that were open at the last look.

use std::time::{Duration, Instant};

use chainload_model::{ChunkSet, Part};

use super::{files::open_for_reading, replica::Replica, watcher::has_other_opener};
use crate::{leases::weak, ledger::backend::Opened};

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

impl Replica {
    pub(super) fn find_opened(&self, is_victim: bool) -> Option<Opened> {
        let mut last = self.last_opened.lock();
        if is_victim || last.as_ref().is_some_and(|it| it.0.elapsed() > BETWEEN_LOOKS) {
            let found = self.look_for_openers();
            if found.is_some() && last.is_none() {
                let advice = "it is evicted only once they are closed; see `lsof`";
                tracing::warn!(dir = ?self.home(), "files with no lease are still open, and {advice}");
            }
            *last = found.map(|it| (Instant::now(), it));
        }
        last.as_ref().map(|it| it.1.clone())
    }

    fn look_for_openers(&self) -> Option<Opened> {
        let (root, manifest) = (Some(self.home().root()).filter(|_| !self.is_on_disk())?, &self.manifest);
        let is_released = weak::versions_in(&root).is_ok_and(|it| it.contains(&manifest.digest()));
        // The kernel cannot tell the agent's own checks from other readers. They let go when it is evicted.
        let slack = self.still_open.slack_bytes.filter(|_| !self.open_files.is_visited());
        let spare_bytes = if is_released { 0 } else { slack? };
        let is_open = |&file: &usize| {
            let path = self.folders.locate(file).0;
            // It is asked by the senders' descriptor, so that they do not count.
            self.folders.without_openers(|| {
                let file =
                    self.open_files.in_use(&path).or_else(|| open_for_reading(&path).ok().map(Into::into));
                file.is_some_and(|it| has_other_opener(&it))
            })
        };
        let files = Vec::from_iter(self.layout.files().filter(|&it| self.holds_file(it)).filter(is_open));
        if files.iter().map(|&it| manifest.files()[it].size).sum::<u64>() <= spare_bytes {
            return None;
        }
        let chunks = ChunkSet::from_iter(files.into_iter().flat_map(|it| manifest.chunks_of_file(it)));
        Some(Opened { part: Part::of_chunks(manifest, chunks).into(), is_released })
    }
}
