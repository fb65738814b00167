//! What a version leaves when it is freed: uploads to delete, and paths that their owner may delete.
//!
//! People feed those paths to `rm -r`. So they are only files that were published and still look it, and a folder only if
//! that holds nothing else.

use std::collections::BTreeMap;

use chainload_model::ModelRef;

use super::{
    Unneeded,
    kept::Kept,
    need::{Content, Need},
};
use crate::{Store, StoreError, VersionRecord, is_source};

#[derive(Default)]
pub struct Leftovers {
    pub uploads: Vec<String>,
    /// By folder, with their published sizes. A link has a size of its own.
    in_place: BTreeMap<String, BTreeMap<String, Option<u64>>>,
    /// Who needs which of its files. Then there are no others, so that all go together later, and none is forgotten.
    pub hold: Option<String>,
}

impl Leftovers {
    pub async fn find(
        store: &Store,
        kept: &mut Kept<'_>,
        model: &ModelRef,
        record: &VersionRecord,
    ) -> Result<Self, StoreError> {
        let files = match kept.files(model).await {
            Err(denial @ StoreError::Denied { .. }) if !record.has_upload() => {
                return Ok(Self { hold: Some(denial.to_string()), ..Self::default() });
            }
            files => files?.unwrap_or_default(),
        };
        let mut found = Self::default();
        for place in record.places().filter(|it| !is_source(&it.folder)) {
            if !kept.is_direct(&place.folder) {
                continue;
            }
            let is_ours = place.may_be_upload() && store.has_receipt(model.digest, &place.folder).await?;
            let mut uploads = Vec::new();
            for (at, (name, content)) in files.iter().enumerate() {
                let path = format!("{}/{name}", place.folder).trim_start_matches('/').to_owned();
                let is_link = place.targets.contains_key(name);
                let way = path.rsplit_once('/').map_or("", |it| it.0);
                if !kept.is_direct(if is_link && !is_ours { way } else { &path }) {
                    continue;
                }
                match kept.need(&path, if is_link { Content::of_size(0) } else { *content }).await {
                    Need::None if is_ours => uploads.push((at, path)),
                    Need::None => {
                        let size = (!is_link).then_some(content.size());
                        found.in_place.entry(place.folder.clone()).or_default().insert(path, size);
                    }
                    Need::Borrowed(other) if !store.files_at(&path).await?.is_empty() => {
                        let hold = Some(format!("{} may need {path}", other.short()));
                        return Ok(Self { hold, ..Self::default() });
                    }
                    Need::Borrowed(_) | Need::Shared => {}
                }
            }
            match kept.not_saved_over(model, place, uploads).await {
                Err(denial @ StoreError::Denied { .. }) => {
                    return Ok(Self { hold: Some(denial.to_string()), ..Self::default() });
                }
                uploads => found.uploads.extend(uploads?),
            }
        }
        Ok(found)
    }

    pub async fn list(&self, store: &Store, record: &VersionRecord) -> Result<Unneeded, StoreError> {
        let mut unneeded = Unneeded::default();
        for (folder, published) in &self.in_place {
            let mut found = BTreeMap::new();
            // The store's root is never listed.
            let tops = if folder.is_empty() {
                published.keys().cloned().collect()
            } else {
                vec![format!("{folder}/")]
            };
            for top in tops {
                found.extend(store.files_at(&top).await?);
            }
            let (own, others): (Vec<_>, Vec<_>) = found.into_iter().partition(|(path, found)| {
                published.get(path).is_some_and(|size| size.is_none_or(|it| it == found.size))
                    && found.written_unix_seconds <= record.published_unix_seconds
            });
            if others.is_empty() && !own.is_empty() && !folder.is_empty() {
                unneeded.folders.insert(folder.clone());
            } else {
                unneeded.files.extend(own.into_iter().map(|it| it.0));
            }
        }
        Ok(unneeded)
    }
}
