//! Clears away a download that was never published.

use std::collections::BTreeSet;

use super::{
    kept::{Kept, Memory},
    need::{Content, Need},
};
use crate::{Store, StoreError, sweep::Sweep};

impl Store {
    /// Deletes the `folder` of an upload, but for the files that any version needs. Its writer may only have been paused,
    /// and then cannot publish it.
    pub(crate) async fn clear_abandoned(&self, folder: &str) -> Result<(), StoreError> {
        let top = format!("{folder}/");
        let files = self.files_at(&top).await?;
        // A sweep bars these files for good if we are killed, so first see that some can go.
        let (mut memory, all) = (Memory::default(), files.iter().map(|it| (it.0.clone(), it.1.size)));
        let unneeded = self.unneeded_among(all.collect(), &mut memory).await?;
        if !unneeded.is_empty() {
            let paths = BTreeSet::from_iter(unneeded.iter().map(|it| it.0.clone()));
            let work = async |sweep: &Sweep<'_>| {
                for (path, _) in self.unneeded_among(unneeded, &mut memory).await? {
                    sweep.delete_all([&path].into_iter(), &path).await?;
                }
                Ok(())
            };
            Sweep::around(self, super::Clock::default(), paths, work).await?;
        }
        self.delete_empty_tree(&top);
        Ok(())
    }

    /// Each comes with its size.
    async fn unneeded_among(
        &self,
        files: Vec<(String, u64)>,
        memory: &mut Memory,
    ) -> Result<Vec<(String, u64)>, StoreError> {
        let (catalog, entries) = self.inventory(None, None).await?;
        catalog.damage.into_iter().next().map_or(Ok(()), Err)?;
        let (mut kept, mut unneeded) = (Kept::new(self, memory)?, Vec::new());
        for (model, entries) in &entries {
            kept.add(model, entries).await?;
        }
        for (path, size) in files {
            if kept.is_direct(&path) && kept.need(&path, Content::of_size(size)).await == Need::None {
                unneeded.push((path, size));
            }
        }
        Ok(unneeded)
    }
}
