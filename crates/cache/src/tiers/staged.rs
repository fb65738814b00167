//! What prefetches have staged of a copy on disk, for the next agent. The notes are empty files, and so take no block.
//!
//! The time of `prefetched` says when. `staged.HEX` says which files, but counts only if it has that same time.
//! Otherwise, as after a crash between the two or an earlier build's prefetch, all of the copy is staged.

use std::{io, time::SystemTime};

use chainload_model::{Manifest, Part};

use super::{
    files::{open_for_writing, remove_in_tier, stat},
    folders::PREFETCHED,
    root::TierPath,
};
use crate::ledger::entry::STAGED_SECONDS;

const PREFIX: &str = "staged.";
/// As many as a name has room for. Past 800 files several share a bit, which only keeps more.
const DIGITS: usize = 200;

#[derive(Default)]
pub(crate) struct Staged {
    pub seconds_left: u64,
    files: Vec<Files>,
}

/// Four to a digit.
struct Files([u32; DIGITS]);

impl Staged {
    /// Blocks.
    pub fn read(folder: &TierPath) -> Self {
        let Ok(note) = stat(&folder.join(PREFETCHED)) else { return Self::default() };
        let (notes, latest) = (notes_in(folder), time_of(&folder.join(PREFETCHED)));
        let are_current = latest.is_some() && notes.iter().any(|(path, _)| time_of(path) == latest);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        Self {
            seconds_left: STAGED_SECONDS.saturating_sub(now.saturating_sub(note.st_mtime as u64)),
            files: notes.into_iter().filter(|_| are_current).map(|it| it.1).collect(),
        }
    }

    /// Blocks. `part` is all that is staged by now.
    pub fn write(folder: &TierPath, manifest: &Manifest, part: &Part) -> io::Result<()> {
        let (now, files) = (SystemTime::now(), Files::of(manifest, part));
        for name in [PREFETCHED, &files.name()] {
            open_for_writing(&folder.join(name))?.set_modified(now)?;
        }
        for (path, others) in notes_in(folder).into_iter().filter(|it| it.1.0 != files.0) {
            let age = time_of(&path).and_then(|it| now.duration_since(it).ok()).unwrap_or_default();
            if files.include(&others) || age.as_secs() > STAGED_SECONDS {
                remove_in_tier(&path)?;
            }
        }
        Ok(())
    }

    pub fn part(&self, manifest: &Manifest) -> Part {
        let is_staged = |&file: &usize| self.files.is_empty() || self.files.iter().any(|it| it.have(file));
        let files = (0..manifest.files().len()).filter(is_staged);
        Part::of_chunks(manifest, files.flat_map(|file| manifest.chunks_of_file(file)).collect())
    }
}

impl Files {
    fn of(manifest: &Manifest, part: &Part) -> Self {
        let mut digits = [0; DIGITS];
        for file in (0..manifest.files().len()).filter(|&file| part.uses(manifest, file)) {
            digits[file / 4 % DIGITS] |= 1 << (file % 4);
        }
        Self(digits)
    }

    fn parse(name: &str) -> Option<Self> {
        let digits: Option<Vec<_>> = name.strip_prefix(PREFIX)?.chars().map(|it| it.to_digit(16)).collect();
        digits?.try_into().ok().map(Self)
    }

    fn name(&self) -> String {
        PREFIX.chars().chain(self.0.iter().filter_map(|&it| char::from_digit(it, 16))).collect()
    }

    fn have(&self, file: usize) -> bool {
        self.0[file / 4 % DIGITS] >> (file % 4) & 1 == 1
    }

    fn include(&self, others: &Self) -> bool {
        self.0.iter().zip(others.0).all(|(ours, theirs)| theirs & !ours == 0)
    }
}

fn notes_in(folder: &TierPath) -> Vec<(TierPath, Files)> {
    let names = folder.names().unwrap_or_default();
    names.iter().filter_map(|name| Some((folder.join(name), Files::parse(name)?))).collect()
}

fn time_of(note: &TierPath) -> Option<SystemTime> {
    note.symlink_metadata().and_then(|it| it.modified()).ok()
}
