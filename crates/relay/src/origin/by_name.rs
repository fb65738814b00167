//! Storage is searched by name, and the loads of one version may each call it something else. A chunk is read only under
//! the name of a load that wants it, and storage is blamed only once it has refused the chunk under all of those.

use std::sync::Arc;

use chainload_model::{ChunkId, Manifest, ModelRef};

use crate::{Shared, origin::storage::Origin};

/// One for each name.
#[derive(Default)]
pub struct Origins(Vec<Origin>);

impl Origins {
    /// A new load looks its name up afresh.
    pub fn renew(&mut self, model: ModelRef, manifest: Arc<Manifest>, shared: Arc<Shared>) {
        let earlier = self.0.extract_if(.., |it| *it.model() == model).next();
        self.0.push(Origin::new(model, manifest, shared, earlier));
    }

    /// Those with reads in flight stay too, so that those can be aborted.
    pub fn keep_only(&mut self, is_wanted: impl Fn(&ModelRef) -> bool) {
        self.0.retain(|it| is_wanted(it.model()) || it.is_reading());
    }

    pub fn iter(&self) -> impl Iterator<Item = &Origin> {
        self.0.iter()
    }

    /// The name that has failed least, and of equals the first.
    pub fn choose(&mut self, chunk: ChunkId, names: &[&ModelRef]) -> Option<&mut Origin> {
        let named =
            self.0.iter_mut().filter_map(|it| Some((names.iter().position(|name| *name == it.model())?, it)));
        named.min_by_key(|(place, it)| (it.has_refused(chunk), it.failures(), *place)).map(|(_, it)| it)
    }

    pub fn have_all_refused(&self, chunk: ChunkId, names: &[&ModelRef]) -> bool {
        !names.is_empty()
            && self.iter().filter(|it| names.contains(&it.model())).all(|it| it.has_refused(chunk))
    }
}
