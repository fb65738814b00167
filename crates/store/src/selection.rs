//! Which of a checkpoint's files belong to the version.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use glob::Pattern;
use parking_lot::Mutex;

use crate::{StoreError, layout::OWN_FOLDER};

/// What downloaders leave beside a model, which differs from one download to the next; and what is never taken.
const LEFTOVERS: [&str; 4] = [".cache", ".git", OWN_FOLDER, DELETED];
/// Stands for each name under which a mount keeps a deleted file until it is closed.
const DELETED: &str = "a deleted file that is still open (.nfs*, .fuse_hidden* or .__smb*)";
/// `run` copies a compile cache into a folder of this name and 32 digits, and may be stopped meanwhile.
pub const DRAFT_PREFIX: &str = ".chainload-";

/// Patterns are matched as `hf download` matches them: against the path within the checkpoint, where `*`
/// crosses folders. One that matches a folder covers all that is in it.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    include: Vec<Pattern>,
    /// Each with whether it has matched anything, for this selection or a clone of it.
    exclude: Vec<(Pattern, Arc<AtomicBool>)>,
    /// Whether each of the `LEFTOVERS` has been met and left out.
    left_out: Arc<[AtomicBool; LEFTOVERS.len()]>,
    empty_folders: Arc<Mutex<BTreeSet<String>>>,
}

impl Selection {
    /// With no `include`, everything is included. `exclude` wins.
    pub fn new(include: &[String], exclude: &[String]) -> Result<Self, StoreError> {
        let parse = |text: &String| {
            Pattern::new(text.trim_start_matches("./").trim_end_matches('/'))
                .map_err(|cause| StoreError::Invalid(format!("`{text}` is not a pattern: {}", cause.msg)))
        };
        Ok(Self {
            include: include.iter().map(parse).collect::<Result<_, _>>()?,
            exclude: exclude
                .iter()
                .map(|text| parse(text).map(|it| (it, Arc::default())))
                .collect::<Result<_, _>>()?,
            ..Self::default()
        })
    }

    pub fn takes(&self, file: &str) -> bool {
        !self.rules_out(file) && (self.include.is_empty() || covers(&self.include, file))
    }

    /// Whether nothing at or under `path` is taken, so that a walk need not look there.
    pub fn rules_out(&self, path: &str) -> bool {
        let is_asked_for = |name| {
            can_be_taken(name)
                && self.include.iter().any(|it| it.as_str().split('/').any(|part| part == name))
        };
        let matching = self.exclude.iter().filter(|(pattern, _)| covers(std::slice::from_ref(pattern), path));
        let is_excluded = matching.map(|(_, is_used)| is_used.store(true, Ordering::Relaxed)).count() > 0;
        let parts = || {
            path.split('/').map(|part| match part {
                _ if is_draft(part) => OWN_FOLDER,
                _ if is_deleted(part) => DELETED,
                _ => part,
            })
        };
        let is_leftover = |name| parts().any(|part| part == name) && !is_asked_for(name);
        let leftover = || LEFTOVERS.into_iter().position(is_leftover);
        is_excluded || leftover().inspect(|&at| self.left_out[at].store(true, Ordering::Relaxed)).is_some()
    }

    /// What has been left out so far without an `exclude`, and whether an `include` could take it.
    pub fn left_out(&self) -> impl Iterator<Item = (&str, bool)> {
        let marks = LEFTOVERS.into_iter().zip(self.left_out.iter());
        marks
            .filter(|(_, was_met)| was_met.load(Ordering::Relaxed))
            .map(|(name, _)| (name, can_be_taken(name)))
    }

    /// A version is only its files, so such a folder is lost, and the publisher must hear of that.
    pub(crate) fn note_empty_folder(&self, folder: &str) {
        if !matches!(folder, "" | ".") && self.takes(folder) {
            self.empty_folders.lock().insert(folder.to_owned());
        }
    }

    /// Those that have been met so far, and would have been taken.
    pub fn empty_folders(&self) -> Vec<String> {
        self.empty_folders.lock().iter().cloned().collect()
    }

    /// Those that have matched nothing so far. That is no error, since one list may serve many checkpoints.
    pub fn unused_excludes(&self) -> impl Iterator<Item = &str> {
        let unused = self.exclude.iter().filter(|(_, is_used)| !is_used.load(Ordering::Relaxed));
        unused.map(|(pattern, _)| pattern.as_str())
    }

    /// An `include` that finds nothing is probably mistyped, and the version would lack its weights.
    pub fn check<'a>(&self, taken: impl Iterator<Item = &'a str> + Clone) -> Result<(), StoreError> {
        let finds = |pattern| taken.clone().any(|file| covers(std::slice::from_ref(pattern), file));
        match self.include.iter().find(|pattern| !finds(pattern)) {
            Some(idle) => Err(StoreError::Invalid(format!(
                "--include '{idle}' adds no file; correct it or leave it out"
            ))),
            None => Ok(()),
        }
    }
}

fn can_be_taken(leftover: &str) -> bool {
    !matches!(leftover, OWN_FOLDER | DELETED)
}

fn is_deleted(name: &str) -> bool {
    let number = [".nfs", ".fuse_hidden", ".__smb"].into_iter().find_map(|start| name.strip_prefix(start));
    number.is_some_and(|it| it.len() >= 4 && it.bytes().all(|it| it.is_ascii_hexdigit()))
}

pub fn is_draft(name: &str) -> bool {
    name.strip_prefix(DRAFT_PREFIX)
        .is_some_and(|end| end.len() == 32 && end.bytes().all(|it| it.is_ascii_hexdigit()))
}

fn covers(patterns: &[Pattern], path: &str) -> bool {
    let mut places = path.match_indices('/').map(|(at, _)| &path[..at]).chain([path]);
    places.any(|place| patterns.iter().any(|pattern| pattern.matches(place)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn taken(include: &[&str], exclude: &[&str]) -> String {
        let owned = |patterns: &[&str]| patterns.iter().map(ToString::to_string).collect::<Vec<_>>();
        let selection = Selection::new(&owned(include), &owned(exclude)).unwrap();
        let files = [".cache/x.json", ".gitattributes", "a.json", "old/.git/HEAD", "old/b.json", "w.bin"];
        files.into_iter().filter(|file| selection.takes(file)).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn leftovers_stay_out_unless_named_and_exclude_wins() {
        assert_eq!(taken(&[], &[]), ".gitattributes a.json old/b.json w.bin");
        assert_eq!(taken(&["*.json"], &[]), "a.json old/b.json");
        assert_eq!(taken(&["*.json", "w.bin"], &["old/"]), "a.json w.bin");
        assert_eq!(taken(&["*", ".cache"], &["old"]), ".cache/x.json .gitattributes a.json w.bin");
    }
}
