//! How an agent that cannot list the store finds a version's notes, with `GET` alone.
//!
//! A note's hash is read as digits in base 4, and its publisher leaves a marker at each prefix of them. A marker holds
//! the hash of some note with that prefix, so overwriting it hides nothing, and no write needs a condition. The empty
//! prefix is for the publisher that saw no note but its own, of whom there can be only one. That is the usual case.

use std::collections::BTreeSet;

use chainload_model::ModelRef;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use crate::{
    Store, StoreError,
    layout::{OWN_FOLDER, record_path},
};

/// Two notes share a whole trail once in 16 million times.
const DEPTH: usize = 12;
/// Twice the places that a version keeps.
const MAX_TRAILS: usize = 64;
const MARKERS_AT_ONCE: usize = 8;
const MAX_MARKER_BYTES: usize = 16;

impl Store {
    /// `all` are the version's notes, as listed after `note` was written.
    pub(crate) async fn lay_trail(
        &self,
        model: &ModelRef,
        note: &str,
        all: &BTreeSet<String>,
    ) -> Result<(), StoreError> {
        let hash = note.rsplit('.').next().unwrap_or_default();
        let digits = digits(hash).expect("a note's name ends in its hash");
        let lengths = if all.iter().all(|other| other == note) { 0..=0 } else { 1..=DEPTH };
        let lay = async |length| self.write(&marker_path(model, &digits[..length]), hash.into()).await;
        try_join_all(lengths.map(lay)).await.map(drop)
    }

    /// The paths of the notes that trails lead to.
    pub(crate) async fn follow_trails(&self, model: &ModelRef) -> Result<BTreeSet<String>, StoreError> {
        let mut hashes = BTreeSet::from_iter(self.read_marker(model, String::new()).await?.map(|it| it.1));
        let mut prefixes = vec![String::new()];
        for _ in 0..DEPTH {
            let longer =
                prefixes.iter().flat_map(|prefix| (0..4).map(move |digit| format!("{prefix}{digit}")));
            let markers = stream::iter(Vec::from_iter(longer)).map(|prefix| self.read_marker(model, prefix));
            let markers: Vec<_> = markers.buffered(MARKERS_AT_ONCE).try_collect().await?;
            let found: Vec<_>;
            (prefixes, found) = markers.into_iter().flatten().take(MAX_TRAILS).unzip();
            hashes.extend(found);
        }
        Ok(hashes.iter().map(|hash| format!("{}.{hash}", record_path(model))).collect())
    }

    /// The prefix and its hash, unless the marker is absent or damaged.
    async fn read_marker(
        &self,
        model: &ModelRef,
        prefix: String,
    ) -> Result<Option<(String, String)>, StoreError> {
        let hash = match self.read_whole(&marker_path(model, &prefix), MAX_MARKER_BYTES).await {
            Err(error) if error.is_permanent() => return Ok(None),
            bytes => String::from_utf8_lossy(&bytes?).into_owned(),
        };
        Ok(digits(&hash).is_some_and(|digits| digits.starts_with(&prefix)).then_some((prefix, hash)))
    }
}

fn digits(hash: &str) -> Option<String> {
    let number = u64::from_str_radix(hash, 16).ok()?;
    Some((1..=DEPTH).map(|place| (number >> (64 - 2 * place) & 3).to_string()).collect())
}

fn marker_path(model: &ModelRef, prefix: &str) -> String {
    format!("{OWN_FOLDER}/trails/{model}.t{prefix}")
}
