//! Finds the unpins that 0.2.0 was given after a rollback, once a reboot has taken their trace in memory.
//!
//! It also leaves a dated note, but in a folder that machines may share. So a note counts only if that folder is this
//! machine's alone, or if the pin that was [shown](super::import::show) on this node's disk has gone too.

use std::collections::BTreeSet;

use chainload_model::Digest;

use super::{file::folder_of, import, list::List};
use crate::PinFiles;

/// What the folders that have just been taken up say of the pins that were shown in them.
#[derive(Default)]
pub(super) struct Traces {
    standing: BTreeSet<Digest>,
    shown: BTreeSet<Digest>,
}

impl Traces {
    /// `names` are those in a folder.
    pub fn add(&mut self, names: &[String]) {
        self.standing.extend(names.iter().filter_map(|it| Some(import::parse_pin(it)?.0)));
        self.shown
            .extend(names.iter().filter_map(|it| it.strip_prefix(import::SHOWN)?.parse::<Digest>().ok()));
    }

    /// Blocks.
    pub fn import_unpins(&self, files: &PinFiles, list: &mut List) {
        let is_local =
            files.spare_is_local && folder_of(&files.spare).starts_with(folder_of(&files.old_notes));
        for (digest, at) in import::dated_unpins(&files.old_notes) {
            let is_ours = (is_local || self.shown.contains(&digest)) && !self.standing.contains(&digest);
            match is_ours && list.has_pin(digest) {
                true => list.import(digest, at, None),
                false => list.go_past(at),
            }
        }
    }
}
