//! A reader's look at its files when it has done with them, since the agent takes up to a second to notice a write.

use std::{
    cell::Cell,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use crate::{
    Client, Error, LoadOptions, ModelRef, Selection,
    early::gate::{look_at, target_in_a_gate},
    folder::names_in,
    hashing::{Leased, Verdict, seems_changed},
    protocol::Showing,
};

/// For the agent to hash what was written, or to come back from a restart.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct LastLook {
    pub socket: PathBuf,
    pub model: ModelRef,
    pub part: Option<Selection>,
    /// As they were at first, so that a deleted one is missed, and a stray one ignored.
    pub files: Vec<String>,
    /// The folder's change time, if the version was immutable. It moves if the agent must lift the flag, as a new one does.
    immutable_since: Option<(i64, i64)>,
}

impl LastLook {
    pub fn prepare(
        socket: &Path,
        model: &ModelRef,
        part: Option<Selection>,
        folder: &Path,
        showing: &Showing,
    ) -> Self {
        let files = look_at(folder, !showing.spread, |folder| names_in(folder).unwrap_or_default());
        let socket = std::path::absolute(socket).unwrap_or_else(|_| socket.into());
        Self {
            socket,
            model: model.clone(),
            part,
            files,
            immutable_since: showing.immutable.then(|| change_time(folder)).flatten(),
        }
    }

    /// Has a running agent look at the files, and else hashes them. If one is missing or its time shows a write, and it was
    /// not hashed here, an agent must verify the version. An agent's verdict goes to the lease's file, as `is_spoilt` tells.
    pub fn take(&self, leased: &Leased, is_spoilt: impl Fn() -> bool) -> Result<(), Error> {
        if self.immutable_since.is_some() && self.immutable_since == change_time(&leased.path) {
            return Ok(());
        }
        let unverified =
            |path| Err(Error::Spoilt { path, cause: "it has changed, and no agent could verify it".into() });
        let folder = &leased.path;
        if !is_spoilt()
            && !Client::new(&self.socket).look(&self.model, &is_spoilt).unwrap_or(false)
            && !is_spoilt()
        {
            match leased.hash() {
                Verdict::Sound => return Ok(()),
                Verdict::Wrong { file } if leased.lease.exists() => return unverified(folder.join(file)),
                _ => {}
            }
        }
        // A gate's times never change.
        if is_spoilt() || target_in_a_gate(folder).is_some() || !folder.exists() {
            return Ok(());
        }
        let Some(path) =
            self.files.iter().map(|name| folder.join(name)).find(|it| seems_changed(it, &self.model))
        else {
            return Ok(());
        };
        // The agent looks at the files whenever it is asked for them. Their mending is not waited for.
        let (client, wanted) = Client::new(&self.socket).checking_itself().cancellable();
        let wanted = Cell::new(Some(wanted));
        let options = LoadOptions {
            has_lease: true,
            timeout: Some(PATIENCE),
            part: self.part.clone(),
            ..Default::default()
        };
        let again = client.load(&self.model, &options, |_| _ = is_spoilt().then(|| wanted.set(None)));
        if again.is_ok() || is_spoilt() { Ok(()) } else { unverified(path) }
    }
}

/// `None` in a gate, which may have been stopped.
fn change_time(folder: &Path) -> Option<(i64, i64)> {
    target_in_a_gate(folder).is_none().then_some(())?;
    folder.metadata().ok().map(|it| (it.ctime(), it.ctime_nsec()))
}
