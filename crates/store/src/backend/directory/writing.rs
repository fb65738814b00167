//! Writing our own files in a directory store.

use std::{
    fs::{File, TryLockError},
    io, path,
    time::{Duration, Instant},
};

use object_store::{PutPayload, path::Path};
use rustix::fs::{Mode, OFlags};

use super::Directory;
use crate::{
    StoreError,
    backend::{
        inside::real_root,
        modes::Access,
        replace::{remove_drafts, replace, replace_with, share},
    },
    blocking,
    layout::{OWN_FOLDER, manifest_behind},
};

const LONGEST_TURN: Duration = Duration::from_secs(30);

impl Directory {
    /// One of our own files, in one attempt. [`Self::sync`] makes its name last.
    pub async fn write(&self, path: &Path, bytes: PutPayload, forerunner: &Path) -> Result<(), StoreError> {
        let (place, forerunner) = (path.clone(), forerunner.clone());
        let manifest = manifest_behind(forerunner.as_ref());
        self.write_by(path, move |root| {
            let manifest = manifest.map(|it| root.join(it));
            replace(&root.join(place.as_ref()), &bytes, &root.join(forerunner.as_ref()), manifest.as_deref())
        })
        .await
    }

    /// The same for a copy of other files' bytes.
    pub async fn write_with(&self, path: &Path, bytes: PutPayload, access: Access) -> Result<(), StoreError> {
        let place = path.clone();
        self.write_by(path, move |root| replace_with(&root.join(place.as_ref()), &bytes, access)).await
    }

    /// The same for a private manifest.
    pub async fn share(&self, path: &Path, bytes: PutPayload, access: Access) -> Result<(), StoreError> {
        let place = path.clone();
        self.write_by(path, move |root| share(&root.join(place.as_ref()), &bytes, access)).await
    }

    /// Adds to the end of a file that is no link, and syncs it.
    pub async fn append(&self, path: &Path, text: String) -> Result<(), StoreError> {
        let place = path.clone();
        self.write_by(path, move |root| {
            let flags =
                OFlags::WRONLY | OFlags::APPEND | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let mut file = File::from(rustix::fs::open(root.join(place.as_ref()), flags, Mode::empty())?);
            io::Write::write_all(&mut file, text.as_bytes()).and_then(|()| file.sync_all())
        })
        .await
    }

    /// Those that interrupted writes have left in one of our folders.
    pub async fn remove_drafts(&self, folder: &Path) {
        let folder = self.root.join(folder.as_ref());
        blocking(move || remove_drafts(&folder)).await;
    }

    async fn write_by<T: Send + 'static>(
        &self,
        path: &Path,
        write: impl FnOnce(&path::Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let root = self.root.clone();
        let outcome = blocking(move || write(&real_root(&root)?)).await;
        outcome.map_err(|error| match (error.to_string(), StoreError::from_io(path, error)) {
            (cause, StoreError::Missing(path)) => StoreError::Unavailable { path, cause },
            (_, error) => error,
        })
    }

    /// A turn among publishers, where the file system has locks. One that is frozen holds up the rest only for a while.
    pub async fn lock(&self) -> Option<File> {
        let (folder, began) = (File::open(self.root.join(OWN_FOLDER)).ok()?, Instant::now());
        while matches!(folder.try_lock(), Err(TryLockError::WouldBlock)) && began.elapsed() < LONGEST_TURN {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Some(folder)
    }
}
