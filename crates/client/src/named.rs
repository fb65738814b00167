//! For a client that keeps a [named lease](chainload_paths::named_lease) on behalf of others.

use std::path::Path;

use crate::{
    Client, Error, Lease, ModelRef, Progress, Selection,
    protocol::{Request, Until},
};

impl Client {
    /// Waits for the rest of a version that was leased early, perhaps by another process.
    pub fn await_whole(
        &self,
        model: &ModelRef,
        part: Option<Selection>,
        on_progress: impl FnMut(&Progress),
    ) -> Result<(), Error> {
        let request = Request::Wait { model: model.clone(), until: Until::Whole, part };
        self.ask_retrying(&request, None, on_progress).map(drop)
    }
}

impl Lease {
    /// The file that is locked, in the folder of the version's copy.
    pub fn file(&self) -> &Path {
        &self.lock_path
    }
}
