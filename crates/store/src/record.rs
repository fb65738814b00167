//! A version's record: the places where its files lie. Publishing adds a place, and forgets none.
//!
//! Beside the record, each place has a note of its own, which no publisher overwrites with another. The record is all
//! that an agent needs as a rule. The notes mend a record that has lost a place.

use std::collections::BTreeSet;

use chainload_model::ModelRef;
use serde::{Deserialize, Serialize};

use crate::{Confirmation, Location, StoreError, is_source};

/// About 200 bytes for each link, and for each file of an OCI artifact.
pub const MAX_RECORD_BYTES: usize = 4 << 20;
/// A chunk that is bad everywhere is read from each.
const MAX_FALLBACKS: usize = 31;
/// Of those that the record lacks.
const MAX_NOTES: usize = 32;

/// Writing this is what publishes a version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRecord {
    #[serde(flatten)]
    pub location: Location,
    /// For when `location` fails, in the order in which they are tried.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fallbacks: Vec<Location>,
    pub files: usize,
    pub bytes: u64,
    /// The latest time.
    pub published_unix_seconds: u64,
    /// If that was an earlier one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_published_unix_seconds: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retired_unix_seconds: Option<u64>,
    /// The same moment by the clock of the machine that retired it, if the store's was ahead of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retired_locally_unix_seconds: Option<u64>,
    /// Those that its writer knew of. `None` if that was an earlier build.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmations: Option<BTreeSet<Confirmation>>,
    /// The codings in which the store also kept the version, when this was written.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub packs: BTreeSet<String>,
    /// It was last published in a directory, by a build that notes `--manifests-guarded`, and without that flag.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unguarded: bool,
}

impl VersionRecord {
    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        let record: Self = serde_json::from_slice(bytes).map_err(|error| error.to_string())?;
        if record.fallbacks.len() > MAX_FALLBACKS {
            return Err("it names too many locations".to_owned());
        }
        record.fallbacks.iter().chain([&record.location]).try_for_each(Location::check)?;
        Ok(record)
    }

    pub(crate) fn encode(&self) -> Result<Vec<u8>, StoreError> {
        let bytes = serde_json::to_vec(self).expect("a record is plain data");
        let advice = "there are too many links, or files in an artifact; publish a part with --include";
        if bytes.len() > MAX_RECORD_BYTES { Err(StoreError::Invalid(advice.into())) } else { Ok(bytes) }
    }

    pub fn places(&self) -> impl Iterator<Item = &Location> {
        [&self.location].into_iter().chain(&self.fallbacks)
    }

    pub fn has_upload(&self) -> bool {
        self.places().any(Location::may_be_upload)
    }

    /// When it was retired, for comparing with a machine's clock.
    pub fn retired_locally(&self) -> Option<u64> {
        self.retired_unix_seconds.map(|it| self.retired_locally_unix_seconds.unwrap_or(it))
    }

    pub(crate) fn first_published(&self) -> u64 {
        self.first_published_unix_seconds.unwrap_or(self.published_unix_seconds)
    }

    pub(crate) fn add_publishing(&mut self, unix_seconds: u64) {
        let first = self.first_published().min(unix_seconds);
        self.published_unix_seconds = self.published_unix_seconds.max(unix_seconds);
        self.first_published_unix_seconds = (first < self.published_unix_seconds).then_some(first);
    }

    /// Whether both tell of one retirement, of the same places.
    pub(crate) fn is_retired_as(&self, other: &Self) -> bool {
        self.retired_unix_seconds == other.retired_unix_seconds && self.places().eq(other.places())
    }

    pub(crate) fn is_full(&self) -> bool {
        self.fallbacks.len() == MAX_FALLBACKS
    }

    /// Those of `notes` whose places it does not name.
    pub(crate) fn lacks<'a>(&self, model: &ModelRef, notes: &'a BTreeSet<String>) -> Vec<&'a String> {
        let named: BTreeSet<_> = self.places().map(|place| place.note(model).0).collect();
        notes.iter().filter(|&note| !named.contains(note)).take(MAX_NOTES).collect()
    }

    /// Its own places stay in front, but any in the store come before any at a source. Returns those that found no room.
    pub(crate) fn add(&mut self, others: impl IntoIterator<Item = Location>) -> Vec<Location> {
        let mut places = Vec::from_iter(self.places().cloned());
        for place in others {
            if !places.contains(&place) {
                places.push(place);
            }
        }
        places.sort_by_key(|place| is_source(&place.folder));
        (self.location, self.fallbacks) = (places.remove(0), places);
        let mut forgotten = Vec::new();
        // The newest and the oldest are the likeliest to last, so one from the middle makes room.
        while self.fallbacks.len() > MAX_FALLBACKS || (self.encode().is_err() && !self.fallbacks.is_empty()) {
            forgotten.push(self.fallbacks.remove((self.fallbacks.len() - 1) / 2));
        }
        forgotten
    }
}
