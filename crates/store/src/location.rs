//! One place where a version's files lie, and the note that names it. No I/O.

use std::collections::BTreeMap;

use chainload_model::{Digest, ModelRef};
use serde::{Deserialize, Serialize};

use crate::layout::{is_source, is_upload, parse_path, record_path};

const MAX_FOLDER_BYTES: usize = 4096;
const NOTE_DIGITS: usize = 16;

/// Where a version's files lie.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// A folder of the store, empty for its root; or one commit or digest at a source.
    pub folder: String,
    /// The files that are not at `{folder}/{file}`, because a registry knows them by digest.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub elsewhere: BTreeMap<String, String>,
    /// Where in the store the folder's links led when it was published.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub targets: BTreeMap<String, String>,
}

impl Location {
    /// What to give [`Store::read`] for a file of the manifest.
    pub fn path_of(&self, file: &str) -> String {
        match self.elsewhere.get(file).or(self.targets.get(file)) {
            Some(place) => place.clone(),
            None if self.folder.is_empty() => file.to_owned(),
            None => format!("{}/{file}", self.folder),
        }
    }

    /// By its name. Only a [receipt](crate::receipt) proves it.
    pub(crate) fn may_be_upload(&self) -> bool {
        is_upload(&self.folder) && !self.folder.rsplit_once('/').is_some_and(|it| is_upload(it.0))
    }

    /// The path and the bytes of its note. The one follows from the other.
    pub(crate) fn note(&self, model: &ModelRef) -> (String, Vec<u8>) {
        let bytes = serde_json::to_vec(self).expect("a place is plain data");
        (format!("{}.{}", record_path(model), &Digest::of(&bytes).to_string()[..NOTE_DIGITS]), bytes)
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        let Self { folder, elsewhere, targets, .. } = self;
        if folder.len() > MAX_FOLDER_BYTES {
            return Err("its folder's name is too long".to_owned());
        }
        let is_inside = |place: &String| parse_path(place).is_ok_and(|parsed| parsed.as_ref() == place);
        let is_at_source = |place: &String| is_source(place) && !place.split('/').any(|part| part == "..");
        let are_files_sound = elsewhere.values().all(is_at_source) && targets.values().all(is_inside);
        if !(is_inside(folder) || is_at_source(folder)) || !are_files_sound {
            return Err(format!("its folder {folder:?} is not inside the store"));
        }
        Ok(())
    }
}

pub fn is_note(ending: &str) -> bool {
    ending.len() == NOTE_DIGITS
}
