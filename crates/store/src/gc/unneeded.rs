//! What the owner of a freed version that was published in place may delete.
//!
//! People feed this list to `rm -r`. So it has only files that were published and still look it, and a folder only if that
//! holds nothing else.

use std::collections::BTreeMap;

use super::{Fate, Unneeded, Verdict, places::Claims};
use crate::{PublishedVersion, Store, StoreError, layout::is_upload};

impl Store {
    pub(super) async fn list_unneeded(&self, verdicts: impl Iterator<Item = &mut Verdict>, claims: &Claims) {
        for Verdict { version, unneeded, .. } in verdicts.filter(|it| it.fate == Fate::Free) {
            if let Err(error) = self.add_unneeded(version, claims, unneeded).await {
                tracing::warn!("cannot list all the files that {} leaves: {error}", version.model.short());
            }
        }
    }

    async fn add_unneeded(
        &self,
        PublishedVersion { model, record, .. }: &PublishedVersion,
        claims: &Claims,
        unneeded: &mut Unneeded,
    ) -> Result<(), StoreError> {
        for place in claims.unneeded(record).filter(|it| !is_upload(&it.folder)) {
            let Some(manifest) = self.manifest_unless_lost(model).await? else { break };
            let folder = format!("{}/", place.folder);
            let published = BTreeMap::from_iter(manifest.files().iter().map(|it| (&*it.path, it.size)));
            let (own, others): (Vec<_>, Vec<_>) =
                self.files_at(&folder).await?.into_iter().partition(|(path, found)| {
                    let name = path.strip_prefix(&folder).unwrap_or_default();
                    // A link has a size of its own.
                    let is_alike = |&size| size == found.size || place.targets.contains_key(name);
                    published.get(name).is_some_and(is_alike)
                        && found.written_unix_seconds <= record.published_unix_seconds
                });
            if others.is_empty() && !own.is_empty() {
                unneeded.folders.insert(place.folder.clone());
            } else {
                unneeded.files.extend(own.into_iter().map(|it| it.0));
            }
        }
        Ok(())
    }
}
